//! Finds the hosts at which a job's waiting ends. No I/O and no clock.
//!
//! Invariants:
//! - A host is compared with the others, never with a fixed speed, so hosts that are slow alike have no symptom.
//! - A part must be both slower than the others' and busy for more of the time. One that merely has more to do, or whose
//!   slowness is hidden behind other work, has no symptom.
//! - Among many machines the worst always looks slow. So a mild symptom must also lie beyond what their spread explains.
//! - A symptom is only a suspicion. `cost` decides whether it matters.

use std::collections::{BTreeMap, BTreeSet};

use crate::state::health::vitals::{Load, SPELLS_KEPT_FOR};

/// The share of the time for which a part must be busy beyond the median host's.
const EXCESS_SHARE_MIN: f64 = 0.15;
const SEVERE_EXCESS_SHARE: f64 = 0.5;
/// A disk that is not always busy is hidden behind the next step.
pub(super) const SEVERE_DISK_BUSY_SHARE: f64 = 0.85;
const DISK_SLOWER_MIN: f64 = 3.0;
/// A disk whose calls have taken this long for a moment is slow too, however many quick ones lower its mean.
const SLOW_DISK_CALL_S: f64 = 0.2;
const PROCESSOR_SLOWER_MIN: f64 = 1.35;
pub(super) const PROCESSOR_SLOWER_SEVERE: f64 = 4.0;
/// Timers are this late on an idle machine too.
const TIMER_LAG_MIN_S: f64 = 0.01;
/// The kernel counts processor time in hundredths of a second.
const MEASURABLE_COMPUTE_S: f64 = 0.1;
pub(super) const LINK_SLOWER_MIN: f64 = 3.0;
const LINK_SLOWER_SEVERE: f64 = 5.0;
const LINK_EXCESS_MIN_S: f64 = 0.01;
const LINK_EXCESS_SEVERE_S: f64 = 0.06;
/// Within a machine, round trips mostly show how busy its scheduler is.
const LINK_EXCESS_WITHIN_A_MACHINE_S: f64 = 0.2;
/// With fewer, there is no link that the suspect has no part in.
const MACHINES_COMPARED_MIN: usize = 3;
/// A link that is so many times slower than another explains that one's delays: its peers wait, and then send all at once.
const LINK_OVERSHADOWED_FROM: f64 = 20.0;
const SLOW_ROUND_TRIPS_MIN: usize = 3;
/// TCP waits at least this long before it sends a lost packet again.
const RETRANSMISSION_MIN_S: f64 = 0.2;
/// With fewer machines, three sick ones would widen the spread themselves.
const MACHINES_WITH_A_SPREAD_MIN: usize = 32;
/// The 90th percentile of a normal distribution, in standard deviations.
const NINTH_DECILE_DEVIATIONS: f64 = 1.28;

/// The part of a host that is slow. An earlier one can make the later ones look slow too.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Part {
    Process,
    Processor,
    Disk,
    Link,
}

#[derive(Clone, Debug)]
pub(super) struct Symptom {
    pub part: Part,
    /// Whether it is worth a trial without the host, even if the job has never been faster.
    pub is_severe: bool,
    /// By how much it stands out: in seconds for round trips, and as a share of the time for a processor or a disk.
    pub excess: Option<f64>,
    /// What was measured, as a clause about the host.
    pub why: String,
}

/// What is known of one host of a job.
#[derive(Clone, Debug, Default)]
pub(super) struct Reading {
    pub machine: u32,
    pub disk: Load,
    /// How long its latest sync took.
    pub sync_s: f64,
    pub compute: Load,
    /// `None` if other processes compute for it.
    pub processor_s: Option<f64>,
    /// How late its timers have been, which shows a busy machine even if other processes compute for it.
    pub timer_lag_s: f64,
    /// Its speed in the last saved steps, over that of the median host with the same kind of work.
    pub speed: Option<f64>,
    /// Seconds, by the peer's rank.
    pub round_trips: Vec<(usize, f64)>,
}

impl Reading {
    fn stopped_share(&self) -> f64 {
        self.disk.stopped_share.max(self.compute.stopped_share)
    }

    /// The seconds that its threads take for one second of processor time.
    fn starvation(&self) -> Option<f64> {
        let processor_s = self.processor_s.filter(|_| self.compute.total_s >= MEASURABLE_COMPUTE_S)?;
        Some((self.compute.total_s / processor_s.max(0.01)).max(1.0))
    }
}

