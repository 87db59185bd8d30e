//! On whole layers a step outlives a lost host. Equal digests cannot show that, so these tests count microbatches too.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tracing_subscriber::filter::Targets;
use trimtab_chaos::history::{Expected, Step, worst_window};
use trimtab_chaos::nemesis::{Disruption, Node, Phase, Testbed, Trigger};
use trimtab_chaos::sim::{LONG_LINE_VARIANT, Scenario, Scripted, Simulator, Survivals};
use trimtab_checkpoint::sabotage::{Bug, plant};

/// The last hosts are spot hosts, so none of them is the steward.
const HOSTS: usize = 11;
const SPOT_HOSTS: usize = 8;
const MICROBATCHES: u64 = 24;
const STEPS: u64 = 6;
/// With this, the pass is still under way when a frozen host is given up.
const OUTLASTS_A_TIMEOUT_MS: u64 = 700;
const NOTICE_MS: u64 = 4000;

#[derive(Debug)]
struct Run {
    digests: Vec<String>,
    /// In all steps together, but for step 5 if it was thrown away because it had begun before step 4 was saved.
    recomputed: u64,
    survivals: Survivals,
}

/// Calls `disturb` as step 4 begins.
fn run(seed: u64, disturb: impl FnOnce(&mut Scripted<'_>)) -> Run {
    run_at(seed, 100, disturb)
}

/// A step takes about ten times `phase_ms_max`.
fn run_at(seed: u64, phase_ms_max: u64, disturb: impl FnOnce(&mut Scripted<'_>)) -> Run {
    run_with(seed, phase_ms_max, &[], disturb)
}

fn run_with(seed: u64, phase_ms_max: u64, keys: &[&str], disturb: impl FnOnce(&mut Scripted<'_>)) -> Run {
    let mut scenario =
        Scenario { hosts_wanted: HOSTS, spot_hosts: SPOT_HOSTS, ..Scenario::clean(LONG_LINE_VARIANT) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.layout.server_count) = (HOSTS, 2, 2);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (phase_ms_max, 4);
    let mut outcome = None;
    Simulator::new().unwrap().run_script(seed, &scenario, keys, |cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        cluster.poll_until("step 4 begins", 1, |it| it.newest_step_begun() == 4);
        disturb(cluster);
        let has_lost_step_5 = await_step_4(cluster);
        cluster.weather.phase_ms_max = 10;
        cluster.wait_until("clients have seen its steps", |it| seen_steps(it).len() == STEPS as usize);
        let steps = seen_steps(cluster);
        let counts =
            steps.values().map(|it| (it.step, it.extras["recomputed_microbatches"].as_u64().unwrap()));
        outcome = Some(Run {
            digests: steps.values().map(|it| it.digest.clone()).collect(),
            recomputed: counts
                .filter(|&it| !has_lost_step_5 || it != (5, MICROBATCHES))
                .map(|(_, count)| count)
                .sum(),
            survivals: cluster.survivals(),
        });
    });
    outcome.unwrap()
}

/// Waits until it is saved. Says whether step 5 had begun meanwhile, and the job has then restarted from step 3.
fn await_step_4(cluster: &mut Scripted<'_>) -> bool {
    let (deadline_s, mut has_lost_step_5) = (cluster.now_s() + 600.0, false);
    while cluster.committed_step() < Some(4) {
        assert!(cluster.now_s() < deadline_s, "waited in vain until step 4 is saved");
        let is_ahead = cluster.newest_step_begun() == 5;
        cluster.take_waste();
        cluster.wait(5);
        has_lost_step_5 |= is_ahead && cluster.take_waste().restarts > 0;
    }
    has_lost_step_5
}

fn seen_steps(cluster: &Scripted<'_>) -> BTreeMap<u64, Step> {
    let history = cluster.recorder().history();
    let records = history.iter().flat_map(|it| it.seen.records()).filter(|it| it.step <= STEPS);
    BTreeMap::from_iter(records.map(|it| (it.step, it.clone())))
}

fn clean_digests() -> Vec<String> {
    let Run { digests, recomputed, survivals } = run(0, |_| ());
    assert_eq!((recomputed, survivals), (0, Survivals::default()));
    digests
}

/// Any spot host but the last by name. That is the head's only replica, so no pass can do without it.
fn victim(cluster: &Scripted<'_>, seed: u64) -> Node {
    let mut hosts = Vec::from_iter(cluster.spot_hosts());
    hosts.sort_by_key(|&host| cluster.layout().name(host));
    hosts[seed as usize % (hosts.len() - 1)]
}

/// Strikes in the middle of the pass, when the step before is saved.
fn strike(cluster: &mut Scripted<'_>, seed: u64, disruption: Disruption) -> Node {
    cluster.poll_until("step 3 is saved", 1, |it| it.committed_step() == Some(3));
    let trigger =
        Trigger { phase: Phase::Backward, skip: 6, disruption, victim: Some(victim(cluster, seed)) };
    cluster.await_trigger(trigger, 60_000).unwrap()
}

fn strike_before_the_commit(cluster: &mut Scripted<'_>, seed: u64) {
    cluster.poll_until("step 3 is saved", 1, |it| it.committed_step() == Some(3));
    let trigger = Trigger {
        phase: Phase::Write,
        skip: 0,
        disruption: Disruption::Kill,
        victim: Some(victim(cluster, seed)),
    };
    assert!(cluster.await_trigger(trigger, 60_000).is_some());
}

#[test]
fn a_pass_goes_on_without_a_host_that_is_killed_or_frozen() {
    let clean = clean_digests();
    (0..6u64).into_par_iter().for_each(|seed| {
        let disruption = [Disruption::Kill, Disruption::Freeze, Disruption::CutPower][seed as usize % 3];
        let outcome = run_at(seed, OUTLASTS_A_TIMEOUT_MS, |cluster| _ = strike(cluster, seed, disruption));
        assert_eq!((&outcome.digests, outcome.survivals), (&clean, Survivals { finished: 1, completed: 0 }));
        assert!(outcome.recomputed < MICROBATCHES, "seed {seed}: {outcome:?}");
    });
}

/// For when the `first` host has just been frozen.
fn disturb_further(cluster: &mut Scripted<'_>, seed: u64, [leader, first, second]: [Node; 3]) {
    match seed % 3 {
        0 => cluster.disrupt(&[leader], Disruption::Kill),
        1 => cluster.disrupt(&[second], Disruption::Kill),
        _ => {}
    }
    if !seed.is_multiple_of(3) {
        cluster.wait(4500);
        cluster.revive(first);
    }
}

#[test]
fn it_outlives_a_second_loss_a_host_that_wakes_and_a_change_of_leader() {
    let clean = clean_digests();
    (0..6u64).into_par_iter().for_each(|seed| {
        let outcome = run_at(seed, 2 * OUTLASTS_A_TIMEOUT_MS, |cluster| {
            let (leader, second) = (cluster.leader(), victim(cluster, seed + 4));
            let first = strike(cluster, seed, Disruption::Freeze);
            disturb_further(cluster, seed, [leader, first, second]);
        });
        assert_eq!(outcome.digests, clean, "seed {seed}");
        assert_eq!(outcome.survivals, Survivals { finished: 1, completed: 0 }, "seed {seed}");
    });
}

/// Those two scenes again, with short phases, a later strike, and any spot host as the victim. The pass may then be over before a
/// frozen host is given up, or lose the head's only replica, so it need not go on.
#[test]
fn the_digests_are_the_same_if_the_pass_ends_first_or_cannot_go_on() {
    let (clean, spot_host) = (clean_digests(), |seed: u64| HOSTS - 1 - seed as usize % SPOT_HOSTS);
    let scenes = Vec::from_iter((0..6u64).flat_map(|seed| [(seed, false), (seed, true)]));
    scenes.into_par_iter().for_each(|(seed, is_second)| {
        let mut has_fellows = false;
        let outcome = run_with(seed, 100, &["min_hosts=6"], |cluster| {
            let disruption = match is_second {
                false => [Disruption::Kill, Disruption::Freeze, Disruption::CutPower][seed as usize % 3],
                true => Disruption::Freeze,
            };
            let leader = cluster.leader();
            cluster.poll_until("step 3 is saved", 1, |it| it.committed_step() == Some(3));
            let trigger =
                Trigger { phase: Phase::Backward, skip: 12, disruption, victim: Some(spot_host(seed)) };
            assert!(cluster.await_trigger(trigger, 60_000).is_some());
            has_fellows = cluster.fewest_replicas(spot_host(seed)) > 1;
            if is_second {
                disturb_further(cluster, seed, [leader, spot_host(seed), spot_host(seed + 4)]);
            }
        });
        assert_eq!(outcome.digests, clean, "seed {seed}, {is_second}");
        if !is_second && seed % 3 == 0 && has_fellows {
            assert_eq!(outcome.survivals, Survivals { finished: 1, completed: 0 }, "seed {seed}");
            assert!(outcome.recomputed < MICROBATCHES, "seed {seed}: {outcome:?}");
        }
    });
}

#[test]
fn a_host_that_is_lost_before_the_commit_costs_only_its_own_share() {
    let clean = clean_digests();
    (0..4u64).into_par_iter().for_each(|seed| {
        let outcome = run(seed, |cluster| strike_before_the_commit(cluster, seed));
        assert_eq!((&outcome.digests, outcome.survivals), (&clean, Survivals { finished: 0, completed: 1 }));
        assert!((1..MICROBATCHES).contains(&outcome.recomputed), "seed {seed}: {outcome:?}");
    });
}

#[test]
fn a_pass_waits_for_the_replacement_of_a_host_that_the_job_cannot_do_without() {
    let outcome = run_with(0, 100, &["min_hosts=11"], |cluster| {
        let host = strike(cluster, 0, Disruption::Kill);
        cluster.wait(90_000);
        assert_eq!(cluster.committed_step(), Some(3));
        cluster.replace_files(host, Default::default());
        cluster.replace_machine(host);
        cluster.revive(host);
    });
    assert_eq!(
        (outcome.digests, outcome.survivals),
        (clean_digests(), Survivals { finished: 1, completed: 0 })
    );
}

#[test]
fn a_failed_link_between_a_pass_and_its_commit_does_not_cost_the_step() {
    let clean = clean_digests();
    (0..3u64).into_par_iter().for_each(|seed| {
        let outcome = run(seed, |cluster| {
            cluster.poll_until("step 3 is saved", 1, |it| it.committed_step() == Some(3));
            cluster.hang_disk(2, 5000);
            cluster.poll_until("step 5 begins", 1, |it| it.newest_step_begun() == 5);
            assert_eq!(cluster.committed_step(), Some(3));
            // The other end is the steward, which must not be the one that is left out.
            let host = victim(cluster, seed);
            cluster.cut(&[(host, 0)]);
        });
        assert_eq!(outcome.digests, clean);
        assert!(outcome.survivals != Survivals::default(), "seed {seed}: {outcome:?}");
    });
}

#[test]
fn a_host_with_a_notice_hands_in_its_sums_and_goes_long_before_the_step_ends() {
    let clean = clean_digests();
    let had_sums = (0..4u64).into_par_iter().filter(|&seed| {
        let recomputed = [NOTICE_MS, 0].map(|notice_ms| {
            let outcome = run_at(seed, 1500, |cluster| {
                cluster.wait(8000);
                let leavers = &[seed, seed + 3].map(|it| victim(cluster, it))[..1 + seed as usize % 2];
                leavers.iter().for_each(|&host| assert!(cluster.take_back(host, notice_ms)));
                cluster.wait(NOTICE_MS);
                let is_let_go = cluster.take_hosts_let_go().len() == leavers.len();
                assert!(is_let_go == (notice_ms > 0) && cluster.committed_step() == Some(3), "seed {seed}");
            });
            assert_eq!(
                (&outcome.digests, outcome.survivals),
                (&clean, Survivals { finished: 1, completed: 0 })
            );
            outcome.recomputed
        });
        // A host whose sudden loss costs nothing had no sums to hand in.
        let had_sums = recomputed[1] > 0;
        assert!(!had_sums || recomputed[0] < recomputed[1], "seed {seed}: {recomputed:?}");
        had_sums
    });
    assert!(had_sums.count() >= 3, "too few seeds have set the scene");
}

#[test]
fn seeds_with_losses_in_their_steps_pass_and_most_outlive_some() {
    let simulator = Simulator::new().unwrap();
    let has_outlived = |&seed: &u64| {
        let outcome = simulator.run_scenario(seed, &Scenario::with_losses_in_steps(seed), &Targets::new());
        assert_eq!(outcome.violations, [], "seed {seed}");
        outcome.survivals != Survivals::default()
    };
    assert!((0..8u64).into_par_iter().filter(has_outlived).count() >= 5);
}

/// Its only step is one in which its layer has lost a replica, and it is gone before later ones could make up for that.
#[test]
#[should_panic(expected = "see docs/known-issues.md")]
fn a_host_that_leaves_right_after_it_has_made_up_for_a_lost_one_was_level() {
    let mut scenario = Scenario { hosts_wanted: 6, spot_hosts: 4, ..Scenario::clean(LONG_LINE_VARIANT) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (6, 2, 100);
    let lose = |victim: Node, cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        let trigger =
            Trigger { phase: Phase::Backward, skip: 6, disruption: Disruption::Kill, victim: Some(victim) };
        assert!(cluster.await_trigger(trigger, 60_000).is_some());
        cluster.poll_until("clients have seen step 1", 1, |it| !seen_steps(it).is_empty());
        assert_eq!(cluster.survivals(), Survivals { finished: 1, completed: 0 });
        let (expected, layout) = (Expected::of(&cluster.job_file(&[]).spec), cluster.layout());
        let busiest = |cluster: &Scripted<'_>| {
            worst_window(&Vec::from_iter(seen_steps(cluster).values()), &expected).unwrap()
        };
        let leaver = busiest(cluster).host;
        if victim == 1 && leaver == layout.name(0) {
            // No stable host would be left.
            return;
        }
        cluster.disrupt(
            &Vec::from_iter(layout.hosts().filter(|&it| layout.name(it) == leaver)),
            Disruption::Kill,
        );
        cluster.wait_until("clients have seen its steps", |it| seen_steps(it).len() == STEPS as usize);
        let busiest = busiest(cluster);
        assert!(busiest.host != leaver || busiest.ratio <= 1.3, "{busiest:?}; see docs/known-issues.md");
    };
    for (seed, victim) in (0..8).flat_map(|seed| (1..5).map(move |victim| (seed, victim))) {
        Simulator::new()
            .unwrap()
            .run_script(seed, &scenario, &["min_hosts=4"], |cluster| lose(victim, cluster));
    }
}

#[test]
fn sums_that_count_twice_are_caught_by_the_digest_and_wrong_lists_save_nothing() {
    let clean = clean_digests();
    let lose_a_host = || {
        run(1, |cluster| {
            cluster.poll_until("step 3 is saved", 1, |it| it.committed_step() == Some(3));
            cluster.wait(900);
            let host = victim(cluster, 1);
            cluster.disrupt(&[host], Disruption::Kill);
        })
    };
    assert!((1..MICROBATCHES).contains(&lose_a_host().recomputed));
    let lose_it_before_the_commit = || run(0, |cluster| strike_before_the_commit(cluster, 0)).recomputed;
    let needed = lose_it_before_the_commit();
    plant(Some(Bug::LotFreedByTheUpdate));
    assert!(lose_it_before_the_commit() > needed);
    plant(Some(Bug::LotCountedTwice));
    assert_ne!(lose_a_host().digests, clean);
    for bug in [Bug::ReplayAddsEverywhere, Bug::LostSumsStillCount] {
        plant(Some(bug));
        let outcome = lose_a_host();
        assert_eq!(outcome.digests, clean, "{bug:?}");
        assert!(
            outcome.recomputed == MICROBATCHES || outcome.survivals.completed > 0,
            "{bug:?}: {outcome:?}"
        );
    }
}
