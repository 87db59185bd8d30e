//! etcd's write-ahead log, read and extended while etcd is stopped.
//!
//! A segment is records, then zeros. Each record follows eight bytes that give its length, is padded to
//! eight, and carries a checksum of all data so far.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use prost::Message;
use serde::{Deserialize, Serialize};

const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

/// The end of a Raft log. The later of two, compared term first, holds every committed write of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    term: u64,
    index: u64,
}

/// The intact part of a log.
#[derive(Default)]
pub struct Log {
    last_entry: Option<Position>,
    last_snapshot: Option<Position>,
    state: HardState,
    checksum: u32,
    /// The last segment, and where its intact records end.
    tail: (PathBuf, usize),
}

impl Log {
    /// Reads the segments in `folder`. One that is missing or unreadable reads as empty.
    pub fn read(folder: &Path) -> Self {
        let mut segments: Vec<_> =
            fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path()).collect();
        segments.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
        segments.sort();
        let mut log = Self::default();
        for segment in segments {
            let end = log.replay(&fs::read(&segment).unwrap_or_default());
            log.tail = (segment, end);
        }
        log
    }

    /// `None` for a log that holds nothing.
    pub fn position(&self) -> Option<Position> {
        self.last_entry.max(self.last_snapshot).filter(|position| position.index > 0)
    }

    /// Whether the last segment came from a backup: such a file arrives well after its last write.
    pub fn was_put_back(&self) -> bool {
        fs::metadata(&self.tail.0).is_ok_and(|file| file.ctime() > file.mtime() + 1)
    }

    /// Marks every entry as committed, as a leader elected with this log would.
    ///
    /// `--force-new-cluster` discards whatever the log does not know to be committed. But a member records
    /// that only along with later entries, so it would discard the last writes that were confirmed.
    pub fn commit_all(&self) -> io::Result<()> {
        let Some(end) = self.position() else { return Ok(()) };
        let state =
            HardState { term: self.state.term.max(end.term), vote: self.state.vote, commit: end.index };
        let data = state.encode_to_vec();
        let record = Record { kind: STATE, checksum: crc32c::crc32c_append(self.checksum, &data), data }
            .encode_to_vec();
        let padding = record.len().next_multiple_of(8) - record.len();
        let frame = record.len() as u64 | if padding > 0 { (0x80 | padding as u64) << 56 } else { 0 };

        let (segment, offset) = (File::options().write(true).open(&self.tail.0)?, self.tail.1 as u64);
        segment.set_len(offset)?;
        segment.write_all_at(&[&frame.to_le_bytes(), &record[..], &vec![0; padding]].concat(), offset)?;
        segment.sync_all()
    }

    /// Takes in a segment's records up to the first that is torn, and gives their length.
    fn replay(&mut self, segment: &[u8]) -> usize {
        let mut offset = 0;
        while let Some((frame, rest)) = segment.get(offset..).and_then(<[u8]>::split_first_chunk) {
            let length = (u64::from_le_bytes(*frame) & (u64::MAX >> 8)) as usize;
            let record =
                rest.get(..length).filter(|_| length > 0).and_then(|bytes| Record::decode(bytes).ok());
            if record.and_then(|record| self.apply(&record)).is_none() {
                break;
            }
            offset += frame.len() + length.next_multiple_of(8);
        }
        offset
    }

    fn apply(&mut self, record: &Record) -> Option<()> {
        let data = &record.data[..];
        if record.kind != CHECKSUM && record.checksum != crc32c::crc32c_append(self.checksum, data) {
            return None;
        }
        match record.kind {
            ENTRY => {
                self.last_entry =
                    Entry::decode(data).map(|Entry { term, index }| Some(Position { term, index })).ok()?
            }
            SNAPSHOT => {
                let Snapshot { index, term } = Snapshot::decode(data).ok()?;
                self.last_snapshot = Some(Position { term, index });
            }
            STATE => self.state = HardState::decode(data).ok()?,
            _ => {}
        }
        self.checksum = record.checksum;
        Some(())
    }
}

/// `walpb.Record`.
#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

/// `walpb.Snapshot`.
#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// `raftpb.Entry`.
#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
}

/// `raftpb.HardState`.
#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}
