//! The dashboard: its files, and the few routes that it needs beyond the rest of the API.
//!
//! The files hold no data and need no token. Everything that the pages show comes through `/v1`, with the
//! user's token, under the same rules as for any client.

mod assets;
mod causes;
mod summaries;
mod tickets;

use axum::extract::State;
use axum::{Json, Router};
use serde::Deserialize;
pub(super) use summaries::{Summaries, keep_current};
pub(super) use tickets::{Tickets, is_for_a_ticket, redeem};
use trimtab_history::timeline::Timeline;
use utoipa::IntoParams;

use self::summaries::{OPEN_ENDED, extend};
use super::Server;
use super::budget::Work;
use super::error::{ApiError, Query, Reply};
use super::lookup::OwnJob;

pub(super) fn router() -> Router<Server> {
    assets::router().merge(tickets::router())
}

/// Which steps to summarise.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct TimelineQuery {
    /// Default 1.
    from_step: Option<u64>,
    /// Default the newest saved step.
    to_step: Option<u64>,
    /// The layer for the heat maps, from 0. Past the last layer they are left out.
    layer: Option<usize>,
}

/// Summarise saved steps for plotting; repeat the request while `to_step` falls short
#[utoipa::path(
    get, path = "/v1/jobs/{job}/timeline", params(("job" = String, Path), TimelineQuery),
    responses((status = OK, body = Timeline)),
)]
pub(super) async fn timeline(
    State(server): State<Server>,
    OwnJob { leader, caller, view }: OwnJob,
    Query(query): Query<TimelineQuery>,
) -> Reply<Timeline> {
    let (from_step, to_step) = (query.from_step.unwrap_or(1), query.to_step.unwrap_or(OPEN_ENDED));
    if from_step == 0 || from_step > to_step.min(view.saved_step + 1) {
        return Err(ApiError::invalid("`from_step` must be a saved step, and not past `to_step`"));
    }
    let summary = server.summaries.of(&view, from_step, to_step);
    let mut summary = summary.lock_owned().await;
    let summaries = server.summaries.clone();
    let summarize = async move {
        extend(&mut summary, &leader, &view, to_step).await?;
        let mut timeline = summary.timeline(query.layer.unwrap_or(0));
        drop(summary);
        if (from_step, to_step) != (1, OPEN_ENDED)
            && let Some(found) = summaries.interruptions(&leader, &view, from_step..=timeline.to_step).await
        {
            timeline.recoveries = found;
        }
        view.submission.job.spec.fork.iter().for_each(|fork| timeline.note_fork_at(fork.step));
        causes::add_recoveries(&mut timeline, &view.recoveries, view.submission.job.spec.save.every);
        causes::add_departures(&mut timeline, &leader.departures());
        Ok(Json(timeline))
    };
    server.budgets.run(&caller, Work::History, summarize).await
}
