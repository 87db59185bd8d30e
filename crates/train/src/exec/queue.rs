//! What each compute thread does next: a task of its own if there is one, or else pieces of another thread's loop.
//!
//! Invariants:
//! - A thread helps only while no task is ready, other than those that wait for an idle thread, and token chunks
//!   beyond the limit. If the queue is *strict*, it also helps a task that comes before all that are ready.
//! - A loop is listed for exactly as long as its owner is inside [`Team::run`], which outlasts all of its helpers.
//! - A thread that waits inside a task takes on only work that cannot wait for that task: what preempts it, or a loop
//!   within the one whose end it awaits.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

use parking_lot::{Condvar, Mutex, MutexGuard};
use trimtab_numerics::sharing::{SharedLoop, Team, join_team};

use super::pool::TaskRunner;
use super::{Priority, Task, Timer};

/// How often a thread looks whether its wait is over before it sleeps. That takes about as long as waking it would.
const SPINS: usize = 1000;

type Work = Box<dyn FnOnce() + Send>;
/// Returns whether it has ended. If not, it keeps its place in the queue.
type TaskWork = Box<dyn FnMut() -> bool + Send>;

pub(super) struct Queue {
    state: Mutex<State>,
    /// For threads without a task.
    ready: Condvar,
    /// For threads that wait inside one.
    progress: Condvar,
    /// Whether the first task preempts. It spares nearly every preemption point the lock.
    has_preempting: AtomicBool,
    /// Threads that sleep for want of a task, or at the end of a loop.
    idle: AtomicUsize,
    shared_macs_min: usize,
    timer: Arc<Timer>,
}

#[derive(Default)]
struct State {
    /// By priority, then by arrival.
    tasks: BTreeMap<(Priority, u64), (Task, TaskWork)>,
    /// By arrival.
    loops: BTreeMap<u64, OpenLoop>,
    arrivals: u64,
    /// Those that are being computed.
    token_chunks: usize,
    token_chunks_max: Option<usize>,
    is_strict: bool,
    closed: bool,
}

struct OpenLoop {
    /// It lives only while it is listed, or has helpers.
    pieces: &'static SharedLoop<'static>,
    owner: Position,
    helpers: Arc<AtomicUsize>,
}

impl OpenLoop {
    /// The lowest gets the next helper. Outer loops come first, since their pieces have less memory in common.
    fn rank(&self) -> (Priority, bool, usize) {
        (self.owner.task.priority, self.owner.within.is_some(), self.helpers.load(SeqCst))
    }
}

/// What a thread is working on.
#[derive(Clone, Copy)]
struct Position {
    task: Task,
    /// The innermost loop.
    within: Option<u64>,
}

thread_local!(static POSITION: Cell<Option<Position>> = const { Cell::new(None) });

/// `work` must not panic.
fn work_at<Output>(task: Task, within: Option<u64>, work: impl FnOnce() -> Output) -> Output {
    let outer = POSITION.replace(Some(Position { task, within }));
    let output = work();
    POSITION.set(outer);
    output
}

fn may_be_preempted() -> bool {
    POSITION.get().is_some_and(|position| !position.task.priority.preempts())
}

impl State {
    /// The key of the first task that may begin.
    fn first(&self) -> Option<(Priority, u64)> {
        let has_room = self.token_chunks_max.is_none_or(|max| self.token_chunks < max);
        self.tasks.iter().find(|(_, (task, _))| has_room || !task.computes_token_chunk()).map(|(key, _)| *key)
    }

    fn first_priority(&self) -> Option<Priority> {
        self.first().map(|(priority, _)| priority)
    }

    fn loops_with_pieces(&self) -> impl Iterator<Item = (&u64, &OpenLoop)> {
        self.loops.iter().filter(|(_, it)| it.pieces.pieces_left() > 0)
    }

    /// Whether a thread has something better to do than to help a task of this priority.
    fn outranks_helping(&self, priority: Priority) -> bool {
        self.first_priority()
            .is_some_and(|first| first <= priority || first < Priority::Filler && !self.is_strict)
            || self.loops_with_pieces().any(|(_, it)| it.owner.task.priority < priority)
    }