/// The lower median, so that one of two hosts can stand out.
pub(crate) fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// The most that a healthy machine would show of some positive measure, which is given by machine. It is zero for few machines.
///
/// The measure is taken to be log-normal, with the spread that the best nine tenths of the machines have. The greatest of
/// `n` such values is seldom `sqrt(2 ln n)` deviations out, and one more allows for looking every second.
fn healthy_max(values: impl Iterator<Item = (usize, f64)>) -> f64 {
    let mut by_machine = BTreeMap::<usize, f64>::new();
    for (machine, value) in values.filter(|(_, value)| *value > 0.0) {
        by_machine.entry(machine).and_modify(|worst| *worst = worst.max(value)).or_insert(value);
    }
    let mut values = Vec::from_iter(by_machine.into_values());
    if values.len() < MACHINES_WITH_A_SPREAD_MIN {
        return 0.0;
    }
    values.sort_by(f64::total_cmp);
    let [middle, ninth_decile] = [5, 9].map(|tenths| values[(values.len() - 1) * tenths / 10]);
    let deviations = (2.0 * (values.len() as f64).ln()).sqrt() + 1.0;
    middle * (ninth_decile / middle).powf(deviations / NINTH_DECILE_DEVIATIONS)
}

pub(super) fn usual_starvation(hosts: &[Reading]) -> f64 {
    median(hosts.iter().filter_map(Reading::starvation)).unwrap_or(1.0)
}

pub(super) fn machine_count(hosts: &[Reading]) -> usize {
    BTreeSet::from_iter(hosts.iter().map(|host| host.machine)).len()
}

/// A number for each host's link, by rank. The hosts of a machine share one, unless there are too few machines to compare.
pub(super) fn links_by_rank(hosts: &[Reading]) -> Vec<usize> {
    match machine_count(hosts) {
        MACHINES_COMPARED_MIN.. => hosts.iter().map(|host| host.machine as usize).collect(),
        _ => (0..hosts.len()).collect(),
    }
}

/// The symptoms of `hosts`, by rank, with each host's likeliest cause first.
pub(super) fn find(hosts: &[Reading]) -> BTreeMap<usize, Vec<Symptom>> {
    let compares_machines = machine_count(hosts) >= MACHINES_COMPARED_MIN;
    let mut found: BTreeMap<usize, Vec<Symptom>> = BTreeMap::new();
    let stopped = stopped_processes(hosts);
    let links = slow_links(hosts, &stopped, compares_machines);
    for mut symptoms in [stopped, slow_processors(hosts, compares_machines), slow_disks(hosts)] {
        if compares_machines {
            spread_over_machines(hosts, &mut symptoms);
        }
        symptoms.into_iter().for_each(|(rank, symptom)| found.entry(rank).or_default().push(symptom));
    }
    for (rank, symptom) in links {
        found.entry(rank).or_default().push(symptom);
    }
    found
}

/// The symptoms of a host that only keeps copies for `hosts`, and whose heartbeats show this `disk`. `writes` are
/// those of the host that waits longest for it.
pub(super) fn of_holder(hosts: &[Reading], disk: Load, writes: Load) -> Vec<Symptom> {
    let all = [hosts, &[Reading { disk, ..Reading::default() }]].concat();
    let found = [stopped_processes(&all), slow_disks(&all)];
    let found = found.into_iter().filter_map(|mut symptoms| symptoms.remove(&hosts.len()));
    found.chain(slow_writes(disk, writes)).collect()
}

/// What a holder's disk does not explain of the wait for it is its link's. This is not severe, because large saves fill
/// a healthy link too. So the holder goes if the job has become slower, or if a test shows that its link is narrow.
fn slow_writes(disk: Load, writes: Load) -> Option<Symptom> {
    let slow_from_s = (LINK_SLOWER_MIN * disk.seconds_per_call).max(LINK_EXCESS_SEVERE_S);
    let is_slow =
        writes.busy_share - disk.busy_share >= SEVERE_EXCESS_SHARE && writes.seconds_per_call >= slow_from_s;
    is_slow.then(|| Symptom {
        part: Part::Link,
        is_severe: false,
        excess: None,
        why: format!(
            "copies were on their way to it for {:.0}% of the time, and its disk was busy for {:.0}%",
            100.0 * writes.busy_share,
            100.0 * disk.busy_share
        ),
    })
}

type ByRank = BTreeMap<usize, Symptom>;

