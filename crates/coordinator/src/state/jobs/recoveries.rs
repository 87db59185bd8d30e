//! What each fault has cost a job.
//!
//! Invariants:
//! - The cost is the time between two saved steps, as their own records give it. It so includes the time taken to
//!   notice the fault, and does not depend on which server led.
//! - The time without experts runs from the first fault since they last served. A recovery has the longest such time.
//! - The newest recoveries are part of the job's record, and are written by the swap that commits the step after them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_job::StepRecord;
use trimtab_net::Timeouts;
use trimtab_protocol::{Fault, GenerationId};

use crate::record::Recovery;
use crate::state::jobs::generation::Ending;
use crate::state::{Interruption, JobEntry, Live, State};

/// Every commit writes these again, so the store keeps fewer than a leader does.
pub(crate) const STORED_MAX: usize = 8;
pub(super) const REMEMBERED_MAX: usize = 100;

impl Interruption {
    /// The recovery that `record` completes. Before a job's first step there is no `previous_saved_at`.
    pub fn ended_by(self, record: &StepRecord, previous_saved_at: Option<f64>, hosts: usize) -> Recovery {
        // The two times may come from different hosts' clocks.
        let gap = previous_saved_at.map(|before| (record.saved_at - before).max(0.0));
        // The commit may overtake a host's report.
        let serving_seconds = self.serving_seconds.unwrap_or_else(|| self.began_at.elapsed().as_secs_f64());
        let Self { cause, began_at, serving_seconds, step: interrupted_step, .. } =
            self.into_first(serving_seconds);
        let seconds = gap.unwrap_or_else(|| began_at.elapsed().as_secs_f64());
        Recovery {
            step: record.step,
            at: record.saved_at,
            cause,
            seconds,
            serving_seconds,
            hosts,
            interrupted_step,
        }
    }

    /// The first since the saved step, once the experts have served so many seconds after this one.
    fn into_first(mut self, serving_seconds: f64) -> Self {
        let first = self.first.take().map_or(self, |first| *first);
        Self { serving_seconds: Some(serving_seconds.max(first.serving_seconds.unwrap_or(0.0))), ..first }
    }
}

impl Live {
    /// Notes a fault, unless the experts are still waiting after an earlier one.
    pub fn note_fault(&mut self, cause: String, began_at: Instant) {
        let step = self.health.computing().map(|it| it.step).or(self.health.ended_in_step);
        let mut next = Interruption { began_at, step, ..Interruption::now(cause) };
        if let Some(last) = self.interruption.take() {
            match last.serving_seconds {
                None => next = last,
                Some(seconds) => {
                    next.began_at = began_at.max(last.began_at + Duration::from_secs_f64(seconds));
                    next.first = Some(last.into_first(seconds).into());
                }
            }
        }
        self.interruption = Some(next);
    }
}

/// A leader has several events a second. After a gap of this length its hosts may have left it.
pub(crate) const STANDSTILL_MIN: Duration = Duration::from_secs(3);

/// When the fault behind `ending` struck, as far as the leader can tell. For a lost host that is its last heartbeat, and for
/// a dead link the start of its silence.
pub(super) fn began_at(state: &State, job: &JobId, ending: &Ending) -> Instant {
    let known = match ending {
        Ending::Lost(hosts) => hosts.iter().filter_map(|id| state.hosts.get(id)?.lost_at).min(),
        Ending::Faults(faults) => {
            let cut = faults.iter().filter(|(_, fault)| matches!(fault, Fault::Cut(_)));
            let heartbeat = cut.filter_map(|(id, _)| Some(state.session(id)?.info.heartbeat_timeout)).max();
            let silence = heartbeat.map_or(Duration::ZERO, |heartbeat| Timeouts { heartbeat }.silence());
            Some(state.jobs[job].live.health.date_of_fault(Instant::now(), silence))
        }
        Ending::Deadlock(_) => state.jobs[job].live.health.served_until(),
        _ => None,
    };
    known.unwrap_or_else(Instant::now)
}

impl State {
    /// Tells every job and every present host if this server has not run since its last event.
    pub fn notice_standstill(&mut self) {
        let gap = std::mem::replace(&mut self.last_event_at, Instant::now())..Instant::now();
        if gap.end - gap.start >= STANDSTILL_MIN && self.has_taken_over {
            self.jobs.values_mut().for_each(|entry| entry.live.standstill = Some(gap.clone()));
            let present = self.hosts.values_mut().filter(|host| host.session.is_some());
            present.for_each(|host| host.leader_woke_at = Some(gap.end));
        }
    }

    /// The standstill of this server that explains `ending`. It explains only a job's next, and only if that follows at once.
    pub(super) fn take_standstill(&mut self, job: &JobId, ending: &Ending) -> Option<Range<Instant>> {
        let standstill = self.job(job).live.standstill.take();
        standstill.filter(|it| matches!(ending, Ending::Lost(_)) && it.end.elapsed() < STANDSTILL_MIN)
    }

    /// A host says that an earlier leader's `generation` last made it work at `worked_at`.
    pub fn date_change_of_leader(&mut self, generation: &GenerationId, worked_at: Instant) {
        if let Some(JobEntry { record, live }) = self.jobs.get_mut(&generation.job)
            && generation.number >= record.generation
            && let Some(interruption) = &mut live.interruption
        {
            (interruption.began_at, interruption.is_undated) = (interruption.began_at.min(worked_at), false);
        }
    }

    /// A fault that took the leader and the hosts together has no witness, so it counts from the last saved step.
    pub fn date_from_saved_step(&mut self, job: &JobId, saved_at: Instant) {
        let JobEntry { record, live } = self.job(job);
        if let Some(interruption) = live.interruption.as_mut().filter(|it| it.is_undated)
            && interruption.handed_over.is_none_or(|(step, _)| step != record.saved_step())
        {
            (interruption.began_at, interruption.is_undated) = (interruption.began_at.min(saved_at), false);
        }
    }

    /// Every expert has processed tokens in the job's present generation.
    pub fn note_serving(&mut self, job: &JobId) {
        self.job(job).live.awaited_by_successor.clear();
        // A step that had waited for this leader would have been committed by now, so the change has cost nothing.
        let is_adopted = self.jobs[job].is_adopted();
        self.job(job).live.interruption.take_if(|it| is_adopted && it.is_only_a_change_of_leader());
        if let Some(interruption @ Interruption { serving_seconds: None, .. }) =
            &mut self.job(job).live.interruption
        {
            let seconds = interruption.began_at.elapsed().as_secs_f64();
            interruption.serving_seconds = Some(seconds);
            tracing::info!(%job, "every expert has processed tokens again, {seconds:.1} s after the fault");
        }
    }
}

pub(crate) fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, length_max: usize) {
    if queue.len() >= length_max {
        queue.pop_front();
    }
    queue.push_back(item);
}
