//! Finding all the dead links among a job's hosts at once, when it has met one or has stopped saving steps.
//!
//! A host that is left out here has cost a job time, so it also serves a penalty that doubles with each offence. A link
//! that keeps dying and healing then costs less and less.

use std::{cmp::Reverse, collections::BTreeSet, convert::Infallible, time::Duration};

use tokio::time::{Instant, sleep};
use trimtab_checkpoint::{HostId, JobId};

use crate::jobs::links::round::{ProbeRound, Timeout};
use crate::jobs::links::{is_implausible, leave_out};
use crate::term::backoff::Backoff;
use crate::term::job::{Interruption, Live};
use crate::term::{State, Term};
use trimtab_recovery::dead_links::{Cover, DeadLinks};

const PENALTY: Duration = Duration::from_secs(20);
/// A link can pass every probe and still fail in use. Finding that out again costs every host of the job a whole
/// timeout, and doing without one host costs only its share. So the larger the job, the longer the wait.
const PENALTY_PER_HOST_IF_REPORTED: Duration = Duration::from_secs(2);
/// A step is overdue after twice its usual time and this much more, by when a silent host has been dropped.
const OVERDUE_SLACK: Duration = Duration::from_secs(5);
/// Stands in for the usual time of a job that has saved no two steps under this leader.
const STEP_TIME_UNKNOWN: Duration = Duration::from_secs(5);
const STEPS_TIMED: usize = 8;
const POLL: Duration = Duration::from_millis(500);

/// What a job's driver remembers from one investigation to the next, until a step is saved.
#[derive(Default)]
pub(crate) struct Investigation {
    was_inconclusive: bool,
}

impl Investigation {
    /// After some links have ended a generation, probes every pair of its `hosts` and leaves out enough of them that no
    /// dead link remains. The first failure closes all other links, so `reported` is rarely complete.
    pub async fn run(&mut self, term: &Term, hosts: &[HostId], reported: &[(HostId, HostId)]) {
        let ends = reported.iter().flat_map(|(reporter, peer)| [reporter, peer]);
        let hosts = Vec::from_iter(hosts.iter().chain(ends).cloned().collect::<BTreeSet<_>>());
        let round = ProbeRound::of(term, &hosts, &[]);
        let timeout = if self.was_inconclusive { Timeout::Long } else { Timeout::Short };
        let mut dead = round.run(term, timeout).await;

        let indices = |(reporter, peer): &(HostId, HostId)| round.index(reporter).zip(round.index(peer));
        let reported: Vec<(usize, usize)> = reported.iter().filter_map(indices).collect();
        dead.extend(reported.iter().copied());
        let mut cover = culprits(term, &round, &dead);
        self.was_inconclusive = timeout == Timeout::Short && is_implausible(&cover, &round);
        if self.was_inconclusive {
            dead = DeadLinks::default();
            dead.extend(reported.iter().copied());
            cover = culprits(term, &round, &dead);
        }
        penalize(&mut term.state.lock(), &round, &cover, &reported);
    }
}

/// Probes a running generation's `members` once for each step that is overdue. Leaving one out ends the generation.
///
/// Hosts notice a link that dies in use sooner than this does. But they give one that has been idle up to a minute to
/// open, since they cannot tell it from a network that is slow to open many at once.
pub(crate) async fn probe_when_overdue(term: &Term, job: &JobId, members: &[HostId]) -> Infallible {
    let saved_step = || term.with_job(job, |entry| entry.record.saved_step());
    loop {
        let step = saved_step();
        let due_at =
            Instant::now() + 2 * term.with_job(job, |entry| usual_step_time(&entry.live)) + OVERDUE_SLACK;
        while saved_step() == step && Instant::now() < due_at {
            sleep(POLL).await;
        }
        if saved_step() == step {
            let round = ProbeRound::of(term, members, &[]);
            let cover = culprits(term, &round, &round.run(term, Timeout::Short).await);
            if let Some((&host, peers)) = cover.first_key_value()
                && saved_step() == step
                && !is_implausible(&cover, &round)
            {
                let cause =
                    format!("hosts {} and {} cannot reach each other", round.id(host), round.id(peers[0]));
                tracing::warn!(%job, "its next step is overdue: {cause}");
                let state = &mut *term.state.lock();
                state.job(job).live.interruption.get_or_insert(Interruption::now(cause));
                penalize(state, &round, &cover, &[]);
                term.announce();
            }
        }
        while saved_step() == step {
            sleep(POLL).await;
        }
    }
}

