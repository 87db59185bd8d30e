//! A lost disk's copies come back about as fast as links can carry them, however long a step takes.
//!
//! The job is a model of a large one. What a host holds takes its link several seconds, and a step keeps the links busy for longer.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{DesiredState, Leader};

const HOSTS: usize = 8;
const LINK_BYTES_PER_S: u64 = 500_000;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn run(snapshot_every: u64, script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario =
        Scenario { hosts_wanted: HOSTS, snapshot_every: Some(snapshot_every), ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: HOSTS, racks: HOSTS, copies: 2, ..scenario.layout };
    (scenario.weather.network_ms_max, scenario.weather.phase_ms_max) = (1, 20);
    let settings = [
        "save.keep_every=0",
        "eval.every=0",
        "model.hidden=32",
        "model.experts=128",
        "model.expert_width=48",
        "tokens_per_step=32768",
        "exchange.precision=\"f32\"",
        "parallelism.expert_parallel_size=8",
    ];
    SIMULATOR.run_script(0, &scenario, &settings, |cluster| {
        save_up_to(cluster, 2);
        let narrow = Ailment::NarrowLink { kbit_per_s: 8 * LINK_BYTES_PER_S / 1000 };
        (0..HOSTS).for_each(|host| assert!(cluster.set_ailing(host, narrow, true)));
        script(cluster);
    });
}

fn save_up_to(cluster: &mut Scripted<'_>, step: u64) {
    cluster.poll_until("the step is saved", 1, |it| it.committed_step() >= Some(step));
}

fn state_on(cluster: &Scripted<'_>, host: Node) -> BTreeSet<FileId> {
    cluster
        .files(host)
        .keys()
        .filter_map(|name| FileId::parse(name))
        .filter(|it| it.kind.is_state())
        .collect()
}

/// Returns the files on its disk that so many of the newest `steps` need.
fn destroy(cluster: &mut Scripted<'_>, host: Node, steps: u64) -> BTreeSet<FileId> {
    let step = cluster.committed_step().unwrap();
    let read = |(name, bytes): (String, _)| {
        let id = FileId::parse(&name)
            .filter(|id| id.kind == Kind::Manifest && (step + 1 - steps..=step).contains(&id.step))?;
        Manifest::from_file(&File::checked(&id, bytes)?).ok()
    };
    let manifests = Vec::from_iter((0..HOSTS).flat_map(|host| cluster.files(host)).filter_map(read));
    let needed = BTreeSet::from_iter(manifests.iter().flat_map(Manifest::shard_files).cloned());
    let lost = &state_on(cluster, host) & &needed;
    cluster.disrupt(&[host], Disruption::Kill);
    cluster.recorder().excuse(cluster.files(host).into_keys());
    cluster.replace_files(host, Files::new());
    lost
}

/// Each victim is the host that was left with most of the last one's files.
#[test]
fn a_job_outlives_disks_that_are_lost_faster_than_it_saves_steps() {
    run(8, |cluster| {
        let (step, mut victim) = (cluster.committed_step().unwrap(), 1);
        for _ in 0..3 {
            let lost = destroy(cluster, victim, 1);
            let shared = |host| state_on(cluster, host).intersection(&lost).map(|it| it.bytes).sum::<u64>();
            victim = (0..HOSTS).max_by_key(|&host| shared(host)).unwrap();
            // The next generation reads up to half as much again through that link.
            let limit_ms = 1000 + 1500 * shared(victim) / LINK_BYTES_PER_S;
            cluster.wait(limit_ms);
            let disks = Vec::from_iter((0..HOSTS).map(|host| state_on(cluster, host)));
            let short = lost.iter().filter(|file| disks.iter().filter(|it| it.contains(file)).count() < 2);
            assert_eq!(cluster.committed_step(), Some(step), "steps are too short for this test");
            assert_eq!(short.count(), 0, "of {} files lack a copy after {limit_ms} ms", lost.len());
        }
        save_up_to(cluster, step + 1);
        assert_eq!(
            cluster.job("job").unwrap().generation,
            4,
            "a host that sent copies was taken for a slow one"
        );
    });
}

