//! Hosts that keep a job's copies without training it, because its own hosts are in too few failure domains.
//!
//! Every save waits for them, but they send the job no vitals. So they are judged by the disk that their heartbeats show,
//! and by how long the job's hosts wait for their writes.
//! Invariant: a job gives one up only if healthy hosts can keep as many copies, in as many failure domains.

use std::collections::BTreeSet;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use super::symptoms::{self, Reading, Symptom};
use crate::jobs::suitability::spare_holders;
use crate::term::{JobEntry, State};

/// The symptoms of the job's outside holders, each compared with the `members` that train it.
pub(super) fn symptoms(
    state: &State,
    job: &JobId,
    members: &[Reading],
    now: Instant,
) -> Vec<(HostId, Vec<Symptom>)> {
    let live = &state.jobs[job].live;
    let judge = |id: &HostId| {
        let writes = live.health.work.iter().map(|work| work.writes_to(now, id));
        let longest = writes.max_by(|left, right| left.busy_share.total_cmp(&right.busy_share))?;
        let found = symptoms::of_holder(members, state.hosts.get(id)?.pulses.disk(now), longest);
        (!found.is_empty()).then(|| (id.clone(), found))
    };
    live.involved.iter().filter(|id| !live.grant.contains(id)).filter_map(judge).collect()
}

/// Whether the job's own hosts and the healthy others can keep as many copies, in as many failure domains.
pub(super) fn can_be_replaced(state: &State, job: &JobId, holder: &HostId, now: Instant) -> bool {
    let JobEntry { record, live } = &state.jobs[job];
    let (copies, spares) = (record.submission.job.spec.save.copies, spare_holders(state, job, now));
    let healthy = spares.iter().filter(|spare| spare.id != *holder && spare.backoff.is_none());
    let others = BTreeSet::from_iter(healthy.map(|spare| &spare.id).chain(&live.grant));
    let domain = |id: &HostId| state.session(id).map(|session| &session.info.domain);
    let domains = BTreeSet::from_iter(others.iter().filter_map(|id| domain(id)));
    others.len() >= copies
        && (domains.len() >= copies || domain(holder).is_none_or(|own| domains.contains(own)))
}

/// Whether `job` should keep no copies on `host`, which this job or another has found to be slow.
pub(crate) fn is_too_slow_to_hold(state: &State, job: &JobId, host: &HostId) -> bool {
    state.hosts.get(host).is_some_and(|entry| entry.backoff.slow.is_some())
        && !state.jobs[job].live.grant.contains(host)
        && can_be_replaced(state, job, host, Instant::now())
}
