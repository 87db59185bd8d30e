//! Planned changes: a generation saves a step before a join, a drain, a notice, a preemption or a pause ends it. No I/O.
//!
//! If the job keeps hosts, a [`successor`](super::successor) goes on from that step without a pause. Otherwise it restarts from there.
//!
//! Invariants:
//! - Only a generation whose hosts are all there, and sound or only mildly slow, is waited for. A fault ends it at once.
//! - Every wait for a host to go is bounded. It ends when the generation stalls, unless a notice bounds it and the leaver is not at fault.
//! - Hosts that only join wait for as long as it takes, unless they far outnumber those of a generation that has just begun.
//! - A pause waits before it changes the job's record, so no step is saved after its answer.
//! - While an order is ending a generation, its hosts get no commit ack that would let them run on into steps that nobody saves.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{self as protocol, CommitAck, Fault, GenerationId, SaveOrder, StepToLeave};

use crate::state::health::deadline::USUAL_STEPS_ALLOWED;
use crate::state::health::progress::Computing;
use crate::state::health::state_move_s;
use crate::state::jobs::generation::Generation;
use crate::state::jobs::phase::Phase;
use crate::state::jobs::successor::STEPS_TO_HAND_OVER;
use crate::state::jobs::suitability::has_a_new_domain;
use crate::state::{JobEntry, Live, Order, State};

/// For the step in progress, unless steps are longer. A hand-over gets its usual time on top of this.
const WAIT_MAX: Duration = Duration::from_secs(600);
/// The same, if another job needs the hosts to recover from a fault within its 30 s.
const WAIT_MAX_IF_NEEDED: Duration = Duration::from_secs(5);
/// For the save of a finished step. A client waits 60 s for its answer.
pub(crate) const PAUSE_WAIT_MAX: Duration = Duration::from_secs(20);
/// The update and the save that follow a pass take as long as so many moves of a host's state, and this much more.
const MOVES_TO_SAVE: f64 = 2.0;
const SAVE_SLACK: Duration = Duration::from_secs(5);
/// A step gets a notice that covers this part of what is thought to be left of it, since giving it up costs far more than trying.
const SHARE_WORTH_A_TRY: f64 = 0.75;
/// Hosts report their progress once a second, so a shorter time shows no pace.
const PACE_OBSERVED_FOR: Duration = Duration::from_secs(3);
/// The least that a hand-over costs, which the hosts that join must make up for.
const HAND_OVER_STEPS: f64 = 0.05;
/// All hosts wait for about this part of the time that a newcomer's link needs for its state.
const MOVE_SHARE_WAITED_FOR: f64 = 0.5;
/// With less state than takes this long, a newcomer is ready at once.
const PREPARED_EARLY_FROM_MOVE_S: f64 = 0.5;
/// So many times the hosts, and at least its square, are worth a restart.
const OUTGROWN_BY: usize = 4;
/// A restart leaves its newcomers to a hand-over only if that gains this much.
const SECOND_CHANGE_WORTH_S: f64 = 2.0;

