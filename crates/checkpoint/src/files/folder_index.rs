//! The files of a crowded folder, kept up to date from the kernel's events, so that a listing need not look at each.
//!
//! Invariant: after a refresh it has what a scan would find, whichever process of this machine has changed the folder. When it
//! cannot be sure of that, it gives up, and the folder is scanned.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;

use super::synced::FileVersion;

/// The kernel does not see what another machine does to a shared file system.
const AGE_MAX: Duration = Duration::from_secs(60);

/// The kernel's events about one folder.
pub(super) struct FolderEvents {
    /// An inotify instance.
    events: OwnedFd,
    /// As of the last call.
    folder: fs::Metadata,
    begun_at: Instant,
}

impl FolderEvents {
    /// `None` if the folder cannot be watched.
    pub fn begin(folder: &Path) -> Option<Self> {
        let (metadata, events) =
            (fs::metadata(folder).ok()?, inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?);
        let names = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        inotify::add_watch(&events, folder, names | WatchFlags::MODIFY | WatchFlags::ATTRIB).ok()?;
        Some(Self { events, folder: metadata, begun_at: Instant::now() })
    }

    /// The files that have changed since the last call. `None` if there may be others.
    pub fn changed_names(&mut self, folder: &Path) -> Option<BTreeSet<String>> {
        let before = std::mem::replace(&mut self.folder, fs::metadata(folder).ok()?);
        let names = self.read_names()?;
        let is_replaced = (before.dev(), before.ino()) != (self.folder.dev(), self.folder.ino());
        let is_unexplained = names.is_empty() && before.modified().ok() != self.folder.modified().ok();
        if !names.is_empty() && !is_replaced {
            // Some of those changes may have come after the first look.
            self.folder = fs::metadata(folder).ok().filter(|it| it.ino() == before.ino())?;
        }
        (!is_replaced && !is_unexplained && self.begun_at.elapsed() <= AGE_MAX).then_some(names)
    }

    /// An event without a name says that others were lost, or that something has happened to the folder itself.
    fn read_names(&self) -> Option<BTreeSet<String>> {
        let (mut buffer, mut names) = ([MaybeUninit::uninit(); 16 << 10], BTreeSet::new());
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        loop {
            match reader.next() {
                Ok(event) => names.extend(event.file_name()?.to_str().map(str::to_owned)),
                Err(error) => return (error == Errno::AGAIN).then_some(names),
            }
        }
    }
}

pub(super) struct FolderIndex {
    events: FolderEvents,
    pub files: BTreeMap<String, FileVersion>,
}

impl FolderIndex {
    /// An empty one, for the files of a scan that begins afterwards. `None` if the folder cannot be watched.
    pub fn begin(folder: &Path) -> Option<Self> {
        Some(Self { events: FolderEvents::begin(folder)?, files: BTreeMap::new() })
    }

    /// Looks at the files that have changed.
    pub fn refresh(mut self, folder: &Path) -> Option<Self> {
        let names = self.events.changed_names(folder)?;
        let mut inodes = BTreeSet::new();
        for name in &names {
            inodes.extend(self.look_at(folder, name).into_iter().flatten().map(|version| version.inode));
        }
        // An event names only one of a file's links.
        let links =
            self.files.iter().filter(|(name, it)| inodes.contains(&it.inode) && !names.contains(*name));
        for name in Vec::from_iter(links.map(|(name, _)| name.clone())) {
            self.look_at(folder, &name);
        }
        Some(self)
    }

    /// Returns the file's old version and its new one.
    fn look_at(&mut self, folder: &Path, name: &str) -> [Option<FileVersion>; 2] {
        let new = fs::symlink_metadata(folder.join(name)).ok().map(|file| FileVersion::from(&file));
        let old = self.files.remove(name);
        self.files.extend(new.map(|new| (name.to_owned(), new)));
        [old, new]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_every_change_of_the_files_and_gives_up_on_a_folder_that_was_swapped() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("host");
        let path = |name| folder.join(name);
        fs::create_dir(&folder).unwrap();
        let mut index = FolderIndex::begin(&folder).unwrap();
        let changes: [&dyn Fn() -> std::io::Result<()>; 6] = [
            &|| fs::write(path("partial"), "weights"),
            &|| fs::rename(path("partial"), path("file")),
            &|| fs::hard_link(path("file"), path("link")),
            &|| fs::File::options().write(true).open(path("link"))?.set_len(2),
            &|| fs::copy(path("file"), path("copy")).and_then(|_| fs::rename(path("copy"), path("link"))),
            &|| fs::remove_file(path("file")),
        ];
        for change in changes {
            change().unwrap();
            index = index.refresh(&folder).unwrap();
            let scanned = fs::read_dir(&folder).unwrap().map(Result::unwrap);
            let scanned =
                scanned.map(|it| (it.file_name().into_string().unwrap(), (&it.metadata().unwrap()).into()));
            assert!(index.files == scanned.collect());
        }
        fs::rename(&folder, parent.path().join("old")).unwrap();
        fs::create_dir(&folder).unwrap();
        assert!(index.refresh(&folder).is_none());
    }
}
