//! Everything that can change the register, and what follows from it for the hosts and jobs of a term. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use trimtab_checkpoint::files::{FileId, Kind, Peer};
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::policy::LimitsChange;
use crate::record::{DesiredState, JobRecord};
use crate::state::register::accounts::REVOCATIONS_PER_CHECKPOINT;
use crate::state::register::ballot::Ballot;
use crate::state::register::drains::DrainOrder;
use crate::state::register::job_list::{CHANGES_PER_CHECKPOINT, Checkpoint};
use crate::state::register::revision::Revision;
use crate::state::register::run::{Doubt, Run};
use crate::state::register::staleness::Snapshot;
use crate::state::register::witnesses::copies_needed;
use crate::state::register::{Account, Finding, JobRecords};
use crate::state::{HostEntry, JobEntry, Order, State};

/// A change of the register in memory. It is safe only once [`super::publish`] has returned.
pub(crate) enum Change<'a> {
    /// Issues the token with this hash, unless there is no room, the user has another or it was revoked.
    AddAccount(blake3::Hash, &'a Account),
    RevokeAccount(&'a str),
    /// Forgets the limits and reservations that can no longer apply.
    TidySharing,
    SetLimits(&'a str, LimitsChange),
    /// So many hosts are reserved for this job.
    Reserve(&'a JobId, usize),
    /// Unless it was found faulty more often than this.
    Readmit(&'a HostId, u32),
    /// The next steps of this job will have their manifests on these hosts.
    RunBegins {
        job: &'a JobId,
        mesh_id: u128,
        manifest_holders: Vec<HostId>,
    },
    /// This commit file is on its job's witnesses, but for these.
    CommitWritten(&'a FileId, BTreeSet<HostId>),
    /// The next revision must list this record, which is in the store and not yet in memory.
    Proposed(&'a JobId, &'a JobRecord),
    /// The next revision must list the job's saved step, and the generations that are fenced.
    RaiseFloor(&'a JobId),
    /// The job's record has this generation, in which nothing has run.
    GenerationRaised(&'a JobId, u64),
    /// A safe revision lists the job with this generation.
    FencePublished(&'a JobId, u64),
    /// A pass begins to fence the jobs that have no driver.
    FencesBegin,
    /// A pass has published the fences that it could.
    FencesTried,
    /// Hosts may now hear of the job's generation.
    GenerationUsed(&'a JobId),
    /// A safe revision lists this record.
    Witnessed(&'a JobId, &'a JobRecord),
    /// A witness says that this manifest was committed.
    CommitFound(&'a FileId),
    /// The job had gone on without the step of this manifest, and the disks have all of it.
    FoundAgain(&'a FileId),
    /// Only the jobs that have a driver, or are in doubt, may still save steps.
    RunsEnd,
    ImportBegins(&'a JobId, u64),
    /// No import is under way, and the disks hold these files.
    ImportsEnd(&'a Inventory),
    /// A disk had a submission which the store lacked. That proves a loss even if no revision shows one.
    SubmissionFound,
    /// This submission is of another job than the record with its id, or was given up, and is not to be taken up.
    ForeignSubmission(&'a FileId),
    /// A disk had this order.
    DrainOrderRead(&'a FileId, DrainOrder),
    /// A disk had this revision.
    Read(&'a FileId, Box<Revision>),
    /// The disks hold these files, and the newest intact revision among them has this number.
    Listed(&'a Inventory, u64),
    /// Each of these revisions that is as late as the head has been read.
    Examined(&'a Inventory),
    /// Nothing of this host listens at this address any more.
    FormerProcessGone(&'a Peer),
    /// This term has written a revision to the store.
    Stored(&'a FileId, Box<Revision>),
    /// The disks show that an earlier term has confirmed this one.
    FoundConfirmed(Box<Revision>),
    /// A majority has taken the head, which asks for a ballot.
    Promised,
    /// A disk had this checkpoint of the list of jobs.
    CheckpointRead(Arc<Checkpoint>),
    /// Most hosts have this one, so that the next revision can name it.
    CheckpointWritten(Arc<Checkpoint>),
    /// Clients may see so much `news`, because a revision `was_written` to the disks or none was needed.
    Published {
        news: u64,
        was_written: bool,
    },
    /// The hosts have confirmed that no other server led during so many lapses of the lease.
    LapsesCleared(u64),
}

impl State {
    pub fn change_register(&mut self, change: Change<'_>) {
        let State { register, jobs, hosts, .. } = self;
        match change {
            Change::AddAccount(..) if register.accounts_to_list().is_full() => {}
            Change::AddAccount(token_hash, account) => register.accounts.add(token_hash, account),
            Change::RevokeAccount(user) => register.accounts.revoke(user),
            Change::TidySharing if !register.is_settled() => {}
            Change::TidySharing => {
                let owners = jobs.values().map(|job| &job.record.submission);
                let owners = owners.filter(|it| !it.desired_state.is_deleted()).map(|it| &it.user);
                let users = BTreeSet::from_iter(owners.chain(register.accounts.all().map(|it| &it.user)));
                register.sharing.tidy(
                    |user| users.contains(&user.to_owned()),
                    |id| jobs.get(id).is_none_or(|job| !job.record.is_final()),
                );
            }
            Change::SetLimits(user, change) => {
                register.sharing.set_limits(user, change.apply(register.sharing.limits(user)));
            }
            Change::Reserve(job, hosts) => register.sharing.reserve(job, hosts),
            Change::Readmit(host, seen) => {
                register.quarantine.readmit(host, seen);
                self.order([Order::Announce]);
            }
            Change::RunBegins { job, mesh_id, manifest_holders } => {
                self.job(job).live.failed_witnesses.clear();
                let (witnesses, lists_every_commit) = self.choose_witnesses(job, &manifest_holders);
                let (record, register) = (&self.jobs[job].record, &mut self.register);
                let saved = record.saved.as_ref().map(|saved| saved.manifest.clone());
                let run = Run {
                    manifest_holders,
                    witnesses,
                    lists_every_commit,
                    generation: record.generation,
                    mesh_id: Some(mesh_id),
                    floor: register.runs.get(job).and_then(|run| run.floor.clone()).max(saved),
                    submission_version: record.submission.version,
                    saved_step: record.saved_step(),
                    first_revision: register.head.number + 1,
                    doubt: register.doubt(job, record).cloned(),
                    ..Run::default()
                };
                register.runs.insert(job.clone(), run);
            }
            Change::CommitWritten(file @ FileId { job, .. }, failed) => {
                if let Some(JobEntry { live, .. }) = jobs.get_mut(job) {
                    (live.last_commit, live.is_fenced) = (Some(file.clone()), true);
                    live.adopted_generation = None;
                }
                let Some(run) = register.runs.get(job).cloned() else { return };
                if !failed.is_empty() || run.lists_every_commit {
                    let now = Instant::now();
                    self.job(job).live.failed_witnesses.extend(failed.into_iter().map(|host| (host, now)));
                    let chosen = self.choose_witnesses(job, &run.manifest_holders);
                    let run = self.register.runs.entry(job.clone());
                    run.and_modify(|run| (run.witnesses, run.lists_every_commit) = chosen);
                    // No revision may name the new witnesses without the steps that they have missed.
                    self.change_register(Change::RaiseFloor(job));
                }
            }
            Change::Proposed(job, record) => {
                register.runs.entry(job.clone()).and_modify(|run| run.follow(record));
                register.proposed.insert(job.clone(), record.clone());
            }
            Change::RaiseFloor(job) => {
                register.runs.entry(job.clone()).and_modify(|run| run.follow(&jobs[job].record));
            }
            Change::GenerationRaised(job, number) => self.job(job).live.unused_generation = Some(number),
            Change::FencePublished(job, number) => {
                let live = &mut self.job(job).live;
                live.is_fenced |= live.unused_generation == Some(number);
            }
            Change::FencesBegin => jobs.values_mut().for_each(|job| job.live.is_fence_due = false),
            Change::FencesTried => {
                if jobs.values().any(|job| job.live.awaits_fence) {
                    jobs.values_mut().for_each(|job| job.live.awaits_fence &= job.live.is_fence_due);
                    self.order([Order::Announce]);
                }
            }
            Change::GenerationUsed(job) => self.job(job).live.unused_generation = None,
            Change::Witnessed(job, witnessed) => {
                let JobEntry { record, live } = self.job(job);
                live.is_unwitnessed &=
                    record.submission != witnessed.submission || record.saved != witnessed.saved;
                live.last_witnessed.take_if(|_| !live.is_unwitnessed);
                self.order([Order::Announce]);
            }
            Change::CommitFound(manifest) => {
                register.runs.entry(manifest.job.clone()).and_modify(|run| run.raise_floor(Some(manifest)));
            }
            Change::FoundAgain(manifest) => {
                drop(register.found_again.insert(manifest.job.clone(), manifest.clone()))
            }
            Change::RunsEnd | Change::ImportsEnd(_) if !register.is_settled() => {}
            Change::RunsEnd => register.runs.retain(|id, run| {
                // The run is what tells `needs_a_fence` of an adopted generation that has ended.
                jobs.get(id).is_some_and(|job| {
                    job.live.phase.is_driven()
                        || !job.live.is_current
                        || run.doubt.is_some()
                        || job.is_adopted()
                })
            }),
            Change::ImportBegins(job, step) => {
                if step > register.imported_step(job) {
                    register.import_steps.insert(job.clone(), step);
                }
                register.imports.insert(job.clone());
            }
            Change::ImportsEnd(inventory) => {
                for id in register.imports.clone() {
                    let has_a_job = jobs.contains_key(&id) || !register.is_unfinished_import(&id);
                    let is_swept = !inventory.jobs.contains_key(&id) && inventory.hosts.len() >= hosts.len();
                    if has_a_job || is_swept {
                        register.imports.remove(&id);
                    }
                    // The pool knows neither its forgotten hosts nor their backups. The files of a fork prove no step.
                    if !has_a_job && is_swept && register.imported_step(&id) > 0 {
                        register.abandoned.insert(id);
                    }
                }
                register.import_steps.retain(|id, _| register.imports.contains(id));
            }
            Change::SubmissionFound if register.is_rewound => {}
            Change::SubmissionFound => {
                (register.is_rewound, register.head.resting) = (true, None);
                self.doubt_every_job();
            }
            Change::ForeignSubmission(file) => drop(register.foreign_submissions.insert(file.clone())),
            Change::DrainOrderRead(file, order) => {
                register.drain_files.insert(file.clone(), order.clone());
                register.note_drain_order(order);
                self.obey_drain_orders();
            }
            Change::Read(file, revision) => {
                if register.read.insert(file.clone()) {
                    self.learn_from(*revision);
                }
            }
            Change::Listed(inventory, newest) => {
                register.read.retain(|file| file.step >= newest || !inventory.sources(file).is_empty())
            }
            Change::Examined(inventory) => {
                for listed in inventory.hosts.iter().filter(|host| !host.gone.is_cancelled()) {
                    hosts.entry(listed.peer.id.clone()).and_modify(|host| host.is_examined = true);
                }
                self.note_heard(inventory);
            }
            Change::FormerProcessGone(peer) => self.note_gone(peer),
            Change::Stored(file, revision) => {
                register.read.insert(file.clone());
                // A later revision may have been found on a disk meanwhile.
                if revision.number >= register.head.number {
                    register.set_head(*revision);
                }
            }
            Change::FoundConfirmed(_) if register.has_published() => {}
            Change::FoundConfirmed(revision) => register.confirmed = Some(*revision),
            Change::Promised => register.ballot = Ballot::promised_by(register.head.rank()),
            Change::CheckpointRead(checkpoint) => {
                if register.unread_checkpoint() == Some(checkpoint.file.id()) {
                    register.accounts.add_revocations(&checkpoint.revocations);
                    register.checkpoint = Some(checkpoint);
                    register.list_jobs();
                }
            }
            Change::CheckpointWritten(checkpoint) => {
                register.next_checkpoint = Some(checkpoint).filter(|_| register.is_settled())
            }
            Change::Published { news, was_written } => {
                let (rival_answers_until, register) = (self.rival_answers_until(), &mut self.register);
                (register.news_spread, register.is_spread) = (news, register.is_spread || was_written);
                if was_written {
                    register.ballot = Ballot::promised_by(register.head.rank());
                    let mut sets = register.head.voters();
                    register.next_leaders_voters.clone_from(&sets);
                    // A change of the voters is complete only with the next revision.
                    register.news += u64::from(sets.len() > 1);
                    register.voters = Vec::from_iter(sets.pop());
                    register.one_of_two_will_do = register.head.one_of_two_will_do;
                    (register.may_have_rival, register.rival_answered_until) = (false, rival_answers_until);
                    register.safe_number = register.head.number;
                    register.first_confirmed.get_or_insert(register.head.number);
                    register.safe_runs.clone_from(&register.head.running);
                    register.confirmed = Some(register.head.clone());
                    register.safe_sharing.clone_from(&register.head.sharing);
                }
            }
            Change::LapsesCleared(lapses) => {
                register.cleared_lapses = lapses;
                // A term that could publish no revision may still have adopted a step. A driver fences its own job.
                for JobEntry { live, .. } in
                    jobs.values_mut().filter(|it| it.record.wants_hosts() && !it.live.phase.is_driven())
                {
                    (live.awaits_fence, live.is_fence_due) = (true, true);
                }
                self.forget_fences();
                self.order([Order::Repair]);
            }
        }
    }

    /// Records a finding against `host`, unless `job` has accused too many hosts already. Says whether it did.
    pub fn try_sanction(
        &mut self,
        host: &HostId,
        job: &JobId,
        sanction: super::Sanction,
        why: String,
    ) -> bool {
        self.register.quarantine.try_add(host, job, sanction, why, self.hosts.keys())
    }

    /// Whether only the last order for a host still shows that the pool has had it.
    pub fn has_gone_for_good(&self, id: &HostId) -> bool {
        !self.hosts.contains_key(id)
            && !self.forgotten.contains_key(id)
            && self.register.head.hosts().all(|host| host != id)
            && self.register.drain_order(id).is_some()
    }

    /// Forgets a host that is gone for good, unless it has just come back.
    pub fn forget(&mut self, id: &HostId) {
        if self.hosts.get(id).is_none_or(|host| host.session.is_none()) {
            self.register.unheard.forget(id);
            let is_spot = self.hosts.remove(id).map_or(self.has_gone_for_good(id), |host| host.is_spot());
            if is_spot {
                // Revisions keep that order, by which any leader knows a repetition of this one.
                self.register.give_drain_order(id, false, 0);
            } else {
                self.forgotten.insert(id.clone(), self.register.head.number);
            }
        }
        self.order([Order::Announce, Order::Repair]);
    }

    /// Adds the hosts that the head lists. A forgotten host comes back only if the head is later than the forgetting.
    /// If the head `is_later` than the store's list of hosts, it says which are draining, but for later orders.
    pub fn add_hosts_of_revision(&mut self, is_later: bool) {
        let head = &self.register.head;
        for id in head.hosts() {
            if self.forgotten.get(id).is_none_or(|&forgotten_at| forgotten_at < head.number) {
                self.forgotten.remove(id);
                let host = self.hosts.entry(id.clone()).or_default();
                if !host.has_drain_order {
                    host.draining = head.draining.contains(id) || host.draining && !is_later;
                }
            }
        }
    }

    /// Takes in a revision that did not come from the store.
    pub fn learn_from(&mut self, revision: Revision) {
        let listed = BTreeSet::from_iter(self.register.head.hosts().cloned());
        let finding = self.register.learn_from(revision);
        if finding == Finding::Behind {
            // A host that the later revision no longer lists was forgotten in between.
            let still_listed = BTreeSet::from_iter(self.register.head.hosts().cloned());
            listed.difference(&still_listed).for_each(|id| self.forget(id));
            self.add_hosts_of_revision(true);
        }
        self.obey_drain_orders();
        if finding != Finding::Consistent {
            self.doubt_every_job();
        }
    }

    fn forget_fences(&mut self) {
        for JobEntry { live, .. } in self.jobs.values_mut() {
            (live.is_fenced, live.unused_generation) = (false, None);
        }
    }

    fn doubt_every_job(&mut self) {
        self.register.losses_found += 1;
        self.forget_fences();
        for JobEntry { live, .. } in self.jobs.values_mut() {
            live.was_current |= live.is_current;
            (live.is_current, live.last_witnessed) = (false, None);
        }
    }

    /// Marks the jobs that an inventory of all jobs shows to be current.
    pub fn mark_current_jobs(&mut self, inventory: &Inventory) {
        let expected_hosts = self.hosts_expected();
        self.knows_every_job |= expected_hosts < self.stable_hosts().count() + 2;
        self.drop_unneeded_disks(inventory);
        let unheard = self.register.unheard.replaced_hosts().filter(|id| self.has_an_unheard_disk(id));
        let unheard = BTreeSet::from_iter(unheard.cloned());
        let pool = snapshot(&self.hosts, &self.jobs, inventory, &unheard, expected_hosts);
        if let Some(number) = self.register.lost_revision(&pool) {
            self.learn_from(Revision { number, resting: None, ..self.register.head.clone() });
        }
        self.obey_drain_orders();
        let pool = snapshot(&self.hosts, &self.jobs, inventory, &unheard, expected_hosts);
        let (was_rewound, had_quorum) = (self.register.is_rewound, self.register.has_quorum);
        self.register.review(&pool);
        if self.register.has_quorum && !had_quorum && self.register.number() > 0 {
            // The hosts that have joined until now are about to be shown, and must then have their votes.
            let listed = BTreeSet::from_iter(self.register.head.hosts());
            self.register.news += u64::from(!pool.hosts.is_subset(&listed));
        }
        // Also for a job that has no record yet, since its witnesses will look whole by the time that it has one.
        let is_unconfirmed = |id: &&JobId| self.jobs.get(id).is_none_or(|entry| !entry.live.is_current);
        for id in Vec::from_iter(self.register.runs.keys().filter(is_unconfirmed).cloned()) {
            self.register.find_old_witnesses(&id, &pool);
        }
        let mut current = Vec::new();
        for (id, JobEntry { live, .. }) in self.jobs.iter().filter(|(_, entry)| !entry.live.is_current) {
            if !live.awaits_adoption && self.register.job_is_current(id, &pool) {
                current.push(id.clone());
            }
        }
        let has_a_step = |id: &&JobId| inventory.files(id).any(|file| file.kind == Kind::Manifest);
        let unclaimed = inventory.jobs.keys().filter(|id| !self.jobs.contains_key(id)).filter(has_a_step);
        self.register.unclaimed = unclaimed.cloned().collect();
        let has_ended_a_doubt = self.register.end_doubts(&pool);
        let rest_is_listed = self.register.head.resting == Some(self.register.hash_of_resting(&pool.records));
        let confirmed =
            if current.is_empty() { BTreeSet::new() } else { self.register.confirmed_at_rest(&pool.records) };
        let absent = BTreeSet::from_iter(pool.absent.into_iter().cloned());
        for id in &current {
            // The last leader may have died before it had witnessed its last change, and the head may be in the store alone.
            let submission = &self.jobs[id].record.submission;
            let copies = inventory.holders(submission.to_file(id).id()).intact.len() + absent.len();
            // The register alone keeps a deletion, and nothing can follow one.
            let is_unwitnessed = !confirmed.contains(id)
                || submission.desired_state != DesiredState::Delete
                    && (self.register.runs.contains_key(id)
                        || !rest_is_listed
                        || copies < copies_needed(self.hosts.len(), submission));
            self.job(id).live.is_current = true;
            self.job(id).live.is_unwitnessed = is_unwitnessed;
            self.put_off_fence(id, was_rewound);
            self.job(id).live.awaits_fence = self.needs_a_fence(id, inventory);
        }
        for (id, JobEntry { record, live }) in self.jobs.iter_mut().filter(|(_, it)| !it.live.is_current) {
            // What a step lacks is no loss if that step is about to be taken back.
            if self.register.step_to_go_back_to(id, record, inventory).is_some() {
                live.blocked = None;
            }
        }
        for (id, JobEntry { record, .. }) in self.jobs.iter().filter(|(_, entry)| entry.live.is_current) {
            let register = &mut self.register;
            register.runs.entry(id.clone()).and_modify(|run| run.renew_witnesses(record, inventory));
            let floor = register.floor_above(id, register.proposed.get(id).unwrap_or(record));
            let (Some(floor), Some(run)) = (floor, register.runs.get_mut(id)) else { continue };
            if floor.step > record.saved_step()
                && current.contains(id)
                && !absent.is_empty()
                && record.wants_hosts()
            {
                let doubt = run.doubt.get_or_insert(Doubt { step: 0, holders: BTreeSet::new() });
                doubt.step = doubt.step.max(floor.step);
                doubt.holders.extend(absent.iter().cloned());
            } else if run.doubt.is_none() {
                // No host has the step, which the job's status now says.
                register.heard.note(id, record, floor.step);
                run.floor = record.saved.as_ref().map(|saved| saved.manifest.clone());
            }
        }
        if has_ended_a_doubt || !current.is_empty() {
            self.order([Order::Announce]);
        }
    }

    /// A new checkpoint, if the head lists too many changes of jobs or too many revocations.
    pub fn due_checkpoint(&self) -> Option<Checkpoint> {
        let (register, head) = (&self.register, &self.register.head);
        let has_many_revocations = head.accounts.revocations().count() > REVOCATIONS_PER_CHECKPOINT;
        let moved =
            register.accounts.revocations().filter(|_| has_many_revocations || head.lacks_revocations);
        (register.is_settled() && (head.jobs.len() > CHANGES_PER_CHECKPOINT || has_many_revocations)).then(
            || {
                Checkpoint::new(
                    head.number,
                    register.next_list(&records(&self.jobs)),
                    moved.cloned().collect(),
                )
            },
        )
    }

    /// The pool as it is now, under the number of the newest revision.
    pub fn draft_revision(&self, term_id: u128) -> Revision {
        let stable = || self.stable_hosts().map(|(id, _)| id.clone());
        let (present, away) = stable().partition(|id| self.hosts[id].session.is_some());
        let draining =
            self.hosts.iter().filter(|(_, host)| host.draining).map(|(id, _)| id.clone()).collect();
        let drain_orders_ms = self.drain_orders_ms();
        let mut revision = Revision {
            present,
            away,
            draining,
            drain_orders_ms,
            departures_ms: self.departures_ms(),
            racks: self.listed_racks(),
            ..self.register.draft(term_id, &records(&self.jobs))
        };
        self.add_voters(&mut revision);
        self.add_unheard(&mut revision);
        revision
    }
}

fn records(jobs: &BTreeMap<JobId, JobEntry>) -> JobRecords<'_> {
    jobs.iter().map(|(id, entry)| (id, &entry.record)).collect()
}

fn snapshot<'a>(
    hosts: &'a BTreeMap<HostId, HostEntry>,
    jobs: &'a BTreeMap<JobId, JobEntry>,
    inventory: &'a Inventory,
    unheard: &BTreeSet<HostId>,
    expected_hosts: usize,
) -> Snapshot<'a> {
    let stable = || hosts.iter().filter(|(_, host)| !host.is_spot()).map(|(id, _)| id);
    // Records were rebuilt by reading from the hosts again, which may have missed the files of one that was lost meanwhile.
    let absent = stable().filter(|id| !inventory.still_has(id) || unheard.contains(id)).collect();
    Snapshot { inventory, records: records(jobs), hosts: stable().collect(), absent, expected_hosts }
}
