//! A file that only takes up space, so that a stopped cluster can start on a full disk, if only to delete a job.
//!
//! Nothing here fails. A cluster that has no ballast works as long as its disk has room.

use std::fs::File;

use rustix::fs::{FallocateFlags, fallocate};

use super::folder::Folder;

/// Enough for the control files, the store's log and the first lines of every process's log.
const BYTES: u64 = 4 << 20;
const PIECE_BYTES: u64 = 64 << 10;

fn open(folder: &Folder) -> Option<File> {
    File::options().create(true).write(true).truncate(false).open(folder.control("ballast")).ok()
}

/// Takes back as much of the space as is free, before something else does.
pub fn refill(folder: &Folder) {
    let Some(file) = open(folder) else { return };
    let mut pieces = (0..BYTES).step_by(PIECE_BYTES as usize);
    let _ = pieces.try_for_each(|offset| fallocate(&file, FallocateFlags::empty(), offset, PIECE_BYTES));
}

/// Frees the space unless the disk has as much again. That is tried, because a quota does not show as a full disk.
pub fn release_if_needed(folder: &Folder) {
    let Some(file) = open(folder) else { return };
    let has_room = fallocate(&file, FallocateFlags::empty(), BYTES, BYTES).is_ok();
    let _ = file.set_len(if has_room { BYTES } else { 0 });
}
