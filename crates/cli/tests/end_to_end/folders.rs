//! A folder belongs to one pool and one host, and a copy or a second user of it is noticed.

use std::fs;

use crate::support::{Background, PROGRAM, Process, Workspace, digests, wait_for, wait_until};

/// Starts `process` by hand with other values for some flags, outside its cluster's supervision. Its log is `changed.log`.
fn start_changed(workspace: &Workspace, process: &Process, changes: &[(&str, &str)]) -> Background {
    let mut argv = process.argv[1..].to_vec();
    for (flag, value) in changes.iter().chain(&[("--register", "."), ("--listen", "127.0.0.1:0")]) {
        let place = argv.iter().position(|word| word == flag).unwrap();
        argv[place + 1] = (*value).to_owned();
    }
    let log = fs::File::create(workspace.path("changed.log")).unwrap();
    Background(workspace.command(PROGRAM, "").args(argv).stderr(log).spawn().unwrap())
}

/// Fails as soon as the process is seen to serve.
fn assert_refuses(workspace: &Workspace, mut process: Background, why: &str) {
    let log = || fs::read_to_string(workspace.path("changed.log")).unwrap();
    let status = wait_for("the process to end", || {
        assert!(!log().contains("listens on") && !log().contains(" serves "), "{}", log());
        process.0.try_wait().unwrap()
    });
    assert!(status.code() == Some(2) && log().contains(why), "{status}: {}", log());
}

#[test]
fn neither_a_host_nor_a_server_takes_the_folder_of_another_pool() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir old --hosts 2");
    workspace.run("user add eve --admin --dir old");
    workspace.run("cluster down --dir old");
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    for (id, folder) in [("h1", "old/hosts/h1"), ("s0", "old/servers/s0")] {
        let process = workspace.process("pool", id);
        process.kill();
        assert_refuses(&workspace, start_changed(&workspace, &process, &[("--dir", folder)]), "another pool");
    }
    assert_eq!(workspace.run("user list --dir old").len(), 2);
}

#[test]
fn two_hosts_never_share_a_folder() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let host = workspace.process("pool", "h1");
    host.kill();
    let twin = start_changed(&workspace, &host, &[("--dir", "pool/hosts/h0")]);
    assert_refuses(&workspace, twin, "belongs to the host h0");
}

#[test]
fn a_running_host_ends_once_its_folder_is_another_hosts() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    fs::copy(workspace.path("pool/hosts/h0/_identity"), workspace.path("pool/hosts/h1/_identity")).unwrap();
    wait_until("the host to end", || {
        fs::read_to_string(workspace.path("pool/logs/h1.log")).unwrap().contains("belongs to the host h0")
    });
}
