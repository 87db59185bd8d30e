//! A fixed share of the simulator's seeds, its replay, and the proof that it can fail.

use std::sync::LazyLock;

use rayon::prelude::*;
use tracing_subscriber::filter::Targets;
use trimtab_chaos::history::Promise;
use trimtab_chaos::nemesis::{Fault, Late, Testbed};
use trimtab_chaos::sim::{Outcome, Scenario, Simulator};
use trimtab_checkpoint::sabotage::{Bug, plant};

const SEEDS: u64 = 100;
/// Seeds that once failed, or that fail when a fix is taken out. `journal/decisions/project/fault-testing.md` tells
/// their stories.
const REGRESSIONS: [u64; 6] = [116, 2137, 19_722, 1_000_958, 1_002_162, 1_006_060];
/// Likewise, from before `LeaderLinkCutOneWay`.
const SECOND_REGRESSIONS: [u64; 6] = [1479, 1975, 4097, 7172, 1_000_069, 1_000_814];
/// Likewise, from when there were fewer faults and variants.
const FIRST_REGRESSIONS: [u64; 14] =
    [20, 24, 53, 91, 910, 940, 2389, 4307, 7390, 24_747, 1_000_247, 1_009_114, 1_009_560, 1_010_989];
/// A planted bug must show within this many seeds.
const SEEDS_TO_CATCH: u64 = 300;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn run(seed: u64) -> Outcome {
    SIMULATOR.run(seed, &Targets::new())
}

/// The scenario that `seed` stood for before `LeaderLinkCutOneWay` was added, which some seeds depend on.
fn before_leader_link_cuts(seed: u64) -> Scenario {
    Scenario::among(seed, &faults_before_leader_link_cuts(), 5)
}

fn faults_before_leader_link_cuts() -> Vec<Fault> {
    let faults: Vec<Fault> =
        Fault::ALL.into_iter().filter(|fault| *fault != Fault::LeaderLinkCutOneWay).collect();
    assert_eq!(faults.len(), 37, "name every new fault above");
    faults
}

fn assert_all_pass(seeds: impl IntoParallelIterator<Item = u64>, scenario: impl Fn(u64) -> Scenario + Sync) {
    LazyLock::force(&SIMULATOR);
    let run = |seed| (seed, SIMULATOR.run_scenario(seed, &scenario(seed), &Targets::new()).violations);
    let failed: Vec<_> = seeds.into_par_iter().map(run).filter(|(_, broken)| !broken.is_empty()).collect();
    assert_eq!(failed, []);
}

#[test]
fn a_fixed_share_of_seeds_passes() {
    assert_all_pass((0..SEEDS).into_par_iter().chain(REGRESSIONS), Scenario::of);
    assert_all_pass(SECOND_REGRESSIONS, before_leader_link_cuts);
}

fn with_skipped_steps(seed: u64) -> Scenario {
    Scenario { save_every: 2 + seed % 3, ..Scenario::of(seed) }
}

#[test]
fn jobs_that_skip_steps_between_saves_pass() {
    assert_all_pass(0..SEEDS / 2, with_skipped_steps);
}

#[test]
fn a_file_that_claims_a_skipped_step_as_saved_is_caught() {
    LazyLock::force(&SIMULATOR);
    plant(Some(Bug::SkippedStepsCountAsSaved));
    let fails = |seed| {
        !SIMULATOR.run_scenario(seed, &with_skipped_steps(seed), &Targets::new()).violations.is_empty()
    };
    assert!((0..SEEDS / 2).any(fails));
}

fn with_gradient_log(seed: u64) -> Scenario {
    let scenario =
        if seed.is_multiple_of(5) { Scenario::with_faulty_hardware(seed) } else { Scenario::of(seed) };
    Scenario { save_every: [1, 1, 2][seed as usize % 3], ..scenario }.with_gradient_log(seed)
}

#[test]
fn jobs_that_keep_a_gradient_log_pass() {
    assert_all_pass(0..SEEDS, with_gradient_log);
}

#[test]
fn pipelines_pass() {
    LazyLock::force(&SIMULATOR);
    let run = |seed: u64| {
        let scenario = if seed.is_multiple_of(2) { Scenario::of(seed) } else { with_gradient_log(seed) };
        let outcome = SIMULATOR.run_scenario(seed, &scenario.in_a_pipeline(), &Targets::new());
        assert_eq!(outcome.violations, [], "seed {seed}");
        outcome.saw_a_pipeline
    };
    assert!((0..24u64).into_par_iter().filter(|&seed| run(seed)).count() >= 18);
}

