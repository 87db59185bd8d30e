//! One chunk's weights and optimizer state, at their owner.
//!
//! Invariant: a bit that flips in this memory at any moment is noticed before the next state is saved. Between updates
//! a checksum guards it. An update is computed twice, on a checked copy and on the state. The new checksum comes from the
//! copy, and the state is compared with it after the hash and the working copy have been taken. The copy's gradient is read
//! back from the log's entry after that has been hashed, so an entry that would replay to other bits is noticed too.
//!
//! A frozen chunk is only its working copy. That is checked at each use, and against the chunk's hash whenever it is saved.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use trimtab_checkpoint::sabotage::{Tamper, TamperSite};
use trimtab_model::{ChunkGradient, ChunkId, Engine, EngineError, RunUpdate, SCALE_BLOCK};
use trimtab_numerics::wire::{LoggedGradient, WorkingCopy};
use trimtab_numerics::{LANES, Path, Precision, power_of_two, tiles};

use super::late::Flaw;
use super::scales::GradientScales;
use crate::error::TaskError;

/// In place of a gradient's factor, also in the log, this leaves the weights and the optimizer's state as they are.
pub(crate) const SKIPPED_UPDATE: f64 = -1.0;
/// The state of so many parameters stays in the cache from one pass over it to the next.
const RUN_PARAMETERS: usize = 128 * SCALE_BLOCK;
const DAMAGED: TaskError = TaskError::Corrupt("the weights or the optimizer's state");

pub(crate) struct OwnedChunk {
    pub id: ChunkId,
    /// The saver shares it until it has been written.
    pub values: Arc<Vec<f32>>,
    checksum: u32,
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
                Precision::Bf16.encode(&values, &mut bytes);
                bytes
            };
            let frozen = Self::frozen(id, WorkingCopy::frozen(&rounded()));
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
            let frozen = Self::frozen(id, WorkingCopy::frozen(saved));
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
        let Update { engine, scales, step, gradient_factor, is_logged, tamper } = update;
        let (exponents, parameters) = (self.working.gradient_exponents().to_vec(), self.working.parameters());
        let ChunkGradient { sums, trained, .. } = gradient;
        let is_skipped = *gradient_factor == SKIPPED_UPDATE;
        let sums = if is_skipped { Vec::new() } else { sums };
        let gradient = LoggedGradient { step: *step, factor: *gradient_factor, exponents, sums };
        self.working.check()?;
        let entry = is_logged.then(|| gradient.encode()).map(|bytes| (bytes.clone(), blake3::hash(&bytes)));
        let read_back = |(bytes, _): &(Bytes, _)| {
            let logged = LoggedGradient::decode(&mut &bytes[..], parameters).filter(|it| it.step == *step);
            logged.ok_or(TaskError::Corrupt("a logged gradient"))
        };
        let logged = entry.as_ref().map(read_back).transpose()?;
        let gradients = [logged.as_ref().unwrap_or(&gradient), &gradient];
        let values = Arc::make_mut(&mut self.values);
        tamper(TamperSite::State, bytemuck::cast_slice_mut(values));
        let by_runs = engine.update_by_runs(self.id, *step).filter(|_| !is_skipped);
        let as_a_whole = |_, mean: &[f32], state: &mut [f32]| match is_skipped {
            true => Ok(()),
            false => engine.update_trained(self.id, *step, mean, &trained, state),
        };
        let ([before, after], outcome) = match by_runs {
            Some(apply) => update_twice(values, gradients, [parameters, RUN_PARAMETERS], &*apply),
            None => update_twice(values, gradients, [parameters; 2], &as_a_whole),
        };
        if before != std::mem::replace(&mut self.checksum, after) {
            return Err(DAMAGED);
        }

        let weights = &values[..parameters];
        let is_finite = weights.iter().fold(true, |all, weight| all & weight.is_finite());
        let not_finite_at =
            (!is_finite).then(|| weights.iter().take_while(|weight| weight.is_finite()).count());
        self.working = working_copy(&**engine, *scales, self.id, *step, values);
        let updated = Updated { hash: checked_hash(values, after)?, not_finite_at, entry };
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

fn checksum_of(values: &[f32]) -> u32 {
    crc32fast::hash(bytemuck::cast_slice(values))
}

