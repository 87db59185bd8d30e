//! Asking a host whether it can read a job's data, without giving it a part in the job.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_job::{DataRoots, Job};
use trimtab_net::{ConnectionError, Endpoint, Purpose};

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub job: Arc<Job>,
    pub data_roots: DataRoots,
    /// The host reads a sample of this step's sequences.
    pub step: u64,
}

/// Why the host refuses its copy of the data, if it does.
pub type Answer = Result<(), String>;

/// Returns once the host's reads have returned. Dropping the future ends them.
pub async fn ask(endpoint: &Endpoint, address: &str, request: &Request) -> Result<Answer, ConnectionError> {
    let (mut sender, mut receiver) = endpoint.dial(address, Purpose::DataProbe).await?.split();
    receiver.set_timeout(None);
    sender.send(request, Bytes::new()).await?;
    Ok(receiver.receive(crate::MESSAGE_BYTES_MAX).await?.0)
}
