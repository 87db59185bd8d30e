//! The queues between a member's lanes and its connection to one peer.
//!
//! Flow control is by lane and at the sender, so the reader never has to stop: one lane's backlog cannot
//! block another lane or a ping. A lane sends up to a window, then asks for a new one, which the peer grants
//! once its own lane has taken every message. So each queue holds at most a window and one message.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{Mesh, MeshErrorKind};
use trimtab_net::Activity;

const WINDOW_BYTES: usize = 32 << 20;
/// Every message counts as at least this much, which bounds their number too.
const MESSAGE_COST_MIN_BYTES: usize = WINDOW_BYTES / 512;

/// What one lane sends to one peer in one round.
pub(crate) struct Message {
    /// Says which collective it belongs to, so that members who disagree fail instead of misreading.
    pub tag: u8,
    pub parts: Vec<Bytes>,
}

impl Message {
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    fn cost_bytes(&self) -> usize {
        self.bytes().max(MESSAGE_COST_MIN_BYTES)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Signal {
    Ping,
    Pong,
    AskWindow { lane: usize },
    GrantWindow { lane: usize },
}

pub(super) enum Item {
    Signal(Signal),
    Message { lane: usize, message: Message },
}

pub(crate) struct Link {
    pub peer: usize,
    pub(super) activity: Arc<Activity>,
    state: Mutex<State>,
    wake_lanes: [Notify; Mesh::LANES],
    wake_writer: Notify,
    wake_closer: Notify,
}

#[derive(Default)]
struct State {
    lanes: [LaneState; Mesh::LANES],
    outbox: VecDeque<Item>,
    connected: bool,
    kept_warm: bool,
    finishing: bool,
    ended: bool,
}

#[derive(Default)]
struct LaneState {
    inbox: VecDeque<Message>,
    sent_in_window_bytes: usize,
    received_in_window_bytes: usize,
    owes_window: bool,
    unwritten_messages: usize,
    /// The lane is blocked on this link.
    waiting: bool,
}

impl State {
    fn signal(&mut self, signal: Signal) {
        if !self.outbox.iter().any(|item| matches!(item, Item::Signal(queued) if *queued == signal)) {
            self.outbox.push_back(Item::Signal(signal));
        }
    }
}

/// The lanes' side.
impl Link {
    /// Queues a message, waiting first for a new window if the last is used up.
    pub async fn send(&self, lane: usize, message: Message) -> Result<(), MeshErrorKind> {
        if self.state.lock().lanes[lane].sent_in_window_bytes >= WINDOW_BYTES {
            self.signal(Signal::AskWindow { lane });
            self.wait(lane, |state| (state.lanes[lane].sent_in_window_bytes == 0).then_some(())).await?;
        }
        let mut state = self.state.lock();
        if state.ended {
            return Err(MeshErrorKind::Closed);
        }
        state.lanes[lane].sent_in_window_bytes += message.cost_bytes();
        state.lanes[lane].unwritten_messages += 1;
        state.outbox.push_back(Item::Message { lane, message });
        self.wake_writer.notify_one();
        Ok(())
    }

    /// Messages that arrived before the link ended are still delivered.
    pub async fn receive(&self, lane: usize) -> Result<Message, MeshErrorKind> {
        self.wait(lane, |state| {
            let message = state.lanes[lane].inbox.pop_front()?;
            self.grant_if_due(state, lane);
            Some(message)
        })
        .await
    }

    /// Waits until the network has taken all of the lane's messages.
    pub async fn flush(&self, lane: usize) -> Result<(), MeshErrorKind> {
        self.wait(lane, |state| (state.lanes[lane].unwritten_messages == 0).then_some(())).await
    }

    async fn wait<T>(
        &self,
        lane: usize,
        mut ready: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<T, MeshErrorKind> {
        loop {
            {
                let mut state = self.state.lock();
                let outcome = ready(&mut state);
                state.lanes[lane].waiting = outcome.is_none();
                if outcome.is_some() || state.ended {
                    return outcome.ok_or(MeshErrorKind::Closed);
                }
            }
            self.wake_lanes[lane].notified().await;
        }
    }

    fn grant_if_due(&self, state: &mut State, lane: usize) {
        let queue = &mut state.lanes[lane];
        if queue.owes_window && queue.inbox.is_empty() {
            queue.owes_window = false;
            queue.received_in_window_bytes = 0;
            state.signal(Signal::GrantWindow { lane });
            self.wake_writer.notify_one();
        }
    }
}

/// The I/O tasks' side.
impl Link {
    pub(super) fn new(peer: usize) -> Self {
        Self {
            peer,
            activity: Arc::default(),
            state: Mutex::default(),
            wake_lanes: Default::default(),
            wake_writer: Notify::new(),
            wake_closer: Notify::new(),
        }
    }

    pub(super) fn signal(&self, signal: Signal) {
        self.state.lock().signal(signal);
        self.wake_writer.notify_one();
    }

    /// The next thing to write, or `None` once the link is finishing and nothing is left.
    pub(super) async fn next_to_write(&self) -> Option<Item> {
        loop {
            {
                let mut state = self.state.lock();
                if !state.outbox.is_empty() || state.finishing {
                    return state.outbox.pop_front();
                }
            }
            self.wake_writer.notified().await;
        }
    }

    pub(super) fn note_written(&self, lane: usize) {
        self.state.lock().lanes[lane].unwritten_messages -= 1;
        self.wake_lanes[lane].notify_one();
    }

    pub(super) fn note_read(&self, item: Item) -> Result<(), MeshErrorKind> {
        use Signal::{AskWindow, GrantWindow, Ping, Pong};
        let lane = match item {
            Item::Signal(Ping) => {
                self.signal(Pong);
                return Ok(());
            }
            Item::Signal(Pong) => return Ok(()),
            Item::Signal(AskWindow { lane } | GrantWindow { lane }) | Item::Message { lane, .. } => lane,
        };
        let mut state = self.state.lock();
        let queue = state.lanes.get_mut(lane).ok_or(MeshErrorKind::Protocol)?;
        match item {
            Item::Message { .. } if queue.received_in_window_bytes >= WINDOW_BYTES => {
                return Err(MeshErrorKind::Protocol);
            }
            Item::Message { message, .. } => {
                queue.received_in_window_bytes += message.cost_bytes();
                queue.inbox.push_back(message);
            }
            Item::Signal(GrantWindow { .. }) => queue.sent_in_window_bytes = 0,
            Item::Signal(_) => queue.owes_window = true,
        }
        self.grant_if_due(&mut state, lane);
        drop(state);
        self.wake_lanes[lane].notify_one();
        Ok(())
    }

    pub(super) fn note_connected(&self) {
        self.state.lock().connected = true;
    }

    /// Whether a lane is blocked on a peer that could be pinged.
    pub(super) fn is_awaited(&self) -> bool {
        let state = self.state.lock();
        state.connected && !state.ended && state.lanes.iter().any(|lane| lane.waiting)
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
        self.state.lock().ended = true;
        self.wake_lanes.iter().for_each(Notify::notify_one);
        self.wake_closer.notify_one();
    }

    pub(super) async fn ended(&self) {
        while !self.state.lock().ended {
            self.wake_closer.notified().await;
        }
    }
}
