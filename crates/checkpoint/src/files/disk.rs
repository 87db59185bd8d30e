//! The disk interface: one flat folder with exactly the durability guarantees of a POSIX file system.
//!
//! A file's content survives a power loss only after `sync`, and its name only after `sync_folder`.

use std::os::unix::fs::DirBuilderExt;
use std::{
    fs,
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use tokio::time::timeout;

use super::synced::Synced;
use super::totals::{Tally, Totals};
use super::{FileId, Identity, Usage};
use crate::JobId;

/// The alignment of direct I/O, both in memory and on disk.
const DIRECT_ALIGNMENT: usize = 4096;
/// The size of one direct write. Smaller files go through the page cache.
const DIRECT_BYTES: usize = 1 << 20;
/// Buffered writes are synced after this many bytes, so that no single call takes long on a slow disk.
const UNSYNCED_BYTES_MAX: usize = 4 << 20;
const READ_BYTES_AT_ONCE: u64 = 1 << 20;
/// A disk that makes no progress for this long has hung. The limit leaves a job time to recover within 30 s.
const STALL_MAX: Duration = Duration::from_secs(18);
/// A stall is counted in ticks and not by the clock, so that a process that was frozen does not blame its
/// disk.
const STALL_TICK: Duration = Duration::from_millis(500);

/// Counts the parts of one operation that are done.
type Progress = AtomicU64;

/// One file of a folder.
#[derive(Clone, Debug)]
pub struct DiskEntry {
    /// Its name.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// Whether its content is known to be durable. That of a file which another process wrote or copied is not.
    pub is_synced: bool,
}

/// The operations that saving needs from a disk.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Creates or replaces a file.
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Makes a file's content durable.
    async fn sync(&self, name: &str) -> io::Result<()>;
    /// Renames a file, replacing any other of that name.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file a second name, which must be unused. Not every file system can.
    async fn link(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Makes all creations, renames and removals so far durable.
    async fn sync_folder(&self) -> io::Result<()>;
    /// Reads a range, or the part of it that the file has.
    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;
    /// Drops what is cached of a durable file, so that the next read comes from the device.
    async fn evict(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
    /// Removes a file.
    async fn remove(&self, name: &str) -> io::Result<()>;
    /// Every file.
    async fn list(&self) -> io::Result<Vec<DiskEntry>>;
    /// About how many files it has, as far as its listings have found so far. This never waits.
    fn file_count(&self) -> u64 {
        0
    }
    /// Whether it is known to have had none of a pool's files when this process took it. This never waits.
    fn began_empty(&self) -> bool {
        false
    }
    /// What it holds, for one `job`, if it can tell without a listing.
    async fn usage(&self, _job: &JobId) -> io::Result<Option<Usage>> {
        Ok(None)
    }
    /// The space left.
    async fn free_bytes(&self) -> io::Result<u64>;
    /// Whether nothing shows that the folder is new, or a restored copy, since it was last sealed.
    async fn is_sealed(&self) -> io::Result<bool> {
        Ok(true)
    }
    /// Declares the folder to be current.
    async fn seal(&self) -> io::Result<()> {
        Ok(())
    }
}

/// A folder on this machine. It is recreated if it disappears, so a wiped disk behaves like an empty one.
pub struct LocalDisk {
    folder: Arc<Path>,
    synced: Arc<Synced>,
    tally: Arc<Tally>,
    /// Refers to the last write that timed out, for as long as its system call has not returned.
    hung: Mutex<Weak<Progress>>,
    capacity_bytes: Option<u64>,
    release_thread_memory: fn(),
    identity: Option<Arc<Identity>>,
    began_empty: bool,
}

impl LocalDisk {
    /// Uses `folder`, which need not exist yet.
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder: folder.into(),
            synced: Arc::default(),
            tally: Arc::default(),
            hung: Mutex::default(),
            capacity_bytes: None,
            release_thread_memory: || (),
            identity: None,
            began_empty: false,
        }
    }

    /// Counts no more space as free than the files leave of `capacity_bytes`. It is the blob store that refuses writes.
    pub fn with_capacity(self, capacity_bytes: Option<u64>) -> Self {
        Self { capacity_bytes, ..self }
    }

    /// Has each thread call `release_thread_memory` when it has done an operation.
    pub fn with_release(self, release_thread_memory: fn()) -> Self {
        Self { release_thread_memory, ..self }
    }

    /// Lists nothing while the folder is somebody else's, and keeps its seal.
    pub fn with_identity(self, identity: Arc<Identity>) -> Self {
        let is_stored = |entry: fs::DirEntry| entry.file_name().to_str().and_then(FileId::parse).is_some();
        let began_empty = fs::read_dir(&self.folder).is_ok_and(|entries| !entries.flatten().any(is_stored));
        Self { identity: Some(identity), began_empty, ..self }
    }

    /// Runs `work`, which only reads.
    async fn look<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path, &Progress) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run(Arc::default(), work).await
    }

    /// Runs `work`, which changes the disk. It fails at once while an earlier change still hangs, because
    /// waiting for each one to time out would delay a job for minutes.
    async fn change(
        &self,
        work: impl FnOnce(&Path, &Progress) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        if self.hung.lock().strong_count() > 0 {
            return Err(no_answer());
        }
        let progress = Arc::new(Progress::default());
        let outcome = self.run(progress.clone(), work).await;
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            *self.hung.lock() = Arc::downgrade(&progress);
        }
        outcome
    }

    async fn run<T: Send + 'static>(
        &self,
        progress: Arc<Progress>,
        work: impl FnOnce(&Path, &Progress) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (folder, counted, release) = (self.folder.clone(), progress.clone(), self.release_thread_memory);
        let task = tokio::task::spawn_blocking(move || {
            let create = || fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder);
            let created = if folder.is_dir() { Ok(()) } else { create() };
            let outcome = created.and_then(|()| work(&folder, &counted));
            release();
            outcome
        });
        while_it_advances(&progress, async { task.await? }).await
    }
}

