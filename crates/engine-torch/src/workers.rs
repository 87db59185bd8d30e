//! A job's Python processes on one host, and which of them takes a request.
//!
//! A suspended pass can only go on in its own worker, and a compute thread that found that worker busy would idle. A
//! host of several threads therefore forks more workers than it has threads, and gives each pass its own if it can.
//!
//! Invariants:
//! - A worker has one request at a time. Which worker takes a request never changes the answer.
//! - The first failure kills all the processes, and is what every later call returns.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use crate::sandbox::{Cause, Ending, Process, Sandbox};
use parking_lot::{Condvar, Mutex};
use trimtab_model::torch::{Kernels, Report, TorchConfig};
use trimtab_model::{EngineError, MetricSums, UnitGradient, note_worker_time};
use trimtab_numerics::View;

use crate::connection::{Connection, Failure, malformed};
use crate::memory::{Buffer, WeightsMemory};
use crate::output::Rationing;
use crate::protocol::{ALIGNMENT_VALUES, Build, Reply, Request, Stop, WINDOW_VALUES};

/// The memory plan keeps up to two token chunks in flight for each thread, and experts need workers too.
const WORKERS_PER_THREAD_MAX: usize = 3;
/// A process closes its socket a moment before its end is known. On a busy machine, a killed worker must still be
/// recognised as such, or it would count against the job.
const ENDING_TIMEOUT: Duration = Duration::from_secs(8);
/// Gradients are copied from the window in pieces that stay in the cache until they have been rounded.
const PIECE_VALUES: usize = 1 << 12;
const SIGKILL: i32 = 9;
const SIGHUP: i32 = 1;

/// The process that builds the model and forks the workers.
pub struct Parent {
    process: Process,
    connection: Connection,
    timeout: Duration,
}

/// How a job's processes came to their end.
#[derive(Clone)]
pub struct Ended {
    pub error: EngineError,
    /// By SIGKILL, SIGHUP or SIGSTOP, from neither the host nor the sandbox.
    pub was_killed: bool,
}

impl From<EngineError> for Ended {
    fn from(error: EngineError) -> Self {
        Self { error, was_killed: false }
    }
}

impl Parent {
    /// Returns once the model is built.
    pub fn start(
        sandbox: &Sandbox,
        config: &TorchConfig,
        build: &Build,
        weights: &WeightsMemory,
    ) -> Result<(Self, Report), Ended> {
        let (connection, theirs) = Connection::new().map_err(cannot_start)?;
        let descriptors = vec![theirs, weights.file.try_clone().map_err(cannot_start)?];
        let process = sandbox
            .spawn(&["-m", "trimtab.torch._worker"], &variables(config.kernels), descriptors)
            .map_err(|error| EngineError(error.to_string()))?;
        let mut time_left = Duration::from_secs(config.timeout_seconds);
        let mut parent = Self { process, connection, timeout: time_left };
        let job = toml::to_string(build).expect("a checked spec holds only values that TOML has");
        let sent = parent.connection.send(&BTreeMap::from([("job", job)]));
        match sent.and_then(|()| parent.connection.receive(&mut time_left)) {
            Ok(report) => Ok((parent, report)),
            Err(failure) => Err(parent.explain(failure)),
        }
    }

    fn explain(&self, failure: Failure) -> Ended {
        let ending =
            matches!(failure, Failure::Closed).then(|| self.process.ending(ENDING_TIMEOUT)).flatten();
        let was_killed =
            matches!(&ending, Some(Ending { cause: Cause::Signalled(SIGKILL | SIGHUP) | Cause::Frozen, .. }));
        let error = EngineError(match failure {
            Failure::Message(text) => text,
            Failure::TimedOut => format!(
                "the model's code did not return within {} s; if it is only slow, raise torch.timeout_seconds",
                self.timeout.as_secs()
            ),
            Failure::Closed => match ending {
                Some(ending) => ending.to_string(),
                None => "one of the model's processes exited, or closed its connection to the host".into(),
            },
        });
        Ended { error, was_killed }
    }
}

pub fn cannot_start(error: std::io::Error) -> EngineError {
    EngineError(format!("cannot start the model's process: {error}"))
}

