//! A member's disk: whether it is the one that last voted.
//!
//! A seal names the inode and change time of an empty file beside it, and the inode and birth time of the
//! log's folder. No copy can have those, so a restored backup breaks the seal. A snapshot of the whole block
//! device does not. That matters only when the others have no majority, and then the hosts, which remember
//! the newest commit, notice that the store has gone back.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::Member;
use super::log::Log;

pub struct Disk {
    dir: PathBuf,
    /// A member that has moved cannot be reached at the address that its log holds.
    address: String,
}

impl Disk {
    pub fn open(dir: &Path, member: &Member) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        Ok(Self { dir: dir.to_owned(), address: member.peer_address() })
    }

    /// etcd's `--data-dir`.
    pub fn data(&self) -> PathBuf {
        self.dir.join("data")
    }

    pub fn is_trusted(&self) -> bool {
        let seal = fs::read_to_string(self.seal());
        seal.is_ok_and(|seal| self.identity().is_ok_and(|identity| identity == seal))
            && self.log().position().is_some()
    }

    /// Records that this very disk votes.
    pub fn trust(&self) -> io::Result<()> {
        self.distrust()?;
        File::create(self.stamp())?.sync_all()?;
        let mut seal = File::create(self.seal())?;
        seal.write_all(self.identity()?.as_bytes())?;
        seal.sync_all()?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn distrust(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.seal()))?;
        File::open(&self.dir)?.sync_all()
    }

    /// Empties the disk, but keeps what it held until a new copy has caught up.
    pub fn set_aside(&self) -> io::Result<()> {
        self.distrust()?;
        if self.data().exists() {
            self.discard_previous();
            fs::rename(self.data(), self.dir.join("previous"))?;
        }
        Ok(())
    }

    pub fn discard_previous(&self) {
        // If it stays, the next `set_aside` reports why.
        let _ = fs::remove_dir_all(self.dir.join("previous"));
    }

    pub fn log(&self) -> Log {
        Log::read(&self.log_folder())
    }

    fn log_folder(&self) -> PathBuf {
        self.data().join("member/wal")
    }

    fn seal(&self) -> PathBuf {
        self.dir.join("seal")
    }

    fn stamp(&self) -> PathBuf {
        self.dir.join("stamp")
    }

    fn identity(&self) -> io::Result<String> {
        let (stamp, log) = (fs::metadata(self.stamp())?, fs::metadata(self.log_folder())?);
        let born =
            log.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let stamp = format!("{} {}.{}", stamp.ino(), stamp.ctime(), stamp.ctime_nsec());
        Ok(format!("{}\n{stamp}\n{} {}\n", self.address, log.ino(), born.as_nanos()))
    }
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
