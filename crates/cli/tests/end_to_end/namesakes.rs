//! A process that has a host's id, but not its files, does not take that host's place.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::support::{Workspace, reserved_port, signal, wait_until};

#[test]
fn a_host_that_has_paused_gets_its_place_back_from_a_refused_namesake() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("submit job.toml --dir pool --set steps=2");
    let host = workspace.process("pool", "h0");
    let mut namesake = host.clone();
    (namesake.id, namesake.address) = ("namesake".into(), format!("127.0.0.1:{}", reserved_port()));
    let [folder, live] = ["namesake", "live"].map(|name| workspace.path(name).display().to_string());
    fs::create_dir(&live).unwrap();
    for (flag, value) in [("--dir", &folder), ("--register", &live), ("--listen", &namesake.address)] {
        let index = host.argv.iter().position(|word| word == flag).unwrap();
        namesake.argv[index + 1].clone_from(value);
    }
    let is_refused = |id: &str| {
        fs::read_to_string(workspace.path(&format!("pool/logs/{id}.log")))
            .unwrap()
            .contains("also calls itself")
    };
    let is_shown =
        |address: &str| workspace.run("hosts --dir pool").iter().any(|it| it["address"] == address);
    let _running = namesake.start_by_hand(&workspace);
    wait_until("the namesake's refusal", || is_refused(&namesake.id));

    signal(host.pid, Signal::STOP);
    let deadline = Instant::now() + Duration::from_secs(90);
    while !is_shown(&namesake.address) && Instant::now() < deadline {
        sleep(Duration::from_millis(200));
    }
    signal(host.pid, Signal::CONT);
    wait_until("an answer to the host", || is_refused(&host.id) || is_shown(&host.address));
    assert!(is_shown(&host.address), "the host with the files is refused");
    workspace.run("export small --dir pool exported");
}
