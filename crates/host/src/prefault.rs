//! A newcomer touches the memory that its first step will need, while it still waits for the hand-over.
//!
//! On a virtual machine a gigabyte of fresh pages takes a core up to four seconds, and every exchange would wait for that host.
//!
//! Invariant: it holds at most half of the process's limit, and leaves it all to the allocator when it ends or is dropped.

use futures::future::join_all;
use trimtab_protocol::Role;

use crate::{Host, MemoryMeter};

const BLOCK_BYTES: usize = 16 << 20;
const PAGE_BYTES: usize = 4 << 10;

pub(super) async fn prefault(host: &Host, role: &Role) {
    let (machine, threads) = (host.config.machine, host.config.info.threads.max(1));
    // A job's own code has most of its memory in other processes.
    let Some(meter) = machine.memory_meter.filter(|_| !role.job.runs_code()) else { return };
    let blocks =
        bytes_to_touch(role.placement.parallelism.memory_bytes, &meter) as usize / BLOCK_BYTES / threads;
    if blocks == 0 {
        return;
    }
    // As after a first step, this has the allocator keep what is freed.
    (machine.tune_allocator)(1, &meter);
    drop(join_all((0..threads).map(|_| machine.platform.compute(touched(blocks)))).await);
    tracing::debug!(bytes = threads * blocks * BLOCK_BYTES, "touched the memory for the first step");
}

/// A job that fills its hosts cannot afford to keep freed memory.
fn bytes_to_touch(planned_bytes: u64, MemoryMeter { limit_bytes, live_bytes }: &MemoryMeter) -> u64 {
    let wanted_bytes = if planned_bytes < limit_bytes / 4 * 3 { planned_bytes } else { 0 };
    wanted_bytes.min(limit_bytes / 2).saturating_sub(live_bytes())
}

async fn touched(blocks: usize) -> Vec<Vec<u8>> {
    let mut touched = Vec::new();
    for _ in 0..blocks {
        let mut block = vec![0; BLOCK_BYTES];
        block.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
        touched.push(block);
        tokio::task::yield_now().await;
    }
    touched
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_far_from_the_limit() {
        let meter = MemoryMeter { limit_bytes: 100, live_bytes: || 10 };
        assert_eq!([5, 40, 70, 80].map(|planned| bytes_to_touch(planned, &meter)), [0, 30, 40, 0]);
    }
}
