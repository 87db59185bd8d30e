//! Finished work that outlives its generation, so that a lost host costs only its own group's part of a step.
//!
//! A *lot* is the microbatches that one replica group has finished in one pass. Each of the group's hosts keeps its *part*
//! of the lot in memory until the step is committed: its gradient sums, its accounts, and what it has told other groups
//! about routing. A later generation that takes the same step adds the lots of which it has every part, and computes
//! only the other microbatches. Sums are integers, so it does not matter who has computed what.
//!
//! Invariants:
//! - A lot counts whole or not at all, and no two lots that count share a microbatch.
//! - A lot's parts never include another lot's. Losing a host therefore voids exactly the lots that it had a part in.
//! - Parts go through the step's token accounting like any other work.

mod carried;
mod open;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use carried::{Carried, Offers};
pub(crate) use open::Lot;
pub use open::OpenLot;

use crate::accounting::Accounts;
use crate::exec::Place;
use crate::replicas::PackedSum;
use crate::routing::{Speculation, Told};

/// The parts that one host keeps. They belong to the job's process, and so outlive its generations.
#[derive(Clone, Default)]
pub struct Lots(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    parts: Vec<Arc<Part>>,
    /// The memory for all parts but the newest, for which the plan has room.
    spare_bytes: usize,
    /// Whether another host has ever computed one of this host's units again.
    is_checked: bool,
    /// Whether this host has seen a sign of wrong arithmetic, on any host, since the last generation began.
    has_doubts: bool,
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

/// What a host tells the others about a part.
#[derive(Clone, Serialize, Deserialize)]
struct Label {
    /// The generation, the pass and the group.
    lot: (u128, u64, usize),
    key: PassKey,
    /// The hosts of that group.
    parts: usize,
    /// The microbatches whose work on this host is in the part.
    finished: Vec<usize>,
    /// Those of the group's that this host gave up or never began.
    unfinished: Vec<usize>,
    /// The microbatch and layer of each entry of [`Part::told`].
    led: Vec<(usize, usize)>,
    speculation: Speculation,
}

struct Part {
    label: Label,
    accounts: Accounts,
    /// By bucket.
    sums: Vec<Vec<PackedSum>>,
    told: BTreeMap<Place, Told>,
}

impl Lots {
    /// For a host that offers the job so much memory.
    pub fn new(memory_bytes: u64) -> Self {
        /// Less than a plan leaves over.
        const SPARE_ONE_IN: u64 = 32;
        Self(Arc::new(Mutex::new(Kept {
            spare_bytes: (memory_bytes / SPARE_ONE_IN) as usize,
            ..Kept::default()
        })))
    }

    /// Frees the parts of `step` and of all earlier ones.
    pub fn forget_up_to(&self, step: u64) {
        self.0.lock().parts.retain(|part| part.label.key.step > step);
    }

    /// Keeps the next generation from using any host's lots.
    pub(crate) fn doubt(&self) {
        self.0.lock().has_doubts = true;
    }

    pub(crate) fn note_checked(&self) {
        self.0.lock().is_checked = true;
    }

    /// A part that is left out to save memory only costs its lot's work.
    fn keep(&self, part: Part) {
        let (kept, new) = (&mut *self.0.lock(), part.label.key);
        kept.parts.retain(|old| old.label.key == new || old.label.key.step.abs_diff(new.step) == 1);
        kept.parts.sort_by_key(|old| std::cmp::Reverse(old.label.finished.len()));
        while kept.parts.iter().map(|old| old.bytes()).sum::<usize>() > kept.spare_bytes {
            kept.parts.pop();
        }
        kept.parts.push(Arc::new(part));
    }
}

impl Part {
    fn bytes(&self) -> usize {
        let sums = self.sums.iter().flatten().map(|sum| sum.bytes.len());
        sums.chain(self.told.values().map(Told::bytes)).sum()
    }
}
