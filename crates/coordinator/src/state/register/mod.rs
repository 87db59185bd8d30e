//! The register, which lets a leader detect a metadata store that was lost or rolled back.
//!
//! **The rule.** Every change that a client may rely on is witnessed on the hosts' disks before anybody learns of
//! it. A further step of a running generation goes to that job's witnesses. Anything else creates a new numbered [`Revision`],
//! which is written to the store and then to every connected stable host, so a later revision on any host proves that the store has
//! lost changes. A new leader answers nothing until most [`voters`] have reported their revisions. If none is later, the
//! store is current. Otherwise the leader first rebuilds the job records from the disks. Running jobs are checked one by one,
//! by asking their witnesses. No timeout takes the place of an answer. [`ballot`] says why the latest revision has all that was confirmed.
//!
//! docs/internals/recovery.md states the fault model, under "Losing the metadata store".
//!
//! Others change its state only through [`Change`]. `staleness` makes the decisions, and `tasks::register` does the I/O.

pub(crate) mod accounts;
pub(crate) mod ballot;
mod change;
pub(crate) mod drains;
pub(crate) mod job_list;
pub(crate) mod quarantine;
mod racks;
pub(crate) mod revision;
pub(crate) mod run;
pub(crate) mod sharing;
mod staleness;
mod unheard;
mod voters;
pub(crate) mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::proven_step;
use trimtab_checkpoint::{HostId, JobId};

pub use self::accounts::Account;
pub(crate) use self::change::Change;
pub(crate) use self::quarantine::CachedSuspects;
pub(crate) use self::quarantine::Sanction;
pub(crate) use self::revision::register_id;
pub(crate) use self::voters::Voters;
use crate::inventory::Inventory;
use crate::record::{DesiredState, JobRecord};
use crate::state::State;
use crate::state::register::accounts::Accounts;
use crate::state::register::ballot::Ballot;
use crate::state::register::drains::DrainOrder;
use crate::state::register::job_list::{Checkpoint, JobList, step_to_list};
use crate::state::register::quarantine::Quarantine;
use crate::state::register::revision::Revision;
use crate::state::register::run::{Doubt, Run};
use crate::state::register::sharing::Sharing;
use crate::state::register::unheard::Unheard;

/// What this process has seen of the register, whether or not it was the leader then.
pub(crate) type Memory = Arc<Mutex<Remembered>>;

#[derive(Default)]
pub(crate) struct Remembered {
    pub newest: Revision,
    /// The hosts that an earlier revision listed, and that were thus forgotten after this process had started.
    pub departed: BTreeSet<HostId>,
}

/// The record of every job.
type JobRecords<'a> = BTreeMap<&'a JobId, &'a JobRecord>;

