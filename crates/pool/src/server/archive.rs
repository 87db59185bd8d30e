//! The routes to and from the archive.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use tokio::time::timeout;
use trimtab_archive::{ArchiveError, Archiver, NewestStep, Restore, Turn};
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{DesiredState, HostState, JobView, Leader, LeaderError, Submission};

use super::Server;
use super::admission::{admit_restored, bind_archived};
use super::budget::Work;
use super::error::{ApiError, Body, Path, Query};
use super::lookup::{OwnJob, uid_to_add};
use crate::api::{self, Archived, JobStatus, PruneQuery, Pruned, RestoreQuery, Ticket, User, by_id};

/// After this long, the client asks again.
const TURN_TIMEOUT: Duration = Duration::from_secs(2);
/// A forced deletion must be answered even if the archive hangs.
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// So must a status.
const LOOK_UP_TIMEOUT: Duration = Duration::from_millis(500);

impl From<ArchiveError> for ApiError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Pool(error) => error.into(),
            _ if error.is_outage() => Self::unavailable(error),
            _ => Self::conflict(error),
        }
    }
}

fn archive_of(server: &Server) -> Result<Archiver, ApiError> {
    let none = || {
        ApiError::conflict("this pool has no archive; start it with --archive FOLDER or s3://BUCKET/PREFIX")
    };
    server.archive.clone().ok_or_else(none)
}

pub(super) fn newest_archived(server: &Server, view: &JobView) -> Option<NewestStep> {
    server.archive.as_ref()?.newest_step(&server.leader().ok()?, &view.id)
}

/// A new leader knows a job's archived step only once it has looked.
pub(super) async fn await_look_up(server: &Server, leader: &Leader, view: &JobView) {
    if let Some(archive) = server.archive.as_ref().filter(|_| view.saved_step > 0) {
        let _ = timeout(LOOK_UP_TIMEOUT, archive.await_look_up(leader, &view.id)).await;
    }
}

pub(super) fn warning(server: &Server, view: &JobView) -> Option<String> {
    Some(format!("the last copy to the archive has failed: {}", server.archive.as_ref()?.failure(&view.id)?))
}

/// Copy a job's newest step, kept steps and history to the archive now
#[utoipa::path(
    post, path = "/v1/jobs/{job}/archive", operation_id = "archive", params(("job" = String, Path), Ticket),
    responses((status = OK, body = Archived), (status = ACCEPTED, description = "Not finished; ask again")),
)]
pub(super) async fn store(
    State(server): State<Server>,
    OwnJob { leader, caller, view }: OwnJob,
    Query(ticket): Query<Ticket>,
) -> Result<Response, ApiError> {
    let (id, archive) = (view.id, archive_of(&server)?);
    server
        .run_long_task(&caller, format!("archive {id}"), ticket, async move {
            Ok(archive.store(&leader, &id).await?)
        })
        .await
}

/// Checks the archive of a job that is about to be deleted, and brings it up to date. Returns `None` while that is under
/// way, and then how to delete the job, with the turn in which to do so. If hosts that are away keep it from being read, its
/// files stay until they return.
pub(super) async fn prepare_deletion(
    server: &Server,
    leader: &Leader,
    caller: &User,
    view: &JobView,
    ticket: Option<String>,
) -> Result<Option<(DesiredState, Option<Turn>)>, ApiError> {
    let Some(archive) = server.archive.clone() else { return Ok(Some((DesiredState::Delete, None))) };
    let id = &view.id;
    let not_deleted = |error: ApiError| {
        let status = if error.status == StatusCode::GONE { StatusCode::CONFLICT } else { error.status };
        let advice = format!("`trimtab delete {} --force` deletes it all the same", by_id(id.as_str()));
        ApiError::new(
            status,
            format!("job {id} is not deleted, because it cannot be archived: {error}. {advice}"),
        )
    };
    leader.check_current(view).map_err(|error| not_deleted(error.into()))?;
    if view.saved_step == 0 {
        return Ok(Some((DesiredState::Delete, None)));
    }
    let what = format!("archive step {} of {id} to delete it", view.saved_step);
    let work = {
        let (archive, leader, id) = (archive.clone(), leader.clone(), id.clone());
        async move {
            let is_a_host_away = || leader.hosts().iter().any(|host| host.state == HostState::Down);
            match archive.store_to_delete(&leader, &id).await {
                Ok(()) => Ok(DesiredState::Delete),
                Err(ArchiveError::Pool(LeaderError::Unavailable(_))) if is_a_host_away() => {
                    Ok(DesiredState::DeleteOnceArchived)
                }
                Err(error) => Err(error.into()),
            }
        }
    };
    let ticket = Ticket { ticket: ticket.unwrap_or_default() };
    let answer = server.poll_long_task(caller, what, ticket, work).await;
    // Another request may have deleted the job meanwhile, or resumed it if it had failed.
    let now = leader.status(id)?;
    let outcome = answer.map_err(not_deleted)?;
    let outcome = outcome.filter(|_| now.state.has_ended() && now.saved_step == view.saved_step);
    let Some(outcome) = outcome else { return Ok(None) };
    let deletion = serde_json::from_value(outcome).map_err(ApiError::internal)?;
    Ok(timeout(TURN_TIMEOUT, archive.turn(id)).await.ok().map(|turn| (deletion, Some(turn))))
}

