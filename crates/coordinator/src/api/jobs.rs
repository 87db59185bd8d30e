//! Looking up jobs, and whether what the leader knows of them may be shown. No I/O.

use trimtab_checkpoint::JobId;

use crate::api::leader::{Leader, no_such_job, too_few_disks};
use crate::api::losses::{self, FormerOwner};
use crate::api::view::{self, JobView};
use crate::error::LeaderError;
use crate::record::{DesiredState, JobRecord, Submission};
use crate::state::{Copies, JobEntry};

/// Whether the deletion of this job may be a mere attempt.
fn may_be_undone(deleted: &JobEntry) -> bool {
    deleted.live.is_unwitnessed || !deleted.live.is_current
}

impl Leader {
    fn shows(&self, view: &JobView) -> bool {
        self.shows_deleted_jobs || !view.submission.desired_state.is_deleted()
    }

    /// Every job that is not deleted, by id, current or not.
    pub fn jobs(&self) -> Vec<JobView> {
        self.jobs_where(|_| true)
    }

    /// Those of [`Leader::jobs`] that have this name.
    pub fn jobs_named(&self, name: &str) -> Vec<JobView> {
        self.jobs_where(|record| record.submission.job.spec.name == name)
    }

    /// Those of [`Leader::jobs`] that belong to a sweep.
    pub fn jobs_in_sweeps(&self) -> Vec<JobView> {
        self.jobs_where(|record| record.submission.job.spec.sweep.is_some())
    }

    /// How many jobs of this user have not ended, beside `except`.
    pub fn count_unfinished_jobs(&self, user: &str, except: &JobId) -> usize {
        let is_unfinished = |record: &JobRecord| {
            record.submission.user == user
                && matches!(record.submission.desired_state, DesiredState::Run | DesiredState::Pause)
                && !record.is_done()
        };
        self.term
            .state()
            .jobs
            .iter()
            .filter(|(id, it)| is_unfinished(it.shown_record()) && *id != except)
            .count()
    }

    fn jobs_where(&self, is_wanted: impl Fn(&JobRecord) -> bool) -> Vec<JobView> {
        let state = self.term.state();
        let (trainers, wanted) =
            (state.trainers(), state.jobs.iter().filter(|(_, it)| is_wanted(&it.record)));
        wanted.filter_map(|(id, _)| view::job(&state, id, &trainers)).filter(|it| self.shows(it)).collect()
    }

    /// The uid that a user's `id` stands for. If no job has had that id, it is the one that the first will get.
    pub fn uid_of(&self, id: &str) -> Result<JobId, LeaderError> {
        let uid = JobId::from_numbered(id).map_err(|error| LeaderError::NotFound(error.to_string()))?;
        if uid.first().as_str() == id {
            return self.term.state().holder_of_id(&uid);
        }
        if self.is_unused(&uid) && !self.term.state().is_spent(&uid) {
            self.check_no_job_is_hidden()?;
            return Err(no_such_job(&uid));
        }
        Ok(uid)
    }

    /// `uid` itself, unless the pool has lost that job. Then it is that of the job which takes its place.
    pub fn unspent_uid(&self, uid: &JobId) -> Result<JobId, LeaderError> {
        self.check_may_change(uid)?;
        Ok(self.term.state().unspent_uid(uid))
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
            if self.term.state().jobs.get(id).is_some_and(may_be_undone) {
                return Err(too_few_disks());
            }
            self.check_no_job_is_hidden().and(self.check_not_lost(id.as_str())).and(Err(unknown))
        })?;
        self.check_current(&view)?;
        Ok(view)
    }

    /// A job's copies as the repairer last counted them, less those on hosts that have left or restarted since.
    pub fn copies(&self, id: &JobId) -> Option<Copies> {
        let state = self.term.state();
        let (last, holder_sets) = state.jobs.get(id)?.live.copies.as_ref()?;
        let shortages = state.jobs[id].live.shortages.latest.clone().into();
        Some(Copies { shortages, ..Copies::count(&state, last.wanted, holder_sets, last.lost.clone()) })
    }

    /// Every job, or an error, because a list that left one out would suggest that it was lost. The caller
    /// must not show the step or the state of a job that is not current.
    pub fn queue(&self) -> Result<Vec<JobView>, LeaderError> {
        self.check_informed()?;
        let views = self.jobs();
        // A loss of the store may have been detected meanwhile.
        self.check_informed().map(|()| views)
    }

    /// The jobs whose deletion too few disks have so far, by the ids that users know. [`Leader::queue`] lacks them.
    pub fn unconfirmed_deletions(&self) -> Vec<(String, Submission)> {
        let state = self.term.state();
        let unconfirmed = state.jobs.iter().filter(|(_, it)| {
            may_be_undone(it) && it.record.submission.desired_state == DesiredState::Delete
        });
        unconfirmed.map(|(id, it)| (state.shown_id(id), it.record.submission.clone())).collect()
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
        Err(error(format!("job {}: {why}", view.shown_id)))
    }

    /// Whether the job has saved a later step than its record names, and that is lost. It can then neither go on nor be shown.
    pub(super) fn has_lost_its_step(&self, id: &JobId) -> bool {
        self.term.state().jobs.get(id).is_some_and(JobEntry::has_lost_its_step)
    }

    /// Fails while the job's record, or the lack of one, may be out of date.
    pub(super) fn check_known_current(&self, id: &JobId) -> Result<(), LeaderError> {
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

    /// Who owned the job with this id, if the pool has lost its record.
    pub fn owner_of_lost_job(&self, id: &JobId) -> Result<Option<FormerOwner>, LeaderError> {
        self.check_may_change(id)?;
        Ok(losses::owner_of_lost_job(&self.term.state(), id))
    }
}
