//! Keeping jobs off links between hosts that do not work.
//!
//! Any two hosts of a job may have to talk, so the leader has hosts probe each other on three occasions: before hosts
//! join a job that can run without them, when a job has met a dead link or its step is overdue, and while a host is left out for one.
//!
//! Invariants:
//! - A job that can go on is never stopped for a host that has not been seen to reach all its other hosts.
//! - A host with a dead link is left out until a probe shows that the link works, or until the other end is gone or is
//!   left out itself. Like any host in backoff, it still serves files, and trains if a job cannot run without it.
//! - A wrong result costs time and nothing else. Results end with the term, and the next leader probes for itself.

mod cover;
mod culprits;
mod investigation;
mod round;

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::Assignment;

use crate::health::links::cover::{Cover, DeadLinks};

pub(crate) use self::investigation::{Investigation, probe_when_idle, probe_when_overdue};
use self::round::{ProbeRound, Timeout};
use crate::term::{Event, HostEntry, Interruption, Order, State, Term};

const RECHECK_PAUSE: Duration = Duration::from_secs(2);
/// Bounds the cost of rechecking. Once these work, any others are found before the host joins a running job.
const LINKS_RECHECKED_PER_HOST: usize = 8;

/// What a round of probes has shown. The cover has the hosts to leave out.
pub(crate) enum Finding<'a> {
    /// Of the hosts that are to join a job.
    Joining(&'a JobId, &'a [HostId], &'a ProbeRound, &'a Cover),
    /// Of the hosts of a generation that ended because these links failed.
    Failed(&'a [(usize, usize)], &'a ProbeRound, &'a Cover),
    /// Of the hosts of a job whose step is overdue, with the words for its owner.
    Overdue(&'a JobId, String, &'a ProbeRound, &'a Cover),
    /// A host reaches these others again.
    Healed(&'a HostId, &'a [HostId]),
}

pub(crate) fn note(state: &mut State, finding: Finding<'_>) {
    match finding {
        Finding::Joining(job, newcomers, round, cover) => {
            leave_out(state, round, cover);
            let live = &mut state.job(job).live;
            for id in
                newcomers.iter().filter(|id| round.index(id).is_some_and(|host| !cover.contains_key(&host)))
            {
                live.joining.entry(id.clone()).and_modify(|verified| *verified = true);
            }
            live.is_probing = false;
            state.reschedule();
        }
        Finding::Failed(reported, round, cover) => penalize(state, round, cover, reported),
        Finding::Overdue(job, cause, round, cover) => {
            let live = &mut state.job(job).live;
            let began_at = live.health.served_until().unwrap_or_else(Instant::now);
            live.interruption.get_or_insert(Interruption { began_at, ..Interruption::now(cause) });
            penalize(state, round, cover, &[]);
        }
        Finding::Healed(id, peers) => {
            state
                .hosts
                .entry(id.clone())
                .and_modify(|host| host.backoff.dead_links.retain(|peer| !peers.contains(peer)));
        }
    }
    state.order([Order::Announce]);
}

fn penalize(state: &mut State, round: &ProbeRound, cover: &Cover, reported: &[(usize, usize)]) {
    culprits::penalize(&mut state.hosts, &round.ids(), cover, reported, Instant::now());
    leave_out(state, round, cover);
}

/// Whether a result would leave out so many hosts that slow probes are a likelier cause than dead links.
fn is_implausible(cover: &Cover, round: &ProbeRound) -> bool {
    cover.len() > round.host_count().div_ceil(4)
}

/// The hosts that `job` has been granted, and that need a probe before it may use them.
pub(crate) fn unverified(state: &State, job: &JobId) -> Vec<HostId> {
    let has_hope = |id: &HostId| state.hosts.get(id).is_some_and(|host| host.backoff.dead_links.is_empty());
    let joining = state.jobs[job].live.joining.iter();
    joining.filter(|(id, verified)| !**verified && has_hope(id)).map(|(id, _)| id.clone()).collect()
}

/// Probes the links between a job's new hosts and all its hosts, while it trains on. Each new host is then either
/// verified or left out.
pub(crate) async fn verify_joining(term: &Arc<Term>, job: &JobId) {
    let (newcomers, members) = {
        let state = term.state();
        let live = &state.jobs[job].live;
        let verified = live.joining.iter().filter(|(_, verified)| **verified).map(|(id, _)| id);
        (unverified(&state, job), live.grant.iter().chain(verified).cloned().collect::<Vec<_>>())
    };
    let round = ProbeRound::of(term, &newcomers, &members);
    // The members are known to work together, so it is the newcomers that wait.
    let among_newcomers = |dead: &DeadLinks| dead.cover(|host| round.is_subject(host).then_some(()));
    let mut cover = among_newcomers(&round.run(term, Timeout::Short).await);
    if is_implausible(&cover, &round) {
        let dead = round.run(term, Timeout::Long).await;
        cover = among_newcomers(&dead);
        // One member that takes no new connections must not keep most of the pool idle.
        let among_all = dead.cover(|host| Some(round.is_subject(host)));
        if is_implausible(&cover, &round) && among_all.len() < cover.len() {
            cover = among_all;
        }
    }
    term.handle(Event::Links(Finding::Joining(job, &newcomers, &round, &cover)));
}

fn leave_out(state: &mut State, round: &ProbeRound, cover: &Cover) {
    let left_out: BTreeSet<&HostId> = cover.keys().map(|&host| round.id(host)).collect();
    for host in state.hosts.values_mut() {
        host.backoff.dead_links.retain(|peer| !left_out.contains(peer));
    }
    for (&host, peers) in cover {
        let Some(entry) = state.hosts.get_mut(round.id(host)) else { continue };
        let (count, first) = (peers.len(), round.id(peers[0]));
        tracing::warn!(host = %round.id(host), "set aside: it cannot reach {count} of the other hosts, such as {first}");
        entry.backoff.dead_links = peers.iter().map(|&peer| round.id(peer).clone()).collect();
    }
}

/// A host that is left out still serves its files, and a reader that tries it over a dead link waits out a timeout.
/// So may any reader of a host that has failed with several peers, even if it passes probes.
pub(crate) fn read_over_dead_links_last(state: &State, mut assignments: Vec<Assignment>) -> Vec<Assignment> {
    let now = Instant::now();
    for Assignment { members, rank, sources, .. } in &mut assignments {
        let risk = |holder: &Peer| {
            state.hosts.get(&holder.id).map(|host| &host.backoff).map_or((false, false), |backoff| {
                let is_suspect = backoff.active(now).is_some() && backoff.has_failed_with_two_peers(now);
                (
                    backoff.dead_links.contains(&members[*rank].id),
                    is_suspect && holder.id != members[*rank].id,
                )
            })
        };
        sources
            .iter_mut()
            .flat_map(|source| source.extents_mut())
            .for_each(|it| it.holders.sort_by_key(risk));
    }
    assignments
}

/// Probes the dead links for as long as they keep a host out.
pub(crate) async fn recheck(term: &Arc<Term>) -> Infallible {
    loop {
        sleep(RECHECK_PAUSE).await;
        let dead_links = |(id, host): (&HostId, &HostEntry)| (id.clone(), host.backoff.dead_links.clone());
        let left_out =
            Vec::from_iter(term.state().hosts.iter().map(dead_links).filter(|(_, peers)| !peers.is_empty()));
        join_all(left_out.iter().map(|(id, peers)| recheck_host(term, id, peers))).await;
    }
}

async fn recheck_host(term: &Arc<Term>, id: &HostId, peers: &[HostId]) {
    let round =
        ProbeRound::of(term, std::slice::from_ref(id), &peers[..peers.len().min(LINKS_RECHECKED_PER_HOST)]);
    if round.index(id).is_some()
        && round.run(term, Timeout::Long).await.is_empty()
        && round.index(id).is_some()
    {
        tracing::info!(host = %id, "its links work again");
        term.handle(Event::Links(Finding::Healed(id, peers)));
    }
}
