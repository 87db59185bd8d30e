//! Removing the files of an import that was cut short.
//!
//! Invariant: files with no record and no submission are removed only if the register says that an import wrote them,
//! so that the archive has them too. Any others may be the last of a job whose store and submissions were lost.

use std::sync::Arc;

use tokio::sync::{RwLock, RwLockWriteGuard};
use trimtab_checkpoint::files::{FileId, Kind};

use crate::election;
use crate::term::{State, Term};
use trimtab_recovery::inventory::Inventory;

/// Imports hold this for reading, and a sweep for writing.
pub(crate) type ImportLock = Arc<RwLock<()>>;

/// The right to remove the files of interrupted imports. No import runs while it exists.
pub(crate) struct Sweep<'a> {
    term: &'a Term,
    _no_import: RwLockWriteGuard<'a, ()>,
}

impl<'a> Sweep<'a> {
    /// `None` if there is nothing to sweep, or an import is under way.
    pub fn begin(term: &'a Term, imports: &'a ImportLock) -> Option<Self> {
        let is_due = !term.state.lock().register.imports.is_empty();
        Some(Self { term, _no_import: imports.try_write().ok().filter(|_| is_due)? })
    }

    /// `inventory` must have been taken since the sweep began.
    pub async fn finish(self, inventory: &Inventory) {
        let leftovers: Vec<&FileId> = {
            let State { register, jobs, hosts, .. } = &mut *self.term.state.lock();
            // An import may have succeeded, and the store may have lost its record.
            if !register.is_settled() {
                return;
            }
            register.imports.retain(|id| {
                let has_ended =
                    jobs.contains_key(id) || inventory.files(id).any(|file| file.kind == Kind::Submission);
                !has_ended && (inventory.jobs.contains_key(id) || inventory.hosts.len() < hosts.len())
            });
            register.imports.iter().flat_map(|id| inventory.files(id)).collect()
        };
        // The next leader may be importing the same files.
        if election::is_held(&*self.term.config.store, self.term.id).await == Ok(true) {
            inventory.remove(leftovers).await;
        }
    }
}
