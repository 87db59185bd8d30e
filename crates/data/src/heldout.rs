//! The held-out sample. It depends on the data set, its size and `seq_len`, and not on the seed or
//! the mixture, so jobs that differ in those are scored on the same tokens.

use std::sync::Arc;

use crate::encoding::{remove_mask, split_example};
use crate::split::Part;
use crate::{DataError, Dataset};

/// Sequences spaced evenly through each source's held-out tokens, source after source.
#[derive(Clone, Debug)]
pub struct Heldout {
    data: Arc<Dataset>,
    seq_len: usize,
    /// `starts[s]` is the first sequence of source `s`; the last entry is the total.
    starts: Vec<usize>,
}

impl Heldout {
    /// Shares about `tokens` equally among the sources. Each gives at least one sequence, and no
    /// more than it holds.
    pub fn new(data: Arc<Dataset>, tokens: usize, seq_len: usize) -> Self {
        let sources = data.source_names().len();
        let mut starts = vec![0];
        for source in 0..sources {
            let available = (data.heldout_tokens(source) as usize - 1) / seq_len;
            starts.push(starts[source] + (tokens / seq_len / sources).min(available).max(1));
        }
        Self { data, seq_len, starts }
    }

    /// The size of the sample.
    pub fn sequences(&self) -> usize {
        self.starts[self.starts.len() - 1]
    }

    /// How many of the sample's sequences come from `source`; never 0.
    pub fn sequences_of(&self, source: usize) -> usize {
        self.starts[source + 1] - self.starts[source]
    }

    /// Like [`Batches::read`](crate::Batches::read), for a sequence of the sample.
    pub fn read(&self, sequence: usize, tokens: &mut [u32]) -> Result<usize, DataError> {
        self.read_stored(sequence, tokens).inspect(|_| remove_mask(tokens, self.data.vocab()))
    }

    /// Like [`Batches::read_example`](crate::Batches::read_example), for a sequence of the sample.
    pub fn read_example(
        &self,
        sequence: usize,
        inputs: &mut [u32],
        targets: &mut [u32],
    ) -> Result<usize, DataError> {
        let mut stored = vec![0; self.seq_len + 1];
        let source = self.read_stored(sequence, &mut stored)?;
        split_example(&stored, self.data.vocab(), inputs, targets);
        Ok(source)
    }

    fn read_stored(&self, sequence: usize, tokens: &mut [u32]) -> Result<usize, DataError> {
        assert!(sequence < self.sequences());
        assert_eq!(tokens.len(), self.seq_len + 1);
        let source = self.starts.partition_point(|start| *start <= sequence) - 1;
        let stride = (self.data.heldout_tokens(source) - 1) / self.sequences_of(source) as u64;
        self.data.read(source, Part::Heldout, (sequence - self.starts[source]) as u64 * stride, tokens)?;
        Ok(source)
    }
}
