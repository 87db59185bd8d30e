//! One writer has been found to have room and has yet to write, when another comes.

use std::{io, ops::Range, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Barrier;
use trimtab_checkpoint::files::{
    BlobStore, BlobStoreError, Disk, DiskEntry, DiskLimit, File, Kind, LocalDisk,
};

/// A quarter of it is the reserve.
const DISK_BYTES: u64 = 4000;
const NO_ESTIMATE: Option<DiskLimit> = Some(DiskLimit { estimate_bytes: 0 });

/// Meets the barrier twice before it writes any content.
struct HeldBack(LocalDisk, Arc<Barrier>);

#[async_trait]
impl Disk for HeldBack {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        if !bytes.is_empty() {
            self.1.wait().await;
            self.1.wait().await;
        }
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
        self.0.read(name, range).await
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

fn disk(folder: &Path) -> LocalDisk {
    LocalDisk::new(folder.into()).with_capacity(Some(DISK_BYTES))
}

fn file(job: &str, content: u8, bytes: usize) -> File {
    File::new(job.parse().unwrap(), 1, 1, Kind::Drops, vec![content; bytes].into())
}

/// The job's process stores half a disk's worth, and `meanwhile` runs between its check and its write. Returns how that
/// ended, and the lengths of the files that are left.
async fn race(meanwhile: impl AsyncFnOnce(&Path, BlobStore)) -> (Result<(), BlobStoreError>, Vec<u64>) {
    let (folder, barrier) = (tempfile::tempdir().unwrap(), Arc::new(Barrier::new(2)));
    let held_back = HeldBack(disk(folder.path()), barrier.clone());
    let (of_job, first) =
        (BlobStore::for_job("h0".parse().unwrap(), Arc::new(held_back)), file("greedy", 1, 2000));
    let (outcome, ()) = tokio::join!(of_job.put(&first, NO_ESTIMATE), async {
        barrier.wait().await;
        meanwhile(folder.path(), BlobStore::new("h0".parse().unwrap(), Arc::new(disk(folder.path())))).await;
        barrier.wait().await;
    });
    let mut lengths = Vec::from_iter(disk(folder.path()).list().await.unwrap().iter().map(|it| it.bytes));
    lengths.sort();
    (outcome, lengths)
}

#[tokio::test]
async fn room_that_one_process_has_claimed_is_not_given_to_another() {
    let ended = race(async |_, of_host| {
        for job in ["greedy", "rival"] {
            let refused = of_host.put(&file(job, 2, 1001), NO_ESTIMATE).await;
            assert!(matches!(refused, Err(BlobStoreError::NoRoom(_))), "{job}: {refused:?}");
        }
        of_host.put(&file("greedy", 3, 1000), NO_ESTIMATE).await.unwrap();
    });
    assert_eq!(ended.await, (Ok(()), vec![1000, 2000]));
}

#[tokio::test]
async fn a_job_within_its_estimate_does_not_give_way_to_a_claim() {
    let (outcome, lengths) = race(async |_, of_host| {
        of_host.put(&file("modest", 2, 1900), Some(DiskLimit { estimate_bytes: 1900 })).await.unwrap();
    })
    .await;
    assert!(matches!(outcome, Err(BlobStoreError::NoRoom(_))), "{outcome:?}");
    assert_eq!(lengths, [1900]);
}

#[tokio::test]
async fn a_file_does_not_stay_if_a_writer_that_claims_nothing_has_taken_its_room() {
    let (outcome, lengths) =
        race(async |folder, _| std::fs::write(folder.join("other"), [0; 1001]).unwrap()).await;
    assert!(matches!(outcome, Err(BlobStoreError::NoRoom(_))), "{outcome:?}");
    assert_eq!(lengths, [1001]);
}

#[tokio::test]
async fn a_copy_may_take_the_reserve_but_never_passes_the_capacity() {
    let (_, lengths) = race(async |_, of_host| {
        let refused = of_host.put(&file("rival", 2, 2001), None).await;
        assert!(matches!(refused, Err(BlobStoreError::NoRoom(_))), "{refused:?}");
        of_host.put(&file("rival", 3, 2000), None).await.unwrap();
    })
    .await;
    assert_eq!(lengths, [2000]);
}

#[tokio::test]
async fn the_files_that_record_orders_and_commits_may_pass_the_capacity() {
    let folder = tempfile::tempdir().unwrap();
    let blob_store = BlobStore::new("h0".parse().unwrap(), Arc::new(disk(folder.path())));
    for kind in [Kind::Submission, Kind::Register, Kind::Commit, Kind::JobList, Kind::Drain] {
        let file = File::new("j".parse().unwrap(), 1, 1, kind, vec![1; DISK_BYTES as usize + 1].into());
        assert_eq!(blob_store.put(&file, None).await, Ok(()), "{kind:?}");
    }
}
