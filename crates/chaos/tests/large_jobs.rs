//! A job on 128 hosts, most of them spot hosts, outlasts the congestion at a step's turn and the loss of a tenth of them.

use std::collections::BTreeMap;

use trimtab_chaos::nemesis::{Disruption, Node, Testbed};
use trimtab_chaos::sim::{LONG_LINE_VARIANT, Scenario, Scripted, Simulator, Survivals};

const HOSTS: usize = 128;
const SPOT_HOSTS: usize = 88;
const STEPS: u64 = 3;
const KEYS: [&str; 3] = ["model.layers=15", "tokens_per_step=2048", "min_hosts=100"];

#[derive(Debug)]
struct Run {
    digests: Vec<String>,
    /// Of each step.
    hosts: Vec<usize>,
    /// Likewise.
    recomputed: Vec<u64>,
    survivals: Survivals,
}

/// Calls `disturb` as soon as the job is submitted.
fn run(disturb: impl FnOnce(&mut Scripted<'_>)) -> Run {
    let mut scenario = Scenario {
        hosts_wanted: HOSTS,
        spot_hosts: SPOT_HOSTS,
        snapshot_every: Some(4),
        ..Scenario::clean(LONG_LINE_VARIANT)
    };
    (scenario.layout.host_count, scenario.layout.copies, scenario.layout.server_count) = (HOSTS, 2, 1);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (600, 4);
    let mut outcome = None;
    Simulator::new().unwrap().run_script(0, &scenario, &KEYS, |cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        cluster.end_random_audits();
        disturb(cluster);
        let seen = |cluster: &Scripted<'_>| {
            let history = cluster.recorder().history();
            let records = history.iter().flat_map(|it| it.seen.records()).filter(|it| it.step <= STEPS);
            BTreeMap::from_iter(records.map(|it| (it.step, it.clone())))
        };
        cluster.wait_until("clients have seen its steps", |it| seen(it).len() == STEPS as usize);
        let steps = seen(cluster);
        outcome = Some(Run {
            digests: steps.values().map(|it| it.digest.clone()).collect(),
            hosts: steps.values().map(|it| it.layers[0].host_load.len()).collect(),
            recomputed: steps
                .values()
                .map(|it| it.extras["recomputed_microbatches"].as_u64().unwrap())
                .collect(),
            survivals: cluster.survivals(),
        });
    });
    outcome.unwrap()
}

fn await_the_first_turn(cluster: &mut Scripted<'_>) {
    cluster.poll_until("step 2 begins", 1, |it| it.newest_step_begun() == 2);
    assert_eq!(cluster.committed_step(), Some(0));
}

/// What the job says of the time from its first fault until its experts served.
fn serving_s(cluster: &Scripted<'_>) -> Option<f64> {
    let job = cluster.job("job")?;
    job.recovering.and_then(|it| it.serving_seconds).or_else(|| job.recoveries.first()?.serving_seconds)
}

fn links_of(host: Node) -> Vec<(Node, Node)> {
    (0..HOSTS).filter(|&other| other != host).map(|other| (other, host)).collect()
}

#[test]
fn a_stable_host_whose_connections_starve_for_twenty_seconds_of_a_turn_costs_only_those() {
    let outcome = run(|cluster| {
        await_the_first_turn(cluster);
        cluster.starve(&links_of(7), 20_000);
    });
    assert_eq!((outcome.hosts, outcome.survivals), (vec![HOSTS; STEPS as usize], Survivals::default()));
}

#[test]
fn one_that_nobody_can_reach_for_that_long_is_left_out_and_costs_no_step() {
    let outcome = run(|cluster| {
        await_the_first_turn(cluster);
        cluster.cut(&links_of(7));
        cluster.wait(20_000);
        cluster.mend(&links_of(7));
    });
    assert!(outcome.hosts.iter().all(|&hosts| hosts >= HOSTS - 1), "{outcome:?}");
    assert_ne!(outcome.survivals, Survivals::default());
    assert_eq!(outcome.digests, run(|_| ()).digests);
}

#[test]
fn experts_serve_soon_after_a_link_has_died_and_the_job_says_how_soon() {
    run(|cluster| {
        await_the_first_turn(cluster);
        let cut_at_s = cluster.now_s();
        cluster.cut(&[(0, 70)]);
        cluster.poll_until("the experts serve again", 100, |it| serving_s(it).is_some());
        let (taken_s, shown_s) = (cluster.now_s() - cut_at_s, serving_s(cluster).unwrap());
        assert!(taken_s < 25.0 && (taken_s - shown_s).abs() < 3.0, "{taken_s} s, shown as {shown_s}");
    });
}

/// The few microbatches that run again reach only some of each layer's replicas, and then have the whole way back before them.
#[test]
fn experts_serve_once_any_replica_of_theirs_does() {
    run(|cluster| {
        await_the_first_turn(cluster);
        cluster.disrupt(&[60], Disruption::Kill);
        cluster.poll_until("the experts serve again", 10, |it| serving_s(it).is_some());
        let served_at_s = cluster.now_s();
        cluster.poll_until("step 1 is saved", 10, |it| it.committed_step() == Some(1));
        let (serving_s, rest_s) = (serving_s(cluster).unwrap(), cluster.now_s() - served_at_s);
        assert!(rest_s > 1.0, "they served after {serving_s} s, and {rest_s} s before the commit");
    });
}

#[test]
fn a_dead_link_at_a_turn_costs_one_host_although_others_are_slow_to_answer_probes() {
    let outcome = run(|cluster| {
        await_the_first_turn(cluster);
        cluster.cut(&[(0, 70)]);
        cluster.wait(3000);
        for (other, host) in [20, 50, 80, 110].into_iter().flat_map(links_of) {
            cluster.delay_connecting(other, host, 5000);
        }
    });
    assert!(outcome.hosts.iter().all(|&hosts| hosts >= HOSTS - 1), "{outcome:?}");
    assert_ne!(outcome.survivals, Survivals::default());
}

#[test]
fn steps_outlive_a_loss_and_a_notice_and_then_the_loss_of_a_tenth() {
    let await_the_middle_of = |cluster: &mut Scripted<'_>, step: u64| {
        cluster.poll_until("the step before is saved", 10, |it| it.committed_step() == Some(step - 1));
        cluster.wait(2000);
    };
    let mut microbatches = 0;
    let churned = run(|cluster| {
        microbatches = cluster.job_file(&KEYS).batch_layout().microbatches as u64;
        await_the_middle_of(cluster, 2);
        cluster.disrupt(&[60], Disruption::CutPower);
        cluster.wait(5000);
        assert!(cluster.take_back(90, 5000));
        cluster.wait(5100);
        assert_eq!((cluster.take_hosts_let_go(), cluster.committed_step()), (vec![90], Some(1)));
        for host in [60, 90] {
            cluster.replace_files(host, Default::default());
            cluster.replace_machine(host);
            cluster.revive(host);
        }
        await_the_middle_of(cluster, 3);
        for host in (41..HOSTS).step_by(7) {
            cluster.disrupt(&[host], Disruption::CutPower);
            cluster.wait(400);
        }
    });
    assert!(churned.recomputed.iter().all(|&it| it < microbatches), "{churned:?} of {microbatches}");
    assert_eq!(churned.survivals, Survivals { finished: 2, completed: 0 });
    assert_eq!(churned.digests, run(|_| ()).digests);
}