    /// Helpers also spread evenly over loops, since the threads of one loop may wait for each other's turns.
    fn should_leave(&self, id: u64) -> bool {
        let (priority, is_inner, helpers) = self.loops[&id].rank();
        self.outranks_helping(priority)
            || self.loops_with_pieces().any(|(_, it)| it.rank() < (priority, is_inner, helpers - 1))
    }
}

/// Counts a thread among a loop's helpers.
struct Helper {
    queue: Arc<Queue>,
    helpers: Arc<AtomicUsize>,
    id: u64,
}

impl Helper {
    /// Runs one piece, and more until there is something better to do.
    fn help(&self) {
        let Self { queue, id, .. } = self;
        let OpenLoop { pieces, owner: Position { task, .. }, .. } = queue.state.lock().loops[id];
        let run_pieces = || while pieces.run_piece() && !queue.state.lock().should_leave(*id) {};
        work_at(task, Some(*id), || queue.timer.time(task, run_pieces));
    }
}

impl Drop for Helper {
    fn drop(&mut self) {
        if self.helpers.fetch_sub(1, SeqCst) == 1 {
            self.queue.wake_waiting();
        }
    }
}

impl Queue {
    pub fn new(shared_macs_min: usize, timer: Arc<Timer>) -> Self {
        let (state, ready, progress, has_preempting, idle) = Default::default();
        Self { state, ready, progress, has_preempting, idle, shared_macs_min, timer }
    }

    /// None of `works` may panic.
    pub fn push(&self, task: Task, works: Vec<TaskWork>) {
        let (mut state, count) = (self.state.lock(), works.len());
        for work in works {
            state.arrivals += 1;
            let key = (task.priority, state.arrivals);
            state.tasks.insert(key, (task, work));
        }
        self.note_first(&state);
        drop(state);
        self.announce(task.priority, count);
    }

    /// Whether a thread could begin a task, or help with one, that comes before `priority`.
    pub fn has_work_before(&self, priority: Priority) -> bool {
        let state = self.state.lock();
        state.first_priority().is_some_and(|first| first < priority)
            || state.loops_with_pieces().any(|(_, it)| it.owner.task.priority < priority)
    }

    pub fn limit_token_chunks(&self, count: usize) {
        self.state.lock().token_chunks_max = Some(count.max(1));
        self.ready.notify_all();
    }

    pub fn set_strict(&self, is_strict: bool) {
        self.state.lock().is_strict = is_strict;
    }

    /// The threads end once no task is left.
    pub fn close(&self) {
        self.state.lock().closed = true;
        self.ready.notify_all();
    }

    /// Makes the calling thread a compute thread.
    pub fn serve(self: Arc<Self>, run_task: &TaskRunner) {
        let queue = self.clone();
        trimtab_model::set_preemption_handler(move || queue.run_preempting());
        join_team(Rc::new(Member(self.clone())));
        while let Some(work) = self.next_work() {
            run_task(work);
        }
        // The next generation may give this host other layers.
        trimtab_numerics::free_chunk_rooms();
    }

    fn next_work(self: &Arc<Self>) -> Option<Work> {
        let mut state = self.state.lock();
        loop {
            let help = self.join_loop(&state, |it| !state.outranks_helping(it.task.priority));
            match help.or_else(|| self.take_task(&mut state, |_| true)) {
                None if !state.closed => self.sleep_idle(&self.ready, &mut state),
                work => return work,
            }
        }
    }

    fn sleep_idle(&self, until: &Condvar, state: &mut MutexGuard<State>) {
        self.idle.fetch_add(1, Relaxed);
        until.wait(state);
        self.idle.fetch_sub(1, Relaxed);
    }

    fn take_task(self: &Arc<Self>, state: &mut State, is_wanted: impl Fn(Priority) -> bool) -> Option<Work> {
        let first = state.first().filter(|(priority, _)| is_wanted(*priority))?;
        let ((task, mut work), queue) = (state.tasks.remove(&first)?, self.clone());
        state.token_chunks += usize::from(task.computes_token_chunk());
        self.note_first(state);
        Some(Box::new(move || {
            if !work_at(task, None, &mut work) {
                queue.state.lock().tasks.insert(first, (task, work));
                queue.ready.notify_one();
            }
            if task.computes_token_chunk() {
                queue.end_token_chunk();
            }
        }))
    }

