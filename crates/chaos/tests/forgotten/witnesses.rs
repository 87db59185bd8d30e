//! Which witnesses a new leader must hear before it shows a running job.

use super::*;

/// A job on hosts 0 and 1. The script also gets what the disk of host 2 held before that job.
fn with_a_third_witness(script: impl FnOnce(&mut Scripted<'_>, Files)) {
    run_on(3, 2, &[], |cluster| {
        // Otherwise a host that computes is at times too late to stay a witness.
        cluster.answers_while_computing = true;
        assert!(order(cluster, "job", DesiredState::Cancel));
        cluster.storage_only.insert(2);
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.revive(2);
        cluster.wait(WATCH_MS);
        let before_the_job = cluster.files(2);
        assert!(submit(cluster, "second", &[]));
        cluster.wait_until("it saves", |it| it.job("second").is_some_and(|job| job.saved_step > 2));
        cluster.storage_only.clear();
        script(cluster, before_the_job);
    });
}

fn witnesses(cluster: &Scripted<'_>, job: &str) -> Vec<Node> {
    let register: serde_json::Value = serde_json::from_slice(&cluster.record("register").unwrap()).unwrap();
    let listed = &register["edition"]["running"][job]["witnesses"];
    cluster.layout().hosts().filter(|&host| listed.get(host_id(host).as_str()).is_some()).collect()
}

fn shown_step(cluster: &mut Scripted<'_>) -> Option<u64> {
    status(cluster, "second").map(|view| view.unwrap().saved_step)
}

fn forget(cluster: &mut Scripted<'_>, host: Node) {
    let forget = move |leader: Leader| async move { leader.forget(&host_id(host)).await };
    assert!(cluster.ask(LIMIT_MS, forget).is_some());
}

/// The third witness has a disk from before the job, so host 0 would have to answer alone, and it has restarted.
#[test]
fn after_a_loss_a_job_on_two_hosts_goes_on_with_one_only_if_the_other_is_forgotten() {
    with_a_third_witness(|cluster, before_the_job| {
        let shown = shown_step(cluster);
        assert_eq!(witnesses(cluster, "second"), [0, 1, 2]);
        crash(cluster, Files::new());
        cluster.replace_files(2, before_the_job);
        start_all_but(cluster, &[1]);
        assert_eq!(shown_step(cluster), None);
        let refusal = async |leader: Leader| leader.check_informed().map(|()| leader.status(&id("second")));
        assert!(cluster.ask(LIMIT_MS, refusal).unwrap().unwrap_err().to_string().contains("--forget"));
        forget(cluster, 1);
        assert!(shown_step(cluster) >= shown && shown > Some(2));
    });
}

/// Two witnesses are too few, so that revisions list every step, and the majority of the voters answers for the job.
#[test]
fn a_job_whose_third_witness_was_too_slow_is_shown_by_a_majority_of_sealed_disks() {
    for is_sealed in [true, false] {
        with_a_third_witness(|cluster, before_the_job| {
            cluster.set_ailing(2, SLOW_DISK, true);
            cluster.wait_until("it is no witness", |it| witnesses(it, "second") == [0, 1]);
            cluster.wait(5000);
            let shown = shown_step(cluster);
            crash(cluster, Files::new());
            cluster.set_ailing(2, SLOW_DISK, false);
            if is_sealed {
                cluster.replace_files(2, before_the_job);
                start_all_but(cluster, &[1]);
            } else {
                cluster.restore_backup(2, before_the_job);
                start_all_but(cluster, &[1]);
                assert_eq!(shown_step(cluster), None);
                forget(cluster, 1);
            }
            assert!(shown_step(cluster) >= shown && shown > Some(2));
        });
    }
}

#[test]
fn witnesses_that_lost_their_disks_do_not_answer_for_a_job_whose_submission_turns_up_later() {
    run_on(13, 2, &[], |cluster| {
        cluster.answers_while_computing = true;
        let shown = await_shown(cluster, 30);
        let knowing = manifest_holders(cluster, shown.step)[0];
        let wiped = Vec::from_iter(witnesses(cluster, "job").into_iter().filter(|&host| host != knowing));
        crash(cluster, Files::new());
        wiped.iter().for_each(|&host| cluster.restore_backup(host, Files::new()));
        // The repairer may have put a copy of the submission on any host.
        let (mut files, bystander) = (cluster.files(knowing), 12);
        files.retain(|name, _| FileId::parse(name).is_some_and(|file| file.kind == Kind::Submission));
        files.extend(cluster.files(bystander));
        cluster.replace_files(bystander, files);
        let away = holders(cluster, |file| file.job == id("job"));
        let since_s = cluster.now_s();
        start_all_but(cluster, &away);
        cluster.wait(WATCH_MS);
        let has_a_revision = holders(cluster, |file| file.kind == Kind::Register);
        assert!(wiped.iter().all(|host| has_a_revision.contains(host)));

        restart_all_but(cluster, &[knowing]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, false);
        cluster.revive(knowing);
        await_shown(cluster, shown.step + 2);
        assert_not_set_back(cluster, since_s, shown.step, false);
    });
}

#[test]
fn a_first_step_that_an_absent_host_may_have_is_not_called_lost() {
    let mut scenario = Scenario { hosts_wanted: HOSTS, save_every: 40, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: HOSTS, racks: HOSTS, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        cluster.answers_while_computing = true;
        await_shown(cluster, 40);
        let [old, knowing] = manifest_holders(cluster, 40)[..] else { panic!("there are two copies") };
        crash(cluster, Files::new());
        unwrite(cluster, old, is_after(0));
        start_all_but(cluster, &[knowing]);
        let reason = |it: &Scripted<'_>| it.job("job")?.reason.filter(|why| why.contains("which only host"));
        cluster.wait_until("the step is in doubt", |it| reason(it).is_some());
        assert!(!reason(cluster).unwrap().contains("data was lost"), "{:?}", reason(cluster));
    });
}
