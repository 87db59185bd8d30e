//! Neither an id nor equal weights make two runs one, and a job comes back from the archive as it was.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

use crate::archive::{archived_file, assert_refused, files, flip_a_bit, has_index, indices, pause_after};
use crate::support::{Workspace, digests, wait_until};

const UP: &str = "cluster up --dir pool --hosts 2 --archive archive";
const OTHER: &str = "cluster up --dir other --hosts 2 --archive archive";
const LONG: &str = "submit job.toml --id done --no-wait --set steps=20000";

#[test]
fn a_prune_spares_a_run_whose_id_and_weights_another_has() {
    let workspace = Workspace::new();
    for (up, dir) in [(OTHER, "other"), (UP, "pool")] {
        workspace.run(up);
        workspace.run(&format!("submit job.toml --id done --dir {dir}"));
        workspace.run(&format!("delete done --dir {dir}"));
    }
    workspace.run("archive prune archive");
    assert_eq!(indices(&workspace, "done").len(), 2);
}

#[test]
fn a_branch_that_another_pool_has_overtaken_is_neither_pruned_nor_silently_left_out() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(&format!("{LONG} --set save.keep_every=3"));
    pause_after(&workspace, "done", 6);
    workspace.ask(&format!("{LONG} --set save.keep_every=0"));
    let paused = pause_after(&workspace, "done", workspace.saved_step("done"));
    workspace.ask("archive done");
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool")).unwrap();
    let manifest = archived_file(&workspace, paused, "manifest");

    workspace.run(UP);
    workspace.ask("restore done --step 3");
    workspace.ask(&format!("{LONG} --set save.keep_every=0"));
    pause_after(&workspace, "done", paused + 2);
    workspace.ask("cancel done");
    workspace.ask("delete done");
    workspace.run("archive prune archive");
    assert!(has_index(&workspace, "done", paused));
    flip_a_bit(&manifest);
    assert_refused(&workspace, "restore done --id again --dir pool", "--skip-damaged");
    workspace.ask("restore done --id again --skip-damaged");
}

#[test]
fn the_end_of_a_job_is_archived_although_its_step_was_before() {
    let workspace = Workspace::new();
    workspace.run("archive init archive");
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask(&format!("{LONG} --set save.keep_every=3"));
    pause_after(&workspace, "done", 3);
    workspace.run(UP);
    crate::archive_after_losses::await_first_check(&workspace, "s0");
    let state = || {
        let index = fs::read(indices(&workspace, "done").pop().unwrap()).unwrap();
        serde_json::from_slice::<serde_json::Value>(&index).unwrap()["card"]["wish"].take()
    };
    let paused = state();
    workspace.ask("cancel done");
    wait_until("an index of the cancelled job", || state() != paused);
}

#[test]
fn a_fork_that_is_restored_from_its_job_file_is_archived_again() {
    let workspace = Workspace::new();
    workspace.run(OTHER);
    workspace.run("submit job.toml --id parent --dir other");
    workspace.run("fork parent --id done --set steps=15 --dir other");
    let status = workspace.run("status done --dir other").remove(0);
    fs::write(workspace.path("fork.toml"), status["job_file"].as_str().unwrap()).unwrap();
    workspace.run("delete done --dir other");
    files(&workspace, "archive/done/indices").iter().for_each(|it| flip_a_bit(it));
    workspace.run(UP);
    workspace.ask("restore done --job-file fork.toml");
    workspace.ask("delete done");
    assert_eq!(workspace.ask("restore done --id again --skip-damaged")["digest"], status["digest"]);
}

#[test]
fn merged_history_comes_back_although_the_newest_manifest_is_damaged() {
    let workspace = Workspace::new();
    workspace.run(UP);
    let drops = "--set balance.capacity_factor=0.8 --set balance.overflow=drop";
    let records = workspace.run(&format!("submit job.toml --id done --dir pool --set steps=16 {drops}"));
    workspace.ask("delete done");
    workspace.run("archive prune archive");
    flip_a_bit(&archived_file(&workspace, 16, "manifest"));
    workspace.ask("restore done --id again --skip-damaged");
    assert_eq!(workspace.run("steps again --dir pool"), records[..15]);
    crate::archive::assert_sound(&workspace, "again");
}

