//! A counter-based generator: a draw is a pure function of a key and an index.
//!
//! There is no state to save, and any host can compute any draw. Keys form a tree: the job's seed is the
//! root, and each use forks a branch of its own.

use std::f32::consts::{FRAC_1_SQRT_2, LN_2, TAU};

use crate::Path;

/// The key of one stream of draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Random {
    key: u64,
}

impl Random {
    /// The stream for one `purpose`, such as `"batch"`, under a job's seed.
    #[inline]
    pub fn new(seed: u64, purpose: &str) -> Self {
        purpose.bytes().fold(Self { key: mix(seed) }, |stream, byte| stream.fork(byte.into()))
    }

    /// An independent stream, such as that of one step or one tensor.
    #[must_use]
    #[inline]
    pub fn fork(self, branch: u64) -> Self {
        Self { key: mix(!self.bits(branch)) }
    }

    /// 64 uniform bits. Two indices of one stream never give the same bits.
    #[inline(always)]
    pub fn bits(self, index: u64) -> u64 {
        // The key goes in twice, so that no stream is a shifted copy of another.
        mix(mix(self.key.wrapping_add(index.wrapping_mul(GOLDEN_GAMMA))) ^ self.key)
    }

    /// Uniform in `0..bound`, with a bias below `bound / 2^64`.
    pub fn below(self, index: u64, bound: u64) -> u64 {
        ((u128::from(self.bits(index)) * u128::from(bound)) >> 64) as u64
    }

    /// Standard normal, by Box and Muller's transform.
    #[inline(always)]
    pub fn normal(self, index: u64) -> f32 {
        let bits = self.bits(index);
        let uniform = (((bits >> 33) as i32) as f32 + 0.5) * PER_TURN * 2.0;
        (-2.0 * ln(uniform)).sqrt() * cos_of_turns(bits as i32 as f32 * PER_TURN)
    }

    /// Writes `std` times the normal draws from index `first` on.
    pub fn fill_normal(self, first: u64, std: f32, values: &mut [f32]) {
        Path::chosen().run(
            #[inline(always)]
            || {
                for (offset, value) in values.iter_mut().enumerate() {
                    *value = self.normal(first + offset as u64) * std;
                }
            },
        );
    }
}

/// A whole turn is 2^32.
const PER_TURN: f32 = 1.0 / (1u64 << 32) as f32;

/// For a `value` in (0, 1]. A model has billions of initial weights, and unlike the library's, this series vectorises.
#[inline(always)]
fn ln(value: f32) -> f32 {
    let exponent = (value.to_bits() as i32 - FRAC_1_SQRT_2.to_bits() as i32) >> 23;
    let fraction = f32::from_bits((value.to_bits() as i32 - (exponent << 23)) as u32);
    let ratio = (fraction - 1.0) / (fraction + 1.0);
    let series = polynomial(ratio * ratio, [2.0 / 9.0, 2.0 / 7.0, 2.0 / 5.0, 2.0 / 3.0, 2.0]);
    exponent as f32 * LN_2 + ratio * series
}

/// For at most half a turn either way, by the sine's series.
#[inline(always)]
fn cos_of_turns(turns: f32) -> f32 {
    let angle = TAU * (0.25 - turns.abs());
    let inverse_factorials =
        [-1.0 / 39_916_800.0, 1.0 / 362_880.0, -1.0 / 5040.0, 1.0 / 120.0, -1.0 / 6.0, 1.0];
    angle * polynomial(angle * angle, inverse_factorials)
}

/// The highest power's coefficient comes first.
#[inline(always)]
fn polynomial<const TERMS: usize>(x: f32, coefficients: [f32; TERMS]) -> f32 {
    coefficients.into_iter().fold(0.0, |sum, coefficient| sum * x + coefficient)
}

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// SplitMix64's output function, a bijection.
#[inline(always)]
fn mix(value: u64) -> u64 {
    let z = value.wrapping_add(GOLDEN_GAMMA);
    let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normal_draws_have_unit_variance_and_streams_are_uncorrelated() {
        let (root, count) = (Random::new(1, "test"), 100_000);
        let mean =
            |term: &dyn Fn(u64) -> f32| (0..count).map(term).map(f64::from).sum::<f64>() / count as f64;
        assert!(mean(&|i| root.normal(i)).abs() < 0.02);
        assert!((mean(&|i| root.normal(i) * root.normal(i)) - 1.0).abs() < 0.02);
        assert!(mean(&|i| root.normal(i) * root.normal(i + 1)).abs() < 0.02);
        assert!(mean(&|i| root.fork(0).normal(i) * root.fork(1).normal(i)).abs() < 0.02);
        assert!((mean(&|i| root.below(i, 10) as f32) - 4.5).abs() < 0.05);
    }

    #[test]
    fn the_series_agree_with_the_library() {
        let (random, mut draws) = (Random::new(2, "test"), vec![0.0; 100_003]);
        random.fill_normal(5, 1.0, &mut draws);
        for (index, draw) in (5..).zip(draws) {
            let (bits, span) = (random.bits(index), (1u64 << 32) as f64);
            let radius = (-2.0 * (((bits >> 32) + 1) as f64 / span).ln()).sqrt();
            let exact = radius * (std::f64::consts::TAU * f64::from(bits as u32) / span).cos();
            assert!((f64::from(draw) - exact).abs() < 1e-4, "{index}: {draw} against {exact}");
            assert_eq!(draw, random.normal(index));
        }
    }
}
