//! Each job's log: the changes of its state, every line that a leading server wrote about it, and what its model prints.
//!
//! The newest lines of each job are one small record in the metadata store, so they outlive the server that wrote
//! them. That record is then copied to two hosts, so they outlive the store. Invariants:
//! - Nothing that trains or commits waits for the log, and no decision reads it. Lines that are not written yet may be lost
//!   with a server.
//! - Every write merges the hosts' copies into the store's log, so neither needs to be known to be the newer one.
//! - All logs together keep to the store's [`budget`]. The more jobs a user has, the less room each of their logs gets, and
//!   when all room is taken, the user who keeps the most loses their oldest logs.
//! - A job's lines have rising numbers, so a follower sees each once.
//! - The coordinator logs while it holds its own lock, so nothing may call it while `PENDING` is locked. Only the four
//!   short functions that are named after it lock that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::{Debug, Write};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tracing::field::{Field, Visit};
use tracing::{Level, Subscriber};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::layer::{Context, Layer};
use tracing_subscriber::registry::LookupSpan;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::File;
use trimtab_coordinator::{JobState, JobView, Leader, LeaderError, MODEL_OUTPUT, Role, Submission};
use trimtab_metastore::budget::{self, RateLimiter, footprint_bytes};
use trimtab_metastore::{MetaStore, MetaStoreError};
use trimtab_net::awake::timeout;

use crate::api::LogLine;

const KEY_PREFIX: &str = "logs/";
const LINES_MAX: usize = 200;
const LOG_BYTES_MAX: usize = 16 << 10;
const MESSAGE_CHARS_MAX: usize = 4000;
const MODEL_LEVEL: &str = "model";
const REPEAT_SECONDS: f64 = 5.0;
const PENDING_JOBS_MAX: usize = 4096;
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
const WRITES_AT_ONCE: usize = 16;
/// The longest wait for the hosts' disks. A copy that takes longer is finished in the background.
const DISKS_TIMEOUT: Duration = Duration::from_millis(1500);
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

    /// Takes in the lines of another version of this log. They keep their numbers.
    fn merge(&mut self, other: Self) {
        let newest = |log: &Self| log.lines.back().map(|line| line.number);
        if newest(&other) > newest(self) {
            self.state = other.state;
        }
        for line in other.lines {
            let is_new = self.lines.iter().all(|old| old.at != line.at || old.message != line.message);
            if is_new && let Err(index) = self.lines.binary_search_by_key(&line.number, |old| old.number) {
                self.lines.insert(index, line);
            }
        }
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
struct Limits {
    rate: RateLimiter,
    jobs_by_user: BTreeMap<String, usize>,
    /// What the store held when this leader first wrote a log, and the changes since.
    usage: Option<(Leader, Usage)>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            rate: RateLimiter::new(budget::LOGS_BYTES_PER_SECOND),
            jobs_by_user: BTreeMap::new(),
            usage: None,
        }
    }
}

impl Limits {
    /// Waits until so many more bytes may be written.
    async fn pace(&mut self, bytes: usize) {
        self.rate.pace(bytes).await;
    }

    fn log_bytes_max(&self, user: &str) -> usize {
        USER_BYTES / self.jobs_by_user.get(user).unwrap_or(&1)
    }
}

/// Whose a log is, and when its job was submitted, in Unix microseconds.
type Owner = (String, u64);

fn owner(view: &JobView) -> Owner {
    (view.submission.user.clone(), (view.submission.submitted_at * 1e6) as u64)
}

/// What the logs take of the store.
#[derive(Default)]
struct Usage {
    bytes: usize,
    logs: BTreeMap<String, (Owner, usize)>,
    /// Each user's bytes, and the keys of their logs, oldest first.
    users: BTreeMap<String, (usize, BTreeSet<(u64, String)>)>,
}

impl Usage {
    /// A log whose job is gone has no owner.
    async fn read(
        store: &dyn MetaStore,
        owner_of: impl Fn(&JobId) -> Option<Owner>,
    ) -> Result<Self, MetaStoreError> {
        let mut usage = Self::default();
        for (key, log) in store.list(KEY_PREFIX).await? {
            let owner = key[KEY_PREFIX.len()..].parse().ok().and_then(|id| owner_of(&id));
            usage.grow(&key, owner.unwrap_or_default(), log.len());
        }
        Ok(usage)
    }

