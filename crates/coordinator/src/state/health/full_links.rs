//! Tells a link that the pool's own bytes fill from one that is slow. Round trips take long on both.
//!
//! A test between two other hosts shows what a sound link can carry. A link that carries about as much is merely full, and the
//! same bytes would fill that of any host which took its place.
//!
//! Invariants:
//! - Only the round trips of the seconds in which a link was full are excused, so a delay or a loss still shows in the others.
//! - A test shares its links with the job, and so can only show too little. The best result counts, and tests go on while they matter.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::symptoms::{self, LINK_SLOWER_MIN, Part, Reading, Symptom};
use crate::state::health::vitals::Carried;
use crate::state::jobs::assign::host_shapes;
use crate::state::jobs::suitability::spare_holders;
use crate::state::{Order, State, Task};

/// A link that less than this fills is narrow, whatever a test may show.
const FULL_BYTES_PER_S_MIN: f64 = 250e3;
const TESTS_APART_AT_FIRST: Duration = Duration::from_secs(3);
const DOUBLINGS_MAX: u32 = 8;

/// What one job's tests of sound links have shown.
#[derive(Default)]
pub(super) struct Capacity {
    bytes_per_s: Option<f64>,
    tests: u32,
    next_test_at: Option<Instant>,
}

impl Capacity {
    /// Whether a test has shown it, so that full links are excused.
    pub fn is_known(&self) -> bool {
        self.bytes_per_s.is_some()
    }
}

/// Whether a link that carries so much is full, if a sound one has carried `tested_bytes_per_s`.
pub(crate) fn is_full(bytes_per_s: f64, tested_bytes_per_s: f64) -> bool {
    bytes_per_s >= FULL_BYTES_PER_S_MIN.max(tested_bytes_per_s / LINK_SLOWER_MIN)
}

/// A transfer between two hosts that are not in doubt.
pub(crate) struct CapacityTest {
    job: JobId,
    pub addresses: [Arc<str>; 2],
    pub bytes: u64,
}

impl CapacityTest {
    pub fn note_result(&self, state: &mut State, bytes_per_s: f64) {
        let best = &mut state.job(&self.job).live.health.capacity.bytes_per_s;
        *best = Some(bytes_per_s.max(best.unwrap_or(0.0)));
    }
}

/// Finds the symptoms of the job's `hosts` again, without the round trips that waited behind the pool's own bytes.
pub(super) fn excuse(
    state: &mut State,
    job: &JobId,
    found: &mut BTreeMap<usize, Vec<Symptom>>,
    hosts: &[Reading],
    now: Instant,
) {
    let health = &state.jobs[job].live.health;
    let doubted = found.iter().filter(|(_, symptoms)| symptoms.iter().any(|it| it.part == Part::Link));
    let doubted = Vec::from_iter(doubted.map(|(&rank, _)| health.members[rank].0.clone()));
    if doubted.is_empty() {
        return;
    }
    let (links, mut hosts) = (symptoms::links_by_rank(hosts), hosts.to_vec());
    let mut carried = BTreeMap::<usize, Carried>::new();
    for (rank, &link) in links.iter().enumerate() {
        add_traffic(state, job, rank, now, carried.entry(link).or_default());
    }
    let was_full = |rank: usize, age| {
        let known = links.get(rank).zip(health.capacity.bytes_per_s);
        known.is_some_and(|(link, tested)| is_full(carried[link].bytes_per_s_around(age), tested))
    };
    for (rank, host) in hosts.iter_mut().enumerate() {
        let trips = health.work[rank].round_trips(now);
        let telling = trips.filter(|&(age, (peer, _))| !was_full(rank, age) && !was_full(peer, age));
        host.round_trips = telling.map(|(_, trip)| trip).collect();
    }
    let most = carried.values().map(Carried::peak_bytes_per_s).fold(0.0, f64::max);
    *found = symptoms::find(&hosts);
    // The usual round trip is now shorter, which must not put further hosts in doubt.
    found.retain(|&rank, symptoms| {
        symptoms.retain(|it| it.part != Part::Link || doubted.contains(&health.members[rank].0));
        !symptoms.is_empty()
    });
    order_test(state, job, &doubted, most, now);
}

