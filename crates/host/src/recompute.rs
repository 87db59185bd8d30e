//! Computes a saved step again, for `trimtab verify`, in a job process that does nothing else.
//!
//! Invariant: a host does this only while it is idle, and one request at a time. A generation ends it at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::timeout;
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::saved::state_digest;
use trimtab_engine_native::NativeEngine;
use trimtab_job::Job;
use trimtab_model::Engine;
use trimtab_net::{Connection, ConnectionError, Endpoint};
use trimtab_protocol::recompute::{Answer, Recomputer, Request};
use trimtab_protocol::{Fault, HostInfo, MESSAGE_BYTES_MAX};
use trimtab_train::{Checkpoint, Compute, TrainError, Trainer};

use crate::Machine;
use crate::faults::train_fault;
use crate::generation::load;
use crate::job_process::{FromJob, JobConfig, JobProgram, Starter, ToJob};
use crate::{Host, data_probe};

/// Nothing says how long the steps may take, but a few sequences of their data must not take this long.
const DATA_TIMEOUT: Duration = Duration::from_secs(120);

/// Lends a host to `verify` while it has no generation.
pub(crate) struct IdleTime {
    starter: Starter,
    is_training: watch::Sender<bool>,
    lent: Mutex<()>,
    wants_memory: Notify,
}

impl IdleTime {
    pub fn new(starter: Starter) -> Self {
        Self { starter, is_training: Default::default(), lent: Mutex::default(), wants_memory: Notify::new() }
    }

    pub fn set_training(&self, is_training: bool) {
        self.is_training.send_replace(is_training);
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
        let mut is_training = self.is_training.subscribe();
        let work = async {
            self.wants_memory.notify_one();
            in_a_process(&self.starter, request).await
        };
        let answer: Answer = match self.lent.try_lock() {
            Err(_) => Err("it is verifying another job".into()),
            Ok(_alone) => tokio::select! {
                biased;
                _ = is_training.wait_for(|&is_training| is_training) => Err("it was given a job".into()),
                hung_up = receiver.receive::<()>(0) => return hung_up.map(drop),
                answer = work => answer,
            },
        };
        sender.send(&answer, Bytes::new()).await
    }
}

/// What a server recomputes with. Its processes have one thread and no Python, so they run no job's own code.
pub fn recomputer(endpoint: Endpoint, machine: Machine, program: Option<JobProgram>) -> Recomputer {
    Arc::new(move |request, memory_bytes| {
        let info = HostInfo {
            peer: Peer { id: "verify".parse().expect("a valid id"), address: "".into() },
            domain: String::new(),
            memory_bytes,
            threads: 1,
            heartbeat_timeout: HostInfo::DEFAULT_HEARTBEAT_TIMEOUT,
            python: Default::default(),
        };
        let config =
            JobConfig { info, endpoint: endpoint.clone(), disk: None, machine, python: Default::default() };
        let program =
            program.clone().map(|program| JobProgram { memory_limit_bytes: memory_bytes, ..program });
        Box::pin(async move { in_a_process(&Starter { config, program }, request).await })
    })
}

async fn in_a_process(starter: &Starter, request: Request) -> Answer {
    let mut process = starter.start();
    process.send(ToJob::Recompute(Box::new(request)));
    loop {
        if let FromJob::Recomputed(answer) = process.receive().await.map_err(|death| death.to_string())? {
            return answer;
        }
    }
}

/// The work itself, in the job's process.
pub(crate) async fn compute(host: &Host, request: &Request) -> Answer {
    let probe = trimtab_protocol::data_probe::Request { job: request.job.clone(), step: request.last_step };
    let read = timeout(DATA_TIMEOUT, data_probe::read(host, probe)).await;
    read.map_err(|_| "reading the job's data does not return; mend its file system")?;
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
    let Request { job, saved_step, sources, last_step, .. } = request;
    let chunks = load(host, job, sources, Default::default()).await?;
    let before = (*saved_step > 0).then(|| Checkpoint::unguarded(*saved_step, chunks));
    let digest = host.train(|compute| steps_alone(engine, job.clone(), compute, before, *last_step)).await?;
    digest.map_err(|error| train_fault(std::slice::from_ref(&host.config.info.peer), error))
}

/// The digest of step `last`, computed from the saved step `before` it.
async fn steps_alone(
    engine: Arc<dyn Engine>,
    job: Arc<Job>,
    compute: Compute,
    before: Option<Checkpoint>,
    last: u64,
) -> Result<blake3::Hash, TrainError> {
    let data = job.open_data()?;
    let mut trainer = Trainer::alone(engine, job, data, compute, before).await?;
    while trainer.last_step() + 1 < last {
        trainer.step().await?;
    }
    let output = trainer.step().await?;
    Ok(state_digest(output.step, output.chunks.iter().map(|(index, _, hash)| (*index, *hash))))
}
