//! Which hosts of one replica group compute each layer. Pure.
//!
//! The layers and the head lie end to end on a line, each as long as it costs. The group's hosts are cut into runs, the
//! *pipeline stages*, and each gets an interval of the line that follows its speed. A cut may fall inside a layer, whose
//! experts and token chunks are then shared by the stages on both sides. With one stage, all hosts compute all layers.
//! Where layers drop unequal shares, the cuts move as far as the load promise needs.
//!
//! Here layer `l` is the model's dense stage `l` with the experts behind it. The last layer is the head, and has no experts.
//!
//! Invariant: every host has a part in some layer, and the hosts of a layer have consecutive positions in the group.

use std::ops::Range;

use trimtab_model::ModelDescription;

use super::KeptShares;
use super::schedule::LOAD_MAX;
use super::stragglers::LIMITED_TOKEN_SHARE;

/// A cut moves to the end of a layer if that changes no interval by more than this part. A sliver of a layer would cost
/// all of its dense weights, and an exchange of tokens.
pub(super) const SLIVER: f64 = 0.03;
/// A stage that is exactly at a limit must not seem to be beyond it.
const ROUNDING: f64 = 1e-9;

/// One pipeline stage's part in one layer.
#[derive(Clone, Debug, PartialEq)]
pub struct Part {
    /// Its hosts, among the group's.
    pub positions: Range<usize>,
    /// How many of the layer's experts they hold.
    pub experts: usize,
    /// Their share of the layer's rows. Spill makes up any difference from that of its experts.
    pub rows: f64,
    /// Their share of the layer's token chunks.
    pub tokens: f64,
}

/// The hosts of every layer in one group.
#[derive(Clone, Debug, PartialEq)]
pub struct Pipeline {
    /// By layer.
    parts: Vec<Vec<Part>>,
    /// Where each stage begins on the line, and where the last ends.
    cuts: Vec<f64>,
}

impl Pipeline {
    /// `speeds` has one for each of the group's hosts, in any unit. A group has at most one stage for each host.
    pub fn new(model: &ModelDescription, speeds: &[f64], stages: usize) -> Self {
        let (hosts, stages) = (speeds.len(), stages.clamp(1, speeds.len()));
        let positions = |stage| positions_of(stage, stages, hosts);
        let costs = Vec::from_iter((0..model.stages.len()).map(|layer| costs_of(model, layer)));
        let ends = layer_ends(model);
        let length = ends[costs.len()];

        // A host whose interval is all of the layer that is richest in experts has the greatest load for its length.
        let richest = costs.iter().map(|[dense, experts]| experts / (dense + experts)).fold(0.0, f64::max);
        let load = richest * length / costs.iter().map(|[_, experts]| experts).sum::<f64>();
        let shares = limited_shares(speeds, (LOAD_MAX / load).clamp(1.0, LIMITED_TOKEN_SHARE));
        let lengths = (0..stages).map(|it| shares[positions(it)].iter().sum::<f64>() * length / hosts as f64);
        Self::with_cuts(model, without_slivers(&running_sums(lengths), &ends), hosts, false)
    }

    /// A stage has the rows of the experts that it holds, unless the cuts may `split_experts`.
    fn with_cuts(model: &ModelDescription, cuts: Vec<f64>, hosts: usize, split_experts: bool) -> Self {
        let (ends, stages) = (layer_ends(model), cuts.len() - 1);
        let positions = |stage| positions_of(stage, stages, hosts);
        let of_layer = |layer: usize| {
            let first = cuts.partition_point(|&cut| cut <= ends[layer]) - 1;
            let overlapping = (first..stages).take_while(|&stage| cuts[stage] < ends[layer + 1]);
            let reach = |stage: usize| (positions(stage), cuts[stage + 1].min(ends[layer + 1]) - ends[layer]);
            share_layer(overlapping.map(reach), costs_of(model, layer), model.experts, split_experts)
        };
        Self { parts: (0..model.stages.len()).map(of_layer).collect(), cuts }
    }

    /// With a stage for each host, which holds all experts of its layers. The `places` of its cuts count layers.
    pub(super) fn of_whole_layers(model: &ModelDescription, places: &[f64]) -> Self {
        let (ends, mut parts) = (layer_ends(model), vec![Vec::new(); model.stages.len()]);
        for (host, interval) in places.windows(2).enumerate() {
            let first = interval[0] as usize;
            for (layer, parts) in (first..).zip(&mut parts[first..interval[1].ceil() as usize]) {
                let tokens = interval[1].min((layer + 1) as f64) - interval[0].max(layer as f64);
                let (experts, rows) =
                    if layer < model.moe_layers() { (model.experts, tokens) } else { (0, 0.0) };
                parts.push(Part { positions: host..host + 1, experts, rows, tokens });
            }
        }
        let numbers = Vec::from_iter((0..ends.len()).map(|layer| layer as f64));
        Self { parts, cuts: places.iter().map(|&place| interpolate(&numbers, &ends, place)).collect() }
    }

