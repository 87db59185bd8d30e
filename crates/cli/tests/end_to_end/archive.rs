//! The archive keeps what it was given, and `restore` and `delete` do what they report.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::{Value, json};
use trimtab_checkpoint::files::{File, Kind};

use crate::support::{Background, Workspace, digests, wait_for, wait_until};

const ENDLESS: &str = "--set steps=1000000";

pub fn files(workspace: &Workspace, folder: &str) -> BTreeSet<PathBuf> {
    let entries = walkdir::WalkDir::new(workspace.path(folder)).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

/// The first copy of each index of `job`. The newest comes last.
pub fn indices(workspace: &Workspace, job: &str) -> Vec<PathBuf> {
    let copies = files(workspace, &format!("archive/{job}/indices")).into_iter();
    copies.filter(|it| it.extension().is_some_and(|it| it == "json")).collect()
}

pub fn has_index(workspace: &Workspace, job: &str, step: u64) -> bool {
    indices(workspace, job).iter().any(|it| it.to_string_lossy().contains(&format!("/{step:09}.")))
}

pub fn assert_refused(workspace: &Workspace, line: &str, words: &str) {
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
pub fn hold_up_readers(
    workspace: &Workspace,
    file: &Path,
) -> (Background, impl Iterator<Item = String> + use<>) {
    const SCRIPT: &str = r#"$| = 1; alarm 240; $SIG{IO} = sub { print "opened\n" }; open(my $file, "<", $ARGV[0]) or die;
        select(undef, undef, undef, 0.05) until fcntl($file, 1024, 1); print "held\n"; sleep 1 while 1"#;
    let mut child =
        workspace.command("perl", "-e").arg(SCRIPT).arg(file).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
    assert_eq!(lines.next().unwrap(), "held");
    (Background(child), lines)
}

/// Archives the finished job `done`, and begins to restore it as `again`. That waits at one of its last files.
fn hold_up_a_restore(workspace: &Workspace) -> (Background, Background, impl Iterator<Item = Value> + use<>) {
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    workspace.run("submit job.toml --id done --dir old");
    workspace.run("archive done --dir old");
    workspace.run("cluster down --dir old");
    workspace.run("cluster up --dir pool --hosts 4 --archive archive --no-restart");
    let last =
        files(workspace, "archive").into_iter().rfind(|it| it.extension().is_some_and(|it| it == "records"));
    let (lease, mut readers) = hold_up_readers(workspace, &last.unwrap());
    let (restore, restored) = workspace.start("restore done --id again --dir pool");
    readers.next().unwrap();
    (lease, restore, restored)
}

/// The two hosts that have some shard of that restore.
fn holders_of_a_shard(workspace: &Workspace) -> Vec<String> {
    let manifest = wait_for("a manifest", || on_hosts(workspace, "again.", ".manifest").pop());
    let step = &manifest.file_name().unwrap().to_str().unwrap()[.."again.000000011".len()];
    let shard = on_hosts(workspace, step, ".shard").pop().unwrap();
    let copies = on_hosts(workspace, shard.file_name().unwrap().to_str().unwrap(), ".shard");
    copies
        .iter()
        .map(|copy| copy.parent().unwrap().file_name().unwrap().to_str().unwrap().to_owned())
        .collect()
}

pub fn assert_sound(workspace: &Workspace, job: &str) {
    assert_eq!(workspace.ask(&format!("verify {job}"))["problems"], json!([]));
}

/// Lets the job save a step after `step`, and pauses it. Returns its saved step.
pub fn pause_after(workspace: &Workspace, job: &str, step: u64) -> u64 {
    workspace.ask(&format!("resume {job}"));
    wait_until("a later step", || workspace.saved_step(job) > step);
    workspace.ask(&format!("pause {job}"))["saved_step"].as_u64().unwrap()
}

#[test]
fn a_kept_step_is_archived_even_if_fewer_steps_are_to_be_kept_by_then() {
    let workspace = Workspace::new();
    workspace.run("archive init archive");
    let submit = "submit job.toml --id long --no-wait --set steps=20000";
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask(&format!("{submit} --set save.keep_every=4"));
    let step = pause_after(&workspace, "long", 5);
    workspace.ask(&format!("{submit} --set save.keep_every=10000"));
    workspace.run("cluster down --dir pool");

    // The archive had no turn before the change, as if it had been out of reach.
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    // The leader's first check ends at once if no step is due, and so before the timed copy.
    let log = workspace.path("pool/logs/s0.log");
    wait_until("the check", || fs::read_to_string(&log).unwrap().contains("checked the archive"));
    assert!(has_index(&workspace, "long", step));
    workspace.ask("restore long --id again");
    pause_after(&workspace, "again", step + 2);
    workspace.ask(&format!("export again kept --step {}", step / 4 * 4));
}

#[test]
fn a_first_copy_that_has_no_index_yet_keeps_another_job_from_its_id() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --set steps=3 --dir old");
    workspace.run("archive twin --dir old");
    workspace.run("cluster down --dir old");
    fs::remove_dir_all(workspace.path("archive/twin/indices")).unwrap();
    let archived = files(&workspace, "archive");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id twin --dir pool");
    assert_refused(&workspace, "archive twin --dir pool", "holds a different job");
    assert_eq!(files(&workspace, "archive"), archived);

    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.run("archive twin --dir old")[0]["step"], 3);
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
    workspace.run("archive init later");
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
    workspace.run("archive prune archive");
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

#[test]
fn hosts_with_the_only_copies_of_a_restore_in_progress_are_not_drained() {
    let workspace = Workspace::new();
    let (lease, _restore, mut restored) = hold_up_a_restore(&workspace);
    let holders = holders_of_a_shard(&workspace);
    let (_drain, drained) = workspace.start(&format!("drain {} --dir pool", holders.join(" ")));
    // An empty host is drained by the first pass of the repairer, and that pass judges the others too.
    let is_draining = |host: &&Value| host["state"] == "draining" || host["state"] == "drained";
    wait_until("both to drain", || workspace.run("hosts --dir pool").iter().filter(is_draining).count() == 2);
    workspace.run("cluster up --dir pool --hosts 5 --archive archive --no-restart");
    workspace.ask("drain h4");
    let hosts = workspace.run("hosts --dir pool");
    // On a very busy machine the lease may have run out.
    let has_ended = !workspace.run("queue --dir pool").is_empty();
    for host in hosts.iter().filter(|host| holders.iter().any(|id| host["id"] == *id)) {
        assert!(host["state"] == "draining" || has_ended, "{host}");
    }

    drop(lease);
    assert_eq!(restored.next().unwrap()["saved_step"], 12);
    assert_eq!(drained.count(), 2);
    holders.iter().for_each(|host| workspace.process("pool", host).kill());
    workspace.run(&format!("drain {} --forget --dir pool", holders.join(" ")));
    assert_sound(&workspace, "again");
}

#[test]
fn a_restore_writes_again_what_was_lost_while_it_ran() {
    let workspace = Workspace::new();
    let (lease, _restore, mut restored) = hold_up_a_restore(&workspace);
    for shard in on_hosts(&workspace, "again.000000011", ".shard") {
        fs::remove_file(shard).unwrap();
    }
    drop(lease);
    assert_eq!(restored.next().unwrap()["saved_step"], 12);
    assert_sound(&workspace, "again");
}

#[test]
fn a_job_or_a_fork_may_take_the_id_of_a_restore_that_has_just_failed() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    let records = workspace.run("submit job.toml --id done --set save.keep_every=3 --dir old");
    workspace.run("archive done --dir old");
    workspace.run("cluster down --dir old");
    let shard = files(&workspace, "archive")
        .into_iter()
        .rfind(|it| it.extension().is_some_and(|it| it == "shard"))
        .unwrap();
    fs::write(&shard, vec![0; fs::metadata(&shard).unwrap().len() as usize]).unwrap();

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    assert_refused(&workspace, "restore done --id anew --dir pool", "is damaged");
    let anew = workspace.run("submit job.toml --id anew --set save.keep_every=3 --dir pool");
    assert_eq!(digests(&anew), digests(&records));
    assert!(
        anew[0]["saved_at"].as_f64() > records[11]["saved_at"].as_f64(),
        "it adopted the restore's steps"
    );
    assert_sound(&workspace, "anew");

    assert_refused(&workspace, "restore done --id forked --dir pool", "is damaged");
    let forked = workspace.run("fork anew --step 3 --id forked --set optimizer.lr=0.001 --dir pool");
    assert_eq!((&forked[..3], forked.len()), (&anew[..3], 12));
    assert_sound(&workspace, "forked");
}

