//! Hand-overs: a generation's successor is prepared while that trains, and begins between two steps. No I/O.
//!
//! 1. The hosts of both get their [`Preparation`]s, and say when they are ready.
//! 2. Once the change pays, rank 0 is told to end after the step in progress, and says which step that is.
//! 3. The successor takes the next step from memory, while the generation saves its last.
//! 4. That step's commit gives the job the successor's hosts. The driver then forms a generation as it always does, and its order
//!    to start lets the successor save.
//!
//! Invariants:
//! - A successor has no number and writes nothing until then, so it can be dropped at any moment. The job then restarts from its
//!   saved step, as [`wind_down`](super::wind_down) has it.
//! - It is replaced by another only before the last step is known, and so seldom that a stream of changes cannot keep it from beginning.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{self as protocol, Fault, GenerationId, Preparation, Role};

use crate::state::health::links;
use crate::state::jobs::blame::Verdict;
use crate::state::jobs::draft::Draft;
use crate::state::jobs::generation::{in_role_order, trainers};
use crate::state::{JobEntry, Order, State, Task};

/// A spare that passes its probes this soon saves the job a second change.
pub(crate) const JOINING_WAIT_MAX: Duration = Duration::from_secs(1);
/// A host that takes longer is probably stuck, and a restart finds out why.
const PREPARING_MAX: Duration = Duration::from_secs(15);
/// The same, if newcomers must build and test a job's own model.
const PREPARING_CODE_MAX: Duration = Duration::from_secs(300);
/// A successor is kept for so many times as long as its hosts took to get ready.
const KEPT_FOR_PREPARATIONS: u32 = 5;
/// The step in progress and its save take at most so many steps.
pub(super) const STEPS_TO_HAND_OVER: u32 = 2;
/// For preparing another successor at the last moment, and for its reads.
const SLACK: Duration = Duration::from_secs(5);
/// A step that is shorter than this may well end while the orders to replace a successor are on their way.
const SHORT_STEP: Duration = Duration::from_secs(3);

/// The generation that is to follow a job's present one.
pub(crate) struct Successor {
    predecessor: GenerationId,
    /// Sorted.
    pub hosts: Vec<HostId>,
    /// Rank 0's.
    pub role: Role,
    /// The session of each host of either generation.
    pub sessions: BTreeMap<HostId, u64>,
    asked_at: Instant,
    /// Its hosts' time to get ready counts from then, or from when a stall last kept them busy.
    awaited_since: Instant,
    asked_after_step: u64,
    incumbents: Readiness,
    newcomers: Readiness,
    /// Whether the predecessor has been told to end.
    is_due: bool,
    /// The predecessor's last step, once that is committed and the job has these hosts.
    pub begins_after: Option<u64>,
}

#[derive(Default)]
struct Readiness {
    awaited: BTreeSet<HostId>,
    /// The slowest host's time so far.
    took: Duration,
}

impl Successor {
    pub fn has(&self, host: &HostId) -> bool {
        self.hosts.binary_search(host).is_ok()
    }

    /// Whether some of its hosts keep it from beginning.
    fn is_awaited(&self) -> bool {
        !self.is_due && [&self.incumbents, &self.newcomers].iter().any(|hosts| !hosts.awaited.is_empty())
    }

    fn has_paid_for(&self, hosts: &Readiness, now: Instant) -> bool {
        hosts.awaited.is_empty() && now >= self.asked_at + KEPT_FOR_PREPARATIONS * hosts.took
    }
}

impl JobEntry {
    /// The successor that has the job's hosts, and waits only to be started.
    pub fn heir(&self) -> Option<&Successor> {
        let successor = self.live.successor.as_ref()?;
        (successor.begins_after.is_some() && successor.hosts == self.live.grant).then_some(successor)
    }

    /// Whether a host must go so soon that the step in progress has to be the last.
    fn is_pressed(&self, now: Instant) -> bool {
        let is_near = |deadline| {
            self.step_time().is_none_or(|step| now + STEPS_TO_HAND_OVER * step + SLACK >= deadline)
        };
        self.live.wind_down.deadline.is_some_and(is_near)
    }

