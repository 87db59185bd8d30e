//! Nothing is called lost or removed while a disk that the pool has not heard may have it.

use super::attempts::{max_hosts, set_max_hosts};
use super::*;

#[test]
fn a_resume_removes_no_part_of_a_step_until_the_emptied_hosts_are_forgotten() {
    for disks_return in [true, false] {
        run(HOSTS, &[], |cluster| {
            await_shown(cluster, 20);
            crash(cluster, Files::new());
            let shown = cluster.recorder().newest().unwrap().step;
            let emptied = holders(cluster, |file| file.kind == Kind::Manifest);
            let disks = Vec::from_iter(emptied.iter().map(|&host| cluster.files(host)));
            emptied.iter().for_each(|&host| cluster.replace_files(host, Files::new()));
            // The second leader finds a revision on every disk.
            for _ in 0..2 {
                crash(cluster, Files::new());
                start_all_but(cluster, &[]);
                cluster.wait(WATCH_MS);
                assert!(matches!(state(cluster, "job"), Err(LeaderError::Lost(_))));
                assert!(!order(cluster, "job", DesiredState::Run));
            }
            cluster.disrupt(&emptied, Disruption::Kill);
            for (host, files) in emptied.into_iter().zip(disks) {
                if disks_return {
                    cluster.replace_files(host, files);
                } else {
                    let forget = move |leader: Leader| async move { leader.forget(&host_id(host)).await };
                    assert!(cluster.ask(LIMIT_MS, forget).is_some());
                }
            }
            start_all_but(cluster, &[]);
            cluster.wait(WATCH_MS);
            assert!(order(cluster, "job", DesiredState::Run));
            assert!(!disks_return || status(cluster, "job").unwrap().unwrap().saved_step >= shown);
        });
    }
}

/// The stable hosts only store, and the job has shown step 20.
fn with_spot_hosts(stable: usize, script: impl FnOnce(&mut Scripted<'_>) -> u64) {
    let host_count = stable + 2;
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, racks: host_count, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        (cluster.expected_hosts, cluster.storage_only) = (Some(stable), (0..stable).collect());
        restart_all_but(cluster, &[]);
        await_shown(cluster, 20);
        assert_eq!(cluster.violations, []);
        let wiped_step = script(cluster);
        // A record that is rebuilt looks like a commit, and the script has wiped the stable copies of its step.
        let wiped = format!(", step {wiped_step} has ");
        cluster
            .violations
            .retain(|it| !(it.detail.contains(&wiped) && it.detail.ends_with("on no stable host")));
    });
}

#[test]
fn a_new_leader_gives_no_step_up_that_a_silent_spot_host_has() {
    for loses_the_store in [false, true] {
        with_spot_hosts(3, |cluster| {
            let kept = if loses_the_store { Files::new() } else { store(cluster) };
            let step = cluster.committed_step().unwrap();
            crash(cluster, kept);
            let (shown, since_s) = (cluster.recorder().newest().unwrap().step, cluster.now_s());
            let [stable, spot @ (3 | 4)] = manifest_holders(cluster, step)[..] else {
                panic!("no spot host has it")
            };
            cluster.replace_files(stable, Files::new());
            start_all_but(cluster, &[spot]);
            let says_lost = async |leader: Leader| {
                let answers = (
                    leader.status(&id("job")).map(|it| it.reason),
                    leader.open(&id("job"), None).await.err(),
                );
                let is_lost = format!("{answers:?}").contains("data was lost");
                is_lost.then_some(()).ok_or(LeaderError::Deposed)
            };
            assert_eq!(cluster.ask(WATCH_MS, says_lost), None);
            start_all_but(cluster, &[]);
            await_shown(cluster, shown + 2);
            assert_not_set_back(cluster, since_s, shown, false);
            step
        });
    }
}

#[test]
fn an_order_that_one_stable_host_and_the_spot_hosts_confirmed_outlives_that_disk_and_the_store() {
    with_spot_hosts(2, |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.disrupt(&[0], Disruption::Kill);
        assert!(cluster.ask(LIMIT_MS, |leader| set_max_hosts(leader, 2)).is_some());
        let step = cluster.committed_step().unwrap();
        crash(cluster, Files::new());
        cluster.replace_files(1, Files::new());
        start_all_but(cluster, &[2, 3]);
        assert!(cluster.ask(LIMIT_MS, max_hosts).is_none_or(|hosts| hosts == Some(2)));
        start_all_but(cluster, &[]);
        assert_eq!(cluster.ask(LIMIT_MS, max_hosts), Some(Some(2)));
        step
    });
}
