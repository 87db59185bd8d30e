//! Hands what a job's own code has printed to whoever keeps the job's log.
//!
//! Invariants:
//! - It is the owner's alone, so it is below the level that a server writes to its own log.
//! - A line is held back until its step is saved. If the job's own work fails or hangs first, the line may say why, and is
//!   then shown with a mark.

use std::collections::VecDeque;

use trimtab_checkpoint::JobId;
use trimtab_protocol::Fault;

use crate::state::jobs::generation::Ending;
use crate::state::jobs::recoveries::push_bounded;
use crate::state::{JobEntry, State};

/// The `tracing` target of those lines.
pub const MODEL_OUTPUT: &str = "model_output";
/// More than a host sends at once, and than the log keeps.
const LINES_MAX: usize = 300;
const UNSAVED_MARK: &str = "(not saved) ";

/// The newest lines of the running generation that are not in the log yet, each with its step.
#[derive(Default)]
pub(crate) struct HeldOutput(VecDeque<(u64, String)>);

impl HeldOutput {
    fn hold(&mut self, lines: Vec<String>, step: u64) {
        for line in lines.into_iter().take(LINES_MAX).map(|line| (step, line)) {
            // Every host prints the same.
            if !self.0.contains(&line) {
                push_bounded(&mut self.0, line, LINES_MAX);
            }
        }
    }

    fn take_up_to(&mut self, saved_step: u64) -> Vec<String> {
        let (saved, unsaved): (VecDeque<_>, _) = self.0.drain(..).partition(|(step, _)| *step <= saved_step);
        self.0 = unsaved;
        saved.into_iter().map(|(_, line)| line).collect()
    }

    /// Forgets every line, and returns those that may explain `ending`.
    fn take_at(&mut self, ending: &Ending) -> Vec<String> {
        let is_of_the_pool =
            |(_, fault): &(_, Fault)| matches!(fault, Fault::Cut(_) | Fault::Closed(_) | Fault::Disk(..));
        let may_explain = matches!(ending, Ending::Deadlock(_))
            || matches!(ending, Ending::Faults(faults) if !faults.iter().all(is_of_the_pool));
        self.0.drain(..).filter(|_| may_explain).map(|(_, line)| format!("{UNSAVED_MARK}{line}")).collect()
    }
}

impl State {
    pub fn note_output(&mut self, job: &JobId, lines: Vec<String>, step: u64) {
        self.job(job).live.output.hold(lines, step);
        self.show_saved_output(job);
    }

    pub fn show_saved_output(&mut self, job: &JobId) {
        let JobEntry { record, live } = self.job(job);
        if live.is_witnessed() {
            log(job, live.output.take_up_to(record.saved_step()));
        }
    }

    pub fn end_output(&mut self, job: &JobId, ending: &Ending) {
        log(job, self.job(job).live.output.take_at(ending));
    }
}

fn log(job: &JobId, lines: Vec<String>) {
    lines.iter().for_each(|line| tracing::trace!(target: MODEL_OUTPUT, %job, "{line}"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lines_of_an_unsaved_step_are_shown_only_to_explain_a_failure() {
        let ended_by = |fault| Ending::Faults(vec![("a".parse().unwrap(), fault)]);
        let endings = [
            (Ending::Dismissed, &[][..]),
            (Ending::Lost(vec!["a".parse().unwrap()]), &[]),
            (ended_by(Fault::Cut("b".parse().unwrap())), &[]),
            (ended_by(Fault::Model("ValueError".into())), &["(not saved) in 8"]),
        ];
        for (ending, shown) in endings {
            let mut output = HeldOutput::default();
            [7, 8, 7, 8].into_iter().for_each(|step| output.hold(vec![format!("in {step}")], step));
            assert!(output.take_up_to(6).is_empty());
            assert_eq!(output.take_up_to(7), ["in 7"]);
            assert_eq!(output.take_at(&ending), shown);
            assert!(output.take_up_to(8).is_empty());
        }
    }
}
