//! The memory of job processes that were killed and have not gone.
//!
//! A thread that the kernel cannot interrupt, as on some FUSE mounts, keeps all of its process's memory until the mount
//! answers. Invariant: the host offers that memory to nobody meanwhile.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Any other process has given its memory back by then.
const EXIT_GRACE: Duration = Duration::from_secs(2);

/// Each process's folder in `/proc`, which never passes on to another with its id, and when it was killed. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Leftovers(Arc<Mutex<Vec<(File, Instant)>>>);

/// Drop this when its process has ended or is killed.
pub(super) struct Watched(Leftovers, Option<File>);

impl Leftovers {
    pub(super) fn watch(&self, pid: Option<u32>) -> Watched {
        Watched(self.clone(), pid.and_then(|pid| File::open(format!("/proc/{pid}")).ok()))
    }

    /// What they leave of `memory_bytes`.
    pub fn leave_of(&self, mut memory_bytes: u64) -> u64 {
        self.0.lock().retain(|(folder, killed_at)| {
            killed_at.elapsed() < EXIT_GRACE
                || held_bytes(folder)
                    .inspect(|held| memory_bytes = memory_bytes.saturating_sub(*held))
                    .is_some()
        });
        memory_bytes
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.0.0.lock().extend(self.1.take().map(|folder| (folder, Instant::now())));
    }
}

/// `None` once the process has no memory. Only the threads that are left can tell, and the first need not be among them.
fn held_bytes(folder: &File) -> Option<u64> {
    fs::read_dir(format!("/proc/self/fd/{}/task", folder.as_raw_fd())).ok()?.find_map(|thread| {
        let status = fs::read_to_string(thread.ok()?.path().join("status")).ok()?;
        let kib = |name| {
            status
                .lines()
                .find_map(|line| line.strip_prefix(name)?.trim_end_matches("kB").trim().parse::<u64>().ok())
        };
        Some((kib("RssAnon:")? + kib("RssShmem:")?) << 10)
    })
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    /// A process that nobody has killed stands in for one that cannot die.
    #[tokio::test(start_paused = true)]
    async fn a_killed_process_counts_until_it_is_gone() {
        let script = "held=$(head -c 20000000 /dev/zero | tr '\\0' x); echo; read line";
        let mut child = Command::new("sh")
            .args(["-c", script])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let (leftovers, all) = (Leftovers::default(), 1 << 30);
        drop(leftovers.watch(Some(child.id())));
        assert_eq!(leftovers.leave_of(all), all);
        tokio::time::advance(EXIT_GRACE).await;
        assert!(leftovers.leave_of(all) < all - 10_000_000);
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(leftovers.leave_of(all), all);
        assert!(leftovers.0.lock().is_empty());
    }
}
