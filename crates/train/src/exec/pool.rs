//! A host's compute threads, which take whichever ready task comes first in order of [`Priority`].
//!
//! A dense stage takes up to a thousand times as long as the tasks that other hosts wait for. So a thread that is in one
//! runs those at the engine's preemption points, and no more threads ever compute than the host was given.
//!
//! Invariants:
//! - Tasks write disjoint results or add integers, so neither the thread nor the order can change a bit.
//! - The queue holds the tasks of the microbatches in flight, and no more.
//! - Dropping a future cancels those of its tasks that have not begun.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::{Clocks, Task, Timer};

/// The order in which ready tasks run. Within a variant, lower numbers come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Short tasks that another host, or a routing round, is waiting for.
    Urgent,
    /// Every token holder of the group waits for them.
    Experts(u64),
    /// This and the next can be preempted by the two above.
    Dense(u64),
    WhenIdle,
}

impl Priority {
    fn preempts(self) -> bool {
        self < Self::Dense(0)
    }
}

pub(crate) const URGENT: Priority = Priority::Urgent;
/// How much less the kernel favours a compute thread than the thread that passes its messages.
pub const COMPUTE_NICE: i32 = 5;

/// Runs one task on a compute thread. A host measures each, and knows by this when the last thread has ended.
pub type TaskRunner = Arc<dyn Fn(Box<dyn FnOnce() + Send>) + Send + Sync>;

/// How one process computes. It never changes a result.
#[derive(Clone)]
pub struct Compute {
    /// With none, tasks run inside the futures that submit them, which the simulator needs.
    pub threads: usize,
    /// For the breakdown of a step's time, and for measuring the host's speed.
    pub clocks: Clocks,
    /// How the threads run a task.
    pub run_task: TaskRunner,
}

impl Default for Compute {
    fn default() -> Self {
        Self { threads: 0, clocks: Clocks::STOPPED, run_task: Arc::new(|task| task()) }
    }
}

pub(crate) struct ComputePool {
    /// `None` if tasks run on the caller's thread.
    queue: Option<Arc<Queue>>,
    threads: usize,
    pub timer: Arc<Timer>,
}

#[derive(Default)]
struct Queue {
    state: Mutex<QueueState>,
    ready: Condvar,
    /// Whether the first task preempts. It spares nearly every preemption point the lock.
    has_preempting: AtomicBool,
}

#[derive(Default)]
struct QueueState {
    /// By priority, then by arrival.
    tasks: BTreeMap<(Priority, u64), Box<dyn FnOnce() + Send>>,
    arrivals: u64,
    closed: bool,
}

/// The results of one call to [`ComputePool::map`].
struct Results<Output> {
    outputs: Vec<Option<std::thread::Result<Output>>>,
    missing: usize,
    done: Option<oneshot::Sender<()>>,
}

impl ComputePool {
    pub fn new(Compute { threads, clocks, run_task }: Compute) -> std::io::Result<Self> {
        let queue = (threads > 0).then(Arc::<Queue>::default);
        let pool = Self { queue, threads: threads.max(1), timer: Arc::new(Timer::new(clocks)) };
        for (number, queue) in (0..threads).zip(pool.queue.iter().cycle().cloned()) {
            let run_task = run_task.clone();
            std::thread::Builder::new()
                .name(format!("compute-{number}"))
                .spawn(move || queue.serve(&run_task))?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub async fn run<Output: Send + 'static>(
        &self,
        task: Task,
        work: impl FnOnce() -> Output + Send + 'static,
    ) -> Output {
        self.map(task, vec![work], |work| work()).await.remove(0)
    }

    /// Like [`Self::map`], for work that can fail. Returns the first item's error.
    pub async fn try_map<Item: Send + 'static, Output: Send + 'static, Error: Send + 'static>(
        &self,
        task: Task,
        items: Vec<Item>,
        work: impl Fn(Item) -> Result<Output, Error> + Send + Sync + 'static,
    ) -> Result<Vec<Output>, Error> {
        self.map(task, items, work).await.into_iter().collect()
    }

