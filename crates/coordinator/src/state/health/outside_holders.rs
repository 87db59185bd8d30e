//! Hosts that keep a job's copies without training it, because its own hosts are in too few failure domains.
//!
//! Every save waits for them, but they send the job no vitals. So they are judged by the disk that their heartbeats show,
//! and by how long the job's hosts wait for their writes. Large saves fill a healthy link too, so a link that stays full is
//! tested beside a spare's.
//!
//! Invariants:
//! - A job gives one up only if healthy hosts can keep as many copies, in as many failure domains.
//! - The job's own writes can make a healthy link fail that test, so each test makes the job wait twice as long for the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::saved::Spread;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::full_links::carried_by_holder;
use crate::state::health::symptoms::{self, Part, Reading, Symptom};
use crate::state::health::watch::bytes_per_host;
use crate::state::jobs::suitability::spare_holders;
use crate::state::{JobEntry, Order, State, Task};

pub(super) const TESTED_AFTER_S: f64 = 10.0;
const TESTS_APART_AT_FIRST: Duration = Duration::from_secs(30);

/// What one job's tests of single links have shown.
#[derive(Default)]
pub(super) struct LinkTests {
    count: u32,
    next_at: Option<Instant>,
    /// The suspect whose link is narrow, and the words for that.
    pub(super) narrow: Option<(HostId, String)>,
    /// Since when the round trips of a job on two machines have been long.
    pub(super) slow_since: Option<Instant>,
}

impl LinkTests {
    pub fn is_due(&self, now: Instant) -> bool {
        self.next_at.is_none_or(|at| at <= now)
    }
}

/// The same transfer between some hosts and each of two others. The best result of each end counts.
pub(crate) struct LinkTest {
    pub job: JobId,
    pub from: Vec<Arc<str>>,
    pub ends: [LinkEnd; 2],
    pub bytes: u64,
}

pub(crate) struct LinkEnd {
    pub peer: Peer,
    /// What its link has lately carried. `None` for a host that is only there to be compared with.
    pub carried_bytes_per_s: Option<f64>,
}

impl LinkTest {
    pub(super) fn order(self, state: &mut State, now: Instant) {
        let tests = &mut state.job(&self.job).live.health.link_tests;
        tests.next_at = Some(now + TESTS_APART_AT_FIRST * (1 << tests.count.min(10)));
        tests.count += 1;
        state.order([Order::Start(Task::TestLink(self))]);
    }
}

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
        let mut found = symptoms::of_holder(members, state.hosts.get(id)?.pulses.disk(now), longest);
        if let Some((_, why)) = live.health.link_tests.narrow.as_ref().filter(|(narrow, _)| narrow == id)
            && let Some(link) = found.iter_mut().find(|symptom| symptom.part == Part::Link)
        {
            (link.is_severe, link.why) = (true, why.clone());
        }
        (!found.is_empty()).then(|| (id.clone(), found))
    };
    live.involved.iter().filter(|id| live.grant.binary_search(id).is_err()).filter_map(judge).collect()
}

/// Orders a test of a holder's link that has been full for some time, if one is due.
pub(super) fn test_links(state: &mut State, job: &JobId, now: Instant) {
    let health = &mut state.job(job).live.health;
    health.link_tests.narrow.take_if(|(id, _)| !health.suspects.contains_key(id));
    if let Some(test) = due_link_test(state, job, now) {
        test.order(state, now);
    }
}

fn due_link_test(state: &State, job: &JobId, now: Instant) -> Option<LinkTest> {
    let entry @ JobEntry { live, .. } = &state.jobs[job];
    if !live.health.link_tests.is_due(now) {
        return None;
    }
    let (holder, _) = live.health.suspects.iter().find(|(id, suspect)| {
        suspect.slow_link_for_s() >= Some(TESTED_AFTER_S)
            && !live.grant.contains(id)
            && can_be_replaced(state, job, id, now)
    })?;
    let writing = |rank: usize| live.health.work[rank].writes_to(now, holder).busy_share;
    let writer =
        (0..live.health.work.len()).max_by(|&left, &right| writing(left).total_cmp(&writing(right)))?;
    let spares = spare_holders(state, job, now).into_iter();
    let spares = spares.filter(|spare| spare.id != *holder && spare.backoff.is_none());
    // A link within the writer's own domain may be wider than any that could keep the copies apart.
    let writer = &live.health.members[writer].0;
    let domain = &state.session(writer)?.info.domain;
    let spare = spares.min_by_key(|spare| (spare.domain == *domain, live.involved.contains(&spare.id)))?.id;
    let peer = |id: &HostId| Some(state.session(id)?.info.peer.clone());
    let ends = [
        LinkEnd { peer: peer(&spare)?, carried_bytes_per_s: None },
        LinkEnd { peer: peer(holder)?, carried_bytes_per_s: Some(carried_by_holder(state, holder, now)) },
    ];
    Some(LinkTest { job: job.clone(), from: vec![peer(writer)?.address], ends, bytes: bytes_per_host(entry) })
}

impl State {
    pub fn note_narrow_link(&mut self, job: &JobId, holder: &HostId, why: String) {
        self.job(job).live.health.link_tests.narrow = Some((holder.clone(), why));
    }
}

/// Whether the job's own hosts and the healthy others can keep its copies as safely.
pub(super) fn can_be_replaced(state: &State, job: &JobId, holder: &HostId, now: Instant) -> bool {
    let JobEntry { record, live } = &state.jobs[job];
    let (copies, spares) = (record.submission.job.spec.save.copies, spare_holders(state, job, now));
    let healthy = spares.iter().filter(|spare| spare.id != *holder && spare.backoff.is_none());
    let others = BTreeSet::from_iter(healthy.map(|spare| &spare.id).chain(&live.grant));
    let site = |id: &HostId| state.session(id).map(|session| session.info.site());
    let spread = Spread::of(others.iter().filter_map(|id| site(id)), copies);
    others.len() >= copies && site(holder).is_none_or(|own| !spread.gains_from(own))
}

/// Whether `job` should keep no copies on `host`, which this job or another has found to be slow.
pub(crate) fn is_too_slow_to_hold(state: &State, job: &JobId, host: &HostId) -> bool {
    state.hosts.get(host).is_some_and(|entry| entry.backoff.slow.is_some())
        && !state.jobs[job].live.grant.contains(host)
        && can_be_replaced(state, job, host, Instant::now())
}
