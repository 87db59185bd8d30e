//! Moves hosts from the jobs that have them to the jobs that deserve them, with as few changes as possible.
//!
//! Each change costs a job about one step. Idle hosts are therefore used first, and a host is taken from a
//! job only if it can be put to work in the same round. Further changes to a job within one round cost
//! nothing more.

use std::collections::{BTreeMap, BTreeSet};

use super::history::History;
use super::shares::Shares;
use super::{Claim, Grant, Host, Reason};

pub(super) fn toward(shares: &Shares, claims: &[Claim], hosts: &[Host], history: &History) -> Vec<Grant> {
    let mut round = Round::new(shares, claims, hosts, history);
    let order = round.order.clone();
    round.shed_beyond_caps();
    // Jobs are started before others grow, because growth can use any number of hosts.
    for &job in order.iter().filter(|&&job| shares.deserved[job] > 0) {
        if round.given[job].len() < claims[job].min_hosts {
            round.start(job, history.has_lost_hosts(&claims[job]));
        }
    }
    for &job in order.iter().filter(|&&job| shares.deserved[job] > 0) {
        round.grow(job);
    }
    // A job that is still below its `min_hosts` releases its hosts for backfill.
    for (given, claim) in round.given.iter_mut().zip(claims) {
        if given.len() < claim.min_hosts {
            round.idle.append(given);
        }
    }
    for &job in &order {
        round.backfill(job);
    }
    round.into_grants()
}

struct Round<'a> {
    shares: &'a Shares,
    claims: &'a [Claim],
    hosts: &'a [Host],
    /// The jobs with a reservation, then every user's first job, then every user's second, and so on.
    order: Vec<usize>,
    given: Vec<Vec<usize>>,
    may_change: Vec<bool>,
    idle: Vec<usize>,
    /// For each user with a cap, the jobs that have or deserve hosts.
    capped: BTreeMap<&'a str, BTreeSet<usize>>,
    /// For each user, the disk that the jobs will take which this round has begun.
    promised_bytes: BTreeMap<&'a str, BTreeMap<usize, u64>>,
}

impl<'a> Round<'a> {
    fn new(shares: &'a Shares, claims: &'a [Claim], hosts: &'a [Host], history: &History) -> Self {
        let mut taken = vec![false; hosts.len()];
        let mut keep = |claim: &Claim| -> Vec<usize> {
            let usable = claim.held.iter().copied().filter(|host| !claim.avoid.contains(host));
            usable
                .filter(|&host| !std::mem::replace(&mut taken[host], true))
                .take(claim.hosts_wanted)
                .collect()
        };
        let given: Vec<Vec<usize>> = claims.iter().map(&mut keep).collect();
        let may_change = (claims.iter().zip(&given))
            .map(|(claim, kept)| claims.len() == 1 || *kept != claim.held || history.may_change(claim))
            .collect();

        let mut idle: Vec<usize> = (0..hosts.len()).filter(|&host| !taken[host]).collect();
        // Large hosts are left for jobs that need them, and a job's hosts are close together.
        idle.sort_by_key(|&host| (hosts[host].room.memory_bytes, &hosts[host].failure_domain));

        let mut places: Vec<(usize, usize)> =
            shares.queues.iter().flat_map(|queue| queue.iter().copied().enumerate()).collect();
        places.sort_by_key(|&(place, job)| if shares.reserved[job] > 0 { (0, job) } else { (1, place) });
        let order = places.into_iter().map(|(_, job)| job).collect();
        let mut capped = BTreeMap::<_, BTreeSet<_>>::new();
        for (job, claim) in claims.iter().enumerate().filter(|(_, claim)| claim.user_cap.is_some()) {
            let counts = claim.hosts_had + given[job].len() + shares.deserved[job] > 0;
            capped.entry(claim.user.as_str()).or_default().extend(counts.then_some(job));
        }
        Self {
            shares,
            claims,
            hosts,
            order,
            given,
            may_change,
            idle,
            capped,
            promised_bytes: BTreeMap::new(),
        }
    }

