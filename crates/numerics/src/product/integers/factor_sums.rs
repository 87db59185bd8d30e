//! The sums over each panel of a factor of integers, from which a product's checksum follows.
//!
//! They are made once, when the factor is packed, and lie beside its scales. A view that cuts a panel needs that
//! panel's sums made again.
//!
//! A bit that flips in a packed factor changes the checksum by a multiple of the other factor's sum, which may be zero. So a
//! product also adds up each panel again right after its last use, and any one flipped bit changes those sums. The same pass
//! makes the [`weighted_sums`](super::weighted_sums).
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::mem::MaybeUninit;

use super::bytes::{bias_of, flip_signs, halves};
use super::kernel::{load, start_of};
use super::weighted_sums::{PanelWeights, WeightedSums, Weights};
use super::{BLOCK_WORDS, HALF, SPAN, SPAN_WORDS, WrongProduct};
use crate::product::factors::{Factor, PANEL, Shape};
use crate::product::packing::Place;
use crate::{LANES, Path, Vector, dispatch};

/// For one span of a panel, the sums of the low halves of each word and those of the high halves, as `i32`. They are zero
/// past the factor's depth. Those of bytes are `i16`, and take only the second row.
pub(super) type Sums = [[f32; SPAN_WORDS]; 2];

// Each half of a panel's sums takes the place of its columns in a row like that of the scales.
const _: () = assert!(SPAN_WORDS == PANEL && HALF == LANES);

#[inline(always)]
fn place_of(shape: &Shape, span: usize, first: usize, half: usize) -> usize {
    shape.scale_of(span, first) + (2 + half) * shape.scales_to_offsets
}

/// Completes a factor whose words have been written.
pub(super) fn write_sums(Place { words, scales, shape }: Place) {
    for first in (0..shape.outer).step_by(PANEL) {
        for span in 0..shape.depth.div_ceil(SPAN) {
            write_panel_sums(Place { words, scales, shape }, span, first);
        }
    }
}

/// Likewise for one span of the panel that begins at `first`.
#[inline]
pub(super) fn write_panel_sums(Place { words, scales, shape }: Place, span: usize, first: usize) {
    if shape.summed_outer > 0 {
        let (low, high) = scales[place_of(&shape, span, first, 0)..].split_at_mut(shape.scales_to_offsets);
        let (factor, sums) =
            (Factor { words, scales: &[], shape }, [&mut low[..SPAN_WORDS], &mut high[..SPAN_WORDS]]);
        plain_sums(&factor, span, first, sums);
    }
}

/// The sums over the panel of a view that begins at `first`.
#[inline(always)]
pub(super) fn sums_of<'a>(
    factor: &Factor<'a>,
    span: usize,
    first: usize,
    room: &'a mut Sums,
) -> [&'a [f32]; 2] {
    let shape = &factor.shape;
    if shape.summed_outer.min(first + PANEL) == shape.outer.min(first + PANEL) {
        let [low, high] = [place_of(shape, span, first, 0), place_of(shape, span, first, 1)];
        return [&factor.scales[low..][..SPAN_WORDS], &factor.scales[high..][..SPAN_WORDS]];
    }
    let [low, high] = room;
    plain_sums(factor, span, first, [low, high]);
    [low, high]
}

/// It is not compiled again for each kernel and each way of packing.
#[inline(never)]
fn plain_sums(factor: &Factor, span: usize, first: usize, sums: [&mut [f32]; 2]) {
    match factor.shape.rounding.is_to_bytes() {
        true => dispatch!(Path::chosen(), sums_of_bytes(factor, span, first, sums)),
        false => dispatch!(Path::chosen(), sums_of_words(factor, span, first, sums)),
    }
}

#[inline(always)]
fn sums_of_bytes<V: Vector>(factor: &Factor, span: usize, first: usize, sums: [&mut [f32]; 2]) {
    add_up::<V, true, false>(factor, span, first, sums, (&PanelWeights::NONE, &mut []));
}

