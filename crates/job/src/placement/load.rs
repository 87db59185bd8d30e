//! How much expert work the busiest host of a group may have in one step, over the mean host's. Pure.
//!
//! Spill levels the hosts of a group, so what remains is the difference between groups. They differ in their
//! microbatches for each host, and in what they drop, because capacity is spent in the order of the microbatches.
//!
//! Invariant: the estimate holds in every single step of a job that keeps at least the share assumed here. A job that
//! drops more is level only over several steps, as the groups take turns at the early microbatches. So is a job
//! whose expert chunks are large beside a host's share, as the hosts of a group take turns at the remainder.

use crate::{BatchLayout, JobSpec};

/// With at least this capacity factor, steering drops too little to matter.
const STEERED_CAPACITY_FACTOR_MIN: f64 = 1.1;
/// The share of what would fit that is kept, by steering with less room and by the other controllers
/// (docs/guide/balance.md).
const STEERED_KEPT_SHARE: f64 = 0.9;
const UNSTEERED_KEPT_SHARE: f64 = 0.5;

/// Steering keeps an expert's rows in a microbatch near their mean, but only where there are many.
const STEERED_ROWS_OVER_MEAN: f64 = 1.25;
const STEERED_ROWS_MIN: usize = 256;

/// What a job's load depends on, apart from its layout.
#[derive(Clone, Copy)]
pub struct LoadModel {
    top_k: usize,
    /// The least share of its assignments that a step is assumed to keep.
    kept_share: f64,
    /// The number of experts, if steering keeps them level.
    level_experts: Option<usize>,
    pipeline_stages: usize,
    /// The experts that the hosts of the fullest stage hold, over their group's mean.
    stage_load: f64,
}

impl LoadModel {
    /// The model of one job.
    pub fn of(spec: &JobSpec) -> Self {
        let (top_k, factor) = (spec.model.top_k, spec.balance.capacity_factor);
        let kept_share = if factor * top_k as f64 >= spec.model.experts as f64 {
            1.0
        } else if !spec.balance.steers() {
            factor.min(1.0) * UNSTEERED_KEPT_SHARE
        } else if factor < STEERED_CAPACITY_FACTOR_MIN {
            factor.min(1.0) * STEERED_KEPT_SHARE
        } else {
            1.0
        };
        let level_experts = (spec.balance.steers() && kept_share == 1.0).then_some(spec.model.experts);
        Self { top_k, kept_share, level_experts, pipeline_stages: 1, stage_load: 1.0 }
    }

    /// The same for groups of so many stages, given their greatest [`Pipeline::busiest_load`](super::Pipeline::busiest_load).
    pub fn in_pipelines(self, pipeline_stages: usize, stage_load: f64) -> Self {
        if pipeline_stages > 1 { Self { pipeline_stages, stage_load, ..self } } else { self }
    }

    /// The greatest share of a step's assignments that is assumed to meet a full expert.
    pub(crate) fn overflow_share(self) -> f64 {
        1.0 - self.kept_share
    }

    /// The fewest expert chunks that a step is assumed to keep, given its `experts`.
    pub(crate) fn kept_chunks(self, layout: &BatchLayout, experts: usize) -> usize {
        let rows = ((layout.tokens() * self.top_k) as f64 * self.kept_share) as usize;
        (rows / layout.expert_chunk_rows).max(experts.min(rows))
    }

    /// The load that one mean microbatch gives the busiest host of a group of `size`, if nothing is dropped.
    pub(crate) fn per_microbatch(self, layout: &BatchLayout, size: usize, hosts: usize) -> f64 {
        let assignments = layout.tokens() * self.top_k;
        let rows = assignments.div_ceil(layout.microbatches);
        // Spill levels a group to within one expert chunk.
        let chunk_rows = match self.level_experts.map(|experts| rows / experts) {
            Some(mean @ STEERED_ROWS_MIN..) => {
                layout.expert_chunk_rows.min((mean as f64 * STEERED_ROWS_OVER_MEAN) as usize)
            }
            _ => layout.expert_chunk_rows,
        };
        let width = size.div_ceil(self.pipeline_stages);
        let busiest = (rows.div_ceil(width) + chunk_rows).min(rows);
        (busiest * hosts) as f64 / assignments as f64 * (self.stage_load * width as f64 / size as f64)
    }

    pub(super) fn stage_load(self) -> f64 {
        self.stage_load
    }

    /// The load of one of so many `hosts` that has computed these rows in each layer. Only a pipeline's are added up.
    pub(super) fn of_rows(self, layout: &BatchLayout, rows_l: &[u64], hosts: usize) -> f64 {
        let rows = match self.pipeline_stages {
            1 => rows_l.iter().copied().max().unwrap_or(0) as f64,
            _ => rows_l.iter().sum::<u64>() as f64 / rows_l.len() as f64,
        };
        rows * hosts as f64 / (layout.tokens() * self.top_k) as f64
    }

    /// What `count` microbatches of one among several groups may weigh, in mean microbatches after drops. They may all
    /// be kept whole, but as they are dealt in turn, the group keeps at most one more than its share.
    pub(crate) fn with_drops(self, count: f64) -> f64 {
        f64::min(count / self.kept_share, count + 1.0 / self.kept_share)
    }

    /// The inverse of [`Self::with_drops`], rounded down.
    pub(crate) fn count_within(self, weight: f64) -> usize {
        f64::max(weight * self.kept_share, weight - 1.0 / self.kept_share) as usize
    }
}
