//! Gives a member's links their turns at its [`Window`], in order of priority.
//!
//! Invariants:
//! - Only a writer that could write at once waits here, so a slow or dead peer holds up no other.
//! - The first writer in line is woken whenever it may have got room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::window::{Mark, Window};

/// A message's order, and then the order of asking.
type Place = (u64, u64);

#[derive(Default)]
pub(crate) struct Uplink(Mutex<State>);

#[derive(Default)]
struct State {
    window: Window,
    line: BTreeMap<Place, Arc<Notify>>,
    arrivals: u64,
}

impl State {
    fn wake_first(&self) {
        self.line.values().take(1).for_each(|writer| writer.notify_one());
    }
}

/// What a writer may do with its bulk messages.
pub(super) enum Turn {
    /// It may write about this many bytes.
    Now(usize),
    /// It must wait until it is woken, or until then.
    Later(Option<Instant>),
}

/// One writer's place in the line, which it gives up when dropped.
pub(super) struct Ticket<'a> {
    uplink: &'a Uplink,
    writer: Arc<Notify>,
    place: Option<Place>,
    is_in_line: bool,
}

impl Uplink {
    pub(super) fn ticket(&self, writer: Arc<Notify>) -> Ticket<'_> {
        Ticket { uplink: self, writer, place: None, is_in_line: false }
    }

    pub fn has_backlog(&self) -> bool {
        !self.0.lock().line.is_empty()
    }

    pub(super) fn note_returned(&self, mark: Mark, quickest: Duration) {
        let mut state = self.0.lock();
        state.window.note_returned(Instant::now(), mark, quickest);
        state.wake_first();
    }
}

impl Ticket<'_> {
    /// Joins the line with a message of this `order`, or moves up in it.
    pub fn ask(&mut self, order: u64) -> Turn {
        let mut state = self.uplink.0.lock();
        if self.place.is_none_or(|(asked, _)| asked != order) {
            state.arrivals += 1;
            let place = (order, state.arrivals);
            self.place.replace(place).and_then(|left| state.line.remove(&left));
        }
        state.line.extend(self.place.map(|place| (place, self.writer.clone())));
        self.is_in_line = true;
        if state.line.keys().next() != self.place.as_ref() {
            return Turn::Later(None);
        }
        state.window.room(Instant::now()).map_or_else(|due| Turn::Later(Some(due)), Turn::Now)
    }

    /// Ends a turn in which `bytes` were taken, and returns the mark that they must carry, if any.
    pub fn spend(&mut self, bytes: usize) -> Option<Mark> {
        let mark = self.uplink.0.lock().window.note_sent(Instant::now(), bytes);
        self.step_aside();
        self.place = None;
        mark
    }

    /// Lets the others pass until it asks again, when it gets its place back.
    pub fn step_aside(&mut self) {
        if let Some(place) = self.place.filter(|_| std::mem::take(&mut self.is_in_line)) {
            let mut state = self.uplink.0.lock();
            state.line.remove(&place);
            state.wake_first();
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.step_aside();
    }
}
