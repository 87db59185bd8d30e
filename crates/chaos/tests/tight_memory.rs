//! Hosts with the least memory that gives their job whole layers, so that a share does not fit beside the next pass.
//!
//! The simulator counts no allocations. It shows that what waits or gives way for memory never stops a job or changes a bit.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Ailment, Disruption, Phase, Testbed, Trigger};
use trimtab_chaos::sim::{LONG_LINE_VARIANT, Scenario, Scripted, Simulator};
use trimtab_job::placement::{HostShape, Parallelism};

const HOSTS: usize = 9;
const STEPS: u64 = 7;
const LARGE_LAYERS: [&str; 4] =
    ["model.experts=12", "model.expert_width=4096", "save.keep_every=0", "save.rollback_share=0"];

/// Whole layers must fit one host fewer too.
fn least_memory(cluster: &Scripted<'_>) -> u64 {
    let job = cluster.job_file(&LARGE_LAYERS);
    let fits = |memory_bytes, count| {
        let hosts = HostShape::uniform(count, 1, 1).into_iter().map(|it| HostShape { memory_bytes, ..it });
        Parallelism::choose(&job, &Vec::from_iter(hosts)).has_whole_layers()
    };
    (64..).map(|mib| mib << 20).find(|&bytes| fits(bytes, HOSTS) && fits(bytes, HOSTS - 1)).unwrap()
}

/// Returns the digests, and how often a pass has waited for memory.
fn run(simulator: &Simulator, seed: u64, save_every: u64, is_tight: bool) -> (Vec<String>, usize) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, spot_hosts: 6, ..Scenario::clean(LONG_LINE_VARIANT) };
    (scenario.layout.host_count, scenario.layout.copies) = (HOSTS, 2);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max, scenario.save_every) =
        (50, 4, save_every);
    let mut outcome = None;
    simulator.run_script(seed, &scenario, &LARGE_LAYERS, |cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        if is_tight {
            let hosts = Vec::from_iter(0..HOSTS);
            cluster.memory_bytes = least_memory(cluster);
            cluster.disrupt(&hosts, Disruption::Kill);
            hosts.iter().for_each(|&host| cluster.revive(host));
            // Saves then outlast the start of the next pass.
            hosts
                .iter()
                .for_each(|&host| _ = cluster.set_ailing(host, Ailment::SlowDisk { sync_ms: 100 }, true));
            disturb(cluster, seed, 2);
            disturb(cluster, seed / 4, 4);
        }
        let digests = |cluster: &Scripted<'_>| {
            let history = cluster.recorder().history();
            let records = history.iter().flat_map(|it| it.seen.records()).filter(|it| it.step <= STEPS);
            Vec::from_iter(BTreeMap::from_iter(records.map(|it| (it.step, it.digest.clone()))).into_values())
        };
        cluster.wait_until("clients have seen its steps", |it| digests(it).len() == STEPS as usize);
        outcome = Some((digests(cluster), cluster.memory_waits()));
    });
    outcome.unwrap()
}

/// Takes a spot host away once `step` is saved, and brings it back.
fn disturb(cluster: &mut Scripted<'_>, seed: u64, step: u64) {
    cluster.poll_until("the step is saved", 10, |it| it.committed_step() >= Some(step));
    let host = cluster.spot_hosts().start + (seed + step) as usize % 5;
    let (phase, skip) = [(Phase::Backward, 2), (Phase::Backward, 8), (Phase::Write, 0), (Phase::Backward, 0)]
        [seed as usize % 4];
    if seed % 4 == 3 {
        cluster.wait(200);
        cluster.take_back(host, 4000);
    } else {
        cluster
            .await_trigger(Trigger { phase, skip, disruption: Disruption::Kill, victim: Some(host) }, 60_000);
    }
    cluster.wait(5000);
    cluster.disrupt(&[host], Disruption::Kill);
    cluster.revive(host);
}

/// `TRIMTAB_SEEDS=64` runs more of them.
#[test]
fn a_job_without_room_for_its_shares_saves_the_same_steps_through_losses_and_notices() {
    let (simulator, seeds) =
        (Simulator::new().unwrap(), std::env::var("TRIMTAB_SEEDS").map_or(4, |it| it.parse().unwrap()));
    let (clean, waits) = run(&simulator, 0, 1, false);
    assert_eq!(waits, 0);
    (0..seeds).into_par_iter().for_each(|seed: u64| {
        let (digests, waits) = run(&simulator, 5 * seed, 1, true);
        assert_eq!(digests, clean, "seed {seed}");
        assert!(waits > 0, "in seed {seed} no memory was short");
    });
}

#[test]
fn so_it_does_if_it_skips_steps_between_saves() {
    let simulator = Simulator::new().unwrap();
    let (clean, _) = run(&simulator, 0, 1, false);
    [2, 3].into_par_iter().for_each(|every| assert_eq!(run(&simulator, every, every, true).0, clean));
}
