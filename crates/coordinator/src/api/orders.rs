//! Submitting a job, and changing its desired state.
//!
//! Invariant: an order returns only once it is in the store and this server has been confirmed as still the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;

use crate::api::leader::{Leader, no_such_job, too_few_disks};
use crate::api::room::added_copies;
use crate::api::sequencer::Subject;
use crate::api::view::{JobState, JobView};
use crate::error::LeaderError;
use crate::record::{DesiredState, JobRecord, Submission};
use crate::state::jobs::suitability::stable_holders;
use crate::state::jobs::wind_down::PAUSE_WAIT_MAX;
use crate::state::register::register_id;
use crate::state::{Event, JobEntry, Live};
use crate::tasks::jobs::{JOBS_DECIDED_AT_ONCE_MAX, records, restore};
use crate::tasks::register;
use crate::tasks::register::witness::witness_again;

/// The saved step, the one before it, and two that a new generation writes before those are removed.
const STEPS_ON_A_DISK: u64 = 4;
const NOTICES_POLL: Duration = Duration::from_millis(100);

/// Says when an order has ended, also if its client has hung up.
struct OrderUnderWay<'a>(&'a Leader, &'a JobId);

impl Drop for OrderUnderWay<'_> {
    fn drop(&mut self) {
        self.0.term.handle(Event::OrderEnded(self.1));
    }
}

impl Leader {
    /// If job `id` gains or loses a name, this overtakes the earlier attempts that gave the name and meant another job.
    fn note_names(&self, id: &JobId, old: Option<&JobRecord>, new: &JobRecord) -> Result<(), LeaderError> {
        fn name_of(record: &JobRecord) -> Option<&str> {
            (!record.submission.desired_state.is_deleted()).then_some(&record.submission.job.spec.name)
        }
        // A sweep's name means its jobs.
        let sweep_of =
            |record: &JobRecord| record.submission.job.spec.sweep.as_ref().map(|it| it.name.clone());
        if old.is_some_and(|old| sweep_of(old) != sweep_of(new)) && name_of(new).is_some() {
            self.in_sequence(Subject::DesiredState(id.clone()), || false, || ())?;
        }
        let old_name = old.and_then(name_of);
        let Some(attempt) = self.attempt.as_ref().filter(|_| old_name != name_of(new)) else { return Ok(()) };
        let mut meant = vec![id.clone()];
        if let Some(name) = old_name {
            let (state, mut namesakes) = (self.term.state(), BTreeMap::<_, Vec<_>>::new());
            for (other, job) in &state.jobs {
                let owner = &job.record.submission.user;
                if other == id || !attempt.is_admin && *owner != attempt.user {
                    continue;
                }
                if other.first().as_str() == name {
                    meant.push(other.clone());
                } else if name_of(&job.record) == Some(name) {
                    namesakes.entry(owner).or_default().push(other.clone());
                }
            }
            // A name that several jobs of one owner have means none of them.
            meant.extend(namesakes.into_values().filter(|ids| ids.len() == 1).flatten());
        }
        meant.into_iter().try_for_each(|id| self.in_sequence(Subject::DesiredState(id), || false, || ()))
    }

    /// Adds a job. Repeating the call changes nothing, except that it takes up a new size, priority or
    /// other setting that does not affect the result.
    pub async fn submit(&self, id: &JobId, user: &str, job: Job) -> Result<JobView, LeaderError> {
        self.submit_for(id, user, job, false).await
    }

