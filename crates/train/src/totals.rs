//! The one all-reduce of a step, which ends its backward pass.
//!
//! It is short: the gradients themselves have already gone to their owners.

use trimtab_job::placement::Bucket;
use trimtab_numerics::ExactSum;

use crate::accounting::Accounts;
use crate::state::Gradients;
use crate::{TrainError, Trainer};

/// A step that computes for less than this says more about the kernel's scheduler than about the host.
const MEASURABLE_SECONDS: f64 = 0.02;
/// A gradient that is not finite is named in one word: its bucket, its chunk, and its offset there.
const CHUNK_BITS: u32 = 24;
const OFFSET_BITS: u32 = 27;
const BUCKET_MAX: usize = (1 << (63 - CHUNK_BITS - OFFSET_BITS)) - 2;

/// Sums over all hosts, beside those in [`Accounts`].
#[derive(Default)]
pub(crate) struct Totals {
    /// Of the gradient of the summed loss.
    pub squared_norm: ExactSum,
    /// Of that gradient's integers, which tells how much their rounding can have added.
    pub squared_steps: ExactSum,
    /// Chunks whose gradient did not suit its scales.
    pub rescaled_chunks: i64,
    /// Multiply-adds a second, by rank; 0 where it could not be measured.
    pub rates: Vec<i64>,
    /// Microseconds of computing: all of it, and the experts' part.
    busy_micros: [i64; 2],
}

impl Totals {
    pub fn expert_time_share(&self) -> f64 {
        self.busy_micros[1] as f64 / self.busy_micros[0].max(1) as f64
    }
}

impl Trainer {
    /// Sums every host's part of the step. Fails on all hosts alike if the loss or any gradient is not finite.
    pub(crate) async fn sum_over_hosts(
        &self,
        accounts: &mut Accounts,
        gradients: &mut Gradients,
        rescaled_chunks: usize,
    ) -> Result<Totals, TrainError> {
        let seconds = self.context.pool.timer.task_seconds();
        let busy_s = seconds.dense + seconds.routing + seconds.experts;
        let [squared_norm, squared_steps] = self.state.measure(&self.context, gradients).await;
        let mut totals = Totals {
            squared_norm,
            squared_steps,
            rescaled_chunks: rescaled_chunks as i64,
            rates: self.my_word(if busy_s < MEASURABLE_SECONDS {
                0
            } else {
                self.macs_per_second(accounts, busy_s)
            }),
            busy_micros: [busy_s, seconds.experts].map(|seconds| (seconds * 1e6) as i64),
        };
        let mut not_finite = self.my_word(self.first_not_finite(gradients).unwrap_or(0));
        let Totals { squared_norm, squared_steps, rescaled_chunks, rates, busy_micros } = &mut totals;
        let extras = vec![
            &mut squared_norm.0[..],
            &mut squared_steps.0[..],
            std::slice::from_mut(rescaled_chunks),
            rates,
            busy_micros,
            &mut not_finite,
        ];
        accounts.all_reduce(self.peers.communicator(), extras).await?;

        let tensor = match not_finite.into_iter().max().filter(|&word| word > 0) {
            _ if !accounts.loss.value().is_finite() => "the loss".to_owned(),
            Some(word) => {
                let (chunk, offset) = ((word >> OFFSET_BITS) % (1 << CHUNK_BITS), word % (1 << OFFSET_BITS));
                format!(
                    "the gradient of {}",
                    self.context.engine.tensor_name(self.context.chunks.id(chunk as u32), offset as usize)
                )
            }
            None => return Ok(totals),
        };
        Err(TrainError::Diverged { step: self.state.step + 1, tensor })
    }

    /// The greatest word is the first in the backward pass, so it names the cause and not a consequence.
    fn first_not_finite(&self, gradients: &Gradients) -> Option<i64> {
        let word = |(&chunk, gradient): (&u32, &trimtab_model::ChunkGradient)| {
            let bucket = Bucket::of(self.context.chunks.id(chunk)).index().min(BUCKET_MAX) as i64 + 1;
            Some(
                (bucket << CHUNK_BITS | i64::from(chunk)) << OFFSET_BITS | i64::from(gradient.not_finite_at?),
            )
        };
        gradients.iter().filter_map(word).max()
    }

    /// With all of this host's threads at work.
    fn macs_per_second(&self, accounts: &Accounts, busy_s: f64) -> i64 {
        let model = self.context.model();
        let tokens: u64 = accounts.sources.iter().map(|source| source.tokens).sum();
        let rows: i64 = accounts.layers.iter().map(|layer| layer.assignments.forward.count).sum();
        let macs = tokens as f64 * model.dense_macs_per_token as f64
            + rows as f64 * model.expert_macs_per_row as f64;
        (macs / busy_s * self.context.pool.threads() as f64) as i64
    }

    /// A word for each host, with `word` in this host's.
    fn my_word(&self, word: i64) -> Vec<i64> {
        let mut words = vec![0; self.context.placement.hosts.len()];
        words[self.context.rank] = word;
        words
    }
}
