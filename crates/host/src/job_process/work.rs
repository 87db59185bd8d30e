//! The job's side of its process: it carries out the orders that the host passes on.
//!
//! Invariants:
//! - It works for at most one generation, and the host starts the next only after this one has answered its stop.
//! - Its heartbeats come from the thread that passes messages, which never computes.

use std::collections::BTreeMap;
use std::sync::Arc;
use trimtab_checkpoint::HostId;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use trimtab_checkpoint::files::{BlobStore, FileClient};
use trimtab_net::collectives::MeshListener;
use trimtab_protocol::{BEATS_PER_TIMEOUT, CommitAck, Fault, GenerationId, OUTBOX_MESSAGES, Order};
use trimtab_train::{Compute, Resident};

use super::{Channels, FromJob, JobConfig, MeshCall, ToJob};
use crate::engines::Engines;
use crate::faults::crash_fault;
use crate::leader_link::LeaderLink;
use crate::meter::Meter;
use crate::save_orders::SaveOrders;
use crate::vitals::MeteredDisk;
use crate::{data_probe, generation, recompute};

/// The host as its job sees it. This outlives a generation, and ends with the job's process.
pub(crate) struct Host {
    pub config: JobConfig,
    pub files: FileClient,
    pub disk_meter: Meter,
    /// The writes to each host that keeps the latest generation's copies without training.
    pub outside_meters: Mutex<BTreeMap<HostId, Meter>>,
    pub engines: Engines,
    pub mesh_listener: MeshListener,
    /// The chunks of the latest generation.
    pub resident: Mutex<Resident>,
    /// The threads that train.
    threads: TaskTracker,
}

impl Host {
    /// Runs a trainer on the compute threads. A generation has stopped only when all of them have ended.
    pub async fn train<T: Send + 'static, Work: Future<Output = T> + Send + 'static>(
        &self,
        work: impl FnOnce(Compute) -> Work,
    ) -> Result<T, Fault> {
        let tracked = |compute: Compute| {
            let (token, run_task) = (self.threads.token(), compute.run_task.clone());
            let run_task = Arc::new(move |task| {
                let _held_by_every_thread = &token;
                run_task(task);
            });
            self.threads.track_future(work(Compute { run_task, ..compute }))
        };
        self.config.machine.train(self.config.info.threads, tracked).await.map_err(crash_fault)
    }
}

/// The generation that the process is working on. Dropping it stops the work at its next await.
struct Current {
    id: GenerationId,
    commit_acks: mpsc::Sender<CommitAck>,
    save_orders: SaveOrders,
    is_repaired: watch::Sender<bool>,
    work: AbortOnDropHandle<()>,
}

/// Serves the host until it hangs up.
pub(super) async fn serve(config: JobConfig, Channels { mut inbox, mut calls, outbox }: Channels) {
    let disk_meter = Meter::default();
    let disk = Arc::new(MeteredDisk { disk: config.disk.clone(), meter: disk_meter.clone() });
    let own = BlobStore::for_job(config.info.peer.id.clone(), disk).on(config.machine.platform);
    let files = FileClient::new(config.endpoint.clone(), Some(own));
    let mut beats = interval(config.info.heartbeat_timeout / BEATS_PER_TIMEOUT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let threads = TaskTracker::new();
    // Only a closed tracker can be waited for. It still takes new threads.
    threads.close();
    let host = Arc::new(Host {
        config,
        files,
        disk_meter,
        outside_meters: Default::default(),
        engines: Default::default(),
        mesh_listener: Default::default(),
        resident: Default::default(),
        threads,
    });
    let (reports, mut reported) = mpsc::channel(OUTBOX_MESSAGES);
    let mut current: Option<Current> = None;
    // The answers that the host is waiting for.
    let mut answers = tokio::task::JoinSet::new();
    loop {
        let message = tokio::select! {
            biased;
            message = inbox.recv() => {
                match message {
                    None => return,
                    Some(ToJob::Order(Order::Start(assignment))) => {
                        let id = assignment.generation.clone();
                        // At most one commit is outstanding at a time.
                        let (commit_acks, inbox) = mpsc::channel(1);
                        let save_orders = SaveOrders::default();
                        let is_repaired = watch::Sender::new(false);
                        let leader = LeaderLink {
                            generation: id.clone(),
                            reports: reports.clone(),
                            commit_acks: inbox,
                            is_repaired: is_repaired.subscribe(),
                            awaits_repair_until: Instant::now() + assignment.awaits_repair_for,
                            save_orders: save_orders.clone(),
                        };
                        let work = tokio::spawn(generation::run(host.clone(), *assignment, leader));
                        let work = AbortOnDropHandle::new(work);
                        current = Some(Current { id, commit_acks, save_orders, is_repaired, work });
                    }
                    Some(ToJob::Order(Order::Stop(_))) => drop(answers.spawn(stop(host.clone(), current.take()))),
                    Some(ToJob::Order(Order::Committed(id, commit_ack))) => {
                        if let Some(current) = current.as_ref().filter(|current| current.id == id) {
                            let _ = current.commit_acks.try_send(commit_ack);
                        }
                    }
                    Some(ToJob::Order(Order::Save(id, order))) => {
                        if let Some(current) = current.as_ref().filter(|current| current.id == id) {
                            current.save_orders.give(order);
                        }
                    }
                    Some(ToJob::Order(Order::Repaired(id))) => {
                        if let Some(current) = current.as_ref().filter(|current| current.id == id) {
                            current.is_repaired.send_replace(true);
                        }
                    }
                    Some(ToJob::Order(Order::Adopt(..) | Order::CallStandbys | Order::Leave)) => {}
                    Some(ToJob::ProbeData(request)) => {
                        let host = host.clone();
                        answers.spawn(async move { FromJob::DataProbed(data_probe::read(&host, request).await) });
                    }
                    Some(ToJob::Recompute(request)) => {
                        let host = host.clone();
                        answers.spawn(async move { FromJob::Recomputed(recompute::compute(&host, &request).await) });
                    }
                }
                continue;
            }
            Some(MeshCall { mesh_id, from, to, connection }) = calls.recv() => {
                host.mesh_listener.park(mesh_id, from, to, connection);
                continue;
            }
            Some((id, report)) = reported.recv() => FromJob::Report(id, report),
            Some(answer) = answers.join_next() => match answer {
                Ok(answer) => answer,
                Err(_panicked) => return,
            },
            _ = beats.tick() => FromJob::Heartbeat,
        };
        if outbox.send(message).await.is_err() {
            return;
        }
    }
}

async fn stop(host: Arc<Host>, current: Option<Current>) -> FromJob {
    if let Some(current) = current {
        current.work.abort();
        let _ = current.work.await;
    }
    host.engines.close_if_failed();
    host.threads.wait().await;
    FromJob::Stopped
}
