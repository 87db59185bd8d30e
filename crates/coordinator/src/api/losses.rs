//! Telling clients which jobs the pool has lost, or would lose if it forgot the hosts that are away.

use trimtab_checkpoint::JobId;

use crate::cause::name_some;
use crate::record::JobRecord;
use crate::state::State;

const NAMED_JOBS_MAX: usize = 8;

fn newest_record<'a>(state: &'a State, id: &JobId) -> Option<&'a JobRecord> {
    state.register.proposed(id).or_else(|| state.jobs.get(id).map(|entry| &entry.record))
}

/// What to say if the pool had a job with this id or name, and has lost every trace of it but that.
pub(super) fn describe_lost_job(state: &State, id_or_name: &str) -> Option<String> {
    let mut lost = state.register.listed_jobs().lost(|id| newest_record(state, id));
    let (id, job) = lost.find(|(id, job)| {
        !state.jobs.contains_key(id) && (id.as_str() == id_or_name || job.name == id_or_name)
    })?;
    if state.register.is_unclaimed(id) {
        return Some(format!(
            "data was lost: job {id} ({}) had saved at least {} steps, but the metadata store lost its record and no \
             host has its submission. The disks still have steps of it; submit it again under that id to go on from \
             them, or `trimtab restore` the job from the archive",
            job.name, job.saved_step
        ));
    }
    Some(format!(
        "data was lost: job {id} ({}) had saved at least {} steps, but the metadata store lost its record and no \
         host has a copy; bring back a disk that has one, `trimtab restore` the job from the archive, or submit it \
         again",
        job.name, job.saved_step
    ))
}

/// Who owned a job whose record the pool has lost.
pub enum FormerOwner {
    /// The register names this user.
    Known(String),
    /// The job has saved steps, but an earlier version listed it, or the register was lost too.
    Unknown,
}

/// `None` unless the pool has lost the record of a job with this id.
pub(super) fn owner_of_lost_job(state: &State, id: &JobId) -> Option<FormerOwner> {
    if state.jobs.contains_key(id) {
        return None;
    }
    let mut lost = state.register.listed_jobs().lost(|id| newest_record(state, id));
    let job = lost.find(|(lost, _)| *lost == id).map(|(_, job)| job);
    let has_steps = state.register.is_unclaimed(id) || job.is_some_and(|job| job.saved_step > 0);
    job.and_then(|job| job.user.clone()).map(FormerOwner::Known).or(has_steps.then_some(FormerOwner::Unknown))
}

/// The end of a message about hosts that are away: what only they can have. Empty if nothing is known to be missing.
pub(super) fn at_stake(state: &State) -> String {
    let without_record = state.register.listed_jobs().lost(|id| newest_record(state, id));
    let without_record = without_record.map(|(id, job)| (id, job.saved_step));
    let without_files = state
        .jobs
        .iter()
        .filter(|(_, entry)| entry.live.copies.as_ref().is_some_and(|it| it.0.lost.is_some()));
    let without_files = without_files.map(|(id, entry)| (id, entry.record.saved_step()));
    let jobs: std::collections::BTreeMap<_, _> = without_files.chain(without_record).collect();
    if jobs.is_empty() {
        return String::new();
    }
    let named = name_some(jobs.iter().map(|(id, step)| format!("job {id} (step {step})")), NAMED_JOBS_MAX);
    format!(". No present host has all of {named}, so that data is lost unless their disks return")
}
