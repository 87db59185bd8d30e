//! Jobs whose state takes their links many seconds, as that of a large job does. Times are simulated.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::{JobState, JobView, Recovery};

/// About 7 MB of state.
const HEAVY: [&str; 5] =
    ["save.keep_every=0", "eval.every=0", "model.hidden=32", "model.experts=128", "model.expert_width=48"];

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn calm(host_count: usize, hosts_wanted: usize) -> Scenario {
    let mut scenario = Scenario { hosts_wanted, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, racks: host_count, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 20;
    scenario.weather.window_bytes = 1 << 16;
    scenario
}

fn narrow(cluster: &mut Scripted<'_>, hosts: impl IntoIterator<Item = Node>, kbit_per_s: u64) {
    for host in hosts {
        assert!(cluster.set_ailing(host, Ailment::NarrowLink { kbit_per_s }, true));
    }
}

fn save_up_to(cluster: &mut Scripted<'_>, step: u64) {
    cluster.poll_until("the step is saved", 10, |it| it.committed_step() >= Some(step));
}

fn job(cluster: &Scripted<'_>) -> JobView {
    cluster.job("job").unwrap()
}

fn has_host(cluster: &Scripted<'_>, host: Node) -> bool {
    cluster.job("job").is_some_and(|job| job.hosts.iter().any(|id| id.as_str() == format!("h{host}")))
}

/// Three hosts train beside a spare. One of them is in two copysets, and so has the fullest link.
fn with_full_links(script: impl FnOnce(&mut Scripted<'_>)) {
    SIMULATOR.run_script(0, &Scenario { snapshot_every: Some(8), ..calm(4, 3) }, &HEAVY, |cluster| {
        cluster.deepen_queues(1 << 16);
        narrow(cluster, 0..4, 4000);
        save_up_to(cluster, 1);
        cluster.wait(60_000);
        script(cluster);
    });
}

#[test]
fn a_link_that_the_job_itself_fills_is_not_blamed() {
    with_full_links(|cluster| assert_eq!(job(cluster).generation, 1, "{:?}", job(cluster).recoveries));
}

#[test]
fn a_newcomer_is_not_blamed_for_the_link_that_its_state_fills() {
    with_full_links(|cluster| {
        assert!(cluster.order(Order::Drain(1), 120_000));
        cluster.wait(60_000);
        assert_eq!(job(cluster).generation, 2, "{:?}", job(cluster).recoveries);
    });
}

#[test]
fn a_link_that_becomes_narrow_among_full_ones_is_blamed() {
    with_full_links(|cluster| {
        assert!(has_host(cluster, 0));
        cluster.deepen_queues(1 << 14);
        narrow(cluster, [0], 400);
        cluster.wait(30_000);
        assert!(!has_host(cluster, 0));
    });
}

/// A step takes about 13 s. Even a sound link takes too long for a test with as many bytes as a step has.
#[test]
fn a_job_with_long_steps_serves_within_30_s_of_a_cap_and_keeps_that_link_out() {
    let scenario = Scenario { snapshot_every: Some(8), ..calm(8, 8) };
    let long_steps = [
        "model.expert_width=96",
        "tokens_per_step=32768",
        "exchange.precision=f32",
        "parallelism.expert_parallel_size=8",
    ];
    SIMULATOR.run_script(0, &scenario, &[&HEAVY[..], &long_steps].concat(), |cluster| {
        save_up_to(cluster, 2);
        narrow(cluster, 0..8, 4000);
        save_up_to(cluster, 5);
        cluster.wait(2000);
        narrow(cluster, [1], 180);
        cluster.wait(120_000);
        let JobView { generation, recoveries, .. } = job(cluster);
        assert!(recoveries[0].serving_seconds.unwrap() <= 30.0, "{recoveries:?}");
        assert!(generation == 2 && !has_host(cluster, 1), "generation {generation}: {recoveries:?}");
    });
}

#[test]
fn a_job_on_two_hosts_leaves_the_narrow_link_in_its_first_step() {
    assert_the_narrow_one_of_two_hosts_goes(&calm(4, 2), &[]);
}

/// The idle hosts come late, since a job prefers hosts of one rack.
#[test]
fn it_does_so_in_a_pool_of_two_racks() {
    let mut scenario = Scenario { spot_hosts: 2, ..calm(4, 2) };
    scenario.layout.racks = 2;
    assert_the_narrow_one_of_two_hosts_goes(&scenario, &[2, 3]);
}

fn assert_the_narrow_one_of_two_hosts_goes(scenario: &Scenario, late: &[Node]) {
    for victim in [0, 1] {
        SIMULATOR.run_script(0, scenario, &HEAVY, |cluster| {
            cluster.disrupt(late, Disruption::Kill);
            narrow(cluster, [victim], 150);
            cluster.wait_until("the job has that host", |it| has_host(it, victim));
            late.iter().for_each(|&host| cluster.revive(host));
            cluster.wait(30_000);
            assert!(
                cluster.committed_step() > Some(0) && has_host(cluster, 1 - victim),
                "{:?}",
                job(cluster).reason
            );
        });
    }
}

#[test]
fn a_job_on_two_hosts_keeps_links_that_are_no_narrower_than_the_spares() {
    SIMULATOR.run_script(0, &calm(4, 2), &HEAVY, |cluster| {
        cluster.deepen_queues(1 << 16);
        narrow(cluster, 0..4, 2400);
        save_up_to(cluster, 8);
        assert_eq!(job(cluster).generation, 1, "{:?}", job(cluster).recoveries);
    });
}

#[test]
fn a_first_step_that_only_trickles_through_its_links_is_stalled() {
    SIMULATOR.run_script(
        0,
        &calm(2, 2),
        &[&HEAVY[..], &["tokens_per_step=32768", "parallelism.microbatch_tokens=128"]].concat(),
        |cluster| {
            narrow(cluster, [1], 150);
            cluster.wait(90_000);
            let JobView { state, reason, saved_step, .. } = job(cluster);
            assert_eq!((state, saved_step), (JobState::Stalled, 0), "{reason:?}");
            assert!(reason.as_ref().unwrap().contains("links"), "{reason:?}");
        },
    );
}

/// The lost host's one partner needs 17 s to send its chunks once, and sends them both to their new owners and to repair.
fn recovery_through_one_link() -> Recovery {
    let (scenario, mut recovery) = (Scenario { spot_hosts: 4, snapshot_every: Some(8), ..calm(7, 4) }, None);
    let settings = [&HEAVY[..], &["model.experts=256", "model.expert_width=96", "min_hosts=3"]].concat();
    SIMULATOR.run_script(0, &scenario, &settings, |cluster| {
        cluster.storage_only.extend(0..3);
        cluster.disrupt(&[0, 1, 2], Disruption::Kill);
        (0..3).for_each(|host| cluster.revive(host));
        save_up_to(cluster, 9);
        narrow(cluster, 0..7, 4000);
        cluster.disrupt(&[3], Disruption::Kill);
        cluster.wait_until("it recovers", |it| !job(it).recoveries.is_empty());
        assert_eq!(job(cluster).generation, 2, "a sound host was left out");
        recovery = job(cluster).recoveries.pop();
    });
    recovery.unwrap()
}

#[test]
fn experts_serve_within_30_s_although_repair_shares_the_only_link_to_their_state() {
    let recovery = recovery_through_one_link();
    assert!(recovery.serving_seconds.unwrap() <= 30.0, "{recovery:?}");
}

#[test]
#[should_panic(expected = "no step was saved for 30 s")]
fn a_step_is_saved_within_30_s_although_the_lost_state_passes_one_link_twice() {
    let recovery = recovery_through_one_link();
    assert!(recovery.seconds <= 30.0, "no step was saved for 30 s: {recovery:?}");
}
