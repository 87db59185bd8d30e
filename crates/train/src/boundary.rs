//! How a generation's hosts agree on its last step.
//!
//! Invariant: a wish travels in a step's all-reduce, so all hosts learn of it in the same step, and before that step's update.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::SetOnce;

/// Shared by a trainer and its host.
#[derive(Clone, Default)]
pub struct Boundary {
    is_wanted: Arc<AtomicBool>,
    last_step: Arc<SetOnce<u64>>,
}

impl Boundary {
    /// Asks that the step in progress be the last, or takes that back. Either may come too late for that step.
    pub fn want(&self, is_wanted: bool) {
        self.is_wanted.store(is_wanted, Relaxed);
    }

    /// The last step, once its gradients are complete.
    pub fn last_step(&self) -> Option<u64> {
        self.last_step.get().copied()
    }

    /// Waits for the same.
    pub async fn reached(&self) -> u64 {
        *self.last_step.wait().await
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.is_wanted.load(Relaxed)
    }

    pub(crate) fn settle(&self, step: u64) {
        let _ = self.last_step.set(step);
    }
}
