//! Finds the job that a request names, and checks that the caller may have it.
//!
//! Invariants:
//! - A word that begins with `id:` is an id and nothing else.
//! - Deleting a job never makes the word that it was deleted by mean another job that the caller may delete.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader, LeaderError};

use super::Server;
use super::error::{ApiError, Path};
use super::users::authenticate;
use crate::api::{ID_PREFIX, Role, User, by_id};
use crate::client::fresh_job_id;

const NAMESAKES_LISTED_MAX: usize = 8;

/// The job in a route's `{job}`, which the caller may read and control.
pub(super) struct OwnJob {
    pub leader: Leader,
    pub caller: User,
    pub view: JobView,
}

impl FromRequestParts<Server> for OwnJob {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, server: &Server) -> Result<Self, ApiError> {
        let caller = authenticate(&parts.headers, server)?;
        let leader = server.leader_for(&caller, &parts.headers)?;
        let Path(job) = Path::<String>::from_request_parts(parts, server).await?;
        let view = find_own(&leader, &caller, &job)?;
        Ok(Self { leader, caller, view })
    }
}

/// The job with this id, or else the only one with this name. The caller's own jobs come before all others, so nothing
/// that another user submits can change which job a word means to its owner. A deleted job keeps its id.
pub(super) fn find(leader: &Leader, caller: &User, job: &str) -> Result<JobView, ApiError> {
    // `status` tells a job that does not exist from one that is hidden or lost.
    let with_id = |id: &JobId| leader.job(id).or_else(|_| leader.status(id));
    if let Some(id) = job.strip_prefix(ID_PREFIX) {
        return Ok(with_id(&leader.uid_of(id)?)?);
    }
    let is_own = |view: &JobView| view.submission.user == caller.user;
    let mut named = leader.jobs_named(job);
    if named.iter().any(is_own) {
        named.retain(is_own);
    }
    let id = match leader.uid_of(job) {
        Err(ambiguous @ LeaderError::Conflict(_)) if !named.iter().any(is_own) => {
            return Err(ambiguous.into());
        }
        id => id.ok(),
    };
    if let Some(id) = id.clone()
        && leader.owner(&id).is_some_and(|owner| owner == caller.user || !named.iter().any(is_own))
    {
        return with_id(&id).map_err(|error| match (error, named.first()) {
            (LeaderError::NotFound(_), Some(namesake)) => ApiError::not_found(format!(
                "job {id} was deleted; for a job with that name give its id, such as {}",
                namesake.shown_id
            )),
            (error, _) => error.into(),
        });
    }
    if named.len() > 1 {
        leader.check_informed()?;
        let ids: Vec<&str> =
            named.iter().take(NAMESAKES_LISTED_MAX).map(|view| view.shown_id.as_str()).collect();
        return Err(ApiError::conflict(format!(
            "{} jobs are named `{job}`; give an id, such as {}",
            named.len(),
            ids.join(", ")
        )));
    }
    if named.is_empty() {
        leader.check_no_job_is_hidden()?;
        leader.check_not_lost(id.as_ref().map_or(job, JobId::as_str))?;
    }
    named.pop().ok_or_else(|| {
        ApiError::not_found(format!("there is no job `{job:.80}`; `trimtab queue` lists them"))
    })
}

/// [`find`], for a job that the caller must be allowed to read and control.
pub(super) fn find_own(leader: &Leader, caller: &User, job: &str) -> Result<JobView, ApiError> {
    let view = find(leader, caller, job)?;
    caller.must_own(&view.submission.user)?;
    Ok(view)
}

/// The handle through which a request that names a `step` of `job` finds it. A deleted job that waits to be archived may wait
/// for ever, so its steps can still be read by its id.
pub(super) fn for_step(leader: &Leader, job: &str, step: Option<u64>) -> Leader {
    if step.is_some() && job.starts_with(ID_PREFIX) { leader.with_deleted_jobs() } else { leader.clone() }
}

/// Fails if the word `job`, which means `view` now, would mean another user's job to an administrator once `view` is
/// deleted. The request could then not be sent again.
pub(super) fn check_unambiguous(
    leader: &Leader,
    caller: &User,
    job: &str,
    view: &JobView,
) -> Result<(), ApiError> {
    if caller.role != Role::Admin || job.starts_with(ID_PREFIX) || job == view.shown_id.as_str() {
        return Ok(());
    }
    let is_an_id = leader.uid_of(job).is_ok_and(|id| leader.job(&id).is_ok());
    if is_an_id || leader.jobs_named(job).len() > 1 {
        leader.check_informed()?;
        return Err(ApiError::conflict(format!(
            "`{job}` also means another user's job; to delete your own, give `{}`",
            by_id(view.shown_id.as_str())
        )));
    }
    Ok(())
}

/// The uid that stands for the `id` of a request which adds a job. Without an id, the server picks one.
pub(super) fn uid_to_add(leader: &Leader, id: Option<&str>) -> Result<JobId, ApiError> {
    leader.uid_of(id.unwrap_or(&fresh_job_id())).map_err(|error| match error {
        LeaderError::NotFound(why) => ApiError::invalid(why),
        other => other.into(),
    })
}
