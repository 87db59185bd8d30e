//! A file that only takes up space, so that a stopped cluster can start on a full disk, if only to delete a job.
//!
//! Nothing here fails. A cluster that has no ballast works as long as its disk has room.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::{FallocateFlags, fallocate};

use super::folder::Folder;
use super::layout::Layout;
use super::processes::Role;
use crate::etcd::room;
use crate::process::presence::Presence;

/// Enough for the control files, the store's log and the first lines of every process's log.
const BYTES: u64 = 4 << 20;
const PIECE_BYTES: u64 = 64 << 10;

fn open(folder: &Folder) -> Option<File> {
    File::options().create(true).write(true).truncate(false).open(folder.control("ballast")).ok()
}

fn members(folder: &Folder, layout: &Layout) -> impl Iterator<Item = PathBuf> {
    (0..layout.count(Role::Etcd)).map(|index| folder.join("etcd").join(Role::Etcd.id(index)))
}

/// What a start needs for a moment. etcd's members take turns if room is short, so the largest counts.
fn bytes_for_a_turn(folder: &Folder, layout: &Layout) -> u64 {
    BYTES + members(folder, layout).map(|dir| room::bytes_to_start(&dir)).max().unwrap_or(0)
}

/// What a start needs in all.
fn bytes(folder: &Folder, layout: &Layout) -> u64 {
    let kept: u64 = members(folder, layout).map(|dir| room::bytes_kept_by_a_start(&dir)).sum();
    bytes_for_a_turn(folder, layout) + kept
}

/// With this much free, a start need not take turns, and leaves as much as the ballast.
fn ample_bytes(folder: &Folder, layout: &Layout) -> u64 {
    (layout.count(Role::Etcd) as u64 + 1) * bytes(folder, layout)
}

/// Takes back as much of the space as is free, before something else does. The cluster must be stopped.
pub fn refill(folder: &Folder, layout: &Layout) {
    let (Some(file), bytes) = (open(folder), bytes(folder, layout)) else { return };
    if fallocate(&file, FallocateFlags::empty(), 0, bytes).is_err() {
        members(folder, layout).for_each(|dir| room::discard_copy(&dir));
        let mut pieces = (0..bytes).step_by(PIECE_BYTES as usize);
        let _ = pieces.try_for_each(|offset| fallocate(&file, FallocateFlags::empty(), offset, PIECE_BYTES));
    }
}

/// Makes a running cluster's ballast follow its members' files, but leaves the room that they need to restart.
///
/// Returns `false` if space that seemed free was refused, as under a quota.
pub fn top_up(folder: &Folder, layout: &Layout) -> bool {
    let runs_etcd = |index| {
        Presence::of(&folder.presences().join(Role::Etcd.id(index))).is_some_and(|it| it.pid != it.holder_pid)
    };
    let grow = |file: File| {
        let (before, bytes) = (file.metadata()?, bytes(folder, layout));
        let held = 512 * before.blocks();
        if held >= bytes {
            return Ok(());
        }
        let have_started = (0..layout.count(Role::Etcd)).all(runs_etcd);
        let left = if have_started { bytes_for_a_turn(folder, layout) } else { ample_bytes(folder, layout) };
        let spare = room::free_bytes(folder.path())?.saturating_sub(left);
        if spare > 0 {
            fallocate(&file, FallocateFlags::empty(), 0, bytes.min(held + spare))
                .inspect_err(|_| drop(file.set_len(before.len())))?;
        }
        io::Result::Ok(())
    };
    // It is not created here, since the folder may be in the middle of being deleted.
    File::options().write(true).open(folder.control("ballast")).ok().is_none_or(|file| grow(file).is_ok())
}

/// Frees etcd's part of the space unless the disk has ample room, and the rest unless it has as much again.
pub fn release_if_needed(folder: &Folder, layout: &Layout) {
    let (Some(file), bytes) = (open(folder), bytes(folder, layout)) else { return };
    let free = room::free_bytes(folder.path()).unwrap_or(0);
    // This is tried too, because a quota does not show as a full disk.
    let has_twice = |bytes| fallocate(&file, FallocateFlags::empty(), 0, 2 * bytes).is_ok();
    let kept = if free >= ample_bytes(folder, layout) && has_twice(bytes) {
        bytes
    } else if free >= BYTES && has_twice(BYTES) {
        BYTES
    } else {
        0
    };
    let _ = file.set_len(kept);
}
