//! The queues between a member's communicators and its connection to one peer.
//!
//! The reader never stops, so a message that nobody has asked for yet cannot block a later one, or a ping. Such
//! messages are bounded in number and in bytes, and a peer that passes either bound fails the link.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use crate::Activity;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use super::MeshErrorKind;
use super::echo::Echo;
use super::outbox::{Outbox, Piece, Priority};

/// Messages that may wait in each of a link's queues. It is far above what a step has in flight.
const QUEUED_MESSAGES_MAX: usize = 1 << 18;

/// The name of a message. What its fields mean is up to the two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag {
    /// Tells apart the repetitions of one exchange.
    pub sequence: u64,
    /// Anything but 255, which the collectives use.
    pub kind: u8,
    /// Tell apart the messages of one kind.
    pub indices: [u32; 3],
}

impl Tag {
    pub(crate) const COLLECTIVE: u8 = u8::MAX;

    /// A collective's message is reported to its own sender under this tag, once the network has taken it.
    pub(crate) fn of_written(self) -> Self {
        Self { indices: [1; 3], ..self }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub channel: u8,
    pub tag: Tag,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Signal {
    Ping,
    Pong,
    /// Unlike a pong, the reply is never sent unasked.
    Echo,
    EchoReply,
    /// The answer to one marked batch.
    MarkReached,
}

pub(crate) struct Link {
    pub peer: usize,
    pub(super) activity: Arc<Activity>,
    pub(super) echo: Mutex<Echo>,
    inbox_bytes_max: u64,
    state: Mutex<State>,
    pub(super) wake_writer: Arc<Notify>,
    wake_closer: Notify,
}

#[derive(Default)]
struct State {
    /// Messages that have arrived before anybody asked for them.
    inbox: BTreeMap<Envelope, Vec<Bytes>>,
    inbox_bytes: u64,
    /// Those that were asked for first.
    receivers: BTreeMap<Envelope, oneshot::Sender<Vec<Bytes>>>,
    signals: Vec<Signal>,
    outbox: Outbox,
    connected: bool,
    kept_warm: bool,
    finishing: bool,
    ended: bool,
}

fn total_bytes(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

/// The communicators' side.
impl Link {
    pub fn send(
        &self,
        envelope: Envelope,
        priority: Priority,
        parts: Vec<Bytes>,
    ) -> Result<(), MeshErrorKind> {
        let mut state = self.state.lock();
        if state.ended {
            return Err(MeshErrorKind::Closed);
        }
        if state.outbox.len() >= QUEUED_MESSAGES_MAX {
            return Err(MeshErrorKind::Silent);
        }
        state.outbox.push(envelope, priority, parts);
        drop(state);
        self.wake_writer.notify_one();
        Ok(())
    }

    /// Messages that arrived before the link ended are still delivered.
    pub async fn receive(&self, envelope: Envelope) -> Result<Vec<Bytes>, MeshErrorKind> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            match state.inbox.remove(&envelope) {
                Some(parts) => {
                    state.inbox_bytes -= total_bytes(&parts);
                    return Ok(parts);
                }
                None if state.ended => return Err(MeshErrorKind::Closed),
                None => state.receivers.insert(envelope, sender),
            };
        }
        receiver.await.map_err(|_| MeshErrorKind::Closed)
    }

    /// Drops the messages that nobody has asked for and the waits that were cancelled, as far as they `are_stale`.
    pub fn discard(&self, are_stale: impl Fn(Envelope) -> bool) {
        let State { inbox, inbox_bytes, receivers, .. } = &mut *self.state.lock();
        let stale = inbox.iter().filter(|(envelope, _)| are_stale(**envelope));
        *inbox_bytes -= stale.map(|(_, parts)| total_bytes(parts)).sum::<u64>();
        inbox.retain(|&envelope, _| !are_stale(envelope));
        receivers.retain(|&envelope, receiver| !(receiver.is_closed() && are_stale(envelope)));
    }

    /// Takes in a message from the peer.
    pub fn deliver(&self, envelope: Envelope, parts: Vec<Bytes>) -> Result<(), MeshErrorKind> {
        let mut state = self.state.lock();
        if let Some(receiver) = state.receivers.remove(&envelope) {
            drop(state);
            // A receiver that has been cancelled no longer needs it.
            let _ = receiver.send(parts);
            return Ok(());
        }
        state.inbox_bytes += total_bytes(&parts);
        if state.inbox_bytes > self.inbox_bytes_max {
            return Err(MeshErrorKind::Overrun);
        }
        let has_room = state.inbox.len() < QUEUED_MESSAGES_MAX;
        match state.inbox.entry(envelope) {
            Entry::Vacant(entry) if has_room => entry.insert(parts),
            _ => return Err(MeshErrorKind::Protocol),
        };
        Ok(())
    }
}

/// The I/O tasks' side.
impl Link {
    pub(super) fn new(peer: usize, inbox_bytes_max: u64) -> Self {
        Self {
            peer,
            inbox_bytes_max,
            activity: Arc::default(),
            echo: Mutex::default(),
            state: Mutex::default(),
            wake_writer: Arc::default(),
            wake_closer: Notify::new(),
        }
    }

