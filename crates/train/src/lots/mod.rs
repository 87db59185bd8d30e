//! Finished work that outlives its generation, so that a lost host costs only what its own group has not delivered.
//!
//! A *lot* is the microbatches that one replica group has finished by some point of one pass. Each of the group's hosts keeps its
//! *part* of the lot in memory until the step is committed: its gradient sums, its accounts, and what it has told other groups
//! about routing. A later generation that takes the same step adds the lots of which it has every part, and computes
//! only the other microbatches. Sums are integers, so it does not matter who has computed what.
//!
//! Invariants:
//! - A lot counts whole or not at all, and no two lots that count share a microbatch.
//! - One group adopts all parts of a lot that counts, and its own lots then include that one. So a host keeps no more after many
//!   losses than after one.
//! - No work counts that is older than any host's sign of wrong arithmetic, even on a host that was away when the others heard of it.
//! - Parts go through the step's token accounting like any other work.

mod carried;
mod delivery;
mod finish;
mod gates;
mod heirs;
mod offers;
mod open;
mod pace;
mod part;
mod retries;
mod share;
mod survival;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trimtab_job::placement::KeptShares;

pub(crate) use carried::Carried;
pub(crate) use delivery::deliver;
pub(crate) use heirs::{Inherited, hand_in};
pub(crate) use offers::Offers;
pub(crate) use open::Lot;
pub use open::OpenLot;
pub(crate) use retries::Retries;
pub(crate) use share::{Proof, Share, Shares};
pub(crate) use survival::Leavers;
pub(crate) use survival::Survival;
pub use survival::{Notices, OUT_ONE_IN_MAX};

use self::pace::Effort;
use self::part::{Author, Label, Part};
use crate::Charges;
use crate::sampling::{OwedSamples, Unit};

/// The parts that one host keeps. They belong to the job's process, and so outlive its generations.
#[derive(Clone, Default)]
pub struct Lots(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    parts: Vec<Arc<Part>>,
    shares: Vec<share::Held>,
    charges: Charges,
    retries: Vec<Arc<Retries>>,
    /// The newest step in which this host has begun a pass.
    step_begun: u64,
    /// What older parts may take beyond the plan.
    spare_bytes: usize,
    author: Option<Author>,
    /// Of the last delivery.
    effort: Option<Effort>,
    interval_min: Duration,
    /// Whether another host has ever computed one of this host's units again.
    is_checked: bool,
    owed_samples: Arc<OwedSamples>,
    /// With whole layers, the rows above its load limit that the host has yet to make up for.
    excess_rows: f64,
    /// What the layers have kept of their assignments, up to this host's last step.
    kept_shares: Option<KeptShares>,
    /// Whether this host has seen a sign of wrong arithmetic, on any host, since the last generation began.
    has_doubts: bool,
    /// How often the job's work has been discarded for such signs. A host that was away then has a lower count.
    discards: u64,
}

/// What a trainer needs to keep its lots.
pub(crate) struct Keeper {
    pub lots: Lots,
    pub open: OpenLot,
    /// It differs from that of every other generation.
    pub generation: u128,
}

/// All that a pass's result depends on, apart from the job and the weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PassKey {
    pub step: u64,
    /// Counts the step's earlier passes with other gradient scales.
    pub attempt: u32,
    pub capacity: u64,
    pub controllers: blake3::Hash,
}

impl PassKey {
    /// Orders the passes of one step. One without a capacity is only a guess, and comes before that with it.
    fn place(&self) -> (u32, bool) {
        (self.attempt, self.capacity != u64::MAX)
    }
}

impl Keeper {
    fn author(&self, rank: usize) -> Author {
        *self.lots.0.lock().author.get_or_insert((self.generation, rank))
    }
}

impl Lots {
    /// For a host that offers the job so much memory. Its deliveries are at least `interval_min` apart, unless a host must leave.
    pub fn new(memory_bytes: u64, interval_min: Duration) -> Self {
        /// Less than a plan leaves over.
        const SPARE_ONE_IN: u64 = 32;
        Self(Arc::new(Mutex::new(Kept {
            spare_bytes: (memory_bytes / SPARE_ONE_IN) as usize,
            interval_min,
            ..Kept::default()
        })))
    }

