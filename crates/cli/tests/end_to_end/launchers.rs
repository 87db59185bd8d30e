//! `cluster up --on slurm` and `--on ray`, each against a private one-machine cluster of the real thing.
//!
//! They need Slurm, munge and Ray installed, so a plain `cargo test` skips them. `./test.sh` runs them.
//! Those that set the order of events use a stand-in for Slurm.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};

use crate::support::{
    Background, PROGRAM, Process, Workspace, digests, is_alive, reserved_port, signal, wait_until,
};

/// One of a backend's daemons. Dropping it ends every process that it started.
struct Daemon(Background);

impl Daemon {
    fn start(workspace: &Workspace, program: &str, line: &str) -> Self {
        fs::create_dir_all(workspace.path("backend/logs")).unwrap();
        let log = fs::File::create(workspace.path(&format!("backend/logs/{program}.log"))).unwrap();
        let mut command = workspace.command(program, line);
        let child = command.process_group(0).stdout(Stdio::null()).stderr(log).spawn();
        Self(Background(child.unwrap_or_else(|error| panic!("{program}: {error}; ./test.sh installs it"))))
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0.0), Signal::KILL);
    }
}

fn output(workspace: &Workspace, program: &str, line: &str) -> String {
    String::from_utf8(workspace.command(program, line).output().unwrap().stdout).unwrap()
}

fn parent_of(pid: u32) -> u32 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok()).unwrap()
}

/// Trains on hosts that `backend` places and through the loss of one, then reads the stopped pool.
/// `placed` tells how many hosts the backend says that it runs.
fn train_through(workspace: &Workspace, backend: &str, placed: impl Fn() -> usize) {
    let expected = workspace.solo_digests("--set steps=100");
    workspace.run(&format!("cluster up --dir pool --hosts 3 --on {backend} --host-disks disks"));
    wait_until("the backend to list three hosts", || placed() == 3);

    let (_command, mut stream) = workspace.start("submit job.toml --dir pool --hosts 3 --set steps=100");
    let mut records: Vec<_> = stream.by_ref().take(10).collect();
    let host = workspace.process("pool", "h1");
    assert!(host.dir.starts_with(workspace.path("disks").canonicalize().unwrap()));
    host.kill();
    workspace.successor("pool", &host);
    records.extend(stream);
    assert_eq!(digests(&records), expected);

    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.survivors("pool"), [0; 0]);
    wait_until("the backend to list no hosts", || placed() == 0);
    assert_eq!(digests(&workspace.run("steps small --dir pool")), expected);
}

/// Starts a stopped pool one of whose hosts has its disk on the machine `gone`, which is down.
fn start_without_a_machine(workspace: &Workspace, backend: &str) {
    let up = format!("cluster up --dir pool --hosts 3 --on {backend} --host-disks disks");
    workspace.run(&up);
    let expected = workspace.run("submit job.toml --dir pool --hosts 3");
    let disk = workspace.process("pool", "h1").dir;
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(disk).unwrap();
    let presence = r#"{"pid": 1, "holder_pid": 1, "machine": "gone", "address": ""}"#;
    fs::write(workspace.path("pool/control/live/h1"), presence).unwrap();

    assert_eq!(workspace.run("steps small --dir pool"), expected);
    assert_eq!(workspace.run(&up)[0]["hosts"], 2);
    assert_eq!(workspace.listing("pool").processes.len(), 3);
    workspace.run("drain h1 --forget --dir pool");
    let is_back = |host: &Value| host["id"] == "h1" && host["state"] != "down";
    wait_until("the host to start elsewhere", || workspace.run("hosts --dir pool").iter().any(is_back));
    assert_eq!(workspace.run(&up)[0]["hosts"], 3);
    workspace.run("cluster down --dir pool");
}

