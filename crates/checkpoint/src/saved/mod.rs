//! What a saved step consists of, where its copies belong, and what the files on the disks prove about it.
//!
//! This module does no I/O. Hosts and the coordinator do the reading and writing.

mod copies;
pub mod drop_log;
mod evidence;
pub mod fork;
mod gradient_log;
pub mod history;
mod legacy;
mod manifest;
pub mod pieces;
mod shards;

pub use copies::{
    Site, Spread, copysets, count_copies, repair_targets, scattered_copysets, stable_copies_owed,
};
pub use evidence::{adoptable, proven_step, saved_up_to};
pub use gradient_log::GradientLog;
pub use history::Segment;
pub use manifest::{Chunk, Contribution, Manifest, ManifestError, Shard, state_digest};
pub use shards::{ChangedChunk, HashedChunk, SHARD_BYTES_TARGET, pack_shards};
