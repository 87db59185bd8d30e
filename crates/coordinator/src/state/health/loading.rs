//! Finds the slow hosts of a job that is still loading its own model, when no step can show them.
//!
//! The time that a host takes to load says little, since its workers may be cold and the others' warm. So all of the job's
//! hosts take the same short test of their processors.
//!
//! Invariants:
//! - A host goes only if its best result is severely worse than the median host's worst.
//! - The job's code can cause that, so only this job does without the host.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::case::Case;
use crate::state::health::symptoms::{PROCESSOR_SLOWER_SEVERE, Part, median};
use crate::state::health::watch::{bytes_per_host, open_case, regroup_s};
use crate::state::jobs::suitability::{can_do_without, idle_hosts};
use crate::state::{JobEntry, Order, State, Task};

pub(super) const TESTED_AFTER: Duration = Duration::from_secs(5);
const TESTS_APART: Duration = Duration::from_secs(10);

/// A test of the processors of a generation's hosts, and of an idle one, so that a job on one host has a comparison too.
pub(crate) struct LoadingTest {
    pub job: JobId,
    generation: u64,
    /// Each with its address.
    pub hosts: Vec<(HostId, Arc<str>)>,
}

/// The seconds that the hosts of a test took for one second of processor time.
pub(crate) struct Starvation {
    /// The least of each host.
    pub best: Vec<f64>,
    /// The most of the median host.
    pub usual: f64,
}

impl Starvation {
    pub fn new(hosts: usize) -> Self {
        Self { best: vec![f64::INFINITY; hosts], usual: 1.0 }
    }

    pub fn add_round(&mut self, results: Vec<f64>) {
        self.best.iter_mut().zip(&results).for_each(|(best, result)| *best = best.min(*result));
        self.usual = self.usual.max(median(results).unwrap_or(f64::INFINITY));
    }

    pub fn slow_hosts(&self) -> impl Iterator<Item = usize> {
        (0..self.best.len()).filter(|&host| self.best[host] > PROCESSOR_SLOWER_SEVERE * self.usual)
    }
}

/// Orders a test, if one is due.
pub(super) fn test_processors(state: &mut State, job: &JobId, now: Instant) {
    let JobEntry { record, live } = &state.jobs[job];
    let is_due = record.submission.job.runs_code()
        && live.health.loading_test_at.is_some_and(|at| now >= at)
        && live.health.work.iter().any(|work| !work.has_begun);
    if is_due {
        let idle = idle_hosts(state, job, now).into_iter().take(1).map(|offer| offer.id);
        let hosts = live.health.members.iter().map(|(id, _)| id.clone()).chain(idle);
        let with_address = |id: HostId| Some((id.clone(), state.session(&id)?.info.peer.address.clone()));
        let hosts = hosts.filter_map(with_address).collect();
        let test = LoadingTest { job: job.clone(), generation: record.generation, hosts };
        state.job(job).live.health.loading_test_at = Some(now + TESTS_APART);
        state.order([Order::Start(Task::TestLoading(test))]);
    }
}

impl LoadingTest {
    /// Leaves out the slow hosts for which the generation still waits, unless the job needs them.
    pub fn leave_out(&self, state: &mut State, starvation: &Starvation) {
        let (job, now) = (&self.job, Instant::now());
        for host in starvation.slow_hosts() {
            let (entry @ JobEntry { record, live }, id) = (&state.jobs[job], &self.hosts[host].0);
            let mut members = live.health.members.iter().zip(&live.health.work);
            let is_awaited = record.generation == self.generation
                && members.any(|((member, _), work)| member == id && !work.has_begun);
            if is_awaited && !live.avoid.contains_key(id) && can_do_without(state, job, &[id], now) {
                let speed = 100.0 * starvation.usual / starvation.best[host];
                let case = Case {
                    job: job.clone(),
                    hosts: vec![id.clone()],
                    parts: [Part::Processor].into(),
                    why: format!(
                        "its processor ran at {speed:.0}% of the others' speed while it loaded the model"
                    ),
                    is_for_this_job: true,
                    step_with_s: f64::INFINITY,
                    regroup_s: regroup_s(entry),
                    bytes_per_step: bytes_per_host(entry),
                    usual_starvation: starvation.usual,
                };
                open_case(state, case, now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starved_host_is_left_out_if_it_is_still_loading_and_the_job_can_do_without_it() {
        for (has_begun, hosts_needed, goes) in [(false, 2, true), (true, 2, false), (false, 3, false)] {
            let (mut state, job) = (crate::state::tests::pool(), "j".parse().unwrap());
            let hosts: [HostId; 3] = ["a", "b", "c"].map(|name| name.parse().unwrap());
            let JobEntry { record, live } = state.job(&job);
            (live.grant, live.hosts_needed) = (hosts[..2].to_vec(), hosts_needed);
            live.health.members = live.grant.iter().cloned().zip(0..).collect();
            live.health.work.resize_with(2, Default::default);
            live.health.work[0].has_begun = has_begun;
            let tested = hosts.iter().map(|id| (id.clone(), "".into())).collect();
            let test = LoadingTest { job: job.clone(), generation: record.generation, hosts: tested };
            test.leave_out(&mut state, &Starvation { best: vec![20.0, 1.0, 1.0], usual: 1.0 });
            assert_eq!(
                Vec::from_iter(state.jobs[&job].live.left_out().into_keys()),
                Vec::from_iter(goes.then_some(&hosts[0]))
            );
        }
    }

    #[test]
    fn only_a_host_that_is_starved_in_every_round_and_far_more_than_the_others_is_slow() {
        let slow = |rounds: &[[f64; 3]]| {
            let mut starvation = Starvation::new(3);
            rounds.iter().for_each(|round| starvation.add_round(round.to_vec()));
            Vec::from_iter(starvation.slow_hosts())
        };
        assert_eq!(slow(&[[1.0, 20.0, 1.0], [2.0, 15.0, 1.0]]), [1]);
        assert!(slow(&[[1.0, 2.0, 1.0]]).is_empty(), "a cold worker shares its core with the test");
        assert!(slow(&[[1.0, 20.0, 1.0], [1.0, 1.0, 1.0]]).is_empty(), "a hiccup");
        assert!(slow(&[[3.0, 30.0, 2.0], [25.0, 20.0, 9.0]]).is_empty(), "a busy machine");
        assert!(slow(&[[f64::INFINITY; 3]]).is_empty());
    }
}