#[test]
fn a_job_that_has_lost_some_history_is_archived_restored_and_forked_with_that_gap() {
    let workspace = Workspace::new();
    workspace.run("archive init archive");
    workspace.run("cluster up --dir pool --hosts 2");
    let records = workspace.run("submit job.toml --id holed --set save.keep_every=3 --dir pool");
    workspace.run("cluster down --dir pool");
    let lost = on_hosts(&workspace, "holed.000000008.", ".records");
    assert_eq!(lost.len(), 2);
    lost.iter().for_each(|copy| fs::remove_file(copy).unwrap());

    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    assert_eq!(workspace.ask("archive holed")["lost_files"], 1);
    // Each request is sent twice, as after a lost answer. Step 6 lies inside the lost file.
    for request in [
        "restore holed --id again",
        "fork holed --id whole --no-wait",
        "fork holed --id cut --step 6 --no-wait --skip-damaged",
    ] {
        assert_eq!(workspace.ask(request)["id"], workspace.ask(request)["id"]);
    }
    for job in ["again", "whole", "cut"] {
        let later = workspace.run(&format!("steps {job} --from 9 --follow --dir pool"));
        assert_eq!(
            later.iter().map(|it| &it["digest"]).collect::<Vec<_>>(),
            Vec::from_iter(records[8..].iter().map(|it| &it["digest"]))
        );
        assert!(workspace.try_run(&format!("steps {job} --dir pool")).stderr.contains("data was lost"));
    }
}

#[test]
fn restoring_a_job_that_is_in_the_pool_puts_back_its_lost_files_or_fails() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id done --set save.keep_every=5 --dir pool");
    workspace.ask("archive done");
    let lose = |start: &str, end: &str| {
        let copies = on_hosts(&workspace, start, end);
        assert!(!copies.is_empty());
        copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    };
    workspace.run("cluster down --dir pool");
    lose("done.000000012.", "");
    lose("done.000000005.", "");
    assert_eq!(workspace.ask("restore done")["saved_step"], 12);
    assert_sound(&workspace, "done");

    lose("done.000000012.", ".shard");
    let is_that = |file: &PathBuf| {
        file.to_str().is_some_and(|it| it.contains("done.000000012.") && it.ends_with(".shard"))
    };
    files(&workspace, "archive").into_iter().filter(is_that).for_each(|file| fs::remove_file(file).unwrap());
    assert_refused(&workspace, "restore done --dir pool", "--id");
}

