//! The register's list of jobs, which says where each must stand and lets the pool say what it has lost.
//!
//! A job's record is in the store, and its files are on a few hosts. If all of those are lost, this list on the other
//! hosts is the only trace of the job. Every revision goes to every host, so it has only the differences from a
//! [`Checkpoint`] of the whole list, which is a file of its own on every host.
//!
//! Invariants:
//! - A job counts as lost for exactly as long as the pool has no record of it that reaches its listed step.
//! - No client learns that a job has saved a step, or where it has stopped, before a revision lists that.
//! - The uid of a restore that was given up is listed for good, as that of a job which was deleted before its first order.
//! - A job's listed order never goes back, and nor does the generation that saved its listed step.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_metastore::encode;

use crate::record::{DesiredState, JobRecord, Saved};
use crate::state::register::accounts::Revocations;
use crate::state::register::run::Run;
use crate::state::register::{JobRecords, register_id};

/// A new checkpoint is written once a revision would list more jobs.
pub(super) const CHANGES_PER_CHECKPOINT: usize = 256;
/// While none can be written, the changes of the oldest jobs beyond these are left out, so that the store can take the revision.
const CHANGES_MAX: usize = 4 * CHANGES_PER_CHECKPOINT;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct JobList {
    present: BTreeMap<JobId, ListedJob>,
    /// Jobs that an earlier revision listed, and that were then found to be lost.
    lost: BTreeMap<JobId, ListedJob>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ListedJob {
    pub name: String,
    /// A step that it had saved. A running job may have saved later ones.
    pub saved_step: u64,
    /// The name of that step's manifest, if the job is at rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifest: Option<String>,
    /// The version of its newest submission, and what that asks for. Earlier versions did not list it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<(u64, DesiredState)>,
    /// That submission's [`revision`](crate::record::Submission::revision), or 0 if it is not known.
    #[serde(default)]
    pub revision: u64,
    /// The highest number that its record has had. No step of an earlier generation may be adopted.
    #[serde(default)]
    pub generation: u64,
    /// Who owns it, unless it is deleted. Earlier versions did not list that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// That of the lost job whose place it has taken, until it has passed that number. It fences nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_generation: Option<u64>,
}

/// The whole list at some moment, and the revocations that revisions have no room for.
pub(crate) struct Checkpoint {
    pub file: File,
    pub jobs: JobList,
    pub revocations: Revocations,
}

#[derive(Serialize, Deserialize)]
struct CheckpointContent {
    #[serde(flatten)]
    jobs: JobList,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revocations: Revocations,
}

impl Checkpoint {
    /// One that the revisions after this `number` can name.
    pub fn new(number: u64, jobs: JobList, revocations: Revocations) -> Self {
        let content = CheckpointContent { jobs, revocations };
        let file = File::new(register_id(), number, 0, Kind::JobList, encode(&content).into());
        Self { file, jobs: content.jobs, revocations: content.revocations }
    }

    pub fn from_file(file: File) -> Option<Self> {
        let CheckpointContent { jobs, revocations } = serde_json::from_slice(file.bytes()).ok()?;
        Some(Self { file, jobs, revocations })
    }
}

impl ListedJob {
    fn new(record: &JobRecord, saved_step: u64) -> Self {
        Self {
            name: record.submission.job.spec.name.clone(),
            saved_step,
            manifest: None,
            order: None,
            revision: 0,
            generation: 0,
            user: (!is_deleted(record)).then(|| record.submission.user.clone()),
            lost_generation: None,
        }
    }
}

impl JobList {
    pub fn is_empty(&self) -> bool {
        self.present.is_empty() && self.lost.is_empty()
    }

    fn ids(&self) -> BTreeSet<&JobId> {
        self.present.keys().chain(self.lost.keys()).collect()
    }

    pub fn len(&self) -> usize {
        self.ids().len()
    }

    /// The list that follows this one. It does not change while running jobs save further steps.
    pub fn next(&self, records: &JobRecords<'_>, runs: &BTreeMap<JobId, Run>, heard: &Self) -> Self {
        let list = |(&id, &record): (&&JobId, &&JobRecord)| {
            let saved_step =
                runs.get(id).map_or(record.saved_step(), |run| run.saved_step.max(step_to_list(record)));
            let saved = record.saved.as_ref().filter(|_| !runs.contains_key(id) && !is_deleted(record));
            let desired_state = match &record.submission.desired_state {
                DesiredState::Fail(_) => DesiredState::Fail(String::new()),
                other => other.clone(),
            };
            let order = self.lost_order(id, record).or(Some((record.submission.version, desired_state)));
            let revision = if self.lost_order(id, record).is_some() {
                self.revision(id)
            } else {
                record.submission.revision
            };
            let manifest = saved.map(|Saved { manifest, .. }| {
                let is_saved_again =
                    |it: &FileId| it.step == manifest.step && it.generation > manifest.generation;
                self.manifest(id).filter(is_saved_again).as_ref().unwrap_or(manifest).to_string()
            });
            let generation = record.generation.max(self.generation(id));
            let lost_generation = Some(self.lost_generation(id)).filter(|lost| *lost > generation);
            (
                id.clone(),
                ListedJob {
                    manifest,
                    order,
                    revision,
                    generation,
                    lost_generation,
                    ..ListedJob::new(record, saved_step)
                },
            )
        };
        // An old revision may list a job that has been deleted since, so it counts only for a job that has a record.
        let set_back = heard.lost(|id| records.get(id).copied()).filter(|(id, _)| records.contains_key(id));
        let mut lost = BTreeMap::new();
        keep_latest(&mut lost, self.lost(|id| records.get(id).copied()).chain(set_back));
        // After a second loss, the entry with the later step need not be the one with the later generation.
        for (id, job) in lost.iter_mut().filter(|(id, _)| !records.contains_key(id)) {
            let generation = self.generation(id).max(self.lost_generation(id));
            if generation > job.generation {
                (job.generation, job.manifest) = (generation, None);
            }
        }
        let mut present = self.present.clone();
        present.retain(|_, job| was_deleted(job));
        present.extend(records.iter().map(list));
        Self { present, lost }
    }

    /// Adds the uids of restores that were given up.
    pub fn with_abandoned(mut self, uids: &BTreeSet<JobId>) -> Self {
        for uid in uids {
            let order = Some((0, DesiredState::Delete));
            let (name, saved_step, manifest, revision, user, lost_generation) = Default::default();
            let job = ListedJob {
                name,
                saved_step,
                manifest,
                order,
                revision,
                generation: 1,
                user,
                lost_generation,
            };
            self.present.entry(uid.clone()).or_insert(job);
        }
        self
    }

    pub fn is_abandoned(&self, uid: &JobId) -> bool {
        self.order(uid) == Some(&(0, DesiredState::Delete))
    }

    /// The jobs that are listed otherwise than in `earlier`.
    pub fn changes_since(mut self, earlier: &Self, records: &JobRecords<'_>) -> Self {
        let entries = |list: &Self, id| (list.present.get(id).cloned(), list.lost.get(id).cloned());
        let ids = Vec::from_iter(self.ids().into_iter().cloned());
        let mut changed = Vec::from_iter(ids.iter().filter(|id| entries(&self, id) != entries(earlier, id)));
        let submitted_at = |id: &JobId| records.get(id).map_or(f64::MAX, |it| it.submission.submitted_at);
        changed.sort_by(|one, other| submitted_at(other).total_cmp(&submitted_at(one)));
        let changed = BTreeSet::from_iter(changed.into_iter().take(CHANGES_MAX));
        self.present.retain(|id, _| changed.contains(id));
        self.lost.retain(|id, _| changed.contains(id));
        self
    }

    /// The reverse of [`Self::changes_since`].
    pub fn with_changes(mut self, changes: &Self) -> Self {
        for id in changes.ids() {
            self.present.remove(id);
            self.lost.remove(id);
        }
        self.present.extend(changes.present.clone());
        self.lost.extend(changes.lost.clone());
        self
    }

    pub fn generation(&self, id: &JobId) -> u64 {
        self.present.get(id).map_or(0, |job| job.generation)
    }

    /// The generation that a job with this id had reached before it was lost.
    pub fn lost_generation(&self, id: &JobId) -> u64 {
        let replaced = self.present.get(id).and_then(|job| job.lost_generation);
        self.lost.get(id).map(|job| job.generation).max(replaced).unwrap_or(0)
    }

    /// The latest step that the job with this id is listed with, whether or not that was lost.
    pub fn saved_step(&self, id: &JobId) -> u64 {
        self.present.get(id).into_iter().chain(self.lost.get(id)).map(|job| job.saved_step).max().unwrap_or(0)
    }

    /// Whether the job has had a generation or a saved step.
    pub fn has_begun(&self, id: &JobId) -> bool {
        self.saved_step(id).max(self.generation(id)).max(self.lost_generation(id)) > 0
    }

    pub fn successors(&self, uid: &JobId) -> impl Iterator<Item = &JobId> {
        let range = uid.successors_of_first();
        self.present.range(range.clone()).chain(self.lost.range(range)).map(|(uid, _)| uid)
    }

    /// The jobs that had a record when this list was made.
    pub fn present(&self) -> impl Iterator<Item = &JobId> {
        self.present.keys().filter(|uid| !self.is_abandoned(uid))
    }

    /// The step that its record had reached, which is an earlier one if steps were lost.
    pub fn present_step(&self, id: &JobId) -> Option<u64> {
        self.present.get(id).map(|job| job.saved_step)
    }

    /// The newest order that the job with this id is known to have had.
    pub fn order(&self, id: &JobId) -> Option<&(u64, DesiredState)> {
        self.present.get(id).or(self.lost.get(id))?.order.as_ref()
    }

    /// The same, if `record` lacks it.
    pub fn lost_order(&self, id: &JobId, record: &JobRecord) -> Option<(u64, DesiredState)> {
        let is_given_up = self.has_given_up(id, record.submission.age());
        self.order(id).filter(|(version, _)| is_given_up || *version > record.submission.version).cloned()
    }

    fn revision(&self, id: &JobId) -> u64 {
        self.present.get(id).or(self.lost.get(id)).map_or(0, |job| job.revision)
    }

    /// Whether the listed order was given later than a submission of this age, and knew nothing of that.
    pub fn has_given_up(&self, id: &JobId, (version, revision): (u64, u64)) -> bool {
        (1..self.revision(id)).contains(&revision)
            && self.order(id).is_some_and(|(listed, _)| version >= *listed)
    }

    pub fn manifest(&self, id: &JobId) -> Option<FileId> {
        FileId::parse(self.present.get(id).or(self.lost.get(id))?.manifest.as_ref()?)
    }

    /// Notes that the job of `record` had saved this step.
    pub fn note(&mut self, id: &JobId, record: &JobRecord, saved_step: u64) {
        keep_latest(&mut self.present, [(id, &ListedJob::new(record, saved_step))].into_iter());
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
    !was_deleted(listed)
        && record.is_none_or(|record| !is_deleted(record) && record.saved_step() < listed.saved_step)
}

fn was_deleted(listed: &ListedJob) -> bool {
    matches!(listed.order, Some((_, DesiredState::Delete)))
}

fn is_deleted(record: &JobRecord) -> bool {
    record.submission.desired_state == DesiredState::Delete
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::record_at;

    #[test]
    fn a_job_that_is_lost_twice_is_listed_with_its_last_generation() {
        let (id, mut list): (JobId, _) = ("j".parse().unwrap(), JobList::default());
        for (step, generation) in [(50, 3), (10, 7)] {
            let record = JobRecord { generation, ..record_at(step) };
            for records in [JobRecords::from([(&id, &record)]), JobRecords::new()] {
                list = list.next(&records, &BTreeMap::new(), &JobList::default());
            }
        }
        assert_eq!(list.lost_generation(&id), 7);
        // It is restored at the step that was listed, so that it no longer counts as lost.
        let restored = JobRecord { generation: 1, ..record_at(50) };
        for _ in 0..2 {
            list = list.next(&JobRecords::from([(&id, &restored)]), &BTreeMap::new(), &JobList::default());
        }
        assert_eq!((list.generation(&id), list.lost_generation(&id)), (1, 7));
    }
}
