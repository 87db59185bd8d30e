//! The register's list of jobs, which lets the pool say what it has lost.
//!
//! A job's record is in the store, and its files are on a few hosts. If all of those are lost, this list on the other
//! hosts is the only trace of the job. It never decides what is loaded or removed.
//!
//! Invariants:
//! - A job counts as lost for exactly as long as the pool has no record of it that reaches its listed step.
//! - No client learns that a job has saved a step, or where it has stopped, before a revision lists that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;

use crate::record::{DesiredState, JobRecord};
use crate::register::run::Run;

/// Every revision goes to every host, so only the newest jobs are listed.
const LISTED_MAX: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct JobList {
    /// The newest jobs that are not deleted.
    present: BTreeMap<JobId, ListedJob>,
    /// Jobs that an earlier revision listed, and that were then found to be lost.
    lost: BTreeMap<JobId, ListedJob>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ListedJob {
    pub name: String,
    /// A step that it had saved. A running job may have saved later ones.
    pub saved_step: u64,
    /// The name of that step's manifest, if the job is at rest and no stop marker has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifest: Option<String>,
}

impl JobList {
    pub fn is_empty(&self) -> bool {
        self.present.is_empty() && self.lost.is_empty()
    }

    /// The list that follows this one. It does not change while running jobs save further steps.
    pub fn next(
        &self,
        records: &BTreeMap<&JobId, &JobRecord>,
        runs: &BTreeMap<JobId, Run>,
        heard: &Self,
    ) -> Self {
        let mut newest: Vec<_> = records.iter().filter(|(_, record)| !is_deleted(record)).collect();
        newest
            .sort_by(|one, other| other.1.submission.submitted_at.total_cmp(&one.1.submission.submitted_at));
        let list = |(&id, record): (&&JobId, &&JobRecord)| {
            let saved_step =
                runs.get(id).map_or(record.saved_step(), |run| run.saved_step.max(step_to_list(record)));
            let is_marked = record.submission.stop_marker.is_some() && !record.is_past_its_stop_marker();
            let is_unmarked = !runs.contains_key(id) && !is_marked;
            let manifest =
                record.saved.as_ref().filter(|_| is_unmarked).map(|saved| saved.manifest.to_string());
            (id.clone(), ListedJob { name: record.submission.job.spec.name.clone(), saved_step, manifest })
        };
        // An old revision may list a job that has been deleted since, so it counts only for a job that has a record.
        let set_back = heard.lost(|id| records.get(id).copied()).filter(|(id, _)| records.contains_key(id));
        let mut lost = BTreeMap::new();
        keep_latest(&mut lost, self.lost(|id| records.get(id).copied()).chain(set_back));
        Self {
            present: newest.into_iter().take(LISTED_MAX).map(list).collect(),
            lost: lost.into_iter().take(LISTED_MAX).collect(),
        }
    }

    pub fn manifest(&self, id: &JobId) -> Option<FileId> {
        FileId::parse(self.present.get(id)?.manifest.as_ref()?)
    }

    /// Notes that the job of `record` had saved this step.
    pub fn note(&mut self, id: &JobId, record: &JobRecord, saved_step: u64) {
        let job = ListedJob { name: record.submission.job.spec.name.clone(), saved_step, manifest: None };
        keep_latest(&mut self.present, [(id, &job)].into_iter());
    }

    /// Takes in the steps that `other` lists, wherever they are later.
    pub fn merge(&mut self, other: &Self) {
        keep_latest(&mut self.present, other.present.iter().chain(&other.lost));
    }

    /// The listed jobs that have no record, or one that is behind the list.
    pub fn lost<'a>(
        &self,
        record_of: impl Fn(&JobId) -> Option<&'a JobRecord>,
    ) -> impl Iterator<Item = (&JobId, &ListedJob)> {
        let not_lost_before = self.present.iter().filter(|(id, _)| !self.lost.contains_key(id));
        not_lost_before.chain(&self.lost).filter(move |(id, job)| is_behind(record_of(id), job))
    }

    /// The step that this job had saved, if its `record` no longer reaches it.
    pub fn lost_step(&self, id: &JobId, record: &JobRecord) -> Option<u64> {
        let job = self.lost.get(id).or(self.present.get(id))?;
        is_behind(Some(record), job).then_some(job.saved_step)
    }
}

/// The step that must be listed before a client is shown `record`. A revision for every step would cost too much, so of
/// a running job it says only that some step is saved.
pub(crate) fn step_to_list(record: &JobRecord) -> u64 {
    if record.wants_hosts() { record.saved_step().min(1) } else { record.saved_step() }
}

fn keep_latest<'a>(
    kept: &mut BTreeMap<JobId, ListedJob>,
    jobs: impl Iterator<Item = (&'a JobId, &'a ListedJob)>,
) {
    for (id, job) in jobs {
        if kept.get(id).is_none_or(|known| known.saved_step < job.saved_step) {
            kept.insert(id.clone(), job.clone());
        }
    }
}

fn is_behind(record: Option<&JobRecord>, listed: &ListedJob) -> bool {
    record.is_none_or(|record| !is_deleted(record) && record.saved_step() < listed.saved_step)
}

fn is_deleted(record: &JobRecord) -> bool {
    record.submission.desired_state == DesiredState::Delete
}
