//! Spreads what one host gives another in a hand-over across relays. Pure.
//!
//! One pair of machines carries only a part of what either's link does, and all hosts wait for the slowest pair.
//!
//! Invariants:
//! - A chunk passes through one relay at most, which is on neither end's machine.
//! - A host that takes a chunk and gives it too is that chunk's relay.

use std::collections::BTreeMap;

/// Hosts of an earlier protocol cannot relay.
pub(super) const RELAYS_SINCE_PROTOCOL: u32 = 16;
/// So many pairs fill a link.
const PATHS: usize = 8;

/// The chunks that go from one rank to another.
pub(super) type Moves = BTreeMap<(usize, usize), Vec<u32>>;

/// Gives each pair as many of the paths as is its share of what its busier end moves. `machines` is by rank, and the first of
/// the `relays` are the best.
pub(super) fn through_relays(moves: Moves, machines: &[u32], relays: &[usize]) -> Moves {
    let (mut sent, mut received) = (vec![0; machines.len()], vec![0; machines.len()]);
    for (&(from, to), chunks) in &moves {
        sent[from] += chunks.len();
        received[to] += chunks.len();
    }
    let (mut spread, mut in_turn) = (Moves::new(), relays.iter().copied().cycle());
    for ((from, to), chunks) in moves {
        let ends = [machines[from], machines[to]];
        let paths = if ends[0] == ends[1] { 1 } else { PATHS * chunks.len() / sent[from].max(received[to]) };
        let elsewhere = in_turn.by_ref().take(relays.len()).filter(|&rank| !ends.contains(&machines[rank]));
        // The direct path comes last, since repair sends the same chunks' files along it.
        let elsewhere = elsewhere.take(if paths > 1 { paths } else { 0 });
        let first_hops = Vec::from_iter(elsewhere.chain([to]).take(paths.max(1)));
        for (chunk, &hop) in chunks.into_iter().zip(first_hops.iter().cycle()) {
            spread.entry((from, hop)).or_default().push(chunk);
            if hop != to {
                spread.entry((hop, to)).or_default().push(chunk);
            }
        }
    }
    spread
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replacement_uses_eight_paths_unless_it_stays_on_one_machine() {
        let (moves, relays) = (Moves::from([((15, 0), Vec::from_iter(0..80))]), Vec::from_iter(1..15));
        let spread = through_relays(moves.clone(), &Vec::from_iter(0..16), &relays);
        assert!(spread.len() == 16 && spread.values().all(|chunks| chunks.len() == 10));
        assert!((1..=8).all(|relay| spread[&(15, relay)] == spread[&(relay, 0)]));
        assert_eq!(through_relays(moves.clone(), &Vec::from_iter((0..15).chain([0])), &relays), moves);
    }

    #[test]
    fn a_host_that_takes_from_many_needs_no_relay() {
        let moves = Moves::from_iter((1..16).map(|from| ((from, 0), vec![from as u32, 16 + from as u32])));
        assert_eq!(through_relays(moves.clone(), &Vec::from_iter(0..16), &Vec::from_iter(1..16)), moves);
    }
}
