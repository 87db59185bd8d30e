//! Finding a host that computes wrongly, by computing a sample of its units again on other hosts.
//!
//! A unit gives the same bits on every host, so any difference is an error. Samples travel round the ring of ranks:
//! the next rank computes each again, and passes those that differ on to a third, which decides.
//!
//! Invariants:
//! - A host is named only if it contradicts itself, or if two other hosts agree against it.
//! - Every sample of a step is settled before that step can be saved.
//! - Which units are sampled never changes a step's result.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use blake3::Hash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::{NO_TAMPERING, Tamper};

use crate::TrainError;

/// One unit in this many is computed again, on average. `journal/silent-data-corruption.md` has the trade-off.
const SAMPLE_ONE_IN: u64 = 64;

/// How a trainer checks its hosts.
#[derive(Clone, Copy, Debug)]
pub struct Checks {
    /// Chooses the sampled units. It should differ between attempts at a step.
    pub seed: u128,
    /// A step in which every unit is computed again on another host, because an earlier attempt at it
    /// diverged or was disputed.
    pub confirm_step: Option<u64>,
    /// See [`Tamper`].
    pub tamper: Tamper,
}

impl Default for Checks {
    fn default() -> Self {
        Self { seed: 0, confirm_step: None, tamper: NO_TAMPERING }
    }
}

/// Picks the units of one host that are computed again.
///
/// It picks one at a random place in each run of [`SAMPLE_ONE_IN`], so the cost is even from step to step and no
/// periodic fault can hide. The very first unit is always picked, so a host that is always wrong saves nothing.
pub(crate) struct Sampler {
    checks: Checks,
    rank: usize,
    units: AtomicU64,
}

impl Sampler {
    pub fn new(checks: Checks, rank: usize) -> Self {
        Self { checks, rank, units: AtomicU64::new(0) }
    }

    /// Whether the unit that is about to be computed for `step` is a sample.
    pub fn picks_next(&self, step: u64) -> bool {
        let unit = self.units.fetch_add(1, Relaxed);
        let (run, place) = (unit / SAMPLE_ONE_IN, unit % SAMPLE_ONE_IN);
        let key = [self.checks.seed, self.rank as u128, u128::from(run)];
        let picked_place = u64::from(blake3::hash(bytemuck::cast_slice(&key)).as_bytes()[0]) % SAMPLE_ONE_IN;
        self.checks.confirm_step == Some(step) || place == if run == 0 { 0 } else { picked_place }
    }
}

/// All that is needed to compute one unit again, and what each host has made of it so far.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sample {
    step: u64,
    /// Names the unit in messages.
    what: String,
    input: Bytes,
    /// Damage to the input on its way must not be taken for an error of the first host.
    input_hash: Hash,
    /// Each rank with the hash of its result, in the order in which they computed it.
    results: Vec<(usize, Hash)>,
}

impl Sample {
    /// `result` is the hash of what `rank` computed from `input`, and used in the step.
    pub fn new(step: u64, what: String, input: Bytes, rank: usize, result: Hash) -> Self {
        Self { step, what, input_hash: blake3::hash(&input), input, results: vec![(rank, result)] }
    }

    /// Computes the unit again on `rank`. Returns the sample if the next rank must decide.
    pub fn review(
        mut self,
        rank: usize,
        mut compute: impl FnMut(&[u8]) -> Hash,
    ) -> Result<Option<Self>, TrainError> {
        let result = compute(&self.input);
        if self.results.iter().all(|(_, earlier)| *earlier == result) {
            return Ok(None);
        }
        // With only two hosts there is no third, but one that errs now and then contradicts itself.
        self.results.extend([(rank, result), (rank, compute(&self.input))]);
        if blake3::hash(&self.input) != self.input_hash {
            return Err(TrainError::Corrupt { rank, what: format!("its copy of {}", self.what) });
        }
        match decide(&self.results) {
            Decision::AskAnother => Ok(Some(self)),
            Decision::Culprit(culprit) => Err(TrainError::WrongResult { culprit, what: self.what }),
            Decision::NoMajority(ranks) => {
                Err(TrainError::Disputed { step: self.step, ranks, what: self.what })
            }
        }
    }
}

#[derive(Debug, PartialEq)]
enum Decision {
    AskAnother,
    Culprit(usize),
    /// The first two ranks differ, and nothing shows which is right.
    NoMajority([usize; 2]),
}

/// `results` are not all equal. Every rank after the first has given two.
fn decide<T: Copy + PartialEq>(results: &[(usize, T)]) -> Decision {
    let contradicts_itself = |&&(rank, result): &&(usize, T)| {
        results.iter().any(|&(other_rank, other_result)| other_rank == rank && other_result != result)
    };
    if let Some(&(rank, _)) = results.iter().find(contradicts_itself) {
        return Decision::Culprit(rank);
    }
    let &[first, second, _, third, ..] = results else { return Decision::AskAnother };
    if third.1 == second.1 {
        Decision::Culprit(first.0)
    } else if third.1 == first.1 && third.0 != first.0 {
        Decision::Culprit(second.0)
    } else {
        Decision::NoMajority([first.0, second.0])
    }
}

#[cfg(test)]
mod tests {
    use super::Decision::*;
    use super::*;

    #[test]
    fn a_host_is_named_only_by_itself_or_by_two_others() {
        let disputed = [(4, 'a'), (5, 'b'), (5, 'b')];
        let with_third = |rank, result| decide(&[&disputed[..], &[(rank, result); 2]].concat());
        assert_eq!(decide(&disputed), AskAnother);
        assert_eq!([with_third(6, 'b'), with_third(6, 'a')], [Culprit(4), Culprit(5)]);
        assert_eq!(with_third(6, 'c'), NoMajority([4, 5]));
        // On two hosts the third is the first again, and its word does not count twice.
        assert_eq!([with_third(4, 'a'), with_third(4, 'b')], [NoMajority([4, 5]), Culprit(4)]);
        assert_eq!(decide(&[(4, 'a'), (5, 'b'), (5, 'a')]), Culprit(5));
    }

    #[test]
    fn a_sample_that_was_damaged_on_its_way_convicts_nobody() {
        let mut sample = Sample::new(1, "a unit".into(), "input".into(), 0, blake3::hash(b"input"));
        sample.input = "inpux".into();
        assert!(matches!(sample.review(1, blake3::hash), Err(TrainError::Corrupt { rank: 1, .. })));
    }

    #[test]
    fn the_first_unit_is_sampled_and_then_one_in_each_run_at_no_fixed_place() {
        let sampler = Sampler::new(Checks::default(), 3);
        let picked: Vec<u64> = (0..200 * SAMPLE_ONE_IN).filter(|_| sampler.picks_next(1)).collect();
        assert!(picked[0] == 0 && picked.iter().map(|unit| unit / SAMPLE_ONE_IN).eq(0..200));
        assert!((0..10).all(|phase| picked.iter().any(|unit| unit % 10 == phase)));
    }
}
