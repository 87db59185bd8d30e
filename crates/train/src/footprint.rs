//! What a job will ask of each host, estimated before it runs.

use serde::{Deserialize, Serialize};
use trimtab_engine_native::Layout;
use trimtab_job::Job;

use super::districts::Zoning;
use super::state::SAVED_BYTES_PER_PARAMETER;

/// The program, its sockets and one thread's scratch.
const BASE_MEMORY_BYTES: u64 = 32 << 20;
/// f32 vectors of width `hidden` that a layer keeps for each token until its backward pass.
const TAPE_VECTORS: u64 = 8;
/// A copy of a weight, its gradient, and that on the wire.
const STEWARDED_BYTES_PER_PARAMETER: u64 = 4 + 8 + 8;
/// The saved step, and the two that may be on their way.
const STEPS_HELD: u64 = 3;

/// A job's size. Memory and disk are for the fullest of equal hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Trained weights in the whole model.
    pub parameters: u64,
    /// A host's peak memory.
    pub memory_bytes: u64,
    /// A host's disk, with the copies that it keeps for others and the steps kept for export.
    pub disk_bytes: u64,
}

/// Estimates the size of `job` on `hosts` hosts.
pub fn footprint(job: &Job, hosts: usize) -> Footprint {
    let (spec, geometry, hosts) = (&job.spec, job.geometry(), hosts.max(1) as u64);
    let [layers, hidden, experts, top_k] =
        [spec.model.layers, spec.model.hidden, spec.model.experts, spec.model.top_k].map(|size| size as u64);
    let dense = Layout::of_dense(&spec.model, job.vocab).parameters() as u64;
    let expert = Layout::of_expert(&spec.model).parameters() as u64;
    let parameters = dense + layers * experts * expert;

    let at_home = (layers * experts).div_ceil(hosts) * expert;
    let saved_bytes = (at_home + dense.div_ceil(hosts)) * SAVED_BYTES_PER_PARAMETER as u64;
    let copies = (spec.save.copies as u64).min(hosts);
    let trained_bytes = (SAVED_BYTES_PER_PARAMETER + size_of::<i64>()) as u64;
    // Dense weights are also arranged for the kernels, and their gradient is buffered for the all-reduce.
    let weight_bytes = (2 * dense + at_home) * trained_bytes + 2 * copies * saved_bytes;
    let other_districts = Zoning::of(spec).districts(hosts as usize).count as u64 - 1;
    let weight_bytes = weight_bytes + other_districts * at_home * STEWARDED_BYTES_PER_PARAMETER;

    let tokens =
        (geometry.packs() as u64).div_ceil(hosts) * (geometry.pack_sequences * geometry.seq_len) as u64;
    let rows_bytes = top_k * spec.exchange.precision.bytes(spec.model.hidden) as u64;
    let token_bytes = (1 + layers * TAPE_VECTORS) * hidden * 4 + (2 * layers + 3) * rows_bytes;

    let kept_steps = spec.steps.checked_div(spec.save.keep_every).unwrap_or(0);
    Footprint {
        parameters,
        memory_bytes: BASE_MEMORY_BYTES + weight_bytes + tokens * token_bytes,
        disk_bytes: (copies * saved_bytes).saturating_mul(STEPS_HELD + kept_steps),
    }
}
