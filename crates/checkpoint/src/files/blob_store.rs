//! The files on one host's disk.
//!
//! Invariants:
//! - `put` returns only once the file would survive a power loss under its final name.
//! - A file gets its final name only after its content is durable, so a crash never leaves a torn file under
//!   a valid name.
//! - Every file that a listing reports as intact would survive a power loss. One that this process did not write may
//!   have been restored from a backup, so the first listing that finds it syncs it.
//! - A listing is read from the disk every time, so a disk that was wiped or swapped under a running host
//!   does not report files that it lacks. Of a crowded folder, only the files that the kernel reports as changed are read.
//! - Puts with a limit never pass it, however many run at once in this folder. Between folders on one file system,
//!   a file that passes it is removed before it gets its final name.
//! - A folder that is new or a restored copy is listed as unsealed, until it is given a revision of the register. Only a
//!   leader with a quorum sends one.
//! - A removal that comes with the token of a listing takes no file once a later listing has fenced that one off, however
//!   long it was held up.
//! - A partial file goes when its write ends, or soon after its writer has died.
//! - A damaged file is marked and kept, because its other chunks may be the last good copies.
//! - Work that grows with the number of files never runs on the caller's thread, which may be the one that sends
//!   heartbeats, and holds no lock that a put takes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::{join, ready};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};
use trimtab_net::Platform;
use trimtab_net::Since;
use trimtab_net::awake::timeout;

use super::acknowledged::{Acknowledged, Continuity};
use super::changes::{Changes, Reported};
use super::disk_limit::{Usage, has_ample_room, stored_bytes};
use super::file::PARTIAL_SUFFIX;
use super::{Disk, DiskEntry, DiskLimit, File, FileId, Kind, NoRoom};
use crate::{
    HostId, JobId,
    sabotage::{Bug, planted},
};

/// An operation that takes longer than this, plus a second for each megabyte, has hung. `LocalDisk` fails
/// sooner if it makes no progress at all.
const DISK_TIMEOUT: Duration = Duration::from_secs(20);
const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// During a pass, partial files without a writer are looked for so often, and less often the more files there are.
const SWEEP_PAUSE: Duration = Duration::from_secs(10);
const SWEEP_PAUSE_PER_FILE: Duration = Duration::from_micros(100);
const SCRUB_PAUSE: Duration = Duration::from_secs(10);
/// Scrubbing at this rate uses about 1% of a core, and takes a day for a terabyte.
const SCRUB_BYTES_PER_S: f64 = 12e6;
/// The file that names the one which the scrubber has read last, so that it goes on from there after a restart.
const SCRUB_CURSOR: &str = "_scrubbed";
/// The file that names damaged ones, a line each, so that a restart before their repair does not hide them for a pass.
const DAMAGE_NOTE: &str = "_damaged";
const DAMAGE_NOTE_NAMES_MAX: usize = 1024;
/// What file systems allow a name, and the end of its line.
const NAME_BYTES_MAX: u64 = 256;
/// The cursor is written after about a second of reading.
const SCRUB_BYTES_PER_CURSOR: u64 = SCRUB_BYTES_PER_S as u64;
/// What the read of a small file costs, and more than any name takes.
const PAGE_BYTES: u64 = 4096;
/// A check reads in small parts, because a file may be gigabytes long and the host's memory belongs to the
/// job.
const CHECK_BYTES_AT_ONCE: u64 = 256 << 10;
const HASTY_SYNC_MAX: Duration = Duration::from_millis(500);
/// Syncs that overlap share the device's flushes. Each takes a thread.
const SYNCS_AT_ONCE: usize = 32;
/// The reserve is a sixteenth of what is stored and free, and that sum seldom changes.
const STORED_BYTES_AGE_MAX: Duration = Duration::from_secs(10);

/// Why a blob store could not do what was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BlobStoreError {
    /// The file is not here.
    #[error("the file is not on this disk")]
    Absent,
    /// The file's content does not match the hash in its name.
    #[error("the file is damaged")]
    Damaged,
    /// The disk is full, failing or hung.
    #[error("the disk failed ({0}); free space on it, or replace it")]
    Disk(String),
    /// Every entry was intact, and yet the result is not what was saved.
    #[error("a gradient log does not replay to its chunk's hash")]
    Diverges,
    /// The file would take its job past its limit.
    #[error("the job has {} there, and the {} that are free must stay for other jobs", ByteSize(.0.used_bytes), ByteSize(.0.free_bytes))]
    NoRoom(NoRoom),
}

