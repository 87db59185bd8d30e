//! A disk in memory.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind::NotFound};
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_checkpoint::files::{BlobStoreError, Disk, DiskEntry, Replay, Source};

#[derive(Default)]
pub struct MemoryDisk(pub Mutex<BTreeMap<String, Bytes>>);

#[async_trait]
impl Disk for MemoryDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.lock().insert(name.into(), bytes);
        Ok(())
    }

    async fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let bytes = self.0.lock().remove(from).ok_or(NotFound)?;
        self.write(to, bytes).await
    }

    async fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.0.lock().get(name).ok_or(NotFound)?.clone();
        let [start, end] = [range.start, range.end].map(|place| bytes.len().min(place as usize));
        Ok(bytes.slice(start..end))
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name).map(drop).ok_or(NotFound.into())
    }

    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        let entry = |(name, bytes): (&String, &Bytes)| DiskEntry {
            name: name.clone(),
            bytes: bytes.len() as u64,
            is_synced: true,
        };
        Ok(self.0.lock().iter().map(entry).collect())
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        Ok(1 << 44)
    }
}

/// Stand-ins write no gradient log.
pub struct NoReplay;

#[async_trait]
impl Replay for NoReplay {
    async fn replay(&self, _: Bytes, _: Vec<Source>) -> Result<Bytes, BlobStoreError> {
        Err(BlobStoreError::Absent)
    }
}