    /// Runs `work` on every item, and returns the results in order. A panic is passed on to the caller.
    pub async fn map<Item: Send + 'static, Output: Send + 'static>(
        &self,
        task: Task,
        items: Vec<Item>,
        work: impl Fn(Item) -> Output + Send + Sync + 'static,
    ) -> Vec<Output> {
        let Some(queue) = self.queue.as_ref().filter(|_| !items.is_empty()) else {
            return items.into_iter().map(|item| self.timer.time(task, || work(item))).collect();
        };
        let (done, all_done) = oneshot::channel();
        let outputs = items.iter().map(|_| None).collect();
        let results = Arc::new(Mutex::new(Results { outputs, missing: items.len(), done: Some(done) }));
        let work = Arc::new(work);
        queue.push(
            task.priority,
            items.into_iter().enumerate().map(|(index, item)| {
                let (results, work, timer) = (Arc::downgrade(&results), work.clone(), self.timer.clone());
                move || {
                    let Some(results) = results.upgrade() else { return };
                    let output = catch_unwind(AssertUnwindSafe(|| timer.time(task, || work(item))));
                    // The caller may rely on being the only owner of what `work` captured.
                    drop(work);
                    results.lock().put(index, output);
                }
            }),
        );
        drop(work);
        all_done.await.expect("the sender lives in `results`");
        let outputs = std::mem::take(&mut results.lock().outputs);
        outputs
            .into_iter()
            .flatten()
            .map(|output| output.unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    }
}

impl<Output> Results<Output> {
    fn put(&mut self, index: usize, output: std::thread::Result<Output>) {
        self.outputs[index] = Some(output);
        self.missing -= 1;
        if let Some(done) = self.done.take_if(|_| self.missing == 0) {
            let _ = done.send(());
        }
    }
}

impl Queue {
    fn push(&self, priority: Priority, tasks: impl ExactSizeIterator<Item = impl FnOnce() + Send + 'static>) {
        let (mut state, count) = (self.state.lock(), tasks.len());
        for task in tasks {
            state.arrivals += 1;
            let key = (priority, state.arrivals);
            state.tasks.insert(key, Box::new(task));
        }
        self.note_first(&state);
        drop(state);
        for _ in 0..count {
            if !self.ready.notify_one() {
                break;
            }
        }
    }

    fn note_first(&self, state: &QueueState) {
        let first = state.tasks.first_key_value();
        self.has_preempting.store(first.is_some_and(|((priority, _), _)| priority.preempts()), Relaxed);
    }

    fn run_preempting(&self) {
        while self.has_preempting.load(Relaxed) {
            let mut state = self.state.lock();
            let Some(first) = state.tasks.first_entry().filter(|first| first.key().0.preempts()) else {
                return;
            };
            let task = first.remove();
            self.note_first(&state);
            drop(state);
            task();
        }
    }

    fn serve(self: Arc<Self>, run_task: &TaskRunner) {
        // On Linux this holds for the calling thread alone.
        if let Err(error) = rustix::process::nice(COMPUTE_NICE) {
            tracing::warn!("cannot lower the priority of a compute thread: {error}");
        }
        let in_long_task = Rc::new(Cell::new(false));
        let (queue, may_be_preempted) = (self.clone(), in_long_task.clone());
        trimtab_model::set_preemption_handler(move || {
            if may_be_preempted.get() {
                queue.run_preempting();
            }
        });
        loop {
            let mut state = self.state.lock();
            self.ready.wait_while(&mut state, |state| state.tasks.is_empty() && !state.closed);
            let Some(((priority, _), task)) = state.tasks.pop_first() else { return };
            self.note_first(&state);
            drop(state);
            in_long_task.set(!priority.preempts());
            run_task(task);
        }
    }
}

impl Drop for ComputePool {
    /// The threads end after their current task. They are not joined, since one may be blocked for good.
    fn drop(&mut self) {
        if let Some(queue) = &self.queue {
            queue.state.lock().closed = true;
            queue.ready.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::exec::Phase;

    #[tokio::test]
    async fn experts_run_inside_a_dense_task_and_other_dense_tasks_wait() {
        let pool = ComputePool::new(Compute { threads: 1, ..Compute::default() }).unwrap();
        let task = |priority| Task { phase: Phase::Dense, priority, name: "test", index: 0 };
        let (order, (begin, begun)) = (Arc::new(Mutex::new(Vec::new())), oneshot::channel());
        let note = |name| {
            let order = order.clone();
            move || {
                trimtab_model::preemption_point();
                order.lock().push(name);
            }
        };
        let (seen, end) = (order.clone(), note("long"));
        let long = pool.run(task(Priority::Dense(9)), move || {
            let (since, _) = (Instant::now(), begin.send(()));
            while seen.lock().is_empty() && since.elapsed() < Duration::from_secs(60) {
                trimtab_model::preemption_point();
            }
            end();
        });
        let others = async {
            begun.await.unwrap();
            let dense = pool.run(task(Priority::Dense(0)), note("dense"));
            futures::join!(dense, pool.run(task(Priority::Experts(9)), note("experts")))
        };
        futures::join!(long, others);
        assert_eq!(*order.lock(), ["experts", "long", "dense"]);
    }
}
