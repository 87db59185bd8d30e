//! The room that a member needs on its disk, and what follows if there is too little.
//!
//! Invariant: a disk is never blamed for a failure that etcd itself puts down to a lack of room. What is free afterwards shows
//! nothing, since other members may have held it for a moment.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::ExitStatus;
use std::time::Duration;

use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Config, POLL, alone, raft_index};
use crate::failure::{Failure, Outcome};

/// etcd reserves its log 64 MB at a time, and one segment ahead.
const FREE_BYTES_MIN: u64 = 192 << 20;
/// The size of a segment of its log.
const SEGMENT_BYTES: u64 = 64_000_000;
/// How Go names `ENOSPC` and `EDQUOT`, in any locale.
const COMPLAINTS: [&str; 2] = ["no space left on device", "disk quota exceeded"];
/// The last lines of an etcd that has ended take longer only if our own log is blocked.
const LAST_LINES_TIMEOUT: Duration = Duration::from_secs(2);
/// A member that is frozen during its turn must not hold up the others.
const TURN_TIMEOUT: Duration = Duration::from_secs(20);

/// What anybody may still write to the disk that has `path`.
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Fails unless etcd can begin a log in the member's folder.
pub fn check(config: &Config) -> Outcome {
    if free_bytes(&config.dir)? < FREE_BYTES_MIN {
        let (mib, dir) = (FREE_BYTES_MIN >> 20, config.dir.display());
        return Err(Failure::other(format!("etcd needs {mib} MiB free in {dir}")));
    }
    Ok(())
}

/// The most that the member with this folder needs free in order to start, with the copy on which its disk is checked.
pub fn bytes_to_start(dir: &Path) -> u64 {
    fn allocated_bytes(path: &Path) -> u64 {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        // A segment that etcd has reserved ahead has no content.
        let entries = entries.filter(|entry| entry.path().extension().is_none_or(|it| it != "tmp"));
        let bytes = |entry: fs::DirEntry| match fs::metadata(entry.path()) {
            Ok(folder) if folder.is_dir() => allocated_bytes(&entry.path()),
            file => file.map_or(0, |file| 512 * file.blocks()),
        };
        entries.map(bytes).sum()
    }
    FREE_BYTES_MIN + allocated_bytes(&dir.join("data"))
}

/// What the next start of that member takes for good. etcd reserves segments under two names in turn, but always begins with
/// the first, and never removes the second.
pub fn bytes_kept_by_a_start(dir: &Path) -> u64 {
    let log = dir.join("data/member/wal");
    if log.exists() && !log.join("0.tmp").exists() { SEGMENT_BYTES } else { 0 }
}

/// Removes what a stopped member has left if it was killed while it checked its disk.
pub fn discard_copy(dir: &Path) {
    let _ = fs::remove_dir_all(dir.join(alone::SCRATCH).join(raft_index::COPY));
}

/// Makes the members that share a folder start one at a time, if its disk has no room for all. Keep the result meanwhile.
pub async fn take_turn(config: &Config) -> Option<File> {
    let members = config.others.len() as u64 + 1;
    let shared = File::open(config.dir.parent()?).ok()?;
    let is_same_disk = shared.metadata().ok()?.dev() == config.dir.metadata().ok()?.dev();
    if !is_same_disk || free_bytes(&config.dir).ok()? >= members * bytes_to_start(&config.dir) {
        return None;
    }
    let turn = async {
        while matches!(shared.try_lock(), Err(fs::TryLockError::WouldBlock)) {
            sleep(POLL).await;
        }
    };
    timeout(TURN_TIMEOUT, turn).await.ok().map(|()| shared)
}

/// An etcd whose messages pass through us on their way to our own log.
pub struct Watched {
    pub child: Child,
    has_complained: watch::Receiver<bool>,
}

impl Watched {
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        let (messages, stderr) = io::pipe()?;
        let child = command.stderr(stderr).spawn()?;
        let (complained, has_complained) = watch::channel(false);
        std::thread::Builder::new().name("etcd-log".into()).spawn(move || {
            for mut line in BufReader::new(messages).split(b'\n').map_while(Result::ok) {
                let text = String::from_utf8_lossy(&line);
                if COMPLAINTS.iter().any(|complaint| text.contains(complaint)) {
                    complained.send_replace(true);
                }
                line.push(b'\n');
                let _ = io::stderr().write_all(&line);
            }
        })?;
        Ok(Self { child, has_complained })
    }

    /// Waits for its end, and for its last messages.
    pub async fn ended(&mut self) -> io::Result<ExitStatus> {
        let ending = self.child.wait().await?;
        let _ = timeout(LAST_LINES_TIMEOUT, self.has_complained.wait_for(|&it| it)).await;
        Ok(ending)
    }

    /// Fails if it has said that its disk is full.
    pub fn check_had_room(&self, config: &Config) -> Outcome {
        if *self.has_complained.borrow() {
            return Err(Failure::other(format!(
                "etcd has run out of room in {}, so this disk is kept; free some space there",
                config.dir.display()
            )));
        }
        Ok(())
    }
}
