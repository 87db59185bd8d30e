//! Computes a saved step of a job with its own code again, on the leader's request.
//!
//! Invariant: this happens only while the host is idle, and one request at a time. A generation ends it at once.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use trimtab_net::{Connection, ConnectionError};
use trimtab_protocol::recompute::{Answer, Request, steps_alone};
use trimtab_protocol::{Fault, MESSAGE_BYTES_MAX, MemoryMeter};
use trimtab_train::Checkpoint;

use crate::Host;
use crate::engines::Engines;
use crate::faults::train_fault;
use crate::generation::load;

/// Serves a connection that was made for [`trimtab_net::Purpose::Recompute`].
pub(crate) async fn serve(host: Arc<Host>, connection: Connection) -> Result<(), ConnectionError> {
    let (mut sender, mut receiver) = connection.split();
    let (request, _) = receiver.receive::<Request>(MESSAGE_BYTES_MAX).await?;
    receiver.set_timeout(None);
    let mut is_training = host.is_training.subscribe();
    let over_limit = OptionFuture::from(host.config.platform.memory_meter.map(MemoryMeter::exceeded));
    let answer: Answer = match host.recomputing.try_lock() {
        Err(_) => Err("it is verifying another job".into()),
        Ok(_alone) => tokio::select! {
            biased;
            _ = is_training.wait_for(|&is_training| is_training) => Err("it was given a job".into()),
            hung_up = receiver.receive::<()>(0) => return hung_up.map(drop),
            Some(_) = over_limit => Err("the step does not fit in its memory".into()),
            digest = recompute(&host, &request) => digest.map_err(|fault| fault.to_string()),
        },
    };
    sender.send(&answer, Bytes::new()).await
}

async fn recompute(host: &Host, request: &Request) -> Result<blake3::Hash, Fault> {
    let (Request { job, reference, saved_step, sources, last_step }, config) = (request, &host.config);
    host.engines.close();
    // These processes are not kept warm, and a generation that starts meanwhile must not find them.
    let engines = Engines::default();
    let model = engines.own_model(config, job).await?;
    let model = model.ok_or_else(|| Fault::Refused("the job has no code of its own".into()))?;
    let work = async {
        model.reproduce(reference).await?;
        let chunks = load(&host.files, sources).await?;
        let before = (*saved_step > 0).then(|| Checkpoint::unguarded(*saved_step, chunks));
        let steps = |compute| steps_alone(model.engine(), job.clone(), compute, before, *last_step);
        let digest = config.platform.train(config.info.threads, steps).await;
        let digest = digest.map_err(|crash| Fault::Refused(crash.to_string()))?;
        digest.map_err(|error| train_fault(std::slice::from_ref(&config.info.peer), error))
    };
    work.await.map_err(|fault| model.explain(fault))
}
