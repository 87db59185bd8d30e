//! Keeps the [register](crate::state::register) in the store and on the hosts' disks.
//!
//! `sync` publishes revisions, `upkeep` reads and tidies those on the disks, and `witness` stores each change of a job.

pub(crate) mod drains;
pub(crate) mod sync;
pub(crate) mod upkeep;
pub(crate) mod witness;

pub use self::sync::note_restored_store;
pub(crate) use self::sync::{load, observe, publish, publish_afresh, publish_surely};