    /// Whether its successor may begin at any moment. Replacing that would risk a restart, and a second hand-over follows soon enough.
    fn keeps_its_successor(&self, now: Instant) -> bool {
        self.live.successor.as_ref().is_some_and(|successor| successor.is_due)
            && self.step_time().is_some_and(|step| step < SHORT_STEP)
            && !self.is_pressed(now)
    }

    /// Those of the sorted hosts which are `ready` for the job that its next hand-over should have. The rest wait for a later one.
    fn hosts_to_succeed(&self, ready: &[HostId], now: Instant) -> Vec<HostId> {
        let live = &self.live;
        let has_no_time_to_build = self.record.submission.job.runs_code() && self.is_pressed(now);
        let is_taken = |id: &&HostId| match &live.successor {
            _ if live.grant.binary_search(id).is_ok() => true,
            _ if has_no_time_to_build => live.wind_down.warm_hosts.contains(*id),
            Some(successor) => successor.has(id) || successor.has_paid_for(&successor.newcomers, now),
            None => true,
        };
        let hosts = Vec::from_iter(ready.iter().filter(is_taken).cloned());
        if hosts.len() >= live.hosts_needed { hosts } else { ready.to_vec() }
    }
}

impl State {
    /// Takes the job's hand-over a step further, toward the sorted hosts that are `ready`.
    pub(super) fn steer_successor(&mut self, job: &JobId, ready: &[HostId], now: Instant) {
        let live = &mut self.job(job).live;
        // A host's threads may be taken by the overdue step, which has deadlines of its own.
        if let Some(successor) = live.successor.as_mut().filter(|it| !it.incumbents.awaited.is_empty())
            && live.health.stall.is_some()
        {
            successor.awaited_since = now;
        }
        let JobEntry { record, live } = &self.jobs[job];
        let is_settled = live.wind_down.last_step.is_some() || live.wind_down.generation.is_none();
        if let Some(successor) = &live.successor {
            let is_usable = |id| live.grant.binary_search(id).is_ok() || ready.binary_search(id).is_ok();
            let patience = if record.submission.job.runs_code() { PREPARING_CODE_MAX } else { PREPARING_MAX };
            // A slow step that advances is no stall, and a join can wait until it is saved.
            let can_wait = live.leaving.is_empty()
                && record.submission.job.spec.save.every == 1
                && record.saved_step() == successor.asked_after_step;
            if successor.is_awaited() && !is_settled && !can_wait && now >= successor.awaited_since + patience
            {
                self.give_up_successor(job, "its hosts are not ready in time");
            } else if !self.lost_sessions(&successor.sessions).is_empty()
                || !is_settled
                    && (!live.wind_down.wants_a_successor || !successor.hosts.iter().all(is_usable))
            {
                self.drop_successor(job);
            }
        }
        let entry @ JobEntry { live, .. } = &self.jobs[job];
        if is_settled || !live.wind_down.wants_a_successor {
            return;
        }
        let hosts = entry.hosts_to_succeed(ready, now);
        let needs_a_draft = match &live.successor {
            Some(successor) => successor.hosts != hosts && successor.has_paid_for(&successor.incumbents, now),
            None => {
                live.wind_down.is_due_since(now, JOINING_WAIT_MAX) || links::unverified(self, job).is_empty()
            }
        };
        if needs_a_draft && !live.wind_down.is_drafting && !entry.keeps_its_successor(now) {
            self.draft_successor(job, hosts);
        }
        self.end_predecessor_if_ready(job, now);
    }

