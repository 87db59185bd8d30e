//! A check must read the device, and not what the kernel remembers of it.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_checkpoint::files::{BlobStore, BlobStoreError, Disk, DiskEntry, File, Kind, LocalDisk};

/// The folder stands for the device. What was read once is read from memory until it is evicted.
struct Cached(LocalDisk, Mutex<BTreeMap<String, Bytes>>);

#[async_trait]
impl Disk for Cached {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.write(name, bytes).await
    }
    async fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name).await
    }
    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to).await
    }
    async fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder().await
    }
    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let on_device = self.0.read(name, range).await?;
        Ok(self.1.lock().entry(name.to_owned()).or_insert(on_device).clone())
    }
    async fn evict(&self, name: &str) -> io::Result<()> {
        self.0.evict(name).await?;
        self.1.lock().remove(name);
        Ok(())
    }
    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name).await
    }
    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        self.0.list().await
    }
    async fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes().await
    }
}

#[tokio::test]
async fn a_check_finds_damage_that_the_page_cache_hides() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Cached(LocalDisk::new(folder.path().into()), Mutex::default());
    let blob_store = BlobStore::new("h0".parse().unwrap(), Arc::new(disk));
    let file = File::new("j".parse().unwrap(), 1, 1, Kind::Shard, "weights".into());
    blob_store.put(&file, None).await.unwrap();
    assert_eq!(blob_store.check(file.id()).await, Ok(()));
    std::fs::write(folder.path().join(file.id().to_string()), "weightz").unwrap();
    assert_eq!(blob_store.check(file.id()).await, Err(BlobStoreError::Damaged));
}
