//! Measures what a job's processes use together, and says when that is too much.
//!
//! Control groups would be exact, but an unprivileged host usually cannot make one. This reads `/proc` instead, so a job
//! can be above a limit for as long as one poll takes.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytesize::ByteSize;

use crate::sandbox::bubblewrap::WRITABLE_FOLDERS;

/// How much processor time a job may use beyond its rate, such as for compiling.
const BURST_CPU_SECONDS: f64 = 60.0;
/// One poll counts as at most this many times the rate, so that one wrong reading cannot end a job.
const OVERUSE_COUNTED_MAX: f64 = 8.0;
/// About what the kernel needs for an empty file in memory.
const INODE_BYTES: u64 = 1024;
const USUAL_SOCKET_BUFFER_BYTES: u64 = 208 << 10;
/// Reading the mappings of a process with PyTorch takes about a millisecond, so they are read only this often.
const MAPPINGS_READ_EVERY: Duration = Duration::from_millis(500);

/// What all the processes of one sandbox may use together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Their memory, with the files that they write.
    pub memory_bytes: u64,
    /// The cores that they are meant to keep busy. They are killed if they keep using more than twice as many and two.
    pub cores: usize,
}

impl Limits {
    /// Processes and threads. The engine has a sleeping thread for each token chunk in flight.
    pub(crate) fn tasks_max(&self) -> usize {
        1024 + 128 * self.cores
    }

    fn admit_memory(&self, used_bytes: u64) -> Result<(), String> {
        if used_bytes <= self.memory_bytes {
            return Ok(());
        }
        let (used, limit) = (ByteSize(used_bytes), ByteSize(self.memory_bytes));
        Err(format!("passed its memory limit: it used {used}, and may use {limit}"))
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
    /// The processor time of each process at the last poll, without its children's.
    own_seconds: BTreeMap<u32, f64>,
    excess_cpu_seconds: f64,
    since_mappings: Duration,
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
        let other_bytes = host_bytes + file_bytes(&processes) + socket_bytes(&processes);
        let total = |bytes: fn(&Measured) -> u64| other_bytes + processes.iter().map(bytes).sum::<u64>();
        // The second measure counts the pages that forked processes share only once, but is slow to take.
        if total(|process| process.resident_bytes) > limits.memory_bytes {
            // If processes end during one reading, their shares pass to those that it has yet to read, and count twice.
            let readings = (0..2).map(|_| total(Measured::proportional_bytes));
            let used_bytes = readings.take_while(|&bytes| bytes > limits.memory_bytes).nth(1).unwrap_or(0);
            limits.admit_memory(used_bytes)?;
        }
        self.since_mappings += elapsed;
        if self.since_mappings >= MAPPINGS_READ_EVERY {
            self.since_mappings = Duration::ZERO;
            let shared_bytes = shared_bytes(&processes);
            if shared_bytes > 0
                && total(|process| process.resident_bytes) + shared_bytes > limits.memory_bytes
            {
                let reading = || {
                    shared_bytes
                        + total(|it| it.proportional_bytes().saturating_sub(it.share_of_shared_bytes()))
                };
                limits.admit_memory(reading().min(reading()))?;
            }
        }
        let used = self.cpu_seconds_used(&processes, elapsed);
        self.charge(used, elapsed, limits)
    }

    /// The processor time that the job has used in the time `elapsed` since the last poll.
    fn cpu_seconds_used(&mut self, processes: &[Measured], elapsed: Duration) -> f64 {
        // A child's time moves to its parent when it ends, and one poll may see it twice or not at all.
        let total = processes.iter().map(|process| process.own_seconds + process.reaped_seconds).sum();
        let counted = total - self.cpu_seconds.replace(total).unwrap_or(total);
        // It is lost if the parent ignores SIGCHLD. So a new process stands for all those that no poll has seen.
        let sample = |process: &Measured| match self.own_seconds.get(&process.pid) {
            Some(before) => process.own_seconds - before,
            None => elapsed.as_secs_f64() * process.busy_cores(),
        };
        let sampled: f64 = processes.iter().map(sample).sum();
        self.own_seconds = processes.iter().map(|process| (process.pid, process.own_seconds)).collect();
        f64::max(counted, sampled)
    }

