//! What the leader tells hosts so that a generation's successor can begin between two steps.
//!
//! Invariant: a successor has no number, and writes nothing, until an [`Order::Start`](crate::Order::Start) names its mesh.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::Peer;
use trimtab_job::placement::Placement;
use trimtab_job::{DataRoots, Job, SelfTest};

use crate::{Assignment, GenerationId};

/// Those fields of an [`Assignment`] that a host needs to compute. None depends on a saved step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub mesh_id: u128,
    pub job: Arc<Job>,
    pub data_roots: DataRoots,
    pub members: Arc<[Peer]>,
    pub placement: Arc<Placement>,
    pub rank: usize,
    pub logs_gradients: bool,
    pub confirm_step: Option<u64>,
    pub ranks_on_probation: Vec<usize>,
    pub reference: Option<SelfTest>,
}

impl Assignment {
    pub fn role(&self) -> Role {
        Role {
            mesh_id: self.mesh_id,
            job: self.job.clone(),
            data_roots: self.data_roots.clone(),
            members: self.members.clone(),
            placement: self.placement.clone(),
            rank: self.rank,
            logs_gradients: self.save_plan.has_log(),
            confirm_step: self.confirm_step,
            ranks_on_probation: self.ranks_on_probation.clone(),
            reference: self.reference.clone(),
        }
    }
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
