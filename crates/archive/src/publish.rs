//! Writing an index while another pool may be writing one for the same job.
//!
//! Invariants:
//! - A writer posts a notice of its index before it judges the others. Before an update counts as done, its writer waits for the
//!   notices of indices that would overwrite or hide its own, and looks at the newest. So one of the two always sees the other.
//! - An index comes to its place only by a rename of its draft, which is written before the notice and removed before it. So a
//!   writer whose notice is gone can no longer write its index, however long it was stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;
use trimtab_coordinator::{JobView, Leader, LeaderError, SavedStep, Submission};

use super::index::Index;
use super::retire::fresh_notice;
use super::{Archive, ArchiveError, Files, another_writer, index_path, keeps, spare_index_path};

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
        announced_manifest(line)
            .is_some_and(|theirs| theirs.step >= self.manifest.step && theirs != self.manifest)
    }
}

/// The manifest of the index that this `line` of a notice announces, if it is no removal.
pub(super) fn announced_manifest(line: &str) -> Option<FileId> {
    FileId::parse(line.split_once(' ')?.1)
}

/// A job is validated whenever it is decoded, so an invalid one must not be stored anywhere.
pub(super) fn check_is_readable(submission: &Submission) -> Result<(), LeaderError> {
    let refusal = |error| LeaderError::Conflict(format!("the job could not be read again: {error}"));
    submission.job.spec.validate().map_err(refusal)
}

fn draft_of(id: &JobId, notice: &Path) -> Path {
    Path::from(format!("{id}/drafts/{}", notice.filename().unwrap_or_default()))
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
        let manifest = saved.manifest_id();
        let index = Index::new(self.submission_to_archive(job, manifest).await?, manifest, lost);
        let judge = async {
            self.check_may_replace(leader, job, saved).await?;
            self.check_hides_no_whole_step(&index, saved).await?;
            self.replaced_by(saved, named, lost, leftovers_stay).await
        };
        self.write_index(&index, judge).await
    }

    /// Fails if `ours` lacks part of a step that the newest index keeps in other files, which another pool has written.
    async fn check_hides_no_whole_step(&self, ours: &Index, saved: &SavedStep) -> Result<(), ArchiveError> {
        let id = &saved.manifest_id().job;
        let mut broken = BTreeSet::from_iter(ours.lost_state().map(|file| file.step));
        if broken.is_empty() {
            return Ok(());
        }
        let Some(index) = self.newest_index(id).await? else { return Ok(()) };
        for file in index.lost_state() {
            broken.remove(&file.step);
        }
        let name = index.manifest_id()?;
        let mut kept = self.manifest_if_intact(&name).await?.map(|it| it.kept).unwrap_or_default();
        kept.extend(index.submission.keeps(name.step).then_some(name));
        kept.retain(|theirs| {
            broken.contains(&theirs.step) && saved.manifest().earlier().all(|it| it != theirs)
        });
        let Some(FileId { step, .. }) = kept.first() else { return Ok(()) };
        Err(LeaderError::Conflict(format!(
            "the archive keeps step {step} of job {id}, from another pool, and this one has lost it; nothing was changed \
             there. To archive this one, move the folder {id} out of the archive"
        ))
        .into())
    }

    /// Writes `index` if `judge` succeeds, which runs once other writers can see the notice.
    pub(super) async fn write_index<T>(
        &self,
        index: &Index,
        judge: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        check_is_readable(&index.submission)?;
        let manifest = index.manifest_id()?;
        let (id, notice) = (&manifest.job, fresh_notice(&manifest.job));
        let writing = async {
            let draft = draft_of(id, &notice);
            self.objects.put(&draft, index.encode().into()).await?;
            self.objects.put(&notice, format!("{OVERWRITES} {manifest}\n").into()).await?;
            let verdict = judge.await?;
            match self.objects.rename(&draft, &index_path(id, manifest.step)).await {
                Err(object_store::Error::NotFound { .. }) => return Err(another_writer(id)),
                renamed => renamed?,
            }
            self.objects.put(&spare_index_path(id), index.encode().into()).await?;
            Ok(verdict)
        };
        let outcome = writing.await;
        let withdrawal = self.withdraw_index(id, &notice).await;
        outcome.and_then(|verdict| withdrawal.map(|()| verdict))
    }

    /// Afterwards the index that `notice` announced has been written, or never will be.
    pub(super) async fn withdraw_index(&self, id: &JobId, notice: &Path) -> Result<(), ArchiveError> {
        self.remove(&draft_of(id, notice)).await?;
        self.remove(notice).await
    }

    /// A restore may have fitted the job's paths, hosts and copies to this pool. The archived ones stay until it has trained here.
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
        let spec = &mut Arc::make_mut(&mut ours.job).spec;
        if spec.save.copies != archived.spec.save.copies {
            // Whether a number of copies is valid depends on the hosts.
            (spec.hosts, spec.save.copies) = (archived.spec.hosts, archived.spec.save.copies);
        }
        for ((_, path), (_, archived)) in spec.paths_mut().zip(Arc::make_mut(&mut archived).spec.paths_mut())
        {
            path.clone_from(archived);
        }
        Ok(ours)
    }

    /// Whether the newest index gives all that `ours` gave, once every writer that may not have seen ours is done.
    pub(super) async fn still_gives(&self, ours: &Published) -> Result<bool, ArchiveError> {
        let id = &ours.manifest.job;
        let path = index_path(id, ours.manifest.step);
        let pending =
            self.await_notices(id, |line| ours.would_give_way_to(line) || line == path.as_ref()).await?;
        let Some(index) = self.newest_index(id).await? else { return Ok(false) };
        let name = index.manifest_id()?;
        if let Some((notice, _)) = pending.first().filter(|_| name.step == ours.manifest.step) {
            return Err(LeaderError::Conflict(format!(
                "a server has begun to remove {path} from the archive, and has not finished. Once that server is known \
                 to have ended, remove {notice} there"
            ))
            .into());
        }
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
