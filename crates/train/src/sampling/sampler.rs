//! Which of a host's units are computed again.
//!
//! Invariants:
//! - Every unit has the same chance. The sample is taken at even intervals from a random start, so its cost is
//!   even from step to step.
//! - A pass takes its samples from as few of the host's experts as it can, since their weights must travel too.
//! - All hosts have the same start. Where each has only a few token chunks, they then lose time in the same few steps,
//!   instead of one of them holding up every step.
//! - A host's first pass starts with its first unit, so a host that is always wrong gets no step saved.
//! - Samples that a loss has left unchecked are made up for in later passes, as far as a plan has memory for that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use strum::EnumCount;
use trimtab_job::placement::PLANNED_ONE_IN_MIN;
use trimtab_numerics::Random;

use super::calculation::Kind;
use super::{Checks, Unit};

/// Picks `picked` of every `among` units.
struct Picker {
    picked: u64,
    among: u64,
    position: AtomicU64,
}

impl Picker {
    fn picks_next(&self) -> bool {
        self.position.fetch_add(self.picked, Relaxed) % self.among < self.picked
    }
}

/// The samples that a host was due to have checked, less those that it has had checked: of token chunks, and of expert chunks.
#[derive(Default)]
pub(crate) struct OwedSamples([AtomicU64; 2]);

const TOKEN_CHUNKS: usize = 0;
const EXPERT_CHUNKS: usize = 1;

impl OwedSamples {
    pub fn note_checked(&self, unit: Unit) {
        take_one(&self.0[if matches!(unit, Unit::TokenChunk { .. }) { TOKEN_CHUNKS } else { EXPERT_CHUNKS }]);
    }

    pub fn counts(&self) -> [u64; 2] {
        self.0.each_ref().map(|count| count.load(Relaxed))
    }
}

/// False if there is none.
fn take_one(count: &AtomicU64) -> bool {
    count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
}

/// For one pass over a batch.
pub(super) struct Sampler {
    token_chunks: Picker,
    borrowed_experts: Picker,
    /// For the units of one in so many held experts as it picks.
    chosen_experts: Picker,
    /// By [`Kind`].
    calculations: [Picker; Kind::COUNT],
    /// By layer and index, ascending.
    held: Vec<(usize, u32)>,
    first_chosen: u64,
    owes_first_expert_chunk: AtomicBool,
    owed: Arc<OwedSamples>,
    /// What earlier passes have left of those, and the further units that may make up for it.
    arrears: [(AtomicU64, Picker); 2],
}

impl Sampler {
    /// `pass` counts this generation's passes from 1.
    pub fn new(checks: &Checks, one_in: u64, pass: u64, held: Vec<(usize, u32)>) -> Self {
        let random = Random::new(checks.seed as u64, "cross-check").fork(pass);
        let picker = |kind, picked| {
            let start = if pass == 1 { 0 } else { random.bits(kind) % one_in };
            Picker { picked, among: one_in, position: start.into() }
        };
        let halfway = || {
            let picker = picker(0, 1);
            picker.position.fetch_add(one_in / 2, Relaxed);
            (AtomicU64::new(0), picker)
        };
        let spacing = (held.len() as u64).clamp(1, one_in);
        let calculations = std::array::from_fn(|kind| {
            // At the units' share, rows would add a hundredth to the tokens' traffic.
            let among = if kind == Kind::RowSums as usize { one_in.saturating_mul(one_in) } else { one_in };
            let start = if pass == 1 { 0 } else { random.bits(4 + kind as u64) % among };
            Picker { picked: 1, among, position: start.into() }
        });
        Self {
            calculations,
            token_chunks: picker(0, 1),
            borrowed_experts: picker(1, 1),
            chosen_experts: picker(2, spacing),
            held,
            first_chosen: random.bits(3) % spacing,
            owes_first_expert_chunk: (pass == 1).into(),
            owed: Arc::default(),
            arrears: [halfway(), halfway()],
        }
    }

    /// Has it count its samples in `owed`, and make up for those that are owed already.
    pub fn owing(mut self, owed: Arc<OwedSamples>) -> Self {
        if self.token_chunks.among >= 2 * PLANNED_ONE_IN_MIN {
            self.arrears.iter_mut().zip(owed.counts()).for_each(|((left, _), count)| *left = count.into());
        }
        Self { owed, ..self }
    }

