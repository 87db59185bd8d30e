//! Which hosts a job could use, to train or to keep its copies. No I/O.
//!
//! Invariants:
//! - The answer for one job never depends on what another job needs.
//! - A host in backoff is a last resort. A job gets as few of them as it needs, and first those whose backoff ends first.
//! - A spot host never stands in for a stable one. A job that lacks the stable hosts which its pool owes it does not run.
//! - A host counts as a trainer for a job only if it has the memory that the policy has worked out for that job.
//! - A generation whose copies lie in too few failure domains ends as soon as a spare holder in another domain has listed its
//!   disk. The next is planned from the same spares, so it has that domain. A spare that keeps being lost, or whose disk has
//!   been full, must wait longer each time.
//! - That costs a job its unsaved work at most once for each saved step, so no host that comes and goes can stop it. A host that
//!   is new to the pool costs none, since the generation saves first.

use std::collections::BTreeSet;

use tokio::time::Instant;
use trimtab_checkpoint::saved::Spread;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::HostInfo;
use trimtab_replication::rule::Rule;

use crate::policy::Offer;
use crate::state::health::is_too_slow_to_hold;
use crate::state::{HostEntry, JobEntry, Live, State};

/// Every host that could train, sorted by id.
pub(crate) fn offers(state: &State, now: Instant) -> Vec<Offer> {
    state.trainers().into_iter().filter_map(|id| offer(state, id, now)).collect()
}

fn offer(state: &State, id: &HostId, now: Instant) -> Option<Offer> {
    let (host, info) = (&state.hosts[id], &state.session(id)?.info);
    let (domain, memory_bytes) = (info.domain.clone(), info.memory_bytes);
    let backoff = host.backoff.active(now).map(|(until, _)| until - now);
    Some(Offer {
        id: id.clone(),
        domain,
        memory_bytes,
        threads: info.threads,
        free_bytes: host.free_bytes,
        backoff,
    })
}

fn may_hold_copies(state: &State, id: &HostId) -> bool {
    state.session(id).is_some() && !state.hosts[id].is_leaving() && !state.register.quarantine().holds(id)
}

/// The hosts that could keep copies. They need not be able to train.
pub(crate) fn holders(state: &State) -> impl Iterator<Item = &HostInfo> {
    state.hosts.keys().filter(|id| may_hold_copies(state, id)).filter_map(|id| Some(&state.session(id)?.info))
}

/// What the hosts that keep a job's copies must offer together.
pub(crate) fn copy_rule(state: &State, entry: &JobEntry) -> Rule {
    let spec = &entry.record.submission.job.spec;
    // Any pool owes one, and counting its hosts for every job would slow the scheduler down.
    let stable_hosts = if spec.save.copies > 2 { state.stable_host_count() } else { 1 };
    Rule::new(spec.save.copies, stable_hosts).in_racks(state.min_racks(spec))
}

/// Whether the hosts that pass `is_allowed`, and have room for the job, could keep its copies.
pub(crate) fn has_holders(state: &State, entry: &JobEntry, is_allowed: impl Fn(&HostId) -> bool) -> bool {
    let may_keep = |info: &&HostInfo| is_allowed(&info.peer.id) && !entry.live.full_disks.has(&info.peer.id);
    copy_rule(state, entry).is_met_by(holders(state).filter(may_keep).map(HostInfo::site))
}

/// The stable hosts that could keep copies. No job runs without one that has room for it.
pub(crate) fn stable_holders(state: &State) -> impl Iterator<Item = &HostId> {
    state.hosts.keys().filter(|id| !state.hosts[*id].is_spot() && may_hold_copies(state, id))
}

/// Whether the job cannot keep its copies on stable hosts that are not in backoff.
pub(super) fn needs_stable_hosts_in_backoff(state: &State, entry: &JobEntry, now: Instant) -> bool {
    let is_fit =
        |id: &&HostId| state.hosts[*id].backoff.active(now).is_none() && !entry.live.full_disks.has(id);
    stable_holders(state).filter(is_fit).count() < copy_rule(state, entry).stable_copies
}

/// The hosts outside the job's grant that could keep its copies, with those in backoff last. They need not be able to train.
pub(crate) fn spare_holders(state: &State, job: &JobId, now: Instant) -> Vec<Offer> {
    let live = &state.jobs[job].live;
    let mut spares = Vec::from_iter(
        state.hosts.keys().filter(|id| may_hold_copies(state, id)).filter_map(|id| offer(state, id, now)),
    );
    spares.retain(|offer| live.grant.binary_search(&offer.id).is_err() && !live.full_disks.has(&offer.id));
    spares.sort_by_key(|offer| offer.backoff);
    spares
}

/// The trusted hosts outside the job's grant that could keep its copies if they had the room.
pub(super) fn full_holders<'a>(
    state: &'a State,
    job: &JobId,
    now: Instant,
) -> impl Iterator<Item = &'a HostId> + use<'a> {
    let live = &state.jobs[job].live;
    live.full_disks.reasons().map(|(id, _)| id).filter(move |id| {
        may_hold_copies(state, id)
            && state.hosts[*id].backoff.active(now).is_none()
            && !live.grant.contains(id)
    })
}

/// Why the job must not save a step now, if the hosts that it has and the spares, with or without room, are in too few racks.
pub(crate) fn lack_of_racks(state: &State, job: &JobId) -> Option<String> {
    let JobEntry { record, live } = &state.jobs[job];
    let wanted =
        record.wants_hosts().then(|| state.min_racks(&record.submission.job.spec)).filter(|&it| it > 1)?;
    let is_spare = |id: &&HostId| may_hold_copies(state, id);
    let holders = state.hosts.keys().filter(is_spare).chain(&live.grant);
    too_few_racks(holders.filter_map(|id| Some(&state.session(id)?.info.domain)), wanted)
}

