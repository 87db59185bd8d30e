//! A folder that can be opened only once it is whole. Data sets and exports are written this way.
//!
//! - Files are made in a hidden folder, synced, and renamed into place. Nothing is ever replaced.
//! - A writer holds a lock on its hidden folder. What a killed writer left has none, and the next
//!   writer of the same folder deletes it, with any files that it had moved into place before the last.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;

use crate::DataError;

/// A younger folder may belong to a writer that is just about to lock it.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);
/// In a hidden folder whose files are being moved one by one, this lists the [`identity`] of each, in that order.
const MOVING: &str = ".moving";

/// A folder being filled. Dropped before [`StagedFolder::finish`], it leaves nothing behind.
#[derive(Debug)]
pub struct StagedFolder {
    out: PathBuf,
    staging: TempDir,
    locked: File,
}

impl StagedFolder {
    /// Starts a folder that will appear at `out`, which must be new or empty.
    pub fn create(out: &Path) -> Result<Self, DataError> {
        let staged = Self::create_beside_contents(out)?;
        if staged.is_occupied() {
            return Err(occupied(out));
        }
        Ok(staged)
    }

    /// Like `create`, for a caller that may only want to compare with what `out` holds.
    pub(crate) fn create_beside_contents(out: &Path) -> Result<Self, DataError> {
        let stage = || {
            let out = std::path::absolute(out)?;
            // A folder that exists may be a mount point or the working directory, so it must stay.
            let place = if out.exists() { &out } else { out.parent().unwrap_or(&out) };
            fs::create_dir_all(place)?;
            delete_abandoned(place, &prefix(&out));
            let staging = tempfile::Builder::new().prefix(&prefix(&out)).tempdir_in(place)?;
            let locked = File::open(&staging)?;
            // A file system without locks only loses the tidying up.
            let _ = locked.lock();
            Ok(Self { out, staging, locked })
        };
        stage().map_err(|error: io::Error| {
            DataError::bad_input(out, format!("cannot be written ({error}); choose another folder"))
        })
    }

    /// Where the files are written for now.
    pub fn path(&self) -> &Path {
        self.staging.path()
    }

    /// Syncs the files and puts them in place. `key_file`, without which readers take nothing, comes last.
    pub fn finish(self, key_file: &str) -> Result<(), DataError> {
        if self.is_occupied() {
            return Err(occupied(&self.out));
        }
        let sync = |path: &Path| File::open(path)?.sync_all();
        let publish = || {
            let mut names: Vec<_> =
                fs::read_dir(self.path())?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
            names.iter().try_for_each(|name| sync(&self.path().join(name)))?;
            if self.path().parent() != Some(&self.out) {
                self.locked.sync_all()?;
                fs::rename(self.path(), &self.out)?;
                return self.out.parent().map_or(Ok(()), sync);
            }
            names.sort_by_key(|name| name == key_file);
            let moving = Vec::from_iter(names.iter().filter_map(|name| identity(&self.path().join(name))));
            fs::write(self.path().join(MOVING), moving.join("\n"))?;
            sync(&self.path().join(MOVING))?;
            self.locked.sync_all()?;
            let moved = names.iter().try_for_each(|name| {
                fs::rename(self.path().join(name), self.out.join(name))?;
                sync(&self.out)
            });
            moved.inspect_err(|_| take_back(self.path(), &self.out))
        };
        publish().map_err(DataError::io(&self.out))
    }

    /// Puts one file in place of the one that is there, with the same permissions, and drops the others.
    pub(crate) fn replace_only(self, name: &str) -> Result<(), DataError> {
        let (from, to) = (self.path().join(name), self.out.join(name));
        let replace = || {
            let old = to.metadata()?;
            fs::set_permissions(&from, old.permissions())?;
            // The pool may read it as its owner or through its group. Only root can keep the owner.
            let _ = chown(&from, Some(old.uid()), Some(old.gid()))
                .or_else(|_| chown(&from, None, Some(old.gid())));
            File::open(&from)?.sync_all()?;
            fs::rename(&from, &to)?;
            File::open(&self.out)?.sync_all()
        };
        replace().map_err(DataError::io(&to))
    }

