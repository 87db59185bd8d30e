//! Which hosts of each replica group compute each layer, and so which hosts hold each replica.
//!
//! Invariants:
//! - Each group has one replica of every expert, on one of its layer's hosts. With whole layers, each of those has one.
//! - That host is the expert's owner, or else is at the owner's position within its group, as far as an even share
//!   allows. A host then trades weights and gradients with few others.
//! - All hosts of a layer hold its dense weights, and at least three of the job's hosts do, so that a third can say
//!   which of two computes wrongly.

use std::collections::BTreeSet;
use std::ops::Range;

use trimtab_model::ModelDescription;

use super::candidates::PLANNED_LOAD_MAX;
use super::whole_layers::{Line, Setting};
use super::{Budget, Chunks, KeptShares, LOAD_MAX, Pipeline, Placement, Replica, Speeds};

pub(super) const DENSE_HOLDERS_MIN: usize = 3;
/// New cuts send all weights once more, so they must promise a group at least this part of its time.
const RECUT_GAIN_MIN: f64 = 0.04;
/// For the same reason, drops may put a host above its planned load by this factor before the cuts follow them.
const RECUT_OVERLOAD_MIN: f64 = 1.02;
/// The new cuts aim at this part of the planned load, since drops often go on as they have begun.
const RECUT_LOAD_SHARE: f64 = 0.96;
/// The planned load of steps that make up for earlier ones.
const MAKING_UP_LOAD: f64 = 1.1;

/// A host's group, and its position there.
#[derive(Clone, Copy, Default)]
pub struct Coordinates {
    /// An index of the groups.
    pub group: usize,
    /// An index of that group's ranks.
    pub position: usize,
}

/// A run of layers inside which no group has a cut. A token chunk stays on one host throughout it.
pub struct Span {
    /// The head counts as the last layer.
    pub layers: Range<usize>,
    /// The hosts that hold its dense weights, group after group.
    pub ranks: Vec<u32>,
}

/// The hosts of every layer, and the holder of every expert, in every group.
pub struct Holders {
    /// By rank.
    pub coordinates: Vec<Coordinates>,
    /// They tile the layers in order. A job without pipelines has one.
    pub spans: Vec<Span>,
    /// The cuts follow these only in [`Self::recut`].
    pub kept: KeptShares,
    groups: Vec<Group>,
    experts: usize,
    head_stage: usize,
    /// With whole layers, by rank. Otherwise it is empty.
    budgets: Vec<Budget>,
    /// The part of its room that a doubted replica may use.
    checked_room_share: f64,
}

struct Group {
    ranks: Vec<u32>,
    pipeline: Pipeline,
    /// The [`Pipeline::busiest_load`] of the cuts that it would have without drops, or with whole layers its limit.
    load_without_drops: f64,
    /// For each expert of each layer, its holder's `ep_rank`, which is its index among that layer's hosts.
    ep_ranks: Vec<u32>,
}

impl Holders {
    /// Every host derives the same holders from the same placement and speeds.
    pub fn new(placement: &Placement, chunks: &Chunks, speeds: &Speeds) -> Self {
        let kept = KeptShares::new(chunks.description().moe_layers());
        // The planner has found a line of whole layers for the speeds with which a generation starts.
        Self::with(placement, chunks, speeds, kept.clone())
            .or_else(|| Self::with(placement, chunks, &Speeds::of_placement(placement), kept))
            .expect("the plan fits its hosts")
    }

    /// The holders whose cuts follow these speeds, and what the layers have kept. Call it if [`Self::is_outdated`].
    pub fn recut(&self, placement: &Placement, chunks: &Chunks, speeds: &Speeds) -> Self {
        Self::with(placement, chunks, speeds, self.kept.clone()).expect("there are better cuts")
    }

