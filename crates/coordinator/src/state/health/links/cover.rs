//! Which hosts to leave out so that no dead link is needed: a small vertex cover of the dead links. Pure.

use std::collections::{BTreeMap, BTreeSet};

/// Pairs of hosts that cannot talk, in one direction or in both. Hosts are named by their index in some list.
#[derive(Clone, Debug, Default)]
pub(crate) struct DeadLinks(BTreeMap<usize, BTreeSet<usize>>);

/// The hosts to leave out, each with the hosts that stay and that it cannot reach.
pub(crate) type Cover = BTreeMap<usize, Vec<usize>>;

impl Extend<(usize, usize)> for DeadLinks {
    fn extend<Links: IntoIterator<Item = (usize, usize)>>(&mut self, links: Links) {
        for (one, other) in links.into_iter().filter(|(one, other)| one != other) {
            self.0.entry(one).or_default().insert(other);
            self.0.entry(other).or_default().insert(one);
        }
    }
}

impl DeadLinks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The hosts that `host` cannot talk to.
    pub fn peers(&self, host: usize) -> impl Iterator<Item = usize> {
        self.0.get(&host).into_iter().flatten().copied()
    }

    /// Greedily takes whichever host has the most dead links left. Of two with as many, the one with the higher
    /// `suspicion` goes. A host whose `suspicion` is `None` stays, so each link needs an end for which it is not.
    pub fn cover<Rank: Ord>(&self, suspicion: impl Fn(usize) -> Option<Rank>) -> Cover {
        let mut candidates: BTreeMap<usize, (usize, Rank)> = self
            .0
            .iter()
            .filter_map(|(&host, peers)| Some((host, (peers.len(), suspicion(host)?))))
            .collect();
        let mut left_out = BTreeSet::new();
        while let Some((&host, (1.., _))) = candidates.iter().max_by_key(|(_, key)| *key) {
            candidates.remove(&host);
            left_out.insert(host);
            for peer in &self.0[&host] {
                candidates.entry(*peer).and_modify(|(links_left, _)| *links_left -= 1);
            }
        }
        // Later choices can make an earlier one needless.
        for host in left_out.clone() {
            if self.0[&host].is_subset(&left_out) {
                left_out.remove(&host);
            }
        }
        left_out.iter().map(|host| (*host, self.0[host].difference(&left_out).copied().collect())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn left_out(links: &[(usize, usize)], suspicion: impl Fn(usize) -> Option<usize>) -> Vec<usize> {
        let mut dead = DeadLinks::default();
        dead.extend(links.iter().copied());
        dead.cover(suspicion).into_keys().collect()
    }

    #[test]
    fn the_host_that_many_cannot_reach_is_the_one_left_out() {
        assert_eq!(left_out(&[(0, 1), (1, 0), (2, 0)], Some), [0]);
    }

    #[test]
    fn suspicion_decides_between_the_ends_of_one_link() {
        assert_eq!(left_out(&[(0, 1)], Some), [1]);
        assert_eq!(left_out(&[(0, 1)], |host| Some(1 - host)), [0]);
    }

    #[test]
    fn a_host_above_suspicion_stays_whatever_that_costs() {
        assert_eq!(left_out(&[(0, 1), (0, 2), (0, 3)], |host| (host > 0).then_some(0)), [1, 2, 3]);
    }

    #[test]
    fn a_host_stays_if_all_those_that_it_cannot_reach_go() {
        let links = [(1, 0), (2, 0), (3, 0), (4, 1), (4, 2), (4, 3)];
        assert_eq!(left_out(&links, |host| (host > 0).then_some(0)), [1, 2, 3]);
    }
}