    /// Whether a unit is a sample, because it `is_due` or in place of an earlier one.
    fn picks(&self, kind: usize, is_due: bool) -> bool {
        let (left, picker) = &self.arrears[kind];
        let may_make_up = picker.picks_next();
        self.owed.0[kind].fetch_add(is_due.into(), Relaxed);
        is_due || may_make_up && take_one(left)
    }

    /// Whether the token chunk that is about to be computed is a sample.
    pub fn picks_token_chunk(&self) -> bool {
        self.picks(TOKEN_CHUNKS, self.token_chunks.picks_next())
    }

    /// The same for a chunk of an expert. Its forward and its backward pass count as a unit each.
    pub fn picks_expert_chunk(&self, layer: usize, expert: u32) -> Option<Unit> {
        let Picker { picked: spacing, among: one_in, .. } = self.chosen_experts;
        let (is_picked, is_chosen) = match self.held.binary_search(&(layer, expert)) {
            Ok(place) if place as u64 % spacing == self.first_chosen => {
                (self.chosen_experts.picks_next(), true)
            }
            Ok(_) => (false, false),
            Err(_) => (self.borrowed_experts.picks_next(), false),
        };
        let is_watched = is_chosen && one_in >= PLANNED_ONE_IN_MIN;
        let is_due = self.owes_first_expert_chunk.swap(false, Relaxed) || is_picked;
        self.picks(EXPERT_CHUNKS, is_due).then_some(Unit::ExpertChunk { layer, expert, is_watched })
    }

    pub fn picks_calculation(&self, kind: Kind) -> bool {
        self.calculations[kind as usize].picks_next()
    }

    pub fn picks_all(&self) -> bool {
        self.token_chunks.among == 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SAMPLE_ONE_IN: u64 = 64;

    fn sampler(pass: u64, held: u32) -> Sampler {
        Sampler::new(&Checks::default(), SAMPLE_ONE_IN, pass, (0..held).map(|expert| (0, expert)).collect())
    }

    fn assert_even(picked: impl Fn(u64) -> Vec<u32>, units: usize) {
        let mut times = vec![0; units];
        (2..2 + 100 * SAMPLE_ONE_IN).flat_map(picked).for_each(|place| times[place as usize] += 1);
        assert!(times.iter().all(|times| (60..140).contains(times)), "{times:?}");
    }

    #[test]
    fn the_very_first_unit_is_sampled_and_later_every_place_equally_often() {
        let picked = |pass| {
            let sampler = sampler(pass, 0);
            Vec::from_iter((0..64).filter(|_| sampler.picks_token_chunk()))
        };
        assert_eq!(picked(1), [0]);
        assert_even(picked, 64);
    }

    #[test]
    fn unchecked_samples_are_made_up_for_at_no_more_than_twice_the_rate() {
        let owed = Arc::<OwedSamples>::default();
        let samples = |(pass, is_checked): (u64, bool)| {
            let sampler = sampler(pass, 0).owing(owed.clone());
            let picked = (0..4 * SAMPLE_ONE_IN).filter(|_| sampler.picks_token_chunk()).count();
            (0..picked)
                .filter(|_| is_checked)
                .for_each(|_| owed.note_checked(Unit::TokenChunk { first_token: 0 }));
            picked
        };
        let passes = (2..).zip([true, false, false, true, true, true]);
        assert_eq!(Vec::from_iter(passes.map(samples)), [4, 4, 8, 8, 8, 4]);
    }

    #[test]
    fn a_pass_samples_few_held_experts_and_yet_every_unit_has_the_same_chance() {
        for held in [1, 27, 100] {
            // The last two experts are borrowed, and each has three units.
            let experts = held + 2;
            let picked = |pass| {
                let sampler = sampler(pass, held);
                Vec::from_iter(
                    (0..3 * experts).filter(|unit| sampler.picks_expert_chunk(0, unit % experts).is_some()),
                )
            };
            assert_eq!(picked(1)[0], 0);
            assert_even(picked, 3 * experts as usize);
            for pass in 2..100 {
                let sampled = picked(pass).into_iter().map(|unit| unit % experts).filter(|&it| it < held);
                assert!(BTreeSet::from_iter(sampled).len() as u32 <= held.div_ceil(64));
            }
        }
    }
}
