//! Asking a host whether it can read a job's data, without giving it a part in the job.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_job::Job;
use trimtab_net::{ConnectionError, Endpoint, Purpose};

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub job: Arc<Job>,
    /// The host reads a sample of this step's sequences.
    pub step: u64,
}

/// Returns once the host's reads have returned, whether or not they failed. Dropping the future ends them.
pub async fn ask(endpoint: &Endpoint, address: &str, request: &Request) -> Result<(), ConnectionError> {
    let (mut sender, mut receiver) = endpoint.dial(address, Purpose::DataProbe).await?.split();
    receiver.set_timeout(None);
    sender.send(request, Bytes::new()).await?;
    receiver.receive::<()>(0).await.map(drop)
}
