//! Faults that leave every process alive and every link open, and make one of them slow.

use serde::Serialize;

use super::testbed::{Node, Testbed};
use super::{Nemesis, Remedy};

const ENDURED_MIN_S: f64 = 6.0;

/// Something that makes a machine slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Ailment {
    /// Each sync of its disk takes this much longer.
    SlowDisk {
        /// The delay.
        sync_ms: u64,
    },
    /// Reads from its disk do not return.
    HungReads,
    /// Its link is narrow, in each direction.
    NarrowLink {
        /// The cap.
        kbit_per_s: u64,
    },
    /// What it sends arrives later.
    DelayedLink {
        /// The delay.
        delay_ms: u64,
    },
    /// Some of the packets that are sent to it are lost.
    LossyLink {
        /// Their share.
        percent: usize,
    },
    /// It computes slowly.
    SlowProcessor {
        /// How many times slower.
        times: u64,
    },
    /// Its process is stopped for [`Self::STUTTER_STOPPED_MS`] in every [`Self::STUTTER_PERIOD_MS`].
    Stutter,
    /// Nothing reads its log.
    BlockedLog,
}

impl Ailment {
    /// Less than any timeout for silence.
    pub const STUTTER_STOPPED_MS: u64 = 2500;
    /// See [`Self::Stutter`].
    pub const STUTTER_PERIOD_MS: u64 = 2800;
}

impl<T: Testbed> Nemesis<'_, T> {
    /// `None` if the testbed cannot do that to a machine.
    pub(super) fn sicken(&mut self, node: Node, ailment: Ailment) -> Option<Remedy> {
        let mut remedy = Remedy { ailing: Some((node, ailment)), ..Remedy::default() };
        self.testbed.set_ailing(node, ailment, true).then_some(())?;
        // A fast job saves two steps before a slow part has held anything up, so it must keep saving them for a while.
        let until_s = self.testbed.now_s() + ENDURED_MIN_S;
        while self.calm && self.testbed.now_s() < until_s && !self.testbed.recorder().has_seen_the_end() {
            if self.demand_progress(&format!("despite {ailment:?}")).is_err() {
                remedy.complaint = Some(format!("no progress for 30 s despite {ailment:?}"));
            }
        }
        Some(remedy)
    }
}
