//! One compute thread's memory, and the integers that it adds up over the tasks it happens to take.

use std::num::NonZeroU64;

use trimtab_balance::Tally;
use trimtab_engine_native::{ExpertWeights, Model, OutOfRange, Scratch, hugging_face};

#[derive(Default)]
pub(super) struct Worker {
    pub scratch: Scratch,
    /// The expert at hand, arranged for the kernels.
    pub expert: ExpertWeights,
    /// Decoded rows, or a sequence's scores.
    pub values: Vec<f32>,
    /// Rows on their way to be encoded.
    pub results: Vec<f32>,
    /// The assignments of the block at hand.
    pub tags: Vec<u32>,

    pub dense_gradient: Vec<i64>,
    pub expert_gradient: Vec<i64>,
    pub loss: i64,
    /// By layer, since two waves may be routing different layers.
    pub statistics: Vec<Statistics>,
    /// Rows that experts have processed in the pass at hand.
    pub processed: Tally,
    /// Whether a row has come back with the tag of another.
    pub misdelivered: bool,
    /// The first fault met.
    pub fault: Option<Fault>,
}

/// What a layer's controller is told.
#[derive(Default)]
pub(super) struct Statistics {
    /// Of the slice at hand, one run for each of this host's groups.
    pub slice: Vec<i64>,
    /// Of the step so far.
    pub step: Vec<i64>,
}

impl Worker {
    /// Remembers a unit's failure. The step goes on, so that every host learns of it in the all-reduce.
    pub fn note<T: Default>(&mut self, site: Site, outcome: Result<T, OutOfRange>) -> T {
        outcome.unwrap_or_else(|error| {
            self.fault = self.fault.into_iter().chain([Fault::new(site, error)]).min();
            T::default()
        })
    }
}

/// Where in the backward pass a unit belongs.
#[derive(Clone, Copy)]
pub(super) enum Site {
    Head,
    Expert { layer: usize, expert: u32 },
    Dense { layer: usize },
    Embedding,
}

/// A value out of range, packed into a word: 16 bits of stage, 16 of expert, 32 of the model's code.
///
/// Faults sort in the order of the backward pass, so the least is the cause and not a consequence. Which
/// units fail does not depend on who computes them, so neither does the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fault(pub NonZeroU64);

const TOP_STAGE: u64 = 0x7fff;
const NO_EXPERT: u64 = 0xffff;

impl Fault {
    fn new(site: Site, error: OutOfRange) -> Self {
        let (stage, expert) = match site {
            Site::Head => (0, NO_EXPERT),
            Site::Expert { layer, expert } => (TOP_STAGE - 1 - layer as u64, u64::from(expert)),
            Site::Dense { layer } => (TOP_STAGE - 1 - layer as u64, NO_EXPERT),
            Site::Embedding => (TOP_STAGE, NO_EXPERT),
        };
        Self(NonZeroU64::new(stage << 48 | expert << 32 | u64::from(error.code)).expect("codes are above 0"))
    }

    pub fn describe(self, model: &Model) -> String {
        let word = self.0.get();
        let what = model.describe(OutOfRange { code: word as u32 });
        match word >> 32 & NO_EXPERT {
            NO_EXPERT => what,
            expert => {
                let layer = TOP_STAGE - 1 - (word >> 48);
                let prefix = hugging_face::expert_prefix(layer as usize, expert as usize);
                format!("{what} in {}", prefix.trim_end_matches('.'))
            }
        }
    }
}

/// Adds `part` to `sum`. Range checks on each unit rule out overflow; checksums may wrap.
pub(super) fn add_words(sum: &mut [i64], part: impl IntoIterator<Item = i64>) {
    sum.iter_mut().zip(part).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
}

/// Moves `part` into `sum`, leaving zeros.
pub(super) fn drain_words(sum: &mut [i64], part: &mut [i64]) {
    add_words(sum, part.iter_mut().map(std::mem::take));
}

/// The little-endian words of `bytes`, which need no alignment.
pub(super) fn words(bytes: &[u8]) -> impl Iterator<Item = i64> {
    bytes.as_chunks().0.iter().map(|word| i64::from_le_bytes(*word))
}

/// Makes `words` hold `length` zeros.
pub(super) fn reset_words(words: &mut Vec<i64>, length: usize) {
    words.clear();
    words.resize(length, 0);
}
