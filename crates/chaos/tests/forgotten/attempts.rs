//! What only a few disks took while the others were full never outranks what a later leader has confirmed.

use trimtab_coordinator::LimitsChange;

use super::*;

/// Only host 0 has room while the servers restart. Then it goes, and so does the store.
pub(super) fn restart_beside_full_disks(cluster: &mut Scripted<'_>, times: usize) {
    let (others, servers) = (1..cluster.layout().host_count, Vec::from_iter(cluster.layout().servers()));
    others.clone().for_each(|host| cluster.set_full(host, true));
    for _ in 0..times {
        cluster.disrupt(&servers, Disruption::Kill);
        start_all_but(cluster, &[]);
        cluster.wait(10_000);
    }
    crash(cluster, Files::new());
    others.for_each(|host| cluster.set_full(host, false));
    start_all_but(cluster, &[0]);
}

fn bring_back(cluster: &mut Scripted<'_>) {
    start_all_but(cluster, &[]);
    cluster.wait(WATCH_MS);
}

#[test]
fn a_fence_that_one_disk_took_takes_no_later_step_back() {
    run_on(3, 2, &["save.every=3"], |cluster| {
        restart_beside_full_disks(cluster, 20);
        let step = cluster.recorder().newest().unwrap().step;
        await_shown(cluster, step + 1);
        assert!(order(cluster, "job", DesiredState::Pause));
        let (paused, since_s) = (status(cluster, "job").unwrap().unwrap(), cluster.now_s());
        bring_back(cluster);
        assert_not_set_back(cluster, since_s, paused.saved_step, false);
        assert_eq!(status(cluster, "job").unwrap().unwrap().saved_step, paused.saved_step);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

pub(super) async fn set_max_hosts(leader: Leader, hosts: usize) -> Result<(), LeaderError> {
    let change =
        LimitsChange { weight_thousandths: None, max_hosts: Some(Some(hosts)), max_disk_bytes: None };
    leader.set_limits("bo", change).await
}

pub(super) async fn max_hosts(leader: Leader) -> Result<Option<usize>, LeaderError> {
    leader.accounts()?;
    Ok(leader.usage(&["bo"])[0].limits.max_hosts)
}

#[test]
fn revisions_that_one_disk_took_undo_no_later_limit() {
    run_on(3, 2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        restart_beside_full_disks(cluster, 8);
        assert!(cluster.ask(LIMIT_MS, |leader| set_max_hosts(leader, 2)).is_some());
        bring_back(cluster);
        assert_eq!(cluster.ask(LIMIT_MS, max_hosts), Some(Some(2)));
    });
}

#[test]
fn a_token_that_one_disk_took_does_not_bring_a_revoked_user_back() {
    let add = |secret: &'static str| {
        move |leader: Leader| async move {
            let account = Account { user: "eve".into(), is_admin: true };
            leader.add_account(blake3::hash(secret.as_bytes()), &account).await
        }
    };
    run_on(3, 2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        (1..3).for_each(|host| cluster.set_full(host, true));
        assert_eq!(cluster.ask(2000, add("first")), None);
        restart_beside_full_disks(cluster, 0);
        assert_eq!(cluster.ask(LIMIT_MS, add("second")), Some(true));
        assert_eq!(
            cluster.ask(LIMIT_MS, async |leader: Leader| leader.revoke_account("eve").await),
            Some(true)
        );
        bring_back(cluster);
        assert_eq!(cluster.ask(LIMIT_MS, async |leader: Leader| leader.accounts()), Some(vec![]));
    });
}

/// The `attempts` reach only two spot hosts, which the next leader does not know.
fn resume_after_refused(attempts: &[DesiredState]) {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 5, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        await_shown(cluster, 3);
        assert!(submit(cluster, "other", &["hosts=64", "min_hosts=64"]));
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        (0..3).for_each(|host| cluster.set_full(host, true));
        attempts.iter().for_each(|wish| assert!(!order(cluster, "other", wish.clone())));
        let is_last = |file: &FileId| file.job == id("other") && file.step == 1 + attempts.len() as u64;
        assert_eq!(holders(cluster, is_last), [3, 4]);
        let with_the_attempts = store(cluster);
        crash(cluster, Files::new());
        (0..3).for_each(|host| cluster.set_full(host, false));
        start_all_but(cluster, &[3, 4]);
        assert!(order(cluster, "other", DesiredState::Run));
        for store in [with_the_attempts, Files::new(), Files::new()] {
            bring_back(cluster);
            let view = status(cluster, "other").unwrap().unwrap();
            assert_eq!(view.submission.desired_state, DesiredState::Run);
            crash(cluster, store);
        }
    });
}

