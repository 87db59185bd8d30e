//! What the routing of other microbatches needs to know of one microbatch in one layer.
//!
//! Its routing leader keeps it, and sends it again if a later generation counts the microbatch without computing it.

use bytes::Bytes;

use crate::TrainError;
use crate::batch::Batch;
use crate::dealing::Entry;
use crate::exec::{Address, Place};

/// The messages, as they were encoded.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Told {
    /// For the capacity leader: before rerouting, and after it if there was any.
    pub(super) demands: Vec<Bytes>,
    /// For the leader of the partition's next microbatch, if there is one.
    pub(super) progress: Option<Bytes>,
}

impl Told {
    pub fn repeat(&self, batch: &Batch, at: Place) -> Result<(), TrainError> {
        (0..self.demands.len()).try_for_each(|index| self.send_demand(batch, at, index))?;
        self.send_progress(batch, at)
    }

    pub(super) fn add_demand(&mut self, batch: &Batch, at: Place, demand: Bytes) -> Result<(), TrainError> {
        self.demands.push(demand);
        self.send_demand(batch, at, self.demands.len() - 1)
    }

    fn send_demand(&self, batch: &Batch, at: Place, index: usize) -> Result<(), TrainError> {
        let (is_rerouted, demand) = (index > 0, self.demands[index].clone());
        match batch.dealing {
            Some(dealing) => dealing.file(at, Entry::Demand { is_rerouted }, demand),
            None => batch.peers.send(
                batch.capacity_leader(at.layer),
                Address::Demand { at, is_rerouted },
                vec![demand],
            ),
        }
    }

    pub(super) fn send_progress(&self, batch: &Batch, at: Place) -> Result<(), TrainError> {
        let next = Place { microbatch: at.microbatch + batch.layout.partitions, ..at };
        let progress =
            self.progress.clone().filter(|_| !batch.carried.done.microbatches.contains(&next.microbatch));
        match (progress, &batch.dealing) {
            (Some(progress), Some(dealing)) => dealing.file(next, Entry::Progress, progress),
            (Some(progress), None) => batch.peers.send(
                batch.routing_leader(next.microbatch, at.layer),
                Address::Progress(next),
                vec![progress],
            ),
            (None, _) => Ok(()),
        }
    }
}
