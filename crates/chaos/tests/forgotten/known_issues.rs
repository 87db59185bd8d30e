//! Histories in which a leader is still deceived. Each test is expected to fail; see the README's known issues.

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

/// N4. A leader without a quorum can write no revision, so the drain is in the store alone.
#[test]
#[should_panic(expected = "the drain was lost")]
fn a_drain_that_was_given_without_a_quorum_outlives_the_store() {
    run(HOSTS, &[], |cluster| {
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[0, 1, 2]);
        let drain = |leader: Leader| async move { leader.drain(&host_id(4), true).await };
        let is_confirmed = cluster.ask(LIMIT_MS, drain).is_some();
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(!is_confirmed || host_state(cluster, 4) == HostState::Drained, "the drain was lost");
    });
}

/// N5. The next leader cannot adopt the step, since both holders of a shard are away, and pauses the job before it.
#[test]
#[should_panic(expected = "a step was added after the pause")]
fn a_commit_that_arrives_after_the_store_went_back_adds_no_step_to_a_paused_job() {
    run_on(8, 8, &[], |cluster| {
        let let_through = cluster.hold_next_swap("jobs/job");
        let (step, leader, backup) = (cluster.committed_step().unwrap(), cluster.leader(), store(cluster));
        let with_manifest = manifest_holders(cluster, step + 1);
        let other = (0..8).rfind(|host| !with_manifest.contains(host)).unwrap();
        let files = Vec::from_iter(cluster.files(other).into_keys().filter_map(|name| FileId::parse(&name)));
        let shard = files.iter().find(|file| file.kind == Kind::Shard && file.step == step + 1).unwrap();
        let lost = [holders(cluster, |file| file == shard), vec![leader]].concat();
        cluster.disrupt(&lost, Disruption::Kill);
        assert!(order(cluster, "job", DesiredState::Pause));
        assert_eq!(status(cluster, "job").unwrap().unwrap().saved_step, step);
        crash(cluster, backup);
        let_through();
        start_all_but(cluster, &[]);
        let now = status(cluster, "job").unwrap().unwrap().saved_step;
        assert!(now == step, "a step was added after the pause");
    });
}

/// N100. It looks as if three hosts had never returned, and the leader had died with one of the other two.
#[test]
#[should_panic(expected = "it is Some(Paused)")]
fn one_old_disk_does_not_answer_for_a_pool_that_was_mostly_down_at_the_time_of_its_snapshot() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.disrupt(&[2, 3, 4], Disruption::Kill);
        cluster.wait(10_000);
        let (old_disk, backup) = (cluster.files(0), store(cluster));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(order(cluster, "job", DesiredState::Cancel));
        crash(cluster, backup);
        cluster.replace_files(0, old_disk);
        start_all_but(cluster, &[1, 2, 3, 4]);
        let state = status(cluster, "job").map(|it| it.unwrap().state);
        assert!(state.is_none_or(|it| it == JobState::Cancelled), "it is {state:?}");
    });
}

/// N103. Each refused change of the users makes a revision, so those of the lone host get the highest numbers.
#[test]
#[should_panic(expected = "the drain was lost")]
fn revisions_that_only_one_disk_took_do_not_undo_a_later_drain() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        let backup = store(cluster);
        cluster.disrupt(&[1, 2, 3, 4], Disruption::Kill);
        for number in 0..20 {
            let add = move |leader: Leader| async move {
                let account = Account { user: format!("u{number}"), is_admin: false };
                leader.add_account(blake3::hash(&[number]), &account).await
            };
            assert_eq!(cluster.ask(1500, add), None);
        }
        crash(cluster, backup);
        start_all_but(cluster, &[0]);
        assert!(cluster.order(Order::Drain(4), WATCH_MS));
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(host_state(cluster, 4) == HostState::Drained, "the drain was lost");
    });
}
