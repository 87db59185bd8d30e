//! Making the one connection between two members.
//!
//! The higher rank dials, and the lower welcomes it once it has joined. A member that is kept waiting
//! *knocks*: it connects and hangs up. That shows whether the peer's process is alive, and tells a higher
//! rank that is busy computing to dial.
//!
//! A peer must answer a call within the time for which it may be silent. Only first contact gets longer, by the size of the mesh, since a
//! large one makes thousands at once and pays dearly for starting again. A dead peer is the caller's to notice:
//! a host drops its mesh as soon as the leader misses any member.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;

use super::MeshErrorKind;
use super::acquaintances::Acquaintances;
use crate::awake::timeout;
use crate::{Connection, Endpoint, Purpose, Receiver, Sender, Timeouts};

/// A member's calls in progress; this keeps the start of a large mesh from being a storm.
const CALLS_MAX: usize = 32;
/// First contact may take one more time of silence for each this many members, up to the most.
const MEMBERS_PER_EXTRA_TIMEOUT: u32 = 64;
const EXTRA_TIMEOUTS_MAX: u32 = 9;
const RETRY_FIRST: Duration = Duration::from_millis(25);
const RETRY_MAX: Duration = Duration::from_secs(1);
const KNOCK_INTERVAL: Duration = Duration::from_secs(2);
const WELCOME_BYTES_MAX: usize = 64;

pub(super) struct Caller {
    endpoint: Endpoint,
    id: u128,
    rank: usize,
    addresses: Vec<String>,
    timeouts: Timeouts,
    calls: Semaphore,
    acquaintances: Acquaintances,
    /// The peers whose links have been up.
    linked: Mutex<Vec<usize>>,
}

impl Caller {
    pub fn new(
        endpoint: Endpoint,
        acquaintances: Acquaintances,
        id: u128,
        rank: usize,
        addresses: Vec<String>,
        timeouts: Timeouts,
    ) -> Self {
        let (calls, linked) = (Semaphore::new(CALLS_MAX), Mutex::default());
        Self { endpoint, id, rank, addresses, timeouts, calls, acquaintances, linked }
    }

    /// `incoming` yields the peer's connection if it is the peer's turn to dial.
    pub async fn establish(
        &self,
        peer: usize,
        incoming: oneshot::Receiver<Connection>,
    ) -> Result<(Sender, Receiver), MeshErrorKind> {
        let grace = self.grace(peer);
        let dialled = if peer < self.rank { Some(self.call(peer, false, grace).await?) } else { None };
        let welcome = async {
            if let Some(connection) = dialled {
                let (sender, mut receiver) = connection.open().await.ok()?;
                receiver.set_timeout(None);
                receiver.receive::<()>(WELCOME_BYTES_MAX).await.ok()?;
                Some((sender, receiver))
            } else {
                let (mut sender, receiver) = incoming.await.ok()?.open().await.ok()?;
                sender.send(&(), Bytes::new()).await.ok()?;
                Some((sender, receiver))
            }
        };
        tokio::select! {
            biased;
            halves = welcome => halves.inspect(|_| self.linked.lock().push(peer)).ok_or(MeshErrorKind::Closed),
            _ = timeout(self.timeouts.join() + grace, self.knock_while_answered(peer, grace)) => {
                Err(MeshErrorKind::Unreachable)
            }
        }
    }

    /// The extra time that `peer` has to answer.
    fn grace(&self, peer: usize) -> Duration {
        if self.acquaintances.knows(&self.addresses[peer]) {
            return Duration::ZERO;
        }
        let (silence, size) = (self.timeouts.silence(), self.addresses.len() as u32);
        (silence * size / MEMBERS_PER_EXTRA_TIMEOUT).min(silence * EXTRA_TIMEOUTS_MAX)
    }

    async fn knock_while_answered(&self, peer: usize, grace: Duration) {
        loop {
            sleep(KNOCK_INTERVAL).await;
            if self.call(peer, true, grace).await.is_err() {
                return;
            }
        }
    }

    /// Dials until it works, for at most the time of a silence and `grace`.
    async fn call(&self, peer: usize, knock: bool, grace: Duration) -> Result<Connection, MeshErrorKind> {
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
        timeout(self.timeouts.silence() + grace, attempts).await.map_err(|_| MeshErrorKind::Unreachable)
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.acquaintances.part_from(self.linked.get_mut().iter().map(|&peer| &self.addresses[peer]));
    }
}
