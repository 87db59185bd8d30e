//! Planned changes take effect between two steps. Equal digests cannot show a restart, so these tests count them too.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator, Waste};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::JobState;

const NOTICE_MS: u64 = 25_000;
/// Two groups of two hosts, with rerouting.
const TWO_GROUPS: usize = 8;
/// The job begins on the hosts before this one.
const SPARE: Node = 4;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());
static CLEAN_DIGESTS: LazyLock<BTreeMap<u64, String>> = LazyLock::new(|| {
    let mut clean = BTreeMap::new();
    SIMULATOR.run_script(0, &Scenario::clean(TWO_GROUPS), &["save.keep_every=0"], |cluster| {
        cluster.wait_until("it has gone far", |it| digests(it).len() > 300);
        clean = digests(cluster);
    });
    clean
});

fn digests(cluster: &Scripted<'_>) -> BTreeMap<u64, String> {
    let history = cluster.recorder().history();
    history.iter().flat_map(|it| it.seen.records()).map(|it| (it.step, it.digest.clone())).collect()
}

/// Runs `script` on a job of four hosts in a pool of five, and returns what was wasted from then until the job had gone on.
/// Jobs with an odd seed have a gradient log.
fn waste_of(seed: u64, save_every: u64, script: impl FnOnce(&mut Scripted<'_>)) -> Waste {
    let (clean, snapshot_every) = (&*CLEAN_DIGESTS, Some(3).filter(|_| seed % 2 == 1));
    let mut scenario =
        Scenario { hosts_wanted: SPARE, save_every, snapshot_every, ..Scenario::clean(TWO_GROUPS) };
    (scenario.layout.host_count, scenario.layout.copies) = (SPARE + 1, 2);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max, scenario.weather.disk_ms_max) =
        (200, 4, 10);
    let mut waste = Waste::default();
    SIMULATOR.run_script(seed, &scenario, &["save.keep_every=0"], |cluster| {
        cluster.answers_while_computing = true;
        await_steps(cluster, 4);
        assert_eq!(hosts(cluster), "h0 h1 h2 h3");
        cluster.take_waste();
        script(cluster);
        await_steps(cluster, 4);
        waste = cluster.take_waste();
        cluster.verify("job");
        let last_step = cluster.committed_step();
        cluster.wait_until("a client has read that step", |it| digests(it).into_keys().max() >= last_step);
        assert!(
            digests(cluster).len() >= 8
                && digests(cluster).iter().all(|(step, digest)| clean[step] == *digest)
        );
    });
    waste
}

fn await_steps(cluster: &mut Scripted<'_>, count: u64) {
    let step = cluster.committed_step().unwrap_or(0) + count;
    cluster.wait_until("it goes on", |it| it.committed_step() >= Some(step));
}

fn hosts(cluster: &Scripted<'_>) -> String {
    Vec::from_iter(cluster.job("job").into_iter().flat_map(|job| job.hosts).map(|id| id.to_string()))
        .join(" ")
}

fn await_hosts(cluster: &mut Scripted<'_>, names: &str) {
    cluster.wait_until(&format!("it runs on {names}"), |it| hosts(it) == names);
}

fn stop_with_notice(cluster: &mut Scripted<'_>, leavers: &[Node]) {
    assert!(leavers.iter().all(|&host| cluster.take_back(host, NOTICE_MS)));
    cluster.wait_until("they exit", |it| leavers.iter().all(|&host| it.has_exited(host)));
}

fn every_kind_of_change(cluster: &mut Scripted<'_>) {
    // Rank 0 is replaced.
    stop_with_notice(cluster, &[0]);
    await_hosts(cluster, "h1 h2 h3 h4");
    assert!(cluster.order(Order::Drain(2), 60_000));
    await_hosts(cluster, "h1 h3 h4");
    cluster.revive(0);
    await_hosts(cluster, "h0 h1 h3 h4");
    stop_with_notice(cluster, &[1, 3]);
    await_hosts(cluster, "h0 h4");
    [1, 3].into_iter().for_each(|host| cluster.revive(host));
    await_hosts(cluster, "h0 h1 h3 h4");
}

