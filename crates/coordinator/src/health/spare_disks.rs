//! Finds the slow disks of a job that waits for most of its disks, so that none of them stands out from the others.
//!
//! They are compared with the disks of idle hosts instead. Those have little to write, so they take a test.
//!
//! Invariants:
//! - A disk has a symptom only while the tests keep passing, so a pool whose disks are all slow alike has none.
//! - One sync must take several times as long as an idle disk would need for a whole save, so a job's own writes cause none.
//! - Each test that shows no faster disks makes the job wait twice as long for the next.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::checkup::{TEST_BYTES_MAX, Test};

use super::checkups::{TEST_BYTES_MIN, time_test};
use super::symptoms::{self, Part, Reading, Symptom, median};
use super::watch::bytes_per_host;
use crate::jobs::suitability::{can_do_without, idle_hosts, spare_trainers};
use crate::term::{Event, JobEntry, Order, State, Task, Term};

const SPARES_TESTED: usize = 3;
const TESTS_APART: Duration = Duration::from_secs(2);
const RESULT_HOLDS_FOR: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 8;
const SLOWER_MIN: f64 = 5.0;
/// The hosts that the job would be left with must be able to compute its steps in this share of the time that they take now.
const COMPUTE_SHARE_MAX: f64 = 0.5;

/// What one job's tests of idle disks have shown.
#[derive(Default)]
pub(super) struct DiskTests {
    next_at: Option<Instant>,
    /// The tests in a row that have shown no faster disks.
    in_vain: u32,
    /// When the latest ended, and the seconds that most of its disks would need for one host's part of a save.
    latest: Option<(Instant, f64)>,
}

/// The same write on some idle hosts.
pub(crate) struct DiskTest {
    job: JobId,
    addresses: Vec<Arc<str>>,
    /// About what one of the job's disks takes in a save.
    save_bytes: u64,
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
    if !symptoms::have_syncs_slowed(usual_sync_s, 0.0) {
        state.job(job).live.health.disk_tests = DiskTests::default();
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
    let addresses = idle.filter_map(|offer| Some(state.session(&offer.id)?.info.peer.address.clone()));
    let addresses = addresses.take(SPARES_TESTED).collect();
    let save_bytes = bytes_per_host(entry).saturating_mul(record.submission.job.spec.save.copies as u64);
    let tests = &mut state.job(job).live.health.disk_tests;
    tests.next_at = Some(now + TESTS_APART * (1 << tests.in_vain.min(DOUBLINGS_MAX)));
    state.order([Order::Start(Task::TestDisks(DiskTest {
        job: job.clone(),
        addresses,
        save_bytes,
        usual_sync_s,
    }))]);
}

impl DiskTest {
    pub async fn run(self, term: &Arc<Term>) {
        let bytes = self.save_bytes.clamp(TEST_BYTES_MIN, TEST_BYTES_MAX as u64);
        let test = Test::Disk { bytes: bytes as usize };
        let results = join_all(self.addresses.iter().map(|address| time_test(term, address, &test))).await;
        // The upper median, since the job may get any of the idle hosts.
        let usual_s = median(results.into_iter().map(|seconds| -seconds)).map_or(f64::INFINITY, |it| -it);
        term.handle(Event::SpareDisksTested(
            &self,
            usual_s * (self.save_bytes as f64 / bytes as f64).max(1.0),
        ));
    }

    pub fn note_result(&self, state: &mut State, spare_s: f64) {
        let tests = &mut state.job(&self.job).live.health.disk_tests;
        tests.latest = Some((Instant::now(), spare_s));
        tests.in_vain = if is_slower(self.usual_sync_s, spare_s) { 0 } else { tests.in_vain + 1 };
    }
}
