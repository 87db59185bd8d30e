//! The routes that read a job's saved steps. Only its owner and administrators may.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use tokio::time::sleep;
use trimtab_balance::{drop_warning, reroute_warning};
use trimtab_coordinator::{DropPosition, JobView, Leader, LeaderError, Listed};
use trimtab_history::Fields;
use trimtab_net::awake::timeout;

use super::Server;
use super::budget::Work;
use super::error::{ApiError, Query, Reply};
use super::lookup::OwnJob;
use super::recent::summarize;
use super::users::authenticate;
use crate::api::{
    DropsPage, DropsQuery, FieldsPage, FieldsQuery, JobReport, LogsPage, LogsQuery, Recent, ReroutedPage,
    Spike, StepRecord, StepsPage, StepsQuery, SuspectSteps, Ticket, Verification, VerifyQuery,
};

const WAIT_MS_MAX: u32 = 10_000;
/// Every commit of any job wakes every following client, so each checks at most this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const STEPS_PER_PAGE_MAX: usize = 1000;
/// A page holds about this many numbers. A record has a few for each expert and each host in each layer.
const FIGURES_PER_PAGE: usize = 1 << 18;
const SCALARS_PER_PAGE: usize = 1 << 16;
const DROPS_PER_PAGE: usize = 200_000;
/// The window over which host load is guaranteed to be balanced.
pub(super) const RECENT_STEPS: usize = 100;
/// A report is most needed when hosts are down, so after this long it is sent without the recent figures.
const RECENT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn steps_per_page(view: &JobView) -> usize {
    let (job, model) = (&view.submission.job, &view.submission.job.spec.model);
    (FIGURES_PER_PAGE / (model.moe_layers() * (model.experts + trimtab_coordinator::hosts_wanted(job))))
        .clamp(1, STEPS_PER_PAGE_MAX)
}

pub(super) async fn read_steps(
    leader: &Leader,
    view: &JobView,
    first: u64,
    limit: usize,
) -> Result<Vec<StepRecord>, ApiError> {
    let limit = limit.min((view.saved_step + 1).saturating_sub(first) as usize);
    if limit == 0 {
        return Ok(Vec::new());
    }
    Ok(leader.steps(&view.id, first, limit).await?.into_iter().map(Arc::unwrap_or_clone).collect())
}

/// Show a job's recent drops and balance, its copies, and warnings
#[utoipa::path(get, path = "/v1/jobs/{job}/report", params(("job" = String, Path)), responses((status = OK, body = JobReport)))]
pub(super) async fn report(
    State(server): State<Server>,
    OwnJob { leader, caller, view }: OwnJob,
) -> Reply<JobReport> {
    if view.copies.is_none() {
        let _ = timeout(RECENT_TIMEOUT, first_repair_pass(&leader)).await;
    }
    let _turn = server.budgets.wait_for_turn(&caller, Work::Report).await?;
    let view = leader.status(&view.id)?;
    let (spec, mut warnings) = (&view.submission.job.spec, Vec::new());
    let suspect = suspect_steps(&leader, &view).await;
    match &suspect {
        Ok(suspect) => warnings.extend(suspect.iter().map(SuspectSteps::to_string)),
        Err(error) => {
            warnings.push(format!("cannot tell whether a quarantined host helped compute this job: {error}"))
        }
    }
    let recent = recent_figures(&server, &leader, &view).await.unwrap_or_else(|error| {
        warnings.push(format!("no figures for the last steps: {error}"));
        None
    });
    warnings.extend(spec.data_warnings());
    warnings.extend(super::archive::warning(&server, &view));
    warnings.extend(recent.iter().filter_map(|recent| recent.spike).map(|spike| spike_warning(&view, spike)));
    warnings.extend(recent.as_ref().and_then(|recent| drop_warning(&spec.balance, recent.dropped_share)));
    warnings.extend(recent.as_ref().and_then(|recent| reroute_warning(&spec.balance, recent.rerouted_share)));
    Ok(Json(JobReport {
        job_file: spec.to_report(),
        recent,
        copies: leader.copies(&view.id),
        verified_step: leader.verified_step(&view.id),
        recoveries: view.recoveries,
        recovering: view.recovering,
        suspect: suspect.ok(),
        warnings,
    }))
}

