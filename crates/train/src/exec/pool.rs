//! A host's compute threads, which take whichever ready task comes first in order of [`Priority`].
//!
//! A dense stage takes up to a thousand times as long as the tasks that other hosts wait for. So a thread that is in one
//! runs those at the engine's preemption points, and no more threads ever compute than the host was given. A thread
//! without a task takes pieces of the others' [shared loops](trimtab_numerics::sharing).
//!
//! Invariants:
//! - Tasks write disjoint results or add integers, so neither the thread nor the order can change a bit.
//! - The queue holds the tasks of the microbatches in flight, and no more.
//! - Dropping a future cancels those of its tasks that have not begun.

use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::queue::Queue;
use super::{Clocks, Task, Timer};
use crate::ProgressMeter;

/// The order in which ready tasks run. Within a variant, lower numbers come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Short tasks that another host, or a routing round, is waiting for.
    Urgent,
    /// Every token holder of the group waits for them.
    Experts(u64),
    /// This and the next two can be preempted by the two above.
    Dense(u64),
    /// Work that [fills](ComputePool::fill) the gaps, and yields to all of the above.
    Filler,
    WhenIdle,
}

impl Priority {
    pub(super) fn preempts(self) -> bool {
        self < Self::Dense(0)
    }
}

pub(crate) const URGENT: Priority = Priority::Urgent;
/// How much less the kernel favours a compute thread than the thread that passes its messages.
pub const COMPUTE_NICE: i32 = 5;
/// About a third of a millisecond, which is several times what it takes to wake a thread.
const SHARED_MACS_MIN: usize = 1 << 25;

/// Runs one task on a compute thread. A host measures each, and knows by this when the last thread has ended.
pub type TaskRunner = Arc<dyn Fn(Box<dyn FnOnce() + Send>) + Send + Sync>;

/// How one process computes. It never changes a result.
#[derive(Clone)]
pub struct Compute {
    /// With none, tasks run inside the futures that submit them, which the simulator needs.
    pub threads: usize,
    /// Idle threads help with a task's loops of at least so many multiply-adds.
    pub shared_macs_min: usize,
    /// For the breakdown of a step's time, and for measuring the host's speed.
    pub clocks: Clocks,
    /// How the threads run a task.
    pub run_task: TaskRunner,
    /// Where the trainer counts what they have done of a step.
    pub progress: ProgressMeter,
}

impl Default for Compute {
    fn default() -> Self {
        Self {
            threads: 0,
            shared_macs_min: SHARED_MACS_MIN,
            clocks: Clocks::STOPPED,
            run_task: Arc::new(|task| task()),
            progress: ProgressMeter::default(),
        }
    }
}

pub(crate) struct ComputePool {
    /// `None` if tasks run on the caller's thread.
    queue: Option<Arc<Queue>>,
    threads: usize,
    pub timer: Arc<Timer>,
    pub progress: ProgressMeter,
}

/// The results of one call to [`ComputePool::map`].
struct Results<Output> {
    outputs: Vec<Option<std::thread::Result<Output>>>,
    missing: usize,
    done: Option<oneshot::Sender<()>>,
}