    fn with(placement: &Placement, chunks: &Chunks, speeds: &Speeds, kept: KeptShares) -> Option<Self> {
        let (groups, model) = (&placement.parallelism.groups, chunks.description());
        let mut coordinates = vec![Coordinates::default(); placement.hosts.len()];
        for (group, ranks) in groups.iter().enumerate() {
            for (position, &rank) in ranks.iter().enumerate() {
                coordinates[rank as usize] = Coordinates { group, position };
            }
        }
        let owners = placement
            .owners
            .iter()
            .step_by(model.chunks_per_expert())
            .take(model.moe_layers() * model.experts);
        let owners: Vec<Coordinates> = owners.map(|&owner| coordinates[owner as usize]).collect();
        let of_group = |(group, ranks): (usize, &Vec<u32>)| {
            let fastest = fastest_pipeline(placement, model, ranks, speeds);
            let load_without_drops = fastest.busiest_load();
            let (pipeline, _) = level_enough(fastest, placement, model, ranks, &kept);
            let layers = owners.chunks(model.experts).enumerate();
            let ep_ranks =
                layers.flat_map(|(layer, owners)| spread(owners, group, &pipeline, layer)).collect();
            Group { ranks: ranks.clone(), pipeline, load_without_drops, ep_ranks }
        };
        let (groups, spans, budgets) = if placement.parallelism.has_whole_layers() {
            let (line, budgets) = fastest_line(placement, model, speeds, &kept)?;
            let Line { pipeline, checkers, .. } = line;
            let (ranks, ep_ranks) = (groups[0].clone(), vec![0; owners.len()]);
            let load_without_drops = placement.parallelism.stage_load_max;
            let groups = vec![Group { ranks, pipeline, load_without_drops, ep_ranks }];
            let spans =
                spans(&groups, model.stages.len(), |layer| groups[0].with_checkers(layer, &checkers[layer]));
            let budgets = coordinates.iter().map(|it| budgets[it.position].clone()).collect();
            (groups, spans, budgets)
        } else {
            let groups: Vec<Group> = groups.iter().enumerate().map(of_group).collect();
            let spans = spans(&groups, model.stages.len(), |layer| with_neighbours(&groups, layer));
            (groups, spans, Vec::new())
        };
        let (experts, head_stage) = (model.experts, model.head_stage);
        let layers = placement.parallelism.whole_layers.iter().flat_map(|it| &it.layers);
        let checked_room_share =
            layers.map(|it| it.microbatch as f64 / it.checked as f64).fold(1.0, f64::min);
        Some(Self { coordinates, spans, kept, groups, experts, head_stage, budgets, checked_room_share })
    }

    /// Takes in the share of its assignments that each layer has kept in a step under these cuts.
    pub fn note_kept(&mut self, by_layer: Vec<f64>) {
        let newest = KeptShares::of_one_step(by_layer);
        let overload = |it: &Group| it.pipeline.load_with(&newest) - LOAD_MAX.max(it.load_without_drops);
        let overload = self.groups.iter().map(overload).fold(f64::MIN, f64::max);
        self.kept.observe(newest, overload);
    }

    /// Whether cuts that follow these speeds would pay for moving the weights, or the load promise needs others.
    pub fn is_outdated(&self, placement: &Placement, chunks: &Chunks, speeds: &Speeds) -> bool {
        let model = chunks.description();
        let would_gain = |group: &Group| {
            let (best, load_max) = if self.has_whole_layers() {
                let Some((line, _)) = fastest_line(placement, model, speeds, &self.kept) else {
                    return false;
                };
                let load_max = line_load_max(placement, &self.kept).max(line.pipeline.load_with(&self.kept));
                (line.pipeline, load_max * RECUT_OVERLOAD_MIN)
            } else {
                let fastest = fastest_pipeline(placement, model, &group.ranks, speeds);
                level_enough(fastest, placement, model, &group.ranks, &self.kept)
            };
            let speeds = speeds.of_each(&group.ranks);
            let time = |pipeline: &Pipeline| {
                pipeline.work(model).iter().zip(&speeds).map(|(work, speed)| work / speed).fold(0.0, f64::max)
            };
            time(&best) < (1.0 - RECUT_GAIN_MIN) * time(&group.pipeline)
                || group.pipeline.load_with(&self.kept) > load_max
        };
        placement.parallelism.pipeline_stages > 1 && self.groups.iter().any(would_gain)
    }