fn each(hosts: &[Reading], symptom: impl Fn(&Reading) -> Option<Symptom>) -> ByRank {
    hosts.iter().enumerate().filter_map(|(rank, host)| Some((rank, symptom(host)?))).collect()
}

/// What most hosts of a machine have is the machine's. Leaving them out one by one would cost a restart for each.
fn spread_over_machines(hosts: &[Reading], symptoms: &mut ByRank) {
    let machines: BTreeSet<u32> = symptoms.keys().map(|&rank| hosts[rank].machine).collect();
    for machine in machines {
        let ranks = Vec::from_iter((0..hosts.len()).filter(|&rank| hosts[rank].machine == machine));
        let sick = Vec::from_iter(ranks.iter().filter_map(|rank| symptoms.get(rank)));
        if sick.len() > 1 && 2 * sick.len() >= ranks.len() {
            let shared = sick[0].clone();
            ranks.into_iter().for_each(|rank| _ = symptoms.entry(rank).or_insert_with(|| shared.clone()));
        }
    }
}

fn stopped_processes(hosts: &[Reading]) -> ByRank {
    let usual = median(hosts.iter().map(Reading::stopped_share)).unwrap_or(0.0);
    each(hosts, |host| {
        let excess = host.stopped_share() - usual;
        (excess >= EXCESS_SHARE_MIN).then(|| Symptom {
            part: Part::Process,
            is_severe: excess >= SEVERE_EXCESS_SHARE,
            excess: None,
            why: format!("its process did not run for {:.0}% of the time", 100.0 * host.stopped_share()),
        })
    })
}

fn slow_processors(hosts: &[Reading], compares_machines: bool) -> ByRank {
    let usual_busy = median(hosts.iter().map(|host| host.compute.busy_share)).unwrap_or(0.0);
    let usual_starvation = usual_starvation(hosts);
    // The hosts of one machine take cores from each other, and leaving one out frees none.
    let slower_min = if compares_machines { PROCESSOR_SLOWER_MIN } else { PROCESSOR_SLOWER_SEVERE };
    let slower = |host: &Reading| {
        let starved = host.starvation().map_or(1.0, |starvation| starvation / usual_starvation);
        starved.max(host.speed.map_or(1.0, f64::recip))
    };
    let mild_from =
        healthy_max(hosts.iter().map(|host| (host.machine as usize, slower(host)))).max(slower_min);
    each(hosts, |host| {
        let (slower, excess) = (slower(host), host.compute.busy_share - usual_busy);
        let is_severe = slower >= PROCESSOR_SLOWER_SEVERE && excess >= SEVERE_EXCESS_SHARE;
        (is_severe || slower >= mild_from && excess >= EXCESS_SHARE_MIN).then(|| Symptom {
            part: Part::Processor,
            is_severe,
            excess: Some(excess),
            why: format!("it computed at {:.0}% of the others' speed", 100.0 / slower),
        })
    })
}

fn usual_disk_call_s(hosts: &[Reading]) -> f64 {
    let call_s = |host: &Reading| match host.disk.peak_seconds_per_call {
        peak_s if peak_s >= SLOW_DISK_CALL_S => peak_s,
        _ => host.disk.seconds_per_call,
    };
    median(hosts.iter().map(call_s)).unwrap_or(0.0)
}

pub(super) fn usual_sync_s(hosts: &[Reading]) -> f64 {
    median(hosts.iter().map(|host| host.sync_s)).unwrap_or(0.0)
}

/// The same, unless the disks that are busy, on several machines, are slower. An idle disk's latest sync may come from before
/// a slowdown. Those few may also be sick, so this must never excuse a severe symptom.
fn current_sync_s(hosts: &[Reading]) -> f64 {
    let busy = hosts.iter().filter(|host| host.disk.busy_share >= EXCESS_SHARE_MIN);
    let by_machine = BTreeMap::from_iter(busy.map(|host| (host.machine, host.sync_s)));
    let of_busy = median(by_machine.values().copied()).filter(|_| by_machine.len() >= MACHINES_COMPARED_MIN);
    usual_sync_s(hosts).max(of_busy.unwrap_or(0.0))
}

/// Whether syncs that take `now_s` are slow, and much slower than those that took `earlier_s`.
pub(super) fn have_syncs_slowed(now_s: f64, earlier_s: f64) -> bool {
    now_s >= SLOW_DISK_CALL_S.max(DISK_SLOWER_MIN * earlier_s)
}

/// How slow most of a job's hosts are, by measures that no wait for another host can raise.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    sync_s: f64,
    starvation: f64,
    timer_lag_s: f64,
}

