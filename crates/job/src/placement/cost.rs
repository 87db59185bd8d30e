//! Choosing the expert-parallel groups by their estimated step time.
//!
//! Hosts are listed by rack and machine, and cut into runs. Every number of groups is tried, with equal runs and with
//! runs of whole machines. Keeping the load promise comes first, then fitting the memory, then speed.
//!
//! The constants describe ordinary virtual machines (`journal/placement.md`).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{BatchLayout, Job, JobSpec};
use trimtab_model::ModelDescription;

use super::memory::MemoryModel;
use super::saving::finer_gradient_bytes;
use super::schedule::{LOAD_MAX, microbatch_counts};
use super::{HostShape, LoadModel, MachineSpeeds, Parallelism, StepWork};
use trimtab_numerics::wire::RowFormat;

/// The most expert work that a host is planned to have, over the mean. It leaves room for drops that were not foreseen.
pub(super) const PLANNED_LOAD_MAX: f64 = 1.2;
/// The same over many steps, for a job that insists on more hosts than it could use. Each gets so few expert chunks that
/// chance needs more room.
const CROWDED_LOAD_MAX: f64 = 1.1;

/// The slowest pair of machines, which an exchange waits for, gets only this part of a link.
const PAIR_LINK_SHARE: f64 = 0.15;
/// A rack's uplink carries this part of what its machines' links could.
const RACK_UPLINK_SHARE: f64 = 0.25;
/// What a thread copies through a socket, to another machine or not.
const SOCKET_BYTES_PER_S: f64 = 1e9;
/// The processor time that a machine's network stack takes, for each byte sent and one received.
const NETWORK_S_PER_BYTE: f64 = 7e-9;
/// A message to another machine costs as much as this many bytes.
const MESSAGE_BYTES: f64 = 50e3;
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

pub(super) fn wire_bytes_per_parameter(spec: &JobSpec) -> f64 {
    let unrounded = if spec.model.code.is_some() { UNROUNDED_BYTES_PER_PARAMETER } else { 0.0 };
    WIRE_BYTES_PER_PARAMETER + finer_gradient_bytes(spec) + unrounded
}

struct Candidate {
    parallelism: Parallelism,
    /// Whether its groups' shares could break the load promise over many steps. That never holds for a single group.
    is_uneven: bool,
    /// How far the busiest host is above the load promise, and the fullest above its memory.
    overload: f64,
    excess_bytes: u64,
    step_s: f64,
}

struct CostModel<'a> {
    job: &'a Job,
    hosts: &'a [HostShape],
    model: ModelDescription,
    layout: BatchLayout,
    memory: MemoryModel,
}

pub(super) fn cheapest(job: &Job, hosts: &[HostShape]) -> Parallelism {
    let (model, layout) = (job.description(), job.batch_layout());
    let costs = CostModel { job, hosts, memory: MemoryModel::new(job, &model), model, layout };
    let mut ranks: Vec<u32> = (0..hosts.len() as u32).collect();
    ranks.sort_by_key(|&rank| (hosts[rank as usize].rack, hosts[rank as usize].machine));
    let machines: Vec<&[u32]> =
        ranks.chunk_by(|&a, &b| hosts[a as usize].machine == hosts[b as usize].machine).collect();

    let most = hosts.len().min(layout.microbatches);
    let counts = match job.spec.parallelism.expert_parallel_size {
        // Without spill, all of an expert's work stays with its owner.
        _ if !job.spec.balance.spill => vec![1],
        Some(size) => (1..=(hosts.len() / size).clamp(1, most)).collect(),
        None => counts_worth_trying(most, hosts.len(), machines.len(), layout.microbatches),
    };
    let cuts = counts.into_iter().flat_map(|count| {
        let equal = runs(&ranks, count).map(<[u32]>::to_vec).collect();
        let by_machine = (count <= machines.len() && job.spec.parallelism.expert_parallel_size.is_none())
            .then(|| runs(&machines, count).map(<[_]>::concat).collect());
        by_machine.into_iter().chain([equal])
    });
    // A size that the job asks for comes before speed, but not before the load promise or the memory.
    let is_asked = job.spec.parallelism.expert_parallel_size.is_some();
    let order = |it: &Candidate| {
        let most_groups = Reverse(if is_asked { it.parallelism.groups.len() } else { 0 });
        (it.is_uneven, it.overload.to_bits(), it.excess_bytes, most_groups, it.step_s.to_bits())
    };
    cuts.map(|groups| costs.of(groups)).min_by_key(order).expect("one group is always tried").parallelism
}