    /// The ranks that compute a layer in `group`, by `ep_rank`.
    pub fn hosts_of(&self, group: usize, layer: usize) -> &[u32] {
        self.groups[group].hosts_of(layer)
    }

    /// The `ep_rank` of `rank` in a layer, if it is one of that layer's hosts.
    pub fn ep_rank(&self, rank: usize, layer: usize) -> Option<usize> {
        let Coordinates { group, position } = self.coordinates[rank];
        let positions = self.groups[group].pipeline.positions(layer);
        positions.contains(&position).then(|| position - positions.start)
    }

    fn has_whole_layers(&self) -> bool {
        !self.budgets.is_empty()
    }

    /// With whole layers, the hosts of which any can compute a microbatch of `layer`, by `ep_rank`. A rank that
    /// `is_doubted` also holds a recording of each of its token chunks.
    pub fn replicas(&self, layer: usize, is_doubted: impl Fn(usize) -> bool) -> Vec<Replica> {
        let Group { ranks, pipeline, .. } = &self.groups[0];
        let replicas = pipeline.parts(layer).iter().map(|part| {
            let rank = ranks[part.positions.start] as usize;
            let room = self.budgets[rank].rooms[&layer];
            let checked_room = || ((room as f64 * self.checked_room_share) as usize).max(1);
            Replica { rank, share: part.tokens, room: if is_doubted(rank) { checked_room() } else { room } }
        });
        replicas.collect()
    }

    /// What `rank` does with its spare memory, if it holds whole layers.
    pub fn budget(&self, rank: usize) -> Option<&Budget> {
        self.budgets.get(rank)
    }

    /// Whether `rank` has a replica of an expert.
    pub fn holds_expert(&self, rank: usize, layer: usize, expert: usize) -> bool {
        match self.has_whole_layers() {
            true => self.ep_rank(rank, layer).is_some(),
            false => self.of_expert(self.coordinates[rank].group, layer, expert) == rank,
        }
    }

    /// All ranks that have one, group after group.
    pub fn replicas_of_expert(&self, layer: usize, expert: usize) -> Vec<usize> {
        match self.has_whole_layers() {
            true => self.hosts_of(0, layer).iter().map(|&rank| rank as usize).collect(),
            false => (0..self.groups.len()).map(|group| self.of_expert(group, layer, expert)).collect(),
        }
    }

    /// The `ep_rank` that holds each expert of a layer in `group`. With whole layers it is the first, since all do.
    pub fn of_layer(&self, group: usize, layer: usize) -> &[u32] {
        &self.groups[group].ep_ranks[layer * self.experts..][..self.experts]
    }

    /// The rank in `group` that holds an expert.
    pub fn of_expert(&self, group: usize, layer: usize, expert: usize) -> usize {
        self.hosts_of(group, layer)[self.of_layer(group, layer)[expert] as usize] as usize
    }

    /// The ranks that hold the weights of a dense stage, group after group.
    pub fn of_stage(&self, stage: usize) -> Vec<u32> {
        let mut ranks = self.spans[self.span_of(stage)].ranks.clone();
        if stage == self.head_stage {
            ranks.extend(&self.spans[self.spans.len() - 1].ranks);
            ranks.sort_by_key(|&rank| {
                let Coordinates { group, position } = self.coordinates[rank as usize];
                (group, position)
            });
            ranks.dedup();
        }
        ranks
    }

    /// The layer and index of each expert that `rank` holds.
    pub fn held_by(&self, rank: usize) -> impl Iterator<Item = (usize, u32)> {
        let group = self.coordinates[rank].group;
        let all = (0..self.groups[group].ep_ranks.len()).map(|it| (it / self.experts, it % self.experts));
        all.filter(move |&(layer, expert)| self.holds_expert(rank, layer, expert))
            .map(|(layer, expert)| (layer, expert as u32))
    }

    /// The index of a layer's span.
    pub fn span_of(&self, layer: usize) -> usize {
        self.spans.partition_point(|span| span.layers.end <= layer)
    }

