//! Many callers of one file service, and connections that starve.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::files::{
    self, BlobStore, BlobStoreError, Disk, DiskEntry, File, FileClient, Kind, Peer, Replay, Source,
};
use trimtab_net::{Endpoint, InMemory, Platform, Secret};

/// Five such files fill a service's least room, and their job's corner.
const FILE_BYTES: usize = 32 << 20;
const CALLERS: usize = 7;
/// A caller that waits behind this is silent for longer than its patience.
const DISK_TAKES: Duration = Duration::from_secs(15);

/// Counts the files that are in memory for it at once.
#[derive(Default)]
struct SlowDisk {
    files: Mutex<BTreeMap<String, Bytes>>,
    busy: AtomicUsize,
    busy_max: AtomicUsize,
}

impl SlowDisk {
    async fn work_on(&self, bytes: usize) {
        if bytes == FILE_BYTES {
            self.busy_max.fetch_max(self.busy.fetch_add(1, Relaxed) + 1, Relaxed);
            sleep(DISK_TAKES).await;
            self.busy.fetch_sub(1, Relaxed);
        }
    }
}

#[async_trait]
impl Disk for SlowDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.work_on(bytes.len()).await;
        self.files.lock().insert(name.into(), bytes);
        Ok(())
    }
    async fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }
    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let bytes = self.files.lock().remove(from).unwrap();
        self.files.lock().insert(to.into(), bytes);
        Ok(())
    }
    async fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }
    async fn read(&self, name: &str, _: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.files.lock()[name].clone();
        self.work_on(bytes.len()).await;
        Ok(bytes)
    }
    async fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }
    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        Ok(Vec::new())
    }
    async fn free_bytes(&self) -> io::Result<u64> {
        Ok(1 << 40)
    }
}

/// Every chunk replays to the same content.
struct Replays(Bytes);

#[async_trait]
impl Replay for Replays {
    async fn replay(&self, _: Bytes, _: Vec<Source>) -> Result<Bytes, BlobStoreError> {
        Ok(self.0.clone())
    }
}

struct Service {
    client: FileClient,
    peer: Peer,
    disk: Arc<SlowDisk>,
    file: File,
}

/// It never reads the connections whose numbers are `starved`.
async fn service(starved: Range<usize>) -> Service {
    let endpoint = Endpoint::new(Arc::new(InMemory::default()), Secret::generate(), false);
    let (peer, disk) =
        (Peer { id: "h0".parse().unwrap(), address: "h0".into() }, Arc::new(SlowDisk::default()));
    let file = File::new("j".parse().unwrap(), 1, 1, Kind::Shard, vec![7; FILE_BYTES].into());
    let platform = Platform { compute_thread: false, ..Platform::REAL };
    let store = BlobStore::new(peer.id.clone(), disk.clone()).on(platform);
    let (own, replay) = (FileClient::new(endpoint.clone(), None), Arc::new(Replays(file.bytes().clone())));
    let mut acceptor = endpoint.listen("h0").await.unwrap();
    tokio::spawn(async move {
        let mut unread = Vec::new();
        for number in 0.. {
            match acceptor.next().await.1 {
                connection if starved.contains(&number) => unread.push(connection),
                connection => {
                    drop(tokio::spawn(files::serve(connection, store.clone(), own.clone(), replay.clone())))
                }
            }
        }
    });
    Service { client: FileClient::new(endpoint, None), peer, disk, file }
}

#[tokio::test(start_paused = true)]
async fn a_service_holds_only_a_few_files_however_many_callers_it_has() {
    let Service { client, peer, disk, file } = &service(0..0).await;
    let (holders, job) = (std::slice::from_ref(peer), Bytes::new());
    try_join_all((0..CALLERS).map(|_| client.put(peer, file))).await.unwrap();
    assert_eq!(disk.busy_max.swap(0, Relaxed), 5, "puts");
    try_join_all((0..CALLERS).map(|_| client.fetch(file.id(), holders))).await.unwrap();
    assert_eq!(disk.busy_max.swap(0, Relaxed), 5, "reads");
    try_join_all((0..CALLERS).map(|_| client.replay(peer, &job, Vec::new(), Some(file.id())))).await.unwrap();
    assert_eq!(disk.busy_max.swap(0, Relaxed), 5, "replays");
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_files_fill_the_rooms_holds_up_no_other_jobs() {
    let Service { client, peer, file, .. } = &service(0..0).await;
    let holders = std::slice::from_ref(peer);
    let other = File::new("other".parse().unwrap(), 1, 1, Kind::Shard, vec![8; FILE_BYTES / 2].into());
    client.put(peer, file).await.unwrap();
    let puts = join_all((0..CALLERS).map(|_| client.put(peer, file)));
    let reads = join_all((0..CALLERS).map(|_| client.fetch(file.id(), holders)));
    let of_other = async {
        sleep(DISK_TAKES / 3).await;
        let began = Instant::now();
        client.put(peer, &other).await.unwrap();
        client.fetch(other.id(), holders).await.unwrap();
        began.elapsed()
    };
    assert_eq!(tokio::join!(puts, reads, of_other).2.as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn callers_that_fall_silent_in_the_queue_delay_the_others_only_once() {
    let Service { client, peer, file, .. } = &service(0..0).await;
    // They stay connected, and are not polled again.
    let mut frozen = Box::pin(join_all((0..100).map(|_| client.put(peer, file))));
    assert!(timeout(Duration::from_millis(1500), &mut frozen).await.is_err());
    let began = Instant::now();
    client.put(peer, file).await.unwrap();
    assert!(began.elapsed() <= 2 * DISK_TAKES, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_request_on_a_starved_connection_is_repeated_while_its_peer_answers_on_another() {
    let Service { client, peer, file, .. } = &service(0..1).await;
    client.put(peer, file).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_is_silent_on_every_connection_is_given_up_as_soon_as_ever() {
    let (Service { client, peer, file, .. }, began) = (&service(0..usize::MAX).await, Instant::now());
    assert!(client.put(peer, file).await.is_err());
    assert_eq!(began.elapsed().as_secs(), 6);
}
