//! Finding a host that computes wrongly, by computing a sample of its units again on other hosts.
//!
//! A unit gives the same bits on every host, so any difference is an error. Samples travel round the ring of ranks:
//! the next rank computes each again beside its own work, and passes those that differ on to a third.
//!
//! Invariants:
//! - No host joins the step's all-reduce before it has settled every sample that was sent to it.
//! - A host verifies the weights that it used before its result counts against it, so a flipped bit in them is
//!   reported as damaged memory and not as wrong arithmetic.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join4;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;
use trimtab_wire::{CopyShape, WorkingCopy};

use crate::TrainError;
use crate::batch::Batch;
use crate::error::{TaskError, garbled};
use crate::exec::{Kind, Phase, Task, URGENT, decode, encode};
use crate::replicas::LoadedExpert;
use crate::sampling::{Results, Sample, Sampler, TakenSamples, Unit, expert_chunk, token_chunk};

/// One thread can keep up with the samples of this many.
const THREADS_PER_REVIEW: usize = 32;
/// The first index of a message says which host it is for: the one that checks, or the one that decides.
const TO_SECOND: usize = 0;
const TO_THIRD: usize = 1;

/// The ranks before and after `rank` in the ring.
pub(crate) fn neighbours(rank: usize, hosts: usize) -> [usize; 2] {
    [(rank + hosts - 1) % hosts, (rank + 1) % hosts]
}

/// This host's part in the checks of a pass. It runs beside the microbatches.
pub(crate) async fn run(batch: &Batch<'_>, TakenSamples(mut taken): TakenSamples) -> Result<(), TrainError> {
    if batch.sampling.sampler.is_none() {
        return Ok(());
    }
    let [previous, next] = neighbours(batch.context.rank, batch.context.placement.hosts.len());
    let (ring, peers) = (Ring { batch, previous, next, sent: Default::default() }, &batch.peers);
    let (sizes, mut unsettled) = mpsc::unbounded_channel();
    let send_own = async {
        let sizes = sizes;
        while let Some(sample) = taken.recv().await.flatten() {
            let _ = sizes.send(sample.bytes());
            ring.send(TO_SECOND, sample).await?;
        }
        ring.end(TO_SECOND)
    };
    let note_one_settled = move |(number, size)| async move {
        peers.receive(next, Kind::SampleSettled, [TO_SECOND, number, 0]).await?;
        batch.sampling.unsettled_bytes.send_modify(|bytes| *bytes -= size);
        Ok::<_, TrainError>(())
    };
    let note_settled = stream::poll_fn(move |context| unsettled.poll_recv(context))
        .enumerate()
        .map(Ok)
        .try_for_each_concurrent(None, note_one_settled)
        .boxed();
    let check = async {
        ring.review_all(TO_SECOND).await?;
        ring.end(TO_THIRD)
    };
    try_join4(send_own, note_settled, check, ring.review_all(TO_THIRD)).await.map(drop)
}

/// A message is a sample's unit and results, its input, and its expert unless the receiver holds that. An empty
/// message is the last.
struct Ring<'a> {
    batch: &'a Batch<'a>,
    previous: usize,
    next: usize,
    /// Messages so far, for the second host and for the third.
    sent: [AtomicUsize; 2],
}

