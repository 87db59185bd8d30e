//! Stopping a job before its files fill a disk that other jobs need.
//!
//! On each host a job may hold what it may need after the loss of a host, or three quarters of the space that its own files and the
//! free space add up to, whichever is more. So a wrong estimate costs nothing while there is room, and a job that
//! keeps growing fails while a quarter of that room is still free.
//!
//! Invariant: the disks are asked again before this host has added a small share of the room that they last had.

use bytesize::ByteSize;
use futures::future::try_join_all;
use trimtab_checkpoint::files::{FileClient, disk_share};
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
        let estimate_bytes =
            trimtab_train::footprint(&assignment.job, assignment.members.len()).disk_after_loss_bytes;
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
        let free_bytes_max = listings.iter().map(|listing| listing.free_bytes).max().unwrap_or(0);
        for (peer, listing) in copyset.iter().zip(listings) {
            let used = listing.files.iter().map(|held| held.id.bytes).fold(0, u64::saturating_add);
            let room = room_after(bytes, used, listing.free_bytes, self.estimate_bytes).ok_or_else(|| {
                if is_odd_one_out(used.saturating_add(bytes), listing.free_bytes, free_bytes_max) {
                    let why = format!("only {} of its disk is free", ByteSize(listing.free_bytes));
                    return Fault::Disk(peer.id.clone(), why);
                }
                Fault::OverLimit(format!(
                    "the job passed its disk limit on host {}: its files would take {}, it was expected to need {}, and \
                     only {} is free; raise `balance.capacity_factor` or `save.keep_every`, or use more `hosts`",
                    peer.id,
                    ByteSize(used.saturating_add(bytes)),
                    ByteSize(self.estimate_bytes),
                    ByteSize(listing.free_bytes),
                ))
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

/// What a job may still add to a disk once it has written `bytes` there, or `None` if it may not write them.
fn room_after(bytes: u64, used: u64, free: u64, estimate: u64) -> Option<u64> {
    let limit = estimate.max(disk_share(used.saturating_add(free)));
    // The job's own growth would have been stopped earlier, so something else has filled this disk. The write then
    // fails, and the host is left out instead of the job.
    let is_already_full = free < used / 16 || (free < bytes && bytes <= estimate);
    limit.checked_sub(used.saturating_add(bytes)).or(is_already_full.then_some(0))
}

/// Whether another disk of the copyset has far more free space than this one could ever give the job. Something else has
/// then taken this disk's space, and the job can go on without the host.
fn is_odd_one_out(needed: u64, free: u64, free_max: u64) -> bool {
    free_max / 4 > needed.saturating_add(free)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_keeps_growing_leaves_a_quarter_of_the_disk() {
        for (step_bytes, estimate) in [(1, 0), (7, 100), (240, 300), (2000, 100)] {
            let mut used = 0;
            while room_after(step_bytes, used, 1000 - used, estimate).is_some() {
                used += step_bytes;
            }
            assert!(used <= 750 && used + step_bytes > 750, "{used}");
        }
    }

    #[test]
    fn a_job_is_not_blamed_within_its_estimate_or_for_a_disk_that_others_filled() {
        assert_eq!(room_after(10, 80, 20, 100), Some(10));
        assert_eq!(room_after(10, 500, 0, 100), Some(0));
        assert_eq!(room_after(10, 95, 9, 100), Some(0));
    }

    #[test]
    fn a_job_that_outgrows_a_nearly_full_disk_is_blamed_only_if_the_others_are_no_better() {
        assert_eq!(room_after(4, 60, 15, 34), None);
        assert!(is_odd_one_out(64, 15, 1000));
        assert!(!is_odd_one_out(64, 15, 79) && !is_odd_one_out(750, 250, 1000));
    }
}
