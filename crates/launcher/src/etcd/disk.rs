//! A member's disk: whether it is the one that last voted.
//!
//! A seal names the inode and change time of an empty file beside it, and the inode and birth time of the
//! log's folder. No copy can have those, so a restored backup breaks the seal. A snapshot of the whole block
//! device does not, but it takes a new boot or a new device to bring one back, so we note those too.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::Member;
use super::log::Log;

const SEAL: &str = "seal";
const STAMP: &str = "stamp";
const BOOT: &str = "boot";

/// Whether a disk remembers all that its member acknowledged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Age {
    /// It does: only the process has been away.
    Current,
    /// It does, unless the machine was started from a snapshot.
    CurrentUnlessSnapshot,
    /// It is empty, a copy, or was given up.
    Unknown,
}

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

    pub fn age(&self) -> Age {
        let says = |name: &str, truth: io::Result<String>| {
            fs::read_to_string(self.dir.join(name)).is_ok_and(|text| truth.is_ok_and(|truth| truth == text))
        };
        let log = self.log();
        if !says(SEAL, self.identity()) || log.position().is_none() || log.was_put_back() {
            Age::Unknown
        } else if says(BOOT, self.boot()) {
            Age::Current
        } else {
            Age::CurrentUnlessSnapshot
        }
    }

    /// MetaStore that this disk votes in this boot of the machine.
    pub fn note_boot(&self) -> io::Result<()> {
        fs::write(self.dir.join(BOOT), self.boot()?)
    }

    /// MetaStore that this very disk votes.
    pub fn trust(&self) -> io::Result<()> {
        self.distrust()?;
        File::create(self.dir.join(STAMP))?.sync_all()?;
        let mut seal = File::create(self.dir.join(SEAL))?;
        seal.write_all(self.identity()?.as_bytes())?;
        seal.sync_all()?;
        self.note_boot()?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn distrust(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.dir.join(SEAL)))?;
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

    fn boot(&self) -> io::Result<String> {
        Ok(format!(
            "{} {}",
            fs::metadata(&self.dir)?.dev(),
            fs::read_to_string("/proc/sys/kernel/random/boot_id")?
        ))
    }

    fn identity(&self) -> io::Result<String> {
        let (stamp, log) = (fs::metadata(self.dir.join(STAMP))?, fs::metadata(self.log_folder())?);
        let born =
            log.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let stamp = format!("{} {}.{}", stamp.ino(), stamp.ctime(), stamp.ctime_nsec());
        Ok(format!("{}\n{stamp}\n{} {}\n", self.address, log.ino(), born.as_nanos()))
    }
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
