//! A control group for a host's job, where the machine has delegated one to the host.
//!
//! The allocator limits only the job's process, and the job's own code is measured ten times a second. A cgroup has the
//! kernel kill them all together before they can take the host's memory, however they took it.
//!
//! Invariant: a process leaves its cgroup only if systemd has marked that as delegated (`Delegate=`), and the host is
//! alone in it. Anywhere else, somebody may rely on finding it there.

use std::path::{Path, PathBuf};
use std::{fs, io, process};

use super::memory;

const HOST_GROUP: &str = "trimtab-host";
const JOB_GROUP: &str = "trimtab-job";
/// The kernel also counts what the allocator has freed and keeps, so the cgroup allows half as much again, and this.
const SLACK_BYTES: u64 = 256 << 20;
/// At least this share of all memory stays for the host.
const HOST_SHARE: u64 = 16;

/// This process's cgroup, in the hierarchy of version 2.
fn own() -> Option<PathBuf> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    Some(Path::new("/sys/fs/cgroup").join(groups.lines().find_map(|line| line.strip_prefix("0::/"))?))
}

/// The limits of the cgroups that `/proc/self/cgroup` lists as `groups`, and of those above them, in either version. A
/// container may have its own cgroup mounted in the place of the topmost.
pub(super) fn memory_limits(root: &Path, groups: &str) -> Vec<u64> {
    let mut limits = Vec::new();
    for (controllers, group) in groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
        let (top, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (root.join("memory"), "memory.limit_in_bytes")
            }
            _ => continue,
        };
        let limit = |group| fs::read_to_string(top.join(group).join(file)).ok()?.trim().parse::<u64>().ok();
        limits.extend(Path::new(group).ancestors().filter_map(limit));
    }
    limits
}

/// In a host: divides its cgroup between itself and its job, which may allocate `job_bytes`.
pub fn divide_if_delegated(job_bytes: u64) {
    let Some(group) = own().filter(|group| is_ours(group)) else { return };
    let all_bytes = memory::limit_bytes();
    let max_bytes =
        job_bytes.saturating_add(job_bytes / 2 + SLACK_BYTES).min(all_bytes - all_bytes / HOST_SHARE);
    match divide(&group, max_bytes) {
        Ok(()) => tracing::info!("jobs run in the cgroup {}", group.join(JOB_GROUP).display()),
        Err(error) => {
            tracing::warn!("jobs get no cgroup, since {} cannot be divided: {error}", group.display())
        }
    }
}

/// In a job's process: enters the cgroup that its host has made, if it has.
pub fn enter_job_group() {
    let group =
        own().filter(|group| group.ends_with(HOST_GROUP)).map(|group| group.with_file_name(JOB_GROUP));
    if let Some(group) = group.filter(|group| group.is_dir())
        && let Err(error) = enter(&group)
    {
        tracing::warn!("cannot enter the cgroup {}: {error}", group.display());
    }
}

fn is_ours(group: &Path) -> bool {
    let is_marked = |name| rustix::fs::getxattr(group, name, &mut [0; 8]).is_ok();
    let read = |name| fs::read_to_string(group.join(name)).unwrap_or_default();
    ["user.delegate", "trusted.delegate"].into_iter().any(is_marked)
        && read("cgroup.procs").trim() == process::id().to_string()
        && read("cgroup.controllers").split_whitespace().any(|controller| controller == "memory")
}

fn divide(group: &Path, max_bytes: u64) -> io::Result<()> {
    let [host, job] = [HOST_GROUP, JOB_GROUP].map(|name| group.join(name));
    // A cgroup that limits its children may hold no process itself.
    fs::create_dir_all(&host)?;
    enter(&host)?;
    fs::write(group.join("cgroup.subtree_control"), "+memory")?;
    fs::create_dir_all(&job)?;
    fs::write(job.join("memory.max"), max_bytes.to_string())?;
    fs::write(job.join("memory.oom.group"), "1")
}

fn enter(group: &Path) -> io::Result<()> {
    fs::write(group.join("cgroup.procs"), process::id().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_are_read_in_both_versions_up_to_the_top() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("a/memory.max", "7\n"),
            ("a/b/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "9\n"),
            ("memory/slurm/job/memory.limit_in_bytes", "5\n"),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), text).unwrap();
        }
        assert_eq!(memory_limits(root.path(), "0::/a/b\n"), [7]);
        assert_eq!(memory_limits(root.path(), "5:cpu:/a\n4:memory:/slurm/job/step\n0::/\n"), [5, 9]);
        assert_eq!(memory_limits(root.path(), "4:cpu,memory:/docker/unseen\n"), [9]);
    }
}
