//! Computes a saved step again, for `trimtab verify`, in a job process that does nothing else.
//!
//! Invariants:
//! - Training comes first. Beside a generation, or beside another request, this takes one thread of a lower priority.
//! - It takes only memory that the generation and the other requests leave, and gives up when a generation needs it.
//! - A job's own code runs only on an idle host, and so does a team's work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, Notify, Semaphore, watch};
use trimtab_checkpoint::saved::state_digest;
use trimtab_engine_native::NativeEngine;
use trimtab_job::placement::footprint;
use trimtab_model::Engine;
use trimtab_net::awake::timeout;
use trimtab_net::collectives::{Communicator, MeshListener};
use trimtab_net::{Connection, ConnectionError};
use trimtab_protocol::recompute::{Answer, Request};
use trimtab_protocol::{Fault, MESSAGE_BYTES_MAX};
use trimtab_train::{Checkpoint, Compute, TrainError, Trainer};

use crate::faults::train_fault;
use crate::generation::load;
use crate::job_process::{FromJob, Starter, ToJob};
use crate::{Host, data_probe};

/// Nothing says how long the steps may take, but a few sequences of their data must not take this long.
const DATA_TIMEOUT: Duration = Duration::from_secs(120);
/// Far longer than a generation may go without a heartbeat, since this work can have a lower priority.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// A process may take twice its estimate, and this much more.
const SLACK_MIB: u64 = 64;
const NICE_BESIDE_TRAINING: u8 = 3;

/// Lends `verify` what a host can spare.
pub(crate) struct Lender {
    starter: Starter,
    mesh_listener: MeshListener,
    /// The memory that the current generation is estimated to need, if there is one.
    training_bytes: watch::Sender<Option<u64>>,
    /// A permit for each MiB of the host's memory that no request has.
    unlent_mib: Semaphore,
    all_threads: Mutex<()>,
    wants_memory: Notify,
}

impl Lender {
    pub fn new(starter: Starter, mesh_listener: MeshListener) -> Self {
        let unlent_mib = Semaphore::new((starter.config.info.memory_bytes >> 20) as usize);
        let (training_bytes, all_threads, wants_memory) = Default::default();
        Self { starter, mesh_listener, training_bytes, unlent_mib, all_threads, wants_memory }
    }

    pub fn set_training(&self, memory_bytes: Option<u64>) {
        self.training_bytes.send_replace(memory_bytes);
    }

    /// Returns when the process that the host has kept for its last job is in the way.
    pub async fn wants_memory(&self) {
        self.wants_memory.notified().await;
    }

    /// Serves a connection that was made for [`trimtab_net::Purpose::Recompute`].
    pub async fn serve(self: Arc<Self>, connection: Connection) -> Result<(), ConnectionError> {
        let (mut sender, mut receiver) = connection.split();
        let (request, _) = receiver.receive::<Request>(MESSAGE_BYTES_MAX).await?;
        receiver.set_timeout(None);
        let answer = tokio::select! {
            biased;
            hung_up = receiver.receive::<()>(0) => return hung_up.map(drop),
            answer = self.answer(request) => answer,
        };
        sender.send(&answer, Bytes::new()).await
    }

    async fn answer(&self, request: Request) -> Answer {
        let mut training = self.training_bytes.subscribe();
        let unlent_mib = || self.unlent_mib.available_permits() as u64;
        let spare_mib = unlent_mib().saturating_sub(training.borrow().unwrap_or(0) >> 20);
        let needed_mib = request.memory_bytes >> 20;
        let lent_mib = spare_mib.min(2 * needed_mib + SLACK_MIB).min(u32::MAX.into());
        let lent = self.unlent_mib.try_acquire_many(lent_mib as u32).ok().filter(|_| needed_mib < lent_mib);
        let _lent =
            lent.ok_or(format!("it has {spare_mib} MB of memory to spare, and {needed_mib} are needed"))?;

        if let Some(_all_threads) =
            self.all_threads.try_lock().ok().filter(|_| self.starter.config.info.threads > 0)
        {
            let alone = async {
                self.wants_memory.notify_one();
                let hosts = request.team.as_ref().map_or(1, |team| team.members.len());
                let (mut starter, need) = (self.starter.clone(), footprint(&request.job, hosts).memory);
                let info = &mut starter.config.info;
                info.threads = need.threads_within(info.threads, info.memory_bytes).max(1);
                in_a_process(&starter, &self.mesh_listener, request.clone()).await
            };
            tokio::select! {
                biased;
                _ = training.wait_for(Option::is_some) => {}
                answer = alone => return answer,
            }
        }
        if request.team.is_some() {
            return Err("it is busy, and so large a model takes idle hosts".into());
        }
        if request.job.runs_code() {
            return Err("it is busy, and a job's own code takes an idle host".into());
        }
        let mut starter = self.starter.clone();
        starter.config.info.threads = 1;
        starter.config.machine.platform.compute_nice += NICE_BESIDE_TRAINING;
        starter.program.iter_mut().for_each(|program| program.memory_limit_bytes = lent_mib << 20);
        tokio::select! {
            biased;
            _ = training.wait_for(|bytes| bytes.unwrap_or(0) >> 20 > unlent_mib()) => Err("a job needs its memory".into()),
            answer = in_a_process(&starter, &self.mesh_listener, request) => answer,
        }
    }
}

