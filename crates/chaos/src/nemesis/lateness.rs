//! Limits of time that a job has missed although it went on.
//!
//! Invariant: every miss is a violation. A search of fresh seeds may excuse some, and no test does.

use super::{HEALING_LIMIT_MS, RECOVERY_LIMIT_MS};
use crate::history::Violation;

/// What a job is given a fixed time for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limit {
    /// Two saved steps after a fault.
    TwoSteps,
    /// Its last step, once all is healed.
    End,
    /// Its rival's last step and the last reading of everything, after its own last step.
    Audit,
}

impl Limit {
    pub(super) fn ms(self) -> u64 {
        match self {
            Self::TwoSteps => RECOVERY_LIMIT_MS,
            Self::End => HEALING_LIMIT_MS,
            Self::Audit => 120_000,
        }
    }
}

/// Something that came only after its limit.
#[derive(Clone, Debug)]
pub struct Late {
    /// Which.
    pub limit: Limit,
    /// How long it took in all.
    pub took_s: f64,
    /// The newest step when that time began.
    pub from_step: u64,
    /// How long the same steps take without faults. It is zero until that has been measured.
    pub calm_s: f64,
    /// How things stood at the limit.
    pub violation: Violation,
}

impl Late {
    /// The broken promise, with both times.
    pub fn to_violation(&self) -> Violation {
        let Self { took_s, calm_s, violation: Violation { promise, detail }, .. } = self;
        promise.broken(format!("late, with {took_s:.1} s against {calm_s:.1} s without faults: {detail}"))
    }

    /// Whether the job misses the limit without faults too, and they have added at most 30 s.
    pub fn is_as_slow_without_faults(&self) -> bool {
        let [limit_s, recovery_s] = [self.limit.ms(), RECOVERY_LIMIT_MS].map(|ms| ms as f64 / 1e3);
        self.calm_s > limit_s && self.took_s <= self.calm_s + recovery_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Promise;

    #[test]
    fn only_a_job_that_misses_a_limit_without_faults_gets_more_time() {
        let passes = |(took_s, calm_s)| {
            let violation = Promise::Recovers.broken(String::new());
            Late { limit: Limit::TwoSteps, took_s, from_step: 0, calm_s, violation }
                .is_as_slow_without_faults()
        };
        assert_eq!([(31.0, 29.0), (60.0, 31.0), (62.0, 31.0)].map(passes), [false, true, false]);
    }
}
