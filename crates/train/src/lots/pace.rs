//! When a group delivers its sums within a step. Pure.
//!
//! Invariant: this decides only how long a step takes, and how much of it a loss can cost.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The part of its time that a job of one group spends on deliveries.
const COST_SHARE: f64 = 0.015;
/// The least interval over this is the wait after an attempt that found nothing, and the slack before a host leaves.
const PAUSE_DIVISOR: u32 = 5;
/// What a thread takes to pack a byte of sums and to check the weights, until that has been measured.
const PACKING_S_PER_BYTE: f64 = 3e-9;
/// The same for sending one and receiving another.
const SOCKET_S_PER_BYTE: f64 = 2e-9;
/// Half of its time on an ordinary link, since it travels when no tokens wait.
const LINK_S_PER_BYTE: f64 = 2e-9;

/// What is known about a delivery.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Effort {
    /// How much longer it makes the step.
    pub cost: Duration,
    /// From its call until the mirror has the part.
    pub length: Option<Duration>,
}

impl Effort {
    /// For a part of so many `bytes` on a host with so many `threads`.
    pub fn of(bytes: usize, packing: Option<Duration>, threads: usize, leaves_the_machine: bool) -> Self {
        let (bytes, threads) = (bytes as f64, threads.max(1) as f64);
        let packing_s = packing.map_or(bytes * PACKING_S_PER_BYTE / threads, |it| it.as_secs_f64());
        let link_s = if leaves_the_machine { bytes * LINK_S_PER_BYTE } else { 0.0 };
        let cost = Duration::from_secs_f64(packing_s + bytes * SOCKET_S_PER_BYTE / threads + link_s);
        Self { cost, length: None }
    }

    /// A group goes at the pace of its slowest host.
    pub fn max(self, other: Self) -> Self {
        Self { cost: self.cost.max(other.cost), length: self.length.max(other.length) }
    }
}

/// The times of one group's deliveries in one pass.
pub(super) struct Pace {
    effort: Effort,
    groups: usize,
    interval_min: Duration,
    began_at: Instant,
    /// When the last delivery was called.
    delivered_at: Option<Instant>,
    not_before: Instant,
}

impl Pace {
    pub fn new(effort: Effort, groups: usize, interval_min: Duration, now: Instant) -> Self {
        Self {
            effort,
            groups,
            interval_min,
            began_at: now,
            delivered_at: None,
            not_before: now + interval_min,
        }
    }

    /// A loss strikes only one of the groups, so the best interval grows with the root of their number (Young's formula).
    pub fn next_in_turn(&self) -> Instant {
        let interval = self.effort.cost.div_f64(COST_SHARE).max(self.interval_min);
        let interval = interval.mul_f64((self.groups as f64).sqrt());
        self.not_before.max(self.delivered_at.unwrap_or(self.began_at) + interval)
    }

    /// The last delivery before a host `leaves_at`, if that is still to come. One of unknown length begins at once.
    pub fn last_before(&self, leaves_at: Instant) -> Option<Instant> {
        let latest = self
            .effort
            .length
            .and_then(|length| leaves_at.checked_sub(2 * length + self.interval_min / PAUSE_DIVISOR));
        let is_done = self.delivered_at.is_some() && self.delivered_at >= latest;
        Some(self.not_before.max(latest.unwrap_or(self.began_at))).filter(|&at| !is_done && at < leaves_at)
    }

    /// Takes note of an attempt, which has no `effort` if it delivered nothing.
    pub fn note(&mut self, called_at: Instant, effort: Option<Effort>, now: Instant) {
        match effort {
            Some(effort) => {
                (self.effort, self.delivered_at, self.not_before) = (effort, Some(called_at), now)
            }
            None => self.not_before = now + self.interval_min / PAUSE_DIVISOR,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deliveries_follow_their_cost_and_the_last_one_ends_before_a_notice_does() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let at = |count| start + seconds(count);
        let mut pace = Pace::new(Effort { cost: seconds(3), length: None }, 1, seconds(5), start);
        assert_eq!((pace.next_in_turn(), pace.last_before(at(100))), (at(200), Some(at(5))));
        pace.note(at(5), None, at(6));
        assert_eq!(pace.last_before(at(100)), Some(at(7)));
        let measured = Some(Effort { cost: seconds(6), length: Some(seconds(10)) });
        pace.note(at(7), measured, at(17));
        assert_eq!((pace.next_in_turn(), pace.last_before(at(100))), (at(407), Some(at(79))));
        pace.note(at(79), measured, at(89));
        assert_eq!(pace.last_before(at(100)), None);
    }
}
