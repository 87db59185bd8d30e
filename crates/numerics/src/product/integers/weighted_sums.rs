//! A product's second checksum, in which each sum has a weight of its own. Errors that cancel in the plain one do not cancel here.
//!
//! With weights `u` for the rows and `w` for the columns, a span's weighted sums add up to
//! `Σk (Σi u[i] a[i][k]) (Σj w[j] b[k][j])`, modulo 2^32. The factors are added up for each product, so it takes no memory.

use super::SPAN;
use crate::product::factors::PANEL;
use crate::{LANES, Vector};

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

/// The sum of all weights before each place.
static TOTALS: [i32; PERIOD + PANEL + 1] = {
    let (mut totals, mut at) = ([0; PERIOD + PANEL + 1], 0);
    while at < PERIOD + PANEL {
        totals[at + 1] = totals[at] + WEIGHTS[0][at].to_bits() as i32;
        at += 1;
    }
    totals
};

/// For each place in one span, the weighted sum over a factor's rows or columns, as an `i32`.
pub(super) type WeightedSums = [f32; SPAN];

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

    /// Those of its first `count` rows or columns.
    #[inline(always)]
    pub fn within_panel<V: Vector>(self, first: usize, count: usize) -> PanelWeights {
        let start = (self.0 + first) % PERIOD;
        let total = TOTALS[start + count.min(PANEL)] - TOTALS[start];
        let mut weights = PanelWeights { halves: [[0.0; PANEL]; 2], total };
        for half in 0..2 {
            for line in 0..PANEL / LANES {
                let all = V::read(self.in_half(half, first), line * LANES);
                all.first_or(count.saturating_sub(line * LANES), V::splat(0.0))
                    .write(&mut weights.halves[half], line * LANES);
            }
        }
        weights
    }

    #[inline(always)]
    fn in_half(self, half: usize, first: usize) -> &'static [f32] {
        &WEIGHTS[half][(self.0 + first) % PERIOD..][..PANEL]
    }
}

/// Those of one panel, with zeros past the end of the view.
#[repr(align(64))]
pub(super) struct PanelWeights {
    /// As the low halves of words, and as the high ones.
    halves: [[f32; PANEL]; 2],
    pub total: i32,
}

impl PanelWeights {
    pub const NONE: Self = Self { halves: [[0.0; PANEL]; 2], total: 0 };

    #[inline(always)]
    pub fn of_two_rows<V: Vector>(&self, pair: usize) -> [[V; 2]; 2] {
        let ([low, high], row) = (&self.halves, 2 * pair % PANEL);
        [[V::splat(low[row]), V::splat(high[row])], [V::splat(low[row + 1]), V::splat(high[row + 1])]]
    }

    #[inline(always)]
    pub fn of_two_lines<V: Vector>(&self, pair: usize) -> [[V; 2]; 2] {
        let ([low, high], at) = (&self.halves, 2 * pair * LANES);
        [[V::read(low, at), V::read(high, at)], [V::read(low, at + LANES), V::read(high, at + LANES)]]
    }
}