/// All small counts, and those that come close to dividing the hosts, the machines or the microbatches.
fn counts_worth_trying(most: usize, hosts: usize, machines: usize, microbatches: usize) -> Vec<usize> {
    const ALWAYS_TRIED: usize = 32;
    let quotients =
        (1..=ALWAYS_TRIED).flat_map(|size| [size, hosts / size, machines / size, microbatches / size]);
    let mut counts: Vec<usize> = quotients.filter(|count| (1..=most).contains(count)).collect();
    counts.sort_unstable();
    counts.dedup();
    counts
}

fn runs<T>(items: &[T], count: usize) -> impl Iterator<Item = &[T]> {
    (0..count).map(move |run| &items[run * items.len() / count..(run + 1) * items.len() / count])
}

/// What one host sends in a step.
#[derive(Clone, Copy, Default)]
struct Traffic {
    bytes: f64,
    messages: f64,
}

/// What leaves one machine or one rack in a step.
#[derive(Clone, Copy, Default)]
struct Outflow {
    token_bytes: f64,
    weight_bytes: f64,
}

impl Outflow {
    fn add(&mut self, token_bytes: f64, weight_bytes: f64) {
        self.token_bytes += token_bytes;
        self.weight_bytes += weight_bytes;
    }

    fn total(&self) -> f64 {
        self.token_bytes + self.weight_bytes
    }
}

/// How many times longer bytes take if they go to only so many other machines.
fn slowdown(peers: usize) -> f64 {
    1.0 / (PAIR_LINK_SHARE * peers.max(1) as f64).min(1.0)
}

