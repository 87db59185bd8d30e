//! Watching a job until it ends.
//!
//! Invariant: a feed yields each saved step once and in order, whichever servers answer.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use trimtab_balance::{DROP_SHARE_WARNED, REROUTE_SHARE_WARNED};
use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_pool::api::{
    Computing, FieldsPage, JobState, JobStatus, StepRecord, StepsPage, StepsQuery, by_id,
};
use trimtab_pool::{Client, ClientError};

use super::for_folder;
use super::table::percent;
use crate::output::Output;
use crate::session::Session;

/// A job that runs for weeks should not lose its watcher to a pool's restart.
pub const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(3600);
const POLL_WAIT_MS: u32 = 2000;
const PAGE_STEPS_MAX: u32 = 1024;
/// Without a terminal there is no bar, but a line this often.
const LINE_INTERVAL: Duration = Duration::from_secs(5);
/// A step that has taken this long shows its own progress, without a terminal in a line this often.
pub(super) const LONG_STEP: Duration = Duration::from_secs(5);
const LONG_STEP_LINE_INTERVAL: Duration = Duration::from_secs(60);
/// The speed is measured over this many steps.
const TIMED_STEPS: usize = 16;

/// A job's saved steps, a page at a time.
pub struct Feed {
    client: Client,
    job: String,
    last_step: u64,
    /// The step to stop after, unless the job ends before it.
    stop_step: u64,
    follows: bool,
    is_finished: bool,
}

impl Feed {
    /// The steps after `last_step` that `job` has saved, and if the feed `follows`, all later ones too.
    pub fn new(client: &Client, job: &JobStatus, last_step: u64, follows: bool) -> Self {
        let client = if follows { client.with_timeout(FOLLOWER_TIMEOUT) } else { client.clone() };
        let stop_step = if follows { u64::MAX } else { job.saved_step };
        Self { client, job: job.id.clone(), last_step, stop_step, follows, is_finished: false }
    }

    /// The same feed, ending with `step` at the latest.
    pub fn up_to(self, step: Option<u64>) -> Self {
        Self { stop_step: self.stop_step.min(step.unwrap_or(u64::MAX)), ..self }
    }

    /// Reads the next `page` of this feed. If a `trimtab run` ends meanwhile, the rest comes from its stopped folder.
    pub async fn read<T>(
        &mut self,
        session: &mut Session,
        mut page: impl AsyncFnMut(&mut Self) -> Outcome<T>,
    ) -> Outcome<T> {
        loop {
            if let Some(page) = session.unless_run_ends(page(self)).await? {
                return Ok(page);
            }
            let (job, is_finished) = (session.client.status(&by_id(&self.job)).await?, self.is_finished);
            let feed = Self::new(&session.client, &job, self.last_step, self.follows && !session.stopped);
            *self = Self { is_finished, ..feed.up_to(Some(self.stop_step)) };
        }
    }

    /// There is always a first page, though it may be empty.
    pub async fn next(&mut self) -> Outcome<Option<StepsPage>> {
        let Some(query) = self.query() else { return Ok(None) };
        let page = self.client.steps(&self.job, query).await?;
        self.advance(page.steps.last().map_or(self.last_step, |record| record.step), &page.job);
        Ok(Some(page))
    }

    /// Like [`Self::next`], but it passes over the steps whose records were lost, and warns of those from `warns_from` on.
    pub async fn next_kept(&mut self, warns_from: u64, output: Output) -> Outcome<Option<StepsPage>> {
        let mut limit = PAGE_STEPS_MAX;
        while let Some(query) = self.query() {
            limit = limit.min(query.limit.unwrap_or(limit));
            if let Some(page) = self.unless_lost(StepsQuery { limit: Some(limit), ..query }).await? {
                self.advance(page.steps.last().map_or(self.last_step, |record| record.step), &page.job);
                return Ok(Some(page));
            } else if limit > 1 {
                limit /= 2;
                continue;
            }
            let (first, last) = (warns_from.max(self.last_step + 1), self.last_lost_step().await?);
            if first <= last {
                output.note(format_args!(
                    "warning: steps {first} to {last} are left out, because records were lost"
                ));
            }
            (self.last_step, self.is_finished) = (last, last >= self.stop_step);
        }
        Ok(None)
    }

    async fn unless_lost(&self, query: StepsQuery) -> Outcome<Option<StepsPage>> {
        match self.client.steps(&self.job, query).await {
            Err(ClientError::Refused { status: 410, .. }) => Ok(None),
            page => Ok(Some(page?)),
        }
    }

