//! A chunk's update, computed twice.
//!
//! Invariant: the two results are compared bit by bit. The state's new checksum comes from a copy before that, so it vouches
//! for no error in the state itself.

use std::ops::Range;

use trimtab_model::{EngineError, RunUpdate, SCALE_BLOCK};
use trimtab_numerics::wire::LoggedGradient;
use trimtab_numerics::{Path, checksum_of_sums, power_of_two, tiles};

use super::owned::{DAMAGED, checksum_of};
use crate::error::TaskError;

/// The state of so many parameters stays in the cache from one pass over it to the next.
pub(super) const RUN_PARAMETERS: usize = 128 * SCALE_BLOCK;
const DAMAGED_GRADIENT: TaskError = TaskError::Corrupt("a gradient");

/// Unless a check has failed, what the engine returned.
type Outcome = Result<Result<(), EngineError>, TaskError>;

pub(super) struct TwoUpdates {
    pub gradient: LoggedGradient,
    /// The same, read back from the log's entry. The first update takes it if there is one.
    pub logged: Option<LoggedGradient>,
    /// Of the gradient's sums.
    pub checksum: u32,
    pub parameters: usize,
}

impl TwoUpdates {
    /// Updates `values`, which must have their `checksum`, and replaces that.
    pub fn at_once(self, values: &mut [f32], checksum: &mut u32, apply: &RunUpdate) -> Outcome {
        let mean_of = |gradient: &LoggedGradient| mean_gradient(gradient, 0..self.parameters);
        let (logged_mean, mean) = (self.logged.map(|it| mean_of(&it)), mean_of(&self.gradient));
        // A second mean would take memory that only a job with a log has been given.
        let unlogged_mean = logged_mean.is_none().then(|| checksum_of(&mean_of(&self.gradient)));
        expect(checksum_of_sums(&self.gradient.sums) == self.checksum, DAMAGED_GRADIENT)?;
        drop(self.gradient);
        let mut twin = values.to_vec();
        expect(checksum_of(&twin) == *checksum, DAMAGED)?;
        let outcome = apply(0, logged_mean.as_ref().unwrap_or(&mean), &mut twin).and(apply(0, &mean, values));
        expect(unlogged_mean.is_none_or(|it| it == checksum_of(&mean)), DAMAGED_GRADIENT)?;
        *checksum = checksum_of(&twin);
        expect(have_same_bits(&twin, values), DAMAGED).map(|()| outcome)
    }

    /// The same, for so many parameters at a time.
    pub fn by_runs(self, values: &mut [f32], checksum: &mut u32, run: usize, apply: &RunUpdate) -> Outcome {
        let planes = vec![crc32fast::Hasher::new(); values.len() / self.parameters.max(1)];
        let ([mut before, mut after], mut outcome) = ([planes.clone(), planes], Ok(()));
        let (mut twin, mut state, mut agree) = (Vec::new(), Vec::new(), true);
        for run in tiles(self.parameters, run) {
            for copy in [&mut twin, &mut state] {
                copy.clear();
                values.chunks(self.parameters).for_each(|plane| copy.extend_from_slice(&plane[run.clone()]));
            }
            let add = |planes: &mut [crc32fast::Hasher], copy: &[f32]| {
                let parts = copy.chunks(run.len()).map(bytemuck::cast_slice);
                planes.iter_mut().zip(parts).for_each(|(plane, part)| plane.update(part));
            };
            let update =
                |gradient, copy: &mut [f32]| apply(run.start, &mean_gradient(gradient, run.clone()), copy);
            add(&mut before, &twin);
            outcome = outcome.and(update(self.logged.as_ref().unwrap_or(&self.gradient), &mut twin));
            outcome = outcome.and(update(&self.gradient, &mut state));
            add(&mut after, &twin);
            agree &= have_same_bits(&twin, &state);
            for (plane, part) in values.chunks_mut(self.parameters).zip(state.chunks(run.len())) {
                plane[run.clone()].copy_from_slice(part);
            }
        }
        let join = |planes: Vec<crc32fast::Hasher>| {
            let mut whole = crc32fast::Hasher::new();
            planes.iter().for_each(|plane| whole.combine(plane));
            whole.finalize()
        };
        expect(checksum_of_sums(&self.gradient.sums) == self.checksum, DAMAGED_GRADIENT)?;
        expect(agree && join(before) == *checksum, DAMAGED)?;
        *checksum = join(after);
        Ok(outcome)
    }
}

fn expect(is_intact: bool, damage: TaskError) -> Result<(), TaskError> {
    if is_intact { Ok(()) } else { Err(damage) }
}

fn have_same_bits(a: &[f32], b: &[f32]) -> bool {
    bytemuck::cast_slice::<_, u8>(a) == bytemuck::cast_slice::<_, u8>(b)
}

/// The clipped mean gradient that the integer sums stand for, in a `run` that begins with a block.
pub(super) fn mean_gradient(gradient: &LoggedGradient, run: Range<usize>) -> Vec<f32> {
    let (mut values, exponents) = (vec![0.0; run.len()], &gradient.exponents[run.start / SCALE_BLOCK..]);
    let sums = gradient.sums.get(run).unwrap_or_default();
    Path::chosen().run(
        #[inline(always)]
        || {
            for ((values, sums), &exponent) in
                values.chunks_mut(SCALE_BLOCK).zip(sums.chunks(SCALE_BLOCK)).zip(exponents)
            {
                let scale = (f64::from(power_of_two(exponent)) * gradient.factor) as f32;
                for (value, &sum) in values.iter_mut().zip(sums) {
                    *value = sum as f32 * scale;
                }
            }
        },
    );
    values
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn runs_give_the_whole_update_and_each_kind_of_damage_is_noticed() {
        let (sums, old) = (Vec::from_iter(0..150), Vec::from_iter((0..300).map(|it| it as f32)));
        let updated = |by_runs, wrong_call, [wrong_state, wrong_sums]: [u32; 2]| {
            let (mut values, mut checksum, calls) =
                (old.clone(), checksum_of(&old) ^ wrong_state, Cell::new(0));
            let apply = |first: usize, mean: &[f32], state: &mut [f32]| {
                for (at, mean) in mean.iter().enumerate() {
                    state[at] += mean * state[state.len() / 2 + at] + (first + at) as f32;
                }
                state[state.len() - 1] += f32::from(calls.replace(calls.get() + 1) == wrong_call);
                Ok(())
            };
            let gradient = LoggedGradient {
                step: 1,
                skipped: 0,
                factor: 1.0,
                exponents: vec![0, 1, 2],
                sums: sums.clone(),
            };
            let twice = TwoUpdates {
                gradient,
                logged: None,
                checksum: checksum_of_sums(&sums) ^ wrong_sums,
                parameters: 150,
            };
            let outcome = match by_runs {
                true => twice.by_runs(&mut values, &mut checksum, SCALE_BLOCK, &apply),
                false => twice.at_once(&mut values, &mut checksum, &apply),
            };
            outcome.is_ok().then(|| (checksum == checksum_of(&values), values))
        };
        assert!(updated(false, -1, [0; 2]).is_some_and(|(has_checksum, _)| has_checksum));
        assert_eq!(updated(true, -1, [0; 2]), updated(false, -1, [0; 2]));
        for (by_runs, calls) in [(false, 2), (true, 6)] {
            assert!((0..calls).all(|call| updated(by_runs, call, [0; 2]).is_none()));
            assert!(updated(by_runs, -1, [1, 0]).is_none() && updated(by_runs, -1, [0, 1]).is_none());
        }
    }
}
