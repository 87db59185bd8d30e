//! When every copy of something is gone, the pool says that data was lost, and which.

use std::fs;
use std::path::{Path, PathBuf};

use crate::support::{Background, Workspace, wait_until};

/// The body of the answer to one request. A command would try again for a minute.
pub fn answer(workspace: &Workspace, path: &str) -> String {
    let pool = workspace.listing("pool");
    let request = format!("-s -m 20 --noproxy * --oauth2-bearer {} {}/v1/{path}", pool.token, pool.url);
    String::from_utf8_lossy(&workspace.command("curl", &request).output().unwrap().stdout).into()
}

fn has_files_of_the_job(disk: &Path) -> bool {
    fs::read_dir(disk).unwrap().flatten().any(|file| file.file_name().to_string_lossy().starts_with("dear."))
}

/// Finishes a job on two hosts, destroys every host that has a file of it, and restarts the server.
fn lose_every_copy(workspace: &Workspace, hosts: usize, with_the_store: bool) -> (Vec<String>, Background) {
    workspace.run(&format!("cluster up --dir pool --hosts {hosts} --no-restart"));
    workspace.run("submit job.toml --id dear --hosts 2 --dir pool");
    // This makes a revision of the register, if the job's end has not yet.
    workspace.run("user add ada --dir pool");
    let (server, mut holders) = (workspace.process("pool", "s0"), workspace.listing("pool").processes);
    server.kill();
    holders.retain(|host| host.role == "host" && has_files_of_the_job(&host.dir));
    for process in holders.iter().chain(with_the_store.then_some(&server)) {
        process.kill();
        fs::remove_dir_all(&process.dir).unwrap();
    }
    (holders.into_iter().map(|host| host.id).collect(), server.start_by_hand(workspace))
}

#[test]
fn a_job_whose_hosts_are_all_gone_is_named_before_and_after_they_are_forgotten() {
    for (hosts, with_the_store) in [(2, false), (4, true)] {
        let workspace = Workspace::new();
        let (gone, _server) = lose_every_copy(&workspace, hosts, with_the_store);
        wait_until("the job to be named as at stake", || {
            let answer = answer(&workspace, "jobs/dear");
            answer.contains("job dear (step") && answer.contains("is lost unless")
        });
        workspace.run(&format!("drain {} --forget --dir pool", gone.join(" ")));
        for job in ["dear", "small"] {
            wait_until("the loss to be stated", || {
                answer(&workspace, &format!("jobs/{job}")).contains("data was lost")
            });
        }
        let export = workspace.try_run("export dear out --dir pool");
        assert!(export.status == Some(1) && export.stderr.starts_with("error: data was lost"), "{export:?}");
        assert!(answer(&workspace, "jobs/other").contains("there is no job"));
    }
}

#[test]
fn a_job_that_must_start_again_says_which_step_it_lost() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id dear --dir pool");
    let disks = ["h0", "h1"].map(|host| workspace.process("pool", host).dir);
    let files = || disks.iter().flat_map(|disk| fs::read_dir(disk).unwrap()).map(|file| file.unwrap().path());
    wait_until("the register to list its last step", || {
        files().any(|file| {
            fs::read_to_string(file).is_ok_and(|text| text.contains(r#""small","saved_step":12"#))
        })
    });
    let store = workspace.process("pool", "s0").dir;
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(store).unwrap();
    let is_of_a_step =
        |file: &std::path::PathBuf| file.extension().is_some_and(|it| it != "card" && it != "register");
    files().filter(is_of_a_step).for_each(|file| fs::remove_file(file).unwrap());

    let reason = workspace.ask("status dear")["reason"].as_str().unwrap().to_owned();
    assert!(reason.contains("data was lost: it had saved step 12"), "{reason}");
}

#[test]
fn an_event_file_keeps_the_steps_whose_records_are_lost_and_goes_on_after_them() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2 --set steps=14");
    let path = workspace.path(workspace.run("tensorboard small logs --dir run")[0]["path"].as_str().unwrap());
    let whole = fs::read(&path).unwrap();
    let disks = fs::read_dir(workspace.path("run/hosts")).unwrap().flatten();
    let files = disks.flat_map(|disk| fs::read_dir(disk.path()).unwrap().flatten()).map(|file| file.path());
    let is_of_steps_1_to_8 = |name: &str| name.contains(".000000008.") && name.ends_with(".records");
    files
        .filter(|file| is_of_steps_1_to_8(file.to_str().unwrap()))
        .for_each(|file| fs::remove_file(file).unwrap());

    // It was interrupted in the middle of a late step.
    fs::write(&path, &whole[..whole.len() * 5 / 6]).unwrap();
    for _ in 0..2 {
        workspace.try_run("tensorboard small logs --dir run");
        assert!(fs::read(&path).unwrap() == whole);
    }
    let anew = workspace.try_run("tensorboard small anew --dir run --json");
    assert!(anew.stderr.contains("steps 1 to 8 are left out") && anew.records()[0]["steps"] == 6, "{anew:?}");

    let tracked = workspace.try_run("steps small --scalars --follow --dir run --json");
    assert!(tracked.stderr.contains("steps 1 to 8 are left out"), "{tracked:?}");
    assert!(tracked.records().iter().map(|it| it["step"].as_u64().unwrap()).eq(9..=14));
}

