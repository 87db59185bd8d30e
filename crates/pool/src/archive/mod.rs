//! Copies of jobs outside the pool, in a folder or an S3-compatible store.
//!
//! ```text
//! JOB/files/NAME    shards, manifests and history, under the names that they have on the hosts
//! JOB/STEP.json     an index: the job's submission, and the manifest of that step
//! ```
//!
//! Invariants:
//! - An index is written after every file that it leads to, so the newest index can always be restored.
//! - Steps are stored whole. A manifest may name a gradient log, but the archive has the whole forms in its place.
//! - Only what a newer index has left behind is removed, so a slow writer cannot harm a faster one.
//! - Nothing read back is believed unless it matches the hash in its name, or an index its checksum.
//! - What one job has archived is never replaced by another that has the same id.

mod check;
mod index;
mod restore;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Source};
use trimtab_checkpoint::saved::{Manifest, ManifestError};
use trimtab_coordinator::{JobView, Leader, LeaderError, SavedStep};

use self::check::ReadRate;
use self::index::Index;
use crate::api::Archived;

const FILES_AT_ONCE: usize = 4;

/// Why a job could not be archived or restored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ArchiveError {
    #[error("the archive cannot be used: {0}")]
    Store(#[from] object_store::Error),
    #[error("the archive's copy of {0} is damaged")]
    Damaged(String),
    #[error(transparent)]
    Format(#[from] ManifestError),
    #[error(transparent)]
    Pool(#[from] LeaderError),
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Archive(Arc<dyn ObjectStore>);

impl Archive {
    /// Opens `s3://BUCKET/PREFIX`, with the usual `AWS_*` variables, or a folder.
    pub(crate) fn open(place: &str) -> Result<Self, Box<dyn std::error::Error>> {
        if let Some(rest) = place.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build()?;
            return Ok(Self(Arc::new(PrefixStore::new(bucket, Path::parse(prefix)?))));
        }
        if place.contains("://") {
            return Err("give a folder, or s3://BUCKET/PREFIX".into());
        }
        std::fs::create_dir_all(place)?;
        Ok(Self(Arc::new(LocalFileSystem::new_with_prefix(place)?.with_fsync(true))))
    }

    /// Brings the archive up to the job's newest saved step, with its kept steps and all its history.
    /// Reads back what is there already, and replaces what is damaged.
    pub(crate) async fn store(&self, leader: &Leader, id: &JobId) -> Result<Archived, ArchiveError> {
        self.update(leader, id, &self.damaged_files(id, ReadRate::Unlimited).await?).await
    }

    /// Copies the files that the archive lacks, and those in `damaged`. It does not check the others.
    async fn update(
        &self,
        leader: &Leader,
        id: &JobId,
        damaged: &BTreeSet<FileId>,
    ) -> Result<Archived, ArchiveError> {
        let (job, saved) = (leader.job(id)?, leader.open(id, None).await?);
        self.newest_step(leader, &job).await?;
        let (named, present) = (files_of(&saved).await?, self.files(id).await?);
        let missing: Vec<FileId> =
            named.keys().filter(|file| !present.contains(file) || damaged.contains(file)).cloned().collect();
        let (step, copied_bytes) = (saved.manifest().step, missing.iter().map(|file| file.bytes).sum());
        let copies: Vec<_> = missing.iter().map(|file| self.copy_out(&saved, file, &named[file])).collect();
        stream::iter(copies).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;

        self.write_index(job.submission, saved.manifest_id()).await?;

        let old_indices =
            self.steps(id).await?.into_iter().filter(|&old| old < step).map(|old| index_path(id, old));
        let old_files =
            present.iter().filter(|file| file.step < step && !named.contains_key(file)).map(file_path);
        for path in old_indices.chain(old_files).collect::<Vec<_>>() {
            match self.0.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => {}
                outcome => outcome?,
            }
        }
        Ok(Archived { id: id.to_string(), step, files: named.len(), copied_bytes })
    }

    async fn copy_out(
        &self,
        saved: &SavedStep,
        file: &FileId,
        to_replay: &Option<Source>,
    ) -> Result<(), ArchiveError> {
        let bytes = match to_replay {
            Some(source) => saved.read(source, file.step).await?,
            None => saved.file(file).await?.bytes().clone(),
        };
        self.0.put(&file_path(file), bytes.into()).await?;
        Ok(())
    }

    async fn read(&self, id: &FileId) -> Result<File, ArchiveError> {
        let object = self.0.get(&file_path(id)).await?;
        let damaged = || ArchiveError::Damaged(id.to_string());
        if object.meta.size != id.bytes {
            return Err(damaged());
        }
        File::checked(id, object.bytes().await?).ok_or_else(damaged)
    }

    async fn files(&self, id: &JobId) -> Result<BTreeSet<FileId>, ArchiveError> {
        let listed: Vec<_> = self.0.list(Some(&Path::from(format!("{id}/files")))).try_collect().await?;
        let whole = |object: &object_store::ObjectMeta| {
            FileId::parse(object.location.filename()?)
                .filter(|file| file.bytes == object.size && file.job == *id)
        };
        Ok(listed.iter().filter_map(whole).collect())
    }

    /// The steps that have an index.
    async fn steps(&self, id: &JobId) -> Result<BTreeSet<u64>, ArchiveError> {
        let listed = self.0.list_with_delimiter(Some(&Path::from(id.as_str()))).await?.objects;
        Ok(listed
            .iter()
            .filter_map(|object| object.location.filename()?.strip_suffix(".json")?.parse().ok())
            .collect())
    }

    /// The newest archived step of this job, or 0 if there is none. Fails if a job of another pool has the
    /// same id in the archive. A damaged index is repaired first.
    async fn newest_step(&self, leader: &Leader, job: &JobView) -> Result<u64, ArchiveError> {
        let id = &job.id;
        let is_ours = match self.newest_index(id).await {
            Ok(Some(index)) => self.is_same_job(leader, job, &index).await?,
            Ok(None) => true,
            Err(ArchiveError::Damaged(_)) => self.repair_index(leader, job).await?,
            Err(error) => return Err(error),
        };
        if !is_ours {
            let taken = format!("the archive holds a different job with the id {id}");
            return Err(LeaderError::Conflict(taken).into());
        }
        Ok(self.steps(id).await?.last().copied().unwrap_or(0))
    }

    /// The same job file gives different weights under another numerics version, which only the manifests
    /// record.
    async fn is_same_job(&self, leader: &Leader, job: &JobView, index: &Index) -> Result<bool, ArchiveError> {
        if job.submission.user != index.submission.user
            || job.submission.job.fingerprint() != index.submission.job.fingerprint()
        {
            return Ok(false);
        }
        let archived = match self.read(&index.manifest_id()?).await {
            // Nothing can be restored without that manifest, and refusing here would prevent its repair.
            Err(ArchiveError::Damaged(_) | ArchiveError::Store(object_store::Error::NotFound { .. })) => {
                return Ok(true);
            }
            file => Manifest::from_file(&file?)?,
        };
        Ok(archived.numerics == leader.open(&job.id, None).await?.manifest().numerics)
    }
}

/// The files to archive, each with the chunk to replay if no host has it.
async fn files_of(saved: &SavedStep) -> Result<BTreeMap<FileId, Option<Source>>, ArchiveError> {
    let (id, newest) = (saved.manifest_id(), saved.manifest());
    let mut files = BTreeMap::from_iter(saved.whole_shards(id, newest));
    files.extend(newest.history_files().chain([id]).map(|file| (file.clone(), None)));
    for earlier in newest.earlier().cloned().collect::<Vec<_>>() {
        files.extend(saved.whole_shards(&earlier, &Manifest::from_file(&saved.file(&earlier).await?)?));
        files.insert(earlier, None);
    }
    Ok(files)
}

fn file_path(file: &FileId) -> Path {
    Path::from(format!("{}/files/{file}", file.job))
}

fn index_path(id: &JobId, step: u64) -> Path {
    Path::from(format!("{id}/{step:09}.json"))
}
