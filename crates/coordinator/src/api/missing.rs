//! Which of a job's files the disks lack: those to be put back from elsewhere, and those of a deleted job.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStoreError, File, FileError, FileId, Kind, Source};

use crate::api::leader::{Leader, no_such_job};
use crate::error::LeaderError;
use crate::inventory::Inventory;
use crate::state::{Event, Pin};
use crate::tasks::jobs::loadable::read_manifest;

const CHECKS_AT_ONCE: usize = 4;
const REMOVAL_POLL: Duration = Duration::from_millis(200);

/// While this lives, the job's saved step stays on the disks.
pub struct Missing {
    /// The files of which no present host has a good copy. What a missing manifest names is not among them.
    pub files: Vec<FileId>,
    /// Likewise, the files of a gradient log and the snapshots that it begins from. Whole forms can take their place.
    pub replaceable: Vec<FileId>,
    /// Whether every host of the pool has answered.
    pub are_lost: bool,
    _pin: Pin,
}

impl Leader {
    /// Asks the hosts for every file that the job's manifests name, and has them reread it until one copy is good.
    pub async fn missing_files(&self, id: &JobId) -> Result<Missing, LeaderError> {
        let (saved, _pin) = {
            let state = self.term.state();
            let entry = state.jobs.get(id).ok_or_else(|| no_such_job(id))?;
            (entry.record.saved.clone(), entry.pin())
        };
        let inventory = self.term.inventory(Some(id)).await;
        let (mut files, mut named, mut steps) = (Vec::new(), BTreeSet::new(), Vec::new());
        if let Some(saved) = saved {
            match read_manifest(&inventory, &saved.manifest).await {
                Err(_) => files.push(saved.manifest),
                Ok(newest) => {
                    named.extend(newest.history_files().cloned());
                    for earlier in Vec::from_iter(newest.earlier()) {
                        match read_manifest(&inventory, earlier).await {
                            Err(_) => files.push(earlier.clone()),
                            Ok(manifest) => {
                                steps.push((earlier.clone(), manifest, newest.kept.contains(earlier)))
                            }
                        }
                    }
                    steps.push((saved.manifest, newest, true));
                }
            }
        }
        files.extend(self.missing_of(&inventory, named).await);
        let shards = steps.iter().flat_map(|(_, manifest, _)| manifest.shard_files()).cloned().collect();
        let lost = self.missing_of(&inventory, shards).await;
        // An archive has no gradient log, so a step that has lost part of one needs its whole forms.
        let mut shards = BTreeSet::new();
        for (name, manifest, is_stored_whole) in
            steps.into_iter().filter(|it| it.1.shard_files().any(|it| lost.contains(it)))
        {
            let mut logged = inventory.chunk_sources(&manifest);
            logged.retain(|source| !source.log.is_empty());
            let is_broken = |source: &Source| source.extents().any(|extent| lost.contains(&extent.file));
            let forms = manifest.whole_forms(&name).into_iter().zip(logged).filter(|it| is_broken(&it.1));
            // The repairer would remove those of the step before the newest, which only `verify` reads.
            shards.extend(forms.filter(|_| is_stored_whole).map(|(shard, _)| shard.file));
            let whole = manifest.with_whole_forms(&name, |_| true);
            files.extend(whole.shard_files().filter(|it| lost.contains(it)).cloned());
        }
        files.extend(self.missing_of(&inventory, shards).await);
        files.sort();
        files.dedup();
        let replaceable = lost.into_iter().filter(|file| files.binary_search(file).is_err()).collect();
        Ok(Missing { files, replaceable, are_lost: inventory.is_complete(), _pin })
    }

    async fn missing_of(&self, inventory: &Inventory, files: BTreeSet<FileId>) -> BTreeSet<FileId> {
        let checks = Vec::from_iter(files.into_iter().map(|file| self.if_missing(inventory, file)));
        let outcomes: Vec<_> = stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).collect().await;
        outcomes.into_iter().flatten().collect()
    }

    /// A host lists a copy as intact until it has read it. One that the repairer has just moved, or whose host does not
    /// answer, is not known to be bad.
    async fn if_missing(&self, inventory: &Inventory, file: FileId) -> Option<FileId> {
        for host in inventory.holders(&file).intact {
            let host = &inventory.hosts[host];
            match host.gone.run_until_cancelled(self.term.files.check(&host.peer, &file)).await {
                Some(Err(FileError::Refused(_, error))) if !matches!(error, BlobStoreError::Absent) => {}
                _ => return None,
            }
        }
        Some(file)
    }

    /// Returns once no present host has any file of a deleted job but its submission.
    pub async fn await_removal(&self, id: &JobId) {
        while self.term.inventory(Some(id)).await.files(id).any(|file| file.kind != Kind::Submission) {
            self.term.repair.notify_one();
            tokio::time::sleep(REMOVAL_POLL).await;
        }
    }

    /// Stores a file that was missing, and lets its job try again.
    pub async fn put_back(&self, file: &File) -> Result<(), LeaderError> {
        let id = &file.id().job;
        let copies = self.job(id)?.submission.job.spec.save.copies;
        let stored = self.import_file(file, copies).await;
        self.term.handle(Event::Release(id));
        self.term.repair.notify_one();
        stored
    }
}
