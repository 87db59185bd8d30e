//! DeepSeek-V3's group-limited routing: a token may use only the experts of its best groups.
//!
//! A group's merit is the sum of its two best biased scores, or as in DeepSeek-V2 its best alone, so the bias takes part
//! in choosing groups. An expert's margin is therefore the nearer of two distances: to the cutoff among experts, and to
//! the cutoff among groups.
//!
//! As in [`select`](crate::select), a row's choices depend on that row alone, come best first, and are distinct
//! whatever the scores hold. The lower index wins a tie.

use std::collections::BTreeSet;

use crate::Cutoff;
use crate::margins::{self, BINS};
use crate::select::Selector;
use crate::tile::TILE_ROWS;

/// Stands in for scores that are not finite, so that sums and differences stay finite.
const SCORE_LIMIT: f32 = 1e30;

/// The experts of a layer form `groups` equal runs, of which each token may use `top_groups`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupLimit {
    /// transformers calls it `n_group`.
    pub groups: usize,
    /// transformers calls it `topk_group`.
    pub top_groups: usize,
    /// Whether a group's merit is its best score alone.
    pub ranks_by_best: bool,
    /// Whether rerouting counts only the groups of the experts that accept the token. In jobs of earlier releases, two choices
    /// in one full group keep each other there, and are both dropped.
    pub leaves_full_groups: bool,
    /// Whether a choice that has room then moves too, if it would keep its token in groups that cannot take all of its choices.
    pub moves_whole_tokens: bool,
}

impl GroupLimit {
    /// Whether it excludes some groups, and leaves each token enough experts. Nothing else may be routed with.
    pub fn suits(&self, experts: usize, top_k: usize) -> bool {
        (1..self.groups).contains(&self.top_groups)
            && experts.is_multiple_of(self.groups)
            && experts / self.groups >= 2
            && experts / self.groups * self.top_groups >= top_k
    }

    /// For each group, whether a token that is `bound` to some experts may take one there, and then finds `wanted` of the
    /// `free` ones in all.
    pub(crate) fn open_groups(
        self,
        experts: usize,
        bound: impl Iterator<Item = u32>,
        free: impl Iterator<Item = u32>,
        wanted: usize,
    ) -> Vec<bool> {
        let group_of = |expert: u32| expert as usize / (experts / self.groups);
        let (used, mut free_g) = (BTreeSet::from_iter(bound.map(group_of)), vec![0; self.groups]);
        free.for_each(|expert| free_g[group_of(expert)] += 1);
        let mut unused = Vec::from_iter((0..self.groups).filter(|group| !used.contains(group)));
        unused.sort_by_key(|&group| std::cmp::Reverse(free_g[group]));
        let spare = self.top_groups.saturating_sub(used.len());
        let is_open = |group| {
            let added = Some(&group).filter(|group| !used.contains(group));
            let further = added.into_iter().chain(unused.iter().filter(|&&it| it != group)).take(spare);
            (added.is_none() || spare > 0)
                && used.iter().chain(further).map(|&it| free_g[it]).sum::<usize>() >= wanted
        };
        (0..self.groups).map(is_open).collect()
    }

