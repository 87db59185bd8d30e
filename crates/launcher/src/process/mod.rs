//! What every long-running trimtab process does as it starts, and how one process finds and ends another.

pub mod parent_watch;
pub mod presence;

use std::fs;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

/// Raises the limit on open files as far as it goes. The usual 1,024 is too few for a large pool's sockets.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

/// This machine's host name.
pub fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Sends a signal to a process, which may have ended already.
pub fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) {
        let _ = kill_process(pid, signal);
    }
}

/// Whether a process on this machine has not yet ended.
pub fn exists(pid: u32) -> bool {
    state(pid).is_some_and(|state| !matches!(state, 'Z' | 'X'))
}

/// Whether a process on this machine has ended, or is bound to: it has been sent SIGKILL, or has begun to exit. Its parent may
/// not be told for a while yet.
pub fn is_ending(pid: u32) -> bool {
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    // An exit gives up the memory first.
    has_signal(&status, "ShdPnd:", Signal::KILL) || !status.lines().any(|line| line.starts_with("VmSize:"))
}

/// Whether a process on this machine has a handler for a signal.
pub fn catches(pid: u32, signal: Signal) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| has_signal(&status, "SigCgt:", signal))
}

fn has_signal(status: &str, field: &str, signal: Signal) -> bool {
    let mask =
        status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix(field)?.trim(), 16).ok());
    mask.unwrap_or(0) >> (signal.as_raw() - 1) & 1 == 1
}

/// Whether a process on this machine is stopped by a signal.
pub fn is_frozen(pid: u32) -> bool {
    state(pid) == Some('T')
}

fn state(pid: u32) -> Option<char> {
    // The state follows the program's name, which is in brackets and may hold anything.
    fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}
