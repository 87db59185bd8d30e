//! Immutable files on the hosts' disks, and the service through which others reach them.
//!
//! A file's name holds the hash of its content. So no disk is ever trusted: whoever reads a file
//! checks it against the name that a manifest gave, and an old or copied disk is merely incomplete.

mod blob_store;
mod client;
mod disk;
mod file;
mod service;

pub use blob_store::{BlobStore, BlobStoreError, DiskListing, Held};
pub use client::{FileClient, FileError, Peer};
pub use disk::{Disk, LocalDisk};
pub use file::{File, FileId, Kind};
pub use service::serve;
