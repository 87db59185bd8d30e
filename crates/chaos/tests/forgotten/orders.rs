//! An order that was confirmed outlives the store, and one that was not undoes nothing.

use super::*;

/// One host's disk is slow while `confirm` is answered, and then the store is lost. No disk loses anything.
fn with_a_slow_disk(cluster: &mut Scripted<'_>, confirm: impl FnOnce(&mut Scripted<'_>) -> bool) {
    cluster.set_ailing(0, SLOW_DISK, true);
    assert!(confirm(cluster), "one slow disk of five must not keep an order from being confirmed");
    crash(cluster, Files::new());
    cluster.set_ailing(0, SLOW_DISK, false);
    start_all_but(cluster, &[]);
}

#[test]
fn a_cancel_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        with_a_slow_disk(cluster, |it| order(it, "job", DesiredState::Cancel));
        assert_eq!(state(cluster, "job"), Ok(JobState::Cancelled));
    });
}

#[test]
fn a_pause_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        with_a_slow_disk(cluster, |it| order(it, "job", DesiredState::Pause));
        assert_eq!(state(cluster, "job"), Ok(JobState::Paused));
    });
}

#[test]
fn a_resume_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        with_a_slow_disk(cluster, |it| order(it, "job", DesiredState::Run));
        assert_ne!(state(cluster, "job"), Ok(JobState::Paused));
    });
}

#[test]
fn a_delete_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        with_a_slow_disk(cluster, |it| order(it, "job", DesiredState::Delete));
        let state = state(cluster, "job");
        assert!(matches!(state, Err(LeaderError::NotFound(_))), "a deleted job is {state:?}");
    });
}

#[test]
fn a_submission_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        with_a_slow_disk(cluster, |it| submit(it, "second", &["min_hosts=9", "hosts=9"]));
        assert_eq!(state(cluster, "second"), Ok(JobState::Queued));
    });
}

#[test]
fn a_new_save_interval_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        with_a_slow_disk(cluster, |it| submit(it, "job", &["save.keep_every=2"]));
        let view = status(cluster, "job").unwrap().unwrap();
        assert_eq!(
            view.submission.job.spec.save.keep_every,
            cluster.job_file(&["save.keep_every=2"]).spec.save.keep_every
        );
    });
}

#[test]
fn a_fork_outlives_the_store_though_one_disk_was_slow() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        with_a_slow_disk(cluster, |it| {
            it.fork(("job", None), "fork", &["min_hosts=9", "hosts=9"], |_| ());
            true
        });
        cluster.wait(WATCH_MS);
        let has_state = |it: &FileId| it.job == id("fork") && it.kind == Kind::Shard;
        assert_ne!(holders(cluster, has_state), [0; 0], "the fork's files were swept away");
        assert_eq!(problems(cluster, "fork"), [""; 0]);
    });
}

/// The host need not be slow. A frozen one stays connected for four seconds.
#[test]
fn a_cancel_outlives_the_store_and_one_frozen_host() {
    run(HOSTS, &[], |cluster| {
        cluster.disrupt(&[0], Disruption::Freeze);
        assert!(order(cluster, "job", DesiredState::Cancel));
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        assert_eq!(state(cluster, "job"), Ok(JobState::Cancelled));
    });
}

fn add_eve(cluster: &mut Scripted<'_>) {
    let add = async |leader: Leader| {
        leader.add_account(blake3::hash(b"eve"), &Account { user: "eve".into(), is_admin: true }).await
    };
    assert_eq!(cluster.ask(LIMIT_MS, add), Some(true));
}

fn is_accepted(cluster: &mut Scripted<'_>) -> Option<bool> {
    cluster.ask(WATCH_MS, |leader| async move { Ok(leader.account(blake3::hash(b"eve"))?.is_some()) })
}

