//! Compute threads and the wall clock. With the network, the disk and the metadata store, these are all that
//! differs between a real process and a simulated one.

use std::time::{SystemTime, UNIX_EPOCH};

use tokio::{runtime::Handle, sync::oneshot};
use trimtab_checkpoint::sabotage::{NO_TAMPERING, Tamper};

use trimtab_train::{Clocks, Compute};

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
    /// Called by a thread that has read or written a file, and may now be idle for long.
    pub release_thread_memory: fn(),
    /// How a fault test makes this host's hardware faulty.
    pub tamper: Tamper,
    /// Records are sealed once they take this much. Tests lower it, so that a short job has sealed files.
    pub seal_bytes: u64,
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

/// Work on a compute thread panicked, or no thread could be started for it.
#[derive(Debug, thiserror::Error)]
#[error("the computation crashed; see the process's log")]
pub struct Crashed;

impl Platform {
    /// A real process.
    pub const REAL: Self = Self {
        compute_thread: true,
        compute_nice: 0,
        unix_time_s: || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64(),
        clocks: Clocks::REAL,
        tune_allocator: |_, _| (),
        release_thread_memory: || (),
        tamper: NO_TAMPERING,
        seal_bytes: trimtab_checkpoint::saved::history::SEAL_BYTES,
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
        let runtime = Handle::current();
        let work = work(Compute { threads, clocks: self.clocks, ..Compute::default() });
        let run = move || {
            // On Linux this holds for the calling thread and those that it starts, not for the process.
            if let Err(error) = rustix::process::nice(self.compute_nice.into()) {
                tracing::warn!("cannot lower the priority of training: {error}");
            }
            runtime.block_on(async move {
                tokio::select! {
                    biased;
                    () = sender.closed() => {}
                    value = work => drop(sender.send(value)),
                }
            });
        };
        std::thread::Builder::new().name("compute".into()).spawn(run).map_err(|_| Crashed)?;
        receiver.await.map_err(|_| Crashed)
    }
}
