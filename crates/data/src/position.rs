//! Where a fork's data goes on, if its own keys could not have led there.
//!
//! Invariants:
//! - A source that keeps its name and its tokens goes on with its next sequence, in the order that it had, also if
//!   the forks in between lacked it.
//! - If the data, the shares and the batch's shape stay the same, so do the batches.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::mixture::Progress;
use crate::{Batches, DataError, Order};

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
    /// The sources of earlier data sets that this one lacks, for a later fork that has them again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_sources: Vec<LeftSource>,
    /// What rounding had left over at the start of that phase, if the job carries that. See [`crate::DataConfig::carries_quotas`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remainders: Vec<u32>,
    /// How many phases had ended before that one, as far as rounding depends on it.
    pub phases: Option<u8>,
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

/// A source as a job left it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LeftSource {
    name: String,
    /// Of its tokens.
    digest: blake3::Hash,
    /// The length of the sequences that it has given.
    seq_len: u32,
    key: u32,
    sequences: u64,
}

impl Batches {
    /// The position with which the batches of a `fork` go on from `step` of these. Only the step of its own counts.
    pub fn position_for(&self, fork: &Self, step: u64) -> Result<Position, DataError> {
        let batch = self.skips.batch_of(step);
        let goes_on = self.data.digest() == fork.data.digest()
            && self.seq_len == fork.seq_len
            && self.mixture.has_quotas_of(batch + 1, &fork.mixture, step + 1);
        let Progress { steps, drawn, remainders, phases } = self.mixture.progress_before(batch + 1, goes_on);
        let mut position = Position {
            step: step as u32,
            skipped: self.past.skipped + (batch - step),
            batches_in_phase: steps as u32,
            remainders: if self.data.digest() == fork.data.digest() { remainders } else { Vec::new() },
            phases: (phases > 0 && fork.keys.len() > 1).then_some(phases),
            ..Position::default()
        };
        let own = self.data.manifest().sources.iter().zip(&self.keys).zip(drawn).map(
            |((source, &key), sequences)| LeftSource {
                name: source.name.clone(),
                digest: source.blake3,
                seq_len: self.seq_len as u32,
                key,
                sequences,
            },
        );
        for left in own.chain(self.past.left_sources.iter().cloned()) {
            match fork.data.find_source(&left.name, left.digest) {
                Some(source) => {
                    let sequences = fork.converted(&left, source)?;
                    position.sources.insert(left.name, SourcePosition { key: left.key, sequences });
                }
                None if left.sequences > 0 => position.left_sources.push(left),
                None => {}
            }
        }
        Ok(position)
    }

    /// The sequences of this length that stand for those which `source` had given when it was `left`.
    fn converted(&self, left: &LeftSource, source: usize) -> Result<u64, DataError> {
        let (sequences, seq_len, in_pass) =
            (left.sequences, left.seq_len as usize, self.sequences_in_pass(source));
        if seq_len == self.seq_len {
            return Ok(sequences);
        }
        let packed_then =
            self.packed[source].as_ref().map(|_| self.data.packed(source, seq_len)).transpose()?;
        let in_stream = self.data.train_tokens(source) / seq_len as u64;
        let in_its_pass = packed_then.as_ref().map_or(in_stream, |it| it.train_sequences()).max(1);
        Ok(match (self.order, packed_then.zip(self.packed[source].as_ref())) {
            // What has been read lies all over the source, and sequences of another length cannot avoid it.
            (Order::Shuffled, _) => sequences.div_ceil(in_its_pass) * in_pass,
            (Order::Sequential, Some((then, now))) => {
                sequences / in_its_pass * in_pass
                    + now.sequence_like(&self.data, &then, sequences % in_its_pass)?
            }
            (Order::Sequential, None) => {
                (u128::from(sequences) * seq_len as u128).div_ceil(self.seq_len as u128) as u64
            }
        })
    }
}