/// The hosts are `disturbed` while a token is revoked. Then the store goes back, and all but those `away` start.
fn revoke(disturb: impl Fn(&mut Scripted<'_>, bool), away: &[Node]) {
    run(HOSTS, &[], |cluster| {
        add_eve(cluster);
        let backup = store(cluster);
        disturb(cluster, true);
        cluster.wait(10_000);
        let revoked = cluster.ask(LIMIT_MS, |leader| async move { leader.revoke_account("eve").await });
        crash(cluster, backup);
        disturb(cluster, false);
        start_all_but(cluster, away);
        assert!(revoked.is_none() || is_accepted(cluster) != Some(true), "a revoked token works again");
    });
}

#[test]
fn a_revocation_is_not_confirmed_while_no_host_is_up() {
    revoke(|it, _| it.disrupt(&[0, 1, 2, 3, 4], Disruption::Kill), &[]);
}

#[test]
fn a_revocation_is_not_confirmed_while_no_disk_takes_it() {
    revoke(|it, is_full| (0..HOSTS).for_each(|host| it.set_full(host, is_full)), &[]);
}

#[test]
fn a_revocation_is_not_confirmed_by_one_host_of_five() {
    revoke(|it, _| it.disrupt(&[1, 2, 3, 4], Disruption::Kill), &[0]);
}

#[test]
fn a_drain_outlives_the_store() {
    run(HOSTS, &[], |cluster| {
        assert!(cluster.order(Order::Drain(4), 300_000));
        cluster.wait(WATCH_MS);
        let member = cluster.layout().store().start;
        cluster.replace_files(member, Files::new());
        cluster.wait(WATCH_MS);
        assert_eq!(host_state(cluster, 4), HostState::Drained);
    });
}

/// The servers know that there are five hosts, and hear only one, whose disk is empty.
fn with_one_empty_host(cluster: &mut Scripted<'_>) {
    crash(cluster, Files::new());
    cluster.replace_files(4, Files::new());
    cluster.expected_hosts = Some(HOSTS);
    start_all_but(cluster, &[0, 1, 2, 3]);
}

#[test]
fn one_empty_disk_does_not_make_the_queue_empty() {
    run(HOSTS, &[], |cluster| {
        with_one_empty_host(cluster);
        let queue = cluster.ask(WATCH_MS, |leader| async move { Ok(leader.queue()?.len()) });
        assert_ne!(queue, Some(0), "the queue was shown as empty");
    });
}

#[test]
fn one_empty_disk_does_not_let_a_repeated_submission_begin_again() {
    run(HOSTS, &[], |cluster| {
        with_one_empty_host(cluster);
        let since_s = cluster.now_s();
        submit(cluster, "job", &["save.keep_every=0"]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, 3, false);
    });
}

/// An order that was never confirmed has the same version as a later one that was.
#[test]
fn an_order_that_was_never_confirmed_does_not_undo_a_later_cancel() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let backup = store(cluster);
        // A new setting reaches one disk, and then everything stops.
        let job = cluster.job_file(&["save.keep_every=1000000"]);
        let answer = cluster.begin_request(move |leader| {
            let job = job.clone();
            async move { leader.submit(&id("job"), "ada", job).await }
        });
        let has_it = |it: &Scripted<'_>| holders(it, |file| file.kind == Kind::Submission && file.step == 3);
        cluster.poll_until("one disk has it", 1, |it| !has_it(it).is_empty());
        crash(cluster, backup);
        cluster.give_up_request();
        let away = has_it(cluster);
        assert!(answer.lock().is_none());

        start_all_but(cluster, &away);
        assert!(order(cluster, "job", DesiredState::Cancel));
        cluster.wait(WATCH_MS);
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        assert_eq!(state(cluster, "job"), Ok(JobState::Cancelled));
    });
}

/// One machine had the store and half of the disks, and the other's hosts are late.
#[test]
fn no_number_of_empty_disks_makes_a_pool_new_while_an_expected_host_is_away() {
    for away in [&[0, 1][..], &[0]] {
        run_on(4, 2, &[], |cluster| {
            crash(cluster, Files::new());
            (0..4)
                .filter(|host| !away.contains(host))
                .for_each(|host| cluster.replace_files(host, Files::new()));
            cluster.expected_hosts = Some(4);
            start_all_but(cluster, away);
            assert_eq!(cluster.ask(WATCH_MS, |leader| async move { Ok(leader.queue()?.len()) }), None);
            assert!(!submit(cluster, "job", &["seed=99"]), "another job was accepted under its id");
            start_all_but(cluster, &[]);
            assert!(status(cluster, "job").unwrap().unwrap().saved_step >= 3);
        });
    }
}

