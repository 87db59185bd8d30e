//! How far a microbatch may go forward in the memory that an earlier one frees on its way back. Pure.
//!
//! Invariant: together the two keep no more activations than one does at the head. The earlier one's working memory fits
//! into the same room, or else into the host's [spare memory](Placement::spare_bytes).

use trimtab_model::ModelDescription;
use trimtab_numerics::wire::RowFormat;

use super::Placement;
use super::memory::{WORKING_ROWS_PER_ASSIGNMENT, saved_bytes_per_token};
use crate::Job;

/// How two microbatches share one place among those in flight. By default they do not.
#[derive(Debug, Default, PartialEq)]
pub struct Overlap {
    /// By dense stage, the layers that the earlier microbatch may still have to pass when the later one enters that stage.
    /// Beyond the list's end it must have ended.
    pub layers_left: Vec<usize>,
    /// What that takes of the spare memory.
    pub spare_bytes: u64,
}

impl Overlap {
    /// For a host of `group` that has so many `tokens` in flight, and so many `spare_bytes`.
    pub fn new(
        job: &Job,
        model: &ModelDescription,
        placement: &Placement,
        group: usize,
        [tokens, spare_bytes]: [u64; 2],
    ) -> Self {
        // On one machine there are few waits to fill, and PyTorch needs a worker's thread for each token chunk.
        if !placement.is_one_stage_across_machines(group) || job.spec.torch.is_some() {
            return Self::default();
        }
        let (layers, recompute) = (model.moe_layers(), placement.parallelism.memory.recompute);
        let row_bytes = RowFormat::new(job.spec.exchange.precision, model.hidden).bytes() as u64;
        // A layer's experts keep at least one row of each token.
        let kept =
            |layers: usize| saved_bytes_per_token(model, &(0..layers), recompute) + layers as u64 * row_bytes;
        // The gradient of the hidden states, and the rows that are under way.
        let working = (size_of::<f32>() * model.hidden) as u64
            + WORKING_ROWS_PER_ASSIGNMENT * model.top_k as u64 * row_bytes;
        let (room, spare_bytes) = match tokens * working {
            bytes if bytes <= spare_bytes => (kept(layers), bytes),
            _ => (kept(layers).saturating_sub(working), 0),
        };
        let left = |stage: usize| (1..layers).rfind(|&left| kept(stage + 1) + kept(left) <= room);
        Self { layers_left: (0..layers).map_while(left).collect(), spare_bytes }
    }
}
