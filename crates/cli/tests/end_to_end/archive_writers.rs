//! A writer or a prune that is stopped or killed at any request takes nothing from the archive, whoever else writes meanwhile.

use std::fs;

use serde_json::Value;

use crate::archive::{assert_refused, assert_sound, files, indices, pause_after};
use crate::security::status_of;
use crate::support::{Background, Workspace, wait_until};

const UP: &str = "cluster up --dir pool --hosts 2 --archive archive";

/// A program that is started by `start` stops just before it renames a file to a path with `part` in it, or removes such a
/// file, for as long as the file `hold` exists. It then creates the file `held`. A file `pass` lets it go on once.
fn with_holds<T>(workspace: &mut Workspace, part: &str, start: impl FnOnce(&Workspace) -> T) -> T {
    const SOURCE: &str = r#"
        #define _GNU_SOURCE
        #include <fcntl.h>
        #include <stdlib.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static void hold(const char *path) {
            if (!strstr(path, getenv("PART")) || access(getenv("HOLD"), F_OK)) return;
            if (!syscall(SYS_unlinkat, AT_FDCWD, getenv("PASS"), 0)) return;
            close(creat(getenv("HELD"), 0600));
            while (!access(getenv("HOLD"), F_OK)) usleep(10000);
        }
        int rename(const char *from, const char *to) {
            return hold(to), syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
        }
        int unlink(const char *path) {
            return hold(path), syscall(SYS_unlinkat, AT_FDCWD, path, 0);
        }
    "#;
    if !workspace.path("hold.so").exists() {
        fs::write(workspace.path("hold.c"), SOURCE).unwrap();
        assert!(workspace.command("cc", "-shared -fPIC -o hold.so hold.c").status().unwrap().success());
    }
    for (name, file) in [("LD_PRELOAD", "hold.so"), ("HOLD", "hold"), ("HELD", "held"), ("PASS", "pass")] {
        workspace.environment.insert(name, workspace.path(file).display().to_string());
    }
    workspace.environment.insert("PART", part.into());
    fs::write(workspace.path("hold"), "").unwrap();
    let started = start(workspace);
    workspace.environment.remove("LD_PRELOAD");
    started
}

fn await_a_hold(workspace: &Workspace) {
    wait_until("the program to stop", || workspace.path("held").exists());
}

/// Starts `pool` and `slow` on one archive. The second stops before it writes an index of `twin`.
fn start_a_pool_that_stops(workspace: &mut Workspace) {
    workspace.run(UP);
    with_holds(workspace, "/twin/indices/", |it| it.run("cluster up --dir slow --hosts 2 --archive archive"));
}

#[test]
fn an_index_that_is_written_late_does_not_take_the_kept_steps_of_a_job_that_another_pool_has_deleted() {
    let mut workspace = Workspace::new();
    start_a_pool_that_stops(&mut workspace);
    workspace.run("submit job.toml --id twin --dir slow");
    let (_slow, mut slow_outcome) = workspace.start("delete twin --dir slow");
    await_a_hold(&workspace);

    let records = workspace.run("submit job.toml --id twin --dir pool --set save.keep_every=4");
    assert_eq!(workspace.ask("delete twin")["deleted"], true);
    workspace.run("archive prune archive");
    fs::remove_file(workspace.path("hold")).unwrap();
    assert_eq!(slow_outcome.next().unwrap()["deleted"], true);
    for id in ["again", "pruned"] {
        workspace.ask(&format!("restore twin --id {id}"));
        assert_eq!(workspace.run(&format!("steps {id} --dir pool")), records);
        assert_eq!(workspace.ask(&format!("export {id} {id} --step 4"))["step"], 4);
        workspace.run("archive prune archive");
    }
}

#[test]
fn two_different_jobs_whose_first_copies_overlap_can_both_be_restored() {
    let mut workspace = Workspace::new();
    workspace.run(UP);
    let ours = workspace.run("submit job.toml --id twin --dir pool");
    workspace.ask("delete twin");
    // Neither pool sees anything of the other's copy before it has decided to write its index.
    fs::rename(workspace.path("archive/twin"), workspace.path("unseen")).unwrap();
    start_a_pool_that_stops(&mut workspace);
    let theirs = workspace.run("submit job.toml --id twin --dir slow --set seed=2");
    await_a_hold(&workspace);
    assert!(workspace.command("cp", "-r unseen/. archive/twin").status().unwrap().success());
    fs::remove_file(workspace.path("hold")).unwrap();
    workspace.run("delete twin --dir slow");

    workspace.run("archive prune archive");
    assert_refused(&workspace, "restore twin --id again --dir pool", "different jobs");
    let advice = workspace.try_run("restore twin --id again --dir pool").stderr;
    let names = advice.split_whitespace().filter(|word| word.ends_with(".json"));
    let restored = Vec::from_iter(names.zip(["one", "other"]).map(|(name, id)| {
        workspace.ask(&format!("restore twin --id {id} --index {name}"));
        workspace.run(&format!("steps {id} --dir pool"))
    }));
    assert!(restored.contains(&ours) && restored.contains(&theirs));
}