#[test]
fn no_other_account_can_enter_the_folders_that_hold_a_job() {
    let workspace = Workspace::new();
    let mode = |folder: &Path| fs::metadata(folder).unwrap().permissions().mode() & 0o777;
    let open = |folder: &Path| fs::set_permissions(folder, fs::Permissions::from_mode(0o755)).unwrap();
    let up = "cluster up --dir pool --hosts 2 --host-disks scratch --archive archive";
    workspace.run(up);
    assert_eq!(mode(&workspace.path("archive")), 0o700);
    open(&workspace.path("archive"));
    workspace.run("submit job.toml --id hers --set steps=2 --dir pool");
    workspace.ask("archive hers");
    let folders = [
        workspace.process("pool", "h0").dir,
        workspace.process("pool", "s0").dir,
        workspace.path("archive/hers"),
    ];
    assert_eq!(folders.each_ref().map(|folder| mode(folder)), [0o700; 3]);

    // As earlier versions left them.
    workspace.ask("delete hers");
    workspace.run("cluster down --dir pool");
    folders.iter().for_each(|folder| open(folder));
    workspace.run(up);
    assert_eq!(folders.each_ref().map(|folder| mode(folder)), [0o700; 3]);
}

#[test]
fn a_job_that_is_deleted_while_its_hosts_are_away_is_archived_when_they_return() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive --no-restart");
    let paused = ["kept", "given-up"].map(|job| {
        workspace.ask(&format!("submit job.toml --id {job} --no-wait {ENDLESS}"));
        pause_after(&workspace, job, 2);
        workspace.ask(&format!("status {job}"))
    });
    workspace.run("cluster up --dir pool --hosts 5 --archive archive --no-restart");
    // They may be given submissions and history, but no shard moves to them.
    let away = ["h0", "h1"].map(|host| workspace.process("pool", host));
    away.iter().for_each(|host| host.kill());
    for job in ["kept", "given-up"] {
        workspace.ask(&format!("cancel {job}"));
        assert_eq!(workspace.ask(&format!("delete {job}"))["awaits_archive"], true);
        assert_refused(&workspace, &format!("resume {job} --dir pool"), "there is no job");
    }
    assert_refused(&workspace, &format!("submit job.toml --id kept {ENDLESS} --dir pool"), "another job");
    assert!(workspace.run("queue --dir pool").is_empty());
    assert_eq!(workspace.ask("delete id:given-up --force")["awaits_archive"], false);
    // On a slow machine, its first steps have been archived by now.
    let given_up = files(&workspace, "archive/given-up");

    // The deletion outlasts the server, and its store.
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool/servers")).unwrap();
    workspace.run("cluster up --dir pool --hosts 5 --archive archive --no-restart");
    wait_until("the space to be freed", || on_hosts(&workspace, "", ".shard").is_empty());
    assert!(workspace.run("queue --dir pool").is_empty());
    assert_eq!(workspace.ask("restore kept --id again")["digest"], paused[0]["digest"]);
    assert_eq!(files(&workspace, "archive/given-up"), given_up);
}

#[test]
fn an_export_of_lost_shards_says_so() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id done --set steps=3 --dir pool");
    workspace.run("cluster down --dir pool");
    on_hosts(&workspace, "done.", ".shard").into_iter().for_each(|it| fs::remove_file(it).unwrap());
    let ended = workspace.try_run("export done weights --dir pool");
    assert!(ended.status != Some(0) && ended.stderr.contains("data was lost"), "{ended:?}");
    assert!(!ended.stderr.contains("no answer"), "{ended:?}");
}

#[test]
fn restoring_a_job_replaces_files_whose_damage_no_host_has_noticed() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id done --set steps=3 --dir pool");
    workspace.ask("archive done");
    for shard in on_hosts(&workspace, "done.000000003.", ".shard") {
        let length = fs::metadata(&shard).unwrap().len() as usize;
        fs::File::options().write(true).open(shard).unwrap().write_all(&vec![0; length]).unwrap();
    }
    workspace.ask("restore done");
    workspace.ask("export done weights");
}

#[test]
fn a_fork_of_another_parent_does_not_replace_one_with_the_same_id_and_job_file() {
    let workspace = Workspace::new();
    let train = |dir: &str, lr: &str| {
        workspace.run(&format!("cluster up --dir {dir} --hosts 2 --archive archive"));
        workspace.run(&format!("submit job.toml --id base --dir {dir} --set optimizer.lr={lr}"));
        digests(
            &workspace
                .run(&format!("fork base --id final --dir {dir} --set steps=15 --set optimizer.lr=0.001")),
        )
    };
    let first = train("old", "0.01");
    workspace.run("delete final --dir old");
    assert_ne!(train("pool", "0.02"), first);
    assert_refused(&workspace, "archive final --dir pool", "a different job");
    assert_refused(&workspace, "restore final --dir pool", "--id");
    assert_eq!(workspace.ask("restore final --id again")["digest"], first[14]);
}

#[test]
fn a_restore_is_not_taken_for_done_by_a_job_that_lacks_the_archives_kept_steps() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id kept --dir pool --set save.keep_every=4");
    workspace.ask("delete kept");
    workspace.run("submit job.toml --id again --dir pool");
    assert_refused(&workspace, "restore kept --id again --dir pool", "--id");
}

#[test]
fn a_job_that_is_deleted_by_force_frees_its_space_while_the_archive_hangs() {
    let workspace = Workspace::new();
    workspace.run("archive init archive");
    // Whoever opens a named pipe waits for ever.
    fs::create_dir_all(workspace.path("archive/long")).unwrap();
    for folder in ["archive", "archive/long"] {
        fs::set_permissions(workspace.path(folder), fs::Permissions::from_mode(0o755)).unwrap();
    }
    assert!(workspace.command("mkfifo", "archive/long/000000001.json").status().unwrap().success());
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.ask("submit job.toml --id long --no-wait --set steps=20000 --set save.keep_every=4");
    // The server closes the job's folder to others just before it reads that index.
    wait_until("an update", || {
        fs::metadata(workspace.path("archive/long")).unwrap().permissions().mode() & 0o077 == 0
    });
    pause_after(&workspace, "long", workspace.saved_step("long"));
    workspace.ask("cancel long");
    workspace.ask("delete long --force");
    wait_until("the job's files to go", || on_hosts(&workspace, "long.", ".shard").is_empty());
}

