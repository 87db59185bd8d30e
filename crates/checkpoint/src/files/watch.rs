//! Tells a host at once when somebody else has put a file into its folder, so that it can sync that file.
//!
//! A tool that restores a backup replaces durable files with ones that are not. A host's own files are written under a partial
//! name and then renamed, so any other way in which a file gets its final name or content is somebody else's.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::net::unix::pipe::Receiver;

use super::FileId;

/// What somebody else has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ForeignWrite {
    /// A file has been written or replaced.
    File,
    /// The folder itself may have been replaced, so it needs a new watch.
    Folder,
}

/// The changes of one host's folder.
pub struct FolderWatch {
    folder: PathBuf,
    /// An inotify instance, which is read as a pipe is.
    events: Receiver,
    /// The watch descriptor of the folder's parent.
    parent: Option<i32>,
    /// What links the two events of the latest rename of a partial file.
    own_rename: Option<u32>,
}

impl FolderWatch {
    /// Fails if the folder is missing, or this account has used up its inotify instances.
    pub async fn new(folder: PathBuf) -> io::Result<Self> {
        let begin = move || -> io::Result<(PathBuf, OwnedFd, Option<i32>)> {
            let folder = folder.canonicalize()?;
            let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
            let new_names = WatchFlags::CREATE | WatchFlags::MOVED_TO;
            let parent = folder.parent().and_then(|it| inotify::add_watch(&events, it, new_names).ok());
            inotify::add_watch(&events, &folder, WatchFlags::CLOSE_WRITE | WatchFlags::MOVE)?;
            Ok((folder, events, parent))
        };
        let (folder, events, parent) = tokio::task::spawn_blocking(begin).await??;
        Ok(Self { folder, events: Receiver::from_owned_fd_unchecked(events)?, parent, own_rename: None })
    }

    /// Returns once somebody else has written since the last call.
    pub async fn next(&mut self) -> io::Result<ForeignWrite> {
        let (mut buffer, mut found) = ([MaybeUninit::uninit(); 4096], None);
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        loop {
            let mut take_one = || {
                let event = reader.next()?;
                let name = event.file_name().and_then(|name| name.to_str().ok()).unwrap_or_default();
                let is_folder = Some(event.wd()) == self.parent && self.folder.ends_with(name);
                if is_folder || event.events().intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::IGNORED) {
                    return Ok(Some(ForeignWrite::Folder));
                }
                if event.events().contains(ReadFlags::MOVED_FROM) {
                    self.own_rename = FileId::of_partial(name).map(|_| event.cookie());
                }
                let is_foreign = self.own_rename != Some(event.cookie()) && FileId::parse(name).is_some();
                Ok(is_foreign.then_some(ForeignWrite::File))
            };
            match (self.events.try_io(&mut take_one), found) {
                (Ok(write), _) => found = found.max(write),
                (Err(error), _) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                (Err(_), Some(found)) => return Ok(found),
                (Err(_), None) => self.events.readable().await?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;
    use crate::files::{BlobStore, File, Kind, LocalDisk};

    #[tokio::test]
    async fn every_way_to_restore_a_file_is_noticed_and_the_hosts_own_writes_are_not() {
        let parent = tempfile::tempdir().unwrap();
        let (folder, file) = (
            parent.path().join("host"),
            File::new("j".parse().unwrap(), 1, 1, Kind::Shard, "weights".into()),
        );
        let files = BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(folder.clone())));
        files.put(&file, None).await.unwrap();
        let (mut watch, path) =
            (FolderWatch::new(folder.clone()).await.unwrap(), folder.join(file.id().to_string()));
        let in_place = || fs::write(&path, "weights").unwrap();
        let by_rename = || {
            fs::write(folder.join(".copy"), "weights").unwrap();
            fs::rename(folder.join(".copy"), &path).unwrap();
        };
        let whole_folder = || {
            fs::remove_dir_all(&folder).unwrap();
            fs::create_dir(&folder).unwrap();
        };
        for (restore, expected) in [
            (&in_place as &dyn Fn(), ForeignWrite::File),
            (&by_rename, ForeignWrite::File),
            (&whole_folder, ForeignWrite::Folder),
        ] {
            files.put(&file, None).await.unwrap();
            fs::write(parent.path().join("other"), "").unwrap();
            assert!(timeout(Duration::from_millis(50), watch.next()).await.is_err());
            restore();
            assert_eq!(timeout(Duration::from_secs(60), watch.next()).await.unwrap().unwrap(), expected);
        }
    }
}
