//! Background archiving, which runs after a job's first save, [every few hours](crate::newest), after each kept step, when
//! a job ends or is marked, and when a check finds damage.
//!
//! It also completes the deletion of a job that could not be read when it was deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;
use trimtab_coordinator::{DesiredState, JobState, JobView, Leader, Role};

use crate::check::ReadRate;
use crate::newest::{is_copy_due, trained_for};
use crate::update::Written;
use crate::{ArchiveError, Archiver, Turn, findings};

const PASS_EVERY: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);
/// Checks are rare, because S3 charges for reads.
const CHECK_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);
const CHECK_AGAIN_AFTER_FAILURE: Duration = Duration::from_secs(3600);

/// The damaged files of each job that has been checked but not updated since. An update is due even if the
/// set is empty, because only an update notices missing files.
type Findings = Mutex<BTreeMap<JobId, BTreeSet<FileId>>>;

/// How far background updates have brought a job.
#[derive(Default)]
struct Progress {
    /// The [`due_step`] up to which none is needed.
    archived: u64,
    /// The step that another pool has archived, before which this one is refused.
    refused_before: u64,
    /// When the job was first seen with a step that it has trained itself.
    trained_at: Option<Instant>,
}

impl Archiver {
    /// Keeps the archive current and intact whenever this server leads. Training never waits for it.
    pub async fn keep_current(&self, role: watch::Receiver<Role>) {
        let findings = Findings::default();
        tokio::join!(
            self.keep_looking_up(&role),
            self.keep_updating(&role, &findings),
            self.keep_checking(&role, &findings),
            self.keep_deleting(&role),
            self.keep_publishing(&role)
        );
    }

    /// This has its own loop, so that no long copy keeps a status from showing the archived step.
    async fn keep_looking_up(&self, role: &watch::Receiver<Role>) {
        let mut failed_at = BTreeMap::<_, Instant>::new();
        loop {
            let _ = tokio::time::timeout(PASS_EVERY, self.newest.wanted.notified()).await;
            let Role::Leading(leader) = role.borrow().clone() else {
                self.newest.forget();
                continue;
            };
            failed_at.retain(|_, at| at.elapsed() < PAUSE_AFTER_FAILURE);
            for job in leader.jobs().into_iter().filter(|job| job.is_current && job.saved_step > 0) {
                // An update says what is wrong with the archive.
                if self.newest.get(&leader, &job.id).is_none()
                    && !failed_at.contains_key(&job.id)
                    && self.look_up(&leader, &job).await.is_err()
                {
                    failed_at.insert(job.id, Instant::now());
                }
            }
        }
    }

