//! The routes that show and cancel a sweep, and the task that trims sweeps whether or not a client watches.
//!
//! Invariant: only the reason for a cancellation is stored, with its job. A sweep is what its jobs' files and records say, so any leader can go on with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{DesiredState, JobView, Leader, LeaderError};
use trimtab_job::Job;

use super::Server;
use super::budget::{OrderTurn, Work};
use super::error::{ApiError, Path, Reply};
use crate::api::{JobState, JobStatus, Role, User};
use crate::sweep::{CALLER, Curve, Sweep, SweepRun, reason_to_stop};

const TRIM_INTERVAL: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const STEPS_PER_READ: u64 = 1 << 14;
const READS_AT_ONCE: usize = 8;
const LISTED_EVALUATIONS_MAX: usize = 400;

/// What has been read of the losses of the sweeps' jobs.
#[derive(Default)]
pub(super) struct Curves(Mutex<BTreeMap<JobId, Arc<Curve>>>);

impl Curves {
    /// The curve of each job, as far as its hosts can give it now.
    async fn of(&self, leader: &Leader, views: &[JobView]) -> Vec<Arc<Curve>> {
        let deadline = Instant::now() + READ_TIMEOUT;
        let reads = Vec::from_iter(views.iter().map(|view| self.extend(leader, view, deadline)));
        stream::iter(reads).buffered(READS_AT_ONCE).collect().await
    }

    async fn extend(&self, leader: &Leader, view: &JobView, deadline: Instant) -> Arc<Curve> {
        let fields = Curve::FIELDS.parse().expect("a record has these");
        let mut curve = self.0.lock().get(&view.id).cloned().unwrap_or_default();
        while let unread @ 1.. = view.saved_step.saturating_sub(curve.last_step) {
            let read =
                leader.fields(&view.id, curve.last_step + 1, unread.min(STEPS_PER_READ) as usize, &fields);
            let rows = timeout_at(deadline, read).await.ok().and_then(Result::ok).unwrap_or_default();
            let rows = Vec::from_iter(rows.iter().filter_map(|row| serde_json::from_str(row.get()).ok()));
            if rows.is_empty() {
                break;
            }
            rows.into_iter().for_each(|row| Arc::make_mut(&mut curve).push(row));
        }
        self.0.lock().insert(view.id.clone(), curve.clone());
        curve
    }
}

fn name_of(view: &JobView) -> Option<&str> {
    Some(&view.submission.job.spec.sweep.as_ref()?.name)
}

pub(super) fn is_in_sweep(view: &JobView, user: &str, name: &str) -> bool {
    view.submission.user == user && name_of(view) == Some(name)
}

fn paired<'a>(views: &'a [JobView], curves: &'a [Arc<Curve>]) -> Vec<(&'a Job, &'a Curve)> {
    views.iter().zip(curves).map(|(view, curve)| (&*view.submission.job, &**curve)).collect()
}

/// The jobs of a sweep, oldest first.
fn find(leader: &Leader, caller: &User, (user, name): &(String, String)) -> Result<Vec<JobView>, ApiError> {
    let user = if user == CALLER { &caller.user } else { user };
    caller.must_own(user)?;
    let mut views = leader.queue()?;
    views.retain(|view| is_in_sweep(view, user, name));
    views.sort_by(|one, other| one.submission.submitted_at.total_cmp(&other.submission.submitted_at));
    if views.is_empty() {
        return Err(ApiError::not_found(format!("{user:.80} has no sweep `{name:.80}`")));
    }
    Ok(views)
}

/// Show the jobs of a sweep, with their held-out losses; `-` as the user is the caller
#[utoipa::path(
    get, path = "/v1/sweeps/{user}/{sweep}", operation_id = "sweep",
    params(("user" = String, Path), ("sweep" = String, Path)), responses((status = OK, body = Sweep)),
)]
pub(super) async fn show(
    State(server): State<Server>,
    caller: User,
    Path(path): Path<(String, String)>,
) -> Reply<Sweep> {
    let (leader, curves) = (server.leader()?, server.curves.clone());
    let views = find(&leader, &caller, &path)?;
    views.iter().try_for_each(|view| leader.check_current(view))?;
    let reader = server.clone();
    let read = async move {
        let curves = curves.of(&leader, &views).await;
        Ok(Json(Sweep {
            runs: views.iter().zip(&curves).map(|(view, curve)| describe(&reader, view, curve)).collect(),
        }))
    };
    server.budgets.run(&caller, Work::History, read).await
}