fn on_whole_layers(seed: u64) -> Scenario {
    let scenario = match seed % 4 {
        0 => Scenario::of(seed),
        1 => with_gradient_log(seed),
        2 => Scenario::of(seed).and_spot_hosts(seed),
        _ => Scenario::with_faulty_hardware(seed),
    };
    scenario.on_whole_layers(seed)
}

#[test]
fn pipelines_of_whole_layers_pass() {
    LazyLock::force(&SIMULATOR);
    let run = |seed: u64| {
        let outcome = SIMULATOR.run_scenario(seed, &on_whole_layers(seed), &Targets::new());
        assert_eq!(outcome.violations, [], "seed {seed}");
        outcome.saw_a_pipeline
    };
    // On some numbers of hosts, so few microbatches cannot be dealt evenly.
    assert!((0..16u64).into_par_iter().filter(|&seed| run(seed)).count() >= 8);
}

#[test]
fn sums_that_leave_a_replica_too_early_get_their_step_refused() {
    // On so many hosts the visits can be dealt evenly, so the job gets whole layers.
    let mut scenario = Scenario { faults: Vec::new(), hosts_wanted: 5, ..on_whole_layers(0) };
    scenario.layout.host_count = 5;
    let run = || SIMULATOR.run_scenario(0, &scenario, &Targets::new());
    let sound = run();
    assert!(sound.saw_a_pipeline && sound.violations.is_empty(), "{sound:?}");
    plant(Some(Bug::SumsLeaveBeforeTheLastVisit));
    let promises = Vec::from_iter(run().violations.iter().map(|violation| violation.promise));
    assert!(
        promises.contains(&Promise::Finishes) && !promises.contains(&Promise::SameAsCleanRun),
        "{promises:?}"
    );
}

#[test]
fn jobs_with_frozen_weights_pass() {
    assert_all_pass(0..24u64, |seed| {
        let scenario = match seed / 2 % 4 {
            0 => Scenario::of(seed),
            1 => with_gradient_log(seed),
            2 => Scenario::of(seed).and_spot_hosts(seed),
            _ => Scenario::with_faulty_hardware(seed),
        };
        scenario.with_frozen_weights(seed)
    });
}

#[test]
fn jobs_that_deliver_their_sums_pass_on_spot_hosts() {
    assert_all_pass(0..24u64, |seed| Scenario::of(seed).and_deliveries(seed).and_spot_hosts(seed));
}

#[test]
fn jobs_with_a_ramp_a_spike_and_skipped_updates_pass() {
    SIMULATOR.run_script(0, &Scenario::clean(0).with_a_spike(), &[], |cluster| {
        cluster.wait_until("24 steps are saved", |it| it.committed_step() >= Some(24));
        let steps =
            cluster.ask(30_000, |leader| async move { leader.steps(&"job".parse().unwrap(), 1, 24).await });
        let steps = steps.unwrap();
        assert!(steps.iter().any(|it| it.update_skipped) && steps[23].spike.unwrap().kept_step.is_some());
    });
    assert_all_pass(0..16u64, |seed| with_gradient_log(seed).with_a_spike());
}

fn with_equal_contents(seed: u64) -> Scenario {
    Scenario::of(seed).with_gradient_log(seed).with_equal_contents(seed)
}

#[test]
fn jobs_with_gradients_of_zero_equal_experts_or_equal_drops_pass() {
    assert_all_pass(0..30u64, with_equal_contents);
}

#[test]
fn a_removal_on_one_hosts_view_is_caught() {
    LazyLock::force(&SIMULATOR);
    plant(Some(Bug::RemovesOnOneHostsView));
    let broken = |seed| SIMULATOR.run_scenario(seed, &with_equal_contents(seed), &Targets::new()).violations;
    assert!((0..30).flat_map(broken).any(|violation| violation.detail.contains("a removal left")));
}

#[test]
fn faulty_memory_and_arithmetic_change_no_step_whatever_else_fails() {
    assert_all_pass(0..60u64, Scenario::with_faulty_hardware);
}

