//! A lost host costs only its own group's part of a step. Equal digests cannot show that, so these tests count microbatches too.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Disruption, Node, Phase, Testbed, Trigger};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::JobState;

/// Groups of two hosts, with rerouting and a tight capacity.
const IN_GROUPS: usize = 8;
const HOSTS: usize = 8;
const MICROBATCHES: u64 = 8;
const STEPS: u64 = 12;
/// With it each group has one partition, and so needs no other.
const DROPLESS: &str = "balance.capacity_factor=inf";

/// Each step's digest, and the counts of recomputed microbatches that are not 0.
fn run(seed: u64, overrides: &[&str], triggers: &[Trigger]) -> (Vec<String>, Vec<u64>) {
    run_and_count_repeats(seed, overrides, |cluster| strike(cluster, triggers)).0
}

fn strike(cluster: &mut Scripted<'_>, triggers: &[Trigger]) {
    triggers.iter().for_each(|&trigger| assert!(cluster.await_trigger(trigger, 60_000).is_some()));
}

/// The same, with the number of steps that were begun again.
fn run_and_count_repeats(
    seed: u64,
    overrides: &[&str],
    faults: impl Fn(&mut Scripted<'_>),
) -> ((Vec<String>, Vec<u64>), usize) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(IN_GROUPS) };
    (scenario.layout.host_count, scenario.layout.copies) = (HOSTS + 2, 3);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (200, 4);
    let (mut steps, mut repeats) = (BTreeMap::new(), 0);
    Simulator::new().unwrap().run_script(seed, &scenario, overrides, |cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        cluster.wait_until("it is under way", |it| it.committed_step() >= Some(3));
        faults(cluster);
        let seen = |cluster: &Scripted<'_>| {
            let history = cluster.recorder().history();
            let records = history.iter().flat_map(|it| it.seen.records()).filter(|it| it.step <= STEPS);
            BTreeMap::from_iter(records.map(|it| (it.step, it.clone())))
        };
        cluster.wait_until("clients have seen its steps", |it| seen(it).len() == STEPS as usize);
        (steps, repeats) = (seen(cluster), cluster.take_waste().repeated_steps);
    });
    let recomputed = steps.values().map(|it| it.extras["recomputed_microbatches"].as_u64().unwrap());
    let digests = steps.values().map(|it| it.digest.clone()).collect();
    ((digests, recomputed.filter(|&count| count > 0).collect()), repeats)
}

fn kill_in_the_backward_pass() -> Trigger {
    Trigger { phase: Phase::Backward, skip: 4, disruption: Disruption::Kill, victim: None }
}

#[test]
fn only_the_lost_hosts_group_has_its_microbatches_computed_again() {
    let (clean, none) = run(0, &[DROPLESS], &[]);
    assert!(none.is_empty());
    for disruption in [Disruption::Kill, Disruption::Freeze] {
        let trigger = Trigger { disruption, ..kill_in_the_backward_pass() };
        (1..9u64).into_par_iter().for_each(|seed| {
            let ((digests, recomputed), repeats) =
                run_and_count_repeats(seed, &[DROPLESS], |cluster| strike(cluster, &[trigger]));
            // The step before is interrupted too if it is still being saved.
            assert!((1..=2).contains(&repeats), "{disruption:?}, seed {seed}: {repeats}");
            assert_eq!((digests, recomputed.len()), (clean.clone(), repeats), "{disruption:?}, seed {seed}");
            // In the last one, a group that has stood still may lack other groups' weights, and then cannot go on.
            assert!(
                repeats == 1 || recomputed[0] == MICROBATCHES / 4,
                "{disruption:?}, seed {seed}: {recomputed:?}"
            );
        });
        // Once half of the step's backward passes have begun, all hosts of these seeds have their weights.
        (1..9u64).into_par_iter().for_each(|seed| {
            let last = Trigger { skip: HOSTS - 1, ..trigger };
            let (outcome, repeats) = run_and_count_repeats(seed, &[DROPLESS], |cluster| {
                let step = cluster.newest_step_begun();
                cluster.poll_until("the next step begins", 1, |it| it.newest_step_begun() > step);
                strike(cluster, &[last]);
            });
            assert!((1..=2).contains(&repeats), "{disruption:?}, seed {seed}: {repeats}");
            assert_eq!(
                outcome,
                (clean.clone(), vec![MICROBATCHES / 4; repeats]),
                "{disruption:?}, seed {seed}"
            );
        });
    }
}

#[test]
fn every_step_that_is_computed_again_counts_its_microbatches() {
    let ((_, recomputed), repeats) =
        run_and_count_repeats(39, &[DROPLESS], |cluster| strike(cluster, &[kill_in_the_backward_pass()]));
    assert_eq!(recomputed.len(), repeats, "a repeated step has no count");
}

