//! Timing round trips on a member's links. An echo waits behind the bytes that the network has yet to deliver, as
//! every message does, so it shows a narrow or lossy link as well as a long one.
//!
//! Invariants:
//! - A member times a few links at once, in turn, however many it has.
//! - A link on which nothing arrives gives no measurement. It is dead and not slow, which `liveness` decides.

use std::time::Duration;

use tokio::time::Instant;

use super::Member;
use super::link::Signal;

const LINKS_TIMED_AT_ONCE: usize = 4;
/// Shares no factor with usual numbers of links, and takes consecutive echoes to different machines.
const STRIDE: usize = 37;

/// The one echo that a link may have on its way.
#[derive(Default)]
pub(super) struct Echo {
    sent_at: Option<Instant>,
    round_trip: Option<Duration>,
}

impl Echo {
    /// Other bytes have arrived while the echo has not, so it takes at least this long.
    pub fn note_heard(&mut self) {
        self.round_trip = self.sent_at.map(|sent_at| sent_at.elapsed()).or(self.round_trip);
    }

    pub fn note_returned(&mut self) {
        self.note_heard();
        self.sent_at = None;
    }
}

/// Returns what has been measured since the last call, by peer, and sends the next echoes. `round` counts the calls.
pub(super) fn collect_and_send(member: &Member, round: usize) -> Vec<(usize, Duration)> {
    let mut links = member.links();
    links.retain(|link| link.is_open());
    let measured = links.iter().filter_map(|link| Some((link.peer, link.echo.lock().round_trip.take()?)));
    let measured = measured.collect();
    let stride = if links.len().is_multiple_of(STRIDE) { 1 } else { STRIDE };
    for turn in 0..LINKS_TIMED_AT_ONCE.min(links.len()) {
        let link = &links[(member.rank + (round * LINKS_TIMED_AT_ONCE + turn) * stride) % links.len()];
        let mut echo = link.echo.lock();
        if echo.sent_at.is_none() {
            echo.sent_at = Some(Instant::now());
            link.signal(Signal::Echo);
        }
    }
    measured
}
