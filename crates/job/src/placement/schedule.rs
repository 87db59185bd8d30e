//! Who computes which part of one batch. Every host derives the same schedule from the same speeds.
//!
//! Invariants:
//! - Each group takes its microbatches in ascending order. The first unfinished microbatch is therefore always in
//!   flight, and it depends only on earlier ones, so the step cannot deadlock.
//! - In each layer, a microbatch's token holders have consecutive runs of its token chunks.
//! - No group gets more expert work for each host than the load promise allows, unless the job is too small.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use crate::BatchLayout;

use super::candidates::PLANNED_LOAD_MAX;
use super::lanes::deal_chunks;
use super::{Holders, LoadModel, Speeds};

/// The most expert work that a host may have, over the mean.
pub(super) const LOAD_PROMISED: f64 = 1.3;
/// A host that is expected to be within this of an even share is as level as in any other step.
const NEARLY_LEVEL: f64 = 1.1;
/// The most expert work that a host is given, over the mean.
pub const LOAD_MAX: f64 = 1.25;

/// A host that computes some of a microbatch's tokens.
#[derive(Clone, Debug)]
pub struct TokenHolder {
    /// The host.
    pub rank: usize,
    /// Indices among the microbatch's token chunks. Never empty.
    pub chunks: Range<usize>,
}

/// The part of a batch that an earlier generation has computed.
#[derive(Default)]
pub struct Done {
    /// They get no group.
    pub microbatches: BTreeSet<usize>,
    /// By rank and layer, the rows of theirs that a host has computed, which count toward its load.
    pub rows: Vec<Vec<u64>>,
}

/// The group of each microbatch of one batch.
pub struct Schedule {
    /// By group, ascending.
    pub microbatches_of: Vec<Vec<usize>>,
    /// By microbatch.
    pub group_of: Vec<usize>,
    /// By group: the part of each of its microbatches that would put its busiest host at the whole job's mean load.
    pub mean_shares: Vec<f64>,
    /// The busiest rank, if what is done leaves no way to keep the load promise.
    pub overloaded: Option<usize>,
}

/// The hosts that compute each microbatch's token chunks in each layer.
pub struct TokenHolders {
    /// By span and microbatch.
    holders: Vec<Vec<Vec<TokenHolder>>>,
    /// By layer.
    span_of: Vec<usize>,
    partitions: usize,
}

impl Schedule {
    /// Shares out the batch of `step` by the hosts' speeds. `load` is by group.
    pub fn new(
        layout: &BatchLayout,
        load: impl Fn(usize) -> LoadModel,
        groups: &[Vec<u32>],
        speeds: &Speeds,
        step: u64,
    ) -> Self {
        let sizes: Vec<usize> = groups.iter().map(Vec::len).collect();
        let group_speeds: Vec<f64> = groups.iter().map(|ranks| speeds.of_group(ranks)).collect();
        let counts = microbatch_counts(layout, load, &sizes, &group_speeds);
        Self::with(layout, deal_microbatches(layout.microbatches, &counts, step), sizes.iter().sum(), |_| 0.0)
    }

