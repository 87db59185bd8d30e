//! What a command prints. Results go to stdout, a flushed line at a time; all else goes to stderr.
//!
//! Nothing here panics on a closed pipe, as `println!` does, or lets a pool's text send codes to the terminal.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::borrow::Borrow;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use serde::Serialize;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;
use trimtab_launcher::failure::{Failure, Outcome};

use crate::log_queue::LogQueue;
use trimtab_pool::{ClientError, printable};

/// The command's way to stdout and stderr.
#[derive(Clone, Copy)]
pub struct Output {
    /// Whether stdout carries JSON, and nothing else.
    pub json: bool,
}

impl Output {
    /// Prints one result: `value` under `--json`, otherwise `text`.
    pub fn result(self, value: &impl Serialize, text: impl Display) -> Outcome {
        if self.json { line(serde_json::to_string(value)?) } else { line(text) }
    }

    /// Prints results that are in their final form already, with one write.
    pub fn results(self, lines: &[impl Borrow<str>]) -> Outcome {
        if lines.is_empty() { Ok(()) } else { line(lines.join("\n")) }
    }

    /// Prints text for people, such as a table's heading: on stdout, or under `--json` on stderr.
    pub fn text(self, text: impl Display) -> Outcome {
        if self.json {
            self.note(text);
            return Ok(());
        }
        line(text)
    }

    /// Prints a remark on stderr.
    pub fn note(self, text: impl Display) {
        let _ = writeln!(io::stderr(), "{}", printable(&text.to_string()));
    }
}

/// Whoever was reading stdout has gone.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
struct StdoutClosed;

/// Tells the user, and gives the exit status. A request that a pool refused as wrong is bad input too.
pub fn report(failure: Failure) -> ExitCode {
    let (status, error) = match failure {
        Failure::Other(error) if !error.downcast_ref().is_some_and(ClientError::is_bad_input) => (1, error),
        Failure::Other(error) | Failure::BadInput(error) => (2, error),
    };
    // A closed pipe, as after `| head`, needs no message.
    if !error.is::<StdoutClosed>() {
        let _ = writeln!(io::stderr(), "error: {}", printable(&format!("{error:#}")));
    }
    ExitCode::from(status)
}

fn line(text: impl Display) -> Outcome {
    // One write, so that a reader never sees half a line from a process that was killed.
    let mut stdout = io::stdout().lock();
    match stdout.write_all(printable(&format!("{text}\n")).as_bytes()).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(StdoutClosed.into()),
        other => Ok(other?),
    }
}

/// Sends `tracing` events to stderr, through `queue` if there is one. `TRIMTAB_LOG` filters them, as in `debug` or
/// `trimtab_checkpoint=trace`.
pub fn log_to_stderr(queue: Option<LogQueue>) {
    let writer = match queue {
        None => BoxMakeWriter::new(io::stderr),
        Some(queue) => {
            let panics = queue.clone();
            std::panic::set_hook(Box::new(move |panic| {
                let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
                let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or_default());
                if backtrace.status() == BacktraceStatus::Captured {
                    text += &backtrace.to_string();
                }
                let _ = panics.clone().write_all(text.as_bytes());
            }));
            BoxMakeWriter::new(move || queue.clone())
        }
    };
    // The verifier logs each certificate that it refuses. Its caller gets that error too, and may yet find the pool's authority.
    let usual = "warn,trimtab=info,rustls_platform_verifier=off";
    let filter = EnvFilter::try_from_env("TRIMTAB_LOG").unwrap_or_else(|_| EnvFilter::new(usual));
    let log = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false);
    tracing_subscriber::registry()
        .with(log.with_filter(filter))
        .with(trimtab_pool::collect_job_logs())
        .with(crate::timeline::from_environment())
        .init();
}
