//! This machine's copies of data sets that live on S3: one folder for each, named by its digest.
//!
//! - Nothing here is trusted, locked against writers or synced. Readers check what they read, and a hole, a torn
//!   write or a flipped bit only makes them fetch that page again. The cache may be deleted at any time.
//! - The copies together take at most half of the space that the disk's other files leave, so checkpoints keep
//!   room. A data set that does not fit is not cached at all. One that is being read is never evicted.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// `TRIMTAB_DATA_CACHE`, or `trimtab/data` in the user's cache folder.
pub(super) fn root() -> PathBuf {
    let variable = |name| std::env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let user = || variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
    variable("TRIMTAB_DATA_CACHE")
        .unwrap_or_else(|| user().unwrap_or_else(std::env::temp_dir).join("trimtab/data"))
}

/// One data set's folder, which stays for as long as this does.
#[derive(Debug)]
pub(super) struct CacheEntry {
    folder: PathBuf,
    _in_use: File,
}

impl CacheEntry {
    pub fn open(digest: blake3::Hash) -> io::Result<Self> {
        let _root = lock_root()?;
        let folder = root().join(digest.to_string());
        fs::create_dir_all(&folder)?;
        let in_use = File::open(&folder)?;
        in_use.lock_shared()?;
        in_use.set_modified(SystemTime::now())?;
        Ok(Self { folder, _in_use: in_use })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    /// Opens a file for reading and writing, and makes it if it is absent.
    pub fn file(&self, name: &str) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(false).open(self.path(name))
    }

    /// Makes room for files of these sizes, and creates them as holes. Returns whether any was new.
    pub fn reserve(&self, files: &[(String, u64)]) -> io::Result<bool> {
        let is_reserved = |(name, bytes): &(String, u64)| {
            fs::metadata(self.path(name)).is_ok_and(|found| found.len() == *bytes)
        };
        let _root = lock_root()?;
        if files.iter().all(is_reserved) {
            return Ok(false);
        }
        let mut others = list_usage()?;
        let disk = rustix::fs::statvfs(&self.folder)?;
        let allocated_bytes: u64 = others.iter().map(|entry| entry.allocated_bytes).sum();
        others.retain(|entry| entry.folder != self.folder);
        let budget_bytes = (disk.f_bavail * disk.f_frsize + allocated_bytes) / 2;
        let needed_bytes = files.iter().map(|(_, bytes)| bytes).sum();
        let evicted = evictions(others, needed_bytes, budget_bytes).ok_or_else(|| {
            io::Error::other(format!("it has {needed_bytes} bytes, and the cache may take {budget_bytes}"))
        })?;
        evicted.iter().try_for_each(fs::remove_dir_all)?;
        files.iter().try_for_each(|(name, bytes)| self.file(name)?.set_len(*bytes))?;
        Ok(true)
    }
}

/// Held while entries are made, sized or evicted, which takes a few system calls.
pub(super) fn lock_root() -> io::Result<File> {
    // The data may be private to the holder of the credentials.
    std::os::unix::fs::DirBuilderExt::mode(fs::DirBuilder::new().recursive(true), 0o700).create(root())?;
    let root = File::open(root())?;
    root.lock()?;
    Ok(root)
}

#[derive(Clone, Debug)]
struct Usage {
    folder: PathBuf,
    /// When it is full.
    reserved_bytes: u64,
    allocated_bytes: u64,
    opened_at: SystemTime,
    is_in_use: bool,
}

fn list_usage() -> io::Result<Vec<Usage>> {
    let measure = |folder: &Path| {
        let files: Vec<_> = fs::read_dir(folder)?.flatten().flat_map(|file| file.metadata()).collect();
        io::Result::Ok(Usage {
            folder: folder.to_owned(),
            reserved_bytes: files.iter().map(fs::Metadata::len).sum(),
            allocated_bytes: files.iter().map(|file| file.blocks() * 512).sum(),
            opened_at: folder.metadata()?.modified()?,
            is_in_use: File::open(folder)?.try_lock().is_err(),
        })
    };
    // Only folders that are named like a digest, in case the cache shares its place with something else.
    let is_entry =
        |entry: &fs::DirEntry| blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()).is_ok();
    Ok(fs::read_dir(root())?.flatten().filter(is_entry).flat_map(|entry| measure(&entry.path())).collect())
}

/// The least recently opened entries that must go to make room; `None` if no choice would.
fn evictions(mut entries: Vec<Usage>, needed_bytes: u64, budget_bytes: u64) -> Option<Vec<PathBuf>> {
    let mut total_bytes = needed_bytes + entries.iter().map(|entry| entry.reserved_bytes).sum::<u64>();
    entries.sort_by_key(|entry| entry.opened_at);
    let mut idle = entries.into_iter().filter(|entry| !entry.is_in_use);
    let mut evicted = Vec::new();
    while total_bytes > budget_bytes {
        let entry = idle.next()?;
        total_bytes -= entry.reserved_bytes;
        evicted.push(entry.folder);
    }
    Some(evicted)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_oldest_idle_entries_go_and_none_goes_in_vain() {
        let entry = |name: &str, opened_at_s, is_in_use| Usage {
            folder: name.into(),
            reserved_bytes: 10,
            allocated_bytes: 0,
            opened_at: SystemTime::UNIX_EPOCH + Duration::from_secs(opened_at_s),
            is_in_use,
        };
        let entries = vec![entry("new", 3, false), entry("busy", 1, true), entry("old", 2, false)];
        let evicted = |needed_bytes| evictions(entries.clone(), needed_bytes, 40);
        assert_eq!(evicted(10), Some(vec![]));
        assert_eq!(evicted(11), Some(vec!["old".into()]));
        assert_eq!(evicted(30), Some(vec!["old".into(), "new".into()]));
        assert_eq!(evicted(31), None);
    }
}