/// Applies the first of `gradients` to a copy of `values` and the second to `values`, run after run of parameters.
/// Returns the copy's checksums before and after.
fn update_twice(
    values: &mut [f32],
    gradients: [&LoggedGradient; 2],
    [parameters, run_parameters]: [usize; 2],
    apply: &RunUpdate,
) -> ([u32; 2], Result<(), EngineError>) {
    let apply = |gradient, run: &Range<usize>, state: &mut [f32]| {
        apply(run.start, &mean_gradient(gradient, run.clone()), state)
    };
    if parameters <= run_parameters {
        let (all, mut copy) = (&(0..parameters), values.to_vec());
        let (before, outcome) = (checksum_of(&copy), apply(gradients[0], all, &mut copy));
        return ([before, checksum_of(&copy)], outcome.and(apply(gradients[1], all, values)));
    }
    let planes = vec![crc32fast::Hasher::new(); values.len() / parameters];
    let (mut checksums, mut copy, mut outcome) = ([planes.clone(), planes], Vec::new(), Ok(()));
    for run in tiles(parameters, run_parameters) {
        let gather = |copy: &mut Vec<f32>| {
            copy.clear();
            values.chunks(parameters).for_each(|plane| copy.extend_from_slice(&plane[run.clone()]));
        };
        let add = |planes: &mut [crc32fast::Hasher], copy: &[f32]| {
            let parts = copy.chunks(run.len()).map(bytemuck::cast_slice);
            planes.iter_mut().zip(parts).for_each(|(plane, part)| plane.update(part));
        };
        gather(&mut copy);
        add(&mut checksums[0], &copy);
        outcome = outcome.and(apply(gradients[0], &run, &mut copy));
        add(&mut checksums[1], &copy);
        gather(&mut copy);
        outcome = outcome.and(apply(gradients[1], &run, &mut copy));
        for (plane, part) in values.chunks_mut(parameters).zip(copy.chunks(run.len())) {
            plane[run.clone()].copy_from_slice(part);
        }
    }
    let join = |planes: Vec<crc32fast::Hasher>| {
        let mut whole = crc32fast::Hasher::new();
        planes.iter().for_each(|plane| whole.combine(plane));
        whole.finalize()
    };
    (checksums.map(join), outcome)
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

fn working_copy(
    engine: &dyn Engine,
    scales: GradientScales,
    id: ChunkId,
    step: u64,
    state: &[f32],
) -> Arc<WorkingCopy> {
    let exponents = scales.exponents(engine, id, step, state);
    let weights = &state[..engine.description().size_of(id).parameters];
    Arc::new(WorkingCopy::new(weights, &exponents, scales.has_exact_weights))
}

/// The clipped mean gradient that the integer sums stand for, in a `run` that begins with a block.
pub(super) fn mean_gradient(gradient: &LoggedGradient, run: Range<usize>) -> Vec<f32> {
    let (mut values, exponents) = (vec![0.0; run.len()], &gradient.exponents[run.start / SCALE_BLOCK..]);
    let sums = gradient.sums.get(run).unwrap_or_default();
    for ((values, sums), &exponent) in
        values.chunks_mut(SCALE_BLOCK).zip(sums.chunks(SCALE_BLOCK)).zip(exponents)
    {
        let scale = (f64::from(power_of_two(exponent)) * gradient.factor) as f32;
        values.iter_mut().zip(sums).for_each(|(value, &sum)| *value = sum as f32 * scale);
    }
    values
}

/// The squared norm of the gradient that the first of a chunk's complete sums stand for.
pub(crate) fn squared_norm(sums: &[i32], copy: &WorkingCopy) -> f64 {
    let mut squares = [0.0; LANES];
    Path::chosen().run(
        #[inline(always)]
        || {
            for (sums, &exponent) in sums.chunks(SCALE_BLOCK).zip(copy.gradient_exponents()) {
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
    squares.iter().sum()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn runs_give_the_whole_update_and_an_error_in_any_of_them_is_noticed() {
        let (sums, exponents) = (Vec::from_iter(0..150), vec![0, 1, 2]);
        let gradient = &LoggedGradient { step: 1, factor: 1.0, exponents, sums };
        let old = Vec::from_iter((0..300).map(|it| it as f32));
        let updated = |run_parameters, wrong_call| {
            let (mut values, calls) = (old.clone(), Cell::new(0));
            let apply = |first: usize, mean: &[f32], state: &mut [f32]| {
                for (at, mean) in mean.iter().enumerate() {
                    state[at] += mean * state[state.len() / 2 + at] + (first + at) as f32;
                }
                state[state.len() - 1] += f32::from(calls.replace(calls.get() + 1) == wrong_call);
                Ok(())
            };
            let ([before, after], _) =
                update_twice(&mut values, [gradient; 2], [150, run_parameters], &apply);
            assert_eq!(before, checksum_of(&old));
            checked_hash(&values, after).ok()
        };
        assert!(updated(150, -1).is_some() && updated(SCALE_BLOCK, -1) == updated(150, -1));
        assert!((0..2).all(|call| updated(150, call).is_none()));
        assert!((0..6).all(|call| updated(SCALE_BLOCK, call).is_none()));
    }
}