#[test]
fn slow_parts_change_no_step_whatever_else_fails() {
    assert_all_pass(0..40u64, Scenario::with_slow_parts);
    assert_all_pass([167, 3740], Scenario::with_slow_parts);
}

#[test]
fn the_regressions_with_a_gradient_log_pass() {
    assert_all_pass([3492, 1_000_156], |seed| Scenario::of(seed).with_gradient_log(seed));
    assert_all_pass([39, 128, 290, 677, 4036, 4077], |seed| {
        Scenario::with_slow_parts(seed).with_gradient_log(seed)
    });
}

/// A host that has just returned may have none of the logs, and must still be able to speak for a dead one.
#[test]
fn the_smallest_pool_outlives_its_store_and_a_host_just_after_another_has_returned() {
    assert_all_pass(0..20u64, |seed| {
        let mut scenario = Scenario { hosts_wanted: 3, snapshot_every: Some(64), ..Scenario::of(seed) };
        (scenario.layout.host_count, scenario.layout.copies) = (3, 2);
        (scenario.storm, scenario.has_rival, scenario.weather.squalls) = (false, false, false);
        scenario.faults = vec![Fault::DisksDestroyed, Fault::StoreErasedAndHostDead];
        scenario
    });
}

#[test]
fn jobs_get_round_dead_links_whatever_else_fails() {
    assert_all_pass(0..40u64, Scenario::with_dead_links);
}

#[test]
fn jobs_that_reroute_pass() {
    assert_all_pass(0..30u64, Scenario::with_rerouting);
}

