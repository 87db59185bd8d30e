//! Where a step's time goes, for the record's breakdown and for the trace. It never reaches the result of a step.
//!
//! The breakdown is for the mean compute thread, and its parts add up to the wall clock. A task is charged its
//! processor time. The rest of the wall clock goes first to the process's other threads, which move bytes; then to
//! waiting, as far as the machine had an idle core; and what remains went to the kernel and to other processes.

use std::cell::Cell;
use std::time::Duration;

use parking_lot::Mutex;

use trimtab_job::Breakdown;

use super::Priority;

/// The `tracing` target of the trace's events.
///
/// A task's event has its `name`, `phase` and `index`, the `micros` that it lasted until now, and its `cpu_micros`. A message has an
/// event with `sent` and one with `received`, whose values are equal.
pub const TIMELINE_TARGET: &str = "trimtab::timeline";

/// A kind of work: one of the first fields of [`Breakdown`], in the same order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Phase {
    Dense,
    Routing,
    Steering,
    Experts,
    Exchange,
    Optimizer,
    Checking,
    Saving,
    Evaluation,
}

/// What a task is, for ordering and for the trace.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub phase: Phase,
    pub priority: Priority,
    pub name: &'static str,
    /// The microbatch, or else the bucket of weights.
    pub index: usize,
}

impl Task {
    /// Whether it runs a dense stage on a token chunk, and so holds working memory for all of the chunk's tokens.
    pub(super) fn computes_token_chunk(self) -> bool {
        match self.phase {
            _ if self.priority == Priority::Filler => false,
            Phase::Dense | Phase::Evaluation => !self.priority.preempts(),
            Phase::Checking => matches!(self.priority, Priority::Dense(_)),
            _ => false,
        }
    }
}

/// The clocks that a trainer reads.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// Time since any fixed moment.
    pub wall: fn() -> Duration,
    /// The processor time of the calling thread.
    pub thread: fn() -> Duration,
    /// The processor time of the whole process.
    pub process: fn() -> Duration,
    /// The idle time of all the machine's cores together.
    pub machine_idle: fn() -> Duration,
}

impl Clocks {
    /// Clocks that stand still, which keeps a simulated run repeatable.
    pub const STOPPED: Self = {
        let stopped = Duration::default;
        Self { wall: stopped, thread: stopped, process: stopped, machine_idle: stopped }
    };

    /// The operating system's clocks.
    pub const REAL: Self = {
        use rustix::time::{ClockId, clock_gettime};
        Self {
            wall: || clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default(),
            thread: || clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
            process: || clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
            machine_idle: || machine_idle().unwrap_or_default(),
        }
    };

    fn read(&self) -> [Duration; 3] {
        [(self.wall)(), (self.process)(), (self.machine_idle)()]
    }
}

/// The `idle` and `iowait` columns of `/proc/stat`, which count hundredths of a second.
fn machine_idle() -> Option<Duration> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks = stat.split_whitespace().skip(4).take(2).map(|ticks| ticks.parse::<u64>().ok());
    Some(Duration::from_millis(10 * ticks.sum::<Option<u64>>()?))
}

thread_local! {
    /// The wall-clock and processor time of this thread's finished tasks.
    static CHARGED: Cell<[Duration; 2]> = const { Cell::new([Duration::ZERO; 2]) };
}

pub(crate) struct Timer {
    clocks: Clocks,
    totals: Mutex<Spent>,
}

/// Since the last breakdown.
#[derive(Clone, Copy, Default)]
pub(crate) struct Spent {
    began: [Duration; 3],
    /// Processor seconds of all tasks.
    processor: Breakdown,
    /// Wall-clock seconds of all tasks.
    wall: Breakdown,
    save_wait_s: f64,
}

impl Timer {
    pub fn new(clocks: Clocks) -> Self {
        Self { clocks, totals: Mutex::new(Spent { began: clocks.read(), ..Spent::default() }) }
    }

    pub fn now(&self) -> Duration {
        (self.clocks.wall)()
    }