async fn in_a_process(starter: &Starter, listener: &MeshListener, request: Request) -> Answer {
    let mut process = starter.start();
    let _passing = request.team.as_ref().map(|team| process.pass_calls(listener, team.mesh_id, team.rank));
    process.send(ToJob::Recompute(Box::new(request)));
    while let Ok(message) = timeout(SILENCE_MAX, process.receive()).await {
        if let FromJob::Recomputed(answer) = message.map_err(|death| death.to_string())? {
            return answer;
        }
    }
    process.kill_now();
    Err(trimtab_protocol::vitals::PROCESS_IS_FROZEN.into())
}

/// The work itself, in the job's process.
pub(crate) async fn compute(host: &Host, request: &Request) -> Answer {
    if !request.split_layers.is_empty() {
        return Err("it no longer computes as release 1e2aad9c did".into());
    }
    let probe = trimtab_protocol::data_probe::Request {
        job: request.job.clone(),
        data_roots: request.data_roots.clone(),
        step: request.last_step,
    };
    let read = timeout(DATA_TIMEOUT, data_probe::read(host, probe)).await;
    // The step itself reports data that is refused.
    _ = read.map_err(|_| "reading the job's data does not return; mend its file system")?;
    let model =
        host.engines.own_model(&host.config, &request.job).await.map_err(|fault| fault.to_string())?;
    let Some(model) = model else {
        return compute_with(host, Arc::new(NativeEngine::new(request.job.native())), request)
            .await
            .map_err(|fault| fault.to_string());
    };
    let reference = request.reference.as_ref().ok_or("the job has no reference for a host's self-test")?;
    let work = async {
        model.reproduce(reference).await?;
        compute_with(host, model.engine(), request).await
    };
    work.await.map_err(|fault| model.explain(fault).to_string())
}

async fn compute_with(
    host: &Host,
    engine: Arc<dyn Engine>,
    request: &Request,
) -> Result<blake3::Hash, Fault> {
    let Request { job, saved_step, sources, team, .. } = request;
    let mesh = team.as_ref().map(|team| host.join_mesh(team.mesh_id, team.rank, &team.members));
    let loaded = trimtab_train::Resident::default();
    load(host, host.files.clone(), job, sources, &loaded).await?;
    let chunks = loaded.take();
    let before = (*saved_step > 0).then(|| Checkpoint::unguarded(*saved_step, chunks));
    let communicator = |channel| mesh.as_ref().map_or_else(Communicator::solo, |it| it.communicator(channel));
    let members = team.as_ref().map_or(std::slice::from_ref(&host.config.info.peer), |team| &team.members);
    let fault = |error| train_fault(members, error);
    let work = |compute| chunk_hashes(engine, request.clone(), communicator(0), compute, before);
    let hashes = host.train(work).await?.map_err(fault)?;
    let hashes = postcard::to_stdvec(&hashes).expect("numbers and hashes can be encoded");
    let Some(parts) = communicator(1).gather(hashes.into()).await.map_err(|error| fault(error.into()))?
    else {
        // The mesh must stay until rank 0 has heard from everyone.
        return std::future::pending().await;
    };
    let mut all = BTreeMap::new();
    for part in parts {
        let hashes = postcard::from_bytes::<Vec<(u32, blake3::Hash)>>(&part);
        all.extend(hashes.map_err(|error| Fault::Unreadable(error.to_string()))?);
    }
    Ok(state_digest(request.last_step, all))
}

/// The hashes of this host's chunks after the request's last step, computed from the saved step `before` it.
async fn chunk_hashes(
    engine: Arc<dyn Engine>,
    Request { job, data_roots, last_step, team, .. }: Request,
    communicator: Communicator,
    compute: Compute,
    before: Option<Checkpoint>,
) -> Result<Vec<(u32, blake3::Hash)>, TrainError> {
    let data = job.open_data(&data_roots)?;
    let mut trainer = match team {
        Some(team) => {
            Trainer::start(engine, job, data, communicator, team.placement, compute, before.into()).await?
        }
        None => Trainer::alone(engine, job, data, compute, before).await?,
    };
    loop {
        let output = trainer.step().await?;
        if output.step >= last_step {
            return Ok(output.chunks.iter().map(|(index, _, hash)| (*index, *hash)).collect());
        }
    }
}
