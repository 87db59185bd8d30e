//! Imports the job that a [plan](crate::plan) describes into a pool, under its old id or a new one.
//!
//! The job may be archived again and pruned meanwhile, which removes files of the step that is being read. The restore then goes
//! on with the newer step, under a [lease](crate::lease).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind, files_at_once};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{DesiredState, JobView, Leader, LeaderError, Submission};
use trimtab_job::Job;

use crate::index::{Index, check_is_readable};
use crate::lease::Lease;
use crate::lineage::{has_job_file, is_same_job};
use crate::plan::Plan;
use crate::renaming::Renaming;
use crate::{Archive, ArchiveError, Archiver, FILES_AT_ONCE};

pub(crate) type Admit<'a> = &'a (dyn Fn(&mut Job) + Sync);

/// What to restore.
#[derive(Clone)]
pub struct Restore {
    /// The job's id in the archive.
    pub archived: JobId,
    /// Its id in this pool.
    pub id: JobId,
    /// The step to restore it at, if not the newest.
    pub step: Option<u64>,
    /// The name of the index to begin from, if not the newest.
    pub index: Option<String>,
    /// Whether to leave out the files that are damaged or gone, which are then lost to the job.
    pub skips_damaged: bool,
    /// The job as the user gives it. It is used only if no index is intact.
    pub submission: Option<Submission>,
    /// What earlier versions would have made of the job file in `submission`.
    pub earlier_bindings: Vec<Arc<Job>>,
}

impl Archiver {
    /// Adds the archived job to the pool. An unfinished job is added paused, because its data may be at another path in this
    /// pool. If the pool has the job already, this puts back the files that it has lost.
    /// `admit` may change the keys that do not change the result.
    pub async fn restore(
        &self,
        leader: &Leader,
        asked: &Restore,
        admit: Admit<'_>,
    ) -> Result<JobView, ArchiveError> {
        let (archive, id, skips_damaged) = (&self.archive, &asked.id, asked.skips_damaged);
        if !leader.is_unused(id) {
            return self.restore_again(leader, asked, admit).boxed().await;
        }
        let mut plan = archive.plan(asked, skips_damaged).boxed().await?;
        plan.check_has_no_rival()?;
        let _reservation = leader.reserve_id(id, plan.manifest.step).await?;
        let _importing = leader.begin_import(id, plan.manifest.step).await?;
        let (imported, mut lease) = (&Mutex::default(), None);
        loop {
            let mut submission = self.first_submission(leader, &plan.index, plan.manifest.step, admit);
            submission.is_restored_from_newest = asked.step.is_none() && asked.index.is_none();
            check_is_readable(&submission)?;
            let (copies, renaming, lost) =
                (submission.job.spec.save.copies, Renaming::new(id, &submission), Mutex::default());
            let importer = Importer {
                archive,
                plan: &plan,
                leader,
                id,
                copies,
                skips_damaged,
                imported,
                renaming,
                lost,
            };
            let outcome = importer.copy_job().boxed().await;
            if !outcome.as_ref().is_ok_and(|(.., lost)| lost.is_empty())
                && let Some(next) = archive.plan_after_pruning(asked, &plan, &mut lease).boxed().await?
            {
                plan = next;
                leader.note_import(id, plan.manifest.step).await?;
                continue;
            }
            let (name, manifest, lost) = outcome?;
            let job = leader.import(submission, &name, &manifest, &lost, copies).boxed().await?;
            for file in lost.iter().filter(|_| skips_damaged) {
                tracing::warn!(job = %id, "restored without {file}");
            }
            for warning in plan.warnings {
                tracing::warn!(job = %id, "{warning}");
            }
            return Ok(job);
        }
    }

    /// What the job of `index` becomes in this pool, if it is restored at `step`.
    pub(crate) fn first_submission(
        &self,
        leader: &Leader,
        index: &Index,
        step: u64,
        admit: Admit,
    ) -> Submission {
        let mut submission = as_restored(index.submission.clone());
        submission.marks = submission.marks.up_to(step);
        // A pool keeps a record of each job that it has had.
        let is_unknown = leader.is_unused(&index.manifest.job);
        if index.pool.as_deref().map_or(is_unknown, |pool| pool != &*self.pool_id) {
            submission.marks.leave_pool(index.pool.as_deref(), step);
            submission.marks.enter_pool(&self.pool_id);
        }
        admit(Arc::make_mut(&mut submission.job));
        submission
    }

