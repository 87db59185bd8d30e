//! Time for which an engine's other processes have computed on a thread's behalf. The thread's own clock misses it.

use std::cell::Cell;
use std::time::Duration;

thread_local!(static TOTAL: Cell<Duration> = const { Cell::new(Duration::ZERO) });

/// Adds to the calling thread's total.
pub fn note_worker_time(time: Duration) {
    TOTAL.set(TOTAL.get() + time);
}

/// The calling thread's total. It never reaches a result.
pub fn worker_time() -> Duration {
    TOTAL.get()
}
