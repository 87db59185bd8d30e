//! Sums that do not depend on the order of adding.
//!
//! A *unit* is an `f32` sum over some of a step's tokens. It is rounded once to an `i64`, and integers add
//! exactly. A unit of `n` tokens may reach `n * 2^14`, and the point is placed so that all of a step's tokens
//! at that limit stay within 2^62. So no order or grouping of the additions can overflow, and whether a step
//! is in range depends on its units alone.

use crate::path::inlined;
use crate::{LANES, Path, View};

const TOKEN_LIMIT_BITS: u32 = 14;
const FRACTION_BITS_MAX: u32 = 32;
/// Adding 1.5 * 2^52 to a double below 2^51 leaves the nearest integer in its low bits. Unlike a conversion
/// to `i64`, every vector unit can do that.
const SHIFTER: f64 = (3u64 << 51) as f64;
const UNIT_MAX: f64 = (1u64 << 50) as f64;

/// A unit held a value that was too large or not finite. The sums that it was added to are spoilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overflow;

/// The place of the point in one job's sums.
#[derive(Clone, Copy, Debug)]
pub struct FixedPoint {
    scale: f64,
}

impl FixedPoint {
    /// For sums over at most `tokens`. The resolution is 2^-32 up to 65,536 tokens and 2^-23 at 32 million.
    pub fn for_tokens(tokens: u64) -> Self {
        let token_bits = u64::BITS - tokens.saturating_sub(1).leading_zeros();
        let fraction_bits = (62 - TOKEN_LIMIT_BITS).saturating_sub(token_bits).min(FRACTION_BITS_MAX);
        Self { scale: (1u64 << fraction_bits) as f64 }
    }

    /// What an integer of 1 stands for.
    pub fn resolution(self) -> f64 {
        1.0 / self.scale
    }

    /// Adds `unit`, a sum over `tokens`, to the start of `sums`, whose rows are `stride` apart.
    pub fn add(
        self,
        path: Path,
        unit: View,
        tokens: usize,
        sums: &mut [i64],
        stride: usize,
    ) -> Result<(), Overflow> {
        path.run(
            #[inline(always)]
            || {
                for row in 0..unit.height() {
                    self.add_row(unit.row(row), tokens, &mut sums[row * stride..])?;
                }
                Ok(())
            },
        )
    }

    /// [`Self::add`] for one row, for use inside a kernel.
    #[inline(always)]
    pub fn add_row(self, unit: &[f32], tokens: usize, sums: &mut [i64]) -> Result<(), Overflow> {
        let limit = (((tokens as u64) << TOKEN_LIMIT_BITS) as f64).min(UNIT_MAX / self.scale) as f32;
        // Sizes compare as their bits do, and those of a NaN are the largest.
        let mut beyond = [0; LANES];
        let mut add = inlined(
            #[inline(always)]
            |lane: usize, value: f32, sum: &mut i64| {
                beyond[lane] |= limit.to_bits().wrapping_sub(value.abs().to_bits());
                *sum = sum.wrapping_add(self.round(value));
            },
        );
        let (whole, rest) = unit.as_chunks::<LANES>();
        let (whole_sums, rest_sums) = sums[..unit.len()].as_chunks_mut::<LANES>();
        for (&values, sums) in whole.iter().zip(whole_sums) {
            for lane in 0..LANES {
                add(lane, values[lane], &mut sums[lane]);
            }
            // Keeps the compiler from vectorising across chunks instead, with gathers.
            std::hint::black_box(());
        }
        for (value, sum) in rest.iter().zip(rest_sums) {
            add(0, *value, sum);
        }
        if beyond.iter().fold(0, |any, lane| any | lane) >> 31 == 0 { Ok(()) } else { Err(Overflow) }
    }

    #[inline(always)]
    fn round(self, value: f32) -> i64 {
        f64::from(value).mul_add(self.scale, SHIFTER).to_bits().wrapping_sub(SHIFTER.to_bits()) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_step_at_the_limit_fits_and_anything_beyond_is_refused() {
        for tokens in [1, 1000, 1 << 16, (1 << 25) + 1, 1 << 40] {
            let (point, mut sum) = (FixedPoint::for_tokens(tokens), [0]);
            point.add_row(&[-16384.0], 1, &mut sum).unwrap();
            assert_eq!(sum[0] as f64 * point.resolution(), -16384.0);
            assert!(sum[0].checked_mul(tokens as i64).is_some());
            for value in [16384.01, f32::NEG_INFINITY, f32::NAN] {
                assert_eq!(point.add_row(&[value], 1, &mut sum), Err(Overflow));
            }
        }
    }

    #[test]
    fn rounds_to_nearest_on_every_path() {
        let point = FixedPoint::for_tokens(1);
        let unit = [0.4, 0.6, -2.5, 1e9].map(|steps| (steps * point.resolution()) as f32).repeat(5);
        for path in Path::available() {
            let mut sums = [1; 20];
            point.add(path, View::new(&unit, 20), 1, &mut sums, 20).unwrap();
            assert_eq!(sums[..], [1, 2, -1, 1_000_000_001].repeat(5));
        }
    }
}
