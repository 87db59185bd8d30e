//! Neither a loss in the pool nor what another pool has archived keeps a job's whole steps out of the archive, or out of reach.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::Value;

use crate::archive::{has_index, indices};
use crate::support::{Workspace, digests, signal, wait_until};

const UP: &str = "cluster up --dir pool --hosts 2 --archive archive";

/// The files of the job `j` under `folder` that are of this step and kind. There is at least one.
fn files(workspace: &Workspace, folder: &str, step: u64, kind: &str) -> Vec<PathBuf> {
    let is_wanted = |name: &str| name.starts_with(&format!("j.{step:09}")) && name.ends_with(kind);
    let entries = walkdir::WalkDir::new(workspace.path(folder)).into_iter().flatten();
    let found = Vec::from_iter(
        entries.filter(|it| is_wanted(&it.file_name().to_string_lossy())).map(|it| it.into_path()),
    );
    assert!(!found.is_empty());
    found
}

fn lose(workspace: &Workspace, step: u64, kind: &str) {
    files(workspace, "pool/hosts", step, kind).iter().for_each(|it| fs::remove_file(it).unwrap());
}

/// Trains `j` to its end in a pool that has no archive, stops the pool, and makes an archive.
fn train(workspace: &Workspace) -> Vec<Value> {
    workspace.run("cluster up --dir pool --hosts 2");
    let records = workspace.run("submit job.toml --id j --dir pool --set save.keep_every=3");
    workspace.run("cluster down --dir pool");
    workspace.run("archive init archive");
    records
}

/// That check brings one more update, which must not be taken for the one that a test waits for.
pub fn await_first_check(workspace: &Workspace, server: &str) {
    wait_until("the first check of this term", || {
        let log = fs::read_to_string(workspace.path(&format!("pool/logs/{server}.log"))).unwrap();
        log.rsplit_once("leading server=").is_some_and(|(_, term)| term.contains("checked the archive"))
    });
}

fn assert_refused(workspace: &Workspace, line: &str, words: &str) {
    let ended = workspace.try_run(&format!("{line} --dir pool"));
    assert!(ended.status == Some(2) && ended.stderr.contains(words), "{line}: {ended:?}");
}

/// N1020.
#[test]
fn a_job_is_archived_further_after_the_pool_has_lost_a_kept_step_that_the_archive_has() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask("submit job.toml --id j --no-wait --set steps=20000 --set save.keep_every=3");
    wait_until("some steps", || workspace.saved_step("j") > 5);
    let paused = workspace.ask("pause j")["saved_step"].as_u64().unwrap();
    workspace.ask("archive j");
    workspace.run("cluster down --dir pool");
    lose(&workspace, 3, ".manifest");
    lose(&workspace, 3, ".shard");

    workspace.run(UP);
    workspace.ask("resume j");
    wait_until("later steps", || workspace.saved_step("j") > paused + 3);
    let last = workspace.ask("cancel j");
    workspace.ask("delete j");
    assert_eq!(workspace.ask("restore j --id again")["digest"], last["digest"]);
    workspace.ask("export again kept --step 3");
}

/// N1020.
#[test]
fn a_job_that_has_lost_kept_steps_is_archived_and_restored_without_them() {
    let workspace = Workspace::new();
    let records = train(&workspace);
    lose(&workspace, 3, ".manifest");
    lose(&workspace, 9, ".shard");
    workspace.run(UP);
    assert!(workspace.ask("archive j")["lost_files"].as_u64() > Some(1));
    assert_refused(&workspace, "delete j", "not all of step");
    workspace.ask("delete j --force");
    assert_eq!(workspace.ask("restore j --id again")["digest"], records[11]["digest"]);
    workspace.ask("export again last");
    assert_eq!(digests(&workspace.run("fork again --step 6 --id fork --dir pool")), digests(&records));
    assert!(workspace.try_run("export again lost --step 9 --dir pool").stderr.contains("data was lost"));
}

