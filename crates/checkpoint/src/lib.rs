//! Checkpoint storage on the hosts' own disks.
//!
//! - [`files`] stores immutable, content-addressed files and serves them to other processes.
//! - [`saved`] defines which files make up a saved step, where their copies go, and what they prove.
//! - [`mod@format`] numbers what a pool stores.
//!
//! A write that is acknowledged is durable, and a read returns exactly the bytes that were asked for. The
//! coordinator, not this crate, decides when a step is committed.

pub mod files;
pub mod format;
mod ids;
pub mod sabotage;
pub mod saved;

pub use ids::{BadId, HostId, JobId};
