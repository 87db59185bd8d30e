//! `--store etcd` with real members whose disks are wiped or put back in time.
//!
//! Users are the witnesses here: they live in the store alone, so the hosts' disks cannot make up for one lost.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

use rustix::process::Signal;
use trimtab_metastore::{EtcdMember, EtcdTls, MemberInfo};

use crate::support::{Background, PROGRAM, Process, Workspace, digests, signal, wait_for, wait_until};

const UP: &str = "cluster up --dir pool --hosts 2 --store etcd";

/// The members as `member` knows them, if it votes and has a majority.
fn member_list(workspace: &Workspace, member: &Process) -> Option<Vec<MemberInfo>> {
    let [authority, certificate, key] =
        ["etcd-ca.pem", "etcd.pem", "etcd-key.pem"].map(|name| workspace.path("pool/control").join(name));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let tls = EtcdTls { authority, certificate, key };
        EtcdMember::new(&format!("https://{}", member.address), Some(&tls)).unwrap().members().await.ok()
    })
}

/// Waits until all three members vote, and gives their ids.
fn voters(workspace: &Workspace) -> [u64; 3] {
    ["e0", "e1", "e2"].map(|id| {
        let member = workspace.process("pool", id);
        let list = wait_for(&format!("{id} to vote"), || member_list(workspace, &member));
        list.iter().find(|entry| entry.name == id && !entry.is_learner).unwrap().id
    })
}

/// The users that etcd itself has kept. The hosts would make good a loss, but the leader would say so.
fn users(workspace: &Workspace) -> Vec<String> {
    let users = workspace.run("user list --dir pool");
    for server in ["s0", "s1"] {
        let log = fs::read_to_string(workspace.path(&format!("pool/logs/{server}.log"))).unwrap();
        assert!(!log.contains("was lost or has gone back"), "{log}");
    }
    users
        .iter()
        .map(|user| user["user"].as_str().unwrap().to_owned())
        .filter(|user| user != "admin")
        .collect()
}

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Puts a backup back in place. Files that have not changed since are left alone.
fn rsync(from: &Path, to: &Path) {
    let mut rsync = std::process::Command::new("rsync");
    rsync.args(["--archive", "--delete", "--modify-window=-1"]).arg(from.join(".")).arg(to);
    assert!(rsync.status().unwrap().success());
}

/// Writes a backup over the files in place, with today's dates.
fn overwrite(from: &Path, to: &Path) {
    assert!(
        std::process::Command::new("cp").arg("-R").arg(from.join(".")).arg(to).status().unwrap().success()
    );
}

fn members(workspace: &Workspace) -> [Process; 3] {
    ["e0", "e1", "e2"].map(|id| workspace.process("pool", id))
}

/// Deletes a killed member's disk. Its wrapper outlives etcd for a moment, and would go on writing seals there.
fn erase(workspace: &Workspace, member: &Process) {
    wait_until("the wrapper to end", || workspace.survivors(&format!("pool/etcd/{}", member.id)).is_empty());
    fs::remove_dir_all(&member.dir).unwrap();
}

#[test]
fn a_job_goes_on_while_each_server_and_member_dies() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=300");
    workspace.run(UP);
    let (_command, mut stream) = workspace.start("submit job.toml --dir pool --hosts 2 --set steps=300");
    let mut records = Vec::new();
    for id in ["e0", "s0", "e1", "s1", "e2"] {
        records.extend(stream.by_ref().take(20));
        let process = workspace.process("pool", id);
        process.kill();
        workspace.successor("pool", &process);
        voters(&workspace);
    }
    records.extend(stream);
    assert_eq!(digests(&records), expected);

    for id in ["s0", "s1"] {
        let server = workspace.process("pool", id);
        signal(server.pid, Signal::STOP);
        wait_until("the URL to move", || !workspace.listing("pool").url.ends_with(&server.address));
        signal(server.pid, Signal::CONT);
    }
    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.survivors("pool"), [0; 0]);
    assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
}

#[test]
fn a_setting_that_etcd_rejects_costs_no_member_its_disk() {
    let mut workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    workspace.run("user add witness --dir pool");
    let (before, all) = (voters(&workspace), members(&workspace));
    all.iter().for_each(Process::kill);
    wait_until("the wrappers to end", || workspace.survivors("pool/etcd").is_empty());
    let fail = |workspace: &Workspace, member: &Process, flags: &[&str]| {
        let mut command = workspace.command("timeout", "100");
        let stderr = command.args(&member.argv).args(flags).output().unwrap().stderr;
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(stderr.contains("even on an empty disk") && !stderr.contains("giving up"), "{stderr}");
    };
    fail(&workspace, &all[0], &["--", "--heartbeat-interval=500"]);
    fail(&workspace, &all[1], &["--", "--peer-key-file=job.toml"]);
    // etcd refuses a variable that one of its flags would override.
    workspace.environment.insert("ETCD_SNAPSHOT_COUNT", "5".into());
    fail(&workspace, &all[2], &[]);

    let _all = all.each_ref().map(|member| member.start_by_hand(&workspace));
    assert_eq!(voters(&workspace), before);
    assert_eq!(users(&workspace), ["witness"]);
}

