//! Finding a host whose updates are wrong in the same way each time, by having other hosts compute them too.
//!
//! A chunk's whole state travels for it. So it is done only for a host of which many units are checked as well. The next rank
//! repeats an update, and the one after that decides if the two differ.
//!
//! Invariants:
//! - It ends before the update begins, and changes no state.
//! - A host is sent one chunk at a time, and none while it computes its own. So it needs about the memory of an update.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join3;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::Tamper;
use trimtab_job::placement::{Content, PLANNED_ONE_IN_MIN};
use trimtab_model::{ChunkId, Engine};
use trimtab_numerics::wire::LoggedGradient;
use trimtab_numerics::{Random, expect_intact};

use super::owned::{DAMAGED, checksum_of, squared_norm, working_copy};
use super::two_updates::mean_gradient;
use super::{GradientScales, Gradients, SKIPPED_UPDATE, State};
use crate::TrainError;
use crate::context::Context;
use crate::error::{TaskError, garbled};
use crate::exec::{Address, Peers, Phase, Task, URGENT, decode, encode};
use crate::outliers::skipped_updates;
use crate::sampling::{ResultChecksum, Results};

const TASK: Task = Task { phase: Phase::Checking, priority: URGENT, name: "repeated update", index: 0 };
/// How many ranks after a chunk's owner come the host that checks, and the one that decides.
const HOPS: [usize; 2] = [1, 2];

/// A message has this, the chunk's state and its [`LoggedGradient`]. An empty message is the last.
#[derive(Serialize, Deserialize)]
struct Header {
    chunk: u32,
    trained: BTreeSet<u16>,
    /// Of the state and of the gradient.
    checksums: [u32; 2],
}

struct Repetition<'a> {
    state: &'a State,
    context: &'a Context,
    peers: &'a Peers,
    step: u64,
    gradient_factor: f64,
}

impl State {
    /// This host's part in checking the update that comes next. All hosts call it together.
    pub async fn check_update(
        &mut self,
        context: &Context,
        peers: &Peers,
        gradients: &mut Gradients,
        gradient_factor: f64,
    ) -> Result<(), TrainError> {
        self.await_late_chunks(context).await?;
        let it = Repetition { state: self, context, peers, step: self.step + 1, gradient_factor };
        let mut own_results = Vec::new();
        for chunk in it.picked_chunks() {
            let message = it.message(chunk, gradients).await;
            own_results.push((chunk, it.compute(context.rank, message).await?));
        }
        try_join3(it.have_checked(own_results, gradients), it.serve(HOPS[0]), it.serve(HOPS[1]))
            .await
            .map(drop)
    }
}

