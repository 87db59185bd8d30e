//! Stopping a job before its files fill a disk that other jobs need.
//!
//! On each host a job may hold what it may need after the loss of a host, or all but a reserve of the space that its own files
//! and the free space add up to, whichever is more. So a wrong estimate costs nothing while there is room, and a job that
//! keeps growing leaves some. The leader then takes the job elsewhere, or stalls it until the disk has room again.
//!
//! Invariant: the disks are asked again before this host has added a small share of the room that they last had.

use bytesize::ByteSize;
use futures::future::try_join_all;
use trimtab_checkpoint::files::{FileClient, disk_reserve};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_protocol::{Assignment, Fault};

use crate::faults::file_fault;

/// All of a job's hosts may write to one file system, and so may other jobs.
const CREDIT_SHARES_PER_HOST: u64 = 4;
/// The free space may shrink at any time, so a job also asks again whenever it has grown by this fraction.
const CREDIT_SHARES_OF_USED: u64 = 16;

pub(super) struct DiskLimit<'a> {
    assignment: &'a Assignment,
    estimate_bytes: u64,
    /// What this host may add before it asks the disks again.
    credit_bytes: u64,
}

impl<'a> DiskLimit<'a> {
    pub fn new(assignment: &'a Assignment) -> Self {
        let estimate_bytes = trimtab_job::placement::footprint(&assignment.job, assignment.members.len())
            .disk_after_loss_bytes;
        let estimate_bytes = if planted(Bug::DiskNotEstimated) { 0 } else { estimate_bytes };
        Self { assignment, estimate_bytes, credit_bytes: 0 }
    }

    /// Call this before writing `bytes` to each host that keeps this one's files.
    pub async fn charge(&mut self, bytes: u64, client: &FileClient) -> Result<(), Fault> {
        if let Some(left) = self.credit_bytes.checked_sub(bytes) {
            self.credit_bytes = left;
            return Ok(());
        }
        let (Assignment { generation, members, .. }, copyset) = (self.assignment, self.assignment.holders());
        let listings = try_join_all(copyset.iter().map(|peer| client.listing(peer, Some(&generation.job))));
        let (listings, mut credit_bytes) = (listings.await.map_err(file_fault)?, u64::MAX);
        for (peer, listing) in copyset.iter().zip(listings) {
            let used = listing.files.iter().map(|held| held.id.bytes).fold(0, u64::saturating_add);
            let room = room_after(
                bytes,
                [used, listing.stored_bytes],
                listing.free_bytes,
                self.estimate_bytes,
            )
            .map_err(|missing| {
                let (used, free) = (ByteSize(used), ByteSize(listing.free_bytes));
                Fault::DiskFull {
                    host: peer.id.clone(),
                    // The reserve grows with the free space, and the job should save more than this one file.
                    free_bytes_needed: free.0.saturating_add(missing.saturating_add(bytes).saturating_mul(2)),
                    why: format!(
                        "the job has {used} there, and the {free} that are free must stay for other jobs"
                    ),
                }
            })?;
            credit_bytes = credit_bytes
                .min(room / (CREDIT_SHARES_PER_HOST * members.len() as u64))
                .min(used / CREDIT_SHARES_OF_USED);
        }
        self.credit_bytes = credit_bytes;
        Ok(())
    }

    /// Call this after removing `bytes` from each host of the copyset.
    pub fn refund(&mut self, bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_add(bytes);
    }
}

/// What a job may still add to a disk once it has written `bytes` there, or else how much room it lacks for them.
/// `used` is what it has there, and `stored` what all jobs have.
fn room_after(bytes: u64, [used, stored]: [u64; 2], free: u64, estimate: u64) -> Result<u64, u64> {
    // The job that has filled a disk leaves the whole disk's reserve, of which the others may then take most.
    let reserve = disk_reserve(free.saturating_add(if used >= stored / 2 { stored } else { used }));
    let available = used.saturating_add(free);
    let (limit, needed) =
        (estimate.clamp(available.saturating_sub(reserve), available), used.saturating_add(bytes));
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
    fn within_its_estimate_a_job_may_take_the_reserve_but_never_more_than_is_free() {
        assert_eq!(room_after(10, [80; 2], 20, 100), Ok(10));
        assert_eq!(room_after(10, [80; 2], 4, 100), Err(6));
        assert_eq!(room_after(4, [60; 2], 20, 34), Err(4));
    }
}
