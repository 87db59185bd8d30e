//! One chunk's weights and optimizer state, at their owner.
//!
//! Invariant: a bit that flips in this memory at any moment is noticed before the next state is saved. Between updates
//! a checksum guards it. An update is [computed twice](super::two_updates), and the state is compared with its new checksum
//! after the hash and the working copy have been taken. One update's gradient is read back from the log's entry after that has
//! been hashed, so an entry that would replay to other bits is noticed too.
//!
//! A frozen chunk is only its working copy. That is checked at each use, and against the chunk's hash whenever it is saved.

use std::sync::Arc;

use bytes::Bytes;
use trimtab_checkpoint::sabotage::{Tamper, TamperSite};
use trimtab_model::{ChunkGradient, ChunkId, Engine, SCALE_BLOCK};
use trimtab_numerics::wire::{LoggedGradient, WorkingCopy};
use trimtab_numerics::{LANES, Path, power_of_two, twice};

use super::late::Flaw;
use super::scales::GradientScales;
use super::two_updates::{RUN_PARAMETERS, TwoUpdates};
use crate::error::TaskError;

/// In place of a gradient's factor, also in the log, this leaves the weights and the optimizer's state as they are.
pub(crate) const SKIPPED_UPDATE: f64 = -1.0;
pub(super) const DAMAGED: TaskError = TaskError::Corrupt("the weights or the optimizer's state");

pub(crate) struct OwnedChunk {
    pub id: ChunkId,
    /// The saver shares it until it has been written.
    pub values: Arc<Vec<f32>>,
    pub(super) checksum: u32,
    pub working: Arc<WorkingCopy>,
    /// Set exactly if it is frozen.
    pub frozen_hash: Option<blake3::Hash>,
}

/// What one step does to every chunk.
#[derive(Clone)]
pub(crate) struct Update {
    pub engine: Arc<dyn Engine>,
    pub scales: GradientScales,
    pub step: u64,
    /// See [`LoggedGradient::skipped`].
    pub skipped: u64,
    /// From the gradient of the summed loss to the clipped mean.
    pub gradient_factor: f64,
    pub is_logged: bool,
    pub tamper: Tamper,
}

/// What an update found.
pub(crate) struct Updated {
    pub hash: blake3::Hash,
    /// The offset of the first weight that is no longer finite.
    pub not_finite_at: Option<usize>,
    /// For the gradient log, with its hash.
    pub entry: Option<(Bytes, blake3::Hash)>,
}

impl OwnedChunk {
    /// A chunk before the first step, whose weights `fill` writes. Also returns what `fill` does.
    pub fn initial<Extra>(
        engine: &dyn Engine,
        scales: GradientScales,
        id: ChunkId,
        fill: impl Fn(&mut [f32]) -> Result<Extra, TaskError>,
    ) -> Result<(Self, Extra), TaskError> {
        let size = engine.description().size_of(id);
        let filled = || {
            let mut values = vec![0.0; size.state_values.max(size.parameters)];
            fill(&mut values[..size.parameters]).map(|extra| (values, extra))
        };
        // A checksum of the values themselves would vouch for a bit that flipped while they were being written.
        let (checksum, (values, extra)) = (checksum_of(&filled()?.0), filled()?);
        if size.is_frozen() {
            let rounded = || {
                let mut bytes = vec![0; size.bytes() as usize];
                size.precision().encode(&values, &mut bytes);
                bytes
            };
            let frozen = Self::frozen(id, WorkingCopy::frozen(&rounded(), size.precision()));
            let is_intact = frozen.to_bytes(()) == rounded() && checksum_of(&values) == checksum;
            return is_intact.then_some((frozen, extra)).ok_or(DAMAGED);
        }
        let working = working_copy(engine, scales, id, 0, &values);
        Ok((Self { id, working, values: Arc::new(values), checksum, frozen_hash: None }, extra))
    }

    /// A frozen chunk. The caller must compare its hash or its bytes with something that is known to be right.
    pub fn frozen(id: ChunkId, working: WorkingCopy) -> Self {
        let frozen_hash = working.frozen_weights().map(|bytes| blake3::hash(&bytes));
        Self { frozen_hash, ..Self::awaited(id, working) }
    }

    /// A chunk as it was saved after `step`. The `hash` guards the bytes until the chunk has its checksum.
    pub(super) fn restore(
        engine: &dyn Engine,
        scales: GradientScales,
        id: ChunkId,
        step: u64,
        saved: &[u8],
        hash: blake3::Hash,
    ) -> Result<Self, Flaw> {
        let size = engine.description().size_of(id);
        if saved.len() as u64 != size.bytes() {
            return Err(Flaw::Size);
        }
        if size.is_frozen() {
            let frozen = Self::frozen(id, WorkingCopy::frozen(saved, size.precision()));
            return (frozen.frozen_hash == Some(hash)).then_some(frozen).ok_or(Flaw::Hash);
        }
        let (checksum, values) = (crc32fast::hash(saved), bytemuck::pod_collect_to_vec(saved));
        let working = working_copy(engine, scales, id, step, &values);
        (blake3::hash(saved) == hash)
            .then(|| Self { id, working, values: Arc::new(values), checksum, frozen_hash: None })
            .ok_or(Flaw::Hash)
    }

    /// A chunk that has only its working copy so far.
    pub fn awaited(id: ChunkId, working: WorkingCopy) -> Self {
        Self { id, working: Arc::new(working), values: Arc::default(), checksum: 0, frozen_hash: None }
    }

    /// Gives such a chunk the rest. It keeps its working copy, whose scales the step may have changed.
    pub fn complete(&mut self, restored: Self) {
        (self.values, self.checksum) = (restored.values, restored.checksum);
    }

