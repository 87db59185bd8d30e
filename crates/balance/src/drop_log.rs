//! The records of the drop log, which names every assignment that was dropped or rerouted, and their encoding.
//!
//! Invariant: a step without rerouting is encoded as it was before rerouting existed, so old logs stay readable.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::AccountingError;

/// About the most that a run takes beside its lists.
const RUN_HEAD_BYTES: usize = 16;
/// A long run is sorted in parts, since a record takes 16 bytes meanwhile. A collapsed router has all its records in a few runs.
const SORTED_AT_ONCE_MIN: u64 = 1 << 15;
const SORTED_PARTS_MAX: u64 = 32;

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
#[derive(Deserialize)]
struct Run {
    layer: u32,
    expert: u32,
    fate: Fate<Vec<u32>>,
    token_gaps: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
enum Fate<Takers> {
    Capacity,
    Allowance,
    /// With the expert that each token went to. A list is stored as its length, and then its items.
    Rerouted(Takers),
}

/// The records of a step in progress. Without steering most assignments may have one, so each takes only a few bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StepLog {
    /// By layer, expert and the reason for a drop.
    runs: BTreeMap<(u32, u32, Option<DropReason>), OpenRun>,
}

/// A [`Run`] whose tokens come in any order. Both of its lists are postcard's integers, end to end.
#[derive(Clone, Default, Serialize, Deserialize)]
struct OpenRun {
    last_token: u64,
    token_gaps: Vec<u8>,
    takers: Vec<u8>,
}

impl OpenRun {
    fn push_token(&mut self, token: u64) {
        let gap = token.wrapping_sub(std::mem::replace(&mut self.last_token, token));
        append(&mut self.token_gaps, gap as i64);
    }

    fn tokens(&self) -> impl Iterator<Item = u64> {
        integers(&self.token_gaps).scan(0u64, |token, gap| {
            *token = token.wrapping_add_signed(gap);
            Some(*token)
        })
    }

    /// Appends the last two fields of its [`Run`], without holding that.
    fn encode(self, reason: Option<DropReason>, bytes: &mut Vec<u8>) {
        let extend =
            |(count, least, most): (u64, u64, u64), token| (count + 1, least.min(token), most.max(token));
        let (count, least, most) = self.tokens().fold((0, u64::MAX, 0), extend);
        match reason {
            Some(DropReason::Capacity) => append(bytes, Fate::<u64>::Capacity),
            Some(DropReason::Allowance) => append(bytes, Fate::<u64>::Allowance),
            None => append(bytes, Fate::Rerouted(count)),
        }
        let parts = count.div_ceil(SORTED_AT_ONCE_MIN).min(SORTED_PARTS_MAX);
        let (mut gaps, mut last, mut first) = (Vec::with_capacity(self.token_gaps.len()), 0, Some(least));
        while let Some(part) = first.map(|it| it..=it.saturating_add((most - least) / parts)) {
            let takers = integers::<u32>(&self.takers).chain(std::iter::repeat(0));
            let mut records = Vec::from_iter(self.tokens().zip(takers).filter(|it| part.contains(&it.0)));
            records.sort_unstable();
            for (token, taker) in records {
                append(&mut gaps, token - std::mem::replace(&mut last, token));
                if reason.is_none() {
                    append(bytes, taker);
                }
            }
            first = part.end().checked_add(1).filter(|&it| it <= most);
        }
        append(bytes, count);
        bytes.extend(gaps);
    }
}

fn append(bytes: &mut Vec<u8>, value: impl Serialize) {
    *bytes = postcard::to_extend(&value, std::mem::take(bytes)).expect("integers always encode");
}

fn integers<Integer: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = Integer> {
    std::iter::from_fn(move || {
        let integer;
        (integer, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(integer)
    })
}

impl StepLog {
    /// Adds one record.
    pub fn push(&mut self, record: LogRecord) {
        let (layer, token, expert) = record.assignment();
        let run = self.runs.entry((layer, expert, record.dropped().map(|drop| drop.reason))).or_default();
        run.push_token(token);
        record.rerouted().into_iter().for_each(|rerouted| append(&mut run.takers, rerouted.to));
    }

    /// Adds the records of another part of the same step.
    pub fn merge(&mut self, other: &Self) {
        for (&key, part) in &other.runs {
            let run = self.runs.entry(key).or_default();
            part.tokens().for_each(|token| run.push_token(token));
            run.takers.extend(&part.takers);
        }
    }

    /// The bytes do not depend on the order in which the records were added.
    pub fn encode(mut self) -> Vec<u8> {
        self.runs
            .values_mut()
            .flat_map(|run| [&mut run.token_gaps, &mut run.takers])
            .for_each(Vec::shrink_to_fit);
        let open_bytes =
            self.runs.values().map(|run| RUN_HEAD_BYTES + run.token_gaps.len() + run.takers.len());
        let mut bytes = Vec::with_capacity(open_bytes.sum());
        append(&mut bytes, self.runs.len());
        for ((layer, expert, reason), run) in self.runs {
            append(&mut bytes, (layer, expert));
            run.encode(reason, &mut bytes);
        }
        bytes
    }
}

/// Encodes one step's records. The bytes do not depend on their order.
pub fn encode_log(records: Vec<LogRecord>) -> Vec<u8> {
    let mut log = StepLog::default();
    records.into_iter().for_each(|record| log.push(record));
    log.encode()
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