/// Slurm with one node of four cores, whose name is not its host name, and the `others`, which have no daemon.
fn start_slurm(workspace: &mut Workspace, others: &str) -> [Daemon; 3] {
    let root = workspace.path("backend").display().to_string();
    let (user, machine) = (output(workspace, "id", "-un"), output(workspace, "hostname", "-s"));
    let (user, machine, controller_port, node_port) =
        (user.trim(), machine.trim(), reserved_port(), reserved_port());
    // The node claims more cores than a small machine has.
    let configuration = format!(
        "ClusterName=test\nSlurmctldHost={machine}(127.0.0.1)\nSlurmctldPort={controller_port}\nSlurmdPort={node_port}\n\
         SlurmUser={user}\nSlurmdUser={user}\nAuthInfo=socket={root}/munge\n\
         CommunicationParameters=NoInAddrAny,NoCtldInAddrAny\n\
         StateSaveLocation={root}\nSlurmdSpoolDir={root}\nSlurmctldPidFile={root}/controller.pid\n\
         SlurmdPidFile={root}/node.pid\nProctrackType=proctrack/linuxproc\nTaskPlugin=task/none\nMpiDefault=none\n\
         SelectType=select/cons_tres\nSelectTypeParameters=CR_CPU\nSlurmdParameters=config_overrides\n\
         NodeName=first NodeHostname={machine} RealMemory=4000 NodeAddr=127.0.0.1 CPUs=4\n{others}PartitionName=all Nodes=ALL Default=YES State=UP\n"
    );
    fs::create_dir(&root).unwrap();
    fs::write(format!("{root}/slurm.conf"), configuration).unwrap();
    workspace.environment.insert("SLURM_CONF", format!("{root}/slurm.conf"));
    output(workspace, "mungekey", &format!("--create --keyfile={root}/key"));
    let files =
        format!("--socket={root}/munge --key-file={root}/key --pid-file={root}/pid --seed-file={root}/seed");
    let munge = Daemon::start(workspace, "munged", &format!("--foreground --force {files}"));
    wait_until("munge", || workspace.path("backend/munge").exists());
    let controller = Daemon::start(workspace, "slurmctld", "-D");
    let node = Daemon::start(workspace, "slurmd", "-D");
    wait_until("Slurm", || {
        output(workspace, "sinfo", "--noheader --format=%T").lines().any(|it| it == "idle")
    });
    [node, controller, munge]
}

#[test]
#[ignore = "needs Slurm"]
fn slurm_places_the_hosts() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    train_through(&workspace, "slurm", || output(&workspace, "squeue", "--noheader").lines().count());
}

#[test]
#[ignore = "needs Slurm"]
fn a_users_list_of_nodes_takes_no_host_from_its_disk() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    let up = "cluster up --dir pool --hosts 2 --on slurm --host-disks disks";
    workspace.run(up);
    workspace.run("cluster down --dir pool");
    assert_eq!(workspace.run(&format!("{up} --srun-arg=--nodelist=another"))[0]["hosts"], 2);
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn a_host_offers_no_more_memory_than_its_slurm_step_has() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "SelectTypeParameters=CR_CPU_Memory\n");
    workspace.run("cluster up --dir pool --hosts 1 --on slurm --shared-disks --srun-arg=--mem=1000");
    assert_eq!(workspace.ask("hosts")["memory_bytes"], 800 << 20);
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn a_host_uses_its_notice_although_slurm_signals_it_twice() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    workspace.run("cluster up --dir pool --hosts 2 --spot 1 --on slurm --host-disks disks");
    wait_until("the spot host", || workspace.listing("pool").processes.iter().any(|it| it.id == "p0"));
    let log = || fs::read_to_string(workspace.path("pool/logs/p0.log")).unwrap();
    workspace.check_notice("p0", |host| {
        // Nothing is handed over between the two signals.
        let server = workspace.process("pool", "s0").pid;
        signal(server, Signal::STOP);
        signal(host, Signal::TERM);
        wait_until("its notice", || log().contains("given notice"));
        signal(host, Signal::TERM);
        signal(server, Signal::CONT);
    });
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn hosts_on_slurm_return_with_their_failed_node() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    workspace.run("cluster up --dir pool --hosts 2 --on slurm --host-disks disks");
    let hosts = ["h0", "h1"].map(|id| workspace.process("pool", id));
    for host in &hosts {
        // Its parent is slurmstepd, which would tell srun how the host has ended.
        let parent = parent_of(host.pid);
        signal(parent, Signal::KILL);
        wait_until("slurmstepd to die", || !is_alive(parent));
        host.kill();
    }
    output(&workspace, "scontrol", "update node=ALL state=down reason=test");
    let log = || fs::read_to_string(workspace.path("pool/logs/supervisor.log")).unwrap();
    wait_until("each srun to end", || hosts.iter().all(|host| log().contains(&format!(" {} ", host.id))));
    output(&workspace, "scontrol", "update node=ALL state=resume");
    hosts.iter().for_each(|host| drop(workspace.successor("pool", host)));
    assert_eq!(workspace.run("submit job.toml --dir pool --hosts 2").len(), 12);
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn a_pool_on_slurm_starts_without_a_machine_that_is_gone() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "NodeName=gone NodeAddr=127.0.0.1 Port=1 CPUs=1 State=DOWN\n");
    start_without_a_machine(&workspace, "slurm");
}

