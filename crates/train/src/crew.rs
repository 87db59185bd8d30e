//! A host's compute threads, each with scratch memory of its own.
//!
//! Tasks are units of the job (packs, blocks), whose results are either disjoint or added as integers, so
//! which thread takes which cannot change a bit. A crew of one spawns no thread. Every crew yields now and
//! then, so that dropping a step cancels it promptly.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// How long several threads keep taking tasks before they pause for the caller to yield.
const SHIFT: Duration = Duration::from_millis(250);
/// How many short tasks one thread takes between yields.
const RUSH_TASKS: usize = 256;

pub(super) struct Crew<Scratch> {
    /// Held by the wave whose [`Turn`](super::turn::Turn) it is.
    pub turn: tokio::sync::Mutex<()>,
    pool: Option<ThreadPool>,
    scratches: Vec<Mutex<Scratch>>,
}

impl<Scratch: Send> Crew<Scratch> {
    pub fn new(threads: usize, scratch: impl Fn() -> Scratch) -> Result<Self, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|n| format!("compute-{n}"));
        let pool = (threads > 1).then(|| builder.build()).transpose()?;
        let scratches = (0..threads.max(1)).map(|_| Mutex::new(scratch())).collect();
        Ok(Self { turn: Default::default(), pool, scratches })
    }

    /// Runs `work` once on every task, in no particular order.
    pub async fn each<Task: Send>(&self, tasks: Vec<Task>, work: impl Fn(&mut Scratch, Task) + Sync) {
        self.run(tasks, 1, work).await;
    }

    /// The same for tasks so short that a yield after each would cost more than they do.
    pub async fn each_in_a_rush<Task: Send>(
        &self,
        tasks: Vec<Task>,
        work: impl Fn(&mut Scratch, Task) + Sync,
    ) {
        self.run(tasks, RUSH_TASKS, work).await;
    }

    async fn run<Task: Send>(
        &self,
        tasks: Vec<Task>,
        at_once: usize,
        work: impl Fn(&mut Scratch, Task) + Sync,
    ) {
        let mut queue = Mutex::new(tasks.into_iter());
        while queue.get_mut().len() > 0 {
            let next = || queue.lock().next();
            match &self.pool {
                None => {
                    let mut scratch = self.scratches[0].lock();
                    std::iter::from_fn(next).take(at_once).for_each(|task| work(&mut scratch, task));
                }
                Some(pool) => {
                    let shift_end = Instant::now() + SHIFT;
                    pool.broadcast(|thread| {
                        let mut scratch = self.scratches[thread.index()].lock();
                        while let Some(task) = next() {
                            work(&mut scratch, task);
                            if Instant::now() > shift_end {
                                break;
                            }
                        }
                    });
                }
            }
            // After the last task the caller has something to send, which must not wait for another wave.
            if queue.get_mut().len() > 0 {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Every thread's scratch, to collect what tasks have added up there.
    pub fn scratches(&self) -> impl Iterator<Item = MutexGuard<'_, Scratch>> {
        self.scratches.iter().map(Mutex::lock)
    }
}
