//! Top-k over biased scores: the hot loop of routing.
//!
//! A row's choices depend on that row alone. They come best first, the lower expert wins a tie,
//! and they are distinct experts whatever the scores hold, NaN included.

use std::cell::RefCell;

use trimtab_numerics::{LANES, Path, Vector, dispatch};

use crate::Cutoff;
use crate::dither::Dither;
use crate::margins::{self, BINS};
use crate::tile::{Column, TILE_ROWS, transpose};

/// So many columns stay in the first-level cache through all passes over them.
const CACHED_COLUMNS: usize = 64;

thread_local! {
    /// A tile is a megabyte at 4,000 experts: too much to allocate for every sequence.
    static COLUMNS: RefCell<Vec<Column<f32>>> = const { RefCell::new(Vec::new()) };
}

/// Chooses each row's `top_k` experts by `score + bias`, as evaluation and exported models do.
///
/// `scores` is `[rows][experts]` and `chosen` is `[rows][top_k]`.
pub fn top_k(scores: &[f32], bias: &[f32], top_k: usize, chosen: &mut [u32]) {
    Selector::new(bias, top_k).select(scores, 0, chosen, &mut []);
}

/// One way of choosing experts.
pub(crate) struct Selector<'a> {
    pub path: Path,
    pub bias: &'a [f32],
    pub top_k: usize,
    pub dither: Option<&'a Dither>,
    pub cutoff: Cutoff,
}

impl<'a> Selector<'a> {
    /// By biased score alone, on the fastest path.
    pub fn new(bias: &'a [f32], top_k: usize) -> Self {
        Self { path: Path::chosen(), bias, top_k, dither: None, cutoff: Cutoff::Midway }
    }

    /// Fills `chosen` for consecutive tokens, adds their margins to `histogram` unless it is empty,
    /// and returns how many of the choices the raw scores would not have made.
    pub fn select(&self, scores: &[f32], first_token: u64, chosen: &mut [u32], histogram: &mut [i64]) -> u64 {
        let (experts, top_k) = (self.bias.len(), self.top_k);
        assert!(top_k <= experts && scores.len() * top_k == chosen.len() * experts);
        let mut podium =
            Podium { places: vec![Place::VACANT; top_k + 1], raw: vec![Place::VACANT.value; top_k] };
        COLUMNS.with_borrow_mut(|columns| {
            columns.resize(experts, [0.0; TILE_ROWS]);
            let tiles = scores.chunks(TILE_ROWS * experts).zip(chosen.chunks_mut(TILE_ROWS * top_k));
            let mut overridden = 0;
            for ((scores, chosen), first_token) in tiles.zip((first_token..).step_by(TILE_ROWS)) {
                dispatch!(self.path, rank_tile(self, scores, first_token, columns, &mut podium, histogram));
                overridden += podium.write_choices(scores, experts, chosen);
            }
            overridden
        })
    }
}

/// Puts each token's best experts on the podium, and counts the margins.
#[inline(always)]
fn rank_tile<V: Vector>(
    selector: &Selector,
    scores: &[f32],
    first_token: u64,
    columns: &mut [Column<f32>],
    podium: &mut Podium,
    histogram: &mut [i64],
) {
    podium.places.fill(Place::VACANT);
    podium.raw.fill(Place::VACANT.value);
    let token_salts = match selector.dither {
        Some(dither) => dither.token_salts(first_token),
        None => [0; TILE_ROWS],
    };
    for (first, columns) in (0..).step_by(CACHED_COLUMNS).zip(columns.chunks_mut(CACHED_COLUMNS)) {
        transpose::<V>(scores, selector.bias.len(), first, columns);
        podium.offer_raw::<V>(columns);
        for ((expert, column), &bias) in (first..).zip(&mut *columns).zip(&selector.bias[first..]) {
            let mut values = *column;
            for value in &mut values {
                // This also turns NaN into a value that beats a vacant place.
                *value = larger(*value + bias, f32::MIN);
            }
            if let Some(dither) = selector.dither {
                dither.add_to(&mut values, &token_salts, expert);
            }
            *column = values;
        }
        podium.offer::<V>(first as u32, columns);
    }
    let cutoffs = podium.cutoffs(selector.cutoff);
    for (column, counts) in columns.iter().zip(histogram.as_chunks_mut::<BINS>().0) {
        margins::count(column, &cutoffs, scores.len() / columns.len(), counts);
    }
}

