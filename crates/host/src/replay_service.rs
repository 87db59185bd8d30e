//! Replays gradient logs for other processes, so that a snapshot can be made on this disk without being sent to it.
//!
//! Invariant: only a few shards are replayed at once, so the memory and the cores that it takes from training are bounded.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trimtab_checkpoint::files::{BlobStoreError, FileClient, FileError, Replay, Source, files_at_once};
use trimtab_net::Platform;
use trimtab_protocol::replay::decode_job;
use trimtab_train::COMPUTE_NICE;

use crate::chunk_reader::{ChunkReader, ReadError};

const REPLAYS_AT_ONCE_MAX: usize = 4;
/// Every host of a job waits for a compute thread that has lost its core, while a snapshot has most of a step to spare.
const NICE_BELOW_TRAINING: u8 = COMPUTE_NICE as u8 + 8;

pub(super) struct ReplayService {
    files: FileClient,
    platform: Platform,
    turns: Semaphore,
    turn_count: usize,
    /// The last job that was asked for, and its reader.
    last: Mutex<Option<(Bytes, ChunkReader)>>,
}

impl ReplayService {
    pub fn new(files: FileClient, platform: Platform, threads: usize) -> Self {
        // A host without threads trains nothing, and may keep the copies of many others.
        let turn_count = if threads == 0 { REPLAYS_AT_ONCE_MAX } else { threads.min(REPLAYS_AT_ONCE_MAX) };
        let turns = Semaphore::new(turn_count);
        let platform = Platform { compute_nice: platform.compute_nice + NICE_BELOW_TRAINING, ..platform };
        Self { files, platform, turns, turn_count, last: Mutex::default() }
    }

    fn reader_of(&self, job: Bytes) -> Option<ChunkReader> {
        let mut last = self.last.lock();
        if last.as_ref().is_none_or(|(known, _)| *known != job) {
            let reader = ChunkReader::new(self.files.clone(), self.platform, Arc::new(decode_job(&job)?));
            *last = Some((job, reader));
        }
        last.as_ref().map(|(_, reader)| reader.clone())
    }
}

#[async_trait]
impl Replay for ReplayService {
    async fn replay(&self, job: Bytes, sources: Vec<Source>) -> Result<Bytes, BlobStoreError> {
        let reader = self.reader_of(job).ok_or(BlobStoreError::Diverges)?;
        // A large expert takes the turns of several shards. It is in memory twice for a moment.
        let at_once =
            files_at_once(self.turn_count, sources.iter().map(|source| 2 * reader.bytes_of(source.index)));
        let _turn = self
            .turns
            .acquire_many(self.turn_count.div_ceil(at_once) as u32)
            .await
            .expect("the semaphore is never closed");
        let mut chunks = Vec::new();
        for source in sources {
            chunks.push(reader.read(source).await.map_err(|error| match error {
                ReadError::File(_, FileError::Refused(_, BlobStoreError::Damaged)) => BlobStoreError::Damaged,
                ReadError::File(..) => BlobStoreError::Absent,
                ReadError::Diverges(_) | ReadError::Crashed(_) => BlobStoreError::Diverges,
            })?);
        }
        Ok(if let [alone] = &chunks[..] { alone.clone() } else { chunks.concat().into() })
    }
}