impl Ring<'_> {
    async fn send(
        &self,
        hop: usize,
        Sample { unit, input, expert, results }: Sample,
    ) -> Result<(), TrainError> {
        let context = self.batch.context;
        self.verify_weights(expert.clone()).await?;
        let mut parts = vec![encode(&(unit, results)), input];
        if let Some(expert) = expert.filter(|_| !self.holds_weights(self.next, unit)) {
            let pack = move || expert.copy.difference_from(None).map_err(TaskError::from);
            parts.push(context.pool.run(task(URGENT), pack).await.map_err(|error| error.on(context.rank))?);
        }
        self.post(hop, parts)
    }

    fn end(&self, hop: usize) -> Result<(), TrainError> {
        self.post(hop, Vec::new())
    }

    fn post(&self, hop: usize, parts: Vec<Bytes>) -> Result<(), TrainError> {
        self.batch.peers.send(self.next, Kind::Sample, [hop, self.sent[hop].fetch_add(1, Relaxed), 0], parts)
    }

    fn holds_weights(&self, rank: usize, unit: Unit) -> bool {
        let (context, Unit::ExpertChunk { layer, expert }) = (self.batch.context, unit) else { return true };
        context.holder(context.holders.coordinates[rank].group, layer, expert as usize) == rank
    }

    async fn verify_weights(&self, expert: Option<Arc<LoadedExpert>>) -> Result<(), TrainError> {
        let (context, stages) = (self.batch.context, self.batch.model.guarded_stages().await);
        let verify = move || match expert {
            Some(expert) => expert.weights.check(),
            None => stages.iter().try_for_each(|stage| stage.check()),
        };
        context.pool.run(task(URGENT), verify).await.map_err(|error| error.on(context.rank))
    }

    async fn review_all(&self, hop: usize) -> Result<(), TrainError> {
        let Batch { context, peers, sampling, .. } = self.batch;
        let receive = move |number| async move {
            let parts = peers.receive(self.previous, Kind::Sample, [hop, number, 0]).await?;
            Ok((!parts.is_empty()).then_some(((number, parts), number + 1)))
        };
        let settle = move |(number, parts)| async move {
            if let Some(disputed) = self.review(parts).await? {
                self.send(TO_THIRD, disputed).await?;
            }
            if hop == TO_SECOND {
                peers.send(self.previous, Kind::SampleSettled, [hop, number, 0], Vec::new())?;
            }
            Ok(())
        };
        let threads = context.pool.threads();
        let at_once = if sampling.sampler.as_ref().is_some_and(Sampler::picks_all) {
            threads
        } else {
            // The expert chunks' samples must get past a token chunk's, which takes far longer.
            threads.div_ceil(THREADS_PER_REVIEW) + usize::from(threads > 1)
        };
        stream::try_unfold(0, receive).try_for_each_concurrent(at_once, settle).await
    }

    /// Computes a sample again. Returns it if the next rank must decide.
    async fn review(&self, parts: Vec<Bytes>) -> Result<Option<Sample>, TrainError> {
        let (Batch { context, step, .. }, [header, input, weights @ ..]) = (self.batch, &parts[..]) else {
            return Err(garbled(self.previous));
        };
        let (unit, mut results): (Unit, Results) = decode(self.previous, header)?;
        let expert = self.expert_of(unit, weights.first().cloned()).await?;
        let result = self.compute(input.clone(), expert.clone()).await?;
        if results.all_equal(result) {
            return Ok(None);
        }
        // With only two hosts there is no third, but one that errs now and then contradicts itself.
        results.add(context.rank, [result, self.compute(input.clone(), expert.clone()).await?]);
        self.verify_weights(expert.clone()).await?;
        results.judge(input, *step, unit.describe(*step))?;
        Ok(Some(Sample { unit, input: input.clone(), expert, results }))
    }

    async fn expert_of(
        &self,
        unit: Unit,
        sent: Option<Bytes>,
    ) -> Result<Option<Arc<LoadedExpert>>, TrainError> {
        let (context, Unit::ExpertChunk { layer, expert }) = (self.batch.context, unit) else {
            return Ok(None);
        };
        let Some(sent) = sent else {
            let held = self.batch.model.experts(layer).await.get(&expert);
            return held.cloned().map(Some).ok_or_else(|| garbled(self.previous));
        };
        let shape = CopyShape {
            parameters: context.model().expert.parameters,
            is_exact: context.job.spec.rounds_nothing(),
        };
        let (engine, from) = (context.engine.clone(), self.previous);
        let load = move || {
            let copy = WorkingCopy::after(None, shape, &sent).ok_or(TaskError::Garbled { from })?;
            LoadedExpert::new(engine, (layer, expert), Arc::new(copy), false).map(Arc::new)
        };
        context.pool.run(task(WHEN_IDLE), load).await.map(Some).map_err(|error| error.on(context.rank))
    }

    /// The checksum of the unit's result on this host.
    async fn compute(&self, input: Bytes, expert: Option<Arc<LoadedExpert>>) -> Result<u32, TrainError> {
        let Batch { context, model, sampling, .. } = self.batch;
        let (engine, format, tamper) = (context.engine.clone(), context.format, sampling.tamper);
        let stages = model.stages_to(context.model().moe_layers()).await.weights;
        // Left for last, a token chunk would keep one thread busy and all others waiting.
        let priority = if expert.is_none() && context.pool.threads() > 1 { URGENT } else { WHEN_IDLE };
        let compute = move || match expert {
            Some(expert) => expert
                .weights
                .with_weights(|weights| Ok(expert_chunk::replay(&*engine, weights, format, tamper, &input)?)),
            None => Ok(token_chunk::replay(&*engine, &stages, tamper, &input)?),
        };
        let result =
            context.pool.run(task(priority), compute).await.map_err(|error| error.on(context.rank))?;
        // The first host did compute it, so a recording that cannot be played is a result that differs.
        Ok(result.unwrap_or_default())
    }
}

const WHEN_IDLE: u64 = u64::MAX;

fn task(priority: u64) -> Task {
    Task { phase: Phase::Checking, priority, name: "cross-check", index: 0 }
}
