//! How much memory this process may use.

use std::fs;
use std::path::Path;

/// The machine's memory, or less if a container, Slurm or systemd has set a limit.
pub fn limit_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limit = |group: &Path| {
        fs::read_to_string(Path::new("/sys/fs/cgroup").join(group).join("memory.max"))
            .ok()?
            .trim()
            .parse()
            .ok()
    };
    Path::new(group)
        .ancestors()
        .filter_map(limit)
        .fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}
