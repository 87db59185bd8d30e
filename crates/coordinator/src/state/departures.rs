//! Hosts that go: letting those with a notice leave, and forgetting spot hosts. No I/O.
//!
//! Invariants:
//! - A notice belongs to a session, so a host that has restarted has none. It repeats its notice to a new leader.
//! - A host is *released* when it is told to leave, or is shown as drained. That happens only if it had no duty before its files
//!   were counted, and has none in the event that releases it. It gets none afterwards.
//! - No step is committed while one of its files is only on hosts that have a notice or are spot hosts, unless no other could take it.
//! - Nothing durable names a spot host as part of the pool, so one that is forgotten may come back as a new one.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol as protocol;

use crate::state::jobs::suitability::stable_holders;
use crate::state::{JobEntry, Live, Order, State, Task};

/// Until then a spot host is shown as down, and keeps its backoff if it returns.
pub(super) const SPOT_HOSTS_REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// One part in so many of a notice is kept for handing over.
const HANDOVER_DIVISOR: u32 = 5;
/// Stable hosts have all that a spot host has, so it keeps only the time to be stopped and let go.
const SPOT_HANDOVER_MAX: Duration = Duration::from_millis(1500);
/// A job whose saved step is not handed over after one part in so many stops, since its next save takes the same links.
const SHARED_LINKS_DIVISOR: u32 = 4;

/// What a host has said of its end.
#[derive(Clone, Copy)]
pub(crate) struct Notice {
    /// No step is waited for beyond this.
    pub works_until: Instant,
    shares_links_until: Instant,
    last_copies_due_at: Instant,
    pub began_at: Instant,
    ends_at: Instant,
    pub(super) is_let_go: bool,
}

impl Notice {
    pub fn of(length: Duration, is_spot: bool) -> Self {
        let (ends_at, kept) = (Instant::now() + length, length / HANDOVER_DIVISOR);
        Self {
            works_until: ends_at - if is_spot { kept.min(SPOT_HANDOVER_MAX) } else { kept },
            last_copies_due_at: ends_at - kept,
            shares_links_until: Instant::now() + length / SHARED_LINKS_DIVISOR,
            began_at: Instant::now(),
            ends_at,
            is_let_go: false,
        }
    }

    /// Whether its host may still work for a job.
    pub fn leaves_time_for(&self, live: &Live, now: Instant) -> bool {
        now < self.works_until && (!live.is_endangered || now < self.shares_links_until)
    }
}

/// A host that has a notice, and has not been told to leave.
#[derive(Clone, PartialEq)]
pub(crate) struct Leaver {
    pub id: HostId,
    session: u64,
    /// When any last copies that it has should have arrived elsewhere.
    pub last_copies_due_at: Instant,
    pub ends_at: Instant,
    /// Whether it has no duty, so that no step can become saved on its disk any more.
    pub is_free: bool,
}

impl State {
    pub fn notice(&self, host: &HostId) -> Option<Notice> {
        self.session(host)?.notice
    }

    /// When a connected host was last heard, and how far apart its heartbeats are.
    pub fn last_heartbeat(&self, host: &HostId) -> Option<(Instant, Duration)> {
        let beats_apart = self.session(host)?.info.heartbeat_timeout / protocol::BEATS_PER_TIMEOUT;
        Some((self.hosts[host].heard_at?, beats_apart))
    }

    /// Whether a job computes on the host, writes to it, is about to do so, or is about to count its copies.
    pub fn has_duty(&self, host: &HostId) -> bool {
        let may_serve_a_successor = !self.is_out_of_time(host) && !planted(Bug::ReleasesASuccessorsHost);
        self.jobs.values().any(|JobEntry { live, .. }| {
            let serves_a_successor = live.awaited_by_successor.contains(host)
                || live.successor.as_ref().is_some_and(|successor| successor.has(host));
            live.involved.contains(host)
                || live.adopts_from.contains(host)
                || live.grant.contains(host) && self.stays_for_the_step(live, host)
                || may_serve_a_successor && serves_a_successor
        })
    }

    /// Whether what is left of its notice is kept for handing over.
    fn is_out_of_time(&self, host: &HostId) -> bool {
        self.notice(host).is_some_and(|notice| Instant::now() >= notice.works_until)
    }

    /// Keeps the rest of a host's notice for handing over, and so ends the work of all jobs on it.
    pub(super) fn keep_for_handing_over(&mut self, host: &HostId) {
        let notice = self.hosts.get_mut(host).and_then(|host| host.session.as_mut()?.notice.as_mut());
        if let Some(notice) = notice.filter(|notice| Instant::now() < notice.works_until) {
            tracing::info!(%host, "it needs the rest of its notice to hand over saved steps");
            notice.works_until = Instant::now();
            self.order([Order::Announce]);
        }
    }