    /// Takes from a user's jobs what keeps the others from their shares within the cap. Those start once the hosts are free.
    fn shed_beyond_caps(&mut self) {
        for jobs in self.capped.values() {
            for &job in jobs.iter().rev() {
                let (claim, deserved) = (&self.claims[job], &self.shares.deserved);
                let cap = claim.user_cap.unwrap_or(usize::MAX);
                let given: usize = jobs.iter().map(|&it| self.given[it].len()).sum();
                let claimed: usize = jobs.iter().map(|&it| self.given[it].len().max(deserved[it])).sum();
                let excess = if self.may_change[job] { claimed } else { given }.saturating_sub(cap);
                let held = self.given[job].len();
                let kept = held.saturating_sub(excess).max(deserved[job]);
                if kept < held {
                    self.idle.extend(self.given[job].drain(if kept < claim.min_hosts { 0 } else { kept }..));
                }
            }
        }
    }

    /// Whether its user's other new jobs have taken the room on the disks that was left for it.
    fn lacks_disk(&self, job: usize) -> bool {
        let Claim { user, unpromised_bytes: Some((bytes, left_bytes)), .. } = &self.claims[job] else {
            return false;
        };
        let others =
            self.promised_bytes.get(user.as_str()).into_iter().flatten().filter(|(other, _)| **other != job);
        others.fold(*bytes, |sum, (_, bytes)| sum.saturating_add(*bytes)) > *left_bytes
    }

    /// How many more hosts its user's bounds allow the job. `is_backfill` leaves room for what the user's other jobs deserve.
    fn room_within_cap(&self, job: usize, is_backfill: bool) -> usize {
        if self.lacks_disk(job) {
            return 0;
        }
        let Claim { user, user_cap: Some(cap), user_hosts_elsewhere, .. } = &self.claims[job] else {
            return usize::MAX;
        };
        let taken = |&other: &usize| {
            let deserved = if is_backfill { self.shares.deserved[other] } else { 0 };
            self.given[other].len().max(self.claims[other].hosts_had).max(deserved)
        };
        let others: usize = self.capped[user.as_str()].iter().filter(|&&other| other != job).map(taken).sum();
        cap.saturating_sub(user_hosts_elsewhere + others + self.given[job].len())
    }

    fn start(&mut self, job: usize, has_lost_hosts: bool) {
        let held = self.given[job].len();
        let needed = self.claims[job].min_hosts - held;
        let room = self.room_within_cap(job, false);
        let wanted = (self.shares.deserved[job] - held).min(room);
        let mut offer = self.offer(job, wanted);
        let replacements = self.add_traded_hosts(job, wanted, &mut offer);
        self.add_scarce_hosts(job, needed, &mut offer);
        if has_lost_hosts {
            self.add_unsettled_hosts(job, needed, &mut offer);
        }
        if offer.len() >= needed && room >= needed {
            self.trade(job, &offer, &replacements);
        } else if self.shares.reserved[job] > 0 || self.shares.queues.iter().any(|queue| queue[0] == job) {
            // These hosts are reserved. A backfilled job would have to settle first, and this job might never
            // find enough hosts free at once.
            let reserved: BTreeSet<usize> = self.idle_for(job).take(needed).collect();
            self.idle.retain(|host| !reserved.contains(host));
            // So are those of the jobs that have settled. They run on, but no job further back may take from them.
            offer.iter().filter_map(|(_, giver)| *giver).for_each(|giver| self.may_change[giver] = false);
        }
    }

    fn grow(&mut self, job: usize) {
        let held = self.given[job].len();
        let short = self.shares.deserved[job].saturating_sub(held).min(self.room_within_cap(job, false));
        let may_change = self.may_change[job] || held < self.shares.reserved[job];
        if held < self.claims[job].min_hosts || short == 0 || !may_change {
            return;
        }
        let mut offer = self.offer(job, short);
        let replacements = self.add_traded_hosts(job, short, &mut offer);
        self.add_scarce_hosts(job, self.shares.reserved[job].saturating_sub(held).min(short), &mut offer);
        self.trade(job, &offer, &replacements);
    }