/// Removes the mild symptoms of those `holders` whose links are full, as they are after a loss or a change of hosts.
pub(super) fn excuse_holders(
    state: &mut State,
    job: &JobId,
    holders: &mut Vec<(HostId, Vec<Symptom>)>,
    now: Instant,
) {
    let is_doubt = |symptom: &Symptom| symptom.part == Part::Link && !symptom.is_severe;
    let (mut doubted, mut most) = (Vec::new(), 0.0_f64);
    for (id, symptoms) in holders.iter_mut().filter(|(_, symptoms)| symptoms.iter().any(is_doubt)) {
        let bytes_per_s = carried_by_holder(state, id, now);
        if state.jobs[job].live.health.capacity.bytes_per_s.is_some_and(|tested| is_full(bytes_per_s, tested))
        {
            symptoms.retain(|symptom| !is_doubt(symptom));
        }
        doubted.push(id.clone());
        most = most.max(bytes_per_s);
    }
    holders.retain(|(_, symptoms)| !symptoms.is_empty());
    order_test(state, job, &doubted, most, now);
}

/// The most bytes that a host outside the job has lately sent or received in a second.
pub(super) fn carried_by_holder(state: &State, holder: &HostId, now: Instant) -> f64 {
    let mut carried = Carried::default();
    state.hosts.get(holder).inspect(|host| host.pulses.add_traffic(now, &mut carried));
    carried.peak_bytes_per_s()
}

/// Adds what the job's process and its host have sent and received.
pub(super) fn add_traffic(state: &State, job: &JobId, rank: usize, now: Instant, to: &mut Carried) {
    let health = &state.jobs[job].live.health;
    health.work[rank].add_traffic(now, to);
    state.hosts.get(&health.members[rank].0).inspect(|host| host.pulses.add_traffic(now, to));
}

/// Orders a test, if one is due and could excuse the `doubted` hosts, whose links carry so much.
fn order_test(state: &mut State, job: &JobId, doubted: &[HostId], bytes_per_s: f64, now: Instant) {
    let live = &state.jobs[job].live;
    let Capacity { tests, next_test_at, .. } = live.health.capacity;
    if bytes_per_s < FULL_BYTES_PER_S_MIN || next_test_at.is_some_and(|at| now < at) {
        return;
    }
    let spares = spare_holders(state, job, now);
    let healthy = spares.iter().filter(|spare| spare.backoff.is_none()).map(|spare| &spare.id);
    let others = healthy.chain(&live.grant).filter(|id| !doubted.contains(id));
    let others = far_apart(state, others);
    if others.len() < 2 {
        return;
    }
    let addresses =
        [0, others.len() / 2].map(|offset| others[(tests as usize + offset) % others.len()].clone());
    let capacity = &mut state.job(job).live.health.capacity;
    capacity.next_test_at = Some(now + TESTS_APART_AT_FIRST * (1 << tests.min(DOUBLINGS_MAX)));
    capacity.tests += 1;
    let test = CapacityTest { job: job.clone(), addresses, bytes: (bytes_per_s / 2.0) as u64 };
    state.order([Order::Start(Task::TestCapacity(test))]);
}

/// The addresses of `hosts`: one for each machine, unless all have the same.
fn far_apart<'a>(state: &State, hosts: impl Iterator<Item = &'a HostId>) -> Vec<Arc<str>> {
    let infos = BTreeMap::from_iter(hosts.filter_map(|id| Some((id, &state.session(id)?.info))));
    let addresses = Vec::from_iter(infos.values().map(|info| info.peer.address.clone()));
    let machines = host_shapes(infos.into_values()).into_iter().map(|shape| shape.machine);
    let by_machine = BTreeMap::from_iter(machines.zip(addresses.clone()));
    if by_machine.len() > 1 { by_machine.into_values().collect() } else { addresses }
}