    /// The pool may have no job left whose update would do so.
    async fn keep_publishing(&self, role: &watch::Receiver<Role>) {
        let mut published = findings::Findings::default();
        loop {
            tokio::time::sleep(PASS_EVERY).await;
            let Role::Leading(leader) = role.borrow().clone() else { continue };
            let faulty_hosts = findings::Findings::of(&leader);
            if faulty_hosts == published {
                continue;
            }
            match self.publish_findings(&faulty_hosts).await {
                Ok(()) => published = faulty_hosts,
                Err(error) => {
                    tracing::warn!("the archive does not know yet which hosts were faulty: {error}");
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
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
        let _turn = self.turn(id).await;
        Ok(leader.set_desired_state(id, DesiredState::Delete).await?)
    }

    async fn keep_updating(&self, role: &watch::Receiver<Role>, findings: &Findings) {
        let (mut progresses, mut failed_at) = (BTreeMap::new(), BTreeMap::<_, Instant>::new());
        let mut term_began_at = SystemTime::now();
        loop {
            failed_at.retain(|_, at| at.elapsed() < PAUSE_AFTER_FAILURE);
            let role = role.borrow().clone();
            if let Role::Leading(leader) = role {
                // One long copy holds up the others, so the job that would lose the most goes first.
                let mut jobs = leader.jobs();
                jobs.sort_by_cached_key(|job| self.newest_step(&leader, &job.id).map(|it| it.archived_at));
                for job in jobs {
                    if failed_at.contains_key(&job.id) {
                        continue;
                    }
                    // Other jobs do not wait for a request that is using this one's archive.
                    let Some(turn) = self.turns.take_if_free(&job.id) else { continue };
                    let progress = progresses.entry(job.id.clone()).or_default();
                    let damaged = findings.lock().remove(&job.id);
                    if let Err(error) =
                        self.catch_up(&leader, term_began_at, &job, progress, damaged.as_ref(), turn).await
                    {
                        tracing::warn!(job = %job.id, "not archived: {error}");
                        self.failures.lock().insert(job.id.clone(), error.to_string());
                        failed_at.insert(job.id.clone(), Instant::now());
                        findings.lock().extend(damaged.map(|damaged| (job.id, damaged)));
                    } else if damaged.is_some() {
                        log_check(&job.id);
                    }
                }
            } else {
                term_began_at = SystemTime::now();
            }
            tokio::time::sleep(PASS_EVERY).await;
        }
    }

    async fn catch_up(
        &self,
        leader: &Leader,
        term_began_at: SystemTime,
        job: &JobView,
        Progress { archived, refused_before, trained_at }: &mut Progress,
        damaged: Option<&BTreeSet<FileId>>,
        turn: Turn,
    ) -> Result<(), ArchiveError> {
        let due = due_step(job);
        // A disk may return with what was left out. A running job's next kept step brings another attempt anyway.
        let retries_a_gap = job.state != JobState::Running
            && self.gaps.lock().get(&job.id).is_some_and(|at| at.elapsed() >= PAUSE_AFTER_FAILURE);
        let written = self.written.lock().get(&job.id).filter(|_| job.is_current).cloned();
        let is_outdated = match written {
            None => false,
            Some(Written { step, version, marks }) => {
                let rests = job.state.has_ended() || job.state == JobState::Paused;
                rests && step == job.saved_step && version < job.submission.version
                    || marks != leader.marks(&job.id).await?
            }
        };
        // The step with which a fork or a restored job has begun is another job's.
        let first_step = job.submission.initial_step.as_ref().map_or(0, |initial| initial.manifest.step) + 1;
        let is_time = job.is_current && job.saved_step >= first_step.max(*refused_before) && {
            let (seen_for, now) = (trained_at.get_or_insert_with(Instant::now).elapsed(), SystemTime::now());
            let submitted_at = Duration::try_from_secs_f64(job.submission.submitted_at).ok();
            let submitted_at = submitted_at.and_then(|it| SystemTime::UNIX_EPOCH.checked_add(it));
            let trained_for = trained_for(seen_for, submitted_at.unwrap_or(now), term_began_at, now);
            is_copy_due(job.saved_step, trained_for, self.newest_step(leader, &job.id), now)
        };
        if *archived < due || is_time || damaged.is_some() || retries_a_gap || is_outdated {
            match self.update(leader, &job.id, damaged.unwrap_or(&BTreeSet::new()), turn).await {
                // Trying again is of no use until the job has caught up, and then a step is due anyway.
                Err(ahead @ ArchiveError::Ahead { archived: step, .. }) => {
                    (*archived, *refused_before) = (due, step.max(job.saved_step + 1));
                    self.failures.lock().insert(job.id.clone(), ahead.to_string());
                    self.gaps.lock().remove(&job.id);
                    self.written.lock().remove(&job.id);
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
            let next = jobs.into_iter().find(|job| job.saved_step > 0 && is_due(job));
            let Some((job, leader)) = next.zip(term.as_ref()) else {
                tokio::time::sleep(PASS_EVERY).await;
                continue;
            };
            let outcome = self.check(leader, &job, findings).await;
            let outcome =
                outcome.inspect_err(|error| tracing::warn!(job = %job.id, "archive not checked: {error}"));
            due_at
                .insert(job.id, Instant::now() + outcome.map_or(CHECK_AGAIN_AFTER_FAILURE, |()| CHECK_EVERY));
        }
    }

    async fn check(&self, leader: &Leader, job: &JobView, findings: &Findings) -> Result<(), ArchiveError> {
        let (id, present) = (&job.id, self.archive.catalog(&job.id).await?.files);
        // The job's whole folder may be gone.
        if due_step(job) > 0 || !present.is_empty() {
            // The update that follows says why a job cannot be read, and is tried again sooner.
            let files =
                self.replaceable_files(leader, id).await.unwrap_or_else(|_| present.into_keys().collect());
            let damaged = self.archive.damaged_files(files, ReadRate::Limited).await?;
            findings.lock().insert(id.clone(), damaged);
        } else {
            log_check(id);
        }
        Ok(())
    }
}

/// A check has ended only with the update that follows it.
fn log_check(id: &JobId) {
    tracing::info!(job = %id, "checked the archive");
}

/// The step that the archive should have at least, or 0 if it need have none yet.
fn due_step(job: &JobView) -> u64 {
    if job.state.has_ended() { job.saved_step } else { job.submission.last_kept(job.saved_step).unwrap_or(0) }
}
