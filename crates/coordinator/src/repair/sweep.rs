//! Removing the files of an import that was cut short.
//!
//! Invariants:
//! - Files with no record and no submission are removed only if the register says that an import or a fork wrote them.
//!   Any others may be the last of a job whose store and submissions were lost.
//! - The leader that wrote them is fenced first, since it may be only frozen, and about to write the job's record.
//! - No removal is sent while the lease has lapsed, since the next leader may have written the same files again.

use std::{collections::BTreeSet, future::poll_fn, pin::pin, sync::Arc, task::Poll};

use tokio::sync::{RwLock, RwLockWriteGuard};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};

use crate::election;
use crate::election::store::Deposed;
use crate::inventory::Inventory;
use crate::jobs::records;
use crate::register::Change;
use crate::term::{Event, Term};

/// Imports hold this for reading, and a sweep for writing.
pub(crate) type ImportLock = Arc<RwLock<()>>;

/// The right to remove the files of interrupted imports. No import runs while it exists.
pub(crate) struct Sweep<'a> {
    term: &'a Arc<Term>,
    _no_import: RwLockWriteGuard<'a, ()>,
}

impl<'a> Sweep<'a> {
    /// `None` if there is nothing to sweep, or an import is under way.
    pub fn begin(term: &'a Arc<Term>, imports: &'a ImportLock) -> Option<Self> {
        let is_due = !term.state().register.imports().is_empty();
        Some(Self { term, _no_import: imports.try_write().ok().filter(|_| is_due)? })
    }

    /// `inventory` must have been taken since the sweep began.
    pub async fn finish(self, inventory: &Inventory) -> Result<(), Deposed> {
        self.term.handle(Event::Register(Change::ImportsEnd(inventory)));
        let leftovers: Vec<&FileId> = {
            let register = &self.term.state().register;
            // An import may have succeeded, and the store may have lost its record.
            if !register.is_settled() {
                return Ok(());
            }
            register.imports().iter().flat_map(|id| inventory.files(id)).collect()
        };
        if election::is_held(&*self.term.config.store, self.term.id).await != Ok(true) {
            return Ok(());
        }
        for id in BTreeSet::from_iter(leftovers.iter().map(|file| &file.job)) {
            if !planted(Bug::SweepsUnfenced) {
                records::fence(self.term, id).await?;
            }
        }
        let mut removal = pin!(inventory.remove(leftovers));
        let has_lapsed = || self.term.has_lapsed() && !planted(Bug::SweepsWithALapsedLease);
        poll_fn(|context| if has_lapsed() { Poll::Ready(()) } else { removal.as_mut().poll(context) }).await;
        Ok(())
    }
}
