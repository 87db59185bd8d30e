//! Reading the chunks of a saved step, by replay where they have a gradient log.
//!
//! Invariant: it returns only bytes that have the hash which the manifest names.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use trimtab_checkpoint::files::{Extent, FileClient, FileError, FileId, Source};
use trimtab_engine_native::NativeEngine;
use trimtab_job::Job;
use trimtab_job::placement::{Chunks, Content};
use trimtab_net::{Crashed, Platform};
use trimtab_train::Replayer;

/// Checking a smaller chunk takes less time than starting a thread for it.
const BYTES_CHECKED_IN_PLACE: u64 = 1 << 20;

/// Why a chunk could not be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    #[error("{1}")]
    File(FileId, FileError),
    #[error("the gradient log of chunk {0} does not replay to the hash that was saved")]
    Diverges(u32),
    #[error(transparent)]
    Crashed(#[from] Crashed),
}

/// Reads one job's chunks. Cheap to clone.
#[derive(Clone)]
pub(crate) struct ChunkReader {
    files: FileClient,
    platform: Platform,
    job: Arc<Job>,
    chunks: Arc<OnceLock<Chunks>>,
    /// Made on first use, since most jobs have no log.
    replayer: Arc<OnceLock<Option<Replayer>>>,
}

impl ChunkReader {
    pub fn new(files: FileClient, platform: Platform, job: Arc<Job>) -> Self {
        Self { files, platform, job, chunks: Arc::default(), replayer: Arc::default() }
    }

    /// The length of a chunk of the model, and 0 for any other.
    pub fn bytes_of(&self, chunk: u32) -> u64 {
        let chunks = self.chunks.get_or_init(|| Chunks::of(&self.job));
        let Some(Content::Model(id)) = chunks.get(chunk) else { return 0 };
        chunks.description().size_of(id).bytes()
    }

    /// Whether `in_memory` is the very chunk of `source`.
    pub async fn is_as_saved(&self, source: &Source, in_memory: Option<Bytes>) -> Result<bool, ReadError> {
        let (Some(bytes), hash) = (in_memory, source.hash) else { return Ok(false) };
        let is_quick = bytes.len() as u64 <= BYTES_CHECKED_IN_PLACE;
        let check = async move { blake3::hash(&bytes) == hash };
        Ok(if is_quick { check.await } else { self.platform.compute(check).await? })
    }

    /// Reads a chunk from the disks.
    pub async fn read(&self, source: Source) -> Result<Bytes, ReadError> {
        let range = &source.snapshot.range;
        let is_quick = source.log.is_empty() && range.end - range.start <= BYTES_CHECKED_IN_PLACE;
        let reader = self.clone();
        let read = async move { reader.read_from_disks(&source).await };
        if is_quick { read.await } else { self.platform.compute(read).await? }
    }

    async fn read_from_disks(&self, source: &Source) -> Result<Bytes, ReadError> {
        let fetch = async |extent: &Extent| {
            self.files.fetch_extent(extent).await.map_err(|error| ReadError::File(extent.file.clone(), error))
        };
        if source.log.is_empty() {
            return fetch(&source.snapshot).await;
        }
        let snapshot =
            if source.snapshot.range.is_empty() { None } else { Some(fetch(&source.snapshot).await?) };
        let diverges = || ReadError::Diverges(source.index);
        let make = || Replayer::new(&self.job, Arc::new(NativeEngine::new(self.job.native())));
        let replayer =
            self.replayer.get_or_init(|| (!self.job.runs_code()).then(make)).as_ref().ok_or_else(diverges)?;
        let mut chunk = replayer.begin(source.index, snapshot.as_deref()).ok_or_else(diverges)?;
        drop(snapshot);
        for entry in &source.log {
            chunk.apply(&fetch(entry).await?).ok_or_else(diverges)?;
        }
        Some(chunk.finish()).filter(|bytes| blake3::hash(bytes) == source.hash).ok_or_else(diverges)
    }
}