/// One file of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// Its name.
    pub id: FileId,
    /// Whether its content is known not to match its name, or the disk cannot guarantee that it is durable.
    pub damaged: bool,
    /// Whether it is only the latter, so that the file may still be read.
    pub is_only_unsynced: bool,
}

/// What a disk holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskListing {
    /// Its files, sorted.
    pub files: Vec<Held>,
    /// The space left.
    pub free_bytes: u64,
    /// What the files of all jobs take, listed or not. What forks share counts once.
    pub stored_bytes: u64,
    /// Whether the disk can have gone back unnoticed.
    pub continuity: Continuity,
    /// For the removals that are decided from this listing.
    pub fencing_token: u64,
    /// If not, the folder may have gone back in time, so the lack of a file proves nothing.
    pub is_sealed: bool,
    /// Whether its host is about to leave. The leader may not have heard that yet.
    #[serde(with = "Since::<18>")]
    pub has_notice: bool,
}

/// A host's files. Cheap to clone.
#[derive(Clone)]
pub struct BlobStore(Arc<Inner>, Platform);

struct Inner {
    host: HostId,
    disk: Arc<dyn Disk>,
    damaged: Mutex<BTreeSet<FileId>>,
    acknowledged: Mutex<Acknowledged>,
    reported: Reported,
    fencing_token: AtomicU64,
    has_notice: AtomicBool,
    /// Held for reading while a file is removed under a token.
    removing: RwLock<()>,
    writing: Mutex<BTreeMap<String, Weak<()>>>,
    puts: AtomicU64,
    /// What all files took, and when.
    stored_bytes: Mutex<Option<(u64, Instant)>>,
    /// Keeps the partial files of the two processes that write to one disk apart.
    writer: &'static str,
    /// The generation whose files the job's process may be writing.
    job_writes: Mutex<Weak<(JobId, u64)>>,
}

/// Protects the partial files of a job's process from the scrubber, until it is dropped.
pub struct JobWrites(#[expect(dead_code, reason = "only its lifetime matters")] Arc<(JobId, u64)>);

/// Removes the partial file of a write that is dropped.
struct Unfinished(Option<(Arc<dyn Disk>, String)>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let Some(((disk, partial), runtime)) = self.0.take().zip(Handle::try_current().ok()) {
            runtime.spawn(async move { with_timeout(0, disk.remove(&partial)).await });
        }
    }
}

impl BlobStore {
    /// The blob store of `host`, on `disk`.
    pub fn new(host: HostId, disk: Arc<dyn Disk>) -> Self {
        Self::with_writer(host, disk, "")
    }

    /// The same files, as the process of the host's job writes them. Only the host lists, serves and scrubs them.
    pub fn for_job(host: HostId, disk: Arc<dyn Disk>) -> Self {
        Self::with_writer(host, disk, "job-")
    }

    fn with_writer(host: HostId, disk: Arc<dyn Disk>, writer: &'static str) -> Self {
        Self(
            Arc::new(Inner {
                host,
                disk,
                damaged: Mutex::default(),
                acknowledged: Mutex::default(),
                reported: Reported::default(),
                fencing_token: AtomicU64::new(0),
                has_notice: AtomicBool::new(false),
                removing: RwLock::default(),
                writing: Mutex::default(),
                puts: AtomicU64::new(0),
                stored_bytes: Mutex::default(),
                writer,
                job_writes: Mutex::default(),
            }),
            Platform::REAL,
        )
    }

    /// The same store, on a `platform` that may be simulated. Others wait for its listings, so they keep their priority.
    pub fn on(self, platform: Platform) -> Self {
        Self(self.0, Platform { compute_nice: 0, ..platform })
    }

