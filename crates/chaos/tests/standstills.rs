//! Processes that stand still, as when their machine is paused, blame nobody for that time.

use std::sync::LazyLock;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Disruption, Node, Position, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::HostState;

const HOSTS: usize = 4;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn on_a_job(seed: u64, servers: usize, script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.server_count, scenario.layout.copies) = (HOSTS, servers, 2);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max, scenario.weather.disk_ms_max) =
        (40, 3, 10);
    SIMULATOR.run_script(seed, &scenario, &[], |cluster| {
        cluster.answers_while_computing = true;
        cluster.wait_until("it runs", |it| it.job("job").is_some_and(|job| job.hosts.len() == HOSTS));
        await_steps(cluster, 3);
        script(cluster);
    });
}

fn position(cluster: &Scripted<'_>) -> Position {
    Position::of(&cluster.record("jobs/job").unwrap()).unwrap()
}

fn await_steps(cluster: &mut Scripted<'_>, count: u64) {
    let step = position(cluster).step + count;
    cluster.poll_until("steps are saved", 1, |it| position(it).step >= step);
}

/// The lease without its count of renewals.
fn term(cluster: &Scripted<'_>) -> String {
    let lease = String::from_utf8(cluster.record("leader").unwrap()).unwrap();
    lease.split_once("\"beat\"").unwrap().0.to_owned()
}

/// They wake one after another, from the `first`.
fn stand_still(cluster: &mut Scripted<'_>, nodes: &[Node], for_ms: u64, first: usize) {
    cluster.disrupt(nodes, Disruption::Freeze);
    cluster.wait(for_ms);
    for &node in nodes.iter().cycle().skip(first).take(nodes.len()) {
        cluster.revive(node);
        cluster.wait(10);
    }
}

fn assert_all_train(cluster: &mut Scripted<'_>, what: &str) {
    let hosts = cluster.ask(20_000, |leader| async move { leader.list_hosts() }).unwrap();
    assert!(hosts.iter().all(|host| host.state != HostState::SetAside), "{what}: {hosts:?}");
}

#[test]
fn a_pause_of_everything_costs_neither_a_term_nor_a_generation() {
    LazyLock::force(&SIMULATOR);
    (0..16).into_par_iter().for_each(|seed| {
        on_a_job(seed, 2, |cluster| {
            let everything = Vec::from_iter(0..cluster.layout().store().start);
            let before = (term(cluster), position(cluster).generation);
            for (round, for_ms) in [2_000, 4_500, 7_000, 30_000].into_iter().enumerate() {
                let what = format!("seed {seed}, {for_ms} ms");
                cluster.wait(19 * seed);
                stand_still(cluster, &everything, for_ms, seed as usize + round);
                // The leader judges hosts by their last five seconds.
                cluster.wait(if seed % 8 == 0 { 6000 } else { 500 });
                await_steps(cluster, 2);
                assert_eq!((term(cluster), position(cluster).generation), before, "{what}");
                assert_all_train(cluster, &what);
            }
            cluster.verify("job");
        });
    });
}

#[test]
fn a_host_that_does_not_wake_with_the_others_is_still_given_up() {
    on_a_job(1, 1, |cluster| {
        cluster.disrupt(&[0], Disruption::Freeze);
        stand_still(cluster, &Vec::from_iter(1..=HOSTS), 30_000, 0);
        let woke_s = cluster.now_s();
        cluster.wait_until("it goes on", |it| it.job("job").is_some_and(|job| job.hosts.len() == HOSTS - 1));
        await_steps(cluster, 1);
        assert!(cluster.now_s() - woke_s < 10.0, "{} s", cluster.now_s() - woke_s);
    });
}
