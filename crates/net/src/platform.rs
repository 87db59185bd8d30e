//! Compute threads and the wall clock. With the network, the disk and the metadata store, these are all that
//! differs between a real process and a simulated one.

use std::time::{SystemTime, UNIX_EPOCH};

use tokio::{runtime::Handle, sync::oneshot};

/// How this process computes and tells the date.
#[derive(Clone, Copy, Debug)]
pub struct Platform {
    /// Whether long work runs on a thread of its own, so that heartbeats continue meanwhile.
    pub compute_thread: bool,
    /// The nice value of that thread. Raising it keeps heartbeats on time on an overloaded machine.
    pub compute_nice: u8,
    /// Returns Unix time. It is only reported to users, and no decision depends on it.
    pub unix_time_s: fn() -> f64,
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
    };

    /// Runs `work`, which may compute for a long time between awaits. Dropping the future stops it at its
    /// next await.
    pub async fn compute<T: Send + 'static>(
        self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Crashed> {
        if !self.compute_thread {
            return Ok(work.await);
        }
        let (mut sender, receiver) = oneshot::channel();
        let runtime = Handle::current();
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
