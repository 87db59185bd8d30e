//! Each job's log: the changes of its state, every line that a leading server wrote about it, and what its model prints.
//!
//! The newest lines of each job are one small record in the metadata store, so they outlive the server that wrote
//! them. Invariants:
//! - Nothing that trains or commits waits for the log, and no decision reads it. Lines may be lost with a server or
//!   with the store.
//! - All logs together are written no faster than etcd's quota allows between two compactions, and the more jobs a user has,
//!   the less room each of their logs gets.
//! - A job's lines have rising numbers, so a follower sees each once.
//! - The coordinator logs while it holds its own lock, so nothing may call it while `PENDING` is locked. Only the four
//!   short functions that are named after it lock that.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::{Debug, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tracing::field::{Field, Visit};
use tracing::{Level, Subscriber};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::metastore::{MetaStore, MetaStoreError};
use trimtab_coordinator::{JobState, JobView, Leader, LeaderError, MODEL_OUTPUT, Role};

use crate::api::LogLine;

const KEY_PREFIX: &str = "logs/";
const LINES_MAX: usize = 200;
const LOG_BYTES_MAX: usize = 16 << 10;
const MESSAGE_CHARS_MAX: usize = 4000;
const MODEL_LEVEL: &str = "model";
const REPEAT_SECONDS: f64 = 5.0;
const PENDING_JOBS_MAX: usize = 4096;
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// Each new line writes its whole log again, and etcd keeps every value for up to two minutes.
const BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// Logs may be written so far ahead of that rate.
const BURST: Duration = Duration::from_secs(8);
/// A log that is written may take this, divided by the number of its owner's jobs.
const USER_BYTES: usize = 64 << 20;
/// A longer state is compared by its hash.
const STATE_BYTES_MAX: usize = 400;

/// Lines that are not in the store yet. It is global because the process's log subscriber is.
static PENDING: Mutex<BTreeMap<JobId, VecDeque<LogLine>>> = Mutex::new(BTreeMap::new());

/// Collects the `tracing` events of level info or above that have a `job` field, and what jobs' models print.
pub fn collect_job_logs<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    Collector.with_filter(filter_fn(|event| {
        (*event.level() <= Level::INFO || event.target() == MODEL_OUTPUT)
            && event.fields().field("job").is_some()
    }))
}

struct Collector;

impl<S: Subscriber> Layer<S> for Collector {
    fn on_event(&self, event: &tracing::Event, _: Context<S>) {
        let mut fields = Fields::default();
        event.record(&mut fields);
        if let Ok(job) = fields.job.parse() {
            let mut line = line(*event.metadata().level(), &(fields.message + &fields.others));
            if event.metadata().target() == MODEL_OUTPUT {
                line.level = MODEL_LEVEL.into();
            }
            add_pending(job, [line]);
        }
    }
}

#[derive(Default)]
struct Fields {
    job: String,
    message: String,
    others: String,
}

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.record_debug(field, &format_args!("{value}"));
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        let _ = match field.name() {
            "job" => write!(self.job, "{value:?}"),
            "message" => write!(self.message, "{value:?}"),
            name => write!(self.others, " {name}={value:?}"),
        };
    }
}

fn line(level: Level, message: &str) -> LogLine {
    let at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let (level, message) = (level.as_str().to_lowercase(), message.chars().take(MESSAGE_CHARS_MAX).collect());
    LogLine { number: 0, at, level, message }
}

fn add_pending(job: JobId, lines: impl IntoIterator<Item = LogLine>) {
    let mut pending = PENDING.lock();
    if pending.len() < PENDING_JOBS_MAX || pending.contains_key(&job) {
        let waiting = pending.entry(job).or_default();
        waiting.extend(lines);
        keep_newest(waiting, usize::MAX);
    }
}

fn pending_jobs() -> Vec<JobId> {
    PENDING.lock().keys().cloned().collect()
}

fn pending_lines(job: &JobId) -> VecDeque<LogLine> {
    PENDING.lock().get(job).cloned().unwrap_or_default()
}

fn forget_pending(job: &JobId, written: &VecDeque<LogLine>) {
    PENDING.lock().retain(|id, waiting| {
        waiting.retain(|line| id != job || !written.contains(line));
        !waiting.is_empty()
    });
}

/// What the store holds for one job.
#[derive(Default, Serialize, Deserialize)]
struct Log {
    /// Tells a job from a deleted one that had its id.
    submitted_at: f64,
    /// The [`state_key`] that was logged last.
    state: String,
    lines: VecDeque<LogLine>,
}

