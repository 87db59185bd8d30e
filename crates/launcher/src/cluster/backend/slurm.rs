//! Runs hosts as Slurm jobs. By default each has its own `srun`, so hosts start and stop independently and use whatever
//! capacity is free. In a [`step`](super::step), several share one.

use std::process::{Command, Stdio};

use super::step;
use crate::cluster::folder::Folder;
use crate::cluster::layout::Layout;
use crate::cluster::processes::{Process, Role};
use crate::process::presence::{Presence, short_name};

/// Runs the `hosts`, which have one role, on `machine` if one is named. It lasts as long as any of them does.
pub fn srun(
    layout: &Layout,
    folder: &Folder,
    hosts: &[Process],
    threads: usize,
    machine: Option<&str>,
) -> Command {
    let (mut srun, is_alone) = (Command::new("srun"), hosts.len() == 1);
    // Inside an allocation each srun is a step, and --exact keeps the first from taking all its cores.
    srun.args(["--exact", "--unbuffered", "--chdir=/"])
        .args(is_alone.then_some("--nodes=1"))
        // The end of one task, or of its node, is not to end the others.
        .args(["--kill-on-bad-exit=0", "--wait=0", "--no-kill"].iter().filter(|_| !is_alone))
        .arg(format!("--ntasks={}", hosts.len()))
        .arg(format!("--job-name={}", layout.name))
        .arg(format!("--comment={}", hosts[0].id))
        .arg(format!("--cpus-per-task={threads}"))
        .args(&layout.settings.srun_args)
        .args(layout.settings.spot_srun_args.iter().filter(|_| hosts[0].role == Role::Spot))
        // The last of two such arguments holds, and the user's must not take a host from its disk.
        .args(machine.iter().flat_map(|name| ["--nodes=1".into(), format!("--nodelist={name}")]))
        .args(if is_alone { hosts[0].argv.clone() } else { step::argv(layout, folder, hosts) });
    srun
}

/// What Slurm calls the machine on which a process ran.
pub fn node_of(last: Presence) -> String {
    last.slurm_node.unwrap_or_else(|| short_name(&last.machine).to_owned())
}

/// Prints each node's state and its two names.
pub fn list_nodes() -> Command {
    let mut sinfo = Command::new("sinfo");
    sinfo.args(["--noheader", "--all", "--Node", "--format=%T %N %n"]);
    sinfo
}

/// Whether `machine` takes jobs, by the output of [`list_nodes`]. A star marks a node that does not respond.
pub fn is_up(nodes: &str, machine: &str) -> bool {
    nodes.lines().filter_map(|line| line.split_once(' ')).any(|(state, names)| {
        let is_out = state.ends_with('*') || ["down", "drain", "fail"].iter().any(|it| state.starts_with(it));
        !is_out && names.split(' ').any(|name| short_name(name) == short_name(machine))
    })
}

/// Cancels the cluster's jobs, whether they run or wait.
pub fn cancel(layout: &Layout) {
    // Cancelling alone is a notice, for all of which a host would wait for a leader.
    for flags in [&["--state=RUNNING", "--signal=INT"][..], &[]] {
        let mut scancel = Command::new("scancel");
        scancel.arg(format!("--name={}", layout.name)).args(flags).stdout(Stdio::null());
        if let Err(error) = scancel.status() {
            return tracing::warn!("cannot run scancel: {error}");
        }
    }
}