/// What one term knows of the register.
#[derive(Default)]
pub(crate) struct Register {
    /// The newest known revision.
    pub head: Revision,
    /// It is chosen when the term gets its quorum.
    pub ballot: Ballot,
    /// The last of the newest revision that this term has confirmed, or until then all of the one that it began with.
    voters: Vec<Voters>,
    /// All of that revision, since the next leader cannot tell whether a change of them was confirmed.
    next_leaders_voters: Vec<Voters>,
    /// Every job that the head lists, once its checkpoint has been read.
    listed: JobList,
    /// The checkpoint of the head, once it has been read, and a later one for the next revision.
    pub checkpoint: Option<Arc<Checkpoint>>,
    next_checkpoint: Option<Arc<Checkpoint>>,
    pub memory: Memory,
    /// The running jobs that the next revision will list.
    pub runs: BTreeMap<JobId, Run>,
    /// Those of the newest revision that is known to be on enough disks.
    pub safe_runs: BTreeMap<JobId, Run>,
    /// Its number, or 0 if this term has confirmed none.
    pub safe_number: u64,
    /// Whether that revision, and every attempt since, has [`Revision::one_of_two_will_do`].
    pub one_of_two_will_do: bool,
    /// The records that are in the store, and wait for a revision before they are shown.
    proposed: BTreeMap<JobId, JobRecord>,
    accounts: Accounts,
    /// What the next revision will say about sharing the pool, and what the newest safe one says.
    pub sharing: Sharing,
    pub safe_sharing: Sharing,
    quarantine: Quarantine,
    imports: BTreeSet<JobId>,
    import_steps: BTreeMap<JobId, u64>,
    /// The restores that this term has given up, until the head lists them.
    abandoned: BTreeSet<JobId>,
    /// Whether enough hosts have reported to be sure that `head` is the newest revision.
    pub has_quorum: bool,
    /// Whether the store has lost changes, and the records of the jobs at rest may not be rebuilt yet.
    pub is_rewound: bool,
    /// Whether another store, which this one replaces or is a clone of, may still have a leader. A confirmed revision ends that.
    pub may_have_rival: bool,
    /// Until when that leader could still count the hosts which confirmed it.
    rival_answered_until: Option<Instant>,
    /// The newest that is known to be confirmed. Until this term has confirmed one, it is an earlier term's, and a later one may
    /// have been confirmed too. Only what both it and the head say may then be shown, since the head may be a mere attempt.
    confirmed: Option<Revision>,
    /// The first revision that this term has confirmed since it last adopted one.
    first_confirmed: Option<u64>,
    /// The number of lapses of the lease after which the hosts have confirmed that no other server led.
    pub cleared_lapses: u64,
    /// How often this term has found that the store had lost changes.
    pub losses_found: u64,
    /// Whether this term has confirmed `head`.
    pub is_spread: bool,
    /// The known hosts that this term has found without any revision, and which have thus lost their disks.
    emptied: BTreeSet<HostId>,
    pub unheard: Unheard,
    /// The latest step of each job in the revisions that have another origin than the head, or its number and other content.
    /// Any other earlier revision knows more than the head only if it was never confirmed.
    heard: JobList,
    /// Counts the changes of records and of voters that clients must not see before a revision lists them.
    pub news: u64,
    /// How many of those are on the hosts' disks.
    news_spread: u64,
    /// The revision files that have been read already.
    pub read: BTreeSet<FileId>,
    /// The orders that were found in files of their own.
    pub drain_files: BTreeMap<FileId, DrainOrder>,
    /// The latest for each host, from wherever it came.
    drain_orders: BTreeMap<HostId, DrainOrder>,
    /// The spot hosts that a revision of another term lists as draining, and the Unix time at which each went.
    inherited_spot_drains: BTreeMap<HostId, Option<u64>>,
    /// The submissions on the disks that are of another job than the record with their id, or were given up.
    foreign_submissions: BTreeSet<FileId>,
    /// For each job, the manifest of a step that was lost, and of which every file has been found again.
    found_again: BTreeMap<JobId, FileId>,
    /// The ids that have a manifest on some disk, and no record.
    unclaimed: BTreeSet<JobId>,
}

/// What a revision from outside the store shows about the store.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Finding {
    Consistent,
    /// The revision is later than the store's, and is now the head.
    Behind,
    /// It has the same number as the store's and other content, so neither says what the jobs should be.
    Forked,
}

impl Register {
    pub fn new(memory: Memory) -> Self {
        Self { memory, ..Self::default() }
    }

    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    /// The checkpoint that the next revision will name.
    fn checkpoint_to_name(&self) -> Option<&Arc<Checkpoint>> {
        self.next_checkpoint.as_ref().or(self.checkpoint.as_ref())
    }

    /// The accounts that it will list.
    pub fn accounts_to_list(&self) -> Accounts {
        self.checkpoint_to_name()
            .map_or_else(|| self.accounts.clone(), |it| self.accounts.without(&it.revocations))
    }

    /// Those of the newest revision that is known to be confirmed.
    pub fn safe_accounts(&self) -> Option<&Accounts> {
        self.confirmed.as_ref().map(|it| &it.accounts)
    }

    pub fn confirmed(&self) -> Option<&Revision> {
        self.confirmed.as_ref()
    }

    /// Whether this term has confirmed a revision since it last adopted one.
    pub fn has_published(&self) -> bool {
        self.first_confirmed.is_some()
    }

    /// Whether [`Self::safe_accounts`] and `safe_sharing` are both confirmed, and no later ones can have been.
    pub fn has_confirmed_users(&self) -> bool {
        let is_as_head = |it: &Revision| it.accounts == self.head.accounts && it.sharing == self.safe_sharing;
        self.has_published() || self.confirmed.as_ref().is_some_and(is_as_head)
    }