    /// The same. A request that `is_of_a_sweep` changes only the paths of a job whose settings its owner may have changed.
    pub async fn submit_for(
        &self,
        id: &JobId,
        user: &str,
        job: Job,
        is_of_a_sweep: bool,
    ) -> Result<JobView, LeaderError> {
        let job = Arc::new(job);
        let marked = |mut record: JobRecord| {
            record.submission.follows_its_sweep = is_of_a_sweep;
            record
        };
        self.check_may_change(id)?;
        self.reclaim(id, user, &job).await?;
        let id = &self.unspent_uid(id)?;
        let (copies, hosts) = (job.spec.save.copies, self.term.known_hosts());
        let own = |entry: &&JobEntry| entry.record.submission.user == user && entry.record.saved.is_some();
        let added_bytes = self.term.state().jobs.get(id).filter(own).map_or(0, |entry| {
            entry
                .copy_bytes()
                .saturating_mul(added_copies(entry.record.submission.job.spec.save.copies, copies))
        });
        let _room = self.take_room(id, user, added_bytes)?;
        self.change_job_file(id, |record| {
            let job = job.clone();
            let Some(record) = record else {
                if job.spec.fork.is_some() {
                    return Err(no_such_job(id));
                }
                self.check_no_import(id)?;
                let submitted_at = (self.term.config.platform.unix_time_s)();
                return Ok(Some(marked(JobRecord::new(Submission::new(user, job, submitted_at)))));
            };
            let submission = &record.submission;
            if submission.user == user && submission.job.spec.model.digest != job.spec.model.digest && job.runs_code() {
                return Err(LeaderError::Conflict(format!(
                    "job {id} was submitted with other code than `model.code` holds now; put that code back, or submit \
                     under a new id"
                )));
            }
            // The fingerprint does not cover an empty table.
            let args_of = |job: &Job| serde_json::to_value(&job.spec.model.args).ok();
            if submission.user != user
                || submission.desired_state.is_deleted()
                || args_of(&submission.job) != args_of(&job)
                || submission.job.fingerprint() != job.fingerprint()
            {
                return Err(LeaderError::Conflict(format!(
                    "the id {id} belongs to another job; submit under a new id"
                )));
            }
            // Its saved steps would lack copies for good, and no host that has one could be drained.
            if record.saved.is_some() && copies > hosts.max(submission.job.spec.save.copies) {
                return Err(LeaderError::Conflict(format!(
                    "`save.copies` of job {id} cannot be raised to {copies}, since the pool has {hosts} hosts; add hosts first"
                )));
            }
            // The record may have turned up only after the job was bound.
            let job = job.with_probe_of(&submission.job).map_or(job, Arc::new);
            if is_of_a_sweep && !submission.follows_its_sweep && !submission.is_restated {
                let moved = Arc::new(submission.job.with_paths_of(&job));
                return Ok((moved != submission.job).then(|| record.with_job(moved)));
            }
            Ok((submission.job != job || submission.is_restated).then(|| marked(record.with_job(job))))
        })
        .await?;
        self.job(id)
    }

    /// The jobs that keep fewer `copies`, although so many stable hosts could keep one now. A spot host would soon be missed.
    pub fn jobs_with_fewer_copies(&self, copies: usize) -> Vec<JobId> {
        let state = self.term.state();
        if !state.trains || stable_holders(&state).count() < copies {
            return Vec::new();
        }
        let has_fewer = |it: &Submission| it.job.spec.save.copies < copies && !it.desired_state.is_deleted();
        let has_room = |live: &Live| {
            let needed_bytes = Some(STEPS_ON_A_DISK.saturating_mul(live.state_bytes));
            let fits =
                |id: &&HostId| live.involved.contains(id) || state.hosts[*id].free_bytes >= needed_bytes;
            stable_holders(&state).filter(fits).count() >= copies
        };
        let jobs = state
            .jobs
            .iter()
            .filter(|(_, entry)| has_fewer(&entry.record.submission) && has_room(&entry.live));
        jobs.map(|(id, _)| id.clone()).collect()
    }

    /// Has a job keep at least so many copies from now on, also of the steps that it has saved.
    pub async fn raise_copies(&self, id: &JobId, copies: usize) -> Result<(), LeaderError> {
        self.change_job_file(id, |record| {
            let record = record
                .filter(|it| !it.submission.desired_state.is_deleted())
                .ok_or_else(|| no_such_job(id))?;
            let mut job = Job::clone(&record.submission.job);
            let is_raised = std::mem::replace(&mut job.spec.save.copies, copies) < copies;
            Ok(is_raised.then(|| record.with_job(job.into())))
        })
        .await
    }

