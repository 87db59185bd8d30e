//! Gives a job its record back, if all that is left of it are steps of format 3 or 4, which hold no job file.
//!
//! Invariant: the job file that is submitted again stands in for the lost submission only if it has the steps' fingerprint.

use std::sync::Arc;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::{adoptable, proven_step, saved_up_to};
use trimtab_job::Job;

use crate::api::leader::Leader;
use crate::api::sequencer::Subject;
use crate::error::LeaderError;
use crate::inventory::Inventory;
use crate::record::{DesiredState, Saved, Submission};
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::jobs::submissions::newest_manifest;

const PROBE_IS_LOST: &str = "its steps were saved without the probe that it began with, so further steps could have other bits \
                             than they would have had; `trimtab fork` goes on as a new job";

impl Leader {
    /// Whether the disks have steps under this id that are all that is left of a job.
    pub fn has_steps_without_a_job(&self, id: &JobId) -> bool {
        self.is_unused(id) && self.term.state().register.is_unclaimed(id)
    }

    /// That of the steps on the disks, if the job `id` has lost its record.
    pub async fn fingerprint_of_lost_job(&self, id: &JobId) -> Option<blake3::Hash> {
        self.has_steps_without_a_job(id).then_some(())?;
        Some(newest_manifest(id, &self.term.inventory(Some(id)).await).await?.1.fingerprint)
    }

    /// Succeeds only if there are no such steps. If they are those of `job`, this puts its submission beside them. Only the
    /// repairer may make a record of that, since a pass which is under way would take a new record for current.
    pub(in crate::api) async fn reclaim(
        &self,
        id: &JobId,
        user: &str,
        job: &Arc<Job>,
    ) -> Result<(), LeaderError> {
        if !self.has_steps_without_a_job(id) {
            return Ok(());
        }
        let inventory = self.term.inventory(Some(id)).await;
        let wait = |why: String| {
            Err(LeaderError::Unavailable(format!(
                "a job that had the id {id} was lost, and {why}, or choose another id"
            )))
        };
        let Some((_, newest)) = newest_manifest(id, &inventory).await else {
            return wait("no manifest of its steps can be read now; repair their disks".into());
        };
        if newest.fingerprint != job.fingerprint() {
            return Err(LeaderError::Conflict(format!(
                "the hosts' disks hold steps of another job that had the id {id}; submit under a new id"
            )));
        }
        if let Some(host) = self.term.state().hosts.keys().find(|host| !inventory.still_has(host)) {
            return wait(format!("host {host} may have its newest step; start that host, forget it"));
        }
        if let Some(why) = &inventory.unheard_disk {
            return wait(format!("no present host has a later step; {why}"));
        }
        let mut submission = Submission::new(user, job.clone(), (self.term.config.platform.unix_time_s)());
        if let Some(point) = &job.spec.fork {
            let Some(first) = step_of_lost_fork(id, job, point.step, &inventory).await else {
                return wait("none of its saved steps is left; bring back a disk that has one".into());
            };
            // Until a later manifest says so, only the lost submission knew whether a fork keeps its first step.
            submission.kept_step = Some(point.step).filter(|&step| step == first.manifest.step);
            submission.initial_step = Some(first);
        }
        let order = self.term.state().register.listed_jobs().order(id).cloned();
        let (version, desired_state) = order.unwrap_or((0, DesiredState::Run));
        if job.runs_code()
            && matches!(desired_state, DesiredState::Run | DesiredState::Pause | DesiredState::Fail(_))
        {
            (submission.version, submission.desired_state) =
                (version + 1, DesiredState::Fail(PROBE_IS_LOST.into()));
        }
        self.in_sequence(Subject::JobFile(id.clone()), || true, || ())?;
        self.import_file(&submission.to_file(id), 1).await?;
        self.term.repair.notify_one();
        Err(LeaderError::Unavailable(format!("job {id} is being rebuilt from its steps; ask again")))
    }
}

/// The step with which a fork begins again. Unlike any other job, it can never begin at step 0.
async fn step_of_lost_fork(id: &JobId, job: &Job, forked_at: u64, inventory: &Inventory) -> Option<Saved> {
    let proven = proven_step(inventory.files(id)).max(forked_at);
    // From a step that is proved, the record moves forward as any other does.
    for name in [saved_up_to(inventory.files(id), proven), adoptable(inventory.files(id), proven, 0)].concat()
    {
        if let Ok(manifest) = read_manifest(inventory, name).await
            && manifest.fingerprint == job.fingerprint()
        {
            return Some(Saved { manifest: name.clone(), digest: manifest.digest().to_string() });
        }
    }
    None
}
