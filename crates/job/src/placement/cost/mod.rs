//! Choosing the replica groups, their stages and their use of memory by the estimated step time.
//!
//! Hosts are listed by rack and machine, and cut into runs. Each number of groups is tried, with equal runs and with
//! runs of whole machines, and with each number of stages. Keeping the load promise comes first, then fitting the memory,
//! then speed.
//!
//! The constants describe ordinary virtual machines (`journal/decisions/step/placement.md`,
//! `journal/decisions/step/planning-pipelines.md`).

mod whole_layers;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{Job, JobSpec};

use super::candidates::{Evenness, group_counts, stage_counts};
use super::group_shape::GroupShape;
use super::links::{Links, Traffic, slowdown};
use super::memory::{MemoryModel, PLANNED_SHARE, Share};
use super::saving::finer_gradient_bytes;
use super::schedule::{LOAD_PROMISED, microbatch_counts};
use super::step_time::Passage;
use super::{HostShape, LoadModel, MachineSpeeds, MemoryPlan, Parallelism, Speeds, StepWork};

/// What a thread copies through a socket, to another machine or not.
const SOCKET_BYTES_PER_S: f64 = 1e9;
/// A replica's weights and gradient together, on the wire.
const WIRE_BYTES_PER_PARAMETER: f64 = 1.8;
/// What the weights of a user's own model add to that, since their low bits change in every step.
const UNROUNDED_BYTES_PER_PARAMETER: f64 = 2.5;
/// Unpacking a replica's weights, arranging them, and packing their gradient.
const REPLICA_S_PER_PARAMETER: f64 = 4e-9;
/// What a token costs in each layer beside matrix products: routing, dispatch and normalisation.
const TOKEN_S_PER_LAYER: f64 = 3e-6;
/// The update of a parameter at its owner, with its checksums.
const UPDATE_S_PER_PARAMETER: f64 = 20e-9;
/// What recomputing activations adds to the dense work.
const RECOMPUTE_COST: f64 = 1.3;
/// What it adds that all threads work on one token chunk. It falls with the root of the chunks that they share.
const SHARING_COST: f64 = 0.25;
/// Arranging an expert for one use, and checking it afterwards.
const ARRANGE_S_PER_PARAMETER: f64 = 1e-9;
/// A lent expert's whole weights and its gradient, on the wire.
const LENT_BYTES_PER_PARAMETER: f64 = 3.3;
/// What the loss of a host is taken to cost a job of one group, as a part of its time. It costs one group's work.
const LOSS_COST: f64 = 0.04;
/// A shorter step is not expected to deliver its sums, although it has room to.
const DELIVERING_STEP_S: f64 = 30.0;
/// How long a spot host lasts in a pool that replaces 6% of them each hour.
const SPOT_LIFE_S: f64 = 60_000.0;
/// What one costs on whole layers, where only its own microbatches run again.
pub(super) const WHOLE_LAYERS_LOST_STEPS: f64 = 0.07;
/// A pipeline runs at the pace of its slowest stage, and its cuts follow the hosts' speeds only so closely.
const PIPELINE_COST: f64 = 1.08;

pub(super) fn wire_bytes_per_parameter(spec: &JobSpec) -> f64 {
    let unrounded = if spec.model.code.is_some() { UNROUNDED_BYTES_PER_PARAMETER } else { 0.0 };
    WIRE_BYTES_PER_PARAMETER + finer_gradient_bytes(spec) + unrounded
}

/// A way to run a job, and what speaks against it.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The way itself.
    pub parallelism: Parallelism,
    /// Whether it could break the load promise.
    pub is_uneven: bool,
    /// The most by which a host's memory could fall short.
    pub excess_bytes: u64,
    overload: f64,
}

struct CostModel<'a> {
    hosts: &'a [HostShape],
    memory: MemoryModel<'a>,
    /// The greatest of [`Speeds::limited_token_shares`].
    limited_share: f64,
    /// The weights that get a gradient, outside the routed experts and inside them.
    trained: [f64; 2],
    spot_hosts: usize,
}

/// The hosts in groups, before those have stages.
struct Grouping<'a> {
    groups: Vec<Vec<u32>>,
    /// By group.
    kinds: Vec<GroupKind>,
    /// For each kind of group, the least memory among its hosts with each number of threads.
    memories: BTreeMap<GroupKind, BTreeMap<usize, u64>>,
    links: Links<'a>,
}

/// Groups that agree in this have one estimate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GroupKind {
    spans_machines: bool,
    /// Of all its hosts together.
    threads: usize,
    microbatches: usize,
    size: usize,
}

