//! What a put looks at, and what it leaves behind when it is interrupted.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{io, ops::Range, path::Path, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStore, Disk, DiskEntry, File, Kind, LocalDisk, Usage};
use trimtab_net::Platform;

/// A nearly full disk that counts its listings, and on which syncs or reads can hang.
struct Watched {
    disk: LocalDisk,
    listings: AtomicUsize,
    hangs: AtomicBool,
    is_hung: Notify,
}

impl Watched {
    async fn hang_if_told(&self) {
        if self.hangs.load(Relaxed) {
            self.is_hung.notify_one();
            std::future::pending().await
        }
    }
}

#[async_trait]
impl Disk for Watched {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.disk.write(name, bytes).await
    }
    async fn sync(&self, _: &str) -> io::Result<()> {
        self.hang_if_told().await;
        Ok(())
    }
    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to).await
    }
    async fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }
    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.hang_if_told().await;
        self.disk.read(name, range).await
    }
    async fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name).await
    }
    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        self.listings.fetch_add(1, Relaxed);
        self.disk.list().await
    }
    async fn usage(&self, job: &JobId) -> io::Result<Option<Usage>> {
        self.disk.usage(job).await
    }
    async fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes().await
    }
}

fn store_in(folder: &Path) -> (BlobStore, Arc<Watched>) {
    let (disk, (listings, hangs, is_hung)) =
        (LocalDisk::new(folder.into()).with_capacity(Some(1 << 20)), Default::default());
    let disk = Arc::new(Watched { disk, listings, hangs, is_hung });
    // A paused clock would run on while another thread works.
    let platform = Platform { compute_thread: false, ..Platform::REAL };
    (BlobStore::new("h0".parse().unwrap(), disk.clone()).on(platform), disk)
}

fn file(job: &str, step: u64) -> File {
    File::new(job.parse().unwrap(), step, 1, Kind::Shard, "weights".into())
}

fn partial_files(folder: &Path) -> usize {
    let names = folder.read_dir().unwrap().map(|it| it.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().ends_with(".partial")).count()
}

async fn until_no_partial_file_is_left(folder: &Path) {
    while partial_files(folder) > 0 {
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn puts_on_a_nearly_full_disk_do_not_list_it() {
    let folder = tempfile::tempdir().unwrap();
    let (store, disk) = store_in(folder.path());
    for step in 1..=20 {
        store.put(&file("j", step), None).await.unwrap();
    }
    assert_eq!(disk.listings.load(Relaxed), 1, "only the disk's reserve needs one");
}

#[tokio::test(start_paused = true)]
async fn a_put_that_is_dropped_takes_its_partial_file_along() {
    let folder = tempfile::tempdir().unwrap();
    let ((store, disk), file) = (store_in(folder.path()), file("j", 1));
    disk.hangs.store(true, Relaxed);
    tokio::select! {
        _ = store.put(&file, None) => unreachable!("its sync hangs"),
        () = disk.is_hung.notified() => assert_eq!(partial_files(folder.path()), 1),
    }
    timeout(Duration::from_secs(1), until_no_partial_file_is_left(folder.path())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_partial_file_of_a_dead_writer_does_not_wait_for_the_scrubbers_pass() {
    let folder = tempfile::tempdir().unwrap();
    let (store, disk) = store_in(folder.path());
    for step in 1..=20 {
        store.put(&file("a", step), None).await.unwrap();
    }
    disk.hangs.store(true, Relaxed);
    let die_within_a_pass = async {
        disk.is_hung.notified().await;
        std::fs::write(folder.path().join(format!("{}.job-0.partial", file("z", 1).id())), "wei").unwrap();
        timeout(Duration::from_secs(30), until_no_partial_file_is_left(folder.path())).await
    };
    tokio::select! {
        () = store.scrub() => unreachable!("it never returns"),
        swept = die_within_a_pass => swept.unwrap(),
    }
}
