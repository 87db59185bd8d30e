//! The load promise in a whole pool, where the plan must follow the hosts' speeds and the size of the batch.

use std::sync::LazyLock;

use trimtab_chaos::history::{Expected, Step, worst_window};
use trimtab_chaos::nemesis::{Ailment, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};

const HOSTS: usize = 4;
const STEPS: u64 = 30;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` on a new job, and returns the job's first steps. Any few of them must be level.
fn level_steps(settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) -> Vec<Step> {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (HOSTS, 2, 50);
    let (mut steps, settings) =
        (Vec::new(), [&["min_hosts=4", "balance.capacity_factor=inf"], settings].concat());
    SIMULATOR.run_script(1, &scenario, &settings, |cluster| {
        script(cluster);
        cluster.wait_until("clients have seen its steps", |it| {
            it.recorder().newest().is_some_and(|it| it.step >= STEPS)
        });
        steps = cluster.recorder().saved_after(0.0);
        let expected = Expected::of(&cluster.job("job").unwrap().submission.job.spec);
        for window in Vec::from_iter(&steps).windows(5) {
            let busiest = worst_window(window, &expected).unwrap();
            assert!(busiest.ratio <= 1.3, "{busiest:?}");
        }
    });
    steps
}

#[test]
fn each_layer_of_a_pipeline_with_a_slow_host_is_level() {
    let plan = "parallelism = { pipeline_stages = 2, expert_parallel_size = 4 }";
    let steps = level_steps(&[plan, "model.layers=6", "tokens_per_step=256"], |cluster| {
        assert!(cluster.set_ailing(0, Ailment::SlowProcessor { times: 3 }, true));
    });
    assert!(steps.iter().all(|it| it.layers[0].host_load.values().any(|&load| load == 0)));
}

/// A group of one host has nobody to spill to, whereas four hosts must spill to share three experts.
#[test]
fn the_groups_follow_a_ramp_up_and_down() {
    let ramp = "tokens_per_step=[{from_step=1,tokens=64},{from_step=6,tokens=256},{from_step=20,tokens=64}]";
    let plan = "parallelism = { partition_tokens = 64, microbatch_tokens = 64, expert_parallel_size = 1 }";
    for saves in ["save.every=1", "save.every=3"] {
        let steps = level_steps(&[ramp, plan, saves, "save.keep_every=0", "model.experts=3"], |_| {});
        let has_groups_of_one = |step: usize| steps[step - 1].layers[0].spilled == 0;
        assert!((12..=18).all(has_groups_of_one), "{saves}");
        assert!(!(1..6).chain(20..=STEPS as usize).any(has_groups_of_one), "{saves}");
    }
}
