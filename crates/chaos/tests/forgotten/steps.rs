//! A step that was shown outlives the store, with its record and its files.

use trimtab_checkpoint::files::File;
use trimtab_checkpoint::saved::Manifest;

use super::*;

/// Has the leader send the swap of a pause, and holds that back until the step after the committed one is durable.
/// Returns what lets the swap through, and that step.
pub fn hold_a_pause(cluster: &mut Scripted<'_>) -> (impl FnOnce() + use<>, u64) {
    cluster.wait(100);
    hold_a_pause_after(cluster, |_| ())
}

fn hold_a_pause_after(
    cluster: &mut Scripted<'_>,
    meanwhile: fn(&mut Scripted<'_>),
) -> (impl FnOnce() + use<>, u64) {
    cluster.begin_request(
        |leader| async move { leader.set_desired_state(&id("job"), DesiredState::Pause).await },
    );
    meanwhile(cluster);
    let let_through = cluster.hold_next_order("jobs/job");
    cluster.give_up_request();
    let step = cluster.committed_step().unwrap() + 1;
    cluster.poll_until("the next step is durable", 1, |it| manifest_holders(it, step).len() == 2);
    cluster.wait(20);
    assert_eq!(cluster.committed_step(), Some(step - 1));
    (let_through, step)
}

#[test]
fn a_swap_that_arrives_after_the_store_went_back_takes_no_step_away() {
    run(HOSTS, &[], |cluster| {
        let (let_through, _) = hold_a_pause(cluster);
        let (old_leader, backup) = (cluster.leader(), store(cluster));
        cluster.disrupt(&[old_leader], Disruption::Kill);
        // The next leader adopts the durable step, and the owner repeats the pause.
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let shown = cluster.recorder().newest().unwrap().step;
        crash(cluster, backup);
        let_through();
        let since_s = cluster.now_s();
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(order(cluster, "job", DesiredState::Run));
        cluster.wait(WATCH_MS);
        assert_eq!(problems(cluster, "job"), [""; 0]);
        assert_not_set_back(cluster, since_s, shown, false);
    });
}

#[test]
fn a_leftover_of_a_higher_generation_takes_no_step_away() {
    run(HOSTS, &[], |cluster| {
        // Each order raises the generation, and the submission of a job that should run does not say how far.
        for wish in [DesiredState::Pause, DesiredState::Run, DesiredState::Pause] {
            assert!(order(cluster, "job", wish));
        }
        cluster.wait(WATCH_MS);
        let step = cluster.committed_step().unwrap() + 1;
        let generation = status(cluster, "job").unwrap().unwrap().generation;
        assert!(order(cluster, "job", DesiredState::Run));
        let is_leftover =
            |it: &FileId| it.kind == Kind::Shard && it.step == step && it.generation > generation;
        cluster.poll_until("a shard is written", 1, |it| !holders(it, is_leftover).is_empty());
        crash(cluster, Files::new());
        let away = *holders(cluster, is_leftover).last().unwrap();
        (0..HOSTS).filter(|&host| host != away).for_each(|host| unwrite(cluster, host, is_after(step - 1)));

        start_all_but(cluster, &[away]);
        let shown = await_shown(cluster, step);
        crash(cluster, Files::new());
        (0..HOSTS).for_each(|host| unwrite(cluster, host, is_after(shown.step)));
        let since_s = cluster.now_s();
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, false);
        assert_same_record(cluster, since_s, &shown);
    });
}

fn assert_same_record(cluster: &Scripted<'_>, since_s: f64, shown: &Step) {
    let answers = cluster.recorder().history().into_iter().filter(|it| it.asked_at > since_s);
    let mut records = answers.flat_map(|it| it.seen.records().to_vec());
    let record = records.find(|it| it.step == shown.step).expect("the step is shown again");
    assert_eq!(record.saved_at, shown.saved_at, "step {} has another record", shown.step);
}

#[test]
fn a_pause_that_turns_up_late_neither_adds_a_step_nor_takes_one_away() {
    run(2, &[], |cluster| {
        let (backup, job_hosts) = (store(cluster), manifest_holders(cluster, 3));
        let (let_through, durable) = hold_a_pause(cluster);
        // The job's own disks are full for a moment, so the pause goes to two others.
        job_hosts.iter().for_each(|&host| cluster.set_full(host, true));
        let_through();
        assert!(order(cluster, "job", DesiredState::Pause));
        let paused_at = status(cluster, "job").unwrap().unwrap().saved_step;
        assert_eq!(paused_at, durable - 1);
        crash(cluster, backup);
        job_hosts.iter().for_each(|&host| cluster.set_full(host, false));
        let away = holders(cluster, |it| it.kind == Kind::Submission && it.step == 2);

        start_all_but(cluster, &away);
        cluster.wait(WATCH_MS);
        start_all_but(cluster, &[]);
        let first = status(cluster, "job").unwrap().unwrap().saved_step;
        cluster.wait(WATCH_MS);
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        let second = status(cluster, "job").unwrap().unwrap().saved_step;
        assert_eq!([first, second], [paused_at; 2], "it was paused at step {paused_at}");
    });
}

/// Crashes the pool just after a step is shown. One holder's disk goes back by that step. Returns it and the other holder.
fn crash_with_an_old_disk(cluster: &mut Scripted<'_>, store_is_lost: bool) -> (Step, Node) {
    await_shown(cluster, 6);
    let [old, knowing] = manifest_holders(cluster, 6)[..] else { panic!("there are two copies") };
    let (old_disk, backup) = (cluster.files(old), store(cluster));
    let shown = await_shown(cluster, 7);
    crash(cluster, if store_is_lost { Files::new() } else { backup });
    cluster.replace_files(old, old_disk);
    (0..HOSTS).for_each(|host| unwrite(cluster, host, is_after(shown.step)));
    (shown, knowing)
}

#[test]
fn a_job_on_two_hosts_is_not_set_back_by_one_old_disk() {
    run(2, &[], |cluster| {
        let (shown, knowing) = crash_with_an_old_disk(cluster, false);
        let since_s = cluster.now_s();
        start_all_but(cluster, &[knowing]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, false);
    });
}

/// N866. The witnesses had only the newest 128 records of a commit.
#[test]
fn a_step_in_doubt_is_computed_again_however_many_steps_it_has_saved() {
    let mut scenario = Scenario { hosts_wanted: HOSTS, save_every: 130, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: HOSTS, racks: HOSTS, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        await_shown(cluster, 130);
        let [old, knowing] = manifest_holders(cluster, 130)[..] else { panic!("there are two copies") };
        let old_disk = cluster.files(old);
        let shown = await_shown(cluster, 260);
        crash(cluster, Files::new());
        cluster.replace_files(old, old_disk);
        (0..HOSTS).for_each(|host| unwrite(cluster, host, is_after(shown.step)));
        let since_s = cluster.now_s();
        start_all_but(cluster, &[knowing]);
        await_shown(cluster, shown.step + 1);
        assert_not_set_back(cluster, since_s, shown.step, false);
        assert_same_record(cluster, since_s, &shown);
    });
}

