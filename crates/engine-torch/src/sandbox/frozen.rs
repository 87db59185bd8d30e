//! Notices a job's process that has been stopped, as by SIGSTOP or a debugger, and that its host would wait for in vain.
//!
//! Invariant: time is counted in looks, so a host that was frozen together with its workers does not blame them.

use std::fs;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Far longer than a profiler stops a process for.
pub(crate) const FROZEN_AFTER_LOOKS: u32 = 15;
/// Above any limit on a sandbox's processes that a host can have cores for.
const PROCESSES_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct FrozenWatch {
    looked_at: Option<Instant>,
    stopped_looks: u32,
}

impl FrozenWatch {
    /// Whether one of `roots` or their descendants has been stopped at every look for too long.
    pub fn is_frozen(&mut self, roots: &[u32]) -> bool {
        if self.looked_at.is_some_and(|at| at.elapsed() < LOOK_EVERY) {
            return false;
        }
        self.looked_at = Some(Instant::now());
        self.stopped_looks = if is_any_stopped(roots.to_vec()) { self.stopped_looks + 1 } else { 0 };
        self.stopped_looks > FROZEN_AFTER_LOOKS
    }
}

fn is_any_stopped(mut unvisited: Vec<u32>) -> bool {
    for _ in 0..PROCESSES_MAX {
        let Some(pid) = unvisited.pop() else { break };
        // The state follows the name, which may hold anything.
        let stat = fs::read(format!("/proc/{pid}/stat")).unwrap_or_default();
        if matches!(stat.rsplit(|&byte| byte == b')').next(), Some([b' ', b'T' | b't', ..])) {
            return true;
        }
        // Workers are forked by their parent's first thread.
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
        unvisited.extend(children.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
    }
    false
}
