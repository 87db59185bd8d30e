//! Sums that do not depend on the order of adding.
//!
//! A *unit* is an `f32` sum over some of a step's tokens. It is rounded once to an `i64`, and integers add
//! exactly. A unit of `n` tokens may reach `n * 2^14` (or 2^50 as an integer, if less), and the point is placed so that all of a step's tokens
//! at that limit stay within 2^62. So no order or grouping of the additions can overflow, and whether a step
//! is in range depends on its units alone.

use crate::{LANES, Path, Vector, View, dispatch};

const TOKEN_LIMIT_BITS: u32 = 14;
const FRACTION_BITS_MAX: u32 = 32;
/// Within what [`Vector::add_as_integers`] converts exactly.
const UNIT_MAX: f32 = (1u64 << 50) as f32;

/// A unit held a value that was too large or not finite. The sums that it was added to are spoilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overflow;

/// The place of the point in one job's sums.
#[derive(Clone, Copy, Debug)]
pub struct FixedPoint {
    scale: f32,
    unit_limit: f32,
}

impl FixedPoint {
    /// For sums over at most `tokens`. The resolution is 2^-32 up to 65,536 tokens and 2^-23 at 32 million.
    pub fn for_tokens(tokens: u64) -> Self {
        let token_bits = u64::BITS - tokens.saturating_sub(1).leading_zeros();
        let fraction_bits = (62 - TOKEN_LIMIT_BITS).saturating_sub(token_bits).min(FRACTION_BITS_MAX);
        let scale = (1u64 << fraction_bits) as f32;
        Self { scale, unit_limit: UNIT_MAX / scale }
    }

    /// What an integer of 1 stands for.
    pub fn resolution(self) -> f64 {
        1.0 / f64::from(self.scale)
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
        dispatch!(path, Self::add_rows(self, unit, tokens, sums, stride))
    }

    #[inline(always)]
    fn add_rows<V: Vector>(
        self,
        unit: View,
        tokens: usize,
        sums: &mut [i64],
        stride: usize,
    ) -> Result<(), Overflow> {
        for row in 0..unit.height() {
            self.add_row::<V>(unit.row(row), 1.0, tokens, &mut sums[row * stride..])?;
        }
        Ok(())
    }

    /// [`Self::add`] for `row * factor`, from inside a kernel.
    #[inline(always)]
    pub fn add_row<V: Vector>(
        self,
        row: &[f32],
        factor: f32,
        tokens: usize,
        sums: &mut [i64],
    ) -> Result<(), Overflow> {
        let limit = (((tokens as u64) << TOKEN_LIMIT_BITS) as f32).min(self.unit_limit);
        let (whole, rest) = row.as_chunks::<LANES>();
        let (whole_sums, rest_sums) = sums[..row.len()].as_chunks_mut::<LANES>();
        for (values, sums) in whole.iter().zip(whole_sums) {
            self.add_lanes(V::load(values) * V::splat(factor), limit, sums)?;
        }
        if !rest.is_empty() {
            let mut integers = [0; LANES];
            self.add_lanes(V::load_partial(rest) * V::splat(factor), limit, &mut integers)?;
            rest_sums.iter_mut().zip(integers).for_each(|(sum, integer)| *sum += integer);
        }
        Ok(())
    }

    #[inline(always)]
    fn add_lanes<V: Vector>(self, values: V, limit: f32, sums: &mut [i64; LANES]) -> Result<(), Overflow> {
        if values.exceeds(limit) {
            return Err(Overflow);
        }
        values.add_as_integers(self.scale, sums);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_step_at_the_limit_fits_and_anything_beyond_is_refused() {
        let sizes = [1, 1000, 1 << 16, (1 << 25) + 1, 1 << 40];
        for (path, tokens) in
            Path::available().into_iter().flat_map(|path| sizes.map(|tokens| (path, tokens)))
        {
            let (point, mut sum) = (FixedPoint::for_tokens(tokens), [0]);
            point.add(path, View::new(&[-16384.0], 1), 1, &mut sum, 1).unwrap();
            assert_eq!(sum[0] as f64 * point.resolution(), -16384.0);
            assert!(sum[0].checked_mul(tokens as i64).is_some());
            for value in [16384.01, f32::NEG_INFINITY, f32::NAN] {
                assert_eq!(point.add(path, View::new(&[value], 1), 1, &mut sum, 1), Err(Overflow));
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