impl Log {
    fn append(&mut self, mut line: LogLine) {
        // A write that timed out may have happened, and its lines are offered again. Every host prints the same.
        let repeat_seconds = if line.level == MODEL_LEVEL { REPEAT_SECONDS } else { 0.0 };
        if self
            .lines
            .iter()
            .any(|old| (old.at - line.at).abs() <= repeat_seconds && old.message == line.message)
        {
            return;
        }
        // From the clock, so that numbers go on rising even if the store is lost.
        line.number = self.lines.back().map_or(0, |last| last.number + 1).max((line.at * 1e6) as u64);
        self.lines.push_back(line);
        keep_newest(&mut self.lines, LOG_BYTES_MAX);
    }

    /// Drops the oldest lines, the model's first, and then cuts the last one short, until the store gets at most `bytes_max`.
    fn fit(&mut self, bytes_max: usize) {
        let mut bytes = encode(self).len();
        while bytes > bytes_max && self.lines.len() > 1 {
            // The newest line stays, since the next number follows from it.
            let of_model =
                self.lines.iter().take(self.lines.len() - 1).position(|it| it.level == MODEL_LEVEL);
            bytes -= encode(&self.lines.remove(of_model.unwrap_or(0))).len() + 1;
        }
        if let Some(LogLine { message, .. }) = self.lines.back_mut() {
            while bytes > bytes_max
                && let Some(last) = message.pop()
            {
                bytes -= encode(&last).len() - encode(&"").len();
            }
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("plain data always encodes")
}

/// What decides when a log may be written, and how long it may be.
#[derive(Default)]
struct Limits {
    /// When the writes so far would have ended at the highest rate.
    busy_until: Option<Instant>,
    jobs_by_user: BTreeMap<String, usize>,
}

impl Limits {
    /// Waits until so many more bytes may be written.
    async fn pace(&mut self, bytes: usize) {
        let start = self.busy_until.map_or(Instant::now(), |until| until.max(Instant::now()));
        if start > Instant::now() + BURST {
            sleep_until(start - BURST).await;
        }
        self.busy_until = Some(start + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
    }

    fn log_bytes_max(&self, user: &str) -> usize {
        USER_BYTES / self.jobs_by_user.get(user).unwrap_or(&1)
    }
}

/// What a model prints is bounded by itself, so that it cannot push out what has happened to the job.
fn keep_newest(lines: &mut VecDeque<LogLine>, bytes_max: usize) {
    let mut used = [(0, 0); 2];
    for index in (0..lines.len()).rev() {
        let (count, bytes) = &mut used[usize::from(lines[index].level == MODEL_LEVEL)];
        (*count, *bytes) = (*count + 1, *bytes + lines[index].message.len());
        if *count > LINES_MAX || *bytes > bytes_max {
            lines.remove(index);
        }
    }
}

/// Without digits, so that a reason that counts down is logged once.
fn state_key(view: &JobView) -> String {
    let reason = view.reason.as_deref().unwrap_or_default().chars().filter(|c| !c.is_ascii_digit());
    let key = format!("{} {}", view.state, String::from_iter(reason.take(MESSAGE_CHARS_MAX)));
    if key.len() <= STATE_BYTES_MAX { key } else { blake3::hash(key.as_bytes()).to_string() }
}

fn state_line(view: &JobView) -> LogLine {
    let level = match view.state {
        JobState::Failed => Level::ERROR,
        JobState::Stalled => Level::WARN,
        _ => Level::INFO,
    };
    let reason = view.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    line(level, &format!("{} at step {}{reason}", view.state, view.saved_step))
}

/// Reads and writes the logs in the store.
pub(crate) struct JobLogs {
    store: Arc<dyn MetaStore>,
    /// Held from reading a record to writing it back.
    writing: tokio::sync::Mutex<Limits>,
}

impl JobLogs {
    pub fn new(store: Arc<dyn MetaStore>) -> Self {
        Self { store, writing: tokio::sync::Mutex::default() }
    }

    /// Writes what is new about a job, and returns its whole log. Removes the log of a job that is deleted.
    pub async fn update(&self, leader: &Leader, id: &JobId) -> Result<Vec<LogLine>, MetaStoreError> {
        let mut limits = self.writing.lock().await;
        let (pending, view) = (pending_lines(id), leader.job(id));
        let key = format!("{KEY_PREFIX}{id}");
        let old = self.store.get(&key).await?;
        let log = match view {
            Ok(view) => {
                let mut log = updated(old.as_deref(), &view, pending.iter().cloned());
                if Some(encode(&log)) != old {
                    log.fit(limits.log_bytes_max(&view.submission.user));
                }
                Some(log)
            }
            Err(LeaderError::NotFound(_)) => None,
            Err(error) => return Err(MetaStoreError(error.to_string())),
        };
        let new = log.as_ref().map(encode);
        if new != old {
            limits.pace(new.as_ref().map_or(0, Vec::len)).await;
            if !self.store.swap(&key, old.as_deref(), new.as_deref()).await? {
                return Err(MetaStoreError("another server wrote to the job's log meanwhile".into()));
            }
        }
        forget_pending(id, &pending);
        Ok(log.map(|log| log.lines.into()).unwrap_or_default())
    }

    /// While this server leads, writes new lines and changes of state as they come.
    pub async fn keep_current(&self, role: watch::Receiver<Role>) {
        // The state last written for each job that has not ended.
        let mut written = BTreeMap::<JobId, String>::new();
        loop {
            tokio::time::sleep(WRITE_INTERVAL).await;
            let Role::Leading(leader) = role.borrow().clone() else {
                written.clear();
                continue;
            };
            let mut due: BTreeMap<JobId, Option<String>> =
                pending_jobs().into_iter().map(|id| (id, None)).collect();
            let (views, mut jobs_by_user) = (leader.jobs(), BTreeMap::new());
            views.iter().for_each(|view| *jobs_by_user.entry(view.submission.user.clone()).or_default() += 1);
            self.writing.lock().await.jobs_by_user = jobs_by_user;
            for view in views.into_iter().filter(|view| view.is_current) {
                let state = (!view.state.has_ended()).then(|| state_key(&view));
                if written.get(&view.id) != state.as_ref() || due.contains_key(&view.id) {
                    due.insert(view.id, state);
                }
            }
            for (id, state) in due {
                if self.update(&leader, &id).await.is_ok() {
                    written.remove(&id);
                    written.extend(state.map(|state| (id, state)));
                }
            }
        }
    }
}

fn updated(stored: Option<&[u8]>, view: &JobView, lines: impl Iterator<Item = LogLine>) -> Log {
    let submitted_at = view.submission.submitted_at;
    let stored = stored.and_then(|bytes| serde_json::from_slice::<Log>(bytes).ok());
    let mut log = stored
        .filter(|log| log.submitted_at == submitted_at)
        .unwrap_or(Log { submitted_at, ..Log::default() });
    lines.for_each(|line| log.append(line));
    if view.is_current && log.state != state_key(view) {
        log.state = state_key(view);
        log.append(state_line(view));
    }
    log
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_is_bounded_takes_a_line_once_and_numbers_rise_when_the_clock_falls() {
        let mut log = Log::default();
        for index in 0..1000 {
            let line = LogLine { at: f64::from(2000 - index), ..line(Level::INFO, &format!("{index:100}")) };
            log.append(line.clone());
            log.append(line);
        }
        let kept = Vec::from_iter(log.lines.iter().map(|line| line.message.trim().parse::<usize>().unwrap()));
        assert_eq!(kept, Vec::from_iter(1000 - LOG_BYTES_MAX / 100..1000));
        assert!(log.lines.iter().is_sorted_by(|earlier, later| earlier.number < later.number));
        for index in 0..1000 {
            log.append(LogLine { level: MODEL_LEVEL.into(), ..line(Level::INFO, &format!("{}", index / 2)) });
        }
        assert_eq!(log.lines.len(), kept.len() + LINES_MAX);
        assert_eq!(log.lines[kept.len()].message, (500 - LINES_MAX).to_string());
    }

    #[tokio::test(start_paused = true)]
    async fn logs_cannot_fill_etcd_between_two_compactions() {
        let (mut limits, began) = (Limits::default(), Instant::now());
        for _ in 0..10_000 {
            limits.pace(30_000).await;
        }
        assert!(began.elapsed() > Duration::from_secs(120));
    }

    #[test]
    fn the_logs_of_a_user_with_many_jobs_are_short_however_they_are_escaped() {
        let limits = Limits { jobs_by_user: [("ada".into(), 16_384)].into(), ..Limits::default() };
        let mut log = Log::default();
        for letter in ["a", "b", "c", "d"] {
            log.append(line(Level::INFO, &format!("{letter}{}", "\u{1}".repeat(5000))));
        }
        log.fit(limits.log_bytes_max("bo"));
        assert!(encode(&log).len() > 90_000);
        log.fit(limits.log_bytes_max("ada"));
        assert!((4000..=4096).contains(&encode(&log).len()));
        assert!(log.lines[0].message.starts_with('d'));
    }
}
