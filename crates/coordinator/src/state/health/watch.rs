//! Looks at every running job once a second: marks it as stalled, ends a generation that is stuck, and leaves slow hosts out.
//!
//! Invariants:
//! - Speed never takes a job below the hosts that it needs, for `min_hosts`, `save.copies` or memory.
//! - A job's own code can be slow or stuck on any host that it chooses. What it can cause keeps only that job off the host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::{SaveConfig, StepRecord};
use trimtab_net::patience_among;
use trimtab_protocol::vitals::{VITALS_EVERY, Vitals};
use trimtab_protocol::{Fault, Report};

use crate::state::health::case::Case;
use crate::state::health::cost::{self, Harmless, Look, Suspect};
use crate::state::health::deadline::{self, Patience, Stall, Waiting};
use crate::state::health::pace::{Pace, StepTime};
use crate::state::health::progress::{self, Computing};
use crate::state::health::symptoms::{self, Part, Reading, SlowAlike, Symptom};
use crate::state::health::vitals::Work;
use crate::state::health::{full_links, loading, outside_holders, spare_disks, speeds, two_machines};
use crate::state::jobs::suitability::{can_do_without, spare_trainers};
use crate::state::{HostEntry, JobEntry, Live, Order, State, Task};

/// Regrouping costs this much, and the time to move a host's state at this rate, or else one step.
const REGROUP_MIN_S: f64 = 4.0;
const STATE_BYTES_PER_S: f64 = 200e6;
/// A newcomer reads its state with its logs and then saves it, beside a step that needs its link too.
const MOVES_ALLOWED_TO_A_NEW_LINK: f64 = 3.0;
/// Its disk writes and reads all that at once, and later only a fifth of it in a step. One that hangs fails by its own timeout.
const MOVES_ALLOWED_TO_A_NEW_DISK: f64 = 12.0;
/// After a trial that gained nothing, a job must be this much slower again before it next suspects those hosts.
const SLOWER_THAN_TOLERATED: f64 = 1.5;
const TOLERATED_FOR: Duration = Duration::from_secs(300);
/// Only a generation's own vitals count for this, since heartbeats may still show the stop for which the host was lost.
const SECOND_STOP_MIN: Duration = Duration::from_secs(2);
const RELAPSE_WITHIN: Duration = Duration::from_secs(30);
/// A first step that has waited for its links for this share of its time is not merely long.
const TRICKLES_FROM_SHARE: f64 = 0.75;
/// Until a full link can be told from a narrow one, it may be severely slow for what the size of its job adds to this.
const CONGESTION_UNIT: Duration = Duration::from_secs(8);
const INHERITED_RUNS: usize = 12;

/// What is known of how one job advances.
#[derive(Default)]
pub(crate) struct JobHealth {
    pub(super) pace: Pace,
    /// The hosts of its latest generation and their machines, by rank.
    pub(super) members: Vec<(HostId, u32)>,
    /// Likewise by rank, and empty between generations.
    pub(super) work: Vec<Work>,
    ranks: BTreeMap<HostId, usize>,
    has_committed: bool,
    /// What [`Self::served_until`] was when the generation ended, or else when this one began or last saved a step.
    served_at: Option<Instant>,
    /// The step that its hosts were computing when its latest generation ended.
    pub ended_in_step: Option<u64>,
    /// Whether they had yet to finish it when they were found stuck.
    pub ended_within_a_pass: bool,
    commits_since_look: u32,
    /// Since its last saved step, or since it got hosts. It counts looks, so the leader's own pauses are left out.
    waited_s: f64,
    /// The part of that in which its hosts hardly computed, and their round trips were long.
    waited_for_links_s: f64,
    /// How far its hosts had come within their step at the last look, and for how long that had not changed.
    last_progress: (Option<Computing>, f64),
    times_stuck: u32,
    /// When the job's own code was found endless, since it last went long without that.
    endless_at: Vec<Instant>,
    pub(super) suspects: BTreeMap<HostId, Suspect>,
    harmless: Harmless,
    slow_alike: SlowAlike,
    pub(super) capacity: full_links::Capacity,
    pub(super) link_tests: outside_holders::LinkTests,
    pub(super) disk_tests: spare_disks::DiskTests,
    /// When its hosts' processors are next tested, if some host is still loading then.
    pub(super) loading_test_at: Option<Instant>,
    /// The hosts without which it was no faster.
    tolerated: BTreeMap<HostId, Tolerated>,
    /// The hosts that it has avoided: when last, and how often in a row.
    pub(super) avoided: BTreeMap<HostId, (Instant, u32)>,
    /// What it waits for, if its step is overdue.
    pub stall: Option<Stall>,
    /// Why its generation must end, if all its hosts wait for each other or for the leader.
    pub deadlock: Option<String>,
}