    /// The jobs at rest that a confirmed revision has as they are in `records`.
    fn confirmed_at_rest(&self, records: &JobRecords<'_>) -> BTreeSet<JobId> {
        let Some(confirmed) = &self.confirmed else { return BTreeSet::new() };
        let has_all = confirmed.resting == Some(self.hash_of_resting(records));
        let checkpoint =
            self.checkpoint.as_ref().filter(|it| Some(it.file.id()) == confirmed.checkpoint.as_ref());
        let listed = checkpoint.map(|it| it.jobs.clone()).unwrap_or_default().with_changes(&confirmed.jobs);
        let is_confirmed = |(id, record): &(&&JobId, &&JobRecord)| {
            let is_listed = listed.present_step(id) == Some(record.saved_step())
                && listed.order(id).is_some_and(|(version, _)| *version == record.submission.version);
            (has_all || is_listed)
                && !confirmed.running.contains_key(*id)
                && self.has_confirmed_reservation(id)
        };
        records.iter().filter(is_confirmed).map(|(id, _)| JobId::clone(id)).collect()
    }

    /// Whether a confirmed revision has the reservation with which the job is shown.
    pub fn has_confirmed_reservation(&self, id: &JobId) -> bool {
        self.confirmed
            .as_ref()
            .is_some_and(|it| it.sharing.reserved_hosts(id) == self.safe_sharing.reserved_hosts(id))
    }

    /// Whether the disks have steps under this id that are all that is left of a job.
    pub fn is_unclaimed(&self, id: &JobId) -> bool {
        self.unclaimed.contains(id) && !self.imports.contains(id) && !self.is_abandoned(id)
    }

    /// Whether a restore under this uid was given up. No job will have it, and any disk may still turn up with its files.
    pub fn is_abandoned(&self, uid: &JobId) -> bool {
        self.abandoned.contains(uid) || self.listed.is_abandoned(uid)
    }

    /// Whether an import has written the files with this uid, and its job was never confirmed. Even a submission among them
    /// makes no job, since the other files may have been swept away.
    pub fn is_unfinished_import(&self, uid: &JobId) -> bool {
        self.imports.contains(uid) && self.listed.present_step(uid).is_none() || self.is_abandoned(uid)
    }

    /// Whether a job has had this uid, and may have written files of a step. A job that was lost before that gives its uid
    /// to the retry of its request, which so never makes a second job.
    pub fn has_used(&self, uid: &JobId) -> bool {
        let has_begun = self.unclaimed.contains(uid) || self.listed.has_begun(uid);
        has_begun && !self.imports.contains(uid) || self.is_abandoned(uid)
    }

    /// The listed uids that follow the first with the id of `uid`.
    pub fn successors(&self, uid: &JobId) -> impl Iterator<Item = &JobId> {
        let uids = self.unclaimed.range(uid.successors_of_first()).chain(self.listed.successors(uid));
        uids.filter(|uid| !self.is_abandoned(uid))
    }

    /// Whether this submission is of another job than the record with its id, or was given up.
    pub fn is_foreign(&self, submission: &FileId) -> bool {
        self.foreign_submissions.contains(submission)
    }

    pub fn quarantine(&self) -> &Quarantine {
        &self.quarantine
    }

    /// The jobs that the newest revision lists.
    pub fn listed_jobs(&self) -> &JobList {
        &self.listed
    }

    /// The ids under which an import has begun and not ended.
    pub fn imports(&self) -> &BTreeSet<JobId> {
        &self.imports
    }

    /// The latest step that the files of unfinished imports under `id` may pass for, on any disk.
    pub fn imported_step(&self, id: &JobId) -> u64 {
        self.import_steps.get(id).copied().unwrap_or(0)
    }

    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    /// Whether the hosts have confirmed, after so many `lapses` of the lease, that no other server led.
    pub fn has_cleared(&self, lapses: u64) -> bool {
        self.cleared_lapses == lapses
    }

    /// Whether the store is known to have every job.
    pub fn is_settled(&self) -> bool {
        self.has_quorum && !self.is_rewound
    }

    /// Whether the revision with this `number` is of this term, and outranks all that earlier terms have attempted.
    pub fn is_own(&self, number: u64) -> bool {
        self.first_confirmed.is_some_and(|first| (first..=self.head.number).contains(&number))
    }

    /// Whether the newest revision may name this host.
    pub fn may_list(&self, id: &HostId) -> bool {
        !self.has_quorum || self.head.hosts().any(|host| host == id)
    }

