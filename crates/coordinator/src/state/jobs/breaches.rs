//! What follows when a job passes a host's memory limit. No I/O and no clock.
//!
//! Its plan's estimate was too low, so the next plans get less of each host's memory, and at last the leanest plan is taken.
//! Invariants:
//! - A job fails only if it passes the limit under its leanest plan, and has saved no step since the time before.
//! - A job that keeps to the limit gets its memory back bit by bit, and later each time that this has proved too soon.

use std::time::Duration;

use tokio::time::Instant;

/// The part of a host's memory that plans may use, after more and more breaches. With none they are the leanest.
const MEMORY_SHARES: [f64; 4] = [1.0, 0.92, 0.7, 0.0];
const FORGIVEN_AFTER: [Duration; 2] = [Duration::from_secs(3600), Duration::from_secs(24 * 3600)];

/// The times that one job has passed a limit.
#[derive(Clone, Debug, Default)]
pub(crate) struct Breaches {
    /// An index of [`MEMORY_SHARES`], and since when it holds.
    level: usize,
    since: Option<Instant>,
    has_saved_since: bool,
    is_forgiven: bool,
    /// The breaches that have followed a forgiving.
    relapses: u32,
}

impl Breaches {
    /// What a plan may assume of a host that allows the job so much memory.
    pub fn plannable_bytes(&self, memory_bytes: u64) -> u64 {
        if self.level == 0 { memory_bytes } else { (memory_bytes as f64 * MEMORY_SHARES[self.level]) as u64 }
    }

    /// Takes in another. Returns whether the job must fail.
    pub fn note_breach(&mut self, now: Instant) -> bool {
        let leanest = MEMORY_SHARES.len() - 1;
        let is_fatal = self.level == leanest && !self.has_saved_since;
        let (level, relapses) = (leanest.min(self.level + 1), self.relapses + u32::from(self.is_forgiven));
        *self = if is_fatal {
            Self::default()
        } else {
            Self { level, since: Some(now), relapses, ..Self::default() }
        };
        is_fatal
    }

    /// Takes in a saved step. Returns whether the job may now have a plan with more memory.
    pub fn note_commit(&mut self, now: Instant) -> bool {
        self.has_saved_since = true;
        let wait = FORGIVEN_AFTER[0].saturating_mul(1 << self.relapses.min(10)).min(FORGIVEN_AFTER[1]);
        let forgives = self.level > 0 && self.since.is_some_and(|since| now >= since + wait);
        if forgives {
            (self.level, self.since, self.is_forgiven) = (self.level - 1, Some(now), true);
        }
        forgives
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_job_fails_only_when_its_leanest_plan_passes_the_limit_without_a_step_between() {
        let (mut breaches, now) = (Breaches::default(), Instant::now());
        let mut breach = |saves_first: bool| {
            assert!(!(saves_first && breaches.note_commit(now)));
            (breaches.note_breach(now), breaches.plannable_bytes(100))
        };
        let outcomes = [false, false, false, true, true, false].map(&mut breach);
        assert_eq!(outcomes, [(false, 92), (false, 70), (false, 0), (false, 0), (false, 0), (true, 100)]);
    }

    #[test]
    fn memory_comes_back_after_an_hour_and_later_after_a_relapse() {
        let (mut breaches, start) = (Breaches::default(), Instant::now());
        breaches.note_breach(start);
        assert_eq!([HOUR / 2, HOUR].map(|it| breaches.note_commit(start + it)), [false, true]);
        assert_eq!(breaches.plannable_bytes(u64::MAX), u64::MAX);
        breaches.note_breach(start + HOUR);
        assert_eq!([2, 3, 4].map(|hours| breaches.note_commit(start + hours * HOUR)), [false, true, false]);
    }
}