#[test]
fn a_job_is_not_deleted_while_an_update_of_its_archive_is_under_way() {
    let mut workspace = Workspace::new();
    with_holds(&mut workspace, "/twin/indices/", |it| it.run(UP));
    workspace.run("submit job.toml --id twin --dir pool");
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let delete = || status_of(&address, "DELETE", "/v1/jobs/twin?ticket=one", &token, "");
    assert_eq!(delete(), 202);
    fs::remove_file(workspace.path("hold")).unwrap();
    workspace.ask("archive twin");

    // Another update begins between the deletion's own and its next request.
    fs::write(workspace.path("hold"), "").unwrap();
    let _ = fs::remove_file(workspace.path("held"));
    fs::remove_file(indices(&workspace, "twin").pop().unwrap()).unwrap();
    let _update = workspace.start("archive twin --dir pool");
    await_a_hold(&workspace);
    assert_eq!(delete(), 202);
    fs::remove_file(workspace.path("hold")).unwrap();
    wait_until("the deletion", || delete() == 204);
}

#[test]
fn a_writer_that_is_killed_before_each_of_its_writes_leaves_a_step_that_can_be_restored() {
    let mut workspace = Workspace::new();
    workspace.run(UP);
    workspace.run("cluster up --dir reader --hosts 1 --archive archive");
    workspace.ask("submit job.toml --id twin --no-wait --set steps=20000 --set save.keep_every=0");
    let first = pause_after(&workspace, "twin", 1);
    workspace.ask("archive twin");
    workspace.run("cluster up --dir pool --hosts 2 --no-archive");
    let later = pause_after(&workspace, "twin", first + 1);
    workspace.ask("cancel twin");
    let records = workspace.run("steps twin --dir pool");
    workspace.run("cluster down --dir pool");

    with_holds(&mut workspace, "/archive/twin/", |it| it.run(UP));
    let mut server = workspace.process("pool", "s0");
    for kills in 1.. {
        await_a_hold(&workspace);
        fs::write(workspace.path("pass"), "").unwrap();
        server.kill();
        fs::remove_file(workspace.path("held")).unwrap();
        let step = workspace.run(&format!("restore twin --id r{kills} --dir reader"))[0]["saved_step"].take();
        let steps = workspace.run(&format!("steps r{kills} --dir reader"));
        assert!((step == first || step == later) && step == steps.len() && records.starts_with(&steps));
        if step == later {
            return assert!(kills > 4, "{kills}");
        }
        server = workspace.successor("pool", &server);
    }
}

/// `pool` is left with the job `twin` at a step that `ahead` has superseded in the archive. Returns the records of `ahead`.
fn fall_behind(workspace: &Workspace) -> Vec<Value> {
    workspace.run(UP);
    workspace.ask("submit job.toml --id twin --no-wait --set steps=20000 --set save.keep_every=0");
    let step = pause_after(workspace, "twin", 2);
    workspace.ask("archive twin");
    workspace.run("cluster down --dir pool");
    workspace.run("cluster up --dir ahead --hosts 2 --archive archive");
    workspace.run("restore twin --dir ahead");
    workspace.run("resume twin --dir ahead");
    wait_until("later steps", || {
        workspace.run("status twin --dir ahead")[0]["saved_step"].as_u64() > Some(step + 2)
    });
    workspace.run("cancel twin --dir ahead");
    let records = workspace.run("steps twin --dir ahead");
    workspace.run("delete twin --dir ahead");
    records
}

#[test]
fn a_prune_that_stops_takes_no_file_that_a_pool_counts_on_meanwhile() {
    // It stops before it has set any file aside, or once it has set one aside.
    for passes_once in [false, true] {
        let mut workspace = Workspace::new();
        fall_behind(&workspace);
        if passes_once {
            fs::write(workspace.path("pass"), "").unwrap();
        }
        let (_prune, mut pruned) =
            with_holds(&mut workspace, "/pruned/", |it| it.start("archive prune archive"));
        await_a_hold(&workspace);
        workspace.run(UP);
        let step = workspace.ask("cancel twin")["saved_step"].take();
        workspace.ask("delete twin");
        fs::remove_file(workspace.path("hold")).unwrap();
        assert!(pruned.next().unwrap()["jobs"][0]["problem"].is_null());
        assert!(files(&workspace, "archive/twin/pruned").is_empty());
        workspace.ask(&format!("restore twin --id again --step {step}"));
        assert_sound(&workspace, "again");
    }
}

#[test]
fn a_prune_that_is_killed_before_each_of_its_changes_leaves_the_job_whole() {
    let mut workspace = Workspace::new();
    let records = fall_behind(&workspace);
    for kills in 0.. {
        fs::write(workspace.path("pass"), "").unwrap();
        let start = |it: &Workspace| it.start("archive prune archive").0;
        let mut prune: Background = with_holds(&mut workspace, "/archive/twin/", start);
        wait_until("a hold or the end", || {
            workspace.path("held").exists() || prune.0.try_wait().unwrap().is_some()
        });
        drop(prune);
        workspace.run(&format!("restore twin --id r{kills} --dir ahead"));
        assert_eq!(workspace.run(&format!("steps r{kills} --dir ahead")), records);
        if fs::remove_file(workspace.path("held")).is_err() {
            return assert!(kills > 1 && indices(&workspace, "twin").len() == 1, "{kills}");
        }
    }
}