fn no_answer() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "it does not answer")
}

/// Waits for `work`, unless `progress` does not change for [`STALL_MAX`]. A hung disk is therefore detected
/// in the same time for any size of file.
async fn while_it_advances<T>(
    progress: &Progress,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (mut work, mut seen, mut still) = (pin!(work), 0, Duration::ZERO);
    while still < STALL_MAX {
        if let Ok(outcome) = timeout(STALL_TICK, &mut work).await {
            return outcome;
        }
        let now = progress.load(Relaxed);
        still = if std::mem::replace(&mut seen, now) == now { still + STALL_TICK } else { Duration::ZERO };
    }
    Err(no_answer())
}

/// Shards bypass the page cache where possible. Nearly all are removed unread two steps later, and allocating
/// pages for them took a twelfth of a virtual machine's CPU time.
fn write_file(path: &Path, bytes: &[u8], progress: &Progress) -> io::Result<()> {
    if bytes.len() >= DIRECT_BYTES {
        match write_directly(path, bytes, progress) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {} // not on this file system
            outcome => return outcome,
        }
    }
    let mut file = fs::File::create(path)?;
    for (index, chunk) in bytes.chunks(UNSYNCED_BYTES_MAX).enumerate() {
        if index > 0 {
            file.sync_data()?;
        }
        file.write_all(chunk)?;
        progress.fetch_add(1, Relaxed);
    }
    Ok(())
}

fn write_directly(path: &Path, bytes: &[u8], progress: &Progress) -> io::Result<()> {
    let mut file = fs::File::create(path)?;
    let (blocks, tail) = bytes.split_at(bytes.len() - bytes.len() % DIRECT_ALIGNMENT);
    let mut memory = vec![0u8; DIRECT_BYTES + DIRECT_ALIGNMENT];
    let padding = memory.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
    fcntl_setfl(&file, OFlags::DIRECT)?;
    for chunk in blocks.chunks(DIRECT_BYTES) {
        let aligned = &mut memory[padding..][..chunk.len()];
        aligned.copy_from_slice(chunk);
        file.write_all(aligned)?;
        progress.fetch_add(1, Relaxed);
    }
    fcntl_setfl(&file, OFlags::empty())?;
    file.write_all(tail)
}

