//! How many sequences each source has given by each step.
//!
//! - Shares are quotas, not probabilities: after any step of a phase, each source is within a few sequences
//!   of its share, and no count ever goes down.
//! - A job that carries its quotas begins each phase after the first few with what rounding has left of the last, so that
//!   this holds across phases. No phase changes the steps before it.
//! - The counts are a closed form in integers, so a late step costs what an early one does.
//! - Steps count the skipped batches too.

use std::collections::BTreeSet;

use crate::{DataConfig, DataError, Dataset};

/// Shares are kept as integers that add up to about this.
const SHARE_UNITS: f64 = (1u64 << 40) as f64;

/// So many phases round by themselves, which costs a source up to about a sequence in each.
pub const ROUNDED_PHASES: u8 = 4;

/// A remainder is a fraction of a sequence, with so many bits.
const REMAINDER_BITS: u32 = 32;
const HALF: u32 = 1 << (REMAINDER_BITS - 1);

/// Where the sources stand.
#[derive(Clone, Debug, Default)]
pub(crate) struct Progress {
    /// The steps that a phase has had.
    pub steps: u64,
    /// What each source had given before those.
    pub drawn: Vec<u64>,
    /// What rounding had left before those, by the source at which a range is halved. Empty unless quotas are carried.
    pub remainders: Vec<u32>,
    /// The phases before this one, up to [`ROUNDED_PHASES`].
    pub phases: u8,
}

/// One draw from a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Draw {
    pub source: usize,
    /// How many sequences the source gave before this one.
    pub number: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Mixture {
    phases: Vec<Quotas>,
}

#[derive(Clone, Debug)]
struct Quotas {
    from_step: u64,
    /// It can have had steps before `from_step`, in a fork's parent.
    before: Progress,
    sequences_per_step: u64,
    /// `shares_below[s]` is the sum of the shares of the sources before `s`; the last is the total.
    shares_below: Vec<u64>,
}

impl Mixture {
    /// A phase ends wherever the shares or the `ramp`'s size change.
    pub fn resolve(config: &DataConfig, data: &Dataset, ramp: &[(u64, u64)]) -> Result<Self, DataError> {
        config.validate()?;
        config.check_sources(data)?;
        let (names, phases) = (data.source_names(), config.phases(data));
        let position = config.position.clone().unwrap_or_default();
        let starts = phases.iter().map(|phase| phase.from_step).chain(ramp.iter().map(|size| size.0));
        let starts = BTreeSet::from_iter(starts.map(|start| start.max(u64::from(position.step) + 1)));
        let in_force = |start| {
            let phase = &phases[phases.partition_point(|phase| phase.from_step <= start) - 1];
            let (_, sequences) = ramp[ramp.partition_point(|size| size.0 <= start) - 1];
            let weights = names.iter().map(|name| phase.weights.get(*name).copied().unwrap_or(0.0));
            (start, weights.collect(), phase.sequences_per_step.unwrap_or(sequences))
        };
        let drawn = names.iter().map(|name| position.sources.get(*name).map_or(0, |it| it.sequences));
        let schedule = Vec::from_iter(starts.into_iter().map(in_force));
        let (steps, drawn) = (position.batches_in_phase.into(), drawn.collect());
        let start =
            Progress { steps, drawn, remainders: position.remainders, phases: position.phases.unwrap_or(0) };
        Ok(Self::new(&schedule, start, config.carries_quotas))
    }

    /// Each phase is its first step, the sources' weights, and the sequences in each of its steps. The first goes on from `start`.
    fn new(schedule: &[(u64, Vec<f64>, u64)], start: Progress, carries_quotas: bool) -> Self {
        let mut phases: Vec<Quotas> = Vec::new();
        for &(from_step, ref weights, sequences_per_step) in schedule {
            let total: f64 = weights.iter().sum();
            let mut shares_below = vec![0];
            for (source, weight) in weights.iter().enumerate() {
                shares_below.push(shares_below[source] + (weight / total * SHARE_UNITS).round() as u64);
            }
            let mut before = phases.last().map_or_else(|| start.clone(), |last| last.ended_before(from_step));
            if !carries_quotas {
                before.remainders.clear();
            }
            phases.push(Quotas { from_step, before, sequences_per_step, shares_below });
        }
        Self { phases }
    }

    pub fn first_step(&self) -> u64 {
        self.phases[0].from_step
    }

    pub fn sequences(&self, step: u64) -> u64 {
        self.phase(step).sequences_per_step
    }

    /// Whether `step` has the shares and the size of `its_step` in `other`.
    pub fn has_quotas_of(&self, step: u64, other: &Self, its_step: u64) -> bool {
        self.phase(step).shares_below == other.phase(its_step).shares_below
            && self.sequences(step) == other.sequences(its_step)
    }

    /// Unless the phase of `step` `goes_on`, a new one begins there.
    pub fn progress_before(&self, step: u64, goes_on: bool) -> Progress {
        let phase = self.phase(step);
        if goes_on {
            Progress { steps: phase.steps_before(step), ..phase.before.clone() }
        } else {
            phase.ended_before(step)
        }
    }

