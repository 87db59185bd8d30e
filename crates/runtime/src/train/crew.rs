//! A host's compute threads, each with scratch memory of its own.
//!
//! Tasks are units of the job (packs, blocks), whose results are either disjoint or added as integers, so
//! which thread takes which cannot change a bit. A crew of one spawns no thread. Every crew yields now and
//! then, so that dropping a step cancels it promptly.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// How long several threads keep taking tasks before they pause for the caller to yield.
const SHIFT: Duration = Duration::from_millis(250);

pub(super) struct Crew<Scratch> {
    pool: Option<ThreadPool>,
    scratches: Vec<Mutex<Scratch>>,
}

impl<Scratch: Send> Crew<Scratch> {
    pub fn new(threads: usize, scratch: impl Fn() -> Scratch) -> Result<Self, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|n| format!("compute-{n}"));
        let pool = (threads > 1).then(|| builder.build()).transpose()?;
        Ok(Self { pool, scratches: (0..threads.max(1)).map(|_| Mutex::new(scratch())).collect() })
    }

    /// Runs `work` once on every task, in no particular order.
    pub async fn each<Task: Send>(&mut self, tasks: Vec<Task>, work: impl Fn(&mut Scratch, Task) + Sync) {
        let mut queue = Mutex::new(tasks.into_iter());
        while queue.get_mut().len() > 0 {
            let next = || queue.lock().next();
            match &self.pool {
                None => next().into_iter().for_each(|task| work(self.scratches[0].get_mut(), task)),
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
            tokio::task::yield_now().await;
        }
    }

    /// Every thread's scratch, to collect what tasks have added up there.
    pub fn scratches(&mut self) -> impl Iterator<Item = &mut Scratch> {
        self.scratches.iter_mut().map(Mutex::get_mut)
    }
}
