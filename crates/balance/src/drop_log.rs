//! The records of the drop log, which names every assignment that was dropped or rerouted, and their encoding.
//!
//! Invariant: a step without rerouting is encoded as it was before rerouting existed, so old logs stay readable.

use serde::{Deserialize, Serialize};

use crate::AccountingError;

/// Why an assignment was not processed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DropReason {
    /// The expert's queue was full.
    Capacity,
    /// The token's batch partition had used up its part of the expert's capacity. Only logs of earlier versions have it.
    Allowance,
}

/// One dropped assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DropRecord {
    /// The step, from 1.
    pub step: u64,
    /// The layer, from 0.
    pub layer: u32,
    /// The token's index in the step's batch.
    pub token: u64,
    /// The expert that it chose.
    pub expert: u32,
    /// Why it was dropped.
    pub reason: DropReason,
}

/// One assignment that went to another expert, because the one that it chose was full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RerouteRecord {
    /// The step, from 1.
    pub step: u64,
    /// The layer, from 0.
    pub layer: u32,
    /// The token's index in the step's batch.
    pub token: u64,
    /// The expert that was full.
    pub expert: u32,
    /// The expert that processed it.
    pub to: u32,
}

/// A record of either kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogRecord {
    /// No expert processed the assignment.
    Dropped(DropRecord),
    /// Another expert did.
    Rerouted(RerouteRecord),
}

impl LogRecord {
    /// The record, if it is of a drop.
    pub fn dropped(self) -> Option<DropRecord> {
        if let Self::Dropped(record) = self { Some(record) } else { None }
    }

    /// The record, if it is of a rerouted assignment.
    pub fn rerouted(self) -> Option<RerouteRecord> {
        if let Self::Rerouted(record) = self { Some(record) } else { None }
    }

    /// The layer, the token, and the expert that was full.
    pub fn assignment(self) -> (u32, u64, u32) {
        let (Self::Dropped(DropRecord { layer, token, expert, .. })
        | Self::Rerouted(RerouteRecord { layer, token, expert, .. })) = self;
        (layer, token, expert)
    }
}

/// The records of one expert with one fate. Tokens ascend, and each is stored as its distance from
/// the one before, which postcard writes in a byte or two.
#[derive(Serialize, Deserialize)]
struct Run {
    layer: u32,
    expert: u32,
    fate: Fate,
    token_gaps: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
enum Fate {
    Capacity,
    Allowance,
    /// With the expert that each token went to.
    Rerouted(Vec<u32>),
}

/// Encodes one step's records. The bytes do not depend on their order.
pub fn encode_log(mut records: Vec<LogRecord>) -> Vec<u8> {
    let run_of = |record: &LogRecord| {
        let (layer, _, expert) = record.assignment();
        (layer, expert, record.dropped().map(|drop| drop.reason))
    };
    records.sort_unstable_by_key(|record| (run_of(record), record.assignment().1));
    let encode = |run: &[LogRecord]| {
        let (layer, expert, reason) = run_of(&run[0]);
        let fate = match reason {
            Some(DropReason::Capacity) => Fate::Capacity,
            Some(DropReason::Allowance) => Fate::Allowance,
            None => Fate::Rerouted(run.iter().filter_map(|record| Some(record.rerouted()?.to)).collect()),
        };
        let tokens = run.iter().map(|record| record.assignment().1);
        let gaps = tokens.scan(0, |last, token| Some(token - std::mem::replace(last, token)));
        Run { layer, expert, fate, token_gaps: gaps.collect() }
    };
    let runs: Vec<Run> = records.chunk_by(|a, b| run_of(a) == run_of(b)).map(encode).collect();
    postcard::to_stdvec(&runs).expect("integers always encode")
}

/// Decodes one step's records. The drops come first, and each kind is sorted by layer, token and expert.
pub fn decode_log(step: u64, bytes: &[u8]) -> Result<Vec<LogRecord>, AccountingError> {
    let mut records = Vec::new();
    visit_log(step, bytes, |record| {
        records.push(record);
        Some(())
    })?;
    records.sort_unstable();
    Ok(records)
}

/// Shows `visit` each of one step's records, without holding them all. It returns `None` for one that is impossible.
pub fn visit_log(
    step: u64,
    bytes: &[u8],
    mut visit: impl FnMut(LogRecord) -> Option<()>,
) -> Result<(), AccountingError> {
    let mut read = || {
        let (runs, mut rest) = postcard::take_from_bytes::<usize>(bytes).ok()?;
        for _ in 0..runs {
            let (Run { layer, expert, fate, token_gaps }, after) = postcard::take_from_bytes(rest).ok()?;
            rest = after;
            let mut token = 0u64;
            for (index, gap) in token_gaps.into_iter().enumerate() {
                token = token.checked_add(gap)?;
                let dropped = |reason| LogRecord::Dropped(DropRecord { step, layer, token, expert, reason });
                visit(match &fate {
                    Fate::Capacity => dropped(DropReason::Capacity),
                    Fate::Allowance => dropped(DropReason::Allowance),
                    Fate::Rerouted(takers) => LogRecord::Rerouted(RerouteRecord {
                        step,
                        layer,
                        token,
                        expert,
                        to: *takers.get(index)?,
                    }),
                })?;
            }
        }
        rest.is_empty().then_some(())
    };
    read().ok_or(AccountingError::Damaged)
}
