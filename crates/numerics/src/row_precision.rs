//! The form in which rows travel between hosts.
//!
//! A row's bytes depend on that row alone, and a value that is not finite decodes as one that is not.
#![allow(clippy::needless_range_loop)]

use serde::{Deserialize, Serialize};

use crate::precision::from_bf16;
use crate::prefetch::prefetch_line;
use crate::{LANES, Overwriter, Path, Precision, Vector, View, ViewMut, dispatch, for_groups, tiles};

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

    /// Writes `rows` to `bytes`, where they begin `stride` apart and need no alignment.
    pub fn encode(self, rows: View, bytes: &mut [u8], stride: usize) {
        self.encode_fetching(rows, bytes, stride, 0);
    }

    /// The same, and for each run it prefetches the line that lies so many values `ahead`.
    pub(crate) fn encode_fetching(self, rows: View, bytes: &mut [u8], stride: usize, ahead: usize) {
        let floats = match self {
            Self::Int8 => return dispatch!(Path::chosen(), encode_int8(rows, bytes, stride, ahead)),
            Self::Bf16 => Precision::Bf16,
            Self::F32 => Precision::F32,
        };
        for row in 0..rows.height() {
            floats.encode(rows.row(row), &mut bytes[row * stride..][..self.bytes(rows.width())]);
        }
    }

    /// The inverse of [`Self::encode`], as a kernel for [`overwrite_twice`](crate::overwrite_twice).
    pub fn decode(self, bytes: &[u8], stride: usize, rows: ViewMut) -> bool {
        self.decode_each(|row| &bytes[row * stride..], rows, 0)
    }

    /// The same for rows that lie anywhere. `ahead` is as for [`Self::encode_fetching`].
    #[inline(always)]
    pub(crate) fn decode_each<'a>(
        self,
        bytes_of: impl Fn(usize) -> &'a [u8],
        rows: ViewMut,
        ahead: usize,
    ) -> bool {
        match self {
            Self::Int8 => dispatch!(Path::chosen(), Runs::decode_rows(INT8, bytes_of, rows, ahead)),
            Self::Bf16 => dispatch!(Path::chosen(), Runs::decode_rows(BF16, bytes_of, rows, ahead)),
            Self::F32 => dispatch!(Path::chosen(), Runs::decode_rows(F32, bytes_of, rows, ahead)),
        }
    }

    /// Likewise, but each row of `sums` becomes the sum of its terms, in order.
    #[inline(always)]
    pub(crate) fn add_up<'a>(
        self,
        terms_of: impl Fn(usize) -> &'a [Term<'a>],
        sums: ViewMut,
        ahead: usize,
    ) -> bool {
        match self {
            Self::Int8 => dispatch!(Path::chosen(), Runs::add_up_rows(INT8, terms_of, sums, ahead)),
            Self::Bf16 => dispatch!(Path::chosen(), Runs::add_up_rows(BF16, terms_of, sums, ahead)),
            Self::F32 => dispatch!(Path::chosen(), Runs::add_up_rows(F32, terms_of, sums, ahead)),
        }
    }
}

/// An encoded row, which other bytes may follow, and its factor.
pub(crate) type Term<'a> = (&'a [u8], f32);

/// A precision, by the bytes of a whole run.
#[derive(Clone, Copy)]
struct Runs<const BYTES: usize>;

const INT8: Runs<RUN_BYTES> = Runs;
const BF16: Runs<{ 2 * RUN }> = Runs;
const F32: Runs<{ 4 * RUN }> = Runs;

impl<const BYTES: usize> Runs<BYTES> {
    /// A run's values, and what they must be multiplied by.
    #[inline(always)]
    fn read<V: Vector>(self, run: &[u8; BYTES]) -> ([V; 2], f32) {
        let mut values = [0.0; RUN];
        if BYTES == RUN_BYTES {
            let (halves, step) =
                (run[SCALE_BYTES..].as_chunks().0, from_bf16([run[0], run[1]]) * (1.0 / STEPS));
            return ([V::load_bytes(&halves[0]), V::load_bytes(&halves[1])], step);
        } else if BYTES == 2 * RUN {
            for at in 0..RUN {
                values[at] = from_bf16(run.as_chunks().0[at]);
            }
        } else {
            bytemuck::cast_slice_mut(&mut values).copy_from_slice(run);
        }
        ([V::read(&values, 0), V::read(&values, LANES)], 1.0)
    }