impl CostModel<'_> {
    fn of(&self, groups: Vec<Vec<u32>>) -> Candidate {
        let Self { hosts, layout, .. } = self;
        let sizes: Vec<usize> = groups.iter().map(Vec::len).collect();
        let threads =
            |ranks: &Vec<u32>| ranks.iter().map(|&rank| f64::from(hosts[rank as usize].threads.max(1))).sum();
        let threads: Vec<f64> = groups.iter().map(threads).collect();
        let loads = LoadModel::of(&self.job.spec);
        let counts = microbatch_counts(layout, loads, &sizes, &threads);
        let (mut memory, memory_bytes, excess_bytes) = self.memory.plan(hosts, &groups, &counts);
        let asked = self.job.spec.parallelism;
        let pipeline_stages =
            asked.pipeline_stages.unwrap_or(1).min(sizes.iter().copied().max().unwrap_or(1));
        if pipeline_stages > 1 && asked.microbatches_in_flight.is_none() {
            memory.microbatches_in_flight = memory.microbatches_in_flight.max(2 * pipeline_stages);
        }

        let (mut load, mut work, mut token_bytes, mut weight_bytes) = (0f64, StepWork::default(), 0.0, 0.0);
        let [mut by_machine, mut by_rack] = [(); 2].map(|()| BTreeMap::<u32, Outflow>::new());
        let (mut machine_threads, mut token_slowdown) = (BTreeMap::<u32, f64>::new(), 1f64);
        let mut mean_load = 0f64;
        let (machines, racks) = (self.census(0..hosts.len() as u32), self.machines_by_rack());
        for ((ranks, &count), threads) in groups.iter().zip(&counts).zip(threads) {
            // Where microbatches differ in size, a group may get one token chunk more than its share.
            let extra = (layout.sequences_in(0) * layout.microbatches) as f64 / layout.sequences as f64 - 1.0;
            let weight = if groups.len() > 1 { loads.with_drops(count as f64 + extra) } else { count as f64 };
            load = load.max(weight * loads.per_microbatch(layout, ranks.len(), hosts.len()));
            mean_load =
                mean_load.max((count * hosts.len()) as f64 / (ranks.len() * layout.microbatches) as f64);
            let (tokens, weights) =
                (self.tokens(ranks.len(), count), self.weights(ranks.len(), groups.len()));
            let (group_machines, group_racks) = self.census(ranks.iter().copied());
            for host in ranks.iter().map(|&rank| hosts[rank as usize]) {
                let crossing = |traffic: Traffic, near: usize, all: usize| {
                    (traffic.bytes + traffic.messages * MESSAGE_BYTES) * (all - near) as f64
                        / (all - 1).max(1) as f64
                };
                // Replicas on one machine add up their gradients, and share their weights, before they use its link.
                let replicas_here =
                    (machines.0[&host.machine] as f64 / group_machines[&host.machine] as f64).max(1.0);
                let weights_away = crossing(weights, machines.0[&host.machine], hosts.len()) / replicas_here;
                let tokens_away = crossing(tokens, group_machines[&host.machine], ranks.len());
                by_machine.entry(host.machine).or_default().add(tokens_away, weights_away);
                by_rack.entry(host.rack).or_default().add(
                    crossing(tokens, group_racks[&host.rack], ranks.len()),
                    crossing(weights, machines.1[&host.rack], hosts.len()) / replicas_here,
                );
                *machine_threads.entry(host.machine).or_default() += f64::from(host.threads.max(1));
            }
            if group_machines.len() > 1 {
                token_slowdown = token_slowdown.max(slowdown(group_machines.len() - 1));
            }
            let mut of_group = self.compute(ranks.len(), count, threads, memory.recompute);
            of_group.thread_other_s +=
                (tokens.bytes + weights.bytes) * ranks.len() as f64 / SOCKET_BYTES_PER_S / threads;
            if of_group.seconds(MachineSpeeds::ORDINARY) > work.seconds(MachineSpeeds::ORDINARY) {
                work = of_group;
            }
            token_bytes += tokens.bytes * ranks.len() as f64 / hosts.len() as f64;
            weight_bytes += weights.bytes * ranks.len() as f64 / hosts.len() as f64;
        }
        let network_s = by_machine
            .iter()
            .map(|(machine, out)| out.total() * NETWORK_S_PER_BYTE / machine_threads[machine]);
        work.thread_other_s += network_s.fold(0.0, f64::max);
        let weight_slowdown =
            slowdown(if groups.len() > 1 { groups.len() } else { hosts.len() }.min(machines.0.len()) - 1);
        let links = by_machine.into_values().map(|out| (out, [token_slowdown, weight_slowdown]));
        let uplinks = by_rack
            .into_iter()
            .map(|(rack, out)| (out, [1.0 / (racks[&rack] as f64 * RACK_UPLINK_SHARE).max(1.0); 2]));
        for (out, [of_tokens, of_weights]) in links.chain(uplinks) {
            work.link_token_bytes = work.link_token_bytes.max(out.token_bytes * of_tokens);
            work.link_weight_bytes = work.link_weight_bytes.max(out.weight_bytes * of_weights);
        }
        let [token_bytes, weight_bytes] = [token_bytes, weight_bytes].map(|bytes| bytes as u64);
        let is_crowded = hosts.len() > super::hosts_max(self.job);
        let mean_load_max = if is_crowded { CROWDED_LOAD_MAX } else { PLANNED_LOAD_MAX };
        Candidate {
            parallelism: Parallelism {
                groups,
                pipeline_stages,
                memory,
                memory_bytes,
                token_bytes,
                weight_bytes,
                work,
            },
            is_uneven: load > LOAD_MAX && mean_load > mean_load_max,
            overload: (load - PLANNED_LOAD_MAX).max(0.0),
            excess_bytes,
            step_s: work.seconds(MachineSpeeds::ORDINARY),
        }
    }

    /// The arithmetic of a group of `size` hosts with `threads` in all, for `count` microbatches.
    fn compute(&self, size: usize, count: usize, threads: f64, recompute: bool) -> StepWork {
        let Self { model, layout, .. } = self;
        let chunks = (count * layout.token_chunks()).div_ceil(layout.microbatches) as f64;
        let chunk_tokens = (layout.chunk_sequences * layout.seq_len) as f64;
        // One thread computes a whole token chunk.
        let dense_macs = (chunks / threads).ceil() * chunk_tokens * model.dense_macs_per_token as f64;
        let rows = chunks * chunk_tokens * (model.top_k * model.moe_layers()) as f64;
        let macs = dense_macs * if recompute { RECOMPUTE_COST } else { 1.0 }
            + rows * model.expert_macs_per_row as f64 / threads;
        let replicas = model.expert_parameters() as f64 + (size as u64 * model.dense_parameters()) as f64;
        let owned = (model.expert_parameters() + model.dense_parameters()) as f64 * size as f64
            / self.hosts.len() as f64;
        let other_s = replicas * REPLICA_S_PER_PARAMETER
            + owned * UPDATE_S_PER_PARAMETER
            + rows / model.top_k as f64 * TOKEN_S_PER_LAYER;
        StepWork { thread_flop: 2.0 * macs, thread_other_s: other_s / threads, ..StepWork::default() }
    }

    /// A token goes once to each host that has any of its experts, and comes back once for each expert.
    fn tokens(&self, size: usize, count: usize) -> Traffic {
        let Self { model, layout, .. } = self;
        let (size, others, top_k) = (size as f64, size as f64 - 1.0, model.top_k as f64);
        let hosts_visited = others * (1.0 - (others / size).powi(model.top_k as i32));
        let rows_per_token = 2.0 * (hosts_visited + top_k * others / size);
        let tokens = (count * layout.tokens()) as f64 / layout.microbatches as f64 / size;
        let token_holders = size.min(layout.chunks_in(0) as f64);
        let visits = (count * model.moe_layers()) as f64;
        Traffic {
            bytes: tokens
                * model.moe_layers() as f64
                * rows_per_token
                * RowFormat::new(self.job.spec.exchange.precision, model.hidden).bytes() as f64,
            messages: visits * 4.0 * others * token_holders / size,
        }
    }

    fn weights(&self, size: usize, groups: usize) -> Traffic {
        let share_away = |replicas: usize| 1.0 - 1.0 / replicas as f64;
        let parameters = self.model.expert_parameters() as f64 / size as f64 * share_away(groups)
            + self.model.dense_parameters() as f64 * share_away(self.hosts.len());
        let peers = (groups as f64 - 1.0).min(2.0 * (groups as f64).sqrt());
        Traffic {
            bytes: parameters * wire_bytes_per_parameter(&self.job.spec),
            messages: 2.0 * self.model.moe_layers() as f64 * peers,
        }
    }

    /// How many of `ranks` are on each machine, and in each rack.
    fn census(&self, ranks: impl Iterator<Item = u32>) -> (BTreeMap<u32, usize>, BTreeMap<u32, usize>) {
        let (mut machines, mut racks) = (BTreeMap::new(), BTreeMap::new());
        for host in ranks.map(|rank| self.hosts[rank as usize]) {
            *machines.entry(host.machine).or_default() += 1;
            *racks.entry(host.rack).or_default() += 1;
        }
        (machines, racks)
    }

    fn machines_by_rack(&self) -> BTreeMap<u32, usize> {
        let rack_of: BTreeMap<u32, u32> = self.hosts.iter().map(|host| (host.machine, host.rack)).collect();
        let mut machines = BTreeMap::new();
        rack_of.into_values().for_each(|rack| *machines.entry(rack).or_default() += 1);
        machines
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
