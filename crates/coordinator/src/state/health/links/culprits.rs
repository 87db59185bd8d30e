//! Which ends of a job's failed links are left out, and for how long. No I/O and no clock.
//!
//! - A host that is left out here has cost a job time, so it serves a penalty that doubles with each offence. A link that
//!   keeps dying and healing then costs less and less.
//! - A host that loses packets passes most probes and fails one link at a time. So a host whose link with another peer
//!   failed lately is the *suspect* of its next failed link, whichever end reported it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::links::cover::{Cover, DeadLinks};
use crate::state::jobs::suitability::{has_holders, hosts_to_spare};
use crate::state::{HostEntry, State};

const PENALTY: Duration = Duration::from_secs(20);
/// A link can pass every probe and still fail in use. Finding that out again costs every host of the job a whole
/// timeout, and doing without one host costs only its share. So the larger the job, the longer the wait.
const PENALTY_PER_HOST_IF_REPORTED: Duration = Duration::from_secs(2);
/// Probes cannot tell when a suspect has been repaired, and each wrong guess stalls its job.
const SUSPECT_PENALTY: Duration = Duration::from_secs(60);

type Hosts = BTreeMap<HostId, HostEntry>;

/// Whether the host's link has failed before with a peer other than one of those with which it fails now.
fn is_suspect(
    host: &HostEntry,
    ids: &[&HostId],
    mut peers: impl Iterator<Item = usize>,
    now: Instant,
) -> bool {
    peers.any(|peer| host.backoff.failed_peers(now).any(|earlier| earlier != ids[peer]))
}

/// The hosts to leave out, as indices in `ids`. Unless just one end of a lone link is a suspect, the two take turns, in
/// case the fault is one that probes cannot see.
fn choose(hosts: &Hosts, ids: &[&HostId], dead: &DeadLinks, now: Instant) -> Cover {
    choose_sparing(hosts, ids, dead, |_| false, now)
}

fn choose_sparing(
    hosts: &Hosts,
    ids: &[&HostId],
    dead: &DeadLinks,
    is_spared: impl Fn(usize) -> bool,
    now: Instant,
) -> Cover {
    dead.cover(|index| {
        let rank = |host: &HostEntry| {
            (is_suspect(host, ids, dead.peers(index), now), Reverse(host.backoff.offences()))
        };
        (!is_spared(index)).then(|| hosts.get(ids[index]).map_or((false, Reverse(0)), rank))
    })
}

/// The same for `job`. It would take back a host that it needs for its copies, so the other ends go if it can spare them.
pub(crate) fn choose_for(
    state: &State,
    job: &JobId,
    ids: &[&HostId],
    dead: &DeadLinks,
    now: Instant,
) -> Cover {
    let stays = |cover: &Cover, id: &HostId| cover.keys().all(|&host| ids[host] != id);
    let is_cut_off = |id: &HostId| !state.hosts[id].backoff.dead_links.is_empty() && !ids.contains(&id);
    let leaves_holders =
        |cover: &Cover| has_holders(state, &state.jobs[job], |id| stays(cover, id) && !is_cut_off(id));
    let mut smallest = choose(&state.hosts, ids, dead, now);
    // The step would go with the steward, so the other end of its lone link goes, unless it has failed with others before.
    if let Some(steward) = ids.iter().position(|&id| state.jobs[job].live.steward.as_ref() == Some(id))
        && dead.peers(steward).count() == 1
        && state.hosts.get(ids[steward]).is_some_and(|it| !is_suspect(it, ids, dead.peers(steward), now))
    {
        smallest = choose_sparing(&state.hosts, ids, dead, |host| host == steward, now);
    }
    if leaves_holders(&smallest) {
        return smallest;
    }
    let lets_it_run =
        |cover: &Cover| leaves_holders(cover) && hosts_to_spare(state, job, |id| stays(cover, id)).is_some();
    let is_spot = |host: usize| state.hosts.get(ids[host]).is_some_and(HostEntry::is_spot);
    let is_cut_off_from_spot_hosts = |host: usize| !is_spot(host) && dead.peers(host).all(is_spot);
    let sparing_one = |&host: &usize| choose_sparing(&state.hosts, ids, dead, |it| it == host, now);
    let sparing_stable_hosts = || choose_sparing(&state.hosts, ids, dead, is_cut_off_from_spot_hosts, now);
    let mut others = smallest.keys().map(sparing_one).chain(std::iter::once_with(sparing_stable_hosts));
    others.find(lets_it_run).unwrap_or(smallest)
}

/// Starts the backoff of the hosts in `cover`, and remembers their failed links at each end that may be at fault.
pub(super) fn penalize(
    hosts: &mut Hosts,
    ids: &[&HostId],
    cover: &Cover,
    reported: &[(usize, usize)],
    now: Instant,
) {
    let if_reported = PENALTY_PER_HOST_IF_REPORTED.saturating_mul(ids.len() as u32).max(PENALTY);
    for (&index, peers) in cover {
        let (id, first_peer) = (ids[index], ids[peers[0]]);
        let Some(host) = hosts.get_mut(id) else { continue };
        let was_reported = reported.iter().any(|&(reporter, peer)| index == reporter || index == peer);
        let mut penalty = if was_reported { if_reported } else { PENALTY };
        let mut why = format!("its link with {first_peer} failed");
        if is_suspect(host, ids, peers.iter().copied(), now) {
            penalty = penalty.max(SUSPECT_PENALTY);
            why = format!("its links with several hosts failed, most recently with {first_peer}");
        }
        host.backoff.set_aside(now, penalty, why);
        peers.iter().for_each(|&peer| host.backoff.link_failed(now, ids[peer]));
        if host.backoff.has_failed_with_two_peers(now) {
            hosts.values_mut().for_each(|other| other.backoff.forget_link(id));
        } else if let Some(other_end) = hosts.get_mut(first_peer) {
            other_end.backoff.link_failed(now, id);
        }
    }
}

#[cfg(test)]
#[path = "../../../../tests/unit/culprits.rs"]
mod tests;
