//! The messages between hosts and the coordinator, and the calls that send a request and await its answer.
//!
//! It lets each of the two be built without the other.

#![allow(
    missing_docs,
    reason = "only this workspace uses the crate, so fields whose names say it all have no comment"
)]

pub mod checkup;
pub mod data_probe;
mod messages;
pub mod probe;
mod python;
pub mod recompute;
pub mod replay;
pub mod roster;
mod successor;
pub mod vitals;

pub use messages::*;
pub use python::{CodeRefusal, PythonInfo};
pub use successor::{Move, Preparation, Role, Trade};
