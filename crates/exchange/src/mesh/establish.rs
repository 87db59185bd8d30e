//! Making the one connection between two members.
//!
//! The higher rank dials, and the lower welcomes it once it has joined. A member that is kept waiting
//! *knocks*: it connects and hangs up. That shows whether the peer's process is alive, and tells a higher
//! rank that is busy computing to dial.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::{MeshErrorKind, MeshOptions};
use crate::{Connection, Endpoint, Purpose, Receiver, Sender};

/// A member's calls in progress; this keeps the start of a large mesh from being a storm.
const CALLS_MAX: usize = 16;
const RETRY_FIRST: Duration = Duration::from_millis(25);
const RETRY_MAX: Duration = Duration::from_secs(1);
const KNOCK_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Caller {
    endpoint: Endpoint,
    id: u128,
    rank: usize,
    addresses: Vec<String>,
    options: MeshOptions,
    calls: Semaphore,
}

impl Caller {
    pub fn new(
        endpoint: Endpoint,
        id: u128,
        rank: usize,
        addresses: Vec<String>,
        options: MeshOptions,
    ) -> Self {
        Self { endpoint, id, rank, addresses, options, calls: Semaphore::new(CALLS_MAX) }
    }

    /// `incoming` yields the peer's connection if it is the peer's turn to dial.
    pub async fn establish(
        &self,
        peer: usize,
        incoming: oneshot::Receiver<Connection>,
    ) -> Result<(Sender, Receiver), MeshErrorKind> {
        let dialled = if peer < self.rank { Some(self.call(peer, false).await?) } else { None };
        let welcome = async {
            if let Some(connection) = dialled {
                let (sender, mut receiver) = connection.split();
                receiver.set_patience(None);
                receiver.receive::<()>(0).await.ok()?;
                Some((sender, receiver))
            } else {
                let (mut sender, receiver) = incoming.await.ok()?.split();
                sender.send(&(), Bytes::new()).await.ok()?;
                Some((sender, receiver))
            }
        };
        tokio::select! {
            biased;
            halves = welcome => halves.ok_or(MeshErrorKind::Closed),
            _ = timeout(self.options.join_patience, self.knock_while_answered(peer)) => {
                Err(MeshErrorKind::Unreachable)
            }
        }
    }

    async fn knock_while_answered(&self, peer: usize) {
        loop {
            sleep(KNOCK_INTERVAL).await;
            if self.call(peer, true).await.is_err() {
                return;
            }
        }
    }

    /// Dials until it works, for at most `silence`.
    async fn call(&self, peer: usize, knock: bool) -> Result<Connection, MeshErrorKind> {
        let _permit = self.calls.acquire().await.expect("the semaphore is never closed");
        let (address, purpose) =
            (&self.addresses[peer], Purpose::Mesh { id: self.id, from: self.rank, to: peer, knock });
        let attempts = async {
            let mut pause = RETRY_FIRST;
            loop {
                match self.endpoint.dial(address, purpose).await {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(peer, address, %error, "cannot reach a member"),
                }
                sleep(pause).await;
                pause = RETRY_MAX.min(pause * 2);
            }
        };
        timeout(self.options.silence, attempts).await.map_err(|_| MeshErrorKind::Unreachable)
    }
}
