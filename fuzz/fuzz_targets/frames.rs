//! Any bytes from a stranger admit nobody; any bytes after a member's handshake give messages or an error.
#![no_main]

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncWriteExt, copy_bidirectional};
use tokio::time::timeout;
use trimtab_checkpoint::files::{DiskListing, Peer};
use trimtab_checkpoint::saved::Manifest;
use trimtab_fuzz::block_on;
use trimtab_net::{Endpoint, InMemory, Network, Purpose, Secret};

const FRAME_BYTES_MAX: usize = 1 << 20;

/// The richest types that travel.
type Head = Result<(Peer, DiskListing), Option<Manifest>>;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [mode, bytes @ ..] = input else { return };
    let (is_stranger, encrypt) = (mode & 1 == 1, mode & 2 == 2);
    block_on(async {
        let network = InMemory::default();
        let endpoint = Endpoint::new(Arc::new(network.clone()), Secret::from_bytes([1; 32]), encrypt);
        let mut acceptor = endpoint.listen("host").await.unwrap();
        let mut wire = network.connect("host").await.unwrap();
        if is_stranger {
            let _ = wire.write_all(bytes).await;
            return assert!(timeout(Duration::from_secs(600), acceptor.next()).await.is_err());
        }
        let mut tap = network.listen("tap").await.unwrap();
        let relay = async { copy_bidirectional(&mut tap.accept().await.unwrap(), &mut wire).await };
        let (_dialler, (_, connection)) = tokio::select! {
            both = async { tokio::join!(endpoint.dial("tap", Purpose::Files), acceptor.next()) } => both,
            _ = relay => unreachable!("both ends are still open"),
        };
        let (_sender, mut receiver) = connection.split();
        let write = async move { wire.write_all(bytes).await };
        let read = async move { while receiver.receive::<Head>(FRAME_BYTES_MAX).await.is_ok() {} };
        let _ = tokio::join!(write, read);
    });
});