fn spike_warning(view: &JobView, spike: Spike) -> String {
    let Some(kept_step) = spike.kept_step else { return format!("{spike}; see `save.rollback_share`") };
    let change = match spike.last_step {
        Some(last_step) => format!("'data.skip_steps=[[{}, {last_step}]]'", spike.first_step),
        None => format!("optimizer.lr={}", view.submission.job.spec.optimizer.lr / 2.0),
    };
    format!("{spike}. To go back: trimtab fork {} --step {kept_step} --set {change}", view.shown_id)
}

async fn suspect_steps(leader: &Leader, view: &JobView) -> Result<Vec<SuspectSteps>, ApiError> {
    let found = timeout(RECENT_TIMEOUT, leader.suspect_steps(&view.id)).await;
    Ok(found.map_err(|_| ApiError::unavailable("the hosts are slow to answer"))??)
}

async fn recent_figures(
    server: &Server,
    leader: &Leader,
    view: &JobView,
) -> Result<Option<Recent>, ApiError> {
    if let Some(recent) = server.recent.get(view) {
        return Ok(Some(recent));
    }
    let count = RECENT_STEPS.min(steps_per_page(view));
    let first = view.saved_step.saturating_sub(count as u64) + 1;
    let records = timeout(RECENT_TIMEOUT, read_steps(leader, view, first, count)).await;
    let slow = |_| ApiError::unavailable("the hosts are slow to answer");
    let records = records.map_err(slow)??;
    let forked_at = view.submission.job.spec.forked_at();
    let mut recent = summarize(&records, forked_at);
    // A record that this leader has not committed may have come from an archive, without that step.
    if let Some(Spike { kept_step: kept_step @ Some(_), .. }) =
        recent.as_mut().and_then(|it| it.spike.as_mut())
        && view.latest.is_none()
        && let Err(LeaderError::NotFound(_)) =
            timeout(RECENT_TIMEOUT, leader.open(&view.id, *kept_step)).await.map_err(slow)?
    {
        *kept_step = None;
    }
    let every = view.submission.job.spec.eval.every;
    let evaluated_step = view.saved_step.checked_div(every).unwrap_or(0) * every;
    if let Some(recent) = recent.as_mut().filter(|it| it.heldout_loss.is_none() && evaluated_step > forked_at)
    {
        let earlier = timeout(RECENT_TIMEOUT, read_steps(leader, view, evaluated_step, 1)).await;
        // The other figures are shown without it, and not cached.
        let Ok(Ok(earlier)) = earlier else { return Ok(Some(recent.clone())) };
        for record in earlier {
            (recent.heldout_loss, recent.heldout_by_set) = (record.heldout_loss, record.heldout_by_set);
        }
    }
    Ok(recent.inspect(|recent| server.recent.insert(view, recent)))
}

/// Waits for the first repair pass, because a new leader knows nothing about any job's copies until then.
async fn first_repair_pass(leader: &Leader) {
    let mut changes = leader.changes();
    while leader.jobs().iter().all(|job| job.copies.is_none() && job.generation > 0)
        && changes.changed().await.is_ok()
    {}
}

/// Fetch the newest lines of a job's log
#[utoipa::path(
    get, path = "/v1/jobs/{job}/logs", params(("job" = String, Path), LogsQuery),
    responses((status = OK, body = LogsPage)),
)]
pub(super) async fn logs(
    State(server): State<Server>,
    OwnJob { leader, caller, view }: OwnJob,
    Query(LogsQuery { after }): Query<LogsQuery>,
) -> Reply<LogsPage> {
    let _turn = server.budgets.wait_for_turn(&caller, Work::Log).await?;
    // First, so that the lines cover all that the status shows.
    let view = leader.status(&view.id)?;
    let mut lines = server.logs.read(&leader, &view.id).await.map_err(ApiError::unavailable)?;
    lines.retain(|line| Some(line.number) > after);
    Ok(Json(LogsPage { job: server.job_status(&view), lines }))
}