    /// The [`Pipeline::load_with`] of a group.
    pub fn busiest_load(&self, group: usize) -> f64 {
        self.groups[group].pipeline.load_with(&self.kept)
    }

    /// Each host's share of a layer's expert work, by `ep_rank` and in any unit. None is 0.
    pub fn expert_shares(&self, group: usize, layer: usize, speeds: &Speeds) -> Vec<u32> {
        self.groups[group].row_shares(layer, |ranks| speeds.expert_shares(ranks))
    }

    /// The same if the hosts of each stage were equally fast.
    pub fn even_shares(&self, group: usize, layer: usize) -> Vec<u32> {
        self.groups[group].row_shares(layer, |ranks| vec![1 << 16; ranks.len()])
    }

    /// Each host's share of a layer's token chunks, likewise. Some may be 0.
    pub(super) fn token_shares(&self, group: usize, layer: usize, speeds: &Speeds) -> Vec<f64> {
        let (Group { ranks, pipeline, .. }, hosts) = (&self.groups[group], self.hosts_of(group, layer).len());
        let shares = pipeline.parts(layer).iter().flat_map(|part| {
            let weight = part.tokens * hosts as f64 / part.positions.len() as f64;
            speeds.token_shares(&ranks[part.positions.clone()]).into_iter().map(move |share| share * weight)
        });
        shares.collect()
    }
}

impl Group {
    fn hosts_of(&self, layer: usize) -> &[u32] {
        &self.ranks[self.pipeline.positions(layer)]
    }

    /// The hosts of a layer with those at the positions of its `checkers`.
    fn with_checkers(&self, layer: usize, checkers: &[usize]) -> Vec<u32> {
        let positions = BTreeSet::from_iter(self.pipeline.positions(layer).chain(checkers.iter().copied()));
        positions.into_iter().map(|position| self.ranks[position]).collect()
    }

    /// `within_stage` gives the shares of one stage's ranks.
    fn row_shares(&self, layer: usize, within_stage: impl Fn(&[u32]) -> Vec<u32>) -> Vec<u32> {
        let shares = self.pipeline.parts(layer).iter().flat_map(|part| {
            let weight = part.rows * self.hosts_of(layer).len() as f64 / part.positions.len() as f64;
            let within = within_stage(&self.ranks[part.positions.clone()]).into_iter();
            within.map(move |share| ((f64::from(share) * weight) as u32).max(1))
        });
        shares.collect()
    }
}

fn fastest_pipeline(
    placement: &Placement,
    model: &ModelDescription,
    ranks: &[u32],
    speeds: &Speeds,
) -> Pipeline {
    let plan = &placement.parallelism;
    Pipeline::within(model, &speeds.of_each(ranks), plan.pipeline_stages, plan.stage_load_max)
}

/// The pipeline for a group of these `ranks`, and the greatest load with which another may stay in its place.
fn level_enough(
    fastest: Pipeline,
    placement: &Placement,
    model: &ModelDescription,
    ranks: &[u32],
    kept: &KeptShares,
) -> (Pipeline, f64) {
    let planned = match kept.cuts_lag() {
        true => MAKING_UP_LOAD,
        false => placement.parallelism.stage_load_max.min(PLANNED_LOAD_MAX).max(fastest.busiest_load()),
    };
    if fastest.load_with(kept) <= planned * RECUT_OVERLOAD_MIN {
        return (fastest, planned * RECUT_OVERLOAD_MIN);
    }
    let level =
        fastest.levelled(model, kept, (planned * RECUT_LOAD_SHARE).max(1.0), placement.stretch_max(ranks));
    let load_max = planned.max(level.load_with(kept)) * RECUT_OVERLOAD_MIN;
    (level, load_max)
}

/// The most load that a line of whole layers is to give a host. Drops vary from step to step, and so need some room.
fn line_load_max(placement: &Placement, kept: &KeptShares) -> f64 {
    match (kept.cuts_lag(), kept.are_unequal()) {
        (true, _) => MAKING_UP_LOAD,
        (false, true) => PLANNED_LOAD_MAX,
        (false, false) => placement.parallelism.stage_load_max,
    }
}

