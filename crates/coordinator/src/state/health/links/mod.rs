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

pub(crate) mod cover;
pub(crate) mod culprits;
pub(crate) mod round;

use std::collections::BTreeSet;

use tokio::time::Instant;
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{Assignment, Role};

use crate::state::health::links::cover::Cover;
use crate::state::health::links::round::ProbeRound;
use crate::state::health::watch::leave_out_if_cut_off;
use crate::state::{Order, State};

/// What a round of probes has shown. The cover has the hosts to leave out.
pub(crate) enum Finding<'a> {
    /// Of the hosts that are to join a job.
    Joining(&'a JobId, &'a [HostId], &'a ProbeRound, &'a Cover),
    /// These hosts of a job whose generation has failed each have a dead link. Those that were slow are left out for that.
    CutOff(&'a JobId, &'a [&'a HostId]),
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
        Finding::CutOff(job, ends) => leave_out_if_cut_off(state, job, ends),
        Finding::Failed(reported, round, cover) => penalize(state, round, cover, reported),
        Finding::Overdue(job, cause, round, cover) => {
            let live = &mut state.job(job).live;
            let began_at = live.health.served_until().unwrap_or_else(Instant::now);
            live.note_fault(cause, began_at);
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
pub(crate) fn is_implausible(cover: &Cover, round: &ProbeRound) -> bool {
    cover.len() > round.host_count().div_ceil(4)
}

/// The hosts that `job` has been granted, and that need a probe before it may use them.
pub(crate) fn unverified(state: &State, job: &JobId) -> Vec<HostId> {
    let has_hope = |id: &HostId| state.hosts.get(id).is_some_and(|host| host.backoff.dead_links.is_empty());
    let joining = state.jobs[job].live.joining.iter();
    joining.filter(|(id, verified)| !**verified && has_hope(id)).map(|(id, _)| id.clone()).collect()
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
    for Assignment { role: Role { members, rank, .. }, sources, .. } in &mut assignments {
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