impl ComputePool {
    pub fn new(
        Compute { threads, shared_macs_min, clocks, run_task, progress }: Compute,
    ) -> std::io::Result<Self> {
        let timer = Arc::new(Timer::new(clocks));
        let shared_macs_min = if threads > 1 { shared_macs_min } else { usize::MAX };
        let queue = (threads > 0).then(|| Arc::new(Queue::new(shared_macs_min, timer.clone())));
        let pool = Self { queue, threads: threads.max(1), timer, progress };
        for (number, queue) in (0..threads).zip(pool.queue.iter().cycle().cloned()) {
            let run_task = run_task.clone();
            std::thread::Builder::new().name(format!("compute-{number}")).spawn(move || {
                // On Linux this holds for the calling thread alone.
                if let Err(error) = rustix::process::nice(COMPUTE_NICE) {
                    tracing::warn!("cannot lower the priority of a compute thread: {error}");
                }
                queue.serve(&run_task);
            })?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// From now on at most `count` token chunks are computed at once, and the other threads help with those.
    pub fn limit_token_chunks(&self, count: usize) {
        self.queue.iter().for_each(|queue| queue.limit_token_chunks(count));
    }

    /// If the order is strict, threads rather help the first task than begin later ones, so that it ends as soon as it can.
    pub fn set_strict_order(&self, is_strict: bool) {
        self.queue.iter().for_each(|queue| queue.set_strict(is_strict));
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
        self.map_in_parts(task, items, move |item| ControlFlow::Break(work(item))).await
    }

    /// Runs `work` on every item while threads have nothing more urgent to do, or to help with. It must ask its second
    /// argument every millisecond whether to yield. It then returns what is left, which keeps its place in the queue.
    pub async fn fill<Item: Send + 'static>(
        &self,
        task: Task,
        items: Vec<Item>,
        work: impl Fn(Item, &dyn Fn() -> bool) -> Option<Item> + Send + Sync + 'static,
    ) {
        let queue = self.queue.clone();
        let should_yield = move || queue.as_ref().is_some_and(|queue| queue.has_work_before(task.priority));
        let part =
            move |item| work(item, &should_yield).map_or(ControlFlow::Break(()), ControlFlow::Continue);
        self.map_in_parts(task, items, part).await;
    }

    /// Calls `work` again on what it leaves of an item.
    async fn map_in_parts<Item: Send + 'static, Output: Send + 'static>(
        &self,
        task: Task,
        items: Vec<Item>,
        work: impl Fn(Item) -> ControlFlow<Output, Item> + Send + Sync + 'static,
    ) -> Vec<Output> {
        let Some(queue) = self.queue.as_ref().filter(|_| !items.is_empty()) else {
            let whole = |mut item| loop {
                match self.timer.time(task, || work(item)) {
                    ControlFlow::Continue(left) => item = left,
                    ControlFlow::Break(output) => return output,
                }
            };
            return items.into_iter().map(whole).collect();
        };
        let (done, all_done) = oneshot::channel();
        let outputs = items.iter().map(|_| None).collect();
        let results = Arc::new(Mutex::new(Results { outputs, missing: items.len(), done: Some(done) }));
        let work = Arc::new(work);
        let works = items.into_iter().enumerate().map(|(index, item)| {
            let (results, timer) = (Arc::downgrade(&results), self.timer.clone());
            let mut left = Some((item, work.clone()));
            Box::new(move || {
                let Some((results, (item, work))) = results.upgrade().zip(left.take()) else { return true };
                let output = match catch_unwind(AssertUnwindSafe(|| timer.time(task, || work(item)))) {
                    Ok(ControlFlow::Continue(item)) => {
                        left = Some((item, work));
                        return false;
                    }
                    Ok(ControlFlow::Break(output)) => Ok(output),
                    Err(panic) => Err(panic),
                };
                // The caller may rely on being the only owner of what `work` captured.
                drop(work);
                results.lock().put(index, output);
                true
            }) as _
        });
        queue.push(task, works.collect());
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

impl Drop for ComputePool {
    /// The threads end after their current task. They are not joined, since one may be blocked for good.
    fn drop(&mut self) {
        if let Some(queue) = &self.queue {
            queue.close();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::time::{Duration, Instant};

    use trimtab_numerics::{WrongProduct, share, share_in_turns};

    use super::*;
    use crate::exec::Phase;

    fn task(priority: Priority) -> Task {
        Task { phase: Phase::Dense, priority, name: "test", index: 0 }
    }

    fn sharing_pool(threads: usize) -> ComputePool {
        ComputePool::new(Compute { threads, shared_macs_min: 0, clocks: Clocks::REAL, ..Compute::default() })
            .unwrap()
    }

    #[tokio::test]
    async fn all_threads_join_the_nested_loops_of_one_task_and_their_time_is_charged_to_it() {
        let (pool, all, nap) = (sharing_pool(4), Barrier::new(4), Duration::from_millis(20));
        let meet = move |_| {
            all.wait();
            std::thread::sleep(nap);
        };
        pool.run(task(Priority::Dense(0)), move || share(0, 0..2, |_| share(0, 0..2, &meet))).await;
        assert!(pool.timer.task_seconds().dense >= 4.0 * nap.as_secs_f64());
    }

    #[tokio::test]
    async fn beyond_the_limit_of_token_chunks_threads_help_and_begin_no_other() {
        let (pool, is_computing) = (sharing_pool(3), AtomicBool::new(false));
        pool.limit_token_chunks(1);
        let chunk = move |()| {
            assert!(!is_computing.swap(true, SeqCst));
            let all = Barrier::new(3);
            share(0, 0..3, |_| _ = all.wait());
            is_computing.store(false, SeqCst);
        };
        pool.map(task(Priority::Dense(0)), vec![(); 5], chunk).await;
    }

    #[tokio::test]
    async fn in_a_strict_order_a_thread_helps_the_first_task_although_a_later_one_is_ready() {
        let (pool, (open, opened)) = (sharing_pool(2), oneshot::channel());
        pool.set_strict_order(true);
        let (gate, has_met) = (Arc::new(Barrier::new(2)), Arc::new(AtomicBool::new(false)));
        let (held, seen, open) = (gate.clone(), has_met.clone(), Mutex::new(Some(open)));
        let holder = pool.run(task(Priority::Dense(0)), move || _ = held.wait());
        let (queue, queued) = std::sync::mpsc::channel();
        let first = pool.run(task(Priority::Dense(1)), move || {
            let (both, queued) = (Barrier::new(2), Mutex::new(queued));
            share(0, 0..2, |piece| {
                if piece == 0 {
                    open.lock().take().unwrap().send(()).unwrap();
                    queued.lock().recv().unwrap();
                    gate.wait();
                } else {
                    has_met.store(true, SeqCst);
                }
                both.wait();
            });
        });
        let later = async {
            opened.await.unwrap();
            let later = pool.run(task(Priority::Dense(2)), move || seen.load(SeqCst));
            futures::join!(later, async { queue.send(()).unwrap() }).0
        };
        assert!(futures::join!(holder, first, later).2);
    }

    #[tokio::test]
    async fn a_helpers_panic_reaches_the_caller_and_the_helper_lives_on() {
        let pool = sharing_pool(2);
        for _ in 0..2 {
            let failing = pool.run(task(Priority::Dense(0)), || {
                let (both, owner) = (Barrier::new(2), std::thread::current().id());
                share(0, 0..2, |_| {
                    both.wait();
                    if std::thread::current().id() != owner {
                        resume_unwind(Box::new(WrongProduct));
                    }
                });
            });
            let outcome = futures::FutureExt::catch_unwind(AssertUnwindSafe(failing)).await;
            assert!(outcome.unwrap_err().is::<WrongProduct>());
        }
    }

    #[tokio::test]
    async fn a_helper_leaves_for_a_task_of_its_own() {
        let (pool, (begin, begun)) = (sharing_pool(2), oneshot::channel());
        let (has_run, both, begin) =
            (Arc::new(AtomicBool::new(false)), Barrier::new(2), Mutex::new(Some(begin)));
        let seen = has_run.clone();
        let long = pool.run(task(Priority::Dense(0)), move || {
            share(0, 0..6000, |piece| {
                if piece < 2 && both.wait().is_leader() {
                    begin.lock().take().unwrap().send(()).unwrap();
                } else if !seen.load(SeqCst) {
                    std::thread::sleep(Duration::from_millis(10));
                }
            });
        });
        let later = async {
            begun.await.unwrap();
            let since = Instant::now();
            pool.run(task(Priority::Dense(1)), move || has_run.store(true, SeqCst)).await;
            assert!(since.elapsed() < Duration::from_secs(29), "it waited for the whole loop");
        };
        futures::join!(long, later);
    }

    #[tokio::test]
    async fn fillers_yield_their_threads_to_one_task_and_then_go_on_in_their_order() {
        let (pool, (begin, begun)) = (sharing_pool(3), oneshot::channel());
        let (all, begin, order) =
            (Barrier::new(3), Mutex::new(Some(begin)), Arc::new(Mutex::new(Vec::new())));
        let has_met = Arc::new(AtomicBool::new(false));
        let (may_end, noted) = (has_met.clone(), order.clone());
        let fill = move |(number, is_new): (usize, bool), should_yield: &dyn Fn() -> bool| {
            if number < 3 && is_new && all.wait().is_leader() {
                begin.lock().take().unwrap().send(()).unwrap();
            }
            while !may_end.load(SeqCst) {
                if should_yield() {
                    return Some((number, false));
                }
                std::thread::yield_now();
            }
            noted.lock().push((number, is_new));
            None
        };
        let fillers = pool.fill(task(Priority::Filler), Vec::from_iter((0..4).map(|it| (it, true))), fill);
        let chunk = async {
            begun.await.unwrap();
            let all = Barrier::new(3);
            let meet = move || {
                share(0, 0..3, |_| {
                    all.wait();
                    has_met.store(true, SeqCst);
                })
            };
            pool.run(task(Priority::Dense(0)), meet).await;
        };
        futures::join!(fillers, chunk);
        order.lock().sort_unstable();
        assert_eq!(*order.lock(), [(0, false), (1, false), (2, false), (3, true)]);
    }

    #[tokio::test]
    async fn tasks_of_every_priority_that_preempt_and_help_each_other_keep_the_order_of_their_sums() {
        let pool = sharing_pool(5);
        let sum_in_order = |_| {
            let sum = Mutex::new(Vec::new());
            share_in_turns(0, 0..20, |piece, turn| {
                trimtab_model::preemption_point();
                std::thread::yield_now();
                turn.add_to(0, &sum, |sum| sum.push(piece));
            });
            assert_eq!(sum.into_inner(), Vec::from_iter(0..20));
        };
        let submit = async |priority| {
            for _ in 0..30 {
                pool.run(task(priority), move || share(0, 0..3, sum_in_order)).await;
            }
        };
        let priorities = [URGENT, Priority::Experts(0), Priority::Dense(0), Priority::WhenIdle];
        futures::future::join_all(priorities.map(submit)).await;
    }

    #[tokio::test]
    async fn experts_run_inside_a_dense_task_and_other_dense_tasks_wait() {
        let pool = ComputePool::new(Compute { threads: 1, ..Compute::default() }).unwrap();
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