    /// Does what [`Selector::select`] does, within the limit.
    pub(crate) fn select(
        self,
        selector: &Selector,
        scores: &[f32],
        first_token: u64,
        chosen: &mut [u32],
        histogram: &mut [i64],
    ) -> u64 {
        let (experts, top_k) = (selector.bias.len(), selector.top_k);
        assert!(self.suits(experts, top_k) && scores.len() * top_k == chosen.len() * experts);
        let (mut columns, mut ranking) = (vec![[0.0; TILE_ROWS]; experts], Ranking::default());
        let tiles = scores.chunks(TILE_ROWS * experts).zip(chosen.chunks_mut(TILE_ROWS * top_k));
        let mut overridden = 0;
        for ((scores, chosen), first_token) in tiles.zip((first_token..).step_by(TILE_ROWS)) {
            let dither = selector.dither.map(|dither| (dither, dither.token_salts(first_token)));
            for (expert, (column, bias)) in columns.iter_mut().zip(selector.bias).enumerate() {
                column.iter_mut().zip(scores.chunks(experts)).for_each(|(it, raw)| *it = raw[expert] + bias);
                dither.iter().for_each(|(dither, salts)| dither.add_to(column, salts, expert));
            }
            for (row, (raw, chosen)) in scores.chunks(experts).zip(chosen.chunks_mut(top_k)).enumerate() {
                ranking.rank(self, top_k, columns.iter().map(|column| column[row]));
                chosen.iter_mut().zip(&ranking.experts).for_each(|(it, &expert)| *it = expert as u32);
                if !histogram.is_empty() {
                    let margins = ranking.margins(self, top_k, selector.cutoff);
                    columns.iter_mut().zip(margins).for_each(|(column, margin)| column[row] = margin);
                }
                ranking.rank(self, top_k, raw.iter().copied());
                let is_overridden = |expert: &&u32| !ranking.experts[..top_k].contains(&(**expert as usize));
                overridden += chosen.iter().filter(is_overridden).count() as u64;
            }
            for (column, counts) in columns.iter().zip(histogram.as_chunks_mut::<BINS>().0) {
                margins::count(column, &[0.0; TILE_ROWS], scores.len() / experts, counts);
            }
        }
        overridden
    }
}

/// One token's groups and experts, in order.
#[derive(Default)]
struct Ranking {
    values: Vec<f32>,
    /// Each group's three best values.
    leaders: Vec<[f32; 3]>,
    merits: Vec<f32>,
    /// The chosen groups and the runner-up, best first.
    groups: Vec<usize>,
    /// The choices and the runner-up, if there is one within the chosen groups.
    experts: Vec<usize>,
}

impl Ranking {
    fn rank(&mut self, limit: GroupLimit, top_k: usize, values: impl Iterator<Item = f32>) {
        let finite = |it: f32| if it.is_nan() { -SCORE_LIMIT } else { it.clamp(-SCORE_LIMIT, SCORE_LIMIT) };
        self.values.clear();
        self.values.extend(values.map(finite));
        let size = self.values.len() / limit.groups;
        self.leaders.clear();
        self.leaders.extend(self.values.chunks(size).map(|group| {
            let insert = |[a, b, c]: [f32; 3], &it: &f32| [a.max(it), b.max(a.min(it)), c.max(b.min(it))];
            group.iter().fold([-SCORE_LIMIT; 3], insert)
        }));
        self.merits.clear();
        let merit = |&[first, second, _]: &[f32; 3]| if limit.ranks_by_best { first } else { first + second };
        self.merits.extend(self.leaders.iter().map(merit));
        keep_best(&mut self.groups, limit.top_groups + 1, 0..limit.groups, &self.merits);
        let open = self.groups[..limit.top_groups].iter().flat_map(|group| group * size..(group + 1) * size);
        keep_best(&mut self.experts, top_k + 1, open, &self.values);
    }

    /// How far each expert's value could fall before it is not chosen, or must rise before it is.
    fn margins(&self, limit: GroupLimit, top_k: usize, kind: Cutoff) -> impl Iterator<Item = f32> {
        let cutoff = |order: &[usize], count: usize, values: &[f32]| match (order.get(count), kind) {
            (None, _) => -SCORE_LIMIT,
            (Some(&runner_up), Cutoff::Midway) => 0.5 * (values[runner_up] + values[order[count - 1]]),
            (Some(&runner_up), _) => values[runner_up],
        };
        let among_experts = cutoff(&self.experts, top_k, &self.values);
        let among_groups = cutoff(&self.groups, limit.top_groups, &self.merits);
        let groups = self.values.chunks(self.values.len() / limit.groups).enumerate();
        groups.flat_map(move |(group, values)| {
            let (lead, [first, second, third]) = (self.merits[group] - among_groups, self.leaders[group]);
            let (last_counted, next) = if limit.ranks_by_best { (first, second) } else { (second, third) };
            let is_open = self.groups[..limit.top_groups].contains(&group);
            values.iter().map(move |&value| {
                let through_group = match is_open {
                    // Once it falls below the best that does not count, that one takes its place in the merit.
                    true if value - next > lead => lead,
                    true => SCORE_LIMIT,
                    false => lead - (last_counted - value).max(0.0),
                };
                through_group.min(value - among_experts)
            })
        })
    }
}

