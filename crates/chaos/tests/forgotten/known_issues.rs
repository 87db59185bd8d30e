//! Histories in which a leader is still deceived, or withholds a job for no need. Each test is expected to fail; see the README's known issues.

use super::*;

/// N1. Two hosts of five must go on alone, and so must a new leader with the other three.
#[test]
#[should_panic(expected = "it is Some(Paused)")]
fn a_cancel_is_not_confirmed_by_two_hosts_of_five() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let backup = store(cluster);
        cluster.disrupt(&[0, 1, 2], Disruption::Kill);
        cluster.wait(10_000);
        let is_confirmed = order(cluster, "job", DesiredState::Cancel);
        crash(cluster, backup);
        start_all_but(cluster, &[3, 4]);
        let state = status(cluster, "job").map(|it| it.unwrap().state);
        assert!(!is_confirmed || state.is_none_or(|it| it == JobState::Cancelled), "it is {state:?}");
    });
}

/// N2. It looks as if one host had died and another had returned, with no other fault.
#[test]
#[should_panic(expected = "a client was told")]
fn one_old_disk_of_three_takes_no_step_away_while_the_other_two_change_places() {
    run_on(3, 2, &[], |cluster| {
        let [old, knowing] = manifest_holders(cluster, 3)[..] else { panic!("there are two copies") };
        cluster.disrupt(&[3 - old - knowing], Disruption::Kill);
        cluster.wait(LIMIT_MS);
        let (old_disk, backup) = (cluster.files(old), store(cluster));
        let step = cluster.committed_step().unwrap() + 50;
        let shown = await_shown(cluster, step);
        crash(cluster, backup);
        cluster.replace_files(old, old_disk);
        let since_s = cluster.now_s();
        start_all_but(cluster, &[knowing]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, true);
    });
}

/// N3. It is the pool as it was at that time.
#[test]
#[should_panic(expected = "a client was told")]
fn a_snapshot_of_every_machine_takes_no_step_away() {
    run(HOSTS, &[], |cluster| {
        let (disks, backup) = (Vec::from_iter((0..HOSTS).map(|host| cluster.files(host))), store(cluster));
        let shown = await_shown(cluster, 50);
        crash(cluster, backup);
        disks.into_iter().enumerate().for_each(|(host, files)| cluster.replace_files(host, files));
        let since_s = cluster.now_s();
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, true);
    });
}

/// N1, for the hosts that were present at the time of the store's backup. The pool must go on with two of those three.
#[test]
#[should_panic(expected = "it is Some(Paused)")]
fn two_old_disks_do_not_answer_for_a_pool_that_was_mostly_down_at_the_time_of_their_snapshot() {
    run_on(7, 3, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.disrupt(&[3, 4, 5, 6], Disruption::Kill);
        cluster.wait(10_000);
        let (old_disks, backup) = ([0, 1].map(|host| cluster.files(host)), store(cluster));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(order(cluster, "job", DesiredState::Cancel));
        crash(cluster, backup);
        old_disks.into_iter().enumerate().for_each(|(host, files)| cluster.replace_files(host, files));
        start_all_but(cluster, &[2, 3, 4, 5, 6]);
        let state = status(cluster, "job").map(|it| it.unwrap().state);
        assert!(state.is_none_or(|it| it == JobState::Cancelled), "it is {state:?}");
    });
}

/// N1, for a pool that has grown. It looks as if the pool still had two hosts, and the leader had died with one.
#[test]
#[should_panic(expected = "it is Some(Paused)")]
fn a_host_that_missed_the_growth_of_its_pool_does_not_answer_for_it() {
    run(2, &[], |cluster| {
        cluster.disrupt(&[2, 3, 4], Disruption::Kill);
        for host in 2..HOSTS {
            let forget = move |leader: Leader| async move { leader.forget(&host_id(host)).await };
            assert!(cluster.ask(LIMIT_MS, forget).is_some());
        }
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let backup = store(cluster);
        cluster.disrupt(&[0], Disruption::Kill);
        start_all_but(cluster, &[0]);
        cluster.wait(WATCH_MS);
        assert!(order(cluster, "job", DesiredState::Cancel));
        crash(cluster, backup);
        start_all_but(cluster, &[1, 2, 3, 4]);
        let state = status(cluster, "job").map(|it| it.unwrap().state);
        assert!(state.is_none_or(|it| it == JobState::Cancelled), "it is {state:?}");
    });
}