#[test]
fn a_standby_does_not_wait_for_the_hosts_that_were_forgotten_after_it_had_started() {
    run(2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.expected_hosts = Some(HOSTS);
        restart_all_but(cluster, &[]);
        for host in 3..HOSTS {
            assert!(drain(cluster, host, true));
            cluster.wait(15_000);
            cluster.disrupt(&[host], Disruption::Kill);
            assert!(
                cluster
                    .ask(LIMIT_MS, move |leader| async move { leader.forget(&host_id(host)).await })
                    .is_some()
            );
        }
        cluster.wait(15_000);
        let leader = cluster.leader();
        cluster.disrupt(&[leader], Disruption::Kill);
        assert!(matches!(status(cluster, "other"), Some(Err(LeaderError::NotFound(_)))));
    });
}

/// The servers expect only the hosts that are empty, so they take the pool for new. Then the others return.
#[test]
fn of_two_jobs_with_one_id_that_which_has_saved_steps_keeps_it() {
    run(2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        let before = status(cluster, "job").unwrap().unwrap();
        cluster.wait(WATCH_MS);
        let away = holders(cluster, |file| file.job == id("job"));
        crash(cluster, Files::new());
        (0..HOSTS)
            .filter(|host| !away.contains(host))
            .for_each(|host| cluster.replace_files(host, Files::new()));
        cluster.expected_hosts = Some(HOSTS - away.len());
        start_all_but(cluster, &away);
        assert!(submit(cluster, "job", &["seed=99", "min_hosts=9", "hosts=9"]));
        for wish in [DesiredState::Pause, DesiredState::Run, DesiredState::Pause] {
            assert!(order(cluster, "job", wish));
        }
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        let after = status(cluster, "job").expect("every host is here").unwrap();
        assert_eq!((after.saved_step, after.digest), (before.saved_step, before.digest));
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// The store and both copies of the submission are lost, and the steps are not.
#[test]
fn another_job_is_refused_the_id_of_steps_that_have_lost_their_record() {
    run(2, &[], |cluster| {
        let shown = cluster.recorder().newest().unwrap().step;
        crash(cluster, Files::new());
        (0..HOSTS).for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Submission));
        start_all_but(cluster, &[]);
        assert!(!submit(cluster, "job", &["seed=99"]), "another job was accepted under its id");
        assert!(submit(cluster, "job", &["save.keep_every=0"]));
        assert!(status(cluster, "job").unwrap().unwrap().saved_step >= shown);
    });
}

/// N855. The register says that the job had steps, and no present host can say whose they are.
#[test]
fn the_id_of_a_lost_job_is_not_given_away_while_the_hosts_with_its_manifests_are_away() {
    run(2, &[], |cluster| {
        let shown = cluster.recorder().newest().unwrap().step;
        crash(cluster, Files::new());
        (0..HOSTS).for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Submission));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        let away = holders(cluster, |file| file.kind == Kind::Manifest);
        cluster.disrupt(&away, Disruption::Kill);
        cluster.wait(WATCH_MS);
        assert!(!submit(cluster, "job", &["seed=99"]), "another job was accepted under its id");
        start_all_but(cluster, &[]);
        assert!(submit(cluster, "job", &["save.keep_every=0"]));
        assert!(status(cluster, "job").unwrap().unwrap().saved_step >= shown);
    });
}

#[test]
fn a_revocation_that_no_disk_has_taken_is_not_shown() {
    run(HOSTS, &[], |cluster| {
        add_eve(cluster);
        (0..HOSTS).for_each(|host| cluster.set_full(host, true));
        assert_eq!(cluster.ask(5000, |leader| async move { leader.revoke_account("eve").await }), None);
        let users = cluster.ask(LIMIT_MS, |leader| async move { Ok(leader.accounts()?.len()) });
        assert_ne!(users, Some(0), "an administrator would believe that it will last");
        assert_eq!(is_accepted(cluster), None, "the token must neither work nor be called revoked");
    });
}