/// N1020.
#[test]
fn a_job_whose_kept_step_is_only_damaged_is_archived_but_not_deleted() {
    let workspace = Workspace::new();
    train(&workspace);
    for file in files(&workspace, "pool/hosts", 6, ".manifest") {
        fs::write(&file, vec![0; file.metadata().unwrap().len() as usize]).unwrap();
    }
    workspace.run(UP);
    assert_eq!(workspace.ask("archive j")["step"], 12);
    assert_refused(&workspace, "delete j", "not all of step 6");
}

/// N1020.
#[test]
fn a_job_whose_newest_step_is_lost_is_not_archived_without_it() {
    let workspace = Workspace::new();
    train(&workspace);
    lose(&workspace, 12, ".shard");
    workspace.run(UP);
    assert_refused(&workspace, "delete j", "data was lost");
    assert!(!has_index(&workspace, "j", 12));
}

/// N1074.
#[test]
fn a_kept_step_that_returns_is_archived_after_all() {
    let workspace = Workspace::new();
    train(&workspace);
    let shards = files(&workspace, "pool/hosts", 9, ".shard");
    let contents = Vec::from_iter(shards.iter().map(|it| fs::read(it).unwrap()));
    lose(&workspace, 9, ".shard");
    workspace.run(UP);
    wait_until("an index without that step", || has_gaps(&workspace) == Some(true));
    await_first_check(&workspace, "s0");
    for (path, content) in shards.iter().zip(contents) {
        let staged = workspace.path("shard");
        fs::write(&staged, content).unwrap();
        fs::rename(&staged, path).unwrap();
    }
    wait_until("an index with that step", || has_gaps(&workspace) == Some(false));
}

/// Takes every copy of a file off the hosts' disks. The result brings them back.
fn take_away(workspace: &Workspace, step: u64, kind: &str) -> impl FnOnce() + use<> {
    let paths = files(workspace, "pool/hosts", step, kind);
    let contents = Vec::from_iter(paths.iter().map(|it| fs::read(it).unwrap()));
    lose(workspace, step, kind);
    let staged = workspace.path("staged");
    move || {
        for (path, content) in paths.iter().zip(contents) {
            fs::write(&staged, content).unwrap();
            fs::rename(&staged, path).unwrap();
        }
    }
}

/// Whether the index that was written last lists lost files.
fn has_gaps(workspace: &Workspace) -> Option<bool> {
    fs::read_to_string(indices(workspace, "j").pop()?).ok().map(|index| index.contains("\"lost\""))
}

/// N1140.
#[test]
fn a_job_whose_history_is_away_is_deleted_only_once_that_is_archived() {
    let workspace = Workspace::new();
    let records = train(&workspace);
    let bring_back = take_away(&workspace, 8, ".records");
    workspace.run(UP);
    assert_refused(&workspace, "delete j", "not all of its history");
    await_first_check(&workspace, "s0");
    bring_back();
    wait_until("an index with that history", || has_gaps(&workspace) == Some(false));
    workspace.ask("delete j");
    workspace.ask("restore j --id again");
    assert_eq!(workspace.run("steps again --dir pool"), records);
}

/// N1141.
#[test]
fn a_kept_step_that_was_away_while_its_job_ran_is_archived_once_that_is_paused() {
    let workspace = Workspace::new();
    workspace.run("archive init archive");
    workspace.run("cluster up --dir pool --hosts 2");
    let submit = "submit job.toml --id j --no-wait --set steps=40000";
    workspace.ask(&format!("{submit} --set save.keep_every=3"));
    wait_until("some steps", || workspace.saved_step("j") > 7);
    workspace.ask(&format!("{submit} --set save.keep_every=0"));
    workspace.ask("pause j");
    workspace.run("cluster down --dir pool");
    let bring_back = take_away(&workspace, 3, ".shard");
    workspace.run(UP);
    workspace.ask("resume j");
    let log = || fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap();
    // A running job's update is due after a kept step, and after the leader's first check.
    let updates = || log().matches("archived step").count();
    wait_until("an update while it runs", || {
        updates() > 0 && workspace.ask("status j")["state"] == "running"
    });
    await_first_check(&workspace, "s0");
    workspace.ask("archive j");
    assert_eq!(has_gaps(&workspace), Some(true));
    workspace.ask("pause j");
    bring_back();
    wait_until("an index with that step", || has_gaps(&workspace) == Some(false));
}

