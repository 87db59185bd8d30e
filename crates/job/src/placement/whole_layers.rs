//! A pipeline whose hosts hold whole layers, with all of their experts. Pure.
//!
//! Each host has one interval of the [line](super::pipeline), and is a *replica* of every layer that this touches. A microbatch
//! passes a layer on one of its replicas, so no rows travel and nothing spills.
//!
//! Invariants:
//! - The slowest host is as early as it can be while every host keeps to its memory and to the limit on its load.
//! - A host has room for its part of the microbatches in flight, in each of its layers, even if it must recompute them all.
//!   Its other memory goes to whatever saves the most time; see [`Budget`].

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trimtab_model::ModelDescription;

use super::holders::DENSE_HOLDERS_MIN;
use super::memory::PLANNED_SHARE;
use super::pipeline::{SLIVER, costs_of};
use super::{HostShape, KeptShares, Pipeline};
use crate::BatchLayout;

/// The replicas of a layer send one host no more gradients than about so many, or one each, until it has used some.
pub const WAITING_GRADIENTS: usize = 10;

/// Beyond their shares, a layer's replicas together want the room of so many hosts. They can then do without one that slows
/// down, and the layer can pass work on to its neighbours. Where they are very few, each wants only a part of its own.
const EXTRA_ROOM_HOSTS: f64 = 1.6;
const EXTRA_ROOM_MAX: f64 = 0.35;
/// The head takes this much longer than its multiply-adds say. They leave out its exponentials, and it keeps no values.
const HEAD_COST: f64 = 1.15;
/// It has too few replicas to make up for a slow one, so it gets the wider of these margins if that adds little to the slowest
/// host's time. In a small pool, it can take a whole host from the first layer.
const HEAD_MARGINS: [f64; 2] = [1.5, HEAD_COST];
const MARGIN_COST_MAX: f64 = 1.05;
/// What the last layer usually holds of the microbatches in flight. The first holds them all.
const HELD_AT_THE_END: f64 = 0.2;
/// The halvings that find the slowest host's time, between that of perfect cuts and this many times as much.
const BISECTIONS: usize = 24;
const TIME_OVER_PERFECT_MAX: f64 = 1e4;
const ROUNDING: f64 = 1e-9;

/// What whole layers need of a host's memory. Hosts cut the line by this, and by their speeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WholeLayers {
    /// What any host needs, and what each of its threads adds.
    pub(super) host_bytes: u64,
    pub(super) thread_bytes: u64,
    /// What it can use for postponed gradients.
    pub(super) postponed_bytes: u64,
    /// Of the microbatch that the layers' sizes are for.
    pub(super) tokens: usize,
    /// The head is the last.
    pub(super) layers: Vec<LayerBytes>,
}

/// What one layer needs of a replica's memory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LayerBytes {
    /// Its weights and sums, and what it adds to keep its experts arranged for the kernels.
    pub replica: u64,
    pub loaded: u64,
    /// What a host needs that only checks the layer's token chunks.
    pub checker: u64,
    /// A host needs the greatest of its layers'.
    pub scratch: u64,
    /// One microbatch between its two passes, and what it adds not to recompute its activations.
    pub microbatch: u64,
    pub stored: u64,
    /// What its experts' gate and up values add.
    pub kept: u64,
    /// One microbatch on a host whose every unit is checked.
    pub checked: u64,
}

impl WholeLayers {
    /// What a chunk of so many `tokens` needs in these layers, and what it adds not to recompute its activations.
    pub fn chunk_bytes(&self, layers: &Range<usize>, tokens: usize) -> [u64; 2] {
        let sum = |bytes: fn(&LayerBytes) -> u64| self.layers[layers.clone()].iter().map(bytes).sum::<u64>();
        [sum(|it| it.microbatch), sum(|it| it.stored)]
            .map(|bytes| (bytes as f64 * tokens as f64 / self.tokens as f64) as u64)
    }

    /// How many of `layout`'s microbatches fit a [`Replica::room`]. A smaller size of a ramp can have larger ones than planned.
    pub fn room_in(&self, layout: &BatchLayout, room: usize) -> usize {
        (room * self.tokens / (layout.sequences_in(0) * layout.seq_len)).clamp(1, room)
    }
}

/// One of the hosts that compute a layer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Replica {
    /// The host.
    pub rank: usize,
    /// Its part of the layer's microbatches.
    pub share: f64,
    /// The most of them that it may hold at once, from their arrival to the end of their backward pass.
    pub room: usize,
}

