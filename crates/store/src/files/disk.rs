//! One flat folder, with the durability of a POSIX file system and no more.
//!
//! Written content survives a power loss only after `sync`; a new name, only after `sync_folder`.

use std::{
    fs,
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;

/// The operations that saving needs from a disk.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Creates or replaces a file.
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Makes a file's content durable.
    async fn sync(&self, name: &str) -> io::Result<()>;
    /// Renames a file, replacing any other of that name.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Makes all creations, renames and removals so far durable.
    async fn sync_folder(&self) -> io::Result<()>;
    /// Reads a range, or the part of it that the file has.
    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;
    /// Removes a file.
    async fn remove(&self, name: &str) -> io::Result<()>;
    /// Every file's name and length.
    async fn list(&self) -> io::Result<Vec<(String, u64)>>;
    /// The space left.
    async fn free_bytes(&self) -> io::Result<u64>;
}

/// A folder of this machine. It is made again if it vanishes, so a wiped disk is just an empty one.
pub struct LocalDisk {
    folder: Arc<Path>,
}

impl LocalDisk {
    /// Uses `folder`, which need not exist yet.
    pub fn new(folder: PathBuf) -> Self {
        Self { folder: folder.into() }
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.folder.clone();
        tokio::task::spawn_blocking(move || create_durably(&folder).and_then(|()| work(&folder))).await?
    }
}

fn create_durably(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(folder)?;
    // Any ancestor may be as new as the folder. One that we may not open is not ours, so it is old.
    let ancestors = std::path::absolute(folder)?;
    ancestors.ancestors().filter_map(|path| fs::File::open(path).ok()).try_for_each(|file| {
        match file.sync_all() {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()), // a read-only image
            other => other,
        }
    })
}

#[async_trait]
impl Disk for LocalDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let name = name.to_owned();
        self.blocking(move |folder| fs::write(folder.join(name), bytes)).await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.blocking(move |folder| fs::File::open(folder.join(name))?.sync_data()).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.blocking(move |folder| fs::rename(folder.join(from), folder.join(to))).await
    }

    async fn sync_folder(&self) -> io::Result<()> {
        self.blocking(|folder| fs::File::open(folder)?.sync_all()).await
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let name = name.to_owned();
        self.blocking(move |folder| {
            let mut file = fs::File::open(folder.join(name))?;
            let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
            let mut bytes = Vec::with_capacity(length as usize);
            file.seek(SeekFrom::Start(range.start))?;
            file.take(length).read_to_end(&mut bytes)?;
            Ok(bytes.into())
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.blocking(move |folder| fs::remove_file(folder.join(name))).await
    }

    async fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.blocking(|folder| {
            let mut files = Vec::new();
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                // A file may be collected between the listing and the look at it.
                if let (Ok(name), Ok(metadata)) = (entry.file_name().into_string(), entry.metadata()) {
                    files.push((name, metadata.len()));
                }
            }
            Ok(files)
        })
        .await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        self.blocking(|folder| {
            let space = rustix::fs::statvfs(folder)?;
            Ok(space.f_bavail.saturating_mul(space.f_frsize))
        })
        .await
    }
}
