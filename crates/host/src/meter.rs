//! Measures how long calls and timers take, and sends that with this host's heartbeats.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use trimtab_net::{Endpoint, Sender};
use trimtab_protocol::vitals::{FromHost, Pulse, Usage};
use trimtab_protocol::{BEATS_PER_TIMEOUT, GenerationId, Report};

/// Measures the [`Usage`] of calls that may overlap. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Meter(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    under_way: u32,
    counted_until: Option<Instant>,
    usage: Usage,
    /// When each sync that is under way began, oldest first.
    syncs: Vec<Instant>,
    latest_sync: Duration,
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
pub(crate) struct Call<'a>(&'a Meter);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        calls.count_until_now().under_way -= 1;
        calls.usage.finished_calls += 1;
    }
}

/// Likewise, the time of a sync.
pub(crate) struct SyncTimer<'a>(&'a Meter, Instant);

impl Drop for SyncTimer<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        if let Some(place) = calls.syncs.iter().position(|began| *began == self.1) {
            calls.latest_sync = calls.syncs.remove(place).elapsed();
        }
    }
}

impl Meter {
    pub fn time_sync(&self) -> SyncTimer<'_> {
        let (mut calls, now) = (self.0.lock(), Instant::now());
        calls.syncs.push(now);
        SyncTimer(self, now)
    }

    /// See [`Pulse::sync`].
    pub fn sync_time(&self) -> Duration {
        let calls = self.0.lock();
        calls.syncs.first().map_or(Duration::ZERO, Instant::elapsed).max(calls.latest_sync)
    }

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
pub(crate) struct Ticker {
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

/// Sends a host's `reports` in order, and its pulses and its notice between them. Ends when either end does.
pub(crate) async fn send_with_pulses(
    mut sender: Sender,
    mut reports: mpsc::Receiver<(GenerationId, Report)>,
    heartbeat_timeout: Duration,
    (disk, endpoint): (&Meter, &Endpoint),
    free_memory_bytes: impl Fn() -> u64,
    exits_at: impl Future<Output = Instant>,
) {
    let mut exits_at = std::pin::pin!(futures::FutureExt::fuse(exits_at));
    let mut ticker = Ticker::new(heartbeat_timeout / BEATS_PER_TIMEOUT);
    disk.take();
    loop {
        let message = tokio::select! {
                    biased;
                    at = &mut exits_at => FromHost::Leaving(at - Instant::now()),
                    (elapsed, stopped) = ticker.tick() => {
                        let (sync, memory_bytes) = (disk.sync_time(), free_memory_bytes());
        let traffic = endpoint.take_traffic();
                        FromHost::Pulse(Pulse { elapsed, stopped, disk: disk.take(), sync, memory_bytes, traffic })
                    }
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
