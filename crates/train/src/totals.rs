//! The one all-reduce of a step, which ends its backward pass.
//!
//! It is short: the gradients themselves have already gone to their owners, and the hosts' rates take 2 KiB at most.

use trimtab_job::placement::{Bucket, Placement, Speeds};
use trimtab_numerics::ExactSum;

use crate::accounting::Accounts;
use crate::exec::{decode, encode};
use crate::state::Gradients;
use crate::{TrainError, Trainer};

/// A step that computes for less than this says more about the kernel's scheduler than about the host.
const MEASURABLE_SECONDS: f64 = 0.02;
/// Where there are more hosts than this, they take turns to report their rates.
const RATES_MAX: usize = 1024;
/// A rate travels as the upper half of its `f32`, which is within 1% of it.
const RATE_BITS_DROPPED: u32 = 16;
/// A gradient that is not finite is named in one word: its bucket, its chunk, and its offset there.
const CHUNK_BITS: u32 = 24;
const OFFSET_BITS: u32 = 29;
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
    /// Multiply-adds a second, by rank, as [`Speeds::observe`] takes them.
    pub rates: Vec<i64>,
    /// The hosts that want this step to be the generation's last.
    pub wishes_to_end: i64,
    /// Microseconds of computing: all of it, and the experts' part.
    busy_micros: [i64; 2],
}

impl Totals {
    /// How long the mean thread has computed.
    pub fn thread_seconds(&self, placement: &Placement) -> f64 {
        let threads: u32 = placement.hosts.iter().map(|host| host.threads.max(1)).sum();
        self.busy_micros[0] as f64 / 1e6 / f64::from(threads)
    }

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
            rates: Vec::new(),
            wishes_to_end: self.boundary.is_wanted().into(),
            busy_micros: [busy_s, seconds.experts].map(|seconds| (seconds * 1e6) as i64),
        };
        let turns = RateTurns::new(self.context.placement.hosts.len(), self.state.step);
        let rate = if busy_s < MEASURABLE_SECONDS { 0 } else { self.macs_per_second(accounts, busy_s) };
        let (mut rates, not_finite) =
            (turns.words(self.context.rank, rate), self.first_not_finite(gradients));
        let mut hosts_not_finite = [i64::from(not_finite.is_some())];
        let extras = vec![
            &mut totals.squared_norm.0[..],
            &mut totals.squared_steps.0[..],
            std::slice::from_mut(&mut totals.rescaled_chunks),
            std::slice::from_mut(&mut totals.wishes_to_end),
            &mut totals.busy_micros,
            &mut hosts_not_finite,
            &mut rates,
        ];
        accounts.all_reduce(self.peers.communicator(), extras).await?;
        totals.rates = turns.rates(&rates);

        let not_finite =
            if hosts_not_finite == [0] { None } else { self.greatest_of_all(not_finite).await? };
        let tensor = match not_finite {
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
        (accounts.macs / busy_s * self.context.pool.threads() as f64) as i64
    }

    /// All hosts call it together.
    async fn greatest_of_all(&self, mut word: Option<i64>) -> Result<Option<i64>, TrainError> {
        let communicator = self.peers.communicator();
        for (rank, part) in communicator.gather(encode(&word)).await?.iter().flatten().enumerate() {
            word = word.max(decode(rank, part)?);
        }
        decode(0, &communicator.broadcast(encode(&word)).await?)
    }
}

/// Which hosts report their rates in one step: every `stride`th from the `first`.
struct RateTurns {
    hosts: usize,
    stride: usize,
    first: usize,
}

impl RateTurns {
    fn new(hosts: usize, step: u64) -> Self {
        let stride = hosts.div_ceil(RATES_MAX);
        Self { hosts, stride, first: (step % stride as u64) as usize }
    }

    /// What `rank` adds to the all-reduce.
    fn words(&self, rank: usize, rate: i64) -> Vec<i64> {
        let mut words = vec![0; self.hosts.div_ceil(self.stride)];
        if rank % self.stride == self.first {
            words[rank / self.stride] = i64::from((rate as f32).to_bits() >> RATE_BITS_DROPPED);
        }
        words
    }

    /// The rates that the summed `words` stand for.
    fn rates(&self, words: &[i64]) -> Vec<i64> {
        let rate = |rank: usize| match rank % self.stride == self.first {
            true => f32::from_bits((words[rank / self.stride] as u32) << RATE_BITS_DROPPED) as i64,
            false => Speeds::NOT_REPORTED,
        };
        (0..self.hosts).map(rate).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_host_among_thousands_is_found_with_a_bounded_message() {
        let (hosts, slow) = (4001, 2345);
        let mut speeds = Speeds::new(&vec![1; hosts]);
        for step in 0..60 {
            let turns = RateTurns::new(hosts, step);
            let of_rank = |rank| turns.words(rank, if rank == slow { 5e10 } else { 1e11 } as i64);
            let add = |sums: Vec<i64>, words: Vec<i64>| {
                sums.iter().zip(words).map(|(sum, word)| sum + word).collect()
            };
            let sums = (0..hosts).map(of_rank).reduce(add).unwrap();
            assert!(trimtab_net::collectives::pack(&sums).len() < 2100);
            speeds.observe(&turns.rates(&sums), 0.5);
        }
        assert!((speeds.measured()[slow] - 0.5).abs() < 0.01 && speeds.measured()[slow + 1] == 1.0);
    }
}