    /// Follows `speeds` as far as its [`Self::busiest_load`] stays within `load_max`, or within that of even cuts.
    pub fn within(model: &ModelDescription, speeds: &[f64], stages: usize, load_max: f64) -> Self {
        let following = |part: f64| {
            let mean = speeds.iter().sum::<f64>() / speeds.len() as f64;
            Self::new(
                model,
                &Vec::from_iter(speeds.iter().map(|speed| 1.0 + part * (speed / mean - 1.0))),
                stages,
            )
        };
        let even = following(0.0);
        let load_max = load_max.max(even.busiest_load());
        [1.0, 0.5, 0.25].into_iter().map(following).find(|it| it.busiest_load() <= load_max).unwrap_or(even)
    }

    /// Moves the cuts until [`Self::load_with`] is down to `load_max`, or as near to that as it gets while no stage is longer
    /// than `stretch_max` times an even one.
    pub fn levelled(
        self,
        model: &ModelDescription,
        kept: &KeptShares,
        load_max: f64,
        stretch_max: f64,
    ) -> Self {
        let rising = |from: f64, factor: f64, to: f64| {
            std::iter::successors(Some(from), move |it| Some(it * factor)).take_while(move |&it| it <= to)
        };
        let (hosts, ends) = (self.hosts(), layer_ends(model));
        let row_ends = running_sums((0..self.parts.len()).map(|layer| kept.of_layer(layer)));
        let within = |load, stretch| limited_cuts(&self.cuts, hosts, &ends, &row_ends, load, stretch);
        let load = rising(load_max, 1.01, self.load_with(kept)).find(|&it| within(it, stretch_max).is_some());
        let mut stretches = rising(LIMITED_TOKEN_SHARE, 1.1, stretch_max).chain([stretch_max]);
        match load.and_then(|load| stretches.find_map(|stretch| within(load, stretch))) {
            Some(cuts) => Self::with_cuts(model, cuts, hosts, true),
            None => self,
        }
    }

    /// In the order of their positions.
    pub fn parts(&self, layer: usize) -> &[Part] {
        &self.parts[layer]
    }

    /// The hosts of a layer.
    pub fn positions(&self, layer: usize) -> Range<usize> {
        let parts = self.parts(layer);
        parts[0].positions.start..parts[parts.len() - 1].positions.end
    }

    /// The layers of the stage that begins at `position`, each with its share of their token chunks.
    pub(super) fn shares_at(&self, position: usize) -> impl Iterator<Item = (usize, f64)> {
        self.parts.iter().enumerate().filter_map(move |(layer, parts)| {
            let part = parts.binary_search_by_key(&position, |part| part.positions.start).ok()?;
            Some((layer, parts[part].tokens))
        })
    }

    /// Whether a token chunk may change its host between `layer` and the one before.
    pub(super) fn is_cut_before(&self, layer: usize) -> bool {
        let holders = |layer| self.parts(layer).iter().map(|part| (&part.positions, part.tokens));
        !holders(layer - 1).eq(holders(layer))
    }

    /// Each host's multiply-adds for one of the group's tokens.
    pub fn work(&self, model: &ModelDescription) -> Vec<f64> {
        self.by_host(|layer, part| {
            let [dense, experts] = costs_of(model, layer);
            dense * part.tokens + experts * part.rows
        })
    }

    /// The most experts that a host holds, over the group's mean.
    pub fn busiest_load(&self) -> f64 {
        peak_over_mean(&self.by_host(|_, part| part.experts as f64))
    }

    /// The most rows that a host is due, over the group's mean, if the layers keep these shares of their assignments.
    pub fn load_with(&self, kept: &KeptShares) -> f64 {
        peak_over_mean(&self.by_host(|layer, part| part.rows * kept.of_layer(layer)))
    }

    fn hosts(&self) -> usize {
        self.positions(self.parts.len() - 1).end
    }

    /// Adds up each host's even share of what its parts `weigh`.
    fn by_host(&self, weigh: impl Fn(usize, &Part) -> f64) -> Vec<f64> {
        let mut sums = vec![0.0; self.hosts()];
        for (layer, parts) in self.parts.iter().enumerate() {
            for part in parts {
                let each = weigh(layer, part) / part.positions.len() as f64;
                sums[part.positions.clone()].iter_mut().for_each(|sum| *sum += each);
            }
        }
        sums
    }
}

fn peak_over_mean(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max) * values.len() as f64 / values.iter().sum::<f64>()
}

fn positions_of(stage: usize, stages: usize, hosts: usize) -> Range<usize> {
    stage * hosts / stages..(stage + 1) * hosts / stages
}

/// Where the line begins, and where each layer ends on it.
fn layer_ends(model: &ModelDescription) -> Vec<f64> {
    running_sums((0..model.stages.len()).map(|layer| costs_of(model, layer).iter().sum()))
}

