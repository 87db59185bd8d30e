//! Asking the policy who runs where, and ordering a driver for each job that has hosts. No I/O.
//!
//! Invariants, whatever the policy answers:
//! - No host is granted to two jobs, and no job gets a host that was not offered or fewer hosts than it can run on.
//! - No job gets a host that is left out for it, and none that lacks the hosts for its copies keeps hosts from others.
//! - A job that can run on the hosts that it has gets a new one only after `links` has verified it.
//! - A job keeps its hosts for as long as `wind_down` lets it, and no other job gets them or its successor's meanwhile.
//! - No job grows past its user's cap, not even onto hosts that were on their way when the cap was lowered.
//! - While the pool gathers around a new leader, no job takes the hosts that another had under the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::policy::{Claim, Grant};
use crate::record::JobRecord;
use crate::state::health::links;
use crate::state::jobs::phase::Phase;
use crate::state::jobs::suitability::{has_holders, hosts_to_spare, offers};
use crate::state::jobs::wind_down::Wait;
use crate::state::{HostEntry, JobEntry, Live, Order, State, Task};

/// How long a new leader keeps a job's hosts for it while some of them are yet to report.
const RESERVED_FOR: Duration = Duration::from_secs(15);
/// Two in a row can be chance.
const SPOT_LOSSES_MAX: u32 = 3;
/// A large job loses many spot hosts within each step, and still finishes it.
const SAVES_AWAITED: f64 = 4.0;
const UNTIMED_SAVE_AWAITED_S: f64 = 300.0;

impl State {
    /// Brings the grants up to date, and orders a driver for each, and probes for the hosts that are to join one.
    pub fn tick(&mut self) {
        self.reschedule();
        let is_due = |id: &&JobId| !self.jobs[*id].live.is_probing && !links::unverified(self, id).is_empty();
        let to_probe = Vec::from_iter(self.jobs.keys().filter(is_due).cloned());
        // A finding goes on record although the job has no hosts.
        let has_findings =
            |live: &Live| live.findings.are_waiting() && live.is_witnessed() && self.has_taken_over;
        let needs_a_driver =
            |live: &Live| (!live.grant.is_empty() || has_findings(live)) && !live.phase.is_driven();
        let undriven = self.jobs.iter().filter(|(_, entry)| needs_a_driver(&entry.live));
        for id in Vec::from_iter(undriven.map(|(id, _)| id.clone())) {
            self.job(&id).live.phase.go_to(Phase::Forming);
            self.order([Order::Start(Task::Drive(id, Vec::new()))]);
        }
        self.start_handover();
        self.forget_departed_spot_hosts();
        for id in to_probe {
            self.job(&id).live.is_probing = true;
            self.order([Order::Start(Task::ProbeJoining(id))]);
        }
    }

    pub fn driver_stopped(&mut self, job: &JobId) {
        let live = &mut self.job(job).live;
        (live.failures, live.suspicion.refusals) = Default::default();
        live.phase.go_to(Phase::Idle);
        self.order([Order::Repair]);
    }

    /// Brings the grants up to date.
    pub fn reschedule(&mut self) {
        if !self.trains {
            return;
        }
        let now = Instant::now();
        let offers = offers(self, now);
        let mut free: BTreeSet<&HostId> = offers.iter().map(|offer| &offer.id).collect();
        let mut claims = claims(self, &free, now);
        self.keep_to_one_protocol(&mut claims, &offers);
        let mut grants = self.policy.decide(now - self.began, &claims, &offers);

        let reserved = reserve_inherited_hosts(self, &claims, now);

        let mut targets = BTreeMap::new();
        for (id, entry) in &mut self.jobs {
            let Grant { mut hosts, min_hosts, memory, state_bytes, disk_bytes, reason, must_save } =
                grants.remove(id).unwrap_or_default();
            let left_out = entry.live.left_out();
            hosts.retain(|host| !left_out.contains_key(host));
            hosts.retain(|host| reserved.get(host).is_none_or(|owner| owner == id) && free.remove(host));
            hosts.sort();
            let min_hosts = min_hosts.max(entry.record.submission.job.min_hosts());
            if hosts.len() < min_hosts {
                hosts.clear();
            }
            let upgrade = entry
                .live
                .protocol
                .map(|it| format!("; until the pool is upgraded, it uses only hosts of protocol {it}"));
            let reason = reason.map(|reason| reason + &upgrade.unwrap_or_default());
            (entry.live.note, entry.live.hosts_needed, entry.live.memory_need) = (reason, min_hosts, memory);
            entry.live.must_save = must_save;
            entry.live.state_bytes = state_bytes.unwrap_or(entry.live.state_bytes);
            if !(hosts.is_empty() && entry.live.grant.is_empty() && entry.live.joining.is_empty()) {
                targets.insert(id.clone(), hosts);
                entry.live.stored.expect_growth(disk_bytes, now);
            }
            if !entry.record.wants_hosts() {
                entry.live.interruption = None;
            }
        }
        self.move_jobs_toward(targets, now);
        for (id, JobEntry { live, .. }) in &mut self.jobs {
            if live.inherited.first().is_some_and(|host| reserved.get(host) != Some(id)) {
                live.inherited.clear();
            }
            live.full_disks.note_idle_hosts(&free, live.hosts_needed);
        }
    }

