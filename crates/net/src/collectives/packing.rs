//! Counts on the wire, which need one or two bytes of their eight.
//!
//! ```text
//! count u64 | for each run of 32 values: width u8, then the low `width` bytes of each | 8 spare bytes
//! ```
//!
//! The spare bytes let every value be moved as one whole word, whatever its width.

use bytes::Bytes;

const RUN: usize = 32;
const WORD: usize = size_of::<i64>();

/// Integers in as few bytes as they need.
pub fn pack(values: &[i64]) -> Bytes {
    let mut packed = Vec::with_capacity((values.len() + 2) * WORD + values.len().div_ceil(RUN));
    packed.extend((values.len() as u64).to_le_bytes());
    let mut scratch = [0; RUN * WORD];
    for run in values.chunks(RUN) {
        // Zigzag coding puts each value's sign in the count of its significant bits.
        let any_bits = run.iter().fold(0, |bits, &value| bits | (value << 1) ^ (value >> 63));
        let width = (i64::BITS - any_bits.leading_zeros()).div_ceil(8) as usize;
        for (index, value) in run.iter().enumerate() {
            scratch[index * width..][..WORD].copy_from_slice(&value.to_le_bytes());
        }
        packed.push(width as u8);
        packed.extend_from_slice(&scratch[..run.len() * width]);
    }
    packed.extend([0; WORD]);
    packed.into()
}

/// Adds what [`pack`] made to `sums`; `None` unless it holds exactly as many.
pub fn add_packed(packed: &[u8], sums: &mut [i64]) -> Option<()> {
    unpack(packed, sums, i64::wrapping_add)
}

/// Sets each of `values` to `merge(value, packed value)`; `None` unless `packed` holds exactly as many.
fn unpack(packed: &[u8], values: &mut [i64], merge: impl Fn(i64, i64) -> i64) -> Option<()> {
    let mut rest = packed.strip_prefix(&(values.len() as u64).to_le_bytes())?;
    for run in values.chunks_mut(RUN) {
        let width = usize::from(*rest.first().filter(|&&width| usize::from(width) <= WORD)?);
        let words = rest.get(1..1 + run.len() * width + WORD)?;
        if width == 0 {
            run.iter_mut().for_each(|value| *value = merge(*value, 0));
        } else {
            let unused_bits = 8 * (WORD - width);
            for (index, value) in run.iter_mut().enumerate() {
                let word = i64::from_le_bytes(*words[index * width..].first_chunk()?);
                *value = merge(*value, word << unused_bits >> unused_bits);
            }
        }
        rest = &rest[1 + run.len() * width..];
    }
    (rest.len() == WORD).then_some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn values_of_any_width_come_back(values in vec(any::<i64>(), 0..100), shift in 0..64) {
            let values: Vec<i64> = values.iter().map(|value| value >> shift).collect();
            let mut unpacked = vec![7; values.len()];
            prop_assert!(unpack(&pack(&values), &mut unpacked, |_, new| new).is_some());
            prop_assert_eq!(unpacked, values);
        }

        #[test]
        fn arbitrary_bytes_never_panic(count in 0..70usize, body in vec(0..10u8, 0..300)) {
            let packed = [&(count as u64).to_le_bytes()[..], &body].concat();
            unpack(&packed, &mut vec![0; count], i64::wrapping_add);
        }
    }

    #[test]
    fn small_values_take_few_bytes_and_a_wrong_count_is_refused() {
        let framing = 2 * WORD + 1;
        for (value, width) in [(0, 0), (-1, 1), (127, 1), (-128, 1), (128, 2), (i64::MIN, 8)] {
            let packed = pack(&[value; RUN]);
            assert_eq!(packed.len(), framing + RUN * width, "{value}");
            assert!(unpack(&packed, &mut [0; RUN - 1], i64::wrapping_add).is_none());
        }
    }
}