    /// Takes over any sign of wrong arithmetic that `earlier` lots have had, and how far they had come.
    pub fn in_place_of(self, earlier: &Self) -> Self {
        let Kept { has_doubts, discards, step_begun, .. } = *earlier.0.lock();
        let mut kept = self.0.lock();
        (kept.has_doubts, kept.discards, kept.step_begun) = (has_doubts, discards, step_begun);
        kept.kept_shares.clone_from(&earlier.0.lock().kept_shares);
        drop(kept);
        self
    }

    /// All that the host holds beside a pass, apart from the parts of lots.
    pub fn charges(&self) -> Charges {
        self.0.lock().charges.clone()
    }

    /// Call it before a pass of `step` that has room for parts of so many `bytes`. Wider ones of an earlier step go.
    pub(crate) fn fit_parts(&self, step: u64, bytes: u64) {
        let kept = &mut *self.0.lock();
        let held_bytes: usize = kept.parts.iter().map(|part| part.bytes()).sum();
        if held_bytes.saturating_sub(kept.spare_bytes) as u64 > bytes {
            kept.parts.retain(|part| part.label.key.step >= step);
        }
    }

    /// Frees the parts of `step` and of all earlier ones.
    pub fn forget_up_to(&self, step: u64) {
        let kept = &mut *self.0.lock();
        kept.parts.retain(|part| part.label.key.step > step);
        kept.retries.retain(|retries| retries.step > step);
    }

    pub(crate) fn note_begun(&self, step: u64) {
        let kept = &mut *self.0.lock();
        kept.step_begun = kept.step_begun.max(step);
    }

    pub(crate) fn retries(&self) -> Vec<Arc<Retries>> {
        self.0.lock().retries.clone()
    }

    /// Keeps the next generation from using any host's lots.
    pub(crate) fn doubt(&self) {
        self.0.lock().has_doubts = true;
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.0.lock().is_checked
    }

    pub(crate) fn note_checked(&self, unit: Unit) {
        // A host that is right in these may still spoil every unit.
        if matches!(unit, Unit::Calculation { .. }) {
            return;
        }
        let kept = &mut *self.0.lock();
        kept.is_checked = true;
        kept.owed_samples.note_checked(unit);
    }

    /// A lot counts although some of its samples were lost, so the host has others checked in their place.
    pub(crate) fn owed_samples(&self) -> Arc<OwedSamples> {
        self.0.lock().owed_samples.clone()
    }

    pub(crate) fn excess_rows(&self) -> f64 {
        self.0.lock().excess_rows
    }

    pub(crate) fn kept_shares(&self) -> Option<KeptShares> {
        self.0.lock().kept_shares.clone()
    }

    pub(crate) fn note_kept_shares(&self, kept_shares: &KeptShares) {
        self.0.lock().kept_shares = Some(kept_shares.clone());
    }

    pub(crate) fn note_excess_rows(&self, rows: f64) {
        self.0.lock().excess_rows = rows;
    }

    /// Adds the `parts` of a new lot. If memory is short, those with the fewest microbatches go, which only costs their lots' work.
    fn keep(&self, parts: Vec<Part>, delivery_bytes: u64) {
        let (kept, Label { key, lot, .. }) = (&mut *self.0.lock(), parts[0].label.clone());
        kept.parts.retain(|old| old.label.key == key || old.label.key.step.abs_diff(key.step) == 1);
        // The plan has room for one lot, and with deliveries for another.
        let largest =
            kept.parts.iter().map(|old| old.bytes()).fold(parts.iter().map(Part::bytes).sum(), usize::max);
        let room = largest + delivery_bytes as usize / 2 + kept.spare_bytes;
        kept.parts.splice(..0, parts.into_iter().map(Arc::new));
        // The group is about to rely on a delivery.
        let is_delivery = |part: &Part| part.label.lot == lot && lot.turns.is_some();
        kept.parts.sort_by_key(|part| std::cmp::Reverse((is_delivery(part), part.label.finished.len())));
        while kept.parts.iter().map(|part| part.bytes()).sum::<usize>() > room {
            kept.parts.pop();
        }
    }

    /// Frees the parts of the lots that a `new` one with these `microbatches` includes.
    fn supersede(&self, new: &Label, microbatches: &BTreeSet<usize>) {
        let is_included = |old: &Label| {
            old.key == new.key
                && old.lot != new.lot
                && old.finished.iter().all(|it| microbatches.contains(it))
        };
        self.0.lock().parts.retain(|part| !is_included(&part.label));
    }
}