    /// Shares out what is not `done`, by the hosts' speeds and as far as the load promise allows.
    pub fn of_rest(
        layout: &BatchLayout,
        load: impl Fn(usize) -> LoadModel,
        groups: &[Vec<u32>],
        speeds: &Speeds,
        done: &Done,
    ) -> Self {
        let sizes: Vec<usize> = groups.iter().map(Vec::len).collect();
        let hosts = done.rows.len();
        // By group: its busiest rank so far, and that one's load.
        let busiest = Vec::from_iter(groups.iter().enumerate().map(|(group, ranks)| {
            let of_rank =
                |&rank: &u32| (rank as usize, load(group).of_rows(layout, &done.rows[rank as usize], hosts));
            ranks.iter().map(of_rank).max_by(|a, b| a.1.total_cmp(&b.1)).expect("a group has hosts")
        }));
        let even_count = |group: usize| (layout.microbatches * sizes[group]) as f64 / hosts as f64;
        let speeds = Vec::from_iter(groups.iter().map(|ranks| speeds.of_group(ranks)));
        // Drops fall on late microbatches, so they lower the mean but not what was done early.
        let drops = |group: usize| load(group).with_drops(even_count(group)) / even_count(group);
        let most = |group: usize, count: usize| {
            let each = load(group).per_microbatch(layout, sizes[group], hosts);
            (busiest[group].1 + count as f64 * each) * drops(group)
        };
        let next = |group: usize, count: usize| {
            let overload = most(group, count).max(LOAD_PROMISED);
            Reverse((overload.to_bits(), (count as f64 / speeds[group]).to_bits(), group))
        };
        let mut takers = BinaryHeap::from_iter((0..groups.len()).map(|group| next(group, 1)));
        let mut microbatches_of = vec![Vec::new(); groups.len()];
        for microbatch in (0..layout.microbatches).filter(|it| !done.microbatches.contains(it)) {
            let Reverse((.., group)) = takers.pop().expect("a job has a group");
            microbatches_of[group].push(microbatch);
            takers.push(next(group, microbatches_of[group].len() + 1));
        }
        let is_overloaded = |&group: &usize| {
            let (stage_load, count) = (load(group).stage_load(), microbatches_of[group].len());
            let expected = busiest[group].1 + count as f64 * stage_load / even_count(group);
            most(group, count) > LOAD_PROMISED
                && expected * drops(group) > PLANNED_LOAD_MAX
                && expected > stage_load * NEARLY_LEVEL
        };
        let overloaded = (0..groups.len()).filter(is_overloaded).map(|group| busiest[group]);
        let overloaded = overloaded.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(rank, _)| rank);
        Self { overloaded, ..Self::with(layout, microbatches_of, hosts, |group| busiest[group].1) }
    }

    /// `earlier` is the load that a group's busiest host has already.
    fn with(
        layout: &BatchLayout,
        microbatches_of: Vec<Vec<usize>>,
        hosts: usize,
        earlier: impl Fn(usize) -> f64,
    ) -> Self {
        let mean_share = |(group, microbatches): (usize, &Vec<usize>)| {
            let room = (1.0 - earlier(group) / LOAD_MAX).max(0.0);
            room * layout.microbatches as f64 / (hosts * microbatches.len()) as f64
        };
        let mean_shares = microbatches_of.iter().enumerate().map(mean_share).collect();
        let mut group_of = vec![0; layout.microbatches];
        for (group, microbatches) in microbatches_of.iter().enumerate() {
            microbatches.iter().for_each(|&microbatch| group_of[microbatch] = group);
        }
        Self { microbatches_of, group_of, mean_shares, overloaded: None }
    }

    /// Decides which hosts of its group get a microbatch's remainder; see `trimtab_balance::Plan::in_turns`.
    ///
    /// Multiples of an irrational number are spread evenly over any run of steps. That of the steps is not the golden
    /// ratio, by which the microbatches go round the groups.
    pub fn turn(&self, step: u64, microbatch: usize) -> u32 {
        const ROOT_OF_TWO: u32 = 0x6a09_e667;
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        let in_group = self.microbatches_of[self.group_of[microbatch]].partition_point(|&it| it < microbatch);
        (step as u32).wrapping_mul(ROOT_OF_TWO).wrapping_add((in_group as u32).wrapping_mul(GOLDEN_RATIO))
    }
}

impl TokenHolders {
    /// Deals each group's token chunks among the hosts of each span, by their shares. `lanes` is by group.
    pub fn new(
        layout: &BatchLayout,
        schedule: &Schedule,
        hosts: &Holders,
        speeds: &Speeds,
        lanes: impl Fn(usize) -> usize,
    ) -> Self {
        let in_layer = |layer: usize| {
            let mut holders = vec![Vec::new(); layout.microbatches];
            for (group, microbatches) in schedule.microbatches_of.iter().enumerate() {
                let ranks = hosts.hosts_of(group, layer);
                let chunks = Vec::from_iter(microbatches.iter().map(|&it| layout.chunks_in(it)));
                let dealt = deal_chunks(&chunks, &hosts.token_shares(group, layer, speeds), lanes(group));
                for (&microbatch, counts) in microbatches.iter().zip(dealt) {
                    let mut end = 0;
                    for (&rank, count) in ranks.iter().zip(counts).filter(|&(_, count)| count > 0) {
                        end += count;
                        holders[microbatch]
                            .push(TokenHolder { rank: rank as usize, chunks: end - count..end });
                    }
                }
            }
            holders
        };
        let layers = hosts.spans.iter().flat_map(|span| span.layers.clone());
        Self {
            holders: hosts.spans.iter().map(|span| in_layer(span.layers.start)).collect(),
            span_of: layers.map(|layer| hosts.span_of(layer)).collect(),
            partitions: layout.partitions,
        }
    }

    /// What a replica of whole layers needs to know: it holds all the tokens of any microbatch that is dealt to it.
    pub fn all_on(rank: usize, layout: &BatchLayout, layers: usize) -> Self {
        let whole = |microbatch| vec![TokenHolder { rank, chunks: 0..layout.chunks_in(microbatch) }];
        let holders = vec![(0..layout.microbatches).map(whole).collect()];
        Self { holders, span_of: vec![0; layers], partitions: layout.partitions }
    }

