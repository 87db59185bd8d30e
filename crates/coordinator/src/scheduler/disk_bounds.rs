//! Holds back the jobs for which their user has no more room on the stable hosts. Pure.
//!
//! Invariants:
//! - A job counts with all that it may add from the moment that it gets hosts, so that it is not stopped halfway for its own files.
//! - A job that has not begun, or that the pool cannot run, takes no room from its user's others.
//! - Without a cap, a job that has begun is held back only if its user has too much of all disks, and never for others' files.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;
use trimtab_job::placement::{Extent, JobBytes};

use super::Reason;
use crate::policy::{Claim, DiskUse, Limits};

/// The most that one user's files may take.
#[derive(Clone, Copy)]
pub(crate) enum Bound {
    Cap(u64),
    Share(u64),
}

impl Bound {
    /// For new files. `None` for a user who may take all.
    pub fn of(limits: Limits, disk: DiskUse) -> Option<Self> {
        limits.max_disk_bytes.map(Self::Cap).or(disk.shared.map(|(room_bytes, _)| Self::share_of(room_bytes)))
    }

    fn share_of(room_bytes: u64) -> Self {
        Self::Share(room_bytes / 4 * 3)
    }

    fn bytes(self) -> u64 {
        let (Self::Cap(bytes) | Self::Share(bytes)) = self;
        bytes
    }

    /// Why the user's files may not take so much.
    pub fn refusal(self, needed_bytes: u64) -> Option<Reason> {
        let (needed, bound) = (ByteSize(needed_bytes), ByteSize(self.bytes()));
        (needed > bound).then_some(match self {
            Self::Cap(_) => Reason::AboveDiskCap { needed, cap: bound },
            Self::Share(_) => Reason::AboveDiskShare { needed, bound },
        })
    }
}

/// What a job on up to so many `hosts` may still add to the stable hosts.
///
/// A cap holds at every moment, also once the spot hosts have gone. The default bound only has to leave room for others.
pub(super) fn growth_bytes(claim: &Claim, bytes: JobBytes, hosts: usize) -> u64 {
    let DiskUse { written_bytes, counted_step, stable_hosts, stable_trainers, .. } = claim.disk;
    let (wanted, has_cap) = (claim.job.spec.save.copies, claim.limits.max_disk_bytes.is_some());
    let [all, beside_a_spot_copy] = [wanted, wanted - 1].map(|copies| copies.min(stable_hosts).max(1) as f64);
    let stable_share =
        stable_trainers.filter(|_| !has_cap).map_or(1.0, |it| it.min(hosts) as f64 / hosts as f64);
    let copies = beside_a_spot_copy + stable_share * (all - beside_a_spot_copy);
    bytes.growth_bytes(
        if has_cap { Extent::Peak } else { Extent::Needed },
        copies,
        counted_step,
        written_bytes,
    )
}

/// What the bounds say of one job.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Verdict {
    HasRoom,
    /// It fits into the room that its user has left, unless others of their jobs begin first.
    FitsInto(u64),
    Waits(Reason),
}

/// Takes each claim, oldest first, with what it may still add.
pub(super) fn judge(claims: &[(&Claim, u64)]) -> Vec<Verdict> {
    let has_begun = |claim: &Claim| claim.saved_step > claim.first_step || !claim.held.is_empty();
    let keeps_its_room = |claim: &Claim| {
        let hosts_max = claim.hosts_known.min(claim.limits.max_hosts.unwrap_or(usize::MAX));
        !claim.held.is_empty() || has_begun(claim) && claim.job.min_hosts() <= hosts_max
    };
    let bounded =
        |(job, (claim, _)): (usize, &(&Claim, u64))| Some((job, Bound::of(claim.limits, claim.disk)?));
    let mut order = Vec::from_iter(claims.iter().enumerate().filter_map(bounded));
    order.sort_by_cached_key(|&(job, _)| {
        let claim = claims[job].0;
        (!keeps_its_room(claim), claim.reserved_hosts == 0, Reverse(claim.job.spec.priority))
    });
    let (mut promised, mut verdicts) = (BTreeMap::new(), vec![Verdict::HasRoom; claims.len()]);
    for (job, bound) in order {
        let (claim, growth_bytes) = claims[job];
        let taken: &mut u64 = promised.entry(&claim.user).or_insert(claim.disk.user_bytes);
        let needed = taken.saturating_add(growth_bytes);
        let goes_on_among =
            claim.disk.shared.filter(|_| matches!(bound, Bound::Share(_)) && has_begun(claim));
        let refusal = match goes_on_among {
            Some((_, all_bytes)) => Bound::share_of(all_bytes).refusal(claim.disk.user_bytes),
            None => bound.refusal(needed),
        };
        match refusal {
            Some(reason) => verdicts[job] = Verdict::Waits(reason),
            None if keeps_its_room(claim) => *taken = needed,
            None => verdicts[job] = Verdict::FitsInto(bound.bytes().saturating_sub(*taken)),
        }
    }
    verdicts
}

#[cfg(test)]
#[path = "tests/disk_bounds.rs"]
mod tests;
