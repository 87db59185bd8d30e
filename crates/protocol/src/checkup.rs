//! Asking a host to time its own link, disk or processor, so that one which was slow need not rejoin a job to show
//! that it has healed.
//!
//! Invariant: a test only measures. The asker bounds how long it waits, and hanging up ends the test.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_net::{Endpoint, Purpose};

/// The most that a test writes or sends. A disk's cache may take a few megabytes at any speed.
pub const TEST_BYTES_MAX: usize = 16 << 20;
pub const MESSAGE_BYTES_MAX: usize = 2 * TEST_BYTES_MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Test {
    /// The seconds for so many round trips to the host at this address, each with so many bytes.
    Link { peer: Arc<str>, round_trips: usize, bytes: usize },
    /// The seconds to make so many bytes durable.
    Disk { bytes: usize },
    /// The seconds that so many compute threads need for one second of processor time.
    Processor { threads: usize },
    /// The same for one thread with the priority of a job's own code that is loading, or for that code if it needs fewer.
    Loader,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Run(Test),
    /// Send the payload back.
    Echo,
}

/// Has the host at `address` run a test. `None` if it failed.
pub async fn ask(endpoint: &Endpoint, address: &str, test: Test) -> Option<f64> {
    let (mut sender, mut receiver) = endpoint.dial(address, Purpose::Checkup).await.ok()?.split();
    sender.send(&Request::Run(test), Bytes::new()).await.ok()?;
    receiver.receive(MESSAGE_BYTES_MAX).await.ok()?.0
}
