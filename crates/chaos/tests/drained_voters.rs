//! The pool goes on when the hosts that `drain` has released are switched off.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Disruption, Layout, Node, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::{Account, HostState, HostView, Leader};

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