    /// For an id that is in use. An earlier attempt may have succeeded.
    async fn restore_again(
        &self,
        leader: &Leader,
        asked: &Restore,
        admit: Admit<'_>,
    ) -> Result<JobView, ArchiveError> {
        let (id, plan) = (&asked.id, self.archive.plan(asked, true).await?);
        let begins_as_asked = |job: &JobView| {
            asked.step.or(asked.index.as_ref().map(|_| plan.manifest.step)).is_none_or(|step| {
                step == job.saved_step
                    || job.submission.initial_step.as_ref().is_some_and(|it| it.manifest.step == step)
            })
        };
        let is_it = |job: &JobView| has_job_file(job, &plan.index.submission) && begins_as_asked(job);
        if let Some(job) = leader.job(id).ok().filter(is_it) {
            self.put_back(leader, &job, &plan, asked, admit).await?;
            if asked.index.is_none() && job.saved_step < plan.manifest.step && is_as_restored(&job, &plan) {
                return Ok(leader.status(id)?);
            }
            if job.saved_step >= plan.manifest.step
                && is_same_job(leader, &job, &plan.index.submission, &plan.manifest).await? != Some(false)
            {
                let saved = leader.open(id, None).await?;
                let ours = BTreeSet::from_iter(saved.manifest().kept.iter().map(|kept| kept.step));
                if plan.manifest.kept.iter().all(|kept| ours.contains(&kept.step)) {
                    return Ok(leader.status(id)?);
                }
            }
        }
        Err(ArchiveError::conflict(format!(
            "the id {id} has been used in this pool; restore the job under another, with --id"
        )))
    }

    /// Fails unless `job` then has all its files. They are found by their content, since it may have another id here.
    async fn put_back(
        &self,
        leader: &Leader,
        job: &JobView,
        plan: &Plan,
        asked: &Restore,
        admit: Admit<'_>,
    ) -> Result<(), ArchiveError> {
        let (skips_damaged, mut renamed) = (asked.skips_damaged, None);
        let content = |file: &FileId| (*file.hash().as_bytes(), file.bytes);
        let readable = plan.catalog.readable_files().into_iter().chain(plan.made.keys());
        let by_content = BTreeMap::from_iter(readable.map(|file| (content(file), file)));
        let mut tried = BTreeSet::new();
        // A manifest that is put back may name more files that are missing.
        let missing = loop {
            let missing = leader.missing_files(&job.id).await?;
            let mut has_progressed = false;
            for file in Vec::from_iter(missing.files.iter().chain(&missing.replaceable)) {
                if !tried.insert(file.clone()) {
                    continue;
                }
                let read = match by_content.get(&content(file)) {
                    Some(source) => plan.read(&self.archive, source, true).await?,
                    None if file.kind == Kind::Manifest => {
                        if renamed.is_none() {
                            renamed = Some(self.first_manifests(leader, job, asked, admit).boxed().await?);
                        }
                        renamed.iter().flatten().find(|it| it.id() == file).cloned()
                    }
                    None => None,
                };
                let Some(bytes) = read.map(|it| it.bytes().clone()) else { continue };
                leader.put_back(&File::checked(file, bytes).expect("it has that content")).await?;
                has_progressed = true;
            }
            if !has_progressed {
                break missing;
            }
        };
        // Renaming gives a manifest other content, so only one that was skipped still has the archive's hash.
        let may_be_skipped = |file: &FileId| {
            file.kind != Kind::Manifest || plan.manifest.earlier().any(|it| content(it) == content(file))
        };
        let lost = BTreeSet::from_iter(plan.index.lost.iter().map(|file| (file.step, content(file))));
        // A job that was restored or forked with a gap has all that it was given. Its first step was whole, unless files were skipped.
        let was_never_there = |file: &&FileId| {
            let Some(first) = job.submission.initial_step.as_ref().map(|it| it.manifest.step) else {
                return false;
            };
            let is_of_the_past = file.step < first || matches!(file.kind, Kind::Records | Kind::Drops);
            file.step <= first
                && (skips_damaged && may_be_skipped(file)
                    || is_of_the_past && lost.contains(&(file.step, content(file))))
        };
        let Some(file) = missing.files.iter().find(|file| !was_never_there(file)) else {
            for file in missing.files.iter().filter(|_| skips_damaged) {
                tracing::warn!(job = %job.id, "restored without {file}");
            }
            return Ok(());
        };
        let (holders, error): (_, fn(_) -> _) = match missing.are_lost {
            true => ("the pool", LeaderError::Conflict),
            false => ("any present host", LeaderError::Unavailable),
        };
        Err(error(format!(
            "job {} still lacks {} files, such as {file}, which neither {holders} nor the archive has; with --id, the \
             archived step {} is restored as another job",
            job.id,
            missing.files.len(),
            plan.manifest.step
        ))
        .into())
    }
}

