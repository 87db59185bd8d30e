//! Background archiving, which runs after each kept step, when a job ends, and when a check finds damage.
//!
//! It also completes the deletion of a job that could not be read when it was deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;
use trimtab_coordinator::{DesiredState, JobState, JobView, Leader, Role};

use super::retire::LEFTOVERS_STAY;
use super::{Archive, ArchiveError, ReadRate, keeps};

const PASS_EVERY: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);
/// Checks are rare, because S3 charges for reads.
const CHECK_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
const CHECK_AGAIN_AFTER_FAILURE: Duration = Duration::from_secs(3600);

/// The damaged files of each job that has been checked but not updated since. An update is due even if the
/// set is empty, because only an update notices missing files.
type Findings = Mutex<BTreeMap<JobId, BTreeSet<FileId>>>;

impl Archive {
    /// Keeps the archive current and intact whenever this server leads. Training never waits for it.
    pub async fn keep_current(&self, role: watch::Receiver<Role>) {
        let findings = Findings::default();
        tokio::join!(
            self.keep_updating(&role, &findings),
            self.keep_checking(&role, &findings),
            self.keep_deleting(&role),
            self.keep_adding_spare_indices(&role)
        );
    }

    async fn keep_adding_spare_indices(&self, role: &watch::Receiver<Role>) {
        loop {
            while !matches!(*role.borrow(), Role::Leading(_)) {
                tokio::time::sleep(PASS_EVERY).await;
            }
            let outcome = self.add_spare_indices().await;
            let outcome = outcome.inspect_err(|error| tracing::warn!("archive not checked: {error}"));
            tokio::time::sleep(outcome.map_or(CHECK_AGAIN_AFTER_FAILURE, |()| CHECK_EVERY)).await;
        }
    }

    async fn keep_deleting(&self, role: &watch::Receiver<Role>) {
        let mut warned_at = BTreeMap::new();
        loop {
            tokio::time::sleep(PASS_EVERY).await;
            let Role::Leading(leader) = role.borrow().clone() else { continue };
            let leader = leader.with_deleted_jobs();
            for JobView { id, saved_step, .. } in
                leader.jobs().into_iter().filter(|job| job.submission.desired_state.is_deleted())
            {
                if warned_at.get(&id).is_some_and(|at: &Instant| at.elapsed() < PAUSE_AFTER_FAILURE) {
                    continue;
                }
                if let Err(error) = self.finish_deletion(&leader, &id).await {
                    tracing::warn!(
                        job = %id,
                        "deleted, but its files stay until it is archived: {error}. `trimtab export` and `trimtab fork` take \
                         `id:{id} --step {saved_step}`, or a kept step, and `trimtab delete id:{id} --force` gives the files up"
                    );
                    warned_at.insert(id, Instant::now());
                }
            }
        }
    }

    async fn finish_deletion(&self, leader: &Leader, id: &JobId) -> Result<(), ArchiveError> {
        // The archive is read back only once the job can be read, because S3 charges for that.
        let saved = leader.open(id, None).await?;
        saved.check_readable().await?;
        drop(saved);
        self.store_to_delete(leader, id).await?;
        Ok(leader.set_desired_state(id, DesiredState::Delete).await?)
    }

    async fn keep_updating(&self, role: &watch::Receiver<Role>, findings: &Findings) {
        let (mut archived_steps, mut failed_at) = (BTreeMap::new(), BTreeMap::<_, Instant>::new());
        loop {
            failed_at.retain(|_, at| at.elapsed() < PAUSE_AFTER_FAILURE);
            let role = role.borrow().clone();
            if let Role::Leading(leader) = role {
                for job in leader.jobs() {
                    if failed_at.contains_key(&job.id) {
                        continue;
                    }
                    // Other jobs do not wait for a request that is using this one's archive.
                    let Ok(_writing) = self.lock(&job.id).try_write_owned() else { continue };
                    let archived = archived_steps.entry(job.id.clone()).or_insert(0);
                    let damaged = findings.lock().remove(&job.id);
                    if let Err(error) = self.catch_up(&leader, &job, archived, damaged.as_ref()).await {
                        tracing::warn!(job = %job.id, "not archived: {error}");
                        failed_at.insert(job.id.clone(), Instant::now());
                        findings.lock().extend(damaged.map(|damaged| (job.id, damaged)));
                    }
                }
            }
            tokio::time::sleep(PASS_EVERY).await;
        }
    }