/// N1021.
#[test]
fn the_steps_of_a_deleted_job_that_cannot_be_archived_are_exported_and_forked() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir other --hosts 2 --archive archive");
    workspace.run("submit job.toml --id j --dir other --set steps=3");
    workspace.run("archive j --dir other");
    workspace.run("cluster down --dir other");
    let records = train(&workspace);

    let up = "cluster up --dir pool --hosts 5 --archive archive --no-restart";
    workspace.run(up);
    ["h0", "h1"].map(|host| workspace.process("pool", host)).iter().for_each(|host| host.kill());
    assert_eq!(workspace.ask("delete j")["awaits_archive"], true);
    workspace.run("cluster down --dir pool");
    workspace.run(up);
    assert_eq!(workspace.ask("export id:j last --step 12")["step"], 12);
    assert_eq!(digests(&workspace.run("fork id:j --step 6 --id fork --dir pool")), digests(&records));
    for line in ["status id:j", "export id:j out", "fork id:j"] {
        assert_refused(&workspace, line, "there is no job");
    }
    workspace.ask("delete id:j --force");
    assert_refused(&workspace, "export id:j out --step 12", "there is no job");
}

/// N1022.
#[test]
fn kept_steps_are_archived_although_another_pool_has_archived_the_last_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir other --hosts 2 --archive archive");
    workspace.run("submit job.toml --id j --dir other --set steps=100");
    workspace.run("delete j --dir other");
    workspace.run("cluster down --dir other");
    let theirs = indices(&workspace, "j").pop();

    // The first check of a job's archive ends in an update too, so it must come before the job's end.
    workspace.run(UP);
    workspace.ask("submit job.toml --id j --no-wait --set steps=100 --set save.keep_every=10");
    wait_until("a step", || workspace.saved_step("j") > 0);
    if workspace.try_run("pause j --dir pool").status == Some(0) {
        await_first_check(&workspace, "s0");
        workspace.ask("resume j");
    }
    wait_until("another index", || indices(&workspace, "j").pop() != theirs);
    workspace.ask("restore j --id again");
    workspace.ask("export again kept --step 50");
}

/// N1023.
#[test]
fn a_server_checks_the_archive_again_when_it_regains_the_lead() {
    let mut workspace = Workspace::new();
    workspace.run(&format!("{UP} --store etcd"));
    workspace.run("submit job.toml --id j --dir pool");
    workspace.ask("archive j");
    workspace.environment.insert("TRIMTAB_TOKEN", workspace.listing("pool").token);
    let servers = ["s0", "s1"].map(|id| workspace.process("pool", id));
    let shard = files(&workspace, "archive", 12, ".shard").remove(0);
    let sound = fs::read(&shard).unwrap();
    // Each is frozen in turn, so the other leads. In the first round that may be the one that led already.
    for round in 0..4 {
        let (frozen, other) = (&servers[round % 2], &servers[1 - round % 2]);
        if round > 0 {
            fs::write(&shard, vec![0; sound.len()]).unwrap();
        }
        signal(frozen.pid, Signal::STOP);
        workspace.environment.insert("TRIMTAB_URL", format!("http://{}", other.address));
        workspace.run("status j");
        wait_until("the shard to be mended", || fs::read(&shard).unwrap() == sound);
        workspace.run("archive j");
        signal(frozen.pid, Signal::CONT);
    }
}

