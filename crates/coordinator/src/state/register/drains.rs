//! Keeps the last order to drain each host, or to stop that.
//!
//! Orders are ranked by their times, wherever they are found: in the store, in any revision, or in a file of their own, which a
//! leader without a quorum writes to every present host. Forgetting a host ends its drain, like another order.
//!
//! Invariants:
//! - An order's time is later than that of every order for its host which its leader knew. Clocks thus decide only between
//!   orders of two leaders that did not hear of each other.
//! - A file is removed only once a revision with its order, or a later one, is on the hosts' disks.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::HostId;

use crate::state::departures::SPOT_HOSTS_REMEMBERED_FOR;
use crate::state::register::Register;
use crate::state::register::revision::Revision;
use crate::state::{Order, State};

/// A revision has the last orders of so many hosts that have left the pool.
const FORGOTTEN_HOSTS_MAX: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DrainOrder {
    pub host: HostId,
    pub draining: bool,
    /// Unix time.
    pub at_ms: u64,
}

impl Register {
    /// The latest that is known for this host.
    pub fn drain_order(&self, host: &HostId) -> Option<&DrainOrder> {
        self.drain_orders.get(host)
    }

    pub fn note_drain_order(&mut self, order: DrainOrder) {
        let rank = |order: &DrainOrder| (order.at_ms, order.draining);
        if self.drain_order(&order.host).map(rank) < Some(rank(&order)) {
            self.drain_orders.insert(order.host.clone(), order);
        }
    }

    /// Notes an order that comes after all that are known for its host.
    pub fn give_drain_order(&mut self, host: &HostId, draining: bool, now_ms: u64) {
        let at_ms = now_ms.max(self.drain_order(host).map_or(0, |last| last.at_ms) + 1);
        self.note_drain_order(DrainOrder { host: host.clone(), draining, at_ms });
    }

    pub(super) fn note_drain_orders_of(&mut self, revision: &Revision) {
        let is_spot = |id: &&HostId| !revision.present.contains(id) && !revision.away.contains(id);
        for id in revision.draining.iter().filter(is_spot) {
            let went_at_ms = self.inherited_spot_drains.entry(id.clone()).or_default();
            // It may have returned since an earlier revision.
            if revision.number >= self.head.number {
                *went_at_ms = revision.departures_ms.get(id).copied();
            }
        }
        for (host, &at_ms) in &revision.drain_orders_ms {
            self.note_drain_order(DrainOrder {
                host: host.clone(),
                draining: revision.draining.contains(host),
                at_ms,
            });
        }
    }
}

impl State {
    /// Makes the hosts agree with their last orders. What this term was told comes after any order that it finds.
    pub fn obey_drain_orders(&mut self) {
        for order in Vec::from_iter(self.register.drain_orders.values().cloned()) {
            match self.hosts.get_mut(&order.host) {
                Some(host) if host.draining == order.draining => {}
                Some(host) if host.has_drain_order => {
                    self.register.give_drain_order(&order.host, host.draining, 0)
                }
                Some(host) => {
                    (host.draining, host.drained) = (order.draining, false);
                    self.order([Order::Announce]);
                }
                None if order.draining && self.forgotten.contains_key(&order.host) => {
                    self.register.give_drain_order(&order.host, false, 0)
                }
                None => {}
            }
        }
    }

    /// Ends the drain of a spot host that has left the pool, so that its name is free for a new one.
    pub fn end_spot_drain(&mut self, id: &HostId) {
        if !self.hosts.contains_key(id) && self.register.drain_order(id).is_some_and(|order| order.draining) {
            self.register.give_drain_order(id, false, 0);
        }
    }

    /// The same for those that left before this term began. One that no leader saw go is taken to have gone just then.
    pub fn end_inherited_spot_drains(&mut self) {
        let now_ms = self.unix_ms(Instant::now());
        for (id, went_at_ms) in std::mem::take(&mut self.register.inherited_spot_drains) {
            let away_ms = now_ms - went_at_ms.unwrap_or(u64::MAX).min(self.began_ms);
            if Duration::from_millis(away_ms) >= SPOT_HOSTS_REMEMBERED_FOR {
                self.end_spot_drain(&id);
            } else {
                self.register.inherited_spot_drains.insert(id, went_at_ms);
            }
        }
    }

    /// When the draining spot hosts went that are away.
    pub(super) fn departures_ms(&self) -> BTreeMap<HostId, u64> {
        let away = self.hosts.iter().filter(|(_, it)| it.draining && it.is_spot() && it.session.is_none());
        away.filter_map(|(id, host)| Some((id.clone(), self.unix_ms(host.lost_at?)))).collect()
    }

    pub fn unix_ms(&self, at: Instant) -> u64 {
        self.began_ms + (at - self.began).as_millis() as u64
    }

    /// The times of the orders that the next revision takes in.
    pub(super) fn drain_orders_ms(&self) -> BTreeMap<HostId, u64> {
        let is_obeyed =
            |order: &&DrainOrder| order.draining == self.hosts.get(&order.host).is_some_and(|it| it.draining);
        let (known, mut gone): (Vec<_>, Vec<_>) = self
            .register
            .drain_orders
            .values()
            .filter(is_obeyed)
            .partition(|it| self.hosts.contains_key(&it.host));
        gone.sort_by_key(|order| Reverse(order.at_ms));
        gone.truncate(FORGOTTEN_HOSTS_MAX);
        known.into_iter().chain(gone).map(|order| (order.host.clone(), order.at_ms)).collect()
    }
}
