//! Restores a job from the archive into a pool, under its old id or a new one.
//!
//! The job may be archived again meanwhile, which removes files of the step that is being read. This server waits with that,
//! and if another pool does it, the restore goes on with the newer step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{DesiredState, JobView, Leader, LeaderError, Submission};

use super::index::Index;
use super::{Archive, ArchiveError, FILES_AT_ONCE};

impl Archive {
    /// Adds the archived job to the pool as `id`. An unfinished job is added paused, because its data may be
    /// at another path in this pool.
    pub(crate) async fn restore(
        &self,
        leader: &Leader,
        archived: &JobId,
        id: &JobId,
    ) -> Result<JobView, ArchiveError> {
        let _reading = self.lock(archived).read_owned().await;
        let index = self.newest_index(archived).await?;
        let mut index = index
            .ok_or_else(|| LeaderError::NotFound(format!("the archive has no job with the id {archived}")))?;
        if !leader.is_unused(id) {
            // An earlier attempt may have succeeded.
            if let Ok(job) = leader.job(id)
                && job.saved_step >= index.manifest_id()?.step
                && self.is_same_job(leader, &job, &index).await?
            {
                return Ok(job);
            }
            let taken =
                format!("the id {id} has been used in this pool; restore the job under another, with --id");
            return Err(LeaderError::Conflict(taken).into());
        }

        let _importing = leader.begin_import(id).await?;
        let imported = Mutex::default();
        loop {
            let copies = index.submission.job.spec.save.copies;
            let importer =
                Importer { archive: self, leader, id, copies, imported: &imported, names: BTreeMap::new() };
            match importer.copy_job(&index).await {
                Ok((name, manifest)) => {
                    return Ok(leader.import(as_restored(index.submission), &name, &manifest).await?);
                }
                Err(error @ ArchiveError::Store(object_store::Error::NotFound { .. })) => {
                    let name = index.manifest_id()?;
                    let is_another = |newest: &Index| newest.manifest_id().is_ok_and(|it| it != name);
                    index = self.newest_index(archived).await?.filter(is_another).ok_or(error)?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// A manifest that names the files which the archive has of its step.
    async fn read_whole(&self, name: &FileId) -> Result<Manifest, ArchiveError> {
        Ok(Manifest::from_file(&self.read(name).await?)?.with_whole_forms(name, |_| true))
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
    /// The files that need not be copied again, by their names in the archive.
    imported: &'a Mutex<BTreeSet<FileId>>,
    /// The new name of each manifest so far. Renaming changes a manifest's content, and so its hash.
    names: BTreeMap<FileId, FileId>,
}

impl Importer<'_> {
    /// Returns the newest manifest, under its new name.
    async fn copy_job(mut self, index: &Index) -> Result<(FileId, Manifest), ArchiveError> {
        let name = index.manifest_id()?;
        let newest = self.archive.read_whole(&name).await?;
        // The kept steps come first. A newer index has them too, so a second attempt has little left to do.
        for earlier in newest.earlier().cloned().collect::<Vec<_>>() {
            let manifest = self.archive.read_whole(&earlier).await?;
            self.copy_in(manifest.shard_files().collect()).await?;
            self.add_manifest(&earlier, manifest).await?;
        }
        self.copy_in(newest.files().collect()).await?;
        self.add_manifest(&name, newest).await
    }

    async fn copy_in(&self, mut files: Vec<&FileId>) -> Result<(), ArchiveError> {
        files.retain(|file| !self.imported.lock().contains(file));
        let copies: Vec<_> = files.into_iter().map(|file| self.copy_one(file)).collect();
        stream::iter(copies).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    async fn copy_one(&self, old: &FileId) -> Result<(), ArchiveError> {
        let bytes = self.archive.read(old).await?.bytes().clone();
        let file = File::new(self.id.clone(), old.step, old.generation, old.kind, bytes)
            .after(old.previous_saved_step());
        self.leader.import_file(&file, self.copies).await?;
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
        self.leader.import_file(&file, self.copies).await?;
        self.names.insert(old.clone(), file.id().clone());
        Ok((file.id().clone(), manifest))
    }
}

#[cfg(test)]
mod tests {
    use trimtab_job::{Job, JobSpec, Upload};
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