#[inline(always)]
fn sums_of_words<V: Vector>(factor: &Factor, span: usize, first: usize, sums: [&mut [f32]; 2]) {
    add_up::<V, false, false>(factor, span, first, sums, (&PanelWeights::NONE, &mut []));
}

/// Adds one span of the panel of a view that begins at `first` to `weighted`.
///
/// # Panics
///
/// With [`WrongProduct`], unless the panel still has the sums that it was packed with.
#[inline(never)]
pub(super) fn audit(view: &Factor, span: usize, first: usize, weights: Weights, weighted: &mut WeightedSums) {
    let is_intact = match view.shape.rounding.is_to_bytes() {
        true => dispatch!(Path::chosen(), audit_bytes(view, span, first, weights, weighted)),
        false => dispatch!(Path::chosen(), audit_words(view, span, first, weights, weighted)),
    };
    if !is_intact {
        std::panic::resume_unwind(Box::new(WrongProduct));
    }
}

#[inline(always)]
fn audit_bytes<V: Vector>(
    view: &Factor,
    span: usize,
    first: usize,
    weights: Weights,
    weighted: &mut WeightedSums,
) -> bool {
    audit_on::<V, true>(view, span, first, weights, weighted)
}

#[inline(always)]
fn audit_words<V: Vector>(
    view: &Factor,
    span: usize,
    first: usize,
    weights: Weights,
    weighted: &mut WeightedSums,
) -> bool {
    audit_on::<V, false>(view, span, first, weights, weighted)
}

#[inline(always)]
fn audit_on<V: Vector, const BYTES: bool>(
    view: &Factor,
    span: usize,
    first: usize,
    weights: Weights,
    weighted: &mut WeightedSums,
) -> bool {
    // The packed sums cover the whole panel, and what lies past the view's end has no weight.
    let weights = weights.within_panel::<V>(first, view.shape.outer - first);
    let shape = Shape { outer: view.shape.outer.max(view.shape.summed_outer), ..view.shape };
    let (mut sums, mut differences): (Sums, _) = ([[0.0; SPAN_WORDS]; 2], V::splat(0.0));
    let [low, high] = &mut sums;
    add_up::<V, BYTES, true>(&Factor { shape, ..*view }, span, first, [low, high], (&weights, weighted));
    if shape.summed_outer <= first {
        return true;
    }
    for half in usize::from(BYTES)..2 {
        let packed = &view.scales[place_of(&shape, span, first, half)..][..SPAN_WORDS];
        for at in 0..SPAN_WORDS / LANES {
            differences =
                differences.or_difference(V::read(&sums[half], at * LANES), V::read(packed, at * LANES));
        }
    }
    differences.largest_bits() == 0
}

/// For each word of a run, two plain sums, and then a weighted one for each of its values. The plain ones of bytes are those
/// of the even bytes and of the odd ones. Bytes are added up unsigned, so that no half of a word borrows from the other.
type Terms<V> = [V; TERMS];
const TERMS: usize = 6;

