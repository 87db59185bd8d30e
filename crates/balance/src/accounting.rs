//! Token accounting for one layer of one step, and the records of the drop log.
//!
//! Counts and checksums are wrapping sums, so hosts may add their parts in any order. The check passes only if
//! every routed (token, expert) was dropped or else processed exactly once in each direction.

use serde::{Deserialize, Serialize};
use trimtab_numerics::Random;

/// A count of assignments, with a checksum of which they were that does not depend on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentSum {
    /// How many assignments were added.
    pub count: i64,
    /// The wrapping sum of their hashes.
    pub checksum: i64,
}

impl AssignmentSum {
    /// Adds one assignment; `token` is its index in the step's batch.
    #[inline]
    pub fn add(&mut self, token: u64, expert: u32) {
        let hash = Random::new(0, "").fork(u64::from(expert)).bits(token);
        self.merge(Self { count: 1, checksum: hash as i64 });
    }

    /// Adds all the assignments of another sum.
    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

/// What senders and experts saw of one layer's assignments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerAssignments {
    /// Chosen by the router, as counted by senders.
    pub routed: AssignmentSum,
    /// Past capacity, as counted by senders.
    pub dropped: AssignmentSum,
    /// Processed in the forward pass, as counted by experts.
    pub forward: AssignmentSum,
    /// Processed in the backward pass, as counted by experts.
    pub backward: AssignmentSum,
}

impl LayerAssignments {
    /// Checks the sums over all hosts.
    pub fn check(&self) -> Result<(), AccountingError> {
        for (pass, processed) in [("forward", self.forward), ("backward", self.backward)] {
            let mut accounted = processed;
            accounted.merge(self.dropped);
            if accounted.count != self.routed.count {
                let (routed, dropped) = (self.routed.count, self.dropped.count);
                return Err(AccountingError::Count { pass, routed, dropped, processed: processed.count });
            }
            if accounted != self.routed {
                return Err(AccountingError::Checksum { pass });
            }
        }
        Ok(())
    }
}

/// Why a step fails the token accounting.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccountingError {
    /// Rows were lost or repeated.
    #[error(
        "{routed} assignments were routed, but {dropped} dropped and {processed} processed in the {pass} pass"
    )]
    Count {
        /// `forward` or `backward`.
        pass: &'static str,
        /// Assignments routed.
        routed: i64,
        /// Assignments dropped.
        dropped: i64,
        /// Assignments processed.
        processed: i64,
    },
    /// As many rows were processed as routed, but not the same ones.
    #[error("the assignments processed in the {pass} pass are not those that were routed")]
    Checksum {
        /// `forward` or `backward`.
        pass: &'static str,
    },
    /// Stored drop records cannot be read.
    #[error("the drop records are damaged")]
    Damaged,
}

/// Why an assignment was not processed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DropReason {
    /// The expert's queue was full.
    Capacity,
    /// The token's batch partition had used up its part of the expert's capacity.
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

/// The drops of one expert for one reason. Tokens ascend, and each is stored as its distance from
/// the one before, which postcard writes in a byte or two.
#[derive(Serialize, Deserialize)]
struct Run {
    layer: u32,
    expert: u32,
    reason: DropReason,
    token_gaps: Vec<u64>,
}

/// Encodes one step's drops. The bytes do not depend on the order of `drops`.
pub fn encode_drops(mut drops: Vec<DropRecord>) -> Vec<u8> {
    let run_of = |drop: &DropRecord| (drop.layer, drop.expert, drop.reason);
    drops.sort_unstable_by_key(|drop| (run_of(drop), drop.token));
    let encode = |run: &[DropRecord]| {
        let (layer, expert, reason) = run_of(&run[0]);
        let gaps = run.iter().scan(0, |last, drop| Some(drop.token - std::mem::replace(last, drop.token)));
        Run { layer, expert, reason, token_gaps: gaps.collect() }
    };
    let runs: Vec<Run> = drops.chunk_by(|a, b| run_of(a) == run_of(b)).map(encode).collect();
    postcard::to_stdvec(&runs).expect("integers always encode")
}

/// Decodes one step's drops, sorted by layer, token and expert.
pub fn decode_drops(step: u64, bytes: &[u8]) -> Result<Vec<DropRecord>, AccountingError> {
    let mut drops = Vec::new();
    visit_drops(step, bytes, |drop| {
        drops.push(drop);
        Some(())
    })?;
    drops.sort_unstable();
    Ok(drops)
}

/// Shows `visit` each of one step's drops, without holding them all. It returns `None` for one that is impossible.
pub fn visit_drops(
    step: u64,
    bytes: &[u8],
    mut visit: impl FnMut(DropRecord) -> Option<()>,
) -> Result<(), AccountingError> {
    let mut read = || {
        let (runs, mut rest) = postcard::take_from_bytes::<usize>(bytes).ok()?;
        for _ in 0..runs {
            let (Run { layer, expert, reason, token_gaps }, after) = postcard::take_from_bytes(rest).ok()?;
            rest = after;
            let mut token = 0u64;
            for gap in token_gaps {
                token = token.checked_add(gap)?;
                visit(DropRecord { step, layer, token, expert, reason })?;
            }
        }
        rest.is_empty().then_some(())
    };
    read().ok_or(AccountingError::Damaged)
}
