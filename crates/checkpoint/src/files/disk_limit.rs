//! How much of a disk one job may take. No I/O.
//!
//! On each host a job may hold the estimate of its state, or all but a reserve of the space that its own files and the
//! free space add up to, whichever is more. So a wrong estimate costs nothing while there is room, and a job that keeps
//! growing leaves some. The leader then takes the job elsewhere, or stalls it until the disk has room again.
//!
//! Invariant: a partial file counts with the length in its name, however little of it is written. Writers create theirs
//! before they look, so of any two in one folder at least one sees the other, even from another process.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{DiskEntry, FileId};
use crate::JobId;

/// Far more than all writers to one folder have in flight, which is a few shards of 16 MiB from each partner.
const AMPLE_BYTES: u64 = 1 << 30;

/// The limit on a job's files, which the disk that takes them enforces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLimit {
    /// Up to this size they may use the disk's reserve.
    pub estimate_bytes: u64,
}

impl DiskLimit {
    /// For the copies of what is saved already. They may take the reserve, but no more than the disk has free.
    pub(super) const CAPACITY: Self = Self { estimate_bytes: u64::MAX };
    /// For a job that is restored. It may take the reserve, except for the [`disk_margin`].
    pub const RESTORE: Self = Self { estimate_bytes: u64::MAX - 1 };
}

/// A job's files do not fit its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoRoom {
    /// What the job has on the disk.
    pub used_bytes: u64,
    /// The disk's free space.
    pub free_bytes: u64,
    /// The room that is lacking.
    pub missing_bytes: u64,
}

/// What a folder holds, from one job's point of view.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub(super) used_bytes: u64,
    stored_bytes: u64,
    /// What the job's partial files have yet to write, and those of other jobs.
    own_claimed_bytes: u64,
    others_claimed_bytes: u64,
}

impl Usage {
    pub(super) fn of(job: &JobId, entries: &[DiskEntry]) -> Self {
        let files = || entries.iter().map(|it| (it.name.as_str(), it.bytes));
        let own = files().filter(|(name, _)| FileId::job_in_name(name) == job.as_str());
        Self::new(job, [own.map(|it| it.1).fold(0, u64::saturating_add), stored_bytes(entries)], files())
    }

    /// `files` are names and lengths, and include all partial files.
    pub(super) fn new<'a>(
        job: &JobId,
        [used_bytes, stored_bytes]: [u64; 2],
        files: impl Iterator<Item = (&'a str, u64)>,
    ) -> Self {
        let mut usage = Self { used_bytes, stored_bytes, ..Self::default() };
        for (name, bytes) in files {
            let is_own = FileId::job_in_name(name) == job.as_str();
            let claimed = if is_own { &mut usage.own_claimed_bytes } else { &mut usage.others_claimed_bytes };
            let unwritten_bytes = FileId::of_partial(name).map_or(0, |id| id.bytes.saturating_sub(bytes));
            *claimed = claimed.saturating_add(unwritten_bytes);
        }
        usage
    }

    pub(super) fn without_claims(self) -> Self {
        Self { own_claimed_bytes: 0, others_claimed_bytes: 0, ..self }
    }

    pub(super) fn check(self, limit: DiskLimit, free_bytes: u64) -> Result<(), NoRoom> {
        let Self { used_bytes, stored_bytes, own_claimed_bytes, others_claimed_bytes } = self;
        // A greedy job's claim that is about to be refused must not stop one that keeps to its estimate.
        let is_within_estimate = ![DiskLimit::CAPACITY, DiskLimit::RESTORE].contains(&limit)
            && used_bytes.saturating_add(own_claimed_bytes) <= limit.estimate_bytes;
        let bytes =
            own_claimed_bytes.saturating_add(if is_within_estimate { 0 } else { others_claimed_bytes });
        room_after(bytes, [used_bytes, stored_bytes], free_bytes, limit.estimate_bytes)
            .map(drop)
            .map_err(|missing_bytes| NoRoom { used_bytes, free_bytes, missing_bytes })
    }
}

