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
use crate::batch::Batch;
use crate::exec::Address;

/// One host's counts in one pass, by the other rank and the first layer above the cut.
#[derive(Default)]
pub(crate) struct Credits {
    sent: Mutex<BTreeMap<(usize, usize), usize>>,
    used: Mutex<BTreeMap<(usize, usize), usize>>,
}

/// The gradients that each replica of `layer` may have sent to one host which has not used them yet.
fn allowed(batch: &Batch, layer: usize) -> usize {
    WAITING_GRADIENTS.div_ceil(batch.context.hosts_of(layer).len())
}

/// Counts one more, and returns the count before it.
fn next(counts: &Mutex<BTreeMap<(usize, usize), usize>>, key: (usize, usize)) -> usize {
    let mut counts = counts.lock();
    let count = counts.entry(key).or_default();
    std::mem::replace(count, *count + 1)
}

impl Credits {
    /// Waits until another gradient may go from `layer` to `rank`.
    pub async fn take(&self, batch: &Batch<'_>, rank: usize, layer: usize) -> Result<(), TrainError> {
        match next(&self.sent, (rank, layer)).checked_sub(allowed(batch, layer)) {
            Some(number) => batch.peers.receive(rank, Address::Credit { layer, number }).await.map(drop),
            None => Ok(()),
        }
    }

    /// Call it when a gradient that `rank` has sent from `layer` has passed this host's layers.
    pub fn give(&self, batch: &Batch, rank: usize, layer: usize) -> Result<(), TrainError> {
        batch.peers.send(rank, Address::Credit { layer, number: next(&self.used, (rank, layer)) }, Vec::new())
    }

    /// Takes in the last credits, which would otherwise stay in the links' inboxes for good.
    pub async fn settle(&self, batch: &Batch<'_>) -> Result<(), TrainError> {
        let sent = std::mem::take(&mut *self.sent.lock());
        for ((rank, layer), count) in sent {
            for number in count.saturating_sub(allowed(batch, layer))..count {
                batch.peers.receive(rank, Address::Credit { layer, number }).await?;
            }
        }
        Ok(())
    }
}
