//! The way from a server or a host to its log.
//!
//! Invariant: no thread that logs ever waits for stderr, which may be a pipe that nobody reads or a file on a hung
//! disk. Lines wait in a bounded queue. Those that do not fit are dropped, and the log says how many once it can.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

const QUEUED_BYTES_MAX: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL: Duration = Duration::from_millis(1);

/// Takes a whole line in each write. Clones share the queue.
#[derive(Clone)]
pub struct LogQueue {
    lines: Sender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    queued_bytes: AtomicUsize,
    dropped_lines: AtomicUsize,
}

impl LogQueue {
    /// Starts the thread that writes to `log`.
    pub fn start(mut log: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, queue), counts) = (mpsc::channel::<Vec<u8>>(), Arc::<Counts>::default());
        let shared = counts.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for line in queue {
                let _ = log.write_all(&line);
                if let dropped @ 1.. = shared.dropped_lines.swap(0, Relaxed) {
                    let _ = log.write_all(
                        format!("{dropped} lines were dropped while this log was blocked\n").as_bytes(),
                    );
                }
                shared.queued_bytes.fetch_sub(line.len(), Relaxed);
            }
        })?;
        Ok(Self { lines, counts })
    }

    /// Returns a guard that waits a moment for the last lines to be written, even when the process ends by a panic.
    pub fn flush_on_drop(&self) -> FlushGuard {
        FlushGuard(self.counts.clone())
    }
}

/// See [`LogQueue::flush_on_drop`].
pub struct FlushGuard(Arc<Counts>);

impl Drop for FlushGuard {
    fn drop(&mut self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.0.queued_bytes.load(Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(FLUSH_POLL);
        }
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let add = |queued: usize| Some(queued + line.len()).filter(|&total| total <= QUEUED_BYTES_MAX);
        match self.counts.queued_bytes.fetch_update(Relaxed, Relaxed, add) {
            Ok(_) => drop(self.lines.send(line.to_vec())),
            Err(_) => drop(self.counts.dropped_lines.fetch_add(1, Relaxed)),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn every_line_is_written_or_counted_though_nobody_reads_the_log_for_a_time() {
        let (reader, writer) = io::pipe().unwrap();
        let (mut queue, line) = (LogQueue::start(writer).unwrap(), format!("{}\n", "x".repeat(1023)));
        (0..8192).for_each(|_| queue.write_all(line.as_bytes()).unwrap());
        drop(queue);
        let (written, notices): (Vec<_>, Vec<_>) =
            BufReader::new(reader).lines().map(Result::unwrap).partition(|line| line.starts_with('x'));
        let dropped: usize =
            notices.iter().map(|notice| notice.split(' ').next().unwrap().parse::<usize>().unwrap()).sum();
        assert!(dropped > 0 && written.len() + dropped == 8192);
    }
}