struct Tolerated {
    until: Instant,
    /// The seconds of a step with the host, and without it.
    step_s: f64,
    earlier_trials: u32,
}

impl JobHealth {
    pub fn forget(&mut self, host: &HostId) {
        self.tolerated.remove(host);
        self.disk_tests.passed.remove(host);
    }

    /// Takes the hosts of a generation with their machines, by rank. An adopted one `has_loaded` if it has saved a step.
    pub fn begin_generation(&mut self, members: Vec<(HostId, u32)>, has_loaded: bool) {
        self.members = members;
        self.ranks = self.members.iter().map(|(id, _)| id.clone()).zip(0..).collect();
        self.work = self.members.iter().map(|_| Work::default()).collect();
        self.work.iter_mut().for_each(|work| work.has_begun = has_loaded);
        self.suspects.retain(|id, _| self.ranks.contains_key(id));
        self.served_at = Some(Instant::now());
        self.loading_test_at = Some(Instant::now() + loading::TESTED_AFTER);
    }

    /// The last time at which all hosts of its latest generation are known to have been at work. A fault is reported
    /// only after a timeout, so this is nearer to when it struck.
    pub fn served_until(&self) -> Option<Instant> {
        self.work.iter().map(|work| work.worked_at).min().flatten().max(self.served_at)
    }

    /// When a fault struck that has shown for so long. Hosts may have computed around it meanwhile, but have saved no step.
    pub fn date_of_fault(&self, now: Instant, shown_for: Duration) -> Instant {
        let shown_since = now.checked_sub(shown_for).max(self.served_at);
        self.served_until().into_iter().chain(shown_since).min().unwrap_or(now)
    }

    /// Whether none of its hosts has computed or written for so long. A host that has stopped reporting does not become idle.
    pub fn has_been_idle_for(&self, time: Duration) -> bool {
        !self.work.is_empty() && self.work.iter().all(|work| work.has_begun && work.idle_for >= time)
    }

    /// Likewise, but hosts that load count too, and a part of a file is progress.
    pub fn has_stood_still_for(&self, time: Duration) -> bool {
        self.work.iter().all(|work| work.without_progress_for() >= time)
    }

    pub fn computing(&self) -> Option<Computing> {
        progress::computing(&self.work)
    }

    pub fn end_generation(&mut self) {
        self.pace.interrupt();
        self.served_at = self.served_until();
        self.ended_in_step = self.computing().map(|it| it.step);
        (self.work, self.has_committed, self.deadlock) = (Vec::new(), false, None);
    }

    pub fn note_vitals(&mut self, now: Instant, host: &HostId, vitals: Vitals) {
        if let Some(work) = self.ranks.get(host).and_then(|&rank| self.work.get_mut(rank)) {
            work.note(now, vitals);
        }
    }

    pub fn note_loss(&mut self, host: &HostId) {
        self.suspects.get_mut(host).into_iter().for_each(Suspect::note_loss);
    }

    /// A host explains no link that it has no part in, so such failures are left to probes.
    fn note_failed_links(&mut self, links: &[(HostId, HostId)]) {
        for (id, suspect) in &mut self.suspects {
            if !links.is_empty() && links.iter().all(|(one, other)| one == id || other == id) {
                suspect.note_failed_links();
            }
        }
    }

