//! Whom a member's collectives talk to.
//!
//! A network may take seconds over the first packets between two machines. So a large mesh that gains or loses
//! its last rank keeps nearly all its pairs. The exceptions are the few sizes at which the grid doubles its width.

use std::collections::BTreeSet;

use super::grid::Grid;
use super::{Route, butterfly};

/// The peers of `rank` in every collective but `exchange_with`. The tree's pairs are among the butterfly's.
pub(crate) fn neighbours(rank: usize, size: usize, route: Route) -> BTreeSet<usize> {
    let grid = if route.is_direct(size) { Grid::flat(size) } else { Grid::square(size) };
    let mut peers: BTreeSet<usize> = (0..grid.columns).map(|column| grid.relay(rank, column)).collect();
    peers.extend(grid.sources(rank));
    peers.extend(grid.column(grid.column_of(rank)));
    for round in butterfly::rounds(rank, size) {
        peers.extend(round.peers.into_iter().chain(round.hands_to).chain(round.handed_by));
    }
    peers.remove(&rank);
    peers
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(size: usize) -> BTreeSet<(usize, usize)> {
        let of = |rank| neighbours(rank, size, Route::Auto).into_iter().map(move |peer| (rank, peer));
        (0..size).flat_map(of).collect()
    }

    #[test]
    fn one_member_more_or_less_changes_few_pairs() {
        for size in (130..330).chain(509..513).chain([577, 769, 961, 962]).chain(990..1027) {
            let (larger, smaller) = (pairs(size), pairs(size - 1));
            assert!(larger.iter().all(|&(rank, peer)| larger.contains(&(peer, rank))), "size {size}");
            let changed = larger.symmetric_difference(&smaller).count();
            assert!(changed * 8 < larger.len(), "size {size}: {changed} of {}", larger.len());
        }
    }
}
