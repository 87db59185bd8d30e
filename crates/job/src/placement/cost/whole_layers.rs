//! The estimated step time of whole layers, and the microbatches in flight that make it least.
//!
//! The constants are from `journal/decisions/step/whole-layers.md`.

use super::*;
use crate::placement::candidates::tries_whole_layers;
use crate::placement::pipeline::costs_of;
use crate::placement::whole_layers::{LayerBytes, Line, Setting};
use crate::placement::{KeptShares, LOAD_MAX};

/// The microbatches in flight that are tried, for each host. A line is a closed network of queues, which wants over two.
const IN_FLIGHT_PER_HOST: [f64; 10] = [4.0, 3.5, 3.0, 2.6, 2.3, 2.0, 1.7, 1.4, 1.0, 0.5];
/// Only a small line may have more than this for each host. In a large one, the further microbatches queue at slow hosts and
/// lengthen the drain, which the estimate leaves out. See `journal/decisions/step/filling-the-line.md`.
const LARGE_IN_FLIGHT_PER_HOST_MAX: f64 = 2.3;
const SMALL_IN_FLIGHT_MAX: usize = 64;
/// A line that is exactly at its limit must not seem to need another visit.
const ROUNDING_VISITS: f64 = 1e-3;
/// A second token chunk fills the serial moments of the oldest.
const CHUNKS_AT_ONCE: usize = 2;
/// What an ordinary pair of machines gets of a link. A microbatch adds up the times of many pairs.
const USUAL_PAIR_LINK_SHARE: f64 = 0.27;
/// The part of the experts' time that kept gate and up values save.
const KEEPING_GAIN: f64 = 0.17;
/// The part of the arithmetic that is for the weights' gradients, for which no other host waits if it is postponed.
const POSTPONED_SHARE: f64 = 0.2;
/// Like [`PIPELINE_COST`], where each microbatch goes to whichever replica is free.
const DEALT_PIPELINE_COST: f64 = 1.03;
/// The most expert work that a replica is given, over the mean.
const DEALT_LOAD_MAX: f64 = 1.28;

/// In a model with fewer layers, each has so large a part of the hosts that no pass would outlive their loss in any order.
const SCATTERED_FROM_LAYERS: usize = 4;

/// The ranks of these `machines` in the order of the line. Machines with neighbouring names, or of one rack, are often taken away
/// together, and a pass ends if they are all the replicas of a layer. Multiples of the golden ratio put any run of them far apart.
fn line_order(machines: &[&[u32]], layers: usize) -> Vec<u32> {
    const GOLDEN_FRACTION: u32 = 0x9e37_79b9;
    let mut machines = machines.to_vec();
    if layers >= SCATTERED_FROM_LAYERS {
        machines.sort_by_key(|ranks| ranks[0].wrapping_mul(GOLDEN_FRACTION));
    }
    machines.concat()
}

