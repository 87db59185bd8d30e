//! Computes how many hosts each job would get if changes cost nothing.
//!
//! Jobs with a reservation get that first, oldest first. Then users are ordered by recent usage over their weight, lowest first,
//! and each gets the `min_hosts` of their first job while hosts remain. The remaining hosts go one at a time to whichever of
//! those users has the fewest for their weight. A user's hosts fill their first job, and then start the next job that fits.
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
    /// For each job, how many of those are reserved for it.
    pub(super) reserved: Vec<usize>,
    /// For each job, whether reservations or its user's cap leave too few hosts for it, however long it waits.
    pub(super) is_shut_out: Vec<bool>,
}

/// The hosts that no job deserves yet.
struct Left {
    trusted: usize,
    /// These are counted apart, or jobs would deserve hosts that they cannot use.
    in_backoff: usize,
    /// What each user's cap still allows.
    by_user: Vec<usize>,
}

impl Left {
    fn most_for(&self, user: usize, claim: &Claim) -> usize {
        let in_backoff = claim.last_resorts.len();
        if in_backoff > self.in_backoff { 0 } else { self.by_user[user].min(self.trusted + in_backoff) }
    }

    fn take(&mut self, user: usize, claim: &Claim, count: usize) -> bool {
        let are_left = count <= self.most_for(user, claim);
        if are_left {
            self.trusted -= count - claim.last_resorts.len();
            self.in_backoff -= claim.last_resorts.len();
            self.by_user[user] -= count;
        }
        are_left
    }
}

pub(super) fn divide(claims: &[Claim], hosts: &[Host], history: &History) -> Shares {
    let suitable = count_suitable(claims, hosts);
    let queues = line_up(claims, &suitable, history);
    // Hosts that suit no job, such as one with a full disk, are not counted at all.
    let is_of_use = |(index, host): &(usize, &Host)| {
        !host.is_in_backoff && queues.iter().flatten().any(|&job| claims[job].suits(*index, host))
    };
    let mut left = Left {
        trusted: hosts.iter().enumerate().filter(is_of_use).count(),
        in_backoff: hosts.iter().filter(|host| host.is_in_backoff).count(),
        by_user: queues.iter().map(|queue| claims[queue[0]].user_cap.unwrap_or(usize::MAX)).collect(),
    };
    let (none, is_shut_out) = (vec![0; claims.len()], vec![false; claims.len()]);
    let mut shares = Shares { queues, suitable, deserved: none.clone(), reserved: none, is_shut_out };
    shares.reserve(claims, &mut left);

    let mut bids = BinaryHeap::new();
    for (user, turn_hosts) in shares.turn_hosts(claims, left.trusted).into_iter().enumerate() {
        let first = shares.queues[user][0];
        let min_hosts = if shares.reserved[first] > 0 { 0 } else { claims[first].min_hosts };
        if min_hosts > 0 && !left.take(user, &claims[first], min_hosts) {
            continue;
        }
        shares.deserved[first] += min_hosts;
        let mut next = shares.next_bid(claims, user, 0, min_hosts);
        while let Some(Reverse(bid)) = next.take_if(|Reverse(bid)| bid.user_total - bid.hosts < turn_hosts) {
            next = shares.settle(claims, &bid, &mut left);
        }
        bids.extend(next);
    }
    // A job with last resorts has no more hosts that suit it than its `min_hosts`, so it bids only once.
    while let Some(Reverse(bid)) = bids.pop() {
        bids.extend(shares.settle(claims, &bid, &mut left));
    }
    shares
}

/// A user's bid for more hosts. The lowest bid wins, comparing the fields in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Bid {
    /// The bits of `user_total` over the user's weight, less half a host so that rounding favours no weight.
    price: u64,
    /// Ties go to the job that has the hosts already.
    is_a_change: bool,
    user: usize,
    /// The job's place in the user's queue.
    place: usize,
    hosts: usize,
    /// The user's hosts if the bid wins, without those that are reserved.
    user_total: usize,
}

impl Shares {
    /// The most hosts that a job can use here.
    pub(super) fn most(&self, claims: &[Claim], job: usize) -> usize {
        claims[job].hosts_wanted.min(self.suitable[job])
    }

    /// Gives out the reserved hosts. The jobs that get some, and those that can then get none, go to the ends of their queues.
    fn reserve(&mut self, claims: &[Claim], left: &mut Left) {
        let users = self.queues.iter().enumerate();
        let jobs = users.flat_map(|(user, queue)| queue.iter().map(move |&job| (job, user)));
        for (job, user) in BTreeMap::from_iter(jobs.filter(|&(job, _)| claims[job].reserved > 0)) {
            let claim = &claims[job];
            // Its owner sets `min_hosts`, so a job that needs more than its reservation takes turns like any other.
            let count = claim.reserved.min(self.most(claims, job)).min(left.most_for(user, claim));
            if count >= claim.min_hosts && left.take(user, claim, count) {
                (self.deserved[job], self.reserved[job]) = (count, count);
            }
        }
        for (user, queue) in self.queues.iter_mut().enumerate() {
            for &job in queue.iter().filter(|&&job| self.reserved[job] == 0) {
                self.is_shut_out[job] = claims[job].min_hosts > left.most_for(user, &claims[job]);
            }
            queue.sort_by_key(|&job| (self.is_shut_out[job], self.reserved[job] > 0));
        }
    }

    /// For each user, up to how many hosts they take at once when it is their turn. If some user's share is less than their
    /// `min_hosts`, the others could not otherwise get more than that in a turn, whatever their weights.
    fn turn_hosts(&self, claims: &[Claim], hosts: usize) -> Vec<usize> {
        let firsts = || self.queues.iter().map(|queue| queue[0]);
        let rivals = || firsts().filter(|&job| !self.is_shut_out[job] && self.reserved[job] == 0);
        let weights = || rivals().map(|job| claims[job].weight);
        let (sum, least) = (weights().sum::<f64>(), weights().fold(f64::MAX, f64::min));
        let share = |job: usize| hosts as f64 * claims[job].weight / sum;
        let take_turns = rivals().any(|job| claims[job].min_hosts as f64 > share(job));
        let at_once = |job: usize| {
            if take_turns && claims[job].weight > least { share(job).ceil() as usize } else { 0 }
        };
        firsts().map(at_once).collect()
    }

    /// Grants a bid if the hosts are there, and returns that user's next.
    fn settle(&mut self, claims: &[Claim], bid: &Bid, left: &mut Left) -> Option<Reverse<Bid>> {
        let job = self.queues[bid.user][bid.place];
        if left.take(bid.user, &claims[job], bid.hosts) {
            self.deserved[job] += bid.hosts;
            self.next_bid(claims, bid.user, bid.place, bid.user_total)
        } else {
            self.next_bid(claims, bid.user, bid.place + 1, bid.user_total - bid.hosts)
        }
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
        let user_total = total + hosts;
        let price = ((user_total as f64 - 0.5) / claims[job].weight).to_bits();
        Some(Reverse(Bid { price, is_a_change, user, place, hosts, user_total }))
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
    let mut line: Vec<(f64, Vec<usize>)> = by_user
        .into_iter()
        .map(|(user, queue)| (history.standing(user) / claims[queue[0]].weight, queue))
        .collect();
    for (_, queue) in &mut line {
        queue.sort_by_key(|&job| Reverse(claims[job].priority));
    }
    line.sort_by(|one, other| one.0.total_cmp(&other.0).then(one.1[0].cmp(&other.1[0])));
    line.into_iter().map(|(_, queue)| queue).collect()
}
