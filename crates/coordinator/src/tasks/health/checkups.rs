//! Follows the slow hosts of one machine from when they are left out until they are used again.
//!
//! They come back when the job turns out to be no faster without them, or when the parts that were slow have passed every
//! test for a while. Rejoining a job just to find out would cost it two restarts.
//!
//! Invariants:
//! - A test's result is compared with the same test on healthy hosts, never with a fixed speed.
//! - Tests cannot see every fault. Hosts that pass them all and are slow again stay out twice as long each time.
//! - No test keeps a host out for good.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trimtab_checkpoint::HostId;
use trimtab_net::awake::timeout;
use trimtab_protocol::checkup::{self, TEST_BYTES_MAX, Test};

use crate::state::health::case::{Case, TEST_BYTES_MIN, WELL_FOR_MAX};
use crate::state::health::symptoms::{Part, median};
use crate::state::{Event, HostEntry, State};
use crate::tasks::term::Term;

const PAUSE: Duration = Duration::from_secs(3);
const TEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Enough that a link which loses a tenth of its packets loses several of these.
const SMALL_ROUND_TRIPS: usize = 48;
/// Long enough that a fault which comes and goes every 20 s keeps its host out.
const WELL_FOR: Duration = Duration::from_secs(27);
const WELL_FOR_AFTER_RELAPSE: Duration = Duration::from_secs(36);
const RELAPSE_WITHIN: Duration = Duration::from_secs(300);
const SLOWER_MAX: f64 = 3.0;
const SLACK_S: f64 = 0.03;
const STARVED_MORE_MAX: f64 = 1.5;
const CONTROLS_KEPT: usize = 16;
const RESULTS_KEPT: usize = 4;

/// Returns once the hosts of `case` have been taken back.
pub(crate) async fn follow(term: &Arc<Term>, case: &Case) {
    let (left_at, mut gained) = (Instant::now(), None);
    let well_for = {
        let state = term.state();
        let earlier = state.hosts.get(&case.hosts[0]).and_then(|host| host.backoff.taken_back);
        earlier.filter(|(at, _)| left_at - *at < RELAPSE_WITHIN).map_or(WELL_FOR, |(_, well_for)| well_for)
    };
    let (mut results, mut unwell_at) = (<[Results; 3]>::default(), None);
    let mut starved_controls = VecDeque::new();
    let mut why = "";
    for round in 0.. {
        sleep(PAUSE).await;
        if !passes_tests(term, case, round, &mut results, &mut starved_controls).await {
            unwell_at = Some(Instant::now());
        }
        let (state, now) = (term.state(), Instant::now());
        if case.parts.contains(&Part::Process) {
            let stops = case.hosts.iter().filter_map(|id| state.hosts.get(id)?.pulses.stopped_at);
            unwell_at = stops.filter(|&at| at > left_at).chain(unwell_at).max();
        }
        gained = gained.or_else(|| case.has_gained(&state, left_at));
        why = if gained == Some(false) {
            "the job is no faster without it"
        } else if now - unwell_at.unwrap_or(left_at) >= well_for && results.iter().all(Results::can_be_fast) {
            "it has passed its tests"
        } else if case.is_for_this_job && state.jobs[&case.job].live.grant.is_empty() {
            "the job has no other hosts"
        } else if now - left_at >= case.tried_after() {
            "it is tried again"
        } else {
            continue;
        };
        break;
    }
    case.hosts.iter().for_each(|host| tracing::info!(job = %case.job, %host, "taken back: {why}"));
    if gained == Some(false) {
        term.handle(Event::NoFaster(case));
    }
    let next = if unwell_at.is_some() { WELL_FOR_AFTER_RELAPSE } else { WELL_FOR_MAX.min(2 * well_for) };
    term.handle(Event::TakenBack(case, next));
}

/// The latest seconds of one test, on the hosts of the case and on healthy ones.
#[derive(Default)]
struct Results {
    own_s: VecDeque<f64>,
    controls_s: VecDeque<f64>,
    /// How often the test was made shorter, since a healthy host could not finish it either.
    times_shortened: u32,
}

impl Results {
    fn is_normal(&self, seconds: f64) -> bool {
        median(self.controls_s.iter().copied())
            .is_none_or(|usual_s| seconds <= SLOWER_MAX * usual_s + SLACK_S)
    }

    /// Healthy hosts may be slow too, while a job keeps their links and disks full. At their best they are not.
    fn can_be_fast(&self) -> bool {
        let best = |results: &VecDeque<f64>| results.iter().copied().fold(f64::INFINITY, f64::min);
        best(&self.own_s) <= SLOWER_MAX * best(&self.controls_s) + SLACK_S
    }
}

fn keep(results: &mut VecDeque<f64>, seconds: f64, count: usize) {
    results.push_front(seconds);
    results.truncate(count);
}

/// The addresses for one round of tests.
struct Cast {
    patient: Arc<str>,
    threads: usize,
    /// Two healthy hosts, of which the second is the far end for both others.
    healthy: Option<[Arc<str>; 2]>,
}