    /// The short run with which a `row` of so many values ends, padded with zeros.
    fn last(self, row: &[u8], values: usize) -> [u8; BYTES] {
        let (mut padded, len) = ([0; BYTES], BYTES - (RUN - values % RUN) * (BYTES / RUN));
        padded[..len].copy_from_slice(&row[values / RUN * BYTES..][..len]);
        padded
    }

    #[inline(always)]
    fn decode_rows<'a, V: Vector>(
        self,
        bytes_of: impl Fn(usize) -> &'a [u8],
        mut rows: ViewMut,
        ahead: usize,
    ) -> bool {
        let (width, mut writer) = (rows.width(), Overwriter::<V>::new());
        for row in 0..rows.height() {
            let (bytes, (whole, rest)) = (bytes_of(row), rows.row_mut(row).as_chunks_mut::<RUN>());
            let encoded = &bytes.as_chunks().0[..whole.len()];
            for run in 0..whole.len() {
                prefetch_line(whole[run].as_ptr().wrapping_add(ahead));
                write_run(scaled(self.read(&encoded[run])), &mut whole[run], &mut writer);
            }
            if !rest.is_empty() {
                write_run(scaled(self.read(&self.last(bytes, width))), rest, &mut writer);
            }
        }
        writer.has_changed()
    }

    #[inline(always)]
    fn add_up_rows<'a, V: Vector>(
        self,
        terms_of: impl Fn(usize) -> &'a [Term<'a>],
        mut sums: ViewMut,
        ahead: usize,
    ) -> bool {
        let (width, zeros, mut writer) = (sums.width(), [V::splat(0.0); 2], Overwriter::<V>::new());
        for row in 0..sums.height() {
            let (terms, (whole, rest)) = (terms_of(row), sums.row_mut(row).as_chunks_mut::<RUN>());
            for_groups!(V, whole.len(), |first, N| {
                let mut sums = [zeros; N];
                for &(bytes, factor) in terms {
                    let encoded = &bytes[first * BYTES..(first + N) * BYTES].as_chunks().0[..N];
                    for i in 0..N {
                        sums[i] = add_term(sums[i], self.read(&encoded[i]), factor);
                    }
                }
                for i in 0..N {
                    prefetch_line(whole[first + i].as_ptr().wrapping_add(ahead));
                    write_run(sums[i], &mut whole[first + i], &mut writer);
                }
            });
            if !rest.is_empty() {
                let mut sums = zeros;
                for &(bytes, factor) in terms {
                    sums = add_term(sums, self.read(&self.last(bytes, width)), factor);
                }
                write_run(sums, rest, &mut writer);
            }
        }
        writer.has_changed()
    }
}

#[inline(always)]
fn write_run<V: Vector>([first, second]: [V; 2], run: &mut [f32], writer: &mut Overwriter<V>) {
    writer.write(first, run, 0);
    if run.len() > LANES {
        writer.write(second, run, LANES);
    }
}

#[inline(always)]
fn scaled<V: Vector>(([first, second], step): ([V; 2], f32)) -> [V; 2] {
    [first * V::splat(step), second * V::splat(step)]
}

#[inline(always)]
fn add_term<V: Vector>(sums: [V; 2], ([first, second], step): ([V; 2], f32), factor: f32) -> [V; 2] {
    let factor = V::splat(step * factor);
    [first.mul_add(factor, sums[0]), second.mul_add(factor, sums[1])]
}

