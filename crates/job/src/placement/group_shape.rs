//! What the hosts of one replica group hold and exchange, if they are equally fast. Pure.
//!
//! The estimates of memory and of time both start from this, so one stage and a pipeline are estimated alike.

use std::ops::Range;

use trimtab_model::ModelDescription;

use super::holders::DENSE_HOLDERS_MIN;
use super::{Part, Pipeline};
use crate::BatchLayout;

/// The standard deviation of an expert's rows in a microbatch, over their mean.
const EXPERT_ROWS_DEVIATION: f64 = 0.15;

/// A group of some size, cut into some stages.
pub(super) struct GroupShape {
    pub size: usize,
    /// What a host of each stage holds.
    pub holdings: Vec<Holding>,
    /// [`Pipeline::busiest_load`].
    pub stage_load: f64,
    /// The same for a single host over many steps. With one stage, hosts take turns at what spill cannot level.
    pub lasting_load: f64,
    /// How many hosts compute the mean layer.
    pub layer_hosts: f64,
    /// The multiply-adds that follow one another when a microbatch has the group to itself, dense and in experts.
    pub lone_macs: [f64; 2],
    /// The rows that change their host for one token, in all layers and both directions.
    pub rows_sent: f64,
    /// Those of a lone microbatch that follow one another on a link.
    pub lone_rows_sent: f64,
    /// How often a token's hidden state changes its host on the way up.
    pub hand_offs: f64,
    /// For one microbatch, in all layers.
    pub messages: f64,
    pub experts_lent: f64,
}

/// What one host holds.
#[derive(Clone, Default)]
pub(super) struct Holding {
    /// The hosts of its stage.
    pub width: usize,
    pub experts: u64,
    /// The dense stages of which it has a replica.
    pub stages: Vec<usize>,
    /// Runs of layers, with its share of their token chunks.
    pub tokens: Vec<(Range<usize>, f64)>,
    /// The rows and the assignments that it gets for one of the group's tokens, in all layers.
    pub rows: f64,
    pub assignments: f64,
    /// The experts that it borrows for one microbatch.
    pub experts_borrowed: f64,
}