impl Repetition<'_> {
    fn hosts(&self) -> usize {
        self.context.placement.hosts.len()
    }

    /// One in so many of the updates of `rank` is repeated.
    fn one_in(&self, rank: usize) -> Option<u64> {
        let one_in = self.context.checks_one_in(rank, self.step);
        (one_in < PLANNED_ONE_IN_MIN && self.hosts() > 1 && self.gradient_factor != SKIPPED_UPDATE)
            .then_some(one_in)
    }

    fn picked_chunks(&self) -> Vec<u32> {
        let Some(one_in) = self.one_in(self.context.rank) else { return Vec::new() };
        let first = Random::new(self.context.checks.seed as u64, "updates").bits(self.step) % one_in;
        let trained = self.state.owned.iter().filter(|(_, owned)| owned.frozen_hash.is_none());
        trained.map(|(&chunk, _)| chunk).skip(first as usize).step_by(one_in as usize).collect()
    }

    async fn have_checked(
        &self,
        own_results: Vec<(u32, u32)>,
        gradients: &mut Gradients,
    ) -> Result<(), TrainError> {
        let Self { context: &Context { rank, .. }, peers, step, .. } = *self;
        if self.one_in(rank).is_none() {
            return Ok(());
        }
        let (other, mut sent) = (|hop: usize| (rank + hop) % self.hosts(), [0; 2]);
        for hop in HOPS {
            peers.receive(other(hop), Address::UpdateResult { hop, number: 0 }).await?;
        }
        for (chunk, own) in own_results {
            // Each host has verified the input itself, so the verdict is given none.
            let mut results = Results::new(crc32fast::hash(&[]), rank, own);
            'hops: for (hop, sent) in HOPS.into_iter().zip(&mut sent) {
                let mut found = [0; 2];
                for (run, result) in found.iter_mut().enumerate() {
                    *sent += 1;
                    let (number, message) = (*sent, self.message(chunk, gradients).await);
                    peers.send(other(hop), Address::Update { hop, number }, message)?;
                    *result = peers.receive_value(other(hop), Address::UpdateResult { hop, number }).await?;
                    if run == 0 && results.all_equal(*result) {
                        break 'hops;
                    }
                }
                results.add(other(hop), found);
                let what = format!("the update of {} in step {step}", self.context.chunks.describe(chunk));
                results.judge(&[], step, what)?;
            }
        }
        for (hop, sent) in HOPS.into_iter().zip(sent) {
            peers.send(other(hop), Address::Update { hop, number: sent + 1 }, Vec::new())?;
        }
        Ok(())
    }

    /// Computes the updates of the host that is `hop` ranks before this one. A first, empty result says that it is ready.
    async fn serve(&self, hop: usize) -> Result<(), TrainError> {
        let (owner, mut answer) = ((self.context.rank + hop * (self.hosts() - 1)) % self.hosts(), Vec::new());
        if self.one_in(owner).is_none() {
            return Ok(());
        }
        for number in 0.. {
            self.peers.send(owner, Address::UpdateResult { hop, number }, answer)?;
            let message = self.peers.receive(owner, Address::Update { hop, number: number + 1 }).await?;
            if message.is_empty() {
                break;
            }
            answer = vec![encode(&self.compute(owner, message).await?)];
        }
        Ok(())
    }

    async fn message(&self, chunk: u32, gradients: &mut Gradients) -> Vec<Bytes> {
        let (owned, mut gradient) =
            (&self.state.owned[&chunk], gradients.remove(&chunk).expect("every chunk has a gradient"));
        let logged = LoggedGradient {
            step: self.step,
            skipped: skipped_updates(&self.state.controllers[0].annex),
            factor: self.gradient_factor,
            exponents: owned.working.gradient_exponents().to_vec(),
            sums: std::mem::take(&mut gradient.sums),
        };
        let pack = move || {
            let packed = logged.encode();
            gradient.sums = logged.sums;
            expect_intact(gradient.is_intact());
            (crc32fast::hash(&packed), packed, gradient)
        };
        let (checksum, packed, gradient) = self.context.pool.run(TASK, pack).await;
        let header =
            Header { chunk, trained: gradient.trained.clone(), checksums: [owned.checksum, checksum] };
        gradients.insert(chunk, gradient);
        vec![encode(&header), owned.to_bytes(()), packed]
    }

    async fn compute(&self, owner: usize, message: Vec<Bytes>) -> Result<u32, TrainError> {
        let Self { context, step, .. } = *self;
        let [header, state, gradient]: [Bytes; 3] = message.try_into().map_err(|_| garbled(owner))?;
        let header: Header = decode(owner, &{ header })?;
        let Some(Content::Model(id)) = context.chunks.get(header.chunk) else { return Err(garbled(owner)) };
        let (engine, scales) = (context.engine.clone(), GradientScales::after(&context.job, step));
        let tamper = context.checks.tamper;
        let result = context
            .pool
            .run(TASK, move || result_of(engine, scales, id, header, [state, gradient], tamper))
            .await;
        let damaged = if owner == context.rank { DAMAGED } else { TaskError::Garbled { from: owner } };
        result.unwrap_or(Err(damaged)).map_err(|error| error.on(context.rank))
    }
}

/// A checksum of the gradient's norm, and of the state and the working copy after an update. `None` if its input is damaged.
fn result_of(
    engine: Arc<dyn Engine>,
    scales: GradientScales,
    id: ChunkId,
    Header { trained, checksums, .. }: Header,
    [state, packed]: [Bytes; 2],
    tamper: Tamper,
) -> Option<Result<u32, TaskError>> {
    let (size, mut values) = (engine.description().size_of(id), bytemuck::pod_collect_to_vec(&state));
    if values.len() != size.state_values || [checksum_of(&values), crc32fast::hash(&packed)] != checksums {
        return None;
    }
    drop(state);
    let gradient = LoggedGradient::decode(&mut &packed[..], size.parameters)?;
    let (step, skipped, mean) =
        (gradient.step, gradient.skipped, mean_gradient(&gradient, 0..size.parameters));
    let norm = squared_norm(&gradient.sums, &gradient.exponents, tamper);
    drop((packed, gradient));
    let outcome = engine.update_trained(id, step, skipped, &{ mean }, &trained, &mut values);
    let mut checksum = ResultChecksum::default();
    checksum.add_word(norm.to_bits());
    checksum.add_values(&values);
    // Weights that are no longer finite are for the update itself to report.
    if values[..size.parameters].iter().any(|weight| !weight.is_finite()) {
        return Some(Ok(checksum.finish()));
    }
    Some(outcome.map_err(TaskError::from).and_then(|()| {
        let packed = working_copy(&*engine, scales, id, step, &values).difference_from(None)?;
        checksum.add_word(crc32fast::hash(&packed).into());
        Ok(checksum.finish())
    }))
}