    pub fn note_commit(&mut self, now: Instant, records: &[Arc<StepRecord>], save: &SaveConfig) {
        let computed_s = records.iter().map(|record| record.seconds.total()).sum();
        let saves = records.len() as f64 / save.mean_interval_steps();
        self.pace.note_commit(now, saves, computed_s, self.members.len());
        self.commits_since_look += 1;
        (self.served_at, self.waited_for_links_s) = (Some(now), 0.0);
        (self.has_committed, self.waited_s, self.times_stuck, self.stall) = (true, 0.0, 0, None);
    }

    /// Times a generation's first step by its own record, which with whole layers covers earlier generations too. Where every
    /// step loses a host, no generation lasts from one commit to the next. Call it before [`Self::note_commit`].
    pub fn time_first_step(&mut self, now: Instant, record: &StepRecord, save: &SaveConfig) {
        let save_s = record.seconds.total() * save.mean_interval_steps();
        if !self.has_committed && save_s > 0.0 {
            self.pace.add_run(now, save_s, self.members.len());
        }
    }

    /// Steps of another size say nothing about how long the next ones should take.
    pub fn forget_pace(&mut self) {
        self.pace = Pace::default();
    }

    /// The usual seconds between its saved steps, and the number of hosts for which that holds.
    pub fn usual_step(&self) -> Option<(f64, usize)> {
        Some((self.pace.usual_s(self.members.len())?, self.members.len())).filter(|(_, hosts)| *hosts > 0)
    }

    /// Takes up what [`Self::usual_step`] was under the last leader.
    pub fn inherit_usual_step(&mut self, (step_s, hosts): (f64, usize)) {
        // Several times, so that a few slow runs do not replace it.
        (0..INHERITED_RUNS).for_each(|_| self.pace.add_run(Instant::now(), step_s, hosts));
    }

    /// Notes that steps took `step_s` with `hosts`, and no less without them.
    pub(super) fn tolerate(&mut self, now: Instant, hosts: &[HostId], step_s: f64) {
        // If the pool slowed down while they were being watched, steps with them seemed shorter than they are.
        let step_s = step_s.max(self.pace.latest_s().unwrap_or(0.0));
        for host in hosts {
            let earlier_trials = self.tolerated.get(host).map_or(0, |it| it.earlier_trials + 1);
            let until = now + TOLERATED_FOR * (1 << earlier_trials.min(6));
            self.tolerated.insert(host.clone(), Tolerated { until, step_s, earlier_trials });
        }
    }

    fn tolerates(&self, now: Instant, host: &HostId) -> bool {
        // The wait for a generation's first step includes the restart that took the host back.
        let waited_s = if self.has_committed { self.waited_s - VITALS_EVERY.as_secs_f64() } else { 0.0 };
        let step_s = self.pace.latest_s().unwrap_or(0.0).max(waited_s);
        self.tolerated
            .get(host)
            .is_some_and(|it| now < it.until && step_s < SLOWER_THAN_TOLERATED * it.step_s)
    }
}

/// Looks at every job that has hosts, or had some at the last look.
pub(crate) fn look(state: &mut State) {
    let is_watched = |entry: &JobEntry| !entry.live.grant.is_empty() || !entry.live.health.members.is_empty();
    let jobs = state.jobs.iter().filter(|(_, entry)| is_watched(entry)).map(|(id, _)| id.clone());
    for job in Vec::from_iter(jobs) {
        let stall_before = state.jobs[&job].live.health.stall.clone();
        look_at(state, &job, Instant::now());
        if state.jobs[&job].live.health.stall != stall_before {
            state.order([Order::Announce]);
        }
    }
}

