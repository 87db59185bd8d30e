//! Training a job on hosts that fail.
//!
//! - [`train`]: one step, the same to the bit on any hosts.
//! - [`host`]: the process that runs steps and saves them.
//! - [`coordinator`]: the part of a server that forms epochs, commits steps and repairs copies.
//!
//! The crate guarantees that a step is visible only once it is on `save.copies` disks, that a visible
//! step never changes, and that a job ends with the same bits whatever fails on the way. It reaches
//! the world only through a network, a disk, a record store and a [`Platform`], so that a simulator
//! can run all of it.

pub mod coordinator;
mod heartbeat;
pub mod host;
mod platform;
mod protocol;
pub mod train;
mod watchdog;

pub use platform::Platform;
pub use protocol::HostInfo;