#[test]
fn a_host_stays_forgotten_when_the_store_goes_back() {
    run(2, &[], |cluster| {
        let backup = store(cluster);
        cluster.disrupt(&[4], Disruption::Kill);
        assert!(cluster.ask(LIMIT_MS, |leader| async move { leader.forget(&host_id(4)).await }).is_some());
        crash(cluster, backup);
        start_all_but(cluster, &[4]);
        let hosts = |leader: Leader| async move { leader.check_informed().map(|()| leader.hosts().len()) };
        assert_eq!(cluster.ask(WATCH_MS, hosts), Some(HOSTS - 1));
    });
}

/// Two hosts have both copies of the order, and the older submission is still on a third.
#[test]
fn an_order_outlives_the_store_and_every_copy_of_its_submission() {
    for (wish, expected) in [(DesiredState::Cancel, Some(JobState::Cancelled)), (DesiredState::Delete, None)]
    {
        run(2, &[], |cluster| {
            let is_submission =
                |name: &String| FileId::parse(name).is_some_and(|it| it.kind == Kind::Submission);
            let mut older = cluster.files(holders(cluster, |file| file.kind == Kind::Submission)[0]);
            older.retain(|name, _| is_submission(name));
            assert!(order(cluster, "job", wish));
            crash(cluster, Files::new());
            (0..HOSTS).for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Submission));
            older.extend(cluster.files(4));
            cluster.replace_files(4, older);
            start_all_but(cluster, &[]);
            let view = status(cluster, "job").expect("every host is here").ok();
            assert_eq!(view.as_ref().map(|it| it.state), expected);
            assert!(view.is_none_or(|it| it.reason.unwrap().contains("its newest submission")));
        });
    }
}

/// The register has had several checkpoints since the oldest job was submitted.
#[test]
fn the_oldest_of_many_jobs_is_reported_lost_and_not_denied() {
    run(2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        let queued = cluster.job_file(&["min_hosts=9", "hosts=9"]);
        for batch in 0..6 {
            let queued = queued.clone();
            let submit_many = move |leader: Leader| {
                let queued = queued.clone();
                async move {
                    for number in 0..100 {
                        leader
                            .submit(&id(&format!("j{batch}-{number}")), &format!("u{batch}"), queued.clone())
                            .await?;
                    }
                    Ok(())
                }
            };
            assert!(cluster.ask(10 * WATCH_MS, submit_many).is_some());
        }
        cluster.wait(WATCH_MS);
        let files = Vec::from_iter(cluster.files(0).into_keys().filter_map(|name| FileId::parse(&name)));
        assert_eq!(files.iter().filter(|file| file.kind == Kind::JobList).count(), 1);
        assert!(files.iter().all(|file| file.kind != Kind::Register || file.bytes < 30_000), "{files:?}");
        for _ in 0..2 {
            crash(cluster, Files::new());
            (0..HOSTS).for_each(|host| unwrite(cluster, host, |_| true));
            start_all_but(cluster, &[]);
            let state = state(cluster, "job");
            assert!(matches!(state, Err(LeaderError::Lost(_))), "it is {state:?}");
            cluster.wait(WATCH_MS);
        }
    });
}

/// The order `unanswered` reaches one disk before everything stops. The store goes back, and that host stays away.
fn leave_on_an_absent_host(cluster: &mut Scripted<'_>, unanswered: DesiredState) {
    let backup = store(cluster);
    let version = status(cluster, "job").unwrap().unwrap().submission.version + 1;
    let answer = cluster.begin_request(move |leader| {
        let unanswered = unanswered.clone();
        async move { leader.set_desired_state(&id("job"), unanswered).await }
    });
    let has_it =
        |it: &Scripted<'_>| holders(it, |file| file.kind == Kind::Submission && file.step == version);
    cluster.poll_until("one disk has it", 1, |it| !has_it(it).is_empty());
    crash(cluster, backup);
    cluster.give_up_request();
    assert!(answer.lock().is_none());
    let away = has_it(cluster);
    start_all_but(cluster, &away);
}