#[test]
fn no_planned_change_restarts_the_job_or_has_a_step_computed_again() {
    LazyLock::force(&CLEAN_DIGESTS);
    (0..12).into_par_iter().for_each(|seed| {
        let save_every = [1, 1, 7][seed as usize % 3];
        assert_eq!(waste_of(seed, save_every, every_kind_of_change), Waste::default(), "seed {seed}");
    });
}

#[test]
fn a_successor_that_is_started_before_the_last_step_is_committed_is_caught() {
    LazyLock::force(&CLEAN_DIGESTS);
    plant(Some(Bug::HandsOverBeforeTheCommit));
    assert!(waste_of(0, 1, every_kind_of_change).repeated_steps > 0);
}

#[test]
fn a_notice_that_comes_during_a_hand_over_wastes_nothing() {
    let stages = stages_of_a_replacement();
    (0..stages).into_par_iter().for_each(|stage| {
        let waste = waste_of(stage as u64, 1, |cluster| {
            assert!(cluster.take_back(3, NOTICE_MS));
            cluster.poll_until("it has come so far", 1, |it| it.stages() > stage);
            stop_with_notice(cluster, &[2]);
            await_hosts(cluster, "h0 h1 h4");
        });
        assert_eq!(waste, Waste::default(), "stage {stage}");
    });
}

#[test]
fn a_mildly_slow_host_is_replaced_between_two_steps() {
    let waste = waste_of(0, 1, |cluster| {
        await_steps(cluster, 20);
        assert!(cluster.set_ailing(2, Ailment::DelayedLink { delay_ms: 60 }, true));
        await_hosts(cluster, "h0 h1 h3 h4");
    });
    assert_eq!(waste, Waste::default());
}

#[test]
fn a_join_discards_nothing_of_a_step_that_is_overdue() {
    let waste = waste_of(0, 1, |cluster| {
        stop_with_notice(cluster, &[3, SPARE]);
        await_steps(cluster, 4);
        await_a_stall(cluster, 3);
        cluster.revive(3);
        await_hosts(cluster, "h0 h1 h2 h3");
    });
    assert_eq!(waste, Waste::default());
}

#[test]
fn nor_does_a_notice_that_outlasts_such_a_step() {
    let waste = waste_of(0, 1, |cluster| {
        await_a_stall(cluster, 4);
        assert!(cluster.take_back(3, 300_000));
        await_hosts(cluster, "h0 h1 h2 h4");
    });
    assert_eq!(waste, Waste::default());
}

/// The stall ends with the first host that gets on, while another's thread is still taken.
#[test]
fn nor_does_one_that_outlasts_the_slowest_hosts_task() {
    for seed in [1, 4] {
        let waste = waste_of(seed, 1, |cluster| {
            await_a_stall_of(cluster, 4, 400);
            assert!(cluster.take_back(3, 300_000));
            await_hosts(cluster, "h0 h1 h2 h4");
        });
        assert_eq!(waste, Waste::default(), "seed {seed}");
    }
}

/// Has the first so many `hosts` take long alike over one part of a step.
fn await_a_stall(cluster: &mut Scripted<'_>, hosts: usize) {
    await_a_stall_of(cluster, hosts, 200);
}

fn await_a_stall_of(cluster: &mut Scripted<'_>, hosts: usize, times: u64) {
    let ailment = Ailment::SlowProcessor { times };
    (0..hosts).for_each(|host| _ = cluster.set_ailing(host, ailment, true));
    cluster.wait_until("it stalls", |it| it.job("job").unwrap().state == JobState::Stalled);
    (0..hosts).for_each(|host| _ = cluster.set_ailing(host, ailment, false));
}

/// How many messages the hosts send or get when one of them is replaced.
fn stages_of_a_replacement() -> usize {
    let mut stages = 0;
    waste_of(0, 1, |cluster| {
        stop_with_notice(cluster, &[3]);
        stages = cluster.stages();
    });
    assert!(stages > 20);
    stages
}

