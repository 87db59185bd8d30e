//! The training sequences of every step. Held-out tokens never appear in them.

use std::sync::Arc;

use trimtab_numerics::Random;

use crate::encoding::{remove_mask, split_example};
use crate::mixture::{Draw, Mixture};
use crate::shuffle::permute;
use crate::split::Part;
use crate::{DataConfig, DataError, Dataset, Order};

/// The size of a step's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchShape {
    /// Sequences in a step.
    pub sequences: usize,
    /// Tokens predicted in a sequence.
    pub seq_len: usize,
}

/// A job's training sequences.
#[derive(Clone, Debug)]
pub struct Batches {
    data: Arc<Dataset>,
    mixture: Mixture,
    order: Order,
    seed: u64,
    shape: BatchShape,
}

impl Batches {
    /// Fails if the mixture names a source that the data set lacks.
    pub fn new(
        data: Arc<Dataset>,
        config: &DataConfig,
        seed: u64,
        shape: BatchShape,
    ) -> Result<Self, DataError> {
        let mixture = Mixture::resolve(config, &data, shape.sequences as u64)?;
        Ok(Self { data, mixture, order: config.order, seed, shape })
    }

    /// Fills `tokens`, which holds `seq_len + 1`, and returns the number of their source.
    /// The inputs are all but the last, and the targets all but the first. Steps count from 1.
    pub fn read(&self, step: u64, sequence: usize, tokens: &mut [u32]) -> Result<usize, DataError> {
        self.read_stored(step, sequence, tokens).inspect(|_| remove_mask(tokens, self.data.vocab()))
    }

    /// Like [`Self::read`], but fills `seq_len` inputs and their targets, and applies the loss mask: a target is
    /// [`NO_LOSS`](crate::NO_LOSS) where the model is not to learn it. That may hold for all of them.
    pub fn read_example(
        &self,
        step: u64,
        sequence: usize,
        inputs: &mut [u32],
        targets: &mut [u32],
    ) -> Result<usize, DataError> {
        let mut stored = vec![0; self.shape.seq_len + 1];
        let source = self.read_stored(step, sequence, &mut stored)?;
        split_example(&stored, self.data.vocab(), inputs, targets);
        Ok(source)
    }

    fn read_stored(&self, step: u64, sequence: usize, tokens: &mut [u32]) -> Result<usize, DataError> {
        assert!(sequence < self.shape.sequences);
        assert_eq!(tokens.len(), self.shape.seq_len + 1);
        let draw = self.mixture.draw(step, self.slot(step, sequence as u64));
        self.data.read(draw.source, Part::Train, self.position(draw), tokens)?;
        Ok(draw.source)
    }

    /// The share of each source at `step`, by number. They add up to 1.
    pub fn weights(&self, step: u64) -> Vec<f64> {
        self.mixture.weights(step)
    }

    /// Sources are scattered through the batch, so that no routing round, partition or host sees only one.
    fn slot(&self, step: u64, sequence: u64) -> u64 {
        if self.order == Order::Sequential && !self.mixture.is_mixed(step) {
            return sequence;
        }
        permute(Random::new(self.seed, "batch").fork(step), self.shape.sequences as u64, sequence)
    }

    /// Where a draw starts in its source's training tokens.
    fn position(&self, Draw { source, number }: Draw) -> u64 {
        let (tokens, seq_len) = (self.data.train_tokens(source), self.shape.seq_len as u64);
        match self.order {
            Order::Sequential => (u128::from(number) * u128::from(seq_len) % u128::from(tokens)) as u64,
            Order::Shuffled => {
                let windows = (tokens / seq_len).max(1);
                let pass = Random::new(self.seed, "pass").fork(source as u64).fork(number / windows);
                // Each pass cuts the source in new places, so no remainder is left out for good.
                let offset = pass.below(0, tokens);
                offset + permute(pass.fork(1), windows, number % windows) * seq_len
            }
        }
    }
}
