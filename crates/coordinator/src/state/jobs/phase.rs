//! Where a job stands between getting hosts and saving steps. Pure.

/// It goes from one to the next, and back to [`Self::Forming`] whenever a generation ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// No task is forming generations for it.
    #[default]
    Idle,
    /// It is between two generations. Its hosts may be going on with the work of the last.
    Forming,
    /// A generation is running, and has saved nothing yet.
    FirstStep,
    Steady,
}

impl Phase {
    /// Whether a task is forming generations for the job, or watching one.
    pub fn is_driven(self) -> bool {
        self != Self::Idle
    }

    pub fn has_generation(self) -> bool {
        self >= Self::FirstStep
    }

    pub fn go_to(&mut self, next: Self) {
        use Phase::*;
        let is_allowed = match next {
            Idle => !self.has_generation(),
            Forming => *self != Forming,
            FirstStep => *self == Forming,
            // An adopted generation may have saved a step already.
            Steady => *self != Idle,
        };
        debug_assert!(is_allowed, "a job went from {self:?} to {next:?}");
        *self = next;
    }
}
