//! What a leader knows of hosts and jobs. No I/O.
//!
//! Tasks say what has happened with an [`Event`], and the state answers with [`Order`]s. `jobs`, `health` and `register` hold
//! the decisions on their subjects.
//!
//! Invariants:
//! - Nothing here awaits, or imports from `tasks`, `store` or `api`.
//! - `jobs` mirrors the store. A record changes here only after its swap has succeeded.
//! - All else is soft state. It is dropped with the term, and the next term rebuilds it.

mod departures;
mod event;
pub(crate) mod health;
mod host;
mod job;
pub(crate) mod jobs;
pub(crate) mod lacked;
mod namesakes;
mod order;
mod readiness;
pub(crate) mod receivers;
pub(crate) mod recent_departures;
pub(crate) mod register;
pub(crate) mod shortages;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

pub(crate) use self::departures::Leaver;
pub(crate) use self::event::Event;
pub(crate) use self::host::{HostEntry, Session, counted_for};
pub use self::job::Copies;
pub(crate) use self::job::{HolderSets, Interruption, JobEntry, Live, Pin};
pub(crate) use self::order::{Duty, Order, Task};
use crate::policy::Policy;
use crate::state::health::set_aside::SetAside;
use crate::state::recent_departures::Departure;
use crate::state::register::{Memory, Register};

pub(crate) struct State {
    pub hosts: BTreeMap<HostId, HostEntry>,
    /// The hosts that an administrator has declared gone, each with the number of the newest revision at the
    /// time. A later revision that names the host shows that it came back.
    pub forgotten: BTreeMap<HostId, u64>,
    /// The hosts that have been draining, and without a duty, ever since the latest repair pass began. Any other may have got files that it missed.
    pub(super) draining_all_pass: BTreeSet<HostId>,
    /// Whether a task is copying the last copies of hosts that have a notice.
    is_handing_over: bool,
    /// Oldest first.
    pub departures: VecDeque<Departure>,
    pub jobs: BTreeMap<JobId, JobEntry>,
    /// By job, the hosts of successors that were dropped when they may have begun to train, each with the last step after which
    /// it can have begun.
    pub unstarted_trainers: BTreeMap<JobId, BTreeMap<HostId, u64>>,
    pub policy: Box<dyn Policy>,
    /// How often a host has connected.
    pub arrivals: u64,
    /// When the hosts that jobs had under the last leader stop being reserved for them. Set by the first decision.
    pub reserved_until: Option<Instant>,
    /// Whether the generations that hosts were running for earlier leaders have been adopted or stopped.
    has_taken_over: bool,
    /// The slow hosts that are left out.
    cases: Vec<health::Case>,
    /// Whom the last leader had set aside, until this one takes over.
    pub inherited_set_aside: SetAside,
    pub register: Register,
    /// Whether the expected hosts that have never joined are too few to hold every copy of some unknown job's
    /// submission.
    pub knows_every_job: bool,
    pub expected_hosts: usize,
    /// Whether jobs get hosts.
    pub trains: bool,
    pub began: Instant,
    /// The same in Unix time.
    pub began_ms: u64,
    last_event_at: Instant,
    /// What follows from the event that is being handled.
    pub(super) orders: Vec<Order>,
}

impl State {
    pub fn new(policy: Box<dyn Policy>, expected_hosts: usize, trains: bool, memory: &Memory) -> Self {
        Self {
            hosts: BTreeMap::new(),
            forgotten: BTreeMap::new(),
            draining_all_pass: BTreeSet::new(),
            is_handing_over: false,
            departures: VecDeque::new(),
            jobs: BTreeMap::new(),
            unstarted_trainers: BTreeMap::new(),
            policy,
            arrivals: 0,
            reserved_until: None,
            has_taken_over: false,
            cases: Vec::new(),
            inherited_set_aside: SetAside::default(),
            register: Register::new(memory.clone()),
            knows_every_job: expected_hosts < 2,
            expected_hosts,
            trains,
            began: Instant::now(),
            began_ms: 0,
            last_event_at: Instant::now(),
            orders: Vec::new(),
        }
    }

    pub fn order<const COUNT: usize>(&mut self, orders: [Order; COUNT]) {
        self.orders.extend(orders);
    }

    /// `None` unless the host is connected.
    pub fn session(&self, host: &HostId) -> Option<&Session> {
        self.hosts.get(host)?.session.as_ref()
    }

    /// The hosts that could train, were there no other job.
    pub fn trainers(&self) -> BTreeSet<&HostId> {
        let trains = |id: &&HostId| {
            self.session(id).is_some_and(|it| it.info.threads > 0) && !self.hosts[*id].is_leaving()
        };
        self.hosts.keys().filter(trains).filter(|id| !self.register.quarantine().holds(id)).collect()
    }

    /// Whether the store is known to have every job, and each of its records to be current.
    pub fn has_confirmed_every_job(&self) -> bool {
        self.register.is_settled() && self.jobs.values().all(|entry| entry.live.is_current)
    }

    /// Jobs are never removed during a term, so an id that came from the state is good.
    pub fn job(&mut self, id: &JobId) -> &mut JobEntry {
        self.jobs.get_mut(id).expect("jobs are never removed during a term")
    }
}
