//! Compute threads and the wall clock. With the network, the disk and the metadata store, these are all that
//! differs between a real process and a simulated one.

use std::time::Duration;
use std::{
    sync::{Arc, Weak},
    time::{SystemTime, UNIX_EPOCH},
};

use tokio::{runtime::Handle, sync::oneshot};
use trimtab_checkpoint::sabotage::{NO_TAMPERING, Tamper};

use trimtab_train::{Clocks, Compute};

use crate::watchdog::{THREAD_NAME, Watchdog};

/// How this process computes and tells the date.
#[derive(Clone, Copy, Debug)]
pub struct Platform {
    /// Whether training runs on a thread of its own, so that heartbeats continue meanwhile.
    pub compute_thread: bool,
    /// The nice value of that thread. Raising it keeps heartbeats on time on an overloaded machine.
    pub compute_nice: u8,
    /// Returns Unix time. It is only reported to users, and no decision depends on it.
    pub unix_time_s: fn() -> f64,
    /// What the step measures its time and this host's speed with. They never reach a result.
    pub clocks: Clocks,
    /// Called after each step, with its number, so that the allocator can keep or give back free memory.
    pub tune_allocator: fn(u64, &MemoryMeter),
    /// How a fault test makes this host's hardware faulty.
    pub tamper: Tamper,
    /// Without one, no limit on memory is enforced.
    pub memory_meter: Option<MemoryMeter>,
}

/// Reads what this process's allocator has counted.
#[derive(Clone, Copy, Debug)]
pub struct MemoryMeter {
    /// The most that the process may hold.
    pub limit_bytes: u64,
    /// What it holds now.
    pub live_bytes: fn() -> u64,
    /// The most that it has held or asked for since the last call.
    pub take_peak_bytes: fn() -> u64,
    /// Restarts the process, if the allocator has ever stopped a thread whose memory may be in the way.
    pub free_stranded_memory: fn(),
}

impl MemoryMeter {
    /// In this time a fast network can deliver about 100 MB. Compute threads are stopped by the allocator itself.
    const POLL: Duration = Duration::from_millis(100);

    /// Returns what the process asked for, once that passes the limit. Only counts from its first poll on.
    pub async fn exceeded(self) -> u64 {
        (self.take_peak_bytes)();
        loop {
            tokio::time::sleep(Self::POLL).await;
            let peak_bytes = (self.take_peak_bytes)();
            if peak_bytes > self.limit_bytes {
                return peak_bytes;
            }
        }
    }
}

/// Why work on a compute thread returned no result.
#[derive(Debug, thiserror::Error)]
pub enum Crashed {
    /// The work panicked, or no thread could be started for it.
    #[error("the computation crashed; see the process's log")]
    Panicked,
    /// The work hangs. A thread cannot be killed, so this handle stays alive until the blocked call returns.
    #[error(
        "the computation is blocked, probably on the file system that has the data; mend that, or restart the process"
    )]
    Hung(Weak<Watchdog>),
}

impl Platform {
    /// A real process.
    pub const REAL: Self = Self {
        compute_thread: true,
        compute_nice: 0,
        unix_time_s: || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
        clocks: Clocks::REAL,
        tune_allocator: |_, _| (),
        tamper: NO_TAMPERING,
        memory_meter: None,
    };

    /// Runs `work`, which may compute for a long time between awaits. Dropping the future stops it at its
    /// next await.
    pub async fn compute<T: Send + 'static>(
        self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Crashed> {
        self.train(0, |_| work).await
    }

    /// Like [`Self::compute`], for a trainer with so many compute threads.
    pub async fn train<T: Send + 'static, Work: Future<Output = T> + Send + 'static>(
        self,
        threads: usize,
        work: impl FnOnce(Compute) -> Work,
    ) -> Result<T, Crashed> {
        if !self.compute_thread {
            return Ok(work(Compute { clocks: self.clocks, ..Compute::default() }).await);
        }
        let (mut sender, receiver) = oneshot::channel();
        let (runtime, watchdog) = (Handle::current(), Arc::new(Watchdog::default()));
        let (watched, of_tasks) = (watchdog.clone(), watchdog.clone());
        let run_task = Arc::new(move |task| of_tasks.watch_call(task));
        let work = work(Compute { threads, clocks: self.clocks, run_task });
        let run = move || {
            // On Linux this holds for the calling thread and those that it starts, not for the process.
            if let Err(error) = rustix::process::nice(self.compute_nice.into()) {
                tracing::warn!("cannot lower the priority of training: {error}");
            }
            runtime.block_on(async move {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    value = watched.watch(work) => drop(sender.send(value)),
                }
            });
        };
        std::thread::Builder::new().name(THREAD_NAME.into()).spawn(run).map_err(|_| Crashed::Panicked)?;
        tokio::select! {
            biased;
            value = receiver => value.map_err(|_| Crashed::Panicked),
            () = watchdog.hung() => Err(Crashed::Hung(Arc::downgrade(&watchdog))),
        }
    }
}
