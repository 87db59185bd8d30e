//! `trimtab job-process`, for internal use: the child in which a host runs a job, or recomputes a step.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use crate::process::{allocator, cgroup, memory};
use anyhow::Context;
use trimtab_host::Machine;
use trimtab_host::job_process::{JobProgram, Settings, end_over_limit, serve_parent};
use trimtab_launcher::failure::Outcome;
use trimtab_launcher::process::parent_watch;

use crate::timeline;

/// If the machine runs out of memory, the kernel kills the job's own code first, then this process, and the host last.
const OOM_SCORE: &str = "500";

/// How this program starts a job's process.
pub fn program(memory_limit_bytes: u64, folder: PathBuf, capacity_bytes: Option<u64>) -> JobProgram {
    let command = || {
        // By this name the program can be run even after an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        parent_watch::tie(&mut command).arg0("trimtab").arg("job-process");
        super::notice::leave_to_the_host(&mut command);
        command
    };
    JobProgram { command, memory_limit_bytes, folder, capacity_bytes }
}

pub async fn run() -> Outcome {
    // Lists of processes would otherwise call it "exe".
    let _ = rustix::thread::set_name(c"trimtab-job");
    let _ = std::fs::write("/proc/self/oom_score_adj", OOM_SCORE);
    cgroup::enter_job_group();
    memory::keep_between_steps();
    let prepare = |settings: &Settings| {
        timeline::name_process(settings.info.peer.id.as_str());
        memory::grow_with_huge_pages(settings.memory_limit_bytes);
        Machine {
            tune_allocator: memory::after_step,
            release_thread_memory: memory::release_thread_memory,
            memory_meter: Some(allocator::enforce(settings.memory_limit_bytes, end_over_limit)),
            ..Machine::REAL.with_nice(settings.compute_nice)
        }
    };
    Ok(serve_parent(prepare).await.context("only a host can start this command")?)
}
