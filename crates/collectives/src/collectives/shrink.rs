//! Lossless shrinking of bf16 rows, for links on which bytes cost more than arithmetic.
//!
//! Signs and mantissas are noise, but neighbouring values have nearly the same exponent. So a block of 64
//! values keeps its largest exponent, and each value only its distance below that, in three bits: about
//! 11.4 bits a value in place of 16.
//!
//! Invariant: `expand(shrink(bytes)) == bytes` for any bytes at all. Those that are not bf16 grow by 1%.
//!
//! ```text
//! part  = length:u64  the rows' labels  the rest as block*  what is left of it, as it was
//! block = 0xFF raw[128]  |  top  sign_and_mantissa[64]  distances[24]  exponent of each FAR value
//! ```

const VALUES: usize = 64;
const RAW_BYTES: usize = 2 * VALUES;
/// A shrunk block without its far exponents.
const FIXED_BYTES: usize = 1 + VALUES + 3 * 8;
/// In place of the top exponent. That of infinities and NaNs, so blocks with those are raw too.
const RAW: u8 = 0xFF;
/// The distance that stands for "7 or more".
const FAR: u8 = 7;
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// The layout of the rows that a part is mostly made of.
#[derive(Clone, Copy, Debug)]
pub struct RowShape {
    /// What comes before a row's values, and is sent as it is.
    pub label_bytes: usize,
    /// The bf16 values in a row; at least one.
    pub values: usize,
}

impl RowShape {
    fn bytes(self) -> usize {
        self.label_bytes + 2 * self.values
    }
}

pub(super) fn shrink(bytes: &[u8], shape: RowShape) -> Vec<u8> {
    if bytes.is_empty() {
        return Vec::new();
    }
    let mut shrunk = Vec::with_capacity(8 + bytes.len() + bytes.len() / RAW_BYTES);
    shrunk.extend((bytes.len() as u64).to_le_bytes());
    let (rows, mut values) = (bytes.chunks_exact(shape.bytes()), Vec::with_capacity(bytes.len()));
    let rest = rows.remainder();
    for (label, row) in rows.map(|row| row.split_at(shape.label_bytes)) {
        shrunk.extend_from_slice(label);
        values.extend_from_slice(row);
    }
    values.extend_from_slice(rest);
    let (blocks, tail) = values.as_chunks();
    blocks.iter().for_each(|block| shrink_block(block, &mut shrunk));
    shrunk.extend_from_slice(tail);
    shrunk
}

/// `None` if `shrunk` did not come from [`shrink`].
pub(super) fn expand(shrunk: &[u8], shape: RowShape) -> Option<Vec<u8>> {
    if shrunk.is_empty() {
        return Some(Vec::new());
    }
    let (length, rest) = shrunk.split_first_chunk()?;
    let length =
        usize::try_from(u64::from_le_bytes(*length)).ok().filter(|length| length / 2 <= rest.len())?;
    let rows = length / shape.bytes();
    let (labels, mut rest) = rest.split_at_checked(rows * shape.label_bytes)?;
    let value_bytes = length - labels.len();
    let mut values = Vec::with_capacity(value_bytes);
    for _ in 0..value_bytes / RAW_BYTES {
        values.extend_from_slice(&expand_block(&mut rest)?);
    }
    values.extend_from_slice((rest.len() == value_bytes % RAW_BYTES).then_some(rest)?);

    let mut bytes = Vec::with_capacity(length);
    for (row, values) in values.chunks_exact(2 * shape.values).take(rows).enumerate() {
        bytes.extend_from_slice(&labels[row * shape.label_bytes..][..shape.label_bytes]);
        bytes.extend_from_slice(values);
    }
    bytes.extend_from_slice(&values[rows * 2 * shape.values..]);
    Some(bytes)
}

// The loops over a block have fixed lengths and no branches, so that the compiler vectorises them.

fn shrink_block(block: &[u8; RAW_BYTES], shrunk: &mut Vec<u8>) {
    let (mut noise, mut exponents) = ([0; VALUES], [0; VALUES]);
    for (index, value) in block.as_chunks::<2>().0.iter().enumerate() {
        let value = u16::from_le_bytes(*value).rotate_left(1);
        (noise[index], exponents[index]) = (value as u8, (value >> 8) as u8);
    }
    let top = exponents.iter().fold(0, |top, &exponent| exponent.max(top));
    let mut distances = [0; VALUES];
    for (distance, exponent) in distances.iter_mut().zip(&exponents) {
        *distance = (top - exponent).min(FAR);
    }
    let distances: [u64; 8] = words(&distances);
    let far = far_mask(&distances);
    if top == RAW || FIXED_BYTES + far.count_ones() as usize > RAW_BYTES {
        shrunk.push(RAW);
        return shrunk.extend_from_slice(block);
    }
    let [a, b, c, d, e, f, g, h] = distances;
    let packed = [
        a | b << 3 | (g & (3 * LOW_BITS)) << 6,
        c | d << 3 | (h & (3 * LOW_BITS)) << 6,
        e | f << 3 | (g & (4 * LOW_BITS)) << 4 | (h & (4 * LOW_BITS)) << 5,
    ];
    shrunk.push(top);
    shrunk.extend_from_slice(&noise);
    shrunk.extend_from_slice(packed.map(u64::to_le_bytes).as_flattened());
    far_values(far).for_each(|index| shrunk.push(exponents[index]));
}

