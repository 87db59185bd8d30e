//! One running process of a job, and how it ended.
//!
//! Invariants:
//! - The process and its descendants die when its handle is dropped, and when the host dies.
//! - Its output is always read, so it never blocks, and only the end is kept, so it fills nothing.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};

use crate::sandbox::frozen::FROZEN_AFTER_LOOKS;

const OUTPUT_BYTES_MAX: usize = 256 << 10;
const SHOWN_BYTES_MAX: usize = 4096;
/// After a crash Python lists the stacks of all threads, and this begins that of the one which crashed.
const CRASHED_THREAD: &str = "Current thread 0x";
const CRASH_LINES_MAX: usize = 12;
/// A flood of output must not cost the host a core.
const PAUSE_BETWEEN_READS: Duration = Duration::from_millis(1);
/// Without a sandbox, a descendant may outlive the process and keep its output open.
const LAST_OUTPUT_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a process ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// It exited with this status.
    Exited(i32),
    /// This signal ended it.
    Signalled(i32),
    /// The sandbox killed it. The words continue a sentence about the process.
    OverLimit(String),
    /// The sandbox killed it, because it or one of its descendants was stopped and did not go on.
    Frozen,
}

/// How a process ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    /// Why.
    pub cause: Cause,
    /// The end of what it wrote to stdout and stderr, or the stack of the thread that crashed.
    pub output: String,
}

impl std::fmt::Display for Ending {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the model's process ")?;
        match &self.cause {
            Cause::Exited(status) => write!(formatter, "exited with status {status}"),
            Cause::Signalled(libc::SIGKILL) => write!(formatter, "was killed (SIGKILL)"),
            Cause::Signalled(libc::SIGSEGV) => {
                write!(formatter, "crashed with a segmentation fault (SIGSEGV)")
            }
            Cause::Signalled(libc::SIGABRT) => write!(formatter, "crashed by aborting (SIGABRT)"),
            Cause::Signalled(signal) => write!(formatter, "was ended by signal {signal}"),
            Cause::OverLimit(what) => write!(formatter, "{what}"),
            Cause::Frozen => {
                write!(formatter, "was frozen for {FROZEN_AFTER_LOOKS} s, as by SIGSTOP, and was ended")
            }
        }?;
        match self.output.trim() {
            "" => Ok(()),
            output => write!(formatter, ". Its last output was:\n{output}"),
        }
    }
}

/// A process of a job. Dropping it kills the process.
#[derive(Debug)]
pub struct Process(pub(crate) Arc<Shared>);

#[derive(Debug, Default)]
pub(crate) struct Shared {
    state: Mutex<State>,
    ended: Condvar,
}

#[derive(Debug, Default)]
struct State {
    /// Cleared before the process is reaped, so that no signal reaches another that got its id.
    pid: Option<Pid>,
    /// Why the sandbox has killed it.
    killed_for: Option<Cause>,
    cause: Option<Cause>,
    output: VecDeque<u8>,
    /// How many bytes have been written since the last [`Process::take_output`].
    new_output_bytes: usize,
}

impl Process {
    pub(crate) fn spawn(mut command: Command) -> io::Result<Self> {
        let (output, writer) = io::pipe()?;
        command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer).process_group(0);
        let process = Self(Arc::default());
        let (shared, (started, has_started), (reading, is_reading)) =
            (process.0.clone(), mpsc::channel(), mpsc::channel::<()>());
        std::thread::Builder::new().name("job-output".into()).spawn(move || {
            shared.keep_output(output);
            drop(reading);
        })?;
        // The kernel kills the process when the thread that started it ends, so that thread must wait for it.
        let shared = process.0.clone();
        std::thread::Builder::new().name("job-process".into()).spawn(move || {
            let child = command.spawn();
            drop(command);
            match child {
                Ok(child) => {
                    shared.state.lock().pid = Some(Pid::from_child(&child));
                    drop(started);
                    shared.await_end(child, &is_reading);
                }
                Err(error) => drop(started.send(error)),
            }
        })?;
        has_started.recv().map_or(Ok(process), Err)
    }

    /// Kills it and all that it has started.
    pub fn kill(&self) {
        self.0.kill(None);
    }

    /// How it ended, if it does within `timeout`.
    pub fn ending(&self, timeout: Duration) -> Option<Ending> {
        let mut state = self.0.state.lock();
        self.0.ended.wait_while_for(&mut state, |state| state.cause.is_none(), timeout);
        Some(Ending { cause: state.cause.clone()?, output: state.output_text() })
    }

    /// The end of what it has written to stdout and stderr so far.
    pub fn output(&self) -> String {
        self.0.state.lock().output_text()
    }

    /// What it has written since the last call, or the end of that.
    pub fn take_output(&self) -> String {
        let State { output, new_output_bytes, .. } = &mut *self.0.state.lock();
        let start = output.len().saturating_sub(std::mem::take(new_output_bytes));
        String::from_utf8_lossy(&Vec::from_iter(output.range(start..).copied())).into_owned()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

impl State {
    fn output_text(&mut self) -> String {
        let bytes = &*self.output.make_contiguous();
        let text = String::from_utf8_lossy(bytes);
        if let Some(start) = text.rfind(CRASHED_THREAD) {
            let stack = text[start..].lines().take_while(|line| !line.is_empty()).take(CRASH_LINES_MAX);
            return Vec::from_iter(stack).join("\n").chars().take(SHOWN_BYTES_MAX).collect();
        }
        String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(SHOWN_BYTES_MAX)..]).into_owned()
    }
}

impl Shared {
    /// `None` once it has ended.
    pub fn pid(&self) -> Option<u32> {
        self.state.lock().pid.map(|pid| pid.as_raw_nonzero().get() as u32)
    }

    pub fn kill(&self, cause: Option<Cause>) {
        let mut state = self.state.lock();
        if let Some(pid) = state.pid {
            state.killed_for = state.killed_for.take().or(cause);
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }

    fn keep_output(&self, mut output: io::PipeReader) {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(bytes @ 1..) = output.read(&mut buffer) {
            {
                let State { output: kept, new_output_bytes, .. } = &mut *self.state.lock();
                *new_output_bytes = new_output_bytes.saturating_add(bytes);
                kept.extend(&buffer[bytes.saturating_sub(OUTPUT_BYTES_MAX)..bytes]);
                kept.drain(..kept.len().saturating_sub(OUTPUT_BYTES_MAX));
            }
            std::thread::sleep(PAUSE_BETWEEN_READS);
        }
    }

    fn await_end(&self, mut child: Child, is_reading: &mpsc::Receiver<()>) {
        let (pid, without_reaping) = (Pid::from_child(&child), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        while matches!(waitid(WaitId::Pid(pid), without_reaping), Err(rustix::io::Errno::INTR)) {}
        self.kill(None);
        self.state.lock().pid = None;
        let cause = child.wait().map_or(Cause::Signalled(libc::SIGKILL), cause_of);
        let _ = is_reading.recv_timeout(LAST_OUTPUT_TIMEOUT);
        let mut state = self.state.lock();
        state.cause = Some(state.killed_for.take().unwrap_or(cause));
        self.ended.notify_all();
    }
}

/// Bubblewrap reports a signal as a shell does.
fn cause_of(status: ExitStatus) -> Cause {
    match status.code() {
        Some(code @ 129..=192) => Cause::Signalled(code - 128),
        Some(code) => Cause::Exited(code),
        None => Cause::Signalled(status.signal().unwrap_or(libc::SIGKILL)),
    }
}
