//! Keeps the files of a job that has lost its record and every submission, until it is submitted again.
//! Files that only an unreadable manifest may name are copied in the same way, as often as their job asks.
//!
//! Invariant: none of them is removed, and each gets two copies. Without the job nothing says which are needed, or how often.

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;

use crate::inventory::Inventory;
use crate::state::register::register_id;
use crate::tasks::term::Term;

const COPIES: usize = 2;

/// The files of such jobs, each with the number of copies that it is to have.
pub(super) fn find<'a>(term: &Term, inventory: &'a Inventory) -> Vec<(&'a FileId, usize)> {
    let state = term.state();
    let is_orphan = |id: &&JobId| {
        let is_imported = state.register.imports().contains(id) || state.register.is_abandoned(id);
        !state.jobs.contains_key(id) && !is_imported && **id != register_id()
    };
    // Until the register is settled, an absent host may have the submission, or say that an import wrote them.
    let ids = inventory.jobs.keys().filter(|_| state.register.is_settled()).filter(is_orphan);
    ids.flat_map(|id| inventory.files(id)).map(|file| (file, COPIES)).collect()
}