#[test]
#[ignore = "needs Slurm"]
fn a_new_host_that_waits_in_the_queue_does_not_take_the_room_of_one_that_is_restarted() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    let up =
        |hosts| format!("cluster up --dir pool --hosts {hosts} --threads 2 --on slurm --host-disks disks");
    workspace.run(&up(2));
    let host = workspace.process("pool", "h1");
    let _growth = workspace.start(&up(3));
    wait_until("h2 to wait", || output(&workspace, "squeue", "--noheader --format=%k").contains("h2"));
    host.kill();
    let is_bound = || fs::read(workspace.path("pool/control/live/h2")).is_ok_and(|text| !text.is_empty());
    wait_until("a host to take that room", || is_bound() || workspace.process("pool", "h1").pid != host.pid);
    assert!(!is_bound());
}

#[test]
#[ignore = "needs Slurm"]
fn a_spot_host_that_waits_in_the_queue_leaves_a_restarted_host_its_room() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    let up = "cluster up --dir pool --hosts 2 --threads 2 --on slurm --host-disks disks";
    workspace.run(up);
    workspace.run(&format!("{up} --spot 1"));
    wait_until("p0 to wait", || output(&workspace, "squeue", "--noheader --format=%k").contains("p0"));
    let host = workspace.process("pool", "h1");
    host.kill();
    workspace.successor("pool", &host);
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn a_spot_host_whose_slurm_job_is_ended_has_its_work_saved() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    workspace.run("cluster up --dir pool --hosts 2 --spot 1 --on slurm --host-disks disks --spot-srun-arg=--comment=cheap");
    wait_until("the spot host", || workspace.listing("pool").processes.iter().any(|it| it.id == "p0"));
    let jobs = output(&workspace, "squeue", "--noheader --format=%k,%i");
    let job = jobs.lines().find_map(|line| line.strip_prefix("cheap,")).unwrap();
    workspace.check_notice("p0", |_| drop(output(&workspace, "scancel", job)));
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn a_fleet_that_stops_or_restarts_leaves_both_copies_on_its_stable_hosts() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    for (job, stop) in [("first", "down"), ("second", "up --hosts 2 --notice 20"), ("preempted", "down")] {
        workspace.run("cluster up --dir pool --hosts 2 --spot 1 --on slurm --host-disks disks");
        wait_until("the spot host", || workspace.run("hosts --dir pool").iter().any(|it| it["id"] == "p0"));
        workspace.ask(&format!("submit job.toml --id {job} --hosts 3 --set min_hosts=3"));
        let disks = ["h0", "h1", "p0"].map(|id| workspace.process("pool", id).dir);
        let shards = |disk: &std::path::PathBuf| {
            let names = fs::read_dir(disk).unwrap().flatten().flat_map(|it| it.file_name().into_string());
            Vec::from_iter(
                names.filter(|it| it.starts_with(&format!("{job}.000000012")) && it.ends_with(".shard")),
            )
        };
        let on_the_spot_host = shards(&disks[2]);
        assert!(!on_the_spot_host.is_empty());
        if job == "preempted" {
            workspace.process("pool", "p0").kill();
        }
        // Here the spot host finds its disk again, and a restarted pool would drop the copies that this makes surplus.
        output(&workspace, "scontrol", "update partition=all state=down");
        let server = workspace.process("pool", "s0");
        let (mut command, _results) = workspace.start(&format!("cluster {stop} --dir pool"));
        if stop == "down" {
            assert!(command.0.wait().unwrap().success());
        } else {
            let has_restarted = || output(&workspace, "squeue", "--noheader --format=%T").contains("PENDING");
            wait_until("the pool to stop, and its hosts to be queued", || {
                !is_alive(server.pid) && has_restarted()
            });
        }
        for disk in &disks[..2] {
            assert!(on_the_spot_host.iter().all(|it| shards(disk).contains(it)), "{job}: {disk:?}");
        }
        output(&workspace, "scontrol", "update partition=all state=up");
        assert!(command.0.wait().unwrap().success());
    }
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Slurm"]
fn one_slurm_step_starts_several_hosts_restarts_each_and_passes_on_its_notice() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    let jobs = || output(&workspace, "squeue", "--noheader --sort=i --format=%k,%i");
    workspace
        .run("cluster up --dir pool --hosts 2 --spot 2 --on slurm --host-disks disks --hosts-per-step 8");
    wait_until("the spot hosts", || workspace.listing("pool").processes.len() == 5);
    let before = jobs();
    assert_eq!(before.lines().count(), 2, "{before}");

    // The node is full, so no other job could take this host.
    let host = workspace.process("pool", "h1");
    host.kill();
    workspace.successor("pool", &host);
    assert_eq!(jobs(), before);
    wait_until("it has joined", || {
        workspace.run("hosts --dir pool").iter().filter(|host| host["state"] == "idle").count() == 4
    });

    let job = before.lines().find_map(|line| line.strip_prefix("p0,")).unwrap();
    workspace.check_notice("p0", |_| drop(output(&workspace, "scancel", job)));
    wait_until("another step", || jobs().lines().count() == 2 && jobs() != before);
    workspace.run("cluster down --dir pool");
    wait_until("Slurm to list no job", || jobs().is_empty());
    assert_eq!(workspace.survivors("pool"), [0; 0]);
}