#[inline(always)]
fn add_up<V: Vector, const BYTES: bool, const WEIGHTED: bool>(
    factor: &Factor,
    span: usize,
    first: usize,
    [low, high]: [&mut [f32]; 2],
    (weights, weighted): (&PanelWeights, &mut [f32]),
) {
    let (shape, start, zero) = (&factor.shape, start_of(factor, span, first), V::splat(0.0));
    let outer = PANEL.min(shape.outer - first);
    let (runs, values) = if BYTES { (2, 4) } else { (4, 2) };
    for run in 0..runs {
        let word = run * HALF;
        let lanes =
            if BYTES { HALF } else { shape.words(shape.depth).saturating_sub(span * SPAN_WORDS + word) };
        let at = start + word / BLOCK_WORDS * shape.block_step + word % BLOCK_WORDS * shape.word_step;
        let (flips, bias) = if BYTES { flips_and_bias(shape, run) } else { (zero, 0) };
        let terms = match shape.word_step {
            _ if lanes == 0 => [zero; TERMS],
            1 => over_rows::<V, BYTES, WEIGHTED>(&factor.words[at..], outer, flips, weights),
            _ if outer == PANEL => {
                over_columns::<V, BYTES, WEIGHTED>(&factor.words[at..], PANEL, flips, weights)
            }
            _ => over_columns::<V, BYTES, WEIGHTED>(&factor.words[at..], outer, flips, weights),
        };
        if BYTES {
            let excess = bias * outer as i16;
            terms[0].add_words(halves(-excess, -excess)).write(high, 2 * word);
            terms[1].add_words(halves(-excess, -excess)).write(high, 2 * word + HALF);
        } else {
            terms[0].first_or(lanes, zero).write(low, word);
            terms[1].first_or(lanes, zero).write(high, word);
        }
        if WEIGHTED {
            let unbias = V::splat(f32::from_bits((-i32::from(bias) * weights.total) as u32));
            for value in 0..values {
                let (at, term) = ((run * values + value) * LANES, terms[2 + value].add_integers(unbias));
                V::read(weighted, at).add_integers(term.first_or(lanes, zero)).write(weighted, at);
            }
        }
    }
}

/// With these bits flipped, the bytes of a run are unsigned, and too large by the bias.
#[inline(always)]
fn flips_and_bias<V: Vector>(shape: &Shape, run: usize) -> (V, i16) {
    match run == usize::from(shape.is_left) {
        true => (flip_signs(V::splat(0.0)), 128),
        false => (V::splat(0.0), bias_of(shape)),
    }
}

/// Adds two vectors of words, each with its weights for the low and the high halves.
#[inline(always)]
fn add_two<V: Vector, const BYTES: bool, const WEIGHTED: bool>(
    terms: &mut Terms<V>,
    words: [V; 2],
    weights: [[V; 2]; 2],
) {
    if !BYTES {
        // The sum of two integers is still an `i16`.
        let both = words[0].add_words(words[1]);
        terms[0] = terms[0].add_word_products(both, halves(1, 0));
        terms[1] = terms[1].add_word_products(both, halves(0, 1));
    }
    for line in 0..2 {
        for odd in 0..if BYTES { 2 } else { 1 } {
            let mut values = words[line];
            if BYTES {
                values = values.byte_products(halves(1 << (8 * odd), 1 << (8 * odd)));
                terms[odd] = terms[odd].add_words(values);
            }
            if WEIGHTED {
                terms[2 + 2 * odd] = terms[2 + 2 * odd].add_word_products(values, weights[line][0]);
                terms[3 + 2 * odd] = terms[3 + 2 * odd].add_word_products(values, weights[line][1]);
            }
        }
    }
}

/// One run of a factor whose rows lie one after another.
#[inline(always)]
fn over_rows<V: Vector, const BYTES: bool, const WEIGHTED: bool>(
    words: &[f32],
    rows: usize,
    flips: V,
    weights: &PanelWeights,
) -> Terms<V> {
    let (words, zero) = (words[..(rows - 1) * BLOCK_WORDS + HALF].as_ptr(), V::splat(0.0));
    let mut terms = [zero; TERMS];
    // SAFETY: `words` was just cut after the last row's run.
    unsafe {
        for pair in 0..rows / 2 {
            let (first, second) =
                (load(words, 2 * pair * BLOCK_WORDS), load(words, (2 * pair + 1) * BLOCK_WORDS));
            let lines = [zero.or_difference(first, flips), zero.or_difference(second, flips)];
            add_two::<V, BYTES, WEIGHTED>(&mut terms, lines, weights.of_two_rows(pair));
        }
        if rows % 2 == 1 {
            let lines = [zero.or_difference(load(words, (rows - 1) * BLOCK_WORDS), flips), zero];
            add_two::<V, BYTES, WEIGHTED>(&mut terms, lines, weights.of_two_rows(rows / 2));
        }
    }
    terms
}