#[test]
fn a_step_that_was_shown_keeps_its_record() {
    run(HOSTS, &[], |cluster| {
        let (shown, knowing) = crash_with_an_old_disk(cluster, true);
        let since_s = cluster.now_s();
        start_all_but(cluster, &[knowing]);
        cluster.wait(WATCH_MS);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_same_record(cluster, since_s, &shown);
    });
}

/// The store and both hosts of the job are restored from one backup. The three other hosts lose nothing.
#[test]
fn a_job_that_goes_on_from_an_older_step_says_so() {
    run(2, &["save.keep_every=5"], |cluster| {
        await_shown(cluster, 5);
        let job_hosts = manifest_holders(cluster, 5);
        let disks = Vec::from_iter(job_hosts.iter().map(|&host| (host, cluster.files(host))));
        let shown = await_shown(cluster, 9);
        crash(cluster, Files::new());
        disks.into_iter().for_each(|(host, files)| cluster.replace_files(host, files));
        let since_s = cluster.now_s();
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, true);
    });
}

/// The job is blocked, since the old disk is two steps behind, and its owner cancels it.
#[test]
fn a_job_that_is_cancelled_while_it_waits_for_a_holder_gets_its_steps_back() {
    run(HOSTS, &[], |cluster| {
        let [old, knowing] = manifest_holders(cluster, 3)[..] else { panic!("there are two copies") };
        let (old_disk, backup) = (cluster.files(old), store(cluster));
        let shown = await_shown(cluster, 5);
        crash(cluster, backup);
        cluster.replace_files(old, old_disk);
        (0..HOSTS).for_each(|host| unwrite(cluster, host, is_after(shown.step)));
        start_all_but(cluster, &[knowing]);
        cluster.wait(WATCH_MS);
        order(cluster, "job", DesiredState::Cancel);
        for _ in 0..2 {
            start_all_but(cluster, &[]);
            cluster.wait(10 * WATCH_MS);
            let view = status(cluster, "job").expect("every host is back, and it still has no status");
            assert!(view.unwrap().saved_step >= shown.step);
            crash(cluster, Files::new());
        }
    });
}

/// Nothing is forgotten here. The store is only slow, and the request is abandoned while the fork's record is on its way.
#[test]
fn the_sweep_spares_a_fork_whose_record_arrives_while_it_waits() {
    run(2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.begin_request(|leader| async move {
            let fork = leader.begin_fork(&id("job"), None, &id("fork")).await?;
            let job = fork
                .parent
                .fork(fork.point.clone(), &[], |path| Dataset::open(path).map_err(JobError::from))
                .unwrap();
            let _ = tokio::time::timeout(Duration::from_millis(500), fork.finish("ada", job)).await;
            Ok(())
        });
        // The leader sends the swap again after three seconds.
        drop(cluster.hold_next_swap("jobs/fork"));
        cluster.give_up_request();
        cluster.wait(600);
        // An idle host restarts, which calls the repairer.
        cluster.disrupt(&[4], Disruption::Kill);
        cluster.revive(4);
        cluster.wait(WATCH_MS);
        if !matches!(state(cluster, "fork"), Err(LeaderError::NotFound(_))) {
            assert_eq!(problems(cluster, "fork"), [""; 0]);
        }
    });
}

/// A job on two hosts of eight, with the holders of its manifests and its third witness. Its phases are too short for a
/// witness to be replaced.
fn with_three_witnesses(script: impl FnOnce(&mut Scripted<'_>, [Node; 3])) {
    run_with_phases(40, 8, 2, &[], |cluster| {
        let mut all = holders(cluster, |file| file.kind == Kind::Commit);
        let step = cluster.committed_step().unwrap();
        all.sort_by_key(|host| !manifest_holders(cluster, step).contains(host));
        script(cluster, all.try_into().expect("there are three witnesses"));
    });
}

/// Nothing shows that the store has gone back. The witness has restarted, so it cannot vouch for its disk.
#[test]
fn one_old_witness_never_answers_for_the_others_however_long_they_are_away() {
    with_three_witnesses(|cluster, [old, second, third]| {
        await_shown(cluster, 6);
        let (old_disk, backup) = (cluster.files(old), store(cluster));
        let shown = await_shown(cluster, 12);
        crash(cluster, backup);
        cluster.replace_files(old, old_disk);
        let since_s = cluster.now_s();
        start_all_but(cluster, &[second, third]);
        cluster.wait(10 * WATCH_MS);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, false);
        assert_same_record(cluster, since_s, &shown);
    });
}

/// Its process has run throughout, and so notices that its disk has gone back.
#[test]
fn nor_does_one_whose_disk_went_back_while_it_ran() {
    with_three_witnesses(|cluster, [old, second, third]| {
        await_shown(cluster, 6);
        let (old_disk, backup) = (cluster.files(old), store(cluster));
        let shown = await_shown(cluster, 12);
        let layout = cluster.layout();
        cluster.disrupt(&Vec::from_iter(layout.all().filter(|&node| node != old)), Disruption::Kill);
        cluster.replace_files(layout.store().start, backup);
        cluster.replace_files(old, old_disk);
        let since_s = cluster.now_s();
        start_all_but(cluster, &[second, third]);
        cluster.wait(2 * WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, false);
    });
}

/// Both are soon sent a revision, after which they look whole to this leader and the next.
#[test]
fn two_witnesses_with_empty_disks_do_not_answer_for_the_third() {
    with_three_witnesses(|cluster, [first, knowing, third]| {
        let backup = store(cluster);
        let shown = await_shown(cluster, 12);
        crash(cluster, backup);
        [first, third].into_iter().for_each(|host| cluster.replace_files(host, Files::new()));
        let since_s = cluster.now_s();
        start_all_but(cluster, &[knowing]);
        cluster.wait(WATCH_MS);
        let leader = cluster.leader();
        cluster.disrupt(&[leader], Disruption::Kill);
        cluster.wait(WATCH_MS);
        assert_not_set_back(cluster, since_s, shown.step, false);
    });
}

/// Loses the store and one host. Says whether the job saves two more steps within 30 s.
fn goes_on_without_the_store_and(cluster: &mut Scripted<'_>, dead: Node) -> bool {
    let (store, step) = (cluster.layout().store().start, cluster.committed_step().unwrap());
    cluster.disrupt(&[store, dead], Disruption::Kill);
    cluster.replace_files(store, Files::new());
    cluster.revive(store);
    cluster.wait(LIMIT_MS);
    cluster.job("job").is_some_and(|view| view.is_current && view.saved_step > step + 1)
}

#[test]
fn a_job_on_two_hosts_goes_on_after_the_store_and_one_of_them_are_lost() {
    for place in 0..2 {
        run(2, &[], |cluster| {
            let dead = manifest_holders(cluster, 3)[place];
            assert!(goes_on_without_the_store_and(cluster, dead));
        });
    }
}

#[test]
fn a_host_that_is_wiped_while_it_runs_keeps_its_vote() {
    for (wiped, dead) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        run_on(3, 3, &[], |cluster| {
            cluster.wait(WATCH_MS);
            // The job saves whole steps again within that time, and the repairer comes by only every ten seconds.
            cluster.replace_files(wiped, Files::new());
            cluster.wait(3000);
            assert!(goes_on_without_the_store_and(cluster, dead), "host {wiped} was wiped, and {dead} died");
        });
    }
}