/// For each token of a tile, the best experts seen so far, best first.
struct Podium {
    /// The choices and the runner-up, by biased score.
    places: Vec<Place>,
    /// The `top_k` best raw scores.
    raw: Vec<Column<f32>>,
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Place {
    value: Column<f32>,
    /// The bits of a `u32`.
    expert: Column<f32>,
}

impl Place {
    const VACANT: Self = Self { value: [f32::NEG_INFINITY; TILE_ROWS], expert: [0.0; TILE_ROWS] };
}

/// Runs `body` with a list of at least `len` places. Short lists get their own copies of `body`, which keep them in
/// registers.
macro_rules! with_best {
    ($best:ident = [$vacant:expr; $len:expr], $body:block) => {
        match $len {
            ..=2 => with_best!($best = [$vacant; 2] => $body),
            3 => with_best!($best = [$vacant; 3] => $body),
            4..=5 => with_best!($best = [$vacant; 5] => $body),
            6..=9 => with_best!($best = [$vacant; 9] => $body),
            len => with_best!($best = vec![$vacant; len] => $body),
        }
    };
    ($best:ident = $list:expr => $body:block) => {{
        let $best = &mut $list[..];
        $body
    }};
}

/// Inserts an expert among the `best` values and experts: it takes the first place that it beats, and the rest move down.
///
/// The vectors are explicit because the compiler turns such choices into masked stores, which Zen 3 runs from microcode.
#[inline(always)]
fn insert<V: Vector>(best: &mut [[V; 2]], offered: V, expert: V) {
    for place in (1..best.len()).rev() {
        let ([above, expert_above], [held, holder]) = (best[place - 1], best[place]);
        let holder = offered.if_greater(above, expert_above, offered.if_greater(held, expert, holder));
        best[place] = [above.min(offered).max(held), holder];
    }
    let [held, holder] = best[0];
    best[0] = [offered.max(held), offered.if_greater(held, expert, holder)];
}

impl Podium {
    /// Takes in the biased scores of the experts from `first_expert` on.
    #[inline(always)]
    fn offer<V: Vector>(&mut self, first_expert: u32, columns: &[Column<f32>]) {
        for first in (0..TILE_ROWS).step_by(LANES) {
            with_best!(best = [[V::splat(f32::NEG_INFINITY); 2]; self.places.len()], {
                for (best, place) in best.iter_mut().zip(&self.places) {
                    *best = [V::read(&place.value, first), V::read(&place.expert, first)];
                }
                for (expert, column) in (first_expert..).zip(columns) {
                    insert(best, V::read(column, first), V::splat(f32::from_bits(expert)));
                }
                for (place, [value, expert]) in self.places.iter_mut().zip(&*best) {
                    value.write(&mut place.value, first);
                    expert.write(&mut place.expert, first);
                }
            });
        }
    }

    /// Takes in raw scores, and ignores NaN.
    #[inline(always)]
    fn offer_raw<V: Vector>(&mut self, columns: &[Column<f32>]) {
        for first in (0..TILE_ROWS).step_by(LANES) {
            with_best!(best = [V::splat(f32::NEG_INFINITY); self.raw.len()], {
                for (best, raw) in best.iter_mut().zip(&self.raw) {
                    *best = V::read(raw, first);
                }
                for column in columns {
                    let offered = V::read(column, first);
                    for place in (1..best.len()).rev() {
                        best[place] = best[place - 1].min(offered).max(best[place]);
                    }
                    best[0] = offered.max(best[0]);
                }
                for (raw, value) in self.raw.iter_mut().zip(&*best) {
                    value.write(raw, first);
                }
            });
        }
    }

