//! The form in which rows travel between hosts.
//!
//! A row's bytes depend on that row alone, and a value that is not finite decodes as one that is not.

use serde::{Deserialize, Serialize};

use crate::{LANES, Path, Precision, Vector, dispatch};

/// Values that share a scale in [`RowPrecision::Int8`]. One large channel then coarsens only its neighbours.
const RUN: usize = 2 * LANES;
const SCALE_BYTES: usize = 2;
const RUN_BYTES: usize = SCALE_BYTES + RUN;
const STEPS: f32 = 127.0;
/// The bfloat16 bits of 2^-100, the least scale, whose inverse is still finite; and those of a NaN.
const SCALE_BITS: (u32, u32) = ((127 - 100) << 7, 0x7fc0);
/// Adding it rounds to an integer, and leaves that in the low bits.
const SHIFTER: f32 = 12_582_912.0;

/// `exchange.precision` in the job file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RowPrecision {
    /// A byte a value, and a scale for every 32.
    #[default]
    Int8,
    /// Rounded to nearest, ties to even.
    Bf16,
    /// Not rounded.
    F32,
}

impl RowPrecision {
    /// The size of an encoded row of so many values.
    #[inline]
    pub fn bytes(self, values: usize) -> usize {
        match self {
            Self::Int8 => values + values.div_ceil(RUN) * SCALE_BYTES,
            Self::Bf16 => values * Precision::Bf16.value_bytes(),
            Self::F32 => values * Precision::F32.value_bytes(),
        }
    }

