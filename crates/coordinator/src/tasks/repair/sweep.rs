//! Removing the files of an import that was cut short.
//!
//! Invariants:
//! - Files with no record and no submission are removed only if the register says that an import or a fork wrote them.
//!   Any others may be the last of a job whose store and submissions were lost.
//! - The leader that wrote them is fenced first, since it may be only frozen, and about to write the job's record.
//! - No removal is sent while the lease has lapsed, since the next leader may have written the same files again.
//! - A restore that was given up has spent its uid, so its files are removed whenever they turn up, and never taken for a job's.
//! - A restore that a change of leader has cut short keeps its files and its id until its client has had time to ask again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_net::awake::Stopwatch;

use crate::error::Deposed;
use crate::inventory::Inventory;
use crate::state::Event;
use crate::state::register::Change;
use crate::tasks::jobs::records;
use crate::tasks::term::Term;

/// A client asks again twice a second, and its restore then reads the archive's index.
const RESTORES_AWAITED_FOR: Duration = Duration::from_secs(10);

/// Stands in for the restores that an earlier leader had begun. Call it before the first sweep.
pub(crate) fn await_restores(term: &Term) -> impl Future<Output = ()> {
    let state = term.state();
    let is_restore = |id| state.register.imported_step(id) > 0 && !state.jobs.contains_key(id);
    let importing = term.imports.try_read().ok().filter(|_| state.register.imports().iter().any(is_restore));
    async move {
        if let Some(importing) = importing {
            Stopwatch::for_limit(RESTORES_AWAITED_FOR).sleep_until(RESTORES_AWAITED_FOR).await;
            drop(importing);
            term.repair.notify_one();
        }
    }
}

/// Removes what a disk has brought back of restores that were given up. No import can have their uids.
pub(super) async fn remove_abandoned(term: &Arc<Term>, inventory: &Inventory) {
    let leftovers = {
        let state = term.state();
        let is_abandoned = |id: &&JobId| {
            let is_for_good = state.register.is_spread && state.register.listed_jobs().is_abandoned(id);
            is_for_good && !state.jobs.contains_key(id)
        };
        Vec::from_iter(inventory.jobs.keys().filter(is_abandoned).flat_map(|id| inventory.files(id)))
    };
    inventory.remove(leftovers).await;
}

/// The caller must have held [`Term::imports`] for writing since before it took the `inventory`.
pub(super) async fn sweep(term: &Arc<Term>, inventory: &Inventory) -> Result<(), Deposed> {
    term.handle(Event::Register(Change::ImportsEnd(inventory)));
    term.own_imports.lock().retain(|id| term.state().register.imports().contains(id));
    let mut leftovers = match &term.state().register {
        // An import may have succeeded, and the store may have lost its record.
        register if !register.is_settled() => return Ok(()),
        register => Vec::from_iter(register.imports().iter().flat_map(|id| inventory.files(id))),
    };
    if !term.holds_lease().await {
        return Ok(());
    }
    for id in BTreeSet::from_iter(leftovers.iter().map(|file| &file.job)) {
        // A fence stays in the store for good, and any user can make forks fail.
        if term.own_imports.lock().contains(id) {
            records::settle(term, id).await;
        } else if !planted(Bug::SweepsUnfenced) {
            records::fence(term, id).await?;
        }
    }
    // A record may have been on its way to the store.
    leftovers.retain(|file| !term.state().jobs.contains_key(&file.job));
    let removal = inventory.remove(leftovers);
    if planted(Bug::SweepsWithALapsedLease) {
        removal.await
    } else {
        term.unless_lapsed(removal).await
    }
    Ok(())
}