    /// Leaves a job only those of the `ready` hosts that it has, while its user's other jobs have yet to make room for more.
    fn keep_within_cap(&self, id: &JobId, ready: &mut Vec<HostId>) {
        let JobEntry { record, live } = &self.jobs[id];
        let user = &record.submission.user;
        let Some(cap) =
            self.register.sharing.limits(user).max_hosts.filter(|_| ready.len() > live.grant.len())
        else {
            return;
        };
        let others =
            self.jobs.iter().filter(|(other, it)| *other != id && it.record.submission.user == *user);
        if others.map(|(_, it)| it.live.grant.len()).sum::<usize>() + ready.len() > cap {
            ready.retain(|host| live.grant.binary_search(host).is_ok());
            if ready.len() < live.hosts_needed {
                ready.clear();
            }
        }
    }

    /// Takes each job as far toward its sorted hosts as it may go now.
    fn move_jobs_toward(&mut self, targets: BTreeMap<JobId, Vec<HostId>>, now: Instant) {
        let is_stranded = |live: &Live| live.interruption.is_some() && live.grant.is_empty();
        let stranded = targets.iter().filter(|(id, _)| is_stranded(&self.jobs[*id].live));
        let needed = BTreeSet::from_iter(stranded.flat_map(|(_, hosts)| hosts));
        let (mut waits, mut in_use) = (Vec::new(), BTreeSet::new());
        for (id, target) in &targets {
            let Live { grant, successor, .. } = &self.jobs[id].live;
            let held = || grant.iter().chain(successor.iter().flat_map(|it| &it.hosts));
            let is_needed = grant.iter().any(|host| needed.contains(host));
            let is_allowed = self.may_wind_down(id, target, is_needed, now);
            in_use.extend(held().filter(|host| is_allowed && target.binary_search(host).is_err()).cloned());
            waits.push(Wait { is_allowed, is_needed, is_early: false });
        }
        for ((id, target), mut wait) in targets.into_iter().zip(waits) {
            let mut ready = ready_hosts(&self.jobs[&id].live, &target, &in_use);
            self.keep_within_cap(&id, &mut ready);
            let entry = self.job(&id);
            let is_outgrown = entry.is_outgrown_by(&ready);
            wait.is_allowed &= !is_outgrown;
            wait.is_early = wait.is_allowed && !entry.is_worth_changing_to(&ready, now);
            if wait.is_early && !entry.prepares_early() {
                ready.clone_from(&entry.live.grant);
            }
            if let Some(survivors) =
                entry.survivors_to_restart_on(&ready).filter(|_| !wait.is_allowed && !is_outgrown)
            {
                ready = survivors;
            }
            let next = if wait.is_allowed || wait.is_needed {
                ready.clone()
            } else {
                self.with_stayers(&id, &ready)
            };
            let live = &mut self.job(&id).live;
            let is_kept = |host: &HostId| target.binary_search(host).is_ok();
            // Hosts that keep coming back must not end each generation before it has saved a step.
            let must_wait = live.phase == Phase::FirstStep && !is_outgrown && live.grant.iter().all(is_kept);
            let is_held_back = ready != live.grant && (wait.is_allowed || must_wait);
            let grant = if is_held_back { live.grant.clone() } else { next };
            let joining = target.iter().filter(|host| grant.binary_search(host).is_err());
            let joining = joining.map(|host| (host.clone(), live.joining.get(host) == Some(&true))).collect();
            let has_changed = grant != live.grant || joining != live.joining;
            if grant != live.grant {
                live.wind_down.is_overdue = true;
            }
            live.leaving = grant.iter().filter(|host| !is_kept(host)).cloned().collect();
            (live.grant, live.joining) = (grant, joining);
            self.wind_down(&id, wait, &ready, now);
            if has_changed {
                self.order([Order::Announce]);
            }
        }
    }
}

