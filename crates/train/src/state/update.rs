//! Applying a step's gradients to the chunks that this host owns, bucket by bucket.
//!
//! The next step's pass may begin meanwhile. It needs each bucket's working copies only when it reaches that bucket, and its
//! forward pass leaves threads idle.
//!
//! Invariant: from [`State::update`] until [`State::settle`] the state has no chunks, and answers only for their working copies.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tokio::sync::{SetOnce, mpsc, oneshot};
use trimtab_job::placement::Bucket;
use trimtab_model::ChunkGradient;

use super::owned::{OwnedChunk, Update};
use super::{GradientScales, Gradients, State};
use crate::TrainError;
use crate::context::Context;
use crate::exec::{Phase, Priority, Task};
use crate::outliers::skipped_updates;
use crate::replicas::Copies;

/// While the saver still reads a smaller state than this, an update copies it. For a larger one the update waits.
const COPY_ON_WRITE_BYTES_MAX: usize = 64 << 20;
/// A thread that updates a chunk needs as much memory as the gradient sums of so many such chunks.
const SCRATCH_OVER_SUMS: usize = 6;
/// A bucket's update goes before the forward work on so many buckets below it, since its copies have yet to travel.
const BUCKETS_AHEAD: usize = 2;

/// A host's chunks after an update, apart from the controllers.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub chunks: Vec<(u32, Bytes, blake3::Hash)>,
    /// The step's entries for the gradient log.
    pub gradients: Vec<(u32, Bytes, blake3::Hash)>,
    /// The first chunk whose weights are no longer finite, and the name of the tensor.
    pub not_finite: Option<(u32, String)>,
}

/// What an update gives back to the state.
pub(super) struct Updating {
    /// By bucket.
    copies: Arc<[SetOnce<Copies>]>,
    chunks: oneshot::Receiver<Vec<(u32, OwnedChunk, blake3::Hash)>>,
}

impl State {
    /// Returns the work of applying the next step's gradients, multiplied by `gradient_factor`.
    pub async fn update(
        &mut self,
        context: &Context,
        gradients: Gradients,
        gradient_factor: f64,
    ) -> Result<BoxFuture<'static, Result<Snapshot, TrainError>>, TrainError> {
        self.await_late_chunks(context).await?;
        self.await_saver(context).await;
        // While they are shared, the chunks would be copied instead of being changed in place.
        drop(self.resident.take());
        self.step += 1;
        self.scales = GradientScales::after(&context.job, self.step);
        let update = Arc::new(Update {
            engine: context.engine.clone(),
            scales: self.scales,
            step: self.step,
            skipped: skipped_updates(&self.controllers[0].annex),
            gradient_factor,
            is_logged: self.is_logged,
            tamper: context.checks.tamper,
        });
        assert!(self.owned.keys().eq(gradients.keys()), "every chunk has a gradient");
        let mut by_bucket = Vec::from_iter(context.chunks.buckets().map(|_| Vec::new()));
        for ((chunk, owned), sums) in std::mem::take(&mut self.owned).into_iter().zip(gradients.into_values())
        {
            by_bucket[Bucket::of(owned.id).index()].push((chunk, owned, sums));
        }
        let copies: Arc<[SetOnce<Copies>]> = by_bucket.iter().map(|_| SetOnce::new()).collect();
        let (give_back, chunks) = oneshot::channel();
        self.updating = Some(Updating { copies: copies.clone(), chunks });
        let (pool, rank, resident, lease) =
            (context.pool.clone(), context.rank, self.resident.clone(), self.lease());

        let engine = context.engine.clone();
        let update_bucket = move |(index, chunks): (usize, _)| {
            let (pool, update, copies) = (pool.clone(), update.clone(), copies.clone());
            let apply = move |(chunk, mut owned, sums): (u32, OwnedChunk, ChunkGradient)| {
                owned.update(&update, sums).map(|updated| (chunk, owned, updated))
            };
            let priority = Priority::Dense(2 * index.saturating_sub(BUCKETS_AHEAD) as u64);
            let task = Task { phase: Phase::Optimizer, priority, name: "update", index };
            async move {
                let updated = pool.try_map(task, chunks, apply).await.map_err(|error| error.on(rank))?;
                let working = updated.iter().map(|(chunk, owned, _)| (*chunk, owned.working.clone()));
                let _ = copies[index].set(working.collect());
                Ok::<_, TrainError>(updated)
            }
        };
        let buckets = try_join_all(by_bucket.into_iter().enumerate().map(update_bucket));
        let work = async move {
            let mut updated = Vec::from_iter(buckets.await?.into_iter().flatten());
            updated.sort_by_key(|&(chunk, ..)| chunk);
            resident.fill(updated.iter().map(|(chunk, owned, _)| (*chunk, owned.to_bytes(()))).collect());
            let (mut snapshot, mut chunks) = (Snapshot::default(), Vec::new());
            for (chunk, owned, updated) in updated {
                let name = |offset| (chunk, engine.tensor_name(owned.id, offset));
                snapshot.not_finite = snapshot.not_finite.or_else(|| updated.not_finite_at.map(name));
                snapshot.gradients.extend(updated.entry.map(|(bytes, hash)| (chunk, bytes, hash)));
                snapshot.chunks.push((chunk, owned.to_bytes(lease.clone()), updated.hash));
                chunks.push((chunk, owned, updated.hash));
            }
            // The trainer may have ended.
            let _ = give_back.send(chunks);
            Ok(snapshot)
        };
        Ok(work.boxed())
    }

    /// Waits for the update that is under way, if there is one, and takes its chunks back.
    pub async fn settle(&mut self) -> Result<(), TrainError> {
        let Some(Updating { chunks, .. }) = self.updating.take() else { return Ok(()) };
        let unfinished = |_| TrainError::Refused("the last step's update was not finished".to_owned());
        for (chunk, owned, hash) in chunks.await.map_err(unfinished)? {
            self.owned.insert(chunk, owned);
            self.hashes.insert(chunk, hash);
        }
        Ok(())
    }

    /// Those of the bucket's chunks that this host owns.
    pub async fn working_copies(&self, context: &Context, bucket: Bucket) -> Copies {
        if let Some(updating) = &self.updating {
            return updating.copies[bucket.index()].wait().await.clone();
        }
        let of_bucket = self.owned.range(context.chunks.of_bucket(bucket));
        of_bucket.map(|(&chunk, owned)| (chunk, owned.working.clone())).collect()
    }

    /// Whether an update fits beside a forward pass, in the memory that the backward pass will need for its sums.
    pub fn has_room_to_overlap(&self, threads: usize) -> bool {
        let sizes = || self.owned.values().map(|owned| owned.values.len());
        SCRATCH_OVER_SUMS * threads * sizes().max().unwrap_or(0) <= sizes().sum()
    }

    /// The next update waits until this has been dropped, if the state is large.
    pub(super) fn lease(&mut self) -> mpsc::Sender<()> {
        let (lease, released) = mpsc::channel(1);
        self.released.push(released);
        lease
    }

    async fn await_saver(&mut self, context: &Context) {
        let bytes: usize = self.owned.values().map(|owned| size_of_val(&owned.values[..])).sum();
        for mut released in self.released.drain(..).filter(|_| bytes > COPY_ON_WRITE_BYTES_MAX) {
            let (timer, since) = (&context.pool.timer, context.pool.timer.now());
            released.recv().await;
            timer.note_save_wait(timer.now() - since);
        }
    }
}