/// With each position's budget. If memory forbids so level a line, it is the most level one that fits.
fn fastest_line(
    placement: &Placement,
    model: &ModelDescription,
    speeds: &Speeds,
    kept: &KeptShares,
) -> Option<(Line, Vec<Budget>)> {
    let (plan, ranks) = (&placement.parallelism, &placement.parallelism.groups[0]);
    let hosts = Vec::from_iter(ranks.iter().map(|&rank| placement.hosts[rank as usize]));
    let in_flight = plan.memory.microbatches_in_flight;
    let setting = Setting { model, plan: plan.whole_layers.as_ref()?, in_flight, hosts: &hosts };
    let (speeds, load_max) = (speeds.of_each(ranks), line_load_max(placement, kept));
    let mut loads = [1.0, 1.05, 1.1, 1.2, 1.4].into_iter().map(|factor| factor * load_max);
    let line = loads.find_map(|load| setting.line(&speeds, kept, load))?;
    let budgets = (0..hosts.len()).map(|position| setting.budget(&line, position)).collect();
    Some((line, budgets))
}

/// `ranks` gives the hosts that hold a layer's dense weights.
fn spans(groups: &[Group], layers: usize, ranks: impl Fn(usize) -> Vec<u32>) -> Vec<Span> {
    let is_cut = |&layer: &usize| groups.iter().any(|group| group.pipeline.is_cut_before(layer));
    let ends = Vec::from_iter([0].into_iter().chain((1..layers).filter(is_cut)).chain([layers]));
    ends.windows(2).map(|ends| Span { layers: ends[0]..ends[1], ranks: ranks(ends[0]) }).collect()
}

/// The hosts of a layer, with as many neighbours as its cross-check needs.
fn with_neighbours(groups: &[Group], layer: usize) -> Vec<u32> {
    let mut runs = Vec::from_iter(groups.iter().map(|group| group.pipeline.positions(layer)));
    let mut missing = DENSE_HOLDERS_MIN.saturating_sub(runs.iter().map(Range::len).sum());
    // Later hosts have fewer activations, and so more room.
    for (run, group) in runs.iter_mut().zip(groups) {
        let length = group.ranks.len().min(run.len() + missing);
        let start = run.start.min(group.ranks.len() - length);
        missing -= length - run.len();
        *run = start..start + length;
    }
    groups.iter().zip(runs).flat_map(|(group, run)| &group.ranks[run]).copied().collect()
}

/// The `ep_rank` of the holder of each of one layer's experts in `group`.
fn spread(owners: &[Coordinates], group: usize, pipeline: &Pipeline, layer: usize) -> Vec<u32> {
    let (parts, positions) = (pipeline.parts(layer), pipeline.positions(layer));
    let (mut held, mut holders) = (vec![0; positions.len()], vec![None; owners.len()]);
    let mut wanted = Vec::from_iter(parts.iter().map(|part| part.experts));
    for is_own in [true, false] {
        for (holder, owner) in holders.iter_mut().zip(owners) {
            if (owner.group == group) != is_own || !positions.contains(&owner.position) {
                continue;
            }
            let part = parts.partition_point(|part| part.positions.end <= owner.position);
            let (ep_rank, share) =
                (owner.position - positions.start, parts[part].experts.div_ceil(parts[part].positions.len()));
            if wanted[part] > 0 && held[ep_rank] < share {
                (held[ep_rank], wanted[part], *holder) = (held[ep_rank] + 1, wanted[part] - 1, Some(ep_rank));
            }
        }
    }
    let mut takers = parts.iter().zip(wanted).flat_map(|(part, wanted)| std::iter::repeat_n(part, wanted));
    let mut emptiest = || {
        let hosts = takers.next().expect("the parts hold every expert").positions.clone();
        let ep_ranks = hosts.map(|position| position - positions.start);
        let ep_rank = ep_ranks.min_by_key(|&ep_rank| held[ep_rank]).expect("a part has hosts");
        held[ep_rank] += 1;
        ep_rank
    };
    holders.into_iter().map(|holder| holder.unwrap_or_else(&mut emptiest) as u32).collect()
}