/// Fetch the records of saved steps
#[utoipa::path(
    get, path = "/v1/jobs/{job}/steps", params(("job" = String, Path), StepsQuery),
    responses((status = OK, body = StepsPage)),
)]
pub(super) async fn steps(
    State(server): State<Server>,
    OwnJob { leader, caller, view: asked }: OwnJob,
    headers: HeaderMap,
    Query(query): Query<StepsQuery>,
) -> Reply<StepsPage> {
    let (view, after) = await_steps(&server, &headers, &leader, &asked, query).await?;
    let limit = steps_per_page(&view).min(query.limit.map_or(usize::MAX, |limit| limit as usize));
    let (is_old, job) = (is_old(&leader, &view, after), server.job_status(&view));
    let read = async move {
        let steps = read_steps(&leader, &view, after.saturating_add(1), limit).await?;
        Ok(Json(StepsPage { job, steps }))
    };
    if is_old { server.budgets.run(&caller, Work::History, read).await } else { read.await }
}

/// Fetch some fields of saved steps; a page may end early, and the next goes on from its last step
#[utoipa::path(
    get, path = "/v1/jobs/{job}/fields", params(("job" = String, Path), StepsQuery, FieldsQuery),
    responses((status = OK, body = FieldsPage)),
)]
pub(super) async fn fields(
    State(server): State<Server>,
    OwnJob { leader, caller, view: asked }: OwnJob,
    headers: HeaderMap,
    Query(query): Query<StepsQuery>,
    Query(FieldsQuery { names }): Query<FieldsQuery>,
) -> Reply<FieldsPage> {
    let fields: Fields = names.parse().map_err(ApiError::invalid)?;
    let (view, after) = await_steps(&server, &headers, &leader, &asked, query).await?;
    let per_page =
        if fields.are_scalars() { SCALARS_PER_PAGE / fields.count() } else { steps_per_page(&view) };
    let limit = per_page.min(query.limit.map_or(usize::MAX, |limit| limit as usize));
    let limit = limit.min(view.saved_step.saturating_sub(after) as usize);
    let (is_old, job) = (is_old(&leader, &view, after), server.job_status(&view));
    let read = async move {
        let steps = leader.fields(&view.id, after.saturating_add(1), limit, &fields).await?;
        Ok(Json(FieldsPage { job, last_step: after + steps.len() as u64, steps }))
    };
    if is_old { server.budgets.run(&caller, Work::History, read).await } else { read.await }
}

/// Waits as `query` asks. Returns the job as it is then, and the step that the page follows.
async fn await_steps(
    server: &Server,
    headers: &HeaderMap,
    leader: &Leader,
    asked: &JobView,
    query: StepsQuery,
) -> Result<(JobView, u64), ApiError> {
    let after = query.after.unwrap_or(0);
    let wait = Duration::from_millis(query.wait_ms.unwrap_or(0).min(WAIT_MS_MAX).into());
    let _ = timeout(wait, await_change(leader, asked, after)).await;
    let view = leader.status(&asked.id);
    // The token may have been revoked during the wait.
    authenticate(headers, server)?;
    Ok((view?, after))
}

/// Clients that follow a job are served from memory, and must not queue behind readers of old history. Whatever must be
/// read from the hosts is old, even a job's last step.
fn is_old(leader: &Leader, view: &JobView, after: u64) -> bool {
    let behind = view.saved_step.saturating_sub(after);
    behind > RECENT_STEPS as u64 || behind > 0 && !leader.has_in_memory(&view.id, after + 1)
}