/// Pauses the job `dear` in a pool of four, and destroys the store and its submissions. Gives its status before that.
fn lose_its_submission(workspace: &Workspace) -> serde_json::Value {
    wait_until("some steps", || workspace.saved_step("dear") > 20);
    workspace.ask("pause dear");
    let status = workspace.ask("status dear");
    restart_without_its_submission(workspace, "--hosts 6");
    status
}

fn restart_without_its_submission(workspace: &Workspace, flags: &str) {
    stop_and_lose(workspace, ".card");
    workspace.run(&format!("cluster up --dir pool {flags}"));
}

/// Destroys the store, and the files of the job `dear` whose names end with `suffix`. Returns those, with their content.
fn stop_and_lose(workspace: &Workspace, suffix: &str) -> Vec<(PathBuf, Vec<u8>)> {
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool/servers")).unwrap();
    let mut lost = Vec::new();
    for file in walkdir::WalkDir::new(workspace.path("pool/hosts")).into_iter().flatten() {
        if file.file_name().to_str().is_some_and(|name| name.starts_with("dear.") && name.ends_with(suffix)) {
            lost.push((file.path().to_owned(), fs::read(file.path()).unwrap()));
            fs::remove_file(file.path()).unwrap();
        }
    }
    lost
}

fn assert_goes_on_from(workspace: &Workspace, before: &serde_json::Value) {
    let step = before["saved_step"].as_u64().unwrap();
    wait_until("it to be back", || answer(workspace, "jobs/dear").contains("saved_step"));
    let again = workspace.ask("status dear");
    for key in ["state", "saved_step", "digest", "user", "job_file", "parent"] {
        assert_eq!(again[key], before[key]);
    }
    workspace.ask("resume dear");
    wait_until("a later step", || workspace.saved_step("dear") > step);
    workspace.ask("pause dear");
    assert_eq!(workspace.run("steps dear --dir pool")[step as usize - 1]["digest"], before["digest"]);
}

#[test]
fn a_drain_moves_the_steps_of_a_job_that_has_lost_its_submission() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 4");
    workspace.ask("submit job.toml --id dear --no-wait --hosts 2 --set steps=1000000");
    let before = lose_its_submission(&workspace);
    workspace.run("drain h0 h1 h2 h3 --dir pool");
    workspace.run("cluster down --dir pool");
    (0..4).for_each(|host| fs::remove_dir_all(workspace.path(&format!("pool/hosts/h{host}"))).unwrap());
    workspace.run("cluster up --dir pool --hosts 6");
    assert_goes_on_from(&workspace, &before);
}

/// N1024.
#[test]
fn the_id_of_a_lost_job_is_not_given_away_while_its_manifests_give_errors() {
    const SOURCE: &str = r#"
        #define _GNU_SOURCE
        #include <errno.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static int is_bad(int fd) {
            char link[64], path[4096] = "";
            snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
            return !access(getenv("BAD"), F_OK) && readlink(link, path, sizeof path - 1) > 0
                && strstr(path, "/dear.") && strstr(path, ".manifest");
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
    workspace.run("cluster up --dir pool --hosts 4");
    workspace.ask("submit job.toml --id dear --no-wait --hosts 2 --set steps=1000000");
    wait_until("some steps", || workspace.saved_step("dear") > 20);
    workspace.ask("pause dear");
    let before = workspace.ask("status dear");
    fs::write(workspace.path("bad"), "").unwrap();
    restart_without_its_submission(&workspace, "--hosts 6");
    let other = workspace.try_run("submit job.toml --id dear --no-wait --dir pool --set optimizer.lr=1");
    assert!(other.stderr.contains("no manifest of its steps can be read"), "{other:?}");
    fs::remove_file(workspace.path("bad")).unwrap();
    assert_goes_on_from(&workspace, &before);
}

