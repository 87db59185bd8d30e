//! How much memory this process may use, and how it gets it.

use std::fs;
use std::path::Path;

/// `mi_option_purge_delay`, which the bindings do not name. Cargo.toml pins the version that numbers it so.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 3000;

/// Makes the allocator keep freed memory for a few seconds. Every step frees and reallocates tens of
/// megabytes of send buffers, and on a virtual machine faulting them back in costs more than sending them. A
/// longer delay would waste memory through fragmentation.
#[allow(unsafe_code)]
pub fn keep_between_steps() {
    // SAFETY: this stores one integer in the allocator's table of options, whose bounds it checks. It is
    // not thread safe, and is called before the process starts any thread.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, PURGE_DELAY_MS) }
}

/// Gives back what [`keep_between_steps`] has kept.
#[allow(unsafe_code)]
pub fn release() {
    // SAFETY: this takes no pointer, touches only memory that is free, and may be called from any thread.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Huge pages add about 40 MiB to a host, which a thousand hosts on one machine cannot spare.
pub fn avoid_huge_pages_if_scarce(memory_bytes: u64) {
    const SCARCE_BYTES: u64 = 512 << 20;
    if memory_bytes < SCARCE_BYTES {
        // A kernel that refuses has no huge pages to give.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// What jobs may allocate on this machine. The rest is for the allocator's own overhead, and for what a job takes
/// between passing its limit and being stopped.
pub fn job_limit_bytes() -> u64 {
    limit_bytes() / 5 * 4
}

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
