//! The route that forks a job. A fork passes the same admission checks as any other job.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{HostState, JobView, Leader};

use super::Server;
use super::admission::{add_second_copy, check_fits, check_may_submit, open_checked};
use super::budget::Work;
use super::data_roots::check_all_bound;
use super::error::{ApiError, Body, Path, Query};
use super::jobs::{check_may_claim, check_quota};
use super::lookup::{find_own, for_step, uid_to_add};
use super::users::authenticate;
use crate::api::{FORK_NEEDS_HOSTS, ForkRequest, ID_PREFIX, JobStatus, Role, Ticket, User};

/// Leaves room for the suffix within the limit on a job's name.
const NAME_STEM_BYTES_MAX: usize = 52;

/// The default names of the forks that are under way, and so are no jobs yet. Each lasts while a request holds it.
pub(super) type Names = Mutex<BTreeMap<JobId, Weak<str>>>;

/// Queue a job that goes on from a saved step of this one, with changes to its job file
#[utoipa::path(
    post, path = "/v1/jobs/{job}/fork", params(("job" = String, Path), Ticket), request_body = ForkRequest,
    responses((status = OK, body = JobStatus), (status = ACCEPTED, description = "Not finished; ask again")),
)]
pub(super) async fn fork(
    State(server): State<Server>,
    caller: User,
    Path(job): Path<String>,
    Query(ticket): Query<Ticket>,
    headers: HeaderMap,
    request: Result<Body<ForkRequest>, ApiError>,
) -> Result<Response, ApiError> {
    let leader = server.leader_for(&caller, &headers)?;
    let step = request.as_ref().ok().and_then(|Body(request, _)| request.step);
    let made = request.as_ref().ok().and_then(|Body(request, _)| made_by(&leader, &caller, &job, request));
    let parent = match (find_own(&for_step(&leader, &job, step), &caller, &job), &made) {
        (Ok(parent), _) => parent,
        (Err(_), Some(made)) => made.clone(),
        (Err(refusal), None) => return Err(refusal),
    };
    check_may_submit(&server, &caller)?;
    let Body(request, _turn) = request?;
    let what = format!("fork {} {}", parent.id, blake3::hash(format!("{request:?}").as_bytes()));
    let work = queue(server.clone(), leader, caller.clone(), headers, parent, made, request);
    server.respond_with_job(server.poll_long_task(&caller, what, ticket, work).await?)
}

fn request_digest(parent: &str, set: &[String]) -> String {
    let request = serde_json::json!([parent.strip_prefix(ID_PREFIX).unwrap_or(parent), set]);
    format!("{:.16}", blake3::hash(request.to_string().as_bytes()).to_hex())
}

/// The fork that this very request has made already. It needs neither its `parent` nor that job's data any more.
fn made_by(leader: &Leader, caller: &User, parent: &str, request: &ForkRequest) -> Option<JobView> {
    let made = leader.job(&leader.uid_of(request.id.as_deref()?).ok()?).ok()?;
    let step = made.submission.job.spec.fork.as_ref()?.step;
    let is_same = made.submission.user == caller.user
        && request.step.is_none_or(|wanted| wanted == step)
        && made.submission.fork_requests.contains(&request_digest(parent, &request.set));
    is_same.then_some(made)
}