const SUBMIT: &str = "submit job.toml --id dear --no-wait --hosts 2";

/// Loses a paused job's record, and has the hosts mark its last manifest. Gives its status before, and what undoes the damage.
fn lose_a_job_and_damage_its_manifest(
    workspace: &Workspace,
    submit: &str,
) -> (serde_json::Value, impl Fn() + use<>) {
    use std::os::unix::fs::FileExt;

    workspace.run("cluster up --dir pool --hosts 4");
    workspace.ask(submit);
    wait_until("some steps", || workspace.saved_step("dear") > 20);
    workspace.ask("pause dear");
    let (before, processes) = (workspace.ask("status dear"), workspace.listing("pool").processes);
    stop_and_lose(workspace, ".card");
    let saved = before["saved_step"].as_u64().unwrap();
    let mut copies = Vec::new();
    for host in processes.iter().filter(|process| process.role == "host") {
        for file in fs::read_dir(&host.dir).unwrap().flatten() {
            let name = file.file_name().into_string().unwrap();
            let step =
                name.strip_prefix("dear.").and_then(|rest| rest.split('.').next()?.parse::<u64>().ok());
            if step > Some(saved) {
                // The pause may have left parts of the next step, which would prove the saved one.
                let _ = fs::remove_file(file.path());
            } else if step == Some(saved) && name.ends_with(".manifest") {
                copies.push((workspace.path(&format!("pool/logs/{}.log", host.id)), name, file.path()));
            }
        }
    }
    assert!(!copies.is_empty());
    let paths = Vec::from_iter(copies.iter().map(|(.., path)| path.clone()));
    let flip = move || {
        for path in &paths {
            let file = fs::OpenOptions::new().write(true).open(path).unwrap();
            file.write_all_at(&[!fs::read(path).unwrap()[0]], 0).unwrap();
        }
    };
    flip();
    workspace.run("cluster up --dir pool --hosts 6");
    wait_until("every copy to be marked", || {
        copies.iter().all(|(log, name, _)| {
            let log = fs::read_to_string(log).unwrap();
            log.lines().any(|line| line.contains("damaged file") && line.contains(name))
        })
    });
    (before, flip)
}

/// N1027. A host marks a file alike after a read error and after a wrong byte. A kept step leaves an older manifest to read.
#[test]
fn a_lost_job_goes_on_from_a_step_whose_files_are_whole_and_still_marked_as_damaged() {
    for flags in ["--set steps=1000000", "--set steps=5000 --set save.keep_every=16"] {
        let workspace = Workspace::new();
        let (before, mend) = lose_a_job_and_damage_its_manifest(&workspace, &format!("{SUBMIT} {flags}"));
        mend();
        assert_goes_on_from(&workspace, &before);
    }
}

#[test]
fn a_lost_job_gives_up_a_step_with_a_damaged_manifest_only_when_it_is_submitted_again() {
    let (workspace, submit) =
        (Workspace::new(), format!("{SUBMIT} --set steps=1000 --set save.keep_every=1"));
    let (before, _) = lose_a_job_and_damage_its_manifest(&workspace, &submit);
    wait_until("the loss to be told", || answer(&workspace, "jobs/dear").contains("submit it again under"));
    assert_eq!(workspace.ask(&submit)["saved_step"], before["saved_step"].as_u64().unwrap() - 1);
}

/// N1025. A record in etcd that an earlier version wrote has no checksum.
#[test]
fn an_export_of_a_job_whose_record_is_damaged_has_the_weights_and_no_config() {
    use trimtab_metastore::{Embedded, MetaStore};

    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id done --dir pool");
    workspace.ask("export done before");
    let folder = workspace.process("pool", "s0").dir;
    workspace.run("cluster down --dir pool");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = Embedded::open(&folder).unwrap();
        let sound = String::from_utf8(store.get("jobs/done").await.unwrap().unwrap()).unwrap();
        let damaged = sound.replace("top_k = 2", "top_k = 3");
        assert_ne!(sound, damaged);
        assert!(store.swap("jobs/done", Some(sound.as_bytes()), Some(damaged.as_bytes())).await.unwrap());
    });

    let ended = workspace.try_run("export done after --dir pool");
    assert!(!workspace.path("after/config.json").exists(), "{ended:?}");
    assert!(ended.status == Some(1) && ended.stderr.contains("record is damaged"), "{ended:?}");
    let weights = |folder| fs::read(workspace.path(folder).join("model.safetensors")).unwrap();
    assert!(weights("before") == weights("after"));
}

