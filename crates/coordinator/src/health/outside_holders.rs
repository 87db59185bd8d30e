//! Hosts that keep a job's copies without training it, because its own hosts are in too few failure domains.
//!
//! Every save waits for them, but they send the job no vitals. So they are judged by the disk that their heartbeats show.
//! Invariant: a job gives one up only if a healthy host can keep its copies as far from the others.

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use super::symptoms::{self, Reading, Symptom};
use crate::jobs::schedule::offers;
use crate::term::State;

/// The symptoms of the job's outside holders, each compared with the `members` that train it.
pub(super) fn symptoms(
    state: &State,
    job: &JobId,
    members: &[Reading],
    now: Instant,
) -> Vec<(HostId, Vec<Symptom>)> {
    let live = &state.jobs[job].live;
    let judge = |id: &HostId| {
        let found = symptoms::of_holder(members, state.hosts.get(id)?.pulses.disk(now));
        (!found.is_empty()).then(|| (id.clone(), found))
    };
    live.involved.iter().filter(|id| !live.grant.contains(id)).filter_map(judge).collect()
}

pub(super) fn can_be_replaced(state: &State, job: &JobId, holder: &HostId, now: Instant) -> bool {
    let live = &state.jobs[job].live;
    let domain = |id: &HostId| state.session(id).map(|session| &session.info.domain);
    let is_apart = |id: &HostId| live.grant.iter().all(|member| domain(member) != domain(id));
    offers(state, now).iter().map(|offer| &offer.id).any(|id| {
        id != holder
            && !live.grant.contains(id)
            && !live.involved.contains(id)
            && !live.full_disks.has(id)
            && state.hosts[id].backoff.active(now).is_none()
            && (is_apart(id) || !is_apart(holder))
    })
}

/// Whether `job` should keep no copies on `host`, which this job or another has found to be slow.
pub(crate) fn is_too_slow_to_hold(state: &State, job: &JobId, host: &HostId) -> bool {
    state.hosts.get(host).is_some_and(|entry| entry.backoff.slow.is_some())
        && !state.jobs[job].live.grant.contains(host)
        && can_be_replaced(state, job, host, Instant::now())
}