    fn charge(&mut self, used: f64, elapsed: Duration, limits: &Limits) -> Result<(), String> {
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

/// The processor time of all that this process has started, without its own.
pub fn descendants_cpu_seconds() -> f64 {
    let mut unvisited = Vec::new();
    let mut seconds = Measured::read(std::process::id(), &mut unvisited).map_or(0.0, |it| it.reaped_seconds);
    while let Some(pid) = unvisited.pop() {
        seconds += Measured::read(pid, &mut unvisited).map_or(0.0, |it| it.own_seconds + it.reaped_seconds);
    }
    seconds
}

struct Measured {
    /// The folder in `/proc` of one of its threads. The first thread's says nothing once that thread has ended.
    folder: String,
    pid: u32,
    resident_bytes: u64,
    own_seconds: f64,
    reaped_seconds: f64,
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
        let ticks: Vec<f64> = times.filter_map(|ticks| ticks.parse().ok()).collect();
        let seconds =
            |ticks: &[f64]| ticks.iter().sum::<f64>() / rustix::param::clock_ticks_per_second() as f64;
        let (own, reaped) = ticks.split_at_checked(2)?;
        Some(Self { folder, pid, resident_bytes, own_seconds: seconds(own), reaped_seconds: seconds(reaped) })
    }

    /// The cores that it keeps busy at this moment: each thread that wants one, by the share of the time that it gets one.
    fn busy_cores(&self) -> f64 {
        let share = |thread: fs::DirEntry| {
            let read = |name: &str| read_lossy(&format!("{}/{name}", thread.path().display()));
            read("stat")?.rsplit_once(") ")?.1.strip_prefix('R')?;
            // A kernel that keeps no such times is taken to have a core for every thread.
            let times = read("schedstat").unwrap_or_default();
            let mut times =
                times.split_whitespace().filter_map(|nanoseconds| nanoseconds.parse::<f64>().ok());
            Some(times.next().zip(times.next()).map_or(1.0, |(ran, waited)| ran / (ran + waited).max(1.0)))
        };
        fs::read_dir(format!("/proc/{}/task", self.pid))
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(share)
            .sum()
    }

    fn proportional_bytes(&self) -> u64 {
        let page_tables = sum_of_sizes(&format!("{}/status", self.folder), &["VmPTE:"]);
        let shares =
            sum_of_sizes(&format!("{}/smaps_rollup", self.folder), &["Pss_Anon:", "Pss_Shmem:", "SwapPss:"]);
        // A process can forbid the second reading, and one that has just ended has neither.
        page_tables.map_or(0, |bytes| shares.map_or(self.resident_bytes, |shares| bytes + shares))
    }

    /// The part of `proportional_bytes` that `shared_bytes` counts too.
    fn share_of_shared_bytes(&self) -> u64 {
        let text = read_lossy(&format!("{}/smaps", self.folder)).unwrap_or_default();
        let (mut lines, mut kib) = (text.lines(), 0);
        while lines.any(|line| SharedMapping::parse(line).is_some()) {
            let share = lines.find_map(|line| line.strip_prefix("Pss:"));
            kib += share.and_then(|it| it.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0);
        }
        kib * 1024
    }
}

/// A mapping of shared memory that has no file. Its pages stay when they are dropped from every page table.
struct SharedMapping {
    addresses: Range<u64>,
    offset_bytes: u64,
    inode: u64,
}

impl SharedMapping {
    /// Takes a line of `maps`.
    fn parse(line: &str) -> Option<Self> {
        if !line.ends_with(" /dev/zero (deleted)") && !line.contains(" [anon_shmem:") {
            return None;
        }
        let (mut words, hex) = (line.split_whitespace(), |word| u64::from_str_radix(word, 16).ok());
        let (start, end) = words.next()?.split_once('-')?;
        let (offset_bytes, inode) = (hex(words.nth(1)?)?, words.nth(1)?.parse().ok()?);
        Some(Self { addresses: hex(start)?..hex(end)?, offset_bytes, inode })
    }
}

/// What the processes' shared mappings hold. Only root is told how much of one is in use, so for other hosts all of it counts.
fn shared_bytes(processes: &[Measured]) -> u64 {
    let mut by_inode = BTreeMap::new();
    for process in processes {
        let maps = read_lossy(&format!("{}/maps", process.folder)).unwrap_or_default();
        for SharedMapping { addresses: Range { start, end }, offset_bytes, inode } in
            maps.lines().filter_map(SharedMapping::parse)
        {
            let bytes = match fs::metadata(format!("/proc/{}/map_files/{start:x}-{end:x}", process.pid)) {
                Ok(file) => 512 * file.blocks(),
                Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                    offset_bytes + end - start
                }
                Err(_) => 0,
            };
            let most: &mut u64 = by_inode.entry(inode).or_default();
            *most = bytes.max(*most);
        }
    }
    by_inode.values().sum()
}

