//! A pool of three racks confirms no step in one rack alone, unless its user chooses that.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Disruption, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::Leader;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` once two racks have gone, one after the other. Hosts 0 and 3 are the third.
fn with_one_rack_left(settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: 4, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, racks: 3, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(
        0,
        &scenario,
        &[&["eval.every=0", "save.keep_every=0"], settings].concat(),
        |cluster| {
            for host in [1, 2] {
                save_more(cluster);
                cluster.disrupt(&[host], Disruption::Kill);
                cluster.wait(10_000);
            }
            script(cluster);
        },
    );
}

fn save_more(cluster: &mut Scripted<'_>) {
    let step = cluster.committed_step().unwrap_or(0) + 3;
    cluster.wait_until("more steps are saved", |it| it.committed_step() >= Some(step));
}

#[test]
fn a_job_waits_for_a_second_rack_also_under_a_leader_that_never_saw_one() {
    with_one_rack_left(&[], |cluster| {
        let (step, servers) = (cluster.committed_step(), Vec::from_iter(cluster.layout().servers()));
        cluster.wait(10_000);
        cluster.disrupt(&servers, Disruption::Kill);
        servers.into_iter().for_each(|server| cluster.revive(server));
        cluster.wait(60_000);
        assert_eq!(cluster.committed_step(), step);
        assert!(cluster.job("job").unwrap().reason.unwrap().contains("save.min_racks"));
        cluster.revive(1);
        save_more(cluster);
    });
}

#[test]
fn a_user_may_choose_one_rack() {
    with_one_rack_left(&["save.min_racks=1"], save_more);
}

#[test]
fn a_rack_whose_hosts_are_forgotten_no_longer_counts() {
    with_one_rack_left(&[], |cluster| {
        let forget = |leader: Leader| async move { leader.forget(&"h1".parse().unwrap()).await };
        assert!(cluster.ask(60_000, forget).is_some());
        save_more(cluster);
    });
}

/// Runs `script` once the hosts that are `away` have gone, one after the other.
fn without_hosts(
    (host_count, spot_hosts): (usize, usize),
    racks: usize,
    away: &[Node],
    script: impl FnOnce(&mut Scripted<'_>),
) {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, racks, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=0"], |cluster| {
        save_more(cluster);
        for &host in away {
            cluster.disrupt(&[host], Disruption::Kill);
            cluster.wait(12_000);
        }
        script(cluster);
    });
}

#[test]
fn a_drain_waits_for_the_default_number_of_racks() {
    without_hosts((5, 1), 3, &[1, 2], |cluster| {
        assert!(!cluster.order(Order::Drain(4), 60_000));
        let reason =
            cluster.ask(10_000, async |leader: Leader| leader.list_hosts()).unwrap().remove(4).reason;
        assert!(reason.as_ref().unwrap().contains("save.min_racks"), "{reason:?}");
    });
}

#[test]
fn a_fork_is_not_confirmed_in_one_rack() {
    with_one_rack_left(&[], |cluster| {
        cluster.fork(("job", None), "fork", &[], |cluster| {
            cluster.wait(30_000);
            assert_eq!(cluster.record("jobs/fork"), None);
            cluster.revive(1);
        });
    });
}

#[test]
fn a_rack_counts_under_a_new_leader_until_all_its_hosts_are_forgotten() {
    without_hosts((5, 0), 3, &[1, 4], |cluster| {
        let server = cluster.leader();
        cluster.disrupt(&[server], Disruption::Kill);
        cluster.revive(server);
        save_more(cluster);
        let forget = async |leader: Leader| leader.forget(&"h1".parse().unwrap()).await;
        assert!(cluster.ask(60_000, forget).is_some());
        cluster.wait(12_000);
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.wait(1000);
        let step = cluster.committed_step();
        cluster.wait(30_000);
        assert_eq!(cluster.committed_step(), step);
        assert!(cluster.job("job").unwrap().reason.unwrap().contains("save.min_racks"));
    });
}

#[test]
fn full_disks_are_not_taken_for_a_lack_of_racks() {
    without_hosts((3, 0), 3, &[], |cluster| {
        let used_bytes =
            |it: &Scripted<'_>, host| it.files(host).values().map(|it| it.len() as u64).sum::<u64>();
        for host in [1, 2] {
            let disk_bytes = used_bytes(cluster, host) / 2 + (24 << 10);
            cluster.set_disk_capacity_of(host, disk_bytes);
        }
        cluster.wait_until("it waits for room", |it| {
            it.job("job").unwrap().reason.is_some_and(|why| why.contains("waits for disk space"))
        });
    });
}