/// The hosts that are still kept for the jobs that had them under the last leader. Once a job can claim all of its own,
/// they are like any that a job holds.
fn reserve_inherited_hosts(state: &mut State, claims: &[Claim], now: Instant) -> BTreeMap<HostId, JobId> {
    let mut reserved = BTreeMap::new();
    if now < *state.reserved_until.get_or_insert(now + RESERVED_FOR) {
        for (id, entry) in state.jobs.iter().filter(|(_, entry)| entry.record.wants_hosts()) {
            let held = claims.iter().find(|claim| claim.id == *id).map_or(&[][..], |claim| &claim.held);
            if entry.live.inherited.iter().any(|host| held.binary_search(host).is_err()) {
                reserved.extend(entry.live.inherited.iter().map(|host| (host.clone(), id.clone())));
            }
        }
    }
    reserved
}

/// Those of its `target` that a job could start on now, while other jobs have some hosts `in_use`.
fn ready_hosts(live: &Live, target: &[HostId], in_use: &BTreeSet<HostId>) -> Vec<HostId> {
    let free = Vec::from_iter(target.iter().filter(|host| !in_use.contains(*host)).cloned());
    // A job that started on a few hosts would have to save a step on those before it got the rest.
    let awaits_the_rest = free.len() < target.len() && live.grant.is_empty() && live.interruption.is_none();
    if awaits_the_rest || free.len() < live.hosts_needed {
        return Vec::new();
    }
    let is_proven = |host: &&HostId| {
        live.incumbents().binary_search(host).is_ok() || live.joining.get(*host) == Some(&true)
    };
    let proven = Vec::from_iter(free.iter().filter(is_proven).cloned());
    // A job that cannot run without its new hosts has nothing to lose by trying them.
    if proven.len() >= live.hosts_needed { proven } else { free }
}

fn claims(state: &mut State, offered: &BTreeSet<&HostId>, now: Instant) -> Vec<Claim> {
    for JobEntry { record, live } in state.jobs.values_mut() {
        live.avoid.retain(|_, (until, _)| now < *until);
        live.full_disks.review(&state.hosts, live.grant.is_empty(), record.saved_step(), now);
        if record.submission.job.runs_code() || record.submission.job.spec.protocol_needed().is_some() {
            update_unsuitable(record, live, &state.hosts);
        }
    }
    let (mut claims, census) = (Vec::new(), state.disk_census());
    let hosts_had = |live: &Live| live.grant.len().max(live.inherited.len());
    let mut hosts_by_user = BTreeMap::<&str, usize>::new();
    for JobEntry { record, live } in state.jobs.values().filter(|entry| hosts_had(&entry.live) > 0) {
        *hosts_by_user.entry(&record.submission.user).or_default() += hosts_had(live);
    }
    for (id, entry @ JobEntry { record, live }) in &state.jobs {
        if entry.may_run(now) && has_holders(state, entry, |_| true) {
            let left_out = live.left_out();
            let usable = |host: &&HostId| offered.contains(host) && !left_out.contains_key(host);
            let staying = live.grant.iter().filter(|host| live.leaving.binary_search(host).is_err());
            let held: BTreeSet<&HostId> = staying.chain(live.joining.keys()).chain(&live.inherited).collect();
            claims.push(Claim {
                id: id.clone(),
                user: record.submission.user.clone(),
                limits: state.register.sharing.limits(&record.submission.user),
                user_hosts: hosts_by_user.get(record.submission.user.as_str()).copied().unwrap_or(0),
                reserved_hosts: state.register.sharing.reserved_hosts(id),
                disk: census.of(entry),
                job: record.submission.job.clone(),
                submitted_at: record.submission.submitted_at,
                saved_step: record.saved_step(),
                first_step: record.submission.initial_step.as_ref().map_or(0, |it| it.manifest.step),
                has_state: live.has_state_on_disks,
                setbacks: live.failures.saturating_add(record.submission.version as u32),
                is_stalled: live.health.stall.is_some(),
                has_full_disks: live.full_disks.reasons().next().is_some(),
                held: held.into_iter().filter(usable).cloned().collect(),
                hosts_had: hosts_had(live),
                hosts_known: state.hosts.len().max(state.expected_hosts),
                avoid: left_out
                    .into_keys()
                    .chain(unproven_hosts(live, &state.hosts, offered, now))
                    .chain(new_spot_hosts_to_avoid(state, id, now))
                    .cloned()
                    .collect(),
            });
        }
    }
    claims
}