fn look_at(state: &mut State, job: &JobId, now: Instant) {
    let JobEntry { record, live } = state.job(job);
    if live.grant.is_empty() {
        let health = &mut live.health;
        (health.waited_s, health.stall, health.suspects) = (0.0, None, BTreeMap::new());
        health.waited_for_links_s = 0.0;
        if !record.wants_hosts() && !live.phase.is_driven() {
            (health.members, health.ranks) = Default::default();
        }
        return;
    }
    live.health.waited_s += VITALS_EVERY.as_secs_f64();
    live.health.work.iter_mut().for_each(|work| work.silent_for += VITALS_EVERY);
    let (progress, (last, unchanged_s)) = (live.health.computing(), live.health.last_progress);
    let has_advanced = progress.is_some() && progress != last;
    live.health.last_progress =
        (progress, if has_advanced { 0.0 } else { unchanged_s + VITALS_EVERY.as_secs_f64() });
    if !live.health.work.is_empty() {
        let cost_s = charge_suspects(state, job, now, VITALS_EVERY.as_secs_f64());
        outside_holders::test_links(state, job, now);
        loading::test_processors(state, job, now);
        if !end_if_stuck(state, job, now) {
            if is_worth_regrouping(&state.jobs[job], cost_s) {
                cost::acquit_bystanders(&mut state.job(job).live.health.suspects);
                leave_out_suspects(state, job, now);
            } else if let hosts @ [_, ..] = &stop_again(state, job, now)[..] {
                state.job(job).live.health.suspects.retain(|id, _| hosts.contains(id));
                leave_out_suspects(state, job, now);
            }
        }
    }
    let stall = stall(&state.jobs[job], now);
    // The words have measurements in them, which would make a new line of the job's log every second.
    let shown = &mut state.job(job).live.health.stall;
    if stall.as_ref().map(|it| (it.waits_for, &it.host)) != shown.as_ref().map(|it| (it.waits_for, &it.host))
    {
        *shown = stall;
    }
}

/// The hosts that have only just come back from being lost, whose processes stop again, and that the job can do without.
/// Their loss has already cost a restart, so the job does not wait for them a second time.
fn stop_again(state: &State, job: &JobId, now: Instant) -> Vec<HostId> {
    let live = &state.jobs[job].live;
    // Of hosts that are lost together, the first ends the generation, and a backoff counts only that loss.
    let was_lost_lately = |host: &HostEntry| {
        host.backoff.was_lost_lately() || host.lost_at.is_some_and(|at| now - at < RELAPSE_WITHIN)
    };
    let has_relapsed = |(id, suspect): &(&HostId, &Suspect)| {
        suspect.stops_severely()
            && live
                .health
                .ranks
                .get(*id)
                .is_some_and(|&rank| live.health.work[rank].stopped_for(now) >= SECOND_STOP_MIN)
            && state.hosts.get(*id).is_some_and(|it| was_lost_lately(it) && it.backoff.slow.is_none())
            && can_do_without(state, job, &[id], now)
    };
    live.health.suspects.iter().filter(has_relapsed).map(|(id, _)| id.clone()).collect()
}

/// For a generation that has failed because of the `silent` hosts. Those that were choked are left out at once, since
/// they may never stay for long enough to be charged. Says whether there were any.
pub(crate) fn leave_out_if_slow(state: &mut State, job: &JobId, silent: &[&HostId]) -> bool {
    let suspects = &mut state.job(job).live.health.suspects;
    cost::explain_silence(suspects, silent) && leave_out_suspects(state, job, Instant::now())
}

/// The same for the ends of failed `links`. If none was choked, the suspects stay, since probes may find further links.
pub(crate) fn leave_out_slow_ends(state: &mut State, job: &JobId, links: &[(HostId, HostId)]) -> bool {
    let health = &mut state.job(job).live.health;
    health.note_failed_links(links);
    let ends = Vec::from_iter(links.iter().flat_map(|(one, other)| [one, other]));
    ends.iter().any(|id| health.suspects.get(*id).is_some_and(Suspect::is_choked))
        && leave_out_if_slow(state, job, &ends)
}

/// The same for the `ends` of all the dead links that probes have found.
pub(super) fn leave_out_if_cut_off(state: &mut State, job: &JobId, ends: &[&HostId]) {
    let suspects = state.job(job).live.health.suspects.iter_mut();
    suspects.filter(|(id, _)| ends.contains(id)).for_each(|(_, suspect)| suspect.note_failed_links());
    leave_out_if_slow(state, job, ends);
}

