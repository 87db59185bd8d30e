//! Finds the slow disks of a job that waits for most of its disks, so that none of them stands out from the others.
//!
//! They are compared with the disks of idle hosts instead. Those have little to write, so they take a test.
//!
//! Invariants:
//! - A disk has a symptom only while the tests keep passing, so a pool whose disks are all slow alike has none.
//! - One sync must take several times as long as an idle disk would need for a whole save, so a job's own writes cause none.
//! - Each test that shows no faster disks makes the job wait twice as long for the next.
//! - A disk that passed its test, and is slow soon after the job has moved to it, shows that the job's own writes tire disks.
//!   The job then bears such syncs for a while, unless they are slow enough to stall it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::symptoms::{self, Part, Reading, Symptom, median};
use crate::state::health::watch::bytes_per_host;
use crate::state::jobs::suitability::{can_do_without, idle_hosts, spare_trainers};
use crate::state::{JobEntry, Order, State, Task};

const SPARES_TESTED: usize = 3;
const TESTS_APART: Duration = Duration::from_secs(2);
const RESULT_HOLDS_FOR: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 8;
const SLOWER_MIN: f64 = 5.0;
/// The hosts that the job would be left with must be able to compute its steps in this share of the time that they take now.
const COMPUTE_SHARE_MAX: f64 = 0.5;
/// A move after which the job is fast for this long was worth its restart.
const MOVE_JUDGED_FOR: Duration = Duration::from_secs(60);
/// The first time is short, since the new disks may have had a fault of their own. It doubles with each move in vain.
const BORNE_FOR_MIN: Duration = Duration::from_secs(120);
const BORNE_FOR_MAX: Duration = Duration::from_secs(960);
/// A saved step takes about seven syncs in a row, and two must fit in 30 s.
const BORNE_SYNC_MAX_S: f64 = 2.0;

/// What one job's tests of idle disks have shown.
#[derive(Default)]
pub(super) struct DiskTests {
    next_at: Option<Instant>,
    /// The tests in a row that have shown no faster disks.
    in_vain: u32,
    /// When the latest ended, and the seconds that most of its disks would need for one host's part of a save.
    latest: Option<(Instant, f64)>,
    /// When each host last passed one.
    pub(super) passed: BTreeMap<HostId, Instant>,
    tired: Option<Tired>,
}

/// A move that gained nothing.
struct Tired {
    at: Instant,
    sync_s: f64,
    borne_for: Duration,
}

impl DiskTests {
    /// Whether the job bears slow disks, or may not yet have had time to leave them since it did.
    pub fn has_tired_lately(&self, now: Instant) -> bool {
        self.tired.as_ref().is_some_and(|it| now - it.at < 2 * it.borne_for)
    }

    /// Most of the job's syncs take `sync_s`, but every step waits for the slowest of its `hosts`.
    fn bears(&self, sync_s: f64, hosts: &[Reading], now: Instant) -> bool {
        let is_as_then =
            |it: &Tired| now - it.at < it.borne_for && !symptoms::have_syncs_slowed(sync_s, it.sync_s);
        hosts.iter().all(|host| host.sync_s < BORNE_SYNC_MAX_S) && self.tired.as_ref().is_some_and(is_as_then)
    }

    /// Notes that the job waits for the disk of `host`, and that most of its syncs take `sync_s`.
    fn note_slow(&mut self, host: &HostId, sync_s: f64, now: Instant) {
        if self.passed.get(host).is_some_and(|&at| now - at < MOVE_JUDGED_FOR) {
            let earlier = self.tired.as_ref().filter(|_| self.has_tired_lately(now));
            let borne_for = earlier.map_or(BORNE_FOR_MIN, |it| BORNE_FOR_MAX.min(2 * it.borne_for));
            *self = Self { tired: Some(Tired { at: now, sync_s, borne_for }), ..Self::default() };
        }
    }
}

/// The same write on some idle hosts.
pub(crate) struct DiskTest {
    job: JobId,
    pub spares: Vec<Peer>,
    /// About what one of the job's disks takes in a save.
    pub save_bytes: u64,
    /// How long a sync takes on most of the job's disks.
    usual_sync_s: f64,
}

