//! Computing a saved step again, for `trimtab verify`.
//!
//! The leader does that itself for the built-in model. For a job with its own code it asks an idle host, which gives up as
//! soon as the leader disconnects or has other work for it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::saved::state_digest;
use trimtab_engine::Engine;
use trimtab_job::{Job, SelfTest};
use trimtab_net::{ConnectionError, Endpoint, Purpose};
use trimtab_train::{Checkpoint, Compute, TrainError, Trainer};

use crate::{MESSAGE_BYTES_MAX, Source};

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub job: Arc<Job>,
    pub reference: SelfTest,
    /// The saved step to start from, or 0 to initialize the weights.
    pub saved_step: u64,
    /// Where to read all of its chunks.
    pub sources: Vec<Source>,
    pub last_step: u64,
}

/// The digest of the last step, or why it was not computed.
pub type Answer = Result<blake3::Hash, String>;

/// Waits for as long as the host takes, so the caller must watch whether that host is still there.
pub async fn ask(endpoint: &Endpoint, address: &str, request: &Request) -> Result<Answer, ConnectionError> {
    let (mut sender, mut receiver) = endpoint.dial(address, Purpose::Recompute).await?.split();
    receiver.set_timeout(None);
    sender.send(request, Bytes::new()).await?;
    Ok(receiver.receive(MESSAGE_BYTES_MAX).await?.0)
}

/// The digest of step `last`, computed from the saved step `before` it.
pub async fn steps_alone(
    engine: Arc<dyn Engine>,
    job: Arc<Job>,
    compute: Compute,
    before: Option<Checkpoint>,
    last: u64,
) -> Result<blake3::Hash, TrainError> {
    let data = job.open_data()?;
    let mut trainer = Trainer::alone_with(engine, job, data, compute, before).await?;
    while trainer.last_step() + 1 < last {
        trainer.step().await?;
    }
    let output = trainer.step().await?;
    Ok(state_digest(output.step, output.chunks.iter().map(|(index, _, hash)| (*index, *hash))))
}