/// What a host does with the memory that it could do without.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Budget {
    /// By layer, its [`Replica::room`].
    pub rooms: BTreeMap<usize, usize>,
    /// The layers whose experts it arranges for each use.
    pub unloaded_layers: Vec<usize>,
    /// For the gradients of weights that wait for an idle thread.
    pub postponed_bytes: u64,
    /// For all its microbatches' activations. What those do not need at some moment keeps the experts' gate and up values.
    pub activation_bytes: u64,
    /// The part of that for activations that it would otherwise recompute.
    pub stored_bytes: u64,
    /// The part that its rooms need when they are full, and that one microbatch in each needs.
    pub rooms_bytes: u64,
    /// See [`Self::rooms_bytes`].
    pub visit_bytes: u64,
}

/// All that decides the cuts, apart from the hosts' speeds and loads.
#[derive(Clone, Copy)]
pub(super) struct Setting<'a> {
    pub model: &'a ModelDescription,
    pub plan: &'a WholeLayers,
    pub in_flight: usize,
    /// By position.
    pub hosts: &'a [HostShape],
}

/// The hosts of every layer.
pub(super) struct Line {
    pub pipeline: Pipeline,
    /// By layer, the positions that hold its dense weights only to check its replicas.
    pub checkers: Vec<Vec<usize>>,
    /// By position, the memory that a host cannot do without.
    pub least_bytes: Vec<u64>,
}

/// The microbatches for which a replica with this share must have room.
fn least_room(in_flight: usize, share: f64) -> usize {
    in_flight.min((in_flight as f64 * share).ceil() as usize + 1)
}