    /// Returns when `work` began and ended, and its wall-clock and processor time, less what was measured inside it.
    fn measure<Output>(&self, work: impl FnOnce() -> Output) -> (Output, [Duration; 2], [Duration; 2]) {
        let processor_time = || (self.clocks.thread)() + trimtab_model::worker_time();
        let (began, charged_before) = ([self.now(), processor_time()], CHARGED.get());
        let output = work();
        let lasted = [self.now() - began[0], processor_time() - began[1]];
        let charged = CHARGED.replace([0, 1].map(|clock| charged_before[clock] + lasted[clock]));
        let own = [0, 1].map(|clock| lasted[clock].saturating_sub(charged[clock] - charged_before[clock]));
        (output, [began[0], began[0] + lasted[0]], own)
    }

    /// Keeps a wait for other threads out of the time of the task that waits, and so out of the host's speed.
    pub fn leave_out(&self, wait: impl FnOnce()) {
        self.measure(wait);
    }

    /// Charges `work` to `task`. Each thread that helps with a task charges its own part.
    pub fn time<Output>(&self, task: Task, work: impl FnOnce() -> Output) -> Output {
        let (output, span, [wall, processor]) = self.measure(work);
        let mut totals = self.totals.lock();
        *totals.processor.parts_mut()[task.phase as usize] += processor.as_secs_f64();
        *totals.wall.parts_mut()[task.phase as usize] += wall.as_secs_f64();
        let (phase, _) = totals.wall.parts()[task.phase as usize];
        drop(totals);
        let (name, index) = (task.name, task.index as u64);
        let [began_micros, ended_micros] = span.map(|time| time.as_micros() as u64);
        tracing::trace!(target: TIMELINE_TARGET, name, phase, index, began_micros, ended_micros, cpu_micros = processor.as_micros() as u64);
        output
    }

    /// Notes that the whole host has just waited for an earlier step to be saved.
    pub fn note_save_wait(&self, waited: Duration) {
        self.totals.lock().save_wait_s += waited.as_secs_f64();
    }

    /// The wall-clock seconds of all tasks so far in this step.
    pub fn task_seconds(&self) -> Breakdown {
        self.totals.lock().wall
    }

    pub fn spent(&self) -> Spent {
        *self.totals.lock()
    }

    /// Counts what an `earlier` timer of this process has measured of the same step.
    pub fn add(&self, earlier: Spent) {
        let Spent { began, processor, wall, save_wait_s } = &mut *self.totals.lock();
        (*began, *save_wait_s) = (earlier.began.min(*began), *save_wait_s + earlier.save_wait_s);
        for (sums, parts) in [(processor, earlier.processor), (wall, earlier.wall)] {
            sums.parts_mut().into_iter().zip(parts.parts()).for_each(|(sum, (_, part))| *sum += part);
        }
    }

    /// Returns the breakdown since the last call.
    pub fn take(&self, threads: usize) -> Breakdown {
        let now = self.clocks.read();
        let totals = std::mem::replace(&mut *self.totals.lock(), Spent { began: now, ..Spent::default() });
        let [wall_s, process_s, idle_s] =
            std::array::from_fn(|clock| now[clock].saturating_sub(totals.began[clock]).as_secs_f64());
        let per_thread = |seconds: f64| seconds / threads as f64;
        let mut seconds = totals.processor;
        seconds.parts_mut().into_iter().for_each(|part| *part = per_thread(*part));

        let mut left_s = (wall_s - seconds.total()).max(0.0);
        let mut claim = |wanted_s: f64| {
            let claimed_s = wanted_s.clamp(0.0, left_s);
            left_s -= claimed_s;
            claimed_s
        };
        seconds.saving += claim(totals.save_wait_s);
        seconds.exchange += claim(per_thread(process_s - totals.processor.total()));
        seconds.waiting = claim(per_thread(idle_s).min(wall_s - per_thread(totals.wall.total())));
        seconds.kernel = left_s;
        seconds
    }
}
