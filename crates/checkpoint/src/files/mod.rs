//! Immutable files on the hosts' disks, and the service through which other processes reach them.
//!
//! A file's name contains the hash of its content, and every reader checks the content against the name in a
//! manifest. No disk has to be trusted: an old or copied disk can lack files, but cannot supply wrong ones.

mod acknowledged;
mod arrivals;
mod blob_store;
mod changes;
mod client;
mod compression;
mod disk;
mod disk_limit;
mod file;
mod folder_index;
mod hedging;
mod identity;
mod large;
mod messages;
mod pieces;
mod precedence;
mod rooms;
mod service;
mod source;
mod synced;
mod totals;
mod watch;

pub use acknowledged::Continuity;
pub use arrivals::noting_arrival;
pub use blob_store::{BlobStore, BlobStoreError, DiskListing, Held, JobWrites};
pub use changes::KnownFiles;
pub use client::{FileClient, FileError};
pub use disk::{Disk, DiskEntry, LocalDisk};
pub use disk_limit::{DiskLimit, NoRoom, Usage, disk_margin, disk_reserve};
pub(crate) use file::FileIdV2;
pub use file::{File, FileId, Kind};
pub use identity::{Identity, IdentityError, NO_POOL, Owner, SEAL_RENEWAL, pool_id};
pub use large::files_at_once;
pub use messages::Peer;
pub use service::serve;
pub use source::{Extent, Replay, Source};
pub use watch::{FolderWatch, ForeignWrite};