fn readings(state: &State, job: &JobId, now: Instant) -> Vec<Reading> {
    let JobEntry { record, live } = &state.jobs[job];
    let latest = live.recent.back().filter(|_| live.health.has_committed);
    let is_pipelined = live.health.work.iter().any(|work| work.progress.is_pipelined);
    let speeds = latest.map(|latest| speeds::comparable(latest, is_pipelined)).unwrap_or_default();
    let read = |((id, machine), work): (&(HostId, u32), &Work)| Reading {
        machine: *machine,
        disk: work.disk(now, state.hosts.get(id).map(|host| host.pulses.disk(now)).unwrap_or_default()),
        sync_s: state.hosts.get(id).map_or(0.0, |host| work.sync_s(now, &host.pulses)),
        compute: work.compute(now),
        processor_s: (!record.submission.job.runs_code()).then(|| work.processor_s(now)),
        timer_lag_s: state.hosts.get(id).map_or(0.0, |host| work.timer_lag_s(now, &host.pulses)),
        speed: speeds.get(id.as_str()).copied(),
        round_trips: work.round_trips(now).map(|(_, trip)| trip).collect(),
    };
    live.health.members.iter().zip(&live.health.work).map(read).collect()
}

/// The longest time for which each host's disk has lately been busy without a break, by rank.
fn disk_spells_s(state: &State, job: &JobId, now: Instant) -> Vec<f64> {
    let JobHealth { members, work, .. } = &state.jobs[job].live.health;
    let spells_s = members.iter().zip(work).map(|((id, _), work)| {
        let of_host = state.hosts.get(id).map(|host| host.pulses.disk_spells.longest(now));
        work.disk_spells.longest(now).max(of_host.unwrap_or_default()).as_secs_f64()
    });
    spells_s.collect()
}

/// Returns the seconds that the job's suspects have cost it.
fn charge_suspects(state: &mut State, job: &JobId, now: Instant, elapsed_s: f64) -> f64 {
    let readings = readings(state, job, now);
    let mut found = symptoms::find(&readings);
    full_links::excuse(state, job, &mut found, &readings, now);
    if symptoms::all_wait_for_links(&readings) {
        state.job(job).live.health.waited_for_links_s += elapsed_s;
    }
    let disk_spells_s = disk_spells_s(state, job, now);
    state.job(job).live.health.slow_alike.excuse(&mut found, &readings, &disk_spells_s, elapsed_s);
    let tested = [spare_disks::symptoms, two_machines::symptoms].map(|find| find(state, job, &readings, now));
    for (rank, symptom) in tested.into_iter().flatten() {
        let symptoms = found.entry(rank).or_default();
        symptoms.retain(|it| it.part != symptom.part);
        symptoms.insert(symptoms.partition_point(|it| it.part < symptom.part), symptom);
    }
    let health = &state.jobs[job].live.health;
    let is_in_bubble = progress::is_filling_or_draining(&health.work);
    let knows_capacity = health.capacity.is_known();
    let will_wait_for_narrow_links = knows_capacity && state.jobs[job].live.steward.is_some();
    found.retain(|&rank, symptoms| {
        let id = &health.members[rank].0;
        let sends_repairs = state.hosts.get(id).is_some_and(|host| Some(now) < host.sends_repairs_until);
        let is_excused =
            |link: &Symptom| sends_repairs || is_in_bubble && !(link.is_severe && will_wait_for_narrow_links);
        symptoms.retain(|symptom| symptom.part != Part::Link || !is_excused(symptom));
        symptoms.retain(|symptom| !takes_up_its_state(&state.jobs[job], id, symptom.part, now));
        !symptoms.is_empty() && !health.tolerates(now, id)
    });
    let mut holders = outside_holders::symptoms(state, job, &readings, now);
    holders.retain(|(id, _)| !health.tolerates(now, id));
    full_links::excuse_holders(state, job, &mut holders, now);
    let spares = if found.is_empty() { 0 } else { spare_trainers(state, job, now) };
    let usual_disk_spell_s = symptoms::median(disk_spells_s).unwrap_or(0.0);
    let save_s = save_s(state, &state.jobs[job].live);
    let JobHealth { pace, members, work, suspects, harmless, commits_since_look, .. } =
        &mut state.job(job).live.health;
    pace.note_conditions(now, symptoms::Conditions::of(&readings));
    let usual_s = pace.usual_s(members.len());
    let congestion = patience_among(members.len(), CONGESTION_UNIT) - CONGESTION_UNIT;
    let look = Look {
        elapsed_s,
        commits: std::mem::take(commits_since_look),
        usual: usual_s.map(|step_s| StepTime { step_s, hosts: members.len() }),
        is_usual_tentative: pace.is_tentative(),
        hosts_without: members.len() - found.len().saturating_sub(spares),
        stands_still: !is_in_bubble
            && work.iter().all(|work| work.has_begun)
            && 2 * work.iter().filter(|work| work.is_waiting(now)).count() >= work.len(),
        will_wait_for_narrow_links,
        usual_disk_spell_s,
        save_s,
        congestion_s: if knows_capacity { 0.0 } else { congestion.as_secs_f64() },
        have_all_slowed: pace.have_all_slowed(now),
    };
    harmless.excuse(&mut found, suspects, &look);
    let first = found.first_key_value().map(|(&rank, symptoms)| (&members[rank].0, symptoms.clone()));
    let found = found.into_iter().map(|(rank, it)| (members[rank].0.clone(), it));
    let cost_s = cost::charge(suspects, found.chain(holders), &look);
    if let Some((host, symptoms)) = first {
        tracing::debug!(%job, %host, suspects = suspects.len(), cost_s, ?usual_s, "{symptoms:?}");
    }
    cost_s
}