#[test]
fn settings_that_would_escape_the_check_of_a_disk_are_refused() {
    let workspace = Workspace::new();
    let assert_refused = |flags: &str, variable: Option<(&str, &str)>| {
        let line = format!("etcd --id e0 --dir e0 --secret-file secret --members e0=127.0.0.1:1 {flags}");
        let mut command = workspace.command("timeout", "60");
        let output = command.arg(PROGRAM).args(line.split_whitespace()).envs(variable).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains("are not supported"), "{stderr}");
    };
    let mut secret =
        fs::File::options().create_new(true).write(true).mode(0o600).open(workspace.path("secret")).unwrap();
    secret.write_all(trimtab_net::Secret::generate().expose().as_bytes()).unwrap();
    for flags in
        ["--wal-dir=log", "-wal-dir log", "--data-dir=other", "--config-file=job.toml", "--force-new-cluster"]
    {
        assert_refused(&format!("-- {flags}"), None);
    }
    for variable in
        [("ETCD_WAL_DIR", "log"), ("ETCD_CONFIG_FILE", "job.toml"), ("ETCD_FORCE_NEW_CLUSTER", "true")]
    {
        assert_refused("", Some(variable));
    }
}

#[test]
fn a_member_that_is_tuned_by_variables_restarts_with_its_disk() {
    let mut workspace = Workspace::new();
    workspace.environment.insert("ETCD_ELECTION_TIMEOUT", "2000".into());
    workspace.environment.insert("ETCD_HEARTBEAT_INTERVAL", "200".into());
    workspace.run(&format!("{UP} --no-restart"));
    let (before, [.., member]) = (voters(&workspace), members(&workspace));
    await_notes(&member);
    member.kill();
    wait_until("the wrapper to end", || workspace.survivors("pool/etcd/e2").is_empty());

    // etcd refuses this one only at a restart, which sets its flag.
    let mut command = workspace.command("timeout", "100");
    command.args(&member.argv).env("ETCD_EXPERIMENTAL_INITIAL_CORRUPT_CHECK", "true");
    let stderr = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(stderr.contains("even on an empty disk") && !stderr.contains("giving up"), "{stderr}");

    let _member = Background(workspace.command(&member.argv[0], "").args(&member.argv[1..]).spawn().unwrap());
    assert_eq!(voters(&workspace), before);
}

#[test]
fn a_member_whose_data_is_a_link_restarts_as_one_of_three() {
    let workspace = Workspace::new();
    for folder in ["other-disk", "pool/etcd/e2"] {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(workspace.path(folder)).unwrap();
    }
    let link = workspace.path("pool/etcd/e2/data");
    std::os::unix::fs::symlink(workspace.path("other-disk"), &link).unwrap();
    workspace.run(UP);
    let (before, [.., member]) = (voters(&workspace), members(&workspace));
    await_notes(&member);
    member.kill();
    workspace.successor("pool", &member);
    assert_eq!(wait_for("it to vote", || member_list(&workspace, &member)).len(), 3);
    assert_eq!(voters(&workspace), before);
    assert!(link.is_symlink());
}

#[test]
fn a_disk_on_which_etcd_crashes_late_is_given_up() {
    let mut workspace = Workspace::new();
    let crashed = workspace.path("crashed");
    // The first etcd that checks a copy of a disk gets as far as its socket.
    let commands = format!(
        r#"case "$*" in */e2/recovery/copy*) if mkdir {crashed:?}; then touch client:0; exit 2; fi; esac"#
    );
    before_each_etcd(&mut workspace, &commands);
    workspace.run(UP);
    let (before, [.., member]) = (voters(&workspace), members(&workspace));
    await_notes(&member);
    member.kill();
    workspace.successor("pool", &member);
    assert_ne!(voters(&workspace)[2], before[2]);
    assert!(crashed.exists());
}

