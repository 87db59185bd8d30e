//! Measures what a job's processes use together, and says when that is too much.
//!
//! Control groups would be exact, but an unprivileged host usually cannot make one. This reads `/proc` instead, so a job
//! can be above a limit for as long as one poll takes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytesize::ByteSize;

use crate::bubblewrap::WRITABLE_FOLDERS;

/// How much processor time a job may use beyond its rate, such as for compiling.
const BURST_CPU_SECONDS: f64 = 60.0;
/// One poll counts as at most this many times the rate, so that one wrong reading cannot end a job.
const OVERUSE_COUNTED_MAX: f64 = 8.0;
/// About what the kernel needs for an empty file in memory.
const INODE_BYTES: u64 = 1024;

/// What all the processes of one sandbox may use together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Their memory, with the files that they write.
    pub memory_bytes: u64,
    /// The cores that they are meant to keep busy. They are killed if they keep using more than twice as many and two.
    pub cores: usize,
    /// Whether they may use the machine's NVIDIA GPUs.
    pub cuda: bool,
}

impl Limits {
    /// Processes and threads. The engine has a sleeping thread for each token chunk in flight.
    pub(crate) fn tasks_max(&self) -> usize {
        1024 + 128 * self.cores
    }

    fn processes_max(&self) -> usize {
        64 + 8 * self.cores
    }

    fn busy_cores_max(&self) -> usize {
        2 * self.cores + 2
    }
}

/// Follows one sandbox's use over time.
#[derive(Default)]
pub(crate) struct Meter {
    cpu_seconds: Option<f64>,
    excess_cpu_seconds: f64,
}

impl Meter {
    /// Measures `roots` and their descendants, `elapsed` after the last call. Says which limit they have passed.
    pub fn check(
        &mut self,
        roots: &[u32],
        host_bytes: u64,
        elapsed: Duration,
        limits: &Limits,
    ) -> Result<(), String> {
        let mut processes: Vec<Measured> = Vec::new();
        let mut unvisited = roots.to_vec();
        while let Some(pid) = unvisited.pop() {
            processes.extend(Measured::read(pid, &mut unvisited));
            if processes.len() + unvisited.len() > limits.processes_max() {
                return Err(format!("started more than {} processes", limits.processes_max()));
            }
        }
        let other_bytes = host_bytes + file_bytes(&processes);
        let total = |bytes: fn(&Measured) -> u64| other_bytes + processes.iter().map(bytes).sum::<u64>();
        // The second measure counts the pages that forked processes share only once, but is slow to take.
        if total(|process| process.resident_bytes) > limits.memory_bytes {
            // If processes end during one reading, their shares pass to those that it has yet to read, and count twice.
            let readings = (0..2).map(|_| total(Measured::proportional_bytes));
            let used_bytes = readings.take_while(|&bytes| bytes > limits.memory_bytes).nth(1).unwrap_or(0);
            if used_bytes > limits.memory_bytes {
                let (used, limit) = (ByteSize(used_bytes), ByteSize(limits.memory_bytes));
                return Err(format!("passed its memory limit: it used {used}, and may use {limit}"));
            }
        }
        self.charge(processes.iter().map(|process| process.cpu_seconds).sum(), elapsed, limits)
    }

    fn charge(&mut self, cpu_seconds: f64, elapsed: Duration, limits: &Limits) -> Result<(), String> {
        // A child's time moves to its parent when it ends, and one poll may see it twice or not at all.
        let used = cpu_seconds - self.cpu_seconds.replace(cpu_seconds).unwrap_or(cpu_seconds);
        let most = elapsed.as_secs_f64() * limits.busy_cores_max() as f64 * OVERUSE_COUNTED_MAX;
        let used = used.clamp(0.0, most);
        let allowed = elapsed.as_secs_f64() * limits.busy_cores_max() as f64;
        self.excess_cpu_seconds = (self.excess_cpu_seconds + used - allowed).max(0.0);
        if self.excess_cpu_seconds > BURST_CPU_SECONDS {
            return Err(format!("kept more than {} cores busy", limits.busy_cores_max()));
        }
        Ok(())
    }
}