impl Setting<'_> {
    /// The fastest line on which no host has more than `load_max` times the mean rows, if the hosts have the memory for one.
    pub fn line(self, speeds: &[f64], kept: &KeptShares, load_max: f64) -> Option<Line> {
        let time = |line: &Line| {
            let (mut work, head) = (line.pipeline.work(self.model), self.model.moe_layers());
            for part in line.pipeline.parts(head) {
                work[part.positions.start] += part.tokens * costs_of(self.model, head)[0] * (HEAD_COST - 1.0);
            }
            work.iter().zip(speeds).map(|(work, speed)| work / speed).fold(0.0, f64::max)
        };
        match HEAD_MARGINS.map(|margin| self.line_with(speeds, kept, load_max, margin)) {
            [Some(wide), Some(tight)] if time(&wide) > MARGIN_COST_MAX * time(&tight) => Some(tight),
            [wide, tight] => wide.or(tight),
        }
    }

    fn line_with(self, speeds: &[f64], kept: &KeptShares, load_max: f64, head_margin: f64) -> Option<Line> {
        let layers = self.model.stages.len();
        let rows = Vec::from_iter((0..layers).map(|layer| kept.of_layer(layer)));
        let mut costs =
            Vec::from_iter((0..layers).map(|layer| costs_of(self.model, layer).iter().sum::<f64>()));
        costs[layers - 1] *= head_margin;
        let rows_max = load_max * rows.iter().sum::<f64>() / speeds.len() as f64;
        let cuts = [SLIVER, 0.0].into_iter().find_map(|sliver| {
            let sliver_time = sliver * costs.iter().sum::<f64>() / speeds.iter().sum::<f64>();
            let walk = Walk { setting: self, speeds, costs: &costs, rows: &rows, rows_max, sliver_time };
            let mut cuts = vec![0.0];
            walk.level(0..speeds.len(), 0..layers, &mut cuts).map(|()| cuts)
        })?;
        let line = self.with_checkers(Pipeline::of_whole_layers(self.model, &cuts));
        (0..speeds.len()).all(|it| line.least_bytes[it] <= self.planned_bytes(it)).then_some(line)
    }

    /// Gives each run of layers with too few replicas the hosts that have the most memory left.
    fn with_checkers(self, pipeline: Pipeline) -> Line {
        let (positions, layers) = (0..self.hosts.len(), &self.plan.layers);
        let mut least_bytes = Vec::from_iter(positions.clone().map(|it| self.host_bytes(it)));
        let mut scratch_bytes = vec![0; self.hosts.len()];
        for (layer, bytes) in layers.iter().enumerate() {
            for part in pipeline.parts(layer) {
                let at = part.positions.start;
                least_bytes[at] +=
                    bytes.replica + least_room(self.in_flight, part.tokens) as u64 * bytes.microbatch;
                least_bytes[at] += bytes.scratch.saturating_sub(scratch_bytes[at]);
                scratch_bytes[at] = scratch_bytes[at].max(bytes.scratch);
            }
        }
        let mut checkers: Vec<Vec<usize>> = Vec::new();
        for (layer, bytes) in layers.iter().enumerate() {
            let replicas = pipeline.positions(layer);
            let chosen = match checkers.last() {
                Some(before) if !pipeline.is_cut_before(layer) => before.clone(),
                _ if replicas.len() >= DENSE_HOLDERS_MIN => Vec::new(),
                _ => {
                    let mut others = Vec::from_iter(positions.clone().filter(|it| !replicas.contains(it)));
                    others
                        .sort_by_key(|&it| i128::from(least_bytes[it]) - i128::from(self.planned_bytes(it)));
                    others.into_iter().take(DENSE_HOLDERS_MIN - replicas.len()).collect()
                }
            };
            for &at in &chosen {
                least_bytes[at] += bytes.checker + bytes.scratch.saturating_sub(scratch_bytes[at]);
                scratch_bytes[at] = scratch_bytes[at].max(bytes.scratch);
            }
            checkers.push(chosen);
        }
        Line { pipeline, checkers, least_bytes }
    }

    /// Spends what the host at `position` has left, first on what saves the most time for each byte.
    pub fn budget(self, line: &Line, position: usize) -> Budget {
        let (layers, mut shares) = (&self.plan.layers, Vec::from_iter(line.pipeline.shares_at(position)));
        let mut left = self.planned_bytes(position).saturating_sub(line.least_bytes[position]);
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        let mut unloaded_layers = Vec::new();
        let mut load = |layer: usize, left: &mut u64, reserved: u64| match layers[layer].loaded {
            0 => {}
            bytes if *left >= bytes + reserved => *left -= bytes,
            _ => unloaded_layers.push(layer),
        };
        load(shares[0].0, &mut left, 0);

        let replicas = line.pipeline.parts(shares[0].0).len() as f64;
        let wanted = EXTRA_ROOM_MAX.min(EXTRA_ROOM_HOSTS / replicas)
            * self.in_flight as f64
            * shares.iter().map(|it| it.1).sum::<f64>();
        let extra = (wanted as u64).min(left / shares.iter().map(|it| layers[it.0].microbatch).sum::<u64>());
        let mut rooms = BTreeMap::new();
        for &(layer, share) in &shares {
            let least = least_room(self.in_flight, share);
            let room = self.in_flight.min(least + extra as usize);
            left -= (room - least) as u64 * layers[layer].microbatch;
            rooms.insert(layer, room);
        }

        let postponed_bytes = left.min(self.plan.postponed_bytes);
        left -= postponed_bytes;
        let usual_stored = self.usual_bytes(line, position, |it| it.stored) as u64;
        shares[1..].iter().for_each(|&(layer, _)| load(layer, &mut left, usual_stored));
        let rooms_bytes = self.most_bytes(&rooms, |it| it.microbatch);
        Budget {
            activation_bytes: rooms_bytes + left,
            rooms_bytes,
            visit_bytes: rooms.keys().map(|&layer| layers[layer].microbatch).sum(),
            stored_bytes: self.most_bytes(&rooms, |it| it.stored).min(left),
            rooms,
            unloaded_layers,
            postponed_bytes,
        }
    }

    /// The sum of `bytes` over the microbatches that the host at `position` holds in the middle of a step.
    pub fn usual_bytes(self, line: &Line, position: usize, bytes: fn(&LayerBytes) -> u64) -> f64 {
        let of_layer = |(layer, share): (usize, f64)| {
            let held = 1.0 - (1.0 - HELD_AT_THE_END) * layer as f64 / self.model.moe_layers() as f64;
            self.in_flight as f64 * share * held * bytes(&self.plan.layers[layer]) as f64
        };
        line.pipeline.shares_at(position).map(of_layer).sum()
    }

    /// The same if all of its `rooms` are full.
    pub fn most_bytes(self, rooms: &BTreeMap<usize, usize>, bytes: fn(&LayerBytes) -> u64) -> u64 {
        rooms.iter().map(|(&layer, &room)| room as u64 * bytes(&self.plan.layers[layer])).sum()
    }

    pub fn planned_bytes(self, position: usize) -> u64 {
        (self.hosts[position].memory_bytes as f64 * PLANNED_SHARE) as u64
    }

    fn host_bytes(self, position: usize) -> u64 {
        self.plan.host_bytes + u64::from(self.hosts[position].threads.max(1)) * self.plan.thread_bytes
    }
}

