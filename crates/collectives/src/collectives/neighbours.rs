//! Whom a member's collectives talk to.
//!
//! A network may take seconds over the first packets between two machines. So a large mesh that gains or loses
//! its last rank keeps nearly all its pairs. The exceptions are the few sizes at which the grid doubles its width.

use std::collections::BTreeSet;

use super::{Route, Summing, tree};

/// The peers of `rank` in an all-to-all.
pub(super) fn all_to_all_peers(rank: usize, size: usize, route: Route) -> BTreeSet<usize> {
    let grid = route.grid(size);
    let first_hop = (0..grid.columns).map(|column| grid.relay(rank, column)).chain(grid.sources(rank));
    let second_hop = grid.served_by(rank).into_iter().chain(grid.relays_in(grid.column_of(rank)));
    first_hop.chain(second_hop).filter(|&peer| peer != rank).collect()
}

/// The peers of `rank` in every collective but `exchange_with`.
pub(crate) fn neighbours(rank: usize, size: usize, route: Route) -> BTreeSet<usize> {
    let mut peers = all_to_all_peers(rank, size, route);
    peers.extend(tree::peers(rank, size));
    // Without hubs, the pairs of heads are among the grid's.
    let summing = if route == Route::Hubs { Summing::Heads } else { Summing::Butterfly };
    let run = summing.run_of(rank, size);
    peers.extend(if rank == run.start { run } else { run.start..run.start + 1 });
    for round in summing.rounds(rank, size) {
        peers.extend(round.peers.into_iter().chain(round.hands_to).chain(round.handed_by));
    }
    peers.remove(&rank);
    peers
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(size: usize, route: Route) -> BTreeSet<(usize, usize)> {
        let of = |rank| neighbours(rank, size, route).into_iter().map(move |peer| (rank, peer));
        (0..size).flat_map(of).collect()
    }

    #[test]
    fn one_member_more_or_less_changes_few_pairs() {
        for size in (130..330).chain(509..513).chain([577, 769, 961, 962]).chain(990..1027) {
            for route in [Route::Auto, Route::Hubs] {
                let (larger, smaller) = (pairs(size, route), pairs(size - 1, route));
                assert!(larger.iter().all(|&(rank, peer)| larger.contains(&(peer, rank))), "size {size}");
                let changed = larger.symmetric_difference(&smaller).count();
                assert!(changed * 8 < larger.len(), "size {size}: {changed} of {}", larger.len());
            }
        }
    }
}