/// N1146.
#[test]
fn a_job_whose_whole_folder_is_gone_from_the_archive_is_archived_again_at_the_next_check() {
    let mut workspace = Workspace::new();
    workspace.run(&format!("{UP} --store etcd"));
    workspace.run("submit job.toml --id j --dir pool");
    workspace.environment.insert("TRIMTAB_TOKEN", workspace.listing("pool").token);
    let servers = ["s0", "s1"].map(|id| workspace.process("pool", id));
    // After two rounds both have led, and take the job for archived.
    for round in 0..3 {
        let (frozen, other) = (&servers[round % 2], &servers[1 - round % 2]);
        signal(frozen.pid, Signal::STOP);
        if round == 2 {
            fs::rename(workspace.path("archive/j"), workspace.path("gone")).unwrap();
        }
        workspace.environment.insert("TRIMTAB_URL", format!("http://{}", other.address));
        workspace.run("status j");
        wait_until("an index", || has_index(&workspace, "j", 12));
        await_first_check(&workspace, ["s1", "s0"][round % 2]);
        workspace.run("archive j");
        signal(frozen.pid, Signal::CONT);
    }
}

/// N1148. Damaging a device takes root, so this counts what is read from it.
#[test]
fn a_check_of_the_archive_reads_the_device_and_not_the_page_cache() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.run("submit job.toml --id j --dir pool --set save.keep_every=1 --set model.expert_width=128");
    workspace.ask("archive j");
    let read_bytes = |process: &str| {
        let counts = fs::read_to_string(format!("/proc/{process}/io")).unwrap_or_default();
        counts.lines().find_map(|it| it.strip_prefix("read_bytes: ")?.parse::<u64>().ok()).unwrap_or(0)
    };
    let shards = Vec::from_iter((1..=12).flat_map(|step| files(&workspace, "archive", step, ".shard")));
    let read_all = || shards.iter().map(|it| fs::read(it).unwrap().len() as u64).sum::<u64>();
    for shard in &shards {
        workspace
            .command("dd", "iflag=nocache count=0 status=none")
            .arg(format!("if={}", shard.display()))
            .status()
            .unwrap();
    }
    let before = read_bytes("thread-self");
    let bytes = read_all();
    if read_bytes("thread-self") - before < bytes / 2 {
        return eprintln!("skipped, since this file system has no device whose reads are counted");
    }
    let server = workspace.process("pool", "s0").pid.to_string();
    let before = read_bytes(&server);
    workspace.ask("archive j");
    assert!(read_bytes(&server) - before >= bytes / 2, "the check has read the page cache");
}

/// N1149.
#[test]
fn no_job_is_deleted_into_the_bare_mount_point_of_its_archive() {
    let workspace = Workspace::new();
    workspace.run(UP);
    for id in ["j", "k"] {
        workspace.run(&format!("submit job.toml --id {id} --dir pool"));
    }
    workspace.ask("archive j");
    workspace.run("cluster down --dir pool");
    fs::rename(workspace.path("archive"), workspace.path("unmounted")).unwrap();
    fs::create_dir(workspace.path("archive")).unwrap();
    workspace.run(UP);
    assert_refused(&workspace, "delete k", "may not be mounted");
    workspace.run("cluster down --dir pool");

    fs::rename(workspace.path("archive"), workspace.path("bare")).unwrap();
    fs::rename(workspace.path("unmounted"), workspace.path("archive")).unwrap();
    workspace.run(UP);
    workspace.ask("delete k");
    assert_eq!(workspace.ask("restore k --id again")["saved_step"], 12);
    workspace.run("cluster down --dir pool");

    // An archive that has been replaced on purpose.
    fs::remove_dir_all(workspace.path("archive")).unwrap();
    workspace.run("archive init archive");
    workspace.run(UP);
    workspace.ask("delete j");
    assert_eq!(workspace.ask("restore j --id once-more")["saved_step"], 12);
}

/// N1150.
#[test]
fn a_restore_fails_for_a_fork_that_has_lost_a_step_which_the_archive_lacks() {
    let workspace = Workspace::new();
    workspace.run("archive init archive");
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id parent --dir pool --set save.keep_every=3");
    workspace.run("fork parent --step 3 --id j --dir pool");
    workspace.run("cluster down --dir pool");
    lose(&workspace, 9, ".shard");
    workspace.run(UP);
    workspace.ask("archive j");
    assert_refused(&workspace, "restore j", "still lacks");
}

