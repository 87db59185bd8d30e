//! The held-out sample. It depends on the data set, its size, `seq_len` and the packing, and not on the seed or
//! the mixture, so jobs that differ in those are scored on the same tokens.

use std::sync::Arc;

use crate::split::Part;
use crate::{DataConfig, DataError, Dataset, NO_LOSS, PackedSource, Sequence};

/// Sequences spaced evenly through each source's held-out tokens, source after source.
#[derive(Clone, Debug)]
pub struct Heldout {
    data: Arc<Dataset>,
    packed: Vec<Option<Arc<PackedSource>>>,
    seq_len: usize,
    /// `starts[s]` is the first sequence of source `s`; the last entry is the total.
    starts: Vec<usize>,
}

impl Heldout {
    /// Shares about `tokens` equally among the sources. Each gives at least one sequence, and no
    /// more than it holds.
    pub fn new(
        data: Arc<Dataset>,
        config: &DataConfig,
        tokens: usize,
        seq_len: usize,
    ) -> Result<Self, DataError> {
        data.start_caching();
        let packed = config.packed_sources(&data, seq_len)?;
        let mut starts = vec![0];
        for (source, conversations) in packed.iter().enumerate() {
            let in_stream = (data.heldout_tokens(source) - 1) / seq_len as u64;
            let available = conversations.as_ref().map_or(in_stream, |it| it.heldout_sequences());
            starts.push(starts[source] + (tokens / seq_len / packed.len()).min(available as usize).max(1));
        }
        Ok(Self { data, packed, seq_len, starts })
    }

    /// The size of the sample.
    pub fn sequences(&self) -> usize {
        self.starts[self.starts.len() - 1]
    }

    /// How many of the sample's sequences come from `source`; never 0.
    pub fn sequences_of(&self, source: usize) -> usize {
        self.starts[source + 1] - self.starts[source]
    }

    /// One sequence of the sample.
    pub fn read(&self, sequence: usize) -> Result<Sequence, DataError> {
        assert!(sequence < self.sequences());
        let source = self.starts.partition_point(|start| *start <= sequence) - 1;
        let (index, count) = ((sequence - self.starts[source]) as u64, self.sequences_of(source) as u64);
        let from_stream = || {
            let stride = (self.data.heldout_tokens(source) - 1) / count;
            self.data.read_stream(source, Part::Heldout, index * stride, self.seq_len)
        };
        match &self.packed[source] {
            None => from_stream(),
            Some(packed) if packed.heldout_sequences() > 0 => {
                packed.read(&self.data, Part::Heldout, index * packed.heldout_sequences() / count)
            }
            Some(_) => {
                let mut padding = from_stream()?;
                padding.targets.fill(NO_LOSS);
                Ok(padding)
            }
        }
    }
}