fn state_bytes_per_host(live: &Live, hosts: usize) -> u64 {
    live.state_bytes / hosts.max(1) as u64
}

/// About what one host writes or sends in a step.
pub(super) fn bytes_per_host(JobEntry { live, .. }: &JobEntry) -> u64 {
    let hosts = live.health.members.len();
    let sent_bytes = live.recent.back().map_or(0, |latest| latest.bytes_sent) / hosts as u64;
    state_bytes_per_host(live, hosts).max(sent_bytes)
}

/// How long the state of one of so many `hosts` takes on an ordinary link.
pub(crate) fn state_move_s(live: &Live, hosts: usize) -> f64 {
    state_bytes_per_host(live, hosts) as f64 / STATE_BYTES_PER_S
}

/// See [`Look::save_s`]. Leaving a host out in a save costs much of the step, so a job with a long one rather waits.
fn save_s(state: &State, live: &Live) -> f64 {
    let step_s = live.health.usual_step().map_or(live.health.waited_s, |(step_s, _)| step_s);
    // The stable hosts take a copy of all that spot hosts save.
    let disks = state.hosts.values().filter(|host| !host.is_spot()).count().min(live.health.members.len());
    let writing_s = MOVES_ALLOWED_TO_A_NEW_DISK * state_move_s(live, disks);
    writing_s.min(cost::STANDSTILL_STEPS_MAX * step_s)
}

fn restart_s(JobEntry { live, .. }: &JobEntry) -> f64 {
    REGROUP_MIN_S + state_move_s(live, live.health.members.len())
}

/// Whether the host has only just joined, so that fetching and storing its state may keep this `part` of it busy.
fn takes_up_its_state(JobEntry { live, .. }: &JobEntry, host: &HostId, part: Part, now: Instant) -> bool {
    let moves = match part {
        Part::Link => MOVES_ALLOWED_TO_A_NEW_LINK,
        Part::Disk => MOVES_ALLOWED_TO_A_NEW_DISK,
        Part::Process | Part::Processor => return false,
    };
    let allowed_s = moves * state_move_s(live, live.health.members.len());
    live.recent.back().is_some_and(|latest| !latest.host_speed.contains_key(host.as_str()))
        && live.wind_down.began_at.is_some_and(|at| (now - at).as_secs_f64() < allowed_s)
}

pub(super) fn regroup_s(entry: &JobEntry) -> f64 {
    restart_s(entry).max(entry.live.health.usual_step().map_or(0.0, |(step_s, _)| step_s))
}

fn is_worth_regrouping(entry: &JobEntry, cost_s: f64) -> bool {
    let suspects = &entry.live.health.suspects;
    if suspects.is_empty() {
        return false;
    }
    let restart_s = restart_s(entry);
    cost_s > regroup_s(entry) || suspects.values().any(|suspect| suspect.has_cost_severely(restart_s))
}