    /// Call this whenever a job's record changes.
    pub fn note_change(&mut self, id: &JobId, old: Option<&JobRecord>, new: &JobRecord) {
        self.proposed.remove(id);
        self.news += u64::from(step_to_list(new) > old.map_or(0, step_to_list));
    }

    /// Whether a revision must be published before a client is answered.
    pub fn has_news(&self) -> bool {
        self.news > self.news_spread
    }

    /// The step that this job is known to have saved, if its `record` no longer reaches it.
    pub fn lost_step(&self, id: &JobId, record: &JobRecord) -> Option<u64> {
        let record = self.proposed(id).unwrap_or(record);
        self.listed.lost_step(id, record).max(self.heard.lost_step(id, record))
    }

    /// The order that the job is known to have had, if its `record` lacks it.
    pub fn lost_order(&self, id: &JobId, record: &JobRecord) -> Option<(u64, DesiredState)> {
        self.listed.lost_order(id, self.proposed(id).unwrap_or(record))
    }

    /// The record that is being witnessed, which the newest revision may list already.
    pub fn proposed(&self, id: &JobId) -> Option<&JobRecord> {
        self.proposed.get(id)
    }

    pub fn number(&self) -> u64 {
        self.head.number
    }

    /// The number of the newest revision that a disk can have, unless the store has lost changes.
    pub fn trusted_revision(&self) -> u64 {
        match self {
            Self { has_quorum: true, .. } => u64::MAX,
            Self { is_rewound: true, .. } => 0,
            Self { head, .. } => head.number,
        }
    }

    /// The manifest of a step that this job is known to have committed, if that is later than its `record`'s.
    pub fn floor_above(&self, id: &JobId, record: &JobRecord) -> Option<FileId> {
        let floor = self.runs.get(id).map_or_else(|| self.listed.manifest(id), |run| run.floor.clone());
        floor.filter(|floor| (floor.step, floor.generation) > record.saved_position())
    }

    /// The newest generation that this job's record is known to have had.
    pub fn generation(&self, id: &JobId) -> u64 {
        let of_run = self.runs.get(id).map_or(0, |run| run.generation.max(run.fenced_below));
        of_run.max(self.listed.generation(id))
    }

    /// The same, counting a job that had this id and was lost. Whatever goes on in its place must have higher numbers, so
    /// that the lost job's record and files can be told from its own.
    pub fn last_generation(&self, id: &JobId) -> u64 {
        self.generation(id).max(self.listed.lost_generation(id))
    }

    /// Whether no order that `record` lacks can have cut off a step which is durable and not known to be committed.
    pub fn may_adopt(&self, id: &JobId, record: &JobRecord) -> bool {
        let has_every_order = |run: &Run| record.submission.version >= run.submission_version;
        self.runs.get(id).map_or(self.listed.manifest(id).is_none(), has_every_order)
    }

    /// The step at which the job was stopped. That is known even if it was lost before its run had ended.
    pub fn step_of_stop(&self, id: &JobId) -> Option<u64> {
        let is_stopped = self.listed.order(id).is_some_and(|(_, wish)| *wish != DesiredState::Run);
        (is_stopped && !self.lists_a_run(id)).then(|| self.listed.saved_step(id))
    }

    /// The step beyond `record` that this job may have shown to clients, if there is one.
    pub fn doubt(&self, id: &JobId, record: &JobRecord) -> Option<&Doubt> {
        self.runs
            .get(id)?
            .doubt
            .as_ref()
            .filter(|doubt| doubt.step > record.saved_step() && !record.is_done())
    }

    /// Whether some generation of the job may be running, in this term or another.
    pub fn lists_a_run(&self, id: &JobId) -> bool {
        self.runs.contains_key(id)
    }

    /// Whether the revisions leave it open that this job has committed a step beyond `record`.
    pub fn allows_a_later_step(&self, id: &JobId, record: &JobRecord) -> bool {
        self.lists_a_run(id) || self.lost_step(id, record).is_some()
    }

