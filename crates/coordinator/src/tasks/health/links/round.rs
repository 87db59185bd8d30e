//! Runs one round of probes.
//!
//! Invariants:
//! - A dead link is reported only if both of its ends kept their sessions throughout. A host that crashed or
//!   froze meanwhile says nothing about the network.
//! - A round grows no faster than its hosts. A large one probes a sample, which finds any host or rack that many cannot reach. A
//!   single dead link that it misses ends a generation, whose hosts then name it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use trimtab_checkpoint::HostId;
use trimtab_net::{Timeouts, patience_among};
use trimtab_protocol::probe;

use crate::state::health::links::cover::DeadLinks;
use crate::state::health::links::round::{ProbeRound, Probed};
use crate::tasks::term::Term;

/// A round makes so many probes for each of its hosts at most.
const PROBES_PER_HOST: usize = 128;
/// So many of the other hosts at most are asked to probe the subjects, since the leader has to call each.
const OTHERS_ASKED_MAX: usize = 128;

/// How long a probe may take.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Timeout {
    /// That of a [call](Timeouts::call). Among very many hosts it is longer, since they probe all at once beside their job.
    Short,
    /// That of a [first call](Timeouts::first_call).
    Long,
}

impl ProbeRound {
    /// Leaves out the hosts that are absent.
    pub fn of(term: &Term, subjects: &[HostId], others: &[HostId]) -> Self {
        let state = term.state();
        let mut round = Self { hosts: Vec::new(), subject_count: 0, heartbeat_timeout: Duration::ZERO };
        for (place, id) in subjects.iter().chain(others).enumerate() {
            let Some(session) = state.session(id) else { continue };
            let (address, gone) = (session.info.peer.address.clone(), session.gone.clone());
            round.hosts.push(Probed { id: id.clone(), address, gone });
            round.subject_count += usize::from(place < subjects.len());
            round.heartbeat_timeout = round.heartbeat_timeout.max(session.info.heartbeat_timeout);
        }
        round
    }

    fn limit(&self, timeout: Timeout, hosts: usize) -> Duration {
        let timeouts = Timeouts { heartbeat: self.heartbeat_timeout };
        let short = patience_among(hosts, timeouts.call());
        if timeout == Timeout::Short { short } else { short.max(timeouts.first_call()) }
    }

    /// Whether its hosts are so many that a probe gets longer than one between two hosts would.
    pub(super) fn is_crowded(&self) -> bool {
        self.limit(Timeout::Short, self.hosts.len()) > self.limit(Timeout::Short, 2)
    }

    /// Probes the pairs from both ends. A host that does not answer the leader counts as reaching nobody.
    pub(super) async fn run(&self, term: &Term, timeout: Timeout) -> DeadLinks {
        self.run_after_reports(term, timeout, &[]).await
    }

    /// The same, but the `reported` links have been silent already, so a crowd gets them no more time.
    pub(super) async fn run_after_reports(
        &self,
        term: &Term,
        timeout: Timeout,
        reported: &[(usize, usize)],
    ) -> DeadLinks {
        let both_ways = reported
            .iter()
            .filter(|_| self.is_crowded())
            .flat_map(|&(one, other)| [(one, other), (other, one)]);
        let mut hurried = BTreeMap::<usize, Vec<usize>>::new();
        both_ways.for_each(|(host, peer)| hurried.entry(host).or_default().push(peer));
        let others = pairs(self.subject_count, self.hosts.len()).map(|(host, mut peers)| {
            peers.retain(|peer| hurried.get(&host).is_none_or(|it| !it.contains(peer)));
            (host, peers, self.limit(timeout, self.hosts.len()))
        });
        let hurried = hurried.iter().map(|(&host, peers)| (host, peers.clone(), self.limit(timeout, 2)));
        let answers = join_all(others.chain(hurried).map(async |(index, peers, limit)| {
            let (host, addresses) =
                (&self.hosts[index], peers.iter().map(|&peer| self.hosts[peer].address.clone()));
            let ask = probe::unreachable_from(
                &term.config.endpoint,
                &host.address,
                addresses.collect(),
                index,
                limit,
            );
            match host.gone.run_until_cancelled(ask).await.flatten() {
                Some(places) => {
                    (index, places.into_iter().filter_map(|place| peers.get(place).copied()).collect())
                }
                None => (index, peers),
            }
        }))
        .await;

        let stayed: Vec<bool> = self.hosts.iter().map(|host| !host.gone.is_cancelled()).collect();
        let mut dead = DeadLinks::default();
        for (host, unreachable) in answers.into_iter().filter(|(host, _)| stayed[*host]) {
            let peers = unreachable.into_iter().filter(|&peer| stayed.get(peer) == Some(&true));
            dead.extend(peers.map(|peer| (host, peer)));
        }
        dead
    }
}

/// Each host that is asked, with those that it is to probe.
fn pairs(subjects: usize, hosts: usize) -> impl Iterator<Item = (usize, Vec<usize>)> {
    // At most `count` evenly spaced numbers below `end`.
    let sample = |end: usize, count: usize, first: usize| {
        let count = count.min(end);
        (0..count).map(move |place| if count == end { place } else { (first + place * end / count) % end })
    };
    let of_subjects = (0..subjects)
        .map(move |host| (host, sample(hosts, PROBES_PER_HOST * hosts / subjects, host + 1).collect()));
    let others = sample(hosts - subjects, OTHERS_ASKED_MAX, 0);
    of_subjects.chain(others.map(move |other| (subjects + other, (0..subjects).collect())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_round_is_a_sample_in_which_every_host_is_probed_alike() {
        let mut times_probed = vec![0; 4000];
        pairs(4000, 4000).flat_map(|(_, peers)| peers).for_each(|peer| times_probed[peer] += 1);
        assert_eq!(times_probed, [PROBES_PER_HOST; 4000]);

        let joining = Vec::from_iter(pairs(1, 4000));
        assert_eq!((joining.len(), joining[0].1.len()), (1 + OTHERS_ASKED_MAX, 4000));
        assert_eq!(Vec::from_iter(pairs(1, 3)), [(0, vec![0, 1, 2]), (1, vec![0]), (2, vec![0])]);
    }
}
