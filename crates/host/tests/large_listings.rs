//! The thread that sends a host's heartbeats does no work that grows with the number of its files.

use std::{future::pending, io, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use trimtab_checkpoint::files::{Disk, DiskEntry, DiskLimit, File, FileClient, Kind, Peer};
use trimtab_host::{HostConfig, Machine};
use trimtab_net::{Endpoint, Platform, Secret, Tcp};
use trimtab_protocol::HostInfo;
use trimtab_train::Clocks;

const FILES: u64 = 100_000;

/// A disk with these files, which takes every write and keeps none.
struct Crowded(Vec<DiskEntry>);

#[async_trait]
impl Disk for Crowded {
    async fn write(&self, _: &str, _: Bytes) -> io::Result<()> {
        Ok(())
    }

    async fn sync(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }

    async fn read(&self, _: &str, _: Range<u64>) -> io::Result<Bytes> {
        pending().await
    }

    async fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        Ok(self.0.clone())
    }

    /// So little that every put counts the files.
    async fn free_bytes(&self) -> io::Result<u64> {
        Ok(100 << 20)
    }
}

fn file(step: u64) -> File {
    File::new("job".parse().unwrap(), step, 1, Kind::Shard, step.to_string().into())
}

/// N862. It compares the processor time of two threads, which a busy machine does not change.
#[tokio::test]
async fn listing_counting_and_scrubbing_many_files_leave_the_thread_of_the_heartbeats_idle() {
    let entry =
        |file: File| DiskEntry { name: file.id().to_string(), bytes: file.id().bytes, is_synced: false };
    let disk = Arc::new(Crowded((1..=FILES).map(file).map(entry).collect()));
    let endpoint = Endpoint::new(Arc::new(Tcp), Secret::generate(), false);
    let acceptor = endpoint.listen("127.0.0.1:0").await.unwrap();
    let peer = Peer { id: "h0".parse().unwrap(), address: acceptor.address().into() };
    let config = HostConfig {
        info: HostInfo {
            heartbeat_timeout: HostInfo::DEFAULT_HEARTBEAT_TIMEOUT,
            python: Default::default(),
            peer: peer.clone(),
            domain: "rack".into(),
            is_spot: false,
            memory_bytes: u64::MAX,
            threads: 1,
        },
        servers: vec!["127.0.0.1:1".into()],
        endpoint: endpoint.clone(),
        disk,
        python: Default::default(),
        job_program: None,
        machine: Machine::REAL,
    };
    let (spent, client) = (Clocks::REAL.thread, FileClient::new(endpoint, None));
    let ask = async move {
        for _ in 0..3 {
            assert_eq!(client.listing(&peer, None, false).await.unwrap().files.len() as u64, FILES);
            client.within(DiskLimit { estimate_bytes: 1 << 30 }).put(&peer, &file(FILES + 1)).await.unwrap();
        }
        spent()
    };
    let before = spent();
    let decoding = tokio::select! {
        () = trimtab_host::serve(config, acceptor) => unreachable!(),
        decoding = Platform::REAL.compute(ask) => decoding.unwrap(),
    };
    let serving = spent() - before;
    assert!(serving < decoding / 2, "the host's thread took {serving:?}, and the client {decoding:?}");
}