#[test]
fn a_server_starts_while_its_archive_gives_errors_and_uses_it_once_it_works() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --archive archive --no-restart";
    workspace.run(up);
    let mut server = workspace.process("pool", "s0");
    server.kill();
    let flag = server.argv.iter().position(|word| word == "--archive").unwrap();
    std::os::unix::fs::symlink("..", workspace.path("pool/logs/pool")).unwrap();
    server.argv[flag + 1] = workspace.path("pool/logs/pool/../archive").to_str().unwrap().into();
    // A link to itself stands for a mount that has failed.
    fs::rename(workspace.path("archive"), workspace.path("volume")).unwrap();
    std::os::unix::fs::symlink("archive", workspace.path("archive")).unwrap();
    let _server = server.start_by_hand(&workspace);
    workspace.run("submit job.toml --id done --dir pool");
    fs::remove_file(workspace.path("archive")).unwrap();
    fs::rename(workspace.path("volume"), workspace.path("archive")).unwrap();
    assert_eq!(workspace.ask("archive done")["step"], 12);
    assert_eq!(fs::metadata(workspace.path("archive")).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn a_fork_does_not_take_the_id_of_a_restore_that_is_under_way() {
    let workspace = Workspace::new();
    let (lease, _restore, mut restored) = hold_up_a_restore(&workspace);
    workspace.run("submit job.toml --id parent --dir pool --set steps=20 --set save.keep_every=16");
    let status = crate::fork::fork_parent_once(&workspace, &json!({"id": "again", "step": 16, "set": []}));
    // The lease may have run out, and then the id is the restored job's.
    assert!([503, 409].contains(&status), "{status}");
    drop(lease);
    assert_eq!(restored.next().unwrap()["saved_step"], 12);
    assert_sound(&workspace, "again");
}

/// Leaves only the shards of the job `lost`, and its first submission if it `keeps_its_uid`. Gives its archived step.
fn lose_all_but_shards(workspace: &Workspace, keeps_its_uid: bool) -> u64 {
    let up = "cluster up --dir pool --hosts 2 --archive archive";
    workspace.run(up);
    workspace.ask(&format!("submit job.toml --id lost --no-wait {ENDLESS}"));
    let cards = on_hosts(workspace, "lost.", ".card").into_iter().filter(|_| keeps_its_uid);
    let cards = Vec::from_iter(cards.filter_map(|path| Some((fs::read(&path).ok()?, path))));
    let archived = pause_after(workspace, "lost", 1);
    workspace.ask("archive lost");
    // The update that follows the server's first check of the archive must not take a later step there.
    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 2 --no-archive");
    pause_after(workspace, "lost", archived + 3);
    let store = workspace.process("pool", "s0").dir;
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(store).unwrap();
    [".card", ".manifest"]
        .iter()
        .flat_map(|end| on_hosts(workspace, "lost.", end))
        .for_each(|it| fs::remove_file(it).unwrap());
    cards.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    workspace.run(up);
    archived
}

/// Leaves the job `lost` with a record that has no step, and with the shards of a later one. Gives its archived step.
fn lose_a_job_in_part(workspace: &Workspace) -> u64 {
    let archived = lose_all_but_shards(workspace, true);
    let shards = on_hosts(workspace, "lost", ".shard");
    let refused = workspace.try_run("restore lost --dir pool");
    assert!(refused.status == Some(1) && refused.stderr.contains("no host has all of that"), "{refused:?}");
    assert!(!shards.is_empty() && shards.iter().all(|shard| shard.exists()), "{shards:?}");
    assert_eq!(workspace.ask("restore lost --id again")["saved_step"], archived);

    // It says what it lacks, even if it is submitted again.
    workspace.try_run(&format!("submit job.toml --id lost --no-wait --dir pool {ENDLESS}"));
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    wait_until("the loss to be told", || {
        crate::security::status_of(&address, "GET", "/v1/jobs/lost", &token, "") == 410
    });
    assert!(workspace.try_run("status lost --dir pool").stderr.contains("delete id:lost --force"));
    archived
}

#[test]
fn a_job_that_is_restored_under_the_id_of_stray_shards_neither_uses_nor_removes_them() {
    let workspace = Workspace::new();
    let archived = lose_all_but_shards(&workspace, false);
    let shards = on_hosts(&workspace, "lost.", ".shard");
    assert_eq!(workspace.ask("restore lost")["saved_step"], archived);
    let step = pause_after(&workspace, "lost", archived + 5);
    assert_sound(&workspace, "lost");
    assert_eq!(workspace.run("steps lost --dir pool").len() as u64, step);
    assert!(!on_hosts(&workspace, &format!("lost~2.{step:09}"), ".shard").is_empty());
    assert!(!shards.is_empty() && shards.iter().all(|shard| shard.exists()));
}

#[test]
fn a_restore_is_refused_under_an_id_whose_later_step_is_there_only_in_part() {
    let workspace = Workspace::new();
    lose_a_job_in_part(&workspace);
    workspace.ask("delete id:lost --force");
    wait_until("its files to go", || on_hosts(&workspace, "lost.", ".shard").is_empty());
}

#[test]
fn a_job_whose_id_has_parts_of_a_lost_step_goes_on_without_them_once_it_is_resumed() {
    let workspace = Workspace::new();
    let archived = lose_a_job_in_part(&workspace);
    pause_after(&workspace, "lost", archived);
    assert_sound(&workspace, "lost");
}

/// N1026. There are so many parts that repair passes begin while they are removed.
#[test]
fn a_resume_removes_every_part_of_a_lost_step_although_repair_passes_come_between() {
    let workspace = Workspace::new();
    let archived = lose_a_job_in_part(&workspace);
    fs::write(workspace.path("part"), "part").unwrap();
    for step in 100_000..104_000 {
        let part = File::new("lost".parse().unwrap(), step, 1, Kind::Shard, "part".into());
        fs::hard_link(workspace.path("part"), workspace.path(&format!("pool/hosts/h0/{}", part.id())))
            .unwrap();
    }
    std::thread::scope(|scope| {
        let resume = scope.spawn(|| workspace.ask("resume lost"));
        while !resume.is_finished() {
            workspace.try_run(&format!("submit job.toml --id lost --no-wait --dir pool {ENDLESS}"));
        }
    });
    assert!(on_hosts(&workspace, "lost.00010", ".shard").is_empty());
    wait_until("a later step", || workspace.saved_step("lost") > archived);
}

#[test]
fn a_resume_does_not_give_up_a_kept_step_along_with_the_parts_of_a_lost_one() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2";
    let submit = "submit job.toml --id lost --dir pool --set save.keep_every=5";
    workspace.run(up);
    workspace.run(submit);
    let store = workspace.process("pool", "s0").dir;
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(store).unwrap();
    let newest = ["lost.000000010", "lost.000000011", "lost.000000012"];
    newest
        .iter()
        .flat_map(|step| on_hosts(&workspace, step, ".manifest"))
        .for_each(|it| fs::remove_file(it).unwrap());
    let kept = on_hosts(&workspace, "lost.000000005", "");

    workspace.run(up);
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    wait_until("the loss to be told", || {
        crate::security::status_of(&address, "GET", "/v1/jobs/lost", &token, "") == 410
    });
    assert_refused(&workspace, "resume id:lost --dir pool", "step 5");
    assert!(!kept.is_empty() && kept.iter().all(|file| file.exists()));

    // A generation that is restarted leaves the manifests of its last steps to the next sweep.
    for step in 6..=9 {
        let left = File::new("lost".parse().unwrap(), step, 1, Kind::Manifest, "left".into());
        fs::write(workspace.path(&format!("pool/hosts/h0/{}", left.id())), "left").unwrap();
    }
    assert_refused(&workspace, "resume id:lost --dir pool", "step 5");
    assert!(kept.iter().all(|file| file.exists()));
}

