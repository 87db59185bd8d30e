//! A product's second checksum, in which each sum has a weight of its own. Errors that cancel in the plain one do not cancel here.
//!
//! With weights `u` for the rows and `w` for the columns, a span's weighted sums add up to
//! `Σk (Σi u[i] a[i][k]) (Σj w[j] b[k][j])`, modulo 2^32. The factors are added up for each product, so it takes no memory.
#![allow(clippy::needless_range_loop)]

use super::bytes::halves;
use super::factor_sums::flips_and_bias;
use super::kernel::start_of;
use super::{BLOCK_WORDS, HALF, SPAN, SPAN_WORDS};
use crate::product::factors::{Factor, PANEL};
use crate::{LANES, Path, Vector, dispatch};

/// Weights repeat after so many rows or columns. It is a prime, so no tile or panel has the period.
const PERIOD: usize = 1021;

/// Distinct odd `i16` in no simple order: as the low halves of words, and as the high ones.
static WEIGHTS: [[f32; PERIOD + PANEL]; 2] = {
    let (mut weights, mut at) = ([[0.0; PERIOD + PANEL]; 2], 0);
    while at < PERIOD + PANEL {
        // Each step is a bijection of 14 bits.
        let mixed = (at % PERIOD) as u32 * 0x278d % (1 << 14);
        let mixed = (mixed ^ mixed >> 7) * 0x1b35 % (1 << 14);
        let weight = 2 * (mixed ^ mixed >> 7) + 1;
        (weights[0][at], weights[1][at]) = (f32::from_bits(weight), f32::from_bits(weight << 16));
        at += 1;
    }
    weights
};

/// Those of a factor's rows or columns in one span.
#[derive(Clone, Copy)]
pub(super) struct Weights(usize);

impl Weights {
    #[inline(always)]
    pub fn of_rows_and_columns(span: usize) -> [Self; 2] {
        [Self(span * 389), Self(PERIOD / 2 + span * 151)]
    }

    /// As `i32`, for the panel that begins at `first`.
    #[inline(always)]
    pub fn of_panel(self, first: usize) -> &'static [f32] {
        self.in_half(0, first)
    }

    #[inline(always)]
    fn in_half(self, half: usize, first: usize) -> &'static [f32] {
        &WEIGHTS[half][(self.0 + first) % PERIOD..][..PANEL]
    }
}

/// What the weighted sums of the whole product must add up to, in lanes. It is not compiled again for each kernel.
#[inline(never)]
pub(super) fn expected(left: &Factor, right: &Factor) -> [f32; LANES] {
    dispatch!(Path::chosen(), expected_on(left, right))
}

#[inline(always)]
fn expected_on<V: Vector>(left: &Factor, right: &Factor) -> [f32; LANES] {
    let mut lanes = [0.0; LANES];
    match left.shape.rounding.is_to_bytes() {
        true => total::<V, 4>(left, right).store(&mut lanes),
        false => total::<V, 2>(left, right).store(&mut lanes),
    }
    lanes
}

/// A word holds so many `VALUES`.
#[inline(always)]
fn total<V: Vector, const VALUES: usize>(left: &Factor, right: &Factor) -> V {
    let (shape, zero) = (&left.shape, V::splat(0.0));
    let mut total = zero;
    for span in 0..shape.depth.div_ceil(SPAN) {
        let words = match VALUES {
            4 => BLOCK_WORDS,
            _ => SPAN_WORDS.min(shape.words(shape.depth) - span * SPAN_WORDS),
        };
        let [rows, columns] = Weights::of_rows_and_columns(span);
        for word in (0..words).step_by(HALF) {
            let a = add_up_run::<V, VALUES>(left, span, word, rows);
            let b = add_up_run::<V, VALUES>(right, span, word, columns);
            for value in 0..VALUES {
                total = total.add_integers(a[value].multiply_integers(b[value]).first_or(words - word, zero));
            }
        }
    }
    total
}

/// The weighted sums over all of a factor's rows or columns, for each value of the run that begins at `word` of a span.
#[inline(always)]
fn add_up_run<V: Vector, const VALUES: usize>(
    factor: &Factor,
    span: usize,
    word: usize,
    weights: Weights,
) -> [V; VALUES] {
    let (shape, zero) = (&factor.shape, V::splat(0.0));
    let (flips, bias) = flips_and_bias::<V>(shape, word / HALF);
    let (coding, mut sums) = ([flips, halves(-bias, -bias)], [zero; VALUES]);
    let run = word / BLOCK_WORDS * shape.block_step + word % BLOCK_WORDS * shape.word_step;
    let panel = |first: usize| {
        let words = &factor.words[start_of(factor, span, first) + run..];
        (words, weights.in_half(0, first), weights.in_half(1, first), PANEL.min(shape.outer - first))
    };
    let panels = (0..shape.outer).step_by(PANEL).map(panel);
    if shape.word_step == 1 {
        for (words, low, high, rows) in panels {
            for row in 0..rows {
                let words = V::read(&words[row * BLOCK_WORDS..][..LANES], 0);
                add(&mut sums, words, coding, [V::splat(low[row]), V::splat(high[row])]);
            }
        }
        return sums;
    }
    let mut by_word = [sums; HALF];
    for (words, low, high, columns) in panels {
        let (words, mut weights) = (&words[..HALF * PANEL], [[zero; 2]; PANEL / LANES]);
        for j in 0..weights.len() {
            let lanes = columns.saturating_sub(j * LANES);
            weights[j] = [
                V::read(low, j * LANES).first_or(lanes, zero),
                V::read(high, j * LANES).first_or(lanes, zero),
            ];
        }
        for word in 0..HALF {
            for j in 0..weights.len() {
                add(&mut by_word[word], V::read(words, word * PANEL + j * LANES), coding, weights[j]);
            }
        }
    }
    for value in 0..VALUES {
        let mut lines = [zero; HALF];
        for word in 0..HALF {
            lines[word] = by_word[word][value];
        }
        sums[value] = V::sums::<true>(&lines);
    }
    sums
}

#[inline(always)]
fn add<V: Vector, const VALUES: usize>(
    sums: &mut [V; VALUES],
    words: V,
    [flips, unbias]: [V; 2],
    weights: [V; 2],
) {
    for value in 0..VALUES {
        let byte = 1 << (value / 2 * 8);
        let words = match VALUES {
            4 => {
                V::splat(0.0).or_difference(words, flips).byte_products(halves(byte, byte)).add_words(unbias)
            }
            _ => words,
        };
        sums[value] = sums[value].add_word_products(words, weights[value % 2]);
    }
}