    /// Queues a signal, unless the same one is waiting.
    pub(super) fn signal(&self, signal: Signal) {
        let signals = &mut self.state.lock().signals;
        if !signals.contains(&signal) {
            signals.push(signal);
        }
        self.wake_writer.notify_one();
    }

    pub(super) fn return_mark(&self) -> Result<(), MeshErrorKind> {
        let signals = &mut self.state.lock().signals;
        signals.push(Signal::MarkReached);
        self.wake_writer.notify_one();
        if signals.len() < QUEUED_MESSAGES_MAX { Ok(()) } else { Err(MeshErrorKind::Silent) }
    }

    pub(super) fn first_bulk(&self) -> Option<u64> {
        self.state.lock().outbox.first_bulk()
    }

    /// All signals, and what [`Outbox::take`] gives.
    pub(super) fn take(&self, room_bytes: usize, with_bulk: bool) -> (Vec<Signal>, Vec<Piece>) {
        let mut state = self.state.lock();
        (std::mem::take(&mut state.signals), state.outbox.take(room_bytes, with_bulk))
    }

    /// Whether the link is finishing, and nothing is left.
    pub(super) fn has_written_all(&self) -> bool {
        let state = self.state.lock();
        state.finishing && state.outbox.len() == 0
    }

    pub(super) fn note_written(&self, Envelope { channel, tag }: Envelope) {
        if tag.kind == Tag::COLLECTIVE {
            // A full inbox fails the link when the peer's next message comes.
            let _ = self.deliver(Envelope { channel, tag: tag.of_written() }, Vec::new());
        }
    }

    pub(super) fn note_connected(&self) {
        self.state.lock().connected = true;
    }

    pub(super) fn is_open(&self) -> bool {
        let state = self.state.lock();
        state.connected && !state.ended
    }

    /// Whether a message is awaited from a peer that could be pinged.
    pub(super) fn is_awaited(&self) -> bool {
        let state = self.state.lock();
        state.connected && !state.ended && state.receivers.values().any(|receiver| !receiver.is_closed())
    }

    pub(super) fn keep_warm(&self) {
        self.state.lock().kept_warm = true;
    }

    pub(super) fn is_kept_warm(&self) -> bool {
        let state = self.state.lock();
        state.kept_warm && state.connected && !state.ended
    }

    /// Asks the writer to close its direction after what is queued.
    pub(super) fn finish(&self) {
        self.state.lock().finishing = true;
        self.wake_writer.notify_one();
    }

    /// Records that nothing more will be read or written.
    pub(super) fn end(&self) {
        let mut state = self.state.lock();
        state.ended = true;
        state.receivers.clear();
        self.wake_closer.notify_one();
    }

    pub(super) async fn ended(&self) {
        while !self.state.lock().ended {
            self.wake_closer.notified().await;
        }
    }
}
