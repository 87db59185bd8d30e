//! How far a job has come within its step, from its hosts' counts. Pure.

use serde::{Deserialize, Serialize};

use crate::state::health::vitals::Work;

/// A host that draws, reads or writes its state at less than this rate holds up its job.
const STATE_BYTES_PER_S_MIN: u64 = 25_000_000;

/// The step that a job's hosts are computing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Computing {
    /// It is not saved yet.
    pub step: u64,
    /// The share of its forward and backward passes that is done, from 0 to 1. It starts again if the step is redone.
    pub share_done: f64,
}

/// The newest step that any of the `hosts` has begun.
pub(super) fn computing(hosts: &[Work]) -> Option<Computing> {
    let step = hosts.iter().map(|work| work.progress.step).max().filter(|&step| step > 0)?;
    let begun = hosts.iter().filter(|work| work.progress.step == step);
    // A host that has yet to begin will have about as much to do as in its last step.
    let parts: u64 = hosts.iter().map(|work| work.progress.parts).sum();
    let done: u64 = begun.map(|work| work.progress.parts_done).sum();
    Some(Computing { step, share_done: done as f64 / parts.max(1) as f64 })
}

/// Whether a pipeline fills or drains, and is at work. Most hosts may then wait for minutes although none is slow, and
/// their idle links are no measure for the busy ones.
pub(super) fn is_filling_or_draining(hosts: &[Work]) -> bool {
    let is_at_an_end = |Work { progress: it, .. }: &Work| {
        it.is_pipelined && it.parts > 0 && (it.parts_done == 0 || it.parts_done == it.parts)
    };
    hosts.iter().any(is_at_an_end) && hosts.iter().any(|work| work.uses_processor)
}

/// The part of its wait that counts against a job whose steps have not been timed. A large job's first step may take any
/// time, so only the time counts in which it has not advanced, beyond what its state needs.
pub(super) fn untimed_wait_s(waited_s: f64, unadvanced_s: f64, state_bytes_per_host: u64) -> f64 {
    match state_bytes_per_host / STATE_BYTES_PER_S_MIN {
        0 => waited_s,
        state_s => waited_s.min(unadvanced_s) - state_s as f64,
    }
}

#[cfg(test)]
mod tests {
    use trimtab_job::StepProgress;

    use super::*;

    fn hosts(counts: &[(u64, u64)], is_pipelined: bool, uses_processor: bool) -> Vec<Work> {
        let host = |&(step, parts_done): &(u64, u64)| {
            let mut work = Work::default();
            work.progress = StepProgress { step, parts: 10, parts_done, is_pipelined };
            work.uses_processor = uses_processor;
            work
        };
        counts.iter().map(host).collect()
    }

    #[test]
    fn a_host_that_is_still_in_the_last_step_has_done_nothing_of_this_one() {
        let shown = computing(&hosts(&[(7, 10), (8, 5)], false, true));
        assert_eq!(shown, Some(Computing { step: 8, share_done: 0.25 }));
        assert_eq!(computing(&[Work::default()]), None);
    }

    #[test]
    fn a_large_jobs_first_step_is_not_late_while_it_advances() {
        assert!(untimed_wait_s(900.0, 10.0, 3_000_000_000) <= 0.0);
        assert_eq!(untimed_wait_s(900.0, 200.0, 3_000_000_000), 80.0);
        assert_eq!(untimed_wait_s(900.0, 10.0, 1_000_000), 900.0);
    }

    #[test]
    fn only_a_pipeline_that_is_at_work_excuses_waiting() {
        let filling = [(1, 4), (1, 0), (1, 0)];
        assert!(is_filling_or_draining(&hosts(&filling, true, true)));
        assert!(is_filling_or_draining(&hosts(&[(1, 8), (1, 10)], true, true)));
        assert!(!is_filling_or_draining(&hosts(&[(1, 8), (1, 6)], true, true)));
        assert!(!is_filling_or_draining(&hosts(&filling, true, false)));
        assert!(!is_filling_or_draining(&hosts(&filling, false, true)));
    }
}