impl Archive {
    /// Another plan, if an index that `plan` knew has been removed since.
    async fn plan_after_pruning(
        &self,
        asked: &Restore,
        plan: &Plan,
        lease: &mut Option<Lease>,
    ) -> Result<Option<Plan>, ArchiveError> {
        let indices = self.catalog(&asked.archived).await?.indices;
        if plan.catalog.indices.keys().all(|name| indices.contains_key(name)) {
            return Ok(None);
        }
        if lease.is_none() {
            *lease = Some(self.lease(&asked.archived).await);
        }
        let next = self.plan(asked, asked.skips_damaged).await?;
        next.check_has_no_rival()?;
        // It never goes back, since the files that have been imported would prove a later step.
        Ok(Some(next).filter(|next| next.manifest.step >= plan.manifest.step))
    }
}

/// Whether a restore of the newest step of the run in `plan` has added `job`, which has saved no step since.
fn is_as_restored(JobView { submission, saved_step, .. }: &JobView, plan: &Plan) -> bool {
    submission.is_restored_from_newest
        && submission.submitted_at == plan.index.submission.submitted_at
        && submission.initial_step.as_ref().is_some_and(|it| it.manifest.step == *saved_step)
}

/// The first submission of a restored job. Whoever can write to the archive can call any code trusted, and so can the
/// administrator of any other pool.
fn as_restored(mut archived: Submission) -> Submission {
    if let Some(upload) = &mut Arc::make_mut(&mut archived.job).upload {
        upload.is_trusted = false;
    }
    Submission {
        desired_state: DesiredState::Pause,
        version: 1,
        stop_marker: None,
        initial_step: None,
        verdict: None,
        ..archived
    }
}

/// A file's name holds its job's id, so files and the manifests that list them are renamed on the way in.
struct Importer<'a> {
    archive: &'a Archive,
    plan: &'a Plan,
    leader: &'a Leader,
    id: &'a JobId,
    copies: usize,
    skips_damaged: bool,
    /// The files that need not be copied again, by their names in the archive.
    imported: &'a Mutex<BTreeSet<FileId>>,
    renaming: Renaming<'a>,
    /// The files that the job will lack, under their new names.
    lost: Mutex<BTreeSet<FileId>>,
}

