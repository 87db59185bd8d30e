//! The manifests with which a restored job begins. They have its id and its submission in this pool, so no archive has them yet.
//!
//! Invariant: manifests that are made again count only if the last has the hash that the job's record names.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::FutureExt;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{JobView, Leader, Marks, Submission};

use crate::plan::Plan;
use crate::restore::Admit;
use crate::{ArchiveError, Archiver, Restore};

pub(crate) struct Renaming<'a> {
    id: &'a JobId,
    /// It replaces the one in the archived manifests, which this pool has not admitted.
    submission: Bytes,
    /// The new name of each manifest so far. Renaming changes a manifest's content, and so its hash.
    names: BTreeMap<FileId, FileId>,
}

impl<'a> Renaming<'a> {
    pub fn new(id: &'a JobId, submission: &Submission) -> Self {
        Self { id, submission: submission.for_first_manifests(), names: BTreeMap::new() }
    }

    /// Gives the file of the `manifest` that was named `old`. Those that it lists must have come before.
    pub fn apply_to(&mut self, old: &FileId, manifest: &mut Manifest) -> File {
        let rename = |file: &mut FileId| match self.names.get(file) {
            Some(renamed) => file.clone_from(renamed),
            None => file.job = self.id.clone(),
        };
        manifest.shards.iter_mut().map(|shard| &mut shard.file).for_each(rename);
        manifest.history_files_mut().for_each(rename);
        manifest.previous.iter_mut().chain(&mut manifest.kept).for_each(rename);
        manifest.rollback_steps.clear();
        manifest.submission = self.submission.clone();
        let file = manifest.to_file(self.id.clone(), old.generation);
        self.names.insert(old.clone(), file.id().clone());
        file
    }
}

impl Archiver {
    /// Makes again the manifests that the restore of `job` wrote. There are none if the archive no longer has what that read.
    pub(crate) async fn first_manifests(
        &self,
        leader: &Leader,
        job: &JobView,
        asked: &Restore,
        admit: Admit<'_>,
    ) -> Result<Vec<File>, ArchiveError> {
        let Some(first) = job.submission.initial_step.as_ref().map(|it| &it.manifest) else {
            return Ok(Vec::new());
        };
        // Each index may have cut the history before that step into other files, and the restore began from the newest of its time.
        let catalog = self.archive.catalog(&asked.archived).await?;
        let others = catalog
            .indices
            .keys()
            .filter(|name| name.step >= first.step)
            .map(|name| Some(format!("{name}.json")));
        for index in Vec::from_iter([asked.index.clone()].into_iter().chain(others)) {
            let asked = Restore { step: Some(first.step), index, ..asked.clone() };
            let plan = match self.archive.plan(&asked, true).boxed().await {
                Err(ArchiveError::Pool(_)) => continue,
                plan => plan?,
            };
            if let Some(files) = self.manifests_up_to(first, leader, job, &plan, admit).boxed().await? {
                return Ok(files);
            }
        }
        Ok(Vec::new())
    }

    /// The manifests that a restore by `plan` writes, if they end with `first`.
    async fn manifests_up_to(
        &self,
        first: &FileId,
        leader: &Leader,
        job: &JobView,
        plan: &Plan,
        admit: Admit<'_>,
    ) -> Result<Option<Vec<File>>, ArchiveError> {
        let mut archived = Vec::new();
        for name in Vec::from_iter(plan.manifest.earlier()) {
            if let Some(file) = plan.read(&self.archive, name, true).await? {
                archived.push((name, Manifest::from_file(&file)?.with_whole_forms(name, |_| true)));
            }
        }
        archived.push((&plan.index.manifest, plan.manifest.clone()));
        let submissions = self.possible_submissions(leader, job, plan, admit).boxed().await?;
        let mut attempts = submissions.into_iter().map(|submission| {
            let mut renaming = Renaming { id: &job.id, submission, names: BTreeMap::new() };
            Vec::from_iter(
                archived.iter().map(|(name, manifest)| renaming.apply_to(name, &mut manifest.clone())),
            )
        });
        Ok(attempts.find(|files| files.last().is_some_and(|it| it.id() == first)))
    }

    /// What the first manifests of `job` may have held. The archive, the pool and the job may each have changed since.
    async fn possible_submissions(
        &self,
        leader: &Leader,
        JobView { submission: ours, .. }: &JobView,
        Plan { catalog, index, manifest, .. }: &Plan,
        admit: Admit<'_>,
    ) -> Result<BTreeSet<Bytes>, ArchiveError> {
        let mut indices = vec![index.clone()];
        let later = catalog.indices.keys().filter(|name| name.step >= manifest.step);
        for (lineage, step) in BTreeSet::from_iter(later.map(|name| (name.lineage, name.step))) {
            indices
                .extend(self.archive.entries(catalog, lineage, step).await?.into_iter().map(|it| it.index));
        }
        let mut possible = BTreeSet::new();
        for index in indices {
            let mut first = self.first_submission(leader, &index, manifest.step, admit);
            first.is_restored_from_newest = ours.is_restored_from_newest;
            first.submitted_at = ours.submitted_at;
            for job in [&first.job, &ours.job] {
                for marks in [first.marks.clone(), ours.marks.clone(), Marks::default()] {
                    possible.insert(
                        Submission { job: job.clone(), marks, ..first.clone() }.for_first_manifests(),
                    );
                }
            }
        }
        Ok(possible)
    }
}
