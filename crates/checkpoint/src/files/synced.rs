//! What this process knows to be durable in a folder that others may write to as well.
//!
//! Invariant: a file counts as synced only if this process has synced it, and nothing has changed or replaced it since.
//! A copy has another inode or a later change time, whatever else it preserves.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

use super::DiskEntry;
use super::folder_index::FolderIndex;

/// A scan that finds no file for this long may never return, so the next one begins without it.
const SCAN_STALL_MAX: Duration = Duration::from_secs(5);
/// A folder with fewer files is scanned in a few hundredths of a second.
const INDEXED_FILES_MIN: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileVersion {
    pub inode: u64,
    changed_at: (i64, i64),
    bytes: u64,
}

impl From<&Metadata> for FileVersion {
    fn from(file: &Metadata) -> Self {
        Self { inode: file.ino(), changed_at: (file.ctime(), file.ctime_nsec()), bytes: file.len() }
    }
}

/// Inodes are reused, so the time of creation is part of it where the file system keeps one.
type FolderIdentity = (u64, u64, Option<SystemTime>);

/// All methods block. Only a listing holds a lock during a system call, and only other listings wait for that.
#[derive(Default)]
pub(super) struct Synced {
    files: Mutex<BTreeMap<String, FileVersion>>,
    /// The folder whose own name is durable.
    folder: Mutex<Option<FolderIdentity>>,
    scans: Scans,
    /// A running scan has taken it out.
    index: Mutex<Option<FolderIndex>>,
    /// What the last scan found, or the running one if that is more.
    file_count: AtomicU64,
}

type Scanned = Result<Vec<DiskEntry>, Arc<io::Error>>;

/// Runs one scan of the folder at a time. A scan cannot be cancelled, so those whose callers have given up would otherwise
/// pile up, and slow each other down until none ends in time.
#[derive(Default)]
struct Scans {
    /// The lock that the running scan holds. One that has stalled is left behind with its lock.
    running: Mutex<Arc<Mutex<()>>>,
    /// Rises with each file that a scan finds.
    progress: AtomicU64,
    /// The result of the scan that has not begun yet.
    next: Mutex<Weak<OnceLock<Scanned>>>,
}

impl Scans {
    /// Gives the result of a scan that begins after this call. All who wait meanwhile share it.
    fn share(&self, scan: impl FnOnce() -> io::Result<Vec<DiskEntry>>) -> io::Result<Vec<DiskEntry>> {
        let shared = {
            let mut next = self.next.lock();
            let shared = next.upgrade().unwrap_or_default();
            *next = Arc::downgrade(&shared);
            shared
        };
        shared.get_or_init(|| {
            // Only one thread waits here at a time, since the others share its scan.
            let (mut running, mut seen) = (self.running.lock().clone(), self.progress.load(Relaxed));
            while running.try_lock_for(SCAN_STALL_MAX).is_none() {
                let progress = self.progress.load(Relaxed);
                if std::mem::replace(&mut seen, progress) == progress {
                    running = Arc::default();
                    *self.running.lock() = running.clone();
                }
            }
            let _running = running.lock();
            *self.next.lock() = Weak::new();
            scan().map_err(Arc::new)
        });
        let scanned = Arc::unwrap_or_clone(shared).into_inner().expect("it was just set");
        scanned.map_err(|error| io::Error::new(error.kind(), error))
    }
}

impl Synced {
    pub fn sync(&self, folder: &Path, name: &str) -> io::Result<()> {
        let file = fs::File::open(folder.join(name))?;
        let version = FileVersion::from(&file.metadata()?);
        // Listings that overlap ask for the same files.
        if self.files.lock().get(name) != Some(&version) {
            file.sync_data()?;
            self.files.lock().insert(name.to_owned(), version);
        }
        Ok(())
    }

    pub fn forget(&self, name: &str) {
        self.files.lock().remove(name);
    }

    /// A rename sets the change time, and would otherwise cost every file a second sync.
    pub fn rename(&self, folder: &Path, from: &str, to: &str) -> io::Result<()> {
        let file = fs::File::open(folder.join(from))?;
        let synced = self.files.lock().remove(from);
        let was_synced = synced == Some(FileVersion::from(&file.metadata()?));
        fs::rename(folder.join(from), folder.join(to))?;
        if was_synced {
            let version = FileVersion::from(&file.metadata()?);
            self.files.lock().insert(to.to_owned(), version);
        }
        Ok(())
    }

    /// So does a link, for every name that the file has.
    pub fn link(&self, folder: &Path, from: &str, to: &str) -> io::Result<()> {
        let file = fs::File::open(folder.join(from))?;
        let synced = self.files.lock().get(from).copied();
        let was_synced = synced == Some(FileVersion::from(&file.metadata()?));
        fs::hard_link(folder.join(from), folder.join(to))?;
        if was_synced {
            let version = FileVersion::from(&file.metadata()?);
            self.files.lock().extend([from, to].map(|name| (name.to_owned(), version)));
        }
        Ok(())
    }