#[test]
fn an_order_that_seems_to_change_nothing_is_not_undone_by_an_earlier_one_without_an_answer() {
    for (wish, unanswered, expected) in [
        (DesiredState::Pause, DesiredState::Run, JobState::Paused),
        (DesiredState::Run, DesiredState::Cancel, JobState::Running),
    ] {
        run(HOSTS, &[], |cluster| {
            assert!(order(cluster, "job", wish.clone()));
            cluster.wait(15_000);
            leave_on_an_absent_host(cluster, unanswered);
            assert!(order(cluster, "job", wish));
            let kept = store(cluster);
            for store in [kept, Files::new()] {
                crash(cluster, store);
                start_all_but(cluster, &[]);
                cluster.wait(15_000);
                assert_eq!(state(cluster, "job"), Ok(expected));
            }
        });
    }
}

/// The other job is accepted, since the hosts with those steps are away and forgotten.
#[test]
fn another_job_never_takes_up_steps_that_return_without_their_record() {
    run(2, &[], |cluster| {
        let away = holders(cluster, |file| file.kind == Kind::Manifest || file.kind.is_state());
        crash(cluster, Files::new());
        (0..HOSTS).for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Submission));
        start_all_but(cluster, &away);
        cluster.wait(15_000);
        for host in away {
            let forget = move |leader: Leader| async move { leader.forget(&host_id(host)).await };
            assert!(cluster.ask(LIMIT_MS, forget).is_some());
        }
        assert!(submit(cluster, "job", &["seed=99", "min_hosts=9", "hosts=9"]));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_eq!(cluster.job("job~2").unwrap().digest, None);
        assert!(status(cluster, "job").unwrap().unwrap().saved_step >= 3);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// N4. A leader without a quorum can write no revision, so the drain needs a file of its own.
#[test]
fn a_drain_that_was_given_without_a_quorum_outlives_the_store() {
    run(HOSTS, &[], |cluster| {
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[0, 1, 2]);
        let drain = |leader: Leader| async move { leader.drain(&host_id(4), true).await };
        assert!(cluster.ask(LIMIT_MS, drain).is_some());
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(host_state(cluster, 4) == HostState::Drained, "the drain was lost");
    });
}

fn is_draining(cluster: &mut Scripted<'_>, host: Node) -> bool {
    matches!(host_state(cluster, host), HostState::Draining | HostState::Drained)
}

/// The host that is away keeps its copy of the first order.
#[test]
fn a_drain_that_was_given_without_a_quorum_gives_way_to_a_later_order() {
    run(HOSTS, &[], |cluster| {
        let drain = |draining| move |leader: Leader| async move { leader.drain(&host_id(4), draining).await };
        let drain_files = |cluster: &Scripted<'_>| holders(cluster, |file| file.kind == Kind::Drain);
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[0, 1, 2]);
        assert!(cluster.ask(LIMIT_MS, drain(true)).is_some());
        crash(cluster, Files::new());
        start_all_but(cluster, &[3]);
        assert!(is_draining(cluster, 4));
        assert!(cluster.ask(LIMIT_MS, drain(false)).is_some());
        cluster.wait(WATCH_MS);
        assert_eq!(drain_files(cluster), [3]);
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(!is_draining(cluster, 4) && drain_files(cluster).is_empty());
    });
}

/// N200. The revision that the next leader finds on the disks is later than the store's, and earlier than the order.
#[test]
fn a_drain_that_was_given_without_a_quorum_to_an_old_store_outlives_its_leader() {
    run(HOSTS, &[], |cluster| {
        cluster.disrupt(&[3, 4], Disruption::Kill);
        let backup = store(cluster);
        assert!(order(cluster, "job", DesiredState::Cancel));
        crash(cluster, backup);
        start_all_but(cluster, &[0, 1, 2]);
        let drain = |leader: Leader| async move { leader.drain(&host_id(4), true).await };
        assert!(cluster.ask(LIMIT_MS, drain).is_some());
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(is_draining(cluster, 4));
    });
}

