//! Pid files with locks. Each host, server and etcd member has a presence file, which its live process locks.
//!
//! - The kernel releases the lock when its holder dies, so the pid of a locked file is never stale. It
//!   means something only on the same machine, and in the same pid namespace.
//! - Two processes cannot run under one id, whoever started them. A person can therefore restart a process by
//!   hand while the supervisor tries to do the same.
//! - These are POSIX locks, which can be tested without being taken and which work over NFS. Closing *any*
//!   handle of the file releases the lock, so a process must never open its own presence file a second time.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, fcntl_getlk};
use serde::{Deserialize, Serialize};

use super::machine_name;

/// Long enough for a process that was just killed to finish dying.
const HANDOVER: Duration = Duration::from_secs(2);

/// The content of a presence file. One that is written by hand names only the machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Presence {
    /// The process that does the work.
    #[serde(default)]
    pub pid: u32,
    /// The process that holds the lock: the same one, or its parent.
    #[serde(default)]
    pub holder_pid: u32,
    /// The host name of its machine.
    pub machine: String,
    /// Slurm's name for that machine, which need not resemble its host name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slurm_node: Option<String>,
    /// The boot and the pid namespace in which its pids hold. Earlier versions did not say.
    #[serde(default)]
    pub pid_namespace: Option<String>,
    /// Where it listens, if it does.
    #[serde(default)]
    pub address: String,
}

impl Presence {
    /// The live process that holds `file`. One that has only just started may not be visible yet.
    pub fn of(file: &Path) -> Option<Self> {
        Self::in_file(&open_if_held(file)?)
    }

    fn in_file(file: &File) -> Option<Self> {
        parse(&io::read_to_string(file).ok()?)
    }

    /// The last process that held `file`, alive or not.
    pub fn last(file: &Path) -> Option<Self> {
        parse(&fs::read_to_string(file).ok()?)
    }

    /// Whether its pids mean the same processes to us.
    pub fn is_here(&self) -> bool {
        self.machine == machine_name()
            && self.pid_namespace.as_ref().is_none_or(|theirs| *theirs == pid_namespace())
    }

    /// Whether it names this machine, by any of that one's names.
    pub fn names_this_machine(&self) -> bool {
        let ours = [Some(machine_name()), slurm_node()];
        let is_ours = |name: &String| ours.iter().flatten().any(|it| short_name(it) == short_name(name));
        is_ours(&self.machine) || self.slurm_node.iter().any(is_ours)
    }
}

/// A host name without its domain.
pub(crate) fn short_name(machine: &str) -> &str {
    machine.split_once('.').map_or(machine, |(name, _)| name)
}

fn slurm_node() -> Option<String> {
    std::env::var("SLURMD_NODENAME").ok()
}

fn pid_namespace() -> String {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/pid").unwrap_or_default().display())
}

/// Whether another process holds the lock on `file`.
pub fn is_taken(file: &Path) -> bool {
    open_if_held(file).is_some()
}

/// Erases where the last holder of `file` ran, and says whether it had one. Fails if a process holds it.
pub fn clear(file: &Path) -> io::Result<bool> {
    if Presence::last(file).is_none() {
        return Ok(false);
    }
    let held = File::options().write(true).open(file)?;
    fcntl_lock(&held, FlockOperation::NonBlockingLockExclusive).map_err(|_| {
        io::Error::other(format!("{} is still locked; stop its process, and try again", file.display()))
    })?;
    held.set_len(0).and_then(|()| held.sync_all()).map(|()| true)
}

/// Those in `folder` that last ran on this machine, and do not run now. The caller must hold none of its files.
pub fn absent_from_this_machine(folder: &Path) -> Vec<String> {
    let is_absent = |file: &Path| {
        Presence::last(file).is_some_and(|last| last.machine == machine_name()) && !is_taken(file)
    };
    let files = fs::read_dir(folder).into_iter().flatten().flatten().filter(|file| is_absent(&file.path()));
    files.filter_map(|file| file.file_name().into_string().ok()).collect()
}

/// Whether `file` is as [`clear`] has left it, as opposed to unreadable.
pub fn is_cleared(file: &Path) -> bool {
    fs::read(file).is_ok_and(|text| text.is_empty())
}

fn open_if_held(file: &Path) -> Option<File> {
    let file = File::open(file).ok()?;
    fcntl_getlk(&file, &FlockType::WriteLock.into()).ok()?.map(|_| file)
}

/// Only the first line is read, because an announcement overwrites one that may have been longer.
fn parse(text: &str) -> Option<Presence> {
    serde_json::from_str(text.lines().next()?).ok()
}

/// This process's lock on a presence file. Dropping it releases the lock.
pub struct Claim {
    file: File,
    slurm_node: Option<String>,
}

impl Claim {
    /// Locks the file, or fails if another process holds it.
    pub fn take(path: &Path, address: &str) -> io::Result<Self> {
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        let file = File::options().create(true).write(true).truncate(false).open(path).map_err(named)?;
        let deadline = Instant::now() + HANDOVER;
        while let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
            if Instant::now() > deadline {
                let running = |other: Presence| {
                    io::Error::other(format!(
                        "this is already running, as pid {} on {}",
                        other.pid, other.machine
                    ))
                };
                return Err(named(Presence::of(path).map_or(error.into(), running)));
            }
            sleep(Duration::from_millis(10));
        }
        // A process that is started by hand is not told.
        let known = || Presence::in_file(&file).filter(|last| last.machine == machine_name())?.slurm_node;
        let claim = Self { slurm_node: slurm_node().or_else(known), file };
        claim.announce(std::process::id(), address).map_err(named)?;
        // A file that a loss of power had left empty would release its host from this machine.
        let _ = claim.file.sync_all();
        Ok(claim)
    }

    /// Says which process does the work, and where it listens.
    pub fn announce(&self, pid: u32, address: &str) -> io::Result<()> {
        let presence = Presence {
            pid,
            holder_pid: std::process::id(),
            machine: machine_name(),
            slurm_node: self.slurm_node.clone(),
            pid_namespace: Some(pid_namespace()),
            address: address.to_owned(),
        };
        self.file.write_all_at(format!("{}\n", serde_json::to_string(&presence)?).as_bytes(), 0)
    }
}