#[test]
#[ignore = "needs Slurm"]
fn a_step_of_spot_hosts_gives_up_the_room_that_a_stable_host_waits_for() {
    let mut workspace = Workspace::new();
    let _slurm = start_slurm(&mut workspace, "");
    workspace
        .run("cluster up --dir pool --hosts 1 --spot 3 --on slurm --host-disks disks --hosts-per-step 8");
    wait_until("the spot hosts", || workspace.listing("pool").processes.len() == 5);
    let _other_job = Daemon::start(&workspace, "srun", "--job-name=other sleep 600");
    let other_job = || output(&workspace, "squeue", "--noheader --name=other --format=%T");
    wait_until("it is queued", || other_job().contains("PENDING"));

    let [stable, spot] = ["h0", "p0"].map(|id| workspace.process("pool", id));
    stable.kill();
    wait_until("it has the stable host's room", || other_job().contains("RUNNING"));
    spot.kill();
    workspace.successor("pool", &stable);
    workspace.run("cluster down --dir pool");
}

/// A stand-in for Slurm that is slow to place a host on a named machine, or a stable one with `--slow`, and notes each host in `placed`.
fn imitate_slurm(workspace: &mut Workspace) {
    let srun = format!(
        r#"case "$*" in *--nodelist=gone*) exit 1;; *--nodelist=*|*--comment=h*--slow*) sleep 2;; esac
        while [ "${{1#--}}" != "$1" ]; do case "$1" in --comment=*) echo "${{1#*=}}" >> {:?};; esac; shift; done
        exec "$@""#,
        workspace.path("placed")
    );
    fs::create_dir(workspace.path("bin")).unwrap();
    for (name, script) in [("srun", srun.as_str()), ("sinfo", "echo idle $(uname -n)"), ("scancel", "")] {
        let file = workspace.path("bin").join(name);
        fs::write(&file, format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(file, fs::Permissions::from_mode(0o755)).unwrap();
    }
    let path = format!("{}:{}", workspace.path("bin").display(), std::env::var("PATH").unwrap());
    workspace.environment.insert("PATH", path);
}

#[test]
fn a_released_host_is_placed_after_those_that_are_bound_to_a_machine() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let up = "cluster up --dir pool --hosts 3 --on slurm --host-disks disks";
    workspace.run(up);
    workspace.run("cluster down --dir pool");
    for file in ["pool/control/live/h0", "placed"] {
        fs::write(workspace.path(file), "").unwrap();
    }
    workspace.run(up);
    let placed = fs::read_to_string(workspace.path("placed")).unwrap();
    assert_eq!(placed.lines().position(|host| host == "h0"), Some(2), "{placed}");
}

