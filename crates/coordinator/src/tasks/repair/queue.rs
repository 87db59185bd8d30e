//! The order in which missing copies are made.
//!
//! Invariants:
//! - The files of holders that have just failed to give one its copies come last. Of the others, one that lacks a copy comes
//!   before any that only lacks a failure domain or has a damaged copy besides. Files that have been tried take turns behind
//!   their like. So no repair that cannot succeed takes every pass's time.
//! - Otherwise every job's state comes before any history, and a small job's before a large one's.
//! - Content that forks share travels once. Its other names become links.
//! - Files that have all their copies take none of that time, however many they are.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use trimtab_checkpoint::files::{FileId, Kind};

use crate::inventory::Inventory;
use crate::tasks::jobs::loadable::salvage;
use crate::tasks::repair::job::JobRepair;

const REPAIRS_AT_ONCE: usize = 8;
/// No copy is begun after this long. The next pass goes on at once, and puts first whatever has been lost meanwhile.
pub(super) const COPYING_TIME: Duration = Duration::from_millis(1500);
/// Smaller files are copied as soon as they are linked, and thousands of jobs may have the same one by chance.
const LINKED_BYTES_MIN: u64 = 4 << 10;

/// A job's index, and that of one of its wanted files.
type Place = (usize, usize);

#[derive(Default)]
pub(super) struct RepairQueue {
    /// When each file that the last pass had to repair was last tried.
    tried_at: BTreeMap<FileId, Instant>,
}

impl RepairQueue {
    /// Makes copies, and notes the new holders in `jobs`. Says whether it came to every file.
    pub async fn run(&mut self, jobs: &mut [JobRepair<'_>], inventory: &Inventory) -> bool {
        let groups = self.in_order(jobs, inventory);
        let deadline = Instant::now() + COPYING_TIME;
        let repairs = groups.into_iter().map(|twins| repair(jobs, twins, inventory, deadline));
        let outcomes: Vec<_> =
            stream::iter(Vec::from_iter(repairs)).buffer_unordered(REPAIRS_AT_ONCE).collect().await;
        let earlier = std::mem::take(&mut self.tried_at);
        let mut is_finished = true;
        for ((job, index), outcome) in outcomes.into_iter().flatten() {
            let job = &mut jobs[job];
            is_finished &= outcome.is_some();
            let file = job.needs.wanted[index].file;
            let tried_at = outcome.as_ref().map(|_| deadline).or(earlier.get(file).copied());
            self.tried_at.extend(tried_at.map(|at| (file.clone(), at)));
            if let Some(holders) = outcome {
                job.holders[index] = holders;
            }
        }
        is_finished
    }

    /// The files that last, grouped by their content, if one of a group needs repair. Within a group, the one with the most
    /// copies is first.
    fn in_order(&self, jobs: &[JobRepair<'_>], inventory: &Inventory) -> Vec<Vec<Place>> {
        let mut groups: BTreeMap<_, Vec<Place>> = BTreeMap::new();
        for (job, JobRepair { needs, .. }) in jobs.iter().enumerate() {
            for (index, wanted) in
                needs.wanted.iter().enumerate().filter(|(_, wanted)| !wanted.is_short_lived)
            {
                let alone = (wanted.file.bytes < LINKED_BYTES_MIN).then_some((job, index));
                groups.entry((alone, *wanted.file.hash().as_bytes())).or_default().push((job, index));
            }
        }
        let is_history = |file: &FileId| matches!(file.kind, Kind::Records | Kind::Drops);
        let state_bytes = Vec::from_iter(jobs.iter().map(|job| {
            job.needs.wanted.iter().filter(|it| !is_history(it.file)).map(|it| it.file.bytes).sum::<u64>()
        }));
        let rank = |&(job, index): &Place| {
            let file = jobs[job].needs.wanted[index].file;
            let has_its_copies = jobs[job].holders[index].len() >= jobs[job].files.copies();
            (
                inventory.is_stuck(file),
                has_its_copies,
                self.tried_at.get(file).copied(),
                is_history(file),
                state_bytes[job],
                (job, index),
            )
        };
        let has_work =
            |twins: &Vec<Place>| twins.iter().any(|&(job, index)| jobs[job].needs_repair(index, inventory));
        let mut groups = Vec::from_iter(groups.into_values().filter(has_work));
        for twins in &mut groups {
            twins.sort_by_key(|place @ &(job, index)| (Reverse(jobs[job].holders[index].len()), rank(place)));
        }
        let is_wanting = |&&(job, index): &&Place| jobs[job].needs_repair(index, inventory);
        groups.sort_by_cached_key(|twins| twins.iter().filter(is_wanting).map(rank).min());
        groups
    }
}

/// The holders of each of `twins` afterwards, or `None` where there was no time left to try.
async fn repair(
    jobs: &[JobRepair<'_>],
    twins: Vec<Place>,
    inventory: &Inventory,
    deadline: Instant,
) -> Vec<(Place, Option<Vec<usize>>)> {
    let (mut outcomes, mut first) = (Vec::new(), None::<(&FileId, Vec<usize>)>);
    for (job, index) in twins {
        let (JobRepair { files, needs, .. }, has_none) =
            (&jobs[job], |file| inventory.holders(file).intact.is_empty());
        let wanted = &needs.wanted[index];
        if !jobs[job].needs_repair(index, inventory) {
            first.get_or_insert((wanted.file, jobs[job].holders[index].clone()));
            continue;
        }
        // A file without an intact copy would otherwise be reported as lost.
        if Instant::now() >= deadline && !has_none(wanted.file) {
            outcomes.push(((job, index), None));
            continue;
        }
        let content = match wanted.shard {
            Some(shard) if has_none(wanted.file) => salvage(inventory, shard).await.ok(),
            _ if wanted.file == files.submission.id() => Some(files.submission.clone()),
            // A disk that cannot sync lists every file as damaged, and yet its copy may have the right hash.
            _ if has_none(wanted.file) => inventory.fetch(wanted.file).await.ok(),
            _ => None,
        };
        let twin = first.as_ref().map(|(twin, holders)| (*twin, &holders[..]));
        let holders = inventory.replicate_beside(wanted.file, content.as_ref(), files.copies(), twin).await;
        first.get_or_insert((wanted.file, holders.clone()));
        outcomes.push(((job, index), Some(holders)));
    }
    outcomes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::record_at;
    use crate::tasks::repair::Snapshot;
    use crate::tasks::repair::job::JobFiles;

    /// N848. In a large pool the time can be over before the pass has come to such files.
    #[tokio::test]
    async fn files_that_have_all_their_copies_never_leave_a_pass_unfinished() {
        let (id, record) = ("j".parse().unwrap(), record_at(0));
        let submission = record.submission.to_file(&id);
        let inventory = Inventory::for_test("abc", &[(submission.id(), "ab")]);
        let (is_short_lived, in_use, may_be_given_up, may_be_behind) = Default::default();
        let snapshot = Snapshot {
            record,
            adoptions: 0,
            is_short_lived,
            in_use,
            may_be_given_up,
            may_be_behind,
            pin: None,
        };
        let files = JobFiles::new(id, snapshot, Vec::new(), &inventory);
        let jobs = [JobRepair::new(&files, &inventory)];
        let outcomes = repair(&jobs, vec![(0, 0)], &inventory, Instant::now()).await;
        assert!(outcomes.iter().all(|(_, holders)| holders.is_some()));
        assert!(RepairQueue::default().in_order(&jobs, &inventory).is_empty());
    }
}
