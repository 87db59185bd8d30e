//! The steward's book of what the routing of each microbatch needs from others: its partition's progress, and its room.
//!
//! A replica that takes a microbatch is sent the entries for it, as soon as they exist. The book keeps them for the whole
//! pass, so a microbatch that runs again is routed as it was the first time, whichever hosts have been lost.
//!
//! Invariant: an entry never changes. A replay that would write another one fails the step.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::STEWARD;
use crate::TrainError;
use crate::exec::{Address, Peers, Place, decode, encode};

/// One of the things that are known of a microbatch in a layer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// Of its partition, up to this microbatch.
    Progress,
    /// The biases that it has been routed with. They take the place of its progress, which is far larger.
    Settings,
    Room,
    Demand {
        is_rerouted: bool,
    },
}

#[derive(Default)]
pub(crate) struct Book(watch::Sender<Pages>);

/// The entries of a pass that has ended.
pub(crate) struct Routes(BTreeMap<(Place, Entry), Bytes>);

impl Routes {
    pub fn bytes(&self) -> u64 {
        /// Its key, its handle and its part of the tree.
        const BYTES_PER_ENTRY: usize = 128;
        self.0.values().map(|bytes| (BYTES_PER_ENTRY + bytes.len()) as u64).sum()
    }

    pub fn to_bytes(&self) -> Bytes {
        encode(&self.0)
    }
}

#[derive(Default)]
struct Pages {
    entries: BTreeMap<(Place, Entry), Bytes>,
    /// The rank and the run of the latest visit.
    holders: BTreeMap<Place, (usize, u32)>,
}

impl Book {
    pub async fn read(&self, at: Place, entry: Entry) -> Bytes {
        let mut changes = self.0.subscribe();
        let pages = changes.wait_for(|pages| pages.entries.contains_key(&(at, entry))).await;
        pages.expect("the sender outlives the wait").entries[&(at, entry)].clone()
    }

    pub fn write(&self, peers: &Peers, at: Place, entry: Entry, bytes: Bytes) -> Result<(), TrainError> {
        let (mut earlier, mut holder) = (None, None);
        self.0.send_if_modified(|pages| {
            match entry {
                Entry::Progress if pages.entries.contains_key(&(at, Entry::Settings)) => return false,
                Entry::Settings => drop(pages.entries.remove(&(at, Entry::Progress))),
                _ => {}
            }
            // A message's bytes may share a far larger buffer.
            earlier = pages.entries.insert((at, entry), Bytes::copy_from_slice(&bytes));
            holder = pages.holders.get(&at).copied().filter(|_| entry != Entry::Settings);
            matches!(entry, Entry::Demand { .. })
        });
        match earlier {
            None => holder.map_or(Ok(()), |holder| send(peers, holder, (at, entry), bytes)),
            Some(earlier) if earlier == bytes => Ok(()),
            Some(_) => Err(TrainError::Refused(format!(
                "in layer {}, a microbatch that ran again was routed differently",
                at.layer
            ))),
        }
    }

    /// The `holder` is a rank and a run.
    pub(super) fn note_holder(
        &self,
        peers: &Peers,
        at: Place,
        holder: (usize, u32),
    ) -> Result<(), TrainError> {
        self.0.send_if_modified(|pages| {
            pages.holders.insert(at, holder);
            false
        });
        let pages = self.0.borrow();
        let mut known = pages.entries.range((at, Entry::Progress)..=(at, Entry::Room));
        known.try_for_each(|(&key, bytes)| send(peers, holder, key, bytes.clone()))
    }

    /// Call it once nothing more is read or written.
    pub fn close(&self) -> Routes {
        Routes(self.0.send_replace(Pages::default()).entries)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TrainError> {
        Ok(Self(watch::Sender::new(Pages { entries: decode(STEWARD, bytes)?, ..Pages::default() })))
    }
}

fn send(
    peers: &Peers,
    (rank, run): (usize, u32),
    (at, entry): (Place, Entry),
    bytes: Bytes,
) -> Result<(), TrainError> {
    match entry {
        Entry::Progress | Entry::Settings => peers.of_run(run).send(rank, Address::Progress(at), vec![bytes]),
        Entry::Room => peers.of_run(run).send(rank, Address::Room(at), vec![bytes]),
        Entry::Demand { .. } => Ok(()),
    }
}
