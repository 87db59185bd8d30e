//! The handle through which the HTTP API calls the leader.
//!
//! A change returns only once it is in the store and this server has been confirmed as still the leader.
//! Views are read from memory. Call [`Leader::confirm`] *after* taking a view and before returning it to a
//! client, so that a deposed leader never returns stale data.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;

use crate::api::losses::{self, FormerOwner};
use crate::api::reading::OpenedSteps;
use crate::api::segment_cache::SegmentCache;
use crate::api::sequencer::{Attempt, Sequence, Sequencer, Subject};
use crate::api::view;
use crate::api::view::{HostView, JobState, JobView};
use crate::election::store::Deposed;
use crate::jobs::{records, restore};
use crate::record::{DesiredState, JobRecord, Submission};
use crate::register::register_id;
use crate::register::witness::witness_again;
use crate::term::{Copies, Event, JobEntry, Term};
use crate::{membership, register};

const DEPARTURE_WAIT: Duration = Duration::from_secs(3);

/// Why a request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaderError {
    /// The request may or may not have taken effect, and is safe to repeat.
    #[error("this server no longer leads; try again")]
    Deposed,
    /// Its [`Sequencer`] is out of date. It has changed nothing, and may be repeated with a new one.
    #[error("a later order or a new leader has overtaken this request; send it again with a new sequencer")]
    Overtaken,
    /// It names something that does not exist.
    #[error("{0}")]
    NotFound(String),
    /// It conflicts with the job's current state.
    #[error("{0}")]
    Conflict(String),
    /// The files that it needs are on hosts that are away.
    #[error("{0}")]
    Unavailable(String),
    /// The files that it needs are on no host at all.
    #[error("{0}")]
    Lost(String),
}

impl From<Deposed> for LeaderError {
    fn from(_: Deposed) -> Self {
        Self::Deposed
    }
}

pub(crate) fn no_such_job(id: &JobId) -> LeaderError {
    LeaderError::NotFound(format!("there is no job {id}; `trimtab queue` lists them"))
}

/// When a call of [`Leader::confirm`] began, and how it ended.
type Confirmation = (Instant, Result<(), LeaderError>);

/// The leading server, for one term. Cheap to clone.
#[derive(Clone)]
pub struct Leader {
    pub(super) term: Arc<Term>,
    pub(super) segments: Arc<SegmentCache>,
    pub(super) opened: Arc<OpenedSteps>,
    pub(super) recomputing: Arc<super::recompute::Turns>,
    pub(super) forkers: Arc<super::fork::Forkers>,
    pub(super) reserved_ids: super::import::ReservedIds,
    sequence: Arc<Mutex<Sequence>>,
    last_confirmation: Arc<tokio::sync::Mutex<Option<Confirmation>>>,
    attempt: Option<Attempt>,
    shows_deleted_jobs: bool,
}

impl Leader {
    pub(crate) fn new(term: Arc<Term>) -> Self {
        let (segments, opened, recomputing, forkers, reserved_ids) = Default::default();
        let sequence = Arc::new(Sequence::new(term.id).into());
        Self {
            term,
            segments,
            opened,
            recomputing,
            forkers,
            reserved_ids,
            sequence,
            last_confirmation: Arc::default(),
            attempt: None,
            shows_deleted_jobs: false,
        }
    }

