//! Timeouts that count only the time for which this process has run.
//!
//! A process that was stopped, or whose machine was, wakes with all its timers overdue. Whoever it waits for may have stood
//! still too, and has had no chance to answer. So every wait that ends by blaming somebody uses this module.
//!
//! Invariants:
//! - A process that runs without a break sees the same times as with `tokio::time`.
//! - A standstill of any length counts as two ticks. So even a process that hardly runs gives up in the end.
//! - Nothing that safety rests on is timed here. A lease and a notice run out whether or not this process runs.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use tokio::time::Instant;
use tokio::time::error::Elapsed;

const TICKS_PER_LIMIT: u32 = 8;
/// A timer that is late by less than this only shows a busy machine.
const TICK_MIN: Duration = Duration::from_millis(100);
const TICK_MAX: Duration = Duration::from_secs(1);

/// Measures time spent awake. It takes a long gap between two readings for a standstill, so long waits go through its methods.
#[derive(Clone, Debug)]
pub struct Stopwatch {
    tick: Duration,
    read_at: Instant,
    elapsed: Duration,
}

impl Stopwatch {
    /// Starts one that is fine enough for a `limit` of about this length.
    pub fn for_limit(limit: Duration) -> Self {
        let tick = (limit / TICKS_PER_LIMIT).clamp(TICK_MIN, TICK_MAX);
        Self { tick, read_at: Instant::now(), elapsed: Duration::ZERO }
    }

    /// Starts again from zero.
    pub fn restart(&mut self) {
        (self.read_at, self.elapsed) = (Instant::now(), Duration::ZERO);
    }

    /// The time spent awake since it was started.
    pub fn elapsed(&mut self) -> Duration {
        let now = Instant::now();
        self.elapsed += (now - std::mem::replace(&mut self.read_at, now)).min(2 * self.tick);
        self.elapsed
    }

    /// Awaits `work` until it shows `limit`. This is cancel safe if `work` is.
    pub async fn timeout_at<T>(
        &mut self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let mut work = pin!(work);
        loop {
            let left = limit.saturating_sub(self.elapsed());
            match tokio::time::timeout(left.min(self.tick), &mut work).await {
                Err(_) if self.elapsed() < limit => {}
                outcome => return outcome,
            }
        }
    }

    /// Returns once it shows `limit`.
    pub async fn sleep_until(&mut self, limit: Duration) {
        let _ = self.timeout_at(limit, pending::<()>()).await;
    }

    /// Awaits `work`, however long that takes, and counts the time.
    pub fn time<F: Future>(&mut self, work: F) -> impl Future<Output = F::Output> {
        let timed = self.timeout_at(Duration::MAX, Box::pin(work));
        async { timed.await.expect("no process runs for so long") }
    }
}

/// Like `tokio::time::timeout`, for time spent awake.
pub fn timeout<F: Future>(limit: Duration, work: F) -> impl Future<Output = Result<F::Output, Elapsed>> {
    // Each async function that passes `work` on would have room for a copy of it.
    let (mut stopwatch, work) = (Stopwatch::for_limit(limit), Box::pin(work));
    async move { stopwatch.timeout_at(limit, work).await }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    const LIMIT: Duration = Duration::from_secs(4);

    #[tokio::test(start_paused = true)]
    async fn a_process_that_runs_gives_up_exactly_at_the_limit() {
        for limit in [Duration::ZERO, Duration::from_millis(30), LIMIT, Duration::from_millis(61_234)] {
            let began = Instant::now();
            assert!(timeout(limit, pending::<()>()).await.is_err());
            assert_eq!(began.elapsed(), limit);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_standstill_of_any_length_leaves_most_of_the_limit() {
        for standstill in [LIMIT, 1000 * LIMIT] {
            let waiting = tokio::spawn(timeout(LIMIT, pending::<()>()));
            sleep(LIMIT / 8).await;
            advance(standstill).await;
            let woke_at = Instant::now();
            assert!(waiting.await.unwrap().is_err());
            assert!((LIMIT * 5 / 8..LIMIT).contains(&woke_at.elapsed()), "{:?}", woke_at.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_process_that_hardly_runs_still_gives_up() {
        let waiting = tokio::spawn(timeout(LIMIT, pending::<()>()));
        for _ in 0..TICKS_PER_LIMIT {
            advance(10 * LIMIT).await;
            sleep(Duration::from_millis(1)).await;
        }
        assert!(waiting.is_finished());
    }

    #[tokio::test(start_paused = true)]
    async fn long_work_is_not_taken_for_a_standstill() {
        let mut stopwatch = Stopwatch::for_limit(LIMIT);
        stopwatch.time(sleep(3 * LIMIT)).await;
        assert_eq!(stopwatch.elapsed(), 3 * LIMIT);
    }
}
