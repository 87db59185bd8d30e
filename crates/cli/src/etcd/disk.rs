//! A member's disk: whether it is the one that last voted, and how far its log goes.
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

use prost::Message;
use serde::{Deserialize, Serialize};

use super::Member;

/// The last entry of a Raft log. The later one, compared term first, holds every committed write of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    term: u64,
    index: u64,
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

    pub fn is_trusted(&self) -> bool {
        let seal = fs::read_to_string(self.seal());
        seal.is_ok_and(|seal| self.identity().is_ok_and(|identity| identity == seal))
            && self.position().is_some()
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

    /// `None` if there is no log, or none that can be read.
    pub fn position(&self) -> Option<Position> {
        let mut segments: Vec<_> = fs::read_dir(self.log()).ok()?.flatten().map(|file| file.path()).collect();
        segments.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
        segments.sort();
        segments.iter().rev().find_map(|segment| last_entry(&fs::read(segment).ok()?))
    }

    fn log(&self) -> PathBuf {
        self.data().join("member/wal")
    }

    fn seal(&self) -> PathBuf {
        self.dir.join("seal")
    }

    fn stamp(&self) -> PathBuf {
        self.dir.join("stamp")
    }

    fn identity(&self) -> io::Result<String> {
        let (stamp, log) = (fs::metadata(self.stamp())?, fs::metadata(self.log())?);
        let born =
            log.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let stamp = format!("{} {}.{}", stamp.ino(), stamp.ctime(), stamp.ctime_nsec());
        Ok(format!("{}\n{stamp}\n{} {}\n", self.address, log.ino(), born.as_nanos()))
    }
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// etcd's `walpb.Record`.
#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

/// etcd's `raftpb.Entry`.
#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

/// A segment is records, each after eight bytes that give its length and padded to eight, then zeros.
fn last_entry(mut segment: &[u8]) -> Option<Position> {
    const ENTRY: i64 = 2;
    let mut last = None;
    while let Some((frame, rest)) = segment.split_first_chunk() {
        let length = (u64::from_le_bytes(*frame) & (u64::MAX >> 8)) as usize;
        let Some(Ok(record)) = rest.get(..length).filter(|_| length > 0).map(Record::decode) else { break };
        if record.kind == ENTRY
            && let Ok(Entry { term, index }) = Entry::decode(&record.data[..])
        {
            last = Some(Position { term, index });
        }
        segment = rest.get(length.next_multiple_of(8)..).unwrap_or_default();
    }
    last
}