    /// Another job file fences the running generation, which therefore first saves the steps that it has finished.
    async fn change_job_file(
        &self,
        id: &JobId,
        decide: impl Fn(Option<&JobRecord>) -> Result<Option<JobRecord>, LeaderError>,
    ) -> Result<(), LeaderError> {
        let record = self.term.state().jobs.get(id).map(|entry| entry.record.clone());
        let is_changed = record.is_some_and(|record| matches!(decide(Some(&record)), Ok(Some(_))));
        let change = self.change(id, Subject::JobFile, decide);
        if is_changed { self.after_a_last_save(id, change).await } else { change.await }
    }

    /// Pauses, resumes, cancels or deletes a job. No step is committed after a stop has returned.
    pub async fn set_desired_state(
        &self,
        id: &JobId,
        desired_state: DesiredState,
    ) -> Result<(), LeaderError> {
        if desired_state == DesiredState::Run && self.has_lost_its_step(id) {
            self.in_sequence(Subject::DesiredState(id.clone()), || true, || ())?;
            self.confirm().await?;
            restore::give_up_lost_step(&self.term, id).await.map_err(LeaderError::Conflict)?;
            if matches!(self.job(id)?.state, JobState::Done | JobState::Cancelled) {
                return Ok(());
            }
        }
        let wants_hosts = self.term.state().jobs.get(id).map(|entry| entry.record.wants_hosts());
        let is_pause = desired_state == DesiredState::Pause;
        let change = self.set_desired_state_if(id, desired_state, |_| Ok(()));
        if is_pause && let Some(wants_hosts) = wants_hosts {
            self.in_sequence(Subject::DesiredState(id.clone()), || wants_hosts, || ())?;
            return self.after_a_last_save(id, change).await;
        }
        change.await
    }

