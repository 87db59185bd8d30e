//! Taking a sample of the units that this host computes, with all that another host needs to compute them again.
//!
//! Invariant: which units are sampled never changes a step's result.

pub(crate) mod calculation;
pub(crate) mod expert_chunk;
mod sampler;
pub(crate) mod token_chunk;
mod verdict;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use trimtab_checkpoint::sabotage::{NO_TAMPERING, Tamper, TamperSite};
use trimtab_job::placement::{Span, unsettled_bytes_max};

pub(crate) use expert_chunk::ExpertChunk;
pub(crate) use sampler::OwedSamples;
pub(crate) use token_chunk::CheckedPass;
pub(crate) use verdict::Results;

use self::calculation::{Calculation, Kind};
use self::sampler::Sampler;
use crate::context::Context;
use crate::exec::encode;
use crate::replicas::LoadedExpert;

/// How a trainer checks its hosts.
#[derive(Clone, Debug)]
pub struct Checks {
    /// Chooses the sampled units. It should be the same on all hosts, and differ between attempts at a step.
    pub seed: u128,
    /// A step in which every unit is computed again on another host, because an earlier attempt at it
    /// diverged or was disputed.
    pub confirm_step: Option<u64>,
    /// The ranks whose every unit is computed again in every step, because they have erred before.
    pub ranks_on_probation: Vec<usize>,
    /// See [`Tamper`].
    pub tamper: Tamper,
}

impl Default for Checks {
    fn default() -> Self {
        Self { seed: 0, confirm_step: None, ranks_on_probation: Vec::new(), tamper: NO_TAMPERING }
    }
}

/// Which unit a sample is of.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Unit {
    TokenChunk {
        first_token: u32,
    },
    /// The host that checks keeps the weights of an expert that `is_watched` for the rest of the pass.
    ExpertChunk {
        layer: usize,
        expert: u32,
        is_watched: bool,
    },
    Calculation {
        layer: usize,
        kind: Kind,
    },
}

/// A unit that this host has computed, with all that is needed to compute it again.
pub(crate) struct Sample {
    pub unit: Unit,
    /// What has not left yet as [`Taken::Piece`].
    pub input: Bytes,
    pub earlier_input_bytes: usize,
    /// The weights of an expert chunk. Every host of the ring has those of a token chunk.
    pub expert: Option<Arc<LoadedExpert>>,
    pub results: Results,
}

/// What the compute threads hand to the cross-check.
pub(crate) enum Taken {
    /// The next piece of the input of a token chunk that is still being computed.
    Piece { recording: u64, input: Bytes },
    /// With the number of its recording, if it is of a token chunk.
    Sample(Sample, Option<u64>),
    /// That token chunk has been given up.
    Withdrawn { recording: u64 },
    /// The pass has no more samples.
    End,
}

/// What the compute threads need to take samples in one pass.
pub(crate) struct Sampling {
    /// `None` in an evaluation, which is not checked.
    sampler: Option<Sampler>,
    pub tamper: Tamper,
    rank: usize,
    /// The token chunks that have been recorded.
    recordings: AtomicU64,
    taken: mpsc::UnboundedSender<Taken>,
    pub unsettled_bytes: watch::Sender<usize>,
    unsettled_bytes_max: usize,
    /// Whether a sample's checker was out before it had answered.
    pub has_lost_one: AtomicBool,
}

/// The other end of [`Sampling`]. What waits in it is bounded by [`Sampling::wait_for_room`].
pub(crate) struct TakenSamples(pub mpsc::UnboundedReceiver<Taken>);

impl Sampling {
    /// For one span. `checked` has the step and the number of the pass, unless that is an evaluation.
    pub fn new(context: &Context, span: &Span, checked: Option<(u64, u64)>) -> (Arc<Self>, TakenSamples) {
        let Context { checks, rank, .. } = context;
        let sampler = checked.map(|(step, pass)| {
            let held = context.holders.held_by(*rank).filter(|(layer, _)| span.layers.contains(layer));
            let owed = context.keeper.as_ref().map(|keeper| keeper.lots.owed_samples());
            // A newcomer's first units need not be in its generation's first pass.
            let pass = if context.was_ever_checked() { pass } else { 1 };
            Sampler::new(checks, context.checks_one_in(*rank, step), pass, held.collect())
                .owing(owed.unwrap_or_default())
        });
        let (taken, receiver) = mpsc::unbounded_channel();
        let sampling = Self {
            tamper: if sampler.is_some() { checks.tamper } else { NO_TAMPERING },
            sampler,
            rank: *rank,
            recordings: AtomicU64::new(0),
            taken,
            unsettled_bytes: watch::Sender::new(0),
            unsettled_bytes_max: unsettled_bytes_max(context.model()),
            has_lost_one: AtomicBool::new(false),
        };
        (Arc::new(sampling), TakenSamples(receiver))
    }