/// Cuts near the `wanted` ones that give no stage more than `load` times its share of the rows, or more than `stretch` times
/// its share of the line. A stage passes its excess on to the next, and what is left at the end comes back the same way.
fn limited_cuts(
    wanted: &[f64],
    hosts: usize,
    ends: &[f64],
    row_ends: &[f64],
    load: f64,
    stretch: f64,
) -> Option<Vec<f64>> {
    let (mut cuts, stages, layers) = (wanted.to_vec(), wanted.len() - 1, ends.len() - 1);
    // How far a stage reaches from one of its ends under each limit.
    let reaches = |stage: usize, from: f64, direction: f64| {
        let share = direction * positions_of(stage, stages, hosts).len() as f64 / hosts as f64;
        let rows = interpolate(ends, row_ends, from) + share * load * row_ends[layers];
        [interpolate(row_ends, ends, rows), from + share * stretch * ends[layers]].into_iter()
    };
    for stage in 0..stages - 1 {
        cuts[stage + 1] = reaches(stage, cuts[stage], 1.0).fold(cuts[stage + 1], f64::min);
    }
    for stage in (0..stages).rev() {
        cuts[stage] = reaches(stage, cuts[stage + 1], -1.0 - ROUNDING).fold(cuts[stage], f64::max);
    }
    (cuts[0] == 0.0).then_some(cuts)
}

/// The function through these points, of which neither coordinate falls. It is constant beyond them.
fn interpolate(xs: &[f64], ys: &[f64], x: f64) -> f64 {
    match xs.partition_point(|&it| it <= x) {
        0 => ys[0],
        next if next == xs.len() => ys[next - 1],
        next => ys[next - 1] + (ys[next] - ys[next - 1]) * (x - xs[next - 1]) / (xs[next] - xs[next - 1]),
    }
}

/// One token's multiply-adds in a layer's dense stage, and in its experts.
pub(super) fn costs_of(model: &ModelDescription, layer: usize) -> [f64; 2] {
    let rows = if layer < model.moe_layers() { model.top_k as u64 } else { 0 };
    [model.stages[layer].macs_per_token.max(1) as f64, (rows * model.expert_macs_per_row) as f64]
}

/// They begin with 0.
fn running_sums(lengths: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut sums = vec![0.0];
    lengths.for_each(|length| sums.push(sums[sums.len() - 1] + length));
    sums
}

/// Shares with a mean of 1 that follow `speeds`, as far as none is above `most`.
fn limited_shares(speeds: &[f64], most: f64) -> Vec<f64> {
    let mut fastest_first = Vec::from_iter(0..speeds.len());
    fastest_first.sort_by(|&a, &b| speeds[b].total_cmp(&speeds[a]));
    let (mut share_left, mut speed_left) = (speeds.len() as f64, speeds.iter().sum::<f64>());
    let mut shares = vec![0.0; speeds.len()];
    for host in fastest_first {
        shares[host] = most.min(share_left * speeds[host] / speed_left);
        (share_left, speed_left) = (share_left - shares[host], speed_left - speeds[host]);
    }
    shares
}

/// Moves each cut that is near one of the layers' `ends` there. The first and the last always are.
fn without_slivers(cuts: &[f64], ends: &[f64]) -> Vec<f64> {
    let inner = cuts.windows(3).map(|around| {
        let reach = SLIVER * f64::min(around[1] - around[0], around[2] - around[1]);
        ends.iter().copied().find(|end| (end - around[1]).abs() <= reach).unwrap_or(around[1])
    });
    [0.0].into_iter().chain(inner).chain(ends.last().copied()).collect()
}

/// `reaches` says how far into the layer each stage reaches. Experts are whole, so the token chunks make up the difference.
fn share_layer(
    reaches: impl Iterator<Item = (Range<usize>, f64)>,
    [dense_cost, experts_cost]: [f64; 2],
    experts: usize,
    split_experts: bool,
) -> Vec<Part> {
    let routed = if experts_cost > 0.0 { experts as f64 } else { 0.0 };
    let experts_up_to = |reach: f64| (reach / (dense_cost + experts_cost) * routed).round() as usize;
    let (mut parts, mut start) = (Vec::new(), 0.0);
    for (positions, end) in reaches {
        let held = experts_up_to(end) - experts_up_to(start);
        let tokens = f64::max(end - start - experts_cost * held as f64 / experts as f64, 0.0);
        let rows = if split_experts {
            (end - start) / (dense_cost + experts_cost)
        } else {
            held as f64 / experts as f64
        };
        parts.push(Part { positions, experts: held, rows, tokens });
        start = end;
    }
    let all: f64 = parts.iter().map(|part| part.tokens).sum();
    parts.iter_mut().for_each(|part| part.tokens /= all);
    parts
}
