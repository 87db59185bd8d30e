//! An unbiased sample of one distribution's probabilities.
//!
//! A probability of at least `1 / samples` is kept. A smaller one, `p`, becomes `1 / samples` with a chance of
//! `p * samples`, and otherwise zero. The sample is systematic: each lane adds up its chances from a random start, and
//! keeps a probability whenever that sum passes a whole number.
//!
//! Invariants:
//! - The sums are integers, in steps of 2^-31, so a chance is lost to rounding only below 2^-32.
//! - Probabilities that add up to 1 give at most `samples` entries, and one more for each lane.

use crate::prefetch::prefetch_line;
use crate::saved::RUN;
use crate::{LANES, Random, SavedMatrix, Vector};

/// A chance of 1. It flips a sum's highest bit, and so does any larger one, by [`Vector::nearest_integers`].
const CERTAIN: f32 = (1u32 << 31) as f32;
/// A caller reads a few runs of rows at once, which the processor's own prefetcher does not follow in time.
const PREFETCHED_ROWS: usize = 2;

/// The state of one distribution's sample, whose probabilities may come in several parts.
#[derive(Clone, Copy)]
pub struct Sampler {
    sums: [f32; LANES],
    samples: f32,
}

impl Sampler {
    /// `random` must be this distribution's own.
    #[inline]
    pub fn new(random: Random, samples: usize) -> Self {
        let sums = std::array::from_fn(|lane| f32::from_bits(random.bits(lane as u64) as u32));
        Self { sums, samples: samples as f32 }
    }

    /// Goes on with the first `width` values of a `row` of bfloat16, which become probabilities when they are
    /// multiplied by `factor`. `keep` gets the column and the value of each entry, in order.
    #[inline(always)]
    pub fn take<V: Vector>(
        &mut self,
        matrix: &SavedMatrix,
        (row, width): (usize, usize),
        factor: f32,
        mut keep: impl FnMut(usize, f32),
    ) {
        let (runs, row_runs) = matrix.runs();
        let runs = &runs[row * row_runs..][..width.div_ceil(RUN)];
        let (mut sums, to_chance) = (V::load(&self.sums), V::splat(factor * self.samples * CERTAIN));
        let (mut signs_before, least) = (u64::from(sums.sign_bits()), 1.0 / self.samples);
        for (pair, runs) in runs.chunks(2).enumerate() {
            let mut signs = 0;
            for run in 0..2 {
                prefetch_line(runs.as_ptr().wrapping_add(PREFETCHED_ROWS * row_runs + run));
                let [first, second] = V::load(runs.get(run).unwrap_or(&[0.0; LANES])).split_high_halves();
                sums = sums.add_integers((first * to_chance).nearest_integers());
                signs |= u64::from(sums.sign_bits()) << (run * RUN);
                sums = sums.add_integers((second * to_chance).nearest_integers());
                signs |= u64::from(sums.sign_bits()) << (run * RUN + LANES);
            }
            let mut flips = signs ^ (signs << LANES | signs_before);
            signs_before = signs >> (2 * RUN - LANES);
            while flips != 0 {
                let at = flips.trailing_zeros() as usize;
                let bits = runs[at / RUN][at % LANES].to_bits() << (at & LANES) & !0xffff;
                keep(pair * 2 * RUN + at, (f32::from_bits(bits) * factor).max(least));
                flips &= flips - 1;
            }
        }
        sums.store(&mut self.sums);
    }
}