#[test]
fn a_fork_that_has_lost_its_submission_and_its_parent_goes_on() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 4");
    workspace.run("submit job.toml --id parent --dir pool --set optimizer.kind=muon");
    workspace.ask("fork parent --id dear --no-wait --hosts 2 --set steps=1000000");
    workspace.ask("delete parent");
    let before = lose_its_submission(&workspace);
    let other = workspace.try_run("submit job.toml --id dear --no-wait --dir pool");
    assert!(other.stderr.contains("belongs to another job"), "{other:?}");
    assert_goes_on_from(&workspace, &before);
}

#[test]
fn only_its_owner_gets_the_steps_of_a_job_that_has_lost_its_submission() {
    let mut workspace = Workspace::new();
    fs::create_dir(workspace.path("root")).unwrap();
    fs::rename(workspace.path("data"), workspace.path("root/data")).unwrap();
    let up = "cluster up --dir pool --hosts 2 --data-root root";
    workspace.run(up);
    let [ada, bob] = ["ada", "bob"].map(|name| workspace.ask(&format!("user add {name}"))["token"].clone());
    let submit = |workspace: &mut Workspace, token: &serde_json::Value| {
        let (url, token) = (workspace.listing("pool").url, token.as_str().unwrap().to_owned());
        workspace.environment.extend([("TRIMTAB_URL", url), ("TRIMTAB_TOKEN", token)]);
        let data = workspace.path("root/data");
        let ended =
            workspace.try_run(&format!("submit job.toml --id dear --set data.path={}", data.display()));
        workspace.environment.retain(|name, _| !["TRIMTAB_URL", "TRIMTAB_TOKEN"].contains(name));
        ended
    };
    let first = submit(&mut workspace, &ada);
    assert_eq!(first.status, Some(0), "{first:?}");
    for (suffix, refusal) in [(".card", "belongs to another job"), ("", "that job is ada's")] {
        stop_and_lose(&workspace, suffix);
        workspace.run(up);
        let refused = submit(&mut workspace, &bob);
        assert!(refused.stderr.contains(refusal), "{refused:?}");
        let again = submit(&mut workspace, &ada);
        assert_eq!(again.status, Some(0), "{again:?}");
    }
}

#[test]
fn a_job_keeps_its_owner_when_the_register_is_lost_too() {
    let mut workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --data-root .";
    let submit = format!("submit job.toml --id dear --set data.path={}", workspace.path("data").display());
    workspace.run(up);
    let records = workspace.run(&format!("{submit} --dir pool"));
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool/servers")).unwrap();
    for file in walkdir::WalkDir::new(workspace.path("pool/hosts")).into_iter().flatten() {
        if file.path().extension().is_some_and(|it| it == "card" || it == "register" || it == "jobs") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    workspace.run(up);
    let token = workspace.ask("user add bob")["token"].as_str().unwrap().to_owned();
    workspace.environment.extend([("TRIMTAB_URL", workspace.listing("pool").url), ("TRIMTAB_TOKEN", token)]);
    let refused = workspace.try_run(&submit);
    assert!(refused.stderr.contains("belongs to another job"), "{refused:?}");
    workspace.environment.retain(|name, _| !["TRIMTAB_URL", "TRIMTAB_TOKEN"].contains(name));
    assert_eq!(workspace.run(&format!("{submit} --dir pool")).last(), records.last());
}

#[test]
fn a_fork_does_not_take_the_steps_of_another_users_lost_job() {
    let mut workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --data-root .";
    workspace.run(up);
    let token = workspace.ask("user add bob")["token"].as_str().unwrap().to_owned();
    let as_bob = |workspace: &mut Workspace, line: &str| {
        workspace
            .environment
            .extend([("TRIMTAB_URL", workspace.listing("pool").url), ("TRIMTAB_TOKEN", token.clone())]);
        let ended = workspace.try_run(line);
        workspace.environment.retain(|name, _| !["TRIMTAB_URL", "TRIMTAB_TOKEN"].contains(name));
        ended
    };
    let submit = format!("submit job.toml --id parent --set data.path={}", workspace.path("data").display());
    assert_eq!(as_bob(&mut workspace, &submit).status, Some(0));
    let fork = "fork id:parent --id dear --set steps=20";
    workspace.run(&format!("{fork} --dir pool"));
    restart_without_its_submission(&workspace, "--hosts 2 --data-root .");
    let refused = as_bob(&mut workspace, fork);
    assert!(refused.stderr.contains("belongs to another job"), "{refused:?}");
}

#[test]
fn a_fork_that_loses_its_submission_before_its_first_step_keeps_the_step_that_it_starts_from() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id parent --dir pool --set save.keep_every=3");
    workspace.ask("submit job.toml --id first --no-wait --hosts 2 --set steps=1000000 --set priority=5");
    workspace.saves_on("first", 2);
    workspace.ask("fork parent --id dear --step 3 --no-wait --set save.keep_every=5");
    workspace.ask("delete parent");
    let status = workspace.ask("status dear");
    assert_eq!(status["saved_step"], 3);
    restart_without_its_submission(&workspace, "--hosts 2");
    workspace.ask("cancel first");
    workspace.run("steps dear --follow --dir pool");
    assert_eq!(workspace.ask("export dear weights --step 3")["step"], 3);
}

