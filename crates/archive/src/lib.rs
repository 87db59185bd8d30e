//! Copies of jobs outside the pool, in a folder or an S3-compatible store.
//!
//! ```text
//! JOB/files/NAME    shards, manifests and history, under the names that they have on the hosts
//! JOB/STEP.json     an index: the job's submission, and the manifest of that step
//! JOB/spare-index   a second copy of the index that was written last, since no other file has the job file
//! JOB/claim         which job has the id, for the time before its first index
//! JOB/removals/X    the files that a writer is removing just now, or the index that it is writing
//! JOB/drafts/X      that index, until it is renamed
//! JOB/spares/NAME   a second copy of a file that a stopped writer may yet remove
//! .trimtab-archive  an empty folder, which a bare mount point lacks
//! ```
//!
//! Invariants:
//! - An index is written after every file that it leads to, so the newest index can always be restored.
//!   It lists what the pool had lost of the history and of earlier steps, which a restored job then lacks too.
//! - Steps are stored whole. A manifest may name a gradient log, but the archive has the whole forms in its place.
//! - A pool that is behind the archive changes nothing there, and no index replaces one that keeps other steps.
//! - A file is removed only once every index that led to it has been [replaced](retire).
//! - A writer may stop for any time before any request. Others wait for it only so long, and then make that request harmless.
//! - Nothing read back is believed unless it matches the hash in its name, or an index its checksum.
//! - What one job has archived is never replaced by another that has the same id.

mod check;
mod claim;
mod folder;
mod index;
mod marker;
mod publish;
mod restore;
mod retire;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;
use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind, Source};
use trimtab_checkpoint::saved::{Manifest, ManifestError};
use trimtab_coordinator::{DesiredState, JobView, Leader, LeaderError, SavedStep};
use trimtab_metastore::MetaStore;
use utoipa::ToSchema;

use self::check::ReadRate;
use self::index::Index;
use self::marker::Marker;
use self::publish::Published;

const FILES: &str = "files";
const SPARES: &str = "spares";
const FILES_AT_ONCE: usize = 4;
const STORE_ATTEMPTS: usize = 3;
/// A file may take this long, and the time of its bytes at that rate.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const TRANSFER_BYTES_PER_SECOND_MIN: u64 = 25_000;
const DELETION_POLL: Duration = Duration::from_secs(1);

/// What the archive holds of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Archived {
    /// The job's id, by which it is restored.
    pub id: String,
    /// Its newest archived step.
    pub step: u64,
    /// The files that it consists of.
    pub files: usize,
    /// How much of them had to be copied this time.
    pub copied_bytes: u64,
    /// The files of its history or of its earlier steps that the pool has lost, and that the archive therefore lacks.
    #[serde(default)]
    pub lost_files: usize,
}

