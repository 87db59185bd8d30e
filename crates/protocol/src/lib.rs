//! What hosts and the coordinator share: their messages, their heartbeats and the [`Platform`].
//!
//! Both reach the world only through a network, a disk, a metadata store and a [`Platform`], so that a
//! simulator can run all of their code.

#![allow(
    missing_docs,
    reason = "only this workspace uses the crate, so fields whose names say it all have no comment"
)]

pub mod checkup;
pub mod data_probe;
mod messages;
mod platform;
pub mod probe;
mod python;
pub mod recompute;
pub mod replay;
pub mod vitals;

pub use messages::*;
pub use platform::{Crashed, MemoryMeter, Platform};
pub use python::{CodeRefusal, PythonInfo};
