//! Keeps an order to drain a host, or to stop that, which was given while no revision could be written.
//!
//! A leader without a quorum writes such an order to a file of its own on every present host. Whoever reads it obeys it,
//! unless the register has a later order for that host.
//!
//! Invariants:
//! - An order's time is later than that of every order for its host which its leader knew. Clocks thus decide only between
//!   orders of two leaders that did not hear of each other.
//! - A file is removed only once a revision with its order, or a later one, is on the hosts' disks.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::{File, FileId, Kind};

use super::{Change, register_id};
use crate::inventory::Inventory;
use crate::metastore::encode;
use crate::term::{Event, State, Term};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DrainOrder {
    pub host: HostId,
    pub draining: bool,
    /// Unix time.
    pub at_ms: u64,
}

/// Writes the host's present order to the disks, and says whether it is on as many as a revision needs.
pub(crate) async fn write(term: &Term, host: &HostId) -> bool {
    let (order, needed) = {
        let state = term.state();
        let Some(entry) = state.hosts.get(host) else { return false };
        let order = DrainOrder { host: host.clone(), draining: entry.draining, at_ms: entry.drain_order_ms };
        (order, state.hosts.len().min(2))
    };
    let (file, hosts) =
        (File::new(register_id(), order.at_ms, 0, Kind::Drain, encode(&order).into()), term.present_hosts());
    let written = join_all(hosts.hosts.iter().map(|host| hosts.write(host, file.id(), Some(&file)))).await;
    written.into_iter().filter(|&is_written| is_written).count() >= needed
}

/// Reads the orders that this term has not read yet.
pub(super) async fn read(term: &Arc<Term>, inventory: &Inventory) {
    let is_unread = |file: &&FileId| !term.state().register.drain_orders.contains_key(file);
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
        register.is_spread && register.drain_orders.get(file).is_some_and(is_taken_in)
    };
    inventory.remove(inventory.drains.keys().filter(is_spent).collect()).await;
}

impl State {
    /// Obeys the orders from the disks that are later than their hosts' last. Says whether there was one.
    pub(super) fn obey_drain_orders(&mut self) -> bool {
        let mut has_obeyed = false;
        for order in self.register.drain_orders.values() {
            let Some(host) = self.hosts.get_mut(&order.host) else { continue };
            if order.at_ms > host.drain_order_ms {
                host.drain_order_ms = order.at_ms;
                if !host.has_drain_order {
                    (host.draining, host.drained) = (order.draining, order.draining && host.drained);
                    has_obeyed = true;
                }
            }
        }
        has_obeyed
    }
}