/// What the running generation is waited for, and what it has been told. It ends with the generation.
#[derive(Default)]
pub(crate) struct WindDown {
    /// `None` unless a generation is training.
    pub(super) generation: Option<GenerationId>,
    pub(super) rank_0: Option<HostId>,
    pub began_at: Option<Instant>,
    /// Since when its hosts should have been others.
    due_since: Option<Instant>,
    /// Whether a notice or a recovery leaves no time for the step in progress.
    is_urgent: bool,
    /// Whether the generation must end without another step.
    pub is_overdue: bool,
    /// When a pause first asked for a save, so that its retries share one wait.
    pause_asked_at: Option<Instant>,
    /// How many orders of clients are about to end it.
    orders_under_way: u32,
    withheld_ack: Option<CommitAck>,
    order: Option<SaveOrder>,
    /// The answer to that order.
    has_nothing_to_save: bool,
    /// The hosts that are left out for being slow, and until when each may stay for a hand-over.
    pub slow_hosts: BTreeMap<HostId, Instant>,
    /// When the first of those, or of the hosts with a notice, must go.
    pub(super) deadline: Option<Instant>,
    /// The hosts of whose notices it has been told, and on whole layers what it was told of each.
    announced_leavers: BTreeMap<HostId, Option<StepToLeave>>,
    /// When a pass was first seen to advance, and how far it had come. It stands in for the time of a step.
    first_progress: Option<(Instant, Computing)>,
    /// The step after which its hosts have stopped.
    pub(super) last_step: Option<u64>,
    pub(super) wants_a_successor: bool,
    /// Whether that is only prepared, because its newcomers do not pay for a hand-over yet.
    is_early: bool,
    /// How many successors have been drafted, and whether one is still being planned.
    pub(super) drafts: u32,
    pub(super) is_drafting: bool,
    /// The hosts that have been ready for any of them.
    pub(super) warm_hosts: BTreeSet<HostId>,
    /// Whether one has failed, so that no other is tried.
    pub(super) must_restart: bool,
    /// Whether the same hosts could have a better plan, since its batches have grown or it may use more memory.
    has_outgrown_its_plan: bool,
}

impl WindDown {
    pub fn of(generation: GenerationId, rank_0: HostId) -> Self {
        Self {
            generation: Some(generation),
            rank_0: Some(rank_0),
            began_at: Some(Instant::now()),
            ..Self::default()
        }
    }

    /// Whether the generation's hosts should be others.
    pub fn is_due(&self) -> bool {
        self.due_since.is_some()
    }

    pub(super) fn is_due_since(&self, now: Instant, time: Duration) -> bool {
        self.due_since.is_some_and(|since| now >= since + time)
    }

    pub(super) fn may_hand_over(&self) -> bool {
        (self.is_due() || self.is_early) && !self.is_overdue && !self.must_restart && self.last_step.is_none()
    }

    /// Has the job planned again if a commit brings a `change` in the groups that its ramp allows. Too many groups would break the
    /// load promise, and a successor that is under way has the old plan, so neither is waited for.
    pub(super) fn follow_ramp(&mut self, change: Ordering) {
        self.is_overdue |= change.is_lt() || change.is_gt() && (self.is_due() || self.is_early);
        self.has_outgrown_its_plan |= change.is_gt();
    }

    /// Has the same hosts hand over to a better plan.
    pub(super) fn plan_again(&mut self) {
        self.has_outgrown_its_plan = true;
    }

    /// Whether the steward has been told that this host cannot wait for the end of the step.
    pub(super) fn has_no_time_for(&self, host: &HostId) -> bool {
        self.announced_leavers.get(host).is_some_and(|step| step.is_some_and(|it| !it.may_end_in_time))
    }

    fn note_progress(&mut self, computing: Option<Computing>, now: Instant) {
        let computing = computing.filter(|it| it.share_done > 0.0);
        let goes_on = |(_, first): &(Instant, Computing)| {
            computing.is_some_and(|it| it.step == first.step && it.share_done >= first.share_done)
        };
        self.first_progress = self.first_progress.filter(goes_on).or(computing.map(|it| (now, it)));
    }

    /// How long a whole pass takes at the pace that this one has had. That is too long while a line fills, when little is at stake.
    fn pass_time(&self, computing: Computing, now: Instant) -> Option<Duration> {
        let (since, first) = self.first_progress.filter(|&(since, _)| now >= since + PACE_OBSERVED_FOR)?;
        let share_seen = computing.share_done - first.share_done;
        // A generation that has taken up a pass may have seen nothing but its pause.
        (share_seen >= first.share_done).then(|| (now - since).div_f64(share_seen))
    }

    pub fn ask_for_pause(&mut self, now: Instant) {
        if self.generation.is_some() {
            self.pause_asked_at.get_or_insert(now);
        }
    }

    pub fn begin_order(&mut self) {
        self.orders_under_way += 1;
    }

