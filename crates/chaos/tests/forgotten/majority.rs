//! A leader confirms and answers only with a majority, and the loss of one host or one rack leaves it one.

use super::*;

#[test]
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

#[test]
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

#[test]
fn a_host_that_missed_the_growth_of_its_pool_does_not_answer_for_it() {
    [2, 3].into_iter().for_each(miss_the_growth_from);
}

fn miss_the_growth_from(hosts: usize) {
    run(2, &[], |cluster| {
        cluster.disrupt(&Vec::from_iter(hosts..HOSTS), Disruption::Kill);
        for host in hosts..HOSTS {
            let forget = move |leader: Leader| async move { leader.forget(&host_id(host)).await };
            assert!(cluster.ask(LIMIT_MS, forget).is_some());
        }
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let backup = store(cluster);
        cluster.disrupt(&[0], Disruption::Kill);
        start_all_but(cluster, &[0]);
        cluster.wait(WATCH_MS);
        let is_confirmed = order(cluster, "job", DesiredState::Cancel);
        assert_eq!(is_confirmed, hosts > 2, "only a pool of two needs every host");
        crash(cluster, backup);
        start_all_but(cluster, &[1, 2, 3, 4]);
        let state = status(cluster, "job").map(|it| it.unwrap().state);
        assert!(!is_confirmed || state.is_none_or(|it| it == JobState::Cancelled), "it is {state:?}");
    });
}

#[test]
fn hosts_that_join_before_a_leader_has_its_quorum_vote_as_soon_as_they_are_shown() {
    grow_and_lose_the_old_hosts(|cluster| {
        restart_all_but(cluster, &[0, 1]);
        cluster.wait(10_000);
    });
}

#[test]
fn hosts_that_join_during_a_leaders_first_revision_vote_as_soon_as_they_are_shown() {
    grow_and_lose_the_old_hosts(|cluster| {
        restart_all_but(cluster, &[2, 3, 4]);
        let register = cluster.record("register");
        cluster.poll_until("it writes a revision", 1, |it| it.record("register") != register);
    });
}

/// A pool of hosts 0 and 1 is given to `restart`, after which all five are started.
fn grow_and_lose_the_old_hosts(restart: impl FnOnce(&mut Scripted<'_>)) {
    run(2, &[], |cluster| {
        cluster.disrupt(&[2, 3, 4], Disruption::Kill);
        for host in 2..HOSTS {
            let forget = move |leader: Leader| async move { leader.forget(&host_id(host)).await };
            assert!(cluster.ask(LIMIT_MS, forget).is_some());
        }
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        (0..HOSTS).for_each(|host| _ = cluster.set_ailing(host, Ailment::SlowDisk { sync_ms: 100 }, true));
        let are_shown = cluster.begin_request(async |leader: Leader| {
            while leader.list_hosts()?.iter().filter(|it| it.is_current && it.info.is_some()).count() < HOSTS
            {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            Ok(())
        });
        restart(cluster);
        start_all_but(cluster, &[]);
        cluster.poll_until("all are shown", 1, |_| are_shown.lock().is_some());
        restart_all_but(cluster, &[0, 1]);
        assert!(cluster.ask(LIMIT_MS, async |leader: Leader| leader.check_quorum()).is_some());
    });
}

fn saves_within_the_limit(cluster: &mut Scripted<'_>) -> bool {
    let before = cluster.committed_step().unwrap();
    (0..LIMIT_MS / 500).any(|_| {
        cluster.wait(500);
        cluster.recorder().newest().is_some_and(|it| it.step > before + 2)
    })
}

#[test]
fn a_leader_without_a_majority_names_the_hosts_and_goes_on_once_they_are_forgotten() {
    run(2, &[], |cluster| {
        cluster.disrupt(&[0, 1, 2], Disruption::Kill);
        cluster.wait(1000);
        assert!(status(cluster, "job").is_none());
        let forget = |leader: Leader| async move {
            let refusal = leader.confirm().await.unwrap_err().to_string();
            assert!(refusal.contains("(h0, h1, h2)"), "{refusal}");
            assert!(leader.list_hosts()?.iter().all(|host| !host.is_current));
            for host in 0..3 {
                leader.forget(&host_id(host)).await?;
            }
            Ok(())
        };
        assert!(cluster.ask(LIMIT_MS, forget).is_some());
        assert!(order(cluster, "job", DesiredState::Cancel));
    });
}

#[test]
fn four_hosts_lose_the_one_that_breaks_ties_and_then_any_other_with_the_leader() {
    for second in 1..4 {
        run_on(4, 2, &[], |cluster| {
            cluster.disrupt(&[0], Disruption::Kill);
            assert!(saves_within_the_limit(cluster));
            cluster.wait(12_000);
            let lost = Vec::from_iter(cluster.layout().servers().chain([second]));
            cluster.disrupt(&lost, Disruption::Kill);
            start_all_but(cluster, &[0, second]);
            assert!(saves_within_the_limit(cluster), "without h0 and h{second}");
        });
    }
}

#[test]
fn either_host_of_two_answers_alone_and_goes_on_once_the_other_is_replaced() {
    for lost in 0..2 {
        run_on(3, 2, &[], |cluster| {
            cluster.disrupt(&[2], Disruption::Kill);
            let forget = |leader: Leader| async move { leader.forget(&host_id(2)).await };
            assert!(cluster.ask(LIMIT_MS, forget).is_some() && saves_within_the_limit(cluster));
            cluster.wait(12_000);
            cluster.disrupt(&[lost], Disruption::Kill);
            cluster.wait(5000);
            assert_eq!(state(cluster, "job"), Ok(JobState::Stalled));
            assert!(!order(cluster, "job", DesiredState::Cancel));
            cluster.revive(2);
            let forget = move |leader: Leader| async move { leader.forget(&host_id(lost)).await };
            assert!(cluster.ask(LIMIT_MS, forget).is_some());
            assert!(saves_within_the_limit(cluster));
        });
    }
}

#[test]
fn every_shown_step_outlives_the_rack_that_has_the_majority() {
    for seed in 0..8 {
        let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(0) };
        scenario.layout =
            Layout { host_count: HOSTS, server_count: 2, racks: 2, copies: 2, ..scenario.layout };
        scenario.weather.phase_ms_max = 150;
        SIMULATOR.run_script(seed, &scenario, &[], |cluster| {
            let rack = [0, 2, 4];
            await_shown(cluster, 6);
            cluster.wait(70 * seed);
            cluster.disrupt(&rack, Disruption::CutPower);
            rack.into_iter().for_each(|host| cluster.replace_files(host, Files::new()));
            cluster.wait(10_000);
            assert!(status(cluster, "job").is_none());
            let shown = cluster.recorder().saved_after(0.0);
            let forget = move |leader: Leader| async move {
                for host in rack {
                    leader.forget(&host_id(host)).await?;
                }
                Ok(())
            };
            assert!(cluster.ask(LIMIT_MS, forget).is_some() && saves_within_the_limit(cluster));
            let count = shown.len();
            let steps = cluster
                .ask(LIMIT_MS, move |leader| async move { leader.steps(&id("job"), 1, count as _).await });
            assert!(steps.unwrap().iter().map(|it| &it.digest).eq(shown.iter().map(|it| &it.digest)));
            cluster.verify("job");
        });
    }
}