fn expand_block(rest: &mut &[u8]) -> Option<[u8; RAW_BYTES]> {
    let [top] = *take(rest)?;
    if top == RAW {
        return take(rest).copied();
    }
    let noise: &[u8; VALUES] = take(rest)?;
    let [x, y, z]: [u64; 3] = words(take::<24>(rest)?);
    let bits = |word: u64, shift: u32, mask: u64| word >> shift & (mask * LOW_BITS);
    let distances = [
        bits(x, 0, 7),
        bits(x, 3, 7),
        bits(y, 0, 7),
        bits(y, 3, 7),
        bits(z, 0, 7),
        bits(z, 3, 7),
        bits(x, 6, 3) | bits(z, 4, 4),
        bits(y, 6, 3) | bits(z, 5, 4),
    ];
    let mut block = [[0; 2]; VALUES];
    let distance_bytes = distances.map(u64::to_le_bytes);
    let value =
        |noise: u8, exponent: u8| (u16::from(exponent) << 8 | u16::from(noise)).rotate_right(1).to_le_bytes();
    for index in 0..VALUES {
        block[index] = value(noise[index], top.wrapping_sub(distance_bytes.as_flattened()[index]));
    }
    for index in far_values(far_mask(&distances)) {
        block[index] = value(noise[index], take::<1>(rest)?[0]);
    }
    block.as_flattened().try_into().ok()
}

/// Bit `8 * byte + word` is set where that byte of that word is `FAR`.
fn far_mask(distances: &[u64; 8]) -> u64 {
    (0..8).fold(0, |mask, word| mask | ((distances[word] + LOW_BITS) >> 3 & LOW_BITS) << word)
}

fn far_values(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = std::num::NonZeroU64::new(mask)?.trailing_zeros() as usize;
        mask &= mask - 1;
        Some(bit % 8 * 8 + bit / 8)
    })
}

fn words<const WORDS: usize>(bytes: &[u8]) -> [u64; WORDS] {
    std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
}

fn take<'a, const BYTES: usize>(rest: &mut &'a [u8]) -> Option<&'a [u8; BYTES]> {
    let (taken, left) = rest.split_first_chunk()?;
    *rest = left;
    Some(taken)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SHAPE: RowShape = RowShape { label_bytes: 4, values: 40 };

    fn bf16(values: impl IntoIterator<Item = f32>) -> Vec<u8> {
        values.into_iter().flat_map(|value| ((value.to_bits() >> 16) as u16).to_le_bytes()).collect()
    }

    #[test]
    fn rows_lose_over_a_quarter() {
        let rows = bf16((0..1 << 14).map(|index| (index as f32).sin() * (index as f32 * 0.37).cos()));
        let label = |row: u32| row.wrapping_mul(0x9e37_79b9).to_le_bytes();
        let rows: Vec<u8> =
            (0..).zip(rows.chunks(80)).flat_map(|(row, values)| [&label(row), values].concat()).collect();
        assert!(shrink(&rows, SHAPE).len() < rows.len() * 3 / 4);
    }

    proptest! {
        #[test]
        fn any_bytes_come_back(
            values in prop::collection::vec(prop_oneof![9 => -2.0..2.0_f32, 1 => Just(0.0)], 0..400),
            noise in prop::collection::vec(any::<u8>(), 0..400),
            label_bytes in 0..5_usize,
        ) {
            let shape = RowShape { label_bytes, ..SHAPE };
            let bytes = [bf16(values), noise].concat();
            prop_assert_eq!(expand(&shrink(&bytes, shape), shape), Some(bytes));
        }

        #[test]
        fn garbage_is_survived(length in 0..600_u64, noise in prop::collection::vec(any::<u8>(), 0..400)) {
            let expanded = expand(&[&length.to_le_bytes()[..], &noise].concat(), SHAPE);
            prop_assert!(expanded.is_none_or(|bytes| bytes.len() as u64 == length));
        }
    }
}
