//! Holds back the jobs for which their user has no more room on the stable hosts. Pure.
//!
//! Invariants:
//! - A job counts with its estimate from the moment that it may run, so that it is not stopped halfway for its own files.
//! - Without a cap, a job that has begun is held back only if its user has too much of all disks, and never for others' files.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;

use super::Reason;
use crate::policy::{Claim, DiskUse};

/// What a user without a cap may take of the room that other users have left.
fn default_bound(room_bytes: u64) -> u64 {
    room_bytes / 4 * 3
}

/// For each claim and what its files will take, why it must wait. They must be oldest first.
pub(super) fn hold_back(claims: &[(&Claim, u64)]) -> Vec<Option<Reason>> {
    let has_begun = |claim: &Claim| claim.saved_step > 0 || !claim.held.is_empty();
    let is_bounded = |claim: &Claim| claim.limits.max_disk_bytes.is_some() || claim.disk.shared.is_some();
    let mut order = Vec::from_iter((0..claims.len()).filter(|&job| is_bounded(claims[job].0)));
    order.sort_by_key(|&job| {
        let claim = claims[job].0;
        (!has_begun(claim), claim.reserved_hosts == 0, Reverse(claim.job.spec.priority))
    });
    let (mut promised, mut reasons) = (BTreeMap::new(), vec![None; claims.len()]);
    for job in order {
        let (claim, bytes) = claims[job];
        let DiskUse { job_bytes, user_bytes, shared, .. } = claim.disk;
        let taken: &mut u64 = promised.entry(&claim.user).or_insert(user_bytes);
        let needed = taken.saturating_add(bytes.saturating_sub(job_bytes));
        let (needed_now, bound, reason): (_, _, fn(_, _) -> _) = match (claim.limits.max_disk_bytes, shared) {
            (Some(cap), _) => (needed, cap, |needed, cap| Reason::AboveDiskCap { needed, cap }),
            (None, disks) => {
                let (free_bytes, all_bytes) = disks.unwrap_or((u64::MAX, u64::MAX));
                let (needed, room_bytes) = match has_begun(claim) {
                    true => (user_bytes, all_bytes),
                    false => (needed, free_bytes.saturating_add(user_bytes)),
                };
                (needed, default_bound(room_bytes), |needed, bound| Reason::AboveDiskShare { needed, bound })
            }
        };
        if needed_now > bound {
            reasons[job] = Some(reason(ByteSize(needed_now), ByteSize(bound)));
        } else {
            *taken = needed;
        }
    }
    reasons
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::fair_share::tests::{claim, job};

    /// Which of one user's jobs may run, each with its saved step, its files and its estimate.
    fn admitted<const JOBS: usize>(
        cap: Option<u64>,
        disk: DiskUse,
        jobs: [(u64, u64, u64); JOBS],
    ) -> [bool; JOBS] {
        let job = job(1024, 2);
        let claims = jobs.map(|(saved_step, job_bytes, bytes)| {
            let mut claim = claim("j".into(), &job, Vec::new());
            (claim.saved_step, claim.disk) = (saved_step, DiskUse { job_bytes, ..disk });
            claim.limits.max_disk_bytes = cap;
            (claim, bytes)
        });
        let reasons = hold_back(&claims.each_ref().map(|(claim, bytes)| (claim, *bytes)));
        std::array::from_fn(|job| reasons[job].is_none())
    }

    #[test]
    fn a_cap_counts_what_jobs_will_write_and_prefers_those_that_have_begun() {
        let disk = DiskUse { user_bytes: 30, ..DiskUse::default() };
        let jobs = [(0, 0, 40), (5, 10, 50), (0, 0, 30)];
        assert_eq!(admitted(Some(100), disk, jobs), [false, true, true]);
        assert_eq!(admitted(Some(29), disk, jobs), [false; 3]);
        assert_eq!(admitted(None, disk, jobs), [true; 3]);
    }

    #[test]
    fn by_default_a_user_leaves_a_quarter_and_is_not_stopped_for_the_files_of_others() {
        let jobs = [(5, 10, 10), (0, 0, 20), (0, 0, 20)];
        let among = |user_bytes, free_bytes| {
            admitted(
                None,
                DiskUse { user_bytes, shared: Some((free_bytes, 100)), ..DiskUse::default() },
                jobs,
            )
        };
        assert_eq!(among(40, 60), [true, true, false]);
        assert_eq!(among(40, 1), [true, false, false]);
        assert_eq!(among(80, 20), [false; 3]);
    }
}
