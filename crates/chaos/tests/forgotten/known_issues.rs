//! Histories in which a leader is still deceived, or withholds a job for no need. Each test is expected to fail; see the README's known issues.

use super::steps::{crash_in_a_commit, hide_the_next_manifest};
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

/// N664. The history of N660, but both holders of a shard of the saved step are away too. They return with their disks whole.
#[test]
#[should_panic(expected = "data was lost")]
fn a_job_that_waits_for_its_saved_step_is_not_lost_to_a_step_that_was_passed_over() {
    run_on(8, 7, &[], |cluster| {
        let (step, before, after) = crash_in_a_commit(cluster);
        let with_manifest = manifest_holders(cluster, step + 1);
        let dead = hide_the_next_manifest(cluster, step);
        let files =
            (0..8).flat_map(|host| cluster.files(host).into_keys()).filter_map(|it| FileId::parse(&it));
        let late = files
            .filter(|file| file.kind == Kind::Shard && file.step == step)
            .map(|shard| holders(cluster, |file| *file == shard))
            .find(|hosts| hosts.iter().all(|host| !with_manifest.contains(host)))
            .unwrap();
        crash(cluster, before);
        start_all_but(cluster, &[late, vec![dead]].concat());
        cluster.wait(WATCH_MS);
        assert!(
            cluster.ask(LIMIT_MS, move |leader| async move { leader.forget(&host_id(dead)).await }).is_some()
        );
        cluster.wait(WATCH_MS);
        let shown = cluster.ask(WATCH_MS, |leader| async move { leader.status(&id("job")) });
        assert_eq!(shown.map(|it| it.saved_step), Some(step));

        crash(cluster, after);
        start_all_but(cluster, &[dead]);
        cluster.wait(WATCH_MS);
        let view = cluster.job("job").unwrap();
        assert!(view.saved_step > step + 1, "it stays at step {}: {:?}", view.saved_step, view.reason);
    });
}

/// N665. The store and a step's manifests are lost, and the owner resumes the job from its start. The store is then restored.
#[test]
#[should_panic(expected = "the step that was given up is back")]
fn a_lost_step_that_a_resume_gave_up_does_not_come_back_with_an_old_store() {
    run_on(6, 3, &[], |cluster| {
        await_shown(cluster, 20);
        let (lost, backup) = (cluster.committed_step().unwrap(), store(cluster));
        crash(cluster, Files::new());
        (0..6).for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Manifest));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(matches!(state(cluster, "job"), Err(LeaderError::Lost(_))));
        assert!(order(cluster, "job", DesiredState::Run));
        cluster.poll_until("it saves steps again", 1, |it| it.committed_step().is_some_and(|step| step >= 4));
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let paused_at = status(cluster, "job").unwrap().unwrap().saved_step;
        assert!(paused_at < lost && problems(cluster, "job").is_empty());

        crash(cluster, backup);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        let view = cluster.job("job").unwrap();
        assert!(view.saved_step != lost, "the step that was given up is back: {:?}", view.reason);
        assert_eq!((view.saved_step, problems(cluster, "job")), (paused_at, vec![]));
    });
}

/// N663. The job waits for a dead host, so the shards of its unsaved step stay. Then the servers restart.
#[test]
#[should_panic(expected = "too few hosts could store the last change")]
fn a_job_that_waits_on_full_disks_keeps_its_status_when_the_servers_restart() {
    run(HOSTS, &["min_hosts=5"], |cluster| {
        let step = cluster.committed_step().unwrap() + 1;
        let is_unsaved = |file: &FileId| file.kind == Kind::Shard && file.step > step;
        cluster.poll_until("a step is being saved", 1, |it| !holders(it, is_unsaved).is_empty());
        let dead = (0..HOSTS).rfind(|host| *host != holders(cluster, is_unsaved)[0]).unwrap();
        cluster.disrupt(&[dead], Disruption::Kill);
        (0..HOSTS).for_each(|host| cluster.set_full(host, true));
        cluster.wait(WATCH_MS);
        assert_eq!(state(cluster, "job").unwrap(), JobState::Stalled);

        let servers = Vec::from_iter(cluster.layout().servers());
        cluster.disrupt(&servers, Disruption::Kill);
        start_all_but(cluster, &[dead]);
        cluster.wait(WATCH_MS);
        let answer = cluster.ask(WATCH_MS, |leader| async move { Ok(leader.status(&id("job")).map(drop)) });
        answer.unwrap().unwrap_or_else(|error| panic!("it has no status: {error}"));
    });
}
