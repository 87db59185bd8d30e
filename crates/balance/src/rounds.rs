//! Which tokens each routing round takes.
//!
//! A sequence's tokens choose alike, so a round is a fair sample of the next only if both come from the same sequences.
//! Unless they are short, a round therefore takes a run of positions from every sequence of its microbatch.
//! The first runs are short, because the bias has not yet seen these sequences.
//! So are the last, because no later round can make up for them.

use std::ops::Range;

/// The positions of every sequence that `round` of `rounds` routes. Over all rounds they tile the sequence in order.
pub fn round_positions(seq_len: usize, rounds: usize, round: usize) -> Range<usize> {
    let start = |round: usize| {
        // After a fraction x of the rounds, 1 - (1 - x^2)^2 of the sequence is routed.
        let (done, all) = ((round as u128).pow(2), (rounds as u128).pow(2));
        let position = (seq_len as u128 * done * (2 * all - done) / (all * all)) as usize;
        position.min(seq_len.saturating_sub(rounds - round)).max(round.min(seq_len))
    };
    start(round)..start(round + 1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rounds_tile_a_sequence_in_order(seq_len in 1..3000usize, rounds in 1..100usize) {
            let runs = Vec::from_iter((0..rounds).map(|round| round_positions(seq_len, rounds, round)));
            prop_assert!(runs.iter().cloned().flatten().eq(0..seq_len));
        }
    }

    #[test]
    fn the_first_and_last_runs_are_short() {
        let lengths = Vec::from_iter((0..8).map(|round| round_positions(4096, 8, round).len()));
        assert_eq!(lengths, [127, 369, 575, 721, 783, 737, 559, 225]);
    }
}
