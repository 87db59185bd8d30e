//! A pool is upgraded one process at a time, to a program whose protocol differs in every message.

use std::fs;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use serde_json::Value;
use trimtab_net::PROTOCOL_VERSION;

use crate::support::{PROGRAM, Workspace, digests, signal, wait_until};

/// See `crates/net/src/version.rs`.
const REHEARSAL: &[u8] = b"protocols ahead of release: ";

/// Replaces the workspace's `trimtab`, as a package manager would. `TRIMTAB_NEXT_RELEASE` names a real build to use in place of the rehearsed one.
fn install(workspace: &Workspace, is_next_release: bool) {
    let real = std::env::var("TRIMTAB_NEXT_RELEASE").ok().filter(|_| is_next_release);
    let staged = workspace.path("staged");
    fs::copy(real.as_deref().unwrap_or(PROGRAM), &staged).unwrap();
    if is_next_release && real.is_none() {
        let place = memchr::memmem::find(&fs::read(&staged).unwrap(), REHEARSAL).unwrap() + REHEARSAL.len();
        fs::File::options().write(true).open(&staged).unwrap().write_all_at(b"1", place as u64).unwrap();
    }
    // A child that another test has just forked may still have the file open for writing.
    wait_until("it can be run", || workspace.command(staged.to_str().unwrap(), "--version").output().is_ok());
    fs::rename(staged, workspace.path("trimtab")).unwrap();
}

/// Restarts the processes in this `order`, and after each awaits a saved step on so many `hosts`. Returns how often the job was started.
fn upgrade(flags: &str, order: &[&str], hosts: &[usize]) -> usize {
    let (workspace, keys) = (Workspace::new(), "--set steps=300000 --set save.snapshot_every=4");
    install(&workspace, false);
    let (program, up) = (workspace.path("trimtab"), format!("cluster up --dir pool --hosts 5 {flags}"));
    assert!(workspace.command(program.to_str().unwrap(), &up).output().unwrap().status.success());
    let (_command, mut stream) = workspace.start(&format!("submit job.toml --dir pool --hosts 5 {keys}"));
    let mut records = vec![stream.next().unwrap()];
    let mut await_a_new_step_on = |hosts: usize| {
        let saved_step = workspace.ask("status small")["saved_step"].as_u64().unwrap() as usize;
        let is_on_them = |record: &Value| record["host_speed"].as_object().unwrap().len() == hosts;
        while records.len() <= saved_step || !records.last().is_some_and(is_on_them) {
            records.push(stream.next().unwrap());
        }
    };
    await_a_new_step_on(5);

    install(&workspace, true);
    for (id, &hosts) in order.iter().zip(hosts) {
        let process = workspace.process("pool", id);
        signal(process.pid, Signal::TERM);
        workspace.successor("pool", &process);
        let is_upgraded = |host: &Value| host["id"] == *id && host["protocol"] == PROTOCOL_VERSION + 1;
        wait_until("it has joined", || {
            process.role != "host" || workspace.run("hosts --dir pool").iter().any(is_upgraded)
        });
        await_a_new_step_on(hosts);
    }

    let log = workspace.run("logs small --dir pool");
    workspace.run("cancel small --dir pool");
    assert_eq!(workspace.ask("verify small")["recomputed"], true);
    let (_command, clean) =
        workspace.start(&format!("submit job.toml --dir pool --id clean --hosts 1 {keys}"));
    assert_eq!(digests(&records), digests(&Vec::from_iter(clean.take(records.len()))));
    log.iter().filter(|line| line["message"].as_str().unwrap().starts_with("starting after")).count()
}

#[test]
fn a_job_keeps_its_bits_while_the_servers_and_then_the_hosts_are_upgraded() {
    let order = ["s0", "s1", "e0", "h0", "h1", "h2", "h3", "h4"];
    upgrade("--store etcd", &order, &[5, 5, 5, 4, 3, 3, 4, 5]);
}

#[test]
fn a_leader_of_this_release_moves_a_job_to_hosts_of_the_next_with_one_restart() {
    let order = ["h4", "h3", "h2", "h1", "s0", "h0"];
    assert_eq!(upgrade("--store embedded", &order, &[4, 3, 3, 4, 4, 5]), 2);
}