impl Cast {
    /// `None` if no host of the case is connected.
    fn choose(state: &State, case: &Case, round: usize) -> Option<Self> {
        let info = |host: &HostEntry| host.session.as_ref().map(|session| session.info.clone());
        let patients = Vec::from_iter(case.hosts.iter().filter_map(|id| info(state.hosts.get(id)?)));
        let patient = patients.get(round % patients.len().max(1))?.peer.address.clone();
        let now = Instant::now();
        let is_healthy = |(id, host): &(&HostId, &HostEntry)| {
            !case.hosts.contains(id) && host.backoff.active(now).is_none()
        };
        let healthy =
            Vec::from_iter(state.hosts.iter().filter(is_healthy).filter_map(|(_, host)| info(host)));
        // Hosts of one machine usually have neighbouring ids, so these two are on different ones.
        let pick = |offset: usize| healthy[(round * 7 + offset) % healthy.len()].peer.address.clone();
        let healthy = (healthy.len() > 1).then(|| [pick(0), pick(healthy.len() / 2)]);
        Some(Self { patient, threads: patients.iter().map(|info| info.threads).sum(), healthy })
    }
}

/// The most seconds that a healed host may need for one of processor time. All hosts may have become slower since it was left
/// out. The job's own threads add up to one second to the test of a healthy host.
fn starvation_max(usual_then: f64, controls: &VecDeque<f64>) -> f64 {
    let usual_now = median(controls.iter().copied().filter(|it| it.is_finite())).map_or(0.0, |it| it - 1.0);
    STARVED_MORE_MAX * usual_then.max(usual_now)
}

/// Infinite if the test fails or takes too long.
pub(super) async fn time_test(term: &Term, address: &str, test: &Test) -> f64 {
    let ask = checkup::ask(&term.config.endpoint, address, test.clone());
    timeout(TEST_TIMEOUT, ask).await.ok().flatten().unwrap_or(f64::INFINITY)
}

/// The nearest length that a test can have.
pub(super) fn tested_bytes(bytes: u64) -> u64 {
    bytes.clamp(TEST_BYTES_MIN, TEST_BYTES_MAX as u64)
}

/// The seconds to move about `bytes` between the hosts at two addresses.
pub(super) async fn time_transfer(term: &Term, from: &str, to: &Arc<str>, bytes: u64) -> f64 {
    let bytes = tested_bytes(bytes) as usize / 2;
    time_test(term, from, &Test::Link { peer: to.clone(), round_trips: 1, bytes }).await
}

async fn passes_tests(
    term: &Term,
    case: &Case,
    round: usize,
    results: &mut [Results; 3],
    starved_controls: &mut VecDeque<f64>,
) -> bool {
    let Some(Cast { patient, threads, healthy }) = Cast::choose(&term.state(), case, round) else {
        return false;
    };
    let seconds = async |address: &str, test: &Test| time_test(term, address, test).await;
    // Each test gets a second try, since one hiccup says little.
    if case.parts.contains(&Part::Processor) {
        let test = Test::Processor { threads };
        let most = |controls: &VecDeque<f64>| starvation_max(case.usual_starvation, controls);
        if seconds(&patient, &test).await > most(starved_controls) {
            let is_due = starved_controls.is_empty() || round.is_multiple_of(RESULTS_KEPT);
            if let Some([control, _]) = healthy.as_ref().filter(|_| is_due) {
                keep(starved_controls, seconds(control, &test).await, RESULTS_KEPT);
            }
            if seconds(&patient, &test).await > most(starved_controls) {
                return false;
            }
        }
    }
    let Some([control, peer]) = healthy else { return true };
    let bytes = tested_bytes(case.bytes_per_step) as usize;
    let link_bytes = tested_bytes(bytes as u64 >> (2 * results[2].times_shortened)) as usize;
    let tests = [
        (Part::Disk, Test::Disk { bytes }),
        (Part::Link, Test::Link { peer: peer.clone(), round_trips: SMALL_ROUND_TRIPS, bytes: 0 }),
        (Part::Link, Test::Link { peer, round_trips: 1, bytes: link_bytes / 2 }),
    ];
    for ((part, test), results) in
        tests.into_iter().zip(results).filter(|((part, _), _)| case.parts.contains(part))
    {
        // A control takes a little from a running job, so there are fewer once the usual result is known.
        if results.controls_s.len() < RESULTS_KEPT || round.is_multiple_of(RESULTS_KEPT) {
            keep(&mut results.controls_s, seconds(&control, &test).await, CONTROLS_KEPT);
        }
        let is_long = matches!(test, Test::Link { bytes, .. } if 2 * bytes as u64 > TEST_BYTES_MIN);
        if is_long && results.controls_s.iter().all(|seconds| seconds.is_infinite()) {
            *results = Results { times_shortened: results.times_shortened + 1, ..Results::default() };
            return false;
        }
        let mut own_s = seconds(&patient, &test).await;
        if !results.is_normal(own_s) && own_s.is_finite() {
            own_s = seconds(&patient, &test).await;
        }
        tracing::debug!(host = %case.hosts[0], ?part, own_s, control_s = results.controls_s[0], "tested");
        keep(&mut results.own_s, own_s, RESULTS_KEPT);
        if !results.is_normal(own_s) {
            return false;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_processor_is_compared_with_the_healthy_ones_as_they_are_now() {
        let most = |controls: &[f64]| starvation_max(1.0, &controls.iter().copied().collect());
        assert!(most(&[6.0, 7.0]) >= 6.0, "every machine has become six times slower");
        assert_eq!([most(&[]), most(&[2.0]), most(&[f64::INFINITY])], [STARVED_MORE_MAX; 3]);
    }
}
