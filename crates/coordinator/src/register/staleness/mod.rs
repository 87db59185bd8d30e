//! Decides whether the metadata store is current, from a snapshot of the pool. No I/O and no clock.
//!
//! Three questions are answered in order: whether the head is the newest revision, whether the jobs at rest have been
//! rebuilt after a loss, and whether each job's record is current.

use std::collections::BTreeSet;

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::{adoptable, proven_step};
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::record::{DesiredState, JobRecord};
use crate::register::revision::{Revision, register_id};
use crate::register::run::{Doubt, Run};
use crate::register::{JobRecords, Register};

/// The pool at one moment, after the records have been moved forward to what `inventory` shows.
pub(super) struct Snapshot<'a> {
    /// The files of all jobs.
    pub inventory: &'a Inventory,
    pub records: JobRecords<'a>,
    /// Every known host. Forgotten hosts are not among them.
    pub hosts: BTreeSet<&'a HostId>,
    /// The known hosts that are not in the inventory, or have been lost since it was taken.
    pub absent: BTreeSet<&'a HostId>,
    pub expected_hosts: usize,
}

impl Snapshot<'_> {
    /// The hosts that hold an intact revision with this number or a later one. A host whose disk is empty or a restored
    /// copy has no vote.
    fn voters_since(&self, number: u64) -> BTreeSet<&HostId> {
        let inventory = self.inventory;
        let revisions = inventory.files(&register_id()).filter(|file| file.step >= number);
        let holders = revisions.flat_map(|file| inventory.holders(file).intact);
        holders
            .map(|host| &inventory.hosts[host])
            .filter(|host| host.is_sealed)
            .map(|host| &host.peer.id)
            .collect()
    }

    /// Whether a disk lists a newer submission of the job, of which a good copy may still be read.
    fn lacks_a_submission(&self, id: &JobId) -> bool {
        let version = self.records.get(id).map(|record| record.submission.age());
        let mut newer = self.inventory.submissions_after(id, version);
        newer.any(|file| !self.absent.is_empty() || !self.inventory.holders(file).intact.is_empty())
    }
}

impl Register {
    /// The number of a later revision of which every copy is damaged, so that nothing else can be known of it.
    pub(super) fn lost_revision(&self, pool: &Snapshot<'_>) -> Option<u64> {
        let newest = pool.inventory.files(&register_id()).next_back()?;
        let is_lost = pool.absent.is_empty() && pool.inventory.holders(newest).intact.is_empty();
        (!self.has_quorum && self.is_behind(pool) && is_lost).then_some(newest.step)
    }

    /// Updates `has_quorum` and `is_rewound`.
    pub(super) fn review(&mut self, pool: &Snapshot<'_>) {
        self.runs.values_mut().for_each(|run| run.was_rewound |= self.is_rewound);
        let voters = pool.voters_since(0);
        let is_empty = |id: &&HostId| pool.inventory.host(id).is_some() && !voters.contains(id);
        self.emptied.extend(self.head.hosts().filter(is_empty).cloned());
        if !self.has_quorum && !self.is_behind(pool) {
            self.has_quorum = self.head_is_newest(pool, &voters);
            self.is_spread =
                2 * pool.inventory.holders(self.head.to_file().id()).intact.len() > pool.hosts.len();
        }
        if self.has_quorum && self.is_rewound {
            self.is_rewound = !self.resting_jobs_are_rebuilt(pool);
        }
    }

    /// Notes which holders of a job's files have no revision that lists its run. The note goes into the next revision,
    /// because once they have been sent that, they look whole.
    ///
    /// While the store is trusted this proves nothing, since a leader may have died just after it wrote the revision.
    pub(super) fn find_old_holders(&mut self, id: &JobId, pool: &Snapshot<'_>) {
        let Some(run) = self.runs.get_mut(id).filter(|run| run.was_rewound) else { return };
        let voters = pool.voters_since(run.first_revision);
        let is_old = |host: &&HostId| pool.inventory.host(host).is_some() && !voters.contains(host);
        run.old_holders.extend(run.manifest_holders.iter().chain(&run.state_holders).filter(is_old).cloned());
    }