    /// The end of the gap that begins with the next step. It may take two gaps that are close together for one.
    async fn last_lost_step(&self) -> Outcome<u64> {
        let saved_step = self.client.status(&by_id(&self.job)).await?.saved_step;
        let (mut lost, mut readable, mut stride) = (self.last_step + 1, saved_step + 1, 1);
        if lost > saved_step {
            return Err(Failure::other(format!("data was lost: job {} has no step {lost}", self.job)));
        }
        while lost + 1 < readable {
            let step = lost + stride.min((readable - lost) / 2);
            match self
                .unless_lost(StepsQuery { after: Some(step - 1), limit: Some(1), wait_ms: None })
                .await?
            {
                Some(_) => readable = step,
                None => (lost, stride) = (step, 2 * stride),
            }
        }
        Ok(lost)
    }

    /// Like [`Self::next`], with only the fields that have these `names`.
    pub async fn next_fields(&mut self, names: &str) -> Outcome<Option<FieldsPage>> {
        let Some(query) = self.query() else { return Ok(None) };
        let page = self.client.fields(&self.job, query, names).await?;
        self.advance(page.last_step, &page.job);
        Ok(Some(page))
    }

    fn query(&self) -> Option<StepsQuery> {
        let limit = u32::try_from(self.stop_step.saturating_sub(self.last_step)).ok();
        let wait_ms = self.follows.then_some(POLL_WAIT_MS);
        (!self.is_finished).then_some(StepsQuery { after: Some(self.last_step), limit, wait_ms })
    }

    fn advance(&mut self, last_step: u64, job: &JobStatus) {
        self.last_step = last_step;
        self.is_finished =
            last_step >= self.stop_step || job.state.has_ended() && last_step >= job.saved_step;
    }
}

/// Shows a job's progress, or under `--json` prints its records from step 1. Fails unless the job ends done.
/// With the `session` that `client` is of, this also ends when a `trimtab run` does that has the folder.
pub async fn until_done(
    client: &Client,
    mut session: Option<&mut Session>,
    folder: Option<&Path>,
    job: &JobStatus,
    output: Output,
) -> Outcome {
    let shown = if output.json { 0 } else { job.saved_step.saturating_sub(1) };
    let mut feed = Feed::new(client, job, shown, true);
    let mut progress = Progress::new(job, output);
    let mut latest = job.clone();
    while let Some(page) = match &mut session {
        Some(session) => feed.read(session, Feed::next).await?,
        None => feed.next().await?,
    } {
        let client = session.as_ref().map_or(client, |session| &session.client);
        let is_overflowing = page.steps.iter().any(|record| {
            record.dropped_share() > DROP_SHARE_WARNED || record.rerouted_share() > REROUTE_SHARE_WARNED
        });
        for record in page.steps {
            if output.json {
                output.result(&record, "")?;
            }
            progress.step(record, page.job.seconds_left);
        }
        progress.state(&page.job);
        progress.within_step(page.job.computing);
        if is_overflowing && !progress.has_warned && !page.job.state.has_ended() {
            progress.warn(client, folder, &job.id).await;
        }
        latest = page.job;
    }
    progress.bar.finish_and_clear();
    conclude(session.as_ref().map_or(client, |session| &session.client), folder, &latest, output).await
}

async fn conclude(client: &Client, folder: Option<&Path>, job: &JobStatus, output: Output) -> Outcome {
    if !job.state.has_ended() {
        return Err(Failure::other(format!(
            "the `trimtab run` that had this folder has ended, so job {} waits with {} of {} steps saved; `trimtab cluster \
             up` goes on with it",
            job.id, job.saved_step, job.steps
        )));
    }
    if job.state != JobState::Done {
        return Err(unfinished(job));
    }
    let report = for_folder(client.report(&job.id).await?, folder);
    report.warnings.iter().for_each(|warning| output.note(format_args!("warning: {warning}")));
    let losses = report.recent.map(|recent| {
        let heldout = recent.heldout_loss.map(|loss| format!(", held-out loss {loss:.4}"));
        format!(", loss {:.4}{}", recent.loss, heldout.unwrap_or_default())
    });
    let digest = job.digest.as_deref().unwrap_or_default();
    output.text(format_args!(
        "{} is done: {} steps{}, digest {digest:.16}",
        job.name,
        job.steps,
        losses.unwrap_or_default()
    ))
}

/// The failure for a job that ended without being done.
pub fn unfinished(job: &JobStatus) -> Failure {
    let ended = if job.state == JobState::Failed { "failed" } else { "was cancelled" };
    let reason = job.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    Failure::other(format!(
        "job {} {ended} with {} of {} steps saved{reason}",
        job.id, job.saved_step, job.steps
    ))
}

