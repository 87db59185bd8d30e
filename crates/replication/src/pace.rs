//! Judges whether a host sends its last copies of saved steps fast enough to share its link with jobs. No I/O.
//!
//! Invariant: a host shares its link only while its mean pace so far would do, so that pace is enough for the rest.

use std::time::Duration;

use tokio::time::Instant;

/// A copy must be read and a connection opened before its first byte arrives.
const UNJUDGED_MIN: Duration = Duration::from_secs(1);
/// Or one part in so many of the time, if that is more.
const UNJUDGED_DIVISOR: u32 = 16;

/// What one host has to send, and by when.
pub struct Pace {
    began_at: Instant,
    due_at: Instant,
    due_bytes: u64,
    sent_before_bytes: u64,
}

impl Pace {
    pub fn new(due_at: Instant, sent_before_bytes: u64) -> Self {
        Self { began_at: Instant::now(), due_at, due_bytes: 0, sent_before_bytes }
    }

    /// An inventory shows so much left to send. That grows if a partner gets a notice too.
    pub fn expect(&mut self, bytes: u64) {
        self.due_bytes = self.due_bytes.max(bytes);
    }

    pub fn is_behind(&self, sent_bytes: u64) -> bool {
        let (used, allowed) = (self.began_at.elapsed(), self.due_at - self.began_at);
        used >= UNJUDGED_MIN.max(allowed / UNJUDGED_DIVISOR)
            && sent_bytes.saturating_sub(self.sent_before_bytes) as f64 * allowed.as_secs_f64()
                < self.due_bytes as f64 * used.as_secs_f64()
    }
}