#[test]
fn spot_hosts_are_placed_after_the_stable_ones_of_a_new_pool() {
    for disks in ["--host-disks disks", "--shared-disks"] {
        let mut workspace = Workspace::new();
        imitate_slurm(&mut workspace);
        workspace
            .run(&format!("cluster up --dir pool --hosts 2 --spot 1 --on slurm {disks} --srun-arg=--slow"));
        let placed = || fs::read_to_string(workspace.path("placed")).unwrap();
        wait_until("the spot host", || placed().contains("p0"));
        assert_eq!(placed().lines().position(|host| host == "p0"), Some(2), "{}", placed());
    }
}

#[test]
fn a_host_that_is_forgotten_through_the_api_alone_starts_on_another_machine() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let up = "cluster up --dir pool --hosts 3 --on slurm --host-disks disks";
    workspace.run(&format!("{up} --no-restart"));
    let (host, listing) = (workspace.process("pool", "h1"), workspace.listing("pool"));
    host.kill();
    move_to_a_dead_machine(&workspace, &host);
    workspace.environment.extend([("TRIMTAB_URL", listing.url), ("TRIMTAB_TOKEN", listing.token)]);
    assert_eq!(workspace.run("drain h1 --forget")[0]["forgotten"], true);
    assert_eq!(workspace.run(&format!("{up} --no-restart"))[0]["hosts"], 3);
}

#[test]
fn a_supervisor_of_another_release_is_replaced_only_for_a_setting_that_it_does_not_know() {
    let workspace = Workspace::new();
    let other = workspace.path("other").display().to_string();
    assert!(workspace.command("cp", PROGRAM).arg(&other).status().unwrap().success());
    assert!(workspace.command(&other, "cluster up --dir pool --hosts 1").output().unwrap().status.success());
    let server = workspace.process("pool", "s0").pid;
    workspace.run("cluster up --dir pool --hosts 2");
    assert_eq!(workspace.process("pool", "s0").pid, server);

    // An earlier release saves the layout without the settings of later ones.
    let file = workspace.path("pool/control/layout.json");
    let mut layout: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    layout["settings"].as_object_mut().unwrap().remove("storage_only").unwrap();
    fs::write(&file, layout.to_string()).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --storage-only 1");
    assert_ne!(workspace.process("pool", "s0").pid, server);
    assert_eq!(workspace.run("hosts --dir pool").len(), 3);
}

#[test]
fn a_released_host_does_not_stay_on_a_machine_whose_own_host_has_yet_to_be_placed() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    workspace.run("cluster up --dir pool --hosts 4 --on slurm --host-disks disks --no-restart");
    let [released, bound] = ["h0", "h1"].map(|id| workspace.process("pool", id));
    [&released, &bound].iter().for_each(|host| host.kill());
    workspace.run("drain h0 --forget --dir pool");
    let is_bound = || !fs::read(workspace.path("pool/control/live/h0")).unwrap().is_empty();

    // The backend places the two in the wrong order.
    let mut early = released.start_by_hand(&workspace);
    wait_until("it to stay or to leave", || is_bound() || early.0.try_wait().unwrap().is_some());
    assert!(!is_bound());
    let _bound = bound.start_by_hand(&workspace);
    workspace.successor("pool", &bound);
    let _released = released.start_by_hand(&workspace);
    workspace.successor("pool", &released);
}

#[test]
fn a_host_that_is_placed_away_from_its_disk_exits_and_stays_bound() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    workspace.run("cluster up --dir pool --hosts 2 --on slurm --host-disks disks --no-restart");
    let host = workspace.process("pool", "h0");
    host.kill();
    move_to_a_dead_machine(&workspace, &host);
    let is_bound = || fs::read_to_string(workspace.path("pool/control/live/h0")).unwrap().contains("gone");
    let mut misplaced = host.start_by_hand(&workspace);
    wait_until("it to stay or to leave", || !is_bound() || misplaced.0.try_wait().unwrap().is_some());
    assert!(is_bound());
}

