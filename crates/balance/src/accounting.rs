//! Token accounting for one layer of one step.
//!
//! Counts and checksums are wrapping sums, so hosts may add their parts in any order. The check passes only if
//! every routed (token, expert) was dropped or else processed exactly once in each direction, and if the drop log
//! explains every difference that rerouting made.

use serde::{Deserialize, Serialize};
use trimtab_numerics::Random;

use crate::LogRecord;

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
    /// Chosen by the router or by rerouting, as counted by senders.
    pub routed: AssignmentSum,
    /// Past capacity, as counted by senders.
    pub dropped: AssignmentSum,
    /// Processed in the forward pass, as counted by experts.
    pub forward: AssignmentSum,
    /// Processed in the backward pass, as counted by experts.
    pub backward: AssignmentSum,
    /// All that senders who rerouted any had chosen before, and where the drop log says that rerouted ones went.
    pub before_rerouting: AssignmentSum,
    /// All that those senders had chosen afterwards, and where the drop log says that rerouted ones came from.
    pub after_rerouting: AssignmentSum,
    /// The drop log's records of rerouted assignments.
    pub rerouted: u64,
}

impl LayerAssignments {
    /// Adds what another host saw.
    pub fn merge(&mut self, other: &Self) {
        self.routed.merge(other.routed);
        self.dropped.merge(other.dropped);
        self.forward.merge(other.forward);
        self.backward.merge(other.backward);
        self.before_rerouting.merge(other.before_rerouting);
        self.after_rerouting.merge(other.after_rerouting);
        self.rerouted = self.rerouted.wrapping_add(other.rerouted);
    }

    /// Adds one of this layer's records of the drop log.
    pub fn add_logged(&mut self, record: LogRecord) {
        match record {
            LogRecord::Dropped(drop) => self.dropped.add(drop.token, drop.expert),
            LogRecord::Rerouted(moved) => {
                self.before_rerouting.add(moved.token, moved.to);
                self.after_rerouting.add(moved.token, moved.expert);
                self.rerouted = self.rerouted.wrapping_add(1);
            }
        }
    }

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
        if self.before_rerouting != self.after_rerouting {
            return Err(AccountingError::Rerouting);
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
    /// Rerouting changed other assignments than the drop log names.
    #[error("the assignments that were rerouted are not those that were logged")]
    Rerouting,
    /// Stored drop records cannot be read.
    #[error("the drop records are damaged")]
    Damaged,
}
