//! The host's side of a job's process: when to start it, when to keep it, and when to kill it.
//!
//! Invariants:
//! - A generation starts in a process that has served no other job, and has no thread of an earlier one but its predecessor.
//! - If the process dies or falls silent during a generation, the leader is told.
//! - Time is counted in the supervisor's own ticks, so a host that was frozen does not wake up and blame its job.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::{Interval, MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStore, JobWrites};
use trimtab_job::Job;
use trimtab_net::collectives::MeshListener;
use trimtab_net::patience_among;
use trimtab_protocol::vitals::PROCESS_IS_FROZEN;
use trimtab_protocol::{
    Assignment, BEATS_PER_TIMEOUT, Fault, GenerationId, Order, Preparation, Report, Role,
};

use super::{FromJob, JobProcess, Starter, ToJob};
use crate::recompute::Lender;

/// A process that has yet to send its first heartbeat may still be waiting for its program to be read from disk.
const START_TICKS: u32 = 4 * BEATS_PER_TIMEOUT;
/// Longer than a recovery takes.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// Longer than a lost machine's replacement takes to arrive. Any other job gets the memory at once.
const KEPT_WITH_A_STEP_FOR: Duration = Duration::from_secs(300);

pub(crate) struct Supervisor {
    starter: Starter,
    blob_store: BlobStore,
    mesh_listener: MeshListener,
    lender: Arc<Lender>,
    ticks: Interval,
    resident: Option<Resident>,
    /// The generation to start as soon as the last one has stopped.
    next: Option<Next>,
}

struct Next {
    generation: GenerationId,
    role: Role,
    /// The order that begins it, and those that have come for it since.
    orders: Vec<Order>,
}

/// The process that the host has, and the job that it belongs to.
struct Resident {
    job: (JobId, Arc<Job>),
    process: JobProcess,
    state: State,
    /// It is taken for frozen if it sends nothing for so many more ticks.
    patience_ticks: u32,
    /// By mesh, for generations that have ended. A pass that goes on may need links that it has not had.
    earlier_calls: BTreeMap<u128, PassingCalls>,
}

enum State {
    Working(Working),
    Stopping { ticks_left: u32 },
    Idle { ticks_left: u32 },
}

struct Working {
    /// For a newcomer to a successor, this is the predecessor.
    generation: GenerationId,
    hosts: usize,
    /// The id of its mesh, and what it needs of the host. Such a newcomer has none yet.
    started: Option<(u128, PassingCalls, JobWrites)>,
    /// With the id of its mesh.
    successor: Option<(u128, PassingCalls)>,
}

/// The tasks that hand other hosts' calls to the process, one for each mesh.
type PassingCalls = Vec<AbortOnDropHandle<()>>;

