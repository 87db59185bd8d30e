//! Taking in a job that was saved by another pool.
//!
//! Invariants:
//! - The job's record appears only once every file that its manifest names has all its copies.
//! - Files with no record and no submission are removed only if the register says that an import wrote them, so that the
//!   archive has them too. Any others may be the last of a job whose store and submissions were lost, and they stay.

use tokio::sync::{OwnedRwLockReadGuard, RwLockWriteGuard};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

use super::{
    JobView, Leader, LeaderError, Submission, election,
    inventory::Inventory,
    jobs::{JobRecord, Saved},
    register,
    term::{State, Term},
};

/// While this lives, what an import has written so far stays on the disks.
pub struct Importing(#[expect(dead_code, reason = "only its lifetime matters")] OwnedRwLockReadGuard<()>);

impl Leader {
    /// Whether no job, deleted or not, has had this id.
    pub fn is_unused(&self, id: &JobId) -> bool {
        !self.term.state.lock().jobs.contains_key(id)
    }

    /// Call this before the first [`Leader::import_file`], and keep the result until [`Leader::import`] has returned.
    pub async fn begin_import(&self, id: &JobId) -> Result<Importing, LeaderError> {
        let importing = Importing(self.term.imports.clone().read_owned().await);
        self.check_may_change(id)?;
        // Files that are there already may be later than the archive's, and the sweep could not tell them apart.
        if Inventory::take(&self.term, Some(id)).await.jobs.is_empty() {
            self.term.state.lock().register.imports.insert(id.clone());
        }
        register::publish(&self.term).await?;
        Ok(importing)
    }

    /// Stores one file of a job that [`Leader::import`] is about to add.
    pub async fn import_file(&self, file: &File, copies: usize) -> Result<(), LeaderError> {
        let mut inventory = Inventory::of_hosts(&self.term);
        // Copies go to the first hosts that will do, so each file starts at a host of its own.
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
            let mut record = JobRecord::new(submission);
            record.generation = name.generation;
            record.saved = Some(Saved { manifest: name.clone(), digest: manifest.digest().to_string() });
            Ok(Some(record))
        })
        .await?;
        self.job(id)
    }
}

/// The right to remove what imports that were cut short have left. No import runs while it lives.
pub(super) struct Sweep<'a> {
    term: &'a Term,
    _no_import: RwLockWriteGuard<'a, ()>,
}

impl<'a> Sweep<'a> {
    /// `None` if there is nothing to sweep, or an import is under way.
    pub fn begin(term: &'a Term) -> Option<Self> {
        let is_due = !term.state.lock().register.imports.is_empty();
        Some(Self { term, _no_import: term.imports.try_write().ok().filter(|_| is_due)? })
    }

    /// `inventory` must have been taken since the sweep began.
    pub async fn finish(self, inventory: &Inventory) {
        let leftovers: Vec<&FileId> = {
            let State { register, jobs, hosts, .. } = &mut *self.term.state.lock();
            // Until then an import may have ended well, and the store have forgotten that.
            if !register.is_settled() {
                return;
            }
            register.imports.retain(|id| {
                let has_ended =
                    jobs.contains_key(id) || inventory.files(id).any(|file| file.kind == Kind::Submission);
                !has_ended && (inventory.jobs.contains_key(id) || inventory.hosts.len() < hosts.len())
            });
            register.imports.iter().flat_map(|id| inventory.files(id)).collect()
        };
        // The next leader may be importing the same files.
        if election::is_held(&*self.term.config.store, self.term.id).await == Ok(true) {
            inventory.remove(leftovers).await;
        }
    }
}