    pub fn update(&mut self, update: &Update, gradient: ChunkGradient) -> Result<Updated, TaskError> {
        if let Some(hash) = self.frozen_hash {
            return Ok(Updated { hash, not_finite_at: None, entry: None });
        }
        let Update { engine, scales, step, skipped, gradient_factor, is_logged, tamper } = update;
        let (exponents, parameters) = (self.working.gradient_exponents().to_vec(), self.working.parameters());
        let ChunkGradient { sums, checksum, trained, .. } = gradient;
        let is_skipped = *gradient_factor == SKIPPED_UPDATE;
        let (sums, checksum) = if is_skipped { (Vec::new(), 0) } else { (sums, checksum) };
        let gradient =
            LoggedGradient { step: *step, skipped: *skipped, factor: *gradient_factor, exponents, sums };
        self.working.check()?;
        let entry = is_logged.then(|| gradient.encode()).map(|bytes| (bytes.clone(), blake3::hash(&bytes)));
        let read_back = |(bytes, _): &(Bytes, _)| {
            let logged = LoggedGradient::decode(&mut &bytes[..], parameters)
                .filter(|it| (it.step, it.skipped) == (*step, *skipped));
            logged.ok_or(TaskError::Corrupt("a logged gradient"))
        };
        let logged = entry.as_ref().map(read_back).transpose()?;
        let twice = TwoUpdates { gradient, logged, checksum, parameters };
        let values = Arc::make_mut(&mut self.values);
        tamper(TamperSite::State, bytemuck::cast_slice_mut(values));
        let outcome = match engine.update_by_runs(self.id, *step, *skipped).filter(|_| !is_skipped) {
            Some(apply) => twice.by_runs(values, &mut self.checksum, RUN_PARAMETERS, &*apply)?,
            None => twice.at_once(values, &mut self.checksum, &|_, mean, state| match is_skipped {
                true => Ok(()),
                false => engine.update_trained(self.id, *step, *skipped, mean, &trained, state),
            })?,
        };

        self.working = working_copy(&**engine, *scales, self.id, *step, values);
        let weights = &values[..parameters];
        let is_finite = weights.iter().fold(true, |all, weight| all & weight.is_finite());
        let not_finite_at =
            (!is_finite).then(|| weights.iter().take_while(|weight| weight.is_finite()).count());
        let updated = Updated { hash: checked_hash(values, self.checksum)?, not_finite_at, entry };
        tamper(TamperSite::Snapshot, bytemuck::cast_slice_mut(values));
        Ok(if is_finite { outcome.map(|()| updated)? } else { updated })
    }

    /// The bytes to save. They share this chunk's memory, and keep `lease` until they are dropped, unless it is frozen.
    pub fn to_bytes(&self, lease: impl Send + 'static) -> Bytes {
        self.working.frozen_weights().unwrap_or_else(|| share(self.values.clone(), lease))
    }
}

pub(super) fn share(values: Arc<Vec<f32>>, lease: impl Send + 'static) -> Bytes {
    struct Shared<Lease>(Arc<Vec<f32>>, Lease);
    impl<Lease> AsRef<[u8]> for Shared<Lease> {
        fn as_ref(&self) -> &[u8] {
            bytemuck::cast_slice(&self.0)
        }
    }
    Bytes::from_owner(Shared(values, lease))
}

pub(super) fn checksum_of(values: &[f32]) -> u32 {
    crc32fast::hash(bytemuck::cast_slice(values))
}

/// Fails unless `values` still have their `checksum` after they have been hashed.
fn checked_hash(values: &[f32], checksum: u32) -> Result<blake3::Hash, TaskError> {
    let (mut hash, mut found) = (blake3::Hasher::new(), crc32fast::Hasher::new());
    for bytes in values.chunks(4 * RUN_PARAMETERS).map(bytemuck::cast_slice) {
        hash.update(bytes);
        found.update(bytes);
    }
    (found.finalize() == checksum).then(|| hash.finalize()).ok_or(DAMAGED)
}

pub(super) fn working_copy(
    engine: &dyn Engine,
    scales: GradientScales,
    id: ChunkId,
    step: u64,
    state: &[f32],
) -> Arc<WorkingCopy> {
    let exponents = twice(|| scales.exponents(engine, id, step, state));
    let weights = &state[..engine.description().size_of(id).parameters];
    Arc::new(match engine.rounds_without_bias() && !scales.has_exact_weights {
        true => WorkingCopy::unbiased(weights, &exponents),
        false => WorkingCopy::new(weights, &exponents, scales.has_exact_weights),
    })
}

/// The squared norm of the gradient that the first of a chunk's complete sums stand for.
pub(crate) fn squared_norm(sums: &[i32], exponents: &[i16], tamper: Tamper) -> f64 {
    let mut squares = [0.0; LANES];
    Path::chosen().run(
        #[inline(always)]
        || {
            for (sums, &exponent) in sums.chunks(SCALE_BLOCK).zip(exponents) {
                let scale = f64::from(power_of_two(exponent));
                let mut add = |sums: &[i32]| {
                    for (square, &sum) in squares.iter_mut().zip(sums) {
                        *square += (f64::from(sum) * scale) * (f64::from(sum) * scale);
                    }
                };
                let (whole, rest) = sums.as_chunks::<LANES>();
                // `for_each` may stay a function of its own, which lacks the path's instructions.
                for sums in whole {
                    add(sums);
                }
                add(rest);
            }
        },
    );
    tamper(TamperSite::Calculation("the gradient's norm"), bytemuck::cast_slice_mut(&mut squares));
    squares.iter().sum()
}