/// Returns once there is a step past `after`, or the job's state has changed or never will.
async fn await_change(leader: &Leader, asked: &JobView, after: u64) {
    let mut changes = leader.changes();
    let is_unchanged =
        |view: JobView| view.saved_step <= after && view.state == asked.state && !view.state.has_ended();
    while leader.job(&asked.id).is_ok_and(is_unchanged) {
        sleep(CHECK_INTERVAL).await;
        tokio::select! {
            _ = changes.changed() => {}
            () = leader.deposed() => return,
        }
    }
}

/// Fetch the dropped assignments of saved steps
#[utoipa::path(
    get, path = "/v1/jobs/{job}/drops", params(("job" = String, Path), DropsQuery),
    responses((status = OK, body = DropsPage)),
)]
pub(super) async fn drops(
    State(server): State<Server>,
    job: OwnJob,
    Query(query): Query<DropsQuery>,
) -> Reply<DropsPage> {
    let (drops, next) = read_drop_log(&server, job, query).await?;
    Ok(Json(DropsPage { drops, next }))
}

/// Fetch the rerouted assignments of saved steps
#[utoipa::path(
    get, path = "/v1/jobs/{job}/rerouted", params(("job" = String, Path), DropsQuery),
    responses((status = OK, body = ReroutedPage)),
)]
pub(super) async fn rerouted(
    State(server): State<Server>,
    job: OwnJob,
    Query(query): Query<DropsQuery>,
) -> Reply<ReroutedPage> {
    let (rerouted, next) = read_drop_log(&server, job, query).await?;
    Ok(Json(ReroutedPage { rerouted, next }))
}

async fn read_drop_log<Record: Listed + 'static>(
    server: &Server,
    OwnJob { leader, caller, view }: OwnJob,
    DropsQuery { from_step, to_step, skip }: DropsQuery,
) -> Result<(Vec<Record>, Option<DropsQuery>), ApiError> {
    let JobView { id, saved_step, .. } = leader.status(&view.id)?;
    if from_step == 0 || from_step > to_step {
        return Err(ApiError::invalid("`from_step` must be from 1 to `to_step`"));
    }
    if to_step > saved_step {
        return Err(ApiError::not_found(format!(
            "step {to_step} is not saved; job {id} has saved {saved_step} steps"
        )));
    }
    let from = DropPosition { step: from_step, skip: skip.unwrap_or(0) };
    let read = async move { Ok(leader.drops(&id, from, to_step, DROPS_PER_PAGE).await?) };
    let (drops, next) = server.budgets.run(&caller, Work::History, read).await?;
    let next = next.map(|next| DropsQuery {
        from_step: next.step,
        to_step,
        skip: Some(next.skip).filter(|&skip| skip > 0),
    });
    Ok((drops, next))
}

/// Reread every copy, follow the hash chain, recount the drop log, and recompute the newest step
#[utoipa::path(
    post, path = "/v1/jobs/{job}/verify", params(("job" = String, Path), Ticket, VerifyQuery),
    responses((status = OK, body = Verification), (status = ACCEPTED, description = "Not finished; ask again")),
)]
pub(super) async fn verify(
    State(server): State<Server>,
    OwnJob { leader, caller, view }: OwnJob,
    Query(ticket): Query<Ticket>,
    Query(VerifyQuery { from_step, to_step }): Query<VerifyQuery>,
) -> Result<Response, ApiError> {
    let (id, steps) = (view.id, from_step.unwrap_or(1)..=to_step.unwrap_or(u64::MAX));
    if *steps.start() == 0 || steps.is_empty() {
        return Err(ApiError::invalid("`from_step` must be from 1 to `to_step`"));
    }
    let what = format!("verify {id} {steps:?}");
    server
        .run_long_task(&caller, what, ticket, async move { Ok(leader.verify_steps(&id, steps).await?) })
        .await
}
