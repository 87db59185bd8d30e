//! How much memory this process may use, and how it gets it.

use std::fs;
use std::path::Path;

use trimtab_host::MemoryMeter;

/// Options that the bindings do not name. Cargo.toml pins the version that numbers them so.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const ALLOW_THP: libmimalloc_sys::mi_option_t = 43;
/// Huge pages waste some memory, so a job that may use less than this asks for none.
const HUGE_PAGES_FROM_LIMIT_BYTES: u64 = 8 << 30;
/// How long freed memory is kept. The longer time saves page faults, and wastes some memory through fragmentation.
const PURGE_DELAY_SHORT_MS: std::ffi::c_long = 3000;
const PURGE_DELAY_LONG_MS: std::ffi::c_long = 60_000;
/// A job that has more than this in use gets the shorter time, once its process has come near its limit.
const SMALL_JOB_BYTES: u64 = 512 << 20;
/// A host that has less than this does without huge pages, and one with less than twice this gets the shorter time.
const SCARCE_BYTES: u64 = 512 << 20;
/// Fragmentation grows slowly, so all free memory is given back only this often.
const RELEASE_EVERY_STEPS: u64 = 256;

/// Makes the allocator keep freed memory for a few seconds. Every step frees and reallocates tens of
/// megabytes of send buffers, and on a virtual machine faulting them back in costs more than sending them.
pub fn keep_between_steps() {
    set_option(PURGE_DELAY, PURGE_DELAY_SHORT_MS);
}

/// Call it before the first allocation. Huge pages would make a small process larger and slower to start.
pub fn begin_with_small_pages() {
    set_option(ALLOW_THP, 0);
}

/// Asks for transparent huge pages for the memory that the allocator has yet to reserve, which is all beyond the first
/// gibibyte. A large job takes gigabytes of activations afresh in each step, and would fault them in page by page.
pub fn grow_with_huge_pages(limit_bytes: u64) {
    set_option(ALLOW_THP, (limit_bytes >= HUGE_PAGES_FROM_LIMIT_BYTES).into());
}

/// Adapts the allocator to the job that has just computed `step`.
#[allow(unsafe_code)]
pub fn after_step(step: u64, meter: &MemoryMeter) {
    set_option(PURGE_DELAY, purge_delay_ms(meter, peak_resident_bytes));
    if step.is_multiple_of(RELEASE_EVERY_STEPS) {
        // SAFETY: this takes no pointer, touches only memory that is free, and may be called from any thread.
        unsafe { libmimalloc_sys::mi_collect(true) }
    }
}

/// A large job takes gigabytes of activations afresh in each step, and clearing those pages costs up to a tenth of its time.
fn purge_delay_ms(meter: &MemoryMeter, peak_resident_bytes: impl Fn() -> Option<u64>) -> std::ffi::c_long {
    let has_room = (meter.live_bytes)() < SMALL_JOB_BYTES
        || peak_resident_bytes().is_some_and(|peak_bytes| peak_bytes < meter.limit_bytes / 4 * 3);
    if has_room && meter.limit_bytes >= 2 * SCARCE_BYTES { PURGE_DELAY_LONG_MS } else { PURGE_DELAY_SHORT_MS }
}

fn peak_resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    Some(status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Lets other threads use what this one's heap has free. Only a heap's own thread can, and one that reads and writes files
/// allocates too seldom to do it by itself. Each of those would keep over ten megabytes.
#[allow(unsafe_code)]
pub fn release_thread_memory() {
    // SAFETY: this takes no pointer, touches only memory that is free, and may be called from any thread.
    unsafe { libmimalloc_sys::mi_collect(false) }
}

#[allow(unsafe_code)]
fn set_option(option: libmimalloc_sys::mi_option_t, value: std::ffi::c_long) {
    // SAFETY: this stores one aligned integer in the allocator's table of options, whose bounds it checks. A thread
    // that reads it meanwhile gets the old value or the new one.
    unsafe { libmimalloc_sys::mi_option_set_default(option, value) }
}

/// Some kernels give huge pages unasked. They add about 40 MiB to a host, which a thousand hosts on one machine cannot spare.
pub fn avoid_huge_pages_if_scarce(memory_bytes: u64) {
    if memory_bytes < SCARCE_BYTES {
        // A kernel that refuses has no huge pages to give.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// What jobs may allocate on this machine. The rest is for the allocator's own overhead, and for the host, through
/// which other hosts' copies pass.
pub fn job_limit_bytes() -> u64 {
    limit_bytes() / 5 * 4
}

/// The machine's memory, or less if a container, systemd, Slurm or Ray has set a limit.
pub fn limit_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = super::cgroup::memory_limits(Path::new("/sys/fs/cgroup"), &groups).into_iter();
    (limits.chain(granted_bytes(|name| std::env::var(name).ok()?.parse().ok())))
        .fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}

/// What the numbers in the environment say that a scheduler has granted. It need not enforce that with a cgroup.
fn granted_bytes(variable: impl Fn(&str) -> Option<u64>) -> Option<u64> {
    let by_cpus = || variable("SLURM_MEM_PER_CPU")?.checked_mul(variable("SLURM_CPUS_ON_NODE")?);
    let of_slurm = variable("SLURM_MEM_PER_NODE").or_else(by_cpus).map(|mib| mib.saturating_mul(1 << 20));
    // To Slurm, 0 is the whole machine. The other variable is set by our Ray task, and by a task of a Slurm step.
    [of_slurm, variable("TRIMTAB_MEMORY_BYTES")].into_iter().flatten().filter(|&bytes| bytes > 0).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_job_keeps_freed_memory_only_while_it_is_far_from_its_limit() {
        let meter = &MemoryMeter { limit_bytes: 24 << 30, live_bytes: || 4 << 30 };
        assert_eq!(purge_delay_ms(meter, peak_resident_bytes), PURGE_DELAY_LONG_MS);
        assert_eq!(purge_delay_ms(meter, || Some(19 << 30)), PURGE_DELAY_SHORT_MS);
        assert_eq!(purge_delay_ms(meter, || None), PURGE_DELAY_SHORT_MS);
    }

    #[test]
    fn slurm_and_ray_limit_the_memory_without_a_cgroup() {
        let with =
            |set: &[(&str, u64)]| granted_bytes(|name| set.iter().find(|it| it.0 == name).map(|it| it.1));
        assert_eq!([with(&[]), with(&[("SLURM_MEM_PER_NODE", 0)])], [None; 2]);
        assert_eq!(with(&[("SLURM_MEM_PER_NODE", 1024)]), Some(1 << 30));
        assert_eq!(with(&[("SLURM_MEM_PER_CPU", 1024), ("SLURM_CPUS_ON_NODE", 8)]), Some(8 << 30));
        assert_eq!(with(&[("SLURM_MEM_PER_NODE", 1024), ("TRIMTAB_MEMORY_BYTES", 5)]), Some(5));
    }
}