    pub fn note_nothing_to_save(&mut self, saved_step: u64) {
        self.has_nothing_to_save |= self.order.is_some_and(|order| order.saved_step == saved_step);
    }
}

/// How far the hosts have come that were told to hand in their sums of a pass on whole layers.
#[derive(Debug, PartialEq)]
pub(crate) enum HandIn {
    UnderWay,
    /// All have done so, or the pass has ended.
    Over,
}

impl Live {
    /// `None` unless the `fault` only tells of a hand-in. Each leaver speaks for itself, which is noted in its `generation`.
    pub fn hand_in_shown_by(
        &self,
        reporter: &HostId,
        fault: &Fault,
        generation: &mut Generation,
    ) -> Option<HandIn> {
        let (leavers, steward) = (&self.wind_down.announced_leavers, self.steward.as_ref()?);
        let Fault::Closed(peer) = fault else { return None };
        // A link between two leavers that both stay in the pass may fail like any other.
        if !leavers.contains_key(peer)
            || leavers.contains_key(reporter) && reporter != peer && reporter != steward
        {
            return None;
        }
        generation.pass_has_ended |= reporter == steward;
        let done = &mut generation.handed_in;
        done.extend((reporter == peer).then(|| peer.clone()));
        Some(if reporter == steward || leavers.keys().all(|id| done.contains(id)) {
            HandIn::Over
        } else {
            HandIn::UnderWay
        })
    }

    /// Until when a pause may still wait for finished work.
    pub fn pause_waits_until(&self) -> Option<Instant> {
        // Hosts that are all slow alike still finish steps.
        let advances = self.health.stall.as_ref().is_none_or(|stall| stall.waits_for == "all");
        let has_hope = !self.wind_down.has_nothing_to_save && advances;
        self.wind_down.pause_asked_at.filter(|_| has_hope).map(|at| at + PAUSE_WAIT_MAX)
    }
}

impl JobEntry {
    /// How long one step usually takes.
    pub(super) fn step_time(&self) -> Option<Duration> {
        let usual = self.live.health.usual_step();
        let usual_s =
            usual.map(|(save_s, _)| save_s / self.record.submission.job.spec.save.mean_interval_steps());
        Duration::try_from_secs_f64(usual_s.or_else(|| Some(self.live.recent.back()?.seconds.total()))?).ok()
    }

    /// When the step after the saved one will have been computed. It has been under way for as long as that save took.
    fn next_step_ends_at(&self, now: Instant) -> Instant {
        let computing = self.live.health.computing().filter(|it| it.step > self.record.saved_step());
        let share_left = computing.map_or(1.0, |it| (1.0 - it.share_done).max(0.0));
        let step_time = self.step_time().or_else(|| self.live.wind_down.pass_time(computing?, now));
        now + step_time.unwrap_or_default().mul_f64(share_left)
    }

    /// Whether hosts that must go by the `deadline` should leave their pass on whole layers now. That rules out a hand-over, and they
    /// could not save the step before it either.
    fn is_time_to_hand_in(&self, deadline: Instant, now: Instant) -> bool {
        let save = SAVE_SLACK
            + Duration::from_secs_f64(MOVES_TO_SAVE * state_move_s(&self.live, self.live.grant.len()));
        let ends_in_time = self.step_time().is_some() && self.next_step_ends_at(now) + save < deadline;
        let is_in_next_step = |it: Computing| it.step == self.record.saved_step() + 1 && it.share_done < 1.0;
        !ends_in_time && self.live.health.computing().is_some_and(is_in_next_step)
    }

    /// The step that a `host` with this `deadline` is to leave. Once it cannot end in time, it is not thought to again.
    fn step_to_leave(&self, host: &HostId, deadline: Instant, now: Instant) -> StepToLeave {
        let step = self.record.saved_step() + 1;
        let announced = self.live.wind_down.announced_leavers.get(host).copied().flatten();
        let is_given_up = announced == Some(StepToLeave { step, may_end_in_time: false });
        let may_end_at = now + (self.next_step_ends_at(now) - now).mul_f64(SHARE_WORTH_A_TRY);
        StepToLeave { step, may_end_in_time: !is_given_up && may_end_at < deadline }
    }

