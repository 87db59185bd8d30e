//! Activations, weights and gradients in the forms in which they travel between hosts.
//!
//! Whatever stays on its host is rounded in the same way, so where it is computed cannot change a bit.

mod gradients;
mod logged_gradient;
mod packing;
mod rows;
mod working_copy;

pub use gradients::{add_packed_gradient, pack_gradient};
pub use logged_gradient::LoggedGradient;
pub use packing::{pack, unpack};
pub use rows::{Misplaced, RowFormat};
pub use working_copy::{CopyShape, Damaged, WorkingCopy};
