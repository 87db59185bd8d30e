//! A job's history as a list of immutable segments.
//!
//! Each saved step writes one segment: the entries of the steps since the last, with some of the newest segments in front. They merge
//! as the digits of a binary counter carry, so there are about log2(steps) small files, plus one for
//! every `SEGMENT_BYTES_MAX` or so, and history is copied, scrubbed and repaired like any other file.
//!
//! Once the newest segments of records are large enough together, one *sealed* segment replaces them. It has the same
//! entries in columns, as `trimtab_history::sealed` describes, and is never merged again.
//!
//! Invariant: a list of segments covers steps 1 to n in order, each exactly once.

use std::ops::Range;

use blake3::Hash;
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::files::FileId;

/// Segments are not merged beyond this size, which bounds the work of any one step.
pub const SEGMENT_BYTES_MAX: u64 = 8 << 20;
/// Records are sealed once they take this much as JSON. Every manifest lists every sealed file, so they should be few,
/// and a reader decodes a whole one, so they should be small.
pub const SEAL_BYTES: u64 = 32 << 20;
/// The hash chain before step 1.
pub const CHAIN_START: Hash = Hash::from_bytes([0; 32]);

/// The entries of steps `first_step..=file.step`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The step of its first entry.
    pub first_step: u64,
    /// The file.
    pub file: FileId,
    /// Where the file's index lies, if it is sealed.
    pub index: Option<Section>,
}

/// A part of a file that can be read and checked alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    /// Where it lies.
    pub range: Range<u64>,
    /// The hash of those bytes.
    pub hash: Hash,
}

impl Segment {
    /// How many entries it has.
    pub fn steps(&self) -> u64 {
        (self.file.step + 1).saturating_sub(self.first_step)
    }
}

/// The segment that holds `step`.
pub fn find(segments: &[Segment], step: u64) -> Option<&Segment> {
    segments
        .get(segments.partition_point(|segment| segment.file.step < step))
        .filter(|found| found.first_step <= step)
}

/// How many of the newest segments the next `entries` absorb.
pub fn to_merge(segments: &[Segment], entries: &[Bytes]) -> usize {
    let (mut steps, mut bytes) =
        (entries.len() as u64, entries.iter().map(|it| it.len() as u64).sum::<u64>());
    let absorbs = |segment: &&Segment| {
        // Twice, so that runs of uneven length merge too.
        let fits = segment.steps() < 2 * steps && bytes + segment.file.bytes <= SEGMENT_BYTES_MAX;
        (steps, bytes) = (steps + segment.steps(), bytes + segment.file.bytes);
        fits && segment.index.is_none()
    };
    segments.iter().rev().take_while(absorbs).count()
}

/// The newest segments that some later step might still absorb.
pub fn still_open(segments: &[Segment]) -> &[Segment] {
    newest_unsealed(segments, SEGMENT_BYTES_MAX)
}

/// The newest segments of records that some later step might still seal. Any before them, which only a
/// version that sealed nothing leaves, stay as they are.
pub fn still_unsealed(segments: &[Segment]) -> &[Segment] {
    newest_unsealed(segments, SEAL_BYTES + SEGMENT_BYTES_MAX)
}

fn newest_unsealed(segments: &[Segment], bytes_max: u64) -> &[Segment] {
    let mut bytes = 0;
    let open = segments.iter().rev().take_while(|segment| {
        bytes = segment.file.bytes.saturating_add(bytes);
        bytes <= bytes_max && segment.index.is_none()
    });
    &segments[segments.len() - open.count()..]
}

/// The content of a segment that has `absorbed` segments' entries and then `entries`.
pub fn join(absorbed: &[Bytes], entries: &[Bytes]) -> Bytes {
    // The buffer is allocated at its final size. Growing it would double megabytes that stay for many steps.
    let length =
        absorbed.iter().chain(entries).map(Bytes::len).sum::<usize>() + entries.len() * size_of::<u64>();
    let mut content = Vec::with_capacity(length);
    absorbed.iter().for_each(|segment| content.put_slice(segment));
    for entry in entries {
        content.put_u64_le(entry.len() as u64);
        content.put_slice(entry);
    }
    content.into()
}

/// The entries in a segment's content, up to the first that is cut short.
pub fn entries(mut content: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let length = usize::try_from(content.try_get_u64_le().ok()?).ok()?;
        (length <= content.len()).then(|| content.split_to(length))
    })
}

/// Extends the hash chain by one step.
pub fn extend_chain(chain: Hash, record: &[u8], drop_log: &[u8]) -> Hash {
    let parts = [chain, blake3::hash(record), blake3::hash(drop_log)];
    blake3::hash(parts.map(<[u8; 32]>::from).as_flattened())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::{File, Kind};

    #[test]
    fn a_long_history_stays_whole_in_few_files() {
        let (mut segments, mut contents) = (Vec::new(), Vec::<Bytes>::new());
        let entry = |step: u64| Bytes::from(step.to_le_bytes().repeat(1 + step as usize % 900));
        for step in 1..=5000 {
            let kept = segments.len() - to_merge(&segments, &[entry(step)]);
            assert!(segments.len() - kept <= still_open(&segments).len());
            let first_step = segments.get(kept).map_or(step, |segment: &Segment| segment.first_step);
            let content = join(&contents.split_off(kept), &[entry(step)]);
            let file = File::new("j".parse().unwrap(), step, 1, Kind::Records, content.clone());
            segments.truncate(kept);
            segments.push(Segment { first_step, file: file.id().clone(), index: None });
            contents.push(content);
            assert!(segments.len() <= 14);
        }
        assert!(contents.into_iter().flat_map(entries).eq((1..=5000).map(entry)));
        assert_eq!(find(&segments, 2049).map(|segment| segment.first_step), Some(2049));
        assert_eq!(find(&segments, 5001), None);
    }
}