    /// A step is also overdue if earlier generations have used up its time, and that says nothing against this one.
    fn has_stalled_generation(&self, now: Instant) -> bool {
        let has_had_its_time =
            |(began_at, step): (Instant, Duration)| now >= began_at + step.mul_f64(USUAL_STEPS_ALLOWED);
        self.live.health.stall.is_some()
            && self.live.wind_down.began_at.zip(self.step_time()).is_none_or(has_had_its_time)
    }

    /// Hosts that merely join must make up for their hand-over within the steps that remain, and within as many as the generation
    /// has taken, which is the best guess of the time until the next change. In a large job they so wait for each other, or take
    /// the place of a host that leaves, and two changes cost one hand-over.
    pub(super) fn is_worth_changing_to(&self, hosts: &[HostId], now: Instant) -> bool {
        let Self { record, live: Live { grant, wind_down, .. } } = self;
        let only_grows = !wind_down.is_due() && grant.iter().all(|id| hosts.binary_search(id).is_ok());
        let Some((began_at, step)) = wind_down.began_at.zip(self.step_time()).filter(|_| only_grows) else {
            return true;
        };
        let remaining = record.submission.job.spec.steps.saturating_sub(record.saved_step()) as f64;
        let steps = (1.0 + (now - began_at).div_duration_f64(step)).min(remaining);
        let waited_s = MOVE_SHARE_WAITED_FOR * state_move_s(&self.live, hosts.len());
        let cost_steps = HAND_OVER_STEPS.max(waited_s / step.as_secs_f64());
        steps * (hosts.len() - grant.len()) as f64 >= cost_steps * hosts.len() as f64
    }

    /// Whether newcomers that wait should get ready meanwhile. A notice may leave them too little time to touch much memory.
    pub(super) fn prepares_early(&self) -> bool {
        state_move_s(&self.live, self.live.grant.len()) > PREPARED_EARLY_FROM_MOVE_S
    }

    /// Whether a generation has begun on the first few of many hosts, so that the `ready` ones would finish its first step sooner by
    /// starting again. Hosts that keep being lost get no second chance at that, and a job's own model takes too long to build.
    pub(super) fn is_outgrown_by(&self, ready: &[HostId]) -> bool {
        let live = &self.live;
        live.phase == Phase::FirstStep
            && live.failures <= 1
            && !self.record.submission.job.runs_code()
            && ready.len() >= OUTGROWN_BY * live.grant.len().max(OUTGROWN_BY)
            && live
                .health
                .computing()
                .is_none_or(|it| it.step == self.record.saved_step() + 1 && it.share_done < 0.5)
    }

    /// Those of the `ready` hosts that the job has, if it restarts sooner on those after a fault. All would wait while a newcomer built
    /// a job's own model, or read its share over one link. It can do either in a hand-over, while the survivors train.
    pub(super) fn survivors_to_restart_on(&self, ready: &[HostId]) -> Option<Vec<HostId>> {
        let Self { record, live } = self;
        let is_restart = live.interruption.is_some() && record.saved_step() > 0;
        // A step is confirmed by other hosts than those that computed it.
        if !is_restart || live.suspicion.unconfirmed.is_some() {
            return None;
        }
        let survivors =
            Vec::from_iter(ready.iter().filter(|id| live.grant.binary_search(id).is_ok()).cloned());
        let [new_share, lost_share] =
            [ready.len(), live.grant.len()].map(|hosts| 1.0 - survivors.len() as f64 / hosts.max(1) as f64);
        let spared_s = (1.0 - MOVE_SHARE_WAITED_FOR - lost_share) * state_move_s(live, ready.len());
        let pays = |step: Duration| spared_s > SECOND_CHANGE_WORTH_S + new_share * step.as_secs_f64();
        let is_sooner = record.submission.job.runs_code() || self.step_time().is_some_and(pays);
        (is_sooner && survivors.len() >= live.hosts_needed.max(1)).then_some(survivors)
    }
}