    /// Gives a job idle hosts beyond what it deserves.
    fn backfill(&mut self, job: usize) {
        let held = self.given[job].len();
        let needed = self.claims[job].min_hosts.saturating_sub(held).max(1);
        if self.idle.len() < needed {
            return;
        }
        let room =
            self.shares.most(self.claims, job).saturating_sub(held).min(self.room_within_cap(job, true));
        let offer: Vec<_> = self.idle_for(job).take(room).map(|host| (host, None)).collect();
        // Doubling is worth its cost even before a job has settled, and cannot happen often.
        if offer.len() >= needed && (self.may_change[job] || offer.len() >= held) {
            self.accept(job, &offer);
        }
    }

    /// The idle hosts that suit a job. Those that it held before come first, so that it may need no change at
    /// all.
    fn idle_for(&self, job: usize) -> impl Iterator<Item = usize> {
        let claim = &self.claims[job];
        let suitable = self.idle.iter().copied().filter(|&host| claim.suits(host, &self.hosts[host]));
        let own = suitable.clone().filter(|host| claim.held.contains(host));
        own.chain(suitable.filter(|host| !claim.held.contains(host)))
    }

    /// Up to `count` hosts for a job, each with the job that would give it up: idle hosts, then those that
    /// settled jobs hold beyond what they deserve.
    fn offer(&self, job: usize, count: usize) -> Vec<(usize, Option<usize>)> {
        let mut offer: Vec<_> = self.idle_for(job).take(count).map(|host| (host, None)).collect();
        if offer.len() == count {
            return offer;
        }
        let surplus = |giver: usize| self.given[giver].len().saturating_sub(self.shares.deserved[giver]);
        let mut givers: Vec<usize> = self
            .order
            .iter()
            .rev()
            .copied()
            .filter(|&giver| self.may_change[giver] && surplus(giver) > 0)
            .collect();
        // Shrinking a job loses less than stopping one; a large surplus spares other jobs a change.
        givers.sort_by_key(|&giver| (self.shares.deserved[giver] == 0, std::cmp::Reverse(surplus(giver))));
        for giver in givers {
            let wanted = surplus(giver).min(count - offer.len());
            offer.extend(self.suitable_in(giver, job).take(wanted).map(|host| (host, Some(giver))));
        }
        offer
    }

    fn has_scarce_hosts(&self, job: usize) -> bool {
        let trusted = self.hosts.iter().filter(|host| !host.is_in_backoff).count();
        self.shares.suitable[job] - self.claims[job].last_resorts.len() < trusted
    }

    /// Shares treat all hosts as equal. A job that only some hosts suit may have those of any settled job that can move to idle
    /// ones. Returns the idle hosts, each with the job that gets it.
    fn add_traded_hosts(
        &self,
        job: usize,
        wanted: usize,
        offer: &mut Vec<(usize, Option<usize>)>,
    ) -> Vec<(usize, usize)> {
        let (claim, mut replacements) = (&self.claims[job], Vec::new());
        if offer.len() >= wanted || self.idle.is_empty() {
            return replacements;
        }
        // A host that is left out for a fault is pressed on another job only if this one could not run at all.
        let cannot_run = self.given[job].len() + offer.len() < claim.min_hosts && !claim.has_full_disks;
        let is_of_no_use = |&host: &usize| {
            let Host { room, is_in_backoff, .. } = self.hosts[host];
            let lacks_memory = room.memory_bytes < claim.need.memory.bytes(room.threads);
            !is_in_backoff && (lacks_memory || cannot_run && claim.avoid.contains(&host))
        };
        let is_offered = |host: usize| offer.contains(&(host, None));
        let mut spare =
            Vec::from_iter(self.idle.iter().copied().filter(|it| is_of_no_use(it) && !is_offered(*it)));
        let can_move =
            |&&giver: &&usize| giver != job && self.may_change[giver] && self.shares.deserved[giver] > 0;
        for &giver in self.order.iter().rev().filter(can_move) {
            for host in self.suitable_in(giver, job) {
                if offer.len() >= wanted || offer.contains(&(host, Some(giver))) {
                    continue;
                }
                let suits = |&other: &usize| self.claims[giver].suits(other, &self.hosts[other]);
                let Some(place) = spare.iter().position(suits) else { break };
                replacements.push((spare.remove(place), giver));
                offer.push((host, Some(giver)));
            }
        }
        replacements
    }