#[test]
fn a_job_is_fitted_to_a_small_pool_and_archived_there_with_only_its_owners_changes() {
    let workspace = Workspace::new();
    workspace.run(OTHER);
    assert!(workspace.command("cp", "-r data wiki").status().unwrap().success());
    let submit = "submit job.toml --id done --set eval.sets.wiki=wiki";
    workspace.run(&format!("{submit} --set eval.sets.code=data --dir other"));
    workspace.run(&format!("{submit} --set eval.sets.code=data --set save.min_racks=2 --dir other"));
    workspace.run("delete done --dir other");
    workspace.run("cluster up --dir pool --hosts 1 --archive archive");
    workspace.ask("restore done");
    workspace.ask(&format!("{submit} --no-wait --hosts 1 --set save.copies=1"));
    workspace.ask("delete done");
    workspace.ask("restore done --id again");
    let status = workspace.ask("status again");
    assert!(status["job_file"].as_str().unwrap().contains("/wiki\""), "{status}");
}

#[test]
fn no_archive_is_made_below_a_bare_mount_point() {
    for (place, strays) in [("mnt/archive", 0), ("mnt/lab/archive", 0), ("mnt/archive", 1)] {
        let workspace = Workspace::new();
        fs::create_dir(workspace.path("mnt")).unwrap();
        (0..strays).for_each(|_| fs::write(workspace.path("mnt/NOT_MOUNTED"), "").unwrap());
        let started = workspace.try_run(&format!("cluster up --dir pool --hosts 1 --archive {place}"));
        assert!(started.stderr.contains("archive init"), "{started:?}");
        assert_eq!(fs::read_dir(workspace.path("mnt")).unwrap().count(), strays);
    }
}

#[test]
fn the_folders_of_a_prune_get_the_mode_of_the_jobs() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(LONG);
    for _ in 0..2 {
        pause_after(&workspace, "done", workspace.saved_step("done") + 2);
        workspace.ask("archive done");
    }
    fs::set_permissions(workspace.path("archive/done"), fs::Permissions::from_mode(0o773)).unwrap();
    workspace.run("archive prune archive");
    assert_eq!(workspace.path("archive/done/pruned").metadata().unwrap().permissions().mode() & 0o777, 0o773);
}

#[test]
fn an_earlier_step_is_not_restored_while_an_absent_host_may_have_files_of_a_later_one() {
    let workspace = Workspace::new();
    workspace.run(OTHER);
    workspace.run("submit job.toml --id done --dir other --set save.keep_every=3");
    workspace.run("delete done --dir other");
    flip_a_bit(&archived_file(&workspace, 12, "shard"));
    let up = "cluster up --dir pool --hosts 3 --archive archive --no-restart";
    workspace.run(up);
    // Every host votes once an order has been confirmed.
    crate::security::add_user(&workspace, "ada");
    workspace.process("pool", "h2").kill();
    assert_refused(&workspace, "restore done --dir pool", "is damaged");
    wait_until("the sweep", || {
        files(&workspace, "pool/hosts").iter().all(|it| !it.to_string_lossy().contains("/done.0"))
    });
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let path = "/v1/archive/done/restore?step=3&ticket=one";
    let answer =
        || Some(crate::security::status_of(&address, "POST", path, &token, "")).filter(|&it| it != 202);
    assert_eq!(crate::support::wait_for("an answer", answer), 503);
    workspace.run(up);
    assert_eq!(workspace.ask("restore done --step 3")["saved_step"], 3);
}

