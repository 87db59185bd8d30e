//! The training sequences of every step. Held-out tokens never appear in them.

use std::sync::Arc;

use trimtab_numerics::Random;

use crate::mixture::{Draw, Mixture};
use crate::shuffle::permute;
use crate::split::Part;
use crate::{DataConfig, DataError, Dataset, Order, PackedSource, Position, Sequence, SkipSteps};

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
    pub(crate) data: Arc<Dataset>,
    pub(crate) packed: Vec<Option<Arc<PackedSource>>>,
    /// By source, what keys its order.
    pub(crate) keys: Vec<u32>,
    pub(crate) mixture: Mixture,
    pub(crate) skips: SkipSteps,
    /// What a fork has from its parent.
    pub(crate) past: Position,
    pub(crate) order: Order,
    pub(crate) seq_len: usize,
    seed: u64,
}

fn sequences_in_pass(data: &Dataset, source: usize, packed: Option<&PackedSource>, seq_len: usize) -> u64 {
    packed.map_or_else(|| data.train_tokens(source) / seq_len as u64, PackedSource::train_sequences).max(1)
}

impl DataConfig {
    /// The sequences in one pass over each source that is trained on, by its name.
    pub fn sequences_in_epoch<'a>(
        &self,
        data: &'a Dataset,
        seq_len: usize,
    ) -> Result<Vec<(&'a str, u64)>, DataError> {
        let sources = self.packed_sources(data, seq_len)?.into_iter().zip(data.source_names()).enumerate();
        let trained = sources.filter(|(_, (_, name))| self.draws_on(name));
        Ok(trained
            .map(|(source, (packed, name))| {
                (name, sequences_in_pass(data, source, packed.as_deref(), seq_len))
            })
            .collect())
    }
}

impl Batches {
    /// Fails if the mixture names a source that the data set lacks, or one that has no sequence to give.
    pub fn new(
        data: Arc<Dataset>,
        config: &DataConfig,
        seed: u64,
        shape: BatchShape,
    ) -> Result<Self, DataError> {
        Self::planned(data, config, seed, shape.seq_len, &[(1, shape.sequences as u64)]).map(Self::cached)
    }

    /// The same for a `ramp`, which has the first batch and the sequences of each size. Data on S3 is not copied here.
    pub fn planned(
        data: Arc<Dataset>,
        config: &DataConfig,
        seed: u64,
        seq_len: usize,
        ramp: &[(u64, u64)],
    ) -> Result<Self, DataError> {
        let position = config.position.as_ref();
        let key = |(number, name)| position.and_then(|it| it.sources.get(name)).map_or(number, |it| it.key);
        Ok(Self {
            mixture: Mixture::resolve(config, &data, ramp)?,
            packed: config.packed_sources(&data, seq_len)?,
            keys: (0..).zip(data.source_names()).map(key).collect(),
            skips: config.skip_steps.clone(),
            past: position.cloned().unwrap_or_default(),
            order: config.order,
            data,
            seq_len,
            seed,
        })
    }

    /// From now on, data on S3 is read through this machine's cache.
    pub fn cached(self) -> Self {
        self.data.start_caching();
        self
    }

    /// The sequences in a step's batch.
    pub fn sequences(&self, step: u64) -> usize {
        self.mixture.sequences(self.batch_of(step)) as usize
    }

    /// One sequence of a step's batch. Steps count from 1.
    pub fn read(&self, step: u64, sequence: usize) -> Result<Sequence, DataError> {
        assert!(sequence < self.sequences(step));
        let batch = self.batch_of(step);
        let draw = self.mixture.draw(batch, self.slot(batch, sequence as u64));
        match &self.packed[draw.source] {
            Some(packed) => packed.read(&self.data, Part::Train, self.pick(draw, packed.train_sequences())),
            None => self.data.read_stream(draw.source, Part::Train, self.position(draw), self.seq_len),
        }
    }

    /// The share of each source at `step`, by number. They add up to 1.
    pub fn weights(&self, step: u64) -> Vec<f64> {
        self.mixture.weights(self.batch_of(step))
    }

    /// The steps before a [`Position`](crate::Position) get the first batch after it.
    fn batch_of(&self, step: u64) -> u64 {
        self.skips.batch_of(step).max(self.mixture.first_step())
    }

    pub(crate) fn sequences_in_pass(&self, source: usize) -> u64 {
        sequences_in_pass(&self.data, source, self.packed[source].as_deref(), self.seq_len)
    }

    /// Sources are scattered through the batch, so that no routing round, partition or host sees only one.
    fn slot(&self, batch: u64, sequence: u64) -> u64 {
        if self.order == Order::Sequential && !self.mixture.is_mixed(batch) {
            return sequence;
        }
        let random = Random::new(self.seed, "batch").fork(batch + self.past.skipped);
        permute(random, self.mixture.sequences(batch), sequence)
    }

    /// Where a draw starts in its source's training tokens.
    fn position(&self, draw @ Draw { source, number }: Draw) -> u64 {
        let (tokens, seq_len) = (self.data.train_tokens(source), self.seq_len as u64);
        match self.order {
            Order::Sequential => (u128::from(number) * u128::from(seq_len) % u128::from(tokens)) as u64,
            Order::Shuffled => {
                let windows = self.sequences_in_pass(source);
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
        Random::new(self.seed, "pass").fork(self.keys[source].into()).fork(number / sequences)
    }
}
