//! Hands what a job's own code has printed to whoever keeps the job's log.
//!
//! Invariant: it is the owner's alone, so it is below the level that a server writes to its own log.

use trimtab_checkpoint::JobId;

/// The `tracing` target of those lines.
pub const MODEL_OUTPUT: &str = "model_output";
/// More than a host sends.
const LINES_MAX: usize = 300;

pub(crate) fn log(job: &JobId, lines: &[String]) {
    lines.iter().take(LINES_MAX).for_each(|line| tracing::trace!(target: MODEL_OUTPUT, %job, "{line}"));
}