impl State {
    pub(super) fn acknowledge(&mut self, generation: &Generation, commit_ack: CommitAck) {
        let JobEntry { record, live: Live { wind_down, .. } } = self.job(&generation.id.job);
        let spec = &record.submission.job.spec;
        // Hosts that save the next step in any case wait for its commit instead.
        let would_run_on = spec.save.next_after(commit_ack.step, spec.steps) > commit_ack.step + 1;
        if wind_down.orders_under_way > 0 && wind_down.last_step.is_none() && would_run_on {
            wind_down.withheld_ack = Some(commit_ack);
        } else {
            let committed = protocol::Order::Committed(generation.id.clone(), commit_ack);
            self.order([Order::Tell(generation.members[0].clone(), committed)]);
        }
    }

    /// If the generation is still there, it goes on. Any other order may be waiting for its next save.
    pub fn end_order(&mut self, job: &JobId) {
        let Some(wind_down) = self.jobs.get_mut(job).map(|entry| &mut entry.live.wind_down) else { return };
        wind_down.orders_under_way = wind_down.orders_under_way.saturating_sub(1);
        if let (Some(commit_ack), Some(generation), Some(rank_0)) =
            (wind_down.withheld_ack.take(), wind_down.generation.clone(), wind_down.rank_0.clone())
        {
            self.order([Order::Tell(rank_0, protocol::Order::Committed(generation, commit_ack))]);
        }
    }

    /// Ends the generation if the step that has just been committed is its last, or if no later one is worth waiting for.
    pub(super) fn wind_down_after_commit(&mut self, job: &JobId, now: Instant) {
        let entry = self.job(job);
        let (step, next_ends_at) = (entry.record.saved_step(), entry.next_step_ends_at(now));
        let wind_down = &mut entry.live.wind_down;
        (wind_down.pause_asked_at, wind_down.order, wind_down.has_nothing_to_save) = Default::default();
        let awaits_a_successor =
            wind_down.wants_a_successor && wind_down.deadline.is_none_or(|deadline| next_ends_at < deadline);
        match wind_down.last_step {
            Some(last_step) if last_step <= step => self.end_after_last_step(job),
            Some(_) => {}
            None => wind_down.is_overdue |= wind_down.is_due() && !awaits_a_successor,
        }
        let live = &mut self.job(job).live;
        if live.wind_down.is_overdue {
            live.step_hosts.clear();
        }
    }

    pub fn note_last_step(&mut self, job: &JobId, step: u64) {
        let JobEntry { record, live } = self.job(job);
        live.wind_down.last_step = Some(step);
        // An earlier leader may have committed it.
        if step <= record.saved_step() || planted(Bug::HandsOverBeforeTheCommit) {
            self.end_after_last_step(job);
        }
    }

