//! The child process in which all of a job's work on a host runs: loading, training, saving and its own code.
//!
//! Invariants:
//! - One process serves one job, for any number of generations, so what it has loaded can outlive a recovery.
//! - The host can always kill it, and it dies with the host. Neither can change a result, since to all other hosts
//!   both look like a crash.
//! - No tokens, weights or shards pass between the two. The process writes to the host's disk and dials other hosts
//!   itself, and the host hands it the sockets on which other hosts call.
//!
//! `supervisor` is the host's side, and `work` the job's. Between them, `child` carries the messages to a real
//! process. The simulator connects the two directly.

mod child;
mod leftovers;
mod mesh_calls;
mod supervisor;
mod work;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::Disk;
use trimtab_net::collectives::MeshListener;
use trimtab_net::{Connection, Endpoint};
use trimtab_protocol::recompute::{Answer, Request};
use trimtab_protocol::{Fault, GenerationId, HostInfo, OUTBOX_MESSAGES, Order, Report};

pub use child::{JobProgram, Settings, end_over_limit, serve_parent};
pub(crate) use leftovers::Leftovers;
pub(crate) use supervisor::Supervisor;
pub(crate) use work::Host;

use crate::Machine;
use crate::PythonConfig;

/// What a job's process works with.
#[derive(Clone)]
pub(crate) struct JobConfig {
    pub info: HostInfo,
    pub endpoint: Endpoint,
    pub disk: Arc<dyn Disk>,
    pub machine: Machine,
    pub python: PythonConfig,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToJob {
    Order(Order),
    Recompute(Box<Request>),
    ProbeData(trimtab_protocol::data_probe::Request),
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "there are a few a second, and many of them are reports")]
pub(crate) enum FromJob {
    Heartbeat,
    Report(GenerationId, Report),
    /// The answer to a stop, once the generation's last thread has ended, or else with the mesh in which a trainer goes on.
    Stopped {
        winds_up: Option<u128>,
        /// Whether it has a pass on whole layers, or its share of one.
        has_a_step: bool,
    },
    Recomputed(Answer),
    DataProbed(trimtab_protocol::data_probe::Answer),
}

/// Another member's call to this host's place in a mesh.
pub(crate) struct MeshCall {
    mesh_id: u128,
    from: usize,
    to: usize,
    /// `None` for a knock.
    connection: Option<Connection>,
}

/// The job's ends of its channels to the host.
struct Channels {
    inbox: mpsc::UnboundedReceiver<ToJob>,
    calls: mpsc::Receiver<MeshCall>,
    outbox: mpsc::Sender<FromJob>,
}

/// The host's ends of the same channels.
struct HostEnds {
    orders: mpsc::UnboundedSender<ToJob>,
    calls: mpsc::Sender<MeshCall>,
    messages: mpsc::Receiver<FromJob>,
}

fn channels() -> (HostEnds, Channels) {
    let (orders, inbox) = mpsc::unbounded_channel();
    let (calls, incoming_calls) = mpsc::channel(OUTBOX_MESSAGES);
    let (outbox, messages) = mpsc::channel(OUTBOX_MESSAGES);
    (HostEnds { orders, calls, messages }, Channels { inbox, calls: incoming_calls, outbox })
}

/// Why a job's process ended without being told to.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Death {
    #[error("the job's process asked for {}, and may have {}", bytesize::ByteSize(*needed_bytes), bytesize::ByteSize(*limit_bytes))]
    OverLimit { needed_bytes: u64, limit_bytes: u64 },
    #[error("the job's process was killed by signal {0}, perhaps because the machine ran out of memory")]
    Killed(i32),
    #[error("the job's process crashed: {0}")]
    Crashed(String),
}

impl Death {
    /// What to tell the leader. `estimate_bytes` is the memory that the job was expected to need on this host.
    fn into_fault(self, info: &HostInfo, estimate_bytes: u64) -> Fault {
        use bytesize::ByteSize;
        match self {
            Self::OverLimit { needed_bytes, limit_bytes } => Fault::OverLimit(format!(
                "the job passed its memory limit on host {}: it asked for {}, the host allows {}, and it was expected to \
                 need {}; use more `hosts` and `min_hosts`, or a smaller model or `model.seq_len`",
                info.peer.id,
                ByteSize(needed_bytes),
                ByteSize(limit_bytes),
                ByteSize(estimate_bytes),
            )),
            Self::Killed(_) => Fault::WorkerKilled(self.to_string()),
            Self::Crashed(_) => Fault::Panicked,
        }
    }
}

/// Starts job processes.
#[derive(Clone)]
pub(crate) struct Starter {
    pub config: JobConfig,
    pub program: Option<JobProgram>,
    pub leftovers: Leftovers,
}

impl Starter {
    /// The host's memory, less what killed processes still hold.
    pub fn free_memory_bytes(&self) -> u64 {
        self.leftovers.leave_of(self.config.info.memory_bytes)
    }

    pub fn start(&self) -> JobProcess {
        let (ends, channels) = channels();
        let config = self.config.clone();
        let life = match self.program.clone() {
            Some(program) => tokio::spawn(child::run(program, config, channels, self.leftovers.clone())),
            None => tokio::spawn(async {
                work::serve(config, channels).await;
                Death::Crashed("it has ended".into())
            }),
        };
        JobProcess { ends, life }
    }
}

/// A running job process. Dropping this hangs up on it, and kills it unless it then exits at once.
pub(crate) struct JobProcess {
    ends: HostEnds,
    life: JoinHandle<Death>,
}

impl JobProcess {
    /// The queue is bounded by time: a process that takes no messages sends no heartbeats either, and is killed.
    pub fn send(&self, message: ToJob) {
        let _ = self.ends.orders.send(message);
    }

    /// Passes it the calls to `rank` of a mesh, until the result is dropped.
    pub fn pass_calls(&self, listener: &MeshListener, mesh_id: u128, rank: usize) -> AbortOnDropHandle<()> {
        let (mut registration, calls) = (listener.register(mesh_id, rank), self.ends.calls.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let (from, connection) = registration.next().await;
                let _ = calls.send(MeshCall { mesh_id, from, to: rank, connection }).await;
            }
        }))
    }

    /// Kills it without the moment in which it could exit, which a frozen process would only wait out.
    pub fn kill_now(&self) {
        self.life.abort();
    }

    /// Its next message. Cancel safe, and not to be called again after an error.
    pub async fn receive(&mut self) -> Result<FromJob, Death> {
        match self.ends.messages.recv().await {
            Some(message) => Ok(message),
            None => Err((&mut self.life).await.unwrap_or_else(|error| Death::Crashed(error.to_string()))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_order_of_a_burst_is_lost() {
        let (ends, channels) = channels();
        let process = JobProcess { ends, life: tokio::spawn(std::future::pending()) };
        for _ in 0..1000 {
            process.send(ToJob::Order(Order::CallStandbys));
        }
        assert_eq!(channels.inbox.len(), 1000);
    }
}
