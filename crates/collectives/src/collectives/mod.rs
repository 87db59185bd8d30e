//! Operations that all the members of a mesh perform together.
//!
//! Each is a few *rounds*: send to some peers, then receive from some peers. Who talks to whom is a pure
//! function of rank and size (`grid`, `butterfly`, `heads`, `tree`), and no result depends on it.

mod all_to_all;
mod butterfly;
mod grid;
mod heads;
mod lane;
mod neighbours;
mod packing;
mod shrink;
mod sums;
mod tree;

pub use all_to_all::Route;
pub use heads::Summing;
pub use lane::{Lane, LaneStats};
pub(crate) use neighbours::neighbours;
pub use packing::{add_packed, pack};
pub use shrink::RowShape;
pub use sums::Scan;
