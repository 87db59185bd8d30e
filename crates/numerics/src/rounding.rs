//! Rounding `f32` values to integers at a scale that is a power of two.

use crate::prefetch::prefetch_line;
use crate::{LANES, Path, Vector, View, bands, dispatch, expect_intact, for_lanes};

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
/// Also returns what their [`checksum_of_sums`] grows by, from a rounding of its own.
pub fn add_rounded(
    path: Path,
    tile: View,
    (first, stride): (usize, usize),
    factors: &[f32],
    dither: f32,
    sums: &mut [i32],
) -> (f32, u32) {
    let [mut largest_bits, mut checksum] = [0u32; 2];
    // The second run finds a band's values and its sums in the first-level cache.
    for rows in bands(tile) {
        let (band, first) = (tile.rows(rows.clone()), first + rows.start * stride);
        let [(expected, growth), (largest, _)] = [false, true].map(|adds| {
            let rounder = std::hint::black_box(Rounder { factors, dither, adds });
            dispatch!(path, Rounder::add_tile(rounder, band, first, stride, bytemuck::cast_slice_mut(sums)))
        });
        expect_intact(largest == expected || largest.is_nan() && expected.is_nan());
        (largest_bits, checksum) = (largest_bits.max(largest.to_bits()), checksum.wrapping_add(growth));
    }
    (f32::from_bits(largest_bits), checksum)
}

/// Each sum times an odd number that stands for its place, added up and wrapping. Any one wrong sum changes it, and that
/// of two gradients together is the sum of theirs.
pub fn checksum_of_sums(sums: &[i32]) -> u32 {
    Path::chosen().run(
        #[inline(always)]
        || {
            let mut checksum = 0u32;
            for (at, &sum) in sums.iter().enumerate() {
                checksum = checksum.wrapping_add(key_of(at).wrapping_mul(sum as u32));
            }
            checksum
        },
    )
}

#[inline(always)]
fn key_of(place: usize) -> u32 {
    (place as u32).wrapping_mul(2) | 1
}

/// What each lane adds to the first one's [`key_of`].
const KEY_STEPS: [f32; LANES] =
    bytemuck::must_cast([0u32, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30]);

#[derive(Clone, Copy)]
struct Rounder<'a> {
    factors: &'a [f32],
    dither: f32,
    /// Whether it adds to the sums, or else to their checksum.
    adds: bool,
}

impl Rounder<'_> {
    #[inline(always)]
    fn add_tile<V: Vector>(self, tile: View, first: usize, stride: usize, sums: &mut [f32]) -> (f32, u32) {
        let (mut totals, ahead) =
            ([V::splat(0.0); 2], PREFETCHED_VALUES.div_ceil(tile.width().max(1)) * stride);
        for row in 0..tile.height() {
            let (mut values, mut at) = (tile.row(row), first + row * stride);
            while !values.is_empty() {
                let (len, factor) =
                    (values.len().min(SCALE_BLOCK - at % SCALE_BLOCK), self.factors[at / SCALE_BLOCK]);
                // A whole block gets a copy of the loop that knows its length.
                totals = match len == SCALE_BLOCK {
                    true => self.add_run(
                        &values[..SCALE_BLOCK],
                        factor,
                        (at, &mut sums[at..][..SCALE_BLOCK]),
                        ahead,
                        totals,
                    ),
                    false => {
                        self.add_run(&values[..len], factor, (at, &mut sums[at..][..len]), ahead, totals)
                    }
                };
                (values, at) = (&values[len..], at + len);
            }
        }
        let ([largest, checksum], mut lanes) = (totals, [0.0; LANES]);
        checksum.store(&mut lanes);
        (
            f32::from_bits(largest.largest_bits()),
            lanes.iter().fold(0, |sum, lane| sum.wrapping_add(lane.to_bits())),
        )
    }

    #[inline(always)]
    #[allow(unused_assignments, reason = "nothing follows a partial vector")]
    fn add_run<V: Vector>(
        self,
        values: &[f32],
        factor: f32,
        (first, sums): (usize, &mut [f32]),
        ahead: usize,
        [mut largest, mut checksum]: [V; 2],
    ) -> [V; 2] {
        let mut keys = V::splat(f32::from_bits(key_of(first))).add_integers(V::load(&KEY_STEPS));
        for_lanes!(values.len(), |at| {
            let mut scaled = V::read(values, at).mul_add(V::splat(factor), V::splat(self.dither));
            if at + LANES > values.len() {
                scaled = scaled.first_or(values.len() - at, V::splat(0.0));
            }
            largest = largest.max_magnitude(scaled);
            if self.adds {
                prefetch_line(sums.as_ptr().wrapping_add(at + ahead));
                V::read(sums, at).add_integers(scaled.nearest_integers()).write(sums, at);
            } else {
                checksum = checksum.add_integers(scaled.nearest_integers().multiply_integers(keys));
                keys = keys.add_integers(V::splat(f32::from_bits(2 * LANES as u32)));
            }
        });
        [largest, checksum]
    }
}