    /// Runs `work`, which grows with the number of files.
    pub(super) async fn compute<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, BlobStoreError>> + Send + 'static,
    ) -> Result<T, BlobStoreError> {
        self.1.compute(work).await.map_err(|crash| BlobStoreError::Disk(crash.to_string()))?
    }

    /// What `summarize` makes of the disk's entries.
    pub async fn survey<T: Send + 'static>(
        &self,
        summarize: impl FnOnce(Vec<DiskEntry>) -> T + Send + 'static,
    ) -> Result<T, BlobStoreError> {
        let disk = self.0.disk.clone();
        self.compute(async move { with_timeout(0, disk.list()).await.map(summarize) }).await
    }

    async fn usage(&self, job: &JobId) -> Result<Usage, BlobStoreError> {
        if let Some(usage) = with_timeout(0, self.0.disk.usage(job)).await? {
            return Ok(usage);
        }
        let job = job.clone();
        self.survey(move |entries| Usage::of(&job, &entries)).await
    }

    /// Gives this process a number that is far from that of any other which has served these files.
    pub fn begin_incarnation(&self, number: u64) {
        self.0.acknowledged.lock().begin(number);
        self.0.reported.begin(number);
        self.0.fencing_token.store(number, Ordering::SeqCst);
    }

    /// Tells the scrubber that the job's process is writing the files of this generation.
    pub fn expect_job_writes(&self, job: JobId, generation: u64) -> JobWrites {
        let claim = Arc::new((job, generation));
        *self.0.job_writes.lock() = Arc::downgrade(&claim);
        JobWrites(claim)
    }

    pub(super) fn file_count(&self) -> u64 {
        self.0.disk.file_count()
    }

    /// The host that this blob store belongs to.
    pub fn host(&self) -> &HostId {
        &self.0.host
    }

    /// Stores a file durably, replacing a damaged one of the same name. Without a `limit` it may take any free space.
    /// Only the small files that record orders and commits may pass the disk's capacity.
    pub async fn put(&self, file: &File, limit: Option<DiskLimit>) -> Result<(), BlobStoreError> {
        self.write(file, limit).await.map(|()| self.0.acknowledged.lock().stored(file))
    }

    async fn write(&self, file: &File, limit: Option<DiskLimit>) -> Result<(), BlobStoreError> {
        let (disk, id) = (&self.0.disk, file.id());
        let is_of_a_step = !matches!(
            id.kind,
            Kind::Submission | Kind::Register | Kind::JobList | Kind::Commit | Kind::Drain
        );
        let limit = limit.or(is_of_a_step.then_some(DiskLimit::CAPACITY));
        let number = self.0.puts.fetch_add(1, Ordering::Relaxed);
        let partial = id.partial_name(&format!("{}{number}", self.0.writer));
        let (_claim, mut unfinished) =
            (self.claim(&partial), Unfinished(Some((disk.clone(), partial.clone()))));
        let written = async {
            let near_limit = self.reserve_room(id, &partial, limit).await?;
            with_timeout(id.bytes, async {
                disk.write(&partial, file.bytes().clone()).await?;
                if planted(Bug::NoFsync) { Ok(()) } else { disk.sync(&partial).await }
            })
            .await?;
            // Hosts that share a file system see each other's files only as free space that has gone.
            if let Some(limit) = near_limit {
                self.check_limit(&id.job, limit, Usage::without_claims).await?;
            }
            with_timeout(id.bytes, async {
                disk.rename(&partial, &id.to_string()).await?;
                disk.sync_folder().await
            })
            .await
        };
        let outcome = written.await;
        unfinished.0 = None;
        if let Err(error) = outcome {
            // On a full disk the partial file occupies the space that is needed. The short timeout is for a
            // hung disk.
            let _ = timeout(CLEAN_UP_TIMEOUT, disk.remove(&partial)).await;
            return Err(match error {
                BlobStoreError::Absent => BlobStoreError::Disk("its folder vanished".into()),
                other => other,
            });
        }
        self.0.damaged.lock().remove(file.id());
        if id.kind == Kind::Register {
            if with_timeout(0, disk.is_sealed()).await != Ok(true) {
                self.0.acknowledged.lock().note_unsealed();
            }
            if let Err(error) = with_timeout(0, disk.seal()).await {
                tracing::warn!(host = %self.0.host, "cannot seal this folder: {error}");
            }
        }
        Ok(())
    }

    /// Claims the room for `id` by creating its `partial` file, unless there is ample. Returns the limit if it is near.
    async fn reserve_room(
        &self,
        id: &FileId,
        partial: &str,
        limit: Option<DiskLimit>,
    ) -> Result<Option<DiskLimit>, BlobStoreError> {
        let (disk, Some(limit)) = (&self.0.disk, limit) else { return Ok(None) };
        let free_bytes = with_timeout(0, disk.free_bytes()).await?;
        if has_ample_room(id.bytes, self.recent_stored_bytes().await?, free_bytes) {
            return Ok(None);
        }
        let claimed = with_timeout(0, disk.write(partial, Bytes::new())).await;
        if claimed.is_err() && free_bytes < id.bytes {
            let used_bytes = self.usage(&id.job).await?.used_bytes;
            return Err(BlobStoreError::NoRoom(NoRoom { used_bytes, free_bytes, missing_bytes: id.bytes }));
        }
        claimed?;
        self.check_limit(&id.job, limit, |usage| usage).await.map(|()| Some(limit))
    }

    async fn check_limit(
        &self,
        job: &JobId,
        limit: DiskLimit,
        counted: fn(Usage) -> Usage,
    ) -> Result<(), BlobStoreError> {
        // In this order, what is written between the two counts twice, and nothing is missed.
        let usage = self.usage(job).await?;
        let free_bytes = with_timeout(0, self.0.disk.free_bytes()).await?;
        counted(usage).check(limit, free_bytes).map_err(BlobStoreError::NoRoom)
    }

    async fn recent_stored_bytes(&self) -> Result<u64, BlobStoreError> {
        let recent = self.0.stored_bytes.lock().filter(|(_, at)| at.elapsed() < STORED_BYTES_AGE_MAX);
        if let Some((bytes, _)) = recent {
            return Ok(bytes);
        }
        let bytes = self.survey(|entries| stored_bytes(&entries)).await?;
        *self.0.stored_bytes.lock() = Some((bytes, Instant::now()));
        Ok(bytes)
    }

    /// Durably stores the content of `from` as `to` as well. A hard link takes no time or space, so one is made
    /// where possible. Files are never changed in place, so each name can be replaced or removed on its own.
    pub async fn link(&self, from: &FileId, to: &FileId) -> Result<(), BlobStoreError> {
        if (from.hash(), from.bytes) != (to.hash(), to.bytes) || self.0.damaged.lock().contains(from) {
            return Err(BlobStoreError::Damaged);
        }
        let disk = &self.0.disk;
        let linked = with_timeout(from.bytes, async {
            disk.sync(&from.to_string()).await?;
            match disk.link(&from.to_string(), &to.to_string()).await {
                // A fork that is asked for again finds the links of its first attempt.
                Err(error)
                    if error.kind() == io::ErrorKind::AlreadyExists && self.check(to).await.is_ok() =>
                {
                    disk.sync(&to.to_string()).await
                }
                outcome => outcome,
            }
        });
        if linked.await.is_ok() {
            return with_timeout(0, disk.sync_folder()).await;
        }
        let content = self.read(from, 0..from.bytes).await?;
        self.put(&File::checked(to, content).ok_or(BlobStoreError::Damaged)?, None).await
    }

    /// Reads part of a file without checking it. The caller checks the part against its own hash.
    pub async fn read(&self, id: &FileId, range: Range<u64>) -> Result<Bytes, BlobStoreError> {
        with_timeout(range.end.saturating_sub(range.start), self.0.disk.read(&id.to_string(), range)).await
    }

    /// Reads a whole file back from the disk, and marks it if it is damaged.
    pub async fn check(&self, id: &FileId) -> Result<(), BlobStoreError> {
        let verdict = match self.hash(id).await {
            Ok(hash) if hash == id.hash() => Ok(()),
            Err(BlobStoreError::Absent) => Err(BlobStoreError::Absent),
            _ => Err(BlobStoreError::Damaged),
        };
        let mut damaged = self.0.damaged.lock();
        if verdict != Err(BlobStoreError::Damaged) {
            damaged.remove(id);
        } else if damaged.insert(id.clone()) {
            tracing::warn!(host = %self.0.host, file = %id, "damaged file; it will be repaired from a copy");
        }
        verdict
    }

    async fn hash(&self, id: &FileId) -> Result<blake3::Hash, BlobStoreError> {
        // The page cache would hide damage on the device. A file system that refuses this can still be read.
        let _ = with_timeout(0, self.0.disk.evict(&id.to_string())).await;
        let mut hasher = blake3::Hasher::new();
        for start in (0..id.bytes.max(1)).step_by(CHECK_BYTES_AT_ONCE as usize) {
            let range = start..id.bytes.min(start.saturating_add(CHECK_BYTES_AT_ONCE));
            let bytes = self.read(id, range.clone()).await?;
            if start + (bytes.len() as u64) < range.end {
                return Err(BlobStoreError::Damaged);
            }
            hasher.update(&bytes);
        }
        Ok(hasher.finalize())
    }

    /// Removes a file, if it is here.
    pub async fn remove(&self, id: &FileId) -> Result<(), BlobStoreError> {
        self.0.damaged.lock().remove(id);
        self.0.acknowledged.lock().forget(id);
        match with_timeout(id.bytes, self.0.disk.remove(&id.to_string())).await {
            Err(BlobStoreError::Absent) => Ok(()),
            other => other,
        }
    }

    /// Removes files, and stops as soon as the `fencing_token` is out of date.
    pub async fn remove_all(&self, ids: &[FileId], fencing_token: Option<u64>) -> Result<(), BlobStoreError> {
        for id in ids {
            let _removing = match fencing_token {
                Some(_) => Some(self.0.removing.read().await),
                None => None,
            };
            if fencing_token.is_some_and(|token| token != self.0.fencing_token.load(Ordering::SeqCst)) {
                break;
            }
            self.remove(id).await?;
        }
        Ok(())
    }

    /// Returns once no removal that was decided from an earlier listing can take another file.
    pub async fn fence_removals(&self) {
        self.0.fencing_token.fetch_add(1, Ordering::SeqCst);
        drop(self.0.removing.write().await);
    }

    /// From now on, every listing says that the host is about to leave.
    pub fn take_notice(&self) {
        self.0.has_notice.store(true, Ordering::SeqCst);
    }

    /// Lists the files of one job, or of all.
    pub async fn listing(&self, job: Option<&JobId>) -> Result<DiskListing, BlobStoreError> {
        let (this, job) = (self.clone(), job.cloned());
        self.compute(async move { this.list_here(job.as_ref(), false).await }).await
    }

    /// Lists all files, for a caller that needs them only as sources. If the disk is slow to sync, they count as unsynced.
    pub async fn hasty_listing(&self) -> Result<DiskListing, BlobStoreError> {
        let this = self.clone();
        self.compute(async move { this.list_here(None, true).await }).await
    }

    /// Lists the files of all jobs for a caller that has the listing with the number `known`.
    pub(super) async fn changes(
        &self,
        known: Option<u64>,
        is_hasty: bool,
    ) -> Result<Changes, BlobStoreError> {
        let this = self.clone();
        self.compute(async move { Ok(this.0.reported.changes(known, this.list_here(None, is_hasty).await?)) })
            .await
    }

    async fn list_here(&self, job: Option<&JobId>, is_hasty: bool) -> Result<DiskListing, BlobStoreError> {
        let fencing_token = self.0.fencing_token.load(Ordering::SeqCst);
        let free_bytes = with_timeout(0, self.0.disk.free_bytes()).await?;
        // The folder may be sealed, or swapped, while it is read.
        let was_sealed = with_timeout(0, self.0.disk.is_sealed()).await?;
        let (entries, continuity) = self.entries_with_revision().await?;
        let is_sealed = was_sealed && with_timeout(0, self.0.disk.is_sealed()).await?;
        let stored_bytes = stored_bytes(&entries);
        let found = entries
            .into_iter()
            .filter(|entry| job.is_none_or(|job| FileId::job_in_name(&entry.name) == job.as_str()))
            .filter_map(|entry| Some((FileId::parse(&entry.name)?, entry)));
        let gives_up_at = is_hasty.then(|| Instant::now() + HASTY_SYNC_MAX);
        let synced =
            stream::iter(Vec::from_iter(found.map(|(id, entry)| self.sync_found(id, entry, gives_up_at))));
        // A put that is running or was interrupted may have left a name that is not durable yet. If a sync
        // fails, as on a disk that has become read-only, the files can still be read but do not count as
        // copies.
        let (mut files, folder_synced) = join(
            synced.buffer_unordered(SYNCS_AT_ONCE).filter_map(ready).collect::<Vec<Held>>(),
            with_timeout(0, unless_after(gives_up_at, self.0.disk.sync_folder())),
        )
        .await;
        let damaged = self.0.damaged.lock().clone();
        for held in &mut files {
            let is_corrupt = held.damaged && !held.is_only_unsynced || damaged.contains(&held.id);
            held.damaged |= is_corrupt || folder_synced.is_err();
            held.is_only_unsynced = held.damaged && !is_corrupt;
        }
        files.sort_by(|left, right| left.id.cmp(&right.id));
        let has_notice = self.0.has_notice.load(Ordering::SeqCst);
        Ok(DiskListing { files, free_bytes, stored_bytes, is_sealed, continuity, fencing_token, has_notice })
    }

    /// The files of `job` that may be readable, or the submissions and manifests of all jobs. This waits for no sync, so none
    /// of them counts as a copy.
    pub async fn names(&self, job: Option<&JobId>) -> Result<Vec<FileId>, BlobStoreError> {
        let job = job.cloned();
        self.survey(move |entries| {
            let names = entries.iter().map(|entry| &entry.name);
            let names =
                names.filter(|name| job.as_ref().is_none_or(|job| FileId::job_in_name(name) == job.as_str()));
            let is_wanted =
                |file: &FileId| job.is_some() || matches!(file.kind, Kind::Submission | Kind::Manifest);
            names.filter_map(|name| FileId::parse(name)).filter(is_wanted).collect()
        })
        .await
    }

    /// Lists the disk, after writing the newest revision again if the disk has lost it.
    async fn entries_with_revision(&self) -> Result<(Vec<DiskEntry>, Continuity), BlobStoreError> {
        let expected = self.0.acknowledged.lock().files();
        let mut entries = with_timeout(0, self.0.disk.list()).await?;
        let mut missing = BTreeMap::from_iter(expected.into_iter().map(|file| (file.to_string(), file)));
        for entry in &entries {
            if missing.get(&entry.name).is_some_and(|file| file.bytes == entry.bytes) {
                missing.remove(&entry.name);
            }
        }
        let missing = Vec::from_iter(missing.into_values());
        let (lost_revision, continuity) = {
            let mut acknowledged = self.0.acknowledged.lock();
            (acknowledged.compare(&missing), acknowledged.continuity())
        };
        if let Some(revision) = lost_revision
            && self.write(&revision, None).await.is_ok()
        {
            entries = with_timeout(0, self.0.disk.list()).await?;
        }
        Ok((entries, continuity))
    }

    /// Makes the content of a file durable, unless it is known to be. Returns `None` if the file has gone meanwhile.
    async fn sync_found(&self, id: FileId, entry: DiskEntry, gives_up_at: Option<Instant>) -> Option<Held> {
        let is_whole = entry.bytes == id.bytes;
        if entry.is_synced || !is_whole || planted(Bug::NoFsync) {
            return Some(Held { id, damaged: !is_whole, is_only_unsynced: false });
        }
        match with_timeout(id.bytes, unless_after(gives_up_at, self.0.disk.sync(&entry.name))).await {
            Err(BlobStoreError::Absent) => None,
            outcome => Some(Held { id, damaged: outcome.is_err(), is_only_unsynced: outcome.is_err() }),
        }
    }

    /// Rereads old files to detect bit rot, and removes partial files of interrupted writes. It never
    /// returns.
    pub async fn scrub(&self) {
        let (mut seen_before, mut unnoted_bytes) = (BTreeSet::new(), 0);
        let mut noted_damage = String::new();
        loop {
            // Most files are garbage collected within two steps, so only those that are in two listings are
            // read.
            let is_first_listing = seen_before.is_empty();
            let surveyed = self.survey(move |entries| {
                let seen = BTreeSet::from_iter(entries.into_iter().map(|entry| entry.name));
                let old = seen.intersection(&seen_before).cloned();
                (old.partition::<Vec<_>, _>(|name| name.ends_with(PARTIAL_SUFFIX)), seen)
            });
            let ((partial_names, mut old), seen) = surveyed.await.unwrap_or_default();
            if is_first_listing && seen.contains(DAMAGE_NOTE) {
                noted_damage = self.check_noted_damage().await;
            }
            if seen.contains(SCRUB_CURSOR)
                && let Ok(cursor) = with_timeout(0, self.0.disk.read(SCRUB_CURSOR, 0..PAGE_BYTES)).await
            {
                let done = old.partition_point(|name| name.as_bytes() <= &cursor[..]);
                old.rotate_left(done);
            }
            self.remove_abandoned(partial_names.iter()).await;
            let reread = async {
                for (id, name) in old.into_iter().filter_map(|name| Some((FileId::parse(&name)?, name))) {
                    let _ = self.check(&id).await;
                    unnoted_bytes += id.bytes.clamp(PAGE_BYTES, SCRUB_BYTES_PER_CURSOR);
                    if unnoted_bytes >= SCRUB_BYTES_PER_CURSOR {
                        unnoted_bytes = 0;
                        self.note_damage(&mut noted_damage).await;
                        // A cursor that is lost or torn only changes where a pass begins.
                        let _ = with_timeout(0, self.0.disk.write(SCRUB_CURSOR, name.into())).await;
                    }
                    sleep(Duration::from_secs_f64(id.bytes.min(1 << 32) as f64 / SCRUB_BYTES_PER_S)).await;
                }
            };
            tokio::select! {
                biased;
                () = reread => {}
                () = self.sweep() => {}
            }
            seen_before = seen;
            self.note_damage(&mut noted_damage).await;
            sleep(SCRUB_PAUSE).await;
        }
    }

    /// A pass can take days, so this removes partial files meanwhile. It never returns.
    async fn sweep(&self) {
        let mut seen_before = BTreeSet::new();
        loop {
            sleep(SWEEP_PAUSE + SWEEP_PAUSE_PER_FILE.mul_f64(self.file_count() as f64)).await;
            let surveyed = self.survey(|entries| {
                BTreeSet::from_iter(
                    entries.into_iter().map(|it| it.name).filter(|it| it.ends_with(PARTIAL_SUFFIX)),
                )
            });
            let seen = surveyed.await.unwrap_or_default();
            self.remove_abandoned(seen.intersection(&seen_before)).await;
            seen_before = seen;
        }
    }

    /// Removes those of the partial files that have no writer. Each has been in two listings.
    async fn remove_abandoned(&self, partial_names: impl Iterator<Item = &String>) {
        for name in partial_names {
            if !self.is_being_written(name) {
                let _ = with_timeout(0, self.0.disk.remove(name)).await;
            }
        }
    }

    /// Marks again those files of the note that are still damaged, and returns the note.
    async fn check_noted_damage(&self) -> String {
        let whole = 0..DAMAGE_NOTE_NAMES_MAX as u64 * NAME_BYTES_MAX;
        let bytes = with_timeout(0, self.0.disk.read(DAMAGE_NOTE, whole)).await.unwrap_or_default();
        let note = String::from_utf8_lossy(&bytes).into_owned();
        for id in note.lines().filter_map(FileId::parse) {
            let _ = self.check(&id).await;
        }
        note
    }

    /// Writes the note, unless `noted` is up to date.
    async fn note_damage(&self, noted: &mut String) {
        let note = String::from_iter(
            self.0.damaged.lock().iter().take(DAMAGE_NOTE_NAMES_MAX).map(|id| format!("{id}\n")),
        );
        if note != *noted
            && with_timeout(0, self.0.disk.write(DAMAGE_NOTE, note.clone().into())).await.is_ok()
        {
            *noted = note;
        }
    }

    fn is_being_written(&self, partial: &str) -> bool {
        let id = FileId::of_partial(partial);
        let job_writes = self.0.job_writes.lock().upgrade();
        id.zip(job_writes).is_some_and(|(id, claim)| *claim == (id.job, id.generation))
            || self.0.writing.lock().get(partial).is_some_and(|claim| claim.strong_count() > 0)
    }

    /// Protects `partial` from the scrubber until the returned value is dropped.
    fn claim(&self, partial: &str) -> Arc<()> {
        let claim = Arc::new(());
        let mut writing = self.0.writing.lock();
        writing.retain(|_, claim| claim.strong_count() > 0);
        writing.insert(partial.to_owned(), Arc::downgrade(&claim));
        claim
    }
}