/// The symptoms of the job's hosts, by rank. Orders a test if one is due.
pub(super) fn symptoms(
    state: &mut State,
    job: &JobId,
    hosts: &[Reading],
    now: Instant,
) -> Vec<(usize, Symptom)> {
    let usual_sync_s = symptoms::usual_sync_s(hosts);
    let tests = &mut state.job(job).live.health.disk_tests;
    if !symptoms::have_syncs_slowed(usual_sync_s, 0.0) || tests.bears(usual_sync_s, hosts, now) {
        (tests.next_at, tests.in_vain, tests.latest) = (None, 0, None);
        return Vec::new();
    }
    let slower_than = |spare_s| (0..hosts.len()).filter(move |&rank| is_slower(hosts[rank].sync_s, spare_s));
    let latest =
        state.jobs[job].live.health.disk_tests.latest.filter(|(at, _)| now - *at <= RESULT_HOLDS_FOR);
    let spare_s = latest.map(|(_, spare_s)| spare_s).filter(|&spare_s| is_slower(usual_sync_s, spare_s));
    let slow = Vec::from_iter(slower_than(spare_s.unwrap_or(0.0)));
    if !could_gain(state, job, hosts, &slow, now) {
        return Vec::new();
    }
    let health = &mut state.job(job).live.health;
    slow.iter().for_each(|&rank| health.disk_tests.note_slow(&health.members[rank].0, usual_sync_s, now));
    order_test(state, job, usual_sync_s, now);
    let Some(spare_s) = spare_s else { return Vec::new() };
    let symptom = |rank: usize| Symptom {
        part: Part::Disk,
        is_severe: true,
        excess: None,
        why: format!(
            "a sync of its disk took {:.0} ms, and idle hosts would save as much in {:.0} ms",
            1e3 * hosts[rank].sync_s,
            1e3 * spare_s
        ),
    };
    slow.into_iter().map(|rank| (rank, symptom(rank))).collect()
}

fn is_slower(sync_s: f64, spare_s: f64) -> bool {
    symptoms::have_syncs_slowed(sync_s, 0.0) && sync_s >= SLOWER_MIN * spare_s
}

/// Whether the job waits for the disks of these `slow` ranks, and would be much faster if it had idle hosts in their place.
fn could_gain(state: &State, job: &JobId, hosts: &[Reading], slow: &[usize], now: Instant) -> bool {
    let members = &state.jobs[job].live.health.members;
    let leaving: Vec<&HostId> = slow.iter().map(|&rank| &members[rank].0).collect();
    let hosts_without = hosts.len() - slow.len().saturating_sub(spare_trainers(state, job, now));
    let computing: f64 = hosts.iter().map(|host| host.compute.busy_share).sum();
    slow.iter().any(|&rank| hosts[rank].disk.busy_share >= symptoms::SEVERE_DISK_BUSY_SHARE)
        && computing < COMPUTE_SHARE_MAX * hosts_without as f64
        && can_do_without(state, job, &leaving, now)
}

fn order_test(state: &mut State, job: &JobId, usual_sync_s: f64, now: Instant) {
    let entry @ JobEntry { record, live } = &state.jobs[job];
    if live.health.disk_tests.next_at.is_some_and(|at| now < at) {
        return;
    }
    let idle = idle_hosts(state, job, now).into_iter();
    let spares = idle.filter_map(|offer| Some(state.session(&offer.id)?.info.peer.clone()));
    let spares = spares.take(SPARES_TESTED).collect();
    let save_bytes = bytes_per_host(entry).saturating_mul(record.submission.job.spec.save.copies as u64);
    let tests = &mut state.job(job).live.health.disk_tests;
    tests.next_at = Some(now + TESTS_APART * (1 << tests.in_vain.min(DOUBLINGS_MAX)));
    state.order([Order::Start(Task::TestDisks(DiskTest {
        job: job.clone(),
        spares,
        save_bytes,
        usual_sync_s,
    }))]);
}

impl DiskTest {
    pub fn note_result(&self, state: &mut State, saves_s: &[f64]) {
        let (tests, now) = (&mut state.job(&self.job).live.health.disk_tests, Instant::now());
        // The upper median, since the job may get any of the idle hosts.
        let spare_s = median(saves_s.iter().map(|seconds| -seconds)).map_or(f64::INFINITY, |it| -it);
        tests.latest = Some((now, spare_s));
        tests.in_vain = if is_slower(self.usual_sync_s, spare_s) { 0 } else { tests.in_vain + 1 };
        let passed =
            self.spares.iter().zip(saves_s).filter(|(_, save_s)| is_slower(self.usual_sync_s, **save_s));
        tests.passed.extend(passed.map(|(peer, _)| (peer.id.clone(), now)));
    }
}