impl Supervisor {
    pub fn new(
        starter: Starter,
        blob_store: BlobStore,
        mesh_listener: MeshListener,
        lender: Arc<Lender>,
    ) -> Self {
        let mut ticks = interval(starter.config.info.heartbeat_timeout / BEATS_PER_TIMEOUT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { starter, blob_store, mesh_listener, lender, ticks, resident: None, next: None }
    }

    /// Carries out one of the leader's orders.
    pub fn obey(&mut self, order: Order) {
        let next = self.next.as_ref().map(|next| &next.generation);
        let current = next.or(self.working().map(|working| &working.generation)).cloned();
        let successor = self.working().and_then(|working| Some(working.successor.as_ref()?.0));
        match &order {
            Order::Start(assignment) if successor != Some(assignment.mesh_id) => {
                self.make_way_for(&assignment.generation, assignment.role.clone());
            }
            Order::Prepare(preparation) if current.as_ref() != Some(&preparation.predecessor) => {
                // Any other host has lost its process, and has said so.
                let Some(role) = preparation.role.clone().filter(|_| preparation.is_newcomer) else { return };
                self.make_way_for(&preparation.predecessor, role);
            }
            Order::Stop(id) | Order::Interrupt(id) | Order::Abandon(id)
                if current.as_ref().is_some_and(|it| it != id) =>
            {
                return;
            }
            Order::Stop(_) => return self.stop(),
            Order::Interrupt(_) => return self.end_with(Order::Interrupt),
            _ => {}
        }
        match &mut self.next {
            Some(next) => next.orders.push(order),
            None => self.pass_on(order),
        }
        self.start_next();
    }

    fn make_way_for(&mut self, generation: &GenerationId, role: Role) {
        self.stop();
        self.lender.set_training(Some(role.placement.parallelism.memory_bytes));
        self.resident.take_if(|Resident { job: (id, job), .. }| *id != generation.job || *job != role.job);
        self.next = Some(Next { generation: generation.clone(), role, orders: Vec::new() });
    }

    /// Gives the process an order, with whatever it needs of the host to carry that out.
    fn pass_on(&mut self, order: Order) {
        let Some(Resident { process, state: State::Working(working), .. }) = &mut self.resident else {
            return;
        };
        let pass = |(mesh_id, rank)| process.pass_calls(&self.mesh_listener, mesh_id, rank);
        match &order {
            Order::Start(assignment) => {
                let Assignment { generation, role: Role { mesh_id, rank, members, placement, .. }, .. } =
                    &**assignment;
                self.lender.set_training(Some(placement.parallelism.memory_bytes));
                let calls = working
                    .successor
                    .take()
                    .map_or_else(|| vec![pass((*mesh_id, *rank))], |(_, calls)| calls);
                working.started = Some((
                    *mesh_id,
                    calls,
                    self.blob_store.expect_job_writes(generation.job.clone(), generation.number),
                ));
                (working.generation, working.hosts) = (generation.clone(), members.len());
            }
            Order::Prepare(preparation) => {
                let Preparation { mesh_id, role, trade, .. } = &**preparation;
                let places =
                    role.iter().map(|role| (*mesh_id, role.rank)).chain([(trade.mesh_id, trade.rank)]);
                working.successor = Some((*mesh_id, places.map(pass).collect()));
            }
            Order::Abandon(_) => working.successor = None,
            _ => {}
        }
        process.send(ToJob::Order(order));
    }

    /// No later leader could start a successor.
    pub fn abandon_successor(&mut self) {
        let work = match &self.next {
            Some(next) => Some((&next.generation, matches!(next.orders[0], Order::Start(_)))),
            None => self.working().map(|working| (&working.generation, working.started.is_some())),
        };
        match work {
            Some((generation, true)) => self.obey(Order::Abandon(generation.clone())),
            Some((_, false)) => self.stop(),
            None => {}
        }
    }

    /// Abandons the current generation, if there is one.
    pub fn stop(&mut self) {
        self.end_with(Order::Stop);
    }

    fn end_with(&mut self, order: fn(GenerationId) -> Order) {
        self.next = None;
        self.lender.set_training(None);
        if let Some(resident) = &mut self.resident
            && let State::Working(working) = &mut resident.state
        {
            resident.earlier_calls.extend(working.started.take().map(|(mesh_id, calls, _)| (mesh_id, calls)));
            resident.process.send(ToJob::Order(order(working.generation.clone())));
            // Its threads end after their current task. A large job's take seconds, and its process may hold a finished step.
            let patience = patience_among(working.hosts, self.starter.config.info.heartbeat_timeout);
            let ticks_left = patience.div_duration_f64(self.ticks.period()).round() as u32;
            resident.state = State::Stopping { ticks_left };
        }
    }

    /// Looks after the process until there is something to tell the leader. Cancel safe.
    pub async fn next_report(&mut self) -> (GenerationId, Report) {
        loop {
            let has_process = self.resident.is_some();
            let message =
                OptionFuture::from(self.resident.as_mut().map(|resident| resident.process.receive()));
            let report = tokio::select! {
                biased;
                Some(message) = message => match message {
                    Ok(message) => self.hear(message),
                    Err(death) => {
                        tracing::warn!("{death}");
                        let (job, hosts) = (self.resident.as_ref().map(|it| &it.job.1), self.working().map(|it| it.hosts));
                        let estimate = job.zip(hosts).map(|(job, hosts)| trimtab_job::placement::footprint(job, hosts).memory.bytes(self.starter.config.info.threads));
                        self.kill(death.into_fault(&self.starter.config.info, estimate.unwrap_or(0)))
                    }
                },
                () = self.lender.wants_memory() => {
                    self.resident.take_if(|resident| !matches!(resident.state, State::Working(_)));
                    None
                }
                _ = self.ticks.tick(), if has_process => self.tick(),
            };
            self.start_next();
            if let Some(report) = report {
                return report;
            }
        }
    }

    fn hear(&mut self, message: FromJob) -> Option<(GenerationId, Report)> {
        let resident = self.resident.as_mut()?;
        resident.patience_ticks = BEATS_PER_TIMEOUT;
        match message {
            FromJob::Heartbeat | FromJob::Recomputed(_) | FromJob::DataProbed(_) => None,
            FromJob::Stopped { winds_up, has_a_step } => {
                resident.earlier_calls.retain(|&mesh_id, _| Some(mesh_id) == winds_up);
                let kept_for = if has_a_step { KEPT_WITH_A_STEP_FOR } else { KEPT_FOR };
                resident.state =
                    State::Idle { ticks_left: kept_for.div_duration_f64(self.ticks.period()).ceil() as u32 };
                None
            }
            FromJob::Report(id, finding @ Report::Found(_)) => Some((id, finding)),
            FromJob::Report(id, _) if self.working().is_none_or(|working| working.generation != id) => None,
            FromJob::Report(id, report) => Some((id, report)),
        }
    }

    fn tick(&mut self) -> Option<(GenerationId, Report)> {
        let resident = self.resident.as_mut()?;
        resident.patience_ticks -= 1;
        if resident.patience_ticks == 0 {
            tracing::warn!(job = %resident.job.0, "killing the job's process, which sends no heartbeats");
            resident.process.kill_now();
            return self.kill(Fault::Stuck(PROCESS_IS_FROZEN.into()));
        }
        match &mut resident.state {
            State::Working(_) => {}
            State::Stopping { ticks_left: 0 } => {
                tracing::warn!(job = %resident.job.0, "killing the job's process, which does not stop");
                self.resident = None;
            }
            State::Stopping { ticks_left } => *ticks_left -= 1,
            State::Idle { ticks_left: 0 } => self.resident = None,
            State::Idle { ticks_left } => *ticks_left -= 1,
        }
        None
    }

    /// Kills the process. If that ends a generation, returns the report.
    fn kill(&mut self, fault: Fault) -> Option<(GenerationId, Report)> {
        match self.resident.take()?.state {
            State::Working(Working { generation, started: None, successor, .. }) => {
                Some((generation, Report::Ready(successor?.0, Err(fault))))
            }
            State::Working(working) => Some((working.generation, Report::Failed(fault))),
            _ => None,
        }
    }

    fn start_next(&mut self) {
        let is_free =
            self.resident.as_ref().is_none_or(|resident| matches!(resident.state, State::Idle { .. }));
        let Some(Next { generation, role, orders }) = self.next.take_if(|_| is_free) else { return };
        let resident = self.resident.get_or_insert_with(|| Resident {
            job: (generation.job.clone(), role.job),
            process: self.starter.start(),
            state: State::Idle { ticks_left: 0 },
            patience_ticks: START_TICKS,
            earlier_calls: BTreeMap::new(),
        });
        resident.state =
            State::Working(Working { generation, hosts: role.members.len(), started: None, successor: None });
        orders.into_iter().for_each(|order| self.pass_on(order));
    }

    fn working(&self) -> Option<&Working> {
        match &self.resident.as_ref()?.state {
            State::Working(working) => Some(working),
            _ => None,
        }
    }
}