    /// Counts a log as at least this long.
    fn grow(&mut self, key: &str, owner: Owner, log_bytes: usize) {
        let bytes = footprint_bytes(log_bytes).max(self.remove(key));
        let (user_bytes, keys) = self.users.entry(owner.0.clone()).or_default();
        keys.insert((owner.1, key.into()));
        (self.bytes, *user_bytes) = (self.bytes + bytes, *user_bytes + bytes);
        self.logs.insert(key.into(), (owner, bytes));
    }

    /// Returns what the log took.
    fn remove(&mut self, key: &str) -> usize {
        let Some(((user, submitted_us), bytes)) = self.logs.remove(key) else { return 0 };
        let (user_bytes, keys) = self.users.get_mut(&user).expect("every log is listed under its user");
        keys.remove(&(submitted_us, key.into()));
        (self.bytes, *user_bytes) = (self.bytes - bytes, *user_bytes - bytes);
        if keys.is_empty() {
            self.users.remove(&user);
        }
        bytes
    }

    /// The log that goes first, other than `spared`: one without an owner, or the oldest of the user who keeps the most.
    fn victim(&self, spared: &str) -> Option<String> {
        let candidates = self.users.iter().filter_map(|(user, (bytes, keys))| {
            Some((user.is_empty(), bytes, &keys.iter().find(|(_, key)| key != spared)?.1))
        });
        candidates.max().map(|(_, _, key)| key.clone())
    }

