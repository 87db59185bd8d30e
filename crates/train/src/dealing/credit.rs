//! Flow control for the gradients that go back to a replica of whole layers.
//!
//! A gradient is nearly as large as all else that its token chunk holds. A replica that has been slow or stood still would get
//! those of all its microbatches at once, so they wait on the hosts above, in room that those microbatches have anyway.
//!
//! Invariant: a credit depends only on its giver's own backward pass, so waiting for one cannot deadlock.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trimtab_job::placement::WAITING_GRADIENTS;

use crate::TrainError;
use crate::context::Context;
use crate::exec::{Address, Peers};

/// One host's counts in one pass, by the other rank and the first layer above the cut.
pub(super) struct Credits {
    peers: Peers,
    sent: Mutex<BTreeMap<(usize, usize), usize>>,
    used: Mutex<BTreeMap<(usize, usize), usize>>,
}

/// The gradients that each replica of `layer` may have sent to one host which has not used them yet.
fn allowed(context: &Context, layer: usize) -> usize {
    WAITING_GRADIENTS.div_ceil(context.hosts_of(layer).len())
}

/// Counts one more, and returns the count before it.
fn next(counts: &Mutex<BTreeMap<(usize, usize), usize>>, key: (usize, usize)) -> usize {
    let mut counts = counts.lock();
    let count = counts.entry(key).or_default();
    std::mem::replace(count, *count + 1)
}

impl Credits {
    pub fn new(peers: Peers) -> Self {
        Self { peers, sent: Mutex::default(), used: Mutex::default() }
    }

    /// Waits until another gradient may go from `layer` to `rank`, or that is out.
    pub async fn take(&self, context: &Context, rank: usize, layer: usize) -> Result<(), TrainError> {
        match next(&self.sent, (rank, layer)).checked_sub(allowed(context, layer)) {
            Some(number) => self.receive(rank, layer, number).await,
            None => Ok(()),
        }
    }

    async fn receive(&self, rank: usize, layer: usize, number: usize) -> Result<(), TrainError> {
        self.peers.unless_out(self.peers.receive(rank, Address::Credit { layer, number }).await).map(drop)
    }

    /// Call it when a gradient that `rank` has sent from `layer` has passed this host's layers.
    pub fn give(&self, rank: usize, layer: usize) -> Result<(), TrainError> {
        self.peers.send(rank, Address::Credit { layer, number: next(&self.used, (rank, layer)) }, Vec::new())
    }
}