#[test]
fn logs_go_on_from_the_copies_that_repair_has_made_and_the_status_counts_those() {
    run(64, |cluster| {
        let step = cluster.committed_step().unwrap();
        let before = BTreeSet::from_iter((0..HOSTS).flat_map(|host| state_on(cluster, host)));
        let lost_bytes: u64 = destroy(cluster, 1, 2).iter().map(|file| file.bytes).sum();
        save_up_to(cluster, step + 1);
        let after = (0..HOSTS).flat_map(|host| state_on(cluster, host));
        let snapshots = after.filter(|file| file.kind == Kind::Shard && !before.contains(file));
        let snapshots = BTreeSet::from_iter(snapshots);
        assert!(
            snapshots.iter().map(|file| file.bytes).sum::<u64>() < lost_bytes / 5,
            "{} new snapshots",
            snapshots.len()
        );

        let copies = cluster.ask(30_000, async |leader: Leader| Ok(leader.copies(&"job".parse().unwrap())));
        let [shortage] = &copies.flatten().unwrap().shortages[..] else { panic!("there was one loss") };
        let link_seconds = lost_bytes as f64 / LINK_BYTES_PER_S as f64;
        assert!((lost_bytes..lost_bytes * 11 / 10).contains(&shortage.copied_bytes), "{shortage:?}");
        assert!(
            (link_seconds..1.0 + 1.5 * link_seconds).contains(&shortage.seconds.unwrap()),
            "{shortage:?}"
        );
    });
}

#[test]
fn a_job_whose_files_are_away_names_a_host_that_had_them() {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 5, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        save_up_to(cluster, 2);
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.wait(3000);
        let holders = Vec::from_iter((0..5).filter(|&host| !state_on(cluster, host).is_empty()));
        cluster.disrupt(&holders, Disruption::Kill);
        cluster.wait(3000);
        let reason = cluster.job("job").unwrap().reason.unwrap();
        assert!(
            reason.contains(&format!("bring back a host that has one, such as h{}", holders[0])),
            "{reason}"
        );
    });
}

#[test]
fn a_reader_that_never_finishes_does_not_keep_the_files_of_a_deleted_job() {
    let scenario = Scenario::clean(0);
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        save_up_to(cluster, 2);
        let read = async |leader: Leader| {
            let saved = leader.open(&"job".parse().unwrap(), None).await?;
            tokio::spawn(async move { (saved, std::future::pending::<()>().await) });
            Ok(())
        };
        cluster.ask(30_000, read).unwrap();
        save_up_to(cluster, cluster.committed_step().unwrap() + 2);
        let delete = async |leader: Leader| {
            leader.set_desired_state(&"job".parse().unwrap(), DesiredState::Delete).await
        };
        cluster.ask(30_000, delete).unwrap();
        cluster.wait(30_000);
        assert_eq!((0..scenario.layout.host_count).flat_map(|host| state_on(cluster, host)).count(), 0);
    });
}

/// The next host after each of the lost one's partners is a spot host.
#[test]
fn the_copies_of_a_lost_stable_host_go_to_other_stable_hosts() {
    let mut scenario = Scenario { hosts_wanted: HOSTS, spot_hosts: HOSTS - 3, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: HOSTS, racks: HOSTS, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        save_up_to(cluster, 3);
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.wait(3000);
        let lost = destroy(cluster, 1, 2);
        cluster.wait(3000);
        assert!(!lost.is_empty() && lost.is_subset(&(&state_on(cluster, 0) | &state_on(cluster, 2))));
    });
}

#[test]
fn a_second_loss_before_the_next_save_is_timed_and_named_by_itself() {
    run(8, |cluster| {
        let (step, mut longest_s) = (cluster.committed_step().unwrap(), 0.0_f64);
        for host in [1, 2] {
            let (struck_at_s, cause) = (cluster.now_s(), format!("host h{host} was lost"));
            destroy(cluster, host, 1);
            // Left to itself, the client would now and then read the drop log over the full links, and look seconds late.
            let watch = move |leader: Leader| {
                let cause = cause.clone();
                async move {
                    loop {
                        let job = leader.status(&"job".parse().unwrap())?;
                        let serving_s =
                            job.recovering.filter(|it| it.cause == cause).and_then(|it| it.serving_seconds);
                        if serving_s.is_some() || job.saved_step > step {
                            return Ok(serving_s);
                        }
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            };
            let seconds = cluster.ask(600_000, watch).flatten().expect("the status names this loss");
            assert!((seconds - (cluster.now_s() - struck_at_s)).abs() < 2.0, "{seconds}");
            longest_s = longest_s.max(seconds);
        }
        cluster.wait_until("it recovers", |it| !it.job("job").unwrap().recoveries.is_empty());
        assert_eq!(cluster.job("job").unwrap().recoveries[0].serving_seconds, Some(longest_s));
    });
}