    /// Fails if a later order has overtaken this attempt on any of these jobs. It changes none of them.
    pub fn claim_turns<'a>(&self, ids: impl IntoIterator<Item = &'a JobId>) -> Result<(), LeaderError> {
        ids.into_iter().try_for_each(|id| self.in_sequence(Subject::DesiredState(id.clone()), || true, || ()))
    }

    /// Cancels a job for its sweep, unless it has had an order or has ended since it was `judged`.
    pub async fn cancel_with_verdict(&self, judged: &JobView, verdict: String) -> Result<(), LeaderError> {
        let id = &judged.id;
        if self.is_catching_up(id) {
            self.status(id)?;
        }
        self.change(id, Subject::DesiredState, |record| {
            let is_as_judged =
                |it: &&JobRecord| it.wants_hosts() && it.submission.version == judged.submission.version;
            let changed = || LeaderError::Conflict(format!("job {id} has changed since it was judged"));
            let mut next =
                record.filter(is_as_judged).ok_or_else(changed)?.with_desired_state(DesiredState::Cancel);
            next.submission.verdict = Some(verdict);
            Ok(Some(next))
        })
        .await
    }

    /// Waits, for a bounded time, until every job has saved the steps that it has finished. The pool may be stopping as a whole,
    /// or with the machines of some hosts, so those that have a notice get to finish the step in progress, and to hand over.
    pub async fn save_before_stopping(&self) {
        let running = {
            let state = self.term.state();
            Vec::from_iter(
                state.jobs.keys().filter(|id| state.jobs[*id].live.phase.has_generation()).cloned(),
            )
        };
        let save = async {
            join_all(running.iter().map(|id| self.save_finished_work(id))).await;
            // The same signal may be reaching hosts in this moment.
            sleep(NOTICES_POLL).await;
            while !self.term.state().leavers().is_empty() {
                sleep(NOTICES_POLL).await;
            }
        };
        let _ = timeout(PAUSE_WAIT_MAX, self.term.over.run_until_cancelled(save)).await;
    }

    /// Makes a `change` that ends the job's generation, once that has saved its finished steps. It begins no other meanwhile.
    async fn after_a_last_save<T>(&self, id: &JobId, change: impl Future<Output = T>) -> T {
        self.term.handle(Event::OrderBegins(id));
        let _under_way = OrderUnderWay(self, id);
        self.save_finished_work(id).await;
        change.await
    }

    /// Waits, for a bounded time, until the job has saved the steps that it has finished.
    async fn save_finished_work(&self, id: &JobId) {
        let mut progress = self.term.progress();
        self.term.handle(Event::Pausing(id));
        let deadline = || self.term.state().jobs[id].live.pause_waits_until();
        let wait = async {
            while let Some(deadline) = deadline().filter(|deadline| Instant::now() < *deadline) {
                let _ = timeout_at(deadline, progress.changed()).await;
            }
        };
        self.term.over.run_until_cancelled(wait).await;
    }

    /// Deletes a job, unless it has not ended, or has saved another step than the one that is `archived`. Both are judged
    /// while its record is locked, since a job that has failed can be resumed at any moment.
    pub async fn delete_ended(
        &self,
        id: &JobId,
        deletion: DesiredState,
        archived: Option<u64>,
    ) -> Result<(), LeaderError> {
        let lacks_room = self.fails_for_lack_of_room(register::publish_surely(&self.term)).await?;
        let cannot_be_ended = || lacks_room || self.has_lost_its_step(id);
        self.set_desired_state_if(id, deletion, |record| match record.submission.desired_state {
            DesiredState::Run | DesiredState::Pause if !record.is_done() && !cannot_be_ended() => {
                Err(LeaderError::Conflict(format!(
                    "job {id} has been resumed; run `trimtab cancel id:{id}` first"
                )))
            }
            _ if archived.is_some_and(|step| step != record.saved_step()) => Err(LeaderError::Unavailable(
                format!("job {id} has saved a step since it was archived; ask again"),
            )),
            _ => Ok(()),
        })
        .await
    }

    /// Whether [`Leader::delete_ended`] takes the job although it has not ended. Disks that look full are tried first.
    pub async fn may_be_given_up(&self, id: &JobId) -> Result<bool, LeaderError> {
        Ok(self.has_lost_its_step(id)
            || self.fails_for_lack_of_room(register::publish_afresh(&self.term)).await?)
    }

    /// Whether most disks are full, and `publish` fails. The state alone cannot tell a failed revision from one under way.
    async fn fails_for_lack_of_room(
        &self,
        publish: impl Future<Output = Result<bool, impl Into<LeaderError>>>,
    ) -> Result<bool, LeaderError> {
        let look_full = self.term.state().are_most_disks_full();
        Ok(look_full && !publish.await.map_err(Into::into)? && self.term.state().lacks_room_for_a_revision())
    }

    async fn set_desired_state_if(
        &self,
        id: &JobId,
        desired_state: DesiredState,
        check: impl FnOnce(&JobRecord) -> Result<(), LeaderError>,
    ) -> Result<(), LeaderError> {
        self.term.handle(Event::Release(id));
        if matches!(desired_state, DesiredState::Pause | DesiredState::Cancel) && self.is_catching_up(id) {
            self.status(id)?;
        }
        self.change(id, Subject::DesiredState, |record| {
            let record = record.ok_or_else(|| no_such_job(id))?;
            check(record)?;
            let refuse =
                |state| Err(LeaderError::Conflict(format!("job {id} is {state}; it can only be deleted")));
            match (&record.submission.desired_state, &desired_state) {
                // The order may have come while the record was behind, and the job has turned out to be done since.
                (old @ (DesiredState::Pause | DesiredState::Cancel), new)
                    if old == new && record.is_done() =>
                {
                    refuse("done")
                }
                (old, new) if old == new => Ok(None),
                (DesiredState::Delete, _) => Err(no_such_job(id)),
                (_, DesiredState::Delete) => Ok(Some(record.with_desired_state(desired_state))),
                (DesiredState::DeleteOnceArchived, _) => Err(no_such_job(id)),
                (_, DesiredState::DeleteOnceArchived) => Ok(Some(record.with_desired_state(desired_state))),
                _ if record.is_done() => refuse("done"),
                (DesiredState::Cancel, _) => refuse("cancelled"),
                (DesiredState::Fail(_), DesiredState::Pause | DesiredState::Cancel) => Err(
                    LeaderError::Conflict(format!("job {id} has failed; it can only be resumed or deleted")),
                ),
                _ => Ok(Some(record.with_desired_state(desired_state))),
            }
        })
        .await
    }

    /// Whether the job is on its way back to a step that clients may have seen. Stopping it now would leave it short of that.
    fn is_catching_up(&self, id: &JobId) -> bool {
        let state = self.term.state();
        let is_in_doubt = |record| state.register.doubt(id, record).is_some();
        state.jobs.get(id).is_some_and(|entry| entry.record.wants_hosts() && is_in_doubt(&entry.record))
    }

    /// Whether no change can be confirmed, however much room the disks have.
    fn lacks_a_second_disk(&self) -> bool {
        let state = self.term.state();
        state.hosts.values().filter(|host| host.session.is_some()).count() < state.disks_for_a_revision()
    }

    pub(super) fn check_may_change(&self, id: &JobId) -> Result<(), LeaderError> {
        if *id == register_id() {
            return Err(LeaderError::Conflict(format!("the id {id} is the pool's own; choose another")));
        }
        self.check_majority()?;
        self.check_known_current(id)
    }

    pub(super) async fn change(
        &self,
        id: &JobId,
        subject: fn(JobId) -> Subject,
        decide: impl FnOnce(Option<&JobRecord>) -> Result<Option<JobRecord>, LeaderError>,
    ) -> Result<(), LeaderError> {
        self.check_may_change(id)?;
        // An order that cannot be witnessed is refused before it changes anything, so that it neither hides the job nor
        // outranks a later order. A deletion goes ahead if only room is lacking, since it may be what makes that.
        let is_writable = register::publish_surely(&self.term).await?;
        let (mut refusal, revision) = (None, self.term.state().register.number());
        let change = |record: Option<&JobRecord>| {
            // The record is locked until it has been written.
            let next = decide(record).and_then(|next| {
                if let (None, Some(new)) = (record, &next) {
                    // What is noted of an id is kept for the whole term, so a job that will be refused must leave nothing.
                    is_writable.then_some(()).ok_or_else(too_few_disks)?;
                    records::check_room(&self.term, id, &new.submission)?;
                }
                self.in_sequence(subject(id.clone()), || next.is_some(), || ())?;
                next.iter().try_for_each(|next| self.note_names(id, record, next))?;
                Ok(next)
            });
            let next = next.map_err(|error| refusal = Some(error)).ok()?;
            let is_waiting = self.term.state().jobs.get(id).is_some_and(|entry| !entry.live.is_witnessed());
            // An order that changes nothing must still outrank any of an earlier term that turns up later. That may be on the
            // disk of a host that this leader has never heard of, or be a swap that is still on its way to the store.
            let may_be_outranked = |record: &&JobRecord| {
                record.term_id != self.term.id
                    || !self.term.state().register.is_own(record.submission.revision)
            };
            let mut next = next.or_else(|| record.filter(may_be_outranked)?.with_order_repeated())?;
            let is_deletion = next.submission.desired_state == DesiredState::Delete;
            let must_wait = if is_deletion { self.lacks_a_second_disk() } else { is_waiting || !is_writable };
            if must_wait {
                refusal = Some(too_few_disks());
                return None;
            }
            if record.is_none() && self.term.state().is_spent(id) {
                refusal = Some(LeaderError::Unavailable(format!(
                    "a lost job has turned out to have had the id {id}; ask again"
                )));
                return None;
            }
            // A job that is submitted again after it was lost must not give way to an order from before.
            let listed = self.term.state().register.listed_jobs().order(id).map_or(0, |order| order.0);
            (next.submission.version, next.submission.revision) = (
                next.submission.version.max(listed + 1),
                record.map_or(0, |it| it.submission.revision).max(revision),
            );
            Some(next)
        };
        let joins_a_crowd = {
            let jobs = &self.term.state().jobs;
            jobs.len() > JOBS_DECIDED_AT_ONCE_MAX && !jobs.contains_key(id)
        };
        records::update_on_request(&self.term, id, change).await?;
        if refusal.is_none() && self.term.state().jobs.contains_key(id) {
            self.term.announce();
            // This request may be the retry of one that was not confirmed.
            witness_again(&self.term, &self.term.present_hosts(), Some(id)).await?;
            if !joins_a_crowd {
                self.term.handle(Event::Reschedule);
            }
            self.term.repair.notify_one();
        }
        if self.term.state().jobs.get(id).is_some_and(|entry| !entry.live.is_witnessed()) {
            return Err(too_few_disks());
        }
        self.confirm().await?;
        refusal.map_or(Ok(()), Err)
    }
}
