//! What a new leader takes over: running generations, hosts that are set aside, drains and notices.
//!
//! Equal digests cannot show a needless restart, so these tests count generations.

use std::sync::LazyLock;

use rayon::prelude::*;
use trimtab_chaos::history::{Promise, Seen};
use trimtab_chaos::nemesis::{Ailment, Disruption, Node, Position, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::{DesiredState, HostState, Leader};

const HOSTS: usize = 5;
const SERVER: Node = HOSTS;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` once the job trains on all hosts, of which the last is a spot host.
fn on_a_job(phase_ms_max: u64, script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, spot_hosts: 1, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) =
        (HOSTS, 2, phase_ms_max);
    (scenario.weather.network_ms_max, scenario.weather.disk_ms_max) = (3, 3);
    SIMULATOR.run_script(1, &scenario, &[], |cluster| {
        cluster.answers_while_computing = true;
        cluster.wait_until("it runs", |it| it.job("job").is_some_and(|job| job.hosts.len() == HOSTS));
        await_steps(cluster, 3);
        script(cluster);
    });
}

fn position(cluster: &Scripted<'_>) -> Position {
    Position::of(&cluster.record("jobs/job").unwrap()).unwrap()
}

/// Returns in the millisecond of the last one's swap.
fn await_steps(cluster: &mut Scripted<'_>, count: u64) {
    let step = position(cluster).step + count;
    cluster.poll_until("steps are saved", 1, |it| position(it).step >= step);
}

fn restart_the_server(cluster: &mut Scripted<'_>, after_ms: u64) {
    cluster.disrupt(&[SERVER], Disruption::Kill);
    cluster.wait(after_ms);
    cluster.revive(SERVER);
}

fn assert_goes_on_in_its_generation(
    cluster: &mut Scripted<'_>,
    what: &str,
    faults: impl FnOnce(&mut Scripted<'_>),
) {
    let before = position(cluster).generation;
    faults(cluster);
    await_steps(cluster, 4);
    assert_eq!(position(cluster).generation, before, "{what}");
    cluster.verify("job");
}

fn state_of(cluster: &mut Scripted<'_>, host: Node) -> HostState {
    cluster.ask(20_000, |leader| async move { leader.list_hosts() }).unwrap()[host].state
}

/// A process acts at most once in a millisecond, so this kills it after each of its messages.
#[test]
fn a_leader_that_dies_at_any_moment_of_a_step_costs_no_generation() {
    let mut step_ms = 0;
    on_a_job(3, |cluster| {
        let began_s = cluster.now_s();
        await_steps(cluster, 1);
        step_ms = (1e3 * (cluster.now_s() - began_s)).round() as u64;
    });
    (0..=step_ms).into_par_iter().for_each(|at_ms| {
        on_a_job(3, |cluster| {
            assert_goes_on_in_its_generation(cluster, &format!("killed after {at_ms} ms"), |cluster| {
                cluster.wait(at_ms);
                restart_the_server(cluster, 0);
            });
        });
    });
}

#[test]
fn nor_does_one_that_dies_at_any_moment_of_its_takeover() {
    // This lasts from its first revision until it commits a step that has not had to wait for it.
    let begin_takeover = |cluster: &mut Scripted<'_>| {
        restart_the_server(cluster, 200);
        let register = cluster.record("register");
        cluster.poll_until("it writes a revision", 1, |it| it.record("register") != register);
    };
    let mut takeover_ms = 0;
    on_a_job(3, |cluster| {
        begin_takeover(cluster);
        let began_s = cluster.now_s();
        await_steps(cluster, 1);
        takeover_ms = (1e3 * (cluster.now_s() - began_s)).round() as u64;
    });
    (0..=takeover_ms).into_par_iter().for_each(|at_ms| {
        on_a_job(3, |cluster| {
            assert_goes_on_in_its_generation(cluster, &format!("killed after {at_ms} ms"), |cluster| {
                begin_takeover(cluster);
                cluster.wait(at_ms);
                restart_the_server(cluster, 0);
            });
        });
    });
}

#[test]
fn a_change_of_leader_is_an_interruption_only_if_a_step_has_waited_for_it() {
    on_a_job(2500, |cluster| {
        await_steps(cluster, 10);
        assert_goes_on_in_its_generation(cluster, "a short absence", |cluster| {
            cluster.wait(100);
            restart_the_server(cluster, 0);
        });
        let job = cluster.job("job").unwrap();
        assert_eq!((job.recoveries, job.recovering), (Vec::new(), None));

        assert_goes_on_in_its_generation(cluster, "a long absence", |it| restart_the_server(it, 100_000));
        let recoveries = cluster.job("job").unwrap().recoveries;
        assert!(matches!(&recoveries[..], [only] if only.seconds > 70.0), "{recoveries:?}");
    });
}

#[test]
fn a_generation_that_has_lost_a_member_meanwhile_is_restarted_once() {
    on_a_job(100, |cluster| {
        let before = position(cluster).generation;
        cluster.disrupt(&[2], Disruption::Kill);
        restart_the_server(cluster, 1000);
        cluster.revive(2);
        await_steps(cluster, 4);
        assert_eq!(position(cluster).generation, before + 1);
        cluster.verify("job");
    });
}

/// Whether a step is committed without its copies, after its shards have gone while there was no leader.
fn commits_a_step_that_has_lost_files() -> bool {
    let mut has_committed = false;
    on_a_job(100, |cluster| {
        cluster.wait(50);
        cluster.disrupt(&[SERVER], Disruption::Kill);
        cluster.wait(5000);
        let step = position(cluster).step;
        for host in 0..HOSTS {
            let mut files = cluster.files(host);
            files.retain(|name, _| {
                FileId::parse(name).is_none_or(|id| id.kind != Kind::Shard || id.step <= step)
            });
            cluster.replace_files(host, files);
        }
        cluster.revive(SERVER);
        await_steps(cluster, 3);
        let history = cluster.recorder().history();
        has_committed = history.iter().any(|it| matches!(it.seen, Seen::Copies { disks: 0 | 1, .. }));
        if has_committed {
            cluster.violations.clear();
        }
    });
    has_committed
}

#[test]
fn a_prepared_step_that_has_lost_files_is_computed_again() {
    assert!(!commits_a_step_that_has_lost_files());
    plant(Some(Bug::TrustsAnAdoptedStep));
    assert!(commits_a_step_that_has_lost_files());
}

/// Whether a generation saves steps after a leader that never heard its hosts has fenced it, and the store has forgotten that.
fn revives_a_fenced_generation() -> bool {
    let mut scenario = Scenario { hosts_wanted: 1, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (HOSTS, 2, 100);
    let mut is_revived = false;
    SIMULATOR.run_script(1, &scenario, &[], |cluster| {
        cluster.wait_until("it runs", |it| it.job("job").is_some_and(|job| job.saved_step > 3));
        let member = cluster.job("job").unwrap().hosts[0].as_str()[1..].parse().unwrap();
        let (store, cut) = (cluster.layout().store().start, [(member, SERVER), (SERVER, member)]);
        cluster.disrupt(&[SERVER], Disruption::Kill);
        cluster.wait(3000);
        let (backup, fenced) = (cluster.files(store), position(cluster).generation);

        cluster.cut(&cut);
        cluster.revive(SERVER);
        cluster.ask(60_000, |_| async { Ok(()) }).unwrap();
        cluster.disrupt(&[SERVER], Disruption::Kill);
        cluster.wait(1000);
        assert!(position(cluster).generation > fenced);

        cluster.replace_files(store, backup);
        cluster.mend(&cut);
        cluster.revive(SERVER);
        await_steps(cluster, 3);
        is_revived = position(cluster).generation == fenced;
    });
    is_revived
}

#[test]
fn a_fenced_generation_is_not_adopted_from_a_store_that_has_gone_back() {
    assert!(!revives_a_fenced_generation());
    plant(Some(Bug::AdoptsAFencedGeneration));
    assert!(revives_a_fenced_generation());
}

/// The promises that are broken if the last leader's pause reaches the store only after the next has read the record.
fn broken_by_a_late_fence() -> Vec<Promise> {
    let mut broken = Vec::new();
    on_a_job(2500, |cluster| {
        let generation = position(cluster).generation;
        cluster.begin_request(async |leader: Leader| {
            leader.set_desired_state(&"job".parse().unwrap(), DesiredState::Pause).await
        });
        let let_through = cluster.hold_next_order("jobs/job");
        cluster.give_up_request();
        restart_the_server(cluster, 0);
        let register = cluster.record("register");
        cluster.poll_until("it writes a revision", 1, |it| it.record("register") != register);
        let_through();
        assert_eq!(position(cluster).generation, generation + 1);
        cluster.wait(60_000);
        broken.extend(cluster.violations.drain(..).map(|violation| violation.promise));
    });
    broken
}

#[test]
fn a_commit_without_fencing_is_caught() {
    assert_eq!(broken_by_a_late_fence(), []);
    plant(Some(Bug::NoFencing));
    assert!(broken_by_a_late_fence().contains(&Promise::NeverGoesBack));
}

#[test]
fn a_slow_host_stays_set_aside_until_it_has_healed() {
    on_a_job(100, |cluster| {
        let slow = Ailment::SlowDisk { sync_ms: 1000 };
        await_steps(cluster, 20);
        cluster.set_ailing(2, slow, true);
        cluster.wait_until("it is left out", |it| it.job("job").unwrap().hosts.len() < HOSTS);
        await_steps(cluster, 3);
        assert_goes_on_in_its_generation(cluster, "the slow host has rejoined", |cluster| {
            restart_the_server(cluster, 1000);
            cluster.wait(60_000);
        });
        assert_eq!(state_of(cluster, 2), HostState::SetAside);
        cluster.set_ailing(2, slow, false);
        cluster.wait_until("it is taken back", |it| it.job("job").unwrap().hosts.len() == HOSTS);
    });
}

#[test]
fn a_spot_host_stays_drained_until_it_has_gone() {
    on_a_job(100, |cluster| {
        let drain = async |leader: Leader| leader.drain(&"h4".parse().unwrap(), true).await;
        cluster.ask(10_000, drain).unwrap();
        restart_the_server(cluster, 1000);
        cluster.wait(20_000);
        assert_eq!(state_of(cluster, 4), HostState::Drained);

        cluster.disrupt(&[4], Disruption::Kill);
        restart_the_server(cluster, 1000);
        cluster.wait(70_000);
        cluster.revive(4);
        cluster.wait_until("a new host of its name trains", |it| it.job("job").unwrap().hosts.len() == HOSTS);
    });
}

#[test]
fn a_new_leader_does_not_begin_a_spot_hosts_minute_again() {
    on_a_job(100, |cluster| {
        let drain = async |leader: Leader| leader.drain(&"h4".parse().unwrap(), true).await;
        cluster.ask(10_000, drain).unwrap();
        cluster.disrupt(&[4], Disruption::Kill);
        cluster.wait(40_000);
        restart_the_server(cluster, 1000);
        cluster.wait(30_000);
        cluster.revive(4);
        cluster.wait(5000);
        assert!(!matches!(state_of(cluster, 4), HostState::Draining | HostState::Drained));
    });
}

#[test]
fn a_host_with_a_notice_waits_for_the_next_leader_until_that_has_run_out() {
    on_a_job(100, |cluster| {
        cluster.disrupt(&[SERVER], Disruption::Kill);
        assert!(cluster.give_notice(4, 25_000));
        cluster.wait(5000);
        assert!(!cluster.has_exited(4));
        cluster.revive(SERVER);
        cluster.wait(4000);
        assert!(cluster.has_exited(4));
        await_steps(cluster, 4);
        let recoveries = cluster.job("job").unwrap().recoveries;
        assert!(recoveries.iter().all(|it| !it.cause.contains("lost")), "{recoveries:?}");

        cluster.disrupt(&[SERVER], Disruption::Kill);
        assert!(cluster.give_notice(3, 25_000));
        cluster.wait(24_000);
        assert!(!cluster.has_exited(3));
        cluster.wait(2000);
        assert!(cluster.has_exited(3));
    });
}