    fn picks_token_chunk(&self) -> bool {
        self.sampler.as_ref().is_some_and(Sampler::picks_token_chunk)
    }

    fn picks_expert_chunk(&self, layer: usize, expert: u32) -> Option<Unit> {
        self.sampler.as_ref()?.picks_expert_chunk(layer, expert)
    }

    /// Whether the calculation that is about to be made is a sample.
    pub fn picks_calculation(&self, kind: Kind) -> bool {
        self.sampler.as_ref().is_some_and(|sampler| sampler.picks_calculation(kind))
    }

    /// Lets a test spoil a calculation.
    pub fn tamper_with<Value: bytemuck::Pod>(&self, kind: Kind, values: &mut [Value]) {
        (self.tamper)(TamperSite::Calculation(kind.into()), bytemuck::cast_slice_mut(values));
    }

    pub fn submit_calculation(&self, layer: usize, calculation: &Calculation, result: u32) {
        let (unit, input) = (Unit::Calculation { layer, kind: calculation.kind() }, encode(calculation));
        let results = Results::new(crc32fast::hash(&input), self.rank, result);
        self.submit(Sample { unit, input, earlier_input_bytes: 0, expert: None, results }, None);
    }

    /// What a sample counts toward the limit. One large sample alone must not stop all microbatches while one thread checks it.
    pub fn bytes_of(&self, sample: &Sample) -> usize {
        match (&sample.expert, sample.unit) {
            (None, _) => {
                (sample.earlier_input_bytes + sample.input.len()).min(self.unsettled_bytes_max / 2 + 1)
            }
            (_, Unit::ExpertChunk { is_watched: true, .. }) => sample.input.len(),
            (Some(expert), _) => sample.input.len() + size_of::<i16>() * expert.copies[0].parameters(),
        }
    }

    pub fn picks_all(&self) -> bool {
        self.sampler.as_ref().is_some_and(Sampler::picks_all)
    }

    fn submit(&self, sample: Sample, recording: Option<u64>) {
        self.unsettled_bytes.send_modify(|bytes| *bytes += self.bytes_of(&sample));
        self.hand_over(Taken::Sample(sample, recording));
    }

    fn hand_over(&self, taken: Taken) {
        // The receiver is gone only if the pass has failed.
        let _ = self.taken.send(taken);
    }

    /// Call it before each microbatch.
    pub async fn wait_for_room(&self) {
        drop(self.unsettled_bytes.subscribe().wait_for(|&bytes| bytes <= self.unsettled_bytes_max).await);
    }

    /// Completes when every sample so far has been checked or lost.
    pub async fn settled(&self) {
        drop(self.unsettled_bytes.subscribe().wait_for(|&bytes| bytes == 0).await);
    }

    /// Call it when this host has computed all of its units.
    pub fn finish(&self) {
        self.hand_over(Taken::End);
    }
}

impl Unit {
    pub fn describe(self, step: u64) -> String {
        match self {
            Self::TokenChunk { first_token } => {
                format!("the token chunk at token {first_token} of step {step}")
            }
            Self::ExpertChunk { layer, expert, .. } => {
                format!("a chunk of expert {expert} in layer {layer} of step {step}")
            }
            Self::Calculation { layer, kind } => {
                format!("{} in layer {layer} of step {step}", <&str>::from(kind))
            }
        }
    }
}

/// A checksum of all that a unit computes.
#[derive(Default)]
pub(crate) struct ResultChecksum(crc32fast::Hasher);

impl ResultChecksum {
    pub fn add_values(&mut self, values: &[f32]) {
        let mut block = [0; 1024];
        for values in values.chunks(block.len()) {
            block
                .iter_mut()
                .zip(values)
                .for_each(|(bits, &value)| *bits = trimtab_model::comparable_bits(value));
            self.0.update(bytemuck::cast_slice(&block[..values.len()]));
        }
    }

    pub fn add_word(&mut self, word: u64) {
        self.0.update(&word.to_le_bytes());
    }

    pub fn finish(self) -> u32 {
        self.0.finalize()
    }
}

pub(crate) fn to_bytes<Value: bytemuck::Pod>(values: &[Value]) -> Bytes {
    Bytes::copy_from_slice(bytemuck::cast_slice(values))
}

fn from_bytes<Value: bytemuck::Pod>(bytes: &[u8]) -> Vec<Value> {
    bytemuck::pod_collect_to_vec(bytes)
}
