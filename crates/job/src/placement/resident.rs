//! What the kernel sees of a host's memory, which is more than its job allocates. Pure.
//!
//! A job's memory limit counts only its allocations, so no plan and no admission depends on this.

use super::SavePlan;
use crate::Job;

/// A host's own process, while no files pass through it. Over half is the program's code.
const HOST_PROCESS_BYTES: u64 = 40 << 20;
/// It receives its partners' shards, or replays them, four at a time, and has each twice for a moment.
const HOST_BUFFER_BYTES_MAX: u64 = 128 << 20;
/// The allocator keeps freed memory for a minute if the job uses less than this, and may use twice as much.
const SMALL_JOB_BYTES: u64 = 512 << 20;
/// What it then holds beyond the job's allocations, which `journal/decisions/step/dry-run.md` measures.
const KEPT_SHARE: f64 = 0.25;

/// The resident size of a host and its job's process, if `job` runs on `hosts` hosts and allocates `planned_bytes` of `limit_bytes` on each.
pub fn resident_bytes(job: &Job, hosts: usize, planned_bytes: u64, limit_bytes: u64) -> u64 {
    let plan = SavePlan::new(job, hosts);
    let buffer_bytes = (2 * (plan.state_bytes + plan.frozen_bytes)).min(HOST_BUFFER_BYTES_MAX);
    // A large expert is a shard by itself.
    let buffer_bytes =
        buffer_bytes.max(2 * (size_of::<f32>() * job.description().expert.state_values) as u64);
    let keeps_freed_memory = planned_bytes < SMALL_JOB_BYTES && limit_bytes >= 2 * SMALL_JOB_BYTES;
    let kept_bytes = if keeps_freed_memory { (planned_bytes as f64 * KEPT_SHARE) as u64 } else { 0 };
    planned_bytes + kept_bytes + HOST_PROCESS_BYTES + buffer_bytes
}