#[test]
fn a_member_that_is_no_longer_listed_loses_its_vote_once_it_has_stopped() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    workspace.run("user add witness --dir pool");
    let before = voters(&workspace);
    let [mut first, second, unlisted] = members(&workspace);
    first.kill();
    wait_until("the wrapper to end", || workspace.survivors("pool/etcd/e0").is_empty());
    let list = first.argv.iter_mut().find(|word| word.starts_with("e0=")).unwrap();
    *list = format!("e0={},e1={}", first.address, second.address);
    let _first = first.start_by_hand(&workspace);
    let log = || fs::read_to_string(workspace.path("pool/logs/e0.log")).unwrap();
    wait_until("the warning", || log().contains("is not in --members"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(voters(&workspace), before);

    unlisted.kill();
    let ids = || Some(Vec::from_iter(member_list(&workspace, &second)?.iter().map(|member| member.id)));
    let left = wait_for("the removal", || ids().filter(|ids| ids.len() == 2));
    assert!(left.contains(&before[0]) && left.contains(&before[1]));
    assert_eq!(users(&workspace), ["witness"]);
}

#[test]
fn members_that_all_crash_just_after_a_write_come_back_by_themselves() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    let (before, mut by_hand) = (voters(&workspace), Vec::new());
    for user in ["a", "b", "c"] {
        workspace.run(&format!("user add {user} --dir pool"));
        let all = members(&workspace);
        all.iter().for_each(Process::kill);
        wait_until("the wrappers to end", || workspace.survivors("pool/etcd").is_empty());
        by_hand.extend(all.iter().map(|member| member.start_by_hand(&workspace)));
        all.iter().for_each(|member| drop(workspace.successor("pool", member)));
        assert_eq!(voters(&workspace), before);
    }
    assert_eq!(users(&workspace), ["a", "b", "c"]);
}

/// Watches for several election timeouts, in which the two would choose a leader if both could vote.
fn assert_no_leader(workspace: &Workspace, laggard: &Process, forgetter: &Process) {
    wait_until("the laggard's etcd to start", || std::net::TcpStream::connect(&laggard.address).is_ok());
    for _ in 0..25 {
        assert!(member_list(workspace, laggard).is_none() && member_list(workspace, forgetter).is_none());
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

/// The classic way to lose a write: it reaches two members, one of them forgets, and the third is asked.
#[test]
fn an_old_or_empty_disk_cannot_outvote_a_confirmed_write() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    let mut expected = Vec::new();
    let mut by_hand: Vec<Background> = Vec::new();
    for disk in ["empty", "old", "old-data", "old-log", "old-plain-cp"] {
        let before = voters(&workspace);
        let [keeper, forgetter, laggard] = members(&workspace);
        // A member that has only just joined needs later writes before its disk says that it may vote.
        workspace.run(&format!("user add before-{disk} --dir pool"));
        workspace.run(&format!("user revoke before-{disk} --dir pool"));
        voters(&workspace);
        signal(forgetter.pid, Signal::STOP);
        copy(&forgetter.dir, &workspace.path("backup"));
        signal(forgetter.pid, Signal::CONT);
        laggard.kill();
        workspace.run(&format!("user add {disk} --dir pool"));
        expected.push(disk);
        keeper.kill();
        forgetter.kill();
        wait_until("the wrappers to end", || workspace.survivors("pool/etcd").is_empty());
        let (backup, log) = (workspace.path("backup"), "data/member/wal");
        match disk {
            "empty" => fs::remove_dir_all(&forgetter.dir).unwrap(),
            "old" => copy(&backup, &forgetter.dir),
            "old-data" => rsync(&backup.join("data"), &forgetter.dir.join("data")),
            "old-plain-cp" => overwrite(&backup.join("data"), &forgetter.dir.join("data")),
            _ => rsync(&backup.join(log), &forgetter.dir.join(log)),
        }

        by_hand.extend([&forgetter, &laggard].map(|member| member.start_by_hand(&workspace)));
        assert_no_leader(&workspace, &laggard, &forgetter);
        by_hand.push(keeper.start_by_hand(&workspace));
        assert_ne!(voters(&workspace)[1], before[1], "the {disk} disk kept its id");
        assert_eq!(users(&workspace), expected);
    }
}

/// No file's dates give this away: the old files arrive while the member runs, or just after it and its wrapper died.
#[test]
fn a_log_that_was_overwritten_in_place_cannot_outvote_a_confirmed_write() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    let (mut expected, mut by_hand) = (Vec::new(), Vec::new());
    for (case, part, is_running) in
        [("a", "data/member/wal", true), ("b", "data", true), ("c", "data", false)]
    {
        let before = voters(&workspace);
        let [keeper, forgetter, laggard] = members(&workspace);
        // A backup from a member's last few entries is not recognised.
        let write = |user: &str| {
            workspace.run(&format!("user add {user} --dir pool"));
            workspace.run(&format!("user revoke {user} --dir pool"));
        };
        write(&format!("before-{case}"));
        voters(&workspace);
        signal(forgetter.pid, Signal::STOP);
        copy(&forgetter.dir, &workspace.path("backup"));
        signal(forgetter.pid, Signal::CONT);
        laggard.kill();
        workspace.run(&format!("user add {case} --dir pool"));
        expected.push(case);
        (0..3).for_each(|turn| write(&format!("after-{case}-{turn}")));
        await_notes(&forgetter);

        let put_back = || overwrite(&workspace.path("backup").join(part), &forgetter.dir.join(part));
        keeper.kill();
        if is_running {
            // Its wrapper goes on. etcd itself could crash over the change, which would give it away.
            signal(forgetter.pid, Signal::STOP);
            put_back();
        }
        workspace.survivors("pool/etcd/e1").into_iter().for_each(|pid| signal(pid, Signal::KILL));
        wait_until("the wrappers to end", || workspace.survivors("pool/etcd").is_empty());
        if !is_running {
            put_back();
        }

        by_hand.extend([&forgetter, &laggard].map(|member| member.start_by_hand(&workspace)));
        assert_no_leader(&workspace, &laggard, &forgetter);
        by_hand.push(keeper.start_by_hand(&workspace));
        let after = voters(&workspace);
        assert_ne!(after[1], before[1], "the disk of case {case} kept its id");
        assert_eq!([after[0], after[2]], [before[0], before[2]], "a sound disk was given up");
        assert_eq!(users(&workspace), expected);
    }
}