pub(super) fn describe_computing(Computing { step, share_done }: Computing) -> String {
    format!("{:.0}% of step {step}", (100.0 * share_done).floor())
}

struct Progress {
    bar: ProgressBar,
    output: Output,
    steps: u64,
    /// When the last few steps were finished.
    finished_at: VecDeque<f64>,
    /// Steps up to this one were saved before the command began, so they say nothing of the speed now.
    step_at_start: u64,
    printed_at: Option<Instant>,
    /// When the last step arrived, or else the command began.
    stepped_at: Instant,
    hold_up: Option<String>,
    has_warned: bool,
}

impl Progress {
    fn new(job: &JobStatus, output: Output) -> Self {
        let style = ProgressStyle::with_template("{bar:16} step {pos}/{len}  {prefix}{wide_msg}");
        let bar = ProgressBar::new(job.steps).with_style(style.expect("the template is valid"));
        let bar = bar.with_position(job.saved_step).with_message("starting");
        let (steps, step_at_start) = (job.steps, job.saved_step);
        Self {
            bar,
            output,
            steps,
            finished_at: VecDeque::new(),
            step_at_start,
            printed_at: None,
            stepped_at: Instant::now(),
            hold_up: None,
            has_warned: false,
        }
    }

    /// Only the pool knows the `seconds_left`, since later steps may have other sizes.
    fn step(&mut self, record: StepRecord, seconds_left: Option<f64>) {
        if record.step <= self.step_at_start {
            return;
        }
        self.stepped_at = Instant::now();
        self.finished_at.push_back(record.finished_at());
        if self.finished_at.len() > TIMED_STEPS {
            self.finished_at.pop_front();
        }
        let step_seconds = (record.finished_at() - self.finished_at[0]) / (self.finished_at.len() - 1) as f64;
        let speed = (step_seconds > 0.0)
            .then(|| format!("  {} tokens/s", HumanCount((record.tokens as f64 / step_seconds) as u64)));
        let left = seconds_left.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let left = left.map(|left| format!("  {:#} left", HumanDuration(left)));
        let [speed, left] = [speed, left].map(Option::unwrap_or_default);
        let (loss, busiest, dropped) = (record.loss, record.busiest_host(), percent(record.dropped_share()));
        let message = format!("loss {loss:.3}{speed}  busiest host {busiest:.2}x  drops {dropped}{left}");
        let is_due =
            self.printed_at.is_none_or(|at| at.elapsed() >= LINE_INTERVAL) || record.step == self.steps;
        if self.bar.is_hidden() && is_due && !self.output.json {
            self.printed_at = Some(Instant::now());
            self.output.note(format_args!("step {}/{}  {message}", record.step, self.steps));
        }
        self.bar.set_position(record.step);
        self.bar.set_message(message);
    }

    fn within_step(&mut self, computing: Option<Computing>) {
        let words = computing.filter(|_| self.stepped_at.elapsed() >= LONG_STEP).map(describe_computing);
        self.bar.set_prefix(words.as_ref().map(|words| format!("({words})  ")).unwrap_or_default());
        let is_due = self.printed_at.unwrap_or(self.stepped_at).elapsed() >= LONG_STEP_LINE_INTERVAL;
        if let Some(words) = words.filter(|_| is_due && self.bar.is_hidden() && !self.output.json) {
            self.printed_at = Some(Instant::now());
            self.output.note(format_args!("{words} is computed"));
        }
    }

    /// Passes on the pool's warnings while there is still time to act on them.
    async fn warn(&mut self, client: &Client, folder: Option<&Path>, job: &str) {
        let report = client.with_timeout(Duration::ZERO).report(job).await;
        for warning in report.map(|report| for_folder(report, folder).warnings).unwrap_or_default() {
            self.bar.suspend(|| self.output.note(format_args!("warning: {warning}")));
            self.has_warned = true;
        }
    }

    /// Says why the job is not training, whenever that changes.
    fn state(&mut self, job: &JobStatus) {
        let hold_up = match (job.state, &job.reason) {
            (JobState::Paused, _) => Some("paused".to_owned()),
            (JobState::Queued | JobState::Stalled, Some(reason)) => Some(format!("{}: {reason}", job.state)),
            _ => None,
        };
        if let Some(text) = hold_up.as_ref().filter(|_| hold_up != self.hold_up) {
            if self.bar.is_hidden() {
                self.output.note(text);
            }
            self.bar.set_message(text.clone());
        }
        self.hold_up = hold_up;
    }
}
