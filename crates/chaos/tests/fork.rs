//! Forks that meet a fault while they are being made must reach their parent's digests.

use std::sync::LazyLock;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Disruption, Files, Node, Testbed};
use trimtab_chaos::rng::Rng;
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};

const SEEDS: u64 = 24;
const FORKS_PER_SEED: usize = 3;
/// Without decay the rate does not depend on `steps`. The low capacity makes hosts keep drop logs of their own.
const SETTINGS: [&str; 3] = ["optimizer.decay_share=0", "balance.capacity_factor=0.6", "eval.every=0"];

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Within about the time that a fork takes, stops some processes for a while. The store may lose its disk too.
fn disrupt(cluster: &mut Scripted<'_>, scenario: &Scenario, rng: &mut Rng) {
    let (layout, weather) = (scenario.layout, scenario.weather);
    cluster.wait(rng.within(0..=10 * (weather.network_ms_max + weather.disk_ms_max)));
    let (leader, host) = (cluster.leader(), rng.index(layout.host_count));
    let victims: Vec<Node> = rng.pick(&[
        vec![leader],
        vec![host],
        vec![leader, host],
        layout.hosts().collect(),
        layout.all().collect(),
    ]);
    cluster.disrupt(&victims, rng.pick(&[Disruption::Kill, Disruption::CutPower, Disruption::Freeze]));
    if rng.one_in(3) {
        let store = layout.store().start;
        cluster.disrupt(&[store], Disruption::Kill);
        cluster.replace_files(store, Files::new());
        cluster.revive(store);
    }
    cluster.wait(rng.within(0..=15_000));
    victims.into_iter().for_each(|node| cluster.revive(node));
}

/// Waits until `id` has saved `step` or a later one, and compares its digest with that of the job that was never forked.
fn assert_follows_the_parent(cluster: &mut Scripted<'_>, id: &str, step: u64) {
    let reached =
        |cluster: &Scripted<'_>| cluster.job(id).filter(|view| view.is_current && view.saved_step >= step);
    cluster.wait_until(&format!("{id} saves step {step}"), |cluster| reached(cluster).is_some());
    let view = reached(cluster).unwrap();
    let record = |cluster: &Scripted<'_>| {
        cluster.recorder().saved_after(0.0).into_iter().find(|record| record.step == view.saved_step)
    };
    cluster.wait_until("the parent gets as far", |cluster| record(cluster).is_some());
    assert_eq!(view.digest, Some(record(cluster).unwrap().digest), "{id} at step {}", view.saved_step);
}

/// Returns how many of its forks needed more than one attempt.
fn forks_interrupted(seed: u64) -> usize {
    let mut scenario = Scenario { has_rival: false, ..Scenario::of(seed) };
    (scenario.hosts_wanted, scenario.layout.host_count) =
        (scenario.layout.copies, 2 * scenario.layout.copies + 1);
    (scenario.weather.phase_ms_max, scenario.save_every) = (300, 1 + seed % 3);
    let (rng, mut attempts) = (&mut Rng::new(seed, "forks"), Vec::new());
    SIMULATOR.run_script(seed, &scenario, &SETTINGS, |cluster| {
        cluster.wait_until("step 9 is saved", |cluster| {
            cluster.job("job").is_some_and(|job| job.saved_step >= 9)
        });
        let mut fork = |cluster: &mut Scripted<'_>, from, id, settings: &[&str]| {
            attempts.push(cluster.fork(from, id, settings, |cluster| disrupt(cluster, &scenario, rng)));
        };
        fork(cluster, ("job", Some(5)), "short", &["steps=8"]);
        assert_follows_the_parent(cluster, "short", 8);
        fork(cluster, ("short", None), "extended", &["steps=13"]);
        assert_follows_the_parent(cluster, "extended", 13);
        cluster.verify("extended");

        fork(cluster, ("job", None), "unchanged", &[]);
        cluster.wait_until("the fork is listed", |cluster| cluster.job("unchanged").is_some());
        let forked_at = cluster.job("unchanged").unwrap().submission.job.spec.fork.as_ref().unwrap().step;
        assert_follows_the_parent(cluster, "unchanged", forked_at + 3);
    });
    attempts.into_iter().filter(|&attempts| attempts > 1).count()
}

#[test]
fn forks_reach_their_parents_digests_whatever_fails_while_they_are_made() {
    let seeds = std::env::var("TRIMTAB_FORK_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    LazyLock::force(&SIMULATOR);
    let run = |seed| std::panic::catch_unwind(|| forks_interrupted(seed)).map_err(|_| seed);
    let outcomes: Vec<Result<usize, u64>> = (0..seeds).into_par_iter().map(run).collect();
    assert_eq!(
        Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.err())),
        [0; 0],
        "these seeds failed"
    );
    let (interrupted, forks) =
        (outcomes.into_iter().flatten().sum::<usize>(), FORKS_PER_SEED * seeds as usize);
    println!("{interrupted} of {forks} forks were interrupted");
    assert!(4 * interrupted >= forks, "the faults miss the forks");
}