    fn end_token_chunk(&self) {
        let mut state = self.state.lock();
        if state.token_chunks_max == Some(state.token_chunks) {
            self.ready.notify_one();
        }
        state.token_chunks -= 1;
    }

    fn join_loop(self: &Arc<Self>, state: &State, is_wanted: impl Fn(Position) -> bool) -> Option<Work> {
        let (&id, open) = state
            .loops_with_pieces()
            .filter(|(_, it)| is_wanted(it.owner))
            .min_by_key(|(_, it)| it.rank())?;
        open.helpers.fetch_add(1, SeqCst);
        let helper = Helper { queue: self.clone(), helpers: open.helpers.clone(), id };
        Some(Box::new(move || helper.help()))
    }

    fn note_first(&self, state: &State) {
        self.has_preempting.store(state.first_priority().is_some_and(Priority::preempts), Relaxed);
    }

    /// Wakes threads for so many new tasks or pieces.
    fn announce(&self, priority: Priority, count: usize) {
        if !(0..count).all(|_| self.ready.notify_one()) || priority.preempts() {
            self.progress.notify_all();
        }
    }

    fn wake_waiting(&self) {
        // A thread holds the lock from when it last looks until it sleeps.
        drop(self.state.lock());
        self.progress.notify_all();
    }

    fn run_preempting(self: &Arc<Self>) {
        while self.has_preempting.load(Relaxed) && may_be_preempted() {
            let Some(work) = self.take_task(&mut self.state.lock(), Priority::preempts) else { return };
            work();
        }
    }

    /// Waits inside a task, for a piece's turn or else for the helpers of the loop `ending`.
    fn wait_until(self: &Arc<Self>, ending: Option<u64>, is_over: &dyn Fn() -> bool) {
        for _ in 0..SPINS {
            if is_over() {
                return;
            }
            std::hint::spin_loop();
        }
        let preempts = |priority: Priority| may_be_preempted() && priority.preempts();
        let may_help = |it: Position| preempts(it.task.priority) || ending.is_some() && it.within == ending;
        let next_work = || {
            let mut state = self.state.lock();
            while !is_over() {
                match self.take_task(&mut state, preempts).or_else(|| self.join_loop(&state, may_help)) {
                    None if ending.is_some() => self.sleep_idle(&self.progress, &mut state),
                    None => self.progress.wait(&mut state),
                    work => return work,
                }
            }
            None
        };
        self.timer.leave_out(|| std::iter::from_fn(next_work).for_each(|work| work()));
    }
}

struct Member(Arc<Queue>);

impl Team for Member {
    fn is_worth_sharing(&self, macs: usize) -> bool {
        macs >= self.0.shared_macs_min
    }

    fn has_idle_thread(&self) -> bool {
        self.0.idle.load(Relaxed) > 0
    }

    fn run(&self, pieces: &SharedLoop) {
        let (Self(queue), owner) = (self, POSITION.get().expect("a compute thread runs only tasks"));
        let helpers = Arc::<AtomicUsize>::default();
        // SAFETY: other threads use the reference only under the lock while the loop is listed, or while they count as
        // its helpers, which they become under that lock and only while pieces are left. Below, the loop runs out of
        // pieces, loses its last helper and is removed. Nothing in between unwinds, as pieces and tasks catch panics.
        #[allow(unsafe_code)]
        let listed = unsafe { std::mem::transmute::<&SharedLoop, &'static SharedLoop<'static>>(pieces) };
        let mut state = queue.state.lock();
        state.arrivals += 1;
        let id = state.arrivals;
        state.loops.insert(id, OpenLoop { pieces: listed, owner, helpers: helpers.clone() });
        drop(state);
        queue.announce(owner.task.priority, pieces.pieces_left().saturating_sub(1));
        work_at(owner.task, Some(id), || while pieces.run_piece() {});
        // Whoever saw a piece left has been counted once the lock is free.
        drop(queue.state.lock());
        queue.wait_until(Some(id), &|| helpers.load(SeqCst) == 0);
        queue.state.lock().loops.remove(&id);
    }

    fn wait_until(&self, is_over: &dyn Fn() -> bool) {
        self.0.wait_until(None, is_over);
    }

    fn wake(&self) {
        self.0.wake_waiting();
    }
}