/// Why a job could not be archived or restored.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum ArchiveError {
    #[error("the archive cannot be used: {0}")]
    Store(#[from] object_store::Error),
    #[error("the archive's copy of {0} is damaged")]
    Damaged(String),
    #[error(
        "the archive has step {archived} of job {id}, from another pool, and this one has only step {saved}; nothing \
         was changed there"
    )]
    Ahead { id: JobId, archived: u64, saved: u64 },
    #[error(transparent)]
    Format(#[from] ManifestError),
    #[error(transparent)]
    Pool(#[from] LeaderError),
}

impl ArchiveError {
    /// Whether the archive answered, and has no good copy of what was asked for.
    pub fn is_missing_or_damaged(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Store(object_store::Error::NotFound { .. }))
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Archive {
    objects: Arc<dyn ObjectStore>,
    /// The same, with no limit on the time of a request. It carries the files, whose limits follow from their sizes.
    unhurried: Arc<dyn ObjectStore>,
    /// The same on S3, for requests that are sent only once. A retry would hide that an attempt may still be on its way.
    without_retries: Option<Arc<dyn ObjectStore>>,
    /// Unless it is on S3.
    folder: Option<Arc<std::path::Path>>,
    /// Likewise.
    marker: Option<Arc<Marker>>,
    locks: Arc<Mutex<BTreeMap<JobId, Weak<RwLock<()>>>>>,
    /// The jobs whose last update by this server left files out, and when that was.
    gaps: Arc<Mutex<BTreeMap<JobId, Instant>>>,
}

impl Archive {
    /// Opens `s3://BUCKET/PREFIX`, with the usual `AWS_*` variables, or a folder.
    pub fn open(place: &str, store: Arc<dyn MetaStore>) -> Result<Self, Box<dyn std::error::Error>> {
        if let Some(rest) = place.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
            // As for data, an endpoint that is spelt with http:// is consent enough.
            if builder
                .get_config_value(&AmazonS3ConfigKey::Endpoint)
                .is_some_and(|it| it.starts_with("http://"))
            {
                builder = builder.with_allow_http(true);
            }
            let prefix = Path::parse(prefix)?;
            let unhurried =
                builder.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "7d");
            let once = builder.clone().with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
            return Ok(Self {
                without_retries: Some(Arc::new(PrefixStore::new(once.build()?, prefix.clone()))),
                unhurried: Arc::new(PrefixStore::new(unhurried.build()?, prefix.clone())),
                ..Self::on(PrefixStore::new(builder.build()?, prefix))
            });
        }
        if place.contains("://") {
            return Err("give a folder, or s3://BUCKET/PREFIX".into());
        }
        let root = std::path::Path::new(place);
        // A store with a root of its own would look at that now, and its mount may hang.
        let absolute = folder::open(root)?;
        let prefix = Path::from_absolute_path(&absolute)?;
        let objects = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
        let marker = Some(Arc::new(Marker::new(absolute, store)));
        Ok(Self { folder: Some(root.into()), marker, ..Self::on(objects) })
    }

    fn on(objects: impl ObjectStore) -> Self {
        let objects = Arc::new(objects);
        Self {
            unhurried: objects.clone(),
            objects,
            without_retries: None,
            folder: None,
            marker: None,
            locks: Arc::default(),
            gaps: Arc::default(),
        }
    }

    /// Gives up on S3 if `work`, which reads or writes `file`, is slower than any link that is of use.
    async fn transfer<T>(
        &self,
        file: &FileId,
        work: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        if self.folder.is_some() {
            return work.await;
        }
        let limit = TRANSFER_TIMEOUT + Duration::from_secs(file.bytes / TRANSFER_BYTES_PER_SECOND_MIN);
        let source = || format!("{file} was not transferred within {} s", limit.as_secs()).into();
        let outcome = tokio::time::timeout(limit, work).await;
        outcome.map_err(|_| object_store::Error::Generic { store: "S3", source: source() })?
    }

    async fn write_at(&self, path: &Path, file: &FileId, bytes: Bytes) -> Result<(), ArchiveError> {
        self.transfer(file, async { Ok(self.unhurried.put(path, bytes.into()).await.map(drop)?) }).await
    }

    /// This server changes a job's archive only while it holds this for writing. Other pools know nothing of it.
    fn lock(&self, id: &JobId) -> Arc<RwLock<()>> {
        let mut locks = self.locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(id.clone(), Arc::downgrade(&lock));
        lock
    }

    /// Brings the archive up to the job's newest saved step, with its kept steps and all its history.
    /// Reads back what is there already, and replaces what is damaged.
    pub async fn store(&self, leader: &Leader, id: &JobId) -> Result<Archived, ArchiveError> {
        let damaged = self.damaged_files(id, ReadRate::Unlimited).await?;
        let _writing = self.lock(id).write_owned().await;
        // The job may be about to be deleted, and then no later update would remove any leftovers.
        self.update(leader, id, &damaged, Duration::ZERO).await
    }

    /// Likewise, but fails if the archive then lacks any file. A disk may yet return with that, or read it again.
    pub async fn store_to_delete(&self, leader: &Leader, id: &JobId) -> Result<(), ArchiveError> {
        // It may be mounted or unmounted meanwhile.
        self.check_is_mounted().await?;
        let archived = self.store(leader, id).await?;
        self.check_is_mounted().await?;
        if archived.lost_files == 0 {
            return Ok(());
        }
        let index = self.newest_index(id).await?;
        let Some(index) = index else { return Err(another_writer(id)) };
        let (what, file) = match (index.lost_state().next(), index.lost_files().next()) {
            (Some(file), _) => (format!("step {}", file.step), file),
            (None, Some(file)) => ("its history".into(), file),
            (None, None) => return Ok(()),
        };
        Err(LeaderError::Conflict(format!(
            "step {} is archived, but not all of {what}, since no present disk has a good copy of {file}",
            archived.step
        ))
        .into())
    }

    async fn mark(&self) {
        if let Some(marker) = &self.marker
            && let Err(error) = marker.place_once().await
        {
            tracing::warn!("cannot mark the archive's folder: {error}");
        }
    }

    async fn check_is_mounted(&self) -> Result<(), LeaderError> {
        let Some(marker) = &self.marker else { return Ok(()) };
        marker.check().await
    }

    /// Copies the files that the archive lacks, and those in `damaged`. It does not check the others.
    ///
    /// It gives up once the job is deleted, since it pins the job's files, and the archive may never answer.
    async fn update(
        &self,
        leader: &Leader,
        id: &JobId,
        damaged: &BTreeSet<FileId>,
        leftovers_stay: Duration,
    ) -> Result<Archived, ArchiveError> {
        let copying = async {
            for _ in 0..STORE_ATTEMPTS {
                let (archived, published) = self.copy_job(leader, id, damaged, leftovers_stay).await?;
                if self.still_gives(&published).await? {
                    self.mark().await;
                    match archived.lost_files {
                        0 => self.gaps.lock().remove(id),
                        _ => self.gaps.lock().insert(id.clone(), Instant::now()),
                    };
                    return Ok(archived);
                }
            }
            Err(another_writer(id))
        };
        let deletion = async {
            loop {
                tokio::time::sleep(DELETION_POLL).await;
                if let Err(error) = leader.with_deleted_jobs().job(id) {
                    return Err(error.into());
                }
            }
        };
        tokio::select! {
            outcome = copying => outcome,
            outcome = deletion => outcome,
        }
    }

    async fn copy_job(
        &self,
        leader: &Leader,
        id: &JobId,
        damaged: &BTreeSet<FileId>,
        leftovers_stay: Duration,
    ) -> Result<(Archived, Published), ArchiveError> {
        let (mut job, saved) = (leader.job(id)?, leader.open(id, None).await?);
        if job.submission.desired_state.is_deleted() {
            // Earlier versions can read such an index too.
            job.submission.desired_state = DesiredState::Cancel;
        }
        let step = saved.manifest().step;
        if let Some(root) = self.folder.clone() {
            let id = id.clone();
            let _ = tokio::task::spawn_blocking(move || folder::close_job(&root, id.as_str())).await;
        }
        let named = self.files_of(&saved).await?;
        let at_risk = self.await_removals(id, &named).await?;
        // The archive cannot be judged while a manifest gives errors. Its name fixes its content, so this replaces nothing.
        let (manifests, damaged): (BTreeSet<_>, _) =
            damaged.iter().cloned().partition(|file| file.kind == Kind::Manifest);
        let mut copied = Copied::default();
        for file in manifests.iter().filter(|file| named.contains_key(file)) {
            copied.note(self.copy_out(&saved, file, &None).await?);
        }
        self.check_may_replace(leader, &job, &saved).await?;
        self.keep_spares(&saved, &named, &at_risk).await?;
        self.copy_missing(&saved, &named, &damaged, &mut copied).await?;

        // Copying may have taken hours, in which another pool may have written or removed anything.
        if copied.bytes > 0 {
            self.check_may_replace(leader, &job, &saved).await?;
            self.copy_missing(&saved, &named, &BTreeSet::new(), &mut copied).await?;
        }
        let replaced = self.publish(leader, &job, &saved, &named, &copied.lost, leftovers_stay).await?;
        // Now that the index leads to them, no other pool begins to remove them.
        let at_risk = self.await_removals(id, &named).await?;
        self.keep_spares(&saved, &named, &at_risk).await?;
        self.copy_missing(&saved, &named, &BTreeSet::new(), &mut copied).await?;
        self.retire(saved.manifest_id(), replaced).await?;
        let lost_files = copied.lost.len();
        if lost_files > 0 {
            tracing::warn!(job = %id, "the archive lacks {lost_files} files of the history or of earlier steps, which the pool has lost");
        }
        let archived = Archived {
            id: id.to_string(),
            step,
            files: named.len() - lost_files,
            copied_bytes: copied.bytes,
            lost_files,
        };
        Ok((archived, Published::new(&job, &saved)))
    }

    /// Fails unless an index of `saved` would give all that the newest index gives.
    async fn check_may_replace(
        &self,
        leader: &Leader,
        job: &JobView,
        saved: &SavedStep,
    ) -> Result<(), ArchiveError> {
        let (id, ours) = (&job.id, saved.manifest());
        let archived = self.newest_step(leader, job).await?;
        if archived > ours.step {
            return Err(ArchiveError::Ahead { id: id.clone(), archived, saved: ours.step });
        }
        let Some(index) = self.newest_index(id).await? else { return self.claim(job, ours).await };
        match self.step_kept_only_here(&index, ours).await? {
            None => Ok(()),
            Some(step) => Err(LeaderError::Conflict(format!(
                "the archive keeps step {step} of job {id}, from another pool, and this one does not; nothing was \
                 changed there. To archive this one, move the folder {id} out of the archive"
            ))
            .into()),
        }
    }

    /// A step that `index` keeps, and that the job whose newest manifest is `ours` does not.
    async fn step_kept_only_here(&self, index: &Index, ours: &Manifest) -> Result<Option<u64>, ArchiveError> {
        let kept =
            self.manifest_if_intact(&index.manifest_id()?).await?.map(|it| it.kept).unwrap_or_default();
        Ok(kept.iter().map(|theirs| theirs.step).find(|&step| !keeps(ours, step)))
    }

    async fn copy_missing(
        &self,
        saved: &SavedStep,
        named: &Files,
        damaged: &BTreeSet<FileId>,
        copied: &mut Copied,
    ) -> Result<(), ArchiveError> {
        let present = self.files(&saved.manifest_id().job).await?;
        let missing =
            Vec::from_iter(named.keys().filter(|file| !present.contains(file) || damaged.contains(file)));
        let copies = Vec::from_iter(missing.iter().map(|file| self.copy_out(saved, file, &named[file])));
        let outcomes: Vec<_> = stream::iter(copies).buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        outcomes.into_iter().for_each(|outcome| copied.note(outcome));
        Ok(())
    }

    /// Gives `false` for a file of the history or of an earlier step that the pool has lost.
    async fn copy_out(
        &self,
        saved: &SavedStep,
        file: &FileId,
        to_replay: &Option<Source>,
    ) -> Result<(FileId, bool), ArchiveError> {
        let Some(bytes) = self.content(saved, file, to_replay).await? else {
            return Ok((file.clone(), false));
        };
        self.write_at(&file_path(file), file, bytes).await?;
        Ok((file.clone(), true))
    }

    /// Gives `None` for such a file, unless the archive can still read it.
    async fn content(
        &self,
        saved: &SavedStep,
        file: &FileId,
        to_replay: &Option<Source>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let read = match to_replay {
            Some(source) => saved.read(source, file.step).await,
            None => saved.file(file).await.map(|file| file.bytes().clone()),
        };
        Ok(match read {
            Err(_) if saved.is_lost_from_the_past(file, to_replay.as_ref()) => match self.read(file).await {
                Err(error) if error.is_missing_or_damaged() => None,
                read => Some(read?.bytes().clone()),
            },
            read => Some(read?),
        })
    }

    /// The files of `saved`, of its history and of its earlier steps.
    async fn files_of(&self, saved: &SavedStep) -> Result<Files, ArchiveError> {
        let (id, newest) = (saved.manifest_id(), saved.manifest());
        let mut files = BTreeMap::from_iter(saved.whole_shards(id, newest));
        files.extend(newest.history_files().chain([id]).map(|file| (file.clone(), None)));
        for earlier in newest.earlier().cloned().collect::<Vec<_>>() {
            let manifest = match saved.file(&earlier).await {
                Ok(file) => Some(Manifest::from_file(&file)?),
                Err(error) => match self.manifest_if_intact(&earlier).await? {
                    None if !saved.is_lost_from_the_past(&earlier, None) => return Err(error.into()),
                    archived => archived,
                },
            };
            match manifest {
                Some(manifest) => files.extend(saved.whole_shards(&earlier, &manifest)),
                // A disk may return with the manifest alone.
                None => {
                    let is_of_it = |file: &FileId| file.kind == Kind::Shard && file.step == earlier.step;
                    for shard in self.files(&id.job).await?.into_iter().filter(is_of_it) {
                        files.entry(shard).or_default();
                    }
                }
            }
            files.insert(earlier, None);
        }
        Ok(files)
    }

    /// Gives each file that is `at_risk` a second copy. No writer removes those.
    async fn keep_spares(
        &self,
        saved: &SavedStep,
        named: &Files,
        at_risk: &BTreeSet<FileId>,
    ) -> Result<(), ArchiveError> {
        for file in at_risk {
            match self.read_at(&spare_path(file), file).await {
                Err(error) if error.is_missing_or_damaged() => {
                    if let Some(bytes) = self.content(saved, file, &named[file]).await? {
                        self.write_at(&spare_path(file), file, bytes).await?;
                    }
                }
                spare => drop(spare?),
            }
        }
        Ok(())
    }

    async fn read(&self, id: &FileId) -> Result<File, ArchiveError> {
        match self.read_at(&file_path(id), id).await {
            Err(error) if error.is_missing_or_damaged() => match self.read_at(&spare_path(id), id).await {
                Err(of_spare) if of_spare.is_missing_or_damaged() => Err(error),
                spare => spare,
            },
            outcome => outcome,
        }
    }

    async fn read_at(&self, path: &Path, id: &FileId) -> Result<File, ArchiveError> {
        let reading = async {
            let object = self.unhurried.get(path).await?;
            let damaged = || ArchiveError::Damaged(id.to_string());
            if object.meta.size != id.bytes {
                return Err(damaged());
            }
            File::checked(id, object.bytes().await?).ok_or_else(damaged)
        };
        self.transfer(id, reading).await
    }

    async fn manifest_if_intact(&self, name: &FileId) -> Result<Option<Manifest>, ArchiveError> {
        match self.read(name).await {
            Err(error) if error.is_missing_or_damaged() => Ok(None),
            file => Ok(Some(Manifest::from_file(&file?)?)),
        }
    }

    async fn files(&self, id: &JobId) -> Result<BTreeSet<FileId>, ArchiveError> {
        Ok(self.listing(id, FILES).await?.into_keys().collect())
    }

    /// Those too of which only a spare is left.
    async fn readable_files(&self, id: &JobId) -> Result<BTreeSet<FileId>, ArchiveError> {
        let mut files = self.files(id).await?;
        files.extend(self.listing(id, SPARES).await?.into_keys());
        Ok(files)
    }

    async fn listing(&self, id: &JobId, folder: &str) -> Result<BTreeMap<FileId, ObjectMeta>, ArchiveError> {
        let listed: Vec<_> =
            self.objects.list(Some(&Path::from(format!("{id}/{folder}")))).try_collect().await?;
        let whole = |object: ObjectMeta| {
            let file = FileId::parse(object.location.filename()?)?;
            (file.bytes == object.size && file.job == *id).then_some((file, object))
        };
        Ok(listed.into_iter().filter_map(whole).collect())
    }

    /// The steps that have an index.
    async fn steps(&self, id: &JobId) -> Result<BTreeSet<u64>, ArchiveError> {
        let listed = self.objects.list_with_delimiter(Some(&Path::from(id.as_str()))).await?.objects;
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
            return Err(taken(id));
        }
        Ok(self.steps(id).await?.last().copied().unwrap_or(0))
    }

    async fn is_same_job(&self, leader: &Leader, job: &JobView, index: &Index) -> Result<bool, ArchiveError> {
        if !index.has_job_file_of(job) {
            return Ok(false);
        }
        // Nothing can be restored without that manifest, and refusing here would prevent its repair.
        let Some(archived) = self.manifest_if_intact(&index.manifest_id()?).await? else { return Ok(true) };
        // This needs none of its history, which may be lost.
        if index.submission.submitted_at == job.submission.submitted_at {
            return Ok(archived.numerics == leader.open(&job.id, None).await?.manifest().numerics);
        }
        // A job that is behind the archive changes nothing there.
        Ok(has_computed(leader, &job.id, &archived).await?.unwrap_or(true))
    }
}

