//! A client soon gives up a host that does not answer, and reads from another holder.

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
async fn a_host_that_has_left_gives_no_echo_and_delays_no_read() {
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
    assert!(!client.echoes(&peer("late")).await);
    assert!(client.put(&peer("late"), &file).await.is_err());
    sleep(Duration::from_secs(21)).await;
    assert!(client.echoes(&peer("late")).await);
    client.put(&peer("late"), &file).await.unwrap();

    let began = Instant::now();
    client.fetch(file.id(), &[peer("gone"), peer("late")]).await.unwrap();
    assert_eq!(began.elapsed().as_secs(), 0);
}
