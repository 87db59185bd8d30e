//! The files in which a leader without a quorum keeps orders to drain.
//!
//! Invariant: a file is removed only once a revision with its order, or a later one, is on the hosts' disks.

use std::sync::Arc;

use futures::future::join_all;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_metastore::encode;

use crate::inventory::Inventory;
use crate::state::Event;
use crate::state::register::drains::DrainOrder;
use crate::state::register::{Change, register_id};
use crate::tasks::term::Term;

/// Writes the host's present order to the disks, and says whether it is on two, or on all if the pool has fewer.
pub(crate) async fn write(term: &Term, host: &HostId) -> bool {
    let (order, needed) = {
        let state = term.state();
        let Some(order) = state.register.drain_order(host) else { return false };
        (order.clone(), state.stable_hosts().count().min(2))
    };
    let (file, hosts) =
        (File::new(register_id(), order.at_ms, 0, Kind::Drain, encode(&order).into()), term.present_hosts());
    let written = join_all(
        hosts.hosts.iter().filter(|host| !host.is_spot).map(|host| hosts.write(host, file.id(), Some(&file))),
    )
    .await;
    written.into_iter().filter(|&is_written| is_written).count() >= needed
}

/// Reads the orders that this term has not read yet.
pub(super) async fn read(term: &Arc<Term>, inventory: &Inventory) {
    let is_unread = |file: &&FileId| !term.state().register.drain_files.contains_key(file);
    let fetched = join_all(inventory.drains.keys().filter(is_unread).map(|file| inventory.fetch(file))).await;
    for file in fetched.into_iter().flatten() {
        if let Ok(order) = serde_json::from_slice(file.bytes()) {
            term.handle(Event::Register(Change::DrainOrderRead(file.id(), order)));
        }
    }
}

/// Removes the orders that the newest revision has taken in.
pub(super) async fn remove_spent(term: &Term, inventory: &Inventory) {
    let is_spent = |file: &&FileId| {
        let register = &term.state().register;
        let is_taken_in =
            |order: &DrainOrder| register.head.drain_orders_ms.get(&order.host) >= Some(&order.at_ms);
        register.is_spread && register.drain_files.get(file).is_some_and(is_taken_in)
    };
    inventory.remove(inventory.drains.keys().filter(is_spent).collect()).await;
}
