//! How much memory this process may use, and how it gets it.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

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
    (limits.chain(granted_bytes(|name| std::env::var(name).ok()?.parse().ok(), ask_about_slurm_step)))
        .fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}

/// What a scheduler has granted, by the numbers in the environment and by Slurm's account of this `step`. It need not
/// enforce that with a cgroup.
fn granted_bytes(variable: impl Fn(&str) -> Option<u64>, step: impl Fn() -> Option<String>) -> Option<u64> {
    let cpus = variable("SLURM_CPUS_ON_NODE");
    let by_cpus = || variable("SLURM_MEM_PER_CPU")?.checked_mul(cpus?);
    let of_allocation =
        variable("SLURM_MEM_PER_NODE").or_else(by_cpus).map(|mib| mib.saturating_mul(1 << 20));
    // This variable is set by our Ray task, and by a task of a Slurm step.
    let of_step = variable("TRIMTAB_MEMORY_BYTES")
        .or_else(|| step_bytes_on_this_node(&step()?, cpus, variable("SLURM_MEM_PER_CPU")));
    // To Slurm, 0 is the whole machine.
    [of_allocation, of_step].into_iter().flatten().filter(|&bytes| bytes > 0).min()
}

/// A step's environment has at most the memory of its allocation, so only `scontrol` knows its own.
fn ask_about_slurm_step() -> Option<String> {
    static ANSWER: LazyLock<Option<String>> = LazyLock::new(|| {
        let step =
            format!("{}.{}", std::env::var("SLURM_JOB_ID").ok()?, std::env::var("SLURM_STEP_ID").ok()?);
        String::from_utf8(Command::new("scontrol").args(["show", "step", &step]).output().ok()?.stdout).ok()
    });
    ANSWER.clone()
}

/// Reads a field such as `TRES=cpu=4,mem=1.50G,node=2`, for a node that has `cpus` of those processors.
fn step_bytes_on_this_node(step: &str, cpus: Option<u64>, allocated_mib_per_cpu: Option<u64>) -> Option<u64> {
    let resources = step.split_whitespace().find_map(|field| field.strip_prefix("TRES="))?;
    let text = |key| resources.split(',').find_map(|it: &str| it.strip_prefix(key));
    let count = |key| text(key)?.parse::<f64>().ok();
    let in_unit =
        |(unit, power)| Some(text("mem=")?.strip_suffix(unit)?.parse::<f64>().ok()? * 1024f64.powi(power));
    let mib = ['M', 'G', 'T'].into_iter().zip(0..).find_map(in_unit)?;
    // It does not say whether the memory is divided by nodes or by processors, unless that is just what its processors were
    // allocated, to the digits that are printed.
    let allocated = allocated_mib_per_cpu.zip(count("cpu=")).map(|(each, all)| each as f64 * all);
    let is_by_cpus = allocated.is_some_and(|allocated| (allocated / mib - 1.0).abs() < 0.01);
    let by_cpus = cpus.zip(count("cpu=")).map_or(mib, |(here, all)| mib * here as f64 / all);
    let mib = if is_by_cpus { by_cpus } else { by_cpus.min(mib / count("node=")?) };
    // A node whose memory is not configured counts as having 1 MiB.
    (mib > 1.0).then_some((mib as u64) << 20)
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
        let with = |set: &[(&str, u64)]| {
            granted_bytes(|name| set.iter().find(|it| it.0 == name).map(|it| it.1), || None)
        };
        assert_eq!([with(&[]), with(&[("SLURM_MEM_PER_NODE", 0)])], [None; 2]);
        assert_eq!(with(&[("SLURM_MEM_PER_NODE", 1024)]), Some(1 << 30));
        assert_eq!(with(&[("SLURM_MEM_PER_CPU", 1024), ("SLURM_CPUS_ON_NODE", 8)]), Some(8 << 30));
        assert_eq!(with(&[("SLURM_MEM_PER_NODE", 1024), ("TRIMTAB_MEMORY_BYTES", 5)]), Some(5));
    }

    #[test]
    fn the_larger_node_of_an_uneven_slurm_step_has_the_memory_of_all_its_processors() {
        let set = [("SLURM_MEM_PER_CPU", 200), ("SLURM_CPUS_ON_NODE", 3)];
        let step = || Some("TRES=cpu=4,mem=800M,node=2".to_owned());
        let bytes = granted_bytes(|name| set.iter().find(|it| it.0 == name).map(|it| it.1), step);
        assert_ne!(bytes, Some(400 << 20), "it has only an even share");
        assert_eq!(bytes, Some(600 << 20));
    }

    #[test]
    fn a_slurm_step_has_its_own_grant() {
        let mib = |tres, cpus| {
            step_bytes_on_this_node(&format!("Nodes=1\n TRES={tres} A=b"), Some(cpus), None)
                .map(|it| it >> 20)
        };
        assert_eq!(mib("cpu=1,mem=700M,node=1", 1), Some(700));
        assert_eq!([1, 3].map(|cpus| mib("cpu=4,mem=1.50G,node=2", cpus)), [Some(384), Some(768)]);
        assert_eq!(
            ["cpu=1,mem=0,node=1", "cpu=1,mem=1M,node=1", "cpu=1,node=1"].map(|it| mib(it, 1)),
            [None; 3]
        );
    }
}