/// The wrapper is stopped before the backup, so it notes no later index, and it does not see etcd end.
#[test]
fn a_backup_of_a_members_last_moment_cannot_outvote_a_confirmed_write() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    workspace.run("user add before --dir pool");
    let before = voters(&workspace);
    let [keeper, forgetter, laggard] = members(&workspace);
    // The first seals are made before etcd has a log.
    (0..2).for_each(|_| await_notes(&forgetter));
    laggard.kill();
    workspace.run("user add then --dir pool");
    let processes = workspace.survivors("pool/etcd/e1");
    processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
    copy(&forgetter.dir.join("data"), &workspace.path("backup"));
    signal(forgetter.pid, Signal::CONT);
    workspace.run("user add witness --dir pool");
    keeper.kill();
    signal(forgetter.pid, Signal::KILL);
    processes.iter().filter(|&&pid| pid != forgetter.pid).for_each(|&pid| signal(pid, Signal::KILL));
    wait_until("the wrappers to end", || workspace.survivors("pool/etcd").is_empty());
    overwrite(&workspace.path("backup"), &forgetter.dir.join("data"));

    let _two = [&forgetter, &laggard].map(|member| member.start_by_hand(&workspace));
    assert_no_leader(&workspace, &laggard, &forgetter);
    let _keeper = keeper.start_by_hand(&workspace);
    let after = voters(&workspace);
    assert_ne!(after[1], before[1], "the disk kept its id");
    assert_eq!([after[0], after[2]], [before[0], before[2]], "a sound disk was given up");
    assert_eq!(users(&workspace), ["before", "then", "witness"]);
}

/// Waits until a member has noted a Raft index that it read after this call began.
fn await_notes(member: &Process) {
    let note = || fs::read(member.dir.join("raft-index")).ok();
    for _ in 0..2 {
        let last = note();
        wait_until("the Raft index to be noted", || note() != last);
    }
}

#[test]
fn recovery_restores_the_newest_disk_and_with_none_the_hosts_rebuild_the_store() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    let expected = digests(&workspace.run("submit job.toml --dir pool --hosts 2"));
    workspace.run("user add first --dir pool");
    let wipe = |members: &[Process]| -> Vec<Background> {
        members.iter().for_each(Process::kill);
        members.iter().for_each(|member| erase(&workspace, member));
        members.iter().map(|member| member.start_by_hand(&workspace)).collect()
    };

    // Two disks are lost while the third member runs. Asking it brings it up to date. The servers are paused from
    // then on, because the leader records the job's end at a time of its own, and that could reach only the two.
    let servers = ["s0", "s1"].map(|id| workspace.process("pool", id));
    servers.iter().for_each(|server| signal(server.pid, Signal::STOP));
    voters(&workspace);
    let _two = wipe(&members(&workspace)[..2]);
    servers.iter().for_each(|server| signal(server.pid, Signal::CONT));
    let log = || {
        fs::read_to_string(workspace.path("pool/logs/e0.log")).unwrap()
            + &fs::read_to_string(workspace.path("pool/logs/e2.log")).unwrap()
    };
    wait_until("a member to ask for the command", || log().contains("trimtab recover-etcd"));
    assert!(members(&workspace).iter().all(|member| member_list(&workspace, member).is_none()));
    workspace.run("recover-etcd --dir pool/etcd/e1");
    voters(&workspace);
    assert_eq!(users(&workspace), ["first"]);

    // Every disk is a copy, and the one that would win a tie is older than the others.
    let [oldest, ..] = members(&workspace);
    oldest.kill();
    workspace.run("user add second --dir pool");
    workspace.run("cluster down --dir pool");
    copy(&workspace.path("pool/etcd"), &workspace.path("backup"));
    copy(&workspace.path("backup"), &workspace.path("pool/etcd"));
    workspace.run("recover-etcd --dir pool --no-wait");
    workspace.run(&format!("{UP} --no-restart"));
    assert_eq!(users(&workspace), ["first", "second"]);

    let _all = wipe(&members(&workspace));
    voters(&workspace);
    assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
}

