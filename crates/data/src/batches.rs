//! The training sequences of every step. Held-out tokens never appear in them.

use std::sync::Arc;

use trimtab_numerics::Random;

use crate::mixture::{Draw, Mixture};
use crate::shuffle::permute;
use crate::split::Part;
use crate::{DataConfig, DataError, Dataset, Order, PackedSource, Sequence};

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
    packed: Vec<Option<Arc<PackedSource>>>,
    mixture: Mixture,
    order: Order,
    seed: u64,
    shape: BatchShape,
}

impl Batches {
    /// Fails if the mixture names a source that the data set lacks, or one that has no sequence to give.
    pub fn new(
        data: Arc<Dataset>,
        config: &DataConfig,
        seed: u64,
        shape: BatchShape,
    ) -> Result<Self, DataError> {
        let mixture = Mixture::resolve(config, &data, shape.sequences as u64)?;
        data.start_caching();
        let packed = config.packed_sources(&data, shape.seq_len)?;
        Ok(Self { data, packed, mixture, order: config.order, seed, shape })
    }

    /// One sequence of a step's batch. Steps count from 1.
    pub fn read(&self, step: u64, sequence: usize) -> Result<Sequence, DataError> {
        assert!(sequence < self.shape.sequences);
        let draw = self.mixture.draw(step, self.slot(step, sequence as u64));
        match &self.packed[draw.source] {
            Some(packed) => packed.read(&self.data, Part::Train, self.pick(draw, packed.train_sequences())),
            None => self.data.read_stream(draw.source, Part::Train, self.position(draw), self.shape.seq_len),
        }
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
    fn position(&self, draw @ Draw { source, number }: Draw) -> u64 {
        let (tokens, seq_len) = (self.data.train_tokens(source), self.shape.seq_len as u64);
        match self.order {
            Order::Sequential => (u128::from(number) * u128::from(seq_len) % u128::from(tokens)) as u64,
            Order::Shuffled => {
                let windows = (tokens / seq_len).max(1);
                // Each pass cuts the source in new places, so no remainder is left out for good.
                self.pass(draw, windows).below(0, tokens) + self.pick(draw, windows) * seq_len
            }
        }
    }

    /// Which of the `sequences` of a pass over its source a draw takes.
    fn pick(&self, draw: Draw, sequences: u64) -> u64 {
        match self.order {
            Order::Sequential => draw.number % sequences,
            Order::Shuffled => {
                permute(self.pass(draw, sequences).fork(1), sequences, draw.number % sequences)
            }
        }
    }

    fn pass(&self, Draw { source, number }: Draw, sequences: u64) -> Random {
        Random::new(self.seed, "pass").fork(source as u64).fork(number / sequences)
    }
}