/// The best candidate with each number of stages and that of whole layers, and the best of those first.
pub(super) fn ranked(job: &Job, hosts: &[HostShape]) -> Vec<Candidate> {
    let threads = Vec::from_iter(hosts.iter().map(|host| host.threads));
    let limited_share = Speeds::new(&threads).limited_token_shares().fold(1.0, f64::max);
    let spot_hosts = hosts.iter().filter(|host| host.is_spot).count();
    let memory = MemoryModel::new(job);
    let trained = memory.model.sums(|chunk| chunk.trained_parameters() as u64).map(|it| it as f64);
    let costs = CostModel { hosts, memory, limited_share, trained, spot_hosts };
    let (MemoryModel { model, layout, .. }, asked) = (&costs.memory, job.spec.parallelism);
    let mut ranks: Vec<u32> = (0..hosts.len() as u32).collect();
    ranks.sort_by_key(|&rank| (hosts[rank as usize].rack, hosts[rank as usize].machine));
    let machines: Vec<&[u32]> =
        ranks.chunk_by(|&a, &b| hosts[a as usize].machine == hosts[b as usize].machine).collect();
    let groupings = group_counts(job, hosts.len(), machines.len()).into_iter().flat_map(|count| {
        let equal: Vec<_> = runs(&ranks, count).map(<[u32]>::to_vec).collect();
        let by_machine = (count <= machines.len() && asked.expert_parallel_size.is_none())
            .then(|| runs(&machines, count).map(<[_]>::concat).collect());
        by_machine.filter(|groups| *groups != equal).into_iter().chain([equal])
    });
    // What the job asks for comes before speed, but not before the load promise or the memory.
    let order = |Candidate { parallelism: it, is_uneven, excess_bytes, overload }: &Candidate| {
        let most_stages = Reverse(asked.pipeline_stages.map(|_| it.pipeline_stages));
        let most_groups = Reverse(asked.expert_parallel_size.map(|_| it.groups.len()));
        let lost_steps = match it.has_whole_layers() {
            true => WHOLE_LAYERS_LOST_STEPS,
            false => lost_steps(it.delivery_bytes).max(super::DELIVERED_LOSS_STEPS),
        };
        let cost = costs.with_losses(it.work, it.groups.len(), lost_steps);
        let is_unasked = asked.whole_layers == Some(true) && (!it.has_whole_layers() || *overload > 0.0);
        (*is_uneven, *excess_bytes, is_unasked, most_stages, overload.to_bits(), most_groups, cost.to_bits())
    };
    let mut best = BTreeMap::<usize, Candidate>::new();
    for grouping in groupings.map(|groups| costs.grouping(groups)) {
        let size = grouping.groups.iter().map(Vec::len).max().expect("a job has hosts");
        for stages in stage_counts(job, model, size, layout.microbatches / grouping.groups.len()) {
            let candidate = costs.of(&grouping, stages);
            if best.get(&stages).is_none_or(|best| order(&candidate) < order(best)) {
                best.insert(stages, candidate);
            }
        }
    }
    let mut ranked = Vec::from_iter(best.into_values().chain(costs.of_whole_layers(&machines)));
    ranked.sort_by_key(order);
    ranked
}

/// What the loss of a spot host costs its group, on any other placement.
fn lost_steps(delivery_bytes: u64) -> f64 {
    if delivery_bytes == 0 { 0.5 } else { 0.0 }
}

/// The dense weights that all of a group's hosts hold together, given those of each stage.
fn dense_replicas(shape: &GroupShape, parameters: &[u64]) -> f64 {
    let held = shape.holdings.iter().flat_map(|holding| {
        holding.stages.iter().map(|&stage| holding.width as f64 * parameters[stage] as f64)
    });
    held.sum()
}

/// What it adds to the dense work that so many `threads` share so many token chunks.
fn sharing_cost(chunks: usize, threads: f64) -> f64 {
    if (chunks as f64) < threads { SHARING_COST / (chunks as f64).sqrt() } else { 0.0 }
}

fn runs<T>(items: &[T], count: usize) -> impl Iterator<Item = &[T]> {
    (0..count).map(move |run| &items[run * items.len() / count..(run + 1) * items.len() / count])
}

