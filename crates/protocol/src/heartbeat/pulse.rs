//! When one end of a connection must speak, and when it gives up on the other. Pure.
//!
//! Invariants:
//! - An end hangs up after a silence with no sign of the other's life, be it direct or vouched for by a sentry.
//! - It also hangs up if something that it sent has no echo, and the other end says nothing for a silence.
//! - It is quiet only while it is vouched for, and then it echoes. Otherwise it beats. So whoever needs to hear the
//!   other end does, and the two ends need never agree on whether a sentry is at work.

use std::time::Duration;

use tokio::time::Instant;

/// An end that is not quiet sends something this often within a silence.
pub const BEATS_PER_SILENCE: u32 = 8;

/// What an end sends when it has no message.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Signal {
    Beat,
    /// So many messages and pings have arrived.
    Echo(u64),
    /// Counts as a message, and so must be echoed.
    Ping,
}

pub(super) struct Pulse {
    silence: Duration,
    /// The last byte from the other end, and the last frame to it.
    heard_at: Instant,
    sent_at: Instant,
    /// When a sentry last knew the other end to be alive.
    vouched_at: Option<Instant>,
    /// When that was found to be too long ago.
    doubted_at: Option<Instant>,
    sent: u64,
    echoed: u64,
    unechoed_since: Instant,
    received: u64,
    owes_echo: bool,
    owes_ping: bool,
}

