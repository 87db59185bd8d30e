//! A member's folder, and whether it is the one that the member last ran on.
//!
//! etcd's data directory is opaque here: it is only ever created, moved or deleted as a whole.
//!
//! A *seal* is a file of ours that names the inode and change time of a second file, the stamp. No copy can have
//! those, so a restored backup breaks the seal. A running member keeps making new seals, so that a tool such as rsync,
//! which skips unchanged files, breaks them too. A snapshot of the whole block device does not, but it takes a new
//! boot or a new device to bring one back, so we note those as well.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::Member;

/// Two pairs of seal and stamp, renewed in turn, so that a power cut leaves one of them whole.
const SEALS: [(&str, &str); 2] = [("seal", "stamp"), ("seal-2", "stamp-2")];
const BOOT: &str = "boot";
/// `trimtab recover-etcd` creates this file, and the member deletes it once it votes.
pub const RECOVERY_REQUEST: &str = "recover";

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
    /// A member that has moved cannot be reached at the address that the others know.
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

    pub fn is_empty(&self) -> bool {
        !fs::read_dir(self.data()).is_ok_and(|mut entries| entries.next().is_some())
    }

    pub fn age(&self) -> Age {
        if self.is_empty() || !SEALS.into_iter().any(|pair| self.is_intact(pair)) {
            Age::Unknown
        } else if self.boot().is_ok_and(|boot| self.read(BOOT) == Some(boot)) {
            Age::Current
        } else {
            Age::CurrentUnlessSnapshot
        }
    }

    /// MetaStore that this disk is used in this boot of the machine.
    pub fn note_boot(&self) -> io::Result<()> {
        fs::write(self.dir.join(BOOT), self.boot()?)
    }

    /// Gives the member a new, sealed data directory: the `restored` one, or else an empty one. The old one is kept
    /// until the member votes again.
    pub fn replace(&self, restored: Option<&Path>) -> io::Result<()> {
        self.unseal()?;
        if !self.is_empty() {
            self.discard_previous();
            fs::rename(self.data(), self.dir.join("previous"))?;
        }
        match restored {
            Some(restored) => fs::rename(restored, self.data())?,
            None => fs::DirBuilder::new().recursive(true).mode(0o700).create(self.data())?,
        }
        self.note_boot()?;
        SEALS.into_iter().try_for_each(|pair| self.write_seal(pair))
    }

    /// Renews one seal, if the other is intact: the folder may have been swapped while we ran.
    pub fn renew_seal(&self, turn: usize) -> io::Result<()> {
        if self.is_intact(SEALS[(turn + 1) % 2]) { self.write_seal(SEALS[turn % 2]) } else { Ok(()) }
    }

    pub fn unseal(&self) -> io::Result<()> {
        SEALS.into_iter().try_for_each(|(seal, _)| unless_missing(fs::remove_file(self.dir.join(seal))))?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn is_recovery_requested(&self) -> bool {
        self.dir.join(RECOVERY_REQUEST).exists()
    }

    /// Deletes what a voting member no longer needs.
    pub fn clean_up(&self) -> io::Result<()> {
        self.discard_previous();
        unless_missing(fs::remove_file(self.dir.join(RECOVERY_REQUEST)))
    }

    fn discard_previous(&self) {
        // If it stays, the next `replace` reports why.
        let _ = fs::remove_dir_all(self.dir.join("previous"));
    }

    fn write_seal(&self, (seal, stamp): (&str, &str)) -> io::Result<()> {
        let write = |name: &str, text: String| {
            let mut file = File::create(self.dir.join(name))?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
        };
        write(stamp, self.data_identity()?)?;
        write(seal, self.stamp_identity(stamp)?)?;
        File::open(&self.dir)?.sync_all()
    }

    fn is_intact(&self, (seal, stamp): (&str, &str)) -> bool {
        let check = || {
            // Version 0.1 left its stamp empty, and put a third line in its seal.
            let named_data = self.read(stamp)?;
            let is_our_data = named_data.is_empty() || named_data == self.data_identity().ok()?;
            Some(is_our_data && self.read(seal)?.starts_with(&self.stamp_identity(stamp).ok()?))
        };
        check() == Some(true)
    }

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.dir.join(name)).ok()
    }

    fn boot(&self) -> io::Result<String> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        Ok(format!("{} {boot_id}", fs::metadata(&self.dir)?.dev()))
    }

    fn stamp_identity(&self, stamp: &str) -> io::Result<String> {
        let stamp = fs::metadata(self.dir.join(stamp))?;
        Ok(format!("{}\n{} {}.{}\n", self.address, stamp.ino(), stamp.ctime(), stamp.ctime_nsec()))
    }

    fn data_identity(&self) -> io::Result<String> {
        let data = fs::metadata(self.data())?;
        let born = data.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", data.ino(), born.unwrap_or_default().as_nanos()))
    }
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
