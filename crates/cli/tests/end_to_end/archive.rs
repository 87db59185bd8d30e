//! The archive keeps what it was given, and `restore` and `delete` do what they report.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::json;

use crate::support::{Background, Workspace, wait_until};

const ENDLESS: &str = "--set steps=1000000";

fn files(workspace: &Workspace, folder: &str) -> BTreeSet<PathBuf> {
    let entries = walkdir::WalkDir::new(workspace.path(folder)).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

fn assert_refused(workspace: &Workspace, line: &str, words: &str) {
    let ended = workspace.try_run(line);
    assert!(ended.status == Some(2) && ended.stderr.contains(words), "{line}: {ended:?}");
}

/// The files on the hosts of `pool` whose names begin and end so.
fn on_hosts(workspace: &Workspace, start: &str, end: &str) -> Vec<PathBuf> {
    let matches = |name: &str| name.starts_with(start) && name.ends_with(end);
    files(workspace, "pool/hosts")
        .into_iter()
        .filter(|it| matches(&it.file_name().unwrap().to_string_lossy()))
        .collect()
}

/// Makes whoever opens the file wait, by a lease, until the result is dropped or the kernel's 45 s have passed. The
/// iterator has an item once somebody has tried.
fn hold_up_readers(workspace: &Workspace, file: &Path) -> (Background, impl Iterator<Item = String> + use<>) {
    const SCRIPT: &str = r#"$| = 1; $SIG{IO} = sub { print "opened\n" }; open(my $file, "<", $ARGV[0]) or die;
        select(undef, undef, undef, 0.05) until fcntl($file, 1024, 1); print "held\n"; sleep 1 for 1..240"#;
    let mut child =
        workspace.command("perl", "-e").arg(SCRIPT).arg(file).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
    assert_eq!(lines.next().unwrap(), "held");
    (Background(child), lines)
}

fn assert_sound(workspace: &Workspace, job: &str) {
    assert_eq!(workspace.ask(&format!("verify {job}"))["problems"], json!([]));
}

/// Lets the job save a step after `step`, and pauses it. Returns its saved step.
fn pause_after(workspace: &Workspace, job: &str, step: u64) -> u64 {
    workspace.ask(&format!("resume {job}"));
    wait_until("a later step", || workspace.saved_step(job) > step);
    workspace.ask(&format!("pause {job}"))["saved_step"].as_u64().unwrap()
}

#[test]
fn a_pool_that_is_behind_the_archive_or_keeps_fewer_steps_leaves_it_alone() {
    let workspace = Workspace::new();
    // The two pools train the same job, and only the second keeps steps.
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask(&format!("submit job.toml --id twin --no-wait {ENDLESS}"));
    let behind = pause_after(&workspace, "twin", 5);
    workspace.run("cluster up --dir ahead --hosts 3 --archive archive");
    workspace
        .run(&format!("submit job.toml --id twin --no-wait {ENDLESS} --set save.keep_every=4 --dir ahead"));
    wait_until("a later step", || {
        workspace.run("status twin --dir ahead")[0]["saved_step"].as_u64() > Some(behind)
    });
    workspace.run("pause twin --dir ahead");
    let ahead = workspace.run("archive twin --dir ahead")[0]["step"].as_u64().unwrap();
    workspace.run("cluster down --dir ahead");
    let archived = files(&workspace, "archive");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    assert_refused(&workspace, "archive twin --dir pool", &format!("the archive has step {ahead}"));
    pause_after(&workspace, "twin", ahead);
    assert_refused(&workspace, "archive twin --dir pool", "the archive keeps step 4");
    assert_eq!(files(&workspace, "archive"), archived);
    assert_eq!(workspace.ask("restore twin --id again")["saved_step"], ahead);
    workspace.ask("export again kept --step 4");
}

#[test]
fn a_first_copy_that_has_no_index_yet_keeps_another_job_from_its_id() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --set steps=3 --dir old");
    workspace.run("archive twin --dir old");
    workspace.run("cluster down --dir old");
    fs::remove_file(workspace.path("archive/twin/000000003.json")).unwrap();
    let archived = files(&workspace, "archive");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --dir pool");
    assert_refused(&workspace, "archive twin --dir pool", "holds a different job");
    assert_eq!(files(&workspace, "archive"), archived);
}

#[test]
fn a_later_step_replaces_the_index_and_the_files_of_an_earlier_one() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.ask(&format!("submit job.toml --id long --no-wait {ENDLESS}"));
    let mut step = 0;
    for _ in 0..2 {
        step = pause_after(&workspace, "long", step + 3);
        let count = workspace.ask("archive long")["files"].as_u64().unwrap() as usize;
        assert_eq!(files(&workspace, "archive/long/files").len(), count);
        assert_eq!(
            files(&workspace, "archive")
                .iter()
                .filter(|it| it.extension().is_some_and(|it| it == "json"))
                .count(),
            1
        );
    }
}

#[test]
fn a_restore_goes_on_with_the_step_that_another_pool_archives_meanwhile() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.ask(&format!("submit job.toml --id long --no-wait {ENDLESS}"));
    let first = pause_after(&workspace, "long", 2);
    workspace.ask("archive long");
    workspace.run("cluster down --dir pool");
    // The later step is archived elsewhere, and takes the place of the first while that is being read.
    workspace.run("cluster up --dir pool --hosts 2 --archive later");
    let later = pause_after(&workspace, "long", first + 2);
    workspace.ask("archive long");
    workspace.run("cluster down --dir pool");

    workspace.run("cluster up --dir new --hosts 2 --archive archive");
    let manifest = files(&workspace, "archive")
        .into_iter()
        .rfind(|it| it.extension().is_some_and(|it| it == "manifest"));
    let (lease, mut readers) = hold_up_readers(&workspace, &manifest.unwrap());
    let (_restore, mut restored) = workspace.start("restore long --dir new");
    readers.next().unwrap();
    fs::rename(workspace.path("archive/long"), workspace.path("replaced")).unwrap();
    fs::rename(workspace.path("later/long"), workspace.path("archive/long")).unwrap();
    drop(lease);
    assert_eq!(restored.next().expect("the restore failed")["saved_step"], later);
    assert_eq!(workspace.run("verify long --dir new")[0]["problems"], json!([]));
}

#[test]
fn a_job_is_deleted_only_once_the_archive_has_its_last_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    let records = workspace.run("submit job.toml --id twin --dir old");
    workspace.run("archive twin --dir old");
    // The server takes the job for archived, so the deletion does not race with it.
    let shard =
        files(&workspace, "archive").into_iter().find(|it| it.extension().is_some_and(|it| it == "shard"));
    fs::remove_file(shard.unwrap()).unwrap();
    workspace.run("delete twin --dir old");
    assert_eq!(workspace.run("restore twin --id again --dir old")[0]["digest"], records[11]["digest"]);
    workspace.run("cluster down --dir old");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --set steps=3 --dir pool");
    assert_refused(&workspace, "delete twin --dir pool", "--force");
    assert_sound(&workspace, "twin");
    workspace.ask("delete twin --force");
    assert!(workspace.run("queue --dir pool").is_empty());
}
