//! Which hosts a job could use, to train or to keep its copies. No I/O.
//!
//! Invariants:
//! - The answer for one job never depends on what another job needs.
//! - A host in backoff is a last resort. A job gets as few of them as it needs, and first those whose backoff ends first.
//! - A host counts as a trainer for a job only if it has the memory that the policy has worked out for that job.

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::policy::Offer;
use crate::term::{JobEntry, State};

/// Every host that could train, sorted by id.
pub(crate) fn offers(state: &State, now: Instant) -> Vec<Offer> {
    let offer = |id: &HostId| {
        let (host, info) = (&state.hosts[id], &state.session(id)?.info);
        let (domain, memory_bytes) = (info.domain.clone(), info.memory_bytes);
        let backoff = host.backoff.active(now).map(|(until, _)| until - now);
        Some(Offer { id: id.clone(), domain, memory_bytes, free_bytes: host.free_bytes, backoff })
    };
    state.trainers().into_iter().filter_map(offer).collect()
}

/// The hosts outside the job's grant that could keep its copies, with those in backoff last.
pub(crate) fn spare_holders(state: &State, job: &JobId, now: Instant) -> Vec<Offer> {
    let (live, mut spares) = (&state.jobs[job].live, offers(state, now));
    spares.retain(|offer| live.grant.binary_search(&offer.id).is_err() && !live.full_disks.has(&offer.id));
    spares.sort_by_key(|offer| offer.backoff);
    spares
}

/// The trusted hosts that no job has, and that are not left out for this one.
fn idle_hosts(state: &State, job: &JobId, now: Instant) -> Vec<Offer> {
    let (left_out, mut idle) = (state.jobs[job].live.left_out(), spare_holders(state, job, now));
    idle.retain(|Offer { id, backoff, .. }| {
        backoff.is_none()
            && !left_out.contains_key(id)
            && state.session(id).is_some_and(|session| session.generation.is_none())
    });
    idle
}

/// How many of the idle hosts could train the job.
pub(crate) fn spare_trainers(state: &State, job: &JobId, now: Instant) -> usize {
    idle_hosts(state, job, now).iter().filter(|offer| has_memory(state, job, &offer.id)).count()
}

/// Whether the job's other hosts and the idle ones are enough for its `min_hosts`, its memory and its copies.
pub(crate) fn can_do_without(state: &State, job: &JobId, hosts: &[&HostId], now: Instant) -> bool {
    let JobEntry { record, live } = &state.jobs[job];
    let left_out = live.left_out();
    let staying = live.grant.iter().filter(|id| !hosts.contains(id) && !left_out.contains_key(id)).count();
    staying + spare_trainers(state, job, now) >= live.hosts_needed
        && staying + idle_hosts(state, job, now).len() >= record.submission.job.spec.save.copies
}

/// How many more hosts than it needs could train the job, were there no other job, if only those that pass `is_allowed`
/// may. `None` if they are too few.
pub(crate) fn hosts_to_spare(
    state: &State,
    job: &JobId,
    is_allowed: impl Fn(&HostId) -> bool,
) -> Option<usize> {
    let JobEntry { record, live } = &state.jobs[job];
    let suits =
        |id: &&HostId| is_allowed(id) && !live.unsuitable.contains_key(*id) && has_memory(state, job, id);
    let needed = live.hosts_needed.max(record.submission.job.min_hosts());
    state.trainers().into_iter().filter(suits).count().checked_sub(needed)
}

fn has_memory(state: &State, job: &JobId, host: &HostId) -> bool {
    state.session(host).is_some_and(|it| it.info.memory_bytes >= state.jobs[job].live.memory_needed_bytes)
}