#[test]
fn a_kept_step_is_restored_without_the_files_that_a_prune_is_deleting() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(LONG);
    let kept = pause_after(&workspace, "done", 3);
    workspace.ask(&format!("{LONG} --set save.keep_every={kept}"));
    workspace.ask("archive done");
    pause_after(&workspace, "done", kept + 2);
    workspace.ask("cancel done");
    workspace.ask("delete done");
    // The prune has removed that step's own indices, and has come to the files of the step before it.
    let copies = files(&workspace, "archive/done/indices").into_iter();
    let superseded = copies.filter(|it| it.to_string_lossy().contains(&format!("/{kept:09}.")));
    superseded.for_each(|it| fs::remove_file(it).unwrap());
    flip_a_bit(&archived_file(&workspace, kept - 1, "shard"));
    assert_eq!(workspace.ask(&format!("restore done --id again --step {kept}"))["saved_step"], kept);
    crate::archive::assert_sound(&workspace, "again");
}

#[test]
fn a_prune_spares_the_index_that_fills_a_gap_although_another_pool_has_its_step() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(LONG);
    let first = pause_after(&workspace, "done", 2);
    workspace.ask("archive done");
    let records = workspace.run("steps done --dir pool");
    workspace.run(OTHER);
    for command in ["restore done", "archive done", "cluster down"] {
        workspace.run(&format!("{command} --dir other"));
    }
    assert_a_gap_is_filled(&workspace, first, &records);
}

/// The job `done` in `pool` was archived at the step `first`, with these `records`.
fn assert_a_gap_is_filled(workspace: &Workspace, first: u64, records: &[serde_json::Value]) {
    // The records are merged into others, which are lost before they are archived.
    workspace.run("cluster up --dir pool --hosts 2 --no-archive");
    pause_after(workspace, "done", first.next_multiple_of(256));
    workspace.run("cluster down --dir pool");
    let on_hosts = files(workspace, "pool/hosts").into_iter();
    on_hosts
        .filter(|it| it.extension().is_some_and(|it| it == "records"))
        .for_each(|it| fs::remove_file(it).unwrap());
    workspace.run(UP);
    workspace.ask("archive done");
    workspace.run("archive prune archive");
    workspace.ask("restore done --id again");
    assert_eq!(workspace.run(&format!("steps again --to {first} --dir pool")), records);
}

#[test]
fn a_pool_that_has_lost_its_layout_still_archives_a_job_before_it_deletes_it() {
    for lost in ["cluster.json", "control/identity.json"] {
        let workspace = Workspace::new();
        workspace.run(UP);
        let records = workspace.run("submit job.toml --id done --dir pool");
        workspace.run("cluster down --dir pool");
        fs::remove_dir_all(workspace.path("archive")).unwrap();
        workspace.run("archive init archive");
        for file in ["control/layout.json", lost] {
            fs::remove_file(workspace.path("pool").join(file)).unwrap();
        }
        workspace.ask("delete done");
        workspace.run(OTHER);
        assert_eq!(workspace.run("restore done --dir other")[0]["digest"], records[11]["digest"]);
    }
}

#[test]
fn history_that_was_archived_before_a_pool_was_moved_fills_a_later_gap() {
    let workspace = Workspace::new();
    workspace.run(OTHER);
    workspace.run(&format!("{LONG} --dir other"));
    wait_until("a step", || workspace.run("status done --dir other")[0]["saved_step"] != 0);
    let first = workspace.run("pause done --dir other")[0]["saved_step"].as_u64().unwrap();
    workspace.run("archive done --dir other");
    let records = workspace.run("steps done --dir other");
    workspace.run("cluster down --dir other");
    fs::rename(workspace.path("other"), workspace.path("pool")).unwrap();
    assert_a_gap_is_filled(&workspace, first, &records);
}

#[test]
fn a_restore_may_be_repeated_after_a_later_step_was_archived() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(LONG);
    let first = pause_after(&workspace, "done", 2);
    workspace.ask("archive done");
    workspace.run(OTHER);
    workspace.run("restore done --dir other");
    let later = pause_after(&workspace, "done", first);
    workspace.ask("archive done");
    assert_eq!(workspace.run("restore done --dir other")[0]["saved_step"], first);
    assert_refused(&workspace, &format!("restore done --step {later} --dir other"), "has been used");
}

