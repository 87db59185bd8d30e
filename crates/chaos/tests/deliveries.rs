//! A long step delivers its sums, so that even a job of one group keeps its finished microbatches when a host goes.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rayon::prelude::*;
use trimtab_chaos::history::Step;
use trimtab_chaos::nemesis::{Disruption, Node, Phase, Testbed, Trigger};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::sabotage::{Bug, plant};

const HOSTS: usize = 3;
const MICROBATCHES: u64 = 16;
/// Each host answers and hears twice, gives its part and takes another.
const STAGES_OF_A_DELIVERY: usize = 6 * HOSTS - 2;
/// Faults strike in this step, and the next one shows that the job goes on.
const STEP: u64 = 2;

/// A variant with its settings.
type Job = (usize, &'static [&'static str]);
/// With rerouting and a tight capacity.
const ONE_GROUP: Job = (8, &["parallelism.expert_parallel_size=3", "parallelism.microbatches_in_flight=2"]);
/// With tied embeddings.
const PIPELINE: Job = (12, &["parallelism.microbatches_in_flight=3"]);

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` as [`STEP`] begins. Returns each step's digest, and how many of that step's microbatches were carried over.
fn run(seed: u64, (variant, settings): Job, script: impl FnOnce(&mut Scripted<'_>)) -> (Vec<String>, u64) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(variant) };
    (scenario.layout.host_count, scenario.layout.copies) = (HOSTS + 2, 3);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (200, 4);
    let (mut steps, settings) = (BTreeMap::new(), [&["tokens_per_step=512"], settings].concat());
    SIMULATOR.run_script(seed, &scenario, &settings, |cluster| {
        cluster.answers_while_computing = true;
        cluster.poll_until("it is under way", 1, |it| it.committed_step() >= Some(STEP - 1));
        cluster.count_stages_of_deliveries();
        script(cluster);
        cluster.wait_until("clients have seen its steps", |it| seen(it).len() == STEP as usize + 1);
        steps = seen(cluster);
    });
    let recomputed = steps[&STEP].extras["recomputed_microbatches"].as_u64().unwrap();
    (steps.into_values().map(|it| it.digest).collect(), (MICROBATCHES - recomputed) % MICROBATCHES)
}

fn seen(cluster: &Scripted<'_>) -> BTreeMap<u64, Step> {
    let history = cluster.recorder().history();
    let records = history.iter().flat_map(|it| it.seen.records()).filter(|it| it.step <= STEP + 1);
    records.map(|it| (it.step, it.clone())).collect()
}

fn lose_at(cluster: &mut Scripted<'_>, stage: usize, victim: Node) {
    let disruption = [Disruption::Kill, Disruption::Freeze, Disruption::CutPower][(stage + victim) % 3];
    assert!(cluster.disrupt_at_stage(stage, victim, disruption));
}

/// The stages of a delivery that follows others, each with every victim: the caller, its mirror, and the host that it mirrors.
fn losses() -> Vec<(usize, Node)> {
    let stages = 3 * STAGES_OF_A_DELIVERY..4 * STAGES_OF_A_DELIVERY;
    stages.flat_map(|stage| (0..HOSTS).map(move |victim| (stage, victim))).collect()
}

#[test]
fn the_loss_of_any_role_at_any_message_of_a_delivery_keeps_an_earlier_one_and_changes_no_bit() {
    for job in [ONE_GROUP, PIPELINE] {
        let (clean, _) = run(0, job, |_| ());
        losses().into_par_iter().for_each(|(stage, victim)| {
            let (digests, carried) = run(1, job, |cluster| lose_at(cluster, stage, victim));
            assert!(
                digests == clean && carried > 0,
                "{carried} carried with {victim} lost at {stage} in {job:?}"
            );
        });
    }
}

#[test]
fn work_adds_up_over_several_losses_in_one_step() {
    for job in [ONE_GROUP, PIPELINE] {
        let (clean, _) = run(0, job, |_| ());
        (0..HOSTS).into_par_iter().for_each(|first| {
            let after = |count| {
                let (digests, carried) = run(2, job, |cluster| {
                    for victim in first..first + count {
                        cluster.count_stages_of_deliveries();
                        lose_at(cluster, 2 * STAGES_OF_A_DELIVERY, victim % HOSTS);
                    }
                });
                assert_eq!(digests, clean);
                carried
            };
            let counts = [0, after(1), after(2)];
            assert!(counts.is_sorted_by(|a, b| a < b), "{counts:?} from host {first} on in {job:?}");
        });
    }
}

#[test]
fn a_notice_that_is_shorter_than_the_step_costs_only_unfinished_microbatches() {
    let (clean, _) = run(0, ONE_GROUP, |_| ());
    for notice_ms in [2000, 3000, 4000] {
        let (digests, carried) = run(3, ONE_GROUP, |cluster| assert!(cluster.take_back(1, notice_ms)));
        assert!(digests == clean && carried >= MICROBATCHES / 4, "{carried} carried after {notice_ms} ms");
    }
    // Such a notice ends about when the step does, which may leave nothing to carry.
    for notice_ms in [4500, 5000, 5500] {
        assert!(run(3, ONE_GROUP, |cluster| assert!(cluster.take_back(1, notice_ms))).0 == clean);
    }
}

#[test]
fn sums_that_are_copied_too_early_are_caught() {
    let (clean, _) = run(0, ONE_GROUP, |_| ());
    plant(Some(Bug::LotCopiedUnaligned));
    assert!(
        losses()
            .into_iter()
            .any(|(stage, victim)| run(1, ONE_GROUP, |it| lose_at(it, stage, victim)).0 != clean)
    );
}

#[test]
fn a_lot_that_is_freed_before_the_next_has_its_copy_is_caught() {
    LazyLock::force(&SIMULATOR);
    plant(Some(Bug::LotFreedBeforeItsSuccessorIsMirrored));
    assert!(
        losses().into_iter().any(|(stage, victim)| run(1, ONE_GROUP, |it| lose_at(it, stage, victim)).1 == 0)
    );
}

/// A host that has no tokens of the last microbatches reduces its dense sums while the others still compute.
#[test]
fn a_delivery_at_the_end_of_a_pass_has_all_its_sums() {
    let job: Job = (
        8,
        &[
            "tokens_per_step=128",
            "parallelism.microbatch_tokens=8",
            "parallelism.expert_parallel_size=3",
            "parallelism.microbatches_in_flight=2",
        ],
    );
    let (clean, _) = run(0, job, |_| ());
    let during_the_save =
        Trigger { phase: Phase::Write, skip: 0, disruption: Disruption::Kill, victim: None };
    let is_right =
        |seed| run(seed, job, |it| assert!(it.await_trigger(during_the_save, 60_000).is_some())).0 == clean;
    assert!((0..8).all(is_right));
    plant(Some(Bug::LotCopiedAfterTheReduction));
    let telling_seed = (0..300).find(|&seed| !is_right(seed)).expect("the planted bug is caught");
    plant(None);
    assert!(is_right(telling_seed));
}

/// A known issue. Slow layers stand in for many large ones.
#[test]
#[should_panic(expected = "the last experts served after")]
fn all_experts_of_a_deep_pipeline_serve_within_30_s_of_a_loss() {
    let mut scenario = Scenario { hosts_wanted: 6, ..Scenario::clean(PIPELINE.0) };
    (scenario.layout.host_count, scenario.layout.copies) = (7, 2);
    scenario.weather.phase_ms_max = 3000;
    let settings = ["model.layers=28", "parallelism.pipeline_stages=2", "parallelism.expert_parallel_size=6"];
    SIMULATOR.run_script(0, &scenario, &settings, |cluster| {
        cluster.answers_while_computing = true;
        while cluster.committed_step() < Some(1) {
            cluster.wait(1000);
            assert!(cluster.now_s() < 2000.0, "it does not begin");
        }
        cluster.disrupt(&[1], Disruption::Kill);
        let serving_s = |it: &Scripted<'_>| it.job("job")?.recovering?.serving_seconds;
        cluster.wait_until("every expert has served", |it| serving_s(it).is_some());
        let seconds = serving_s(cluster).unwrap();
        assert!(seconds < 30.0, "the last experts served after {seconds} s");
    });
}
