//! Random orders that are computed one element at a time and never stored.

use trimtab_numerics::Random;

const ROUNDS: u64 = 6;

/// Where `index` goes under the permutation of `0..count` that `random` chooses.
///
/// A Feistel network permutes the next power of four. Applying it until the value falls below
/// `count` again permutes `0..count`, in fewer than four applications on average.
pub(crate) fn permute(random: Random, count: u64, index: u64) -> u64 {
    assert!(index < count);
    let half_bits = count.next_power_of_two().ilog2().div_ceil(2);
    let mask = (1 << half_bits) - 1;
    let mut value = index;
    loop {
        let (mut left, mut right) = (value >> half_bits, value & mask);
        for round in 0..ROUNDS {
            (left, right) = (right, left ^ random.bits(round << 32 | right) & mask);
        }
        value = left << half_bits | right;
        if value < count {
            return value;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_index_is_visited_once(seed: u64, count in 1..3000u64) {
            let mut images: Vec<_> = (0..count).map(|index| permute(Random::new(seed, "test"), count, index)).collect();
            images.sort();
            prop_assert!(images.into_iter().eq(0..count));
        }
    }
}
