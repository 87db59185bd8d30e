//! Planned changes: a generation saves a step before a join, a drain, a notice, a preemption or a pause ends it. No I/O.
//!
//! Invariants:
//! - Only a generation whose hosts are all there and sound is waited for. A fault ends it at once.
//! - Every wait is bounded, and ends when the job stalls.
//! - A pause waits before it changes the job's record, so no step is saved after its answer.

use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{self as protocol, GenerationId, SaveOrder};

use crate::state::{Live, Order, State};

/// For the step in progress.
const WAIT_MAX: Duration = Duration::from_secs(600);
/// The same, if another job needs the hosts to recover from a fault within its 30 s.
const WAIT_MAX_IF_NEEDED: Duration = Duration::from_secs(5);
/// For the save of a finished step. A client waits 60 s for its answer.
const PAUSE_WAIT_MAX: Duration = Duration::from_secs(20);

/// What the running generation is waited for, and what it has been told. It ends with the generation.
#[derive(Default)]
pub(crate) struct WindDown {
    /// `None` unless a generation is training.
    generation: Option<GenerationId>,
    /// Since when its hosts should have been others.
    due_since: Option<Instant>,
    /// Whether a notice or a recovery leaves no time for the step in progress.
    is_urgent: bool,
    /// Whether the generation must end without another step.
    pub is_overdue: bool,
    /// When a pause first asked for a save, so that its retries share one wait.
    pause_asked_at: Option<Instant>,
    order: Option<SaveOrder>,
    /// The answer to that order.
    has_nothing_to_save: bool,
}

impl WindDown {
    pub fn of(generation: GenerationId) -> Self {
        Self { generation: Some(generation), ..Self::default() }
    }

    /// Whether the generation ends with its next saved step.
    pub fn is_due(&self) -> bool {
        self.due_since.is_some()
    }

    pub fn ask_for_pause(&mut self, now: Instant) {
        if self.generation.is_some() {
            self.pause_asked_at.get_or_insert(now);
        }
    }

    pub fn note_commit(&mut self) {
        (self.pause_asked_at, self.order, self.has_nothing_to_save) = Default::default();
        self.is_overdue |= self.is_due();
    }

    pub fn note_nothing_to_save(&mut self, saved_step: u64) {
        self.has_nothing_to_save |= self.order.is_some_and(|order| order.saved_step == saved_step);
    }
}

impl Live {
    /// Until when a pause may still wait for finished work.
    pub fn pause_waits_until(&self) -> Option<Instant> {
        let has_hope = !self.wind_down.has_nothing_to_save && self.health.stall.is_none();
        self.wind_down.pause_asked_at.filter(|_| has_hope).map(|at| at + PAUSE_WAIT_MAX)
    }
}

impl State {
    /// Whether the job may keep its hosts for its next saved step, although it should have the sorted `target`. If it
    /// `is_needed`, another job cannot recover without some of them.
    pub(super) fn may_wind_down(
        &self,
        job: &JobId,
        target: &[HostId],
        is_needed: bool,
        now: Instant,
    ) -> bool {
        let (entry, live) = (&self.jobs[job], &self.jobs[job].live);
        let WindDown { generation, due_since, is_overdue, has_nothing_to_save, .. } = &live.wind_down;
        if generation.is_none() || *is_overdue || !entry.may_run(now) || live.health.stall.is_some() {
            return false;
        }
        let left_out = live.left_out();
        let is_sound = |id: &HostId| {
            self.session(id).is_some()
                && self.hosts[id].backoff.active(now).is_none()
                && !left_out.contains_key(id)
                && !self.register.quarantine().holds(id)
        };
        let has_time = |id: &HostId| self.notice(id).is_none_or(|notice| now < notice.works_until);
        let wait_max = if is_needed { WAIT_MAX_IF_NEEDED } else { WAIT_MAX };
        due_since.is_none_or(|since| now < since + wait_max)
            && !(is_needed && *has_nothing_to_save)
            && live.involved.iter().all(has_time)
            && live.grant.iter().filter(|id| target.binary_search(id).is_err()).all(is_sound)
    }

    /// Notes whether the job's grant `is_held_back`. A host that only keeps its copies, and is leaving, counts likewise.
    pub(super) fn wind_down(&mut self, job: &JobId, wait: Wait, is_held_back: bool, now: Instant) {
        let involved = &self.jobs[job].live.involved;
        let loses_a_host = involved.iter().any(|id| self.hosts.get(id).is_some_and(|host| host.is_leaving()));
        let has_notice = involved.iter().any(|id| self.notice(id).is_some());
        let wind_down = &mut self.job(job).live.wind_down;
        wind_down.due_since = wind_down.due_since.or(Some(now)).filter(|_| is_held_back || loses_a_host);
        wind_down.is_urgent = has_notice || wait.is_needed;
        if loses_a_host && !wait.is_allowed && !std::mem::replace(&mut wind_down.is_overdue, true) {
            self.order([Order::Announce]);
        }
        self.ask_for_save(job);
    }

    fn ask_for_save(&mut self, job: &JobId) {
        let entry = self.job(job);
        let (saved_step, live) = (entry.record.saved_step(), &mut entry.live);
        let wind_down = &mut live.wind_down;
        let is_pausing = wind_down.pause_asked_at.is_some();
        let is_wanted = is_pausing || wind_down.is_due() || live.must_save && live.awaits_first_step;
        let order = SaveOrder { saved_step, is_urgent: is_pausing || wind_down.is_urgent };
        let Some(generation) = wind_down.generation.clone().filter(|_| is_wanted && !wind_down.is_overdue)
        else {
            return;
        };
        if wind_down.order.replace(order) != Some(order) {
            let tell =
                |id: &HostId| Order::Tell(id.clone(), protocol::Order::Save(generation.clone(), order));
            let orders = Vec::from_iter(live.grant.iter().map(tell));
            self.orders.extend(orders);
        }
    }
}

/// What the scheduler has found out about a job's wait for its next saved step.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub is_allowed: bool,
    /// Whether another job needs some of its hosts to recover.
    pub is_needed: bool,
}