async fn queue(
    server: Server,
    leader: Leader,
    caller: User,
    headers: HeaderMap,
    parent: JobView,
    repeated: Option<JobView>,
    ForkRequest { id, step, mut set, skip_damaged }: ForkRequest,
) -> Result<JobStatus, ApiError> {
    let id = uid_to_add(&leader, id.as_deref())?;
    check_quota(&leader, &caller, &id)?;
    check_may_claim(&leader, &caller, &id)?;
    let id = leader.unspent_uid(&id)?;
    let orphan = repeated.as_ref().filter(|made| made.id == parent.id);
    let mut fork = match orphan.and_then(|made| leader.repeat_fork(made)) {
        Some(fork) => fork,
        None => leader.begin_fork(&parent.id, step, &id).await?,
    };
    fork.requests =
        [parent.shown_id.as_str(), &fork.parent.spec.name].map(|word| request_digest(word, &set)).into();
    fork.skips_damaged = skip_damaged;
    let name = default_name(&server.fork_names, &leader, &parent, &id);
    set.insert(0, format!("name=\"{name}\""));
    let (roots, parent_job, point) = (server.data_roots.clone(), fork.parent.clone(), fork.point.clone());
    let made = leader.job(&id).ok().map(|view| view.submission.job);
    // On another thread, so that a fork whose data hangs can still be abandoned, and let go of its parent.
    let derive = async move {
        let open = |key: &str, path: &_| open_checked(&roots, key, path, Some(&parent_job), &[]);
        let Some(fork) = repeated.map(|view| view.submission.job) else {
            return parent_job.fork_again(point, &set, made.as_deref(), open);
        };
        let open = |key: &str, path: &_| open_checked(&roots, key, path, Some(&fork), &[]);
        let has_its_data = |path| open("data.path", path).is_ok_and(|data| fork.check_data(&data).is_ok());
        let (own, parents) = (fork.spec.data.path.as_path(), parent_job.spec.data.path.as_path());
        // The parent may know where the data has moved to. A path that the request names comes later, and so wins.
        if own != parents && !has_its_data(own) && has_its_data(parents) {
            set.insert(0, format!("data.path={}", serde_json::json!(parents)));
        }
        fork.repeat_fork(&set, open)
    };
    let mut job = server.budgets.run(&caller, Work::Admission, derive).await?;
    check_all_bound(&server.data_roots, &job, Some(&fork.parent))?;
    if let Some(upload) = &mut job.upload {
        // Forking another user's job does not vouch for its code.
        upload.is_trusted &= caller.role == Role::Admin;
    }
    let sizing = {
        let (leader, earlier) = (leader.clone(), leader.job(&id).ok());
        let has_archive = server.archive.is_some();
        async move { check_fits(&leader, &job, earlier.as_ref(), has_archive).map(|()| job) }
    };
    let mut job = server.budgets.run(&caller, Work::Admission, sizing).await?;
    if leader.job(&id).is_err() && job.spec.save.copies > fork.parent.spec.save.copies {
        check_has_hosts_for(&leader, job.spec.save.copies)?;
    }
    add_second_copy(&leader, &mut job);
    // The caller can make the checks take long, and may have been revoked since.
    authenticate(&headers, &server)?;

    let step = fork.point.step;
    let view = fork.finish(&caller.user, job).await?;
    tracing::info!(by = caller.user, job = %id, "forked from step {step} of job {}", parent.id);
    server.flush_log(&leader, &id).await;
    leader.check_current(&view)?;
    Ok(server.job_status(&view))
}

/// A fork is confirmed only with all its copies. It waits for hosts that are down, but not for ones that may never join.
fn check_has_hosts_for(leader: &Leader, copies: usize) -> Result<(), ApiError> {
    let states = leader.hosts().into_iter().map(|host| host.state);
    let hosts = states.filter(|state| !matches!(state, HostState::Draining | HostState::Drained)).count();
    if hosts >= copies {
        return Ok(());
    }
    Err(ApiError::invalid(format!(
        "{FORK_NEEDS_HOSTS}{copies} hosts for its `save.copies`, and the pool has {hosts}; add hosts, or lower that key"
    )))
}

/// A name that no other job has, so that the parent can still be found by its own.
fn default_name(under_way: &Names, leader: &Leader, parent: &JobView, id: &JobId) -> Arc<str> {
    // A fork lets go of its name only once it is a job, so the jobs are read after this.
    let mut under_way = under_way.lock();
    under_way.retain(|_, name| name.strong_count() > 0);
    let held =
        BTreeMap::from_iter(under_way.iter().filter_map(|(id, name)| Some((id.clone(), name.upgrade()?))));
    let name_of = |view: &JobView| view.submission.job.spec.name.clone();
    if let Ok(made_earlier) = leader.job(id) {
        return name_of(&made_earlier).into();
    }
    if let Some(name) = held.get(id) {
        return name.clone();
    }
    let (mut stem, mut taken) = (name_of(parent), Vec::from_iter(leader.jobs().iter().map(name_of)));
    taken.extend(held.values().map(|name| name.to_string()));
    while stem.len() > NAME_STEM_BYTES_MAX {
        stem.pop();
    }
    let mut names = (1..=taken.len() + 1).map(|number| format!("{stem}-fork{number}"));
    let name: Arc<str> =
        names.find(|name| !taken.contains(name)).expect("there are more of them than jobs").into();
    under_way.insert(id.clone(), Arc::downgrade(&name));
    name
}