    /// Whether both are handles of one term.
    pub fn is_same_term(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.term, &other.term)
    }

    /// A sequencer that is later than every other so far.
    pub fn sequencer(&self) -> Sequencer {
        self.sequence.lock().issue()
    }

    /// The same leader, for one attempt at an order of `user`. It refuses a change that could undo a later order.
    pub fn for_attempt(&self, user: &str, is_admin: bool, sequencer: Sequencer) -> Result<Self, LeaderError> {
        self.sequence.lock().check_issued(sequencer)?;
        Ok(Self { attempt: Some(Attempt { user: user.into(), is_admin, sequencer }), ..self.clone() })
    }

    /// Calls `apply`, unless the order `is_a_change` and has been overtaken. No other order comes in between.
    pub(super) fn in_sequence(
        &self,
        subject: Subject,
        is_a_change: impl FnOnce() -> bool,
        apply: impl FnOnce(),
    ) -> Result<(), LeaderError> {
        let mut sequence = self.sequence.lock();
        if let Some(attempt) = &self.attempt {
            sequence.admit(subject, attempt, is_a_change)?;
        }
        apply();
        Ok(())
    }

    /// If job `id` gains or loses a name, this overtakes the earlier attempts that gave the name and meant another job.
    fn note_names(&self, id: &JobId, old: Option<&JobRecord>, new: &JobRecord) -> Result<(), LeaderError> {
        fn name_of(record: &JobRecord) -> Option<&str> {
            (!record.submission.desired_state.is_deleted()).then_some(&record.submission.job.spec.name)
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
                if other.as_str() == name {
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

    /// The same leader, for which a job that is to be [deleted once archived](DesiredState::DeleteOnceArchived) still exists.
    pub fn with_deleted_jobs(&self) -> Self {
        Self { shows_deleted_jobs: true, ..self.clone() }
    }

    fn shows(&self, view: &JobView) -> bool {
        self.shows_deleted_jobs || !view.submission.desired_state.is_deleted()
    }

    /// Succeeds only if no other server had taken over before this call.
    ///
    /// If a job has just saved its first step or has stopped, this first waits until the register says so. What a client
    /// is told is then on most hosts, and the pool can name it if it is ever lost.
    pub async fn confirm(&self) -> Result<(), LeaderError> {
        if self.term.state().register.has_news() && !self.term.has_lapsed() {
            register::publish(&self.term).await?;
        }
        let leads =
            self.term.holds_lease().await && !self.term.has_lapsed() && !self.term.over.is_cancelled();
        if leads { Ok(()) } else { Err(LeaderError::Deposed) }
    }

    /// [`Leader::confirm`], for any number of callers at once. One confirmation serves all who asked before it began, so a
    /// commit waits for the store behind one read at most.
    pub async fn confirm_together(&self) -> Result<(), LeaderError> {
        let (leader, asked_at) = (self.clone(), Instant::now());
        // In a task of its own it gives up its turn at the store promptly, however busy the caller's thread is.
        let confirming = tokio::spawn(async move {
            let mut last = leader.last_confirmation.lock().await;
            match &*last {
                Some((began_at, outcome)) if *began_at > asked_at => outcome.clone(),
                _ => {
                    let began_at = Instant::now();
                    last.insert((began_at, leader.confirm().await)).1.clone()
                }
            }
        });
        AbortOnDropHandle::new(confirming).await.unwrap_or(Err(LeaderError::Deposed))
    }

    /// Fires whenever a view may have changed.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.term.progress()
    }

    /// Returns when the term is over.
    pub async fn deposed(&self) {
        self.term.over.cancelled().await;
    }

    /// Every job that is not deleted, by id, current or not.
    pub fn jobs(&self) -> Vec<JobView> {
        self.jobs_where(|_| true)
    }

    /// Those of [`Leader::jobs`] that have this name.
    pub fn jobs_named(&self, name: &str) -> Vec<JobView> {
        self.jobs_where(|record| record.submission.job.spec.name == name)
    }

    fn jobs_where(&self, is_wanted: impl Fn(&JobRecord) -> bool) -> Vec<JobView> {
        let state = self.term.state();
        let (trainers, wanted) =
            (state.trainers(), state.jobs.iter().filter(|(_, it)| is_wanted(&it.record)));
        wanted.filter_map(|(id, _)| view::job(&state, id, &trainers)).filter(|it| self.shows(it)).collect()
    }

    /// One job.
    pub fn job(&self, id: &JobId) -> Result<JobView, LeaderError> {
        let state = self.term.state();
        view::job(&state, id, &state.trainers()).filter(|it| self.shows(it)).ok_or_else(|| no_such_job(id))
    }

    /// Who submitted the job with this id, even if it has been deleted.
    pub fn owner(&self, id: &JobId) -> Option<String> {
        self.term.state().jobs.get(id).map(|entry| entry.record.submission.user.clone())
    }

    /// One job, for a client that will rely on its saved step. It fails while the store is behind the disks,
    /// because they prove only a lower bound and the client may already have seen a later step.
    pub fn status(&self, id: &JobId) -> Result<JobView, LeaderError> {
        let view = self.job(id).or_else(|unknown| {
            if self.term.state().jobs.get(id).is_some_and(|deleted| deleted.live.is_unwitnessed) {
                return Err(too_few_disks());
            }
            self.check_no_job_is_hidden().and(self.check_not_lost(id.as_str())).and(Err(unknown))
        })?;
        self.check_current(&view)?;
        Ok(view)
    }

    /// A job's copies as the repairer last counted them, less those on hosts that have left since.
    pub fn copies(&self, id: &JobId) -> Option<Copies> {
        let state = self.term.state();
        let (last, holder_sets) = state.jobs.get(id)?.live.copies.as_ref()?;
        let domain_of = |id: &HostId| Some(state.session(id)?.info.domain.as_str());
        Some(Copies::count(last.wanted, holder_sets, domain_of, last.lost.clone()))
    }

    /// Every job, or an error, because a list that left one out would suggest that it was lost. The caller
    /// must not show the step or the state of a job that is not current.
    pub fn queue(&self) -> Result<Vec<JobView>, LeaderError> {
        self.check_informed()?;
        let views = self.jobs();
        // A loss of the store may have been detected meanwhile.
        self.check_informed().map(|()| views)
    }

    /// Fails, with the reason, unless a client may rely on the view's step and state.
    pub fn check_current(&self, view: &JobView) -> Result<(), LeaderError> {
        if view.is_current {
            return Ok(());
        }
        self.check_known_current(&view.id)?;
        let why = view.public_reason.as_deref().unwrap_or("its record is being rebuilt");
        let error =
            if self.has_lost_its_step(&view.id) { LeaderError::Lost } else { LeaderError::Unavailable };
        Err(error(format!("job {}: {why}", view.id)))
    }

    /// Whether the job has saved a later step than its record names, and that is lost. It can then neither go on nor be shown.
    pub fn has_lost_its_step(&self, id: &JobId) -> bool {
        self.term.state().jobs.get(id).is_some_and(JobEntry::has_lost_its_step)
    }

    /// Whether the job can be deleted without having ended, since it can neither go on nor be cancelled.
    pub fn may_be_given_up(&self, id: &JobId) -> bool {
        self.term
            .state()
            .jobs
            .get(id)
            .is_some_and(|it| it.has_lost_its_step() || it.record.seeks_lost_steps())
    }

    /// Fails until enough hosts have reported. Before that, an empty or old store could go unnoticed.
    pub(super) fn check_quorum(&self) -> Result<(), LeaderError> {
        if self.term.state().register.has_quorum() {
            return Ok(());
        }
        if self.term.state().register.number() == 0 {
            return Err(LeaderError::Unavailable(format!(
                "the metadata store is empty, and too few hosts have reported to show whether the pool is new; start all {} \
                 that this server expects, or lower --expect-hosts",
                self.term.known_hosts()
            )));
        }
        let expected = self.term.known_hosts();
        let has_unknown_hosts = self.term.state().hosts.len() < expected;
        let count = format!(" (it expects {expected}; lower --expect-hosts if the pool has fewer)");
        Err(self.awaiting(&format!(
            "this server has just taken the lead, and too few hosts have reported to show that its records are current{}",
            if has_unknown_hosts { &count } else { "" }
        )))
    }

    /// Fails while the store may lack jobs, so that neither their list nor the lack of one may be shown.
    pub fn check_informed(&self) -> Result<(), LeaderError> {
        self.check_quorum()?;
        if self.term.state().register.is_settled() {
            return Ok(());
        }
        Err(self
            .awaiting("the metadata store was lost or has gone back, and hosts that may know more are away"))
    }

    /// Fails while the job's record, or the lack of one, may be out of date.
    fn check_known_current(&self, id: &JobId) -> Result<(), LeaderError> {
        let job = self.term.state().jobs.get(id).map(|job| (job.live.is_current, job.live.blocked.clone()));
        let Some((false, blocked)) = job else {
            return job.map_or_else(|| self.check_informed(), |_| Ok(()));
        };
        self.check_informed()?;
        let why = blocked.map_or_else(String::new, |reason| format!(" ({reason})"));
        Err(self.awaiting(&format!("the hosts that could confirm the saved step of job {id} are away{why}")))
    }

    /// Fails while a job that this server does not know may yet turn up on the disk of a host that it awaits.
    pub fn check_no_job_is_hidden(&self) -> Result<(), LeaderError> {
        self.check_informed()?;
        if self.term.state().knows_every_job {
            return Ok(());
        }
        Err(LeaderError::Unavailable(
            "this server knows no such job, but some of the hosts that it expects have never reported and may have \
             it; start them, or lower --expect-hosts"
                .into(),
        ))
    }

    /// Fails if the pool had a job with this id or name, and has lost it.
    pub fn check_not_lost(&self, id_or_name: &str) -> Result<(), LeaderError> {
        let loss = losses::describe_lost_job(&self.term.state(), id_or_name);
        loss.map_or(Ok(()), |why| Err(LeaderError::Lost(why)))
    }

    /// Who owned the job with this id, if the pool has lost its record. Whoever submits it again gets the steps that are left.
    pub fn owner_of_lost_job(&self, id: &JobId) -> Result<Option<FormerOwner>, LeaderError> {
        self.check_may_change(id)?;
        Ok(losses::owner_of_lost_job(&self.term.state(), id))
    }

    fn awaiting(&self, why: &str) -> LeaderError {
        LeaderError::Unavailable(format!(
            "{why}; start the hosts that `trimtab hosts` shows as down, or `trimtab drain HOST... --forget` those that \
             are gone for good{}",
            losses::at_stake(&self.term.state())
        ))
    }

    /// Every known host, by id.
    pub fn hosts(&self) -> Vec<HostView> {
        let state = self.term.state();
        state.hosts.keys().map(|id| view::host(&state, id)).collect()
    }

    /// The same, or an error if it would be empty only because the leader has yet to learn of the pool's hosts. Any other
    /// list says whether it is current, and is given even if not, since it shows which hosts the leader waits for.
    pub fn list_hosts(&self) -> Result<Vec<HostView>, LeaderError> {
        if self.term.state().hosts.is_empty() {
            self.check_quorum()?;
        }
        Ok(self.hosts())
    }

    /// Fails if the pool has no such host, or if the leader cannot tell yet.
    pub(super) fn check_has_host(&self, id: &HostId) -> Result<(), LeaderError> {
        let quorum = self.check_quorum();
        if self.term.state().hosts.contains_key(id) {
            return Ok(());
        }
        quorum.and(Err(LeaderError::NotFound(format!("there is no host {id}; `trimtab hosts` lists them"))))
    }

    /// That of the steps on the disks, if the job `id` has lost its record.
    pub async fn fingerprint_of_lost_job(&self, id: &JobId) -> Option<blake3::Hash> {
        restore::fingerprint_of_lost_job(&self.term, id).await
    }

    /// Adds a job. Repeating the call changes nothing, except that it takes up a new size, priority or
    /// other setting that does not affect the result.
    pub async fn submit(&self, id: &JobId, user: &str, job: Job) -> Result<JobView, LeaderError> {
        let job = Arc::new(job);
        self.check_may_change(id)?;
        restore::check_replaces_nothing(&self.term, id, &job).await?;
        let initial_step = self.step_of_lost_fork(id, &job).await;
        let (copies, hosts) = (job.spec.save.copies, self.term.known_hosts());
        self.change(id, Subject::JobFile, |record| {
            let Some(record) = record else {
                if job.spec.fork.is_some() && initial_step.is_none() {
                    return Err(no_such_job(id));
                }
                self.check_no_import(id)?;
                let submitted_at = (self.term.config.platform.unix_time_s)();
                // Until a later manifest says so, only the lost submission knew whether a fork keeps its first step.
                let kept_step = (job.spec.fork.as_ref().map(|point| point.step))
                    .filter(|&step| initial_step.as_ref().is_some_and(|it| it.manifest.step == step));
                let submission = Submission::new(user, job, submitted_at);
                return Ok(Some(JobRecord::new(Submission { initial_step, kept_step, ..submission })));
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
            Ok((submission.job != job || submission.is_restated).then(|| record.with_job(job)))
        })
        .await?;
        self.job(id)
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
        self.set_desired_state_if(id, desired_state, |_| Ok(())).await
    }

    /// Deletes a job, unless it has not ended, or has saved another step than the one that is `archived`. Both are judged
    /// while its record is locked, since a job that has failed can be resumed at any moment.
    pub async fn delete_ended(
        &self,
        id: &JobId,
        deletion: DesiredState,
        archived: Option<u64>,
    ) -> Result<(), LeaderError> {
        self.set_desired_state_if(id, deletion, |record| match record.submission.desired_state {
            DesiredState::Run | DesiredState::Pause if !record.is_done() && !self.may_be_given_up(id) => {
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

    /// Starts or stops moving all work and copies off a host. `hosts` shows when it is drained.
    pub async fn drain(&self, id: &HostId, draining: bool) -> Result<(), LeaderError> {
        self.check_has_host(id)?;
        let now_ms = ((self.term.config.platform.unix_time_s)() * 1e3) as u64;
        let is_safe = self.change_membership(id, Event::Drain { host: id, draining, now_ms }).await?
            || self.check_quorum().is_err() && register::drains::write(&self.term, id).await;
        self.confirm().await?;
        is_safe.then_some(()).ok_or_else(too_few_disks)
    }

    /// Forgets a host that is gone for good, so that no new leader waits for it.
    pub async fn forget(&self, id: &HostId) -> Result<(), LeaderError> {
        if !self.term.state().forgotten.contains_key(id) {
            self.check_has_host(id)?;
        }
        // A host that has just been stopped may not have been missed yet.
        let gone = self.term.state().session(id).map(|session| session.gone.clone());
        if let Some(gone) = gone {
            let _ = tokio::time::timeout(DEPARTURE_WAIT, gone.cancelled()).await;
        }
        if self.term.state().session(id).is_some() {
            return Err(LeaderError::Conflict(format!(
                "host {id} is still running; drain it and stop it first"
            )));
        }
        // Without a quorum it is in the store alone. Losing it there only makes the pool wait for that host again.
        // This very change may give the term its quorum, just after the first attempt at a revision.
        let is_accepted = self.change_membership(id, Event::Forget(id)).await?
            || self.check_quorum().is_err()
            || register::publish_surely(&self.term).await?;
        self.confirm().await?;
        is_accepted.then_some(()).ok_or_else(too_few_disks)
    }

    /// This must work without a quorum too, when no revision can be written. Says whether one has the change.
    async fn change_membership(&self, id: &HostId, change: Event<'_>) -> Result<bool, LeaderError> {
        self.in_sequence(Subject::Host(id.clone()), || true, || drop(self.term.handle(change)))?;
        membership::store(&self.term, true).await?;
        Ok(register::publish_surely(&self.term).await?)
    }

    pub(super) fn check_may_change(&self, id: &JobId) -> Result<(), LeaderError> {
        if *id == register_id() {
            return Err(LeaderError::Conflict(format!("the id {id} is the pool's own; choose another")));
        }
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
        // outranks a later order. A deletion goes ahead, since it may be what makes room.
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
            // An order that changes nothing must still outrank any earlier one that turns up later. That may be on an absent
            // host's disk, or an earlier leader's swap that is still on its way to the store.
            let may_be_swapped = record.is_some_and(|record| record.term_id != self.term.id);
            let may_be_outranked =
                may_be_swapped || !is_waiting && self.term.state().register.may_lack_an_unconfirmed_order();
            let mut next = next.or_else(|| record.filter(|_| may_be_outranked)?.with_order_repeated())?;
            if (is_waiting || !is_writable) && next.submission.desired_state != DesiredState::Delete {
                refusal = Some(too_few_disks());
                return None;
            }
            match record {
                None => next.submission.sought_step = self.term.state().register.step_to_seek(id),
                Some(old)
                    if old.seeks_lost_steps()
                        && !next.seeks_lost_steps()
                        && next.submission.desired_state != DesiredState::Delete =>
                {
                    let why = restore::describe_search(&self.term.state());
                    refusal = Some(LeaderError::Unavailable(format!("job {id}: {why}")));
                    return None;
                }
                Some(_) => {}
            }
            // A job that is submitted again after it was lost must not give way to an order from before.
            let listed = self.term.state().register.listed_jobs().order(id).map_or(0, |order| order.0);
            (next.submission.version, next.submission.revision) =
                (next.submission.version.max(listed + 1), revision);
            Some(next)
        };
        records::update_on_request(&self.term, id, change).await?;
        if refusal.is_none() && self.term.state().jobs.contains_key(id) {
            self.term.announce();
            // This request may be the retry of one that was not confirmed.
            witness_again(&self.term, &self.term.present_hosts(), Some(id)).await?;
            self.term.handle(Event::Reschedule);
            self.term.repair.notify_one();
        }
        if self.term.state().jobs.get(id).is_some_and(|entry| !entry.live.is_witnessed()) {
            return Err(too_few_disks());
        }
        self.confirm().await?;
        refusal.map_or(Ok(()), Err)
    }
}

pub(super) fn too_few_disks() -> LeaderError {
    LeaderError::Unavailable(view::TOO_FEW_DISKS.into())
}
