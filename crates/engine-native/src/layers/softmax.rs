//! The part of a softmax that attention and the head share.

use trimtab_numerics::{LANES, Vector};

/// Replaces the first `count` values by `2^((value - largest) * log2_scale)` and the others by zero. Returns the
/// largest of those values and their new sum.
#[inline(always)]
pub fn exponentiate<V: Vector>(row: &mut [[f32; LANES]], count: usize, log2_scale: f32) -> (f32, f32) {
    let (whole, rest) = row.split_at_mut((count - 1) / LANES);
    let (last, last_count, zero) = (V::load(&rest[0]), (count - 1) % LANES + 1, V::splat(0.0));
    let mut largest = last.first_or(last_count, V::splat(f32::NEG_INFINITY));
    for line in &*whole {
        largest = largest.max(V::load(line));
    }
    let largest = largest.largest();
    let (shift, scale) = (V::splat(largest), V::splat(log2_scale));
    let mut total = ((last - shift) * scale).exp2().first_or(last_count, zero);
    total.store(&mut rest[0]);
    for line in whole {
        let power = ((V::load(line) - shift) * scale).exp2();
        total = total + power;
        power.store(line);
    }
    for line in &mut rest[1..] {
        zero.store(line);
    }
    (largest, total.sum())
}
