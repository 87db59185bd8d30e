//! Taking in a job that was saved by another pool.
//!
//! Invariant: the job's record appears only once every file that its manifest names has all its copies.
//! Until then the files belong to no job, so nothing adopts or collects them, and a second try reuses them.

use trimtab_store::{
    JobId,
    files::{File, FileId},
    saved::Manifest,
};

use super::{
    Card, JobView, Leader, LeaderError,
    jobs::{JobRecord, Saved},
    survey::Survey,
};

impl Leader {
    /// Whether no job, deleted or not, has had this id.
    pub fn is_unused(&self, id: &JobId) -> bool {
        !self.term.state.lock().jobs.contains_key(id)
    }

    /// Stores one file of a job that [`Leader::import`] is about to add.
    pub async fn import_file(&self, file: &File, copies: usize) -> Result<(), LeaderError> {
        let mut survey = Survey::of_hosts(&self.term);
        // Copies go to the first hosts that will do, so each file starts at a host of its own.
        let first =
            u16::from_le_bytes(*file.id().hash().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let first = usize::from(first) % survey.hosts.len().max(1);
        survey.hosts.rotate_left(first);
        match survey.replicate(file.id(), Some(file), copies).await.len() {
            stored if stored < copies => Err(LeaderError::Unavailable(format!(
                "only {stored} of {copies} hosts could store {}",
                file.id()
            ))),
            _ => Ok(()),
        }
    }

    /// Adds a job whose saved step is `manifest`. Every file of it must have been imported.
    pub async fn import(
        &self,
        card: Card,
        name: &FileId,
        manifest: &Manifest,
    ) -> Result<JobView, LeaderError> {
        let id = &name.job;
        self.change(id, |record| {
            if record.is_some() {
                return Err(LeaderError::Conflict(format!("the id {id} was taken meanwhile")));
            }
            let mut record = JobRecord::new(card);
            record.epoch = name.epoch;
            record.saved = Some(Saved { manifest: name.clone(), digest: manifest.digest().to_string() });
            Ok(Some(record))
        })
        .await?;
        self.job(id)
    }
}
