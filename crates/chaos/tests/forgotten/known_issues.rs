//! Histories in which a leader is still deceived, or withholds a job for no need. Each test is expected to fail; see the known issues.

use super::*;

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

/// A revocation counts in whichever revision it is found.
#[test]
#[should_panic(expected = "the token is revoked")]
fn a_revocation_that_one_disk_took_does_not_undo_a_later_addition_of_that_token() {
    let (token, account) = (blake3::hash(b"eve"), || Account { user: "eve".into(), is_admin: false });
    let add = move |leader: Leader| async move { leader.add_account(token, &account()).await };
    run_on(3, 2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        assert_eq!(cluster.ask(LIMIT_MS, add), Some(true));
        (1..3).for_each(|host| cluster.set_full(host, true));
        assert_eq!(cluster.ask(5000, async |leader: Leader| leader.revoke_account("eve").await), None);
        attempts::restart_beside_full_disks(cluster, 0);
        assert_eq!(cluster.ask(LIMIT_MS, add), Some(true));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        let found = cluster.ask(LIMIT_MS, move |leader| async move { leader.account(token) });
        assert_eq!(found, Some(Some(account())), "the token is revoked");
    });
}

#[test]
#[should_panic(expected = "the status is withheld")]
fn a_pool_answers_after_the_loss_of_the_larger_of_two_racks() {
    let mut scenario = Scenario { hosts_wanted: HOSTS, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: HOSTS, racks: 2, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        await_shown(cluster, 3);
        cluster.disrupt(&[0, 2, 4], Disruption::CutPower);
        cluster.wait(10_000);
        assert!(status(cluster, "job").is_some(), "the status is withheld");
    });
}

/// Beside spot hosts, either of two stable ones confirms a revision alone.
#[test]
#[should_panic(expected = "the status is withheld")]
fn a_pool_with_one_of_two_voters_answers_after_a_pause_of_all_its_machines() {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 3, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 5, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        await_shown(cluster, 3);
        cluster.disrupt(&[0], Disruption::Kill);
        cluster.wait(10_000);
        assert!(status(cluster, "job").is_some(), "it does not answer before the pause");
        let living = Vec::from_iter(cluster.layout().all().skip(1));
        cluster.disrupt(&living, Disruption::Freeze);
        cluster.wait(30_000);
        living.iter().for_each(|&node| cluster.revive(node));
        assert!(status(cluster, "job").is_some(), "the status is withheld");
    });
}

/// The numbers of the restored pool soon overtake those that it has lost.
#[test]
#[should_panic(expected = "the revision is accepted")]
fn a_revision_from_after_a_snapshot_is_refused_however_many_follow_its_restore() {
    run_on(3, 2, &[], |cluster| {
        let set_limit = |it: &mut Scripted<'_>, hosts| {
            let set = move |leader: Leader| async move {
                attempts::set_max_hosts(leader.clone(), hosts).await.map(|()| leader.revision())
            };
            it.ask(LIMIT_MS, set).unwrap()
        };
        assert!(order(cluster, "job", DesiredState::Pause));
        let (disks, backup) = (Vec::from_iter((0..3).map(|host| cluster.files(host))), store(cluster));
        let seen = set_limit(cluster, 1);
        crash(cluster, backup);
        disks.into_iter().enumerate().for_each(|(host, files)| cluster.replace_files(host, files));
        start_all_but(cluster, &[]);
        (2..20).for_each(|hosts| _ = set_limit(cluster, hosts));
        let check = move |leader: Leader| async move { Ok(leader.check_has_revision(seen).is_err()) };
        assert_eq!(cluster.ask(LIMIT_MS, check), Some(true), "the revision is accepted");
    });
}
