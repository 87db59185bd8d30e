//! A chunk's gradient sums on the wire.
//!
//! ```text
//! bound u64 | first parameter that is not finite u32, or all ones | the packed sums, unless nothing was added
//! ```

use bytes::{Buf, BufMut, Bytes};
use trimtab_model::ChunkGradient;
use trimtab_numerics::wire::{add_packed_sums, pack_sums};

/// Encodes the sums with their bounds.
pub(crate) fn pack_gradient(gradient: &ChunkGradient) -> Bytes {
    let mut packed = Vec::new();
    packed.put_u64_le(gradient.bound);
    packed.put_u32_le(gradient.not_finite_at.unwrap_or(u32::MAX));
    pack_sums(&mut packed, &gradient.sums);
    packed.into()
}

/// `None` unless `packed` is the gradient of a chunk of so many parameters.
pub(crate) fn add_packed_gradient(
    sum: &mut ChunkGradient,
    parameters: usize,
    mut packed: &[u8],
) -> Option<()> {
    let (bound, not_finite_at) = (packed.try_get_u64_le().ok()?, packed.try_get_u32_le().ok()?);
    sum.merge_bounds(bound, Some(not_finite_at).filter(|&at| (at as usize) < parameters));
    if packed.is_empty() {
        return Some(());
    }
    sum.sums.resize(parameters, 0);
    add_packed_sums(packed, &mut sum.sums)
}
