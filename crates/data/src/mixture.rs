//! How many sequences each source has given by each step.
//!
//! - Shares are quotas, not probabilities: after any step of a phase, each source is within a few sequences
//!   of its share, and no count ever goes down.
//! - The counts are a closed form in integers, so a late step costs what an early one does.
//! - Steps count the skipped batches too.

use std::collections::BTreeSet;

use crate::{DataConfig, DataError, Dataset};

/// Shares are kept as integers that add up to about this.
const SHARE_UNITS: f64 = (1u64 << 40) as f64;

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
    /// The steps that it had before `from_step`, in a fork's parent.
    earlier_steps: u64,
    sequences_per_step: u64,
    /// `shares_below[s]` is the sum of the shares of the sources before `s`; the last is the total.
    shares_below: Vec<u64>,
    /// What each source gave in earlier phases.
    drawn_before: Vec<u64>,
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
        Ok(Self::new(&schedule, position.batches_in_phase.into(), &Vec::from_iter(drawn)))
    }

    /// Each phase is its first step, the sources' weights, and the sequences in each of its steps. The first has had
    /// `earlier_steps` already, before which the sources had given what is `drawn`.
    fn new(schedule: &[(u64, Vec<f64>, u64)], mut earlier_steps: u64, drawn: &[u64]) -> Self {
        let mut phases: Vec<Quotas> = Vec::new();
        for &(from_step, ref weights, sequences_per_step) in schedule {
            let total: f64 = weights.iter().sum();
            let mut shares_below = vec![0];
            for (source, weight) in weights.iter().enumerate() {
                shares_below.push(shares_below[source] + (weight / total * SHARE_UNITS).round() as u64);
            }
            let mut drawn_before = drawn.to_vec();
            if let Some(last) = phases.last() {
                // Only a phase that no job lives to see can saturate.
                let sequences = last.steps_before(from_step).saturating_mul(last.sequences_per_step);
                for (source, drawn) in drawn_before.iter_mut().enumerate() {
                    *drawn = last.drawn_before[source].saturating_add(last.drawn(source, sequences));
                }
            }
            let earlier_steps = std::mem::take(&mut earlier_steps);
            phases.push(Quotas { from_step, earlier_steps, sequences_per_step, shares_below, drawn_before });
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

    /// The steps that the phase of `step` has had before it, and what each source had given before those. Unless that phase
    /// `goes_on`, a new one begins at `step`.
    pub fn progress_before(&self, step: u64, goes_on: bool) -> (u64, Vec<u64>) {
        let phase = self.phase(step);
        if goes_on {
            return (phase.steps_before(step), phase.drawn_before.clone());
        }
        let sequences = phase.steps_before(step) * phase.sequences_per_step;
        let drawn = phase.drawn_before.iter().enumerate();
        (0, drawn.map(|(source, before)| before + phase.drawn(source, sequences)).collect())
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
        let (mut low, mut high) = (0, phase.drawn_before.len());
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
        Draw { source: low, number: phase.drawn_before[low] + before + slot }
    }

    fn phase(&self, step: u64) -> &Quotas {
        assert!(step >= 1, "steps count from 1");
        &self.phases[self.phases.partition_point(|phase| phase.from_step <= step) - 1]
    }
}

impl Quotas {
    fn steps_before(&self, step: u64) -> u64 {
        step - self.from_step + self.earlier_steps
    }

    /// Of `sequences` shared by the sources `low..high`, those that go to the lower half.
    ///
    /// Both this and the remainder rise by 0 or 1 with each further sequence, which rounding each
    /// source's share on its own would not ensure.
    fn lower_half(&self, low: usize, high: usize, sequences: u64) -> u64 {
        let share = |end: usize| u128::from(self.shares_below[end] - self.shares_below[low]);
        let (lower, whole) = (share(low.midpoint(high)), share(high));
        (u128::from(sequences) * lower + whole / 2).checked_div(whole).unwrap_or(0) as u64
    }

    /// How many of the phase's first `sequences` come from `source`.
    fn drawn(&self, source: usize, mut sequences: u64) -> u64 {
        let (mut low, mut high) = (0, self.drawn_before.len());
        while high - low > 1 {
            let lower = self.lower_half(low, high, sequences);
            if source < low.midpoint(high) {
                (high, sequences) = (low.midpoint(high), lower);
            } else {
                (low, sequences) = (low.midpoint(high), sequences - lower);
            }
        }
        sequences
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
            let mixture = Mixture::new(&[(1, first.clone(), early), (12, second.clone(), late)], 0, &[0; 7]);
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