struct Measured {
    /// The folder in `/proc` of one of its threads. The first thread's says nothing once that thread has ended.
    folder: String,
    resident_bytes: u64,
    cpu_seconds: f64,
}

impl Measured {
    /// `None` if the process has ended.
    fn read(pid: u32, children: &mut Vec<u32>) -> Option<Self> {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        let threads: Vec<String> = threads.map(|thread| thread.path().display().to_string()).collect();
        for thread in &threads {
            let list = fs::read_to_string(format!("{thread}/children")).unwrap_or_default();
            children.extend(list.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
        }
        let (folder, resident_bytes) = threads.into_iter().find_map(|thread| {
            let bytes =
                sum_of_sizes(&format!("{thread}/status"), &["RssAnon:", "RssShmem:", "VmSwap:", "VmPTE:"]);
            Some((thread, bytes?))
        })?;
        // The name comes first, and may hold anything. Then come its own times and those of the children it has reaped.
        let stat = read_lossy(&format!("/proc/{pid}/stat"))?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(4);
        let ticks: u64 = times.filter_map(|ticks| ticks.parse::<u64>().ok()).sum();
        let cpu_seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { folder, resident_bytes, cpu_seconds })
    }

    fn proportional_bytes(&self) -> u64 {
        let page_tables = sum_of_sizes(&format!("{}/status", self.folder), &["VmPTE:"]);
        let shares =
            sum_of_sizes(&format!("{}/smaps_rollup", self.folder), &["Pss_Anon:", "Pss_Shmem:", "SwapPss:"]);
        // A process can forbid the second reading, and one that has just ended has neither.
        page_tables.map_or(0, |bytes| shares.map_or(self.resident_bytes, |shares| bytes + shares))
    }
}

/// What the sandboxes' own file systems hold.
fn file_bytes(processes: &[Measured]) -> u64 {
    let device = |path: &str| fs::metadata(path).map(|metadata| metadata.dev()).ok();
    let mut seen: Vec<_> = WRITABLE_FOLDERS.map(device).into();
    // While bubblewrap sets a sandbox up, its root is not yet the sandbox's.
    let roots = processes.iter().map(|process| format!("{}/root", process.folder));
    let roots =
        roots.filter(|root| device(&format!("{root}{}", crate::bubblewrap::SUPPORT_FOLDER)) == device(root));
    let folders = roots.flat_map(|root| WRITABLE_FOLDERS.map(|folder| format!("{root}{folder}")));
    let is_new = |folder: &String| {
        let device = device(folder);
        !seen.contains(&device) && {
            seen.push(device);
            true
        }
    };
    let sizes = folders.filter(is_new).filter_map(|folder| rustix::fs::statvfs(folder).ok());
    sizes
        .map(|size| {
            (size.f_blocks - size.f_bfree) * size.f_frsize + (size.f_files - size.f_ffree) * INODE_BYTES
        })
        .sum()
}

/// Adds up the lines of a file in `/proc` that begin with one of `names`. `None` if the first is not there.
fn sum_of_sizes(path: &str, names: &[&str]) -> Option<u64> {
    let text = read_lossy(path)?;
    let kib = |name: &&str| {
        let value = text.lines().find_map(|line| line.strip_prefix(name))?;
        value.split_whitespace().next()?.parse::<u64>().ok()
    };
    kib(&names[0]).map(|_| names.iter().filter_map(kib).sum::<u64>() * 1024)
}

/// A process could otherwise hide, by giving itself a name that is not UTF-8.
fn read_lossy(path: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processor_time_is_limited_only_when_it_stays_above_the_rate() {
        let limits = Limits { memory_bytes: 0, cores: 0, cuda: false };
        let seconds_until_killed = |cores: f64| {
            let mut meter = Meter::default();
            (0..1000)
                .find(|&now| meter.charge(cores * f64::from(now), Duration::from_secs(1), &limits).is_err())
        };
        assert_eq!(seconds_until_killed(2.0), None);
        assert_eq!(seconds_until_killed(3.0), Some(61));
    }
}