/// As in the first part of the test above, but the servers write until the end. The survivor may then lack their last
/// writes, and the hosts have to make up for them.
#[test]
fn two_disks_that_are_lost_under_live_servers_and_a_live_member_lose_nothing() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    let shown = workspace.run("submit job.toml --dir pool --hosts 2");
    workspace.run("user add first --dir pool");
    let lost = &members(&workspace)[..2];
    lost.iter().for_each(Process::kill);
    lost.iter().for_each(|member| erase(&workspace, member));
    let _two = Vec::from_iter(lost.iter().map(|member| member.start_by_hand(&workspace)));
    wait_until("the member to make its folder", || lost[1].dir.exists());
    workspace.run("recover-etcd --dir pool/etcd/e1");

    let status = &workspace.run("status small --dir pool")[0];
    assert_eq!((&status["state"], &status["saved_step"]), (&"done".into(), &shown.len().into()));
    assert_eq!(workspace.run("steps small --dir pool"), shown);
    assert!(workspace.run("user list --dir pool").iter().any(|user| user["user"] == "first"));
}

/// The survivor is down for the last steps, so it surely lacks commits that the two lost disks had confirmed.
#[test]
fn steps_that_only_two_lost_disks_had_committed_are_restored_under_live_servers() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=300");
    workspace.run(&format!("{UP} --no-restart"));
    let (_command, mut stream) = workspace.start("submit job.toml --dir pool --hosts 2 --set steps=300");
    stream.nth(19).unwrap();
    voters(&workspace);
    let [first, second, survivor] = members(&workspace);
    survivor.kill();
    workspace.run("user add late --dir pool");
    stream.nth(39).unwrap();
    let shown = workspace.run("steps small --dir pool");

    let lost = [first, second];
    lost.iter().for_each(Process::kill);
    lost.iter().for_each(|member| erase(&workspace, member));
    wait_until("the wrappers to end", || workspace.survivors("pool/etcd").is_empty());
    let _all = [&lost[0], &lost[1], &survivor].map(|member| member.start_by_hand(&workspace));
    wait_until("the member to make its folder", || lost[1].dir.exists());
    workspace.run("recover-etcd --dir pool/etcd/e1");

    let status = workspace.run("status small --dir pool");
    assert!(status[0]["saved_step"].as_u64().unwrap() >= shown.len() as u64, "{status:?}");
    let steps = workspace.run("steps small --dir pool --follow");
    assert_eq!(digests(&steps), expected);
    // A step that had been computed again would have another `saved_at`.
    assert_eq!(steps[..shown.len()], shown);
    assert!(workspace.run("user list --dir pool").iter().any(|user| user["user"] == "late"));
    let log = |server| fs::read_to_string(workspace.path(&format!("pool/logs/{server}.log"))).unwrap();
    assert!((log("s0") + &log("s1")).contains("was lost or has gone back"));
}

/// Only one member then stands by, but the other two are a voter and a learner, which make no majority.
#[test]
fn recovery_works_when_a_second_disk_is_lost_while_the_first_catches_up() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    workspace.run("user add witness --dir pool");
    voters(&workspace);
    let [_, second, first] = members(&workspace);
    let joins = || fs::read_to_string(workspace.path("pool/logs/e2.log")).unwrap().matches("joining").count();
    let joins_before = joins();
    first.kill();
    erase(&workspace, &first);
    let _first = first.start_by_hand(&workspace);
    wait_until("the learner to be added", || joins() > joins_before);
    second.kill();
    erase(&workspace, &second);
    let _second = second.start_by_hand(&workspace);
    workspace.run("recover-etcd --dir pool");
    voters(&workspace);
    assert_eq!(users(&workspace), ["witness"]);
}

