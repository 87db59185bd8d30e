//! A job that has lost its record comes back from its manifests, and one that takes a lost job's id shares no file with it.

use trimtab_checkpoint::files::File;

use super::steps::{assert_rests_whole_at, bring_back, hold_a_pause, pause};
use super::*;

/// The store is lost with some files of the job. The pool starts again, but for the hosts that are `away`.
pub fn lose(cluster: &mut Scripted<'_>, away: &[Node], is_lost: impl Fn(&FileId) -> bool + Copy) {
    crash(cluster, Files::new());
    cluster.layout().hosts().for_each(|host| unwrite(cluster, host, is_lost));
    start_all_but(cluster, away);
    cluster.wait(WATCH_MS);
}

fn is_a_submission(file: &FileId) -> bool {
    file.kind == Kind::Submission
}

fn shown_ids(cluster: &mut Scripted<'_>) -> Vec<String> {
    let queue = cluster.ask(WATCH_MS, |leader| async move { leader.queue() }).unwrap();
    queue.into_iter().map(|job| job.shown_id).collect()
}

fn uid_of_the_id(cluster: &mut Scripted<'_>) -> Result<JobId, LeaderError> {
    cluster.ask(WATCH_MS, |leader| async move { Ok(leader.uid_of("job")) }).unwrap()
}

#[test]
fn a_running_job_that_has_lost_its_submission_goes_on_by_itself() {
    run(3, &[], |cluster| {
        let shown = status(cluster, "job").unwrap().unwrap();
        lose(cluster, &[], is_a_submission);
        let later = pause(cluster);
        assert!(later.saved_step > shown.saved_step && later.reason.is_none(), "{later:?}");
        assert_eq!(later.submission.submitted_at, shown.submission.submitted_at);
        assert_rests_whole_at(cluster, later.saved_step);
    });
}

#[test]
fn such_a_job_keeps_its_order_and_its_newest_step_while_hosts_are_away_and_through_a_second_loss() {
    run_on(8, 7, &[], |cluster| {
        let paused = pause(cluster);
        let with_manifest = manifest_holders(cluster, paused.saved_step);
        let names =
            (0..8).flat_map(|host| cluster.files(host).into_keys()).filter_map(|it| FileId::parse(&it));
        let shards = names.filter(|file| file.kind == Kind::Shard && file.step == paused.saved_step);
        let mut holder_sets = shards.map(|shard| holders(cluster, |file| *file == shard));
        let away = holder_sets.find(|hosts| hosts.iter().all(|host| !with_manifest.contains(host))).unwrap();
        lose(cluster, &away, is_a_submission);
        assert!(status(cluster, "job").is_none_or(|it| it.unwrap().digest == paused.digest));
        let reason = cluster.job("job").unwrap().reason.unwrap_or_default();
        assert!(!reason.contains("no host has a copy"), "the step is called lost: {reason}");

        lose(cluster, &[], is_a_submission);
        assert_rests_whole_at(cluster, paused.saved_step);
        assert_eq!(state(cluster, "job"), Ok(JobState::Paused));
    });
}

#[test]
fn a_job_that_returns_after_it_was_called_lost_does_not_adopt_the_step_that_its_pause_cut_off() {
    for has_rested in [false, true] {
        run(3, &[], |cluster| {
            let (let_through, cut_off) = hold_a_pause(cluster);
            let disks = Vec::from_iter((0..HOSTS).map(|host| cluster.files(host)));
            let_through();
            assert!(order(cluster, "job", DesiredState::Pause));
            cluster.wait(if has_rested { WATCH_MS } else { 0 });
            lose(cluster, &[], |_| true);
            let kept = store(cluster);
            bring_back(cluster, kept, disks, |file| file.job == id("job") && !is_a_submission(file));
            assert_rests_whole_at(cluster, cut_off - 1);
        });
    }
}