    async fn catch_up(
        &self,
        leader: &Leader,
        job: &JobView,
        archived: &mut u64,
        damaged: Option<&BTreeSet<FileId>>,
    ) -> Result<(), ArchiveError> {
        let due = due_step(job);
        if *archived < due {
            // Another server may have archived it.
            if self.newest_step(leader, job).await? >= due && self.gives_steps_up_to(leader, job, due).await?
            {
                *archived = due;
            }
        }
        // A disk may return with what was left out. A running job's next kept step brings another attempt anyway.
        let retries_a_gap = job.state != JobState::Running
            && self.gaps.lock().get(&job.id).is_some_and(|at| at.elapsed() >= PAUSE_AFTER_FAILURE);
        if *archived < due || damaged.is_some() || retries_a_gap {
            match self.update(leader, &job.id, damaged.unwrap_or(&BTreeSet::new()), LEFTOVERS_STAY).await {
                // Trying again is of no use until the job has caught up, and then a step is due anyway.
                Err(ahead @ ArchiveError::Ahead { .. }) => {
                    *archived = due;
                    self.gaps.lock().remove(&job.id);
                    tracing::warn!(job = %job.id, "not archived: {ahead}")
                }
                outcome => {
                    *archived = outcome?.step;
                    tracing::info!(job = %job.id, "archived step {archived}");
                }
            }
        }
        Ok(())
    }

    /// Whether the newest index gives step `due` and the steps that `job` keeps before it. Another pool may keep fewer.
    async fn gives_steps_up_to(
        &self,
        leader: &Leader,
        job: &JobView,
        due: u64,
    ) -> Result<bool, ArchiveError> {
        let Some(index) = self.newest_index(&job.id).await? else { return Ok(false) };
        if index.has_gaps() {
            return Ok(false);
        }
        let Some(theirs) = self.manifest_if_intact(&index.manifest_id()?).await? else { return Ok(false) };
        let saved = leader.open(&job.id, None).await?;
        let kept = saved.manifest().kept.iter().map(|kept| kept.step).filter(|&step| step < due);
        Ok(kept.chain([due]).all(|step| keeps(&theirs, step)))
    }

    async fn keep_checking(&self, role: &watch::Receiver<Role>, findings: &Findings) {
        let mut due_at: BTreeMap<JobId, Instant> = BTreeMap::new();
        let mut term: Option<Leader> = None;
        loop {
            let jobs = match &*role.borrow() {
                Role::Leading(leader) => {
                    if !term.replace(leader.clone()).is_some_and(|last| last.is_same_term(leader)) {
                        due_at.clear();
                    }
                    leader.jobs()
                }
                _ => {
                    term = None;
                    Vec::new()
                }
            };
            let is_due = |job: &JobView| due_at.get(&job.id).is_none_or(|due| *due <= Instant::now());
            let Some(job) = jobs.into_iter().find(|job| job.saved_step > 0 && is_due(job)) else {
                tokio::time::sleep(PASS_EVERY).await;
                continue;
            };
            let outcome = self.check(&job, findings).await;
            let outcome =
                outcome.inspect_err(|error| tracing::warn!(job = %job.id, "archive not checked: {error}"));
            due_at
                .insert(job.id, Instant::now() + outcome.map_or(CHECK_AGAIN_AFTER_FAILURE, |()| CHECK_EVERY));
        }
    }

    async fn check(&self, job: &JobView, findings: &Findings) -> Result<(), ArchiveError> {
        let id = &job.id;
        // The job's whole folder may be gone.
        if due_step(job) > 0 || !self.steps(id).await?.is_empty() || !self.files(id).await?.is_empty() {
            let damaged = self.damaged_files(id, ReadRate::Limited).await?;
            findings.lock().insert(id.clone(), damaged);
        }
        Ok(())
    }
}

/// The step that the archive should have at least, or 0 if it need have none yet.
fn due_step(job: &JobView) -> u64 {
    if job.state.has_ended() { job.saved_step } else { job.submission.last_kept(job.saved_step).unwrap_or(0) }
}