/// It goes by blocks of up to sixteen runs, which share the slow instructions that make their scales.
#[inline(always)]
fn encode_int8<V: Vector>(rows: View, bytes: &mut [u8], stride: usize, ahead: usize) {
    let (together, mut terms) = ((LANES / rows.width().div_ceil(RUN).max(1)).max(1), [V::splat(0.0); LANES]);
    for few in tiles(rows.height(), together) {
        for columns in tiles(rows.width(), LANES * RUN) {
            let bytes = &mut bytes[few.start * stride + columns.start / RUN * RUN_BYTES..];
            let block = rows.part(few.clone(), columns);
            write_block::<V>(block, &scales_of(block, &mut terms, ahead), bytes, stride);
        }
    }
}

/// For each run, its scale and then what its values are multiplied by. A scale is the largest magnitude, rounded up to
/// bfloat16. Comparing bits keeps a NaN.
#[inline(always)]
fn scales_of<V: Vector>(block: View, terms: &mut [V; LANES], ahead: usize) -> [[f32; LANES]; 2] {
    let (mut lane, [mut scales, mut per_units]) = (0, [[0.0; LANES]; 2]);
    for row in 0..block.height() {
        let (whole, rest) = block.row(row).as_chunks::<RUN>();
        for run in whole {
            prefetch_line(run.as_ptr().wrapping_add(ahead));
            (terms[lane % LANES], lane) = (magnitudes_of(run), lane + 1);
        }
        if !rest.is_empty() {
            (terms[lane % LANES], lane) = (magnitudes_of(rest), lane + 1);
        }
    }
    V::largest_bits_of_each(terms).store(&mut scales);
    for scale in std::hint::black_box(&mut scales) {
        *scale = f32::from_bits(((scale.to_bits() + 0xffff) >> 16).clamp(SCALE_BITS.0, SCALE_BITS.1) << 16);
    }
    (V::splat(STEPS) / V::load(&scales)).store(&mut per_units);
    [scales, per_units]
}

#[inline(always)]
fn magnitudes_of<V: Vector>(run: &[f32]) -> V {
    V::splat(0.0).max_magnitude(V::read(run, 0)).max_magnitude(V::read(run, LANES))
}

#[inline(always)]
fn write_block<V: Vector>(
    block: View,
    [scales, per_units]: &[[f32; LANES]; 2],
    bytes: &mut [u8],
    stride: usize,
) {
    let (row_bytes, mut lane) = (RowPrecision::Int8.bytes(block.width()), 0);
    for row in 0..block.height() {
        let (whole, rest) = block.row(row).as_chunks::<RUN>();
        let (encoded, encoded_rest) =
            bytes[row * stride..][..row_bytes].split_at_mut(whole.len() * RUN_BYTES);
        let encoded = &mut encoded.as_chunks_mut().0[..whole.len()];
        for run in 0..whole.len() {
            encode_run::<V>(&whole[run], scales[lane % LANES], per_units[lane % LANES], &mut encoded[run]);
            lane += 1;
        }
        if !rest.is_empty() {
            let mut padded = [0; RUN_BYTES];
            encode_run::<V>(rest, scales[lane % LANES], per_units[lane % LANES], &mut padded);
            encoded_rest.copy_from_slice(&padded[..encoded_rest.len()]);
            lane += 1;
        }
    }
}

#[inline(always)]
fn encode_run<V: Vector>(values: &[f32], scale: f32, per_unit: f32, bytes: &mut [u8; RUN_BYTES]) {
    let [low, high, bytes @ ..] = bytes;
    [*low, *high] = ((scale.to_bits() >> 16) as u16).to_le_bytes();
    for half in 0..RUN / LANES {
        let rounded = V::read(values, half * LANES) * V::splat(per_unit) + V::splat(SHIFTER);
        rounded.store_low_bytes(&mut bytes.as_chunks_mut().0[half]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_trip(values: &[f32]) -> Vec<f32> {
        let (mut bytes, mut decoded) = (vec![0; RowPrecision::Int8.bytes(values.len())], values.to_vec());
        RowPrecision::Int8.encode(View::one_row(values), &mut bytes, 0);
        decoded.fill(7.0);
        RowPrecision::Int8.decode(&bytes, 0, ViewMut::one_row(&mut decoded));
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
