//! The job's side of its process: it carries out the orders that the host passes on.
//!
//! Invariants:
//! - It works for at most one generation and its successor. The host starts any other only after these have answered their stop.
//! - Its heartbeats come from the thread that passes messages, which never computes.

use std::collections::BTreeMap;
use std::sync::Arc;
use trimtab_checkpoint::HostId;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use trimtab_checkpoint::files::{BlobStore, FileClient, Peer};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_net::collectives::{Mesh, MeshListener};
use trimtab_protocol::{
    BEATS_PER_TIMEOUT, CommitAck, Fault, GenerationId, OUTBOX_MESSAGES, Order, Report, Role,
};
use trimtab_train::{Compute, Lots, Notices, Resident};

use super::{Channels, FromJob, JobConfig, MeshCall, ToJob};
use crate::engines::Engines;
use crate::faults::crash_fault;
use crate::leader_link::{LeaderLink, Reporter};
use crate::meter::Meter;
use crate::save_orders::SaveOrders;
use crate::successor::{self, Will};
use crate::vitals::MeteredDisk;
use crate::winding_up::{LotControl, WindingUp, own_group};
use crate::{data_probe, generation, recompute};

/// The host as its job sees it. This outlives a generation, and ends with the job's process.
pub(crate) struct Host {
    pub config: JobConfig,
    pub files: FileClient,
    pub disk_meter: Meter,
    /// The writes and listings that saves wait for, on each host that keeps the latest generation's copies without training.
    pub outside_meters: Mutex<BTreeMap<HostId, Meter>>,
    pub engines: Engines,
    pub mesh_listener: MeshListener,
    /// The chunks of the latest generation.
    pub resident: Mutex<Resident>,
    pub lots: Mutex<Lots>,
    pub winding_up: Mutex<Option<WindingUp>>,
    /// The threads that train.
    threads: TaskTracker,
}

impl Host {
    pub fn join_mesh(&self, id: u128, rank: usize, members: &[Peer]) -> Mesh {
        let (JobConfig { endpoint, info, .. }, addresses) =
            (&self.config, members.iter().map(|it| it.address.to_string()));
        let mesh =
            Mesh::join(endpoint, &self.mesh_listener, id, rank, addresses.collect(), info.mesh_options());
        let (files, members) = (self.files.clone(), members.to_vec());
        mesh.ask_for_echoes(move |rank| {
            let (files, peer) = (files.clone(), members[rank].clone());
            async move { files.echoes(&peer).await }
        });
        mesh
    }

    /// Its doubts stay, since a leader may die before all hosts have its order, and the next one would let the others keep their work.
    fn discard_lots(&self) {
        let lots = no_lots(&self.config).in_place_of(&self.lots.lock());
        *self.lots.lock() = lots;
    }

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

/// A generation that the process is working on. Dropping it stops the work at its next await.
struct Work {
    reporter: Reporter,
    commit_acks: mpsc::Sender<CommitAck>,
    save_orders: SaveOrders,
    is_repaired: watch::Sender<bool>,
    will: Will,
    lot: LotControl,
    task: AbortOnDropHandle<()>,
}

struct Generations {
    host: Arc<Host>,
    reports: mpsc::Sender<(GenerationId, Report)>,
    current: Option<Work>,
    /// With the id of its mesh.
    successor: Option<(u128, Work)>,
    /// Those of the latest assignment.
    findings: Option<u32>,
}

impl Generations {
    /// Carries out any order that ends no generation.
    fn obey(&mut self, order: Order) -> Option<()> {
        let host = self.host.clone();
        match order {
            Order::Start(_) if planted(Bug::GenerationNeverBegins) => {}
            Order::Start(assignment) => {
                host.winding_up
                    .lock()
                    .iter()
                    .filter(|it| !it.is_of_use_to(&assignment))
                    .for_each(|it| it.task.abort());
                let has_stale_work =
                    self.findings.replace(assignment.findings).is_some_and(|it| it != assignment.findings);
                let work = match self.successor.take().filter(|(mesh_id, _)| *mesh_id == assignment.mesh_id) {
                    Some((_, successor)) => {
                        tracing::debug!(target: "hand_over", stage = "is started");
                        successor
                    }
                    None => {
                        if has_stale_work {
                            host.discard_lots();
                        }
                        self.spawn(|leader, will| {
                            generation::run(host, assignment.role.clone(), None, leader, will).boxed()
                        })
                    }
                };
                self.current.insert(work).reporter.assignment.set(*assignment).ok()?;
            }
            Order::Prepare(preparation) => {
                let predecessor = self.current(&preparation.predecessor);
                match predecessor {
                    Some(predecessor) => predecessor.save_orders.boundary.want(false),
                    // The job has gone on without a newcomer, so any pass that it was in is over.
                    None => *host.winding_up.lock() = None,
                }
                let (legacy, mesh_id) =
                    (predecessor.map(|it| it.will.name_heir(&preparation.trade)), preparation.mesh_id);
                let work = self
                    .spawn(|leader, will| successor::run(host, *preparation, legacy, leader, will).boxed());
                self.successor = Some((mesh_id, work));
            }
            Order::EndAfterStep(id) => {
                tracing::debug!(target: "hand_over", stage = "is to end");
                self.current(&id)?.save_orders.boundary.want(true);
            }
            Order::Abandon(id) => {
                self.successor = None;
                self.current(&id)?.save_orders.boundary.want(false);
            }
            Order::Committed(id, commit_ack) => self.current(&id)?.commit_acks.try_send(commit_ack).ok()?,
            Order::Save(id, order) => self.current(&id)?.save_orders.give(order),
            Order::HandIn(id, first, others, step) => {
                let Work { reporter, lot, .. } = self.current(&id)?;
                let leavers = BTreeMap::from_iter(others.into_iter().chain([first]));
                let role = &reporter.assignment.get()?.role;
                if role.placement.parallelism.has_whole_layers() {
                    let notices = |Role { members, .. }: &Role| Notices {
                        step: step.map(|it| it.step),
                        ranks: (0..members.len())
                            .filter(|&it| leavers.contains_key(&members[it].id))
                            .collect(),
                        may_end_in_time: step.is_some_and(|it| it.may_end_in_time),
                    };
                    host.winding_up
                        .lock()
                        .iter()
                        .for_each(|it| it.control.open.ask_to_leave(notices(&it.role)));
                    lot.open.ask_to_leave(notices(role));
                    return leavers
                        .contains_key(&role.members[role.rank].id)
                        .then(|| lot.has_notice.cancel());
                }
                let group = own_group(role);
                let time_left = group.filter_map(|peer| leavers.get(&peer.id)).min()?;
                lot.open.hand_in_before(Instant::now() + *time_left);
            }
            Order::Repaired(id) => _ = self.current(&id)?.is_repaired.send_replace(true),
            Order::Stop(_)
            | Order::Interrupt(_)
            | Order::Adopt(..)
            | Order::CallStandbys
            | Order::Leave
            | Order::Noted(_)
            | Order::Neighbours(_)
            | Order::Ready => {}
        }
        Some(())
    }

