//! Activations, weights and gradients in the forms in which they travel between hosts.
//!
//! Whatever stays on its host is rounded in the same way, so where it is computed cannot change a bit.

mod logged_gradient;
mod packing;
mod rows;
mod working_copy;

pub use logged_gradient::LoggedGradient;
pub use packing::{add_packed_sums, pack, pack_sums, unpack};
pub use rows::{RowFormat, SHARED_ROWS, WrongRow};
pub use working_copy::{CopyShape, Damaged, WorkingCopy};