#[test]
fn a_seed_replays_exactly_in_another_simulator_and_with_other_neighbours() {
    let other = Simulator::new().unwrap();
    let hashes: Vec<u64> = (0..6).map(|seed| run(seed).trace_hash).collect();
    for seed in (0..6).rev() {
        assert_eq!(other.run(seed, &Targets::new()).trace_hash, hashes[seed as usize]);
    }
    assert!(hashes.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn hosts_whose_first_contact_outlasts_a_silence_train_and_recover() {
    for seed in (0..)
        .filter(|&seed| !before_leader_link_cuts(seed).storm && before_leader_link_cuts(seed).variant == 0)
        .take(3)
    {
        assert_all_pass([seed], |seed| slow_to_meet(before_leader_link_cuts(seed)));
    }
}

fn slow_to_meet(mut scenario: Scenario) -> Scenario {
    (scenario.layout.host_count, scenario.hosts_wanted) = (16, 16);
    scenario.weather.first_contact_ms = 6500;
    scenario
}

#[test]
fn a_pool_with_slow_first_contacts_finds_what_falls_silent() {
    use Fault::*;
    let silent = [HostFrozen, CoordinatorFrozen, HostIsolatedOneWay, LeaderLinkCutOneWay, Split];
    assert_all_pass(0..2 * silent.len() as u64, |seed| {
        slow_to_meet(Scenario::among(seed, &[silent[seed as usize / 2]], 1))
    });
}

/// Only a store that forgets, or disks that do, may make a leader wait for hosts that held nothing.
#[test]
fn hosts_that_left_for_good_hold_nothing_up() {
    let forgets = |fault: &Fault| fault.erases_store() || *fault == Fault::DisksDestroyed;
    let nothing_forgets = |seed: &u64| !before_leader_link_cuts(*seed).faults.iter().any(forgets);
    // In the last, a leader falls while a step's history is being written.
    let seeds: Vec<u64> = (0..).filter(nothing_forgets).take(30).chain([187]).collect();
    assert_all_pass(seeds, |seed| Scenario { gone_hosts: 9, ..before_leader_link_cuts(seed) });
}

/// A longer list of faults or variants gives a seed another scenario, so these keep the lists that they were found with.
#[test]
fn the_first_regressions_pass_in_their_own_scenarios() {
    let mut faults = faults_before_leader_link_cuts();
    faults.retain(|fault| !matches!(fault, Fault::StoreForgetsAPause | Fault::StoreForgetsALeader));
    assert_all_pass(FIRST_REGRESSIONS, |seed| Scenario::among(seed, &faults, 4));
}

fn assert_caught(bug: Bug, promise: Promise) {
    assert_caught_in(Scenario::of, bug, promise);
}

fn assert_caught_in(scenario: fn(u64) -> Scenario, bug: Bug, promise: Promise) {
    let run = |seed| SIMULATOR.run_scenario(seed, &scenario(seed), &Targets::new());
    // The clean runs must be made without the bug.
    LazyLock::force(&SIMULATOR);
    plant(Some(bug));
    let catch =
        |seed| Some((seed, run(seed).violations.into_iter().find(|violation| violation.promise == promise)?));
    let (seed, violation) = (0..SEEDS_TO_CATCH).find_map(catch).expect("the bug went unnoticed");
    println!("{bug:?} is caught by seed {seed}: {violation}");
    plant(None);
    assert_eq!(run(seed).violations, [], "the seed fails without the bug too");
}

#[test]
fn a_commit_before_the_second_copy_is_caught() {
    assert_caught(Bug::CommitBeforeSecondCopy, Promise::EnoughCopies);
}

#[test]
fn a_move_of_history_that_copies_nothing_is_caught() {
    assert_caught(Bug::MovesWithoutCopying, Promise::EnoughCopies);
}

#[test]
fn a_missing_fsync_is_caught() {
    assert_caught(Bug::NoFsync, Promise::EnoughCopies);
    // Not only by the look at the disks: a loss of power really loses the step.
    assert_caught(Bug::NoFsync, Promise::Recovers);
}

#[test]
fn a_controller_that_is_not_restored_is_caught() {
    assert_caught(Bug::ControllerNotRestored, Promise::SameAsCleanRun);
}

#[test]
fn a_repeated_row_is_caught() {
    // The runtime's own token accounting refuses every such step, so the job fails and no client sees a wrong one.
    assert_caught(Bug::RepeatedRow, Promise::Finishes);
}

#[test]
fn a_leader_that_trusts_an_old_store_is_caught() {
    // The complaint is that a paused job was revived.
    assert_caught(Bug::TrustsAnOldStore, Promise::Recovers);
}

#[test]
fn a_leader_that_trusts_an_old_lease_is_caught() {
    assert_caught(Bug::TrustsAnOldLease, Promise::NeverGoesBack);
}

fn with_late_writes(seed: u64) -> Scenario {
    Scenario::of(seed).and_late_writes()
}

#[test]
fn writes_that_outlive_their_leaders_change_no_step_whatever_else_fails() {
    assert_all_pass(0..40u64, with_late_writes);
}

#[test]
fn random_seeds_catch_a_commit_without_fencing() {
    assert_caught_in(with_late_writes, Bug::NoFencing, Promise::NeverGoesBack);
}

/// L13. A host passes its tests just before the job's next save, and is lost again once it has rejoined.
#[test]
fn a_job_with_long_steps_takes_a_host_back_just_after_a_save() {
    assert_all_pass([1_207_621], |seed| Scenario::with_slow_parts(seed).with_gradient_log(seed));
}

/// N1260. While a disk fails for 30 s, its host is a last resort, and ends seven generations in a row.
#[test]
fn one_fault_of_a_disk_does_not_keep_its_rack_without_copies_for_minutes() {
    assert_all_pass([862_854], Scenario::of);
}

/// Known issue L13.
#[test]
#[should_panic(expected = "no progress for 30 s")]
fn jobs_with_still_longer_steps_save_twice_within_30_s() {
    assert_all_pass([1_207_621, 1_500_076], |seed| {
        let mut scenario = Scenario::with_slow_parts(seed).with_gradient_log(seed);
        scenario.weather.phase_ms_max *= 2;
        scenario
    });
}

/// These jobs save every 7 to 13 s, and a seed demands two saved steps within 30 s of a fault.
#[test]
fn jobs_with_long_steps_save_twice_within_30_s() {
    assert_all_pass([1_207_621, 1_208_381, 1_500_076], |seed| match seed {
        1_208_381 => Scenario::with_dead_links(seed).with_gradient_log(seed),
        _ => Scenario::with_slow_parts(seed).with_gradient_log(seed),
    });
}

/// Even without faults, the 24 steps of this job take longer than a job is given to end.
#[test]
fn a_job_that_misses_a_limit_is_run_to_its_end_and_checked() {
    let seed = 7_720_118;
    let scenario = Scenario::of(seed).and_deliveries(seed).and_spot_hosts(seed);
    let Outcome { late, violations, .. } = SIMULATOR.run_scenario(seed, &scenario, &Targets::new());
    assert!(!late.is_empty());
    assert_eq!(violations, Vec::from_iter(late.iter().map(Late::to_violation)));
}
