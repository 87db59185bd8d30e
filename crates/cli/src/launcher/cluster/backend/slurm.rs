//! Runs hosts as Slurm jobs. Each has its own `srun`, so hosts start and stop independently and use whatever
//! capacity is free.

use std::process::{Command, Stdio};

use crate::launcher::cluster::layout::Layout;
use crate::launcher::cluster::processes::Process;

/// Runs the host, on `machine` if one is named, and lasts as long as it does.
pub fn srun(layout: &Layout, host: &Process, threads: usize, machine: Option<&str>) -> Command {
    let mut srun = Command::new("srun");
    // Inside an allocation each srun is a step, and --exact keeps the first from taking all its cores.
    srun.args(["--nodes=1", "--ntasks=1", "--exact", "--unbuffered", "--chdir=/"])
        .arg(format!("--job-name={}", layout.name))
        .arg(format!("--comment={}", host.id))
        .arg(format!("--cpus-per-task={threads}"))
        .args(machine.and_then(|name| name.split('.').next()).map(|name| format!("--nodelist={name}")))
        .args(&layout.settings.srun_args)
        .args(&host.argv);
    srun
}

/// Cancels the cluster's jobs, whether they run or wait.
pub fn cancel(layout: &Layout) {
    let outcome =
        Command::new("scancel").arg(format!("--name={}", layout.name)).stdout(Stdio::null()).status();
    if let Err(error) = outcome {
        tracing::warn!("cannot run scancel: {error}");
    }
}
