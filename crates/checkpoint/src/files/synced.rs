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
    time::SystemTime,
};

use parking_lot::Mutex;

use super::DiskEntry;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FileVersion {
    inode: u64,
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

/// All methods block, and none holds a lock during a system call.
#[derive(Default)]
pub(super) struct Synced {
    files: Mutex<BTreeMap<String, FileVersion>>,
    /// The folder whose own name is durable.
    folder: Mutex<Option<FolderIdentity>>,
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
        let mut gone = self.files.lock().clone();
        let (mut found, mut synced) = (Vec::new(), BTreeSet::new());
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            // Garbage collection may remove a file between the listing and this call.
            if let (Ok(name), Ok(metadata)) = (entry.file_name().into_string(), entry.metadata()) {
                let version = FileVersion::from(&metadata);
                synced.extend(gone.remove(&name).filter(|known| *known == version));
                found.push((name, version));
            }
        }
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
