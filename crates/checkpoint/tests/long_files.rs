//! A file that no host would accept is the fault of its job, and not of a link.

use std::sync::Arc;

use trimtab_checkpoint::files::{File, FileClient, Kind, Peer};
use trimtab_net::{Endpoint, InMemory, Secret};

#[tokio::test]
async fn a_file_that_is_too_long_to_send_is_not_taken_for_a_cut_link() {
    let endpoint = Endpoint::new(Arc::new(InMemory::default()), Secret::from_bytes([0; 32]), false);
    let peer = Peer { id: "h1".parse().unwrap(), address: "nowhere".into() };
    // Zeros that are only read take no memory.
    let file = File::new("j".parse().unwrap(), 1, 1, Kind::Records, vec![0; 5 << 30].into());
    let error = FileClient::new(endpoint, None).put(&peer, &file).await.unwrap_err().to_string();
    assert!(error.contains("too long"), "{error}");
}
