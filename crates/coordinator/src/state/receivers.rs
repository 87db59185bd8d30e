//! Who could take the files of the hosts that have a notice. No I/O.
//!
//! Invariant: absence is no evidence. A host that is not connected may be back in a moment, even one that has just been let go.

use std::collections::BTreeSet;
use std::time::Duration;

use trimtab_checkpoint::HostId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_protocol as protocol;

use crate::state::{HostEntry, Order, State};

/// A step is not committed on leavers alone while a host that could take it has been away for less than this.
const EXPECTED_BACK_WITHIN: Duration = Duration::from_secs(30);
/// Hosts that have lost their leader together call the next one within this time of each other.
const CALLS_APART_MAX: Duration = Duration::from_secs(1);
/// A new leader knows no spot host until it calls.
const FIRST_CALLS_WITHIN: Duration = Duration::from_secs(2);
/// A host's partners are mostly next to it in the order of ids.
const NEIGHBOURS_MAX: usize = 32;
const NEIGHBOURS_PROTOCOL: u32 = 18;

/// How far a copy on a host without a notice can be relied on. The least is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tenure {
    Draining,
    Spot,
    Stable,
}

pub(crate) struct Receivers {
    /// Those that take copies now, whether or not they answer. Draining ones serve only if no other is connected.
    pub present: BTreeSet<HostId>,
    best_present: Option<Tenure>,
    best_absent: Option<Tenure>,
    /// The best of the absent ones that have gone lately, and not together with the leavers.
    best_expected: Option<Tenure>,
}

impl Receivers {
    /// That of a host which is away, if it would be a better holder than any that is connected.
    pub fn awaited(&self) -> Option<Tenure> {
        self.best_absent.filter(|_| self.best_absent > self.best_present)
    }

    /// Whether some host is probably about to return.
    pub fn expects_any(&self) -> bool {
        self.best_expected.is_some()
    }

    /// Whether such a host would be a better holder than any that is connected.
    pub fn expects_a_better_one(&self) -> bool {
        self.best_expected > self.best_present
    }
}

impl HostEntry {
    pub fn tenure(&self) -> Tenure {
        match (self.draining, self.is_spot()) {
            (true, _) => Tenure::Draining,
            (_, true) => Tenure::Spot,
            _ => Tenure::Stable,
        }
    }
}

impl State {
    /// Tells each host which stable ones would take its last copies without a leader, whenever that changes.
    pub(super) fn tell_neighbours(&mut self) {
        let stable = self.hosts.values().filter(|host| host.tenure() == Tenure::Stable);
        let infos = stable.filter_map(|it| it.session.as_ref().map(|it| &it.info).or(it.lost_info.as_ref()));
        let stable = Vec::from_iter(infos.map(|info| info.peer.clone()));
        for (id, HostEntry { session, told_neighbours, .. }) in &mut self.hosts {
            let Some(session) = session.as_ref().filter(|it| it.protocol >= NEIGHBOURS_PROTOCOL) else {
                continue;
            };
            let first = stable.partition_point(|peer| peer.id < *id).saturating_sub(NEIGHBOURS_MAX / 2);
            let first = first.min(stable.len().saturating_sub(NEIGHBOURS_MAX));
            let neighbours = stable[first..].iter().take(NEIGHBOURS_MAX).filter(|peer| peer.id != *id);
            let is_told =
                |(number, told): &(u64, Vec<_>)| *number == session.number && neighbours.clone().eq(told);
            if !told_neighbours.as_ref().is_some_and(is_told) {
                let neighbours = Vec::from_iter(neighbours.cloned());
                self.orders.push(Order::Tell(id.clone(), protocol::Order::Neighbours(neighbours.clone())));
                *told_neighbours = Some((session.number, neighbours));
            }
        }
    }

    /// Whether a leaver has only just called, and others may be about to. Those may be leavers too, whose links a plan must count.
    pub fn are_hosts_calling_back(&self) -> bool {
        let has_just_called =
            |host: &HostEntry| host.joined_at.is_some_and(|at| at.elapsed() < CALLS_APART_MAX);
        let is_silent = |host: &HostEntry| match host.session {
            Some(_) => host.heard_at == host.joined_at,
            None => host.lost_at.unwrap_or(self.began).elapsed() < EXPECTED_BACK_WITHIN,
        };
        self.hosts.iter().any(|(id, host)| has_just_called(host) && self.notice(id).is_some())
            && self.hosts.values().any(is_silent)
    }

    pub fn receivers(&self) -> Receivers {
        let without_notice = |is_draining: bool| {
            let is_fit = |id: &&HostId| {
                (self.hosts[*id].draining == is_draining || planted(Bug::HandsOverToDrainedHosts))
                    && self.session(id).is_some_and(|it| it.notice.is_none())
            };
            BTreeSet::from_iter(self.hosts.keys().filter(is_fit).cloned())
        };
        let present = Some(without_notice(false)).filter(|it| !it.is_empty());
        let present = present.unwrap_or_else(|| without_notice(true));

        let may_return = |host: &&HostEntry| {
            let (is_away, had_notice) = match &host.session {
                Some(session) => (session.notice.is_some_and(|it| it.is_let_go), true),
                None => (true, host.had_notice),
            };
            is_away && !host.drained && !(had_notice && host.is_spot())
        };
        let is_blind = planted(Bug::CountsOnlyConnectedReceivers);
        let absent = self.hosts.values().filter(may_return).filter(|_| !is_blind);
        let first_notice_at = self.hosts.keys().filter_map(|id| Some(self.notice(id)?.began_at)).min();
        let is_expected = |host: &&HostEntry| {
            host.session.is_none()
                && host.lost_at.unwrap_or(self.began).elapsed() < EXPECTED_BACK_WITHIN
                && !(host.had_notice && host.lost_at >= first_notice_at)
        };
        let unknown = if self.hosts.len() < self.pool_size() || !self.register.is_settled() {
            Some(Tenure::Stable)
        } else {
            (self.began.elapsed() < FIRST_CALLS_WITHIN).then_some(Tenure::Spot)
        };
        Receivers {
            best_present: present.iter().map(|id| self.hosts[id].tenure()).max(),
            best_absent: absent.clone().map(HostEntry::tenure).chain(unknown.filter(|_| !is_blind)).max(),
            best_expected: absent.filter(is_expected).map(HostEntry::tenure).max(),
            present,
        }
    }
}