#[test]
fn a_job_is_not_called_lost_while_its_disks_only_refuse_to_sync() {
    const SOURCE: &str = r#"
        #define _GNU_SOURCE
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <stdlib.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[64], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            int is_a_hosts = readlink(link, path, 4095) > 0 && strstr(path, "/pool/hosts/");
            return is_a_hosts && !access(getenv("NO_SYNC"), F_OK) ? (errno = ENOSPC, -1) : syscall(SYS_fsync, file);
        }
    "#;
    let mut workspace = Workspace::new();
    fs::write(workspace.path("sync.c"), SOURCE).unwrap();
    assert!(workspace.command("cc", "-shared -fPIC -o sync.so sync.c").status().unwrap().success());
    for (name, file) in [("LD_PRELOAD", "sync.so"), ("NO_SYNC", "no-sync")] {
        workspace.environment.insert(name, workspace.path(file).display().to_string());
    }
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id dear --dir pool");
    fs::write(workspace.path("no-sync"), "").unwrap();
    wait_until("no copy to count", || {
        let report = serde_json::from_str::<serde_json::Value>(&answer(&workspace, "jobs/dear/report"));
        report.is_ok_and(|report| report["copies"]["files_short"].as_u64() > Some(1))
    });
    let status = answer(&workspace, "jobs/dear");
    fs::remove_file(workspace.path("no-sync")).unwrap();
    assert!(status.contains("done") && !status.contains("data was lost"), "{status}");
}

#[test]
fn a_job_that_is_restored_under_a_lost_jobs_id_takes_nothing_from_that_when_it_returns() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --archive archive";
    workspace.run(up);
    let train = |order: &str| {
        let step = workspace.ask(order)["saved_step"].as_u64().unwrap();
        wait_until("some steps", || workspace.saved_step("dear") > step + 4);
        ["pause dear", "archive dear"].iter().for_each(|order| drop(workspace.ask(order)));
        workspace.run("steps dear --dir pool")
    };
    let records = train("submit job.toml --id dear --no-wait --set steps=5000 --set save.keep_every=3");
    let lost = stop_and_lose(&workspace, "");
    workspace.run(up);
    (0..2).for_each(|_| assert_eq!(workspace.ask("restore dear")["id"], "dear"));
    assert_eq!(workspace.run("steps id:dear --dir pool"), records);
    let later = train("resume dear");

    workspace.run("cluster down --dir pool");
    lost.into_iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    workspace.run(up);
    let ids = || Vec::from_iter(workspace.run("queue --dir pool").iter().map(|job| job["id"].clone()));
    wait_until("the lost job to return", || ids() == ["dear~1", "dear~2"]);
    let refused = workspace.try_run("delete dear --dir pool");
    assert!(refused.stderr.contains("give dear~1 for that one, or dear~2"), "{refused:?}");
    workspace.ask("cancel id:dear~2");
    workspace.ask("delete dear~2");
    assert_eq!(workspace.run("steps dear~1 --dir pool"), records);
    workspace.ask("verify dear~1");
    workspace.run("archive prune --dir pool");
    workspace.ask("restore dear --id again");
    assert_eq!(workspace.run("steps again --dir pool"), later);
    workspace.ask("verify again");
    assert_eq!(workspace.ask("export again kept --step 3")["step"], 3);
}

