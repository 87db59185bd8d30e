//! The manifest: the one file that names everything in a saved step.
//!
//! Invariants:
//! - The shards hold each chunk of the state exactly once.
//! - The digest depends on the chunks alone, not on how hosts cut them into shards.
//! - A manifest says what, never where. Copies move; an inventory of the disks finds them.

use std::ops::Range;

use blake3::Hash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Segment, history::CHAIN_START};
use crate::{
    JobId,
    files::{File, FileId, Kind},
};

/// Raised whenever the layout of any saved file changes.
const FORMAT: u32 = 2;
/// Small enough that hashing or repairing one shard holds nothing else up for long.
const SHARD_BYTES_TARGET: usize = 64 << 20;

/// One chunk of the state, such as an expert with its optimizer moments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Its number, which the job alone decides.
    pub index: u32,
    /// Where it lies in its shard.
    pub range: Range<u64>,
    /// The hash of those bytes.
    pub hash: Hash,
}

/// A file of chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The file.
    pub file: FileId,
    /// What it holds.
    pub chunks: Vec<Chunk>,
}

/// Everything in a saved step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the arithmetic that computed it.
    pub numerics: u32,
    /// The fingerprint of the job. Its id is not enough: a lost store forgets which ids were taken.
    pub fingerprint: Hash,
    /// The step.
    pub step: u64,
    /// The state.
    pub shards: Vec<Shard>,
    /// The records of steps 1 to `step`, in order.
    pub records: Vec<Segment>,
    /// Their drop ledgers, in order.
    pub ledgers: Vec<Segment>,
    /// The head of the hash chain over all records and ledgers.
    pub chain: Hash,
    /// The manifest of the step before, whose state stays so that this step can be recomputed.
    pub previous: Option<FileId>,
    /// The manifests of the earlier steps that are kept for good.
    pub kept: Vec<FileId>,
}

/// A manifest that this version cannot read.
#[derive(Debug, thiserror::Error)]
#[error("{0} was saved in a format that this version of trimtab cannot read; use the version that wrote it")]
pub struct ManifestError(String);

impl Manifest {
    /// What the manifest of step 1 continues.
    pub fn before_first_step(numerics: u32, fingerprint: Hash) -> Self {
        let (shards, records, ledgers, kept) = Default::default();
        Self {
            numerics,
            fingerprint,
            step: 0,
            shards,
            records,
            ledgers,
            chain: CHAIN_START,
            previous: None,
            kept,
        }
    }

    /// The manifest as a file of `job`, written in `generation`.
    pub fn to_file(&self, job: JobId, generation: u64) -> File {
        let bytes = postcard::to_stdvec(&(FORMAT, self)).expect("plain data always encodes");
        File::new(job, self.step, generation, Kind::Manifest, bytes.into())
    }

    /// Reads what `to_file` wrote.
    pub fn from_file(file: &File) -> Result<Self, ManifestError> {
        match postcard::from_bytes::<(u32, Self)>(file.bytes()) {
            Ok((FORMAT, manifest)) if manifest.step == file.id().step => Ok(manifest),
            _ => Err(ManifestError(file.id().to_string())),
        }
    }

    /// The digest of the state.
    pub fn digest(&self) -> Hash {
        state_digest(self.step, self.shards.iter().flat_map(|shard| &shard.chunks))
    }

    /// The files of the state.
    pub fn shard_files(&self) -> impl Iterator<Item = &FileId> {
        self.shards.iter().map(|shard| &shard.file)
    }

    /// The files of the records and ledgers.
    pub fn history_files(&self) -> impl Iterator<Item = &FileId> {
        self.records.iter().chain(&self.ledgers).map(|segment| &segment.file)
    }

    /// The manifests of the earlier steps whose state is still there.
    pub fn earlier(&self) -> impl Iterator<Item = &FileId> {
        self.kept.iter().chain(self.previous.iter().filter(|previous| self.kept.last() != Some(previous)))
    }
}

/// The digest of a step's state. The step stands for the position in the data, which it decides.
pub fn state_digest<'a>(step: u64, chunks: impl Iterator<Item = &'a Chunk>) -> Hash {
    let mut chunks: Vec<&Chunk> = chunks.collect();
    chunks.sort_by_key(|chunk| chunk.index);
    let mut hasher = blake3::Hasher::new_derive_key("trimtab state digest");
    hasher.update(&step.to_le_bytes());
    for chunk in chunks {
        hasher.update(&chunk.index.to_le_bytes()).update(chunk.hash.as_bytes());
    }
    hasher.finalize()
}

/// Cuts one host's chunks, which lie end to end in `bytes`, into shards. Each is hashed when it is taken.
pub fn cut_shards<'a>(
    (job, step, generation): (&'a JobId, u64, u64),
    mut chunks: &'a [(u32, Range<usize>)],
    bytes: &'a Bytes,
) -> impl Iterator<Item = (Shard, File)> + 'a {
    std::iter::from_fn(move || {
        let start = chunks.first()?.1.start;
        let fitting = chunks.partition_point(|(_, range)| range.end - start <= SHARD_BYTES_TARGET);
        let taken = chunks.split_off(..fitting.max(1))?;
        let end = taken.last()?.1.end;
        let describe = |(index, range): &(u32, Range<usize>)| Chunk {
            index: *index,
            range: (range.start - start) as u64..(range.end - start) as u64,
            hash: blake3::hash(&bytes[range.clone()]),
        };
        let file = File::new(job.clone(), step, generation, Kind::Shard, bytes.slice(start..end));
        Some((Shard { file: file.id().clone(), chunks: taken.iter().map(describe).collect() }, file))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_ignores_the_cut_and_sees_every_byte() {
        let job: JobId = "j".parse().unwrap();
        let digest = |hosts: &[&[(u32, Range<usize>)]], bytes: Bytes| {
            let shards: Vec<Shard> = hosts
                .iter()
                .flat_map(|chunks| cut_shards((&job, 3, 1), chunks, &bytes))
                .map(|cut| cut.0)
                .collect();
            state_digest(3, shards.iter().flat_map(|shard| &shard.chunks))
        };
        let (first, second) = ((0, 0..2), (1, 2..5));
        let whole = digest(&[&[first.clone(), second.clone()]], "abcde".into());
        assert_eq!(
            whole,
            digest(&[std::slice::from_ref(&second), &[], std::slice::from_ref(&first)], "abcde".into())
        );
        assert_ne!(whole, digest(&[&[first, second]], "abcdf".into()));
    }
}