/// Opens a case for each machine that has suspects, unless the job needs them. Says whether there was any.
fn leave_out_suspects(state: &mut State, job: &JobId, now: Instant) -> bool {
    let entry @ JobEntry { record, live } = &state.jobs[job];
    let JobHealth { members, ranks, suspects, .. } = &live.health;
    let (mut by_machine, mut holders) = (BTreeMap::<u32, Vec<&HostId>>::new(), Vec::new());
    for id in
        suspects.keys().filter(|id| state.hosts.get(*id).is_some_and(|host| host.backoff.slow.is_none()))
    {
        match ranks.get(id) {
            Some(&rank) => by_machine.entry(members[rank].1).or_default().push(id),
            None if outside_holders::can_be_replaced(state, job, id, now) => holders.push(vec![id]),
            None => {}
        }
    }
    let bytes_per_host = bytes_per_host(entry);
    let usual_starvation = symptoms::usual_starvation(&readings(state, job, now));
    let (mut leaving, mut cases) = (Vec::new(), Vec::new());
    // The job may not be able to do without all of them, so the likeliest culprits go first.
    let mut groups = Vec::from_iter(by_machine.into_values().chain(holders));
    groups.sort_by_key(|hosts| std::cmp::Reverse(hosts.iter().map(|id| suspects[*id].guilt()).max()));
    for hosts in groups {
        if !can_do_without(state, job, &[&leaving[..], &hosts].concat(), now) {
            continue;
        }
        let symptoms = || hosts.iter().flat_map(|id| &suspects[*id].symptoms);
        let likeliest = symptoms().min_by_key(|symptom| symptom.part).expect("a suspect has a symptom");
        cases.push(Case {
            job: job.clone(),
            hosts: hosts.iter().map(|&id| id.clone()).collect(),
            parts: symptoms().map(|symptom| symptom.part).collect(),
            why: likeliest.why.clone(),
            is_for_this_job: record.submission.job.runs_code() && likeliest.part == Part::Processor,
            step_with_s: suspects.values().map(Suspect::step_s).fold(live.health.waited_s, f64::max),
            regroup_s: regroup_s(entry),
            bytes_per_step: bytes_per_host.saturating_mul(hosts.len() as u64),
            usual_starvation,
        });
        leaving.extend(hosts);
    }
    let has_cases = !cases.is_empty();
    cases.into_iter().for_each(|case| open_case(state, case, now));
    has_cases
}

/// Leaves the hosts of `case` out, and has them tested until they can return.
pub(super) fn open_case(state: &mut State, case: Case, now: Instant) {
    case.open(state);
    let cause = format!("host {} was left out, because {}", case.hosts[0], case.why);
    let live = &mut state.job(&case.job).live;
    let severe_s = case
        .hosts
        .iter()
        .filter_map(|id| live.health.suspects.get(id))
        .map(Suspect::severe_s)
        .fold(0.0, f64::max);
    let began_at = live.health.date_of_fault(now, Duration::from_secs_f64(severe_s));
    live.note_fault(cause, began_at);
    // A hand-over waits for half a step on average, which must cost less than a restart.
    let keeps_running = |id| live.health.suspects.get(id).is_some_and(Suspect::lets_steps_be_saved);
    if case.hosts.iter().all(keeps_running) && case.step_with_s / 2.0 <= case.regroup_s {
        let until = now + Duration::from_secs_f64(case.step_with_s + case.regroup_s);
        live.wind_down.slow_hosts.extend(case.hosts.iter().map(|id| (id.clone(), until)));
    }
    live.health.suspects.retain(|id, _| !case.hosts.contains(id));
    state.order([Order::Announce, Order::Start(Task::Checkups(case))]);
}

