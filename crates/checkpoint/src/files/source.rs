//! Where one chunk of a saved step can be read, and the hook by which a host's file service replays it.

use std::ops::Range;

use async_trait::async_trait;
use blake3::Hash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{BlobStoreError, File, FileId, Kind, Peer};
use crate::JobId;

/// A part of a file, and the hosts to read it from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The file.
    pub file: FileId,
    /// Where the part lies in it.
    pub range: Range<u64>,
    /// The hash of those bytes.
    pub hash: Hash,
    /// In the order in which they are tried.
    pub holders: Vec<Peer>,
}

/// All that it takes to read one chunk as it was after one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The chunk's number.
    pub index: u32,
    /// The hash that the chunk must have once the log is applied.
    pub hash: Hash,
    /// Its newest snapshot. An empty one stands for the weights that the job's seed gives, which no manifest ever names.
    pub snapshot: Extent,
    /// The entries of the gradient log since, oldest first.
    pub log: Vec<Extent>,
}

impl Source {
    /// A chunk of `job` before the first step, which each of `holders` can draw from the seed.
    pub fn initial(job: &JobId, index: u32, holders: Vec<Peer>) -> Self {
        let file = File::new(job.clone(), 0, 0, Kind::Shard, Bytes::new()).id().clone();
        let hash = file.hash();
        Self { index, hash, snapshot: Extent { file, range: 0..0, hash, holders }, log: Vec::new() }
    }

    /// The snapshot, and then the log.
    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        std::iter::once(&self.snapshot).chain(&self.log)
    }

    /// The same, to be changed.
    pub fn extents_mut(&mut self) -> impl Iterator<Item = &mut Extent> {
        std::iter::once(&mut self.snapshot).chain(&mut self.log)
    }

    /// The hosts that have all of it.
    pub fn holders(&self) -> impl Iterator<Item = &Peer> {
        self.snapshot.holders.iter().filter(|peer| self.log.iter().all(|entry| entry.holders.contains(peer)))
    }

    /// The same, for `reader` to try its own disk first.
    pub fn nearest_first(mut self, reader: &Peer) -> Self {
        self.extents_mut().for_each(|extent| extent.holders.sort_by_key(|holder| holder != reader));
        self
    }

    /// The same, to be read from one disk alone.
    pub fn only_from(&self, holder: &Peer) -> Self {
        let mut source = self.clone();
        source.extents_mut().for_each(|extent| extent.holders = vec![holder.clone()]);
        source
    }
}

/// Applies gradient logs for the file service, which knows nothing of optimizers.
#[async_trait]
pub trait Replay: Send + Sync {
    /// The chunks of `sources`, one after another. `job` is what was given to [`FileClient::replay`](super::FileClient::replay).
    async fn replay(&self, job: Bytes, sources: Vec<Source>) -> Result<Bytes, BlobStoreError>;
}
