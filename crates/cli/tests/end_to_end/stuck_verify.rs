//! `verify` answers although a process that it has asked is frozen.

use rustix::process::Signal;

use crate::archive::{files, hold_up_readers};
use crate::job_process::job_process;
use crate::support::{Workspace, signal};

#[test]
fn a_host_that_goes_silent_during_a_verify_is_not_asked_for_each_file() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id done --dir pool --set steps=60 --set save.keep_every=1");
    let first = files(&workspace, "pool/hosts/h1")
        .into_iter()
        .find(|it| it.extension().is_some_and(|it| it == "shard"));
    let (lease, mut readers) = hold_up_readers(&workspace, &first.unwrap());
    let (_verify, mut answers) = workspace.start("verify done --dir pool");
    readers.next().unwrap();
    let host = workspace.process("pool", "h1").pid;
    signal(host, Signal::STOP);
    let problems = answers.next().unwrap()["problems"].to_string();
    drop(lease);
    signal(host, Signal::CONT);
    // Sixteen calls are under way at once, and may time out before the leader has lost the host.
    assert!(problems.matches("h1").count() <= 16 + 1, "it was asked for file after file: {problems}");
}

#[test]
fn a_recomputation_whose_process_is_frozen_is_given_up() {
    let workspace = Workspace::new();
    let up = "cluster up --dir pool --hosts 1";
    workspace.run(up);
    workspace.run("submit job.toml --id done --dir pool --hosts 1 --set save.copies=1");
    // The host then has no other process, and the new one waits for its data.
    workspace.run("cluster down --dir pool");
    workspace.run(up);
    crate::job_process::hang(&workspace.path("data"));
    let (_verify, mut answers) = workspace.start("verify done --dir pool");
    signal(job_process(&workspace, "h0"), Signal::STOP);
    let answer = answers.next().expect("verify gave no answer");
    assert!(answer["not_recomputed"].as_str().unwrap().contains("frozen"), "{answer}");
}