    /// The sources' shares at `step`, which add up to 1.
    pub fn weights(&self, step: u64) -> Vec<f64> {
        let below = &self.phase(step).shares_below;
        below.windows(2).map(|pair| (pair[1] - pair[0]) as f64 / below[below.len() - 1] as f64).collect()
    }

    /// Whether more than one source has a share at `step`.
    pub fn is_mixed(&self, step: u64) -> bool {
        self.phase(step).shares_below.windows(2).filter(|pair| pair[0] < pair[1]).count() > 1
    }

    /// The draw at `slot`, when the step's draws are laid out source after source.
    pub fn draw(&self, step: u64, mut slot: u64) -> Draw {
        let phase = self.phase(step);
        // Sequences that the sources `low..high` have given in this phase, before and after this step.
        let mut before = phase.steps_before(step) * phase.sequences_per_step;
        let mut after = before + phase.sequences_per_step;
        let (mut low, mut high) = (0, phase.before.drawn.len());
        while high - low > 1 {
            let (lower_before, lower_after) =
                (phase.lower_half(low, high, before), phase.lower_half(low, high, after));
            if slot < lower_after - lower_before {
                (high, before, after) = (low.midpoint(high), lower_before, lower_after);
            } else {
                slot -= lower_after - lower_before;
                (low, before, after) = (low.midpoint(high), before - lower_before, after - lower_after);
            }
        }
        Draw { source: low, number: phase.before.drawn[low] + before + slot }
    }

    fn phase(&self, step: u64) -> &Quotas {
        assert!(step >= 1, "steps count from 1");
        &self.phases[self.phases.partition_point(|phase| phase.from_step <= step) - 1]
    }
}

impl Quotas {
    fn steps_before(&self, step: u64) -> u64 {
        step - self.from_step + self.before.steps
    }

    /// Of `sequences` shared by the sources `low..high`, those that go to the lower half.
    ///
    /// Both this and the remainder rise by 0 or 1 with each further sequence, which rounding each
    /// source's share on its own would not ensure.
    fn lower_half(&self, low: usize, high: usize, sequences: u64) -> u64 {
        self.halve(low, high, sequences).0
    }

    /// The same, and what rounding leaves.
    fn halve(&self, low: usize, high: usize, sequences: u64) -> (u64, u32) {
        let share = |end: usize| u128::from(self.shares_below[end] - self.shares_below[low]);
        let (lower, whole) = (share(low.midpoint(high)), share(high));
        let remainder = self.before.remainders.get(low.midpoint(high)).copied().unwrap_or(HALF);
        if whole == 0 {
            return (0, remainder);
        }
        let due = u128::from(sequences) * lower + ((u128::from(remainder) * whole) >> REMAINDER_BITS);
        ((due / whole) as u64, (((due % whole) << REMAINDER_BITS) / whole) as u32)
    }

    /// What a phase that begins at `step` goes on from.
    fn ended_before(&self, step: u64) -> Progress {
        let phases = self.before.phases.saturating_add(1).min(ROUNDED_PHASES);
        let mut progress = Progress { steps: 0, phases, ..self.before.clone() };
        progress.remainders.resize(if phases == ROUNDED_PHASES { progress.drawn.len() } else { 0 }, HALF);
        // Only a phase that no job lives to see can saturate.
        let mut ranges =
            vec![(0, progress.drawn.len(), self.steps_before(step).saturating_mul(self.sequences_per_step))];
        while let Some((low, high, sequences)) = ranges.pop() {
            if high - low == 1 {
                progress.drawn[low] = progress.drawn[low].saturating_add(sequences);
                continue;
            }
            let (middle, (lower, remainder)) = (low.midpoint(high), self.halve(low, high, sequences));
            progress.remainders.get_mut(middle).into_iter().for_each(|it| *it = remainder);
            ranges.extend([(low, middle, lower), (middle, high, sequences - lower)]);
        }
        progress
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn weights() -> impl Strategy<Value = Vec<f64>> {
        prop::collection::vec(prop_oneof![Just(0.0), 0.001..1.0], 7)
            .prop_filter("some weight", |it| it.iter().any(|w| *w > 0.0))
    }

    proptest! {
        #[test]
        fn sources_give_their_shares_and_skip_or_repeat_nothing(first in weights(), second in weights(), early in 1..50u64, late in 1..50u64) {
            let mixture = Mixture::new(&[(1, first.clone(), early), (12, second.clone(), late)], Progress { drawn: vec![0; 7], ..Progress::default() }, false);
            let (mut drawn, mut due) = ([0; 7], [0.0; 7]);
            for step in 1..=30 {
                let (weights, sequences) = if step < 12 { (&first, early) } else { (&second, late) };
                for slot in 0..sequences {
                    let Draw { source, number } = mixture.draw(step, slot);
                    prop_assert!(weights[source] > 0.0);
                    prop_assert_eq!(number, drawn[source]);
                    drawn[source] += 1;
                }
                for source in 0..7 {
                    due[source] += weights[source] / weights.iter().sum::<f64>() * sequences as f64;
                    prop_assert!((due[source] - drawn[source] as f64).abs() <= 3.0);
                }
            }
        }
    }
}
