//! Keeps the files of a job that has lost its record and every submission, until it is submitted again.
//! Files that only an unreadable manifest may name are copied in the same way, as often as their job asks.
//!
//! Invariant: none of them is removed, and each gets two copies. Without the job nothing says which are needed, or how often.

use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;

use crate::inventory::Inventory;
use crate::state::register::register_id;
use crate::tasks::term::Term;

const COPIES: usize = 2;
/// So that a pass soon sees a new loss.
const COPYING_TIME_MAX: Duration = Duration::from_secs(2);

/// The files of such jobs, each with the number of copies that it is to have.
pub(super) fn find<'a>(term: &Term, inventory: &'a Inventory) -> Vec<(&'a FileId, usize)> {
    let state = term.state();
    let is_orphan = |id: &&JobId| {
        !state.jobs.contains_key(id) && !state.register.imports().contains(id) && **id != register_id()
    };
    // Until the register is settled, an absent host may have the submission, or say that an import wrote them.
    let ids = inventory.jobs.keys().filter(|_| state.register.is_settled()).filter(is_orphan);
    ids.flat_map(|id| inventory.files(id)).map(|file| (file, COPIES)).collect()
}

/// Returns the `files` that still lack a copy on hosts that are not draining, and whether there was time to try them all.
pub(super) async fn repair<'a>(
    mut files: Vec<(&'a FileId, usize)>,
    inventory: &Inventory,
) -> (Vec<&'a FileId>, bool) {
    let is_short = |&(file, copies): &(&FileId, usize)| {
        inventory.lasting_holders(file).len() < copies && inventory.holders(file).have_its_content()
    };
    files.retain(is_short);
    // Or they would take the time of every pass.
    files.sort_by_cached_key(|(file, _)| inventory.is_stuck(file));
    let (deadline, mut short, mut has_tried_all) = (Instant::now() + COPYING_TIME_MAX, Vec::new(), true);
    for (file, copies) in files {
        has_tried_all &= Instant::now() < deadline;
        if !has_tried_all || inventory.replicate(file, None, copies).await.len() < copies {
            short.push(file);
        }
    }
    (short, has_tried_all)
}
