//! One flat folder, with the durability of a POSIX file system and no more.
//!
//! Written content survives a power loss only after `sync`; a new name, only after `sync_folder`.

use std::{
    fs,
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_setfl};

/// What direct writes must be multiples of, in memory and on disk.
const DIRECT_ALIGNMENT: usize = 4096;
/// One direct write. Smaller files go through the cache.
const DIRECT_BYTES: usize = 1 << 20;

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

/// Shards bypass the page cache where they can: nearly all are removed unread two steps later, and finding
/// fresh pages for them took a twelfth of a virtual machine's processor time.
fn write_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if bytes.len() >= DIRECT_BYTES {
        match write_directly(path, bytes) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {} // not on this file system
            outcome => return outcome,
        }
    }
    fs::write(path, bytes)
}

fn write_directly(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = fs::File::create(path)?;
    let (blocks, tail) = bytes.split_at(bytes.len() - bytes.len() % DIRECT_ALIGNMENT);
    let mut memory = vec![0u8; DIRECT_BYTES + DIRECT_ALIGNMENT];
    let padding = memory.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
    fcntl_setfl(&file, OFlags::DIRECT)?;
    for chunk in blocks.chunks(DIRECT_BYTES) {
        let aligned = &mut memory[padding..][..chunk.len()];
        aligned.copy_from_slice(chunk);
        file.write_all(aligned)?;
    }
    fcntl_setfl(&file, OFlags::empty())?;
    file.write_all(tail)
}

#[async_trait]
impl Disk for LocalDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let name = name.to_owned();
        self.blocking(move |folder| write_file(&folder.join(name), &bytes)).await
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

#[cfg(test)]
mod tests {
    use super::*;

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