    /// Stops waiting for a job's other witnesses if one has answered, and nothing shows that the store has lost anything.
    pub(super) fn settle_for_one_witness(&mut self, id: &JobId, pool: &Snapshot<'_>) {
        let Some(run) = self.runs.get_mut(id).filter(|run| self.has_quorum && !run.was_rewound) else {
            return;
        };
        let voters = pool.voters_since(run.first_revision);
        let knows = |host: &HostId| pool.inventory.still_has(host) && voters.contains(host);
        if run.unread_commit(id, pool.inventory).is_none() && run.witnesses.iter().any(knows) {
            run.witnesses.clear();
        }
    }

    /// Whether no later step or change of the job can have been confirmed. Call [`Register::review`] first.
    pub(super) fn job_is_current(&self, id: &JobId, pool: &Snapshot<'_>) -> bool {
        if !self.has_quorum || pool.lacks_a_submission(id) {
            return false;
        }
        match self.runs.get(id) {
            Some(run) => {
                witnesses_have_answered(id, run, pool)
                    && self.has_taken_its_floor(id, pool)
                    && self.run_is_current(id, pool.records[id], run, pool)
            }
            None => !self.is_rewound,
        }
    }

    /// Whether the record has reached the newest step that is known to be committed, or no present host has that.
    fn has_taken_its_floor(&self, id: &JobId, pool: &Snapshot<'_>) -> bool {
        let record = pool.records[id];
        let Some(floor) = self.floor_above(id, record) else { return true };
        record.submission.desired_state == DesiredState::Delete
            || pool.inventory.holders(&floor).intact.is_empty()
                && (record.wants_hosts() || pool.absent.is_empty())
    }

    /// Whether half of the hosts have listed their revisions, and none has one that another term wrote after the head.
    pub(super) fn no_other_term_began(&self, inventory: &Inventory) -> bool {
        let Revision { number, present, away, .. } = &self.head;
        let is_foreign = |file: &FileId| file.step >= *number && !self.read.contains(file);
        let is_heard = |id: &&HostId| inventory.host(id).is_some_and(|host| host.is_sealed);
        let heard = |hosts: &BTreeSet<HostId>| hosts.iter().filter(is_heard).count();
        let has_quorum = !present.is_empty() && 2 * heard(present) >= present.len()
            || 2 * (heard(present) + heard(away)) >= present.len() + away.len();
        has_quorum && !inventory.files(&register_id()).any(is_foreign)
    }

    /// Notes the newest step that a job has begun, if it may have been committed. Call it when the job is found current.
    ///
    /// Its manifest may be on an absent holder, and the other holder's disk may have gone back by one step. That looks
    /// exactly like a step that was never finished, so waiting would stop the job for as long as any holder is dead. The store
    /// may have gone back by that step too, which nothing would show, so this does not depend on a known loss.
    pub(super) fn raise_doubt(&mut self, id: &JobId, pool: &Snapshot<'_>) {
        let Some(run) = self.runs.get_mut(id) else { return };
        let absent = Vec::from_iter(run.manifest_holders.iter().filter(|host| pool.absent.contains(host)));
        let files = pool.inventory.files(id).filter(|file| file.kind != Kind::Submission);
        let (step, record) = (files.map(|file| file.step).max().unwrap_or(0), pool.records[id]);
        if !absent.is_empty() && record.wants_hosts() && step > record.saved_step() {
            let doubt = run.doubt.get_or_insert(Doubt { step, holders: BTreeSet::new() });
            doubt.step = doubt.step.max(step);
            doubt.holders.extend(absent.into_iter().cloned());
        }
    }

