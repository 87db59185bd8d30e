//! A counter-based generator: a draw is a pure function of a key and an index.
//!
//! There is no state to save, and any host can compute any draw. Keys form a tree: the job's seed is the
//! root, and each use forks a branch of its own.

use crate::math;

/// The key of one stream of draws.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Random {
    key: u64,
}

impl Random {
    /// The stream for one `purpose`, such as `"batch"`, under a job's seed.
    pub fn new(seed: u64, purpose: &str) -> Self {
        purpose.bytes().fold(Self { key: mix(seed) }, |stream, byte| stream.fork(byte.into()))
    }

    /// An independent stream, such as that of one step or one tensor.
    #[must_use]
    pub fn fork(self, branch: u64) -> Self {
        Self { key: mix(!self.bits(branch)) }
    }

    /// 64 uniform bits. Two indices of one stream never give the same bits.
    pub fn bits(self, index: u64) -> u64 {
        // The key goes in twice, so that no stream is a shifted copy of another.
        mix(mix(self.key.wrapping_add(index.wrapping_mul(GOLDEN_GAMMA))) ^ self.key)
    }

    /// Uniform in `0..bound`, with a bias below `bound / 2^64`.
    pub fn below(self, index: u64, bound: u64) -> u64 {
        ((u128::from(self.bits(index)) * u128::from(bound)) >> 64) as u64
    }

    /// Standard normal, by Box and Muller's transform.
    pub fn normal(self, index: u64) -> f64 {
        let (bits, span) = (self.bits(index), (1u64 << 32) as f64);
        let radius = (-2.0 * math::ln(((bits >> 32) + 1) as f64 / span)).sqrt();
        radius * math::cos(std::f64::consts::TAU * f64::from(bits as u32) / span)
    }
}

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// SplitMix64's output function, a bijection.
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
        let mean = |term: &dyn Fn(u64) -> f64| (0..count).map(term).sum::<f64>() / count as f64;
        assert!(mean(&|i| root.normal(i)).abs() < 0.02);
        assert!((mean(&|i| root.normal(i) * root.normal(i)) - 1.0).abs() < 0.02);
        assert!(mean(&|i| root.normal(i) * root.normal(i + 1)).abs() < 0.02);
        assert!(mean(&|i| root.fork(0).normal(i) * root.fork(1).normal(i)).abs() < 0.02);
        assert!((mean(&|i| root.below(i, 10) as f64) - 4.5).abs() < 0.05);
    }
}
