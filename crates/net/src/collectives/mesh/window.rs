//! How many bulk bytes a member may have in the network, over all its links together. No I/O and no clock.
//!
//! Bytes beyond what keeps the machine's link busy would only stand in a queue there, which nothing can overtake.
//!
//! All links leave through that one queue. So a few batches in each window carry a *mark*, which their receiver returns at
//! once, and a mark that returns shows that all earlier bytes have passed, whichever peer they were for. The cost is
//! therefore the same for any number of peers and any size of message.
//!
//! Invariant: no peer can close the window for good. A mark that is overdue counts as passed.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const WINDOW_BYTES_MIN: u64 = 512 << 10;
const WINDOW_BYTES_MAX: u64 = 256 << 20;
/// The marks in a queue of the length that is aimed for.
const MARKS_QUEUED: u64 = 3;
const GAP_BYTES_MIN: u64 = WINDOW_BYTES_MIN / MARKS_QUEUED;
const DELAYS_COMPARED: usize = 4;
/// A window that is too small wastes the link, which is worse than a longer queue.
const SHRINKS_BY_MAX: f64 = 0.9;
const GROWS_BY_MAX: f64 = 1.5;
/// The queue that is aimed for. It keeps the link busy while this process waits for a core.
const QUEUE_TARGET: Duration = Duration::from_millis(8);
/// While no mark returns, one counts as passed this often.
const MARK_OVERDUE_AFTER: Duration = Duration::from_millis(20);

/// A place in the stream of a member's bulk bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark {
    sent_bytes: u64,
    pub sent_at: Instant,
    /// Only then does its delay say whether the window is too small or too large.
    fills_window: bool,
    /// The first window after a pause leaves all at once, and so queues however well its size is chosen.
    is_in_burst: bool,
}

impl Mark {
    /// One that follows no bytes, and only times a new link.
    pub fn probe(now: Instant) -> Self {
        Self { sent_bytes: 0, sent_at: now, fills_window: false, is_in_burst: false }
    }
}

pub(super) struct Window {
    size_bytes: u64,
    /// Between two marks.
    gap_bytes: u64,
    sent_bytes: u64,
    passed_bytes: u64,
    /// The places of the marks that have not passed.
    marks: VecDeque<u64>,
    /// When a mark was last sent or passed.
    moved_at: Option<Instant>,
    /// The marks that were sent before this place say nothing about the present size.
    resized_at_bytes: u64,
    paused_at_bytes: u64,
    /// The delays of the marks since it was resized.
    delays: Vec<Duration>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size_bytes: WINDOW_BYTES_MIN,
            gap_bytes: GAP_BYTES_MIN,
            sent_bytes: 0,
            passed_bytes: 0,
            marks: VecDeque::new(),
            moved_at: None,
            resized_at_bytes: 0,
            paused_at_bytes: 0,
            delays: Vec::new(),
        }
    }
}

impl Window {
    /// The bytes that one batch may take, or else when to ask again at the latest.
    pub fn room(&mut self, now: Instant) -> Result<usize, Instant> {
        if self.unpassed_bytes() >= self.size_bytes {
            if let Some(due) = self.moved_at.map(|at| at + MARK_OVERDUE_AFTER).filter(|&due| now < due) {
                return Err(due);
            }
            self.pass(now, self.marks.front().copied().unwrap_or(self.sent_bytes));
        }
        Ok(self.gap_bytes as usize)
    }

    /// Counts a batch, and returns the mark that it must carry, if any.
    pub fn note_sent(&mut self, now: Instant, bytes: usize) -> Option<Mark> {
        if self.marks.is_empty() {
            self.paused_at_bytes = self.sent_bytes;
        }
        let is_in_burst = self.sent_bytes < self.paused_at_bytes + self.size_bytes;
        self.sent_bytes += bytes as u64;
        let marked_bytes = self.marks.back().copied().unwrap_or(self.passed_bytes);
        (self.sent_bytes - marked_bytes >= self.gap_bytes).then(|| {
            self.marks.push_back(self.sent_bytes);
            self.moved_at = Some(now);
            let fills_window = self.unpassed_bytes() + self.gap_bytes > self.size_bytes;
            Mark { sent_bytes: self.sent_bytes, sent_at: now, fills_window, is_in_burst }
        })
    }

    /// `quickest` is the shortest round trip of any mark on the same link.
    pub fn note_returned(&mut self, now: Instant, mark: Mark, quickest: Duration) {
        self.pass(now, mark.sent_bytes);
        let delay = (now - mark.sent_at).saturating_sub(quickest);
        let is_telling = mark.fills_window && (delay < QUEUE_TARGET || !mark.is_in_burst);
        if is_telling && mark.sent_bytes > self.resized_at_bytes {
            self.delays.push(delay);
        }
        if self.delays.len() == DELAYS_COMPARED {
            // A busy receiver delays some marks, and only a queue delays them all.
            let queue = self.delays.drain(..).min().unwrap_or_default();
            let factor = QUEUE_TARGET.div_duration_f64(queue).clamp(SHRINKS_BY_MAX, GROWS_BY_MAX);
            self.size_bytes =
                ((self.size_bytes as f64 * factor) as u64).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
            let queued_bytes =
                self.size_bytes as f64 * QUEUE_TARGET.div_duration_f64(quickest + QUEUE_TARGET);
            self.gap_bytes = GAP_BYTES_MIN.max(queued_bytes as u64 / MARKS_QUEUED);
            self.resized_at_bytes = self.sent_bytes;
        }
    }

    fn unpassed_bytes(&self) -> u64 {
        self.sent_bytes - self.passed_bytes
    }

    fn pass(&mut self, now: Instant, bytes: u64) {
        if bytes > self.passed_bytes {
            (self.passed_bytes, self.moved_at) = (bytes, Some(now));
            self.marks.retain(|&mark| mark > bytes);
        }
    }
}
