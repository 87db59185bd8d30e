//! Finds the job that a request names, and checks that the caller may have it.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use trimtab_coordinator::{JobView, Leader};

use super::Server;
use super::error::{ApiError, Path};
use super::users::authenticate;
use crate::api::User;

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
        let (caller, leader) = (authenticate(&parts.headers, server)?, server.leader()?);
        let Path(job) = Path::<String>::from_request_parts(parts, server).await?;
        let view = find_own(&leader, &caller, &job)?;
        Ok(Self { leader, caller, view })
    }
}

/// The job with this id, or else the only one with this name. The caller's own jobs come before all others, so nothing
/// that another user submits can change which job a word means to its owner.
pub(super) fn find(leader: &Leader, caller: &User, job: &str) -> Result<JobView, ApiError> {
    let is_own = |view: &JobView| view.submission.user == caller.user;
    let mut with_id = job.parse().ok().and_then(|id| leader.job(&id).ok());
    if let Some(view) = with_id.take_if(|view| is_own(view)) {
        return Ok(view);
    }
    let mut named = leader.jobs_named(job);
    if named.iter().any(is_own) {
        named.retain(is_own);
    } else if let Some(view) = with_id {
        return Ok(view);
    }
    if named.len() > 1 {
        let ids: Vec<&str> = named.iter().take(NAMESAKES_LISTED_MAX).map(|view| view.id.as_str()).collect();
        return Err(ApiError::conflict(format!(
            "{} jobs are named `{job}`; give an id, such as {}",
            named.len(),
            ids.join(", ")
        )));
    }
    if named.is_empty() {
        leader.check_no_job_is_hidden()?;
        leader.check_not_lost(job)?;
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
