//! A very large job's client tries a host again, but reads from another holder first.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::files::{
    self, BlobStore, BlobStoreError, File, FileClient, Kind, LocalDisk, Peer, Replay, Source,
};
use trimtab_net::{Endpoint, InMemory, Secret};

struct NoReplay;

#[async_trait::async_trait]
impl Replay for NoReplay {
    async fn replay(&self, _: Bytes, _: Vec<Source>) -> Result<Bytes, BlobStoreError> {
        Err(BlobStoreError::Absent)
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_host_is_tried_again_and_one_that_has_left_delays_no_read() {
    let endpoint = Endpoint::new(Arc::new(InMemory::default()), Secret::generate(), false);
    let peer = |name: &str| Peer { id: name.parse().unwrap(), address: name.into() };
    let file = File::new("j".parse().unwrap(), 1, 1, Kind::Records, vec![7; 100].into());
    let (folder, client) = (tempfile::tempdir().unwrap(), FileClient::new(endpoint.clone(), None));
    let serve_after = |name: &'static str, seconds| {
        let disk = LocalDisk::new(folder.path().into());
        let (store, endpoint, client) =
            (BlobStore::new(peer(name).id, Arc::new(disk)), endpoint.clone(), client.clone());
        tokio::spawn(async move {
            sleep(Duration::from_secs(seconds)).await;
            let mut acceptor = endpoint.listen(name).await.unwrap();
            loop {
                let (_, connection) = acceptor.next().await;
                tokio::spawn(files::serve(connection, store.clone(), client.clone(), Arc::new(NoReplay)));
            }
        })
    };

    serve_after("late", 20);
    assert!(client.among(64).put(&peer("late"), &file).await.is_err());
    client.among(128).put(&peer("late"), &file).await.unwrap();

    let began = Instant::now();
    client.among(128).fetch(file.id(), &[peer("gone"), peer("late")]).await.unwrap();
    assert_eq!(began.elapsed().as_secs(), 0);

    serve_after("later", 20);
    client.among(128).fetch(file.id(), &[peer("gone"), peer("later")]).await.unwrap();

    let began = Instant::now();
    assert!(client.among(128).put(&peer("gone"), &file).await.is_err());
    assert_eq!(began.elapsed().as_secs(), 24);
}
