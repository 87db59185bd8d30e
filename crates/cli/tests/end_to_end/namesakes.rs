//! A process that has a host's id, but not its files, does not keep that host's files from the pool.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::support::{Process, Workspace, reserved_port, signal, wait_until};

/// A process like `host`, with an empty folder and another port.
fn namesake_of(host: &Process, workspace: &Workspace) -> Process {
    let mut namesake = host.clone();
    (namesake.id, namesake.address) =
        (format!("namesake-{}", host.id), format!("127.0.0.1:{}", reserved_port()));
    let [folder, live] =
        ["namesake", "live"].map(|name| workspace.path(&format!("{name}-{}", host.id)).display().to_string());
    fs::create_dir(&live).unwrap();
    for (flag, value) in [("--dir", &folder), ("--register", &live), ("--listen", &namesake.address)] {
        let index = host.argv.iter().position(|word| word == flag).unwrap();
        namesake.argv[index + 1].clone_from(value);
    }
    namesake
}

fn is_refused(workspace: &Workspace, process: &Process) -> bool {
    let log = fs::read_to_string(workspace.path(&format!("pool/logs/{}.log", process.id))).unwrap();
    log.contains("also calls itself")
}

fn is_shown(workspace: &Workspace, process: &Process) -> bool {
    workspace.run("hosts --dir pool").iter().any(|it| it["address"] == *process.address)
}

#[test]
fn a_host_that_has_paused_gets_its_place_back_from_a_refused_namesake() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("submit job.toml --dir pool --set steps=2");
    let host = workspace.process("pool", "h0");
    let namesake = namesake_of(&host, &workspace);
    let _running = namesake.start_by_hand(&workspace);
    wait_until("the namesake's refusal", || is_refused(&workspace, &namesake));

    signal(host.pid, Signal::STOP);
    let deadline = Instant::now() + Duration::from_secs(90);
    while !is_shown(&workspace, &namesake) && Instant::now() < deadline {
        sleep(Duration::from_millis(200));
    }
    signal(host.pid, Signal::CONT);
    wait_until("an answer to the host", || is_refused(&workspace, &host) || is_shown(&workspace, &host));
    assert!(is_shown(&workspace, &host), "the host with the files is refused");
    workspace.run("export small --dir pool exported");
}

#[test]
fn a_replaced_machine_that_returns_takes_no_later_step_away() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("submit job.toml --dir pool --id before --set steps=2");
    let [old, partner] = ["h0", "h1"].map(|id| workspace.process("pool", id));
    let replacement = namesake_of(&old, &workspace);
    old.kill();
    let running = replacement.start_by_hand(&workspace);
    workspace.run("submit job.toml --dir pool --id later --set steps=3");

    let _returned = old.start_by_hand(&workspace);
    wait_until("an answer to the old machine", || is_refused(&workspace, &old) || is_shown(&workspace, &old));
    assert!(is_refused(&workspace, &old), "it has displaced its replacement");

    // It gets the place during a pause of the replacement, whose copies have become the last.
    signal(running.0.id(), Signal::STOP);
    for file in fs::read_dir(&partner.dir).unwrap().flatten() {
        let name = file.file_name().into_string().unwrap();
        if name.starts_with("later.") && name.ends_with(".shard") {
            let _ = fs::remove_file(file.path());
        }
    }
    wait_until("the old machine to join", || is_shown(&workspace, &old));
    signal(running.0.id(), Signal::CONT);
    wait_until("the later step", || workspace.try_run("export later --dir pool exported").status == Some(0));
}

#[test]
fn no_data_is_called_lost_while_a_namesake_with_files_waits_for_its_turn() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run("submit job.toml --dir pool --id before --set steps=2");
    let [old, partner] = ["h0", "h1"].map(|id| workspace.process("pool", id));
    old.kill();
    // The leader cannot know what a process has that is refused. Here it has no shard, so that the turns go on.
    for file in [&old, &partner].into_iter().flat_map(|host| fs::read_dir(&host.dir).unwrap().flatten()) {
        if file.path().extension().is_some_and(|it| it == "shard") {
            let _ = fs::remove_file(file.path());
        }
    }
    let _replacement = namesake_of(&old, &workspace).start_by_hand(&workspace);
    workspace.run("submit job.toml --dir pool --id later --set steps=2");
    let says = |words: &str| {
        let ended = workspace.try_run("status before --dir pool --json");
        (ended.stdout + &ended.stderr).contains(words)
    };
    wait_until("the loss to be told", || says("data was lost"));

    let returned = old.start_by_hand(&workspace);
    wait_until("the namesake to be named", || {
        says("a second process calls itself h0") && !says("data was lost")
    });
    drop(returned);
    wait_until("the loss to be told again", || says("data was lost"));
}

#[test]
fn hosts_that_are_paused_while_the_store_is_lost_lose_neither_their_files_nor_their_places_to_namesakes() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 5 --no-restart");
    let digest =
        workspace.run("submit job.toml --dir pool --id dear --hosts 2").pop().unwrap()["digest"].take();
    let (server, mut holders) = (workspace.process("pool", "s0"), workspace.listing("pool").processes);
    server.kill();
    fs::remove_dir_all(&server.dir).unwrap();
    let has_a_manifest = |host: &Process| {
        fs::read_dir(&host.dir)
            .unwrap()
            .flatten()
            .any(|file| file.path().extension().is_some_and(|it| it == "manifest"))
    };
    holders.retain(|host| host.role == "host" && has_a_manifest(host));
    holders.iter().for_each(|host| signal(host.pid, Signal::STOP));
    let namesakes = Vec::from_iter(holders.iter().map(|host| namesake_of(host, &workspace)));
    let _running = Vec::from_iter(namesakes.iter().chain([&server]).map(|it| it.start_by_hand(&workspace)));

    let status = || {
        let status = crate::lost_data::answer(&workspace, "jobs/id:dear");
        assert!(!status.contains("data was lost"), "{status}");
        status
    };
    wait_until("the server to wait for the former processes", || status().contains("former process"));
    holders.iter().for_each(|host| signal(host.pid, Signal::CONT));
    wait_until("the job to be back", || status().contains(digest.as_str().unwrap()));
}
