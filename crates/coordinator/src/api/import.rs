//! Imports a job that another pool saved. A fork is added in the same way.
//!
//! Invariant: the job's record is created only once every file that its manifest names has all its copies.

use tokio::sync::OwnedRwLockReadGuard;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;

use crate::api::leader::{Leader, LeaderError};
use crate::api::view::JobView;
use crate::record::{JobRecord, Saved, Submission};
use crate::register::{self, Change};
use crate::term::Event;

/// While this lives, what an import has written so far stays on the disks.
pub struct Importing(#[expect(dead_code, reason = "only its lifetime matters")] OwnedRwLockReadGuard<()>);

impl Leader {
    /// Whether no job, deleted or not, has had this id.
    pub fn is_unused(&self, id: &JobId) -> bool {
        !self.term.state().jobs.contains_key(id)
    }

    /// Call this before the first [`Leader::import_file`], and keep the result until [`Leader::import`] has returned.
    pub async fn begin_import(&self, id: &JobId) -> Result<Importing, LeaderError> {
        let importing = Importing(self.term.imports.clone().read_owned().await);
        self.check_may_change(id)?;
        // Existing files may be newer than the archive's, and the sweep could not tell them from imported
        // ones.
        if self.term.inventory(Some(id)).await.jobs.is_empty() {
            self.term.handle(Event::Register(Change::ImportBegins(id)));
        }
        register::publish(&self.term).await?;
        Ok(importing)
    }

    /// Stores one file of a job that [`Leader::import`] is about to add.
    pub async fn import_file(&self, file: &File, copies: usize) -> Result<(), LeaderError> {
        let mut inventory = self.term.present_hosts();
        // Copies go to the first suitable hosts, so the list is rotated for each file to spread the load.
        let first =
            u16::from_le_bytes(*file.id().hash().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let first = usize::from(first) % inventory.hosts.len().max(1);
        inventory.hosts.rotate_left(first);
        match inventory.replicate(file.id(), Some(file), copies).await.len() {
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
        submission: Submission,
        name: &FileId,
        manifest: &Manifest,
    ) -> Result<JobView, LeaderError> {
        let id = &name.job;
        self.change(id, |record| {
            if record.is_some() {
                return Err(LeaderError::Conflict(format!("the id {id} was taken meanwhile")));
            }
            let initial_step = Some(Saved { manifest: name.clone(), digest: manifest.digest().to_string() });
            Ok(Some(JobRecord::new(Submission { initial_step, ..submission })))
        })
        .await?;
        self.job(id)
    }
}
