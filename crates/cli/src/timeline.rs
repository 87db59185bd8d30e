//! `TRIMTAB_TRACE=trace.json`: what every host did when, in the Trace Event format that Perfetto opens.
//!
//! All processes append to the one file, a whole line in each write. The format lets the closing bracket be
//! missing, so the file is complete however they end. A process's laps never overlap: Perfetto would drop them.

use std::fmt::Debug;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;
use trimtab_train::TIMELINE_TARGET;

/// The layer that writes the trace, if one is asked for.
pub fn from_environment<S: Subscriber + for<'a> LookupSpan<'a>>() -> Option<impl Layer<S>> {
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
    last_end_micros: AtomicU64,
}

impl Timeline {
    fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().append(true).create(true).open(path)?;
        file.lock()?;
        if file.metadata()?.len() == 0 {
            file.write_all(b"[\n")?;
        }
        file.unlock()?;
        Ok(Self { file, last_end_micros: AtomicU64::new(0) })
    }

    /// A lap's start and length. Its age was taken a moment ago, so it may seem to begin before the last one ended.
    fn place(&self, ago_micros: u64, micros: u64) -> (u64, u64) {
        let now_micros = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        let start = now_micros.saturating_sub(ago_micros);
        let end = start + micros;
        let start = start.max(self.last_end_micros.fetch_max(end, Ordering::Relaxed));
        (start, end.saturating_sub(start))
    }
}

impl<S: Subscriber> Layer<S> for Timeline {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut fields, process) = (Fields::default(), std::process::id());
        event.record(&mut fields);
        let line = if let Some(host) = fields.host {
            json!({ "name": "process_name", "ph": "M", "pid": process, "args": { "name": host } })
        } else {
            let (start, micros) = self.place(fields.ago_micros, fields.micros);
            json!({ "name": fields.phase, "ph": "X", "ts": start, "dur": micros, "pid": process, "tid": process })
        };
        // A full disk must not stop training.
        let _ = (&self.file).write_all(format!("{line},\n").as_bytes());
    }
}

/// An event names the host, or else describes a lap.
#[derive(Default)]
struct Fields {
    host: Option<String>,
    phase: String,
    ago_micros: u64,
    micros: u64,
}

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        match field.name() {
            "ago_micros" => self.ago_micros = value,
            "micros" => self.micros = value,
            _ => {}
        }
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        match field.name() {
            "host" => self.host = Some(value.to_owned()),
            "phase" => value.clone_into(&mut self.phase),
            _ => {}
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
