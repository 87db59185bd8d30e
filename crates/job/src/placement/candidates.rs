//! The numbers of groups and of stages that are worth trying, and whether they keep the load promise. Pure.

use trimtab_model::ModelDescription;

use super::LoadModel;
use super::group_shape::GroupShape;
use super::schedule::LOAD_MAX;
use crate::Job;

/// The most expert work that a host is planned to have, over the mean. It leaves room for drops that were not foreseen.
pub(super) const PLANNED_LOAD_MAX: f64 = 1.2;
/// The same over many steps, for a job that insists on more hosts than it could use. Each gets so few expert chunks that
/// chance needs more room.
const CROWDED_LOAD_MAX: f64 = 1.1;
/// A smaller model gets a pipeline only if it asks for one. A whole replica of it costs a host little.
const PIPELINE_PARAMETERS_MIN: u64 = 1 << 26;

/// A model with fewer weights in its experts gets whole layers only if it asks. Its visits to a layer are so short that dealing
/// them would count, and an ordinary host can hold all of it.
const WHOLE_LAYERS_PARAMETERS_MIN: u64 = 1 << 30;
/// A microbatch keeps only one host of whole layers busy, so with fewer the line would do little but fill and drain.
const WHOLE_LAYER_MICROBATCHES_PER_HOST_MIN: usize = 3;

const WIDE_STAGE_COUNTS: [usize; 2] = [4, 8];

pub(super) fn groups_max(job: &Job, hosts: usize) -> usize {
    // Without spill, an expert has only one replica.
    let microbatches = job.spec.batch_layouts().map(|layout| layout.microbatches);
    let most = if job.spec.balance.spill { microbatches.fold(hosts, usize::min) } else { 1 };
    job.spec.parallelism.expert_parallel_size.map_or(most, |size| (hosts / size).clamp(1, most))
}

/// All small counts, and those that come close to dividing the hosts, the machines or the microbatches.
pub(super) fn group_counts(job: &Job, hosts: usize, machines: usize) -> Vec<usize> {
    const ALWAYS_TRIED: usize = 32;
    let (most, microbatches) = (groups_max(job, hosts), job.batch_layout().microbatches);
    if job.spec.parallelism.expert_parallel_size.is_some() {
        return (1..=most).collect();
    }
    let quotients =
        (1..=ALWAYS_TRIED).flat_map(|size| [size, hosts / size, machines / size, microbatches / size]);
    ascending(quotients.filter(|count| (1..=most).contains(count)))
}

/// For groups of up to `size` hosts with so many `microbatches` each: one stage, and stages of 1, 2, 4 hosts and so on.
pub(super) fn stage_counts(
    job: &Job,
    model: &ModelDescription,
    size: usize,
    microbatches: usize,
) -> Vec<usize> {
    let halves = |most: usize| (0..=most.ilog2()).map(move |power| most >> power);
    let is_small = || model.expert_parameters() + model.dense_parameters() < PIPELINE_PARAMETERS_MIN;
    let mut counts = match job.spec.parallelism.pipeline_stages.map(|asked| asked.min(size)) {
        _ if job.spec.torch.is_some() => vec![1],
        Some(asked) => ascending(halves(asked).chain(asked.saturating_sub(3).max(1)..asked)),
        None if model.expert_parameters() < PIPELINE_PARAMETERS_MIN && is_small() => vec![1],
        // With fewer microbatches than it is deep, most of a pipeline would always be idle.
        None => {
            // After a loss, a few wide stages should stay nearly as wide as they were.
            let counts = halves(size).chain(WIDE_STAGE_COUNTS.into_iter().filter(|&count| count < size));
            ascending(counts.filter(|&stages| stages.min(model.stages.len()) <= microbatches.max(1)))
        }
    };
    // Only spill levels the hosts within a stage.
    counts.retain(|&stages| job.spec.balance.spill || stages == 1 || stages == size);
    counts
}

/// Whether a job on so many `hosts` may get whole layers.
pub(super) fn tries_whole_layers(job: &Job, model: &ModelDescription, hosts: usize) -> bool {
    let (spec, asked) = (&job.spec, job.spec.parallelism);
    let suits = || {
        let is_free =
            asked.pipeline_stages.is_none() && asked.expert_parallel_size.is_none() && spec.balance.spill;
        let fills_the_line = job.batch_layout().microbatches >= WHOLE_LAYER_MICROBATCHES_PER_HOST_MIN * hosts;
        is_free && fills_the_line && model.expert_parameters() >= WHOLE_LAYERS_PARAMETERS_MIN
    };
    hosts > 1 && spec.torch.is_none() && asked.whole_layers.unwrap_or_else(suits)
}

fn ascending(counts: impl Iterator<Item = usize>) -> Vec<usize> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(counts))
}

/// How level a plan keeps the hosts' expert work.
#[derive(Clone, Copy)]
pub(super) struct Evenness {
    /// Whether it could break the load promise over many steps. That never holds for one group of one stage.
    pub breaks_promise: bool,
    /// How far the busiest host may be above its planned load in a single step.
    pub overload: f64,
}

impl Evenness {
    /// `loaded` has each kind of group among the plan's `groups`, with its microbatches.
    pub fn of<'a>(
        job: &Job,
        hosts: usize,
        groups: usize,
        loaded: impl Iterator<Item = (&'a GroupShape, usize)>,
    ) -> Self {
        let (layout, loads) = (job.batch_layout(), LoadModel::of(&job.spec));
        // Where microbatches differ in size, a group may get one token chunk more than its share.
        let extra = (layout.sequences_in(0) * layout.microbatches) as f64 / layout.sequences as f64 - 1.0;
        let (mut load, mut mean_load) = (0f64, 0f64);
        for (shape, count) in loaded {
            let loads = loads.in_pipelines(shape.holdings.len(), shape.stage_load);
            let weight = if groups > 1 { loads.with_drops(count as f64 + extra) } else { count as f64 };
            let mut each = loads.per_microbatch(&layout, shape.size, hosts);
            // Level experts do not leave one host a whole expert chunk above its share in every layer and microbatch.
            if shape.is_pipeline() && job.spec.balance.steers_unhindered() {
                let by_experts =
                    shape.lasting_load * hosts as f64 / (shape.size * layout.microbatches) as f64;
                each = each.min(by_experts);
            }
            load = load.max(weight * each);
            let share = (count * hosts) as f64 / (shape.size * layout.microbatches) as f64;
            mean_load = mean_load.max(share * shape.lasting_load);
        }
        let mean_load_max = if hosts > super::hosts_max(job) { CROWDED_LOAD_MAX } else { PLANNED_LOAD_MAX };
        Self {
            breaks_promise: load > LOAD_MAX && mean_load > mean_load_max,
            overload: (load - PLANNED_LOAD_MAX).max(0.0),
        }
    }
}
