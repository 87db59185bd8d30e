//! 32-bit integers on the wire, in as few bits as they need.
//!
//! ```text
//! for each run of 128 values: width u8, then `width` bits of each value in zigzag coding
//! ```

use crate::Path;
use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;

const RUN: usize = BitPacker4x::BLOCK_LEN;

/// Appends `count` values to `packed`. `fill` writes the run that starts at the given index.
#[inline(always)]
pub(crate) fn pack_into(packed: &mut Vec<u8>, count: usize, fill: impl Fn(usize, &mut [i32])) {
    let (packer, mut run, mut bytes) = (BitPacker4x::new(), [0i32; RUN], [0; RUN * size_of::<u32>()]);
    packed.reserve(count + count / 4);
    Path::chosen().run(
        #[inline(always)]
        || {
            for start in (0..count).step_by(RUN) {
                let (values, padding) = run.split_at_mut(RUN.min(count - start));
                fill(start, values);
                padding.fill(0);
                let mut any_bits = 0;
                for value in &mut run {
                    *value = (*value << 1) ^ (*value >> 31);
                    any_bits |= *value;
                }
                let width = (i32::BITS - any_bits.leading_zeros()) as u8;
                let length = packer.compress(bytemuck::cast_slice(&run), &mut bytes, width);
                packed.push(width);
                packed.extend_from_slice(&bytes[..length]);
            }
        },
    );
}

/// Gives `take` each run with the index of its start. `None` unless `packed` holds exactly `count` values.
#[inline(always)]
pub(crate) fn unpack_with(
    mut packed: &[u8],
    count: usize,
    mut take: impl FnMut(usize, &[i32]),
) -> Option<()> {
    let (packer, mut run) = (BitPacker4x::new(), [0u32; RUN]);
    Path::chosen().run(
        #[inline(always)]
        || {
            for start in (0..count).step_by(RUN) {
                let (&width, rest) =
                    packed.split_first().filter(|(width, _)| u32::from(**width) <= u32::BITS)?;
                let (bytes, rest) = rest.split_at_checked(usize::from(width) * RUN / 8)?;
                packer.decompress(bytes, &mut run, width);
                run.iter_mut().for_each(|value| *value = (*value >> 1) ^ (*value & 1).wrapping_neg());
                take(start, &bytemuck::cast_slice(&run)[..RUN.min(count - start)]);
                packed = rest;
            }
            packed.is_empty().then_some(())
        },
    )
}

/// Appends integer sums to `packed`.
pub fn pack_sums(packed: &mut Vec<u8>, sums: &[i32]) {
    pack_into(
        packed,
        sums.len(),
        #[inline(always)]
        |start, run| run.copy_from_slice(&sums[start..][..run.len()]),
    );
}

/// Adds what [`pack_sums`] wrote to `sums`. `None` unless it has as many values.
pub fn add_packed_sums(packed: &[u8], sums: &mut [i32]) -> Option<()> {
    unpack_with(
        packed,
        sums.len(),
        #[inline(always)]
        |start, run| {
            sums[start..].iter_mut().zip(run).for_each(|(sum, value)| *sum = sum.wrapping_add(*value))
        },
    )
}

/// Packs indices or counts.
pub fn pack(values: &[u32]) -> Bytes {
    let mut packed = Vec::new();
    pack_into(&mut packed, values.len(), |start, run| {
        run.copy_from_slice(bytemuck::cast_slice(&values[start..][..run.len()]));
    });
    packed.into()
}

/// `None` unless `packed` holds exactly `count` values.
pub fn unpack(packed: &[u8], count: usize) -> Option<Vec<u32>> {
    // Each run takes a byte at least, which bounds what a false count can allocate.
    let mut values = Vec::with_capacity(count.min(packed.len() * RUN));
    unpack_with(packed, count, |_, run| values.extend_from_slice(bytemuck::cast_slice(run)))?;
    Some(values)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn values_of_any_width_come_back(values in vec(any::<i32>(), 0..400), shift in 0..32) {
            let values: Vec<u32> = values.iter().map(|value| (value >> shift) as u32).collect();
            let packed = pack(&values);
            prop_assert!(packed.len() <= values.len().div_ceil(RUN) * (1 + (32 - shift as usize) * RUN / 8));
            prop_assert_eq!(unpack(&packed, values.len() + RUN), None);
            prop_assert_eq!(unpack(&packed, values.len()), Some(values));
        }

        #[test]
        fn arbitrary_bytes_never_panic(count in 0..300usize, packed in vec(0..40u8, 0..700)) {
            unpack(&packed, count);
        }
    }
}
