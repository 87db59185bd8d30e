//! Hosts that go: letting those with a notice leave, and forgetting spot hosts. No I/O.
//!
//! Invariants:
//! - A notice belongs to a session, so a host that has restarted has none. It repeats its notice to a new leader.
//! - A host is told to leave only once no generation uses it, and its last copies have been handed over if any host could take them.
//! - Nothing durable names a spot host as part of the pool, so one that is forgotten may come back as a new one.

use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_protocol as protocol;

use crate::state::jobs::suitability::stable_holders;
use crate::state::{Order, State, Task};

/// Until then a spot host is shown as down, and keeps its backoff if it returns.
const SPOT_HOSTS_REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// One part in so many of a notice is kept for handing over.
const HANDOVER_DIVISOR: u32 = 5;

/// What a host has said of its end.
#[derive(Clone, Copy)]
pub(crate) struct Notice {
    /// No step is waited for beyond this.
    pub works_until: Instant,
    is_let_go: bool,
}

impl Notice {
    pub fn of(length: Duration) -> Self {
        Self { works_until: Instant::now() + (length - length / HANDOVER_DIVISOR), is_let_go: false }
    }
}

impl State {
    pub fn notice(&self, host: &HostId) -> Option<Notice> {
        self.session(host)?.notice
    }

    /// Whether a running generation computes on the host, or writes to it.
    pub fn is_involved(&self, host: &HostId) -> bool {
        self.jobs.values().any(|entry| entry.live.involved.contains(host))
    }

    /// Whether only spot hosts would stay if this draining host went.
    pub fn is_last_stable_host(&self, host: &HostId) -> bool {
        !self.hosts[host].is_spot()
            && stable_holders(self).next().is_none()
            && self.hosts.values().any(|host| host.is_spot())
    }

    /// Starts one handover for all hosts whose work is done, unless one is under way.
    pub(super) fn start_handover(&mut self) {
        let is_awaited =
            |id: &HostId| self.jobs.values().any(|entry| entry.live.awaited_by_successor.contains(id));
        let is_ready = |id: &&HostId| {
            let may_go = |it: Notice| !it.is_let_go && (Instant::now() >= it.works_until || !is_awaited(id));
            self.notice(id).is_some_and(may_go) && !self.is_involved(id)
        };
        let hosts = Vec::from_iter(self.hosts.keys().filter(is_ready).cloned());
        if !hosts.is_empty() && !std::mem::replace(&mut self.is_handing_over, true) {
            self.order([Order::Start(Task::HandOver(hosts))]);
        }
    }

    pub(super) fn let_go(&mut self, hosts: Vec<HostId>) {
        for id in hosts {
            if let Some(notice) =
                self.hosts.get_mut(&id).and_then(|host| host.session.as_mut()?.notice.as_mut())
            {
                notice.is_let_go = true;
                self.order([Order::Tell(id, protocol::Order::Leave)]);
            }
        }
        self.is_handing_over = false;
        self.start_handover();
    }

    pub(super) fn forget_departed_spot_hosts(&mut self) {
        if self.began.elapsed() >= SPOT_HOSTS_REMEMBERED_FOR {
            self.end_inherited_spot_drains();
        }
        let departed = self.hosts.iter().filter(|(id, host)| {
            host.session.is_none()
                && host.is_spot()
                && host.lost_at.is_some_and(|at| at.elapsed() >= SPOT_HOSTS_REMEMBERED_FOR)
                && !self.is_involved(id)
        });
        for id in Vec::from_iter(departed.map(|(id, _)| id.clone())) {
            self.hosts.remove(&id);
            self.end_spot_drain(&id);
            for entry in self.jobs.values_mut() {
                entry.live.health.forget(&id);
                entry.live.full_disks.forget(&id);
            }
            self.order([Order::Announce, Order::Repair]);
        }
    }

    /// How many hosts may hold files, present or not. Only stable ones are expected.
    pub fn pool_size(&self) -> usize {
        let spot_hosts = self.hosts.values().filter(|host| host.is_spot()).count();
        self.hosts.len().max(self.hosts_expected() + spot_hosts)
    }
}
