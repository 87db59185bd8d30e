//! Ending a generation whose job takes more memory than the host allows.
//!
//! A host trains one job at a time, so all of the process's memory counts, whichever thread asked for it. The
//! allocator does the counting. The step needs to call nothing: it only has to yield now and then, so that it can be
//! dropped, and to give its threads names that begin with "compute".
//!
//! Invariant: a job starts only once the job before it has freed nearly all of its memory.

use std::time::Duration;

use bytesize::ByteSize;
use tokio::time::{sleep, timeout};
use trimtab_protocol::{Assignment, Fault};

use crate::Host;

/// A job that was dropped frees its memory when its threads next yield.
const LEFTOVER_TIMEOUT: Duration = Duration::from_secs(10);
const LEFTOVER_POLL: Duration = Duration::from_millis(10);
/// About what an idle host holds, with room for files that pass through it.
const IDLE_BYTES: u64 = 32 << 20;

/// Runs `work`, and drops it if the process passes the host's limit.
pub(super) async fn enforce(
    host: &Host,
    assignment: &Assignment,
    work: impl Future<Output = Result<(), Fault>>,
) -> Result<(), Fault> {
    let (info, Some(meter)) = (&host.config.info, host.config.platform.memory_meter) else {
        return work.await;
    };
    let leftovers_are_freed = async || {
        while (meter.live_bytes)() > IDLE_BYTES.max(meter.limit_bytes / 8) {
            sleep(LEFTOVER_POLL).await;
        }
    };
    let are_stuck = async || timeout(LEFTOVER_TIMEOUT, leftovers_are_freed()).await.is_err();
    // A thread that waits for the job's own code goes on once that code is killed.
    if are_stuck().await && (!host.engines.close() || are_stuck().await) {
        (meter.free_stranded_memory)();
        return Err(Fault::Disk(
            info.peer.id.clone(),
            "an earlier computation still holds its memory".into(),
        ));
    }
    let needed_bytes = tokio::select! {
        biased;
        needed_bytes = meter.exceeded() => needed_bytes,
        outcome = work => return outcome,
    };
    let estimate_bytes = trimtab_train::footprint(&assignment.job, assignment.members.len()).memory_bytes;
    Err(Fault::OverLimit(format!(
        "the job passed its memory limit on host {}: it asked for {}, the host allows {}, and it was expected to need \
         {}; use more `hosts` and `min_hosts`, or a smaller model or `model.seq_len`",
        info.peer.id,
        ByteSize(needed_bytes),
        ByteSize(meter.limit_bytes),
        ByteSize(estimate_bytes),
    )))
}
