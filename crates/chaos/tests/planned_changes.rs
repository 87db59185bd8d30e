//! A planned change discards no finished step, however far off the next save is.

use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use trimtab_chaos::nemesis::{Ailment, Disruption, Layout, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::{DesiredState, Leader};

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());
const SETTINGS: [&str; 2] = ["eval.every=0", "save.keep_every=0"];
const SAVE_EVERY: u64 = 1000;

/// Runs a job on two of three hosts. Host 1 is alone in its rack.
fn run(script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: 2, save_every: SAVE_EVERY, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 3, racks: 2, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(0, &scenario, &SETTINGS, script);
}

/// Makes the `change` once ten steps are unsaved, and returns how many steps are begun again.
fn steps_repeated_for(cluster: &mut Scripted<'_>, change: impl FnOnce(&mut Scripted<'_>)) -> usize {
    let await_unsaved_steps = |cluster: &mut Scripted<'_>, generation| {
        cluster.wait_until("steps are unsaved", |it| {
            it.job("job").is_some_and(|job| {
                job.generation >= generation && job.computing.is_some_and(|it| it.step > job.saved_step + 10)
            })
        });
        cluster.job("job").unwrap()
    };
    let before = await_unsaved_steps(cluster, 0);
    cluster.take_waste();
    change(cluster);
    let after = await_unsaved_steps(cluster, before.generation + 1);
    assert!((before.saved_step + 10..SAVE_EVERY).contains(&after.saved_step), "{}", after.saved_step);
    cluster.take_waste().repeated_steps
}

fn submit_again(cluster: &mut Scripted<'_>, setting: &str) {
    let job = cluster.job_file(&[&SETTINGS[..], &[setting]].concat());
    let answer = cluster.ask(60_000, move |leader| {
        let job = job.clone();
        async move { leader.submit(&"job".parse().unwrap(), "ada", job).await }
    });
    assert!(answer.is_some());
}

#[test]
fn a_job_that_is_submitted_with_other_settings_first_saves_its_finished_steps() {
    run(|cluster| {
        for setting in ["hosts=3", "hosts=2", "priority=1"] {
            // As with a pause, those are the step in progress and one that begins during the save.
            assert!(steps_repeated_for(cluster, |it| submit_again(it, setting)) <= 2, "{setting}");
        }
    });
}

/// Slow disks make the order last for many steps.
#[test]
fn no_step_begins_while_a_slow_order_is_stored_and_the_job_goes_on_if_its_client_hangs_up() {
    run(|cluster| {
        (0..3).for_each(|host| assert!(cluster.set_ailing(host, Ailment::SlowDisk { sync_ms: 500 }, true)));
        assert!(steps_repeated_for(cluster, |it| submit_again(it, "priority=1")) <= 2);
        let before = cluster.job("job").unwrap();
        let pause_until_saved = move |leader: Leader| async move {
            let id = "job".parse().unwrap();
            let mut pause = pin!(leader.set_desired_state(&id, DesiredState::Pause));
            assert!(futures::poll!(&mut pause).is_pending());
            while leader.job(&id)?.saved_step == before.saved_step {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        assert!(cluster.ask(60_000, pause_until_saved).is_some());
        cluster.wait(10_000);
        let after = cluster.job("job").unwrap();
        assert_eq!(after.generation, before.generation);
        assert!(after.computing.unwrap().step > after.saved_step + 10);
    });
}

#[test]
fn the_first_host_of_a_new_rack_discards_no_step_whether_it_trains_or_only_keeps_copies() {
    for hosts in ["hosts=2", "hosts=3"] {
        run(|cluster| {
            cluster.wait(15_000);
            cluster.disrupt(&[1], Disruption::Kill);
            let forget = |leader: Leader| async move { leader.forget(&"h1".parse().unwrap()).await };
            assert!(cluster.ask(60_000, forget).is_some());
            submit_again(cluster, hosts);
            cluster.wait(30_000);
            assert_eq!(steps_repeated_for(cluster, |it| it.revive(1)), 0, "{hosts}");
        });
    }
}

#[test]
fn nor_does_the_end_of_a_drain_of_a_racks_only_host() {
    run(|cluster| {
        cluster.wait(15_000);
        assert!(cluster.order(Order::Drain(1), 60_000));
        assert_eq!(steps_repeated_for(cluster, |it| assert!(it.order(Order::Undrain(1), 60_000))), 0);
    });
}