    /// Writes a row to `bytes`, which needs no alignment.
    pub fn encode(self, values: &[f32], bytes: &mut [u8]) {
        dispatch!(Path::chosen(), Self::encode_with(self, values, bytes));
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(self, bytes: &[u8], values: &mut [f32]) {
        dispatch!(Path::chosen(), Self::decode_with(self, bytes, values));
    }

    #[inline(always)]
    pub(crate) fn encode_with<V: Vector>(self, values: &[f32], bytes: &mut [u8]) {
        match self {
            Self::Int8 => encode_int8::<V>(values, bytes),
            Self::Bf16 => Precision::Bf16.encode(values, bytes),
            Self::F32 => Precision::F32.encode(values, bytes),
        }
    }

    #[inline(always)]
    pub(crate) fn decode_with<V: Vector>(self, bytes: &[u8], values: &mut [f32]) {
        match self {
            Self::Int8 => decode_int8::<V>(bytes, None, values),
            Self::Bf16 => Precision::Bf16.decode(bytes, values),
            Self::F32 => Precision::F32.decode(bytes, values),
        }
    }

    /// Adds `factor` times an encoded row to `sums`.
    #[inline(always)]
    pub(crate) fn add_scaled<V: Vector>(self, bytes: &[u8], factor: f32, sums: &mut [f32]) {
        assert_eq!(bytes.len(), self.bytes(sums.len()));
        match self {
            Self::Int8 => decode_int8::<V>(bytes, Some(factor), sums),
            Self::Bf16 => add_values(bytes, factor, sums, crate::precision::from_bf16),
            Self::F32 => add_values(bytes, factor, sums, f32::from_le_bytes),
        }
    }
}

#[inline(always)]
fn add_values<const N: usize>(bytes: &[u8], factor: f32, sums: &mut [f32], decode: impl Fn([u8; N]) -> f32) {
    for (sum, &value) in sums.iter_mut().zip(bytes.as_chunks().0) {
        *sum = decode(value).mul_add(factor, *sum);
    }
}

/// A last, short run goes through a copy that is padded with zeros.
#[inline(always)]
fn encode_int8<V: Vector>(values: &[f32], bytes: &mut [u8]) {
    assert_eq!(bytes.len(), RowPrecision::Int8.bytes(values.len()));
    let ((runs, rest), (encoded, encoded_rest)) = (values.as_chunks::<RUN>(), bytes.as_chunks_mut());
    for run in 0..runs.len() {
        encode_run::<V>(&runs[run], &mut encoded[run]);
    }
    if !rest.is_empty() {
        let mut padded = [0; RUN_BYTES];
        encode_run::<V>(rest, &mut padded);
        encoded_rest.copy_from_slice(&padded[..encoded_rest.len()]);
    }
}

/// Writes `values`, or with a `factor` adds that multiple of the row to them.
#[inline(always)]
fn decode_int8<V: Vector>(bytes: &[u8], factor: Option<f32>, values: &mut [f32]) {
    assert_eq!(bytes.len(), RowPrecision::Int8.bytes(values.len()));
    let ((runs, rest), (encoded, encoded_rest)) = (values.as_chunks_mut::<RUN>(), bytes.as_chunks());
    for run in 0..runs.len() {
        decode_run::<V>(&encoded[run], factor, &mut runs[run]);
    }
    if !rest.is_empty() {
        let mut padded = [0; RUN_BYTES];
        padded[..encoded_rest.len()].copy_from_slice(encoded_rest);
        decode_run::<V>(&padded, factor, rest);
    }
}

/// The scale is the largest magnitude, rounded up to bfloat16. Comparing bits keeps a NaN.
#[inline(always)]
fn encode_run<V: Vector>(values: &[f32], bytes: &mut [u8; RUN_BYTES]) {
    let ((scale, bytes), halves) =
        (bytes.split_at_mut(SCALE_BYTES), [V::read(values, 0), V::read(values, LANES)]);
    let largest = V::splat(0.0).max_magnitude(halves[0]).max_magnitude(halves[1]).largest_bits();
    let scale_bits = largest.div_ceil(1 << 16).clamp(SCALE_BITS.0, SCALE_BITS.1);
    scale.copy_from_slice(&(scale_bits as u16).to_le_bytes());
    let per_unit = V::splat(STEPS / f32::from_bits(scale_bits << 16));
    for (half, bytes) in halves.into_iter().zip(bytes.as_chunks_mut().0) {
        (half * per_unit + V::splat(SHIFTER)).store_low_bytes(bytes);
    }
}

/// An iterator here is not always inlined, and then takes several times as long as the work.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
fn decode_run<V: Vector>(bytes: &[u8; RUN_BYTES], factor: Option<f32>, values: &mut [f32]) {
    let step = crate::precision::from_bf16([bytes[0], bytes[1]]) * (1.0 / STEPS);
    let halves = bytes[SCALE_BYTES..].as_chunks().0;
    for half in 0..RUN / LANES {
        let (at, bytes) = (half * LANES, V::load_bytes(&halves[half]));
        if at < values.len() {
            let decoded = match factor {
                Some(factor) => bytes.mul_add(V::splat(step * factor), V::read(values, at)),
                None => bytes * V::splat(step),
            };
            decoded.write(values, at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_trip(values: &[f32]) -> Vec<f32> {
        let (mut bytes, mut decoded) = (vec![0; RowPrecision::Int8.bytes(values.len())], values.to_vec());
        RowPrecision::Int8.encode(values, &mut bytes);
        decoded.fill(7.0);
        RowPrecision::Int8.decode(&bytes, &mut decoded);
        decoded
    }

    #[test]
    fn int8_is_within_half_a_step_of_its_own_run_at_any_length_and_size() {
        for length in [1, 31, 32, 33, 64, 95] {
            for size in [0.0, 1e-25, 1.0, 3e25] {
                let value = |at: usize| (at * 37 % 23) as f32 - 12.3;
                let values: Vec<f32> =
                    (0..length).map(|at| value(at) * size * (1 + at / RUN * 99) as f32).collect();
                for (run, decoded) in values.chunks(RUN).zip(round_trip(&values).chunks(RUN)) {
                    let bound = run.iter().fold(0.0, |largest, value| value.abs().max(largest)) / 251.0;
                    assert!(
                        run.iter().zip(decoded).all(|(a, b)| (a - b).abs() <= bound),
                        "{run:?} {decoded:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn int8_hides_no_value_that_is_not_finite() {
        for bad in [f32::NAN, f32::from_bits(u32::MAX), f32::INFINITY, f32::NEG_INFINITY] {
            for at in [3, 35] {
                let mut values = [0.5; 40];
                values[at] = bad;
                assert!(!round_trip(&values)[at].is_finite());
            }
        }
    }
}
