//! What a host's work needs of its machine, apart from the network and the disk. The simulator supplies its own.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use trimtab_checkpoint::sabotage::{NO_TAMPERING, Tamper};
use trimtab_checkpoint::saved::history::SEAL_BYTES;
use trimtab_net::{Crashed, Platform};
use trimtab_train::{Clocks, Compute};

/// A host's threads, clocks and memory.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Its compute threads and the date.
    pub platform: Platform,
    /// What the step measures its time and this host's speed with. They never reach a result.
    pub clocks: Clocks,
    /// Called after each step, with its number, so that the allocator can keep or give back free memory.
    pub tune_allocator: fn(u64, &MemoryMeter),
    /// Called by a thread that has read or written a file, and may now be idle for long.
    pub release_thread_memory: fn(),
    /// How a fault test makes this host's hardware faulty.
    pub tamper: Tamper,
    /// For how much longer the trainer is computing. Only the simulator needs this, since its computations take no time.
    pub busy_for: fn() -> Option<Duration>,
    /// Records are sealed once they take this much. Tests lower it, so that a short job has sealed files.
    pub seal_bytes: u64,
    /// A group delivers its sums at most so often, since a restart takes seconds anyway. Tests lower it, so that short steps have deliveries.
    pub delivery_interval_min: Duration,
    /// Only a job's own process has one.
    pub memory_meter: Option<MemoryMeter>,
}

/// Reads what this process's allocator has counted.
#[derive(Clone, Copy, Debug)]
pub struct MemoryMeter {
    /// The most that the process may hold. The allocator ends it if it asks for more.
    pub limit_bytes: u64,
    /// What it holds now.
    pub live_bytes: fn() -> u64,
}

impl Machine {
    /// A real one.
    pub const REAL: Self = Self {
        platform: Platform::REAL,
        clocks: Clocks::REAL,
        tune_allocator: |_, _| (),
        release_thread_memory: || (),
        tamper: NO_TAMPERING,
        busy_for: || None,
        seal_bytes: SEAL_BYTES,
        delivery_interval_min: Duration::from_secs(5),
        memory_meter: None,
    };

    /// This machine, with compute threads of that nice value.
    pub fn with_nice(self, compute_nice: u8) -> Self {
        Self { platform: Platform { compute_nice, ..self.platform }, ..self }
    }

    /// [`Platform::compute`], for a trainer with so many compute threads.
    pub(crate) async fn train<T: Send + 'static, Work: Future<Output = T> + Send + 'static>(
        self,
        threads: usize,
        work: impl FnOnce(Compute) -> Work,
    ) -> Result<T, Crashed> {
        let threads = if self.platform.compute_thread { threads } else { 0 };
        let work = work(Compute { threads, clocks: self.clocks, ..Compute::default() });
        // Without a thread of its own it would be polled whenever its caller is, and each poll counts as computing.
        let mut polled_when_woken = FuturesUnordered::from_iter([unless_busy(self.busy_for, work)]);
        self.platform.compute(async move { polled_when_woken.select_next_some().await }).await
    }
}

/// Runs `work`, which makes no progress for as long as `busy_for` says.
async fn unless_busy<T>(busy_for: fn() -> Option<Duration>, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        let polled = poll_fn(|context| match busy_for() {
            Some(time) => Poll::Ready(Err(time)),
            None => work.as_mut().poll(context).map(Ok),
        });
        match polled.await {
            Ok(output) => return output,
            Err(time) => tokio::time::sleep(time).await,
        }
    }
}
