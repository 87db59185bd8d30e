//! The experts that a host has borrowed in one layer of one pass, and the sums that borrowers still owe.
//!
//! All microbatches in flight share one shadow of an expert. It stays for the whole pass if the host has spare memory, and
//! otherwise goes with the last of them. So a hot expert travels about once in a pass, and its sums come back once.
//!
//! Invariants:
//! - A shadow goes only together with its sums. Until then they count as its borrower's, so a lot includes them.
//! - A shadow whose weights stay arranged stays too, so the last check of the pass covers them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit};

use super::LoadedExpert;
use crate::context::Context;

/// Hot experts are borrowed from the first microbatch on. Those that come later come by chance, and seldom again.
const KEPT_MAX: usize = 4;

/// The first microbatch that needs a shadow fills it. If that one is given up, the next does.
pub(crate) type ShadowCell = Arc<OnceCell<Arc<LoadedExpert>>>;

#[derive(Default)]
pub(crate) struct Shadows {
    /// By expert.
    borrowed: Mutex<BTreeMap<u32, Borrowed>>,
    debts: Mutex<BTreeSet<Debt>>,
}

#[derive(Default)]
struct Borrowed {
    cell: ShadowCell,
    /// The microbatches that have not passed it backward.
    users: usize,
    spare_kib: Option<OwnedSemaphorePermit>,
}

/// Says that a borrower returns an expert's sums at the end of the pass. Both ranks note it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Debt {
    pub expert: u32,
    pub borrower: usize,
    pub lender: usize,
}

impl Shadows {
    /// Begins a microbatch's use of a shadow. Also returns whether that stays for the whole pass.
    pub fn enter(&self, context: &Context, expert: u32) -> (ShadowCell, bool) {
        let borrowed = &mut *self.borrowed.lock();
        let has_room = borrowed.values().filter(|it| it.spare_kib.is_some()).count() < KEPT_MAX;
        let shadow = borrowed.entry(expert).or_default();
        shadow.users += 1;
        if has_room && shadow.spare_kib.is_none() {
            let kib = context.placement.shadow_bytes(&context.job.spec, context.model()).div_ceil(1024);
            shadow.spare_kib = context.spare_kib.clone().try_acquire_many_owned(kib as u32).ok();
        }
        (shadow.cell.clone(), shadow.spare_kib.is_some())
    }

    /// Ends that use. If the shadow goes with it, this returns `true`, and the caller must return its sums.
    pub fn leave(&self, expert: u32) -> bool {
        let borrowed = &mut *self.borrowed.lock();
        let shadow = borrowed.get_mut(&expert).expect("it has a user");
        shadow.users -= 1;
        shadow.users == 0 && shadow.spare_kib.is_none() && borrowed.remove(&expert).is_some()
    }

    pub fn note(&self, debt: Debt) {
        self.debts.lock().insert(debt);
    }

    pub(super) fn debts(&self) -> Vec<Debt> {
        self.debts.lock().iter().copied().collect()
    }

    /// Those that have arrived, each with its index in the layer.
    pub(super) fn loaded(&self) -> Vec<(u32, Arc<LoadedExpert>)> {
        let borrowed = self.borrowed.lock();
        borrowed.iter().filter_map(|(&expert, it)| Some((expert, it.cell.get()?.clone()))).collect()
    }
}
