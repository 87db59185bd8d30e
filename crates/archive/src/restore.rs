//! Restores a job from the archive into a pool, under its old id or a new one.
//!
//! The job may be archived again meanwhile, which removes files of the step that is being read. This server waits with that,
//! and if another pool does it, the restore goes on with the newer step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{DesiredState, JobView, Leader, LeaderError, Submission};
use trimtab_job::Job;

use super::index::Index;
use super::{Archive, ArchiveError, FILES_AT_ONCE};

impl Archive {
    /// Adds the archived job to the pool as `id`. An unfinished job is added paused, because its data may be
    /// at another path in this pool. If the pool has the job already, this puts back the files that it has lost.
    /// `admit` may change the keys that do not change the result. If it `skips_damaged` files, those are lost to the job.
    pub async fn restore(
        &self,
        leader: &Leader,
        archived: &JobId,
        id: &JobId,
        skips_damaged: bool,
        admit: impl Fn(&mut Job),
    ) -> Result<JobView, ArchiveError> {
        let _reading = self.lock(archived).read_owned().await;
        let newest = || self.index_to_restore(archived, skips_damaged);
        let (mut index, mut archived_step) = newest()
            .await?
            .ok_or_else(|| LeaderError::NotFound(format!("the archive has no job with the id {archived}")))?;
        if !leader.is_unused(id) {
            // An earlier attempt may have succeeded.
            if let Some(job) = leader.job(id).ok().filter(|job| index.has_job_file_of(job)) {
                self.put_back(leader, archived, &job, &index, skips_damaged).await?;
                if job.saved_step >= index.manifest_id()?.step
                    && self.is_same_job(leader, &job, &index).await?
                    && self
                        .step_kept_only_here(&index, leader.open(id, None).await?.manifest())
                        .await?
                        .is_none()
                {
                    return Ok(leader.status(id)?);
                }
            }
            let taken =
                format!("the id {id} has been used in this pool; restore the job under another, with --id");
            return Err(LeaderError::Conflict(taken).into());
        }

        let _reservation = leader.reserve_id(id, &index.submission.job, index.manifest_id()?.step).await?;
        let _importing = leader.begin_import(id).await?;
        let imported = Mutex::default();
        loop {
            admit(Arc::make_mut(&mut index.submission.job));
            super::publish::check_is_readable(&index.submission)?;
            let copies = index.submission.job.spec.save.copies;
            let (imported, names, lost) = (&imported, BTreeMap::new(), Mutex::default());
            let importer =
                Importer { archive: self, leader, id, copies, skips_damaged, imported, names, lost };
            match importer.copy_job(&index).await {
                Ok((name, manifest, lost)) => {
                    // A file that has only been replaced by a newer step's is not given up.
                    // It never goes back, since the files that have been imported would prove a later step.
                    if skips_damaged
                        && let Some(newest) = newest().await?
                        && newest.0.manifest_id()? != index.manifest_id()?
                        && newest.0.manifest_id()?.step >= name.step
                    {
                        (index, archived_step) = newest;
                        continue;
                    }
                    let job =
                        leader.import(as_restored(index.submission), &name, &manifest, &lost, copies).await?;
                    for file in lost.iter().filter(|_| skips_damaged) {
                        tracing::warn!(job = %id, "restored without {file}");
                    }
                    if name.step < archived_step {
                        tracing::warn!(job = %id, "restored at step {}, since the manifest of step {archived_step} is damaged or gone", name.step);
                    }
                    return Ok(job);
                }
                Err(error @ ArchiveError::Store(object_store::Error::NotFound { .. })) => {
                    let name = index.manifest_id()?;
                    let is_another = |(newest, _): &(Index, u64)| {
                        newest.manifest_id().is_ok_and(|it| it != name && it.step >= name.step)
                    };
                    (index, archived_step) = newest().await?.filter(is_another).ok_or(error)?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// It comes with the step that was archived, which may be later than its own if the restore `skips_damaged` files.
    async fn index_to_restore(
        &self,
        id: &JobId,
        skips_damaged: bool,
    ) -> Result<Option<(Index, u64)>, ArchiveError> {
        if skips_damaged {
            return self.salvaged_index(id).await;
        }
        let Some(index) = self.newest_index(id).await.map_err(with_advice)? else { return Ok(None) };
        let step = index.manifest_id()?.step;
        Ok(Some((index, step)))
    }

    /// Fails unless `job` then has all its files. They are found by their content, since it may have another id here.
    async fn put_back(
        &self,
        leader: &Leader,
        archived: &JobId,
        job: &JobView,
        index: &Index,
        skips_damaged: bool,
    ) -> Result<(), ArchiveError> {
        let content = |file: &FileId| (*file.hash().as_bytes(), file.bytes);
        let by_content = BTreeMap::from_iter(
            self.readable_files(archived).await?.into_iter().map(|file| (content(&file), file)),
        );
        let mut tried = BTreeSet::new();
        // A manifest that is put back may name more files that are missing.
        let missing = loop {
            let missing = leader.missing_files(&job.id).await?;
            let mut has_progressed = false;
            for file in &missing.files {
                let Some(source) = by_content.get(&content(file)).filter(|_| tried.insert(file.clone()))
                else {
                    continue;
                };
                let bytes = match self.read(source).await {
                    Err(error) if error.is_missing_or_damaged() => continue,
                    read => read?.bytes().clone(),
                };
                leader.put_back(&File::checked(file, bytes).expect("it has that content")).await?;
                has_progressed = true;
            }
            if !has_progressed {
                break missing;
            }
        };
        // Renaming gives a manifest other content, so only one that was skipped still has the archive's hash.
        let newest = self.manifest_if_intact(&index.manifest_id()?).await?;
        let may_be_skipped = |file: &FileId| {
            file.kind != Kind::Manifest || newest.iter().flat_map(Manifest::earlier).any(|it| it == file)
        };
        // A job that was restored or forked with a gap has all that it was given. Its first step was whole, unless files were skipped.
        let was_never_there = |file: &&FileId| {
            let mut file = FileId::clone(file);
            file.job = archived.clone();
            let Some(first) = job.submission.initial_step.as_ref().map(|it| it.manifest.step) else {
                return false;
            };
            let is_of_the_past = file.step < first || matches!(file.kind, Kind::Records | Kind::Drops);
            file.step <= first
                && (skips_damaged && may_be_skipped(&file) || is_of_the_past && index.lacks(&file))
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
            index.manifest_id()?.step
        ))
        .into())
    }

    /// A manifest that names the files which the archive has of its step.
    async fn read_whole(&self, name: &FileId) -> Result<Manifest, ArchiveError> {
        Ok(Manifest::from_file(&self.read(name).await?)?.with_whole_forms(name, |_| true))
    }
}

/// For a restore that does not skip damaged files.
fn with_advice(error: ArchiveError) -> ArchiveError {
    match error {
        ArchiveError::Damaged(_) => {
            LeaderError::Conflict(format!("{error}; `trimtab restore --skip-damaged` brings back the rest"))
                .into()
        }
        other => other,
    }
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
        ..archived
    }
}

/// A file's name holds its job's id, so files and the manifests that list them are renamed on the way in.
struct Importer<'a> {
    archive: &'a Archive,
    leader: &'a Leader,
    id: &'a JobId,
    copies: usize,
    skips_damaged: bool,
    /// The files that need not be copied again, by their names in the archive.
    imported: &'a Mutex<BTreeSet<FileId>>,
    /// The new name of each manifest so far. Renaming changes a manifest's content, and so its hash.
    names: BTreeMap<FileId, FileId>,
    /// The files that the job will lack, under their new names.
    lost: Mutex<BTreeSet<FileId>>,
}

