//! Finds the job that stands for one combination of a sweep, so that the same command again queues nothing twice.
//!
//! Invariants:
//! - A new member's id depends only on its pool, its owner, its sweep, its values and its result, so attempts that overlap make one job.
//! - No job joins a sweep that has results from other contents of one of its folders, or another job with its values.

use std::collections::BTreeMap;
use std::path::Path;

use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader};
use trimtab_job::{Job, JobSpec};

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
    let admit_file = |id: Option<&JobView>, job_file: String| {
        let submission =
            Submission { id: id.map(|view| view.shown_id.clone()), job_file, ..submission.clone() };
        admit(server, leader, caller, submission).map(|(job, _)| job)
    };
    let admit_as = |id: Option<&JobView>| admit_file(id, submission.job_file.clone());
    let Some(sweep) = spec.sweep.as_ref().filter(|sweep| !sweep.keys.is_empty()) else {
        return Ok((uid_to_add(leader, None)?, admit_as(None)?));
    };
    let is_member = |view: &JobView| is_in_sweep(view, &caller.user, &sweep.name);
    let members = Vec::from_iter(leader.queue()?.into_iter().filter(is_member));
    let checked = |job: Job| {
        members.iter().try_for_each(|view| check_same_inputs(view, &job, &sweep.name)).map(|()| job)
    };
    let as_kept = |job: &Job| combination(job, job.spec.kept_values());
    // A member keeps the defaults of the release that admitted it, and that may have admitted several with these values.
    let as_member = |spec: &JobSpec| {
        let (values, mut refusal) = (spec.swept_values(), None);
        // A value can be missing, as an empty table is, or as an earlier release left `epochs`. Only the name has it then.
        let has_them = |its: &JobSpec| {
            let (theirs, has_name) = (its.swept_values(), its.name == spec.name);
            theirs == values && (values.len() == sweep.keys.len() || has_name)
                || has_name && theirs == its.kept_values() && theirs == spec.kept_values()
        };
        for view in members.iter().filter(|view| has_them(&view.submission.job.spec)) {
            refusal = Some(match admit_as(Some(view)) {
                Ok(job) if as_kept(&view.submission.job) == as_kept(&job) => {
                    return Some(checked(job).map(|job| (view.id.clone(), job)));
                }
                Ok(_) => {
                    has_changed("the job file, its code, its data or its initial weights", view, &sweep.name)
                }
                Err(error) => error,
            });
        }
        refusal.map(Err)
    };
    if let Some(outcome) = as_member(&spec) {
        return outcome;
    }
    let mut job = checked(admit_as(None)?)?;
    // Binding has followed the links in swept paths.
    if let Some(outcome) = as_member(&job.spec) {
        return outcome;
    }
    // Its losses are compared with the others', so it computes as they do, also after an upgrade.
    let rules = job.spec.rules_beside(members.iter().map(|view| &view.submission.job.spec));
    if let Some(rules) = rules.filter(|_| !spec.rules.has_number()) {
        job = admit_file(None, format!("rules = {rules}\n{}", submission.job_file))?;
    }
    let (mut hasher, combination) = (blake3::Hasher::new(), combination(&job, job.spec.swept_values()));
    hasher.update(format!("{:?}", (&server.pool_id, &caller.user, &sweep.name, combination)).as_bytes());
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
fn combination(job: &Job, values: BTreeMap<String, serde_json::Value>) -> String {
    serde_json::json!([values, job.fingerprint().to_string(), job.spec.model.args]).to_string()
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
    let varies_the_model = |job: &Job| job.spec.swept_values().keys().any(|key| key.starts_with("model"));
    let adapter = |job: &Job| job.spec.init.as_ref().and_then(|init| init.adapter.clone());
    let takes_the_same = adapter(theirs) == adapter(job)
        && (theirs.spec.model == job.spec.model || !(varies_the_model(job) || varies_the_model(theirs)));
    let is_comparable =
        |path: &Path| takes_the_same || job.spec.init.as_ref().is_none_or(|init| init.path != path);
    let earlier = digests_by_path(theirs);
    let differs = |(path, digest): &(&Path, String)| {
        is_comparable(path) && earlier.get(path).is_some_and(|it| it != digest)
    };
    match digests_by_path(job).into_iter().find(differs) {
        None => Ok(()),
        Some((path, _)) => Err(has_changed(&path.to_string_lossy(), member, sweep)),
    }
}

/// The rule compares jobs by their present keys, so a member may not change the sample that its losses are from.
pub(super) fn check_same_sample(earlier: &JobView, spec: &JobSpec) -> Result<(), ApiError> {
    let differs = earlier.saved_step > 0 && earlier.submission.job.spec.eval.tokens != spec.eval.tokens;
    match spec.sweep.as_ref().filter(|_| differs) {
        Some(sweep) => Err(has_changed("`eval.tokens`", earlier, &sweep.name)),
        None => Ok(()),
    }
}

fn has_changed(what: &str, member: &JobView, sweep: &str) -> ApiError {
    ApiError::conflict(format!(
        "there is a change to {what} since job {} of the sweep `{sweep}` was queued; set another `sweep.name`, or \
         delete that sweep's jobs",
        member.shown_id
    ))
}