impl CostModel<'_> {
    /// For the ranks of each of the `machines`. Nothing if the job may not have whole layers, or they do not fit.
    pub(super) fn of_whole_layers(&self, machines: &[&[u32]]) -> Option<Candidate> {
        let MemoryModel { job, model, layout, .. } = &self.memory;
        let ranks = &line_order(machines, model.moe_layers());
        if !tries_whole_layers(job, model, ranks.len()) {
            return None;
        }
        let hosts = Vec::from_iter(ranks.iter().map(|&rank| self.hosts[rank as usize]));
        let speeds = Speeds::new(&Vec::from_iter(self.hosts.iter().map(|host| host.threads))).of_each(ranks);
        let threads = hosts.iter().map(|host| host.threads.max(1) as usize).max()?;
        let asked = job.spec.parallelism;
        let plan = |microbatches_in_flight| MemoryPlan {
            microbatches_in_flight,
            recompute: asked.recompute == Some(true),
            keep_experts_loaded: true,
            chunks_at_once: CHUNKS_AT_ONCE,
        };
        let whole_layers = self.memory.whole_layers(hosts.len(), threads, plan(1));
        let most = SMALL_IN_FLIGHT_MAX.max((LARGE_IN_FLIGHT_PER_HOST_MAX * hosts.len() as f64) as usize);
        let count =
            |each: f64| ((each * hosts.len() as f64) as usize).clamp(1, layout.microbatches.min(most));
        let mut counts =
            Vec::from(IN_FLIGHT_PER_HOST.map(|it| asked.microbatches_in_flight.unwrap_or(count(it))));
        counts.dedup();
        let (groups, kept) = (vec![ranks.to_vec()], KeptShares::new(model.moe_layers()));
        let links = Links::new(self.hosts, &groups);
        // Dealing counts the rows really computed, so it needs little more margin than whole microbatches do.
        let mean_visits = (layout.microbatches * model.moe_layers()) as f64 / hosts.len() as f64;
        let load_max = ((LOAD_PROMISED * mean_visits).floor() / mean_visits).clamp(LOAD_MAX, DEALT_LOAD_MAX);
        let with = |in_flight| {
            let setting = Setting { model, plan: &whole_layers, in_flight, hosts: &hosts };
            let line = setting.line(&speeds, &kept, load_max)?;
            let (work, sent) = self.work_of_line(setting, &line, &links);
            let planned = |position| {
                let budget = setting.budget(&line, position);
                let most_bytes = setting.most_bytes(&budget.rooms, |it| it.microbatch + it.stored + it.kept);
                setting.planned_bytes(position) - budget.activation_bytes.saturating_sub(most_bytes)
            };
            let memory_bytes = (0..hosts.len()).map(planned).max()?;
            Some((
                in_flight,
                work,
                sent,
                memory_bytes,
                (line.pipeline.load_with(&kept) * mean_visits - ROUNDING_VISITS).ceil() / mean_visits,
            ))
        };
        // Of two that are equally fast, the leaner is taken.
        let (in_flight, work, sent, memory_bytes, load) = (counts.into_iter().rev().filter_map(with))
            .min_by_key(|(_, work, ..)| work.seconds(MachineSpeeds::ORDINARY).to_bits())?;
        let [token_bytes, weight_bytes] = sent.map(|it| it.bytes as u64);
        let parallelism = Parallelism {
            groups,
            pipeline_stages: hosts.len(),
            stage_load_max: load_max,
            memory: plan(in_flight),
            memory_bytes,
            delivery_bytes: 0,
            token_bytes,
            weight_bytes,
            work,
            whole_layers: Some(whole_layers),
        };
        Some(Candidate {
            parallelism,
            is_uneven: false,
            excess_bytes: 0,
            // Other plans give the worst that may happen. Here whole visits put some host above the promise in every step.
            overload: if load > LOAD_PROMISED { f64::INFINITY } else { 0.0 },
        })
    }

    /// Also returns the tokens and the weights that the mean host sends.
    fn work_of_line(&self, setting: Setting, line: &Line, links: &Links) -> (StepWork, [Traffic; 2]) {
        let MemoryModel { job, model, layout, stage_parameters, trained_stage_parameters, .. } = &self.memory;
        let (hosts, head) = (setting.hosts.len() as f64, model.moe_layers());
        let (tokens, microbatches) = (layout.tokens() as f64, layout.microbatches as f64);
        let replicas = |layer: usize| line.pipeline.parts(layer).len() as f64;
        // A layer's weights, and those of them that are trained.
        let weights = |layer: usize| {
            let stage = if layer == head { model.head_stage } else { layer };
            let experts = |amount| {
                if layer < head { model.experts as u64 * model.sum_in_expert(layer, amount) } else { 0 }
            };
            [
                stage_parameters[stage] + experts(|chunk| chunk.parameters as u64),
                trained_stage_parameters[stage] + experts(|chunk| chunk.trained_parameters() as u64),
            ]
            .map(|it| it as f64)
        };
        let mean_threads =
            setting.hosts.iter().map(|host| f64::from(host.threads.max(1))).sum::<f64>() / hosts;
        let (threads, sharing_cost) = (mean_threads * hosts, sharing_cost(CHUNKS_AT_ONCE, mean_threads));
        let (mut flop, mut other_s, mut plain_macs, mut slowest) = (0.0, 0.0, 0.0, 0f64);
        let mut postponing = 0.0;
        for (position, host) in setting.hosts.iter().enumerate() {
            let (budget, mut own_macs) = (setting.budget(line, position), 0.0);
            let [least, stored, kept] =
                [|it: &LayerBytes| it.microbatch, |it: &LayerBytes| it.stored, |it: &LayerBytes| it.kept]
                    .map(|bytes| setting.usual_bytes(line, position, bytes));
            let stored_bytes = stored.min(budget.stored_bytes as f64);
            let recomputed = match job.spec.parallelism.recompute {
                Some(true) => 1.0,
                _ => (stored - stored_bytes) / stored.max(1.0),
            };
            let kept = kept.min(budget.activation_bytes as f64 - least - stored_bytes) / kept.max(1.0);
            let dense_cost = (1.0 + sharing_cost) * (1.0 + (RECOMPUTE_COST - 1.0) * recomputed);
            for (layer, share) in line.pipeline.shares_at(position) {
                let ([dense, experts], [all, trained]) = (costs_of(model, layer), weights(layer));
                let uses = if budget.unloaded_layers.contains(&layer) { share * microbatches } else { 0.0 };
                own_macs += share * (dense + experts);
                flop += 2.0 * share * tokens * (dense * dense_cost + experts * (1.0 - KEEPING_GAIN * kept));
                other_s += trained * REPLICA_S_PER_PARAMETER
                    + 2.0 * (all - trained + uses * all) * ARRANGE_S_PER_PARAMETER
                    + share * tokens * TOKEN_S_PER_LAYER;
            }
            postponing += budget.postponed_bytes as f64 / setting.plan.postponed_bytes.max(1) as f64;
            plain_macs += own_macs;
            slowest = slowest.max(own_macs / f64::from(host.threads.max(1)));
        }
        // The cuts will follow what each host's memory saves it, but cannot make up for what memory or load forbids.
        let pace = (slowest * threads / plain_macs).max(DEALT_PIPELINE_COST);

        let is_cut = |&layer: &usize| line.pipeline.is_cut_before(layer);
        let hand_offs = (1..=head).filter(is_cut).count() as f64;
        let hand_off_bytes = hand_offs * tokens * self.hand_off_bytes_per_token();
        let traded = (0..=head).map(|layer| replicas(layer) * weights(layer)[1]).sum::<f64>();
        let sent = [
            Traffic { bytes: hand_off_bytes / hosts, messages: 2.0 * hand_offs * microbatches / hosts },
            Traffic { bytes: traded / hosts * wire_bytes_per_parameter(&job.spec), messages: 2.0 * hosts },
        ];
        // Dealing avoids slow pairs, so a host has the whole of its link.
        let on_links = links.work(&[sent], None);
        other_s += (self.trained[0] + self.trained[1]) * UPDATE_S_PER_PARAMETER
            + (sent[0].bytes + sent[1].bytes) * hosts / SOCKET_BYTES_PER_S;
        let spans_machines = setting.hosts.iter().any(|host| host.machine != setting.hosts[0].machine);
        // Smaller microbatches share the places of the largest.
        let largest = layout.token_chunks().div_ceil(layout.chunks_in(0));
        let passage = Passage {
            thread_flop: flop * (1.0 - POSTPONED_SHARE * postponing / hosts) / largest as f64 / mean_threads,
            link_bytes: if spans_machines {
                hand_off_bytes / largest as f64 / USUAL_PAIR_LINK_SHARE
            } else {
                0.0
            },
            depth: hosts,
            microbatches: largest,
            in_flight: setting.in_flight.min(largest),
        };
        let thread_other_s = other_s / threads + on_links.thread_other_s;
        (StepWork { thread_flop: flop * pace / threads, thread_other_s, passage, ..on_links }, sent)
    }
}
