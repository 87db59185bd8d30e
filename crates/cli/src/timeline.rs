//! `TRIMTAB_TRACE=trace.json`: what every host did when, in the Trace Event format that Perfetto opens.
//!
//! All processes append to the one file, a whole line in each write. The format lets the closing bracket be
//! missing, so the file is complete however they end. Each message is an arrow from its sender to its receiver,
//! and `bench/critical_path.py` follows those back from the end of a step.

use std::fmt::Debug;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;
use trimtab_train::{Clocks, TIMELINE_TARGET};

/// The layer that writes the trace, if one is asked for.
pub fn from_environment<S: Subscriber + for<'a> LookupSpan<'a>>() -> Option<impl Layer<S>> {
    // The trace shows where a step's time goes. It is off because its file grows with every task and message; its cost
    // in time was not measured. Turn it on for a few steps of a job that is slower than it should be. See
    // journal/decisions/project/checking-the-tools.md.
    let path = std::env::var_os("TRIMTAB_TRACE").filter(|path| !path.is_empty())?;
    let timeline = Timeline::open(path.as_ref())
        .inspect_err(|error| eprintln!("warning: no trace: cannot write {}: {error}", path.display()));
    Some(timeline.ok()?.with_filter(Targets::new().with_target(TIMELINE_TARGET, Level::TRACE)))
}

/// Labels this process's track.
pub fn name_process(host: &str) {
    tracing::trace!(target: TIMELINE_TARGET, host);
}

struct Timeline {
    file: File,
    /// The Unix time at which the tasks' clock read zero. It is taken once, so that a task which preempted another lies within it.
    origin_micros: u64,
}

fn clock_micros() -> u64 {
    (Clocks::REAL.wall)().as_micros() as u64
}

impl Timeline {
    fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().append(true).create(true).open(path)?;
        file.lock()?;
        if file.metadata()?.len() == 0 {
            file.write_all(b"[\n")?;
        }
        file.unlock()?;
        let unix_micros = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        Ok(Self { file, origin_micros: unix_micros.saturating_sub(clock_micros()) })
    }
}

impl<S: Subscriber> Layer<S> for Timeline {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut fields, process) = (Fields::default(), std::process::id());
        event.record(&mut fields);
        let now_micros = self.origin_micros + clock_micros();
        let Fields { host, name, phase, index, began_micros, ended_micros, cpu_micros, bytes, flow } = fields;
        let mut line = match (host, flow) {
            (Some(host), _) => json!({ "name": "process_name", "ph": "M", "args": { "name": host } }),
            (_, Some((end, id))) => {
                json!({ "name": name, "cat": "message", "ph": "X", "ts": now_micros, "dur": 1, "bind_id": id, end: true, "args": { "bytes": bytes } })
            }
            _ => {
                json!({ "name": name, "cat": phase, "ph": "X", "ts": self.origin_micros + began_micros, "dur": ended_micros - began_micros, "args": { "index": index, "cpu_micros": cpu_micros } })
            }
        };
        (line["pid"], line["tid"]) = (process.into(), rustix::thread::gettid().as_raw_nonzero().get().into());
        // A full disk must not stop training.
        let _ = (&self.file).write_all(format!("{line},\n").as_bytes());
    }
}

/// An event names the host, or describes a task or one end of a message.
#[derive(Default)]
struct Fields {
    host: Option<String>,
    name: String,
    phase: String,
    index: u64,
    began_micros: u64,
    ended_micros: u64,
    cpu_micros: u64,
    bytes: u64,
    /// Which end of a message this is, in the format's words, and the id that joins the two.
    flow: Option<(&'static str, u64)>,
}

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        match field.name() {
            "index" => self.index = value,
            "began_micros" => self.began_micros = value,
            "ended_micros" => self.ended_micros = value,
            "cpu_micros" => self.cpu_micros = value,
            "bytes" => self.bytes = value,
            "sent" => self.flow = Some(("flow_out", value)),
            "received" => self.flow = Some(("flow_in", value)),
            _ => {}
        }
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        match field.name() {
            "host" => self.host = Some(value.to_owned()),
            "name" => value.clone_into(&mut self.name),
            "phase" => value.clone_into(&mut self.phase),
            _ => {}
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