    fn is_occupied(&self) -> bool {
        let prefix = prefix(&self.out);
        let mut entries = fs::read_dir(&self.out).into_iter().flatten().flatten();
        entries.any(|entry| !entry.file_name().to_string_lossy().starts_with(&prefix))
    }
}

fn prefix(out: &Path) -> String {
    format!(".{:.40}.trimtab-partial-", out.file_name().unwrap_or_default().to_string_lossy())
}

fn occupied(out: &Path) -> DataError {
    DataError::bad_input(out, "is not an empty folder; name a new one to write into")
}

/// Stays the same when a file is moved, and changes when it is replaced or written.
fn identity(path: &Path) -> Option<String> {
    let file = fs::symlink_metadata(path).ok()?;
    Some(format!("{} {} {}.{}", file.ino(), file.len(), file.mtime(), file.mtime_nsec()))
}

/// Undoes the moves from `staging` to `out`, unless all of them were made.
fn take_back(staging: &Path, out: &Path) {
    let moving = fs::read_to_string(staging.join(MOVING)).unwrap_or_default();
    let listed_in = |folder| {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries
            .filter(|entry| identity(&entry.path()).is_some_and(|it| moving.lines().any(|line| line == it)))
    };
    if listed_in(staging).next().is_some() {
        for entry in Vec::from_iter(listed_in(out)) {
            let _ = fs::rename(entry.path(), staging.join(entry.file_name()));
        }
    }
}

fn delete_abandoned(place: &Path, prefix: &str) {
    for entry in fs::read_dir(place).into_iter().flatten().flatten() {
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_name().to_string_lossy().starts_with(prefix)
            && (age() > Some(ABANDONED_AFTER) || entry.path().join(MOVING).exists())
            && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok())
        {
            take_back(&entry.path(), place);
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_writer_that_died_among_its_moves_can_be_repeated_and_nothing_else_is_removed() {
        for (moved, is_edited) in [(&["a"][..], false), (&["a"], true), (&["a", "key"], false)] {
            let top = tempfile::tempdir().unwrap();
            let (out, dead) = (top.path(), StagedFolder::create(top.path()).unwrap());
            let moving = ["a", "key"].map(|name| {
                fs::write(dead.path().join(name), "first").unwrap();
                identity(&dead.path().join(name)).unwrap()
            });
            fs::write(dead.path().join(MOVING), moving.join("\n")).unwrap();
            moved.iter().for_each(|name| fs::rename(dead.path().join(name), out.join(name)).unwrap());
            dead.locked.unlock().unwrap();
            if is_edited {
                fs::write(out.join("a"), "the user's").unwrap();
            }
            let is_kept = is_edited || moved.contains(&"key");
            assert_eq!(StagedFolder::create(out).is_err(), is_kept);
            assert!(moved.iter().all(|name| out.join(name).exists() == is_kept));
        }
    }

    #[test]
    fn what_a_dead_writer_left_is_deleted_and_a_live_one_is_neither_disturbed_nor_replaced() {
        for out_exists in [false, true] {
            let top = tempfile::tempdir().unwrap();
            let out = if out_exists { top.path().to_owned() } else { top.path().join("out") };
            let (live, dead) = (StagedFolder::create(&out).unwrap(), StagedFolder::create(&out).unwrap());
            for writer in [&live, &dead] {
                fs::write(writer.path().join("key"), "first").unwrap();
                writer.locked.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            }
            drop(dead.locked);
            let late = StagedFolder::create(&out).unwrap();
            assert!(!dead.staging.path().exists());

            live.finish("key").unwrap();
            fs::write(late.path().join("key"), "second").unwrap();
            assert!(late.finish("key").is_err());
            assert_eq!(fs::read_to_string(out.join("key")).unwrap(), "first");
            assert_eq!(fs::read_dir(top.path()).unwrap().count(), 1);
        }
    }
}