    /// In the order of their chunks.
    pub fn of(&self, microbatch: usize, layer: usize) -> &[TokenHolder] {
        &self.holders[self.span_of[layer]][microbatch]
    }

    /// The rank that steers a microbatch in one layer. It holds some of its tokens there.
    pub fn routing_leader(&self, microbatch: usize, layer: usize) -> usize {
        let holders = self.of(microbatch, layer);
        holders[(microbatch % self.partitions + layer) % holders.len()].rank
    }
}

/// How many microbatches each group takes, so that the last finishes as early as the load promise allows.
pub(super) fn microbatch_counts(
    layout: &BatchLayout,
    model: impl Fn(usize) -> LoadModel,
    sizes: &[usize],
    speeds: &[f64],
) -> Vec<usize> {
    let limits = count_limits(layout, model, sizes);
    let (mut by_speed, mut counts) = (Dealer::new(speeds), vec![0; sizes.len()]);
    (0..layout.microbatches).for_each(|_| counts[by_speed.deal(|group, count| count < limits[group])] += 1);
    counts
}

/// The most microbatches that the load promise allows each group.
fn count_limits(layout: &BatchLayout, model: impl Fn(usize) -> LoadModel, sizes: &[usize]) -> Vec<usize> {
    let hosts = sizes.iter().sum();
    let loads: Vec<f64> =
        (0..sizes.len()).map(|group| model(group).per_microbatch(layout, sizes[group], hosts)).collect();
    // If the promise cannot be kept, the limit is the least load at which all microbatches find a group.
    let mut by_load = Dealer::new(&Vec::from_iter(loads.iter().map(|load| 1.0 / load)));
    let mut limits = by_load.deal_many(layout.microbatches);
    for (group, (limit, load)) in limits.iter_mut().zip(loads).enumerate() {
        *limit = usize::max(*limit, model(group).count_within(LOAD_MAX / load));
    }
    limits
}

/// Deals microbatches round the groups, and moves the last ones of groups that take fewer. Where the groups divide
/// the partitions, most of a partition then stays in one group, together with its routing leaders.
///
/// Late microbatches lose more to capacity than early ones, so each step starts the deal at another microbatch.
fn deal_microbatches(microbatches: usize, counts: &[usize], step: u64) -> Vec<Vec<usize>> {
    let (mut dealt, mut moved) = (vec![Vec::new(); counts.len()], Vec::new());
    for (microbatch, group) in (0..microbatches).zip((0..counts.len()).cycle()) {
        if dealt[group].len() < counts[group] { &mut dealt[group] } else { &mut moved }.push(microbatch);
    }
    let mut takers = (0..counts.len()).cycle();
    for microbatch in moved {
        let group = takers.find(|&group| dealt[group].len() < counts[group]).expect("the counts add up");
        dealt[group].push(microbatch);
    }
    // Multiples of the golden ratio are spread evenly over any run of steps, however many microbatches there are.
    let first = (((step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * microbatches as u64) >> 32) as usize;
    for of_group in &mut dealt {
        of_group.iter_mut().for_each(|microbatch| *microbatch = (*microbatch + first) % microbatches);
        of_group.sort_unstable();
    }
    dealt
}

/// Gives equal pieces of work, one at a time, to whoever would finish the next one first.
pub(super) struct Dealer {
    /// The bits of each taker's next finishing time, which sort as the times do; the taker; and its count so far.
    next: BinaryHeap<Reverse<(u64, usize, usize)>>,
    speeds: Vec<f64>,
}

impl Dealer {
    pub fn new(speeds: &[f64]) -> Self {
        let first = |(taker, speed): (usize, &f64)| Reverse(((1.0 / speed).to_bits(), taker, 0));
        Self { next: speeds.iter().enumerate().map(first).collect(), speeds: speeds.to_vec() }
    }

    /// How many of the next `pieces` each taker gets.
    pub fn deal_many(&mut self, pieces: usize) -> Vec<usize> {
        let mut counts = vec![0; self.speeds.len()];
        (0..pieces).for_each(|_| counts[self.deal(|_, _| true)] += 1);
        counts
    }

    /// A taker that `may_take` refuses, given its count so far, is never asked again.
    fn deal(&mut self, may_take: impl Fn(usize, usize) -> bool) -> usize {
        loop {
            let Reverse((_, taker, count)) = self.next.pop().expect("the limits leave room for all the work");
            if may_take(taker, count) {
                self.next.push(Reverse((
                    ((count + 2) as f64 / self.speeds[taker]).to_bits(),
                    taker,
                    count + 1,
                )));
                return taker;
            }
        }
    }
}
