//! The arguments with which bubblewrap builds a sandbox.
//!
//! Invariants:
//! - The sandbox starts empty, and whatever it shows of the machine is named here and is read-only.
//! - All that a job can write to is in memory, is bounded, and vanishes with the sandbox. So does the job's code, which
//!   is never written to the host's disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::{OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{MemfdFlags, memfd_create};

use crate::sandbox::{Environment, Limits, seccomp};
use trimtab_model::torch::Files;

pub(crate) const CODE_FOLDER: &str = "/job";
pub(crate) const SUPPORT_FOLDER: &str = "/trimtab";
pub(crate) const WRITABLE_FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];
/// Descriptors 0 to 2 are the standard streams.
pub(crate) const FIRST_DESCRIPTOR: RawFd = 3;

/// Shared libraries, the compiler that `torch.compile` calls, and what PyTorch reads to learn the kind of processor.
const SYSTEM: &str = "/bin /lib /lib64 /sbin /usr/bin /usr/include /usr/lib /usr/lib64 /usr/libexec /usr/sbin
    /usr/local/lib /etc/alternatives /etc/ld.so.cache /sys/devices/system/cpu /sys/devices/system/node";
/// If the machine runs out of memory, the kernel kills the job's code first. A process may lower its own score again, so
/// this happens outside the sandbox, whose `/proc` is read-only.
const RAISE_OOM_SCORE: &str = r#"echo 1000 >/proc/self/oom_score_adj && exec "$@""#;
/// Linux distributions assign no user ids from here on, for more than the largest process id.
const UNASSIGNED_USERS: u32 = 0x7000_0000;

/// The user that a job's processes must become, if this process is the machine's root.
///
/// A user namespace is not enough for root. Its processes would still own `/dev/null` and much of `/proc`, and would be
/// exempt from the limit on processes.
pub(crate) fn user_to_become() -> Option<u32> {
    let has_every_user = |map: String| map.split_whitespace().eq(["0", "0", "4294967295"]);
    let is_root = rustix::process::geteuid().is_root()
        && std::fs::read_to_string("/proc/self/uid_map").map_or(true, has_every_user);
    is_root.then(|| UNASSIGNED_USERS + std::process::id())
}

/// A command that fails where containers or security policies forbid what [`command`] needs.
pub(crate) fn trial(bwrap: &Path) -> Command {
    let mut command = Command::new(bwrap);
    command.args(user_to_become().is_none().then_some("--unshare-user"));
    command.args([
        "--unshare-pid",
        "--ro-bind",
        "/",
        "/",
        "--proc",
        "/proc",
        "--size",
        "4096",
        "--tmpfs",
        "/dev",
    ]);
    command.arg(bwrap).arg("--version");
    command
}

/// A command to which the program and its arguments remain to be added. It adds what it must inherit to `descriptors`.
pub(crate) fn command(
    bwrap: &Path,
    environment: &Environment,
    folders: [(&str, &Files); 2],
    limits: &Limits,
    descriptors: &mut Vec<OwnedFd>,
) -> io::Result<Command> {
    let mut pass = |bytes: &[u8]| {
        let mut file = File::from(memfd_create("sandbox", MemfdFlags::CLOEXEC)?);
        file.write_all(bytes).and_then(|()| file.rewind())?;
        descriptors.push(file.into());
        io::Result::Ok((FIRST_DESCRIPTOR as usize + descriptors.len() - 1).to_string())
    };
    let mut command = Command::new("/bin/sh");
    command.args(["-c", RAISE_OOM_SCORE, "sh"]).arg(bwrap);
    command.args([
        "--unshare-pid",
        "--unshare-net",
        "--unshare-ipc",
        "--unshare-uts",
        "--unshare-cgroup-try",
    ]);
    command.args(["--die-with-parent", "--new-session", "--hostname", "sandbox", "--cap-drop", "ALL"]);
    match user_to_become() {
        Some(_) => command.args(["--cap-add", "CAP_SETUID", "--cap-add", "CAP_SETGID"]),
        None => command.arg("--unshare-user"),
    };
    command.args(["--seccomp", &pass(&seccomp::filter().map_err(io::Error::other)?)?]);

    command.args(["--proc", "/proc", "--ro-bind", "/dev/null", "/proc/cmdline", "--dev", "/dev"]);
    for folder in WRITABLE_FOLDERS {
        command.args(["--perms", "1777", "--size", &limits.memory_bytes.to_string(), "--tmpfs", folder]);
    }
    show(
        &mut command,
        SYSTEM.split_whitespace().map(PathBuf::from).chain(environment.paths()),
        environment.hidden(),
    );

    for (folder, files) in folders {
        command.args(["--dir", folder]);
        for (path, bytes) in files {
            let path = Path::new(folder).join(path);
            make_parents(&mut command, &path);
            command.args(["--perms", "0444", "--file", &pass(bytes)?]).arg(path);
        }
    }
    command.args([
        "--remount-ro",
        "/proc",
        "--remount-ro",
        "/dev",
        "--remount-ro",
        "/",
        "--chdir",
        CODE_FOLDER,
        "--",
    ]);
    Ok(command)
}

/// Shows `paths` in their usual places, and covers whichever of the `hidden` ones that would reveal.
fn show(command: &mut Command, paths: impl Iterator<Item = PathBuf>, hidden: &[PathBuf]) {
    let paths: BTreeSet<PathBuf> = paths.filter(|path| path.is_absolute()).collect();
    let outermost = paths.iter().filter(|path| !path.ancestors().skip(1).any(|above| paths.contains(above)));
    for (path, real) in outermost.filter_map(|path| Some((path, path.canonicalize().ok()?))) {
        make_parents(command, path);
        command.arg("--ro-bind").args([&real, path]);
        let is_covered =
            |secret: &Path| secret.ancestors().skip(1).any(|above| hidden.iter().any(|h| h == above));
        for secret in hidden.iter().filter(|secret| !is_covered(secret)) {
            let Ok(within) = secret.strip_prefix(&real) else { continue };
            let place = path.join(within);
            match secret.is_dir() {
                true => command.arg("--tmpfs").arg(&place).arg("--remount-ro").arg(&place),
                false => command.args(["--ro-bind", "/dev/null"]).arg(place),
            };
        }
    }
}

/// Left to itself, bubblewrap makes some of these folders readable by their owner alone.
fn make_parents(command: &mut Command, path: &Path) {
    command.arg("--dir").arg(path.parent().unwrap_or(path));
}