impl Importer<'_> {
    /// Returns the newest manifest, under its new name, and the files that the archive never had or that were skipped.
    async fn copy_job(mut self, index: &Index) -> Result<(FileId, Manifest, BTreeSet<FileId>), ArchiveError> {
        let name = index.manifest_id()?;
        let newest = self.archive.read_whole(&name).await;
        let newest = if self.skips_damaged { newest } else { newest.map_err(with_advice) }?;
        self.leader.check_can_import(self.id, self.bytes_of(&name, &newest).await?, self.copies).await?;
        // The kept steps come first. A newer index has them too, so a second attempt has little left to do.
        for earlier in newest.earlier().cloned().collect::<Vec<_>>() {
            if index.lacks(&earlier) {
                self.give_up(&earlier);
                continue;
            }
            let Some(file) = self.read(&earlier).await? else { continue };
            let manifest = Manifest::from_file(&file)?.with_whole_forms(&earlier, |_| true);
            self.copy_in(index, manifest.shard_files().collect()).await?;
            self.add_manifest(&earlier, manifest).await?;
        }
        self.copy_in(index, newest.files().collect()).await?;
        let (name, manifest) = self.add_manifest(&name, newest).await?;
        Ok((name, manifest, self.lost.into_inner()))
    }

    /// The size of what the archive has of the job. A file that cannot be read is dealt with when it is copied.
    async fn bytes_of(&self, name: &FileId, newest: &Manifest) -> Result<u64, ArchiveError> {
        let mut files = BTreeSet::from_iter(newest.files().chain(newest.earlier()).chain([name]).cloned());
        for earlier in Vec::from_iter(newest.earlier()) {
            if let Ok(manifest) = self.archive.read_whole(earlier).await {
                files.extend(manifest.shard_files().cloned());
            }
        }
        Ok(files.intersection(&self.archive.readable_files(&name.job).await?).map(|file| file.bytes).sum())
    }

    fn give_up(&self, file: &FileId) {
        let mut file = file.clone();
        file.job = self.id.clone();
        self.lost.lock().insert(file);
    }

    /// Gives `None` for a file that is skipped.
    async fn read(&self, file: &FileId) -> Result<Option<File>, ArchiveError> {
        if !self.skips_damaged {
            return self.archive.read(file).await.map(Some).map_err(with_advice);
        }
        let read = self.archive.read_unless_lost(file).await?;
        if read.is_none() {
            self.give_up(file);
        }
        Ok(read)
    }

    async fn copy_in(&self, index: &Index, files: Vec<&FileId>) -> Result<(), ArchiveError> {
        let (lost, mut files): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| index.lacks(file));
        lost.into_iter().for_each(|file| self.give_up(file));
        files.retain(|file| !self.imported.lock().contains(file));
        let copies: Vec<_> = files.into_iter().map(|file| self.copy_one(file)).collect();
        stream::iter(copies).buffer_unordered(FILES_AT_ONCE).try_collect().await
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
        let rename = |file: &mut FileId| match self.names.get(file) {
            Some(renamed) => file.clone_from(renamed),
            None => file.job = self.id.clone(),
        };
        manifest.shards.iter_mut().map(|shard| &mut shard.file).for_each(rename);
        manifest.history_files_mut().for_each(rename);
        manifest.previous.iter_mut().chain(&mut manifest.kept).for_each(rename);
        let file = manifest.to_file(self.id.clone(), old.generation);
        self.leader.import_file_if_room(&file, self.copies).await?;
        self.names.insert(old.clone(), file.id().clone());
        Ok((file.id().clone(), manifest))
    }
}

#[cfg(test)]
mod tests {
    use trimtab_job::{JobSpec, Upload};
    use trimtab_model::torch::Code;

    use super::*;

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
