//! Judges by its mean pace so far whether a host will have sent or read its files in time.

use std::time::Duration;

use tokio::time::Instant;

/// A copy must be read and a connection opened before its first byte arrives.
const UNJUDGED_MIN: Duration = Duration::from_secs(1);
/// Or one part in so many of the time, if that is more.
const UNJUDGED_DIVISOR: u32 = 16;
/// Work that gives no word of its progress is taken to be on time for one part in so many.
const TRUSTED_DIVISOR: u32 = 6;

/// The time that one host has for some work.
pub struct Pace {
    /// When the work began.
    pub began_at: Instant,
    /// When it should have ended.
    pub due_at: Instant,
}

impl Pace {
    /// Whether work that has begun, and gives no word of its progress, still counts as done.
    pub fn trusts_silence(&self, now: Instant) -> bool {
        now - self.began_at < (self.due_at - self.began_at) / TRUSTED_DIVISOR
    }

    /// How many bytes it will have done when it is due. Until it can be judged, that is all.
    pub fn reach_bytes(&self, done_bytes: u64, now: Instant) -> u64 {
        let (used, allowed) = (now - self.began_at, self.due_at - self.began_at);
        match used >= UNJUDGED_MIN.max(allowed / UNJUDGED_DIVISOR) {
            true => (done_bytes as f64 * allowed.as_secs_f64() / used.as_secs_f64()) as u64,
            false => u64::MAX,
        }
    }
}