/// The hosts that are in the forward pass of their second and last microbatch, once all have begun that.
fn still_going_forward(cluster: &Scripted<'_>) -> Vec<Node> {
    let since_backward = |host| {
        let phases = cluster.phases_of(host).into_iter().skip_while(|&it| it != Phase::Backward).skip(1);
        (host, Vec::from_iter(phases))
    };
    let begun = cluster.layout().hosts().map(since_backward).filter(|(_, it)| it.contains(&Phase::Counts));
    let begun = Vec::from_iter(begun);
    let is_forward = |phases: &[Phase]| begun.len() == HOSTS && !phases.contains(&Phase::Backward);
    begun.iter().filter(|(_, phases)| is_forward(phases)).map(|(host, _)| *host).collect()
}

#[test]
fn a_group_that_is_still_in_its_forward_pass_finishes_it_after_the_loss_of_another() {
    let in_turn = [DROPLESS, "parallelism.microbatches_in_flight=1"];
    let (clean, _) = run(0, &in_turn, &[]);
    (1..9u64).into_par_iter().for_each(|seed| {
        let ((digests, recomputed), repeats) = run_and_count_repeats(seed, &in_turn, |cluster| {
            // A group has two hosts, so one of the three is not of the victim's.
            cluster.poll_until("three hosts go forward", 1, |it| still_going_forward(it).len() >= 3);
            let victim = still_going_forward(cluster)[0];
            cluster.disrupt(&[victim], [Disruption::Kill, Disruption::CutPower][seed as usize % 2]);
        });
        assert!((1..=2).contains(&repeats), "seed {seed}: {repeats}");
        assert_eq!((digests, recomputed.len()), (clean.clone(), repeats), "seed {seed}");
        // The victim's group may have delivered its first microbatch, and then loses only one.
        assert!(recomputed.iter().all(|&count| count <= MICROBATCHES / 4), "seed {seed}: {recomputed:?}");
    });
}

#[test]
fn three_losses_within_one_step_do_not_show_a_job_as_stalled() {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(IN_GROUPS) };
    (scenario.layout.host_count, scenario.layout.copies) = (HOSTS + 3, 4);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (200, 4);
    let long_steps = [DROPLESS, "parallelism.microbatches_in_flight=1"];
    Simulator::new().unwrap().run_script(0, &scenario, &long_steps, |cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        cluster.poll_until("its steps are timed", 1, |it| it.committed_step() >= Some(8));
        let [step, _, last] = [(); 3].map(|()| {
            let trigger = Trigger { phase: Phase::Dispatch, skip: 0, ..kill_in_the_backward_pass() };
            let generation = cluster.job("job").unwrap().generation;
            assert!(cluster.await_trigger(trigger, 60_000).is_some());
            cluster.poll_until("it starts again", 1, |it| it.job("job").unwrap().generation > generation);
            cluster.committed_step()
        });
        assert_eq!(last, step, "steps are too short for this test");
        cluster.poll_until("the step is saved", 1, |it| {
            let job = it.job("job").unwrap();
            assert_eq!(job.state, JobState::Running, "{:?}", job.reason);
            it.committed_step() > step
        });
    });
}

#[test]
fn two_losses_at_any_points_of_a_step_or_of_its_rest_change_no_bit() {
    let phases =
        [Phase::Counts, Phase::Dispatch, Phase::Combine, Phase::Backward, Phase::Write, Phase::Recover];
    for overrides in [&[DROPLESS, "parallelism.microbatches_in_flight=1"][..], &[]] {
        let (clean, _) = run(0, overrides, &[]);
        let has_carried = |seed: usize| {
            let disruption = [Disruption::Kill, Disruption::Freeze, Disruption::CutPower][seed % 3];
            let trigger =
                |phase: usize, skip| Trigger { phase: phases[phase], skip, disruption, victim: None };
            let triggers = [trigger(seed % 5, seed * 7 % 16), trigger(seed / 5, seed * 3 % 8)];
            let (digests, recomputed) = run(seed as u64, overrides, &triggers);
            assert_eq!(digests, clean, "seed {seed} with {overrides:?}");
            recomputed.iter().any(|&count| count < MICROBATCHES)
        };
        let carried = (0..30).into_par_iter().filter(|&seed| has_carried(seed)).count();
        assert!(carried >= 10, "only {carried} runs with {overrides:?} carried any work over");
    }
}

#[test]
fn a_lot_that_is_counted_twice_or_partly_added_is_caught() {
    let (clean, _) = run(0, &[DROPLESS], &[]);
    for bug in [Bug::LotCountedTwice, Bug::LotPartlyAdded] {
        plant(Some(bug));
        assert_ne!(run(1, &[DROPLESS], &[kill_in_the_backward_pass()]).0, clean);
    }
}

#[test]
fn an_update_that_frees_its_lots_before_it_has_a_copy_is_caught() {
    let during_a_save = [Trigger { phase: Phase::Write, skip: 0, ..kill_in_the_backward_pass() }];
    let recomputed = || [0, 1, 2, 3].map(|seed| run(seed, &[DROPLESS], &during_a_save).1[0]);
    assert_eq!(recomputed(), [MICROBATCHES / 4; 4]);
    plant(Some(Bug::LotFreedByTheUpdate));
    assert!(recomputed().iter().any(|&count| count > MICROBATCHES / 4));
}
