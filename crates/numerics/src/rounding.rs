//! Rounding `f32` values to integers at a scale that is a power of two.

use crate::prefetch::prefetch_line;
use crate::{LANES, Path, Vector, View, dispatch, for_lanes};

/// Consecutive sums that share a scale.
pub const SCALE_BLOCK: usize = 64;
/// The sums are rarely in the cache, and the processor cannot guess where a narrow tile's next rows lie.
const PREFETCHED_VALUES: usize = 2048;

/// Two to the power of `exponent`, which is clamped to the range of normal numbers.
#[inline(always)]
pub fn power_of_two(exponent: i16) -> f32 {
    f32::from_bits(((i32::from(exponent).clamp(-126, 127) + 127) as u32) << 23)
}

/// Adds `round(value * factor + dither)` to `sums` for each value of `tile`, wrapping. The tile's first value belongs
/// at `first`, and its rows are `stride` apart. The sum at index `i` takes `factors[i / SCALE_BLOCK]`.
///
/// Returns the largest magnitude before rounding. If that is not below 2^31, or not a number, the sums are meaningless.
pub fn add_rounded(
    path: Path,
    tile: View,
    (first, stride): (usize, usize),
    factors: &[f32],
    dither: f32,
    sums: &mut [i32],
) -> f32 {
    let rounder = Rounder { factors, dither };
    dispatch!(path, Rounder::add_tile(rounder, tile, first, stride, bytemuck::cast_slice_mut(sums)))
}

#[derive(Clone, Copy)]
struct Rounder<'a> {
    factors: &'a [f32],
    dither: f32,
}

impl Rounder<'_> {
    #[inline(always)]
    fn add_tile<V: Vector>(self, tile: View, first: usize, stride: usize, sums: &mut [f32]) -> f32 {
        let (mut largest, ahead) = (V::splat(0.0), PREFETCHED_VALUES.div_ceil(tile.width().max(1)) * stride);
        for row in 0..tile.height() {
            let (mut values, mut at) = (tile.row(row), first + row * stride);
            while !values.is_empty() {
                let (len, factor) =
                    (values.len().min(SCALE_BLOCK - at % SCALE_BLOCK), self.factors[at / SCALE_BLOCK]);
                // A whole block gets a copy of the loop that knows its length.
                largest = match len == SCALE_BLOCK {
                    true => self.add_run(
                        &values[..SCALE_BLOCK],
                        factor,
                        &mut sums[at..][..SCALE_BLOCK],
                        ahead,
                        largest,
                    ),
                    false => self.add_run(&values[..len], factor, &mut sums[at..][..len], ahead, largest),
                };
                (values, at) = (&values[len..], at + len);
            }
        }
        f32::from_bits(largest.largest_bits())
    }

    #[inline(always)]
    fn add_run<V: Vector>(
        self,
        values: &[f32],
        factor: f32,
        sums: &mut [f32],
        ahead: usize,
        mut largest: V,
    ) -> V {
        for_lanes!(values.len(), |at| {
            prefetch_line(sums.as_ptr().wrapping_add(at + ahead));
            let mut scaled = V::read(values, at).mul_add(V::splat(factor), V::splat(self.dither));
            if at + LANES > values.len() {
                scaled = scaled.first_or(values.len() - at, V::splat(0.0));
            }
            largest = largest.max_magnitude(scaled);
            V::read(sums, at).add_integers(scaled.nearest_integers()).write(sums, at);
        });
        largest
    }
}
