//! How etcd's default quota is shared out, so that all users together cannot fill it.
//!
//! etcd holds what is kept, and whatever was written since it last compacted. Invariants:
//! - Whatever users can cause to be kept or written draws on one of the shares here, and those fit into the quota together.
//! - A write that is too fast waits. Only a request that would keep too much is refused.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const QUOTA_BYTES: usize = 2 << 30;
/// For the lease, the newest register, and etcd's own use of its file.
const SPARE_BYTES: usize = 256 << 20;
const PAGE_BYTES: usize = 4 << 10;
/// A key, and what etcd stores with it.
const KEY_BYTES: usize = 128;
/// etcd keeps every value for up to so long.
const HISTORY: Duration = Duration::from_secs(120);
/// Writes may be so far ahead of their rate.
const BURST: Duration = Duration::from_secs(8);

/// What the jobs of all users may keep, with the job files and the code that etcd has not compacted yet.
pub const JOBS_BYTES_MAX: usize = 768 << 20;
/// What the logs of all jobs may keep.
pub const LOGS_BYTES_MAX: usize = 128 << 20;
/// What tokens may take of the register, which must fit into one request twice.
pub const TOKENS_BYTES_MAX: usize = 384 << 10;

/// For the records of all jobs.
pub const RECORDS_BYTES_PER_SECOND: usize = 3 << 20;
/// For the register, the list of hosts and the schedule.
pub const POOL_BYTES_PER_SECOND: usize = 3 << 20;
/// For the logs of all jobs.
pub const LOGS_BYTES_PER_SECOND: usize = 1 << 20;

const _: () = {
    let bytes_per_second = RECORDS_BYTES_PER_SECOND + POOL_BYTES_PER_SECOND + LOGS_BYTES_PER_SECOND;
    let history_bytes = bytes_per_second * (HISTORY.as_secs() + BURST.as_secs()) as usize;
    assert!(JOBS_BYTES_MAX + LOGS_BYTES_MAX + history_bytes + SPARE_BYTES <= QUOTA_BYTES);
};

/// What a value takes of etcd's file, in which two values may share a page that is nearly empty.
pub fn footprint_bytes(value_bytes: usize) -> usize {
    let bytes = KEY_BYTES + value_bytes;
    bytes + bytes.min(PAGE_BYTES / 2)
}

/// Holds the writes of one share to its rate. They go in the order in which they came.
pub struct RateLimiter {
    bytes_per_second: usize,
    /// When the writes so far would have ended at that rate.
    busy_until: Mutex<Option<Instant>>,
}

impl RateLimiter {
    /// One that has its whole burst left.
    pub fn new(bytes_per_second: usize) -> Self {
        Self { bytes_per_second, busy_until: Mutex::default() }
    }

    /// Waits until a value of this length may be written. A wait that is cancelled uses nothing up.
    pub async fn pace(&self, value_bytes: usize) {
        let mut busy_until = self.busy_until.lock().await;
        let (now, seconds) =
            (Instant::now(), footprint_bytes(value_bytes) as f64 / self.bytes_per_second as f64);
        let end = busy_until.map_or(now, |until| until.max(now)) + Duration::from_secs_f64(seconds);
        if end > now + BURST {
            sleep_until(end - BURST).await;
        }
        *busy_until = Some(end);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writes_that_are_given_up_do_not_delay_the_next() {
        let (rate, began) = (RateLimiter::new(1 << 20), Instant::now());
        for _ in 0..100 {
            rate.pace(1 << 20).now_or_never();
        }
        rate.pace(1 << 20).await;
        assert!(began.elapsed() < BURST);
    }
}