/// Trains `lost` to its end, and destroys the manifests of its last steps. Gives the records that it had.
fn lose_the_last_steps(workspace: &Workspace, with_the_store: bool) -> Vec<Value> {
    let up = "cluster up --dir pool --hosts 2";
    workspace.run(up);
    let records = workspace.run("submit job.toml --id lost --dir pool --set save.keep_every=3");
    workspace.ask("export lost before --step 6");
    let store = workspace.process("pool", "s0").dir;
    workspace.run("cluster down --dir pool");
    if with_the_store {
        fs::remove_dir_all(store).unwrap();
    }
    let manifests = (10..=12).flat_map(|step| on_hosts(workspace, &format!("lost.{step:09}"), ".manifest"));
    manifests.for_each(|it| fs::remove_file(it).unwrap());
    workspace.run(up);
    records
}

#[test]
fn the_kept_steps_of_a_job_whose_newest_step_is_lost_are_exported_and_forked() {
    for with_the_store in [true, false] {
        let workspace = Workspace::new();
        let records = lose_the_last_steps(&workspace, with_the_store);
        assert_eq!(workspace.ask("export small after --step 6")["step"], 6);
        for file in ["model.safetensors", "config.json", "tokenizer.json"] {
            let read = |folder| fs::read(workspace.path(folder).join(file)).unwrap();
            assert!(read("before") == read("after"), "{file}");
        }
        for other in ["", "--step 7", "--step 12"] {
            let refused = workspace.try_run(&format!("export lost other --dir pool {other}"));
            assert!(refused.status != Some(0) && refused.stderr.contains("data was lost"), "{refused:?}");
        }
        let fork = "fork lost --step 6 --id again --no-wait";
        assert_eq!(workspace.ask(fork)["id"], workspace.ask(fork)["id"]);
        let last = workspace.run("steps again --from 12 --follow --dir pool");
        assert_eq!(last[0]["digest"], records[11]["digest"]);
    }
}

/// Archives the unfinished job `moved`, from a pool of one host that has no data roots.
fn archive_from_one_host(workspace: &Workspace) -> u64 {
    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    workspace.ask(&format!("submit job.toml --id moved --no-wait --hosts 1 --set save.copies=1 {ENDLESS}"));
    let step = pause_after(workspace, "moved", 1);
    workspace.ask("archive moved");
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool")).unwrap();
    step
}

#[test]
fn a_job_that_had_one_copy_is_restored_with_two_where_there_are_the_hosts() {
    let workspace = Workspace::new();
    let step = archive_from_one_host(&workspace);
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.ask("restore moved");
    assert_eq!(on_hosts(&workspace, &format!("moved.{step:09}"), ".manifest").len(), 2);
    let later = pause_after(&workspace, "moved", step);
    assert_eq!(on_hosts(&workspace, &format!("moved.{later:09}"), ".manifest").len(), 2);
}

#[test]
fn a_restored_job_reads_nothing_outside_the_data_roots() {
    let workspace = Workspace::new();
    let step = archive_from_one_host(&workspace);
    fs::create_dir(workspace.path("root")).unwrap();
    workspace.run("cluster up --dir pool --hosts 1 --archive archive --data-root root");
    workspace.ask("restore moved");
    workspace.ask("export moved weights");
    assert!(!workspace.path("weights/tokenizer.json").exists());

    fs::rename(workspace.path("data"), workspace.path("root/data")).unwrap();
    pause_after(&workspace, "moved", step);
}

