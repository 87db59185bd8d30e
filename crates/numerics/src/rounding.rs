//! Rounding `f32` values to integers at a scale that is a power of two.
#![allow(unsafe_code)]

use crate::Path;

/// The largest `f32` that an `i32` holds.
const INTEGER_MAX: f32 = 2_147_483_520.0;

/// Two to the power of `exponent`, which is clamped to the range of normal numbers.
#[inline(always)]
pub fn power_of_two(exponent: i16) -> f32 {
    f32::from_bits(((i32::from(exponent).clamp(-126, 127) + 127) as u32) << 23)
}

/// Adds `round(value * factor + dither)` to each of `sums`, wrapping. The value at index `i` takes
/// `factors[(first + i) / BLOCK]`.
///
/// Returns the largest magnitude before rounding. If that is not below 2^31, or not a number, the sums are meaningless.
pub fn add_rounded<const BLOCK: usize>(
    path: Path,
    values: &[f32],
    factors: &[f32],
    first: usize,
    dither: f32,
    sums: &mut [i32],
) -> f32 {
    assert_eq!(values.len(), sums.len());
    path.run(
        #[inline(always)]
        || {
            let head = (first.wrapping_neg() % BLOCK).min(values.len());
            let mut largest = add_block(&values[..head], factors[first / BLOCK], dither, &mut sums[..head]);
            let mut factors = factors[first.div_ceil(BLOCK)..].iter();
            let (blocks, rest) = values[head..].as_chunks::<BLOCK>();
            let (block_sums, rest_sums) = sums[head..].as_chunks_mut::<BLOCK>();
            for ((values, sums), &factor) in blocks.iter().zip(block_sums).zip(&mut factors) {
                largest = largest.max(add_block(values, factor, dither, sums));
            }
            let factor = factors.next().copied().unwrap_or_default();
            f32::from_bits(largest.max(add_block(rest, factor, dither, rest_sums)))
        },
    )
}

/// Returns the bits of the largest magnitude. Comparing bits keeps a NaN.
#[inline(always)]
fn add_block(values: &[f32], factor: f32, dither: f32, sums: &mut [i32]) -> u32 {
    let mut largest = 0;
    for (value, sum) in values.iter().zip(sums) {
        let scaled = value.mul_add(factor, dither);
        let magnitude = scaled.abs().to_bits();
        largest = magnitude.max(largest);
        let in_range = if magnitude <= INTEGER_MAX.to_bits() { scaled } else { 0.0 };
        // SAFETY: `in_range` is finite, and an `i32` holds it. The checked cast does not vectorise.
        *sum = sum.wrapping_add(unsafe { in_range.round_ties_even().to_int_unchecked() });
    }
    largest
}
