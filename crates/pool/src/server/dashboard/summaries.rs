//! The server's cache of job summaries.
//!
//! Saved steps never change, so a summary only grows at its end, and any summary can be evicted. The summary
//! of a running job is extended from records that the leader has in memory. Older history is read from the
//! hosts only on request, and a long run of it from the summaries that are saved with it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader};
use trimtab_history::timeline::{Interruption, Summary};

use crate::api::JobState;
use crate::server::Server;
use crate::server::error::ApiError;
use crate::server::history::RECENT_STEPS;

/// The `to_step` of a summary that keeps growing with its job.
pub(super) const OPEN_ENDED: u64 = u64::MAX;
/// A request reads history for about this long, then answers with what it has.
const READING_TIME: Duration = Duration::from_millis(400);
/// A saved summary stands in for its steps only if the plot still has this many points.
const POINTS_MIN: u64 = 64;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
/// A summary takes at most 3.2 kB for each expert of each layer. The cache holds this many experts in all.
const CACHED_EXPERTS_MAX: usize = 1 << 16;
const CACHED_SUMMARIES_MAX: usize = 64;

type Shared = Arc<tokio::sync::Mutex<Summary>>;

/// The cached summaries, most recently used first.
#[derive(Default)]
pub(in crate::server) struct Summaries(Mutex<VecDeque<Cached>>);

struct Cached {
    key: Key,
    experts: usize,
    summary: Shared,
}

#[derive(PartialEq)]
struct Key {
    job: JobId,
    /// Distinguishes a job from a deleted one that had the same id.
    submitted_at: f64,
    from_step: u64,
    to_step: u64,
}

impl Key {
    fn new(view: &JobView, from_step: u64, to_step: u64) -> Self {
        Self { job: view.id.clone(), submitted_at: view.submission.submitted_at, from_step, to_step }
    }
}

impl Summaries {
    /// The summary of these steps, which is empty if it is new.
    pub(super) fn of(&self, view: &JobView, from_step: u64, to_step: u64) -> Shared {
        let (key, model) = (Key::new(view, from_step, to_step), &view.submission.job.spec.model);
        let mut cache = self.0.lock();
        let found = cache.iter().position(|cached| cached.key == key).and_then(|index| cache.remove(index));
        let wanted = found.unwrap_or_else(|| Cached {
            key,
            experts: model.moe_layers() * model.experts,
            summary: Arc::new(Summary::starting_at(from_step).into()),
        });
        cache.truncate(CACHED_SUMMARIES_MAX - 1);
        let mut experts = wanted.experts;
        cache.retain(|cached| {
            experts += cached.experts;
            experts <= CACHED_EXPERTS_MAX
        });
        let summary = wanted.summary.clone();
        cache.push_front(wanted);
        summary
    }

    /// The interruptions of some steps as the whole job's summary has them, which also knows the steps around those. `None`
    /// if that summary has not come so far, or would push theirs out of the cache.
    pub(super) async fn interruptions(
        &self,
        leader: &Leader,
        view: &JobView,
        steps: RangeInclusive<u64>,
    ) -> Option<Vec<Interruption>> {
        let model = &view.submission.job.spec.model;
        if 2 * model.moe_layers() * model.experts > CACHED_EXPERTS_MAX {
            return None;
        }
        let mut whole = self.of(view, 1, OPEN_ENDED).lock_owned().await;
        // Records that were lost before these steps must not keep them from being shown.
        let _ = extend(&mut whole, leader, view, OPEN_ENDED).await;
        (whole.next_step() > view.saved_step.min(*steps.end()))
            .then(|| whole.interruptions(*steps.start(), *steps.end()))
    }

    fn has_whole(&self, view: &JobView) -> bool {
        let key = Key::new(view, 1, OPEN_ENDED);
        self.0.lock().iter().any(|cached| cached.key == key)
    }
}

/// Adds saved steps up to `to_step`, as many as there is time for.
pub(super) async fn extend(
    summary: &mut Summary,
    leader: &Leader,
    view: &JobView,
    to_step: u64,
) -> Result<(), ApiError> {
    let (started, last) = (Instant::now(), to_step.min(view.saved_step));
    let steps_per_span_max = (last + 1).saturating_sub(summary.first_step()) / POINTS_MIN;
    let note_recoveries =
        |summary: &mut Summary| view.recoveries.iter().for_each(|it| summary.note_recovery(it.step));
    note_recoveries(summary);
    while summary.next_step() <= last && started.elapsed() < READING_TIME {
        for span in leader.spans(&view.id, summary.next_step(), last, steps_per_span_max).await? {
            summary.push(span);
            note_recoveries(summary);
        }
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Keeps the summaries of running jobs current, so that a page opens at once even for a job that has run for
/// weeks.
pub(in crate::server) async fn keep_current(server: Server) {
    let is_in_memory = |view: &JobView, step: u64| view.saved_step < step + RECENT_STEPS as u64;
    loop {
        tokio::time::sleep(FOLLOW_INTERVAL).await;
        let Ok(leader) = server.leader() else { continue };
        for view in leader.jobs().iter().filter(|view| view.state == JobState::Running) {
            if !is_in_memory(view, 1) && !server.summaries.has_whole(view) {
                continue;
            }
            if let Ok(mut summary) = server.summaries.of(view, 1, OPEN_ENDED).try_lock()
                && is_in_memory(view, summary.next_step())
                && let Err(error) = extend(&mut summary, &leader, view, OPEN_ENDED).await
            {
                tracing::debug!(job = %view.id, "cannot follow the job for the dashboard: {error}");
            }
        }
    }
}