impl Importer<'_> {
    /// Returns the newest manifest, under its new name, and the files that the archive never had or that were skipped.
    async fn copy_job(mut self) -> Result<(FileId, Manifest, BTreeSet<FileId>), ArchiveError> {
        let Plan { index, manifest: newest, .. } = self.plan;
        self.leader.check_can_import(self.id, self.sizes().await?, self.copies).await?;
        // The kept steps come first. A newer index has them too, so a second attempt has little left to do.
        for earlier in Vec::from_iter(newest.earlier()) {
            let Some(file) = self.read(earlier).await? else { continue };
            let manifest = Manifest::from_file(&file)?.with_whole_forms(earlier, |_| true);
            self.copy_in(manifest.shard_files().collect()).await?;
            self.add_manifest(earlier, manifest).await?;
        }
        self.copy_in(newest.files().collect()).await?;
        let (name, manifest) = self.add_manifest(&index.manifest, newest.clone()).await?;
        Ok((name, manifest, self.lost.into_inner()))
    }

    /// Those of the files that the archive has of the job. A file that cannot be read is dealt with when it is copied.
    async fn sizes(&self) -> Result<Vec<u64>, ArchiveError> {
        let Plan { catalog, index, manifest: newest, made, .. } = self.plan;
        let mut files =
            BTreeSet::from_iter(newest.files().chain(newest.earlier()).chain([&index.manifest]).cloned());
        for earlier in Vec::from_iter(newest.earlier()) {
            if let Ok(Some(file)) = self.plan.read(self.archive, earlier, true).await {
                files.extend(
                    Manifest::from_file(&file)?.with_whole_forms(earlier, |_| true).shard_files().cloned(),
                );
            }
        }
        Ok(files
            .iter()
            .filter(|file| catalog.has(file) || made.contains_key(file))
            .map(|file| file.bytes)
            .collect())
    }

    /// Gives `None` for a file that the job will lack.
    async fn read(&self, file: &FileId) -> Result<Option<File>, ArchiveError> {
        let read = self.plan.read(self.archive, file, self.skips_damaged).await?;
        if read.is_none() {
            let mut file = file.clone();
            file.job = self.id.clone();
            self.lost.lock().insert(file);
        }
        Ok(read)
    }

    async fn copy_in(&self, mut files: Vec<&FileId>) -> Result<(), ArchiveError> {
        files.retain(|file| !self.imported.lock().contains(file));
        let at_once = files_at_once(FILES_AT_ONCE, files.iter().map(|file| file.bytes));
        let copies: Vec<_> = files.into_iter().map(|file| self.copy_one(file)).collect();
        stream::iter(copies).buffer_unordered(at_once).try_collect().await
    }

    async fn copy_one(&self, old: &FileId) -> Result<(), ArchiveError> {
        let Some(bytes) = self.read(old).await?.map(|file| file.bytes().clone()) else { return Ok(()) };
        let file = File::new(self.id.clone(), old.step, old.generation, old.kind, bytes)
            .after(old.previous_saved_step());
        self.leader.import_file_if_room(&file, self.copies).await?;
        self.imported.lock().insert(old.clone());
        Ok(())
    }

    async fn add_manifest(
        &mut self,
        old: &FileId,
        mut manifest: Manifest,
    ) -> Result<(FileId, Manifest), ArchiveError> {
        let file = self.renaming.apply_to(old, &mut manifest);
        self.leader.import_file_if_room(&file, self.copies).await?;
        Ok((file.id().clone(), manifest))
    }
}

#[cfg(test)]
mod tests {
    use trimtab_job::{JobSpec, Upload};
    use trimtab_model::torch::Code;

    use super::*;

    #[test]
    fn a_restored_job_has_no_verdict_of_its_sweep() {
        let spec = JobSpec::parse("steps = 1\ndata.path = 'data'", &[]).unwrap();
        let job = Job { spec, vocab: 256, data_digest: blake3::hash(b""), upload: None };
        let archived =
            Submission { verdict: Some("behind".into()), ..Submission::new("admin", job.into(), 0.0) };
        assert_eq!(as_restored(archived).verdict, None);
    }

    #[test]
    fn restored_code_is_not_trusted_whatever_the_archive_says() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("model.py"), "import os").unwrap();
        let upload = Some(Upload { code: Code::pack(folder.path()).unwrap(), is_trusted: true });
        let spec = JobSpec::parse("steps = 1\ndata.path = 'data'", &[]).unwrap();
        let job = Job { spec, vocab: 256, data_digest: blake3::hash(b""), upload };
        let restored = as_restored(Submission::new("admin", job.into(), 0.0));
        assert!(!restored.job.upload.as_ref().unwrap().is_trusted);
    }
}
