//! `cluster up --on slurm` and `--on ray`, each against a private one-machine cluster of the real thing.
//!
//! They need Slurm, munge and Ray installed, so a plain `cargo test` skips them. `./test.sh` runs them.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};

use crate::support::{Background, Workspace, digests, wait_until};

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

fn free_port() -> u16 {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port()
}

fn output(workspace: &Workspace, program: &str, line: &str) -> String {
    String::from_utf8(workspace.command(program, line).output().unwrap().stdout).unwrap()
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

#[test]
#[ignore = "needs Slurm"]
fn slurm_places_the_hosts() {
    let mut workspace = Workspace::new();
    let root = workspace.path("backend").display().to_string();
    let (user, machine) = (output(&workspace, "id", "-un"), output(&workspace, "hostname", "-s"));
    let (user, machine, controller_port, node_port) = (user.trim(), machine.trim(), free_port(), free_port());
    // The node claims more cores than a small machine has.
    let configuration = format!(
        "ClusterName=test\nSlurmctldHost={machine}(127.0.0.1)\nSlurmctldPort={controller_port}\nSlurmdPort={node_port}\n\
         SlurmUser={user}\nSlurmdUser={user}\nAuthInfo=socket={root}/munge\n\
         CommunicationParameters=NoInAddrAny,NoCtldInAddrAny\n\
         StateSaveLocation={root}\nSlurmdSpoolDir={root}\nSlurmctldPidFile={root}/controller.pid\n\
         SlurmdPidFile={root}/node.pid\nProctrackType=proctrack/linuxproc\nTaskPlugin=task/none\nMpiDefault=none\n\
         SelectType=select/cons_tres\nSelectTypeParameters=CR_CPU\nSlurmdParameters=config_overrides\n\
         NodeName={machine} NodeAddr=127.0.0.1 CPUs=4\nPartitionName=all Nodes=ALL Default=YES State=UP\n"
    );
    fs::create_dir(&root).unwrap();
    fs::write(format!("{root}/slurm.conf"), configuration).unwrap();
    workspace.environment.insert("SLURM_CONF", format!("{root}/slurm.conf"));
    output(&workspace, "mungekey", &format!("--create --keyfile={root}/key"));
    let files =
        format!("--socket={root}/munge --key-file={root}/key --pid-file={root}/pid --seed-file={root}/seed");
    let _munge = Daemon::start(&workspace, "munged", &format!("--foreground --force {files}"));
    wait_until("munge", || workspace.path("backend/munge").exists());
    let _controller = Daemon::start(&workspace, "slurmctld", "-D");
    let _node = Daemon::start(&workspace, "slurmd", "-D");
    wait_until("Slurm", || output(&workspace, "sinfo", "--noheader --format=%T").trim() == "idle");

    train_through(&workspace, "slurm", || output(&workspace, "squeue", "--noheader").lines().count());
}

#[test]
#[ignore = "needs Ray"]
fn ray_places_the_hosts() {
    let mut workspace = Workspace::new();
    let port = free_port();
    workspace.environment.insert("RAY_ADDRESS", format!("127.0.0.1:{port}"));
    workspace.environment.insert("RAY_AUTH_TOKEN", trimtab_net::Secret::generate().expose());
    // This keeps Ray on loopback.
    workspace.environment.insert("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0".into());
    let line = format!(
        "start --head --block --node-ip-address=127.0.0.1 --port={port} --num-cpus=4 --temp-dir={} \
         --object-store-memory=100000000 --include-dashboard=false --disable-usage-stats",
        workspace.path("r").display()
    );
    let _head = Daemon::start(&workspace, "ray", &line);
    let cores_in_use = || {
        let status = output(&workspace, "ray", "status");
        Some(status.lines().find_map(|line| line.trim().strip_suffix("/4.0 CPU"))?.parse::<f64>().ok()?
            as usize)
    };
    wait_until("Ray", || cores_in_use().is_some());

    train_through(&workspace, "ray", || cores_in_use().unwrap_or(usize::MAX));
}