#[test]
fn a_member_refuses_a_client_with_no_certificate() {
    let workspace = Workspace::new();
    workspace.run(UP);
    let health = format!(
        "--silent --fail --noproxy * --cacert pool/control/etcd-ca.pem https://{}/version",
        members(&workspace)[0].address
    );
    let answers = |arguments: &str| {
        workspace.command("curl", &format!("{health} {arguments}")).output().unwrap().status.success()
    };
    assert!(answers("--cert pool/control/etcd.pem --key pool/control/etcd-key.pem"));
    assert!(!answers(""));
}

#[test]
fn a_member_keeps_its_id_only_if_its_disk_is_beyond_doubt() {
    let workspace = Workspace::new();
    workspace.run(&format!("{UP} --no-restart"));
    workspace.run("user add witness --dir pool");
    let mut by_hand = Vec::new();
    let mut keeps_id_after = |meddle: &dyn Fn(&Path)| {
        let (before, member) = (voters(&workspace)[2], workspace.process("pool", "e2"));
        member.kill();
        meddle(&member.dir);
        by_hand.push(member.start_by_hand(&workspace));
        workspace.successor("pool", &member);
        voters(&workspace)[2] == before
    };
    assert!(keeps_id_after(&|_| ()));
    // With a majority, the command changes nothing.
    assert!(keeps_id_after(&|dir| drop(
        workspace.run(&format!("recover-etcd --no-wait --dir {}", dir.display()))
    )));
    assert!(!keeps_id_after(&|dir| fs::write(dir.join("boot"), "an earlier boot").unwrap()));
    assert!(!keeps_id_after(&|dir| fs::write(dir.join("data/member/snap/db"), [0xab; 40_000]).unwrap()));
    // As rsync would put back the log alone, with its old date.
    assert!(!keeps_id_after(&|dir| {
        for file in fs::read_dir(dir.join("data/member/wal")).unwrap() {
            fs::File::open(file.unwrap().path()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
    }));
    // A backup from after the last seal differs only in etcd's own files.
    assert!(!keeps_id_after(&|dir| {
        wait_until("the wrapper to end", || workspace.survivors("pool/etcd/e2").is_empty());
        copy(dir, &workspace.path("backup"));
        std::thread::sleep(std::time::Duration::from_millis(100));
        fs::File::open(dir.join("data/member/snap/db")).unwrap().set_modified(SystemTime::now()).unwrap();
        rsync(&workspace.path("backup"), dir);
    }));
    // A backup is put back in place, as by rsync: files that have not changed since are left alone.
    let (member, backup) = (workspace.process("pool", "e2"), workspace.path("backup"));
    wait_until("the old data to be discarded", || !member.dir.join("previous").exists());
    signal(member.pid, Signal::STOP);
    copy(&member.dir, &backup);
    signal(member.pid, Signal::CONT);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!keeps_id_after(&|dir| {
        let mut rsync = std::process::Command::new("rsync");
        assert!(
            rsync.args(["--archive", "--delete"]).arg(backup.join(".")).arg(dir).status().unwrap().success()
        );
    }));
    assert_eq!(users(&workspace), ["witness"]);
}

/// Has the workspace's members run these shell `commands` before each etcd, with its arguments.
fn before_each_etcd(workspace: &mut Workspace, commands: &str) {
    install_program(workspace, "etcd", commands, "etcd");
}

/// Puts a program on the workspace's PATH, which runs these shell `commands` and then the `real` one.
fn install_program(workspace: &mut Workspace, name: &str, commands: &str, real: &str) {
    let path = std::env::var("PATH").unwrap();
    let script = format!("#!/bin/sh\n{commands}\nPATH={path:?} exec {real} \"$@\"\n");
    fs::write(workspace.path("script"), script).unwrap();
    // A file that this process has written may still be open in another test's child, and could not be run.
    assert!(workspace.command("install", &format!("-D script bin/{name}")).status().unwrap().success());
    workspace.environment.insert("PATH", format!("{}:{path}", workspace.path("bin").display()));
}

/// The installed tools stand in for those of 3.6, whose `etcdctl` answers a command that has moved with its help.
#[test]
fn recovery_takes_etcdutl_if_etcdctl_restores_nothing_and_a_start_checks_for_it() {
    let mut workspace = Workspace::new();
    let moved = r#"case "$*" in *"snapshot status"*|*"snapshot restore"*) echo "snapshot save"; exit;; esac"#;
    install_program(&mut workspace, "etcdctl", moved, "etcdctl");
    install_program(&mut workspace, "etcdutl", "", "false");
    let refused = workspace.try_run(UP);
    assert!(refused.status == Some(2) && refused.stderr.contains("etcdutl"), "{refused:?}");

    let has_real_one = workspace.command("etcdutl", "version").env_remove("PATH").output().is_ok();
    install_program(&mut workspace, "etcdutl", "", if has_real_one { "etcdutl" } else { "etcdctl" });
    workspace.run(UP);
    workspace.run("user add first --dir pool");
    workspace.run("cluster down --dir pool");
    copy(&workspace.path("pool/etcd"), &workspace.path("backup"));
    copy(&workspace.path("backup"), &workspace.path("pool/etcd"));
    workspace.run("recover-etcd --dir pool --no-wait");
    workspace.run(UP);
    assert_eq!(users(&workspace), ["first"]);
}

#[test]
fn the_member_that_begins_the_store_may_be_killed_before_it_has_a_log() {
    let mut workspace = Workspace::new();
    let killed = workspace.path("killed");
    // The first etcd that begins a store gets as far as its folder.
    let commands = format!(
        r#"case "$*" in *--initial-cluster-token*)
    if mkdir {killed:?}; then
        while [ "$1" != --data-dir ]; do shift; done
        mkdir -p "$2/member/snap"
        kill -9 $$
    fi
esac"#
    );
    before_each_etcd(&mut workspace, &commands);
    workspace.run(UP);
    assert!(killed.exists());
    voters(&workspace);
}

/// N750. Members that share a disk take room from each other for a moment, so it is free again when a failure is looked into.
#[test]
fn a_member_whose_etcd_finds_no_room_keeps_its_disk() {
    let mut workspace = Workspace::new();
    let full = workspace.path("full");
    // Each member's etcd fails once on the copy, and once on the disk itself. Its name is its second argument.
    let commands = format!(
        r#"case "$*" in */recovery/copy*) on=copy;; *--initial-cluster-state=existing*) on=disk;; *) on=;; esac
if [ "$on" ] && mkdir {full:?}/$2-$on 2> /dev/null; then
    echo '{{"level":"fatal","msg":"failed to read WAL","error":"no space left on device"}}' >&2
    exit 1
fi"#
    );
    before_each_etcd(&mut workspace, &commands);
    workspace.run(UP);
    let ids = voters(&workspace);
    workspace.run("user add witness --dir pool");
    members(&workspace).iter().for_each(await_notes);
    workspace.run("cluster down --dir pool");

    fs::create_dir(&full).unwrap();
    workspace.run(UP);
    assert_eq!(voters(&workspace), ids);
    assert_eq!(fs::read_dir(full).unwrap().count(), 6);
    assert_eq!(users(&workspace), ["witness"]);
}

fn cut_off_joiners(workspace: &mut Workspace) -> std::path::PathBuf {
    let cuts = workspace.path("cuts");
    // Once for each line of that file, etcd finds nobody at the other members' addresses. Its name is its second argument.
    let commands = format!(
        r#"case "$*" in *--initial-cluster=*,*)
    if [ -s {cuts:?} ]; then
        sed -i 1d {cuts:?}
        own=$(echo "$*" | sed 's/.*--initial-advertise-peer-urls \([^ ]*\).*/\1/')
        set -- "$@" "--initial-cluster=$2=$own,other=https://127.0.0.1:1"
    fi
esac"#
    );
    before_each_etcd(workspace, &commands);
    cuts
}

#[test]
fn a_member_that_fails_to_join_leaves_nothing_that_could_pass_for_data() {
    let mut workspace = Workspace::new();
    let cuts = cut_off_joiners(&mut workspace);
    workspace.run(&format!("{UP} --no-restart"));
    let [.., joiner] = members(&workspace);
    joiner.kill();
    erase(&workspace, &joiner);
    fs::write(&cuts, "cut\n".repeat(1000)).unwrap();
    let mut command = workspace.command(&joiner.argv[0], "");
    let _wrapper =
        Background(command.args(&joiner.argv[1..]).stderr(std::process::Stdio::null()).spawn().unwrap());
    // Its pauses grow, and an attempt that has just begun is empty only for a moment.
    let (mut since, mut cuts_left) = (std::time::Instant::now(), 0);
    wait_until("a pause with an empty disk", || {
        let left = fs::read_to_string(&cuts).unwrap().lines().count();
        if std::mem::replace(&mut cuts_left, left) != left
            || left == 1000
            || joiner.dir.join("data/member").exists()
        {
            since = std::time::Instant::now();
        }
        since.elapsed().as_secs() >= 3
    });
}

#[test]
fn a_member_that_is_cut_off_while_it_joins_tries_again() {
    let mut workspace = Workspace::new();
    let cuts = cut_off_joiners(&mut workspace);
    workspace.run(&format!("{UP} --no-restart"));
    workspace.run("user add witness --dir pool");
    let before = voters(&workspace);
    let [.., joiner] = members(&workspace);
    joiner.kill();
    erase(&workspace, &joiner);
    fs::write(&cuts, "first\nsecond\n").unwrap();

    let log = workspace.path("joiner.log");
    let mut command = workspace.command(&joiner.argv[0], "");
    command.args(&joiner.argv[1..]).stderr(fs::File::create(&log).unwrap());
    let mut wrapper = Background(command.spawn().unwrap());
    let log = || fs::read_to_string(&log).unwrap();
    wait_until("the member to vote", || {
        assert_eq!(wrapper.0.try_wait().unwrap(), None, "it has given up: {}", log());
        member_list(&workspace, &joiner).is_some()
    });
    assert_eq!(log().matches("cannot fetch cluster info from peer urls").count(), 2, "{}", log());
    assert_eq!(voters(&workspace)[..2], before[..2]);
    assert_eq!(users(&workspace), ["witness"]);
}

/// Shows files' times as the kernel would have stamped them, had the clock been set back by an hour when the file `STEP`
/// was made.
const CLOCK_SET_BACK: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
static void shift(struct statx_timestamp *time, struct statx_timestamp step) {
    if (time->tv_sec > step.tv_sec) time->tv_sec -= 3600;
}
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *out) {
    int (*real)(int, const char *, int, unsigned, struct statx *) = dlsym(RTLD_NEXT, "statx");
    struct statx step;
    int result = real(folder, path, flags, mask, out);
    if (result == 0 && real(AT_FDCWD, STEP, 0, STATX_MTIME, &step) == 0) {
        shift(&out->stx_ctime, step.stx_mtime), shift(&out->stx_mtime, step.stx_mtime);
        shift(&out->stx_btime, step.stx_mtime);
    }
    return result;
}
"#;