    /// Swaps a log, after removing as many others as would not fit into the budget beside it.
    async fn swap(
        &mut self,
        store: &dyn MetaStore,
        key: &str,
        old: Option<&[u8]>,
        new: Option<(Owner, &[u8])>,
    ) -> Result<(), MetaStoreError> {
        let lost = || MetaStoreError("another server wrote to a job's log meanwhile".into());
        if let Some((owner, log)) = &new {
            // A write that fails or is cancelled may have happened.
            self.grow(key, owner.clone(), log.len());
            while self.bytes > budget::LOGS_BYTES_MAX
                && let Some(victim) = self.victim(key)
            {
                let log = store.get(&victim).await?;
                store.swap(&victim, log.as_deref(), None).await?.then_some(()).ok_or_else(lost)?;
                self.remove(&victim);
            }
        }
        store.swap(key, old, new.as_ref().map(|(_, log)| *log)).await?.then_some(()).ok_or_else(lost)?;
        self.remove(key);
        new.into_iter().for_each(|(owner, log)| self.grow(key, owner, log.len()));
        Ok(())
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

/// The same words as the request logs that adds the job.
fn origin_line(view: &JobView) -> LogLine {
    let Submission { user, job, submitted_at, .. } = &view.submission;
    let message = match &job.spec.fork {
        Some(point) => format!("forked from step {} of job {} by={user}", point.step, point.job),
        None => format!("submitted by={user}"),
    };
    LogLine { at: *submitted_at, ..line(Level::INFO, &message) }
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

/// Reads and writes the logs in the store and on the hosts.
pub(crate) struct JobLogs {
    store: Arc<dyn MetaStore>,
    /// Held from reading a record to writing it back.
    writing: tokio::sync::Mutex<Limits>,
}

impl JobLogs {
    pub fn new(store: Arc<dyn MetaStore>) -> Self {
        Self { store, writing: tokio::sync::Mutex::default() }
    }

    /// Like [`Self::update`], for a reader, who must get the lines on a host that has only just come back too.
    pub async fn read(&self, leader: &Leader, id: &JobId) -> Result<Vec<LogLine>, MetaStoreError> {
        let _ = timeout(DISKS_TIMEOUT, leader.find_log_copies()).await;
        self.update(leader, id).await
    }

    /// Writes what is new about a job, and returns its whole log. Removes the log of a job that is deleted.
    pub async fn update(&self, leader: &Leader, id: &JobId) -> Result<Vec<LogLine>, MetaStoreError> {
        // The disks are used outside the lock, so that a slow one holds up no other job's log.
        let stored = self.store.get(&format!("{KEY_PREFIX}{id}")).await?;
        let copies = leader.read_log_copies(id, stored.unwrap_or_default().into()).await;
        let Some(log) = self.update_store(leader, id, &copies).await? else { return Ok(Vec::new()) };
        let (leader, id, content) = (leader.clone(), id.clone(), Bytes::from(encode(&log)));
        let copy = tokio::spawn(async move { leader.write_log_copy(&id, content, &copies).await });
        let _ = timeout(DISKS_TIMEOUT, copy).await;
        Ok(log.lines.into())
    }

    async fn update_store(
        &self,
        leader: &Leader,
        id: &JobId,
        copies: &[File],
    ) -> Result<Option<Log>, MetaStoreError> {
        let mut limits = self.writing.lock().await;
        let (pending, view) = (pending_lines(id), leader.job(id));
        let key = format!("{KEY_PREFIX}{id}");
        let old = self.store.get(&key).await?;
        let log = match &view {
            Ok(view) => {
                let mut log = updated(old.as_deref(), copies, view, pending.iter().cloned());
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
            let usage = match &mut limits.usage {
                Some((counted_by, usage)) if counted_by.is_same_term(leader) => usage,
                stale => {
                    let owners =
                        BTreeMap::from_iter(leader.jobs().iter().map(|it| (it.id.clone(), owner(it))));
                    let usage = Usage::read(&*self.store, |id| owners.get(id).cloned()).await?;
                    &mut stale.insert((leader.clone(), usage)).1
                }
            };
            let new = view.as_ref().ok().map(owner).zip(new.as_deref());
            usage.swap(&*self.store, &key, old.as_deref(), new).await?;
        }
        forget_pending(id, &pending);
        Ok(log)
    }

    /// While this server leads, writes new lines and changes of state as they come.
    pub async fn keep_current(&self, role: watch::Receiver<Role>) {
        // The state last written for each job that has not ended.
        let mut written = BTreeMap::<JobId, String>::new();
        let mut compared_by: Option<Leader> = None;
        loop {
            tokio::time::sleep(WRITE_INTERVAL).await;
            let Role::Leading(leader) = role.borrow().clone() else {
                written.clear();
                compared_by = None;
                self.writing.lock().await.usage = None;
                continue;
            };
            // An earlier leader may have stored a log, and then failed to copy it.
            if !compared_by.as_ref().is_some_and(|earlier| earlier.is_same_term(&leader))
                && let Ok(logs) = self.store.list(KEY_PREFIX).await
            {
                for (key, log) in logs {
                    key[KEY_PREFIX.len()..]
                        .parse()
                        .into_iter()
                        .for_each(|id| leader.expect_log_copy(id, &log));
                }
                compared_by = Some(leader.clone());
            }
            let mut due: BTreeMap<JobId, Option<String>> =
                pending_jobs().into_iter().chain(leader.take_logs_to_copy()).map(|id| (id, None)).collect();
            let (views, mut jobs_by_user) = (leader.jobs(), BTreeMap::new());
            views.iter().for_each(|view| *jobs_by_user.entry(view.submission.user.clone()).or_default() += 1);
            self.writing.lock().await.jobs_by_user = jobs_by_user;
            for view in views.into_iter().filter(|view| view.is_current) {
                let state = (!view.state.has_ended()).then(|| state_key(&view));
                if written.get(&view.id) != state.as_ref() || due.contains_key(&view.id) {
                    due.insert(view.id, state);
                }
            }
            let leader = &leader;
            let updates =
                due.into_iter().map(|(id, state)| async move { (self.update(leader, &id).await, id, state) });
            let mut updates = stream::iter(Vec::from_iter(updates)).buffer_unordered(WRITES_AT_ONCE);
            while let Some((outcome, id, state)) = updates.next().await {
                if outcome.is_ok() {
                    written.remove(&id);
                    written.extend(state.map(|state| (id, state)));
                }
            }
        }
    }
}

fn updated(
    stored: Option<&[u8]>,
    copies: &[File],
    view: &JobView,
    lines: impl Iterator<Item = LogLine>,
) -> Log {
    let submitted_at = view.submission.submitted_at;
    let parse = |bytes: &[u8]| {
        serde_json::from_slice::<Log>(bytes).ok().filter(|log| log.submitted_at == submitted_at)
    };
    let mut log = stored.and_then(parse).unwrap_or(Log { submitted_at, ..Log::default() });
    let others = copies.iter().map(|file| &file.bytes()[..]).filter(|&bytes| Some(bytes) != stored);
    others.filter_map(parse).for_each(|other| log.merge(other));
    // The request that added the job may have ended, with its client or its server, before it could log that.
    let origin = origin_line(view);
    if log.lines.is_empty() {
        log.append(origin.clone());
    }
    lines.filter(|line| line.message != origin.message).for_each(|line| log.append(line));
    if view.is_current && log.state != state_key(view) {
        log.state = state_key(view);
        log.append(state_line(view));
    }
    log
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;
    use trimtab_metastore::Entry;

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

    #[test]
    fn versions_of_a_log_merge_in_any_order_and_stay_bounded() {
        let version = |seconds: &mut dyn Iterator<Item = u32>| {
            let mut log = Log::default();
            for second in seconds {
                log.append(LogLine { at: second.into(), ..line(Level::INFO, "a line") });
                log.state = second.to_string();
            }
            log
        };
        let (lost, later) = (|| version(&mut (1..150)), || version(&mut (1..20).chain(150..300)));
        for (mut log, other) in [(lost(), later()), (later(), lost())] {
            log.merge(other);
            log.merge(lost());
            assert_eq!(encode(&log), encode(&version(&mut (1..300))));
        }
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

    #[derive(Default)]
    struct InMemory(Mutex<BTreeMap<String, Entry>>);

    #[async_trait::async_trait]
    impl MetaStore for InMemory {
        async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError> {
            Ok(self.0.lock().get(key).cloned())
        }

        async fn list(&self, _: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
            Ok(Vec::from_iter(self.0.lock().clone()))
        }

        async fn swap(
            &self,
            key: &str,
            old: Option<&[u8]>,
            new: Option<&[u8]>,
        ) -> Result<bool, MetaStoreError> {
            let mut entries = self.0.lock();
            assert!(entries.remove(key).as_deref() == old);
            entries.extend(new.map(|new| (key.into(), new.into())));
            Ok(true)
        }
    }

    #[tokio::test]
    async fn the_logs_of_all_users_fit_into_the_budget_and_those_who_keep_the_most_lose_their_oldest() {
        let (store, log) = (InMemory::default(), vec![0; 60_000]);
        let owner_of = |id: &JobId| {
            let (user, number) = id.as_str().split_once('-')?;
            Some((user.to_owned(), number.parse().ok()?))
        };
        let ids = |numbers: std::ops::Range<u32>| {
            numbers.flat_map(|number| ["a", "b", "c", "d", "e"].map(|user| format!("{user}-{number}")))
        };
        // An earlier version left more than there is room for.
        for id in ids(1..500).chain(["modest-0".into(), "deleted".into()]) {
            store.swap(&format!("logs/{id}"), None, Some(&log)).await.unwrap();
        }
        let mut usage = Usage::read(&store, owner_of).await.unwrap();
        for id in ids(500..600) {
            let new = owner_of(&id.parse().unwrap()).zip(Some(&log[..]));
            usage.swap(&store, &format!("logs/{id}"), None, new).await.unwrap();
            let bytes: usize = store.0.lock().values().map(Vec::len).sum();
            assert!((120 << 20..=128 << 20).contains(&bytes), "{bytes}");
        }
        let has = |id: &str| store.0.lock().contains_key(&format!("logs/{id}"));
        assert!(has("modest-0") && ids(200..600).all(|id| has(&id)));
        assert!(!has("deleted") && !ids(1..100).any(|id| has(&id)));
    }
}