fn variables(kernels: Kernels) -> Vec<(&'static str, &'static str)> {
    let mut variables = vec![
        ("OMP_NUM_THREADS", "1"),
        ("MKL_NUM_THREADS", "1"),
        ("OPENBLAS_NUM_THREADS", "1"),
        ("TORCHINDUCTOR_COMPILE_THREADS", "1"),
        ("TORCHINDUCTOR_DETERMINISTIC", "1"),
        // Fresh pages are slow, so tensors up to 32 MiB reuse the heap, and larger ones take huge pages.
        (
            "GLIBC_TUNABLES",
            "glibc.malloc.arena_max=1:glibc.malloc.mmap_threshold=33554432:glibc.malloc.trim_threshold=1073741824:\
             glibc.malloc.hugetlb=1",
        ),
    ];
    if kernels != Kernels::Native {
        let branch = if kernels == Kernels::Avx2 { "AVX2" } else { "COMPATIBLE" };
        variables.extend([
            ("ATEN_CPU_CAPABILITY", "avx2"),
            ("ONEDNN_MAX_CPU_ISA", "AVX2"),
            ("MKL_CBWR", branch),
        ]);
    }
    variables
}

pub struct Workers {
    parent: Parent,
    buffer_values: usize,
    workers_max: usize,
    slots: Mutex<Vec<Slot>>,
    returned: Condvar,
    output: Mutex<(Rationing, Instant)>,
    pub failure: OnceLock<Ended>,
}

#[derive(Default)]
struct Slot {
    /// `None` while a thread is using it.
    worker: Option<Worker>,
    passes: usize,
    /// Such a worker has a large heap, and may have compiled the model.
    has_run_a_pass: bool,
    /// Passes that the worker is still to be told to free.
    abandoned: Vec<u64>,
}

struct Worker {
    connection: Connection,
    buffer: Buffer,
    /// Those of the last reply.
    metrics: BTreeMap<String, Option<f64>>,
}

/// One request and its reply.
pub struct Call<'a, 'g> {
    pub request: Request,
    pub inputs: &'a [&'a [f32]],
    pub expected: Stop,
    /// Where the gradients go, if the reply may have any.
    pub gradient: Option<(&'a mut UnitGradient<'g>, &'a mut Runs)>,
}

/// The parts of a flat vector that one unit has added to. The bound on the sums holds only if none is added to twice.
pub struct Runs {
    /// Where the worker's vector lies in the step's.
    places: Arc<[Range<usize>]>,
    vector_len: usize,
    ends_by_start: BTreeMap<usize, usize>,
}

/// Which worker a request needs.
#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    /// For a request that leaves nothing behind.
    Any,
    /// The lease counts the pass, until [`Workers::remove_pass`].
    ForNewPass,
    At(usize),
}

/// A worker that one thread has to itself.
pub struct Lease<'a> {
    workers: &'a Workers,
    pub index: usize,
    worker: Option<Worker>,
}

impl Workers {
    /// `array_values` is the most that the arrays of one message hold.
    pub fn new(parent: Parent, array_values: usize, threads: usize) -> Arc<Self> {
        Arc::new(Self {
            parent,
            buffer_values: WINDOW_VALUES + array_values + 4 * ALIGNMENT_VALUES,
            workers_max: if threads > 1 { WORKERS_PER_THREAD_MAX * threads } else { 1 },
            slots: Mutex::default(),
            returned: Condvar::new(),
            output: Mutex::new((Rationing::default(), Instant::now())),
            failure: OnceLock::new(),
        })
    }

    pub fn has_failed(&self) -> bool {
        self.failure.get().is_some() || self.parent.process.ending(Duration::ZERO).is_some()
    }

    /// The lines that the processes have printed since the last call, within a bound.
    pub fn take_output(&self) -> Vec<String> {
        let (rationing, last_taken) = &mut *self.output.lock();
        rationing.lines(
            &self.parent.process.take_output(),
            std::mem::replace(last_taken, Instant::now()).elapsed(),
        )
    }

    /// Throws those lines away, with one that has not ended.
    pub fn discard_output(&self) {
        self.output.lock().0.discard();
        self.parent.process.take_output();
    }

