//! What the files of a folder take, as running totals, so that storing one more need not look at the others.
//!
//! Invariant: the totals have every change that a process of this machine had made when they were asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, os::unix::fs::MetadataExt};

use parking_lot::Mutex;

use super::FileId;
use super::disk_limit::{Usage, content_key};
use super::file::PARTIAL_SUFFIX;
use super::folder_index::FolderEvents;
use crate::JobId;

/// A folder with fewer files is scanned in a millisecond, and an account has few inotify instances.
const FOLLOWED_FILES_MIN: usize = 256;
/// A scan that takes longer may never return, so others do not wait for it.
const TURN_AWAITED_FOR: Duration = Duration::from_secs(5);
/// Files that are renamed just as they are looked at are followed so often.
const ROUNDS_MAX: usize = 8;

/// Keeps the totals of one folder. All methods block.
#[derive(Default)]
pub(super) struct Tally {
    followed: Mutex<Option<(FolderEvents, Totals)>>,
    file_count: AtomicUsize,
}

#[derive(Default)]
pub(super) struct Totals {
    /// The inode and the length of each.
    files: BTreeMap<Box<str>, (u64, u64)>,
    partial_names: BTreeSet<Box<str>>,
    by_inode: Distinct<u64>,
    by_content: Distinct<Box<str>>,
    by_job: BTreeMap<Box<str>, u64>,
}

/// A sum of lengths in which each key counts once.
#[derive(Default)]
struct Distinct<Key> {
    /// How many names have each key, and its length.
    names: BTreeMap<Key, (usize, u64)>,
    bytes: u64,
}

impl<Key: Ord> Distinct<Key> {
    fn add(&mut self, key: Key, bytes: u64) {
        let (count, known_bytes) = self.names.entry(key).or_default();
        self.bytes = self.bytes.wrapping_sub(*known_bytes).wrapping_add(bytes);
        (*count, *known_bytes) = (*count + 1, bytes);
    }

    fn remove(&mut self, key: &Key) {
        let (count, bytes) = self.names.get_mut(key).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.bytes = self.bytes.wrapping_sub(*bytes);
            self.names.remove(key);
        }
    }
}

impl Tally {
    /// Reads the current totals. `progress` rises with each file that has to be looked at.
    pub fn read<T>(
        &self,
        folder: &Path,
        progress: &AtomicU64,
        read: impl FnOnce(&Totals) -> T,
    ) -> io::Result<T> {
        let is_crowded = self.file_count.load(Relaxed) >= FOLLOWED_FILES_MIN;
        let mut followed = is_crowded.then(|| self.followed.try_lock_for(TURN_AWAITED_FOR)).flatten();
        let known = followed.as_mut().and_then(|it| it.take());
        let (events, totals) = match known
            .and_then(|(events, totals)| totals.follow(events, folder, progress))
        {
            Some((events, totals)) => (Some(events), totals),
            None => {
                (followed.as_ref().and_then(|_| FolderEvents::begin(folder)), Totals::scan(folder, progress)?)
            }
        };
        let value = read(&totals);
        self.file_count.store(totals.files.len(), Relaxed);
        if let Some(followed) = followed.as_mut().filter(|_| totals.files.len() >= FOLLOWED_FILES_MIN) {
            **followed = events.map(|events| (events, totals));
        }
        Ok(value)
    }
}

impl Totals {
    /// What all files take. One with several names counts once.
    pub fn taken_bytes(&self) -> u64 {
        self.by_inode.bytes
    }

    pub fn usage(&self, job: &JobId) -> Usage {
        let partial_files = self.partial_names.iter().map(|name| (&**name, self.files[name].1));
        let used_bytes = self.by_job.get(job.as_str()).copied().unwrap_or(0);
        Usage::new(job, [used_bytes, self.by_content.bytes], partial_files)
    }

    fn scan(folder: &Path, progress: &AtomicU64) -> io::Result<Self> {
        let mut totals = Self::default();
        for entry in fs::read_dir(folder)?.flatten() {
            progress.fetch_add(1, Relaxed);
            totals.set(&entry.file_name().to_string_lossy(), entry.metadata().ok());
        }
        Ok(totals)
    }

    fn follow(
        mut self,
        mut events: FolderEvents,
        folder: &Path,
        progress: &AtomicU64,
    ) -> Option<(FolderEvents, Self)> {
        for _ in 0..ROUNDS_MAX {
            let mut may_be_renamed = false;
            for name in events.changed_names(folder)? {
                progress.fetch_add(1, Relaxed);
                let file = fs::symlink_metadata(folder.join(&name)).ok();
                may_be_renamed |= file.is_none() && name.ends_with(PARTIAL_SUFFIX);
                self.set(&name, file);
            }
            if !may_be_renamed {
                break;
            }
        }
        Some((events, self))
    }

    fn set(&mut self, name: &str, file: Option<fs::Metadata>) {
        let (job, content) = (FileId::job_in_name(name), Box::from(content_key(name)));
        let mut job_bytes = self.by_job.remove(job).unwrap_or(0);
        if let Some((inode, bytes)) = self.files.remove(name) {
            self.partial_names.remove(name);
            self.by_inode.remove(&inode);
            self.by_content.remove(&content);
            job_bytes = job_bytes.wrapping_sub(bytes);
        }
        if let Some((inode, bytes)) = file.map(|it| (it.ino(), it.len())) {
            self.files.insert(name.into(), (inode, bytes));
            self.partial_names.extend(name.ends_with(PARTIAL_SUFFIX).then(|| name.into()));
            self.by_inode.add(inode, bytes);
            self.by_content.add(content, bytes);
            job_bytes = job_bytes.wrapping_add(bytes);
        }
        self.by_job.extend((job_bytes > 0).then(|| (job.into(), job_bytes)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::synced::Synced;
    use crate::files::{File, Kind};

    #[test]
    fn the_totals_follow_any_writer_and_look_only_at_what_has_changed() {
        let (folder, tally) = (tempfile::tempdir().unwrap(), Tally::default());
        let (folder, job) = (folder.path(), "j".parse().unwrap());
        let id =
            |job: &str| File::new(job.parse().unwrap(), 1, 1, Kind::Shard, "weights".into()).id().clone();
        let [partial, whole, link] = [id("j").partial_name("0"), id("j").to_string(), id("fork").to_string()]
            .map(|it| folder.join(it));
        (0..FOLLOWED_FILES_MIN).for_each(|number| fs::write(folder.join(number.to_string()), "").unwrap());
        (0..2).for_each(|_| tally.read(folder, &AtomicU64::default(), |_| ()).unwrap());
        let changes: [(&dyn Fn() -> io::Result<()>, u64); 6] = [
            (&|| fs::write(&partial, "wei"), 3),
            (&|| fs::write(&partial, "weights"), 7),
            (&|| fs::rename(&partial, &whole), 7),
            (&|| fs::hard_link(&whole, &link), 7),
            (&|| fs::remove_file(&whole), 7),
            (&|| fs::remove_file(&link), 0),
        ];
        for (change, taken_bytes) in changes {
            change().unwrap();
            let looked_at = AtomicU64::default();
            let totals = tally.read(folder, &looked_at, |it| (it.usage(&job), it.taken_bytes())).unwrap();
            assert_eq!(totals, (Usage::of(&job, &Synced::default().list(folder).unwrap()), taken_bytes));
            assert!(looked_at.into_inner() <= 2);
        }
    }
}
