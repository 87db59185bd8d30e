//! A host as the leader knows it.

use std::sync::Arc;

use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::HostId;
use trimtab_protocol::{GenerationId, HostInfo, LastRank, Order, Report};

use crate::health::Pulses;
use crate::health::backoff::Backoff;

#[derive(Default)]
pub(crate) struct HostEntry {
    pub session: Option<Session>,
    pub backoff: Backoff,
    pub pulses: Pulses,
    pub last_rank: Option<LastRank>,
    /// When it was last heard in the latest session that has ended.
    pub lost_at: Option<tokio::time::Instant>,
    pub draining: bool,
    /// Whether the repairer has found that no file depends on this host any more.
    pub drained: bool,
    /// From the last inventory.
    pub free_bytes: Option<u64>,
    pub stored_bytes: u64,
}

pub(crate) struct Session {
    pub number: u64,
    pub info: HostInfo,
    pub gone: CancellationToken,
    /// The generation that it was last told to start, and where that generation's reports go.
    pub generation: Option<(GenerationId, mpsc::Sender<(HostId, Report)>)>,
    pub orders: mpsc::Sender<Order>,
    /// The other address at which this id still had a session when this one began.
    pub displaced: Option<Arc<str>>,
}

impl Session {
    /// Sends an order, or ends the session if the queue is full. An order is never silently lost.
    pub fn order(&self, order: Order) {
        if self.orders.try_send(order).is_err() {
            self.gone.cancel();
        }
    }
}
