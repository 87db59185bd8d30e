//! Immutable files on the hosts' disks, and the service through which others reach them.
//!
//! A file's name holds the hash of its content. So no disk is ever trusted: whoever reads a file
//! checks it against the name that a manifest gave, and an old or copied disk is merely incomplete.

mod client;
mod disk;
mod file;
mod service;
mod shelf;

pub use client::{FileClient, FileError, Peer};
pub use disk::{Disk, LocalDisk};
pub use file::{File, FileId, Kind};
pub use service::serve;
pub use shelf::{Held, Inventory, Shelf, ShelfError};