#[test]
fn a_step_that_has_lost_its_gradient_log_is_put_back_whole() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(&format!("{LONG} --set save.snapshot_every=8"));
    let step = pause_after(&workspace, "done", 3);
    workspace.ask("archive done");
    workspace.run("cluster down --dir pool");
    let is_state = |it: &PathBuf| {
        FileId::parse(&it.file_name().unwrap().to_string_lossy()).is_some_and(|it| it.kind.is_state())
    };
    files(&workspace, "pool/hosts").into_iter().filter(is_state).for_each(|it| fs::remove_file(it).unwrap());
    workspace.run(UP);
    assert_eq!(workspace.ask("restore done")["saved_step"], step);
    pause_after(&workspace, "done", step);
    let (_run, solo) = workspace.start("run job.toml --dir solo --hosts 1 --set steps=20000");
    let records = workspace.run(&format!("steps done --to {} --dir pool", step + 1));
    assert_eq!(digests(&records), digests(&Vec::from_iter(solo.take(step as usize + 1))));
}

#[test]
fn a_job_outlasts_the_sweep_of_a_server_of_14289529() {
    let workspace = Workspace::new();
    workspace.run(UP);
    workspace.ask(&format!("{LONG} --set save.keep_every=0"));
    let first = pause_after(&workspace, "done", 2);
    workspace.ask("archive done");
    // Such a server replaces a claim whose checksum is wrong, and stays out if it is another job's.
    let claim = fs::read_to_string(workspace.path("archive/done/claim")).unwrap();
    let (line, checksum) = claim.split_once('\n').unwrap();
    assert_eq!(checksum, format!("{}\n", blake3::hash(line.as_bytes())));
    // It reads no claim where it has an index, and there it may remove any file.
    let index = workspace.path(&format!("archive/done/{first:09}.json"));
    fs::copy(indices(&workspace, "done").pop().unwrap(), &index).unwrap();
    let last = pause_after(&workspace, "done", first + 2);
    workspace.ask("cancel done");
    workspace.ask("delete done");
    fs::rename(workspace.path("archive/done/files"), workspace.path("swept")).unwrap();
    assert_eq!(workspace.ask("restore done --id again")["saved_step"], last);
    crate::archive::assert_sound(&workspace, "again");

    fs::rename(workspace.path("swept"), workspace.path("archive/done/files")).unwrap();
    for _ in 0..2 {
        workspace.run("archive prune archive");
    }
    assert!(!index.exists() && files(&workspace, "archive/done/spares").is_empty());
    workspace.ask("restore done --id pruned");
}

#[test]
fn verify_reads_the_whole_forms_of_a_paused_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask(&format!("{LONG} --set save.snapshot_every=8"));
    let step = pause_after(&workspace, "done", 3);
    let read_manifest = |path: PathBuf| {
        let name = FileId::parse(path.file_name()?.to_str()?)
            .filter(|it| (it.kind, it.step) == (Kind::Manifest, step))?;
        Some((Manifest::from_file(&File::checked(&name, fs::read(path).ok()?.into())?).ok()?, name))
    };
    let (manifest, name) = files(&workspace, "pool/hosts").into_iter().find_map(read_manifest).unwrap();
    let whole = manifest.whole_forms(&name).remove(0).file.to_string();
    let copies = ["h0", "h1"].map(|host| workspace.path(&format!("pool/hosts/{host}/{whole}")));
    // A host's own rereading may find the damage first, and then it is mended.
    let problems = crate::support::wait_for("a verify of damaged copies", || {
        wait_until("both copies", || copies.iter().all(|it| it.exists()));
        let intact = fs::read(&copies[0]).unwrap();
        flip_a_bit(&copies[0]);
        let problems =
            workspace.try_run("verify done --dir pool --json").records()[0]["problems"].to_string();
        (problems.contains(&whole) || fs::read(&copies[0]).is_ok_and(|now| now != intact)).then_some(problems)
    });
    assert!(problems.contains(&whole), "{problems}");
}

#[test]
fn a_plain_restore_is_no_repeat_of_one_that_named_a_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id first --set save.keep_every=4 --dir pool");
    workspace.ask("archive first");
    for _ in 0..2 {
        workspace.ask("restore first --id second --step 4");
    }
    assert_eq!(workspace.try_run("restore first --id second --dir pool").status, Some(2));
}