/// N1150.
#[test]
fn a_restore_that_has_skipped_a_damaged_file_can_be_sent_again() {
    let workspace = Workspace::new();
    train(&workspace);
    workspace.run(UP);
    workspace.ask("delete j");
    fs::remove_file(files(&workspace, "archive", 6, ".shard").remove(0)).unwrap();
    for _ in 0..2 {
        assert_eq!(workspace.ask("restore j --id again --skip-damaged")["saved_step"], 12);
    }
    assert_refused(&workspace, "restore j --id again", "still lacks");
}

/// N1221.
#[test]
fn a_restore_does_not_skip_a_manifest_that_is_intact_in_the_archive() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.run("submit job.toml --id first --dir pool --set save.keep_every=3");
    workspace.ask("delete first");
    workspace.ask("restore first --id j");
    workspace.run("cluster down --dir pool");
    lose(&workspace, 6, ".manifest");
    workspace.run(UP);
    workspace.ask("restore first --id j --skip-damaged");
    workspace.ask("export j sixth --step 6");

    // Its manifest cannot be made again without that of the kept step before it.
    workspace.run("cluster down --dir pool");
    lose(&workspace, 6, ".manifest");
    let _ = fs::remove_dir_all(workspace.path("archive/j"));
    for file in fs::read_dir(workspace.path("archive/first/files")).unwrap().flatten() {
        let name = file.file_name().to_string_lossy().into_owned();
        if name.starts_with("first.000000003") && name.ends_with(".manifest") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    workspace.run(UP);
    assert_refused(&workspace, "restore first --id j --skip-damaged", "still lacks");
}

/// N1221.
#[test]
fn a_restore_that_has_skipped_a_damaged_manifest_can_be_sent_again() {
    let workspace = Workspace::new();
    train(&workspace);
    workspace.run(UP);
    workspace.ask("delete j");
    fs::remove_file(files(&workspace, "archive", 6, ".manifest").remove(0)).unwrap();
    for _ in 0..2 {
        assert_eq!(workspace.ask("restore j --id again --skip-damaged")["saved_step"], 12);
    }
}

/// N1222.
#[test]
fn a_job_that_cannot_be_archived_does_not_set_the_pace_of_the_others() {
    let workspace = Workspace::new();
    train(&workspace);
    lose(&workspace, 12, ".shard");
    workspace.run(UP);
    let count =
        |words| fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap().matches(words).count();
    wait_until("a failure", || count("not archived") > 0);
    workspace.ask("submit job.toml --id k --no-wait --set steps=400000 --set save.keep_every=20");
    wait_until("more updates than failures", || count("archived step") > count("not archived"));
}

#[test]
fn history_that_only_an_older_index_has_is_restored() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask("submit job.toml --id j --no-wait --set steps=40000 --set save.keep_every=0");
    wait_until("a step", || workspace.saved_step("j") > 0);
    let paused = workspace.ask("pause j")["saved_step"].as_u64().unwrap();
    workspace.ask("archive j");
    let archived = workspace.run("steps j --dir pool");
    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir pool --hosts 2 --no-archive");
    workspace.ask("resume j");
    wait_until("its records to be merged", || workspace.saved_step("j") > 3 * paused + 8);
    workspace.ask("cancel j");
    workspace.run("cluster down --dir pool");
    for entry in walkdir::WalkDir::new(workspace.path("pool/hosts")).into_iter().flatten() {
        if entry.path().extension().is_some_and(|it| it == "records") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    workspace.run(UP);
    workspace.ask("archive j");
    workspace.run("archive prune archive");
    assert!(has_index(&workspace, "j", paused));
    for _ in 0..2 {
        assert!(workspace.ask("restore j --id again")["saved_step"].as_u64() > Some(paused));
    }
    let steps = workspace.try_run("steps again --dir pool --json");
    assert_eq!(workspace.run(&format!("steps again --to {paused} --dir pool")), archived);
    assert!(steps.stderr.contains("data was lost"), "{steps:?}");
}

