//! A job whose estimate is wrong must stop alone, and a fault must not make an estimate wrong.

use std::cell::Cell;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Disruption, Layout, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::Leader;
use trimtab_job::placement::footprint;

const DISK_BYTES: u64 = 2 << 20;

#[test]
fn a_job_that_outgrows_its_disks_waits_and_leaves_room_for_another() {
    let simulator = Simulator::new().unwrap();
    plant(Some(Bug::DiskNotEstimated));
    for seed in 0..4 {
        let mut scenario = Scenario { hosts_wanted: 2, save_every: 1 + seed % 2, ..Scenario::clean(0) };
        (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (4, 2, 100);
        simulator.run_script(seed, &scenario, &["save.keep_every=0"], |cluster| {
            cluster.submit("greedy", "bob", &["save.keep_every=2", "balance.capacity_factor=0.01"]);
            let has_saved =
                |job: Option<trimtab_coordinator::JobView>| job.is_some_and(|job| job.saved_step > 0);
            cluster.wait_until("both jobs run", |it| has_saved(it.job("job")) && has_saved(it.job("greedy")));
            cluster.set_disk_capacity(DISK_BYTES);
            cluster.wait_until("the greedy job waits", |it| {
                let greedy = it.job("greedy").unwrap();
                greedy.hosts.is_empty()
                    && greedy.reason.is_some_and(|why| why.contains("waits for disk space"))
            });
            assert!(!cluster.job("greedy").unwrap().state.has_ended());
            assert_eq!(cluster.job("job").unwrap().recoveries, []);

            for host in 0..4 {
                let used: usize = cluster.files(host).values().map(|bytes| bytes.len()).sum();
                assert!(used as u64 <= DISK_BYTES * 4 / 5, "host {host} holds {used} bytes");
            }
        });
    }
}

/// Runs a job on two of four hosts until it has filled them all. No disk may lose any of its reserve, even for a moment.
fn assert_the_reserve_stays(bug: Option<Bug>, settings: &[&str], disk_sizes_kib: &[u64]) {
    /// The register and the submission may use the reserve.
    const UNLIMITED_BYTES: u64 = 16 << 10;
    let simulator = Simulator::new().unwrap();
    let misses = disk_sizes_kib.par_iter().enumerate().filter_map(|(seed, kib)| {
        let (disk_bytes, mut peak_bytes) = (kib << 10, 0);
        let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
        (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (4, 2, 20);
        plant(bug);
        simulator.run_script(seed as u64, &scenario, &[settings, &["eval.every=0"]].concat(), |cluster| {
            cluster.poll_until("the job runs", 1, |it| it.committed_step() > Some(0));
            cluster.set_disk_capacity(disk_bytes);
            cluster.wait_until("the job has filled the pool", |it| {
                let reason = it.job("job").and_then(|job| job.reason).unwrap_or_default();
                let is_full = reason.contains("2 more are full") || reason.contains("3 more are full");
                is_full || it.peak_disk_bytes() > disk_bytes * 3 / 4 + UNLIMITED_BYTES
            });
            peak_bytes = cluster.peak_disk_bytes();
        });
        plant(None);
        let is_near_the_limit = (disk_bytes / 2..=disk_bytes * 3 / 4 + UNLIMITED_BYTES).contains(&peak_bytes);
        (!is_near_the_limit).then(|| format!("{} of {kib} KiB", peak_bytes >> 10))
    });
    assert_eq!(misses.collect::<Vec<_>>(), [""; 0]);
}

/// The job moves to the other two hosts, and there merges files that those never had.
#[test]
fn drop_logs_that_are_merged_in_one_step_leave_the_reserve() {
    let settings = ["save.keep_every=0", "balance.capacity_factor=0.01", "tokens_per_step=16384"];
    assert_the_reserve_stays(Some(Bug::DiskNotEstimated), &settings, &[2048, 2624]);
}

/// The estimate for a million steps of these drops is larger than the disks.
#[test]
fn a_history_that_was_estimated_leaves_the_reserve_too() {
    let settings = ["save.keep_every=0", "balance.capacity_factor=0.01", "tokens_per_step=16384"];
    assert_the_reserve_stays(None, &settings, &[2048]);
}

/// There is room for either host's shard of the last step, but not for both.
#[test]
fn shards_that_are_written_in_one_step_leave_the_reserve() {
    assert_the_reserve_stays(
        Some(Bug::DiskNotEstimated),
        &["save.keep_every=1", "model.experts=60"],
        &[2048, 2144, 2240, 2336],
    );
}

/// The most that shards ever take on one disk, and what admission expects them to, if host `lost` goes for good.
fn shard_bytes_after_a_loss(
    simulator: &Simulator,
    hosts: usize,
    copies: usize,
    lost: usize,
    phase_ms: u64,
) -> [u64; 2] {
    let mut scenario = Scenario { hosts_wanted: hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: hosts, racks: hosts, copies, ..scenario.layout };
    scenario.weather.phase_ms_max = phase_ms;
    let settings = ["save.keep_every=0", "model.experts=60", "tokens_per_step=512", "eval.every=0"];
    let (peak, mut estimate) = (Cell::new(0), 0);
    simulator.run_script(0, &scenario, &settings, |cluster| {
        // A process that stops for seconds is a further fault, and the estimate is for the loss of one host.
        cluster.answers_while_computing = phase_ms > 1000;
        let save_until = |cluster: &mut Scripted<'_>, step| {
            cluster.poll_until("more steps are saved", 10, |it| {
                for host in 0..hosts {
                    let shards = it.files(host).into_iter().filter(|(name, _)| name.ends_with(".shard"));
                    peak.set(peak.get().max(shards.map(|(_, bytes)| bytes.len() as u64).sum()));
                }
                it.committed_step() >= Some(step)
            });
        };
        save_until(cluster, 6);
        let job = cluster.job("job").unwrap().submission.job;
        let (footprint, history_bytes) = (footprint(&job, hosts), job.spec.history_disk_bytes(hosts));
        assert!(
            peak.get() <= footprint.disk_bytes - history_bytes,
            "{peak:?} before any fault: {footprint:?}"
        );
        estimate = footprint.disk_after_loss_bytes - history_bytes;
        cluster.disrupt(&[lost], Disruption::Kill);
        save_until(cluster, 12);
    });
    [peak.get(), estimate]
}

/// The archive is such a reader.
#[test]
fn a_job_goes_on_beside_a_reader_in_the_room_that_a_pool_with_an_archive_asks_for() {
    let simulator = Simulator::new().unwrap();
    for snapshot_every in [1, 2, 8] {
        let mut scenario =
            Scenario { hosts_wanted: 4, snapshot_every: Some(snapshot_every), ..Scenario::clean(0) };
        scenario.layout = Layout { host_count: 4, racks: 4, copies: 2, ..scenario.layout };
        let model = ["model.experts=24", "model.expert_width=256"];
        let settings = [&model[..], &["save.keep_every=0", "save.rollback_share=0", "eval.every=0"]].concat();
        simulator.run_script(0, &scenario, &settings, |cluster| {
            cluster.wait_until("steps are saved", |it| it.committed_step() >= Some(10));
            let before = cluster.job("job").unwrap();
            let mut job = trimtab_job::Job::clone(&before.submission.job);
            job.spec.steps = 50;
            cluster.set_disk_capacity(footprint(&job, 4).disk_needed_bytes(true));
            let open = async |leader: Leader| leader.open(&"job".parse().unwrap(), None).await;
            let _reader = cluster.ask(10_000, open).unwrap();
            cluster.wait_until("more steps are saved", |it| it.committed_step() >= Some(35));
            assert_eq!(cluster.job("job").unwrap().generation, before.generation, "{snapshot_every}");
        });
    }
}

#[test]
fn the_disk_estimate_covers_the_loss_of_any_host() {
    let simulator = Simulator::new().unwrap();
    let sizes = [(4, 2), (5, 2), (6, 2), (7, 3)];
    let cases =
        sizes.into_iter().flat_map(|(hosts, copies)| (0..hosts).map(move |lost| (hosts, copies, lost)));
    let cases = Vec::from_iter(cases.flat_map(|case| [(case, 100), (case, 3000)]));
    let shares = cases.into_par_iter().map(|((hosts, copies, lost), phase_ms)| {
        let [peak, estimate] = shard_bytes_after_a_loss(&simulator, hosts, copies, lost, phase_ms);
        println!("{hosts} hosts, {copies} copies, host {lost} lost, phases of {phase_ms} ms: {peak} of {estimate} bytes");
        peak as f64 / estimate as f64
    });
    let fullest = shares.reduce(|| 0.0, f64::max);
    assert!((0.8..=1.0).contains(&fullest), "the fullest disk had {fullest} of the estimate");
}

/// N1190. The step is safe without them, and the reserve is what lets a disk store the next order.
#[test]
fn the_whole_forms_of_a_paused_job_leave_the_reserve() {
    let mut scenario = Scenario { hosts_wanted: 2, snapshot_every: Some(8), ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 2, copies: 2, ..scenario.layout };
    let settings = ["save.keep_every=0", "eval.every=0", "model.experts=60", "tokens_per_step=512"];
    Simulator::new().unwrap().run_script(0, &scenario, &settings, |cluster| {
        let used = |it: &Scripted<'_>| it.files(0).values().map(|bytes| bytes.len() as u64).sum::<u64>();
        cluster.poll_until("step 11 is saved", 1, |it| it.committed_step() >= Some(11));
        let before = used(cluster);
        cluster.set_disk_capacity(before * 5 / 4);
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.wait(30_000);
        assert!(used(cluster) <= before + (16 << 10), "{before} bytes have become {}", used(cluster));
        cluster.set_disk_capacity(before * 10);
        cluster.wait(60_000);
        assert!(used(cluster) > before * 9 / 8, "the whole forms are not stored once there is room");
    });
}