/// What to say if holders in these failure `domains` are not enough for `save.min_racks`.
pub(super) fn too_few_racks<'a>(
    mut domains: impl Iterator<Item = &'a String>,
    wanted: usize,
) -> Option<String> {
    let mut racks = BTreeSet::new();
    let are_enough = domains.any(|domain| racks.insert(domain) && racks.len() >= wanted);
    let found = racks.len();
    (!are_enough).then(|| {
        format!(
            "it needs hosts in {wanted} racks (save.min_racks), and those that can keep its copies are in {found}; start a \
             host in another rack, or submit it again with a lower save.min_racks"
        )
    })
}

/// Whether a new generation of the job would keep its copies in more failure domains, or on more stable hosts, than the running
/// one does.
pub(crate) fn could_add_a_domain(state: &State, job: &JobId, now: Instant) -> bool {
    gains_a_domain_from(state, job, now, |_| true)
}

/// The same, if only those spares that it `may_take` count.
fn gains_a_domain_from(state: &State, job: &JobId, now: Instant, may_take: impl Fn(&HostId) -> bool) -> bool {
    let JobEntry { record, live } = &state.jobs[job];
    let site = |id: &HostId| state.session(id).map(|session| session.info.site());
    let used = Spread::of(live.involved.iter().filter_map(site), record.submission.job.spec.save.copies);
    let adds_one = |id: &HostId| {
        may_take(id)
            && site(id).is_some_and(|site| used.gains_from(site))
            && state.hosts[id].is_listed
            && !live.full_disks.was_recently_full(id, now)
    };
    let is_taken = |spare: &Offer| {
        spare.backoff.is_none() && !is_too_slow_to_hold(state, job, &spare.id)
            || site(&spare.id).is_some_and(|site| used.gains_a_stable_host(site))
    };
    state.hosts.keys().any(adds_one)
        && spare_holders(state, job, now).iter().any(|spare| adds_one(&spare.id) && is_taken(spare))
}

/// Whether the running generation must not save another step for that reason.
pub(super) fn must_add_a_domain(state: &State, job: &JobId, now: Instant) -> bool {
    let JobEntry { record, live } = &state.jobs[job];
    live.ended_for_a_domain_after != Some(record.saved_step())
        && gains_a_domain_from(state, job, now, |id| !is_new_to(live, &state.hosts[id]))
}

/// Whether a host that is new to the pool would add a domain. That follows no fault, so the generation first saves its work.
pub(super) fn has_a_new_domain(state: &State, job: &JobId, now: Instant) -> bool {
    let live = &state.jobs[job].live;
    state.hosts.values().any(|host| is_new_to(live, host))
        && gains_a_domain_from(state, job, now, |id| is_new_to(live, &state.hosts[id]))
}

/// Whether the host has become part of the pool during the job's running generation.
fn is_new_to(live: &Live, host: &HostEntry) -> bool {
    host.added_at.zip(live.wind_down.began_at).is_some_and(|(added_at, began_at)| added_at > began_at)
}

/// The trusted hosts that could train, that no job has, and that are not left out for this one.
pub(crate) fn idle_hosts(state: &State, job: &JobId, now: Instant) -> Vec<Offer> {
    let (left_out, mut idle) = (state.jobs[job].live.left_out(), spare_holders(state, job, now));
    idle.retain(|Offer { id, backoff, .. }| {
        backoff.is_none()
            && !left_out.contains_key(id)
            && state
                .session(id)
                .is_some_and(|session| session.info.threads > 0 && session.generation.is_none())
    });
    idle
}

/// How many of the idle hosts could train the job.
pub(crate) fn spare_trainers(state: &State, job: &JobId, now: Instant) -> usize {
    idle_hosts(state, job, now).iter().filter(|offer| has_memory(state, &state.jobs[job], &offer.id)).count()
}

/// Whether the job's other hosts and the idle ones are enough for its `min_hosts`, its memory and its copies.
pub(crate) fn can_do_without(state: &State, job: &JobId, hosts: &[&HostId], now: Instant) -> bool {
    let JobEntry { record, live } = &state.jobs[job];
    let left_out = live.left_out();
    let staying = live.grant.iter().filter(|id| !hosts.contains(id) && !left_out.contains_key(id)).count();
    staying + spare_trainers(state, job, now) >= live.hosts_needed
        && staying + spare_holders(state, job, now).iter().filter(|it| it.backoff.is_none()).count()
            >= record.submission.job.spec.save.copies
}

/// How many more hosts than it needs could train the job, were there no other job, if only those that pass `is_allowed`
/// may. `None` if they are too few.
pub(crate) fn hosts_to_spare(
    state: &State,
    job: &JobId,
    is_allowed: impl Fn(&HostId) -> bool,
) -> Option<usize> {
    let JobEntry { record, live } = &state.jobs[job];
    let suits = |id: &&HostId| {
        is_allowed(id) && !live.unsuitable.contains_key(*id) && has_memory(state, &state.jobs[job], id)
    };
    let needed = live.hosts_needed.max(record.submission.job.min_hosts());
    state.trainers().into_iter().filter(suits).count().checked_sub(needed)
}

pub(crate) fn has_memory(state: &State, entry: &JobEntry, host: &HostId) -> bool {
    state
        .session(host)
        .is_some_and(|it| it.info.memory_bytes >= entry.live.memory_need.bytes(it.info.threads))
}
