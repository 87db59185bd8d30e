//! What stays the same on one host throughout a generation.

use std::sync::Arc;

use trimtab_job::Job;
use trimtab_job::placement::{Chunks, Holders, Placement};
use trimtab_model::{Engine, ModelDescription};
use trimtab_numerics::wire::RowFormat;

use crate::Checks;
use crate::exec::ComputePool;
use crate::serving::Serving;

pub(crate) struct Context {
    /// That of the job's data, for its initial weights.
    pub opener: trimtab_data::Opener,
    pub job: Arc<Job>,
    pub engine: Arc<dyn Engine>,
    pub chunks: Chunks,
    pub format: RowFormat,
    pub placement: Arc<Placement>,
    pub holders: Holders,
    pub rank: usize,
    pub checks: Checks,
    pub pool: ComputePool,
    pub serving: Serving,
}

impl Context {
    pub fn model(&self) -> &ModelDescription {
        self.chunks.description()
    }

    /// The number of this host's expert-parallel group.
    pub fn group(&self) -> usize {
        self.holders.coordinates[self.rank].group
    }

    /// In `step`, one in so many of the units that `rank` computes is computed again.
    pub fn checks_one_in(&self, rank: usize, step: u64) -> u64 {
        let is_doubted =
            self.checks.confirm_step == Some(step) || self.checks.ranks_on_probation.contains(&rank);
        if is_doubted { 1 } else { self.job.spec.checks.one_in }
    }

    /// A group's ranks, by `ep_rank`.
    pub fn ranks_of(&self, group: usize) -> &[u32] {
        &self.placement.parallelism.groups[group]
    }

    /// The rank in `group` that holds an expert.
    pub fn holder(&self, group: usize, layer: usize, expert: usize) -> usize {
        self.ranks_of(group)[self.holders.of_layer(group, layer)[expert] as usize] as usize
    }
}
