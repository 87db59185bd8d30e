//! What stays the same on one host throughout a step. Only the holders change within a generation.

use std::collections::BTreeSet;
use std::sync::Arc;

use trimtab_job::Job;
use trimtab_job::placement::{Chunks, Holders, PLANNED_ONE_IN_MIN, Placement, Replica};
use trimtab_model::{Allowance, Engine, ModelDescription};
use trimtab_numerics::wire::RowFormat;

use crate::Checks;
use crate::exec::{ComputePool, Task};
use crate::lots::Keeper;
use crate::serving::Serving;
use crate::spare::Spare;

/// The multiply-adds of a brief task, times the threads that could have shared it. One thread takes about 2 ms for them.
const BRIEF_MACS_MAX: usize = 1 << 28;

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
    pub pool: Arc<ComputePool>,
    pub serving: Serving,
    pub spare: Arc<Spare>,
    /// For the gradients of weights that wait for an idle thread.
    pub postponable: Arc<Allowance>,
    pub keeper: Option<Keeper>,
}

impl Context {
    pub fn model(&self) -> &ModelDescription {
        self.chunks.description()
    }

    /// The number of this host's replica group.
    pub fn group(&self) -> usize {
        self.holders.coordinates[self.rank].group
    }

    /// In `step`, one in so many of the units that `rank` computes is computed again.
    pub fn checks_one_in(&self, rank: usize, step: u64) -> u64 {
        let is_doubted =
            self.checks.confirm_step == Some(step) || self.checks.ranks_on_probation.contains(&rank);
        if is_doubted { 1 } else { self.job.spec.checks.one_in }
    }

    /// Whether another host has ever agreed with one of this host's units. That matters only if its work is kept.
    pub fn was_ever_checked(&self) -> bool {
        self.keeper.as_ref().is_none_or(|keeper| keeper.lots.is_checked())
    }

    /// Whether this host's work counts only once all of its samples have been checked.
    pub fn is_on_probation(&self) -> bool {
        self.checks.ranks_on_probation.contains(&self.rank)
    }

    /// Whether a task of so many multiply-adds, for which other hosts wait, ends sooner on the thread that passes the
    /// messages than it could by way of a compute thread.
    pub fn is_brief(&self, macs: usize) -> bool {
        macs * self.pool.threads() <= BRIEF_MACS_MAX
    }

    /// Runs such a task wherever it ends sooner.
    pub async fn run_soonest<Output: Send + 'static>(
        &self,
        task: Task,
        macs: usize,
        work: impl FnOnce() -> Output + Send + 'static,
    ) -> Output {
        if self.is_brief(macs) { self.pool.timer.time(task, work) } else { self.pool.run(task, work).await }
    }

    /// The hosts of a layer in this host's group, by `ep_rank`.
    pub fn hosts_of(&self, layer: usize) -> &[u32] {
        self.holders.hosts_of(self.group(), layer)
    }

    /// Those of them among which this host's tokens are dispatched. With whole layers that is itself alone.
    pub fn expert_hosts(&self, layer: usize) -> Vec<u32> {
        if self.has_whole_layers() { vec![self.rank as u32] } else { self.hosts_of(layer).to_vec() }
    }

    /// The ranks of this host's group, without its own.
    pub fn others_in_group(&self) -> impl Iterator<Item = usize> {
        self.placement.parallelism.groups[self.group()]
            .iter()
            .map(|&rank| rank as usize)
            .filter(|&rank| rank != self.rank)
    }

    /// Call it at any sign of wrong arithmetic or damaged memory.
    pub fn doubt_lots(&self) {
        self.keeper.iter().for_each(|keeper| keeper.lots.doubt());
    }

    /// Whether hosts have only some of the layers.
    pub fn has_pipelines(&self) -> bool {
        self.placement.parallelism.pipeline_stages > 1
    }

    /// Whether a microbatch passes each layer on one host, which has all of its experts.
    pub fn has_whole_layers(&self) -> bool {
        self.placement.parallelism.has_whole_layers()
    }

    /// The replicas of a whole layer in `step`. One whose every unit is checked has room for fewer microbatches.
    pub fn replicas(&self, layer: usize, step: u64) -> Vec<Replica> {
        let plan = self.placement.parallelism.whole_layers.as_ref().expect("the hosts hold whole layers");
        let replicas =
            self.holders.replicas(layer, |rank| self.checks_one_in(rank, step) < PLANNED_ONE_IN_MIN);
        let layout = self.job.spec.batch_layout_at(step.max(1));
        replicas.into_iter().map(|it| Replica { room: plan.room_in(&layout, it.room), ..it }).collect()
    }

    /// The hosts that this one may trade tokens or hidden states with.
    pub fn token_peers(&self) -> impl Iterator<Item = usize> {
        let last = self.model().moe_layers();
        let mine = (0..=last).filter(|&layer| self.holders.ep_rank(self.rank, layer).is_some());
        let near = BTreeSet::from_iter(mine.flat_map(|layer| layer.saturating_sub(1)..=last.min(layer + 1)));
        BTreeSet::from_iter(near.into_iter().flat_map(|layer| self.hosts_of(layer)))
            .into_iter()
            .map(|&rank| rank as usize)
    }
}