#[test]
fn a_host_that_the_pool_does_not_list_is_released_but_not_called_forgotten() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let up = |hosts| format!("cluster up --dir pool --hosts {hosts} --on slurm --host-disks disks");
    workspace.run(&up(3));
    workspace.run("cluster down --dir pool");
    let presence = r#"{"pid": 1, "holder_pid": 1, "machine": "gone", "address": ""}"#;
    fs::write(workspace.path("pool/control/live/h3"), presence).unwrap();
    assert!(workspace.try_run(&up(4)).stderr.contains("h3 did not come up"));
    assert_eq!(workspace.run("drain h3 --forget --dir pool")[0]["forgotten"], false);
    assert_eq!(workspace.run(&up(4))[0]["hosts"], 4);
}

/// The host's disk is on a machine that is down.
fn move_to_a_dead_machine(workspace: &Workspace, host: &Process) {
    fs::remove_dir_all(&host.dir).unwrap();
    let presence = r#"{"pid": 1, "holder_pid": 1, "machine": "gone", "address": ""}"#;
    fs::write(workspace.path("pool/control/live").join(&host.id), presence).unwrap();
}

/// The ids of the hosts that the pool has submitted since `placed` was emptied, and how many its server expects.
fn submitted_and_expected(workspace: &Workspace) -> (Vec<String>, String) {
    let placed = fs::read_to_string(workspace.path("placed")).unwrap();
    let hosts = BTreeSet::from_iter(placed.lines().map(str::to_owned));
    (Vec::from_iter(hosts), workspace.process("pool", "s0").flag("--expect-hosts").to_owned())
}

#[test]
fn a_start_on_this_machine_does_not_take_hosts_from_their_machines() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    workspace.run("cluster up --dir pool --hosts 3 --on slurm --host-disks disks");
    let host = workspace.process("pool", "h1");
    workspace.run("cluster down --dir pool");
    move_to_a_dead_machine(&workspace, &host);
    for line in ["cluster up --dir pool --hosts 3 --on local", "run job.toml --dir pool --hosts 3"] {
        let refusal = workspace.try_run(line).stderr;
        assert!(refusal.contains("h1 has its disk on the machine gone"), "{refusal}");
    }
    assert!(fs::read_to_string(workspace.path("pool/control/live/h1")).unwrap().contains("gone"));
}

#[test]
fn hosts_whose_machines_are_no_longer_known_are_not_placed_anywhere() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let up = "cluster up --dir pool --hosts 2 --on slurm --host-disks disks";
    workspace.run(up);
    let expected = workspace.run("submit job.toml --dir pool --hosts 2");
    workspace.run("cluster down --dir pool");
    let read = |file| serde_json::from_slice::<Value>(&fs::read(workspace.path(file)).unwrap()).unwrap();
    let name = json!({ "name": read("pool/control/identity.json")["name"] });
    let machine = json!({ "machine": output(&workspace, "uname", "-n").trim() });
    fs::remove_dir_all(workspace.path("pool/control")).unwrap();
    assert!(workspace.try_run(up).stderr.contains("name is lost"));
    fs::write(workspace.path("pool/control/identity.json"), name.to_string()).unwrap();
    for host in ["h0", "h1"] {
        let refusal = workspace.try_run(up).stderr;
        assert!(refusal.contains("which machine") && refusal.contains(&format!("live/{host}")), "{refusal}");
        fs::write(workspace.path("pool/control/live").join(host), machine.to_string()).unwrap();
    }
    workspace.run(up);
    assert_eq!(workspace.run("steps small --dir pool"), expected);
}

/// N751. The machine on which the command runs has none of the hosts' folders.
#[test]
fn hosts_whose_machines_are_no_longer_known_do_not_start_here_with_empty_disks() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    workspace.run("cluster up --dir pool --hosts 2 --on slurm --host-disks disks");
    workspace.run("cluster down --dir pool");
    fs::rename(workspace.path("disks"), workspace.path("elsewhere")).unwrap();
    fs::remove_dir_all(workspace.path("pool/control/live")).unwrap();
    let refusal = workspace.try_run("cluster up --dir pool --hosts 2 --on local").stderr;
    assert!(refusal.contains("which machine") && refusal.contains("--on"), "{refusal}");
}