#[test]
fn an_old_manifest_does_not_bring_a_deleted_job_back() {
    run(3, &[], |cluster| {
        pause(cluster);
        let disks = Vec::from_iter((0..HOSTS).map(|host| cluster.files(host)));
        assert!(order(cluster, "job", DesiredState::Delete));
        lose(cluster, &[], |_| true);
        let kept = store(cluster);
        bring_back(cluster, kept, disks, |file| file.job == id("job") && !is_a_submission(file));
        assert_eq!(shown_ids(cluster), [""; 0]);
    });
}

#[test]
fn a_lost_job_that_returns_is_whole_beside_the_one_that_has_taken_its_id() {
    for (settings, store_returns) in [("seed=99", false), ("save.keep_every=0", true)] {
        run(3, &[], |cluster| {
            let lost = pause(cluster);
            let (backup, disks) =
                (store(cluster), Vec::from_iter((0..HOSTS).map(|host| cluster.files(host))));
            lose(cluster, &[], |_| true);
            assert!(submit(cluster, "job", &[settings]));
            cluster.wait_until("it trains", |it| it.job("job~2").is_some_and(|job| job.saved_step > 0));
            assert!(order(cluster, "job~2", DesiredState::Pause));
            let new = status(cluster, "job~2").unwrap().unwrap();
            assert_eq!(
                (uid_of_the_id(cluster), shown_ids(cluster)),
                (Ok(id("job~2")), vec!["job".to_owned()])
            );

            let store = if store_returns { backup } else { store(cluster) };
            bring_back(cluster, store, disks, |file| file.job == id("job"));
            for (uid, before) in [("job", lost), ("job~2", new)] {
                assert_eq!(status(cluster, uid).unwrap().unwrap().digest, before.digest);
                assert_eq!(problems(cluster, uid), [""; 0]);
            }
            assert_eq!(shown_ids(cluster), ["job~1", "job~2"]);
            assert!(matches!(uid_of_the_id(cluster), Err(LeaderError::Conflict(_))));
            assert!(order(cluster, "job", DesiredState::Delete));
            assert_eq!(uid_of_the_id(cluster), Ok(id("job~2")));
        });
    }
}

#[test]
fn a_submission_under_a_lost_id_that_is_repeated_after_a_loss_of_the_store_makes_one_job() {
    run(3, &[], |cluster| {
        lose(cluster, &[], |_| true);
        assert!(submit(cluster, "job", &["steps=5"]));
        lose(cluster, &[], |_| false);
        assert!(submit(cluster, "job", &["steps=5"]));
        assert_eq!((uid_of_the_id(cluster), shown_ids(cluster)), (Ok(id("job~2")), vec!["job".to_owned()]));
    });
}

/// A restore of step 500 under the id `other` stores one file on every host, and is given up while host 4 is away.
#[test]
fn the_files_of_a_restore_that_was_given_up_are_never_taken_for_a_later_jobs() {
    let leftover = File::new(id("other"), 500, 9, Kind::Shard, "weights".into());
    run(2, &[], |cluster| {
        let file = leftover.clone();
        let restore = move |leader: Leader| {
            let file = file.clone();
            async move {
                let _importing = leader.begin_import(&id("other"), 500).await?;
                leader.import_file(&file, HOSTS).await
            }
        };
        assert!(cluster.ask(LIMIT_MS, restore).is_some());
        cluster.disrupt(&[4], Disruption::Kill);
        assert!(cluster.ask(LIMIT_MS, async |leader: Leader| leader.forget(&host_id(4)).await).is_some());
        cluster.wait(WATCH_MS);
        assert_eq!(holders(cluster, |file| file == leftover.id()), [4]);

        crash(cluster, Files::new());
        cluster.expected_hosts = Some(HOSTS - 1);
        start_all_but(cluster, &[4]);
        cluster.submit("other", "ada", &[]);
        cluster.wait_until("it trains", |it| it.job("other").is_some_and(|job| job.saved_step > 3));
        start_all_but(cluster, &[]);
        cluster.wait(WATCH_MS);
        let status = async |leader: Leader| Ok(leader.status(&leader.uid_of("other")?)?.state);
        assert_eq!(cluster.ask(LIMIT_MS, status), Some(JobState::Running));
        assert_eq!(holders(cluster, |file| file == leftover.id()), [0; 0]);
    });
}
