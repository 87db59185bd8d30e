//! What hosts and leaders that are slow but alive cost a job, in simulated seconds.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Node, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::JobState;

const HOSTS: usize = 8;
const SICK: Node = 3;
const SLOW_DISK: Ailment = Ailment::SlowDisk { sync_ms: 1000 };
const DELAYED_LINK: Ailment = Ailment::DelayedLink { delay_ms: 100 };

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` on a calm cluster with two servers, once the job has trained on all hosts for a while.
fn on_a_running_job(settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(0) };
    let layout = &mut scenario.layout;
    (layout.host_count, layout.server_count, layout.racks, layout.copies) = (HOSTS, 2, HOSTS, 2);
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(1, &scenario, &[&["tokens_per_step=256"], settings].concat(), |cluster| {
        cluster.wait_until("a step is saved", |cluster| cluster.recorder().newest().is_some());
        cluster.wait(15_000);
        assert_eq!(left_out(cluster), [0; 0]);
        script(cluster);
    });
}

fn left_out(cluster: &Scripted<'_>) -> Vec<Node> {
    let newest = cluster.recorder().newest().unwrap();
    let working: BTreeSet<Node> =
        newest.layers[0].host_load.keys().map(|id| id[1..].parse().unwrap()).collect();
    (0..HOSTS).filter(|host| !working.contains(host)).collect()
}

/// Asks the store, because a client may lag behind while it reads records from a slow host.
fn steps_per_s(cluster: &mut Scripted<'_>, seconds: u64) -> f64 {
    let before = cluster.committed_step().unwrap();
    cluster.wait(1000 * seconds);
    (cluster.committed_step().unwrap() - before) as f64 / seconds as f64
}

fn longest_gap_s(cluster: &Scripted<'_>, from_s: f64) -> f64 {
    let saves = cluster.recorder().saved_after(from_s).into_iter().map(|step| step.saved_at);
    let instants: Vec<f64> = [from_s].into_iter().chain(saves).chain([cluster.now_s()]).collect();
    instants.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
}

fn generation(cluster: &Scripted<'_>) -> u64 {
    cluster.job("job").unwrap().generation
}

/// Keeps `faults` on for 100 s, or switches them on and off every 20 s. No gap may pass 20 s, goodput after the first 30 s
/// must be 85% of the healthy job's, and all hosts must be back a minute after the end.
fn assert_endured(cluster: &mut Scripted<'_>, faults: &[(Node, Ailment)], comes_and_goes: bool) {
    let (healthy, began_s) = (steps_per_s(cluster, 20), cluster.now_s());
    let set = |cluster: &mut Scripted<'_>, is_on| {
        faults.iter().for_each(|&(node, ailment)| assert!(cluster.set_ailing(node, ailment, is_on)));
    };
    let mut rates = Vec::new();
    for tenth in 0..10 {
        if tenth == 0 || comes_and_goes && tenth % 2 == 0 {
            set(cluster, tenth % 4 == 0);
        }
        rates.push(steps_per_s(cluster, 10));
    }
    let sick_hosts = Vec::from_iter(faults.iter().map(|(node, _)| *node).filter(|&node| node < HOSTS));
    assert_eq!(left_out(cluster), sick_hosts, "{faults:?}");
    let goodput = rates[3..].iter().sum::<f64>() / 7.0 / healthy;
    set(cluster, false);
    cluster.wait(60_000);
    let gap_s = longest_gap_s(cluster, began_s);
    println!("{faults:?}: goodput {goodput:.2}, longest gap {gap_s:.1} s");
    assert!(goodput >= 0.85 && gap_s <= 20.0, "{faults:?}: {goodput}, {gap_s} s");
    assert_eq!(left_out(cluster), [0; 0], "{faults:?}");
}

fn assert_one_host_is_left_out(ailment: Ailment) {
    on_a_running_job(&[], |cluster| assert_endured(cluster, &[(SICK, ailment)], false));
}

#[test]
fn a_host_with_a_slow_disk_is_left_out_until_it_heals() {
    assert_one_host_is_left_out(SLOW_DISK);
    assert_one_host_is_left_out(Ailment::SlowDisk { sync_ms: 8000 });
}

#[test]
fn a_host_with_a_narrow_link_is_left_out_until_it_heals() {
    assert_one_host_is_left_out(Ailment::NarrowLink { kbit_per_s: 50 });
}

#[test]
fn a_host_that_loses_packets_is_left_out_until_it_heals() {
    assert_one_host_is_left_out(Ailment::LossyLink { percent: 25 });
}

#[test]
fn a_host_that_stutters_is_left_out_until_it_heals() {
    assert_one_host_is_left_out(Ailment::Stutter);
}

#[test]
fn two_hosts_with_different_faults_are_both_left_out() {
    on_a_running_job(&[], |cluster| assert_endured(cluster, &[(0, SLOW_DISK), (5, Ailment::Stutter)], false));
}

#[test]
fn three_slow_disks_are_not_taken_for_a_slowdown_of_all() {
    on_a_running_job(&[], |cluster| {
        [1, 3, 6].into_iter().for_each(|host| assert!(cluster.set_ailing(host, SLOW_DISK, true)));
        cluster.wait(60_000);
        assert_eq!(left_out(cluster), [1, 3, 6]);
    });
}

#[test]
fn a_host_whose_fault_comes_and_goes_stays_out() {
    on_a_running_job(&[], |cluster| assert_endured(cluster, &[(SICK, SLOW_DISK)], true));
}

#[test]
fn a_leader_that_stutters_gives_way_unless_it_is_alone() {
    on_a_running_job(&[], |cluster| {
        let first = cluster.leader();
        assert_endured(cluster, &[(first, Ailment::Stutter)], false);
        let second = cluster.leader();
        assert_ne!(second, first);

        cluster.disrupt(&[first], Disruption::Kill);
        let before = generation(cluster);
        cluster.set_ailing(second, Ailment::Stutter, true);
        assert!(steps_per_s(cluster, 40) > 0.0);
        assert_eq!(generation(cluster), before);
    });
}

#[test]
fn nobody_is_blamed_when_all_hosts_are_slow_alike() {
    on_a_running_job(&[], |cluster| {
        let before = generation(cluster);
        for ailment in [SLOW_DISK, DELAYED_LINK] {
            (0..HOSTS).for_each(|host| assert!(cluster.set_ailing(host, ailment, true)));
            cluster.wait(60_000);
            (0..HOSTS).for_each(|host| assert!(cluster.set_ailing(host, ailment, false)));
        }
        assert_eq!(generation(cluster), before);
    });
}

#[test]
fn a_job_keeps_a_slow_host_that_it_needs_and_says_what_it_waits_for() {
    on_a_running_job(&["min_hosts=8"], |cluster| {
        let (before, ailment) = (generation(cluster), Ailment::SlowDisk { sync_ms: 9000 });
        cluster.set_ailing(SICK, ailment, true);
        cluster
            .wait_until("the job stalls", |cluster| cluster.job("job").unwrap().state == JobState::Stalled);
        let reason = cluster.job("job").unwrap().reason.unwrap();
        assert!(reason.contains("is overdue") && reason.contains("host h3: its disk"), "{reason}");

        cluster.set_ailing(SICK, ailment, false);
        cluster.wait(20_000);
        assert_eq!((cluster.job("job").unwrap().state, generation(cluster)), (JobState::Running, before));
    });
}

#[test]
fn a_host_comes_back_if_the_job_is_no_faster_without_it() {
    on_a_running_job(&[], |cluster| {
        // Every link is so slow that the one slow disk is hidden behind the next step.
        let very_delayed = Ailment::DelayedLink { delay_ms: 250 };
        cluster.set_ailing(SICK, Ailment::SlowDisk { sync_ms: 300 }, true);
        (0..HOSTS).for_each(|host| assert!(cluster.set_ailing(host, very_delayed, true)));
        cluster.wait_until("it is left out", |cluster| left_out(cluster) == [SICK]);
        cluster.wait_until("it is back", |cluster| left_out(cluster).is_empty());
        let before = generation(cluster);
        cluster.wait(200_000);
        assert_eq!(generation(cluster), before);
    });
}

#[test]
fn the_only_copy_is_read_from_a_slow_host() {
    on_a_running_job(&[], |cluster| {
        // Every file has its two copies on neighbours, and these take longer to list theirs than a host in backoff gets.
        let (began_s, sick) = (cluster.now_s(), [2, 3, 4]);
        sick.iter()
            .for_each(|&host| assert!(cluster.set_ailing(host, Ailment::SlowDisk { sync_ms: 3000 }, true)));
        cluster.wait_until("the job goes on without them", |cluster| left_out(cluster) == sick);
        assert!(longest_gap_s(cluster, began_s) <= 30.0, "{}", longest_gap_s(cluster, began_s));
    });
}

#[test]
fn a_slow_disk_that_only_keeps_copies_is_given_up() {
    assert_outside_holders_are_given_up(6, 0);
}

#[test]
fn a_host_that_already_keeps_copies_takes_over_those_of_a_slow_one() {
    assert_outside_holders_are_given_up(4, 60_000);
}

/// The job's two hosts share one of three racks. Each of the other hosts has a slow disk in turn.
fn assert_outside_holders_are_given_up(hosts: usize, healing_ms: u64) {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    let layout = &mut scenario.layout;
    (layout.host_count, layout.racks, layout.copies) = (hosts, 3, 2);
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(1, &scenario, &["tokens_per_step=256"], |cluster| {
        cluster.wait(15_000);
        let idle = Vec::from_iter(left_out(cluster).into_iter().filter(|&host| host < hosts));
        let (healthy, first_generation) = (steps_per_s(cluster, 20), generation(cluster));
        for host in idle {
            assert!(cluster.set_ailing(host, SLOW_DISK, true));
            cluster.wait(20_000);
            let goodput = steps_per_s(cluster, 20) / healthy;
            assert!(goodput >= 0.85, "{goodput} with host {host} slow");
            cluster.set_ailing(host, SLOW_DISK, false);
            cluster.wait(healing_ms);
        }
        assert!(generation(cluster) > first_generation, "no idle host kept a copy");
    });
}
