//! Where a fork's data goes on, if its own keys could not have led there.
//!
//! Invariants:
//! - A source that keeps its name and its tokens goes on with its next sequence, in the order that it had.
//! - If the data, the shares and the batch's shape stay the same, so do the batches.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Batches, Order};

/// The `[data.position]` section, which only a fork sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    /// The batches up to this one are past, and cannot be read any more.
    pub step: u32,
    /// How many batches had been skipped by then.
    pub skipped: u64,
    /// How many batches the phase in force had given. Quotas are rounded within a phase, so one that goes on is not cut.
    pub batches_in_phase: u32,
    /// Each source at the start of that phase. One that is left out had given nothing.
    pub sources: BTreeMap<String, SourcePosition>,
}

/// How far one source has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourcePosition {
    /// Keys its order. It is the source's number in the first data set that had it.
    pub key: u32,
    /// How many sequences it has given.
    pub sequences: u64,
}

impl Batches {
    /// The position with which the batches of a `fork` go on from `step` of these. Only the step of its own counts.
    pub fn position_for(&self, fork: &Self, step: u64) -> Position {
        let batch = self.skips.batch_of(step);
        let goes_on = self.data.digest() == fork.data.digest()
            && self.seq_len == fork.seq_len
            && self.mixture.has_quotas_of(batch + 1, &fork.mixture, step + 1);
        let (batches_in_phase, drawn) = self.mixture.progress_before(batch + 1, goes_on);
        let carry = |(source, name): (usize, &str)| {
            let same = fork.data.find_source_of(&self.data, source)?;
            let sequences = self.converted(source, drawn[source], fork, same);
            Some((name.to_owned(), SourcePosition { key: self.keys[source], sequences }))
        };
        Position {
            step: step as u32,
            skipped: self.skipped_before + (batch - step),
            batches_in_phase: batches_in_phase as u32,
            sources: self.data.source_names().into_iter().enumerate().filter_map(carry).collect(),
        }
    }

    /// The sequences of the fork's length that stand for those which a source has given.
    fn converted(&self, source: usize, sequences: u64, fork: &Self, same: usize) -> u64 {
        let scaled =
            |by: u64, over: u64| (u128::from(sequences) * u128::from(by)).div_ceil(over.into()) as u64;
        let (in_pass, in_its_pass) = (self.sequences_in_pass(source), fork.sequences_in_pass(same));
        match self.order {
            _ if self.seq_len == fork.seq_len => sequences,
            // What has been read lies all over the source, and sequences of another length cannot avoid it.
            Order::Shuffled => sequences.div_ceil(in_pass) * in_its_pass,
            Order::Sequential if self.packed[source].is_some() => scaled(in_its_pass, in_pass),
            Order::Sequential => scaled(self.seq_len as u64, fork.seq_len as u64),
        }
    }
}