/// Whether the `archived` step is one of job `id`, or `None` if that cannot be told before the job has reached it.
///
/// One job file can give different weights: under another numerics version, with another PyTorch, or as a fork of another parent.
async fn has_computed(
    leader: &Leader,
    id: &JobId,
    archived: &Manifest,
) -> Result<Option<bool>, ArchiveError> {
    let saved = leader.open(id, None).await?;
    let ours = saved.manifest();
    if (archived.fingerprint, archived.numerics) != (ours.fingerprint, ours.numerics) {
        return Ok(Some(false));
    }
    if archived.step == ours.step {
        return Ok(Some(archived.digest() == ours.digest()));
    }
    let record = match leader.steps(id, archived.step, 1).await {
        Err(LeaderError::Lost(_)) if saved.job().spec.fork.is_none() && !saved.job().runs_code() => {
            return Ok(Some(true));
        }
        records => records?.pop(),
    };
    Ok(record.map(|record| record.digest == archived.digest().to_string()))
}

/// What an update has done so far.
#[derive(Default)]
struct Copied {
    bytes: u64,
    /// The files that neither the pool nor the archive has.
    lost: BTreeSet<FileId>,
}

impl Copied {
    fn note(&mut self, (file, is_copied): (FileId, bool)) {
        if is_copied {
            self.bytes += file.bytes;
        } else {
            self.lost.insert(file);
        }
    }
}

fn another_writer(id: &JobId) -> ArchiveError {
    LeaderError::Unavailable(format!("another pool is archiving job {id} too; ask again")).into()
}

fn taken(id: &JobId) -> ArchiveError {
    LeaderError::Conflict(format!("the archive holds a different job with the id {id}")).into()
}

/// Whether `step` can be exported for good from the job whose newest manifest this is.
fn keeps(newest: &Manifest, step: u64) -> bool {
    step == newest.step || newest.kept.binary_search_by_key(&step, |kept| kept.step).is_ok()
}

/// The files to archive, each with the chunk to replay if no host has it.
type Files = BTreeMap<FileId, Option<Source>>;

fn file_path(file: &FileId) -> Path {
    Path::from(format!("{}/{FILES}/{file}", file.job))
}

fn spare_path(file: &FileId) -> Path {
    Path::from(format!("{}/{SPARES}/{file}", file.job))
}

fn spare_index_path(id: &JobId) -> Path {
    Path::from(format!("{id}/spare-index"))
}

fn index_path(id: &JobId, step: u64) -> Path {
    Path::from(format!("{id}/{step:09}.json"))
}