/// One run of a factor whose columns lie side by side.
#[inline(always)]
fn over_columns<V: Vector, const BYTES: bool, const WEIGHTED: bool>(
    words: &[f32],
    columns: usize,
    flips: V,
    weights: &PanelWeights,
) -> Terms<V> {
    let (words, zero) = (&words[..HALF * PANEL], V::splat(0.0));
    let count = if !WEIGHTED {
        2
    } else if BYTES {
        TERMS
    } else {
        4
    };
    let weights = [weights.of_two_lines(0), weights.of_two_lines(1)];
    // Unless it is hidden, the compiler copies the whole array to set each vector.
    let mut by_word = [[MaybeUninit::<V>::uninit(); HALF]; TERMS];
    let by_word = std::hint::black_box(&mut by_word);
    for word in 0..HALF {
        let mut terms = [zero; TERMS];
        for pair in 0..2 {
            let mut lines = [zero; 2];
            for line in 0..2 {
                let at = (2 * pair + line) * LANES;
                let words = zero.or_difference(V::read(words, word * PANEL + at), flips);
                lines[line] = words.first_or(columns.saturating_sub(at), zero);
            }
            add_two::<V, BYTES, WEIGHTED>(&mut terms, lines, weights[pair]);
        }
        for term in 0..count {
            by_word[term][word].write(terms[term]);
        }
    }
    let mut terms = [zero; TERMS];
    for term in 0..count {
        // SAFETY: the loop above has written all words of so many terms.
        terms[term] = V::sums::<true>(unsafe { &*by_word[term].as_ptr().cast() });
    }
    terms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Left, Products, Random, Right, Rounding, View};

    #[test]
    fn every_path_finds_the_same_weighted_sums_and_every_flipped_word() {
        let values = Vec::from_iter((0..SPAN as u64 * 51).map(|at| Random::new(1, "values").normal(at)));
        for rounding in [Rounding::Int16, Rounding::Int8, Rounding::Int7] {
            let (products, (mut left, mut right)) =
                (Products { path: Path::PORTABLE, rounding }, <(Left, Right)>::default());
            let factors = [
                left.pack(products, View::new(&values, SPAN)).0,
                right.pack(products, View::new(&values, 51)).0,
            ];
            let audited = |path, view: &Factor| {
                let ([weights, _], mut sums) = (Weights::of_rows_and_columns(0), [0.0; SPAN]);
                let is_intact = match rounding.is_to_bytes() {
                    true => dispatch!(path, audit_bytes(view, 0, 0, weights, &mut sums)),
                    false => dispatch!(path, audit_words(view, 0, 0, weights, &mut sums)),
                };
                is_intact.then(|| sums.map(f32::to_bits))
            };
            for (path, factor) in Path::available().into_iter().flat_map(|path| factors.map(|it| (path, it)))
            {
                let (shape, view) = (factor.shape, factor.outer(0..40));
                assert!(
                    audited(path, &view).is_some() && audited(path, &view) == audited(Path::PORTABLE, &view)
                );
                for (outer, word) in
                    (0..51).flat_map(|outer| (0..shape.words(SPAN)).map(move |word| (outer, word)))
                {
                    let at = shape.start_of(outer)
                        + word / BLOCK_WORDS * shape.block_step
                        + word % BLOCK_WORDS * shape.word_step;
                    let mut words = view.words.to_vec();
                    words[at] = f32::from_bits(words[at].to_bits() ^ 1 << ((outer + word) % 32));
                    assert!(
                        audited(path, &Factor { words: &words, ..view }).is_none(),
                        "{path} {outer} {word}"
                    );
                }
            }
        }
    }
}