fn describe(server: &Server, view: &JobView, curve: &Curve) -> SweepRun {
    let (status, all) = (server.job_status(view), curve.own_evaluations(&view.submission.job));
    let stride = all.len().div_ceil(LISTED_EVALUATIONS_MAX).max(1);
    SweepRun {
        job: JobStatus { loss: curve.loss, ..status },
        values: view.submission.job.spec.swept_values(),
        heldout_loss: all.last().map(|last| last.heldout_loss),
        evaluations: all.chunks(stride).filter_map(<[_]>::last).copied().collect(),
        is_complete: curve.last_step >= view.saved_step,
    }
}

/// Cancel every job of a sweep that has not ended, and list those
#[utoipa::path(
    post, path = "/v1/sweeps/{user}/{sweep}/cancel", operation_id = "cancel_sweep",
    params(("user" = String, Path), ("sweep" = String, Path)), responses((status = OK, body = Vec<JobStatus>)),
)]
pub(super) async fn cancel(
    State(server): State<Server>,
    OrderTurn(turn): OrderTurn,
    caller: User,
    Path(path): Path<(String, String)>,
    headers: HeaderMap,
) -> Reply<Vec<JobStatus>> {
    let leader = server.leader_for(&caller, &headers)?;
    let mut views = find(&leader, &caller, &path)?;
    // Those that wait go first, or they would get the hosts of the others.
    views.sort_by_key(|view| view.hosts.len());
    views.retain(|view| !view.state.has_ended() || !view.is_current);
    leader.claim_turns(views.iter().map(|view| &view.id))?;
    let orders = stream::iter(views)
        .then(move |view| cancel_run(server.clone(), leader.clone(), view.id, caller.user.clone()));
    let outcomes: Vec<_> = turn.detach(orders.collect()).await?;
    outcomes.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>().map(Json)
}

/// `None` if it has ended meanwhile.
async fn cancel_run(
    server: Server,
    leader: Leader,
    id: JobId,
    by: String,
) -> Result<Option<JobStatus>, ApiError> {
    match leader.set_desired_state(&id, DesiredState::Cancel).await {
        Err(_) if leader.status(&id).is_ok_and(|view| view.state.has_ended()) => return Ok(None),
        // A 412 would say that nothing has changed, and other jobs may have been cancelled by now.
        Err(overtaken @ LeaderError::Overtaken) => return Err(ApiError::unavailable(overtaken)),
        outcome => outcome?,
    }
    tracing::info!(by, job = %id, "asked to cancel, with its sweep");
    Ok(Some(server.job_status(&leader.status(&id)?)))
}

/// While this server leads, applies the rule to each sweep that has a running job.
pub(super) async fn keep_trimmed(server: Server) {
    let mut under_way = BTreeMap::<(String, String), AbortOnDropHandle<_>>::new();
    loop {
        sleep(TRIM_INTERVAL).await;
        let Ok(leader) = server.leader() else { continue };
        let mut sweeps = BTreeMap::<_, Vec<JobView>>::new();
        for view in leader.jobs_in_sweeps() {
            if let Some(name) = name_of(&view) {
                sweeps.entry((view.submission.user.clone(), name.to_owned())).or_default().push(view);
            }
        }
        let ids = BTreeSet::from_iter(sweeps.values().flatten().map(|view| &view.id));
        server.curves.0.lock().retain(|id, _| ids.contains(id));
        sweeps.retain(|_, views| views.iter().any(|view| view.state == JobState::Running));
        under_way.retain(|_, task| !task.is_finished());
        for (key, views) in sweeps {
            let owner = User { user: key.0.clone(), role: Role::Owner };
            let (budgets, work) =
                (server.budgets.clone(), trim(server.curves.clone(), leader.clone(), views));
            let within_budget = async move { budgets.run(&owner, Work::History, work).await };
            under_way.entry(key).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(within_budget)));
        }
    }
}

async fn trim(curves: Arc<Curves>, leader: Leader, views: Vec<JobView>) -> Result<(), ApiError> {
    let curves = curves.of(&leader, &views).await;
    let runs = paired(&views, &curves);
    let rivals =
        Vec::from_iter(views.iter().zip(&runs).filter(|it| it.0.state != JobState::Failed).map(|it| *it.1));
    for (view, &run) in views.iter().zip(&runs) {
        let is_judged = view.state == JobState::Running && run.1.last_step >= view.saved_step;
        if let Some(reason) = is_judged.then(|| reason_to_stop(run, &rivals)).flatten()
            && leader.cancel_with_verdict(view, reason.clone()).await.is_ok()
        {
            tracing::info!(job = %view.id, "its sweep has cancelled it as {reason}");
        }
    }
    Ok(())
}
