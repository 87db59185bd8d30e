//! Computing a saved step again, for `trimtab verify`.
//!
//! That always happens in a process of its own, which is killed as soon as nobody waits for its answer. The leader asks
//! a host, which starts one with what it can spare. A large model takes a team of idle hosts, which compute the step
//! together as a generation would, but save nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::{Peer, Source};
use trimtab_job::placement::Placement;
use trimtab_job::{DataRoots, Job, SelfTest};
use trimtab_net::{ConnectionError, Endpoint, Purpose, Since};

use crate::MESSAGE_BYTES_MAX;

#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub job: Arc<Job>,
    pub data_roots: DataRoots,
    /// For a job with its own code, the self-test that the host must reproduce first.
    pub reference: Option<SelfTest>,
    /// The saved step to start from, or 0 to initialize the weights.
    pub saved_step: u64,
    /// Where to read those of its chunks that this host owns, which without a team are all.
    pub sources: Vec<Source>,
    pub last_step: u64,
    /// The memory that the job is estimated to need on this host.
    pub memory_bytes: u64,
    pub team: Option<Team>,
    /// Only a leader of protocol 15 fills it in, and such a request is refused.
    #[serde(with = "Since::<WHOLE_BOUNDS_PROTOCOL>")]
    pub split_layers: SplitLayers,
}

/// Before this protocol, a layer with several hosts counted its shared experts apart in the gradients' bounds.
pub const WHOLE_BOUNDS_PROTOCOL: u32 = 15;

/// By step and layer, the microbatches that were to be computed in that way.
pub type SplitLayers = BTreeMap<u64, BTreeMap<usize, Range<usize>>>;

/// One host's place among those that compute together. Only rank 0 answers with the digest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Team {
    pub mesh_id: u128,
    pub rank: usize,
    pub members: Arc<[Peer]>,
    pub placement: Arc<Placement>,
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
