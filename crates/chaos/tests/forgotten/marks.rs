//! What the pool has recorded by itself, such as a mark or a failure, goes back no more than an order does.

use trimtab_chaos::nemesis::Defect;

use super::*;

/// The hosts that the job is marked for, or `None` if the leader cannot tell.
fn suspects(cluster: &mut Scripted<'_>, job: &'static str) -> Option<Vec<String>> {
    let find = move |leader: Leader| async move { leader.suspect_steps(&id(job)).await };
    Some(cluster.ask(WATCH_MS, find)?.into_iter().map(|it| it.host).collect())
}

/// One of the job's two hosts computes wrongly, and no third can say which.
fn have_a_dispute(cluster: &mut Scripted<'_>, job: &'static str) -> Vec<String> {
    let view = |it: &Scripted<'_>| it.job(job);
    let first = status(cluster, job).unwrap().unwrap().saved_step;
    cluster.poll_until("it trains", 1, |it| view(it).is_some_and(|it| it.saved_step > first + 2));
    let JobView { hosts, submission, .. } = view(cluster).unwrap();
    let faulty = cluster.layout().hosts().find(|&host| host_id(host) == hosts[1]).unwrap();
    cluster.set_defect(faulty, Some(Defect::RepeatsAnError));
    cluster
        .poll_until("a dispute", 1, |it| view(it).is_some_and(|it| it.submission.marks != submission.marks));
    cluster.set_defect(faulty, None);
    let marked = suspects(cluster, job).unwrap();
    assert_eq!(marked.len(), 2);
    marked
}

/// The job `other` waits, since the three stable hosts only store. A change of its priority reaches only host 0, which goes with the
/// store. Then two spot hosts come, and `meanwhile` lasts until host 0 returns.
fn outlast_a_refused_order<T>(
    settings: &[&str],
    meanwhile: impl FnOnce(&mut Scripted<'_>) -> T,
    check: impl Fn(&mut Scripted<'_>, &T),
) {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 5, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        await_shown(cluster, 1);
        assert!(order(cluster, "job", DesiredState::Cancel));
        cluster.storage_only.extend(0..3);
        restart_all_but(cluster, &[3, 4]);
        let settings = [&["hosts=2", "min_hosts=2", "checks.one_in=1"], settings].concat();
        assert!(submit(cluster, "other", &settings));
        cluster.wait(WATCH_MS);
        (1..3).for_each(|host| cluster.set_full(host, true));
        assert!(!submit(cluster, "other", &[&settings[..], &["priority=5"]].concat()));
        let is_second = |it: &FileId| it.job == id("other") && it.kind == Kind::Submission && it.step == 2;
        assert_eq!(holders(cluster, is_second), [0]);
        attempts::restart_beside_full_disks(cluster, 0);
        let seen = meanwhile(cluster);
        for _ in 0..2 {
            start_all_but(cluster, &[]);
            cluster.wait(WATCH_MS);
            check(cluster, &seen);
            crash(cluster, Files::new());
        }
    });
}

#[test]
fn an_order_that_one_disk_took_undoes_no_later_mark() {
    outlast_a_refused_order(
        &[],
        |cluster| have_a_dispute(cluster, "other"),
        |cluster, marked| {
            assert_eq!(suspects(cluster, "other").as_ref(), Some(marked));
            assert_eq!(status(cluster, "other").unwrap().unwrap().submission.job.spec.priority, 0);
        },
    );
}

#[test]
fn an_order_that_one_disk_took_undoes_no_later_failure() {
    outlast_a_refused_order(
        &["optimizer.lr=1e30", "optimizer.warmup_steps=0"],
        |cluster| {
            cluster
                .wait_until("it fails", |it| it.job("other").is_some_and(|it| it.state == JobState::Failed));
            status(cluster, "other").unwrap().unwrap().submission
        },
        |cluster, failed| assert_eq!(status(cluster, "other").unwrap().unwrap().submission, *failed),
    );
}

#[test]
fn a_running_job_does_not_pass_as_sound_while_the_fork_that_marked_it_is_out_of_sight() {
    run_on(7, 7, &["min_hosts=3", "save.copies=3"], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        let settings = ["hosts=2", "min_hosts=2", "save.copies=2", "checks.one_in=1"];
        cluster.fork(("job", None), "fork", &settings, |_| ());
        have_a_dispute(cluster, "fork");
        for (job, wish) in [("fork", DesiredState::Delete), ("job", DesiredState::Run)] {
            assert!(order(cluster, job, wish));
        }
        cluster.wait(WATCH_MS);
        let (marked, away) = (suspects(cluster, "job"), holders(cluster, |it| it.job == id("fork")));
        assert_eq!((marked.as_ref().map(Vec::len), away.len()), (Some(2), 2));
        crash(cluster, Files::new());
        start_all_but(cluster, &away);
        assert!(status(cluster, "job").is_some_and(|it| it.is_ok()));
        assert_eq!(suspects(cluster, "job"), None);
        start_all_but(cluster, &[]);
        assert_eq!(suspects(cluster, "job"), marked);
    });
}