#[test]
fn a_server_starts_while_a_data_root_gives_errors_and_uses_it_once_it_works() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("root")).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --data-root root --no-restart");
    let server = workspace.process("pool", "s0");
    server.kill();
    // A link to itself stands for a mount that has failed.
    fs::remove_dir(workspace.path("root")).unwrap();
    std::os::unix::fs::symlink("root", workspace.path("root")).unwrap();
    let _server = server.start_by_hand(&workspace);
    assert_refused(&workspace, "submit job.toml --dir pool", "is not a folder under this pool's --data-root");
    fs::remove_file(workspace.path("root")).unwrap();
    fs::create_dir(workspace.path("root")).unwrap();
    fs::rename(workspace.path("data"), workspace.path("root/data")).unwrap();
    assert_eq!(workspace.run("submit job.toml --dir pool").len(), 12);
}

/// Trains `lost` to its end on h0 and h1 with kept steps, lets `damage` happen while the pool is down, and starts four hosts.
fn damage_a_job_with_kept_steps(workspace: &Workspace, with_the_store: bool, damage: impl FnOnce()) {
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id lost --dir pool --set save.keep_every=3");
    workspace.ask("export lost before --step 6");
    let store = workspace.process("pool", "s0").dir;
    workspace.run("cluster down --dir pool");
    if with_the_store {
        fs::remove_dir_all(store).unwrap();
    }
    damage();
    workspace.run("cluster up --dir pool --hosts 4");
}

fn remove_from_hosts(workspace: &Workspace, steps: std::ops::RangeInclusive<u64>, end: &str) {
    let files = steps.flat_map(|step| on_hosts(workspace, &format!("lost.{step:09}"), end));
    files.for_each(|it| fs::remove_file(it).unwrap());
}

fn assert_step_6_is_exported_and_forked(workspace: &Workspace) {
    assert_eq!(workspace.ask("export lost after --step 6")["step"], 6);
    let weights = |folder| fs::read(workspace.path(folder).join("model.safetensors")).unwrap();
    assert!(weights("before") == weights("after"));
    workspace.ask("fork lost --step 6 --id again --no-wait");
    let last = workspace.run("steps again --from 12 --follow --dir pool");
    assert_eq!(last[0]["digest"], workspace.solo_digests("")[11]);
}

#[test]
fn kept_steps_behind_a_lost_manifest_are_copied_again_and_their_hosts_can_be_drained() {
    for with_the_store in [false, true] {
        let workspace = Workspace::new();
        damage_a_job_with_kept_steps(&workspace, with_the_store, || {
            remove_from_hosts(&workspace, 10..=12, ".manifest")
        });
        workspace.run("drain h0 h1 --dir pool");
        workspace.run("cluster down --dir pool");
        (0..2).for_each(|host| fs::remove_dir_all(workspace.path(&format!("pool/hosts/h{host}"))).unwrap());
        workspace.run("cluster up --dir pool --hosts 4");
        assert_step_6_is_exported_and_forked(&workspace);
    }
}

#[test]
fn kept_steps_are_exported_and_forked_when_every_copy_of_the_newest_manifest_is_damaged() {
    let workspace = Workspace::new();
    damage_a_job_with_kept_steps(&workspace, false, || {
        for path in on_hosts(&workspace, "lost.000000012", ".manifest") {
            let mut bytes = fs::read(&path).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
            fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
            fs::write(path, bytes).unwrap();
        }
    });
    assert_step_6_is_exported_and_forked(&workspace);
}

#[test]
fn a_kept_step_is_exported_and_forked_when_the_store_and_every_later_file_are_lost() {
    let workspace = Workspace::new();
    damage_a_job_with_kept_steps(&workspace, true, || {
        remove_from_hosts(&workspace, 7..=12, "");
        // They had been merged into a later file, unless the hosts had not removed them yet.
        remove_from_hosts(&workspace, 6..=6, ".records");
    });
    assert_step_6_is_exported_and_forked(&workspace);
    let refused = workspace.try_run("status lost --dir pool");
    assert!(refused.stderr.contains("data was lost"), "{refused:?}");
}

#[test]
fn a_restore_under_other_data_roots_leaves_the_archived_path_of_the_data_alone() {
    let workspace = Workspace::new();
    archive_from_one_host(&workspace);
    fs::create_dir(workspace.path("root")).unwrap();
    workspace.run("cluster up --dir other --hosts 1 --archive archive --data-root root");
    workspace.run("restore moved --dir other");
    workspace.run("archive moved --dir other");
    workspace.run("cluster down --dir other");

    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    workspace.ask("restore moved");
    workspace.ask("export moved weights");
    assert!(workspace.path("weights/tokenizer.json").exists());
}

#[test]
fn a_job_is_restored_in_a_pool_with_fewer_hosts_than_it_had_copies() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir other --hosts 3 --archive archive");
    let records = workspace.run("submit job.toml --id done --dir other --hosts 3 --set save.copies=3");
    workspace.run("delete done --dir other");
    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    workspace.ask("restore done");
    assert_eq!(workspace.run("steps done --dir pool"), records);

    // That has not changed what the archive says of the job.
    workspace.ask("archive done");
    workspace.run("restore done --id again --dir other");
    let status = workspace.run("status again --dir other").remove(0);
    assert!(status["job_file"].as_str().unwrap().contains("copies = 3"), "{status}");
}

/// N1060.
#[test]
fn a_job_that_is_restored_in_a_pool_of_one_host_outlives_a_restart_and_trains() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir other --hosts 3 --archive archive");
    workspace.run(&format!("submit job.toml --id long --no-wait --dir other --hosts 3 {ENDLESS}"));
    wait_until("a step", || workspace.run("status long --dir other")[0]["saved_step"].as_u64() > Some(0));
    workspace.run("pause long --dir other");
    workspace.run("archive long --dir other");

    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    let restored = workspace.ask("restore long --id here")["saved_step"].as_u64().unwrap();
    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    assert_eq!(workspace.saved_step("here"), restored);
    let later = pause_after(&workspace, "here", restored);
    workspace.ask("archive here");
    assert_eq!(workspace.run("restore here --dir other")[0]["saved_step"], later);
}