/// After a forced deletion, waits until the update that was under way has been given up, and its writes have ended.
pub(super) async fn await_last_write(server: &Server, id: &JobId) {
    if let Some(archive) = &server.archive
        && timeout(LAST_WRITE_TIMEOUT, archive.turn(id)).await.is_err()
    {
        tracing::warn!(job = %id, "deleted by force, while a write to the archive has not ended");
    }
}

/// Bring an archived job into this pool (administrators only)
#[utoipa::path(
    post, path = "/v1/archive/{job}/restore", params(("job" = String, Path), RestoreQuery, Ticket),
    responses((status = OK, body = JobStatus), (status = ACCEPTED, description = "Not finished; ask again")),
)]
pub(super) async fn restore(
    State(server): State<Server>,
    caller: User,
    Path(job): Path<String>,
    Query(query): Query<RestoreQuery>,
    Query(ticket): Query<Ticket>,
    headers: HeaderMap,
    request: Request,
) -> Result<Response, ApiError> {
    caller.must_be_admin()?;
    let (leader, archive) = (server.leader_for(&caller, &headers)?, archive_of(&server)?);
    let archived = JobId::from_numbered(&job).map_err(ApiError::not_found)?;
    let id = leader.unspent_uid(&uid_to_add(&leader, Some(query.id.as_ref().unwrap_or(&job)))?)?;
    let RestoreQuery { step, index, skip_damaged: skips_damaged, .. } = query;
    let mut asked =
        Restore { archived, id, step, index, skips_damaged, submission: None, earlier_bindings: Vec::new() };
    if query.with_job_file {
        let Body(given, _turn) = Body::<api::Submission>::from_request(request, &server).await?;
        let (probe, roots) = (given.probe.clone(), server.data_roots.clone());
        let job =
            server.budgets.run(&caller, Work::Admission, async move { bind_archived(&roots, given) }).await?;
        asked.earlier_bindings =
            job.as_earlier_versions_bound_it(probe.as_ref()).into_iter().map(Arc::new).collect();
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        asked.submission = Some(Submission::new(&caller.user, job.into(), now));
    }
    let options =
        (step, &asked.index, skips_damaged, asked.submission.as_ref().map(|it| it.job.fingerprint()));
    // A restore that fails spends its uid, and its client must still get that failure.
    let what = format!("restore {} as {} with {options:?}", asked.archived, asked.id.first());
    let restorer = server.clone();
    let work = async move {
        let admit = |job: &mut _| admit_restored(&restorer.data_roots, &leader, job);
        Ok(restorer.job_status(&archive.restore(&leader, &asked, &admit).await?))
    };
    server.respond_with_job(server.poll_long_task(&caller, what, ticket, work).await?)
}

/// Delete from the archive the steps that later ones have superseded (administrators only)
#[utoipa::path(
    post, path = "/v1/archive/prune", params(PruneQuery, Ticket),
    responses((status = OK, body = Pruned), (status = ACCEPTED, description = "Not finished; ask again")),
)]
pub(super) async fn prune(
    State(server): State<Server>,
    caller: User,
    Query(PruneQuery { dry_run }): Query<PruneQuery>,
    Query(ticket): Query<Ticket>,
) -> Result<Response, ApiError> {
    caller.must_be_admin()?;
    let (archive, what) = (archive_of(&server)?.archive, if dry_run { "try a prune" } else { "prune" });
    server.run_long_task(&caller, what.into(), ticket, async move { Ok(archive.prune(dry_run).await?) }).await
}
