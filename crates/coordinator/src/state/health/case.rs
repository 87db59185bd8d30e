//! The slow hosts of one machine, which are left out and taken back together.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::symptoms::Part;
use crate::state::{Order, State};

pub(crate) const TEST_BYTES_MIN: u64 = 64 << 10;
pub(crate) const WELL_FOR_MAX: Duration = Duration::from_secs(600);
/// Hosts that keep failing their tests are tried all the same, so seldom that it costs a job about 1%.
const TRIED_AFTER_REGROUPS: f64 = 300.0;
/// The job's pace without the hosts is known after so many timed runs of steps, or after fewer that have taken long.
const RUNS_COMPARED: usize = 12;
const LONG_RUNS_COMPARED: (usize, Duration) = (4, Duration::from_secs(60));
const GAIN_MIN: f64 = 1.05;

/// Hosts of one machine that were left out together.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Case {
    pub job: JobId,
    pub hosts: Vec<HostId>,
    pub parts: BTreeSet<Part>,
    pub why: String,
    /// Whether other jobs may still use them.
    pub is_for_this_job: bool,
    /// The seconds of a step while the job had them.
    pub step_with_s: f64,
    pub regroup_s: f64,
    /// About what they write or send in a step together.
    pub bytes_per_step: u64,
    /// The seconds that the job's healthy hosts took for a second of processor time.
    pub usual_starvation: f64,
}

impl Case {
    /// Leaves the hosts out.
    pub fn open(&self, state: &mut State) {
        state.cases.push(self.clone());
        state.order([Order::WriteHandover]);
        for id in &self.hosts {
            tracing::warn!(job = %self.job, host = %id, "set aside: {}", self.why);
            if self.is_for_this_job {
                let until = Instant::now() + self.tried_after() + WELL_FOR_MAX;
                state.job(&self.job).live.avoid.insert(id.clone(), (until, self.why.clone()));
            } else if let Some(host) = state.hosts.get_mut(id) {
                host.backoff.slow = Some(self.why.clone());
            }
        }
        if self.parts.contains(&Part::Link) {
            state.hosts.values_mut().for_each(|host| host.backoff.excuse_links_with(&self.hosts));
        }
    }

    /// Takes the hosts back.
    pub fn close(&self, state: &mut State, well_for_next_time: Duration) {
        state.cases.retain(|open| (&open.job, &open.hosts) != (&self.job, &self.hosts));
        for id in &self.hosts {
            state.job(&self.job).live.avoid.remove(id);
            state
                .hosts
                .entry(id.clone())
                .and_modify(|host| host.backoff.healed(Instant::now(), well_for_next_time));
        }
        state.order([Order::Announce]);
    }

    pub fn tolerate(&self, state: &mut State) {
        state.job(&self.job).live.health.tolerate(Instant::now(), &self.hosts, self.step_with_s);
    }

    pub fn tried_after(&self) -> Duration {
        Duration::from_secs_f64(TRIED_AFTER_REGROUPS * self.regroup_s)
    }

    /// Whether the job has been faster since `left_at`, once that can be said.
    pub fn has_gained(&self, state: &State, left_at: Instant) -> Option<bool> {
        let health = &state.jobs[&self.job].live.health;
        let runs = health.pace.since(left_at);
        let is_known = runs.len() >= RUNS_COMPARED
            || runs.len() >= LONG_RUNS_COMPARED.0 && left_at.elapsed() >= LONG_RUNS_COMPARED.1;
        // The first steps after a restart are slower, while copies are being made.
        let settled = is_known.then(|| &runs[runs.len() / 2..])?;
        let has_gained = GAIN_MIN * settled.iter().sum::<f64>() / (settled.len() as f64) < self.step_with_s;
        // Another slow host may hide the gain.
        let may_be_hidden = !health.suspects.is_empty() || health.disk_tests.has_tired_lately(Instant::now());
        (has_gained || !may_be_hidden).then_some(has_gained)
    }
}
