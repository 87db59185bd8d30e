//! The memory in which a pipeline's hosts keep the factors of weights' gradients that wait for an idle thread.

use super::Placement;
use crate::Job;

/// A host's gaps are seldom longer than the weights' gradients of so many token chunks in one layer.
pub const POSTPONED_CHUNKS: usize = 3;
/// The factors of a very small model are mostly padding.
const POSTPONED_BYTES_MIN: usize = 1 << 20;

/// What a host of a pipeline can use, however many layers it has. Only the built-in engine postpones, and no adapter.
pub fn postponed_bytes_wanted(job: &Job) -> u64 {
    if job.spec.torch.is_some() || job.spec.lora.is_some() {
        return 0;
    }
    let layout = job.batch_layout();
    let tokens = POSTPONED_CHUNKS * layout.chunk_sequences * layout.seq_len;
    (tokens * job.native().postponed_bytes_per_token()).max(POSTPONED_BYTES_MIN) as u64
}

impl Placement {
    /// The part of [`Self::spare_bytes`] that `rank` uses for them. Without a pipeline they gain nothing.
    pub fn postponed_bytes(&self, job: &Job, rank: usize) -> u64 {
        let is_pipeline = self.parallelism.pipeline_stages > 1;
        if is_pipeline { postponed_bytes_wanted(job).min(self.spare_bytes(rank)) } else { 0 }
    }
}
