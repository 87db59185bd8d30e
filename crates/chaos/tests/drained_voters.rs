//! The pool goes on when the hosts that `drain` has released are switched off.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Disruption, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::{Account, DesiredState, HostState, HostView, Leader};

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs a job on three stable hosts and two spot hosts.
fn run(script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: 5, spot_hosts: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 2, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=0"], |cluster| {
        save_more(cluster);
        script(cluster);
    });
}

fn save_more(cluster: &mut Scripted<'_>) {
    let step = cluster.committed_step().unwrap_or(0) + 3;
    cluster.wait_until("more steps are shown", |it| it.recorder().newest().is_some_and(|it| it.step >= step));
}

fn drain(cluster: &mut Scripted<'_>, host: Node) {
    let order =
        move |leader: Leader| async move { leader.drain(&format!("h{host}").parse().unwrap(), true).await };
    assert!(cluster.ask(30_000, order).is_some());
}

fn hosts(cluster: &mut Scripted<'_>) -> Vec<HostView> {
    cluster.ask(30_000, async |leader: Leader| leader.list_hosts()).unwrap()
}

fn await_release(cluster: &mut Scripted<'_>, host: Node) {
    let deadline_s = cluster.now_s() + 60.0;
    while hosts(cluster)[host].state != HostState::Drained {
        assert!(cluster.now_s() < deadline_s, "{:?}", hosts(cluster)[host]);
    }
}

#[test]
fn two_stable_hosts_of_three_may_be_stopped_in_the_moment_of_their_release() {
    for loses_its_leader in [false, true] {
        run(|cluster| {
            [1, 2].into_iter().for_each(|host| drain(cluster, host));
            [1, 2].into_iter().for_each(|host| await_release(cluster, host));
            let servers = Vec::from_iter(cluster.layout().servers().filter(|_| loses_its_leader));
            cluster.disrupt(&[&[1, 2], &servers[..]].concat(), Disruption::Kill);
            servers.into_iter().for_each(|server| cluster.revive(server));
            cluster.wait(10_000);
            save_more(cluster);
        });
    }
}

#[test]
fn a_host_whose_vote_stands_in_for_an_absent_one_keeps_draining_and_says_why() {
    run(|cluster| {
        cluster.disrupt(&[1], Disruption::Kill);
        drain(cluster, 2);
        cluster.wait(60_000);
        let host = hosts(cluster).remove(2);
        assert_eq!(host.state, HostState::Draining);
        assert!(host.reason.unwrap().contains("no majority without it"));
        cluster.revive(1);
        await_release(cluster, 2);
        cluster.disrupt(&[2], Disruption::Kill);
        save_more(cluster);
    });
}

#[test]
fn the_last_stable_host_confirms_orders_alone_once_the_drained_ones_have_stopped() {
    run(|cluster| {
        [1, 2].into_iter().for_each(|host| drain(cluster, host));
        [1, 2].into_iter().for_each(|host| await_release(cluster, host));
        cluster.disrupt(&[1, 2, 3, 4], Disruption::Kill);
        let add = async |leader: Leader| {
            leader.add_account(blake3::hash(b"token"), &Account { user: "bo".into(), is_admin: false }).await
        };
        assert!(cluster.ask(30_000, add).is_some());
    });
}

#[test]
fn a_spot_host_may_be_forgotten_again_under_the_next_leader() {
    run(|cluster| {
        let forget = async |leader: Leader| leader.forget(&"h4".parse().unwrap()).await;
        cluster.disrupt(&[4], Disruption::Kill);
        assert!(cluster.ask(30_000, forget).is_some());
        let server = cluster.leader();
        cluster.disrupt(&[server], Disruption::Kill);
        cluster.revive(server);
        assert!(cluster.ask(30_000, forget).is_some());
    });
}

/// Runs a job on two hosts of a pool that has so many stable ones, and no others.
fn run_without_spot_hosts(host_count: usize, script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        save_more(cluster);
        script(cluster);
    });
}

#[test]
fn one_host_of_two_is_released_once_the_only_job_is_deleted() {
    for (host, is_drained_first) in [(0, false), (0, true), (1, false), (1, true)] {
        run_without_spot_hosts(2, |cluster| {
            if is_drained_first {
                drain(cluster, host);
                cluster.wait(15_000);
            }
            let delete = async |leader: Leader| {
                leader.set_desired_state(&"job".parse().unwrap(), DesiredState::Delete).await
            };
            assert!(cluster.ask(30_000, delete).is_some());
            drain(cluster, host);
            await_release(cluster, host);
        });
    }
}

fn lose_the_only_host_that_is_not_drained(cluster: &mut Scripted<'_>) {
    [1, 2].into_iter().for_each(|host| drain(cluster, host));
    [1, 2].into_iter().for_each(|host| await_release(cluster, host));
    cluster.disrupt(&[0], Disruption::Kill);
    cluster.wait(10_000);
}

/// It is among the known issues.
#[test]
#[should_panic(expected = "the order is not confirmed")]
fn drained_hosts_can_return_to_service_while_the_only_other_one_is_down() {
    run(|cluster| {
        lose_the_only_host_that_is_not_drained(cluster);
        let undo = async |leader: Leader| leader.drain(&"h1".parse().unwrap(), false).await;
        assert!(cluster.ask(60_000, undo).is_some(), "the order is not confirmed");
    });
}

#[test]
fn they_can_once_that_one_is_forgotten() {
    run(|cluster| {
        lose_the_only_host_that_is_not_drained(cluster);
        assert!(
            cluster.ask(30_000, async |leader: Leader| leader.forget(&"h0".parse().unwrap()).await).is_some()
        );
        assert!([1, 2].into_iter().all(|host| cluster.order(Order::Undrain(host), 60_000)));
        save_more(cluster);
    });
}
