//! The drop log, spread over a job's hosts.
//!
//! Each step has one entry in the manifest's `drops`. It holds the records of the hosts that dropped little, and
//! refers to those of the others. Such a host appends its records to the log of its own rank, which it keeps on its
//! own copyset. So a well-balanced job writes no extra file, and no host gathers or keeps the drops of a badly balanced one.
//!
//! Invariants:
//! - A rank's log is its files end to end. Merging files moves no byte within the log, so references stay true.
//! - No part straddles two files.
//! - A reference holds its part's hash, so the job's hash chain covers every record.

use std::ops::Range;

use blake3::Hash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::history::SEGMENT_BYTES_MAX;
use crate::files::FileId;

/// Rewriting a file of this size costs less than listing one more in every manifest.
const ALWAYS_MERGED_BYTES: u64 = 16 << 10;
/// Begins an entry that has parts. Encoded records begin with this byte only if there are none, and then they end.
const HAS_PARTS: u8 = 0;

/// One host's drop records of one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The rank whose log has them.
    pub rank: u32,
    /// Where they lie in that log.
    pub range: Range<u64>,
    /// The hash of those bytes.
    pub hash: Hash,
    /// How many of them are of dropped assignments.
    pub drops: u64,
    /// How many are of rerouted ones.
    pub rerouted: u64,
}

impl Part {
    /// The file that holds it, and its place there. `logs` is [`Manifest::drop_logs`](super::Manifest::drop_logs).
    pub fn locate<'a>(&self, logs: &'a [Vec<FileId>]) -> Option<(&'a FileId, Range<u64>)> {
        let Range { mut start, mut end } = self.range;
        for file in logs.get(self.rank as usize)? {
            if end <= file.bytes {
                return Some((file, start..end));
            }
            (start, end) = (start.checked_sub(file.bytes)?, end - file.bytes);
        }
        None
    }
}

/// A step's entry in the drop log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepDrops {
    /// The encoded records that are in no part.
    pub inline: Bytes,
    /// In order of rank.
    pub parts: Vec<Part>,
}

/// What every version has stored of a part. The parts' counts of rerouted assignments follow the list of these.
type StoredPart = (u32, Range<u64>, Hash, u64);

impl StepDrops {
    /// Without parts this is just the records, as in manifests of format 2.
    pub fn encode(self) -> Bytes {
        if self.parts.is_empty() {
            return self.inline;
        }
        let split = |Part { rank, range, hash, drops, rerouted }| ((rank, range, hash, drops), rerouted);
        let (parts, rerouted): (Vec<StoredPart>, Vec<u64>) = self.parts.into_iter().map(split).unzip();
        postcard::to_stdvec(&(HAS_PARTS, self.inline, parts, rerouted))
            .expect("plain data always encodes")
            .into()
    }

    /// Reads what `encode` wrote, in this version or an earlier one.
    pub fn decode(entry: Bytes) -> Result<Self, postcard::Error> {
        let [HAS_PARTS, stored @ ..] = &entry[..] else {
            return Ok(Self { inline: entry, parts: Vec::new() });
        };
        if stored.is_empty() {
            return Ok(Self { inline: entry, parts: Vec::new() });
        }
        let ((inline, parts), rest): ((Bytes, Vec<StoredPart>), _) = postcard::take_from_bytes(stored)?;
        let rerouted: Vec<u64> = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
        let parts = parts.into_iter().zip(rerouted.into_iter().chain(std::iter::repeat(0)));
        let join = |((rank, range, hash, drops), rerouted)| Part { rank, range, hash, drops, rerouted };
        Ok(Self { inline, parts: parts.map(join).collect() })
    }
}

/// How many of a log's newest files should be merged with `new_bytes` that are appended to it.
///
/// A file that stays is more than twice as large as the next, or too large to grow. So a log has a few small files,
/// and one more for every `SEGMENT_BYTES_MAX` or so.
pub fn to_merge<'a>(log: impl DoubleEndedIterator<Item = &'a FileId>, mut new_bytes: u64) -> usize {
    let absorbs = |file: &&FileId| {
        let is_small = file.bytes <= ALWAYS_MERGED_BYTES.max(2 * new_bytes);
        new_bytes += file.bytes;
        is_small && new_bytes <= SEGMENT_BYTES_MAX
    };
    log.rev().take_while(absorbs).count()
}

/// The newest files of a log that might still be merged.
pub fn still_open(log: &[FileId]) -> &[FileId] {
    let mut bytes = 0;
    let open = log.iter().rev().take_while(|file| {
        bytes += file.bytes;
        bytes <= SEGMENT_BYTES_MAX
    });
    &log[log.len() - open.count()..]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::{File, Kind};

    #[test]
    fn parts_are_found_again_in_a_log_that_stays_in_few_files() {
        let (mut files, mut parts, mut end) = (Vec::<File>::new(), Vec::new(), 0);
        for step in 1..=600_u64 {
            // Ever smaller, as when a controller settles.
            let bytes = step.to_le_bytes().repeat(6000 - 9 * step as usize);
            let range = end..end + bytes.len() as u64;
            end = range.end;
            parts.push(Part { rank: 1, range, hash: blake3::hash(&bytes), drops: 1, rerouted: 2 });
            let kept = files.len() - to_merge(files.iter().map(File::id), bytes.len() as u64);
            let content: Vec<Bytes> = files.drain(kept..).map(|file| file.bytes().clone()).collect();
            let content = [content.concat(), bytes].concat();
            files.push(File::new("j".parse().unwrap(), step, 1, Kind::Drops, content.into()));
            assert!(files.len() <= 12);
        }
        let logs = [Vec::new(), files.iter().map(|file| file.id().clone()).collect()];
        for part in parts {
            let (id, at) = part.locate(&logs).unwrap();
            let file = files.iter().find(|file| file.id() == id).unwrap();
            assert_eq!(blake3::hash(&file.bytes()[at.start as usize..at.end as usize]), part.hash);
        }
    }

    #[test]
    fn an_entry_from_before_rerouting_is_read() {
        let hash = blake3::hash(b"");
        let entry = [&[HAS_PARTS, 1, 0, 1, 3, 4, 9][..], hash.as_bytes(), &[7]].concat();
        let parts = vec![Part { rank: 3, range: 4..9, hash, drops: 7, rerouted: 0 }];
        assert_eq!(StepDrops::decode(entry.into()), Ok(StepDrops { inline: vec![0].into(), parts }));
    }

    #[test]
    fn entries_with_and_without_parts_are_told_apart() {
        let part = Part { rank: 0, range: 0..1, hash: blake3::hash(b""), drops: 1, rerouted: 2 };
        for inline in [&[0][..], &[1, 0, 0, 0, 1, 5]] {
            for parts in [vec![], vec![part.clone()]] {
                let entry = StepDrops { inline: inline.into(), parts };
                assert_eq!(StepDrops::decode(entry.clone().encode()), Ok(entry));
            }
        }
    }
}
