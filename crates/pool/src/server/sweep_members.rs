//! Finds the job that stands for one combination of a sweep, so that the same command again queues nothing twice.
//!
//! Invariants:
//! - A new member's id depends only on its owner, its sweep, its values and its result, so attempts that overlap make one job.
//! - No job joins a sweep that has results from other contents of one of its folders.

use std::collections::BTreeMap;
use std::path::Path;

use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader};
use trimtab_job::Job;
use trimtab_job::placement::MachineSpeeds;

use super::Server;
use super::admission::{admit, check_may_submit, parse};
use super::error::ApiError;
use super::lookup::uid_to_add;
use super::sweeps::is_in_sweep;
use crate::api::{Submission, User};

/// Admits a job that has no id, and gives the one that it gets. That is a new one unless the job has `sweep.keys`.
pub(super) fn admit_without_id(
    server: &Server,
    leader: &Leader,
    caller: &User,
    submission: Submission,
) -> Result<(JobId, Job), ApiError> {
    check_may_submit(server, caller)?;
    let spec = parse(&server.data_roots, &submission.job_file)?;
    let admit_as = |id: Option<&JobView>| {
        let submission = Submission { id: id.map(|view| view.shown_id.clone()), ..submission.clone() };
        admit(server, leader, caller, submission, MachineSpeeds::ORDINARY).map(|(job, _)| job)
    };
    let Some(sweep) = spec.sweep.as_ref().filter(|sweep| !sweep.keys.is_empty()) else {
        return Ok((uid_to_add(leader, None)?, admit_as(None)?));
    };
    let is_member = |view: &JobView| is_in_sweep(view, &caller.user, &sweep.name);
    let members = Vec::from_iter(leader.queue()?.into_iter().filter(is_member));
    let is_same = |view: &JobView, job: &Job| combination(&view.submission.job) == combination(job);
    let checked = |job: Job| {
        members.iter().try_for_each(|view| check_same_inputs(view, &job, &sweep.name)).map(|()| job)
    };
    // A member keeps the defaults of the release that admitted it.
    for view in members.iter().filter(|view| view.submission.job.spec.name == spec.name) {
        if let Some(job) = admit_as(Some(view)).ok().filter(|job| is_same(view, job)) {
            return Ok((view.id.clone(), checked(job)?));
        }
    }
    let job = checked(admit_as(None)?)?;
    if let Some(view) = members.iter().find(|view| is_same(view, &job)) {
        return Ok((view.id.clone(), job));
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{:?}", (&caller.user, &sweep.name, combination(&job))).as_bytes());
    loop {
        let id = uid_to_add(leader, Some(&hasher.finalize().to_hex()[..16]))?;
        if leader.owner(&id).is_none() || leader.job(&id).is_ok_and(|view| is_member(&view)) {
            return Ok((id, job));
        }
        // That job was deleted, or has left the sweep. An attempt from before that must not put another in its place.
        leader.claim_turns(leader.owner(&id).filter(|owner| *owner == caller.user).map(|_| &id))?;
        hasher.update(b"next");
    }
}

/// What tells a sweep's jobs apart. The fingerprint covers neither the keys that leave the result alone nor an empty table.
fn combination(job: &Job) -> String {
    serde_json::json!([job.spec.swept_values(), job.fingerprint().to_string(), job.spec.model.args])
        .to_string()
}

fn digests_by_path(Job { spec, data_digest, .. }: &Job) -> BTreeMap<&Path, String> {
    let init = spec.init.iter().filter_map(|init| Some((&*init.path, init.digest.clone()?)));
    let sets = spec
        .eval
        .sets
        .iter()
        .filter_map(|(name, path)| Some((&**path, spec.eval.digests.get(name)?.clone())));
    init.chain(sets).chain([(&*spec.data.path, data_digest.to_string())]).collect()
}

fn check_same_inputs(member: &JobView, job: &Job, sweep: &str) -> Result<(), ApiError> {
    let theirs = &member.submission.job;
    // The digest of initial weights covers only the tensors that the model takes.
    let is_comparable = |path: &Path| {
        job.spec.init.as_ref().is_none_or(|init| init.path != path) || theirs.spec.model == job.spec.model
    };
    let earlier = digests_by_path(theirs);
    let differs = |(path, digest): &(&Path, String)| {
        is_comparable(path) && earlier.get(path).is_some_and(|it| it != digest)
    };
    match digests_by_path(job).into_iter().find(differs) {
        None => Ok(()),
        Some((path, _)) => Err(ApiError::conflict(format!(
            "{} has changed since job {} of the sweep `{sweep}` was queued; set another `sweep.name`, or delete that \
             sweep's jobs",
            path.display(),
            member.shown_id
        ))),
    }
}