impl<'a> CostModel<'a> {
    fn grouping(&self, groups: Vec<Vec<u32>>) -> Grouping<'a> {
        let (MemoryModel { job, layout, .. }, host) = (&self.memory, |rank: &u32| self.hosts[*rank as usize]);
        let threads =
            |ranks: &[u32]| ranks.iter().map(|rank| host(rank).threads.max(1) as usize).sum::<usize>();
        let sizes = Vec::from_iter(groups.iter().map(Vec::len));
        let speeds = Vec::from_iter(groups.iter().map(|ranks| threads(ranks) as f64));
        let counts = microbatch_counts(layout, |_| LoadModel::of(&job.spec), &sizes, &speeds);
        let kind = |(ranks, microbatches): (&Vec<u32>, usize)| GroupKind {
            spans_machines: ranks.iter().any(|rank| host(rank).machine != host(&ranks[0]).machine),
            threads: threads(ranks),
            microbatches,
            size: ranks.len(),
        };
        let kinds = Vec::from_iter(groups.iter().zip(counts).map(kind));
        let mut memories = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (ranks, &kind) in groups.iter().zip(&kinds) {
            let by_threads = memories.entry(kind).or_default();
            for host in ranks.iter().map(host) {
                let least = by_threads.entry(host.threads.max(1) as usize).or_insert(u64::MAX);
                *least = host.memory_bytes.min(*least);
            }
        }
        Grouping { links: Links::new(self.hosts, &groups), groups, kinds, memories }
    }

    fn of(&self, grouping: &Grouping, pipeline_stages: usize) -> Candidate {
        let (MemoryModel { job, model, layout, .. }, groups) = (&self.memory, grouping.groups.len());
        let mut shapes = BTreeMap::new();
        for &GroupKind { size, .. } in grouping.memories.keys() {
            shapes
                .entry(size)
                .or_insert_with(|| GroupShape::new(model, layout, groups, size, pipeline_stages));
        }
        let kinds = || grouping.memories.keys().map(|&kind| (kind, &shapes[&kind.size]));
        let traffic = |(kind, shape)| (kind, [self.tokens(kind, shape), self.weights(shape, groups)]);
        let traffic = BTreeMap::from_iter(kinds().map(traffic));
        let layer_hosts = shapes.values().map(|shape| shape.layer_hosts).fold(0.0, f64::max);
        let sent = Vec::from_iter(grouping.kinds.iter().map(|kind| traffic[kind]));
        let on_links = grouping.links.work(&sent, (pipeline_stages > 1).then_some(layer_hosts));
        let work = |plan: MemoryPlan| {
            let of_group = |(kind, shape): (GroupKind, _)| {
                let mut work = self.compute(kind, shape, plan);
                let bytes: f64 = traffic[&kind].iter().map(|it| it.bytes).sum();
                work.thread_other_s += bytes * kind.size as f64 / SOCKET_BYTES_PER_S / kind.threads as f64;
                work.thread_other_s += on_links.thread_other_s;
                let StepWork { link_token_bytes, link_weight_bytes, .. } = on_links;
                StepWork { link_token_bytes, link_weight_bytes, ..work }
            };
            let slowest =
                kinds().map(of_group).max_by_key(|it| it.seconds(MachineSpeeds::ORDINARY).to_bits());
            slowest.expect("a job has hosts")
        };
        let (plain, plain_bytes, excess_bytes) = self.fit(grouping, &shapes, &work, 0);
        let wanted_bytes = shapes.values().map(|it| self.memory.delivery_bytes(it)).max().unwrap_or(0);
        let cost = |plan, delivery_bytes| self.with_losses(work(plan), groups, lost_steps(delivery_bytes));
        let (memory, memory_bytes, delivery_bytes) = match self.fit(grouping, &shapes, &work, wanted_bytes) {
            (leaner, bytes, 0) if cost(leaner, wanted_bytes) <= cost(plain, 0) => {
                let is_long = work(leaner).seconds(MachineSpeeds::ORDINARY) >= DELIVERING_STEP_S;
                (leaner, bytes + if is_long { wanted_bytes } else { 0 }, wanted_bytes)
            }
            _ => (plain, plain_bytes, 0),
        };

        let [token_bytes, weight_bytes] = [0, 1].map(|of| {
            let bytes: f64 =
                grouping.kinds.iter().zip(&sent).map(|(it, sent)| sent[of].bytes * it.size as f64).sum();
            (bytes / self.hosts.len() as f64) as u64
        });
        let loaded = kinds().map(|(kind, shape)| (shape, kind.microbatches));
        let Evenness { breaks_promise, overload } = Evenness::of(job, self.hosts.len(), groups, loaded);
        // Any group must then be able to take an even share of the microbatches, rounded up.
        let even_share = |size: usize| (layout.microbatches * size) as f64 / self.hosts.len() as f64;
        let room = super::candidates::PLANNED_LOAD_MAX
            / shapes.keys().map(|&size| even_share(size).ceil() / even_share(size)).fold(1.0, f64::max);
        let stage_load_max = if shapes.values().all(|shape| shape.stage_load <= room) { room } else { 1.0 };
        let (groups, work) = (grouping.groups.clone(), work(memory));
        Candidate {
            parallelism: Parallelism {
                groups,
                pipeline_stages,
                stage_load_max,
                memory,
                memory_bytes,
                delivery_bytes,
                token_bytes,
                weight_bytes,
                work,
                whole_layers: None,
            },
            is_uneven: breaks_promise,
            excess_bytes,
            overload,
        }
    }

    /// A step's seconds with what lost hosts add, if each spot host that goes takes so many of its group's steps with it.
    /// Only such hosts can therefore make a plan give up speed for the memory that deliveries need.
    fn with_losses(&self, work: StepWork, groups: usize, lost_steps: f64) -> f64 {
        let seconds = work.seconds(MachineSpeeds::ORDINARY);
        let losses = self.spot_hosts as f64 * seconds / SPOT_LIFE_S;
        seconds * (1.0 + (LOSS_COST + losses * lost_steps) / groups as f64)
    }

    /// The fastest plan that fits every host, or else the leanest. Also returns the most that any host is expected
    /// to use, and the most by which any could fall short.
    fn fit(
        &self,
        Grouping { memories, .. }: &Grouping,
        shapes: &BTreeMap<usize, GroupShape>,
        work: &dyn Fn(MemoryPlan) -> StepWork,
        reserved_bytes: u64,
    ) -> (MemoryPlan, u64, u64) {
        let mut shares = Vec::new();
        for (&GroupKind { size, microbatches, spans_machines, .. }, by_threads) in memories {
            shares.extend(by_threads.iter().map(|(&threads, &bytes)| {
                let (hosts, shape) = (self.hosts.len(), &shapes[&size]);
                let share = Share { hosts, shape, microbatches, threads, spans_machines };
                (share, (bytes as f64 * PLANNED_SHARE) as u64)
            }));
        }
        let widest = shares.iter().map(|&(share, _)| share).max_by_key(|it| it.shape.is_pipeline());
        let widest = widest.expect("a job has hosts");
        let outcome = |plan: MemoryPlan| {
            shares.iter().fold((plan, 0, 0), |(_, fullest, short), &(share, has)| {
                let [expected, most] = self.memory.expected_and_most_bytes(share, plan, self.limited_share);
                (plan, expected.max(fullest), (most + reserved_bytes).saturating_sub(has).max(short))
            })
        };
        let mut plans = self.memory.plans(widest);
        let leanest = outcome(*plans.last().expect("there is always a plan"));
        if leanest.2 > 0 {
            return leanest;
        }
        if widest.shape.is_pipeline() {
            // Of two that are equally fast, the leaner comes first.
            plans.reverse();
            plans.sort_by_cached_key(|&plan| work(plan).seconds(MachineSpeeds::ORDINARY).to_bits());
        }
        plans.into_iter().map(outcome).find(|&(_, _, short)| short == 0).unwrap_or(leanest)
    }

    /// The arithmetic of one group.
    fn compute(&self, kind: GroupKind, shape: &GroupShape, plan: MemoryPlan) -> StepWork {
        let MemoryModel { model, layout, stage_parameters, trained_stage_parameters, row_bytes, .. } =
            &self.memory;
        let (size, threads, count) = (kind.size as f64, kind.threads as f64, kind.microbatches as f64);
        let chunks = (kind.microbatches * layout.token_chunks()).div_ceil(layout.microbatches) as f64;
        let chunk_tokens = (layout.chunk_sequences * layout.seq_len) as f64;
        // In each layer a token chunk has one host, and in the PyTorch engine one thread.
        let chunk_threads = if self.memory.shares_chunks() { threads / size } else { 1.0 };
        let takers = threads / chunk_threads / shape.depth();
        let sharing_cost = sharing_cost(plan.chunks_at_once, chunk_threads);
        let dense_cost = (1.0 + sharing_cost) * if plan.recompute { RECOMPUTE_COST } else { 1.0 };
        let dense_macs = (chunks / takers).ceil() * takers * chunk_tokens * model.dense_macs_per_token as f64;
        let rows = chunks * chunk_tokens * (model.top_k * model.moe_layers()) as f64;
        let macs = dense_macs * dense_cost + rows * model.expert_macs_per_row as f64;

        let experts = model.expert_parameters() as f64;
        let owned = (self.trained[0] + self.trained[1]) * size / self.hosts.len() as f64;
        let lent = count * shape.experts_lent * model.expert.parameters as f64;
        let arranged = if plan.keep_experts_loaded { 0.0 } else { 2.0 * count * experts };
        let trained = self.trained[1] + dense_replicas(shape, trained_stage_parameters);
        let frozen = experts + dense_replicas(shape, stage_parameters) - trained;
        let other_s = (trained + lent) * REPLICA_S_PER_PARAMETER
            + (arranged + 2.0 * frozen) * ARRANGE_S_PER_PARAMETER
            + owned * UPDATE_S_PER_PARAMETER
            + rows / model.top_k as f64 * TOKEN_S_PER_LAYER;

        let lone_chunks = (layout.chunks_in(0) as f64 / shape.layer_hosts).ceil();
        let dense_threads = (lone_chunks * chunk_threads).min(threads / size);
        let hand_off_bytes = shape.hand_offs * lone_chunks * chunk_tokens * self.hand_off_bytes_per_token();
        // A lone microbatch adds up the times of all its pairs, so the slowest of a chain matters less.
        let link_bytes = shape.lone_rows_sent * *row_bytes as f64 * slowdown(shape.layer_hosts - 1.0, false)
            + hand_off_bytes * slowdown(lone_chunks.min(shape.layer_hosts), false);
        // In a pipeline, smaller microbatches share the places of the largest.
        let largest = (chunks as usize).div_ceil(layout.chunks_in(0));
        let microbatches = if shape.is_pipeline() { largest } else { kind.microbatches };
        let passage = Passage {
            thread_flop: 2.0
                * (shape.lone_macs[0] * dense_cost / dense_threads + shape.lone_macs[1] * size / threads),
            link_bytes: if kind.spans_machines { link_bytes } else { 0.0 },
            depth: shape.depth(),
            microbatches,
            in_flight: plan.microbatches_in_flight.min(microbatches),
        };
        let pace = if shape.is_pipeline() { PIPELINE_COST } else { 1.0 };
        StepWork {
            thread_flop: 2.0 * macs * pace / threads,
            thread_other_s: other_s / threads,
            passage,
            ..StepWork::default()
        }
    }

    /// A hidden state on its way up, and its gradient on the way down.
    fn hand_off_bytes_per_token(&self) -> f64 {
        (2 * size_of::<f32>() * self.memory.model.hidden) as f64
    }

    fn tokens(&self, kind: GroupKind, shape: &GroupShape) -> Traffic {
        let MemoryModel { model, layout, row_bytes, .. } = &self.memory;
        let token_bytes =
            shape.rows_sent * *row_bytes as f64 + shape.hand_offs * self.hand_off_bytes_per_token();
        let lent_bytes = shape.experts_lent * model.expert.parameters as f64 * LENT_BYTES_PER_PARAMETER;
        let microbatches = kind.microbatches as f64 / kind.size as f64;
        Traffic {
            bytes: microbatches
                * (token_bytes * layout.tokens() as f64 / layout.microbatches as f64 + lent_bytes),
            messages: microbatches * shape.messages,
        }
    }

    fn weights(&self, shape: &GroupShape, groups: usize) -> Traffic {
        let MemoryModel { job, model, trained_stage_parameters, .. } = &self.memory;
        // The owner of an expert holds one of its replicas only if it is among that layer's hosts.
        let (owners, hosts) = (groups as f64 * shape.depth(), self.hosts.len() as f64);
        let parameters = self.trained[1] * (1.0 - 1.0 / owners)
            + dense_replicas(shape, trained_stage_parameters) * (1.0 - 1.0 / hosts);
        Traffic {
            bytes: parameters / shape.size as f64 * wire_bytes_per_parameter(&job.spec),
            messages: 2.0 * model.moe_layers() as f64 * (owners - 1.0).min(2.0 * owners.sqrt()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two hosts sent about 6 bytes for each dense parameter of such a model, whichever optimizer it had.
    #[test]
    fn the_finer_sums_of_a_users_own_model_count_among_the_bytes_on_the_wire() {
        let spec = JobSpec::parse("steps = 1\ndata.path = 'data'\nmodel.code = 'code'", &[]).unwrap();
        assert!(wire_bytes_per_parameter(&spec) >= 6.0);
    }
}