async fn unless_after(
    at: Option<Instant>,
    sync: impl Future<Output = std::io::Result<()>>,
) -> std::io::Result<()> {
    match at {
        None => sync.await,
        Some(at) if Instant::now() >= at => Err(std::io::ErrorKind::TimedOut.into()),
        Some(at) => tokio::time::timeout_at(at, sync).await?,
    }
}

async fn with_timeout<T>(bytes: u64, work: impl Future<Output = io::Result<T>>) -> Result<T, BlobStoreError> {
    match timeout(DISK_TIMEOUT + Duration::from_micros(bytes), work).await {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error)) if error.kind() == io::ErrorKind::NotFound => Err(BlobStoreError::Absent),
        Ok(Err(error)) => Err(BlobStoreError::Disk(error.to_string())),
        Err(_) => Err(BlobStoreError::Disk("it does not answer".into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::LocalDisk;

    #[tokio::test]
    async fn rot_and_wiping_show_in_the_inventory() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("files");
        let blob_store = BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(path.clone())));
        let file = File::new("j".parse().unwrap(), 1, 1, Kind::Shard, Bytes::from_static(b"weights"));
        let damage = async || {
            blob_store.listing(None).await.unwrap().files.iter().map(|held| held.damaged).collect::<Vec<_>>()
        };

        blob_store.put(&file, None).await.unwrap();
        assert_eq!(damage().await, [false]);
        std::fs::write(path.join(file.id().to_string()), b"weightz").unwrap();
        assert_eq!(blob_store.check(file.id()).await, Err(BlobStoreError::Damaged));
        assert_eq!(damage().await, [true]);
        blob_store.put(&file, None).await.unwrap();
        assert_eq!(damage().await, [false]);
        std::fs::remove_dir_all(&path).unwrap();
        assert!(damage().await.is_empty());
    }

    #[tokio::test]
    async fn a_link_that_is_asked_for_again_stays_a_link_unless_it_is_damaged() {
        use std::os::unix::fs::MetadataExt;

        let folder = tempfile::tempdir().unwrap();
        let blob_store =
            BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(folder.path().into())));
        let [from, to] = ["parent", "fork"]
            .map(|job| File::new(job.parse().unwrap(), 1, 1, Kind::Shard, "weights".into()));
        let path = folder.path().join(to.id().to_string());
        blob_store.put(&from, None).await.unwrap();
        for _ in 0..2 {
            blob_store.link(from.id(), to.id()).await.unwrap();
            assert_eq!(path.metadata().unwrap().nlink(), 2);
        }
        std::fs::remove_file(&path).unwrap();
        std::fs::write(&path, "weightz").unwrap();
        blob_store.link(from.id(), to.id()).await.unwrap();
        assert_eq!(blob_store.check(to.id()).await, Ok(()));
    }

    #[test]
    fn the_scrubber_spares_the_partial_files_of_the_current_generation_alone() {
        let blob_store = BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new("unused".into())));
        let is_spared = |generation| {
            let file = File::new("j".parse().unwrap(), 1, generation, Kind::Shard, Bytes::new());
            blob_store.is_being_written(&format!("{}.job-0{PARTIAL_SUFFIX}", file.id()))
        };
        let claim = blob_store.expect_job_writes("j".parse().unwrap(), 7);
        assert!(is_spared(7) && !is_spared(6));
        drop(claim);
        assert!(!is_spared(7));
    }

    #[tokio::test]
    async fn a_scrubber_that_restarts_after_one_file_goes_on_with_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let weights = Bytes::from(vec![7; SCRUB_BYTES_PER_CURSOR as usize]);
        let files = ["a", "z"].map(|job| File::new(job.parse().unwrap(), 1, 1, Kind::Shard, weights.clone()));
        for file in &files {
            std::fs::write(folder.path().join(file.id().to_string()), vec![8; weights.len()]).unwrap();
        }
        for file in files.iter().map(File::id) {
            let blob_store =
                BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(folder.path().into())));
            let noted = async {
                while std::fs::read_to_string(folder.path().join(SCRUB_CURSOR)).ok() != Some(file.to_string())
                {
                    sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::select! {
                biased;
                () = noted => {}
                () = blob_store.scrub() => {}
            }
            assert_eq!(Vec::from_iter(blob_store.0.damaged.lock().iter()), [file]);
            std::fs::remove_file(folder.path().join(DAMAGE_NOTE)).unwrap();
        }
    }

    #[tokio::test]
    async fn damage_that_was_found_before_a_restart_is_marked_again_unless_it_is_repaired() {
        let folder = tempfile::tempdir().unwrap();
        let start = || BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(folder.path().into())));
        let [damaged, repaired] =
            ["a", "z"].map(|job| File::new(job.parse().unwrap(), 1, 1, Kind::Shard, "weights".into()));
        let before = start();
        for id in [damaged.id(), repaired.id()] {
            std::fs::write(folder.path().join(id.to_string()), "weightz").unwrap();
            assert_eq!(before.check(id).await, Err(BlobStoreError::Damaged));
        }
        let noted = async {
            let lines =
                || std::fs::read_to_string(folder.path().join(DAMAGE_NOTE)).map(|it| it.lines().count());
            while lines().ok() != Some(2) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = noted => {}
            () = before.scrub() => {}
        }
        before.put(&repaired, None).await.unwrap();

        let after = start();
        after.check_noted_damage().await;
        assert_eq!(Vec::from_iter(after.0.damaged.lock().iter()), [damaged.id()]);
    }

    #[tokio::test]
    async fn a_large_file_is_checked_to_its_last_byte() {
        let folder = tempfile::tempdir().unwrap();
        let blob_store =
            BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(folder.path().into())));
        let mut bytes = vec![7; 2 * CHECK_BYTES_AT_ONCE as usize + 1];
        let file = File::new("j".parse().unwrap(), 1, 1, Kind::Records, bytes.clone().into());
        blob_store.put(&file, None).await.unwrap();
        assert_eq!(blob_store.check(file.id()).await, Ok(()));
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(folder.path().join(file.id().to_string()), bytes).unwrap();
        assert_eq!(blob_store.check(file.id()).await, Err(BlobStoreError::Damaged));
    }
}
