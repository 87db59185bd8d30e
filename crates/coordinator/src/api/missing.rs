//! Which of a job's files the disks lack: those to be put back from elsewhere, and those of a deleted job.

use std::time::Duration;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};

use crate::api::leader::{Leader, LeaderError, no_such_job};
use crate::jobs::restore::read_manifest;
use crate::term::{Event, Pin};

const REMOVAL_POLL: Duration = Duration::from_millis(200);

/// While this lives, the job's saved step stays on the disks.
pub struct Missing {
    /// The files of which no present host has a good copy. What a missing manifest names is not among them.
    pub files: Vec<FileId>,
    /// Whether every host of the pool has answered.
    pub are_lost: bool,
    _pin: Pin,
}

impl Leader {
    /// Asks the hosts for every file that the job's manifests name.
    pub async fn missing_files(&self, id: &JobId) -> Result<Missing, LeaderError> {
        let (saved, _pin) = {
            let state = self.term.state();
            let entry = state.jobs.get(id).ok_or_else(|| no_such_job(id))?;
            (entry.record.saved.clone(), entry.pin())
        };
        let inventory = self.term.inventory(Some(id)).await;
        let is_missing = |file: &&FileId| inventory.holders(file).intact.is_empty();
        let mut files = Vec::new();
        if let Some(saved) = saved {
            match read_manifest(&inventory, &saved.manifest).await {
                Err(_) => files.push(saved.manifest),
                Ok(newest) => {
                    files.extend(newest.files().filter(is_missing).cloned());
                    for earlier in Vec::from_iter(newest.earlier()) {
                        match read_manifest(&inventory, earlier).await {
                            Err(_) => files.push(earlier.clone()),
                            Ok(manifest) => files.extend(manifest.shard_files().filter(is_missing).cloned()),
                        }
                    }
                }
            }
        }
        files.sort();
        files.dedup();
        Ok(Missing { files, are_lost: inventory.hosts.len() >= inventory.pool_size, _pin })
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