/// Goes along the line, and gives each host all that it can take. A place on the line is a layer plus a part of it.
struct Walk<'a> {
    setting: Setting<'a>,
    speeds: &'a [f64],
    /// By layer.
    costs: &'a [f64],
    rows: &'a [f64],
    rows_max: f64,
    /// A host rather works so much longer, or so much less, than have any host hold another layer for it.
    sliver_time: f64,
}

impl Walk<'_> {
    /// Appends the end of each of these hosts' intervals.
    fn level(&self, hosts: Range<usize>, layers: Range<usize>, cuts: &mut Vec<f64>) -> Option<()> {
        let perfect =
            self.costs[layers.clone()].iter().sum::<f64>() / self.speeds[hosts.clone()].iter().sum::<f64>();
        let within = |time: f64| {
            let ends = hosts.clone().scan(layers.start as f64, |place, host| {
                *place = self.reach(host, *place, layers.end, time);
                Some(*place)
            });
            Some(Vec::from_iter(ends)).filter(|ends| ends.last() == Some(&(layers.end as f64)))
        };
        let (mut short, mut ample) = (perfect, perfect * TIME_OVER_PERFECT_MAX);
        let mut ends = within(ample)?;
        for _ in 0..BISECTIONS {
            let time = (short * ample).sqrt();
            match within(time) {
                Some(found) => (ends, ample) = (found, time),
                None => short = time,
            }
        }
        // No work crosses a cut between two layers, so the hosts on either side are levelled by themselves.
        let is_between =
            |end: f64| end.fract() == 0.0 && (layers.start + 1..layers.end).contains(&(end as usize));
        if let Some(last) = ends.iter().position(|&end| is_between(end)) {
            let (host, layer) = (hosts.start + last + 1, ends[last] as usize);
            self.level(hosts.start..host, layers.start..layer, cuts)?;
            return self.level(host..hosts.end, layer..layers.end, cuts);
        }
        // Hosts that are left over share the last interval.
        let last = ends.partition_point(|&end| end < layers.end as f64);
        let (start, sharers) =
            (last.checked_sub(1).map_or(layers.start as f64, |it| ends[it]), ends.len() - last);
        for (before_the_end, end) in ends[last..].iter_mut().rev().enumerate() {
            *end -= (*end - start) * before_the_end as f64 / sharers as f64;
        }
        let has_parts = ends[0] > layers.start as f64 && ends.is_sorted_by(|a, b| a < b);
        has_parts.then(|| cuts.extend(ends))
    }

    /// How far `host` gets from `start` in `time`, but not beyond the layer before `end`.
    fn reach(&self, host: usize, start: f64, end: usize, time: f64) -> f64 {
        let (Setting { plan, in_flight, .. }, work) = (self.setting, time * self.speeds[host]);
        let mut bytes = self.setting.planned_bytes(host) as f64 - self.setting.host_bytes(host) as f64;
        let (mut place, mut work_left, mut rows_left, mut scratch) = (start, work, self.rows_max, 0);
        for layer in start as usize..end {
            let (needs, cost, rest) = (plan.layers[layer], self.costs[layer], (layer + 1) as f64 - place);
            bytes -= (needs.replica + needs.scratch.saturating_sub(scratch)) as f64;
            scratch = scratch.max(needs.scratch);
            let by_memory = match (bytes / needs.microbatch as f64).floor() {
                held if held >= in_flight as f64 => 1.0,
                held => (held - 1.0) / in_flight as f64 - ROUNDING,
            };
            let by_rows = if self.rows[layer] > 0.0 { rows_left / self.rows[layer] + ROUNDING } else { 1.0 };
            let (by_work, sliver) = (work_left / cost, self.sliver_time * self.speeds[host] / cost);
            let overtime = if layer + 1 < end { sliver + ROUNDING } else { ROUNDING };
            if by_memory.min(by_rows).min(by_work + overtime) < rest {
                let part = by_memory.min(by_rows).min(by_work).max(0.0);
                return if place > start && part < sliver { place } else { place + part };
            }
            (place, work_left) = ((layer + 1) as f64, work_left - rest * cost);
            rows_left -= rest * self.rows[layer];
            bytes -= (least_room(in_flight, rest) as u64 * needs.microbatch) as f64;
        }
        place
    }
}