    #[inline(always)]
    fn cutoffs(&self, kind: Cutoff) -> Column<f32> {
        let mut cutoffs = self.places[self.raw.len()].value;
        if kind == Cutoff::Midway {
            for (cutoff, last_choice) in cutoffs.iter_mut().zip(&self.places[self.raw.len() - 1].value) {
                *cutoff = 0.5 * (*cutoff + last_choice);
            }
        }
        cutoffs
    }

    /// Returns how many choices score below the router's own last choice.
    fn write_choices(&self, scores: &[f32], experts: usize, chosen: &mut [u32]) -> u64 {
        let top_k = self.raw.len();
        let mut overridden = 0;
        for (choice, place) in self.places[..top_k].iter().enumerate() {
            let rows = scores.chunks_exact(experts).zip(chosen.chunks_exact_mut(top_k));
            for ((scores, chosen), (&expert, &bar)) in rows.zip(place.expert.iter().zip(&self.raw[top_k - 1]))
            {
                let expert = expert.to_bits();
                chosen[choice] = expert;
                overridden += u64::from(scores[expert as usize] < bar);
            }
        }
        overridden
    }
}

/// One instruction, which `f32::max` is not. Gives `b` if `a` is NaN.
#[inline(always)]
fn larger(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trimtab_numerics::Random;

    use super::*;

    /// Scores on a coarse grid, so that ties are common.
    fn grid(purpose: &str, seed: u64, len: usize) -> Vec<f32> {
        (0..len as u64).map(|index| Random::new(seed, purpose).below(index, 16) as f32 / 16.0).collect()
    }

    proptest! {
        #[test]
        fn every_path_matches_a_stable_sort(experts in 1..150usize, k in 1..13usize, rows in 1..150usize, seed: u64) {
            let top_k = k.min(experts);
            let (scores, bias) = (grid("scores", seed, rows * experts), grid("bias", seed, experts));
            let (mut expected, mut overridden) = (Vec::new(), 0);
            for row in scores.chunks(experts) {
                let mut order: Vec<usize> = (0..experts).collect();
                order.sort_by(|&a, &b| (row[b] + bias[b]).total_cmp(&(row[a] + bias[a])));
                for &expert in &order[..top_k] {
                    expected.push(expert as u32);
                    overridden += u64::from(row.iter().filter(|&&score| score > row[expert]).count() >= top_k);
                }
            }
            for path in Path::available() {
                let mut chosen = vec![0; rows * top_k];
                let selector = Selector { path, ..Selector::new(&bias, top_k) };
                prop_assert_eq!(selector.select(&scores, 0, &mut chosen, &mut []), overridden);
                prop_assert_eq!(&chosen, &expected);
            }
        }

        #[test]
        fn neither_path_nor_cut_changes_choices_or_margins(experts in 3..150usize, cut in 0..150usize, seed: u64) {
            let (scores, bias) = (grid("scores", seed, 150 * experts), grid("bias", seed, experts));
            let dither = Dither::new(Random::new(seed, "dither"), experts, 0.01);
            let route = |path, cut: usize| {
                let (mut chosen, mut histogram) = (vec![0; 150 * 2], vec![0; experts * BINS]);
                let selector = Selector { path, dither: Some(&dither), ..Selector::new(&bias, 2) };
                selector.select(&scores[..cut * experts], 0, &mut chosen[..cut * 2], &mut histogram);
                selector.select(&scores[cut * experts..], cut as u64, &mut chosen[cut * 2..], &mut histogram);
                (chosen, histogram)
            };
            let whole = route(Path::available()[0], 0);
            prop_assert_eq!(whole.1.iter().sum::<i64>(), 150 * experts as i64);
            for path in Path::available() {
                prop_assert_eq!(&route(path, cut), &whole);
            }
        }
    }

    #[test]
    fn scores_that_are_not_finite_still_choose_distinct_experts() {
        for bad in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
            let mut chosen = [9; 3];
            let selector = Selector::new(&[0.0; 4], 3);
            selector.select(&[bad; 4], 0, &mut chosen, &mut [0; 4 * BINS]);
            assert_eq!(chosen, [0, 1, 2]);
        }
    }
}