    /// Whether the store has lost changes of this job, and a host that may have its step in doubt is still absent.
    pub(super) fn awaits_a_holder(&self, id: &JobId, pool: &Snapshot<'_>) -> bool {
        let doubt = self.doubt(id, pool.records[id]).filter(|_| self.runs[id].was_rewound);
        doubt.is_some_and(|doubt| doubt.holders.iter().any(|host| pool.absent.contains(host)))
    }

    /// Ends each doubt whose step is saved again, or whose holders are forgotten or have returned with no later manifest.
    /// Says whether there was one.
    pub(super) fn end_doubts(&mut self, pool: &Snapshot<'_>) -> bool {
        let mut has_ended = false;
        for (id, run) in &mut self.runs {
            let Some(record) = pool.records.get(id) else { continue };
            let is_later = |file: &FileId| file.kind == Kind::Manifest && file.step > record.saved_step();
            let ended = run.doubt.take_if(|doubt| {
                let may_exist = doubt.holders.iter().any(|host| pool.absent.contains(host))
                    || pool.inventory.files(id).any(is_later);
                let is_deleted = record.submission.desired_state == DesiredState::Delete;
                !may_exist || doubt.step <= record.saved_step() || record.is_done() || is_deleted
            });
            has_ended |= ended.is_some();
        }
        has_ended
    }

    /// Whether a disk lists a revision after the head.
    fn is_behind(&self, pool: &Snapshot<'_>) -> bool {
        pool.inventory.files(&register_id()).any(|file| file.step > self.head.number)
            && !planted(Bug::TrustsAnOldStore)
    }

    /// Whether enough hosts have voted to rule out a later revision. One would have gone to most of the head's hosts,
    /// so half of them are enough.
    fn head_is_newest(&self, pool: &Snapshot<'_>, voters: &BTreeSet<&HostId>) -> bool {
        if self.head.number == 0 {
            if !pool.records.is_empty() {
                // The store may have been halfway through a rebuild, and the hosts heard so far have no vote.
                return !pool.inventory.hosts.is_empty() && pool.absent.is_empty();
            }
            // An empty store names no hosts, so only `--expect-hosts` can say how many are half.
            let heard = pool.inventory.hosts.len();
            return heard > 0 && 2 * heard >= pool.expected_hosts
                || pool.hosts.len().max(pool.expected_hosts) == 0;
        }
        let is_half = |group: &BTreeSet<&HostId>, counts: &dyn Fn(&HostId) -> bool| {
            let count = group.iter().filter(|id| counts(id)).count();
            count > 0 && 2 * count >= group.len()
        };
        let voted = |id: &HostId| voters.contains(id);
        let may_know_more =
            |id: &HostId| pool.inventory.host(id).is_none() && !self.head.draining.contains(id);
        let present_then: BTreeSet<&HostId> =
            self.head.present.iter().filter(|id| pool.hosts.contains(id)).collect();
        let is_quorum = |group: &BTreeSet<&HostId>| {
            // After a known loss exactly half is too few, because the other half may have continued without them.
            let other_half_is_away = is_half(group, &may_know_more) || is_half(&present_then, &may_know_more);
            is_half(group, &voted) && !(self.is_rewound && other_half_is_away)
        };
        pool.absent.is_empty() || is_quorum(&present_then) || is_quorum(&pool.hosts)
    }

    /// Whether the absent hosts are too few to have every copy of a file. A host that lost its disk counts as absent.
    fn nothing_is_hidden(&self, pool: &Snapshot<'_>) -> bool {
        let emptied = self.emptied.iter().filter(|id| !pool.absent.contains(id)).count();
        pool.absent.is_empty() || pool.absent.len() + emptied < 2
    }