#[async_trait]
impl Disk for LocalDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (name, synced, identity) = (name.to_owned(), self.synced.clone(), self.identity.clone());
        self.change(move |folder, progress| {
            identity.map_or(Ok(()), |identity| identity.restore())?;
            synced.forget(&name);
            write_file(&folder.join(name), &bytes, progress)
        })
        .await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        let (name, synced) = (name.to_owned(), self.synced.clone());
        self.change(move |folder, _| synced.sync(folder, &name)).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to, synced) = (from.to_owned(), to.to_owned(), self.synced.clone());
        self.change(move |folder, _| synced.rename(folder, &from, &to)).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to, synced) = (from.to_owned(), to.to_owned(), self.synced.clone());
        self.change(move |folder, _| synced.link(folder, &from, &to)).await
    }

    async fn sync_folder(&self) -> io::Result<()> {
        let synced = self.synced.clone();
        self.change(move |folder, _| synced.sync_folder(folder)).await
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let name = name.to_owned();
        self.look(move |folder, progress| {
            let mut file = fs::File::open(folder.join(name))?;
            let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
            let mut bytes = Vec::with_capacity(length as usize);
            file.seek(SeekFrom::Start(range.start))?;
            let mut rest = file.take(length);
            while rest.by_ref().take(READ_BYTES_AT_ONCE).read_to_end(&mut bytes)? > 0 {
                progress.fetch_add(1, Relaxed);
            }
            Ok(bytes.into())
        })
        .await
    }

    async fn evict(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.look(move |folder, _| {
            Ok(fadvise(fs::File::open(folder.join(name))?, 0, None, Advice::DontNeed)?)
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let (name, synced) = (name.to_owned(), self.synced.clone());
        self.change(move |folder, _| {
            synced.forget(&name);
            fs::remove_file(folder.join(name))
        })
        .await
    }

    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        let (synced, identity) = (self.synced.clone(), self.identity.clone());
        self.look(move |folder, _| {
            let entries = synced.list(folder)?;
            identity.map_or(Ok(()), |identity| identity.check()).map_err(io::Error::other)?;
            Ok(entries)
        })
        .await
    }

    fn file_count(&self) -> u64 {
        self.synced.file_count()
    }

    fn began_empty(&self) -> bool {
        self.began_empty
    }

    async fn usage(&self, job: &JobId) -> io::Result<Option<Usage>> {
        let (job, tally, identity) = (job.clone(), self.tally.clone(), self.identity.clone());
        self.look(move |folder, progress| {
            identity.map_or(Ok(()), |identity| identity.check()).map_err(io::Error::other)?;
            tally.read(folder, progress, |totals| Some(totals.usage(&job)))
        })
        .await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        let (capacity_bytes, tally) = (self.capacity_bytes, self.tally.clone());
        self.look(move |folder, progress| {
            let unused = match capacity_bytes {
                Some(bytes) => bytes.saturating_sub(tally.read(folder, progress, Totals::taken_bytes)?),
                None => u64::MAX,
            };
            let space = rustix::fs::statvfs(folder)?;
            Ok(space.f_bavail.saturating_mul(space.f_frsize).min(unused))
        })
        .await
    }

    async fn is_sealed(&self) -> io::Result<bool> {
        let Some(identity) = self.identity.clone() else { return Ok(true) };
        self.look(move |_, _| Ok(identity.is_sealed())).await
    }

    async fn seal(&self) -> io::Result<()> {
        let Some(identity) = self.identity.clone() else { return Ok(()) };
        self.change(move |_, _| identity.seal()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_disk_is_waited_for_and_a_hung_one_is_not() {
        let (progress, start) = (Progress::default(), tokio::time::Instant::now());
        let slow_then_hung = async {
            for _ in 0..10 {
                tokio::time::sleep(STALL_MAX / 2).await;
                progress.fetch_add(1, Relaxed);
            }
            std::future::pending::<io::Result<()>>().await
        };
        let error = while_it_advances(&progress, slow_then_hung).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        assert!((6 * STALL_MAX..=6 * STALL_MAX + STALL_TICK).contains(&start.elapsed()));
    }

    #[tokio::test(start_paused = true)]
    async fn while_a_change_hangs_others_fail_at_once_and_reads_go_on() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, (release, released)) =
            (LocalDisk::new(folder.path().to_owned()), std::sync::mpsc::channel::<()>());
        // A blocked thread keeps the paused clock from moving by itself.
        let hang = disk.change(move |_, _| released.recv().map_err(io::Error::other));
        let wind_the_clock = async {
            loop {
                tokio::time::advance(STALL_TICK).await;
            }
        };
        tokio::select! {
            outcome = hang => assert!(outcome.is_err()),
            () = wind_the_clock => {}
        }
        assert!(disk.write("file", Bytes::new()).await.is_err());
        assert!(disk.list().await.unwrap().is_empty());
        release.send(()).unwrap();
        while disk.write("file", Bytes::new()).await.is_err() {
            tokio::task::yield_now().await;
        }
    }

    /// N862. Each fork would otherwise cost the next listing a sync for every name of every file that it shares.
    #[tokio::test]
    async fn a_new_link_leaves_every_name_of_a_durable_file_synced() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(folder.path().to_owned());
        let synced = async || disk.list().await.unwrap().iter().filter(|entry| entry.is_synced).count();
        disk.write("file", Bytes::from_static(b"weights")).await.unwrap();
        disk.link("file", "first").await.unwrap();
        assert_eq!(synced().await, 0);
        disk.sync("file").await.unwrap();
        // Change times advance only with the kernel's tick.
        std::thread::sleep(Duration::from_millis(20));
        disk.link("file", "second").await.unwrap();
        assert_eq!(synced().await, 3);
        std::thread::sleep(Duration::from_millis(20));
        fs::write(folder.path().join("first"), "weights").unwrap();
        assert_eq!(synced().await, 0);
    }

    #[tokio::test]
    async fn files_of_any_length_read_back_as_written() {
        let folder = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(folder.path().to_owned());
        for length in [2 * DIRECT_BYTES + DIRECT_ALIGNMENT + 7, DIRECT_BYTES, DIRECT_BYTES - 1, 0] {
            let bytes: Bytes = (0..length).map(|at| (at % 251) as u8).collect();
            disk.write("file", bytes.clone()).await.unwrap();
            assert!(disk.read("file", 0..u64::MAX).await.unwrap() == bytes, "{length} bytes");
        }
    }
}