/// The median of the last few, which leaves out pauses and recoveries.
fn usual_step_time(live: &Live) -> Duration {
    let newest_first = live.recent.iter().rev();
    let pairs = newest_first.clone().zip(newest_first.skip(1)).take(STEPS_TIMED);
    let mut gaps: Vec<Duration> = pairs
        .filter_map(|(after, before)| Duration::try_from_secs_f64(after.saved_at - before.saved_at).ok())
        .collect();
    gaps.sort();
    gaps.get(gaps.len() / 2).copied().unwrap_or(STEP_TIME_UNKNOWN)
}

fn culprits(term: &Term, round: &ProbeRound, dead: &DeadLinks) -> Cover {
    let (state, now) = (term.state.lock(), Instant::now());
    dead.cover(|host| {
        let entry = state.hosts.get(round.id(host));
        let peers = dead.peers(host).map(|peer| round.id(peer));
        Some(entry.map_or((0, Reverse(0)), |entry| suspicion(&entry.backoff, peers, now)))
    })
}

/// Ranks hosts that have equally many dead links, which are with `peers`. A host that loses packets passes most probes
/// and fails one link at a time, so the end whose links with more hosts have failed lately goes first. The two ends of a
/// lone link take turns, in case the fault is one that probes cannot see.
fn suspicion<'a>(
    backoff: &'a Backoff,
    peers: impl Iterator<Item = &'a HostId>,
    now: Instant,
) -> (usize, Reverse<u32>) {
    (BTreeSet::from_iter(peers.chain(backoff.failed_links(now))).len(), Reverse(backoff.offences()))
}

fn penalize(state: &mut State, round: &ProbeRound, cover: &Cover, reported: &[(usize, usize)]) {
    let if_reported = PENALTY_PER_HOST_IF_REPORTED.saturating_mul(round.host_count() as u32).max(PENALTY);
    for (&host, peers) in cover {
        for (end, other) in peers.iter().flat_map(|&peer| [(host, peer), (peer, host)]) {
            if let Some(entry) = state.hosts.get_mut(round.id(end)) {
                entry.backoff.link_failed(Instant::now(), round.id(other).clone());
            }
        }
        let was_reported = reported.iter().any(|&(reporter, peer)| host == reporter || host == peer);
        if let Some(entry) = state.hosts.get_mut(round.id(host)) {
            let why = format!("its link with {} failed", round.id(peers[0]));
            entry.backoff.set_aside(Instant::now(), if was_reported { if_reported } else { PENALTY }, why);
        }
    }
    leave_out(state, round, cover);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which host is left out as each of these links fails, `gap` after the last.
    fn blamed(links: &[(usize, usize)], gap: Duration) -> Vec<usize> {
        let ids: Vec<HostId> = (0..5).map(|host| format!("h{host}").parse().unwrap()).collect();
        let (mut backoffs, mut now) = (vec![Backoff::default(); ids.len()], Instant::now());
        let fail = |&(one, other): &(usize, usize)| {
            now += gap;
            let mut dead = DeadLinks::default();
            dead.extend([(one, other)]);
            let rank = |host: usize| suspicion(&backoffs[host], dead.peers(host).map(|peer| &ids[peer]), now);
            let culprit = dead.cover(|host| Some(rank(host))).into_keys().next().unwrap();
            backoffs[culprit].set_aside(now, PENALTY, String::new());
            backoffs[one].link_failed(now, ids[other].clone());
            backoffs[other].link_failed(now, ids[one].clone());
            culprit
        };
        links.iter().map(fail).collect()
    }

    #[test]
    fn a_host_whose_links_fail_one_at_a_time_is_blamed_from_the_second_on() {
        let links = [(1, 2), (1, 3), (1, 4), (1, 2)];
        assert_eq!(blamed(&links, Duration::from_secs(15)), [2, 1, 1, 1]);
        assert_eq!(blamed(&links[..3], Duration::from_secs(3600)), [2, 3, 4]);
    }

    #[test]
    fn the_ends_of_a_lone_link_take_turns() {
        assert_eq!(blamed(&[(1, 2); 4], Duration::from_secs(15)), [2, 1, 2, 1]);
    }
}
