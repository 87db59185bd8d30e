//! The gradients of weights, which nobody waits for before the end of the step. A backward task may leave them for a
//! thread that would be idle, and so answer sooner, as in zero-bubble schedules.
//!
//! Invariants:
//! - A microbatch has passed a bucket only once all that it left of that bucket has been added.
//! - Sums are integers, so when a gradient is added changes no bit.

use std::sync::Arc;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use trimtab_job::placement::Bucket;
use trimtab_model::{Allowance, GradientSums, Postponed, UnitGradient};

use crate::batch::{Batch, Direction, Microbatch};
use crate::exec::{Priority, Task};

/// What one microbatch has left on this host.
pub(crate) struct Backlog {
    allowance: Arc<Allowance>,
    units: Mutex<Vec<Unit>>,
}

struct Unit {
    bucket: Bucket,
    sums: Vec<Arc<GradientSums>>,
    postponed: Postponed,
}

impl Backlog {
    /// All of a host's microbatches share one `allowance`.
    pub fn new(allowance: Arc<Allowance>) -> Arc<Self> {
        Arc::new(Self { allowance, units: Mutex::default() })
    }

    /// Gives `backward` the gradient of `unit`, and keeps what it postpones.
    pub fn with_gradient<Output>(
        &self,
        bucket: Bucket,
        sums: &[Arc<GradientSums>],
        unit: u64,
        backward: impl FnOnce(&mut UnitGradient) -> Output,
    ) -> Output {
        let vectors = Vec::from_iter(sums.iter().map(Arc::as_ref));
        let (output, postponed) = UnitGradient::new(&vectors, unit).postponing(&self.allowance, backward);
        self.units.lock().extend(postponed.map(|postponed| Unit { bucket, sums: sums.to_vec(), postponed }));
        output
    }

    /// For each of `buckets`, adds what was left of it and then calls `passed`.
    pub async fn work_off(
        &self,
        batch: &Batch<'_>,
        microbatch: Microbatch,
        buckets: impl Stream<Item = Bucket>,
        passed: &(dyn Fn(Bucket) + Sync),
    ) {
        let finish = |bucket| async move {
            let units = Vec::from_iter(self.units.lock().extract_if(.., |unit| unit.bucket == bucket));
            let backward = batch.task(microbatch, Direction::Backward, bucket);
            let task = Task { priority: Priority::WhenIdle, name: "weight gradients", ..backward };
            let add = |Unit { sums, postponed, .. }| {
                postponed.add_to(&Vec::from_iter(sums.iter().map(Arc::as_ref)))
            };
            batch.context.pool.map(task, units, add).await;
            passed(bucket);
        };
        buckets.for_each_concurrent(None, finish).await;
    }
}