    /// The manifest that `record` must go back to, or `Some(None)` for the job's start, if a store that went back has a step
    /// that a later generation had fenced. Either nobody has seen that step, and its files may have been removed, or it was
    /// lost, and the job has gone on without it.
    ///
    /// A commit file shows nothing, since a leader may have died before all witnesses had it.
    pub fn step_to_go_back_to(
        &self,
        id: &JobId,
        record: &JobRecord,
        inventory: &Inventory,
    ) -> Option<Option<FileId>> {
        let saved = &record.saved.as_ref()?.manifest;
        // The store need not be rewound any more, since the commit may have landed after it was rebuilt.
        let (before, generation) = match self.runs.get(id) {
            Some(run) => (run.floor.clone(), run.generation.max(run.fenced_below)),
            None => (self.listed.manifest(id), self.listed.generation(id)),
        };
        let step = before.as_ref().map_or(0, |manifest| manifest.step);
        // The record's order may be earlier than the listed one, or later if its leader died before confirming it.
        let is_fenced = self.has_quorum
            && record.may_go_back_to(step, generation)
            && self.listed.order(id).is_some_and(|(_, wish)| *wish != DesiredState::Delete);
        let has_no_later_proof = || proven_step(inventory.files(id)) <= step;
        let is_unseen = || {
            saved.previous_saved_step() <= step
                && self.listed.saved_step(id).max(self.heard.saved_step(id)) <= step
                && has_no_later_proof()
        };
        // If its files come back, the record moves forward to it again, as it would have in the store that was replaced.
        let was_lost = || {
            let has_saved_since = before.as_ref().is_some_and(|it| it.generation > saved.generation);
            let has_left_no_trace = || inventory.holders(saved).intact.is_empty() && has_no_later_proof();
            self.listed.present_step(id).is_some_and(|listed| listed <= step)
                && self.found_again.get(id) != Some(saved)
                && (has_saved_since || has_left_no_trace())
        };
        let is_there = || before.as_ref().is_none_or(|manifest| !inventory.is_lost(manifest));
        (is_fenced && (is_unseen() || was_lost()) && is_there()).then_some(before)
    }

    /// Makes `revision` the head.
    pub fn adopt(&mut self, revision: Revision) {
        assert!(revision.number >= self.head.number, "revision numbers only rise");
        self.merge(&revision);
        self.read.insert(revision.to_file().id().clone());
        (self.runs, self.imports) = (revision.running.clone(), revision.imports.clone());
        let any_step = || revision.imports.iter().map(|id| (id.clone(), u64::MAX)).collect();
        self.abandoned.clear();
        self.unheard.adopt(&revision);
        self.import_steps = revision.import_steps.clone().unwrap_or_else(any_step);
        (self.has_quorum, self.confirmed, self.next_checkpoint) = (false, None, None);
        (self.voters, self.one_of_two_will_do, self.first_confirmed) = (revision.voters(), false, None);
        self.next_leaders_voters.clone_from(&self.voters);
        self.sharing.clone_from(&revision.sharing);
        self.safe_sharing.clone_from(&revision.sharing);
        self.set_head(revision);
    }

    fn set_head(&mut self, revision: Revision) {
        let is_named = |it: &&Arc<Checkpoint>| Some(it.file.id()) == revision.checkpoint.as_ref();
        self.checkpoint = self.next_checkpoint.iter().chain(&self.checkpoint).find(is_named).cloned();
        self.one_of_two_will_do &= revision.one_of_two_will_do;
        (self.head, self.is_spread) = (revision, false);
        self.list_jobs();
    }

    fn list_jobs(&mut self) {
        let earlier = self.checkpoint.as_ref().map(|it| it.jobs.clone()).unwrap_or_default();
        self.listed = earlier.with_changes(&self.head.jobs);
        self.abandoned.retain(|uid| self.listed.present_step(uid).is_none());
    }

    /// The checkpoint that the head names, until it has been read.
    pub fn unread_checkpoint(&self) -> Option<&FileId> {
        self.head.checkpoint.as_ref().filter(|_| self.checkpoint.is_none())
    }

    fn next_list(&self, records: &JobRecords<'_>) -> JobList {
        // Records that may be out of date must not replace the list by which they are rebuilt.
        let list = if self.is_rewound {
            self.listed.clone()
        } else {
            self.listed.next(records, &self.runs, &self.heard)
        };
        list.with_abandoned(&self.abandoned)
    }

