//! Detects a computation that hangs, as opposed to one that is slow.
//!
//! No fixed limit on the length of a step would suit every job, so the watchdog reads thread states from the
//! kernel. A computation hangs if it stays inside one poll or task while no compute thread runs, is runnable or is
//! woken. Examples are a read from a dead file server and a deadlock. Waiting for a peer happens between
//! polls, and the mesh's timeouts cover it.

use std::{
    fs,
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// What the name of every thread that computes starts with.
pub const THREAD_NAME: &str = "compute";
const TICK: Duration = Duration::from_secs(1);
/// A hang is counted in ticks and not by the clock, so that a process that was frozen is not reported as
/// hung.
const HUNG_AFTER_TICKS: u32 = 12;

/// Watches calls: the polls of a future, and the tasks that it gives to other threads.
#[derive(Debug, Default)]
pub struct Watchdog {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl Watchdog {
    pub async fn watch<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        std::future::poll_fn(|context| self.watch_call(|| work.as_mut().poll(context))).await
    }

    pub fn watch_call<T>(&self, call: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, Relaxed);
        let outcome = call();
        self.ended.fetch_add(1, Relaxed);
        outcome
    }

    /// Returns once the watched future hangs.
    pub async fn hung(&self) {
        self.hung_with(TICK, switches_while_asleep).await;
    }

    async fn hung_with(&self, tick: Duration, switches_while_asleep: impl Fn() -> Option<u64>) {
        let (mut last, mut still_ticks) = (([0; 2], None), 0);
        while still_ticks < HUNG_AFTER_TICKS {
            tokio::time::sleep(tick).await;
            let calls = [&self.begun, &self.ended].map(|count| count.load(Relaxed));
            let is_one_long_call = calls[0] > calls[1] && calls == last.0;
            let now = (calls, is_one_long_call.then(&switches_while_asleep).flatten());
            still_ticks = if now.1.is_some() && now == last { still_ticks + 1 } else { 0 };
            last = now;
        }
    }
}

/// The total voluntary context switches of the compute threads. `None` if one is running or the kernel does
/// not say.
fn switches_while_asleep() -> Option<u64> {
    let threads = fs::read_dir("/proc/self/task").ok()?.flatten();
    let statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    let computing =
        statuses.filter(|status| field(status, "Name:").is_some_and(|name| name.starts_with(THREAD_NAME)));
    computing.map(|status| switches_if_asleep(&status)).reduce(|sum, switches| Some(sum? + switches?))?
}

fn switches_if_asleep(status: &str) -> Option<u64> {
    field(status, "State:").filter(|state| !state.starts_with('R'))?;
    field(status, "voluntary_ctxt_switches:")?.parse().ok()
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    /// Whether the watchdog reports a thread that repeats `work` within one call, until it has been looked at often.
    async fn is_reported(work: fn(&mpsc::Receiver<()>)) -> bool {
        let (dog, (look, looks), (tell, told)) =
            (Arc::new(Watchdog::default()), mpsc::channel(), mpsc::channel());
        let (watched, (_busy, is_busy)) = (dog.clone(), mpsc::channel::<()>());
        std::thread::spawn(move || {
            futures::executor::block_on(watched.watch(async {
                tell.send(fs::canonicalize("/proc/thread-self/status").unwrap()).unwrap();
                while is_busy.try_recv() == Err(mpsc::TryRecvError::Empty) {
                    work(&looks);
                }
            }));
        });
        let (status, (enough, mut had_enough)) = (told.recv().unwrap(), tokio::sync::watch::channel(0));
        let sample = || {
            enough.send_modify(|looks| *looks += 1);
            let switches = switches_if_asleep(&fs::read_to_string(&status).unwrap());
            look.send(()).unwrap();
            switches
        };
        tokio::select! {
            biased;
            () = dog.hung_with(Duration::from_millis(2), sample) => true,
            _ = had_enough.wait_for(|&looks| looks > 40 * HUNG_AFTER_TICKS) => false,
        }
    }

    #[tokio::test]
    async fn only_a_thread_that_neither_runs_nor_wakes_has_hung() {
        assert!(is_reported(|_| std::thread::park()).await);
        assert!(!is_reported(|_| std::hint::spin_loop()).await, "a huge task");
        assert!(!is_reported(|looks| looks.recv().unwrap_or_default()).await, "a slow file server");
    }
}
