//! Decides whether the metadata store is current, from a snapshot of the pool. No I/O and no clock.
//!
//! Three questions are answered in order: whether the head is the newest revision, whether the jobs at rest have been
//! rebuilt after a loss, and whether each job's record is current.

use std::collections::BTreeSet;

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::proven_step;
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::register::ballot::{Ballot, Rank};
use crate::state::register::revision::register_id;
use crate::state::register::run::Run;
use crate::state::register::voters::Voters;
use crate::state::register::{JobRecords, Register};

/// The pool at one moment, after the records have been moved forward to what `inventory` shows.
pub(super) struct Snapshot<'a> {
    /// The files of all jobs.
    pub inventory: &'a Inventory,
    pub records: JobRecords<'a>,
    /// Every known stable host. Forgotten hosts are not among them.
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
}

impl Register {
    /// Whether a disk lists a newer submission of the job, of which a good copy may still be read.
    fn lacks_a_submission(&self, id: &JobId, pool: &Snapshot<'_>) -> bool {
        let age = pool.records.get(id).map(|record| record.submission.age());
        let mut newer = pool.inventory.submissions_after(id, age).filter(|it| !self.is_foreign(it));
        (age.is_some() || !self.is_unfinished_import(id))
            && newer.any(|file| !pool.absent.is_empty() || !pool.inventory.holders(file).intact.is_empty())
    }

    /// The number of a later revision of which every copy is damaged, so that nothing else can be known of it.
    pub(super) fn lost_revision(&self, pool: &Snapshot<'_>) -> Option<u64> {
        let newest = pool.inventory.files(&register_id()).next_back()?;
        let is_lost = pool.absent.is_empty() && pool.inventory.holders(newest).intact.is_empty();
        (!self.has_quorum && self.is_behind(pool) && is_lost).then_some(newest.step)
    }

    /// Updates `has_quorum` and `is_rewound`.
    pub(super) fn review(&mut self, pool: &Snapshot<'_>) {
        let voters = pool.voters_since(0);
        let is_empty = |id: &&HostId| pool.inventory.host(id).is_some() && !voters.contains(id);
        self.emptied.extend(self.head.hosts().filter(is_empty).cloned());
        if !self.has_quorum && !self.is_behind(pool) {
            self.has_quorum = self.head_is_newest(pool, &voters) && !self.awaits_its_checkpoint(pool);
            let on_disks = pool.inventory.files(&register_id()).map(Rank::of);
            self.ballot = Ballot::above(on_disks.chain([self.head.rank()]));
        }
        if self.has_quorum && self.is_rewound {
            self.is_rewound = !self.resting_jobs_are_rebuilt(pool);
        }
    }

    /// Notes which of a job's witnesses have disks that are restored copies or have gone back, or have no revision that lists its run.
    ///
    /// If no host at all has such a revision, the last leader died before it could send one.
    pub(super) fn find_old_witnesses(&mut self, id: &JobId, pool: &Snapshot<'_>) {
        let Some(run) = self.runs.get_mut(id) else { return };
        let voters = pool.voters_since(run.first_revision);
        let is_old = |id: &HostId| {
            let lacks_the_run = !voters.is_empty() && !voters.contains(id);
            pool.inventory
                .host(id)
                .is_some_and(|host| host.continuity.has_gone_back || !host.is_sealed || lacks_the_run)
        };
        run.old_witnesses.extend(run.witnesses_or_holders().into_keys().filter(is_old));
    }

    /// Whether no later step or change of the job can have been confirmed. Call [`Register::review`] first.
    pub(super) fn job_is_current(&self, id: &JobId, pool: &Snapshot<'_>) -> bool {
        if !self.has_quorum
            || self.lacks_a_submission(id, pool)
            || self.lost_order(id, pool.records[id]).is_some()
            || self.step_to_go_back_to(id, pool.records[id], pool.inventory).is_some()
        {
            return false;
        }
        match self.runs.get(id) {
            Some(run) => {
                witnesses_have_answered(id, run, pool)
                    && self.has_taken_its_floor(id, pool)
                    && (pool.absent.is_empty() || may_go_on_without_the_absent(id, run, pool))
            }
            None => {
                let record = pool.records[id];
                let was_saved_again =
                    self.floor_above(id, record).is_some_and(|it| it.step == record.saved_step());
                !self.is_rewound && (!was_saved_again || self.has_taken_its_floor(id, pool))
            }
        }
    }

    /// Whether the record has reached the newest step that is known to be committed, or no present host has that.
    fn has_taken_its_floor(&self, id: &JobId, pool: &Snapshot<'_>) -> bool {
        let record = pool.records[id];
        let Some(floor) = self.floor_above(id, record) else { return true };
        // If a later generation has saved the record's own step again, the record's files may have been given up.
        let can_compute_it = record.wants_hosts() && floor.step > record.saved_step();
        record.submission.desired_state == DesiredState::Delete
            || pool.inventory.holders(&floor).intact.is_empty() && (can_compute_it || pool.absent.is_empty())
    }

