//! Asking a host which of some other hosts it can reach.
//!
//! Invariants:
//! - A probe is a fresh connection and its handshake, so it passes only if packets go both ways and the peer's
//!   process answers. It shares nothing with the training step, and cannot disturb a running job's links.
//! - A host answers in a time that the asker knows in advance, however many peers are unreachable.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use trimtab_net::awake::timeout;
use trimtab_net::{Connection, ConnectionError, Endpoint, Purpose};

/// Probes are paced and not limited in number, since unreachable peers would otherwise hold every slot.
const PROBE_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_AFTER: Duration = Duration::from_millis(250);
const MESSAGE_BYTES_MAX: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Request {
    addresses: Arc<[Arc<str>]>,
    /// Where in the list to begin, so that hosts with the same list do not all call one peer at once.
    first: usize,
    timeout: Duration,
}

/// Has the host at `prober` try each of `addresses` for up to `limit`, beginning with the one at index `first`.
/// Returns the indices of those that it could not reach, or `None` if it gave no answer.
pub async fn unreachable_from(
    endpoint: &Endpoint,
    prober: &str,
    addresses: Arc<[Arc<str>]>,
    first: usize,
    limit: Duration,
) -> Option<Vec<usize>> {
    let answer_within = 2 * limit + PROBE_INTERVAL * addresses.len() as u32;
    let ask = async {
        let (mut sender, mut receiver) = connect(endpoint, prober, limit).await?.split();
        receiver.set_timeout(None);
        sender.send(&Request { addresses, first, timeout: limit }, Bytes::new()).await.ok()?;
        receiver.receive(MESSAGE_BYTES_MAX).await.ok().map(|(unreachable, _)| unreachable)
    };
    timeout(answer_within, ask).await.ok()?
}

/// Serves a connection that was made for [`Purpose::Probe`]. Most are probes themselves, and close at once.
pub async fn serve(endpoint: Endpoint, connection: Connection) -> Result<(), ConnectionError> {
    let (mut sender, mut receiver) = connection.split();
    let (Request { addresses, first, timeout }, _) = receiver.receive(MESSAGE_BYTES_MAX).await?;
    let probe = async |turn: usize| {
        sleep(PROBE_INTERVAL * turn as u32).await;
        let index = (first % addresses.len() + turn) % addresses.len();
        connect(&endpoint, &addresses[index], timeout).await.is_none().then_some(index)
    };
    let probes: FuturesUnordered<_> = (0..addresses.len()).map(probe).collect();
    let unreachable: Vec<usize> = probes.filter_map(std::future::ready).collect().await;
    sender.send(&unreachable, Bytes::new()).await
}

async fn connect(endpoint: &Endpoint, address: &str, limit: Duration) -> Option<Connection> {
    let attempts = async {
        loop {
            match endpoint.dial(address, Purpose::Probe).await {
                Ok(connection) => return connection,
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    };
    timeout(limit, attempts).await.ok()
}