    fn end_after_last_step(&mut self, job: &JobId) {
        let JobEntry { record, live } = self.job(job);
        let step = record.saved_step();
        if !std::mem::replace(&mut live.wind_down.is_overdue, true) {
            self.hand_over(job, step);
        }
        self.order([Order::Announce]);
    }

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
        let is_training = generation.is_some() && !is_overdue || entry.heir().is_some();
        if !is_training || !entry.may_run(now) {
            return false;
        }
        let mut held = live.grant.iter().chain(live.successor.iter().flat_map(|it| &it.hosts));
        if held.all(|id| target.binary_search(id).is_ok()) && !self.loses_a_host(job) {
            return true;
        }
        let left_out = live.left_out();
        let is_sound = |id: &HostId| {
            self.session(id).is_some()
                && (self.hosts[id].backoff.active(now).is_none() && !left_out.contains_key(id)
                    || live.wind_down.slow_hosts.get(id).is_some_and(|&until| now < until))
                && !self.register.quarantine().holds(id)
        };
        let has_time = |id: &HostId| self.notice(id).is_none_or(|notice| notice.leaves_time_for(live, now));
        let culprit = live.health.stall.as_ref().and_then(|stall| stall.host.as_ref());
        let is_bounded_by_a_notice = live.involved.iter().any(|id| self.notice(id).is_some())
            && culprit.is_none_or(|id| target.binary_search(id).is_ok());
        let wait_max = match entry.step_time() {
            _ if is_needed => WAIT_MAX_IF_NEEDED,
            Some(step) if live.wind_down.wants_a_successor || live.successor.is_some() => {
                WAIT_MAX + STEPS_TO_HAND_OVER * step
            }
            step => WAIT_MAX.max(step.unwrap_or_default().mul_f64(1.5)),
        };
        due_since.is_none_or(|since| now < since + wait_max)
            && (is_bounded_by_a_notice || !entry.has_stalled_generation(now))
            && !(is_needed && *has_nothing_to_save)
            && live.involved.iter().chain(&live.grant).all(has_time)
            && live.grant.iter().filter(|id| target.binary_search(id).is_err()).all(is_sound)
    }

    fn loses_a_host(&self, job: &JobId) -> bool {
        let mut involved = self.jobs[job].live.involved.iter();
        involved.any(|id| self.hosts.get(id).is_some_and(|host| host.is_leaving()))
    }

    /// Notes whether the job should have other hosts, which are `ready`. A host that only keeps its copies counts likewise,
    /// if it is leaving or is the first of a failure domain.
    pub(super) fn wind_down(&mut self, job: &JobId, wait: Wait, ready: &[HostId], now: Instant) {
        let involved = &self.jobs[job].live.involved;
        let (loses_a_host, gains_a_domain) = (self.loses_a_host(job), has_a_new_domain(self, job, now));
        let notice_ends_at = involved.iter().filter_map(|id| Some(self.notice(id)?.works_until)).min();
        let can_trade = !self.is_being_upgraded()
            || self.have_one_protocol(self.jobs[job].live.grant.iter().chain(ready));
        let Live { wind_down, grant, leaving, suspicion, health, steward, .. } = &mut self.job(job).live;
        wind_down.note_progress(steward.as_ref().and_then(|_| health.computing()), now);
        let is_held_back = ready != grant && !wait.is_early;
        wind_down.is_early = ready != grant && wait.is_early;
        wind_down.slow_hosts.retain(|id, _| leaving.binary_search(id).is_ok());
        wind_down.deadline = wind_down.slow_hosts.values().copied().chain(notice_ends_at).min();
        wind_down.due_since = wind_down
            .due_since
            .or(Some(now))
            .filter(|_| is_held_back || loses_a_host || gains_a_domain || wind_down.has_outgrown_its_plan);
        wind_down.is_urgent = notice_ends_at.is_some() || wait.is_needed;
        wind_down.wants_a_successor = wind_down.may_hand_over()
            && wait.is_allowed
            && !wait.is_needed
            && !ready.is_empty()
            && can_trade
            && suspicion.unconfirmed.is_none();
        if loses_a_host && !wait.is_allowed && !std::mem::replace(&mut wind_down.is_overdue, true) {
            self.order([Order::Announce]);
        }
        if wait.is_allowed {
            self.steer_successor(job, ready, now);
        } else {
            self.drop_successor(job);
        }
        self.ask_for_save(job);
        self.announce_leavers(job, now);
    }

    /// A notice may end before the step does. Each host is judged by its own.
    fn announce_leavers(&mut self, job: &JobId, now: Instant) {
        let entry @ JobEntry { live: Live { wind_down, grant, steward, .. }, .. } = &self.jobs[job];
        let Some(generation) = wind_down.generation.clone().filter(|_| wind_down.is_urgent) else { return };
        let news = |id: &HostId| {
            let deadline = self.notice(id)?.works_until;
            let step = steward.as_ref().map(|_| entry.step_to_leave(id, deadline, now));
            let is_time = step.is_none() || entry.is_time_to_hand_in(deadline, now);
            (is_time && wind_down.announced_leavers.get(id) != Some(&step))
                .then(|| (step, (id.clone(), deadline - now)))
        };
        let mut news = Vec::from_iter(grant.iter().filter_map(news));
        // A host of protocol 17 judges all leavers by its latest order.
        news.sort_by_key(|(step, _)| step.map(|it| !it.may_end_in_time));
        for alike in news.chunk_by(|one, other| one.0 == other.0) {
            let ((step, first), others) =
                (&alike[0], || alike[1..].iter().map(|(_, it)| it.clone()).collect());
            let order = || protocol::Order::HandIn(generation.clone(), first.clone(), others(), *step);
            self.orders.extend(grant.iter().map(|id| Order::Tell(id.clone(), order())));
        }
        self.job(job)
            .live
            .wind_down
            .announced_leavers
            .extend(news.into_iter().map(|(step, (id, _))| (id, step)));
    }

    fn ask_for_save(&mut self, job: &JobId) {
        let entry = self.job(job);
        let (saved_step, live) = (entry.record.saved_step(), &mut entry.live);
        let wind_down = &mut live.wind_down;
        let is_pausing = wind_down.pause_asked_at.is_some();
        // The last step before a hand-over is saved without an order.
        let may_end_unsaved = wind_down.is_due() && (wind_down.is_urgent || !wind_down.wants_a_successor);
        let is_wanted = is_pausing || may_end_unsaved || live.must_save && live.phase == Phase::FirstStep;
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
    /// Whether hosts only join, and are not worth a hand-over yet.
    pub is_early: bool,
}