/// What the sandboxes' own file systems hold.
fn file_bytes(processes: &[Measured]) -> u64 {
    let device = |path: &str| fs::metadata(path).map(|metadata| metadata.dev()).ok();
    let mut seen: Vec<_> = WRITABLE_FOLDERS.map(device).into();
    // While bubblewrap sets a sandbox up, its root is not yet the sandbox's.
    let roots = processes.iter().map(|process| format!("{}/root", process.folder));
    let roots = roots.filter(|root| {
        device(&format!("{root}{}", crate::sandbox::bubblewrap::SUPPORT_FOLDER)) == device(root)
    });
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

/// The most that the sandboxes' sockets can hold. Each sandbox has a network of its own, whose count includes the sockets that
/// are closed or in transit. Their buffers cannot be enlarged, and the last write may fill one about twice.
fn socket_bytes(processes: &[Measured]) -> u64 {
    let network = |folder: &str| fs::read_link(format!("{folder}/ns/net")).ok();
    let number = |path: &str| read_lossy(path)?.split_whitespace().find_map(|it| it.parse::<u64>().ok());
    let mut seen = vec![network("/proc/self"), None];
    let mut sockets = 0;
    for Measured { folder, .. } in processes {
        let network = network(folder);
        if !seen.contains(&network) {
            seen.push(network);
            sockets += number(&format!("{folder}/net/sockstat")).unwrap_or(0);
        }
    }
    sockets * 2 * number("/proc/sys/net/core/wmem_default").unwrap_or(USUAL_SOCKET_BUFFER_BYTES)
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
        let limits = Limits { memory_bytes: 0, cores: 0 };
        let seconds_until_killed = |cores: f64| {
            let mut meter = Meter::default();
            (1..1000).find(|_| meter.charge(cores, Duration::from_secs(1), &limits).is_err())
        };
        assert_eq!(seconds_until_killed(2.0), None);
        assert_eq!(seconds_until_killed(3.0), Some(61));
    }

    #[test]
    fn brief_children_that_nobody_reaps_are_counted() {
        // They use 3 s between them. Reading the pipe waits for each without reaping it.
        let source = "
import os, signal, time
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
for _ in range(300):
    ended, alive = os.pipe()
    if os.fork() == 0:
        while time.process_time() < 0.01: pass
        os._exit(0)
    os.close(alive), os.read(ended, 1), os.close(ended)";
        let mut python = std::process::Command::new("python3").args(["-c", source]).spawn().unwrap();
        let (mut meter, mut used, mut polled_at) = (Meter::default(), 0.0, std::time::Instant::now());
        while python.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(100));
            let mut children = Vec::new();
            let parent = Measured::read(python.id(), &mut children);
            let children = children.into_iter().filter_map(|pid| Measured::read(pid, &mut Vec::new()));
            let elapsed = std::mem::replace(&mut polled_at, std::time::Instant::now()).elapsed();
            used += meter.cpu_seconds_used(&Vec::from_iter(children.chain(parent)), elapsed).max(0.0);
        }
        assert!(used > 1.2, "only {used} s were counted");
    }
}