/// The repairer begins a pass with the old record, whose files are long gone, and moves it forward in that pass.
#[test]
fn a_job_is_not_called_lost_while_its_record_catches_up() {
    run_on(8, 2, &[], |cluster| {
        let (away, backup) = (manifest_holders(cluster, 3), store(cluster));
        await_shown(cluster, 40);
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        crash(cluster, backup);
        start_all_but(cluster, &away);
        cluster.wait(WATCH_MS);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        let history = cluster.recorder().history();
        let mut reasons = history.iter().filter_map(|answer| answer.seen.status()?.reason.as_ref());
        assert_eq!(reasons.find(|reason| reason.contains("data was lost")), None);
    });
}

/// The step that the first pause cut off is the first of its generation, and the rebuilt record has a lower number.
#[test]
fn a_step_that_a_pause_cut_off_is_not_adopted_after_the_store_is_lost() {
    run(HOSTS, &["min_hosts=5"], |cluster| {
        for wish in [DesiredState::Pause, DesiredState::Run, DesiredState::Pause] {
            assert!(order(cluster, "job", wish));
        }
        cluster.wait(WATCH_MS);
        let paused = status(cluster, "job").unwrap().unwrap();
        assert!(order(cluster, "job", DesiredState::Run));
        cluster.poll_until("its generation begins", 1, |it| {
            // The order itself has taken one number.
            let record = it.record("jobs/job").unwrap();
            trimtab_chaos::nemesis::Position::of(&record).unwrap().generation > paused.generation + 1
        });
        cluster.wait(100);
        // The hosts stand still, so that the pause finds no finished step.
        let (let_through, _) = hold_a_pause_after(cluster, |cluster| {
            let hosts = Vec::from_iter(cluster.layout().hosts());
            cluster.disrupt(&hosts, Disruption::Freeze);
            cluster.wait(1500);
            hosts.into_iter().for_each(|host| cluster.revive(host));
        });
        let_through();
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.disrupt(&[4], Disruption::Kill);
        assert!(order(cluster, "job", DesiredState::Run));
        cluster.wait(WATCH_MS);
        crash(cluster, Files::new());
        start_all_but(cluster, &[4]);
        assert!(order(cluster, "job", DesiredState::Pause));
        let first = status(cluster, "job").unwrap().unwrap().saved_step;
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_eq!([first, status(cluster, "job").unwrap().unwrap().saved_step], [paused.saved_step; 2]);
    });
}

/// The older version wrote no commit files, and its hosts had begun to save the next step.
#[test]
fn a_step_with_older_arithmetic_outlives_the_store() {
    run(HOSTS, &[], |cluster| {
        let step = cluster.committed_step().unwrap() + 1;
        let is_next = |file: &FileId| file.kind == Kind::Shard && file.step > step;
        cluster.poll_until("the next step is being saved", 1, |it| !holders(it, is_next).is_empty());
        crash(cluster, Files::new());
        for host in 0..HOSTS {
            let mut files = cluster.files(host);
            for file in Vec::from_iter(files.keys().filter_map(|name| FileId::parse(name))) {
                if [Kind::Register, Kind::Commit].contains(&file.kind) {
                    files.remove(&file.to_string());
                } else if file.kind == Kind::Manifest && file.step == step {
                    let bytes = files.remove(&file.to_string()).unwrap();
                    let mut manifest = Manifest::from_file(&File::checked(&file, bytes).unwrap()).unwrap();
                    manifest.numerics -= 1;
                    let older = manifest.to_file(file.job, file.generation);
                    files.insert(older.id().to_string(), older.bytes().clone());
                }
            }
            cluster.replace_files(host, files);
        }
        start_all_but(cluster, &[]);
        cluster.wait(15_000);
        let view = status(cluster, "job").expect("every host is here, so there is a status").unwrap();
        assert_eq!((view.state, view.saved_step), (JobState::Stalled, step));
        assert!(view.reason.unwrap().contains("arithmetic version"));
        cluster.fork(("job", None), "fork", &[], |_| ());
        cluster.wait_until("the fork trains", |it| it.job("fork").is_some_and(|fork| fork.saved_step > step));
    });
}

/// N5. The next leader cannot adopt the step, since both holders of a shard are away, and pauses the job before it.
#[test]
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
        assert_eq!(problems(cluster, "job"), [""; 0]);
        assert!(order(cluster, "job", DesiredState::Run));
        await_shown(cluster, step + 3);
    });
}

/// Loses one copy of the next step's manifest, and returns the host with the other. Without it, a leader gives that step up.
fn hide_the_next_manifest(cluster: &mut Scripted<'_>, step: u64) -> Node {
    let [first, second] = manifest_holders(cluster, step + 1)[..] else { panic!("there are two copies") };
    unwrite(cluster, first, |file| file.kind == Kind::Manifest && file.step > step);
    second
}

/// Waits for the first sign of a second generation: the old one's files have gone, or the store lists its run.
/// The old ones are then removed in any case, since a repair pass may have fenced their removal off.
fn await_removal_of_the_next_step(cluster: &mut Scripted<'_>, step: u64) {
    let is_old = |file: &FileId| file.kind == Kind::Shard && (file.step, file.generation) == (step + 1, 1);
    let lists_the_run = |register: &[u8]| {
        let register: serde_json::Value = serde_json::from_slice(register).unwrap();
        register["edition"]["running"]["job"]["generation"] == 2
    };
    cluster.poll_until("the step is given up", 1, |it| {
        holders(it, is_old).len() <= 1 || it.record("register").is_some_and(|it| lists_the_run(&it))
    });
    holders(cluster, is_old).into_iter().for_each(|host| unwrite(cluster, host, is_old));
    assert_eq!(cluster.committed_step(), Some(step));
}

/// Gives orders while the step after `step` is still being computed. A pause saves a finished step, so none may be
/// finished before the client has got round to it.
fn before_the_next_step(cluster: &mut Scripted<'_>, step: u64, give_orders: impl FnOnce(&mut Scripted<'_>)) {
    let usual = (cluster.answers_while_computing, cluster.weather.phase_ms_max);
    (cluster.answers_while_computing, cluster.weather.phase_ms_max) = (true, 3000);
    give_orders(cluster);
    (cluster.answers_while_computing, cluster.weather.phase_ms_max) = usual;
    assert_eq!(cluster.committed_step(), Some(step), "the next step was saved before the orders");
}

/// N320. The next leader has removed that step's files, and has committed nothing yet.
#[test]
fn a_late_commit_of_a_step_that_was_given_up_costs_the_job_nothing() {
    for wish in [DesiredState::Run, DesiredState::Pause] {
        run(HOSTS, &[], |cluster| {
            let let_through = cluster.hold_next_swap("jobs/job");
            let (step, leader, backup) =
                (cluster.committed_step().unwrap(), cluster.leader(), store(cluster));
            let away = hide_the_next_manifest(cluster, step);
            cluster.disrupt(&[leader, away], Disruption::Kill);
            await_removal_of_the_next_step(cluster, step);
            before_the_next_step(cluster, step, |it| {
                assert!(wish == DesiredState::Run || order(it, "job", wish.clone()));
            });
            crash(cluster, backup);
            let_through();
            start_all_but(cluster, &[]);
            let now = status(cluster, "job").unwrap().unwrap().saved_step;
            assert_eq!((now, problems(cluster, "job")), (step, vec![]));
            assert!(order(cluster, "job", DesiredState::Run));
            await_shown(cluster, step + 3);
        });
    }
}