#[cfg(test)]
pub(crate) mod tests {
    use trimtab_job::StepProgress;
    use trimtab_protocol::vitals::{FromHost, Vitals};

    use super::*;
    use crate::record::tests::{record_at, submission};
    use crate::state::Event;
    use crate::state::health::Stall;
    use crate::state::job::Interruption;
    use crate::state::tests::pool;

    fn hosts(numbers: std::ops::Range<u32>) -> Vec<HostId> {
        numbers.map(|it| format!("h{it:02}").parse().unwrap()).collect()
    }

    /// About 40 GB of state on 15 hosts, in a generation that `began_at` step 7 and takes 18 s for a step.
    pub fn large_job(began_at: Instant) -> JobEntry {
        let mut entry = JobEntry::new(record_at(7));
        entry.record.submission = submission(
            "model = { layers = 8, hidden = 1024, heads = 16, experts = 512, expert_width = 256 }",
        );
        let live = &mut entry.live;
        live.state_bytes = entry.record.submission.job.description().sum(|chunk| chunk.bytes());
        (live.grant, live.wind_down.began_at) = (hosts(0..15), Some(began_at));
        live.health.begin_generation(hosts(0..15).into_iter().zip(0..).collect(), false);
        live.health.inherit_usual_step((18.0, 15));
        entry
    }

    #[test]
    fn a_notice_needs_to_cover_only_what_is_left_of_the_step() {
        let now = Instant::now();
        let left_s = [7, 8].map(|step| {
            let mut entry = large_job(now);
            let progress = StepProgress { step, parts: 10, parts_done: 5, is_pipelined: false };
            for host in hosts(0..15) {
                entry.live.health.note_vitals(now, &host, Vitals { progress, ..Vitals::default() });
            }
            (entry.next_step_ends_at(now) - now).as_secs()
        });
        assert_eq!(left_s, [18, 9]);
    }

    #[test]
    fn a_generation_is_not_given_up_for_the_time_that_earlier_ones_have_lost() {
        let start = Instant::now();
        let mut entry = large_job(start);
        entry.live.health.stall = Some(Stall { waits_for: "messages", host: None, reason: String::new() });
        let has_stalled = |age_s| entry.has_stalled_generation(start + Duration::from_secs(age_s));
        assert_eq!([40, 60].map(has_stalled), [false, true]);
    }