    /// Takes in a revision from a disk or from this process's memory.
    fn learn_from(&mut self, revision: Revision) -> Finding {
        let is_fork = revision.rank() == self.head.rank() && revision.rank().can_be_confirmed();
        if is_fork || self.is_of_another_origin(&revision) {
            self.heard.merge(&revision.jobs);
        }
        self.merge(&revision);
        if planted(Bug::TrustsAnOldStore) || revision.number < self.head.number || revision == self.head {
            return Finding::Consistent;
        }
        (self.is_rewound, self.may_have_rival) = (true, true);
        if revision.number == self.head.number {
            self.head.resting = None;
            return Finding::Forked;
        }
        tracing::warn!(
            "the metadata store was lost or has gone back, from revision {} to {}",
            revision.number,
            self.head.number
        );
        self.adopt(revision);
        Finding::Behind
    }

    fn is_of_another_origin(&self, revision: &Revision) -> bool {
        self.head.number > 0 && revision.origin != self.head.origin
    }

    /// Takes in the parts that only grow. Any revision may add to those, however old it is, but see [`accounts`].
    fn merge(&mut self, revision: &Revision) {
        let (is_later, is_foreign) =
            (revision.number > self.head.number, self.is_of_another_origin(revision));
        if is_later && (!is_foreign || revision.lacks_revocations) {
            self.accounts.limit_to(&revision.accounts);
        }
        if is_later || is_foreign && !self.head.lacks_revocations {
            self.accounts.merge(&revision.accounts);
        } else {
            self.accounts.add_revocations(revision.accounts.revocations());
        }
        self.quarantine.merge(&revision.quarantine);
        self.note_drain_orders_of(revision);
    }

    /// The next revision, without its lists of hosts, and still under the number of the head.
    fn draft(&self, term_id: u128, records: &JobRecords<'_>) -> Revision {
        // The files of a job that has a record are no leftovers, even if that and its submissions are lost before the next pass.
        let imports =
            BTreeSet::from_iter(self.imports.iter().filter(|id| !records.contains_key(id)).cloned());
        let mut import_steps = self.import_steps.clone();
        import_steps.retain(|id, _| imports.contains(id));
        let records = &records
            .iter()
            .map(|(id, record)| (*id, *record))
            .chain(&self.proposed)
            .collect::<JobRecords<'_>>();
        let mut running = self.runs.clone();
        for (id, run) in &mut running {
            let Some(record) = records.get(id) else { continue };
            run.submission_version = run.submission_version.max(record.submission.version);
        }
        let checkpoint = self.checkpoint_to_name();
        Revision {
            number: self.head.number,
            origin: if self.head.number == 0 { term_id } else { self.head.origin },
            oldest_leader: sharing::FIRST_PROTOCOL.max(self.head.oldest_leader),
            term_id,
            running,
            // Records that may be out of date must not replace the hash that will show when they are rebuilt.
            resting: if self.is_rewound { self.head.resting } else { Some(self.hash_of_resting(records)) },
            jobs: match checkpoint {
                Some(checkpoint) => self.next_list(records).changes_since(&checkpoint.jobs, records),
                None => self.next_list(records).changes_since(&JobList::default(), records),
            },
            checkpoint: checkpoint.map(|it| it.file.id().clone()),
            accounts: self.accounts_to_list(),
            lacks_revocations: self.head.lacks_revocations
                || checkpoint.is_some_and(|it| !it.revocations.is_empty()),
            sharing: self.sharing.clone(),
            quarantine: self.quarantine.clone(),
            import_steps: (!imports.is_empty()).then_some(import_steps),
            imports,
            ..Revision::default()
        }
    }

    /// Two hashes are equal exactly when the same jobs are at rest, with the same submissions and saved steps.
    fn hash_of_resting(&self, records: &JobRecords<'_>) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        for (id, record) in records.iter().filter(|(id, _)| !self.runs.contains_key(id)) {
            hasher.update(format!("{id} {} {}\n", record.submission.version, record.saved_step()).as_bytes());
        }
        hasher.finalize()
    }
}

impl State {
    /// `--expect-hosts`, less the hosts that have been forgotten since this process was given that number.
    pub fn hosts_expected(&self) -> usize {
        let memory = self.register.memory.lock();
        let is_gone = |id: &&_| !self.hosts.contains_key(*id) && !self.forgotten.contains_key(*id);
        self.expected_hosts
            .saturating_sub(self.forgotten.len() + memory.departed.iter().filter(is_gone).count())
    }
}
