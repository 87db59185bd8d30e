//! Spot hosts, notices, and the step that is saved before a planned change.

use std::sync::LazyLock;

use rayon::prelude::*;
use tracing_subscriber::filter::Targets;
use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::{Copies, HostState, HostView, JobState, Leader};

const NOTICE_MS: u64 = 25_000;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn broken_promises(seed: u64) -> Vec<String> {
    let scenario = Scenario::of(seed).and_spot_hosts(seed);
    let scenario = if seed.is_multiple_of(2) { scenario.with_gradient_log(seed) } else { scenario };
    let violations = SIMULATOR.run_scenario(seed, &scenario, &Targets::new()).violations;
    violations.iter().map(|violation| format!("seed {seed}: {violation}")).collect()
}

#[test]
fn every_saved_step_outlasts_the_spot_hosts_whatever_else_fails() {
    LazyLock::force(&SIMULATOR);
    assert_eq!((0..40).into_par_iter().flat_map(broken_promises).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_step_without_a_stable_copy_is_caught() {
    LazyLock::force(&SIMULATOR);
    plant(Some(Bug::TrustsSpotHosts));
    assert!((0..40).flat_map(broken_promises).any(|broken| broken.contains("on no stable host")));
}

/// Runs `script` on a calm cluster, once its job has trained for 20 s.
fn on_a_job(stable: usize, spot_hosts: usize, save_every: u64, script: impl FnOnce(&mut Scripted<'_>)) {
    let hosts = stable + spot_hosts;
    let mut scenario = Scenario { hosts_wanted: hosts, spot_hosts, save_every, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (hosts, 2, 100);
    SIMULATOR.run_script(1, &scenario, &["save.keep_every=0"], |cluster| {
        cluster.wait_until("it runs", |it| it.job("job").is_some_and(|job| job.hosts.len() == hosts));
        cluster.wait(20_000);
        script(cluster);
    });
}

fn saved_step(cluster: &Scripted<'_>) -> u64 {
    cluster.committed_step().unwrap()
}

fn await_hosts(cluster: &mut Scripted<'_>, count: usize) {
    cluster.wait_until("it has its hosts", |it| it.job("job").is_some_and(|job| job.hosts.len() == count));
}

fn hosts(cluster: &mut Scripted<'_>) -> Vec<HostView> {
    cluster.ask(10_000, |leader| async move { leader.list_hosts() }).unwrap()
}

/// Returns the seconds that the hosts took to exit.
fn stop_with_notice(cluster: &mut Scripted<'_>, hosts: &[Node]) -> f64 {
    let began_s = cluster.now_s();
    assert!(hosts.iter().all(|&host| cluster.take_back(host, NOTICE_MS)));
    cluster.wait_until("they exit", |it| hosts.iter().all(|&host| it.has_exited(host)));
    cluster.now_s() - began_s
}

fn shards(cluster: &Scripted<'_>, host: Node) -> Vec<String> {
    cluster.files(host).into_keys().filter(|name| name.ends_with(".shard")).collect()
}

fn preempt(cluster: &mut Scripted<'_>) {
    cluster.submit("urgent", "ada", &["priority=9", "min_hosts=4"]);
    await_hosts(cluster, 0);
    // The step in progress is discarded, and one that begins during the save.
    assert!(saved_step(cluster) + 2 >= cluster.newest_step_begun());
}

/// A job settles after five times as long as its first save took, so the last save may or may not be a regular one.
#[test]
fn a_preemption_that_waits_for_a_job_to_settle_discards_no_finished_step() {
    on_a_job(4, 0, 100, |cluster| {
        cluster.wait_until("a step is saved", |it| saved_step(it) > 0);
        cluster.wait(5000);
        preempt(cluster);
        assert!(saved_step(cluster) > 100);
        assert_eq!(cluster.job("job").unwrap().recovering, None);
        cluster.verify("job");
    });
}

#[test]
fn each_planned_change_first_saves_the_steps_that_save_every_has_skipped() {
    let changes: [fn(&mut Scripted<'_>); 4] = [
        |cluster| assert!(cluster.order(Order::Pause, 5000)),
        |cluster| assert!(cluster.order(Order::Drain(3), 60_000)),
        |cluster| assert!(stop_with_notice(cluster, &[3]) < 5.0),
        |cluster| {
            cluster.wait_until("it has settled", |it| saved_step(it) >= 600);
            cluster.wait(5000);
            preempt(cluster);
        },
    ];
    for change in changes {
        on_a_job(4, 0, 100, |cluster| {
            cluster.wait_until("a step is saved", |it| saved_step(it) > 0);
            cluster.wait(5000);
            change(cluster);
            assert!(saved_step(cluster) > 100 && !saved_step(cluster).is_multiple_of(100));
            assert_eq!(cluster.job("job").unwrap().recovering, None);
            cluster.verify("job");
        });
    }
}

#[test]
fn a_host_joins_after_the_step_in_progress_has_been_saved() {
    on_a_job(4, 0, 1, |cluster| {
        stop_with_notice(cluster, &[3]);
        (cluster.answers_while_computing, cluster.weather.phase_ms_max) = (true, 2500);
        let step = saved_step(cluster) + 40;
        cluster.wait_until("long steps are usual", |it| saved_step(it) == step);
        cluster.revive(3);
        await_hosts(cluster, 4);
        assert_eq!(saved_step(cluster), step + 1);
    });
}

#[test]
fn a_spot_host_waits_for_a_step_until_its_notice_is_nearly_over() {
    for (spot_hosts, expected_s) in [(0, 12.0..13.5), (2, 13.5..15.0)] {
        on_a_job(4 - spot_hosts, spot_hosts, 1, |cluster| {
            (cluster.answers_while_computing, cluster.weather.phase_ms_max) = (true, 2500);
            let step = saved_step(cluster) + 40;
            cluster.wait_until("long steps are usual", |it| saved_step(it) == step);
            (0..4)
                .for_each(|host| _ = cluster.set_ailing(host, Ailment::SlowProcessor { times: 1000 }, true));
            cluster.wait(3000);
            // It ends before such hosts would be taken for stuck.
            let began_s = cluster.now_s();
            assert!(cluster.give_notice(3, 15_000));
            cluster.wait_until("it exits", |it| it.has_exited(3));
            let took_s = cluster.now_s() - began_s;
            assert!(expected_s.contains(&took_s), "{took_s} s with {spot_hosts} spot hosts");
        });
    }
}

#[test]
fn neither_a_pause_nor_a_notice_waits_long_for_a_save_that_does_not_come() {
    on_a_job(5, 0, 1000, |cluster| {
        cluster.answers_while_computing = true;
        cluster.set_ailing(1, Ailment::SlowProcessor { times: 100_000 }, true);
        cluster.wait(1000);
        assert!(stop_with_notice(cluster, &[3]) <= 25.1);
        assert!(cluster.order(Order::Pause, 25_000));
    });
}

#[test]
fn a_host_that_restarts_moves_no_shard_and_is_not_left_draining() {
    on_a_job(4, 0, 1, |cluster| {
        assert!(cluster.order(Order::Pause, 5000));
        cluster.wait(60_000);
        let before = [0, 1, 2, 3].map(|host| shards(cluster, host));
        assert!(stop_with_notice(cluster, &[3]) < 1.0);
        assert_eq!(shards(cluster, 3), before[3]);
        cluster.revive(3);
        cluster.wait(2000);
        assert!(hosts(cluster).iter().all(|host| host.state == HostState::Idle));
        assert!(stop_with_notice(cluster, &[0, 1, 2, 3]) < 1.0);
    });
}

#[test]
fn partners_that_leave_together_hand_over_their_last_copies() {
    on_a_job(6, 0, 1, |cluster| {
        let shard = shards(cluster, 0).swap_remove(0);
        let partners = Vec::from_iter((0..6).filter(|&host| shards(cluster, host).contains(&shard)));
        assert_eq!(partners.len(), 2);
        assert!(stop_with_notice(cluster, &partners) < 5.0);
        partners.iter().for_each(|&host| cluster.replace_files(host, Files::new()));
        let step = saved_step(cluster);
        cluster.wait_until("it goes on", |it| saved_step(it) > step + 2);
        cluster.verify("job");
    });
}

#[test]
fn a_stable_host_with_a_notice_leaves_no_file_on_spot_hosts_alone() {
    on_a_job(3, 3, 1, |cluster| {
        assert!(cluster.order(Order::Pause, 5000));
        cluster.wait(60_000);
        let mut of_spot_hosts = Vec::from_iter((3..6).flat_map(|host| shards(cluster, host)));
        of_spot_hosts.retain(|name| FileId::parse(name).unwrap().step <= saved_step(cluster));
        let leaver = (0..3).find(|&host| shards(cluster, host).contains(&of_spot_hosts[0])).unwrap();
        let at_risk = |it: &Scripted<'_>| {
            let is_safe = |shard| (0..3).any(|host| host != leaver && shards(it, host).contains(shard));
            Vec::from_iter(of_spot_hosts.iter().filter(|shard| !is_safe(*shard)).cloned())
        };
        assert!(!at_risk(cluster).is_empty() && cluster.take_back(leaver, NOTICE_MS));
        cluster.poll_until("it exits", 1, |it| it.has_exited(leaver));
        assert_eq!(at_risk(cluster), [""; 0]);
    });
}

#[test]
fn spot_hosts_that_have_gone_are_forgotten_and_may_come_back() {
    on_a_job(2, 4, 1, |cluster| {
        cluster.disrupt(&[2, 3, 4, 5], Disruption::CutPower);
        cluster.wait(70_000);
        assert_eq!(hosts(cluster).len(), 2);
        let store = cluster.files(cluster.layout().store().start);
        for (key, value) in store.iter().filter(|(key, _)| !key.starts_with("jobs/")) {
            assert!(!String::from_utf8_lossy(value).contains("\"h5\""), "{key}");
        }
        cluster.revive(5);
        await_hosts(cluster, 3);
        cluster.verify("job");
    });
}

#[test]
fn a_job_waits_and_says_why_while_no_stable_host_can_keep_its_copies() {
    on_a_job(1, 3, 1, |cluster| {
        let drain = |cluster: &mut Scripted<'_>, draining| {
            let order =
                move |leader: Leader| async move { leader.drain(&"h0".parse().unwrap(), draining).await };
            cluster.ask(10_000, order).unwrap();
        };
        drain(cluster, true);
        cluster.wait(60_000);
        let job = cluster.job("job").unwrap();
        assert_eq!(job.state, JobState::Stalled);
        assert!(job.reason.unwrap().contains("needs a stable host"));
        assert_eq!(hosts(cluster)[0].state, HostState::Draining);
        drain(cluster, false);
        cluster.wait_until("it goes on", |it| saved_step(it) > job.saved_step);
    });
}

fn copies(cluster: &mut Scripted<'_>) -> Copies {
    cluster.ask(10_000, async |leader: Leader| Ok(leader.copies(&"job".parse().unwrap()))).flatten().unwrap()
}

#[test]
fn files_that_only_spot_hosts_have_are_short_of_copies() {
    on_a_job(1, 3, 1, |cluster| {
        assert!(cluster.order(Order::Pause, 5000));
        cluster.wait(60_000);
        let mut files = cluster.files(0);
        files.retain(|name, _| !name.ends_with(".shard"));
        cluster.disrupt(&[0], Disruption::Kill);
        cluster.replace_files(0, files);
        cluster.set_full(0, true);
        cluster.revive(0);
        cluster.wait(120_000);
        let counted = copies(cluster);
        assert!(counted.fewest == 1 && counted.files_short > 0, "{counted:?}");
        let verify = async |leader: Leader| leader.verify(&"job".parse().unwrap()).await;
        let problems = cluster.ask(60_000, verify).unwrap().problems;
        // No file is said to lack a holder, so each is on two spot hosts.
        assert!(
            !problems.is_empty() && problems.iter().all(|it| it.ends_with("only on spot hosts")),
            "{problems:?}"
        );
        cluster.set_full(0, false);
        cluster.wait(120_000);
        assert_eq!(copies(cluster).files_short, 0);
    });
}

#[test]
fn a_host_that_comes_back_empty_never_counts_with_its_former_files() {
    on_a_job(3, 0, 1, |cluster| {
        assert!(cluster.order(Order::Pause, 5000));
        cluster.wait(60_000);
        let former = shards(cluster, 2);
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.replace_files(2, Files::new());
        (0..3).for_each(|host| cluster.set_full(host, true));
        // No pass can end before it is back.
        (0..3).for_each(|host| {
            assert!(cluster.set_ailing(
                host,
                Ailment::DelayedLink { delay_ms: if host == 2 { 50 } else { 1000 } },
                true
            ))
        });
        cluster.wait(300);
        cluster.revive(2);
        let end_s = cluster.now_s() + 10.0;
        while cluster.now_s() < end_s {
            assert!(copies(cluster).files_short >= former.len().max(1));
        }
    });
}