/// Ends the generation as if its stuck hosts had reported a fault, or blames nobody for a deadlock. Says whether it did either.
fn end_if_stuck(state: &mut State, job: &JobId, now: Instant) -> bool {
    const FORGIVEN_AFTER: Duration = Duration::from_secs(3600);
    let endless_at = &mut state.job(job).live.health.endless_at;
    if endless_at.last().is_some_and(|&last| now - last > FORGIVEN_AFTER) {
        endless_at.clear();
    }
    let JobEntry { record, live } = &state.jobs[job];
    let JobHealth { members, work, has_committed, times_stuck, endless_at, .. } = &live.health;
    let patience = Patience {
        sees_processor_time: !record.submission.job.runs_code(),
        usual_s: live.health.usual_step().filter(|_| *has_committed).map(|(step_s, _)| step_s),
        times_stuck: *times_stuck,
        times_endless: endless_at.len() as u32,
    };
    let stuck =
        deadline::stuck(work, &patience).into_iter().map(|(rank, why)| (members[rank].0.clone(), why));
    let stuck = Vec::from_iter(stuck);
    let call_max_s = record.submission.job.spec.torch.as_ref().map_or(0, |torch| torch.timeout_seconds);
    let deadlock = deadline::deadlock(work, &patience, Duration::from_secs(call_max_s));
    if stuck.is_empty() && deadlock.is_none() {
        return false;
    }
    let is_endless =
        record.submission.job.runs_code() && stuck.iter().any(|(_, why)| why.starts_with(deadline::ENDLESS));
    for (host, why) in stuck {
        state.order([Order::Relay(host, Report::Failed(Fault::Stuck(why)))]);
    }
    let health = &mut state.job(job).live.health;
    health.times_stuck += 1;
    health.ended_within_a_pass = health.computing().is_some_and(|it| it.share_done < 1.0);
    health.endless_at.extend(is_endless.then_some(now));
    health.end_generation();
    if deadlock.is_some() {
        health.deadlock = deadlock;
        state.order([Order::Announce]);
    }
    true
}

fn stall(JobEntry { record, live }: &JobEntry, now: Instant) -> Option<Stall> {
    let JobHealth { members, work, suspects, waited_s, .. } = &live.health;
    let spec = &record.submission.job.spec;
    let usual_s = live.health.pace.usual_s(live.grant.len());
    let waiting = |waited_s| Waiting {
        step: spec.save.next_after(record.saved_step(), spec.steps),
        waited_s,
        usual_s,
        hosts: members.iter().map(|(id, _)| id).zip(work).collect(),
        is_advancing: work.iter().any(|work| work.has_finished_anything(now)),
        suspects: suspects.iter().map(|(id, suspect)| (id, &suspect.symptoms[0])).collect(),
        interruption: live.interruption.as_ref().map(|interruption| interruption.cause.as_str()),
    };
    let stall = waiting(*waited_s).stall();
    if usual_s.is_some() {
        return stall;
    }
    let state_bytes = state_bytes_per_host(live, live.grant.len());
    let untimed = |in_vain_s| waiting(progress::untimed_wait_s(*waited_s, in_vain_s, state_bytes));
    let for_links_s = live.health.waited_for_links_s;
    stall.and_then(|_| untimed(live.health.last_progress.1).stall()).or_else(|| {
        // Work that only trickles in does not count as advancing.
        let trickles = for_links_s > TRICKLES_FROM_SHARE * waited_s;
        Waiting { is_advancing: false, ..untimed(for_links_s) }.stall().filter(|_| trickles)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::jobs::wind_down::tests::large_job;

    #[test]
    fn only_a_newcomer_is_excused_and_only_while_its_state_can_be_on_its_way() {
        let start = Instant::now();
        let mut entry = large_job(start);
        let host_speed = [("h00".to_owned(), 1.0)].into();
        entry.live.recent.push_back(StepRecord { host_speed, ..StepRecord::default() }.into());
        let is_excused = |host: &str, age_s| {
            let now = start + Duration::from_secs(age_s);
            [Part::Link, Part::Disk].map(|part| takes_up_its_state(&entry, &host.parse().unwrap(), part, now))
        };
        assert_eq!(
            [25, 80, 200].map(|age_s| is_excused("h01", age_s)),
            [[true; 2], [false, true], [false; 2]]
        );
        assert_eq!(is_excused("h00", 25), [false; 2]);
    }
}
