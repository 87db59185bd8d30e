//! The sums over each panel of a factor of integers, from which a product's checksum follows.
//!
//! They are made once, when the factor is packed, and lie beside its scales. A view that cuts a panel needs that
//! panel's sums made again.
//!
//! A bit that flips in a packed factor changes the checksum by a multiple of the other factor's sum, which may be zero. So a
//! product also adds up each panel again afterwards, and any one flipped bit changes those sums.
#![allow(unsafe_code, clippy::needless_range_loop)]

use super::bytes::{bias_of, flip_signs, halves};

use super::kernel::{load, start_of};
use super::multipliers::Multiplier;
use super::{BLOCK_WORDS, HALF, SPAN, SPAN_WORDS};
use crate::product::factors::{Factor, PANEL, Shape};
use crate::product::packing::Place;
use crate::{LANES, Vector};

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
#[inline(always)]
pub(super) fn write_sums<V: Vector, const BYTES: bool>(Place { words, scales, shape }: Place) {
    for first in (0..shape.outer).step_by(PANEL) {
        for span in 0..shape.depth.div_ceil(SPAN) {
            write_panel_sums::<V, BYTES>(Place { words, scales, shape }, span, first);
        }
    }
}

/// Likewise for one span of the panel that begins at `first`.
#[inline(always)]
pub(super) fn write_panel_sums<V: Vector, const BYTES: bool>(
    Place { words, scales, shape }: Place,
    span: usize,
    first: usize,
) {
    let (low, high) = scales[place_of(&shape, span, first, 0)..].split_at_mut(shape.scales_to_offsets);
    let factor = Factor { words, scales: &[], shape };
    add_up::<V, BYTES>(&factor, span, first, [&mut low[..SPAN_WORDS], &mut high[..SPAN_WORDS]]);
}

/// The sums over the panel of a view that begins at `first`.
#[inline(always)]
pub(super) fn sums_of<'a, M: Multiplier>(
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
    match M::BYTES {
        true => add_up::<M::V, true>(factor, span, first, [low, high]),
        false => add_up::<M::V, false>(factor, span, first, [low, high]),
    }
    [low, high]
}

/// Whether each panel that a view reaches still has the sums that it was packed with.
#[inline(always)]
pub(super) fn is_intact<V: Vector>(view: &Factor) -> bool {
    let (shape, mut differences) = (Shape { outer: view.shape.summed_outer, ..view.shape }, V::splat(0.0));
    let (factor, is_bytes) = (&Factor { shape, ..*view }, shape.rounding.is_to_bytes());
    let mut sums: Sums = [[0.0; SPAN_WORDS]; 2];
    for first in (0..view.shape.outer.min(shape.outer)).step_by(PANEL) {
        for span in 0..shape.depth.div_ceil(SPAN) {
            let [low, high] = &mut sums;
            match is_bytes {
                true => add_up::<V, true>(factor, span, first, [low, high]),
                false => add_up::<V, false>(factor, span, first, [low, high]),
            }
            for half in usize::from(is_bytes)..2 {
                let packed = &factor.scales[place_of(&shape, span, first, half)..][..SPAN_WORDS];
                for at in (0..SPAN_WORDS).step_by(LANES) {
                    differences = differences.or_difference(V::read(&sums[half], at), V::read(packed, at));
                }
            }
        }
    }
    differences.largest_bits() == 0
}

#[inline(always)]
fn add_up<V: Vector, const BYTES: bool>(
    factor: &Factor,
    span: usize,
    first: usize,
    [low, high]: [&mut [f32]; 2],
) {
    let (shape, start) = (&factor.shape, start_of(factor, span, first));
    if BYTES {
        return add_up_bytes::<V>(shape, &factor.words[start..], PANEL.min(shape.outer - first), high);
    }
    let (outer, words) = (PANEL.min(shape.outer - first), shape.words(shape.depth) - span * SPAN_WORDS);
    for word in (0..SPAN_WORDS).step_by(HALF) {
        let (zero, lanes) = (V::splat(0.0), words.saturating_sub(word));
        let at = start + word / BLOCK_WORDS * shape.block_step + word % BLOCK_WORDS * shape.word_step;
        let sums = match shape.word_step {
            _ if lanes == 0 => [zero; 2],
            1 => over_rows::<V>(&factor.words[at..], outer),
            _ if outer == PANEL => over_columns::<V>(&factor.words[at..], PANEL),
            _ => over_columns::<V>(&factor.words[at..], outer),
        };
        sums[0].first_or(lanes, zero).write(low, word);
        sums[1].first_or(lanes, zero).write(high, word);
    }
}