    #[test]
    fn a_pause_waits_for_the_steps_of_a_job_that_is_late_but_advances() {
        let waits = ["all", "disk"].map(|waits_for| {
            let (now, mut live) = (Instant::now(), large_job(Instant::now()).live);
            live.wind_down.pause_asked_at = Some(now);
            live.health.stall = Some(Stall { waits_for, host: None, reason: String::new() });
            live.pause_waits_until().is_some()
        });
        assert_eq!(waits, [true, false]);
    }

    #[test]
    fn the_pace_of_saves_is_forgotten_when_they_get_more_steps() {
        let paces = ["priority = 3", "save.every = 1000"].map(|setting| {
            let (mut state, id) = (pool(), "j".parse().unwrap());
            let JobEntry { record, live } = state.job(&id);
            live.health.begin_generation(hosts(0..2).into_iter().zip(0..).collect(), false);
            live.health.inherit_usual_step((0.1, 2));
            let changed = record.with_job(submission(setting).job);
            state.record_written(&id, changed, true);
            state.jobs[&id].live.health.usual_step()
        });
        assert_eq!(paces, [Some((0.1, 2)), None]);
    }

    #[test]
    fn a_lone_newcomer_to_a_large_job_waits_for_a_leaver_or_for_a_calm_time() {
        let start = Instant::now();
        let entry = large_job(start);
        let is_worth =
            |numbers, age_s| entry.is_worth_changing_to(&hosts(numbers), start + Duration::from_secs(age_s));
        assert_eq!([is_worth(0..16, 60), is_worth(0..16, 120)], [false, true]);
        assert!(is_worth(1..16, 0) && is_worth(0..30, 0));
    }

    #[test]
    fn a_large_job_restarts_without_its_spare_unless_it_needs_it_or_has_lost_many() {
        let start_on = |hosts_needed, ready: std::ops::Range<u32>| {
            let (mut entry, ready) = (large_job(Instant::now()), hosts(ready));
            entry.live.hosts_needed = hosts_needed;
            assert_eq!(entry.survivors_to_restart_on(&ready), None);
            entry.live.interruption = Some(Interruption::now("a loss".into()));
            // The scheduler asks again before the generation has started.
            for _ in 0..2 {
                entry.live.grant = entry.survivors_to_restart_on(&ready).unwrap_or(ready.clone());
            }
            entry.live.grant
        };
        assert_eq!(start_on(13, 1..16), hosts(1..15));
        assert_eq!(start_on(15, 1..16), hosts(1..16));
        assert_eq!(start_on(4, 8..23), hosts(8..23));
    }

    #[test]
    fn only_a_first_step_is_given_up_for_far_more_hosts() {
        let mut entry = large_job(Instant::now());
        assert!(!entry.is_outgrown_by(&hosts(0..60)));
        entry.live.phase = Phase::FirstStep;
        assert!(entry.is_outgrown_by(&hosts(0..60)) && !entry.is_outgrown_by(&hosts(0..59)));
        entry.live.failures = 2;
        assert!(!entry.is_outgrown_by(&hosts(0..60)));
    }

    #[test]
    fn one_order_tells_a_host_of_all_that_leave_together() {
        let state = &mut pool();
        let (job, hosts) =
            (state.jobs.keys().next().unwrap().clone(), Vec::from_iter(state.hosts.keys().cloned()));
        for id in &hosts {
            state.handle(Event::Heard(id, FromHost::Leaving(Duration::from_secs(25))));
        }
        let live = &mut state.job(&job).live;
        let generation = GenerationId { job: job.clone(), number: 1 };
        live.wind_down = WindDown { is_urgent: true, ..WindDown::of(generation, hosts[0].clone()) };
        live.grant.clone_from(&hosts);
        (0..2).for_each(|_| state.announce_leavers(&job, Instant::now()));
        let leavers_in = |order: &Order| match order {
            Order::Tell(_, protocol::Order::HandIn(_, _, others, _)) => 1 + others.len(),
            _ => 0,
        };
        assert_eq!(Vec::from_iter(state.orders.iter().map(leavers_in)), [3; 3]);
    }
}
