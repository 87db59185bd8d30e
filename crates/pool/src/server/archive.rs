//! The routes to and from the archive.

use axum::extract::State;
use axum::response::Response;
use trimtab_checkpoint::JobId;

use super::Server;
use super::error::{ApiError, Path, Query};
use super::lookup::OwnJob;
use crate::api::{Archived, JobStatus, RestoreQuery, Ticket, User};
use crate::archive::{Archive, ArchiveError};

impl From<ArchiveError> for ApiError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Pool(error) => error.into(),
            ArchiveError::Store(object_store::Error::NotFound { .. })
            | ArchiveError::Damaged(_)
            | ArchiveError::Ahead { .. }
            | ArchiveError::Format(_) => Self::conflict(error),
            ArchiveError::Store(_) => Self::unavailable(error),
        }
    }
}

fn archive_of(server: &Server) -> Result<Archive, ApiError> {
    let none = || {
        ApiError::conflict("this pool has no archive; start it with --archive FOLDER or s3://BUCKET/PREFIX")
    };
    server.archive.clone().ok_or_else(none)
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
) -> Result<Response, ApiError> {
    caller.must_be_admin()?;
    let (leader, archive) = (server.leader()?, archive_of(&server)?);
    let archived: JobId = job.parse().map_err(ApiError::not_found)?;
    let id: JobId = query.id.unwrap_or(job).parse().map_err(ApiError::invalid)?;
    let what = format!("restore {archived} as {id}");
    let work = async move { Ok(JobStatus::from(&archive.restore(&leader, &archived, &id).await?)) };
    server.run_long_task(&caller, what, ticket, work).await
}