    fn draft_successor(&mut self, job: &JobId, hosts: Vec<HostId>) -> Option<()> {
        let JobEntry { record, live } = &self.jobs[job];
        let members = in_role_order(self, job, &hosts);
        let leavers =
            Vec::from_iter(live.grant.iter().filter(|id| hosts.binary_search(id).is_err()).cloned());
        let sessions = members.iter().chain(&leavers).map(|id| Some((id.clone(), self.session(id)?.number)));
        let draft = Draft {
            predecessor: live.wind_down.generation.clone()?,
            serial: live.wind_down.drafts,
            job: record.submission.job.clone(),
            saved_step: record.saved_step(),
            reference: record.submission.reference.clone(),
            sessions: sessions.collect::<Option<_>>()?,
            members: trainers(self, job, &members),
            leavers: trainers(self, job, &leavers),
            ranks_on_probation: self.ranks_on_probation(job, &members),
            protocol: self.session(members.first()?)?.protocol,
        };
        let wind_down = &mut self.job(job).live.wind_down;
        (wind_down.is_drafting, wind_down.drafts) = (true, wind_down.drafts + 1);
        self.order([Order::Start(Task::PlanSuccessor(draft.into()))]);
        Some(())
    }

    /// Gives the draft's members, and then its leavers, their `preparations`. There are none if it could not be planned.
    pub fn prepare_successor(&mut self, draft: &Draft, preparations: Vec<Preparation>) {
        let (Draft { predecessor, sessions, .. }, job) = (draft, &draft.predecessor.job);
        if self.jobs[job].live.wind_down.generation.as_ref() != Some(predecessor) {
            return;
        }
        self.job(job).live.wind_down.is_drafting = false;
        let Some(role) = preparations.first().and_then(|it| it.role.clone()) else {
            return self.give_up_successor(job, "it could not be planned");
        };
        let live = &self.jobs[job].live;
        let (incumbents, newcomers): (BTreeSet<_>, BTreeSet<_>) =
            sessions.keys().cloned().partition(|id| live.grant.binary_search(id).is_ok());
        let is_still_wanted = live.wind_down.wants_a_successor
            && live.wind_down.may_hand_over()
            && !self.jobs[job].keeps_its_successor(Instant::now())
            && newcomers.iter().all(|id| live.joining.contains_key(id))
            && self.lost_sessions(sessions).is_empty();
        if !is_still_wanted {
            return;
        }
        tracing::info!(%job, hosts = role.members.len(), "preparing a hand-over");
        let successor = Successor {
            predecessor: predecessor.clone(),
            hosts: Vec::from_iter(BTreeSet::from_iter(role.members.iter().map(|peer| peer.id.clone()))),
            role,
            sessions: sessions.clone(),
            asked_at: Instant::now(),
            awaited_since: Instant::now(),
            asked_after_step: self.jobs[job].record.saved_step(),
            incumbents: Readiness { awaited: incumbents, ..Readiness::default() },
            newcomers: Readiness { awaited: newcomers, ..Readiness::default() },
            is_due: false,
            begins_after: None,
        };
        let replaced = self.job(job).live.successor.replace(successor);
        for id in replaced.into_iter().flat_map(|it| it.hosts).filter(|id| !sessions.contains_key(id)) {
            self.order([Order::Tell(id, protocol::Order::Stop(predecessor.clone()))]);
        }
        for ((info, _), preparation) in draft.parties().zip(preparations) {
            self.order([Order::Tell(info.peer.id.clone(), protocol::Order::Prepare(preparation.into()))]);
        }
    }

    pub fn note_readiness(&mut self, job: &JobId, host: &HostId, mesh_id: u128, outcome: Result<(), Fault>) {
        let Some(JobEntry { live, .. }) = self.jobs.get_mut(job) else { return };
        let Some(successor) = live.successor.as_mut().filter(|it| it.role.mesh_id == mesh_id) else { return };
        match outcome {
            Ok(()) => {}
            // These need no restart to be understood, and the scheduler then does without the host.
            Err(Fault::Unsuitable(why)) if successor.newcomers.awaited.contains(host) => {
                tracing::warn!(%job, "host {host} is left out: {why}");
                live.unsuitable.insert(host.clone(), (successor.sessions[host], why));
                return self.reschedule();
            }
            Err(Fault::Stuck(why))
                if successor.newcomers.awaited.contains(host)
                    && live.grant.len() - live.leaving.len() >= live.hosts_needed =>
            {
                self.apply(job, Verdict::Avoid { host: host.clone(), why });
                return self.reschedule();
            }
            Err(fault) => return self.give_up_successor(job, &format!("host {host} says that {fault}")),
        }
        for hosts in [&mut successor.incumbents, &mut successor.newcomers] {
            if hosts.awaited.remove(host) {
                hosts.took = successor.asked_at.elapsed();
            }
        }
        live.wind_down.warm_hosts.insert(host.clone());
        self.end_predecessor_if_ready(job, Instant::now());
    }