#[test]
fn a_cancel_that_only_spot_hosts_took_undoes_no_later_resume() {
    resume_after_refused(&[DesiredState::Cancel]);
}

#[test]
fn nor_does_a_deletion_that_followed_it() {
    resume_after_refused(&[DesiredState::Cancel, DesiredState::Delete]);
}

#[test]
fn a_submission_is_confirmed_on_a_stable_disk_although_one_hangs() {
    // The ids of eight spot hosts, from h10 on, come before those of most stable ones.
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 13, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 18, racks: 18, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        await_shown(cluster, 1);
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        (0..2).for_each(|host| cluster.hang_disk(host, 60_000));
        for name in ["a", "b", "c", "d"] {
            assert!(submit(cluster, name, &["hosts=64", "min_hosts=64"]));
            let holders = holders(cluster, |file| file.job == id(name));
            assert!(holders.iter().any(|host| (2..5).contains(host)), "{name} is on {holders:?}");
        }
    });
}

/// A fork's record is in the store, and only host 0 takes its submission. Then both go, and its files are swept away.
/// Returns that store.
fn lose_an_unconfirmed_fork(cluster: &mut Scripted<'_>) -> Files {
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
    (1..HOSTS).for_each(|host| cluster.set_full(host, true));
    cluster.wait(10_000);
    assert_eq!(holders(cluster, |file| file.job == id("fork") && file.kind == Kind::Submission), [0]);
    let backup = store(cluster);
    restart_beside_full_disks(cluster, 0);
    cluster.wait(WATCH_MS);
    assert_eq!(holders(cluster, |file| file.job == id("fork")), [0]);
    backup
}

fn assert_the_fork_is_absent(cluster: &mut Scripted<'_>) {
    bring_back(cluster);
    assert!(matches!(state(cluster, "fork"), Err(LeaderError::NotFound(_))), "the fork has come back");
}

#[test]
fn a_fork_that_was_swept_away_does_not_come_back_with_its_submission() {
    run(HOSTS, &[], |cluster| {
        lose_an_unconfirmed_fork(cluster);
        assert_the_fork_is_absent(cluster);
        assert_eq!(holders(cluster, |file| file.job == id("fork")), [0; 0]);
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "the fork has come back")]
fn a_fork_that_was_swept_away_does_not_come_back_with_an_old_store() {
    run(HOSTS, &[], |cluster| {
        let backup = lose_an_unconfirmed_fork(cluster);
        crash(cluster, backup);
        assert_the_fork_is_absent(cluster);
    });
}

/// A known issue. Its files go at once, since that may be what makes room.
#[test]
#[should_panic(expected = "data was lost")]
fn a_job_whose_deletion_no_disk_took_is_whole_or_gone_after_a_loss_of_the_store() {
    run_on(3, 2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Cancel));
        cluster.wait(WATCH_MS);
        (0..3).for_each(|host| cluster.set_full(host, true));
        assert!(!order(cluster, "job", DesiredState::Delete));
        crash(cluster, Files::new());
        (0..3).for_each(|host| cluster.set_full(host, false));
        bring_back(cluster);
        if !matches!(state(cluster, "job"), Err(LeaderError::NotFound(_))) {
            assert_eq!(problems(cluster, "job"), [""; 0]);
        }
    });
}

#[test]
fn one_host_of_two_shows_a_running_job_though_the_server_died_with_the_other() {
    run_on(2, 2, &[], |cluster| {
        restart_all_but(cluster, &[0]);
        assert!(status(cluster, "job").is_some(), "the status is withheld");
    });
}

#[test]
fn a_pool_answers_although_only_an_absent_host_shares_a_revision_with_another() {
    run_on(3, 2, &[], |cluster| {
        cluster.set_full(2, true);
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        restart_all_but(cluster, &[1]);
        assert_eq!(state(cluster, "job"), Ok(JobState::Paused));
    });
}

