//! Reading and adding to a host's gradient sums while its microbatches are still adding to them.

use std::sync::Arc;
use std::time::Duration;

use trimtab_job::placement::Bucket;
use trimtab_model::{ChunkGradient, GradientSums};

use super::{LoadedModel, PackedSum, Replicas, add_packed_gradient, pack_gradient};
use crate::TrainError;
use crate::context::Context;
use crate::error::{TaskError, garbled};
use crate::exec::{Phase, Priority, Task, URGENT};

/// One held chunk's sums.
pub(super) struct Running {
    pub sums: Arc<GradientSums>,
    /// The chunk's place in those.
    pub index: usize,
    pub weights_checksum: u32,
}

impl Replicas {
    /// Whether anything has been added to the bucket's sums.
    pub async fn has_sums(&self, context: &Context, model: &LoadedModel, bucket: Bucket) -> bool {
        for &chunk in &self.routes[bucket.index()].held {
            let Running { sums, index, .. } = self.running(context, model, chunk).await;
            if sums.with(index, |it| *it != ChunkGradient::default()) {
                return true;
            }
        }
        false
    }

    /// Gets the memory for the bucket's sums while threads are idle. In a line, the first gradient would wait for it in every layer.
    pub async fn reserve_sums(&self, context: &Context, model: &LoadedModel, bucket: Bucket) {
        let mut held = Vec::new();
        for &chunk in &self.routes[bucket.index()].held {
            held.push(self.running(context, model, chunk).await);
        }
        let task = Task { priority: Priority::WhenIdle, ..urgent(Phase::Exchange, "reserve sums", bucket) };
        context.pool.map(task, held, |it| it.sums.reserve(it.index)).await;
    }

    /// Packs the bucket's sums as they are. Also returns the threads' time for that.
    pub async fn copy_sums(
        &self,
        context: &Context,
        model: &LoadedModel,
        bucket: Bucket,
    ) -> (Vec<PackedSum>, Duration) {
        let (mut held, timer) = (Vec::new(), context.pool.timer.clone());
        for &chunk in &self.routes[bucket.index()].held {
            held.push((chunk, self.running(context, model, chunk).await));
        }
        let pack = move |(chunk, Running { sums, index, weights_checksum })| {
            let began_at = timer.now();
            let bytes = sums.with(index, |it| (*it != ChunkGradient::default()).then(|| pack_gradient(it)));
            (bytes.map(|bytes| PackedSum { chunk, weights_checksum, bytes }), timer.now() - began_at)
        };
        let packed = context.pool.map(urgent(Phase::Exchange, "copy gradients", bucket), held, pack).await;
        let time = packed.iter().map(|(_, time)| time).sum();
        (packed.into_iter().filter_map(|(sum, _)| sum).collect(), time)
    }

    /// [`Self::check`] without waiting for an idle thread. Returns the threads' time for it.
    pub async fn check_now(
        &self,
        context: &Context,
        model: &LoadedModel,
        bucket: Bucket,
    ) -> Result<Duration, TrainError> {
        let (task, timer) = (urgent(Phase::Checking, "check weights", bucket), context.pool.timer.clone());
        let checked = context.pool.try_map(task, model.guarded(bucket).await, move |weights| {
            // The end of the pass needs this anyway.
            weights.reference_checksum()?;
            let began_at = timer.now();
            weights.check().map(|()| timer.now() - began_at)
        });
        Ok(checked.await.map_err(|error: TaskError| error.on(context.rank))?.iter().sum())
    }

    /// Adds what `rank` has kept of an earlier generation's work.
    pub async fn add_sums(
        &self,
        context: &Context,
        model: &LoadedModel,
        bucket: Bucket,
        rank: usize,
        sums: Vec<PackedSum>,
    ) -> Result<(), TrainError> {
        let mut additions = Vec::new();
        for PackedSum { chunk, weights_checksum, bytes } in sums {
            self.routes[bucket.index()].held.binary_search(&chunk).map_err(|_| garbled(rank))?;
            let running = self.running(context, model, chunk).await;
            if running.weights_checksum != weights_checksum {
                return Err(TrainError::Refused("work that was carried over had other weights".to_owned()));
            }
            additions.push((running, context.chunks.parameters(chunk), bytes));
        }
        let add = |(Running { sums, index, .. }, parameters, bytes): (_, _, bytes::Bytes)| {
            sums.with(index, |sum| add_packed_gradient(sum, parameters, &bytes)).ok_or(())
        };
        let added =
            context.pool.try_map(urgent(Phase::Exchange, "add gradients", bucket), additions, add).await;
        added.map(drop).map_err(|()| garbled(rank))
    }

    pub(super) async fn running(&self, context: &Context, model: &LoadedModel, chunk: u32) -> Running {
        let (sums, index) = model.sums(context.chunks.id(chunk)).await;
        Running { sums, index, weights_checksum: self.copies.lock()[&chunk].checksum() }
    }
}

fn urgent(phase: Phase, name: &'static str, bucket: Bucket) -> Task {
    Task { phase, priority: URGENT, name, index: bucket.index() }
}