    fn end_predecessor_if_ready(&mut self, job: &JobId, now: Instant) {
        let entry = self.job(job);
        let (is_pressed, live) = (entry.is_pressed(now), &mut entry.live);
        if let Some(successor) = &mut live.successor
            && live.wind_down.is_due()
            && successor.incumbents.awaited.is_empty()
            && (is_pressed || successor.newcomers.awaited.is_empty())
            && let Some(rank_0) = live.wind_down.rank_0.clone()
            && !std::mem::replace(&mut successor.is_due, true)
        {
            let order = protocol::Order::EndAfterStep(successor.predecessor.clone());
            self.order([Order::Tell(rank_0, order)]);
        }
    }

    /// Gives the job its successor's hosts, now that the predecessor's last `step` is committed.
    pub(super) fn hand_over(&mut self, job: &JobId, step: u64) {
        let live = &mut self.job(job).live;
        // An incumbent that has not answered may have left its state to an earlier successor.
        let Some(successor) = live.successor.as_mut().filter(|it| it.incumbents.awaited.is_empty()) else {
            return self.drop_successor(job);
        };
        successor.sessions.retain(|id, _| successor.hosts.binary_search(id).is_ok());
        live.awaited_by_successor = live.involved.iter().chain(&successor.hosts).cloned().collect();
        let is_leaving = |id: &&HostId| {
            live.leaving.binary_search(id).is_ok()
                || live.grant.binary_search(id).is_err() && !live.joining.contains_key(*id)
        };
        live.leaving = successor.hosts.iter().filter(is_leaving).cloned().collect();
        live.joining.retain(|id, _| !successor.has(id));
        (live.grant, successor.begins_after) = (successor.hosts.clone(), Some(step));
    }

    /// The generation then ends with its next saved step, and another is started from that.
    fn give_up_successor(&mut self, job: &JobId, why: &str) {
        let mut why = why.to_owned();
        crate::cause::shorten(&mut why, crate::cause::BRIEF_BYTES_MAX);
        tracing::info!(%job, "giving up the hand-over: {why}");
        let wind_down = &mut self.job(job).live.wind_down;
        (wind_down.must_restart, wind_down.wants_a_successor) = (true, false);
        self.drop_successor(job);
    }

    pub(super) fn drop_successor(&mut self, job: &JobId) {
        let JobEntry { record, live } = self.job(job);
        let Some(Successor { predecessor, hosts, sessions, is_due, begins_after, .. }) =
            live.successor.take()
        else {
            return;
        };
        if begins_after.is_some() {
            live.awaited_by_successor.clear();
        }
        if is_due {
            let saved_step = record.saved_step();
            let last_step = begins_after.unwrap_or(saved_step + u64::from(STEPS_TO_HAND_OVER));
            let trainers = self.unstarted_trainers.entry(job.clone()).or_default();
            trainers.retain(|_, last_step| *last_step >= saved_step);
            trainers.extend(hosts.into_iter().map(|id| (id, last_step)));
        }
        // The predecessor's own losses count when it ends.
        let mut lost = self.lost_sessions(&sessions);
        lost.retain(|id| self.jobs[job].live.involved.binary_search(id).is_err());
        self.hold_losses_against(&lost);
        for id in sessions.into_keys() {
            let order = match self.session(&id).is_some_and(|session| session.is_in(&predecessor)) {
                true => protocol::Order::Abandon,
                false => protocol::Order::Stop,
            };
            self.order([Order::Tell(id, order(predecessor.clone()))]);
        }
    }
}
