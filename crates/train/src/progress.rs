//! How far a host has come within a step. It is only shown and watched, and never reaches a result.

use std::sync::Arc;

use parking_lot::Mutex;
use trimtab_job::StepProgress;

/// An expert's backward pass takes about twice as long as its forward pass.
pub(crate) const FORWARD_PARTS: u64 = 1;
pub(crate) const BACKWARD_PARTS: u64 = 2;

/// A trainer counts in it, and its host reads it. Clones share their count.
#[derive(Clone, Default)]
pub struct ProgressMeter(Arc<Mutex<StepProgress>>);

impl ProgressMeter {
    /// The count of the latest pass that trains.
    pub fn read(&self) -> StepProgress {
        *self.0.lock()
    }

    /// Begins a pass with so many `visits` of a microbatch to one of this host's layers of experts.
    pub(crate) fn begin(&self, step: u64, visits: usize, is_pipelined: bool) {
        let parts = visits as u64 * (FORWARD_PARTS + BACKWARD_PARTS);
        *self.0.lock() = StepProgress { step, parts, parts_done: 0, is_pipelined };
    }

    /// For a host that has been dealt fewer visits than it expected.
    pub(crate) fn finish(&self) {
        let mut progress = self.0.lock();
        progress.parts_done = progress.parts;
    }

    pub(crate) fn add(&self, parts: u64) {
        let mut progress = self.0.lock();
        // An evaluation follows a pass that is complete.
        progress.parts_done = progress.parts.min(progress.parts_done + parts);
    }
}
