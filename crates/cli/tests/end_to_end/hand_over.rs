//! Hosts come and go between two steps.

use rustix::process::Signal;

use crate::support::{Workspace, digests, is_alive, signal, wait_until};

#[test]
fn a_drain_a_join_and_a_notice_restart_nothing_and_change_no_bit() {
    let (workspace, keys) = (Workspace::new(), "--set steps=300000 --set save.snapshot_every=4");
    workspace.run("cluster up --dir pool --hosts 3 --spot 1 --no-restart");
    wait_until("all hosts have joined", || workspace.run("hosts --dir pool").len() == 4);
    let (_command, mut stream) = workspace.start(&format!("submit job.toml --dir pool --hosts 4 {keys}"));
    let mut records = Vec::new();
    let mut await_a_step_on = |hosts: &[&str]| {
        while records
            .last()
            .is_none_or(|it: &serde_json::Value| it["host_speed"].as_object().unwrap().keys().ne(hosts))
        {
            records.push(stream.next().unwrap());
        }
    };
    let lines_with = |words: &str| {
        let log = workspace.run("logs small --dir pool");
        log.iter().filter(|line| line["message"].as_str().unwrap().starts_with(words)).count()
    };
    await_a_step_on(&["h0", "h1", "h2", "p0"]);
    workspace.run("drain h0 --dir pool --no-wait");
    await_a_step_on(&["h1", "h2", "p0"]);
    workspace.run("drain h0 --dir pool --undo");
    await_a_step_on(&["h0", "h1", "h2", "p0"]);
    let spot_host = workspace.process("pool", "p0").pid;
    signal(spot_host, Signal::TERM);
    await_a_step_on(&["h0", "h1", "h2"]);
    wait_until("the host to exit", || !is_alive(spot_host));
    assert_eq!([lines_with("starting after"), lines_with("handed over after")], [1, 3]);

    workspace.run("cancel small --dir pool");
    assert_eq!(workspace.ask("verify small")["recomputed"], true);
    let (_command, clean) =
        workspace.start(&format!("submit job.toml --dir pool --id clean --hosts 1 {keys}"));
    assert_eq!(digests(&records), digests(&Vec::from_iter(clean.take(records.len()))));
}
