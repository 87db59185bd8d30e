//! A pool of three racks confirms no step in one rack alone, unless its user chooses that.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Disruption, Layout, Testbed};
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