/// The hosts that were lost lately, if the job has had to start on one in backoff and is yet to save a step there. They would
/// take its place as soon as they are back, and may then be lost again before any step is saved.
fn unproven_hosts<'a>(
    live: &'a Live,
    hosts: &'a BTreeMap<HostId, HostEntry>,
    offered: &BTreeSet<&HostId>,
    now: Instant,
) -> Vec<&'a HostId> {
    let is_on_last_resort = live.phase == Phase::FirstStep
        && live.health.stall.is_none()
        && live.grant.iter().all(|id| offered.contains(id) && !live.avoid.contains_key(id))
        && live.grant.iter().any(|id| hosts[id].backoff.active(now).is_some());
    if !is_on_last_resort {
        return Vec::new();
    }
    let unproven =
        hosts.iter().filter(|(id, host)| host.backoff.was_lost_lately() && !live.grant.contains(id));
    unproven.map(|(id, _)| id).collect()
}

/// The spot hosts that the job does not have, if such hosts keep vanishing before it saves. Each would have to load from the start,
/// so until its next saved step it makes do with those that survive and with idle stable ones, as far as they are enough.
fn new_spot_hosts_to_avoid<'a>(state: &'a State, job: &JobId, now: Instant) -> Vec<&'a HostId> {
    let live = &state.jobs[job].live;
    let patience_s =
        live.health.usual_step().map_or(UNTIMED_SAVE_AWAITED_S, |(save_s, _)| SAVES_AWAITED * save_s);
    let is_starved = |(losses, since): (u32, Instant)| {
        losses >= SPOT_LOSSES_MAX && (now - since).as_secs_f64() > patience_s
    };
    if !live.spot_losses.is_some_and(is_starved) {
        return Vec::new();
    }
    let is_new = |id: &HostId| state.hosts[id].is_spot() && live.grant.binary_search(id).is_err();
    let left_out = live.left_out();
    let others = state.jobs.iter().filter(|(id, _)| *id != job);
    let taken =
        BTreeSet::from_iter(others.flat_map(|(_, it)| it.live.grant.iter().chain(it.live.joining.keys())));
    let is_at_hand = |id: &HostId| !is_new(id) && !left_out.contains_key(id) && !taken.contains(id);
    let can_do_without = hosts_to_spare(state, job, is_at_hand).is_some();
    state.hosts.keys().filter(|id| can_do_without && is_new(id)).collect()
}

/// Adds the hosts that may not run the job's code. A host that has restarted gets another try, as do all of them when the
/// job is resumed.
fn update_unsuitable(record: &JobRecord, live: &mut Live, hosts: &BTreeMap<HostId, HostEntry>) {
    if !record.wants_hosts() {
        (live.unsuitable, live.strikes) = Default::default();
        return;
    }
    let session = |id: &HostId| hosts.get(id)?.session.as_ref().filter(|session| session.info.threads > 0);
    live.unsuitable.retain(|id, (number, _)| session(id).is_some_and(|session| session.number == *number));
    for (id, session) in hosts.keys().filter_map(|id| Some((id, session(id)?))) {
        if !session.can_read(&record.submission.job) {
            let why = "it runs an earlier release, which cannot read this job; upgrade it";
            live.unsuitable.insert(id.clone(), (session.number, why.into()));
        } else if let Some(refusal) = session.info.python.refusal(&record.submission.job) {
            live.unsuitable.entry(id.clone()).or_insert_with(|| (session.number, refusal.to_string()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::LimitsChange;
    use crate::state::Event;
    use crate::state::register::Change;
    use crate::state::tests::pool;

    #[test]
    fn a_host_that_is_on_its_way_waits_for_the_job_that_is_still_above_a_lowered_cap() {
        let granted = [2, 3].map(|cap| {
            let (mut state, [running, next]) = (pool(), ["j", "k"].map(|id| id.parse::<JobId>().unwrap()));
            let (hosts, record) =
                (Vec::from_iter(state.hosts.keys().cloned()), state.jobs[&running].record.clone());
            let limits = LimitsChange { max_hosts: Some(Some(cap)), ..LimitsChange::default() };
            state.handle(Event::Register(Change::SetLimits(&record.submission.user, limits)));
            state.jobs.insert(next.clone(), JobEntry::new(record));
            state.job(&running).live.grant = hosts[..2].to_vec();
            state.job(&next).live.hosts_needed = 1;
            state.move_jobs_toward([(next.clone(), hosts[2..].to_vec())].into(), Instant::now());
            state.jobs[&next].live.grant.len()
        });
        assert_eq!(granted, [0, 1]);
    }
}