#[test]
fn hosts_share_one_file_system_only_by_consent_and_a_visit_forgets_no_backend() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let refused = workspace.try_run("cluster up --dir pool --hosts 2 --on slurm");
    assert!(refused.status == Some(2) && refused.stderr.contains("--host-disks"), "{refused:?}");
    assert!(!workspace.path("pool").exists());

    workspace.run("cluster up --dir pool --hosts 2 --on slurm --shared-disks");
    workspace.run("cluster down --dir pool");
    workspace.run("hosts --dir pool");
    fs::write(workspace.path("placed"), "").unwrap();
    workspace.run("cluster up --dir pool --hosts 2");
    assert_eq!(submitted_and_expected(&workspace).0, ["h0", "h1"]);
}

#[test]
fn hosts_that_were_never_placed_are_not_awaited_once_fewer_are_asked_for() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let up = "cluster up --dir pool --hosts 2 --on slurm --shared-disks";
    workspace.run(up);
    workspace.run("cluster down --dir pool");
    // As it is after a start with five hosts, for which Slurm had no room.
    let file = workspace.path("pool/control/layout.json");
    let mut layout: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    (layout["disks"], layout["settings"]["hosts"]) = (5.into(), 5.into());
    fs::write(file, layout.to_string()).unwrap();
    fs::write(workspace.path("placed"), "").unwrap();
    assert_eq!(workspace.run("hosts --dir pool").len(), 2);
    workspace.run(up);
    assert_eq!(submitted_and_expected(&workspace), (vec!["h0".into(), "h1".into()], "2".into()));
}

#[test]
fn a_released_host_is_started_only_if_it_is_to_train() {
    let mut workspace = Workspace::new();
    imitate_slurm(&mut workspace);
    let up = |hosts| format!("cluster up --dir pool --hosts {hosts} --on slurm --host-disks disks");
    workspace.run(&up(4));
    let host = workspace.process("pool", "h2");
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(host.dir).unwrap();
    for file in ["pool/control/live/h2", "placed"] {
        fs::write(workspace.path(file), "").unwrap();
    }
    workspace.run("queue --dir pool");
    workspace.run(&up(2));
    let with_disks = ["h0", "h1", "h3"].map(str::to_owned).to_vec();
    assert_eq!(submitted_and_expected(&workspace), (with_disks, "3".into()));
    assert_eq!(workspace.run(&up(4))[0]["hosts"], 4);
}

/// Two Rays on one machine would compete for their default ports, and each test may be a process of its own.
fn await_turn_for_ray() -> fs::File {
    let turn = fs::File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/ray.lock")).unwrap();
    turn.lock().unwrap();
    turn
}

/// Ray with one node of four cores.
fn start_ray(workspace: &mut Workspace) -> (Daemon, fs::File) {
    let turn = await_turn_for_ray();
    let port = reserved_port();
    workspace.environment.insert("RAY_ADDRESS", format!("127.0.0.1:{port}"));
    workspace.environment.insert("RAY_AUTH_TOKEN", trimtab_net::Secret::generate().expose());
    // This keeps Ray on loopback.
    workspace.environment.insert("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0".into());
    let line = format!(
        "start --head --block --node-ip-address=127.0.0.1 --port={port} --num-cpus=4 --temp-dir={} \
         --object-store-memory=100000000 --include-dashboard=false --disable-usage-stats",
        workspace.path("r").display()
    );
    let head = Daemon::start(workspace, "ray", &line);
    wait_until("Ray", || cores_in_use(workspace, 4).is_some());
    (head, turn)
}

