//! What the leader tells hosts so that a generation's successor can begin between two steps.
//!
//! Invariant: a successor has no number, and writes nothing, until an [`Order::Start`](crate::Order::Start) names its mesh.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::Peer;
use trimtab_job::placement::Placement;
use trimtab_job::{DataRoots, Job, SelfTest};

use crate::GenerationId;

/// What a host needs in order to compute. None of it depends on a saved step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    /// Names the mesh. Unlike a generation's number, it is unique even after the metadata store was rolled back.
    pub mesh_id: u128,
    pub job: Arc<Job>,
    /// Where links in the job's data and initial weights may lead.
    pub data_roots: DataRoots,
    pub members: Arc<[Peer]>,
    /// The replica groups, and the owner of each chunk.
    pub placement: Arc<Placement>,
    pub rank: usize,
    pub logs_gradients: bool,
    /// A step in which every unit must be computed again on another host.
    pub confirm_step: Option<u64>,
    /// The ranks for whose units that holds in every step.
    pub ranks_on_probation: Vec<usize>,
    /// For a job with its own code, the self-test that the host must reproduce before it trains.
    pub reference: Option<SelfTest>,
}

/// One host's part in a hand-over.
#[derive(Debug, Serialize, Deserialize)]
pub struct Preparation {
    pub predecessor: GenerationId,
    /// Whether the host has no rank in that.
    pub is_newcomer: bool,
    /// The successor's.
    pub mesh_id: u128,
    /// `None` for a host that leaves.
    pub role: Option<Role>,
    pub trade: Trade,
}

/// The chunks that change owners, as one host sees them. They travel in a mesh of their own, which has the hosts of both generations.
/// Since protocol 16, a host that both takes and gives a chunk only relays it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Trade {
    pub mesh_id: u128,
    /// This host's, in that mesh.
    pub rank: usize,
    pub gives: Vec<Move>,
    pub takes: Vec<Move>,
}

/// The chunks that go to one other host, or come from it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    /// In the trade's mesh.
    pub rank: usize,
    pub peer: Peer,
    pub chunks: Vec<u32>,
}