    /// Whether most voters have listed their revisions, and none has one that another term wrote after the head.
    pub fn no_other_term_began(&self, inventory: &Inventory) -> bool {
        let is_later =
            |rank: Rank| rank.number >= self.head.number || rank.asks_for >= self.ballot.number.max(1);
        let is_foreign = |file: &FileId| is_later(Rank::of(file)) && !self.read.contains(file);
        let is_unheard = |id: &HostId| !inventory.host(id).is_some_and(|host| host.is_sealed);
        !self.voters.iter().any(|voters| voters.can_confirm(self.head.one_of_two_will_do, is_unheard))
            && !inventory.files(&register_id()).any(is_foreign)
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

    /// Whether the head's checkpoint may still be read. A store that has lost nothing can do without one that is not here.
    fn awaits_its_checkpoint(&self, pool: &Snapshot<'_>) -> bool {
        self.unread_checkpoint().is_some_and(|file| {
            !pool.inventory.holders(file).intact.is_empty() || self.is_rewound && !pool.absent.is_empty()
        })
    }

    /// Whether a disk lists a revision after the head.
    fn is_behind(&self, pool: &Snapshot<'_>) -> bool {
        pool.inventory.files(&register_id()).any(|file| file.step > self.head.number)
            && !planted(Bug::TrustsAnOldStore)
    }

    /// Whether enough hosts have voted to rule out a later revision. One would have gone to a majority of the head's voters.
    fn head_is_newest(&self, pool: &Snapshot<'_>, voted: &BTreeSet<&HostId>) -> bool {
        let heard = || pool.inventory.hosts.iter().filter(|host| !host.is_spot);
        if self.head.number == 0 {
            // Neither an empty store nor an empty disk has a vote, so a pool is new only if all of its hosts say so. A store
            // with jobs may have been halfway through a rebuild.
            let heard = heard().count();
            let is_empty = pool.hosts.is_empty() && pool.records.is_empty();
            let may_be_new = pool.records.is_empty() || pool.absent.is_empty();
            return heard >= pool.expected_hosts && (heard > 0 || is_empty) && may_be_new;
        }
        let may_know_more =
            |id: &&HostId| pool.inventory.host(id).is_none() && !self.head.draining.contains(id);
        let half_is_away = |ids: &BTreeSet<HostId>| {
            let known = || ids.iter().filter(|id| pool.hosts.contains(id));
            2 * known().filter(may_know_more).count() >= known().count().max(1)
        };
        let is_covered = |voters: Voters| {
            // After a known loss no tie is broken, and most of the hosts that were sent the head must be here too.
            !(voters.can_confirm(self.head.one_of_two_will_do, |id| !voted.contains(id))
                || self.is_rewound && (half_is_away(&voters.0) || half_is_away(&self.head.present)))
        };
        let mut sets = self.voters.iter().filter_map(|it| it.among(|id| pool.hosts.contains(id))).peekable();
        // Restored copies know nothing of the hosts that joined after their backup.
        let may_be_more = heard().count() < pool.expected_hosts && heard().any(|host| !host.is_sealed);
        pool.absent.is_empty() && !may_be_more || sets.peek().is_some() && sets.all(is_covered)
    }

    /// Whether the absent hosts are too few to have every copy of a file. A host that lost its disk counts as absent.
    fn nothing_is_hidden(&self, pool: &Snapshot<'_>) -> bool {
        let emptied = self.emptied.iter().filter(|id| !pool.absent.contains(id)).count();
        pool.absent.is_empty() || pool.absent.len() + emptied < 2
    }

    fn resting_jobs_are_rebuilt(&self, pool: &Snapshot<'_>) -> bool {
        if pool
            .records
            .iter()
            .any(|(id, record)| self.step_to_go_back_to(id, record, pool.inventory).is_some())
        {
            return false;
        }
        let has_every_run = self.runs.keys().all(|id| pool.records.contains_key(id));
        if has_every_run && self.head.resting == Some(self.hash_of_resting(&pool.records)) {
            return true;
        }
        // A hash that differs shows that something is missing, so even a single absent host may have it.
        if self.head.resting.is_some() && !pool.absent.is_empty() {
            return false;
        }
        let is_missing = |id: &JobId| !pool.records.contains_key(id) && self.lacks_a_submission(id, pool);
        self.nothing_is_hidden(pool) && !pool.inventory.jobs.keys().any(is_missing)
    }
}

/// Whether the record has every order that the run lists, and a holder of its manifests is here. One that has only named its
/// files will do if the record has the newest commit that the witnesses know, and no name proves a later one.
fn may_go_on_without_the_absent(id: &JobId, run: &Run, pool: &Snapshot<'_>) -> bool {
    let record = pool.records[id];
    let names_will_do = run.generation > 0
        && run.floor.as_ref().is_none_or(|floor| (floor.step, floor.generation) <= record.saved_position())
        && proven_step(pool.inventory.named_files(id)) <= record.saved_step();
    let is_here =
        |host| !pool.absent.contains(host) || names_will_do && pool.inventory.named_by.contains(host);
    record.submission.version >= run.submission_version
        && (run.floor.is_some() || record.saved_step() >= run.saved_step)
        && run.manifest_holders.iter().any(is_here)
}

/// Whether the newest commit has been read, even if the disk of one witness has gone back unnoticed. That takes two
/// witnesses, or one whose own process vouches for its disk, or all of them.
fn witnesses_have_answered(id: &JobId, run: &Run, pool: &Snapshot<'_>) -> bool {
    let witnesses = run.witnesses_or_holders();
    let heard = || witnesses.iter().filter(|(host, _)| pool.inventory.still_has(host));
    let vouches = |(host, incarnation): (&HostId, &Option<u64>)| {
        pool.inventory.host(host).map(|host| host.continuity.incarnation) == *incarnation
    };
    let is_enough = heard().filter(|(host, _)| !run.old_witnesses.contains(host)).count() >= 2
        || heard().any(vouches)
        || run.lists_every_commit;
    let none_is_absent = witnesses.keys().all(|host| !pool.absent.contains(host));
    match run.unread_commit(id, pool.inventory) {
        Some(commit) => none_is_absent && pool.inventory.holders(commit).intact.is_empty(),
        None => none_is_absent || is_enough,
    }
}

#[cfg(test)]
mod tests;