    /// If that is not enough, it may take such hosts from the jobs behind it.
    fn add_scarce_hosts(&self, job: usize, needed: usize, offer: &mut Vec<(usize, Option<usize>)>) {
        if offer.len() >= needed || !self.has_scarce_hosts(job) {
            return;
        }
        let claim = &self.claims[job];
        // Such a job would be moved onto the very disks that are full.
        let would_change_places = |giver: usize| {
            let could_get = |&host: &usize| {
                self.claims[giver].suits(host, &self.hosts[host]) && !self.given[giver].contains(&host)
            };
            claim.has_full_disks && claim.avoid.iter().any(could_get)
        };
        let behind = self.order.iter().rev().take_while(|&&giver| giver != job);
        for &giver in behind.filter(|&&giver| !would_change_places(giver)) {
            for host in self.suitable_in(giver, job).filter(|_| self.may_change[giver]) {
                if offer.len() < needed && !offer.contains(&(host, Some(giver))) {
                    offer.push((host, Some(giver)));
                }
            }
        }
    }

    /// A job that a fault would stop may take the surplus of jobs that have not settled, if they can run on without it.
    /// That happens once for each fault, so it cannot keep them from saving steps.
    fn add_unsettled_hosts(&self, job: usize, needed: usize, offer: &mut Vec<(usize, Option<usize>)>) {
        let runs_on = |giver: &&usize| !self.may_change[**giver] && self.shares.deserved[**giver] > 0;
        let surplus = self.order.iter().rev().filter(runs_on).flat_map(|&giver| {
            let count = self.given[giver].len().saturating_sub(self.shares.deserved[giver]);
            self.suitable_in(giver, job).take(count).map(move |host| (host, Some(giver)))
        });
        offer.extend(surplus.take(needed.saturating_sub(offer.len())));
    }

    /// The hosts of `giver` that suit `job`, last first, so that the rest keep their ranks.
    fn suitable_in(&self, giver: usize, job: usize) -> impl Iterator<Item = usize> {
        self.given[giver]
            .iter()
            .rev()
            .copied()
            .filter(move |&host| self.claims[job].suits(host, &self.hosts[host]))
    }

    fn trade(&mut self, job: usize, offer: &[(usize, Option<usize>)], replacements: &[(usize, usize)]) {
        replacements.iter().for_each(|&(host, giver)| self.accept(giver, &[(host, None)]));
        self.accept(job, offer);
    }

    fn accept(&mut self, job: usize, offer: &[(usize, Option<usize>)]) {
        let taken = BTreeSet::from_iter(offer.iter().map(|(host, _)| host));
        for giver in BTreeSet::from_iter(offer.iter().map(|(_, giver)| *giver)) {
            giver.map_or(&mut self.idle, |giver| &mut self.given[giver]).retain(|host| !taken.contains(host));
        }
        self.given[job].extend(offer.iter().map(|(host, _)| host));
        self.may_change[job] |= !offer.is_empty();
        if let Claim { user, unpromised_bytes: Some((bytes, _)), .. } = &self.claims[job] {
            self.promised_bytes.entry(user).or_default().insert(job, *bytes);
        }
        if let Some(jobs) = self.capped.get_mut(self.claims[job].user.as_str()) {
            jobs.insert(job);
        }
        for giver in offer.iter().filter_map(|(_, giver)| *giver) {
            if self.given[giver].len() < self.claims[giver].min_hosts {
                self.idle.append(&mut self.given[giver]);
            }
        }
    }

    fn into_grants(self) -> Vec<Grant> {
        let mut reasons = Reason::of_all(self.shares, self.claims, &self.given, self.hosts).into_iter();
        let grant = |(mut hosts, claim): (Vec<usize>, &Claim)| {
            if hosts != claim.held {
                let places = BTreeMap::from_iter(claim.held.iter().zip(0..));
                hosts.sort_by_cached_key(|host| places.get(host).copied().unwrap_or(usize::MAX));
            }
            Grant { hosts, reason: reasons.next().flatten(), must_save: false }
        };
        self.given.into_iter().zip(self.claims).map(grant).collect()
    }
}