/// N1061.
#[test]
fn a_restored_job_of_one_copy_that_is_given_more_hosts_keeps_a_readable_index() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir other --hosts 1 --archive archive");
    workspace.run(&format!(
        "submit job.toml --id long --no-wait --dir other --hosts 1 --set save.copies=1 {ENDLESS}"
    ));
    wait_until("a step", || workspace.run("status long --dir other")[0]["saved_step"].as_u64() > Some(0));
    workspace.run("pause long --dir other");
    let archived = workspace.run("archive long --dir other").remove(0);
    workspace.run("cluster down --dir other");

    workspace.run("cluster up --dir pool --hosts 3 --archive archive");
    workspace.ask("restore long");
    workspace.ask(&format!("submit job.toml --id long --no-wait --hosts 3 {ENDLESS}"));
    workspace.ask("archive long");
    assert_eq!(workspace.ask("restore long --id again")["saved_step"], archived["step"]);
}

/// Archives the finished job `done`, which keeps every third step.
pub fn archive_kept_steps(workspace: &Workspace) -> Vec<Value> {
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    let records = workspace.run("submit job.toml --id done --dir pool --set save.keep_every=3");
    workspace.ask("archive done");
    workspace.run("archive prune archive");
    records
}

pub fn archived_file(workspace: &Workspace, step: u64, kind: &str) -> PathBuf {
    let is_it = |file: &PathBuf| {
        file.extension().is_some_and(|it| it == kind)
            && file.to_string_lossy().contains(&format!("done.{step:09}"))
    };
    files(workspace, "archive").into_iter().find(is_it).unwrap()
}

pub fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[0] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn archived_files_that_give_errors_are_replaced() {
    // The files are known by their inodes, which links in `bad` keep from being used again.
    const SOURCE: &str = r#"
        #define _GNU_SOURCE
        #include <errno.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <sys/stat.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static int is_bad(int fd) {
            struct stat file;
            char path[4096];
            if (fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
            snprintf(path, sizeof path, "%s/%lu", getenv("BAD"), (unsigned long)file.st_ino);
            return !access(path, F_OK);
        }
        ssize_t read(int fd, void *to, size_t n) {
            return is_bad(fd) ? errno = EIO, -1 : syscall(SYS_read, fd, to, n);
        }
        ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
            return is_bad(fd) ? errno = EIO, -1 : syscall(SYS_pread64, fd, to, n, at);
        }
    "#;
    let mut workspace = Workspace::new();
    fs::write(workspace.path("bad.c"), SOURCE).unwrap();
    assert!(workspace.command("cc", "-shared -fPIC -o bad.so bad.c").status().unwrap().success());
    for (name, file) in [("LD_PRELOAD", "bad.so"), ("BAD", "bad")] {
        workspace.environment.insert(name, workspace.path(file).display().to_string());
    }
    let records = archive_kept_steps(&workspace);
    fs::create_dir(workspace.path("bad")).unwrap();
    for file in [archived_file(&workspace, 3, "shard"), archived_file(&workspace, 12, "manifest")] {
        let inode = std::os::unix::fs::MetadataExt::ino(&file.metadata().unwrap());
        fs::hard_link(file, workspace.path(&format!("bad/{inode}"))).unwrap();
    }
    flip_a_bit(&archived_file(&workspace, 6, "shard"));
    workspace.ask("delete done");
    workspace.ask("restore done --id again");
    assert_eq!(workspace.run("steps again --dir pool"), records);
}

#[test]
fn the_whole_steps_of_a_damaged_archive_can_be_restored() {
    let workspace = Workspace::new();
    let records = archive_kept_steps(&workspace);
    workspace.ask("delete done");
    flip_a_bit(&archived_file(&workspace, 11, "shard"));
    flip_a_bit(&archived_file(&workspace, 9, "manifest"));
    fs::remove_file(archived_file(&workspace, 3, "shard")).unwrap();
    workspace.ask("restore done --id most --skip-damaged");
    assert_eq!(workspace.run("steps most --dir pool"), records);
    assert_eq!(workspace.ask("export most last")["step"], 12);
    assert_eq!(workspace.ask("export most kept --step 6")["step"], 6);
    let log = workspace.run("logs most --dir pool");
    let names_a_gap = |line: &&Value| line["message"].as_str().unwrap().starts_with("restored without");
    assert_eq!(log.iter().filter(names_a_gap).count(), 3, "{log:?}");

    flip_a_bit(&archived_file(&workspace, 12, "shard"));
    workspace.ask("restore done --id some --skip-damaged");
    assert_eq!(digests(&workspace.run("fork some --step 6 --id again --dir pool")), digests(&records));
}

#[test]
fn the_kept_steps_of_an_archive_whose_newest_manifest_is_damaged_can_be_restored() {
    let workspace = Workspace::new();
    archive_kept_steps(&workspace);
    workspace.ask("delete done");
    flip_a_bit(&archived_file(&workspace, 12, "manifest"));
    let ended = workspace.try_run("restore done --id again --skip-damaged --dir pool");
    assert_eq!(ended.status, Some(0), "the kept steps are out of reach: {ended:?}");
    assert_eq!(workspace.ask("export again kept --step 6")["step"], 6);
}

