//! Writing an index while another pool may be writing one for the same job.
//!
//! Invariants:
//! - An index is overwritten only by a writer that has judged it. The first index of a step is written on the condition that
//!   there is none.
//! - A writer posts a notice of its index before it judges the others. Before a client is told that a job is archived, its server
//!   waits for the notices of indices that would overwrite or hide its own, and looks at the newest. So one of the two always
//!   sees the other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use trimtab_checkpoint::files::FileId;
use trimtab_coordinator::{JobView, Leader, SavedStep, Submission};

use super::retire::fresh_notice;
use super::{Archive, ArchiveError, Files, keeps};

const CREATES: &str = "creates";
const OVERWRITES: &str = "overwrites";

/// What an index that has been written gives.
pub(super) struct Published {
    manifest: FileId,
    kept_steps: Vec<u64>,
}

impl Published {
    pub fn new(job: &JobView, saved: &SavedStep) -> Self {
        let manifest = saved.manifest_id().clone();
        let own = Some(manifest.step).filter(|&step| job.submission.keeps(step));
        Self { manifest, kept_steps: saved.manifest().kept.iter().map(|kept| kept.step).chain(own).collect() }
    }

    /// Whether the index that this `line` of a notice announces would take its place.
    fn would_give_way_to(&self, line: &str) -> bool {
        let Some((verb, name)) = line.split_once(' ') else { return false };
        FileId::parse(name).is_some_and(|theirs| {
            theirs.step > self.manifest.step
                || theirs.step == self.manifest.step && verb == OVERWRITES && theirs != self.manifest
        })
    }
}

impl Archive {
    /// Writes the index of `saved`, and returns what that has [replaced](Self::replaced_by).
    pub(super) async fn publish(
        &self,
        leader: &Leader,
        job: &JobView,
        saved: &SavedStep,
        named: &Files,
        lost: &BTreeSet<FileId>,
        leftovers_stay: Duration,
    ) -> Result<Vec<Path>, ArchiveError> {
        let (manifest, notice) = (saved.manifest_id(), fresh_notice(&job.id));
        let writing = async {
            let mut is_first = !self.steps(&job.id).await?.contains(&manifest.step);
            loop {
                let (verb, mode) =
                    if is_first { (CREATES, PutMode::Create) } else { (OVERWRITES, PutMode::Overwrite) };
                self.objects.put(&notice, format!("{verb} {manifest}\n").into()).await?;
                self.check_may_replace(leader, job, saved).await?;
                let replaced = self.replaced_by(saved, named, lost, leftovers_stay).await?;
                let submission = self.submission_to_archive(job, manifest).await?;
                match self.write_index(submission, manifest, lost, mode).await {
                    // Another writer came first, or the store has no conditional writes.
                    Err(_) if is_first => is_first = false,
                    outcome => return outcome.map(|()| replaced),
                }
            }
        };
        let outcome: Result<Vec<Path>, ArchiveError> = writing.await;
        let removal = self.remove(&notice).await;
        outcome.and_then(|replaced| removal.map(|()| replaced))
    }

    /// A restore may have guessed where the job's folders are in this pool. The archived paths stay until it has trained here.
    async fn submission_to_archive(
        &self,
        job: &JobView,
        manifest: &FileId,
    ) -> Result<Submission, ArchiveError> {
        let mut ours = job.submission.clone();
        if ours.initial_step.as_ref().is_none_or(|initial| initial.manifest != *manifest) {
            return Ok(ours);
        }
        let mut archived = match self.index(&job.id, manifest.step).await {
            Err(error) if error.is_missing_or_damaged() => return Ok(ours),
            index => index?.submission.job,
        };
        let paths = Arc::make_mut(&mut ours.job).spec.paths_mut();
        for ((_, path), (_, archived)) in paths.zip(Arc::make_mut(&mut archived).spec.paths_mut()) {
            path.clone_from(archived);
        }
        Ok(ours)
    }

    /// Whether the newest index gives all that `ours` gave, once every writer that may not have seen ours is done.
    pub(super) async fn still_gives(&self, ours: &Published) -> Result<bool, ArchiveError> {
        let id = &ours.manifest.job;
        self.await_notices(id, |line| ours.would_give_way_to(line)).await?;
        let Some(index) = self.newest_index(id).await? else { return Ok(false) };
        let name = index.manifest_id()?;
        if name == ours.manifest {
            return Ok(true);
        }
        Ok(self.manifest_if_intact(&name).await?.is_some_and(|theirs| {
            theirs.step >= ours.manifest.step
                && !index.has_gaps()
                && ours.kept_steps.iter().all(|&step| keeps(&theirs, step))
        }))
    }
}