impl Conditions {
    pub fn of(hosts: &[Reading]) -> Self {
        let timer_lag_s = median(hosts.iter().map(|host| host.timer_lag_s)).unwrap_or(0.0);
        Self { sync_s: current_sync_s(hosts), starvation: usual_starvation(hosts), timer_lag_s }
    }

    /// Whether the disks are much slower than at most of some `earlier` times. Those that are not known count as fast.
    pub fn have_slower_disks(self, earlier: &[Option<Self>]) -> bool {
        let usual_s = median(earlier.iter().map(|it| it.unwrap_or_default().sync_s));
        usual_s.is_some_and(|usual_s| have_syncs_slowed(self.sync_s, usual_s))
    }

    /// Whether the processors are slower than at most of the `earlier` times that are known.
    pub fn have_slower_processors(self, earlier: &[Option<Self>]) -> bool {
        let has_risen = |measure: fn(&Self) -> f64, least: f64| {
            let usual = median(earlier.iter().flatten().map(measure));
            usual.is_some_and(|usual| measure(&self) >= PROCESSOR_SLOWER_MIN * usual.max(least))
        };
        has_risen(|it| it.starvation, 1.0) || has_risen(|it| it.timer_lag_s, TIMER_LAG_MIN_S)
    }
}

/// How slow most of a job's disks have lately been. While they wait for the few that write a manifest they are idle, which
/// does not show that they would be any faster.
#[derive(Default)]
pub(super) struct SlowAlike {
    call_s: f64,
    age_s: f64,
}

impl SlowAlike {
    /// Removes the symptoms of the disks that are no slower than that, and whose longest busy `spells_s` are not much
    /// longer than the others'. While most disks' latest syncs were slow, one whose syncs are no slower merely has more to do.
    pub fn excuse(
        &mut self,
        found: &mut BTreeMap<usize, Vec<Symptom>>,
        hosts: &[Reading],
        spells_s: &[f64],
        elapsed_s: f64,
    ) {
        let call_s = usual_disk_call_s(hosts);
        self.age_s += elapsed_s;
        if call_s >= self.call_s || self.age_s > SPELLS_KEPT_FOR.as_secs_f64() {
            *self = Self { call_s, age_s: 0.0 };
        }
        let usual_spell_s = median(spells_s.iter().copied()).unwrap_or(0.0);
        let sync_s = usual_sync_s(hosts);
        found.retain(|&rank, symptoms| {
            let syncs_alike = sync_s >= SLOW_DISK_CALL_S && !have_syncs_slowed(hosts[rank].sync_s, sync_s);
            let is_alike = self.call_s >= SLOW_DISK_CALL_S
                && hosts[rank].disk.seconds_per_call < DISK_SLOWER_MIN * self.call_s
                && spells_s[rank] < DISK_SLOWER_MIN * usual_spell_s;
            symptoms.retain(|symptom| symptom.part != Part::Disk || !(is_alike || syncs_alike));
            !symptoms.is_empty()
        });
    }
}

fn slow_disks(hosts: &[Reading]) -> ByRank {
    let usual_busy = median(hosts.iter().map(|host| host.disk.busy_share)).unwrap_or(0.0);
    let calls_s = hosts.iter().map(|host| (host.machine as usize, host.disk.seconds_per_call));
    let (slow_from_s, mild_from_s) = (DISK_SLOWER_MIN * usual_disk_call_s(hosts), healthy_max(calls_s));
    each(hosts, |host| {
        let Load { busy_share, seconds_per_call, .. } = host.disk;
        let excess = busy_share - usual_busy;
        let is_severe = busy_share >= SEVERE_DISK_BUSY_SHARE && excess >= SEVERE_EXCESS_SHARE;
        let is_slow = seconds_per_call >= slow_from_s && (is_severe || seconds_per_call >= mild_from_s);
        (is_slow && excess >= EXCESS_SHARE_MIN).then(|| Symptom {
            part: Part::Disk,
            is_severe,
            excess: Some(excess),
            why: format!(
                "its disk was busy for {:.0}% of the time, and the others' for {:.0}%",
                100.0 * busy_share,
                100.0 * usual_busy
            ),
        })
    })
}

