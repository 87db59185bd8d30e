//! The gradients of weights, which nobody needs before the end of the step. In a pipeline a backward task leaves them for
//! threads that would be idle, so that the gradient of its inputs leaves sooner.
//!
//! Invariants:
//! - A microbatch has passed a bucket only once all that it left of that bucket has been added.
//! - Sums are integers, so when a gradient is added changes no bit.

use std::sync::Arc;

use futures::channel::mpsc;
use futures::future::try_join;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use trimtab_job::placement::Bucket;
use trimtab_model::{Allowance, GradientSums, Postponed, SuspendedGradient, UnitGradient};

use crate::TrainError;
use crate::batch::{Batch, Direction, Microbatch};
use crate::exec::{Priority, Task};

/// What one microbatch has left on this host in one span.
pub(crate) struct Backlog {
    /// All of a host's microbatches share it.
    allowance: Arc<Allowance>,
    /// See [`Batch::adds`].
    pub adds: bool,
    postponed: Mutex<Vec<(Bucket, Postponed)>>,
    answered: mpsc::UnboundedSender<Bucket>,
}

impl Backlog {
    /// Runs this host's `share` of a microbatch, and adds what that leaves. `passed` is told of each bucket that has been
    /// [answered](Self::note_answered), once nothing of it is left.
    pub async fn run<Share: Future<Output = Result<(), TrainError>>>(
        batch: &Batch<'_>,
        microbatch: Microbatch,
        passed: &(dyn Fn(Bucket) + Sync),
        share: impl FnOnce(Arc<Self>) -> Share,
    ) -> Result<(), TrainError> {
        let (allowance, (answered, buckets)) = (batch.context.postponable.clone(), mpsc::unbounded());
        let backlog =
            &Arc::new(Self { allowance, adds: batch.adds(), postponed: Mutex::default(), answered });
        let work_off = |bucket| async move {
            let backward = batch.task(microbatch, Direction::Backward, bucket);
            let task = Task { priority: Priority::Filler, name: "weights' gradients", ..backward };
            let left =
                Vec::from_iter(backlog.postponed.lock().extract_if(.., |it| it.0 == bucket).map(|it| it.1));
            batch.context.pool.fill(task, left, |it, should_yield| it.add_until(should_yield)).await;
            passed(bucket);
        };
        let share = share(backlog.clone()).inspect(|_| backlog.answered.close_channel());
        try_join(share, buckets.for_each_concurrent(None, work_off).boxed().map(Ok)).await?;
        assert!(backlog.postponed.lock().is_empty(), "every bucket is answered after its backward pass");
        Ok(())
    }

    /// Gives `backward` the gradient of a unit of `bucket`, as [`UnitGradient::resume`] makes it, and keeps what it postpones.
    pub fn with_gradient<Output>(
        &self,
        bucket: Bucket,
        sums: &[Arc<GradientSums>],
        (unit, earlier): (u64, SuspendedGradient),
        backward: impl FnOnce(&mut UnitGradient) -> Output,
    ) -> Output {
        if !self.adds {
            // What is postponed and then dropped is never computed.
            return UnitGradient::postponing(&[], unit, earlier, &Allowance::new(u64::MAX), backward).0;
        }
        let (output, postponed) = UnitGradient::postponing(sums, unit, earlier, &self.allowance, backward);
        self.postponed.lock().extend(postponed.into_iter().map(|it| (bucket, it)));
        output
    }

    /// Call it when the microbatch has no further task for `bucket`.
    pub fn note_answered(&self, bucket: Bucket) {
        // The receiver outlives the share.
        let _ = self.answered.unbounded_send(bucket);
    }
}