/// Leaves in `best` the `count` candidates with the greatest values, best first.
fn keep_best(best: &mut Vec<usize>, count: usize, candidates: impl Iterator<Item = usize>, values: &[f32]) {
    let beats = |a: usize, b: usize| values[a] > values[b] || (values[a] == values[b] && a < b);
    best.clear();
    for candidate in candidates {
        if best.len() < count || beats(candidate, best[count - 1]) {
            best.truncate(count - 1);
            best.insert(best.partition_point(|&it| beats(it, candidate)), candidate);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trimtab_numerics::Random;

    use super::*;

    fn best_first(values: &[f32]) -> Vec<usize> {
        let mut order: Vec<usize> = (0..values.len()).collect();
        order.sort_by(|&a, &b| values[b].total_cmp(&values[a]));
        order
    }

    proptest! {
        #[test]
        fn choices_match_masking_and_a_stable_sort(
            groups in 2..9usize, size in 2..9usize, k in 1..9usize, rows in 1..150usize, seed: u64,
        ) {
            for ranks_by_best in [false, true] {
                let limit = GroupLimit { groups, top_groups: 1 + seed as usize % (groups - 1), ranks_by_best, leaves_full_groups: false, moves_whole_tokens: false };
                let counted = if ranks_by_best { 1 } else { 2 };
                let (experts, top_k) = (groups * size, k.min(size * limit.top_groups));
                // A coarse grid, so that ties are common.
                let grid = |purpose, len| -> Vec<f32> {
                    (0..len as u64).map(|index| Random::new(seed, purpose).below(index, 16) as f32 / 16.0).collect()
                };
                let (scores, bias) = (grid("scores", rows * experts), grid("bias", experts));
                let mut expected = Vec::new();
                for row in scores.chunks(experts) {
                    let mut biased: Vec<f32> = row.iter().zip(&bias).map(|(score, bias)| score + bias).collect();
                    let merit = |group: &[f32]| best_first(group)[..counted].iter().map(|&it| group[it]).sum();
                    let merits: Vec<f32> = biased.chunks(size).map(merit).collect();
                    for group in &best_first(&merits)[limit.top_groups..] {
                        biased[group * size..][..size].fill(f32::NEG_INFINITY);
                    }
                    expected.extend(best_first(&biased)[..top_k].iter().map(|&expert| expert as u32));
                }
                let (mut chosen, mut histogram) = (vec![0; rows * top_k], vec![0; experts * BINS]);
                limit.select(&Selector::new(&bias, top_k), &scores, 0, &mut chosen, &mut histogram);
                prop_assert_eq!(chosen, expected);
                prop_assert_eq!(histogram.iter().sum::<i64>(), (rows * experts) as i64);
            }
        }
    }

    #[test]
    fn scores_that_are_not_finite_still_choose_distinct_experts() {
        for bad in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
            let (limit, mut chosen) = (
                GroupLimit {
                    groups: 2,
                    top_groups: 1,
                    ranks_by_best: false,
                    leaves_full_groups: false,
                    moves_whole_tokens: false,
                },
                [9; 3],
            );
            limit.select(&Selector::new(&[0.0; 6], 3), &[bad; 6], 0, &mut chosen, &mut [0; 6 * BINS]);
            assert_eq!(chosen, [0, 1, 2]);
        }
    }
}
