//! Reads today's chunks from a step whose dense weights are one flat vector, cut into chunks of one size.
//!
//! Invariants:
//! - Such a step has the built-in model and AdamW, and no gradient log.
//! - Only the places of the cuts differ, so values are moved and never computed.

use std::ops::Range;

use bytes::Bytes;
use trimtab_checkpoint::files::Kind;
use trimtab_checkpoint::saved::fork::Names;
use trimtab_checkpoint::saved::{SHARD_BYTES_TARGET, Shard, pack_shards};
use trimtab_job::Job;
use trimtab_job::placement::{Bucket, Chunks};

use crate::api::reading::SavedStep;
use crate::error::LeaderError;

const LAST_FLAT_NUMERICS: u32 = 3;
const FLAT_CHUNK_PARAMETERS: usize = 1 << 14;
/// A chunk is a run of the weights, and then the same run of each of AdamW's moments.
const VECTORS: usize = 3;

/// Where today's dense chunks lie in the flat vector.
pub(in crate::api) struct FlatCut {
    first_dense: u32,
    runs: Vec<Range<usize>>,
}

impl FlatCut {
    /// `None` if this version of the arithmetic cut the state as today's does.
    pub fn under(numerics: u32, job: &Job) -> Option<Self> {
        let chunks = (numerics <= LAST_FLAT_NUMERICS).then(|| Chunks::of(job))?;
        let (first_dense, mut end) = (chunks.of_bucket(Bucket::Stage(0)).start, 0);
        let runs = (first_dense..chunks.controllers().start).map(|chunk| {
            let start = end;
            end += chunks.parameters(chunk);
            start..end
        });
        Some(Self { first_dense, runs: runs.collect() })
    }

    /// Today's chunk `index` of the flat step `saved`.
    pub async fn chunk(&self, saved: &SavedStep, index: u32) -> Result<Bytes, LeaderError> {
        let Some(place) = index.checked_sub(self.first_dense) else { return saved.stored_chunk(index).await };
        let parameters = self.runs.last().map_or(0, |run| run.end);
        let Some(run) = self.runs.get(place as usize) else {
            let stored_dense = parameters.div_ceil(FLAT_CHUNK_PARAMETERS) as u32;
            return saved.stored_chunk(index - self.runs.len() as u32 + stored_dense).await;
        };
        let mut vectors: [Vec<u8>; VECTORS] = Default::default();
        for flat in run.start / FLAT_CHUNK_PARAMETERS..run.end.div_ceil(FLAT_CHUNK_PARAMETERS) {
            let start = flat * FLAT_CHUNK_PARAMETERS;
            let end = parameters.min(start + FLAT_CHUNK_PARAMETERS);
            let offset = |parameter: usize| (parameter.clamp(start, end) - start) * size_of::<f32>();
            let stored = saved.stored_chunk(self.first_dense + flat as u32).await?;
            if stored.len() != VECTORS * offset(end) {
                return Err(LeaderError::Conflict(format!(
                    "dense chunk {flat} does not fit the job's model"
                )));
            }
            for (vector, stored) in vectors.iter_mut().zip(stored.chunks(offset(end))) {
                vector.extend_from_slice(&stored[offset(run.start)..offset(run.end)]);
            }
        }
        Ok(vectors.concat().into())
    }

    /// Stores the state of `saved` in today's chunks under a fork's `names`, and holds about one shard at a time.
    pub async fn store(
        &self,
        saved: &SavedStep,
        names: &Names<'_>,
        copies: usize,
    ) -> Result<Vec<Shard>, LeaderError> {
        let (mut shards, mut waiting, mut waiting_bytes) = (Vec::new(), Vec::new(), 0);
        let count = Chunks::of(saved.job()).count();
        for index in 0..count {
            let bytes = self.chunk(saved, index).await?;
            waiting_bytes += bytes.len();
            waiting.push((index, bytes.clone(), blake3::hash(&bytes)));
            if waiting_bytes < SHARD_BYTES_TARGET / 2 && index + 1 < count {
                continue;
            }
            waiting_bytes = 0;
            let packed =
                pack_shards(std::mem::take(&mut waiting), |content| names.file(Kind::Shard, content));
            for packed in Vec::from_iter(packed) {
                let changed = |_| LeaderError::Unavailable("a chunk changed in the server's memory".into());
                let (shard, file) = packed.map_err(changed)?;
                saved.leader.import_file(&file, copies).await?;
                shards.push(shard);
            }
        }
        Ok(shards)
    }
}