/// The leaver's notice ends early, and its disk goes with it. Any other victim comes back.
#[test]
fn the_loss_of_any_role_at_any_message_costs_one_restart_at_most() {
    let (rank_0, survivor, leaver, leader) = (0, 2, 3, SPARE + 1);
    let cases = (0..stages_of_a_replacement())
        .flat_map(|stage| [rank_0, survivor, leaver, SPARE, leader].map(|it| (stage, it)));
    Vec::from_iter(cases.zip(0..)).into_par_iter().for_each(|((stage, victim), seed)| {
        let disruption = [Disruption::Kill, Disruption::Freeze, Disruption::CutPower][seed as usize % 3];
        let case = format!("{disruption:?} of {victim} at stage {stage}, seed {seed}");
        let waste = waste_of(seed, 1, |cluster| {
            assert!(cluster.take_back(leaver, NOTICE_MS));
            assert!(cluster.disrupt_at_stage(stage, victim, disruption), "{case}");
            let struck_s = cluster.now_s();
            if victim == leader {
                cluster.wait(6000);
                cluster.revive(leader);
            }
            await_steps(cluster, 3);
            assert!(cluster.now_s() - struck_s < 30.0, "{case}");
            if victim == leaver {
                cluster.disrupt(&[leaver], Disruption::Kill);
                cluster.replace_files(leaver, Files::new());
            }
            [leaver, victim].into_iter().for_each(|node| cluster.revive(node));
        });
        assert!(waste.restarts <= 1 && waste.repeated_steps <= 2, "{case}: {waste:?}");
    });
}

/// No host is lost, so the leader learns of it only from a report, and a successor's must wait for its start.
#[test]
fn links_between_hosts_that_are_reset_at_any_message_cost_one_restart_at_most() {
    let (rank_0, survivor, leaver) = (0, 2, 3);
    let cases = (0..stages_of_a_replacement())
        .flat_map(|stage| [rank_0, survivor, leaver, SPARE].map(|it| (stage, it)));
    Vec::from_iter(cases).into_par_iter().for_each(|(stage, victim)| {
        let case = format!("the links of {victim} at stage {stage}");
        let waste = waste_of((stage + victim) as u64, 1, |cluster| {
            assert!(cluster.take_back(leaver, NOTICE_MS));
            cluster.poll_until("it has come so far", 1, |it| it.stages() > stage);
            cluster.reset_links(victim, &Vec::from_iter(0..=SPARE));
            let struck_s = cluster.now_s();
            await_steps(cluster, 3);
            assert!(cluster.now_s() - struck_s < 30.0, "{case}");
        });
        assert!(waste.restarts <= 1 && waste.repeated_steps <= 2, "{case}: {waste:?}");
    });
}

/// It is among the known issues.
#[test]
#[should_panic(expected = "the join has stalled the job")]
fn a_join_on_narrow_links_delays_no_save_by_more_than_a_step() {
    let mut scenario = Scenario { hosts_wanted: 3, snapshot_every: Some(16), ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies) = (3, 2);
    SIMULATOR.run_script(
        0,
        &scenario,
        &["model.expert_width=512", "save.keep_every=0", "eval.every=0"],
        |cluster| {
            await_steps(cluster, 1);
            assert!(cluster.order(Order::Drain(2), 60_000));
            await_steps(cluster, 20);
            (0..3).for_each(|host| {
                _ = cluster.set_ailing(host, Ailment::NarrowLink { kbit_per_s: 2000 }, true)
            });
            await_steps(cluster, 3);
            let longest_gap_s = |cluster: &mut Scripted<'_>| {
                let gaps = (0..20).map(|_| {
                    let began_s = cluster.now_s();
                    await_steps(cluster, 1);
                    cluster.now_s() - began_s
                });
                gaps.fold(0.0, f64::max)
            };
            let usual_s = longest_gap_s(cluster);
            assert!(cluster.order(Order::Undrain(2), 60_000));
            let gap_s = longest_gap_s(cluster);
            assert_eq!(hosts(cluster), "h0 h1 h2");
            assert!(
                gap_s <= 2.0 * usual_s,
                "the join has stalled the job for {gap_s} s, with saves of {usual_s} s"
            );
        },
    );
}