#[test]
fn members_and_hosts_keep_their_disks_after_the_clock_is_set_back() {
    let mut workspace = Workspace::new();
    let step = workspace.path("step");
    fs::write(workspace.path("clock.c"), format!("#define STEP {step:?}{CLOCK_SET_BACK}")).unwrap();
    assert!(workspace.command("cc", "-shared -fPIC -o clock.so clock.c -ldl").status().unwrap().success());
    workspace.environment.insert("LD_PRELOAD", workspace.path("clock.so").display().to_string());
    workspace.run(UP);
    workspace.run("user add ada --dir pool");

    fs::write(&step, "").unwrap();
    let written = |file: &Path| fs::metadata(file).unwrap().modified().unwrap();
    let after_the_step = written(&step) + std::time::Duration::from_secs(2);
    for (member, seal) in members(&workspace).iter().flat_map(|member| [(member, "seal"), (member, "seal-2")])
    {
        wait_until("a seal from after the step", || written(&member.dir.join(seal)) > after_the_step);
    }
    workspace.run("cluster down --dir pool");
    workspace.run(UP);
    assert_eq!(users(&workspace), ["ada"]);
}

#[test]
fn a_server_reaches_etcd_once_its_certificate_has_been_renewed() {
    let workspace = Workspace::new();
    workspace.run(UP);
    // etcd refuses the API's certificate, as it would one that has expired.
    let install = |name: &str| {
        for end in [".pem", "-key.pem"] {
            fs::copy(
                workspace.path(&format!("pool/control/{name}{end}")),
                workspace.path(&format!("own{end}")),
            )
            .unwrap();
        }
    };
    install("api");
    fs::write(workspace.path("secret"), "1".repeat(64)).unwrap();
    let [api, control] = [(); 2]
        .map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap())
        .map(|port| port.local_addr().unwrap());
    let _server = workspace.start(&format!(
        "server --id s --dir s --secret-file secret --token-file secret --api {api} --listen {control} --expect-hosts 1 \
         --pool other --store {} --etcd-ca pool/control/etcd-ca.pem --etcd-certificate own.pem --etcd-key own-key.pem",
        workspace.process("pool", "s0").flag("--store")
    ));
    let health = || {
        let mut stream = std::net::TcpStream::connect(api).ok()?;
        stream.write_all(b"GET /v1/health HTTP/1.1\r\nHost: pool\r\nConnection: close\r\n\r\n").ok()?;
        std::io::read_to_string(stream).ok()
    };
    assert!(wait_for("the server to start", health).contains("electing"));
    install("etcd");
    wait_until("the server to lead", || health().is_some_and(|answer| answer.contains("leading")));
}