/// A round trip counts against both of its ends. So the end with the worst mean is compared with the round trips that it has
/// no part in, and its own are removed before the next end is. Those of a `stopped` host say nothing about its machine's link.
fn slow_links(hosts: &[Reading], stopped: &ByRank, compares_machines: bool) -> ByRank {
    let links = links_by_rank(hosts);
    let end = |rank: usize| links[rank];
    let mut trips: Vec<([usize; 2], f64)> = Vec::new();
    let runs = |rank: usize| rank < hosts.len() && !stopped.contains_key(&rank);
    for (rank, host) in hosts.iter().enumerate().filter(|(rank, _)| runs(*rank)) {
        let known = host.round_trips.iter().filter(|(peer, _)| runs(*peer));
        trips.extend(known.map(|&(peer, seconds)| ([end(rank), end(peer)], seconds)));
    }
    trips.retain(|([one, other], _)| one != other);
    let excess_min_s = if compares_machines { LINK_EXCESS_MIN_S } else { LINK_EXCESS_WITHIN_A_MACHINE_S };
    let mild_from_s = healthy_max(mean_by_end(&trips).into_iter());

    let (mut found, mut slowest_s) = (ByRank::new(), 0.0);
    while 2 * found.len() < hosts.len() {
        let means = mean_by_end(&trips);
        let Some((&worst, &mean_s)) = means.iter().max_by(|left, right| left.1.total_cmp(right.1)) else {
            break;
        };
        slowest_s = mean_s.max(slowest_s);
        if LINK_OVERSHADOWED_FROM * mean_s < slowest_s {
            break;
        }
        let own: Vec<_> = trips.extract_if(.., |(ends, _)| ends.contains(&worst)).collect();
        let Some(usual_s) = median(mean_by_end(&trips).into_values()) else { break };
        let slow_from_s = (LINK_SLOWER_MIN * usual_s).max(usual_s + excess_min_s);
        let slow = Vec::from_iter(own.iter().filter(|(_, seconds)| *seconds >= slow_from_s));
        // One slow link does not say which of its ends is at fault.
        let ends: BTreeSet<usize> = slow.iter().flat_map(|(ends, _)| *ends).collect();
        if mean_s < slow_from_s || slow.len() < SLOW_ROUND_TRIPS_MIN || ends.len() <= 2 {
            break;
        }
        let is_severe = mean_s >= (LINK_SLOWER_SEVERE * usual_s).max(usual_s + LINK_EXCESS_SEVERE_S);
        // A slow link delays most round trips, and a lossy one delays some for long. A few short delays are a busy host's.
        let may_be_lossy = slow.iter().any(|(_, seconds)| *seconds >= RETRANSMISSION_MIN_S);
        if !is_severe && (mean_s < mild_from_s || !may_be_lossy && 2 * slow.len() <= own.len()) {
            break;
        }
        let symptom = Symptom {
            part: Part::Link,
            is_severe,
            excess: Some(mean_s - usual_s),
            why: format!(
                "a round trip to it took {:.0} ms, and {:.0} ms between the others",
                1e3 * mean_s,
                1e3 * usual_s
            ),
        };
        found.extend((0..hosts.len()).filter(|&rank| end(rank) == worst).map(|rank| (rank, symptom.clone())));
    }
    found
}

/// Whether the round trips between machines take long on the whole, whoever is at fault.
pub(super) fn are_round_trips_long(hosts: &[Reading]) -> bool {
    let between_machines = hosts.iter().flat_map(|host| {
        let is_remote = |peer: usize| hosts.get(peer).is_some_and(|it| it.machine != host.machine);
        host.round_trips.iter().filter(move |(peer, _)| is_remote(*peer)).map(|(_, seconds)| *seconds)
    });
    median(between_machines) >= Some(LINK_EXCESS_SEVERE_S)
}

/// Whether no host computes much, while round trips take long.
pub(super) fn all_wait_for_links(hosts: &[Reading]) -> bool {
    hosts.iter().all(|host| host.compute.busy_share < EXCESS_SHARE_MIN) && are_round_trips_long(hosts)
}

fn mean_by_end(trips: &[([usize; 2], f64)]) -> BTreeMap<usize, f64> {
    let mut sums: BTreeMap<usize, (f64, f64)> = BTreeMap::new();
    for (ends, seconds) in trips {
        for &end in ends {
            let (sum, count) = sums.entry(end).or_default();
            (*sum, *count) = (*sum + seconds, *count + 1.0);
        }
    }
    sums.into_iter().map(|(end, (sum, count))| (end, sum / count)).collect()
}

#[cfg(test)]
#[path = "../../../tests/unit/symptoms.rs"]
mod tests;
