//! The dashboard: its files, and the one route that it needs beyond the rest of the API.
//!
//! The files hold no data and need no token. Everything that the pages show comes through `/v1`, with the
//! user's token, under the same rules as for any client.

mod assets;
mod timeline;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) use assets::router;
use axum::Json;
use axum::extract::State;
use parking_lot::Mutex;
use serde::Deserialize;
use trimtab_runtime::coordinator::JobView;
use trimtab_store::JobId;
use utoipa::IntoParams;

use self::timeline::{Summary, Timeline};
use super::Server;
use super::error::{ApiError, Path, Query, Reply};
use super::history::{read_steps, steps_per_page};
use super::jobs::find_own;
use crate::api::User;

/// A request reads history for about this long, then answers with what it has.
const READING_TIME: Duration = Duration::from_millis(400);
/// A summary takes at most 3.2 kB for each expert of each layer; together they cover this many.
const CACHED_EXPERTS_MAX: usize = 1 << 16;
const CACHED_SUMMARIES_MAX: usize = 64;

/// Which steps to summarise.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TimelineQuery {
    /// Default 1.
    from_step: Option<u64>,
    /// Default the newest saved step.
    to_step: Option<u64>,
    /// The layer for the heat maps, from 0.
    layer: Option<usize>,
}

/// The summaries asked for last. Saved steps never change, so a summary only ever grows at its end.
#[derive(Default)]
pub(super) struct Summaries(Mutex<VecDeque<Cached>>);

struct Cached {
    /// The time of submission tells a job from a deleted one that had its id.
    key: (JobId, f64, u64, u64),
    experts: usize,
    summary: Arc<tokio::sync::Mutex<Summary>>,
}

impl Summaries {
    fn of(&self, view: &JobView, from_step: u64, to_step: u64) -> Arc<tokio::sync::Mutex<Summary>> {
        let (key, model) =
            ((view.id.clone(), view.card.submitted_at, from_step, to_step), &view.card.job.spec.model);
        let mut cache = self.0.lock();
        let found = cache.iter().position(|cached| cached.key == key).and_then(|index| cache.remove(index));
        let wanted = found.unwrap_or_else(|| Cached {
            key,
            experts: model.layers * model.experts,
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
}

/// Summarise saved steps for plotting; repeat the request while `to_step` falls short
#[utoipa::path(
    get, path = "/v1/jobs/{job}/timeline", params(("job" = String, Path), TimelineQuery),
    responses((status = OK, body = Timeline)),
)]
pub(super) async fn timeline(
    State(server): State<Server>,
    caller: User,
    Path(job): Path<String>,
    Query(query): Query<TimelineQuery>,
) -> Reply<Timeline> {
    let leader = server.leader()?;
    let view = find_own(&leader, &caller, &job)?;
    let (from_step, to_step) = (query.from_step.unwrap_or(1), query.to_step.unwrap_or(u64::MAX));
    if from_step == 0 || from_step > to_step.min(view.saved_step + 1) {
        return Err(ApiError::invalid("`from_step` must be a saved step, and not past `to_step`"));
    }
    let summary = server.summaries.of(&view, from_step, to_step);
    let mut summary = summary.lock().await;
    let _turn = server.heavy_reads.acquire().await;
    let started = Instant::now();
    while let missing @ 1.. = (to_step.min(view.saved_step) + 1).saturating_sub(summary.next_step())
        && started.elapsed() < READING_TIME
    {
        let limit = steps_per_page(&view).min(missing as usize);
        read_steps(&leader, &view, summary.next_step(), limit)
            .await?
            .into_iter()
            .for_each(|record| summary.push(record));
        tokio::task::yield_now().await;
    }
    let mut timeline = summary.timeline(query.layer.unwrap_or(0));
    timeline.add_causes(&view.recoveries);
    Ok(Json(timeline))
}
