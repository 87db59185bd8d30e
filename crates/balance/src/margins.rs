//! Counts binned by margin: how far each biased score lay above or below its token's cutoff.
//!
//! From them follows the shift of bias that would have given an expert any wanted load, whatever
//! the scale of the scores, because bins are spaced by powers of two. Counts are 32 bits wide and
//! travel two to an `i64`, laid out `[bin][expert]`; no count can carry into its neighbour, since a
//! step has fewer than 2^32 tokens.

use trimtab_numerics::math::ln;

/// Bins on each side of the cutoff. The first holds all margins below 2^-15, the last all above 1/2.
const BINS_A_SIDE: usize = 16;
const BINS: usize = 2 * BINS_A_SIDE;
/// The exponent field of a float in the first bin's upper half.
const FIRST_EXPONENT: u32 = 127 - BINS_A_SIDE as u32;

/// The `i64`s that hold a histogram.
pub(crate) fn words(experts: usize) -> usize {
    experts * BINS / 2
}

/// A histogram being filled.
pub(crate) struct Histogram<'a> {
    counts: &'a mut [u32],
    slots: Vec<u32>,
}

impl<'a> Histogram<'a> {
    pub fn over(words: &'a mut [i64]) -> Self {
        let counts: &mut [u32] = bytemuck::cast_slice_mut(words);
        Self { slots: vec![0; counts.len() / BINS], counts }
    }

    /// Adds one token. Its cutoff lies midway between its last choice and the runner-up, so that
    /// two experts that trade it each move half the way.
    #[inline(always)]
    pub fn add_row(&mut self, biased: &[f32], last_choice: f32, runner_up: f32) {
        let cutoff = 0.5 * (last_choice + runner_up);
        let experts = biased.len() as u32;
        for ((slot, value), expert) in self.slots.iter_mut().zip(biased).zip(0..) {
            *slot = bin_of(value - cutoff).wrapping_mul(experts).wrapping_add(expert);
        }
        for &slot in &self.slots {
            let count = &mut self.counts[slot as usize];
            *count = count.wrapping_add(1);
        }
    }
}

/// Bins run from the greatest margin to the least.
#[inline(always)]
fn bin_of(margin: f32) -> u32 {
    let exponent = (margin.to_bits() >> 23) & 0xff;
    let distance = exponent.saturating_sub(FIRST_EXPONENT).min(BINS_A_SIDE as u32 - 1);
    if margin > 0.0 { (BINS_A_SIDE as u32 - 1).wrapping_sub(distance) } else { distance | BINS_A_SIDE as u32 }
}

/// The margin that separates `bin` from the one before it.
fn upper_edge(bin: usize) -> f64 {
    let distance = bin.abs_diff(BINS_A_SIDE) as u32;
    let size = if distance == 0 { 0.0 } else { f64::from(f32::from_bits((FIRST_EXPONENT + distance) << 23)) };
    if bin < BINS_A_SIDE { size } else { -size }
}

/// One expert's column of a finished histogram.
pub(crate) struct Margins {
    /// `above[bin]` tokens had a margin over `upper_edge(bin)`.
    above: [u32; BINS + 1],
}

impl Margins {
    pub fn of_expert(words: &[i64], expert: usize) -> Self {
        let counts: &[u32] = bytemuck::cast_slice(words);
        let mut above = [0u32; BINS + 1];
        for bin in 0..BINS {
            above[bin + 1] = above[bin].wrapping_add(counts[bin * (counts.len() / BINS) + expert]);
        }
        Self { above }
    }

    /// The tokens counted.
    pub fn tokens(&self) -> f64 {
        f64::from(self.above[BINS])
    }

    /// The tokens that chose the expert.
    pub fn load(&self) -> f64 {
        f64::from(self.above[BINS_A_SIDE])
    }

    /// The shift of the expert's bias that would have put `load` tokens above their cutoffs.
    pub fn shift_for(&self, load: f64) -> f64 {
        let bin = self.above[1..BINS].partition_point(|&above| f64::from(above) < load);
        let (fewer, more) = (f64::from(self.above[bin]), f64::from(self.above[bin + 1]));
        // Counts grow about exponentially across a bin; the half keeps the log of none finite.
        let log_growth = |to: f64| ln((to + 0.5) / (fewer + 0.5));
        let depth = if more > fewer { (log_growth(load) / log_growth(more)).clamp(0.0, 1.0) } else { 0.5 };
        -(upper_edge(bin) + depth * (upper_edge(bin + 1) - upper_edge(bin)))
    }
}
