//! How long a job usually takes from one saved step to the next. No I/O and no clock.
//!
//! Invariants:
//! - Only the time between two commits of one generation counts, so pauses and recoveries do not.
//! - That time is scaled to the job's mean number of steps in a save, so a save that came early does not set the pace.
//! - The usual time is a median over at least half a minute, so it follows only a lasting change.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::state::health::symptoms::{Conditions, median};
use crate::state::health::vitals::WINDOW;

/// Short steps are timed together, until they have taken this long. The very first is timed alone.
const RUN_MIN: Duration = Duration::from_secs(2);
const RUNS_KEPT: usize = 31;

/// The seconds that a step took on so many hosts.
#[derive(Clone, Copy)]
pub(super) struct StepTime {
    pub step_s: f64,
    pub hosts: usize,
}

impl StepTime {
    /// Fewer hosts are taken to be slower in proportion, and more to be no faster.
    pub fn on(self, hosts: usize) -> f64 {
        self.step_s * (self.hosts as f64 / hosts.max(1) as f64).max(1.0)
    }
}

/// Some consecutive steps.
struct Run {
    ended_at: Instant,
    time: StepTime,
    conditions: Option<Conditions>,
}

/// The run that is being timed.
struct OpenRun {
    began_at: Instant,
    saves: f64,
    computed_s: f64,
}

#[derive(Default)]
pub(super) struct Pace {
    runs: VecDeque<Run>,
    open_run: Option<OpenRun>,
    /// As they are now. They are not known for the runs of an earlier leader.
    conditions: Option<Conditions>,
    processors_were_slow_at: Option<Instant>,
}

impl Pace {
    /// Notes that the next commit will not follow the last without a break.
    pub fn interrupt(&mut self) {
        self.open_run = None;
    }

    /// Takes the seconds for which the hosts computed the steps that were committed, and how many mean `saves`
    /// those steps make.
    pub fn note_commit(&mut self, now: Instant, saves: f64, computed_s: f64, hosts: usize) {
        let Some(run) = &mut self.open_run else {
            self.open_run = Some(OpenRun { began_at: now, saves: 0.0, computed_s: 0.0 });
            return;
        };
        (run.saves, run.computed_s) = (run.saves + saves, run.computed_s + computed_s);
        if now - run.began_at >= RUN_MIN || self.runs.is_empty() {
            // A commit that follows a late one comes sooner than any step can be computed.
            let step_s = (now - run.began_at).as_secs_f64().max(run.computed_s) / run.saves;
            self.add_run(now, step_s, hosts);
            self.open_run = Some(OpenRun { began_at: now, saves: 0.0, computed_s: 0.0 });
        }
    }

    pub fn add_run(&mut self, ended_at: Instant, step_s: f64, hosts: usize) {
        if self.runs.len() == RUNS_KEPT {
            self.runs.pop_front();
        }
        self.runs.push_back(Run { ended_at, time: StepTime { step_s, hosts }, conditions: self.conditions });
    }

    /// The usual seconds on so many hosts.
    pub fn usual_s(&self, hosts: usize) -> Option<f64> {
        // The upper median, so that one fast run early on does not make all others look slow.
        median(self.runs.iter().map(|run| -run.time.on(hosts))).map(|negated_s| -negated_s)
    }

    /// Whether only one short step has been timed, which may be much faster than the job's pace by chance.
    pub fn is_tentative(&self) -> bool {
        self.runs.len() == 1 && self.runs[0].time.step_s < RUN_MIN.as_secs_f64()
    }

    pub fn note_conditions(&mut self, now: Instant, conditions: Conditions) {
        self.conditions = Some(conditions);
        if conditions.have_slower_processors(&self.earlier_conditions()) {
            self.processors_were_slow_at = Some(now);
        }
    }

    /// Whether most of the job's disks or processors are much slower now than in the runs that set its usual time. The measures
    /// of processors waver, so they count for some seconds.
    pub fn have_all_slowed(&self, now: Instant) -> bool {
        self.conditions.is_some_and(|it| it.have_slower_disks(&self.earlier_conditions()))
            || self.processors_were_slow_at.is_some_and(|at| now - at < WINDOW)
    }

    fn earlier_conditions(&self) -> Vec<Option<Conditions>> {
        self.runs.iter().map(|run| run.conditions).collect()
    }

    pub fn latest_s(&self) -> Option<f64> {
        self.runs.back().map(|run| run.time.step_s)
    }

    /// The seconds of a step in each run that has ended since `start`.
    pub fn since(&self, start: Instant) -> Vec<f64> {
        self.runs.iter().filter(|run| run.ended_at > start).map(|run| run.time.step_s).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_was_computed_during_a_late_save_does_not_make_the_next_look_slow() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        pace.note_commit(now, 1.0, 25.0, 16);
        pace.note_commit(now + Duration::from_secs(5), 1.0, 20.0, 16);
        assert_eq!([16, 8, 32].map(|hosts| pace.usual_s(hosts)), [20.0, 40.0, 20.0].map(Some));
    }
}
