//! What hosts measure of themselves, so that the leader can tell where a job's time goes.
//!
//! Every chain of waiting ends at a processor, a disk, a link, or a process that does not run. Hosts measure those four
//! ends and judge nothing, because only a comparison with other hosts says what is slow.
//!
//! Invariant: a measurement covers the time since the one before, and has a fixed size however large the job is.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use trimtab_net::Sender;

use crate::{BEATS_PER_TIMEOUT, GenerationId, Report};

/// How often each host of a generation sends its [`Vitals`].
pub const VITALS_EVERY: Duration = Duration::from_secs(1);

/// How much a disk or a set of threads was used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// The time for which at least one call was under way.
    pub busy: Duration,
    /// The time of all calls added up, with what has passed of those that are still under way.
    pub total: Duration,
    pub finished_calls: u64,
}

/// A host's heartbeat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    pub elapsed: Duration,
    /// How late its timer was, which is how long the process did not get to run.
    pub stopped: Duration,
    pub disk: Usage,
}

/// How a host's work for a generation goes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    pub elapsed: Duration,
    /// As in [`Pulse`], for the process that does the work.
    pub stopped: Duration,
    /// The compute threads' tasks, and the polls of the step.
    pub compute: Usage,
    /// The processor time of those threads. A job's own code runs in other processes.
    pub processor: Duration,
    /// That process's own use of the disk, which the host's [`Pulse`] does not see.
    pub disk: Usage,
    /// Whether a poll, which is where data is read, has lasted all this time and no thread has woken. A thread that
    /// waits for a job's own code does wake.
    pub is_poll_blocked: bool,
    /// Round trips to a few other ranks, over the links that the job uses.
    pub round_trips: Vec<(usize, Duration)>,
}

/// From a host to the leader.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromHost {
    Pulse(Pulse),
    Report(GenerationId, Report),
}

/// Measures the [`Usage`] of calls that may overlap. Cheap to clone.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    under_way: u32,
    counted_until: Option<Instant>,
    usage: Usage,
}

impl Calls {
    fn count_until_now(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now - self.counted_until.replace(now).unwrap_or(now);
        self.usage.busy += passed * self.under_way.min(1);
        self.usage.total += passed * self.under_way;
        self
    }
}

/// A call that is under way until this is dropped.
pub struct Call<'a>(&'a Meter);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        calls.count_until_now().under_way -= 1;
        calls.usage.finished_calls += 1;
    }
}

impl Meter {
    pub fn begin(&self) -> Call<'_> {
        self.0.lock().count_until_now().under_way += 1;
        Call(self)
    }

    /// The usage since the last time.
    pub fn take(&self) -> Usage {
        std::mem::take(&mut self.0.lock().count_until_now().usage)
    }
}

/// A periodic timer that notices when its process did not run.
pub struct Ticker {
    period: Duration,
    last_tick: Instant,
}

impl Ticker {
    pub fn new(period: Duration) -> Self {
        Self { period, last_tick: Instant::now() }
    }

    /// Returns the time since the last tick, and how late the timer was. Time that the caller spent elsewhere is not
    /// lateness. Cancel safe.
    pub async fn tick(&mut self) -> (Duration, Duration) {
        let due_at = Instant::now().max(self.last_tick + self.period);
        sleep_until(due_at).await;
        let now = Instant::now();
        (now - std::mem::replace(&mut self.last_tick, now), now - due_at)
    }
}

/// Sends a host's `reports` in order, and its pulses between them. Ends when either end does.
pub async fn send_with_pulses(
    mut sender: Sender,
    mut reports: mpsc::Receiver<(GenerationId, Report)>,
    heartbeat_timeout: Duration,
    disk: &Meter,
) {
    let mut ticker = Ticker::new(heartbeat_timeout / BEATS_PER_TIMEOUT);
    disk.take();
    loop {
        let message = tokio::select! {
            biased;
            (elapsed, stopped) = ticker.tick() => FromHost::Pulse(Pulse { elapsed, stopped, disk: disk.take() }),
            report = reports.recv() => match report {
                Some((generation, report)) => FromHost::Report(generation, report),
                None => return,
            },
        };
        if sender.send(&message, Bytes::new()).await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_call_that_never_ends_is_counted_as_it_goes() {
        let meter = Meter::default();
        advance(SECOND).await;
        let (_endless, brief) = (meter.begin(), meter.begin());
        advance(SECOND).await;
        drop(brief);
        advance(SECOND).await;
        assert_eq!(meter.take(), Usage { busy: 2 * SECOND, total: 3 * SECOND, finished_calls: 1 });
        advance(SECOND).await;
        assert_eq!(meter.take(), Usage { busy: SECOND, total: SECOND, finished_calls: 0 });
    }
}