    /// Also syncs the ancestors of a folder that is new to this process, since any may have been created with it.
    pub fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        let opened = fs::File::open(folder)?;
        opened.sync_all()?;
        let metadata = opened.metadata()?;
        let identity = Some((metadata.dev(), metadata.ino(), metadata.created().ok()));
        if *self.folder.lock() != identity {
            // An ancestor that this process may not open was not made for it.
            for ancestor in fs::canonicalize(folder)?.ancestors().skip(1).flat_map(fs::File::open) {
                if ancestor.metadata()?.dev() == metadata.dev() {
                    match ancestor.sync_all() {
                        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {} // a read-only image
                        other => other?,
                    }
                }
            }
            *self.folder.lock() = identity;
        }
        Ok(())
    }

    pub fn list(&self, folder: &Path) -> io::Result<Vec<DiskEntry>> {
        self.scans.share(|| self.scan(folder))
    }

    pub fn file_count(&self) -> u64 {
        self.file_count.load(Relaxed)
    }

    fn read_folder(&self, folder: &Path) -> io::Result<Vec<(String, FileVersion)>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            self.scans.progress.fetch_add(1, Relaxed);
            // Garbage collection may remove a file between the listing and this call.
            if let (Ok(name), Ok(metadata)) = (entry.file_name().into_string(), entry.metadata()) {
                found.push((name, FileVersion::from(&metadata)));
                self.file_count.fetch_max(found.len() as u64, Relaxed);
            }
        }
        Ok(found)
    }

    fn read_index_or_folder(&self, folder: &Path) -> io::Result<Vec<(String, FileVersion)>> {
        let index = self.index.lock().take();
        let index = match index.and_then(|index| index.refresh(folder)) {
            Some(index) => index,
            None if self.file_count() < INDEXED_FILES_MIN => return self.read_folder(folder),
            None => {
                let Some(mut index) = FolderIndex::begin(folder) else { return self.read_folder(folder) };
                index.files = self.read_folder(folder)?.into_iter().collect();
                index
            }
        };
        let found = index.files.iter().map(|(name, version)| (name.clone(), *version)).collect();
        *self.index.lock() = Some(index);
        Ok(found)
    }

    fn scan(&self, folder: &Path) -> io::Result<Vec<DiskEntry>> {
        let mut gone = self.files.lock().clone();
        let found = self.read_index_or_folder(folder)?;
        let synced =
            found.iter().filter_map(|(name, version)| gone.remove(name).filter(|known| known == version));
        let synced = BTreeSet::from_iter(synced);
        self.file_count.store(found.len() as u64, Relaxed);
        self.files.lock().retain(|name, _| !gone.contains_key(name));
        // A sync under one name holds for the file's others.
        let entry = |(name, version): (String, FileVersion)| DiskEntry {
            name,
            bytes: version.bytes,
            is_synced: synced.contains(&version),
        };
        Ok(found.into_iter().map(entry).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listings_that_arrive_during_a_scan_share_the_next_one() {
        let (scans, begun) = (Scans::default(), Mutex::new(0));
        let scan = || {
            *begun.lock() += 1;
            Ok(vec![DiskEntry { name: String::new(), bytes: *begun.lock(), is_synced: false }])
        };
        std::thread::scope(|scope| {
            let mut later = Vec::new();
            let first = scans.share(|| {
                let entries = scan();
                later.extend((0..20).map(|_| scope.spawn(|| scans.share(scan))));
                while scans.next.lock().strong_count() < 20 && !later.iter().any(|it| it.is_finished()) {
                    std::thread::yield_now();
                }
                entries
            });
            assert_eq!(first.unwrap()[0].bytes, 1);
            later.into_iter().for_each(|listing| assert_eq!(listing.join().unwrap().unwrap()[0].bytes, 2));
        });
    }

    #[test]
    fn a_scan_that_hangs_does_not_hold_up_all_later_ones() {
        let (scans, (sender, ended)) = (Arc::new(Scans::default()), std::sync::mpsc::channel());
        let hung = scans.share(|| {
            let scans = scans.clone();
            std::thread::spawn(move || sender.send([(); 2].map(|()| scans.share(|| Ok(Vec::new())).is_ok())));
            assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok([true; 2]));
            Ok(Vec::new())
        });
        hung.unwrap();
    }

    #[test]
    fn the_count_of_files_follows_the_scans() {
        let (folder, synced) = (tempfile::tempdir().unwrap(), Synced::default());
        let count = || synced.list(folder.path()).map(|_| synced.file_count()).unwrap();
        ["a", "b"].into_iter().for_each(|name| fs::write(folder.path().join(name), "").unwrap());
        assert_eq!(count(), 2);
        fs::remove_file(folder.path().join("a")).unwrap();
        assert_eq!(count(), 1);
    }

    #[test]
    fn a_file_is_synced_until_something_else_takes_its_place() {
        let (folder, synced) = (tempfile::tempdir().unwrap(), Synced::default());
        let (folder, is_synced) = (folder.path(), |folder| synced.list(folder).unwrap()[0].is_synced);
        fs::write(folder.join("partial"), "weights").unwrap();
        assert!(!is_synced(folder));
        synced.sync(folder, "partial").unwrap();
        synced.rename(folder, "partial", "file").unwrap();
        assert!(is_synced(folder));
        assert!(!Synced::default().list(folder).unwrap()[0].is_synced, "a new process knows nothing");

        fs::copy(folder.join("file"), folder.join("copy")).unwrap();
        fs::rename(folder.join("copy"), folder.join("file")).unwrap();
        assert!(!is_synced(folder));
        synced.sync(folder, "file").unwrap();
        assert!(is_synced(folder));

        // Change times advance only with the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::write(folder.join("file"), "weights").unwrap();
        assert!(!is_synced(folder));
    }
}
