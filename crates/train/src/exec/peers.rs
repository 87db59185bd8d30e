//! The messages of one pass over a batch.
//!
//! Invariants:
//! - A message is named by its pass, its run and its [`Address`], and between two hosts no name is used twice.
//!   So a host may wait for any message at any time, whatever else has arrived. Messages to itself take the same form.
//! - Where links fail singly, what is sent over a broken one vanishes, and a wait fails only once its peer is out.

use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use trimtab_net::collectives::{Communicator, Tag};

use super::{Address, TIMELINE_TARGET};
use crate::TrainError;
use crate::dealing::STEWARD;
use crate::error::garbled;

#[derive(Clone)]
pub(crate) struct Peers {
    communicator: Communicator,
    /// Counts this generation's passes: steps, steps that are redone, and evaluations.
    pass: u32,
    /// Tells apart the times that a microbatch is dealt through the layers. It is 0 for what concerns the whole pass.
    run: u32,
    /// Whether the next span has had the run's hidden states already, from another host.
    pub is_repeat: bool,
    #[cfg(test)]
    pub tamper: Option<Tamper>,
}

/// Damages a message before it is sent. It is given the receiver and the address.
#[cfg(test)]
pub(crate) type Tamper = std::sync::Arc<dyn Fn(usize, Address, &mut Vec<Bytes>) + Send + Sync>;

impl Peers {
    pub fn new(communicator: Communicator) -> Self {
        Self {
            communicator,
            pass: 0,
            run: 0,
            is_repeat: false,
            #[cfg(test)]
            tamper: None,
        }
    }

    /// Begins another pass. All hosts do so equally often.
    pub fn next_pass(&mut self) -> Self {
        self.pass += 1;
        self.clone()
    }

    /// The number of the pass under way, from 1.
    pub fn pass(&self) -> u64 {
        self.pass.into()
    }

    /// The same peers, for the messages of one run of a microbatch.
    pub fn of_run(&self, run: u32) -> Self {
        Self { run, ..self.clone() }
    }

    fn tag(&self, address: Address) -> Tag {
        address.tag(u64::from(self.run) << u32::BITS | self.pass())
    }

    /// Drops the messages of earlier passes that came too late to be needed.
    pub fn discard_earlier(&self) {
        self.communicator.discard_earlier(|sequence| (sequence as u32) < self.pass);
    }

    /// `None` in place of the error that a host is out.
    pub fn unless_out<T>(&self, outcome: Result<T, TrainError>) -> Result<Option<T>, TrainError> {
        match outcome {
            Err(TrainError::Mesh(error)) if self.communicator.is_excluded(error.peer) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    pub fn rank(&self) -> usize {
        self.communicator.rank()
    }

    pub fn communicator(&self) -> &Communicator {
        &self.communicator
    }

    /// Queues a message, and returns at once.
    pub fn send(&self, to: usize, address: Address, parts: Vec<Bytes>) -> Result<(), TrainError> {
        if self.is_repeat && matches!(address, Address::Hidden { .. }) {
            return Ok(());
        }
        #[cfg(test)]
        let parts = self.tamper.iter().fold(parts, |mut parts, tamper| {
            tamper(to, address, &mut parts);
            parts
        });
        let tag = self.tag(address);
        if to != self.rank() {
            tracing::trace!(target: TIMELINE_TARGET, name = <&str>::from(address), sent = flow_id(self.rank(), to, tag), bytes = parts.iter().map(Bytes::len).sum::<usize>());
        }
        match self.communicator.send_with(address.priority(), to, tag, parts) {
            Err(_) if self.communicator.is_broken(to) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    pub async fn receive(&self, from: usize, address: Address) -> Result<Vec<Bytes>, TrainError> {
        let tag = self.tag(address);
        let outcome = self.communicator.receive(from, tag).await;
        // No pass outlives its steward.
        if outcome.is_err() && from != STEWARD && self.communicator.is_broken(from) {
            self.communicator.exclusion(from).await;
        }
        let parts = outcome?;
        if from != self.rank() {
            tracing::trace!(target: TIMELINE_TARGET, name = <&str>::from(address), received = flow_id(from, self.rank(), tag));
        }
        Ok(parts)
    }

    /// Receives a message of one part that [`encode`] made.
    pub async fn receive_value<Value: DeserializeOwned>(
        &self,
        from: usize,
        address: Address,
    ) -> Result<Value, TrainError> {
        match &self.receive(from, address).await?[..] {
            [part] => decode(from, part),
            _ => Err(garbled(from)),
        }
    }
}

/// Joins the two ends of a message in the trace. It is short enough for JSON.
fn flow_id(from: usize, to: usize, tag: Tag) -> u64 {
    let mut hasher = DefaultHasher::new();
    (from, to, tag).hash(&mut hasher);
    hasher.finish() >> 12
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("plain data always encodes").into()
}

pub(crate) fn decode<Value: DeserializeOwned>(from: usize, bytes: &[u8]) -> Result<Value, TrainError> {
    postcard::from_bytes(bytes).map_err(|_| garbled(from))
}
