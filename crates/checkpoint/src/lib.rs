//! Everything that must outlive a process.
//!
//! - [`files`]: the bulk, as immutable content-addressed files on the hosts' disks.
//! - [`saved`]: which files make up a saved step, where their copies go, and what they prove.
//!
//! The crate guarantees that what it acknowledges is durable, and that what it returns is what was
//! asked for. When a step counts as saved is the runtime's decision.

pub mod files;
mod ids;
pub mod sabotage;
pub mod saved;

pub use ids::{BadId, HostId, JobId};