    pub fn fail(&self, failure: Failure) -> EngineError {
        let error = self.failure.get_or_init(|| self.parent.explain(failure)).error.clone();
        self.parent.process.kill();
        error
    }

    /// Where there is a choice, takes an idle worker with the fewest passes. It waits only for calls, which have a limit.
    pub fn lease(&self, wanted: Wanted) -> Result<Lease<'_>, EngineError> {
        let (mut slots, is_new_pass) = (self.slots.lock(), wanted == Wanted::ForNewPass);
        let index = loop {
            if let Some(Ended { error, .. }) = self.failure.get() {
                return Err(error.clone());
            }
            let best = match wanted {
                Wanted::At(index) => Some(index).filter(|&it| slots[it].worker.is_some()),
                _ => (0..slots.len())
                    .filter(|&it| slots[it].worker.is_some())
                    .min_by_key(|&it| (slots[it].passes, slots[it].has_run_a_pass != is_new_pass)),
            };
            let may_fork = !matches!(wanted, Wanted::At(_)) && slots.len() < self.workers_max;
            if may_fork && best.is_none_or(|it| slots[it].passes > 0) {
                let worker = self.fork().map_err(|error| self.fail(error.into()))?;
                slots.push(Slot { worker: Some(worker), ..Slot::default() });
                break slots.len() - 1;
            }
            match best {
                Some(index) => break index,
                None => self.returned.wait(&mut slots),
            }
        };
        slots[index].passes += usize::from(is_new_pass);
        slots[index].has_run_a_pass |= is_new_pass;
        let ids = std::mem::take(&mut slots[index].abandoned);
        let mut lease = Lease { workers: self, index, worker: slots[index].worker.take() };
        drop(slots);
        if !ids.is_empty() {
            lease.call(Call {
                request: Request::Abandon { ids },
                inputs: &[],
                expected: Stop::Done,
                gradient: None,
            })?;
        }
        Ok(lease)
    }

    fn fork(&self) -> std::io::Result<Worker> {
        let ((connection, socket), (buffer, file)) = (Connection::new()?, Buffer::new(self.buffer_values)?);
        self.parent.connection.send_descriptors([socket.as_fd(), file.as_fd()])?;
        Ok(Worker { connection, buffer, metrics: BTreeMap::new() })
    }

    /// `abandoned` is the pass's id, unless it has run to its end.
    pub fn remove_pass(&self, index: usize, abandoned: Option<u64>) {
        let slot = &mut self.slots.lock()[index];
        slot.passes -= 1;
        slot.abandoned.extend(abandoned);
    }
}

impl Lease<'_> {
    pub fn call(&mut self, call: Call) -> Result<(), EngineError> {
        let worker = self.worker.as_mut().expect("a lease has its worker until it is dropped");
        worker.call(call, self.workers.parent.timeout).map_err(|failure| self.workers.fail(failure))
    }

    /// The metrics of the last reply, which ended a pass of so many tokens.
    pub fn metrics(&mut self, tokens: usize) -> Result<MetricSums, EngineError> {
        let means = std::mem::take(&mut self.worker.as_mut().expect("as in `call`").metrics);
        MetricSums::of_chunk(means.into_iter().map(|(name, mean)| (name, mean.unwrap_or(f64::NAN))), tokens)
            .ok_or_else(|| self.workers.fail(malformed("a metric has no plain name")))
    }

    /// Copies the arrays of the last reply.
    pub fn read(&self, outputs: &mut [&mut [f32]]) {
        let (worker, mut offset) = (self.worker.as_ref().expect("as in `call`"), WINDOW_VALUES);
        for output in outputs {
            worker.buffer.read(offset, output);
            offset += output.len().next_multiple_of(ALIGNMENT_VALUES);
        }
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.workers.slots.lock()[self.index].worker = self.worker.take();
        self.workers.returned.notify_all();
    }
}