#[test]
fn a_restore_from_an_earlier_index_is_refused_while_the_job_has_a_later_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    let train = |order: &str| {
        let step = workspace.ask(order)["saved_step"].as_u64().unwrap();
        wait_until("a step", || workspace.saved_step("j") > step);
        workspace.ask("pause j");
    };
    train("submit job.toml --id j --no-wait --set steps=5000 --set save.keep_every=0");
    workspace.ask("archive j");
    let indices = fs::read_dir(workspace.path("archive/j/indices")).unwrap().flatten();
    let index = indices.map(|it| it.file_name()).min().unwrap();
    train("resume j");
    assert_refused(&workspace, &format!("restore j --index {}", index.display()), "--id");
}

/// A restore under another id writes its own manifest, which the archive never gets.
#[test]
fn a_job_that_was_restored_under_another_id_gets_its_manifest_back() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --archive archive";
    workspace.run(up);
    workspace.ask("submit job.toml --id first --no-wait --set steps=5000 --set save.keep_every=0");
    wait_until("a step", || workspace.saved_step("first") > 0);
    ["pause first", "archive first", "restore first --id j"].iter().for_each(|it| drop(workspace.ask(it)));
    let step = workspace.saved_step("j");
    workspace.run("cluster down --dir pool");
    lose(&workspace, step, "manifest");
    workspace.run(up);
    let ended = workspace.try_run("restore first --id j --dir pool");
    assert!(ended.status == Some(0), "the manifest stays lost");
}

#[test]
fn a_restored_job_gets_its_manifests_back_after_it_and_its_original_have_changed() {
    let workspace = Workspace::new();
    workspace.run(UP);
    let submit = "submit job.toml --no-wait --set steps=5000 --set save.keep_every=0";
    workspace.ask(&format!("{submit} --id first"));
    wait_until("two steps", || workspace.saved_step("first") > 1);
    ["pause first", "archive first", "restore first --id j"].iter().for_each(|it| drop(workspace.ask(it)));
    let step = workspace.saved_step("j");
    for id in ["first", "j"] {
        workspace.ask(&format!("{submit} --id {id} --set priority=1"));
    }
    workspace.ask("resume first");
    wait_until("a later step", || workspace.saved_step("first") > step);
    ["pause first", "archive first"].iter().for_each(|it| drop(workspace.ask(it)));
    workspace.run("cluster down --dir pool");
    [step - 1, step].into_iter().for_each(|step| lose(&workspace, step, "manifest"));
    workspace.run(UP);
    assert_eq!(workspace.ask("restore first --id j")["saved_step"], step);
    assert_eq!(workspace.ask("verify j")["recomputed"], true);
}

#[test]
fn a_job_that_was_restored_at_a_kept_step_gets_its_manifest_back_after_its_original_went_on() {
    let workspace = Workspace::new();
    workspace.run(UP);
    let archive_after = |step| {
        wait_until("a later step", || workspace.saved_step("first") > step);
        ["pause first", "archive first"].iter().for_each(|it| drop(workspace.ask(it)));
    };
    workspace.ask("submit job.toml --id first --no-wait --set steps=100000 --set save.keep_every=10");
    archive_after(25);
    // This file keeps the new job out of the archive.
    fs::write(workspace.path("archive/j"), "").unwrap();
    let restore = "restore first --id j --step 20 --dir pool";
    workspace.run(restore);
    archive_after(workspace.ask("resume first")["saved_step"].as_u64().unwrap() + 130);
    workspace.run("cluster down --dir pool");
    [10, 20].into_iter().for_each(|step| lose(&workspace, step, "manifest"));
    workspace.run(UP);
    assert_eq!(workspace.run(restore)[0]["saved_step"], 20);
    workspace.ask("export j model --step 10");
}