/// The part of some space that no growing history may take. It stays for the steps of other jobs, and for repair.
pub fn disk_reserve(available_bytes: u64) -> u64 {
    (available_bytes / 4).min(available_bytes / 16 + (16 << 20))
}

/// The part of the reserve that not even a restore may take, so that orders can still be stored.
pub fn disk_margin(available_bytes: u64) -> u64 {
    (available_bytes / 64).min(64 << 20)
}

/// Whether a file of `bytes` fits every limit, whatever else is being written.
pub(super) fn has_ample_room(bytes: u64, stored_bytes: u64, free_bytes: u64) -> bool {
    free_bytes.saturating_sub(bytes) >= disk_reserve(free_bytes.saturating_add(stored_bytes)) + AMPLE_BYTES
}

/// What the files of all jobs take. What forks share counts once.
pub(super) fn stored_bytes(entries: &[DiskEntry]) -> u64 {
    let contents = entries.iter().map(|it| (content_key(&it.name), it.bytes));
    BTreeMap::from_iter(contents).into_values().fold(0, u64::saturating_add)
}

/// The part of a name that all links of one file have in common.
pub(super) fn content_key(name: &str) -> &str {
    // A partial file is no link, though a step that is computed again has the same content.
    FileId::hash_in_name(name).filter(|_| FileId::of_partial(name).is_none()).unwrap_or(name)
}

/// What a job may still add to a disk once it has written `bytes` there, or else how much room it lacks for them.
/// `used` is what it has there, and `stored` what all jobs have.
fn room_after(bytes: u64, [used, stored]: [u64; 2], free: u64, estimate: u64) -> Result<u64, u64> {
    // The job that has filled a disk leaves the whole disk's reserve, of which the others may then take most.
    let reserve = disk_reserve(free.saturating_add(if used >= stored / 2 { stored } else { used }));
    let available = used.saturating_add(free);
    let limit = if estimate == DiskLimit::RESTORE.estimate_bytes {
        available - disk_margin(available)
    } else {
        estimate.clamp(available.saturating_sub(reserve), available)
    };
    let needed = used.saturating_add(bytes);
    limit.checked_sub(needed).ok_or_else(|| needed - limit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_keeps_growing_leaves_a_quarter_of_a_small_disk_and_less_of_a_large_one() {
        for (step_bytes, estimate) in [(1, 0), (7, 100), (240, 300), (2000, 100)] {
            let mut used = 0;
            while room_after(step_bytes, [used; 2], 1000 - used, estimate).is_ok() {
                used += step_bytes;
            }
            assert!(used <= 750 && used + step_bytes > 750, "{used}");
        }
        assert_eq!(room_after(0, [0; 2], 400 << 20, 0), Ok(359 << 20));
    }

    #[test]
    fn the_job_that_has_most_of_a_disk_stops_first() {
        assert_eq!(room_after(10, [550, 750], 250, 0), Err(10));
        assert_eq!(room_after(10, [150, 750], 250, 0), Ok(140));
    }

    #[test]
    fn a_restore_leaves_only_the_margin_whatever_else_is_stored() {
        for stored in [600, 1000, 9000] {
            assert_eq!(room_after(30, [600, stored], 40, DiskLimit::RESTORE.estimate_bytes), Ok(0));
            assert_eq!(room_after(31, [600, stored], 40, DiskLimit::RESTORE.estimate_bytes), Err(1));
        }
    }

    #[test]
    fn within_its_estimate_a_job_may_take_the_reserve_but_never_more_than_is_free() {
        assert_eq!(room_after(10, [80; 2], 20, 100), Ok(10));
        assert_eq!(room_after(10, [80; 2], 4, 100), Err(6));
        assert_eq!(room_after(4, [60; 2], 20, 34), Err(4));
    }
}