/// The server cannot tell whether its store is a clone, whose original has a leader that still counts these hosts.
#[test]
fn a_term_answers_nothing_while_another_may_count_its_restarted_hosts() {
    run_on(3, 2, &[], |cluster| {
        restart_all_but(cluster, &[0, 1, 2]);
        cluster.wait(WATCH_MS);
        let started_s = cluster.now_s();
        start_all_but(cluster, &[]);
        assert!(cluster.ask(LIMIT_MS, |leader| set_max_hosts(leader, 2)).is_some());
        assert!(cluster.now_s() >= started_s + 3.0, "it took {} s", cluster.now_s() - started_s);
    });
}

#[test]
fn one_host_of_two_shows_no_order_that_the_other_had_no_room_for() {
    run_on(2, 2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        cluster.set_full(1, true);
        assert!(cluster.ask(5000, |leader| set_max_hosts(leader, 2)).is_none());
        restart_all_but(cluster, &[1]);
        let shown = cluster.ask(LIMIT_MS, max_hosts);
        crash(cluster, Files::new());
        cluster.replace_files(0, Files::new());
        cluster.set_full(1, false);
        start_all_but(cluster, &[]);
        assert!(shown.is_none() || cluster.ask(LIMIT_MS, max_hosts) == shown, "the limit has gone back");
    });
}

/// The server dies before it has found out that its revision failed.
#[test]
fn no_order_is_shown_that_was_on_its_way_to_a_full_disk_when_the_server_died() {
    for (host_count, full) in [(2, 1..2), (3, 1..3)] {
        run_on(host_count, 2, &[], |cluster| {
            let revisions =
                |it: &Scripted<'_>| it.files(0).into_keys().filter(|it| it.starts_with("_pool.")).max();
            assert!(order(cluster, "job", DesiredState::Pause));
            cluster.wait(WATCH_MS);
            if host_count == 3 {
                // Only the host that will be away shares the last confirmed revision with host 0.
                cluster.set_full(2, true);
                assert!(cluster.ask(LIMIT_MS, |leader| set_max_hosts(leader, 1)).is_some());
                cluster.wait(WATCH_MS);
            }
            full.for_each(|host| cluster.set_full(host, true));
            cluster.hang_disk(1, 1000);
            let before = revisions(cluster);
            cluster.begin_request(|leader| set_max_hosts(leader, 2));
            cluster.poll_until("host 0 has the attempt", 1, |it| revisions(it) > before);
            cluster.give_up_request();
            cluster.wait(100);
            restart_all_but(cluster, &[1]);
            assert_ne!(cluster.ask(LIMIT_MS, max_hosts), Some(Some(2)), "one disk of {host_count} has that");
        });
    }
}

#[test]
fn a_refused_deletion_hides_no_job_while_the_order_that_followed_is_out_of_sight() {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 7, racks: 7, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        await_shown(cluster, 3);
        assert!(submit(cluster, "other", &["hosts=64", "min_hosts=64"]));
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        (0..5).for_each(|host| cluster.set_full(host, true));
        assert!(!order(cluster, "other", DesiredState::Delete));
        let with_the_attempt = store(cluster);
        crash(cluster, Files::new());
        (0..5).for_each(|host| cluster.set_full(host, false));
        start_all_but(cluster, &[5, 6]);
        assert!(order(cluster, "other", DesiredState::Run));
        let away = holders(cluster, |file| file.job == id("other") && file.step == 2);
        crash(cluster, with_the_attempt);
        start_all_but(cluster, &away);
        assert_eq!(state(cluster, "job"), Ok(JobState::Paused));
        assert!(status(cluster, "other").is_none(), "there is an answer without {away:?}");
        bring_back(cluster);
        assert_eq!(status(cluster, "other").unwrap().unwrap().submission.desired_state, DesiredState::Run);
    });
}

/// A step that no witness had room for is shown because the next leader would find it on the holders of its manifest.
#[test]
fn no_step_of_a_run_moves_off_a_full_disk_while_no_revision_can_list_it() {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 5, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        let shown = await_shown(cluster, 3).step;
        let kept = store(cluster);
        crash(cluster, kept);
        let [_, full] = manifest_holders(cluster, shown)[..] else { panic!("there are two copies") };
        [full, 2].into_iter().for_each(|host| cluster.set_full(host, true));
        let files = |it: &Scripted<'_>| {
            let all = it.files(full).into_keys().filter_map(|name| FileId::parse(&name));
            Vec::from_iter(
                all.filter(|it| it.step == shown && matches!(it.kind, Kind::Shard | Kind::Manifest)),
            )
        };
        let before = files(cluster);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_eq!(files(cluster), before);
    });
}