impl Worker {
    fn call(&mut self, mut call: Call, mut time_left: Duration) -> Result<(), Failure> {
        let mut offset = WINDOW_VALUES;
        for input in call.inputs {
            self.buffer.write(offset, input);
            offset += input.len().next_multiple_of(ALIGNMENT_VALUES);
        }
        loop {
            let began = Instant::now();
            self.connection.send(&call.request)?;
            let Reply { stop, gradients, trained, metrics } = self.connection.receive(&mut time_left)?;
            self.metrics = metrics;
            note_worker_time(began.elapsed());
            let taken = match &mut call.gradient {
                Some((gradient, runs)) => {
                    trained.into_iter().for_each(|(chunk, tensor)| gradient.note_trained(0, chunk, tensor));
                    self.take_gradients(&gradients, gradient, runs)?
                }
                None if gradients.is_empty() => 0,
                None => return Err(Failure::Message("the model ran a backward pass of its own".into())),
            };
            match stop {
                stop if stop == call.expected => return Ok(()),
                Stop::WindowFull if taken == WINDOW_VALUES => call.request = Request::WindowEmptied,
                stop => {
                    return Err(Failure::Message(format!(
                        "the model reached {stop:?} where {:?} was due; every pass must use each Experts layer once, in \
                         the same order, and its loss must depend on them all",
                        call.expected
                    )));
                }
            }
        }
    }

    /// Returns how many values the window held.
    fn take_gradients(
        &self,
        sent: &[[usize; 2]],
        gradient: &mut UnitGradient,
        runs: &mut Runs,
    ) -> Result<usize, Failure> {
        thread_local!(static RUN: RefCell<Vec<f32>> = RefCell::new(vec![0.0; PIECE_VALUES]));
        let mut taken = 0;
        for &[offset, len] in sent {
            if len > WINDOW_VALUES - taken {
                return Err(malformed("its gradients do not fit the window"));
            }
            runs.insert(offset, len)?;
            RUN.with_borrow_mut(|run| {
                let mut start = 0;
                while start < len {
                    let place = runs.places_from(offset + start);
                    let piece = &mut run[..PIECE_VALUES.min(len - start).min(place.len())];
                    self.buffer.read(taken + start, piece);
                    gradient.add(0, place.start, piece.len(), View::new(piece, piece.len()));
                    start += piece.len();
                }
            });
            taken += len;
        }
        Ok(taken)
    }
}

impl Runs {
    /// More than any model's tensors and windows together.
    const COUNT_MAX: usize = 1 << 16;

    pub fn new(vector_len: usize) -> Self {
        Self::within(Arc::from_iter(std::iter::once(0..vector_len)))
    }

    pub fn within(places: Arc<[Range<usize>]>) -> Self {
        Self { vector_len: places.iter().map(Range::len).sum(), places, ends_by_start: BTreeMap::new() }
    }

    /// The places of the worker's values from `offset` on, as far as they are consecutive.
    fn places_from(&self, mut offset: usize) -> Range<usize> {
        for place in self.places.iter() {
            if offset < place.len() {
                return place.start + offset..place.end;
            }
            offset -= place.len();
        }
        unreachable!("`insert` has checked the offset")
    }

    fn insert(&mut self, start: usize, len: usize) -> Result<(), Failure> {
        let end = start.saturating_add(len);
        if len == 0 || end > self.vector_len || self.ends_by_start.len() == Self::COUNT_MAX {
            return Err(malformed("a gradient lies outside the parameters"));
        }
        if self.ends_by_start.range(..end).next_back().is_some_and(|(_, &earlier_end)| earlier_end > start) {
            let problem = "a parameter got two gradients in one pass; give activation checkpointing use_reentrant=False";
            return Err(Failure::Message(problem.into()));
        }
        self.ends_by_start.insert(start, end);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_adds_inside_its_vector_and_to_no_parameter_twice() {
        let mut runs = Runs::new(100);
        assert!(
            [(10, 10), (30, 70), (20, 5)].into_iter().all(|(start, len)| runs.insert(start, len).is_ok())
        );
        for (start, len) in [(0, 11), (24, 2), (12, 1), (26, 0), (100, 1), (usize::MAX, 2), (0, 100)] {
            assert!(runs.insert(start, len).is_err(), "{start} {len}");
        }
        assert!(runs.insert(25, 5).is_ok());
    }
}
