//! A job's log is read while the leader writes to it.

use std::process::Stdio;

use crate::support::{Background, Workspace};

/// The leader logs each start of a generation under its own lock, and a reader of the log needs that lock too.
#[test]
fn readers_of_a_log_never_stop_the_leader() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    workspace.run("submit job.toml --dir pool --id j --no-wait --set steps=100000");
    let pool = workspace.listing("pool");
    let curl = |request: &str| {
        let line = format!("-s -m 120 --noproxy * --oauth2-bearer {} {request}", pool.token);
        let mut command = workspace.command("curl", &line);
        command.stdout(Stdio::null());
        command
    };
    // curl repeats a request for each number of the range, and does not send the fragment.
    let read = format!("{}/v1/jobs/j/logs#[1-10000000]", pool.url);
    let mut readers = [(); 4].map(|()| Background(curl(&read).spawn().unwrap()));
    for action in ["pause", "resume"].repeat(100) {
        let status = curl(&format!("-X POST {}/v1/jobs/j/{action}", pool.url)).status().unwrap();
        assert!(status.success(), "the leader did not answer a {action}: {status}");
    }
    assert!(readers.iter_mut().all(|reader| reader.0.try_wait().unwrap().is_none()));
    assert!(workspace.run("logs j --dir pool").len() > 10);
}

fn says(workspace: &Workspace, words: &str) -> bool {
    workspace.run("logs j --dir pool").iter().any(|line| line["message"].as_str().unwrap().contains(words))
}

#[test]
fn the_line_of_a_confirmed_order_outlives_the_leader() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let orders = [
        ("submit job.toml --id j --no-wait --set steps=100000", "submitted by=admin"),
        ("pause j", "asked to pause by=admin"),
        ("resume j", "asked to run by=admin"),
        ("cancel j", "asked to cancel by=admin"),
    ];
    for (order, line) in orders {
        let server = workspace.process("pool", "s0");
        workspace.run(&format!("{order} --dir pool"));
        server.kill();
        workspace.successor("pool", &server);
        assert!(says(&workspace, line), "{line}");
    }
}

#[test]
#[should_panic(expected = "the line is lost")]
fn the_line_of_a_confirmed_order_outlives_the_store() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id j --dir pool");
    assert!(says(&workspace, "submitted by=admin"));
    workspace.run("cluster down --dir pool");
    std::fs::remove_dir_all(workspace.path("pool/servers/s0")).unwrap();
    assert!(says(&workspace, "submitted by=admin"), "the line is lost");
}
