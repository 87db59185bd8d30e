//! Computes how many hosts each job would get if changes cost nothing.
//!
//! First, users are ordered by recent usage, lowest first, and each gets the `min_hosts` of their first job
//! while hosts remain. Then the remaining hosts go one at a time to whichever of those users has the fewest.
//! A user's hosts fill their first job, and then start the next job that fits.
//!
//! The first user always gets their first job, however large, and waiting moves a user forward. No job
//! starves, and backfill needs no estimate of how long a job runs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::history::History;
use super::{Claim, Host};

/// The result of one round. Jobs are identified by their index among the claims.
pub(super) struct Shares {
    /// One queue for each user, in fair-share order, of that user's jobs that the pool could run. None is
    /// empty.
    pub(super) queues: Vec<Vec<usize>>,
    /// For each job, how many of the pool's hosts suit it.
    pub(super) suitable: Vec<usize>,
    /// For each job, the hosts that it deserves.
    pub(super) deserved: Vec<usize>,
}

pub(super) fn divide(claims: &[Claim], hosts: &[Host], history: &History) -> Shares {
    let suitable = count_suitable(claims, hosts);
    let queues = line_up(claims, &suitable, history);
    let mut shares = Shares { queues, suitable, deserved: vec![0; claims.len()] };

    // Hosts in backoff are counted apart, or jobs would deserve hosts that they cannot use.
    let mut left_in_backoff = hosts.iter().filter(|host| host.is_in_backoff).count();
    // Those that suit no job, such as one with a full disk, are not counted at all.
    let is_of_use = |(index, host): &(usize, &Host)| {
        !host.is_in_backoff && shares.queues.iter().flatten().any(|&job| claims[job].suits(*index, host))
    };
    let mut left = hosts.iter().enumerate().filter(is_of_use).count();
    let mut take = |job: usize, count: usize| {
        let in_backoff = claims[job].last_resorts.len();
        let are_left = in_backoff <= left_in_backoff && count - in_backoff <= left;
        if are_left {
            (left, left_in_backoff) = (left - (count - in_backoff), left_in_backoff - in_backoff);
        }
        are_left
    };
    let mut bids = BinaryHeap::new();
    for (user, queue) in shares.queues.iter().enumerate() {
        let min_hosts = claims[queue[0]].min_hosts;
        if take(queue[0], min_hosts) {
            shares.deserved[queue[0]] = min_hosts;
            bids.extend(shares.next_bid(claims, user, 0, min_hosts));
        }
    }
    // A job with last resorts has no more hosts that suit it than its `min_hosts`, so it bids only once.
    while let Some(Reverse(bid)) = bids.pop() {
        let job = shares.queues[bid.user][bid.place];
        if take(job, bid.hosts) {
            shares.deserved[job] += bid.hosts;
            bids.extend(shares.next_bid(claims, bid.user, bid.place, bid.user_total));
        } else {
            bids.extend(shares.next_bid(claims, bid.user, bid.place + 1, bid.user_total - bid.hosts));
        }
    }
    shares
}

/// A user's bid for more hosts. The lowest bid wins, comparing the fields in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Bid {
    /// The user's hosts if the bid wins.
    user_total: usize,
    /// Ties go to the job that has the hosts already.
    is_a_change: bool,
    user: usize,
    /// The job's place in the user's queue.
    place: usize,
    hosts: usize,
}

impl Shares {
    /// The most hosts that a job can use here.
    pub(super) fn most(&self, claims: &[Claim], job: usize) -> usize {
        claims[job].hosts_wanted.min(self.suitable[job])
    }

    fn next_bid(
        &self,
        claims: &[Claim],
        user: usize,
        from_place: usize,
        total: usize,
    ) -> Option<Reverse<Bid>> {
        let mut queue = self.queues[user].iter().copied().enumerate().skip(from_place);
        let (place, job) = queue.find(|&(_, job)| self.deserved[job] < self.most(claims, job))?;
        let hosts = if self.deserved[job] == 0 { claims[job].min_hosts } else { 1 };
        let is_a_change = self.deserved[job] + hosts > claims[job].held.len();
        Some(Reverse(Bid { user_total: total + hosts, is_a_change, user, place, hosts }))
    }
}

fn count_suitable(claims: &[Claim], hosts: &[Host]) -> Vec<usize> {
    let least = |of: fn(&Host) -> u64| hosts.iter().map(of).min().unwrap_or(0);
    let smallest = super::Room {
        memory_bytes: least(|host| host.room.memory_bytes),
        threads: hosts.iter().map(|host| host.room.threads).max().unwrap_or(0),
        disk_bytes: least(|host| host.room.disk_bytes),
    };
    let trusted = hosts.iter().filter(|host| !host.is_in_backoff).count();
    let count = |claim: &Claim| {
        // Nearly every job suits every host. This shortcut avoids checking every pair of job and host.
        if claim.avoid.is_empty() && smallest.holds(claim.need) {
            return trusted + claim.last_resorts.len();
        }
        hosts.iter().enumerate().filter(|(index, host)| claim.suits(*index, host)).count()
    };
    claims.iter().map(count).collect()
}

fn line_up(claims: &[Claim], suitable: &[usize], history: &History) -> Vec<Vec<usize>> {
    let mut by_user: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
    for (job, claim) in claims.iter().enumerate().filter(|(job, claim)| suitable[*job] >= claim.min_hosts) {
        by_user.entry(&claim.user).or_default().push(job);
    }
    let mut line: Vec<(f64, Vec<usize>)> =
        by_user.into_iter().map(|(user, queue)| (history.standing(user), queue)).collect();
    for (_, queue) in &mut line {
        queue.sort_by_key(|&job| Reverse(claims[job].priority));
    }
    line.sort_by(|one, other| one.0.total_cmp(&other.0).then(one.1[0].cmp(&other.1[0])));
    line.into_iter().map(|(_, queue)| queue).collect()
}
