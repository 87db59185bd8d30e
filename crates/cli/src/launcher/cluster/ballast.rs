//! A file that only takes up space, so that a stopped cluster can start on a full disk, if only to delete a job.
//!
//! Nothing here fails. A cluster that has no ballast works as long as its disk has room.

use std::fs::File;

use rustix::fs::{FallocateFlags, fallocate};

use super::folder::Folder;
use super::layout::Layout;
use super::processes::Role;
use crate::launcher::etcd::room;

/// Enough for the control files, the store's log and the first lines of every process's log.
const BYTES: u64 = 4 << 20;
const PIECE_BYTES: u64 = 64 << 10;

fn open(folder: &Folder) -> Option<File> {
    File::options().create(true).write(true).truncate(false).open(folder.control("ballast")).ok()
}

/// What a start needs. etcd's members take turns if room is short, so the largest counts.
fn bytes(folder: &Folder, layout: &Layout) -> u64 {
    let members = (0..layout.count(Role::Etcd)).map(|index| folder.join("etcd").join(Role::Etcd.id(index)));
    BYTES + members.map(|dir| room::bytes_to_start(&dir)).max().unwrap_or(0)
}

/// Takes back as much of the space as is free, before something else does.
pub fn refill(folder: &Folder, layout: &Layout) {
    let (Some(file), bytes) = (open(folder), bytes(folder, layout)) else { return };
    if fallocate(&file, FallocateFlags::empty(), 0, bytes).is_err() {
        let mut pieces = (0..bytes).step_by(PIECE_BYTES as usize);
        let _ = pieces.try_for_each(|offset| fallocate(&file, FallocateFlags::empty(), offset, PIECE_BYTES));
    }
}

/// Frees the space unless the disk has as much again, and as much for each of etcd's members. That is tried too, because a quota
/// does not show as a full disk.
pub fn release_if_needed(folder: &Folder, layout: &Layout) {
    let (Some(file), bytes) = (open(folder), bytes(folder, layout)) else { return };
    let members = layout.count(Role::Etcd) as u64;
    let has_room = room::free_bytes(folder.path()).is_ok_and(|free| free >= (members + 1) * bytes)
        && fallocate(&file, FallocateFlags::empty(), 0, 2 * bytes).is_ok();
    let _ = file.set_len(if has_room { bytes } else { 0 });
}