    /// Whether it has been released, or may be at any moment, so that not even a successor may start with it.
    pub(super) fn may_be_released(&self, host: &HostId) -> bool {
        self.hosts[host].drained && !planted(Bug::ReleasesASuccessorsHost)
            || self.is_out_of_time(host)
            || self.notice(host).is_some_and(|notice| notice.is_let_go)
    }

    /// Whether only spot hosts would stay if this draining host went.
    pub fn is_last_stable_host(&self, host: &HostId) -> bool {
        !self.hosts[host].is_spot()
            && stable_holders(self).next().is_none()
            && self.hosts.values().any(|host| host.is_spot())
    }

    /// Whether all holders of some file that the job's generation writes may have a notice or be spot hosts. One of each file's is
    /// stable.
    pub fn may_leave_with_a_step(&self, job: &JobId) -> bool {
        let JobEntry { record, live } = &self.jobs[job];
        let mut leavers = live
            .involved
            .iter()
            .filter(|id| self.notice(id).is_some() || self.hosts.get(*id).is_some_and(|it| it.is_spot()));
        leavers.clone().count() >= record.submission.job.spec.save.copies
            && leavers.any(|id| !self.hosts[id].is_spot())
    }

    /// The manifests of the steps whose commits wait for a hand-over.
    pub fn steps_to_hand_over(&self) -> Vec<FileId> {
        self.jobs.values().filter_map(|entry| entry.live.awaits_hand_over.clone()).collect()
    }

    pub(super) fn note_last_copies(&mut self, endangered: &BTreeSet<JobId>, safe: &[FileId]) {
        for (id, JobEntry { live, .. }) in &mut self.jobs {
            live.is_endangered = endangered.contains(id);
            live.awaits_hand_over.take_if(|manifest| safe.contains(manifest));
        }
    }

    pub fn leavers(&self) -> Vec<Leaver> {
        self.hosts.keys().filter_map(|id| self.leaver(id)).collect()
    }

    fn leaver(&self, id: &HostId) -> Option<Leaver> {
        let Notice { works_until, last_copies_due_at, ends_at, .. } =
            self.notice(id).filter(|notice| !notice.is_let_go)?;
        Some(Leaver {
            id: id.clone(),
            session: self.session(id)?.number,
            last_copies_due_at: last_copies_due_at.min(works_until),
            ends_at,
            is_free: self.has_taken_over && !self.has_duty(id),
        })
    }

    /// A notice cannot wait until a new leader has taken over. That may adopt a step, whose copies would take the leavers' links, so
    /// every job is taken to be endangered until its files have been counted.
    pub(super) fn hand_over_before_taking_over(&mut self) {
        if !self.has_taken_over {
            self.jobs.values_mut().for_each(|entry| entry.live.is_endangered = true);
            self.start_handover();
        }
    }

    /// One task serves all hosts that have a notice.
    pub(super) fn start_handover(&mut self) {
        if !self.is_handing_over && !self.leavers().is_empty() {
            self.is_handing_over = true;
            self.order([Order::Start(Task::HandOver)]);
        }
    }

    /// Tells those of `leavers` to leave that are still as they were when their files were counted.
    pub(super) fn let_go(&mut self, mut leavers: Vec<Leaver>) {
        leavers.retain(|leaver| leaver.is_free && self.leaver(&leaver.id).as_ref() == Some(leaver));
        for Leaver { id, .. } in leavers {
            let notice = self.hosts.get_mut(&id).and_then(|host| host.session.as_mut()?.notice.as_mut());
            notice.into_iter().for_each(|notice| notice.is_let_go = true);
            self.order([Order::Tell(id, protocol::Order::Leave)]);
        }
    }

    pub(super) fn forget_departed_spot_hosts(&mut self) {
        self.end_inherited_spot_drains();
        let departed = self.hosts.iter().filter(|(id, host)| {
            host.session.is_none()
                && host.is_spot()
                && host.lost_at.is_some_and(|at| at.elapsed() >= SPOT_HOSTS_REMEMBERED_FOR)
                && !self.has_duty(id)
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

    /// How many stable hosts are not draining, present or not.
    pub fn stable_host_count(&self) -> usize {
        self.hosts.values().filter(|host| !host.is_spot() && !host.draining).count()
    }

    /// How many hosts may hold files, present or not. Only stable ones are expected.
    pub fn pool_size(&self) -> usize {
        let spot_hosts = self.hosts.values().filter(|host| host.is_spot()).count();
        self.hosts.len().max(self.hosts_expected() + spot_hosts)
    }
}