/// N200. The newest revision says that the host is draining, and the store is never lost.
#[test]
fn a_drain_that_was_ended_without_a_quorum_stays_ended_under_the_next_leader() {
    run(HOSTS, &[], |cluster| {
        assert!(cluster.order(Order::Drain(4), WATCH_MS));
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[0, 1, 2]);
        let undo = |leader: Leader| async move { leader.drain(&host_id(4), false).await };
        assert!(cluster.ask(LIMIT_MS, undo).is_some());
        let kept = store(cluster);
        crash(cluster, kept);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(!is_draining(cluster, 4));
    });
}

/// N100. It looks as if three hosts had never returned, and the leader had died with one of the other two.
#[test]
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

/// N103. Each refused change of the users makes a revision, so the lone host has taken more of them than the others. A drain
/// would outlive that by its time, and the forgetting of a host depends on the revisions' numbers.
#[test]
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
        assert!(drain(cluster, 4, true));
        cluster.disrupt(&[3], Disruption::Kill);
        assert!(cluster.ask(LIMIT_MS, |leader| async move { leader.forget(&host_id(3)).await }).is_some());
        restart_all_but(cluster, &[3]);
        cluster.wait(WATCH_MS);
        assert!(host_state(cluster, 4) == HostState::Drained, "the drain was lost");
        assert_eq!(cluster.ask(LIMIT_MS, |leader| async move { Ok(leader.hosts().len()) }), Some(HOSTS - 1));
    });
}

fn drain(cluster: &mut Scripted<'_>, host: Node, draining: bool) -> bool {
    cluster.ask(LIMIT_MS, move |leader| async move { leader.drain(&host_id(host), draining).await }).is_some()
}

/// N321. The store loses nothing, and the next leader hears neither of the hosts with the order's file.
#[test]
fn a_drain_that_was_ended_without_a_quorum_stays_ended_while_its_hosts_are_away() {
    run(HOSTS, &[], |cluster| {
        assert!(drain(cluster, 0, true));
        restart_all_but(cluster, &[0, 1, 2]);
        assert!(drain(cluster, 0, false));
        restart_all_but(cluster, &[3, 4]);
        assert!(!is_draining(cluster, 0));
    });
}

/// N321. Host 3 is away with its copy of the order until then.
#[test]
fn a_host_that_was_drained_without_a_quorum_and_forgotten_can_join_again() {
    run(HOSTS, &[], |cluster| {
        restart_all_but(cluster, &[0, 1, 2]);
        assert!(drain(cluster, 0, true));
        assert!(cluster.ask(LIMIT_MS, |leader| async move { leader.forget(&host_id(0)).await }).is_some());
        restart_all_but(cluster, &[0, 3]);
        cluster.wait(15_000);
        assert_eq!(holders(cluster, |file| file.kind == Kind::Drain), [3]);
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        cluster.wait(15_000);
        assert!(!is_draining(cluster, 0));
    });
}

/// N321. Each leader's first revision passes over a stride, although only one disk takes it.
#[test]
fn revisions_of_many_leaders_that_only_one_disk_took_do_not_undo_a_later_drain() {
    run(HOSTS, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        let backup = store(cluster);
        (1..HOSTS).for_each(|host| cluster.set_full(host, true));
        for _ in 0..8 {
            restart_all_but(cluster, &[]);
            cluster.wait(10_000);
        }
        crash(cluster, backup);
        (1..HOSTS).for_each(|host| cluster.set_full(host, false));
        start_all_but(cluster, &[0]);
        assert!(drain(cluster, 4, true));
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        assert!(is_draining(cluster, 4));
    });
}

/// N483. The job may be listed as unconfirmed, which is how a view that is not current appears.
#[test]
fn the_queue_gives_no_state_to_a_job_whose_submission_no_disk_holds() {
    run(2, &[], |cluster| {
        let hosts = Vec::from_iter(cluster.layout().hosts());
        cluster.disrupt(&hosts, Disruption::Freeze);
        assert!(!submit(cluster, "other", &[]));
        assert!(holders(cluster, |file| file.job == id("other")).is_empty());
        let queue = cluster.ask(WATCH_MS, |leader| async move { leader.queue() }).unwrap_or_default();
        let shown = queue.iter().find(|view| view.id == id("other") && view.is_current).map(|it| it.state);
        assert!(shown.is_none(), "the queue shows a job that no disk holds as {shown:?}");
    });
}