/// N320. The disks fill up just as the next leader begins a generation, so none takes the revision with its fence.
#[test]
fn a_step_is_not_given_up_while_no_disk_can_take_its_fence() {
    run(HOSTS, &[], |cluster| {
        let let_through = cluster.hold_next_swap("jobs/job");
        let (step, leader, backup) = (cluster.committed_step().unwrap(), cluster.leader(), store(cluster));
        let away = hide_the_next_manifest(cluster, step);
        cluster.disrupt(&[leader, away], Disruption::Kill);
        let has_begun = |it: &Scripted<'_>| Position::of(&store(it)["jobs/job"]).unwrap().generation > 1;
        cluster.poll_until("a generation begins", 1, |it| has_begun(it));
        (0..HOSTS).for_each(|host| cluster.set_full(host, true));
        cluster.wait(WATCH_MS);
        crash(cluster, backup);
        let_through();
        (0..HOSTS).for_each(|host| cluster.set_full(host, false));
        start_all_but(cluster, &[]);
        await_shown(cluster, step + 3);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// N320. No swap is late. The store is lost just after a commit, and later goes back to that moment.
#[test]
fn a_store_that_goes_back_to_a_step_that_was_given_up_costs_the_job_nothing() {
    run_on(8, 8, &[], |cluster| {
        let let_through = cluster.hold_next_swap("jobs/job");
        let step = cluster.committed_step().unwrap();
        let_through();
        let backup = store(cluster);
        crash(cluster, Files::new());
        let away = hide_the_next_manifest(cluster, step);
        start_all_but(cluster, &[away]);
        await_removal_of_the_next_step(cluster, step);
        assert_eq!(cluster.committed_step(), Some(step));
        crash(cluster, backup);
        start_all_but(cluster, &[]);
        await_shown(cluster, step + 3);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// N323. A leader gives a step up, and its removal is held up. The store forgets that, and the next leader adopts the step.
#[test]
fn a_removal_that_the_network_holds_up_does_not_take_a_step_that_the_next_leader_adopts() {
    run(HOSTS, &[], |cluster| {
        let step = cluster.committed_step().unwrap() + 1;
        cluster.poll_until("a step is committed", 1, |it| it.committed_step() == Some(step));
        let [first, away] = manifest_holders(cluster, step)[..] else { panic!("there are two copies") };
        cluster.poll_until("the next is durable", 1, |it| manifest_holders(it, step + 1).contains(&away));
        cluster.disrupt(&[first, away], Disruption::Kill);
        unwrite(cluster, first, |file| file.kind == Kind::Manifest && file.step > step);
        cluster.revive(first);
        let (backup, leader, record) = (store(cluster), cluster.leader(), cluster.record("jobs/job"));
        cluster.poll_until("its generation is fenced", 1, |it| it.record("jobs/job") != record);
        let cuts = Vec::from_iter((0..HOSTS).map(|host| (leader, host)));
        cluster.cut(&cuts);
        cluster.wait(100);
        cluster.disrupt(&[leader], Disruption::Freeze);
        assert_eq!(cluster.committed_step(), Some(step));

        let member = cluster.layout().store().start;
        cluster.replace_files(member, backup);
        cluster.revive(away);
        // These put off the first pass of the repairer.
        let slow = Ailment::SlowDisk { sync_ms: 600 };
        (0..HOSTS).for_each(|host| _ = cluster.set_ailing(host, slow, true));
        cluster.poll_until("the step is adopted", 1, |it| it.committed_step() > Some(step));
        cluster.mend(&cuts);
        cluster.wait(3000);
        (0..HOSTS).for_each(|host| _ = cluster.set_ailing(host, slow, false));
        await_shown(cluster, step + 3);
    });
}

/// L7. The job is paused, so that no new generation sends the wiped host a revision.
#[test]
fn an_idle_host_that_is_wiped_while_it_runs_keeps_its_vote() {
    run_on(3, 2, &[], |cluster| {
        let [dead, other] = manifest_holders(cluster, 3)[..] else { panic!("there are two copies") };
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(WATCH_MS);
        let (step, member) = (cluster.committed_step().unwrap(), cluster.layout().store().start);
        cluster.replace_files(3 - dead - other, Files::new());
        cluster.disrupt(&[member, dead], Disruption::Kill);
        cluster.replace_files(member, Files::new());
        cluster.revive(member);
        assert!(order(cluster, "job", DesiredState::Run));
        await_shown(cluster, step + 2);
    });
}

/// N440. The commit lands after the next leader has rebuilt the store, and before it has begun a generation.
#[test]
fn a_late_commit_of_a_step_that_was_given_up_may_land_in_a_store_that_has_been_rebuilt() {
    run(HOSTS, &[], |cluster| {
        let let_through = cluster.hold_next_swap("jobs/job");
        let (step, leader, backup) = (cluster.committed_step().unwrap(), cluster.leader(), store(cluster));
        let away = hide_the_next_manifest(cluster, step);
        cluster.disrupt(&[leader, away], Disruption::Kill);
        await_removal_of_the_next_step(cluster, step);
        crash(cluster, backup);
        let register = cluster.record("register");
        // A leader that could load the saved step would fence the job before its first revision.
        start_all_but(cluster, &manifest_holders(cluster, step));
        cluster.poll_until("a revision is stored", 1, |it| it.record("register") != register);
        assert!(
            String::from_utf8_lossy(&cluster.record("register").unwrap()).contains("\"is_rewound\":false")
        );
        let_through();
        assert_eq!(cluster.committed_step(), Some(step + 1));
        start_all_but(cluster, &[]);
        await_shown(cluster, step + 3);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// N441. The leader dies when only one witness has its commit, and that host is away while the step is given up.
#[test]
fn a_commit_that_only_one_witness_took_does_not_bring_back_a_step_that_was_given_up() {
    for goes_back in [false, true] {
        run_on(8, 8, &[], |cluster| {
            let step = cluster.committed_step().unwrap() + 1;
            let is_commit = |file: &FileId| file.kind == Kind::Commit && file.step == step + 1;
            let witness = |it: &Scripted<'_>| {
                holders(it, is_commit).into_iter().find(|host| manifest_holders(it, step + 1).contains(host))
            };
            cluster.poll_until("a witness has the commit", 1, |it| witness(it).is_some());
            let (backup, away) = (store(cluster), witness(cluster).unwrap());
            crash(cluster, Files::new());
            assert!(cluster.recorder().newest().unwrap().step <= step);
            for host in (0..8).filter(|host| *host != away) {
                unwrite(cluster, host, |it| is_commit(it) || it.kind == Kind::Manifest && it.step > step);
            }
            start_all_but(cluster, &[away]);
            await_removal_of_the_next_step(cluster, step);
            assert_eq!(cluster.committed_step(), Some(step));
            let kept = store(cluster);
            crash(cluster, if goes_back { backup } else { kept });
            start_all_but(cluster, &[]);
            await_shown(cluster, step + 3);
            assert_eq!(problems(cluster, "job"), [""; 0]);
        });
    }
}

/// N442. A leader that still lacks another job fences a step, and the store is lost again before that step's files are removed.
#[test]
fn a_step_that_was_fenced_during_a_rebuild_is_not_adopted_and_taken_back_for_ever() {
    run_on(8, 8, &[], |cluster| {
        assert!(submit(cluster, "other", &[]) && order(cluster, "other", DesiredState::Pause));
        cluster.wait(5000);
        drop(cluster.hold_next_swap("jobs/job"));
        let step = cluster.committed_step().unwrap();
        crash(cluster, Files::new());
        let away = hide_the_next_manifest(cluster, step);
        let mut hidden = cluster.files(away);
        for host in (0..8).filter(|host| *host != away) {
            let is_others = |name: &str| FileId::parse(name).is_some_and(|file| file.job == id("other"));
            let (moved, kept): (Files, Files) =
                cluster.files(host).into_iter().partition(|it| is_others(&it.0));
            hidden.extend(moved);
            cluster.replace_files(host, kept);
        }
        cluster.replace_files(away, hidden);
        start_all_but(cluster, &[away]);
        let is_fence = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains("\"fenced_below\":2");
        cluster.poll_until("the store has the fence", 1, |it| {
            it.record("register").is_some_and(|it| is_fence(&it))
        });
        let is_whole = |name: &str, bytes: &[u8]| FileId::parse(name).is_some() && is_fence(bytes);
        cluster.poll_until("two disks have it", 1, |it| {
            (0..8).filter(|host| it.files(*host).iter().any(|(name, it)| is_whole(name, it))).count() >= 2
        });
        assert_eq!(cluster.committed_step(), Some(step));
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        assert!(status(cluster, "job").is_some(), "every host is here, and there is no status");
        await_shown(cluster, step + 3);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// Has the next leader give up the step after the committed one. Returns the committed step, the host that keeps the next
/// one's manifest, and what kills every process and leaves the store with the commit of that step.
fn give_up_a_step(cluster: &mut Scripted<'_>) -> (u64, Node, impl FnOnce(&mut Scripted<'_>) + use<>) {
    let let_through = cluster.hold_next_swap("jobs/job");
    let (step, leader, backup) = (cluster.committed_step().unwrap(), cluster.leader(), store(cluster));
    let away = hide_the_next_manifest(cluster, step);
    cluster.disrupt(&[leader, away], Disruption::Kill);
    await_removal_of_the_next_step(cluster, step);
    let go_back = move |cluster: &mut Scripted<'_>| {
        crash(cluster, backup);
        let_through();
    };
    (step, away, go_back)
}

fn assert_goes_on_whole(cluster: &mut Scripted<'_>, step: u64) {
    start_all_but(cluster, &[]);
    cluster.wait(5000);
    assert_eq!(problems(cluster, "job"), [""; 0]);
    assert!(order(cluster, "job", DesiredState::Run));
    await_shown(cluster, step + 4);
}

/// N560. The store names the step that was given up, and the hosts with the manifest of the one that replaced it are away.
#[test]
fn the_files_of_a_step_that_was_computed_again_are_not_taken_for_garbage() {
    run_on(8, 8, &[], |cluster| {
        let (step, away, go_back) = give_up_a_step(cluster);
        cluster.poll_until("the step after it is being saved", 1, |it| {
            holders(it, |file| file.kind == Kind::Shard && file.step > step + 1).len() > 2
        });
        go_back(cluster);
        let mut late = manifest_holders(cluster, step + 1);
        late.retain(|host| *host != away);
        start_all_but(cluster, &late);
        cluster.wait(15_000);
        assert_goes_on_whole(cluster, step);
    });
}

/// N561. As before, but one of those hosts is here and has lost that manifest, so enough of them have answered.
#[test]
fn a_step_that_was_computed_again_is_not_forgotten_while_its_manifest_is_away() {
    run_on(8, 8, &[], |cluster| {
        let (step, away, go_back) = give_up_a_step(cluster);
        await_shown(cluster, step + 1);
        go_back(cluster);
        let mut late = manifest_holders(cluster, step + 1);
        late.retain(|host| *host != away);
        unwrite(cluster, late.pop().unwrap(), |file| file.kind == Kind::Manifest && file.step > step);
        start_all_but(cluster, &late);
        cluster.wait(15_000);
        assert_goes_on_whole(cluster, step);
    });
}

/// N597. As before, but the job is at rest at that step, and enough hosts are here for the other jobs at rest.
#[test]
fn a_job_at_rest_on_a_step_that_was_computed_again_is_not_shown_on_the_one_that_was_given_up() {
    for is_paused in [false, true] {
        run_on(8, 8, &["min_hosts=7"], |cluster| {
            let (step, away, go_back) = give_up_a_step(cluster);
            cluster.poll_until("it is saved again", 1, |it| it.committed_step() > Some(step));
            let mut late = manifest_holders(cluster, step + 1);
            late.retain(|host| *host != away);
            // It then has too few hosts.
            let other = (0..8).find(|host| *host != away && !late.contains(host)).unwrap();
            cluster.disrupt(&[other], Disruption::Kill);
            assert!(!is_paused || order(cluster, "job", DesiredState::Pause));
            cluster.wait(15_000);
            assert_eq!(cluster.committed_step(), Some(step + 1));
            go_back(cluster);
            start_all_but(cluster, &late);
            cluster.wait(15_000);
            start_all_but(cluster, &[]);
            cluster.wait(15_000);
            assert_eq!(problems(cluster, "job"), [""; 0]);
        });
    }
}

/// N562. The leader that gave the step up dies when a pause or a resume is on the disks, and no revision lists that order.
#[test]
fn an_order_that_was_never_confirmed_does_not_bring_back_a_step_that_was_given_up() {
    for wish in [DesiredState::Pause, DesiredState::Run] {
        run(HOSTS, &[], |cluster| {
            let (step, _, go_back) = give_up_a_step(cluster);
            before_the_next_step(cluster, step, |cluster| {
                assert!(wish == DesiredState::Pause || order(cluster, "job", DesiredState::Pause));
                let version = if wish == DesiredState::Pause { 2 } else { 3 };
                cluster.begin_request(move |leader| {
                    let wish = wish.clone();
                    async move { leader.set_desired_state(&id("job"), wish).await }
                });
                cluster.poll_until("two disks have the order", 1, |it| {
                    holders(it, |file| file.kind == Kind::Submission && file.step == version).len() >= 2
                });
                cluster.give_up_request();
            });
            go_back(cluster);
            assert_goes_on_whole(cluster, step);
        });
    }
}

/// N563. The first host to return has the pause, and has missed the resume.
#[test]
fn a_pause_that_is_found_before_its_resume_does_not_bring_back_a_step_that_was_given_up() {
    run_on(8, 8, &[], |cluster| {
        let (step, _, go_back) = give_up_a_step(cluster);
        before_the_next_step(cluster, step, |it| assert!(order(it, "job", DesiredState::Pause)));
        let is_version = |version| move |file: &FileId| file.kind == Kind::Submission && file.step == version;
        let first = holders(cluster, is_version(2))[0];
        cluster.disrupt(&[first], Disruption::Kill);
        assert!(order(cluster, "job", DesiredState::Run));
        assert_eq!(cluster.committed_step(), Some(step));
        go_back(cluster);
        start_all_but(cluster, &holders(cluster, is_version(3)));
        cluster.wait(15_000);
        assert_goes_on_whole(cluster, step);
    });
}

/// Kills every process when the store has just taken a commit that no witness has. Returns the step before it, and the store as
/// it was before and after that commit.
fn crash_in_a_commit(cluster: &mut Scripted<'_>) -> (u64, Files, Files) {
    let let_through = cluster.hold_next_swap("jobs/job");
    let (step, before) = (cluster.committed_step().unwrap(), store(cluster));
    let_through();
    let after = store(cluster);
    crash(cluster, after.clone());
    (step, before, after)
}

/// N660. The job needs the host that is away, so no generation begins. That host then loses its disk.
#[test]
fn a_job_that_waits_for_hosts_is_not_lost_to_a_step_that_was_passed_over() {
    for wait_ms in [0, WATCH_MS] {
        run_on(6, 6, &["min_hosts=6"], |cluster| {
            let (step, before, after) = crash_in_a_commit(cluster);
            let away = hide_the_next_manifest(cluster, step);
            crash(cluster, before);
            start_all_but(cluster, &[away]);
            let shown = cluster.ask(WATCH_MS, |leader| async move { leader.status(&id("job")) });
            assert_eq!(shown.unwrap().saved_step, step);
            cluster.wait(wait_ms);
            crash(cluster, after);
            cluster.replace_files(away, Files::new());
            assert_goes_on_whole(cluster, step);
        });
    }
}

/// N661. A leader that has committed steps is cut off from the store and from the job's hosts. Another adopts the next step
/// from those, too few to publish a revision. The store forgets that, and the first leader gives the step up.
#[test]
fn a_step_that_another_leader_adopted_during_a_lapse_is_fenced_before_it_is_given_up() {
    run_on(6, 2, &[], |cluster| {
        let step = cluster.committed_step().unwrap() + 1;
        let is_next = |file: &FileId| file.kind == Kind::Shard && file.step == step + 1;
        cluster.poll_until("the next step is being saved", 1, |it| !holders(it, is_next).is_empty());
        let [first, away] = manifest_holders(cluster, step)[..] else { panic!("there are two copies") };
        let (leader, member) = (cluster.leader(), cluster.layout().store().start);
        let rival = cluster.layout().servers().find(|server| *server != leader).unwrap();
        let mut cuts = [first, away, member].map(|node| [(leader, node), (node, leader)]).concat();
        // The other hosts would go over to the rival if they could reach it.
        let others = cluster.layout().hosts().filter(|host| ![first, away].contains(host));
        cuts.extend(others.flat_map(|host| [(rival, host), (host, rival)]));
        cluster.cut(&cuts);
        let before = store(cluster);
        assert_eq!(cluster.committed_step(), Some(step));
        let term = |files: &Files| {
            serde_json::from_slice::<serde_json::Value>(&files["leader"]).unwrap()["term_id"].clone()
        };
        let first_term = term(&before);
        cluster.poll_until("the other leads", 1, |it| term(&store(it)) != first_term);
        // So that its last try to renew the lease comes after the store has gone back, and it keeps the other hosts.
        cluster.wait(1500);
        cluster.disrupt(&[leader], Disruption::Freeze);
        cluster.poll_until("the other adopts the step", 1, |it| it.committed_step() > Some(step));
        let after = store(cluster);

        cluster.disrupt(&[rival, first, away], Disruption::Kill);
        cluster.replace_files(member, before);
        unwrite(cluster, first, |file| file.kind == Kind::Manifest && file.step > step);
        cluster.mend(&cuts);
        cluster.revive(leader);
        cluster.revive(first);
        let is_old = |file: &FileId| is_next(file) && file.generation == 1;
        cluster.poll_until("the step is given up", 1, |it| !holders(it, is_old).contains(&first));
        assert_eq!(term(&store(cluster)), first_term);
        crash(cluster, after);
        unwrite(cluster, away, is_after(step));
        assert_goes_on_whole(cluster, step);
    });
}

/// N662. The repair pass that takes a step back began with that step, whose manifest no host has.
#[test]
fn a_step_that_is_taken_back_is_never_called_lost() {
    run(HOSTS, &[], |cluster| {
        let (step, away, go_back) = give_up_a_step(cluster);
        before_the_next_step(cluster, step, |it| assert!(order(it, "job", DesiredState::Pause)));
        go_back(cluster);
        (0..HOSTS).for_each(|host| unwrite(cluster, host, is_after(step)));
        cluster.replace_files(away, Files::new());
        start_all_but(cluster, &[]);
        let complaint = cluster.ask(WATCH_MS, |leader| async move {
            for _ in 0..500 {
                let said = leader.status(&id("job")).map_or_else(|it| Some(it.to_string()), |it| it.reason);
                if said.as_ref().is_some_and(|it| it.contains("data was lost")) {
                    return Ok(said);
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            Ok(None)
        });
        assert_eq!(complaint, Some(None));
        assert_goes_on_whole(cluster, step);
    });
}

/// N664. The history of N660, but both holders of a shard of the saved step are away too. They return with their disks whole.
#[test]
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

/// N664. The fence must not cost a job the only step that it has left. That step's hosts return after the fence.
#[test]
fn a_job_whose_saved_step_is_lost_adopts_the_next_one_in_spite_of_a_fence() {
    run_on(8, 7, &[], |cluster| {
        let (step, before, _) = crash_in_a_commit(cluster);
        let away = hide_the_next_manifest(cluster, step);
        (0..8)
            .for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Manifest && file.step == step));
        crash(cluster, before);
        start_all_but(cluster, &[away]);
        cluster.wait(WATCH_MS);
        assert_eq!(state(cluster, "job").unwrap(), JobState::Stalled);
        restart_all_but(cluster, &[away]);
        cluster.wait(WATCH_MS);
        assert_goes_on_whole(cluster, step);
    });
}

/// N665. Nothing is left of the step, so the job goes on from its start by itself. It is running when the store is restored.
#[test]
fn a_step_that_was_lost_without_a_trace_does_not_come_back_with_an_old_store() {
    run_on(6, 3, &[], |cluster| {
        await_shown(cluster, 40);
        let (lost, backup) = (cluster.committed_step().unwrap(), store(cluster));
        crash(cluster, Files::new());
        (0..6).for_each(|host| unwrite(cluster, host, is_after(0)));
        start_all_but(cluster, &[]);
        cluster.poll_until("it saves steps again", 1, |it| it.committed_step().is_some_and(|step| step >= 4));
        crash(cluster, backup);
        assert_goes_on_whole(cluster, lost);
    });
}

/// N840. The store is slow to confirm the leader for some attempts of `resume`. Another gives the lost step up meanwhile, and the job runs.
#[test]
fn a_late_resume_of_a_job_whose_step_was_lost_removes_nothing_of_its_new_steps() {
    run_on(6, 3, &["save.keep_every=1"], |cluster| {
        await_shown(cluster, 20);
        crash(cluster, Files::new());
        (0..6).for_each(|host| unwrite(cluster, host, |file| file.kind == Kind::Manifest));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert!(matches!(state(cluster, "job"), Err(LeaderError::Lost(_))));
        let resume_often = |leader: Leader| async move {
            for delay_ms in (1000..3000).step_by(50) {
                let (other, job) = (leader.clone(), id("job"));
                let mut late =
                    Box::pin(async move { other.set_desired_state(&job, DesiredState::Run).await });
                assert!(futures::poll!(&mut late).is_pending());
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    late.await
                });
            }
            leader.set_desired_state(&id("job"), DesiredState::Run).await
        };
        assert!(cluster.ask(LIMIT_MS, resume_often).is_some());
        cluster.wait(5000);
        assert_eq!(problems(cluster, "job"), [""; 0]);
    });
}

/// N845. The hosts with the manifests have started without their disks, and the owner has given that step up.
#[test]
fn a_disk_that_returns_with_the_manifest_of_a_step_that_was_given_up_does_not_stall_the_job() {
    for wish in [DesiredState::Pause, DesiredState::Run] {
        run_on(6, 6, &[], |cluster| {
            await_shown(cluster, 40);
            let lost = cluster.committed_step().unwrap();
            crash(cluster, Files::new());
            let away = manifest_holders(cluster, lost);
            let mut disk = cluster.files(away[0]);
            disk.retain(|name, _| {
                FileId::parse(name).is_some_and(|file| file.job == id("job") && is_after(0)(&file))
            });
            away.iter().for_each(|host| unwrite(cluster, *host, is_after(0)));
            start_all_but(cluster, &[]);
            cluster.wait(WATCH_MS);
            assert!(matches!(state(cluster, "job"), Err(LeaderError::Lost(_))));
            assert!(order(cluster, "job", DesiredState::Run));
            cluster.poll_until("it saves steps again", 1, |it| {
                it.committed_step().is_some_and(|step| step >= 4)
            });
            assert!(order(cluster, "job", wish.clone()));

            let (kept, step) = (store(cluster), cluster.committed_step().unwrap());
            crash(cluster, kept);
            disk.extend(cluster.files(away[0]));
            cluster.replace_files(away[0], disk);
            start_all_but(cluster, &[]);
            cluster.wait(WATCH_MS);
            assert!(status(cluster, "job").unwrap().unwrap().saved_step >= step);
            assert_goes_on_whole(cluster, lost);
        });
    }
}

/// A job that has been paused and resumed loses its store and its steps' files. It
/// goes on from its start, and is paused. Returns the step that it had, with the store and the hosts' files of that time.
fn go_on_after_a_loss(cluster: &mut Scripted<'_>) -> (u64, Files, Vec<Files>) {
    for (wish, step) in [(DesiredState::Pause, 0), (DesiredState::Run, 40)] {
        assert!(order(cluster, "job", wish));
        await_shown(cluster, step);
    }
    let (lost, backup) = (cluster.committed_step().unwrap(), store(cluster));
    crash(cluster, Files::new());
    let is_of_a_step = |file: &FileId| file.job == id("job") && is_after(0)(file) && file.step <= lost;
    let steps_on = |host| {
        let mut files = cluster.files(host);
        files.retain(|name, _| FileId::parse(name).is_some_and(|file| is_of_a_step(&file)));
        files
    };
    let disks = Vec::from_iter((0..HOSTS).map(steps_on));
    (0..HOSTS).for_each(|host| unwrite(cluster, host, is_after(0)));
    start_all_but(cluster, &[]);
    cluster.poll_until("it saves steps again", 1, |it| it.committed_step().is_some_and(|step| step >= 4));
    assert!(order(cluster, "job", DesiredState::Pause));
    cluster.wait(WATCH_MS);
    (lost, backup, disks)
}

/// Restarts the pool with this `store`, and gives each host those of its old files that `return`.
pub fn bring_back(
    cluster: &mut Scripted<'_>,
    store: Files,
    disks: Vec<Files>,
    returns: impl Fn(&FileId) -> bool,
) {
    crash(cluster, store);
    for (host, mut files) in disks.into_iter().enumerate() {
        files.retain(|name, _| FileId::parse(name).is_some_and(|file| returns(&file)));
        files.extend(cluster.files(host));
        cluster.replace_files(host, files);
    }
    start_all_but(cluster, &[]);
    cluster.wait(WATCH_MS);
}

pub fn assert_rests_whole_at(cluster: &mut Scripted<'_>, step: u64) {
    assert_eq!(problems(cluster, "job"), [""; 0]);
    assert_eq!(status(cluster, "job").unwrap().unwrap().saved_step, step);
}

/// N852.
#[test]
fn an_old_store_brings_a_lost_step_back_only_together_with_all_its_files() {
    for is_whole in [false, true] {
        run(3, &[], |cluster| {
            let (lost, backup, disks) = go_on_after_a_loss(cluster);
            let step = cluster.committed_step().unwrap();
            bring_back(cluster, backup, disks, |file| is_whole || file.kind == Kind::Manifest);
            assert_rests_whole_at(cluster, if is_whole { lost } else { step });
        });
    }
}

/// N853. The step before the lost one has its state, but the hosts have merged its newest records into the next step's.
#[test]
fn a_paused_job_takes_up_a_lost_step_that_returns_only_with_its_history() {
    for is_whole in [false, true] {
        run(3, &[], |cluster| {
            let (lost, _, disks) = go_on_after_a_loss(cluster);
            let (kept, step) = (store(cluster), cluster.committed_step().unwrap());
            bring_back(cluster, kept, disks, |file| match file.kind {
                Kind::Records => is_whole && file.step != lost - 1,
                _ => true,
            });
            assert_rests_whole_at(cluster, if is_whole { lost } else { step });
        });
    }
}

/// N854. No revision can end the job's run, also if one disk takes it. The commit files must then stay.
#[test]
fn a_job_that_was_running_when_the_disks_filled_up_keeps_its_status_when_the_servers_restart() {
    for full_hosts in [HOSTS, HOSTS - 1] {
        run(HOSTS, &[], |cluster| {
            let step = await_shown(cluster, 20).step;
            (0..full_hosts).for_each(|host| cluster.set_full(host, true));
            let is_its_commit = |file: &FileId| file.kind == Kind::Commit && file.step == step;
            let (servers, witnesses) =
                (Vec::from_iter(cluster.layout().servers()), holders(cluster, is_its_commit));
            cluster.disrupt(&servers, Disruption::Kill);
            start_all_but(cluster, &[]);
            cluster.wait(WATCH_MS);
            assert_eq!(status(cluster, "job").map(|it| it.unwrap().saved_step), Some(step));
            assert_eq!(holders(cluster, is_its_commit), witnesses);
        });
    }
}

/// N857. The job has saved its kept step again, and the old one returns without its shards.
#[test]
fn a_whole_kept_step_is_not_exchanged_for_a_part_of_one_that_was_lost() {
    run(3, &["save.keep_every=2"], |cluster| {
        let (_, _, disks) = go_on_after_a_loss(cluster);
        let (kept, step) = (store(cluster), cluster.committed_step().unwrap());
        bring_back(cluster, kept, disks, |file| file.kind != Kind::Shard || file.step != 2);
        assert_rests_whole_at(cluster, step);
    });
}

/// The job goes on with the last three disks that have room, so the others have no revision with its run. Then the first `full` are full.
fn fill_disks_in_turn_and_restart(full: usize, wait_ms: u64) {
    run(2, &[], |cluster| {
        (0..HOSTS - 3).for_each(|host| cluster.set_full(host, true));
        cluster.wait(WATCH_MS);
        let step = cluster.committed_step().unwrap() + 5;
        // A later step that has its records may need no more room, and would then be committed after the disks have filled.
        let shown = |it: &Scripted<'_>| it.recorder().newest().unwrap().step;
        cluster.poll_until("a step is shown before the next is written", 1, |it| {
            let newest = shown(it);
            newest >= step && holders(it, |file| file.kind == Kind::Records && file.step > newest).is_empty()
        });
        let step = shown(cluster);
        (0..full).for_each(|host| cluster.set_full(host, true));
        cluster.wait(wait_ms);
        let files = cluster.files(HOSTS - 2).into_keys().filter_map(|it| FileId::parse(&it));
        let shared = files.filter(|file| file.kind == Kind::Register).max().unwrap();
        assert!(
            holders(cluster, |file| *file == shared).len() >= 3,
            "the last confirmed revision has lost its majority"
        );
        let servers = Vec::from_iter(cluster.layout().servers());
        cluster.disrupt(&servers, Disruption::Kill);
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        assert_eq!(status(cluster, "job").map(|it| it.unwrap().saved_step), Some(step));
    });
}

/// N901.
#[test]
fn a_job_keeps_its_status_when_the_disks_fill_up_one_after_another_and_the_servers_restart() {
    fill_disks_in_turn_and_restart(HOSTS, 0);
}

/// N993. The last disk takes revisions that no other does.
#[test]
fn a_job_keeps_its_status_when_all_disks_but_one_fill_up_and_the_servers_restart() {
    fill_disks_in_turn_and_restart(HOSTS - 1, WATCH_MS);
}

/// The save may or may not need more room, so either step may be the last. But the restart takes back none that was shown.
#[test]
fn a_job_keeps_its_status_when_the_disks_fill_up_during_a_save_and_the_servers_restart() {
    for (kind, full) in [(Kind::Shard, HOSTS), (Kind::Records, HOSTS - 1), (Kind::Manifest, HOSTS)] {
        run(2, &[], |cluster| {
            (0..HOSTS - 3).for_each(|host| cluster.set_full(host, true));
            cluster.wait(WATCH_MS);
            let shown = |it: &Scripted<'_>| it.recorder().newest().unwrap().step;
            cluster.poll_until("a step is being saved", 1, |it| {
                let next = it.committed_step().unwrap() + 1;
                shown(it) + 1 == next
                    && !holders(it, |file| file.kind == kind && file.step == next).is_empty()
            });
            let step = shown(cluster);
            (0..full).for_each(|host| cluster.set_full(host, true));
            cluster.wait(WATCH_MS);
            let (last_shown, servers) = (shown(cluster), Vec::from_iter(cluster.layout().servers()));
            cluster.disrupt(&servers, Disruption::Kill);
            start_all_but(cluster, &[]);
            cluster.wait(WATCH_MS);
            let saved = status(cluster, "job").map(|it| it.unwrap().saved_step);
            assert!(
                (Some(last_shown)..=Some(step + 1)).contains(&saved),
                "{saved:?} after {step}, at {kind:?}"
            );
            (0..HOSTS).for_each(|host| cluster.set_full(host, false));
            cluster.wait_until("it goes on", |it| shown(it) > step + 1);
        });
    }
}

/// N994.
#[test]
fn versions_of_a_log_do_not_pile_up_on_the_last_disk_with_room() {
    run(2, &[], |cluster| {
        let write = |cluster: &mut Scripted<'_>, version: u8| {
            let copy = move |leader: Leader| async move {
                let merged = leader.read_log_copies(&id("job"), Default::default()).await;
                leader.write_log_copy(&id("job"), vec![version].into(), &merged).await;
                Ok(())
            };
            assert!(cluster.ask(LIMIT_MS, copy).is_some());
            cluster.wait(2000);
        };
        write(cluster, 0);
        let first = holders(cluster, |file| file.kind == Kind::Log);
        let last = (0..HOSTS).find(|host| !first.contains(host)).unwrap();
        (0..HOSTS).for_each(|host| cluster.set_full(host, host != last));
        (1..10).for_each(|version| write(cluster, version));
        let files = cluster.files(last).into_keys().filter_map(|it| FileId::parse(&it));
        assert_eq!(files.filter(|file| file.kind == Kind::Log).count(), 1);
        assert_eq!(holders(cluster, |file| file.kind == Kind::Log).len(), first.len() + 1);
    });
}

pub fn pause(cluster: &mut Scripted<'_>) -> JobView {
    assert!(order(cluster, "job", DesiredState::Pause));
    cluster.wait(WATCH_MS);
    status(cluster, "job").unwrap().unwrap()
}

/// N1180. The first of the job's files is left on a host that reaches no other.
#[test]
fn files_of_a_lost_job_that_cannot_be_sent_hold_up_none_of_its_others() {
    run_on(8, 6, &[], |cluster| {
        let step = pause(cluster).saved_step;
        identity::lose(cluster, &[], |file| {
            matches!(file.kind, Kind::Submission | Kind::Manifest) || file.step > step
        });
        let names =
            (0..8).flat_map(|host| cluster.files(host).into_keys()).filter_map(|it| FileId::parse(&it));
        let files = std::collections::BTreeSet::from_iter(names.filter(|file| file.job == id("job")));
        let held = Vec::from_iter(files.iter().map(|name| (name, holders(cluster, |file| file == name))));
        let first = held.iter().find(|(_, hosts)| hosts.len() == 2).unwrap().1.clone();
        let (last, others) =
            held.iter().rfind(|(_, hosts)| hosts.iter().all(|it| !first.contains(it))).unwrap();
        cluster.cut(&Vec::from_iter((0..8).flat_map(|host| [(first[0], host), (host, first[0])])));
        cluster.disrupt(&[first[1], others[0]], Disruption::Kill);
        cluster.wait(120_000);
        let left = holders(cluster, |file| file == *last).into_iter().filter(|&host| host != others[0]);
        assert_eq!(left.count(), 2);
    });
}

/// N997. Each listing waits for a distant host that has no files.
#[test]
fn a_lost_store_is_rebuilt_without_a_listing_for_each_job_that_has_ended() {
    run(2, &[], |cluster| {
        let last = pause(cluster).saved_step + 2;
        let drain = |leader: Leader| async move { leader.drain(&host_id(HOSTS - 1), true).await };
        assert!(cluster.ask(LIMIT_MS, drain).is_some());
        for number in 0..30 {
            let name = format!("short-{number}");
            cluster.fork(("job", None), &name, &[&format!("steps={last}")], |_| ());
            cluster
                .wait_until("it is done", |it| it.job(&name).is_some_and(|job| job.state == JobState::Done));
        }
        cluster.wait(WATCH_MS);
        crash(cluster, Files::new());
        start_all_but(cluster, &[]);
        cluster.poll_until("the rebuild has begun", 1, |it| it.record("jobs/job").is_some());
        cluster.set_ailing(HOSTS - 1, Ailment::DelayedLink { delay_ms: 1000 }, true);
        let shown = cluster.ask(LIMIT_MS, |leader| async move { leader.status(&id("short-9")) });
        assert_eq!(shown.map(|job| job.saved_step), Some(last));
    });
}