#[test]
fn a_restored_job_that_loses_its_submission_comes_back_as_this_pool_admitted_it() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir first --hosts 3 --archive archive");
    workspace.run("submit job.toml --id dear --set save.copies=3 --dir first");
    workspace.run("archive dear --dir first");
    workspace.run("cluster down --dir first");
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.ask("restore dear");
    let before = workspace.ask("status dear");
    restart_without_its_submission(&workspace, "--hosts 2");
    let after = workspace.ask("status dear");
    ["digest", "job_file"].iter().for_each(|key| assert_eq!(after[key], before[key]));
}

#[test]
fn a_kept_step_is_forked_with_all_its_history_although_the_newest_manifest_is_lost() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2";
    workspace.run(up);
    let keys = "--set save.keep_every=1 --set balance.capacity_factor=0.8 --set balance.overflow=drop";
    let records = workspace.run(&format!("submit job.toml --id parent --dir pool {keys}"));
    workspace.run("cluster down --dir pool");
    for path in crate::archive::files(&workspace, "pool/hosts") {
        let name = path.file_name().unwrap().to_string_lossy();
        // The hosts may have yet to remove the files that the last step has merged into its own.
        let is_of = |step: u64| name.starts_with(&format!("parent.{step:09}"));
        let is_merged = (9..12).any(is_of) && (name.ends_with(".records") || name.ends_with(".ledgers"));
        if is_merged || is_of(12) && name.ends_with(".manifest") {
            fs::remove_file(&path).unwrap();
        }
    }
    workspace.run(up);
    for step in [9, 10] {
        let forked = workspace.run(&format!("fork parent --step {step} --id f{step} --dir pool"));
        assert_eq!(forked.last().unwrap()["digest"], records[11]["digest"]);
        assert_eq!(workspace.run(&format!("steps f{step} --to {step} --dir pool")), records[..step]);
        crate::archive::assert_sound(&workspace, &format!("f{step}"));
    }
}

#[test]
fn a_job_that_is_restored_under_a_lost_jobs_id_stays_whole_when_the_old_store_returns() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 2 --archive archive";
    workspace.run(up);
    let train = |order: &str| {
        let step = workspace.ask(order)["saved_step"].as_u64().unwrap();
        wait_until("some steps", || workspace.saved_step("dear") > step + 4);
        workspace.ask("pause dear");
        workspace.run("steps dear --dir pool")
    };
    train("submit job.toml --id dear --no-wait --set steps=5000 --set save.keep_every=3");
    workspace.ask("archive dear");
    train("resume dear");
    workspace.run("cluster down --dir pool");
    assert!(workspace.command("cp", "-a pool/servers old-store").status().unwrap().success());
    stop_and_lose(&workspace, "");
    workspace.run(up);
    workspace.ask("restore dear");
    let records = train("resume dear");

    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool/servers")).unwrap();
    fs::rename(workspace.path("old-store"), workspace.path("pool/servers")).unwrap();
    workspace.run(up);
    assert_eq!(workspace.run("steps id:dear~2 --dir pool"), records);
    assert_eq!(workspace.ask("status id:dear~2")["state"], "paused");
    workspace.ask("verify id:dear~2");
}

#[test]
fn verify_finds_a_damaged_submission_which_is_then_repaired() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id dear --dir pool");
    workspace.ask("verify dear");
    let files = fs::read_dir(workspace.process("pool", "h0").dir).unwrap().map(|it| it.unwrap().path());
    let card = files.filter(|it| it.extension().is_some_and(|it| it == "card")).max().unwrap();
    let whole = fs::read(&card).unwrap();
    fs::write(&card, vec![0; whole.len()]).unwrap();
    let is_whole = || fs::read(&card).is_ok_and(|it| it == whole);
    let found = workspace.try_run("verify dear --dir pool");
    assert!(found.stdout.contains(".card") || is_whole(), "{found:?}");
    wait_until("the repair", is_whole);
}

#[test]
fn one_command_forgets_a_lost_majority() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    workspace.run("submit job.toml --set save.copies=3 --dir pool");
    ["h0", "h1"].iter().for_each(|id| workspace.process("pool", id).kill());
    assert_eq!(workspace.run("drain --forget h0 h1 --dir pool").len(), 2);
    assert_eq!(workspace.run("queue --all --dir pool").len(), 1);
}

#[test]
fn a_host_is_reported_as_forgotten_although_another_name_is_wrong() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    workspace.process("pool", "h1").kill();
    let ended = workspace.try_run("drain --forget typo h1 --dir pool");
    assert!(ended.status == Some(2) && ended.stdout.contains("h1 is forgotten"), "{ended:?}");
}