/// N483, for a job that is imported. Its files reach the disks, and they fill up while its record is on its way to the store.
#[test]
fn a_fork_whose_submission_no_disk_holds_has_no_status_until_one_does() {
    run(2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.begin_request(|leader| async move {
            let fork = leader.begin_fork(&id("job"), None, &id("fork")).await?;
            let open = |path: &_| Dataset::open(path).map_err(JobError::from);
            let job = fork.parent.fork(fork.point.clone(), &[], open).unwrap();
            fork.finish("ada", job).await.map(drop)
        });
        // The leader sends the swap again after three seconds.
        drop(cluster.hold_next_swap("jobs/fork"));
        cluster.give_up_request();
        (0..HOSTS).for_each(|host| cluster.set_full(host, true));
        cluster.wait(WATCH_MS);
        assert!(holders(cluster, |file| file.job == id("fork") && file.kind == Kind::Submission).is_empty());
        assert!(!cluster.job("fork").unwrap().is_current, "it is shown");

        (0..HOSTS).for_each(|host| cluster.set_full(host, false));
        cluster.wait(WATCH_MS);
        assert!(state(cluster, "fork").is_ok());
    });
}

#[test]
fn an_unfinished_job_can_be_removed_only_while_most_disks_are_full() {
    run_on(3, 3, &[], |cluster| {
        let delete = async |leader: Leader| leader.delete_ended(&id("job"), DesiredState::Delete, None).await;
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(LIMIT_MS);
        cluster.take_free_room(0);
        assert!(cluster.ask(LIMIT_MS, delete).is_none(), "it could have been cancelled first");
        cluster.take_free_room(1);
        assert!(!order(cluster, "job", DesiredState::Run));
        assert!(cluster.ask(LIMIT_MS, delete).is_some(), "it can be neither cancelled nor deleted");
    });
}

#[test]
fn a_running_job_can_be_removed_while_most_disks_are_full() {
    run_on(3, 2, &[], |cluster| {
        (0..2).for_each(|host| cluster.take_free_room(host));
        let delete = async |leader: Leader| leader.delete_ended(&id("job"), DesiredState::Delete, None).await;
        let is_removed =
            order(cluster, "job", DesiredState::Cancel) || cluster.ask(LIMIT_MS, delete).is_some();
        assert!(is_removed, "it can be neither cancelled nor deleted");
    });
}

#[test]
fn a_job_can_be_given_up_on_full_disks_although_no_order_has_failed_yet() {
    run_on(3, 3, &[], |cluster| {
        let may_go = async |leader: Leader| leader.may_be_given_up(&id("job")).await;
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(LIMIT_MS);
        // These disks look full, and can still store a cancel.
        cluster.set_disk_capacity(1 << 20);
        cluster.wait(LIMIT_MS);
        assert_eq!(cluster.ask(LIMIT_MS, may_go), Some(false));
        cluster.wait(LIMIT_MS);
        (0..2).for_each(|host| cluster.take_free_room(host));
        assert_eq!(cluster.ask(LIMIT_MS, may_go), Some(true));
        let delete = async |leader: Leader| leader.delete_ended(&id("job"), DesiredState::Delete, None).await;
        assert!(cluster.ask(LIMIT_MS, delete).is_some());
    });
}

#[test]
fn no_job_is_given_up_because_another_request_is_trying_the_disks() {
    run_on(3, 3, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(LIMIT_MS);
        cluster.set_disk_capacity(1 << 20);
        cluster.wait(LIMIT_MS);
        for delay_ms in 0..40 {
            let ask_at_once = move |leader: Leader| async move {
                let job = id("job");
                let later = async {
                    tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
                    tokio::join!(
                        leader.may_be_given_up(&job),
                        leader.delete_ended(&job, DesiredState::Delete, None)
                    )
                };
                let (first, (second, deletion)) = tokio::join!(leader.may_be_given_up(&job), later);
                Ok([first?, second?, deletion.is_ok()])
            };
            assert_eq!(cluster.ask(LIMIT_MS, ask_at_once), Some([false; 3]), "after {delay_ms} ms");
        }
    });
}
