//! A folder that somebody has restored is not durable until it is synced, and a host must not rely on them for that.
//! Nor may it vote before it has caught up.

use trimtab_chaos::nemesis::{Disruption, Layout, Node, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_coordinator::{DesiredState, JobState, JobView, Leader};

const HOSTS: [usize; 2] = [0, 1];

fn save_more_steps(cluster: &mut Scripted<'_>, count: u64) {
    let step = cluster.committed_step().unwrap_or(0) + count;
    cluster.poll_until("more steps are saved", 10, |it| it.committed_step() >= Some(step));
}

#[test]
fn steps_saved_on_restored_folders_survive_a_loss_of_power() {
    let simulator = Simulator::new().unwrap();
    for (seed, snapshot_every) in [(0, None), (1, Some(8))] {
        let mut scenario = Scenario { hosts_wanted: 2, snapshot_every, ..Scenario::clean(0) };
        (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (2, 2, 100);
        simulator.run_script(seed, &scenario, &["save.keep_every=5"], |cluster| {
            save_more_steps(cluster, 6);
            cluster.disrupt(&HOSTS, Disruption::Kill);
            cluster.wait(5000);
            for host in HOSTS {
                cluster.restore_without_sync(host);
                cluster.revive(host);
            }
            save_more_steps(cluster, 1);
            cluster.disrupt(&HOSTS, Disruption::CutPower);
            HOSTS.into_iter().for_each(|host| cluster.revive(host));
            save_more_steps(cluster, 2);
            cluster.verify("job");
        });
    }
}

/// K2, which is expected to fail: the power goes before either host has seen that its files were replaced.
#[test]
#[should_panic(expected = "waited in vain")]
fn steps_survive_a_loss_of_power_in_the_moment_of_a_restore_under_running_hosts() {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (2, 2, 100);
    Simulator::new().unwrap().run_script(0, &scenario, &[], |cluster| {
        save_more_steps(cluster, 6);
        HOSTS.into_iter().for_each(|host| cluster.restore_without_sync(host));
        cluster.disrupt(&HOSTS, Disruption::CutPower);
        HOSTS.into_iter().for_each(|host| cluster.revive(host));
        save_more_steps(cluster, 2);
    });
}

fn status(cluster: &mut Scripted<'_>) -> Option<JobView> {
    cluster.ask(60_000, |leader: Leader| async move { leader.status(&"job".parse().unwrap()) })
}

/// Backs up a pool of four hosts, cancels its job, and restores the store and the hosts `restored` while all are down.
fn with_restored(restored: &[Node], script: impl FnOnce(&mut Scripted<'_>, u64)) {
    let mut scenario = Scenario { hosts_wanted: 4, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, server_count: 1, racks: 2, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    Simulator::new().unwrap().run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        let layout = cluster.layout();
        save_more_steps(cluster, 3);
        let nodes = restored.iter().copied().chain(layout.store());
        let backups = Vec::from_iter(nodes.map(|node| (node, cluster.files(node))));
        if restored.len() < layout.host_count {
            save_more_steps(cluster, 5);
            let cancel = |leader: Leader| async move {
                leader.set_desired_state(&"job".parse().unwrap(), DesiredState::Cancel).await
            };
            cluster.ask(30_000, cancel).unwrap();
        }
        let step = cluster.committed_step().unwrap();
        cluster.disrupt(&Vec::from_iter(layout.all()), Disruption::Kill);
        backups.into_iter().for_each(|(node, files)| cluster.restore_backup(node, files));
        restored
            .iter()
            .copied()
            .chain(layout.store())
            .chain(layout.servers())
            .for_each(|node| cluster.revive(node));
        script(cluster, step);
    });
}

#[test]
fn a_restored_half_of_the_pool_waits_for_the_other_half() {
    with_restored(&[0, 2], |cluster, step| {
        assert!(status(cluster).is_none());
        // A restart does not make them look current.
        let machine = [0, 2, cluster.leader()];
        cluster.disrupt(&machine, Disruption::CutPower);
        machine.into_iter().for_each(|node| cluster.revive(node));
        assert!(status(cluster).is_none());
        [1, 3].into_iter().for_each(|host| cluster.revive(host));
        let job = status(cluster).unwrap();
        assert_eq!((job.state, cluster.committed_step()), (JobState::Cancelled, Some(step)));
    });
}

#[test]
fn a_pool_that_was_restored_whole_starts_by_itself_and_its_hosts_vote_again() {
    with_restored(&[0, 1, 2, 3], |cluster, _| {
        save_more_steps(cluster, 3);
        cluster.wait(15_000);
        let server = cluster.leader();
        cluster.disrupt(&[3, server], Disruption::Kill);
        cluster.revive(server);
        save_more_steps(cluster, 3);
    });
}

#[test]
fn restored_hosts_do_not_answer_for_those_that_joined_after_the_backup() {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, server_count: 1, racks: 2, copies: 2, ..scenario.layout };
    Simulator::new().unwrap().run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        let (layout, later) = (cluster.layout(), [2, 3]);
        // The pool begins with two hosts.
        cluster.expected_hosts = Some(2);
        cluster.disrupt(&[2, 3, layout.servers().start], Disruption::Kill);
        cluster.revive(layout.servers().start);
        save_more_steps(cluster, 3);
        let backups = [0, 1, layout.store().start].map(|node| (node, cluster.files(node)));
        later.into_iter().for_each(|host| cluster.revive(host));
        cluster.expected_hosts = Some(4);
        cluster.wait(5000);
        let cancel = |leader: Leader| async move {
            leader.set_desired_state(&"job".parse().unwrap(), DesiredState::Cancel).await
        };
        cluster.ask(30_000, cancel).unwrap();

        cluster.disrupt(&Vec::from_iter(layout.all()), Disruption::Kill);
        backups.into_iter().for_each(|(node, files)| cluster.restore_backup(node, files));
        layout.all().filter(|node| !later.contains(node)).for_each(|node| cluster.revive(node));
        assert!(status(cluster).is_none());
        later.into_iter().for_each(|host| cluster.revive(host));
        cluster.wait(30_000);
        assert!(status(cluster).is_none_or(|job| job.state != JobState::Running));
    });
}
