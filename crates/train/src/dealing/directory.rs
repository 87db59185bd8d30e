//! Routing's messages for a microbatch whose replica the sender does not know.
//!
//! Each batch partition has a *steward* among a layer's replicas, which passes its progress from one microbatch to the
//! next. A replica that takes a microbatch tells the steward and the capacity leader, and they send on what they have for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tokio::sync::watch;

use crate::TrainError;
use crate::exec::{Address, Peers, Place};

#[derive(Default)]
pub(crate) struct Directory(watch::Sender<BTreeMap<Place, Entry>>);

#[derive(Default)]
struct Entry {
    holder: Option<usize>,
    unsent: Vec<(Address, Bytes)>,
}

impl Directory {
    /// Waits until a replica has said that it has the microbatch.
    pub async fn holder(&self, at: Place) -> usize {
        let holder = |entries: &BTreeMap<Place, Entry>| entries.get(&at)?.holder;
        let mut changes = self.0.subscribe();
        let entries = changes.wait_for(|entries| holder(entries).is_some()).await;
        entries.ok().and_then(|entries| holder(&entries)).expect("the sender outlives the wait")
    }

    /// Sends `message` to that replica, now or once it is known.
    pub fn forward(
        &self,
        peers: &Peers,
        at: Place,
        address: Address,
        message: Bytes,
    ) -> Result<(), TrainError> {
        self.change(peers, at, |entry| entry.unsent.push((address, message)))
    }

    pub(super) fn note_holder(&self, peers: &Peers, at: Place, rank: usize) -> Result<(), TrainError> {
        self.change(peers, at, |entry| entry.holder = Some(rank))
    }

    fn change(&self, peers: &Peers, at: Place, change: impl FnOnce(&mut Entry)) -> Result<(), TrainError> {
        let mut outcome = Ok(());
        self.0.send_modify(|entries| {
            let entry = entries.entry(at).or_default();
            change(entry);
            if let Some(holder) = entry.holder {
                outcome = entry
                    .unsent
                    .drain(..)
                    .try_for_each(|(address, it)| peers.send(holder, address, vec![it]));
            }
        });
        outcome
    }
}