impl Pulse {
    pub fn new(silence: Duration, now: Instant) -> Self {
        Self {
            silence,
            heard_at: now,
            sent_at: now,
            vouched_at: None,
            doubted_at: None,
            sent: 0,
            echoed: 0,
            unechoed_since: now,
            received: 0,
            owes_echo: false,
            owes_ping: false,
        }
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// A sentry's word holds for half a silence, which leaves the other half to ask the other end itself.
    fn vouched_until(&self, now: Instant) -> Option<Instant> {
        self.vouched_at.map(|at| at + self.silence / 2).filter(|until| now < *until)
    }

    pub fn vouch(&mut self, alive_at: Instant, now: Instant) {
        self.vouched_at = self.vouched_at.max(Some(alive_at));
        self.doubted_at = self.doubted_at.filter(|_| self.vouched_until(now).is_none());
    }

    /// Asks a quiet connection to prove itself, and says whether it was one.
    pub fn check(&mut self, now: Instant) -> bool {
        self.owes_ping |= self.vouched_until(now).is_some() && self.sent == self.echoed;
        self.owes_ping
    }

    /// Notes bytes that were no echo, and says whether one is now due.
    pub fn hear(&mut self, at: Instant, ends_message: bool) -> bool {
        self.heard_at = at;
        self.received += u64::from(ends_message);
        self.owes_echo |= self.vouched_until(at).is_some();
        self.owes_echo
    }

    pub fn hear_echo(&mut self, count: u64, now: Instant) {
        (self.heard_at, self.echoed) = (now, count);
    }

    /// Notes that a message or a ping is about to be sent.
    pub fn count_message(&mut self, now: Instant) {
        if self.sent == self.echoed {
            self.unechoed_since = now;
        }
        self.sent += 1;
    }

    pub fn note_sent(&mut self, now: Instant) {
        self.sent_at = now;
    }

    /// When the next signal is due, if nothing happens before.
    pub fn signal_at(&self, now: Instant) -> Instant {
        let beat_at = self.sent_at + self.silence / BEATS_PER_SILENCE;
        match self.vouched_until(now) {
            _ if self.owes_echo || self.owes_ping => now,
            Some(until) if self.sent == self.echoed => until.max(beat_at),
            _ => beat_at,
        }
    }

    pub fn take_signal(&mut self, now: Instant) -> Option<Signal> {
        if std::mem::take(&mut self.owes_echo) {
            return Some(Signal::Echo(self.received));
        }
        if std::mem::take(&mut self.owes_ping) {
            self.count_message(now);
            return Some(Signal::Ping);
        }
        (self.signal_at(now) <= now).then_some(Signal::Beat)
    }

    /// When to judge the other end next, or `None` if it is to be given up.
    pub fn judge(&mut self, now: Instant) -> Option<Instant> {
        let mut deadline = self.vouched_until(now).unwrap_or_else(|| {
            // Even if this process was held up itself, the other end gets its half of a silence to answer.
            self.doubted_at = self.vouched_at.and(self.doubted_at.or(Some(now)));
            let unheard = self.heard_at + self.silence;
            self.doubted_at.map_or(unheard, |doubted_at| unheard.max(doubted_at + self.silence / 2))
        });
        if self.sent != self.echoed {
            deadline = deadline.min(self.heard_at.max(self.unechoed_since) + self.silence);
        }
        // No event can set a deadline sooner than this, so none has to wake the judge.
        (now < deadline).then(|| deadline.min(now + self.silence / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENCE: Duration = Duration::from_secs(4);
    const TICK_MS: u64 = 100;

    /// What became of two ends in a minute.
    #[derive(Debug, Default, PartialEq)]
    struct Outcome {
        frames: [usize; 2],
        /// Which end hung up, and when.
        hung_up: Option<(usize, u64)>,
    }

    /// Both closures take an end and the time in ms. End 0 sends a message at `message_ms`.
    fn play(
        is_vouched: impl Fn(usize, u64) -> bool,
        is_mute: impl Fn(usize, u64) -> bool,
        message_ms: u64,
    ) -> Outcome {
        let (start, mut outcome) = (Instant::now(), Outcome::default());
        let mut ends = [(); 2].map(|()| Pulse::new(SILENCE, start));
        for (ms, end) in (0..600).flat_map(|tick| [(tick * TICK_MS, 0), (tick * TICK_MS, 1)]) {
            let now = start + Duration::from_millis(ms);
            if is_vouched(end, ms) {
                ends[end].vouch(now, now);
            }
            if (end, ms) == (0, message_ms) {
                ends[end].check(now);
            }
            if ends[end].judge(now).is_none() {
                return Outcome { hung_up: Some((end, ms)), ..outcome };
            }
            while let Some(signal) = ends[end].take_signal(now) {
                ends[end].note_sent(now);
                outcome.frames[end] += 1;
                match signal {
                    _ if is_mute(end, ms) => {}
                    Signal::Echo(count) => ends[1 - end].hear_echo(count, now),
                    other => drop(ends[1 - end].hear(now, other == Signal::Ping)),
                }
            }
        }
        outcome
    }

    #[test]
    fn without_a_sentry_both_ends_beat_and_a_silence_ends_it() {
        assert_eq!(play(|_, _| false, |_, _| false, 0), Outcome { frames: [119, 119], hung_up: None });
        assert_eq!(play(|_, _| false, |end, ms| end == 1 && ms > 10_000, 0).hung_up, Some((0, 14_000)));
    }

    #[test]
    fn with_one_only_a_message_and_its_echo_travel() {
        assert_eq!(play(|_, _| true, |_, _| false, 10_000), Outcome { frames: [1, 1], hung_up: None });
    }

    #[test]
    fn an_end_that_stops_is_given_up_no_later_for_having_a_sentry() {
        let outcome = play(|_, ms| ms <= 10_000, |end, ms| end == 1 && ms > 10_000, 0);
        assert_eq!(outcome.hung_up, Some((0, 14_000)));
    }

    #[test]
    fn a_sentry_that_fails_either_end_or_both_costs_nothing() {
        for fails in [[true, false], [false, true], [true, true]] {
            let outcome = play(|end, ms| !fails[end] || ms % 20_000 < 10_000, |_, _| false, 9000);
            assert_eq!(outcome.hung_up, None, "{fails:?}");
        }
    }

    #[test]
    fn a_cut_that_no_sentry_sees_is_found_by_the_next_message() {
        for mute in [0, 1] {
            let outcome = play(|_, _| true, |end, ms| end == mute && ms > 5000, 10_000);
            assert_eq!(outcome.hung_up, Some((0, 14_000)));
        }
    }
}
