//! Random orders that are computed one element at a time and never stored.

const ROUNDS: u64 = 6;

/// A well-mixed word that depends on every word of `words`, in order.
pub(crate) fn key(words: &[u64]) -> u64 {
    words.iter().fold(0, |state, word| mix(state ^ mix(*word)))
}

/// SplitMix64's output function.
fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// Where `index` goes under the permutation of `0..count` that `key` chooses.
///
/// A Feistel network permutes the next power of four. Applying it until the value falls below
/// `count` again permutes `0..count`, in fewer than four applications on average.
pub(crate) fn permute(key: u64, count: u64, index: u64) -> u64 {
    assert!(index < count);
    let half_bits = count.next_power_of_two().ilog2().div_ceil(2);
    let mask = (1 << half_bits) - 1;
    let mut value = index;
    loop {
        let (mut left, mut right) = (value >> half_bits, value & mask);
        for round in 0..ROUNDS {
            (left, right) = (right, left ^ mix(key ^ mix(round << 32 | right)) & mask);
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
        fn every_index_is_visited_once(key: u64, count in 1..3000u64) {
            let mut images: Vec<_> = (0..count).map(|index| permute(key, count, index)).collect();
            images.sort();
            prop_assert!(images.into_iter().eq(0..count));
        }
    }
}
