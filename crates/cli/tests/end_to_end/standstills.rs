//! A pause of the whole machine. The simulator's tests aim it at far more moments.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::job_process::job_process;
use crate::support::{Workspace, signal, wait_until};

/// Longer than a lease, and than a host waits for its leader, its job's process, a peer or a file.
const PAUSE: Duration = Duration::from_secs(7);

#[test]
fn a_pause_of_every_process_costs_neither_a_host_nor_the_term() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3");
    workspace.ask("submit job.toml --no-wait --id long --hosts 3 --set steps=100000");
    let hosts = workspace.saves_on("long", 3);
    let mut everything = workspace.survivors("pool");
    everything.extend(hosts.iter().map(|host| job_process(&workspace, host)));

    everything.iter().for_each(|&pid| signal(pid, Signal::STOP));
    sleep(PAUSE);
    everything.iter().for_each(|&pid| signal(pid, Signal::CONT));

    let step = workspace.saved_step("long");
    wait_until("further steps", || workspace.saved_step("long") > step + 3);
    assert_eq!(workspace.ask("status long")["recoveries"], json!([]));
    for process in workspace.listing("pool").processes {
        let log = std::fs::read_to_string(workspace.path(&format!("pool/logs/{}.log", process.id))).unwrap();
        let losses = ["no longer leading", "starting afresh", "lost the leading server"];
        assert!(!losses.iter().any(|words| log.contains(words)), "{log}");
    }
}
