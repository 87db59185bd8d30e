//! Looks at a folder whose mount may hang or fail, which must not keep a pool from starting.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(4);

/// Does `work` on a thread of its own, and waits a few seconds for it. The work goes on if that time has passed.
pub fn within_time<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (report, outcome) = mpsc::channel();
    std::thread::spawn(move || drop(report.send(work())));
    outcome.recv_timeout(TIMEOUT).unwrap_or(Err(io::ErrorKind::TimedOut.into()))
}