/// For each run, the sums of the even bytes and then those of the odd ones. They are added up unsigned, so that no half
/// of a word borrows from the other.
#[inline(always)]
fn add_up_bytes<V: Vector>(shape: &Shape, words: &[f32], outer: usize, sums: &mut [f32]) {
    let zero = V::splat(0.0);
    for run in 0..2 {
        let (flips, bias) = flips_and_bias(shape, run);
        let (words, mut totals) = (&words[run * HALF * shape.word_step..], [zero; 2]);
        if shape.word_step == 1 {
            let words = words[..(outer - 1) * BLOCK_WORDS + HALF].as_ptr();
            for row in 0..outer {
                // SAFETY: `words` was just cut after the last row's run.
                totals =
                    add_bytes(totals, zero.or_difference(unsafe { load(words, row * BLOCK_WORDS) }, flips));
            }
        } else if outer == PANEL {
            totals = bytes_over_columns(words, PANEL, flips);
        } else {
            totals = bytes_over_columns(words, outer, flips);
        }
        let excess = bias * outer as i16;
        for odd in 0..2 {
            totals[odd].add_words(halves(-excess, -excess)).write(sums, (2 * run + odd) * HALF);
        }
    }
}

/// With these bits flipped, the bytes of a run are unsigned, and too large by the bias.
#[inline(always)]
pub(super) fn flips_and_bias<V: Vector>(shape: &Shape, run: usize) -> (V, i16) {
    match run == usize::from(shape.is_left) {
        true => (flip_signs(V::splat(0.0)), 128),
        false => (V::splat(0.0), bias_of(shape)),
    }
}

#[inline(always)]
fn add_bytes<V: Vector>([even, odd]: [V; 2], bytes: V) -> [V; 2] {
    [even.add_words(bytes.byte_products(halves(1, 1))), odd.add_words(bytes.byte_products(halves(256, 256)))]
}

#[inline(always)]
fn bytes_over_columns<V: Vector>(words: &[f32], columns: usize, flips: V) -> [V; 2] {
    let (words, zero) = (&words[..HALF * PANEL], V::splat(0.0));
    let [mut even, mut odd] = [[zero; HALF]; 2];
    for word in 0..HALF {
        let mut totals = [zero; 2];
        for at in (0..PANEL).step_by(LANES) {
            let bytes = zero.or_difference(V::read(words, word * PANEL + at), flips);
            totals = add_bytes(totals, bytes.first_or(columns.saturating_sub(at), zero));
        }
        [even[word], odd[word]] = totals;
    }
    [V::sums::<true>(&even), V::sums::<true>(&odd)]
}

/// Adds the halves of two vectors of words to `sums`. The sum of two integers is still an `i16`.
#[inline(always)]
fn add_two<V: Vector>(sums: [V; 2], a: V, b: V) -> [V; 2] {
    let (words, low, high) = (a.add_words(b), V::splat(f32::from_bits(1)), V::splat(f32::from_bits(1 << 16)));
    [sums[0].add_word_products(words, low), sums[1].add_word_products(words, high)]
}

/// One run of a factor whose rows lie one after another.
#[inline(always)]
fn over_rows<V: Vector>(words: &[f32], rows: usize) -> [V; 2] {
    let (words, zero) = (words[..(rows - 1) * BLOCK_WORDS + HALF].as_ptr(), V::splat(0.0));
    let mut sums = [zero; 2];
    // SAFETY: `words` was just cut after the last row's run.
    unsafe {
        for pair in 0..rows / 2 {
            let at = 2 * pair * BLOCK_WORDS;
            sums = add_two(sums, load(words, at), load(words, at + BLOCK_WORDS));
        }
        if rows % 2 == 1 {
            sums = add_two(sums, load(words, (rows - 1) * BLOCK_WORDS), zero);
        }
    }
    sums
}

/// One run of a factor whose columns lie side by side.
#[inline(always)]
fn over_columns<V: Vector>(words: &[f32], columns: usize) -> [V; 2] {
    let (words, zero) = (&words[..HALF * PANEL], V::splat(0.0));
    let [mut low, mut high] = [[zero; HALF]; 2];
    for word in 0..HALF {
        let mut lines = [zero; PANEL / LANES];
        for j in 0..lines.len() {
            lines[j] =
                V::read(words, word * PANEL + j * LANES).first_or(columns.saturating_sub(j * LANES), zero);
        }
        [low[word], high[word]] = add_two(add_two([zero; 2], lines[0], lines[1]), lines[2], lines[3]);
    }
    [V::sums::<true>(&low), V::sums::<true>(&high)]
}
