//! The one all-reduce that ends a step's backward pass.
//!
//! All of it is integers, so every host ends with the same totals however they were added. What cannot be
//! added, such as a fault or a speed, goes in a word of its host's own.

use std::num::NonZeroU64;

use trimtab_engine_native::SquaredNorm;

use super::experts::ExpertGradients;
use super::stopwatch::Phase;
use super::worker::{Fault, drain_words};
use super::{TrainError, Trainer};

/// A step that computes for less than this says more about the scheduler than about the host.
const MEASURABLE_SECONDS: f64 = 0.02;

/// Sums over the whole batch.
pub(super) struct Totals {
    pub dense_gradient: Vec<i64>,
    /// Of the dense gradient and all experts' together.
    pub squared_norm: SquaredNorm,
    pub loss: i64,
    /// The controller's statistics, by layer.
    pub statistics: Vec<Vec<i64>>,
    /// Work per second, by rank; 0 where it could not be measured.
    pub rates: Vec<i64>,
}

impl Trainer {
    /// Sums every host's part of the step. Fails on all hosts alike if any unit was out of range.
    pub(super) async fn sum_over_hosts(
        &mut self,
        expert_gradients: &ExpertGradients,
        expert_rows: u64,
        mut statistics: Vec<Vec<i64>>,
    ) -> Result<Totals, TrainError> {
        self.watch.enter(Phase::Dense);
        let mut squared_norm = SquaredNorm::default();
        for gradient in expert_gradients.values() {
            squared_norm += self.kernels.model.squared_norm(gradient);
        }
        let (mut words, mut loss) = (Vec::new(), [0]);
        for mut worker in self.crew.scratches() {
            if words.is_empty() {
                words = std::mem::take(&mut worker.dense_gradient);
            }
            drain_words(&mut words, &mut worker.dense_gradient);
            loss[0] += std::mem::take(&mut worker.loss);
        }
        let mut faults = self.my_fault();
        let mut rates = self.my_word(self.work_per_second(expert_rows));

        let mut extras: Vec<&mut [i64]> = vec![&mut squared_norm.0, &mut loss, &mut faults, &mut rates];
        extras.extend(statistics.iter_mut().map(Vec::as_mut_slice));
        extras.iter().for_each(|extra| words.extend_from_slice(extra));
        self.all_reduce(&mut words).await?;
        for extra in extras.into_iter().rev() {
            let start = words.len() - extra.len();
            extra.copy_from_slice(&words[start..]);
            words.truncate(start);
        }

        self.check_faults(self.state.step + 1, &faults)?;
        squared_norm += self.kernels.model.squared_norm(&words);
        Ok(Totals { dense_gradient: words, squared_norm, loss: loss[0], statistics, rates })
    }

    /// An all-reduce outside the waves.
    pub(super) async fn all_reduce(&mut self, words: &mut [i64]) -> Result<(), TrainError> {
        self.watch.enter_wave(0, None);
        self.tracks[0].peers.all_reduce(words).await?;
        self.watch.enter(Phase::Dense);
        Ok(())
    }

    /// A word for each host, with this host's first fault in its own.
    pub(super) fn my_fault(&self) -> Vec<i64> {
        let first = self.crew.scratches().filter_map(|mut worker| worker.fault.take()).min();
        self.my_word(first.map_or(0, |fault| fault.0.get() as i64))
    }

    /// Fails with the first of all hosts' faults, if there is one.
    pub(super) fn check_faults(&self, step: u64, faults: &[i64]) -> Result<(), TrainError> {
        let first = faults.iter().filter_map(|&word| NonZeroU64::new(word as u64)).map(Fault).min();
        first.map_or(Ok(()), |fault| {
            Err(TrainError::Diverged { step, tensor: fault.describe(&self.kernels.model) })
        })
    }

    fn my_word(&self, word: i64) -> Vec<i64> {
        let mut words = vec![0; self.hosts];
        words[self.rank] = word;
        words
    }

    /// Multiplications by a weight, or by a key or value, for each second of computing in this step.
    fn work_per_second(&self, expert_rows: u64) -> i64 {
        let (model, config) = (&self.kernels.model, &self.job.spec.model);
        let looked_up = self.job.vocab * config.hidden;
        let attention = config.layers * config.seq_len * config.hidden;
        let per_token = model.dense_layout().parameters() - looked_up + attention;
        let tokens: usize = self.packs().map(|pack| pack.inputs.len()).sum();
        let work =
            tokens as f64 * per_token as f64 + expert_rows as f64 * model.expert_layout().parameters() as f64;
        let seconds = self.watch.seconds();
        let computing = seconds.dense + seconds.routing + seconds.experts;
        if computing < MEASURABLE_SECONDS { 0 } else { (work / computing) as i64 }
    }
}
