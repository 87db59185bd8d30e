//! Lets a load that would be late have a holder's link to itself.
//!
//! After a loss, the new owners and repair draw the same bytes from the lost host's partners. If they share one link evenly, both end at about
//! the same time. If the load goes first, the experts serve in half of that time, and repair ends hardly later.
//!
//! Invariants:
//! - A load claims only a link that most of its bytes must pass. Otherwise its own link may be the limit, and repair would wait in vain.
//! - It does so only if it would be late, and for a bounded time.
//! - A holder that has been given notice holds nothing back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trimtab_net::Sender;

use super::Source;
use crate::HostId;

/// The rest of the 30 s is for noticing the fault, and for the first forward pass.
const DUE_AFTER: Duration = Duration::from_secs(20);
/// The pace of a shorter time says little.
const JUDGED_AFTER: Duration = Duration::from_millis(1500);
const CLAIMED_FOR_MAX: Duration = Duration::from_secs(28);
/// It bridges the time between a load's reads.
const CLAIM_LASTS: Duration = Duration::from_secs(1);

/// Whom a read is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Reader {
    #[default]
    Other,
    Load,
    LateLoad,
    /// A copy whose holder is about to go. It is sent compressed.
    LastCopy,
}

/// One host's reading of the chunks that its experts wait for.
pub(super) struct Load {
    began_at: Instant,
    /// The holder that is asked first for most of the bytes, and those bytes.
    main: Option<(HostId, u64)>,
    arrived_bytes: AtomicU64,
    is_late: AtomicBool,
}

impl Load {
    pub fn new<'a>(sources: impl Iterator<Item = &'a Source>, own: Option<&HostId>) -> Self {
        let mut by_holder = BTreeMap::<&HostId, u64>::new();
        for extent in sources.flat_map(Source::extents) {
            if let Some(holder) = extent.holders.first().filter(|it| Some(&it.id) != own) {
                *by_holder.entry(&holder.id).or_default() +=
                    extent.range.end.saturating_sub(extent.range.start);
            }
        }
        let all_bytes: u64 = by_holder.values().sum();
        let main = by_holder.into_iter().find(|(_, bytes)| 4 * bytes > 3 * all_bytes);
        let main = main.map(|(holder, bytes)| (holder.clone(), bytes));
        Self { began_at: Instant::now(), main, arrived_bytes: 0.into(), is_late: false.into() }
    }

    pub fn as_reader_of(&self, holder: &HostId) -> Reader {
        let Some((_, bytes)) = self.main.as_ref().filter(|(main, _)| main == holder) else {
            return Reader::Load;
        };
        let share_done = (self.arrived_bytes.load(Relaxed) as f64 / *bytes as f64).min(1.0);
        let elapsed = self.began_at.elapsed();
        self.is_late.fetch_or(elapsed > DUE_AFTER.mul_f64(share_done).max(JUDGED_AFTER), Relaxed);
        if self.is_late.load(Relaxed) && elapsed < CLAIMED_FOR_MAX { Reader::LateLoad } else { Reader::Load }
    }

    pub fn note_arrival(&self, holder: &HostId, bytes: usize) {
        if self.main.as_ref().is_some_and(|(main, _)| main == holder) {
            self.arrived_bytes.fetch_add(bytes as u64, Relaxed);
        }
    }
}

/// Whether a late load has claimed this host's link.
#[derive(Default)]
pub(super) struct Claim {
    until: Mutex<Option<Instant>>,
    is_refused: AtomicBool,
}

impl Claim {
    pub fn note_read(&self, reader: Option<Reader>) {
        if reader == Some(Reader::LateLoad) {
            *self.until.lock() = Some(Instant::now() + CLAIM_LASTS);
        }
    }

    pub fn refuse_all(&self) {
        self.is_refused.store(true, Relaxed);
    }

    /// How long a transfer for `reader` should rest now.
    pub fn pause(&self, reader: Option<Reader>) -> Option<Duration> {
        let holds = *self.until.lock() > Some(Instant::now()) && !self.is_refused.load(Relaxed);
        (holds && reader == Some(Reader::Other)).then_some(Sender::HALT)
    }

    /// Returns once a transfer for `reader` may begin.
    pub async fn await_turn(&self, reader: Option<Reader>) {
        let began_at = Instant::now();
        while self.pause(reader).is_some() && began_at.elapsed() < CLAIMED_FOR_MAX {
            sleep(CLAIM_LASTS / 10).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::Peer;

    fn load_from(holders: [&str; 2]) -> Load {
        let source = |id: &str| {
            let holder = Peer { id: id.parse().unwrap(), address: id.into() };
            let mut source = Source::initial(&"job".parse().unwrap(), 0, vec![holder]);
            source.snapshot.range = 0..100;
            source
        };
        Load::new(holders.map(source).iter(), None)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_late_load_from_one_holder_claims_its_link_and_not_for_ever() {
        let (loads, holder) = ([["a", "a"], ["a", "a"], ["a", "b"]].map(load_from), "a".parse().unwrap());
        let claims = || loads.each_ref().map(|load| load.as_reader_of(&holder) == Reader::LateLoad);
        loads[1].note_arrival(&holder, 50);
        sleep(DUE_AFTER / 5).await;
        assert_eq!(claims(), [true, false, false]);
        sleep(CLAIMED_FOR_MAX).await;
        assert_eq!(claims(), [false; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_holds_back_no_other_load_and_nothing_after_a_notice() {
        let claim = Claim::default();
        let pauses = || [Some(Reader::Other), Some(Reader::Load), None].map(|it| claim.pause(it).is_some());
        claim.note_read(Some(Reader::LateLoad));
        assert_eq!(pauses(), [true, false, false]);
        claim.refuse_all();
        assert_eq!(pauses(), [false; 3]);
    }
}
