//! Which of a host's units are computed again.
//!
//! Invariants:
//! - Every unit has the same chance. The sample is every `checks.one_in`th unit from a random start, so its cost is
//!   even from step to step.
//! - All hosts have the same start. Where each has only a few token chunks, they then lose time in the same few steps,
//!   instead of one of them holding up every step.
//! - A host's first pass starts with its first unit, so a host that is always wrong gets no step saved.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use trimtab_numerics::Random;

use super::Checks;

#[derive(Clone, Copy)]
pub(crate) enum UnitKind {
    TokenChunk,
    /// Its forward and its backward pass count as a unit each.
    ExpertChunk,
}

/// For one pass over a batch.
pub(crate) struct Sampler {
    stride: u64,
    /// By kind, counted from the start.
    units: [AtomicU64; 2],
}

impl Sampler {
    /// `pass` counts this generation's passes from 1.
    pub fn new(checks: &Checks, stride: u64, pass: u64) -> Self {
        let random = Random::new(checks.seed as u64, "cross-check").fork(pass);
        let start = |kind| if pass == 1 { 0 } else { random.bits(kind) % stride };
        Self { stride, units: [0, 1].map(start).map(AtomicU64::new) }
    }

    /// Whether the unit that is about to be computed is a sample.
    pub fn picks_next(&self, kind: UnitKind) -> bool {
        self.units[kind as usize].fetch_add(1, Relaxed).is_multiple_of(self.stride)
    }

    pub fn picks_all(&self) -> bool {
        self.stride == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_ONE_IN: u64 = 64;

    #[test]
    fn the_very_first_unit_is_sampled_and_later_every_place_equally_often() {
        let picked = |pass| {
            let sampler = Sampler::new(&Checks::default(), SAMPLE_ONE_IN, pass);
            Vec::from_iter((0..SAMPLE_ONE_IN).filter(|_| sampler.picks_next(UnitKind::TokenChunk)))
        };
        assert_eq!(picked(1), [0]);
        let mut times = [0; SAMPLE_ONE_IN as usize];
        (2..2 + 100 * SAMPLE_ONE_IN).flat_map(picked).for_each(|place| times[place as usize] += 1);
        assert!(times.iter().all(|times| (60..140).contains(times)), "{times:?}");
    }
}