    fn resting_jobs_are_rebuilt(&self, pool: &Snapshot<'_>) -> bool {
        let has_every_run = self.runs.keys().all(|id| pool.records.contains_key(id));
        if has_every_run && self.head.resting == Some(self.hash_of_resting(&pool.records)) {
            return true;
        }
        // A hash that differs shows that something is missing, so even a single absent host may have it.
        if self.head.resting.is_some() && !pool.absent.is_empty() {
            return false;
        }
        let is_missing = |id: &JobId| !pool.records.contains_key(id) && pool.lacks_a_submission(id);
        self.nothing_is_hidden(pool) && !pool.inventory.jobs.keys().any(is_missing)
    }

    /// Whether a job that the head lists as running can have saved no step after that of `record`.
    fn run_is_current(&self, id: &JobId, record: &JobRecord, run: &Run, pool: &Snapshot<'_>) -> bool {
        let (inventory, step) = (pool.inventory, record.saved_step());
        if record.submission.version < run.submission_version || step < run.saved_step {
            return pool.absent.is_empty();
        }
        let manifests = inventory.files(id).filter(|file| file.kind == Kind::Manifest && file.step >= step);
        let holders: Vec<usize> = manifests.flat_map(|file| inventory.holders(file).intact).collect();
        // A listed holder that has no manifest may have lost its disk, so its answer counts only with all the others.
        let knows = |id: &HostId| run.manifest_holders.contains(id) && !run.old_holders.contains(id);
        let holders_answered = holders.iter().any(|&host| knows(&inventory.hosts[host].peer.id))
            || run.manifest_holders.iter().all(|holder| !pool.absent.contains(holder));
        if !holders_answered && !run.old_holders.is_empty() {
            return false;
        }
        if run.was_rewound && record.wants_hosts() && !has_second_opinion(run, pool) {
            return false;
        }
        let has_later_manifest =
            !adoptable(inventory.files(id), step, record.generation.max(run.generation)).is_empty();
        if self.nothing_is_hidden(pool) {
            // A later manifest that was not adopted may be damaged here, and intact on the one absent host.
            let may_be_adopted_later = has_later_manifest && !pool.absent.is_empty();
            return !may_be_adopted_later && (holders_answered || !holders.is_empty() || step == 0);
        }
        holders_answered && proven_step(inventory.files(id)) <= step && !has_later_manifest
    }
}

/// Whether the newest commit has been read, even if one of the witnesses' disks is old.
fn witnesses_have_answered(id: &JobId, run: &Run, pool: &Snapshot<'_>) -> bool {
    let (voters, witnesses) = (pool.voters_since(run.first_revision), || run.witnesses.iter());
    let absent = witnesses().filter(|host| pool.absent.contains(host)).count();
    let knowing = witnesses().filter(|host| pool.inventory.still_has(host) && voters.contains(host)).count();
    let heard = witnesses().filter(|host| pool.inventory.still_has(host)).count();
    let is_enough = knowing >= 2 || knowing == 1 && heard >= 2 && absent == 1;
    match run.unread_commit(id, pool.inventory) {
        Some(commit) => absent == 0 && pool.inventory.holders(commit).intact.is_empty(),
        None => absent == 0 || is_enough || run.lists_every_commit,
    }
}

/// Whether two hosts have answered that get a file of every step, as its witnesses do too, or else all that hold the manifests.
///
/// A disk that has gone back within a generation looks whole, so one alone never answers for an absent holder.
fn has_second_opinion(run: &Run, pool: &Snapshot<'_>) -> bool {
    let knows = |id: &&HostId| pool.inventory.still_has(id) && !run.old_holders.contains(id);
    let voters = pool.voters_since(run.first_revision);
    let witnesses = run.witnesses.iter().filter(|id| voters.contains(id));
    let writers = run.manifest_holders.iter().chain(&run.state_holders).chain(witnesses);
    BTreeSet::from_iter(writers.filter(knows)).len() >= 2
        || run.manifest_holders.iter().all(|holder| !pool.absent.contains(holder))
}

#[cfg(test)]
mod tests;
