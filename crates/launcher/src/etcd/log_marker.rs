//! Notices a backup of the Raft log that was put back, however recent it is and whatever dates it gets.
//!
//! A *marker* is a file of ours beside etcd's log, so every backup of the log has it. Nothing writes to it again, and a
//! tool that copies every file gives it a new change time. A tool that skips unchanged files, as rsync does, puts a new inode
//! in the place of each other one, which etcd never does to a file of its log. A note outside the data directory has both.
//!
//! Invariants:
//! - A note that is broken stays so, until the data directory is replaced.
//! - Nothing here compares two times, so a sound disk is never doubted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

pub const NOTE: &str = "log-files";
const LOG: &str = "member/wal";
const MARKER: &str = "trimtab-marker";

/// What tells each file from a copy, by its name.
type Versions = BTreeMap<String, String>;

/// Whether somebody else has put back files of the log in `data`, which the member with the folder `dir` has noted.
pub fn is_broken(dir: &Path, data: &Path) -> bool {
    !agree(&noted(dir), &found(data))
}

/// Notes the files that etcd has added, once it has a log.
pub fn renew(dir: &Path, data: &Path) -> io::Result<()> {
    let (noted, log) = (noted(dir), data.join(LOG));
    if noted.is_empty() && !found(data).is_empty() {
        File::create(log.join(MARKER))?.sync_all()?;
    }
    let found = found(data);
    if found == noted || !found.contains_key(MARKER) || !agree(&noted, &found) {
        return Ok(());
    }
    // What the note names must outlast a power cut.
    File::open(log)?.sync_all()?;
    let draft = dir.join(format!("{NOTE}-draft"));
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(&found)?).and_then(|()| file.sync_all())?;
    fs::rename(draft, dir.join(NOTE))?;
    File::open(dir)?.sync_all()
}

/// etcd adds files to its log, and removes old ones.
fn agree(noted: &Versions, found: &Versions) -> bool {
    noted.iter().all(|(name, version)| found.get(name).map_or(name != MARKER, |found| found == version))
}

fn noted(dir: &Path) -> Versions {
    fs::read(dir.join(NOTE)).ok().and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default()
}

fn found(data: &Path) -> Versions {
    let version = |entry: fs::DirEntry| {
        let (name, file) = (entry.file_name().into_string().ok()?, entry.metadata().ok()?);
        let version = if name == MARKER {
            format!("{} {}.{}", file.ino(), file.ctime(), file.ctime_nsec())
        } else {
            let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            format!("{} {}", file.ino(), born.unwrap_or_default().as_nanos())
        };
        (name == MARKER || name.ends_with(".wal")).then_some((name, version))
    };
    fs::read_dir(data.join(LOG)).into_iter().flatten().flatten().filter_map(version).collect()
}