impl GroupShape {
    /// One of a job's `groups`.
    pub fn new(
        model: &ModelDescription,
        layout: &BatchLayout,
        groups: usize,
        size: usize,
        stages: usize,
    ) -> Self {
        let (stages, top_k) = (stages.min(size), model.top_k as f64);
        let pipeline = Pipeline::new(model, &vec![1.0; size], stages);
        let stage_of = |position: usize| ((position + 1) * stages - 1) / size;
        let (chunks, tokens) = (layout.chunks_in(0), (layout.sequences_in(0) * layout.seq_len) as f64);
        let mut shape = Self {
            size,
            holdings: vec![Holding::default(); stages],
            stage_load: if stages > 1 { pipeline.busiest_load() } else { 1.0 },
            lasting_load: 1.0,
            layer_hosts: 0.0,
            lone_macs: [0.0; 2],
            rows_sent: 0.0,
            lone_rows_sent: 0.0,
            hand_offs: 0.0,
            messages: 0.0,
            experts_lent: 0.0,
        };
        for (layer, dense) in model.stages.iter().enumerate() {
            let (hosts, is_head) = (pipeline.positions(layer), layer == model.moe_layers());
            let (mut rows_sent, mut largest_share, mut evenness) = (0.0, 0f64, 0.0);
            for part in pipeline.parts(layer) {
                let (holding, width) =
                    (&mut shape.holdings[stage_of(part.positions.start)], part.positions.len());
                let of_tokens = part.tokens / width as f64;
                let of_experts = part.experts as f64 / (model.experts * width) as f64;
                // A token goes once to each host that has any of its experts, and comes back once for each expert.
                let (visits, borrowed) = (
                    1.0 - (1.0 - of_experts).powi(model.top_k as i32),
                    experts_borrowed(model, layout, part),
                );
                rows_sent += 2.0 * width as f64 * (1.0 - of_tokens) * (visits + top_k * of_experts);
                largest_share = largest_share.max(of_experts);
                evenness += part.tokens * of_tokens;
                shape.experts_lent += width as f64 * borrowed;
                holding.width = width;
                holding.experts += part.experts.div_ceil(width) as u64;
                holding.rows += visits;
                holding.assignments += top_k * of_experts;
                holding.experts_borrowed += borrowed;
                match holding.tokens.last_mut() {
                    Some((layers, share)) if *share == of_tokens => layers.end += 1,
                    _ => holding.tokens.push((layer..layer + 1, of_tokens)),
                }
            }
            // A host with a small share of a layer seldom has one of a microbatch's chunks.
            let holders = ((1.0 / evenness).round() as usize).clamp(1, chunks);
            let lone_tokens = tokens * chunks.div_ceil(holders) as f64 / chunks as f64;
            shape.lone_macs[0] += lone_tokens * dense.macs_per_token as f64;
            shape.lone_macs[1] += largest_share * tokens * top_k * model.expert_macs_per_row as f64;
            shape.rows_sent += rows_sent;
            shape.lone_rows_sent += rows_sent * lone_tokens;
            if !is_head {
                shape.layer_hosts += hosts.len() as f64 / model.moe_layers() as f64;
                shape.messages += (4 * (hosts.len() - 1) * holders) as f64;
            }
            if layer > 0 && pipeline.is_cut_before(layer) {
                shape.hand_offs += 1.0 - chance_of_staying(pipeline.parts(layer - 1), pipeline.parts(layer));
            }

            let length = size.min(hosts.len() + DENSE_HOLDERS_MIN.saturating_sub(groups * hosts.len()));
            let start = hosts.start.min(size - length);
            for holding in &mut shape.holdings[stage_of(start)..=stage_of(start + length - 1)] {
                holding.stages.push(layer);
                if is_head && !holding.stages.contains(&model.head_stage) {
                    holding.stages.push(model.head_stage);
                }
            }
        }
        if shape.is_pipeline() {
            let most = shape.holdings.iter().map(|holding| holding.experts).max().unwrap_or(0);
            shape.lasting_load = (most * size as u64) as f64 / (model.moe_layers() * model.experts) as f64;
        }
        shape
    }

    pub fn is_pipeline(&self) -> bool {
        self.holdings.len() > 1
    }

    /// How many sets of hosts a microbatch passes through, one after another.
    pub fn depth(&self) -> f64 {
        if self.is_pipeline() { (self.size as f64 / self.layer_hosts).max(1.0) } else { 1.0 }
    }
}

/// The chance that a token chunk has the same host on both sides of a cut.
fn chance_of_staying(below: &[Part], above: &[Part]) -> f64 {
    let (last, first) = (&below[below.len() - 1], &above[0]);
    if last.positions == first.positions {
        last.tokens * first.tokens / last.positions.len() as f64
    } else {
        0.0
    }
}

/// The chance that spill brings an expert to a host of `part` in one microbatch. That happens when a host is more than an
/// expert chunk above its share, by chance or because the hosts cannot hold equally many.
fn experts_borrowed(model: &ModelDescription, layout: &BatchLayout, part: &Part) -> f64 {
    let held = part.experts as f64 / part.positions.len() as f64;
    let rows = (layout.sequences_in(0) * layout.seq_len * model.top_k) as f64 / model.experts as f64;
    let deviation = EXPERT_ROWS_DEVIATION * rows * (held.ceil() * (1.0 - held / model.experts as f64)).sqrt();
    let room = layout.expert_chunk_rows as f64 - (held.ceil() - held) * rows;
    // A straight line through the tail of the normal distribution.
    (0.5 - 0.2 * room / deviation.max(1.0)).clamp(0.0, 1.0)
}