#[test]
fn a_job_that_is_restored_from_an_earlier_manifest_trains_on_to_the_same_weights() {
    let workspace = Workspace::new();
    let records = archive_kept_steps(&workspace);
    workspace.ask("delete done");
    flip_a_bit(&archived_file(&workspace, 12, "manifest"));
    assert_refused(&workspace, "restore done --id again --dir pool", "--skip-damaged");
    for (id, step) in [("again", 11), ("kept", 9)] {
        assert_eq!(workspace.ask(&format!("restore done --id {id} --skip-damaged"))["saved_step"], step);
        let log = workspace.run(&format!("logs {id} --dir pool"));
        let says_so = |line: &Value| line["message"].as_str().unwrap().contains("manifest of step 12");
        assert!(log.iter().any(says_so), "{log:?}");
        workspace.ask(&format!("resume {id}"));
        let last = workspace.run(&format!("steps {id} --from 12 --follow --dir pool"));
        assert_eq!(last[0]["digest"], records[11]["digest"]);
        assert_eq!(workspace.ask(&format!("export {id} {id}-weights --step 9"))["step"], 9);
        fs::remove_file(archived_file(&workspace, step, "manifest")).unwrap();
    }
}

/// N1142.
#[test]
fn a_restore_that_a_draining_host_prevents_says_so() {
    let workspace = Workspace::new();
    archive_kept_steps(&workspace);
    workspace.run("cluster up --dir new --hosts 2 --archive archive");
    let (_drain, _) = workspace.start("drain h1 --dir new");
    let is_draining = |host: &Value| host["state"] == "draining" || host["state"] == "drained";
    wait_until("the drain", || workspace.run("hosts --dir new").iter().any(is_draining));
    assert_refused(&workspace, "restore done --dir new", "host h1 is draining");
    workspace.run("cluster up --dir new --hosts 3 --archive archive");
    assert_eq!(workspace.run("restore done --dir new")[0]["saved_step"], 12);
}

fn restart_with_disk(workspace: &Workspace, id: &str, disk_mib: &str) -> Background {
    let mut host = workspace.process("pool", id);
    host.argv.extend(["--disk-mib", disk_mib].map(String::from));
    let states = || Vec::from_iter(workspace.run("hosts --dir pool").into_iter().filter(|it| it["id"] == id));
    host.kill();
    wait_until("the host to be gone", || states()[0]["state"] == "down");
    let host = host.start_by_hand(workspace);
    wait_until("the host to be back", || states()[0]["state"] == "idle");
    host
}

/// N1143.
#[test]
fn a_restore_that_does_not_fit_is_refused_before_it_fills_a_disk() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    workspace.run("submit job.toml --id done --dir old --set save.keep_every=1 --set model.expert_width=128");
    workspace.run("delete done --dir old");
    workspace.run("cluster down --dir old");
    let bytes: u64 = files(&workspace, "archive").iter().map(|it| it.metadata().unwrap().len()).sum();
    assert!((6 << 20..20 << 20).contains(&bytes), "{bytes}");

    workspace.run("cluster up --dir pool --hosts 2 --archive archive --no-restart");
    let _small = restart_with_disk(&workspace, "h1", "4");
    assert_refused(&workspace, "restore done --dir pool", "does not fit");
    assert_eq!(on_hosts(&workspace, "done.", ""), Vec::<PathBuf>::new());

    // With a third host it fits, and the small one keeps its reserve.
    workspace.run("cluster up --dir pool --hosts 3 --archive archive --no-restart");
    assert_eq!(workspace.ask("restore done")["saved_step"], 12);
    let sizes =
        on_hosts(&workspace, "done.", "").into_iter().filter(|it| it.parent().unwrap().ends_with("h1"));
    let bytes: u64 = sizes.filter_map(|it| Some(it.metadata().ok()?.len())).sum();
    assert!(bytes < 7 << 19, "{bytes}");
    assert_sound(&workspace, "done");
}

/// N1220.
#[test]
fn a_restore_that_fits_only_within_the_disks_reserves_succeeds() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive --no-restart");
    workspace
        .run("submit job.toml --id done --dir pool --set save.keep_every=1 --set model.expert_width=128");
    workspace.ask("archive done");
    let bytes: u64 = files(&workspace, "archive").iter().map(|it| it.metadata().unwrap().len()).sum();
    let disk_mib = (bytes * 23 / 10).div_ceil(1 << 20).to_string();
    let _hosts = ["h0", "h1"].map(|id| {
        let mut host = workspace.process("pool", id);
        host.argv.extend(["--disk-mib", &disk_mib].map(String::from));
        let is = |state: &str| {
            workspace.run("hosts --dir pool").iter().any(|it| it["id"] == id && it["state"] == state)
        };
        host.kill();
        wait_until("the host to be gone", || is("down"));
        let host = host.start_by_hand(&workspace);
        wait_until("the host to be back", || is("idle"));
        host
    });
    assert_eq!(workspace.ask("restore done --id again")["saved_step"], 12);
    assert_sound(&workspace, "again");
    assert_refused(&workspace, "restore done --id third --dir pool", "does not fit");
}

/// One host has room for the job, and the small ones only have it together.
#[test]
fn a_restore_whose_files_fit_on_too_few_disks_is_refused_at_once() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2 --archive archive");
    workspace.run("submit job.toml --id done --dir old --hosts 1 --set steps=1 --set model.expert_width=512");
    workspace.run("delete done --dir old");
    let sizes = Vec::from_iter(files(&workspace, "archive").iter().map(|it| it.metadata().unwrap().len()));
    assert!(sizes.iter().any(|&it| it > 3 << 20) && sizes.iter().sum::<u64>() < 5 << 20, "{sizes:?}");
    workspace.run("cluster up --dir pool --hosts 3 --archive archive --no-restart");
    let _small = ["h1", "h2"].map(|id| restart_with_disk(&workspace, id, "3"));
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let path = "/v1/archive/done/restore?ticket=one";
    let answer =
        || Some(crate::security::status_of(&address, "POST", path, &token, "")).filter(|&it| it != 202);
    assert_eq!(wait_for("an answer", answer), 409, "it was not refused at once");
}
