//! A chunk's gradient sums on the wire.
//!
//! ```text
//! bound u64 | first parameter that is not finite u32, or all ones | checksum u32 and the packed sums, unless nothing was added
//! ```
//!
//! If any tensors are noted as trained, the bound is followed by [`HAS_TRAINED`], their count u32 and their numbers u16.

use bytes::{Buf, BufMut, Bytes};
use trimtab_model::ChunkGradient;
use trimtab_numerics::expect_intact;
use trimtab_numerics::wire::{add_packed_sums, pack_sums};

/// No chunk has a parameter of this number.
const HAS_TRAINED: u32 = u32::MAX - 1;

/// Encodes the sums with their bounds.
pub(crate) fn pack_gradient(gradient: &ChunkGradient) -> Bytes {
    let mut packed = Vec::new();
    packed.put_u64_le(gradient.bound);
    if !gradient.trained.is_empty() {
        packed.put_u32_le(HAS_TRAINED);
        packed.put_u32_le(gradient.trained.len() as u32);
        gradient.trained.iter().for_each(|&tensor| packed.put_u16_le(tensor));
    }
    packed.put_u32_le(gradient.not_finite_at.unwrap_or(u32::MAX));
    if !gradient.sums.is_empty() {
        packed.put_u32_le(gradient.checksum);
        pack_sums(&mut packed, &gradient.sums);
    }
    // The receiver would notice too, but could not tell whose fault it is.
    expect_intact(gradient.is_intact());
    // Wide sums have doubled its capacity, and it may be kept for a whole step.
    packed.shrink_to_fit();
    packed.into()
}

/// `None` unless `packed` is the gradient of a chunk of so many parameters, and the new sums match their checksum.
pub(crate) fn add_packed_gradient(
    sum: &mut ChunkGradient,
    parameters: usize,
    mut packed: &[u8],
) -> Option<()> {
    let (bound, mut not_finite_at) = (packed.try_get_u64_le().ok()?, packed.try_get_u32_le().ok()?);
    if not_finite_at == HAS_TRAINED {
        for _ in 0..packed.try_get_u32_le().ok()? {
            sum.trained.insert(packed.try_get_u16_le().ok()?);
        }
        not_finite_at = packed.try_get_u32_le().ok()?;
    }
    sum.merge_bounds(bound, Some(not_finite_at).filter(|&at| (at as usize) < parameters));
    if packed.is_empty() {
        return Some(());
    }
    sum.sums.resize(parameters, 0);
    sum.checksum = sum.checksum.wrapping_add(packed.try_get_u32_le().ok()?);
    add_packed_sums(packed, &mut sum.sums).filter(|()| sum.is_intact())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tensor_is_trained_if_any_host_says_so() {
        let part = |trained: &[u16], sums: &[i32]| ChunkGradient {
            sums: sums.to_vec(),
            checksum: trimtab_numerics::checksum_of_sums(sums),
            bound: 1,
            not_finite_at: None,
            trained: trained.iter().copied().collect(),
        };
        let mut sum = ChunkGradient::default();
        for it in [part(&[0, 7], &[1, 0]), part(&[], &[]), part(&[3], &[]), part(&[7], &[-1, 0])] {
            add_packed_gradient(&mut sum, 2, &pack_gradient(&it)).unwrap();
        }
        assert_eq!(sum, ChunkGradient { bound: 4, ..part(&[0, 3, 7], &[0, 0]) });
        assert_eq!(add_packed_gradient(&mut sum, 2, &pack_gradient(&part(&[1, 2], &[]))[..19]), None);
    }
}