    fn current(&self, id: &GenerationId) -> Option<&Work> {
        self.current
            .as_ref()
            .filter(|work| work.reporter.assignment.get().is_some_and(|it| it.generation == *id))
    }

    fn spawn(&self, run: impl FnOnce(LeaderLink, Will) -> BoxFuture<'static, ()>) -> Work {
        // At most one commit is outstanding at a time.
        let ((commit_acks, inbox), reporter) = (mpsc::channel(1), Reporter::new(self.reports.clone()));
        let (save_orders, is_repaired, will) =
            (SaveOrders::default(), watch::Sender::new(false), Will::default());
        let meter = self.host.winding_up.lock().as_ref().map(|it| it.control.meter.clone());
        let lot = LotControl { meter: meter.unwrap_or_default(), ..LotControl::default() };
        let leader = LeaderLink {
            lot: lot.clone(),
            reporter: reporter.clone(),
            commit_acks: inbox,
            save_orders: save_orders.clone(),
            is_repaired: is_repaired.subscribe(),
        };
        let task = AbortOnDropHandle::new(tokio::spawn(run(leader, will.clone())));
        Work { reporter, commit_acks, save_orders, is_repaired, will, lot, task }
    }

    fn stop(&mut self) -> impl Future<Output = FromJob> + use<> {
        *self.host.winding_up.lock() = None;
        self.host.discard_lots();
        self.end_all()
    }

    fn interrupt(&mut self) -> impl Future<Output = FromJob> + use<> {
        if let Some(Work { reporter, lot, task, .. }) = self.current.take_if(|work| work.lot.can_go_on()) {
            *self.host.winding_up.lock() =
                reporter.assignment.get().map(|it| WindingUp::begin(it, lot, task));
        }
        self.end_all()
    }

    fn end_all(&mut self) -> impl Future<Output = FromJob> + use<> {
        let works = self.current.take().into_iter().chain(self.successor.take().map(|(_, work)| work));
        let (host, works) = (self.host.clone(), Vec::from_iter(works.inspect(|work| work.task.abort())));
        async move {
            for work in works {
                let _ = work.task.await;
            }
            host.engines.close_if_failed();
            let winds_up = host.winding_up.lock().as_ref().map(|it| it.role.mesh_id);
            if winds_up.is_none() {
                host.threads.wait().await;
            }
            let has_a_pass = host.winding_up.lock().as_ref().is_some_and(WindingUp::has_whole_layers);
            FromJob::Stopped { winds_up, has_a_step: has_a_pass || host.lots.lock().has_shares() }
        }
    }
}

fn no_lots(config: &JobConfig) -> Lots {
    Lots::new(config.info.memory_bytes, config.machine.delivery_interval_min)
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
        lots: Mutex::new(no_lots(&config)),
        winding_up: Default::default(),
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
    let mut generations =
        Generations { host: host.clone(), reports, current: None, successor: None, findings: None };
    // The answers that the host is waiting for.
    let mut answers = tokio::task::JoinSet::new();
    loop {
        let message = tokio::select! {
                    biased;
                    message = inbox.recv() => {
                        match message {
                            None => return,
                            Some(ToJob::Order(Order::Stop(_))) => drop(answers.spawn(generations.stop())),
        Some(ToJob::Order(Order::Interrupt(_))) => drop(answers.spawn(generations.interrupt())),
                            Some(ToJob::Order(order)) => _ = generations.obey(order),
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