fn add_ray_node(workspace: &mut Workspace, flags: &str) -> Daemon {
    let line = format!(
        "start --block --address={} {flags} --object-store-memory=100000000",
        workspace.environment["RAY_ADDRESS"].replace("127.0.0.1", "0.0.0.0")
    );
    // Ray takes no second node otherwise. It would then replace 127.0.0.1 with this machine's outer address.
    workspace.environment.insert("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "1".into());
    let node = Daemon::start(workspace, "ray", &line);
    workspace.environment.insert("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0".into());
    node
}

/// `None` unless Ray has `total` cores.
fn cores_in_use(workspace: &Workspace, total: usize) -> Option<usize> {
    let (status, suffix) = (output(workspace, "ray", "status"), format!("/{total}.0 CPU"));
    Some(status.lines().find_map(|line| line.trim().strip_suffix(&suffix))?.parse::<f64>().ok()? as usize)
}

#[test]
#[ignore = "needs Ray"]
fn ray_places_the_hosts() {
    let mut workspace = Workspace::new();
    let _ray = start_ray(&mut workspace);
    train_through(&workspace, "ray", || cores_in_use(&workspace, 4).unwrap_or(usize::MAX));
}

#[test]
#[ignore = "needs Ray"]
fn a_spot_host_whose_ray_worker_is_ended_has_its_work_saved() {
    let mut workspace = Workspace::new();
    let _ray = start_ray(&mut workspace);
    workspace.run("cluster up --dir pool --hosts 2 --spot 1 --on ray --host-disks disks");
    wait_until("the spot host", || workspace.listing("pool").processes.iter().any(|it| it.id == "p0"));
    workspace.check_notice("p0", |host| signal(parent_of(parent_of(host)), Signal::TERM));
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Ray"]
fn a_host_takes_the_draining_of_its_ray_node_for_a_notice() {
    let mut workspace = Workspace::new();
    let _ray = start_ray(&mut workspace);
    let up = "cluster up --dir pool --hosts 2 --storage-only 2 --on ray --host-disks disks";
    workspace.run(up);
    let _node = add_ray_node(&mut workspace, "--num-cpus=1");
    workspace.run(&format!("{up} --spot 1"));
    wait_until("the spot host", || workspace.listing("pool").processes.iter().any(|it| it.id == "p0"));
    let list =
        "import ray; ray.init(); print(*(it['NodeID'] for it in ray.nodes() if it['Resources']['CPU'] == 1))";
    let node = workspace.command("python3", "-c").arg(list).output().unwrap().stdout;
    let node = String::from_utf8(node).unwrap();
    workspace.check_notice("p0", |_| {
        let reason = "--reason=DRAIN_NODE_REASON_PREEMPTION --reason-message=test";
        let drain = format!("drain-node --node-id={} {reason} --deadline-remaining-seconds=600", node.trim());
        assert!(workspace.command("ray", &drain).status().unwrap().success());
    });
    workspace.run("cluster down --dir pool");
}

#[test]
#[ignore = "needs Ray"]
fn a_pool_on_ray_starts_without_a_machine_that_is_gone() {
    let mut workspace = Workspace::new();
    let _ray = start_ray(&mut workspace);
    start_without_a_machine(&workspace, "ray");
}

#[test]
#[ignore = "needs Ray"]
fn hosts_return_to_a_machine_that_has_two_ray_nodes() {
    let mut workspace = Workspace::new();
    let _ray = start_ray(&mut workspace);
    let _second = add_ray_node(&mut workspace, "--node-ip-address=127.0.0.2 --num-cpus=4");
    for _ in 0..2 {
        wait_until("two idle nodes", || cores_in_use(&workspace, 8) == Some(0));
        let up = workspace.run("cluster up --dir pool --hosts 2 --threads 3 --on ray --host-disks disks");
        assert_eq!(up[0]["hosts"], 2);
        workspace.run("cluster down --dir pool");
    }
}

#[test]
#[ignore = "needs Ray"]
fn a_stable_host_avoids_a_spot_node_that_joins_while_it_waits() {
    let mut workspace = Workspace::new();
    let _ray = start_ray(&mut workspace);
    let _up = workspace.start("cluster up --dir pool --hosts 1 --spot 1 --threads 5 --on ray --shared-disks");
    wait_until("the hosts to wait", || output(&workspace, "ray", "status").contains("{'CPU': 5.0}"));
    let spot = "--node-ip-address=127.0.0.2 --num-cpus=5 --labels=ray.io/market-type=spot";
    let _spot = add_ray_node(&mut workspace, spot);
    let has_run = |id| fs::read(workspace.path("pool/control/live").join(id)).is_ok_and(|it| !it.is_empty());
    wait_until("a host to take that node", || has_run("h0") || has_run("p0"));
    assert!(!has_run("h0"));
}
