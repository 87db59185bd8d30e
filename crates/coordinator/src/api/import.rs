//! Imports a job that another pool saved. A fork is added in the same way.
//!
//! Invariants:
//! - The job's record is created only once an inventory, taken after the last file was written, shows that every file has
//!   all its copies on hosts that are not draining and have no notice.
//! - No host that has a file of an import is drained while that import runs.
//! - No job begins under a uid while any disk may have files of an import whose names would prove later steps of it. So
//!   only one import at a time has an id, and a restore that is given up spends its uid.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OwnedRwLockReadGuard;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, disk_margin};
use trimtab_checkpoint::saved::{Manifest, proven_step};

use crate::api::leader::{Leader, too_few_disks};
use crate::api::sequencer::Subject;
use crate::api::view::JobView;
use crate::cause::{NAMED_HOSTS_MAX, name_some};
use crate::error::LeaderError;
use crate::inventory::{Inventory, Preferences};
use crate::record::{JobRecord, Saved, Submission};
use crate::state::Event;
use crate::state::register::Change;
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::jobs::records;
use crate::tasks::register;
use crate::tasks::repair::ensure::ensure;

/// While this lives, what an import has written so far stays on the disks.
pub struct Importing(#[expect(dead_code, reason = "only its lifetime matters")] OwnedRwLockReadGuard<()>);

/// The ids that imports have reserved.
pub(super) type ReservedIds = Arc<Mutex<BTreeSet<JobId>>>;

/// While this lives, no other import has the same id.
pub struct Reservation(ReservedIds, JobId);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Leader {
    /// Whether no job, deleted or not, has had this id.
    pub fn is_unused(&self, id: &JobId) -> bool {
        !self.term.state().jobs.contains_key(id)
    }

    /// Call this before the first [`Leader::import_file`], and keep the result until [`Leader::import`] has returned.
    /// No file may pass for a later saved step than `step`, which is 0 for a fork.
    pub async fn begin_import(&self, id: &JobId, step: u64) -> Result<Importing, LeaderError> {
        let importing = Importing(self.term.imports.clone().read_owned().await);
        self.note_import(id, step).await?;
        Ok(importing)
    }

    /// Lets an import that has begun go on with `step`.
    pub async fn note_import(&self, id: &JobId, step: u64) -> Result<(), LeaderError> {
        self.check_may_change(id)?;
        if self.term.state().register.is_abandoned(id) {
            return Err(LeaderError::Unavailable(format!(
                "an earlier restore has just given up the id {id}; ask again"
            )));
        }
        // Existing files may be newer than the archive's, and the sweep could not tell them from imported
        // ones.
        let has_no_files = self.term.inventory(Some(id)).await.jobs.is_empty();
        let is_listed = self.term.state().register.imports().contains(id);
        if has_no_files || is_listed {
            if !is_listed {
                self.term.own_imports.lock().insert(id.clone());
            }
            self.term.handle(Event::Register(Change::ImportBegins(id, step)));
        }
        // Files that no confirmed revision knows of would be swept by nobody.
        register::publish_surely(&self.term).await?.then_some(()).ok_or_else(too_few_disks)?;
        // A submission may have been on its way to the store. Any later one waits for this import.
        records::settle(&self.term, id).await;
        if !self.is_unused(id) {
            return Err(LeaderError::Unavailable(format!("the id {id} was taken meanwhile")));
        }
        Ok(())
    }

    /// Reserves `id` for an import at `step`. Fails while another import has it, or has left files that would prove later steps.
    pub async fn reserve_id(&self, id: &JobId, step: u64) -> Result<Reservation, LeaderError> {
        if !self.reserved_ids.lock().insert(id.clone()) {
            return Err(LeaderError::Unavailable(format!(
                "a restore or a fork is under way with the id {id}"
            )));
        }
        let reservation = Reservation(self.reserved_ids.clone(), id.clone());
        let inventory = self.term.inventory(Some(id)).await;
        // A host that is away may have the only ones.
        if self.term.state().register.imported_step(id) > step {
            self.check_no_import(id)?;
        }
        let proven = proven_step(inventory.files(id));
        if proven <= step {
            return Ok(reservation);
        }
        Err(LeaderError::Conflict(format!(
            "the hosts' disks have parts of a lost job with the id {id}, which had saved step {proven}; choose another id, with --id"
        )))
    }

    /// Fails while an import under this id is running, or has been cut short and may still have files on some disk.
    pub(super) fn check_no_import(&self, id: &JobId) -> Result<(), LeaderError> {
        let state = self.term.state();
        if !state.register.imports().contains(id) {
            return Ok(());
        }
        self.term.repair.notify_one();
        let advice = match state.hosts.iter().find(|(_, host)| host.session.is_none()) {
            Some((host, _)) => {
                format!("; that needs host {host}, so start it, forget it, or choose another id")
            }
            None => String::new(),
        };
        Err(LeaderError::Unavailable(format!(
            "a restore or a fork has begun under the id {id}, which is free only once its files have been removed{advice}"
        )))
    }

    /// Fails, with the cause, if the hosts cannot take `copies` of files of these `sizes` under `id`.
    pub async fn check_can_import(
        &self,
        id: &JobId,
        sizes: Vec<u64>,
        copies: usize,
    ) -> Result<(), LeaderError> {
        let bytes: u64 = sizes.iter().sum();
        let inventory = self.term.inventory(Some(id)).await;
        // An earlier attempt may have left some of the files.
        let mut available_bytes = Vec::from_iter(inventory.hosts.iter().map(|host| host.free_bytes));
        for file in inventory.files(id) {
            for host in inventory.holders(file).intact {
                available_bytes[host] = available_bytes[host].saturating_add(file.bytes);
            }
        }
        let lasting = inventory.hosts.iter().zip(available_bytes).filter(|(host, _)| !host.draining);
        let available_bytes = Vec::from_iter(lasting.map(|(_, it)| it));
        // No host takes two copies of a file. The second margin is for what a host counts twice while it is written.
        let rooms = Vec::from_iter(available_bytes.iter().map(|&it| (it - 2 * disk_margin(it)).min(bytes)));
        let room_bytes: u64 = rooms.iter().sum();
        let mut why = if rooms.len() < copies {
            format!("the job needs {copies} hosts for its copies, and only {} can take files", rooms.len())
        } else if room_bytes < bytes.saturating_mul(copies as u64) {
            format!(
                "the job does not fit: its {copies} copies need {} MiB, and the hosts' disks have room for {} MiB of those",
                bytes.saturating_mul(copies as u64).div_ceil(1 << 20),
                room_bytes >> 20
            )
        } else if let Some(size) = size_without_places(sizes, &available_bytes, copies) {
            format!(
                "the job does not fit: too few disks have room for {copies} copies of its files of {} KiB and more",
                size >> 10
            )
        } else {
            return Ok(());
        };
        let state = self.term.state();
        let unusable = state.hosts.iter().filter_map(|(id, host)| match inventory.host(id) {
            _ if host.draining => Some(format!("host {id} is draining")),
            None => Some(format!("host {id} does not answer")),
            Some(_) => None,
        });
        let unusable = Vec::from_iter(unusable);
        if !unusable.is_empty() {
            why += &format!(" ({})", name_some(unusable.into_iter(), NAMED_HOSTS_MAX));
        }
        why += if rooms.len() < copies {
            "; add a host, or return one to service"
        } else {
            "; delete a job, or add a host"
        };
        let draining = state.hosts.values().filter(|host| host.draining).count();
        let may_change = state.hosts.is_empty() || rooms.len() + draining < inventory.pool_size;
        Err(if may_change { LeaderError::Unavailable(why) } else { LeaderError::Conflict(why) })
    }

    /// Stores one file of a job that [`Leader::import`] is about to add.
    pub async fn import_file(&self, file: &File, copies: usize) -> Result<(), LeaderError> {
        let inventory = self.term.present_hosts();
        match Self::spread_copies(&inventory, file, copies).await {
            holders if inventory.are_too_few(&holders, copies) => {
                Err(too_few(holders.len(), copies, file.id()))
            }
            _ => Ok(()),
        }
    }

    /// Likewise for a job that is safe elsewhere, and so takes of a disk's reserve only if no other has room, and never all.
    pub async fn import_file_if_room(&self, file: &File, copies: usize) -> Result<(), LeaderError> {
        let mut inventory = self.term.present_hosts().sparing_reserves();
        // Only a few hosts are tried, so those that are known to be full must come last.
        for host in &mut inventory.hosts {
            if let Some(known) = self.term.state().hosts.get(&host.peer.id) {
                (host.free_bytes, host.listed_bytes) =
                    (known.free_bytes.unwrap_or(u64::MAX), known.stored_bytes);
            }
        }
        let (id, intact) = (file.id(), Self::spread_copies(&inventory, file, copies).await);
        if !inventory.are_too_few(&intact, copies) {
            return Ok(());
        }
        inventory.jobs.entry(id.job.clone()).or_default().entry(id.clone()).or_default().intact = intact;
        let inventory = inventory.sparing_margins();
        match Self::spread_copies(&inventory, file, copies).await {
            holders if inventory.are_too_few(&holders, copies) => Err(LeaderError::Unavailable(format!(
                "{}; the others lack the room, or did not answer",
                too_few(holders.len(), copies, id)
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the holders.
    async fn spread_copies(inventory: &Inventory, file: &File, copies: usize) -> Vec<usize> {
        let first =
            u16::from_le_bytes(*file.id().hash().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let preferences = Preferences { first: first.into(), ..Preferences::default() };
        inventory.replicate_with(file.id(), Some(file), copies, preferences).await
    }

    /// Adds a job whose saved step is `manifest`. Every file of it must have been imported, except those
    /// that were `lost` before.
    pub async fn import(
        &self,
        submission: Submission,
        name: &FileId,
        manifest: &Manifest,
        lost: &BTreeSet<FileId>,
        copies: usize,
    ) -> Result<JobView, LeaderError> {
        let id = &name.job;
        let racks = self.term.state().min_racks_to_import(&submission.job.spec).min(copies);
        self.complete_copies(name, manifest, lost, (copies, racks)).await?;
        // A later leader may have swept the files away.
        self.confirm().await?;
        self.change(id, Subject::JobFile, |record| {
            if record.is_some() {
                return Err(LeaderError::Conflict(format!("the id {id} was taken meanwhile")));
            }
            let initial_step = Some(Saved { manifest: name.clone(), digest: manifest.digest().to_string() });
            Ok(Some(JobRecord::new(Submission { initial_step, ..submission })))
        })
        .await?;
        // From this revision on, no leader sweeps the files away.
        register::publish_surely(&self.term).await?;
        self.job(id)
    }

    /// Hosts may have left, begun to drain or got a notice since the first files were written.
    async fn complete_copies(
        &self,
        name: &FileId,
        newest: &Manifest,
        lost: &BTreeSet<FileId>,
        (copies, racks): (usize, usize),
    ) -> Result<(), LeaderError> {
        let inventory = self.term.fencing_inventory(Some(&name.job)).await;
        let mut files = BTreeSet::from_iter(newest.files().chain(newest.earlier()).chain([name]).cloned());
        for earlier in Vec::from_iter(newest.earlier().filter(|earlier| !lost.contains(earlier))) {
            let manifest = read_manifest(&inventory, earlier).await;
            files.extend(manifest.map_err(|_| too_few(0, copies, earlier))?.shard_files().cloned());
        }
        let files = Vec::from_iter(files.into_iter().filter(|file| !lost.contains(file)));
        let rule = inventory.rule(copies).in_racks(racks);
        let completed = ensure(&self.term, &inventory, &name.job, &files, rule).await;
        completed.map(drop).map_err(|(file, stored)| match stored >= copies && racks > 1 {
            true => LeaderError::Unavailable(format!(
                "{file} needs copies in {racks} racks (save.min_racks), one of them on a stable host; start a host in another rack"
            )),
            false => too_few(stored, copies, file),
        })
    }
}

/// A size such that the disks cannot take enough of the files that are at least as large, although each took the smallest.
fn size_without_places(mut sizes: Vec<u64>, available_bytes: &[u64], copies: usize) -> Option<u64> {
    sizes.sort_unstable();
    let ends = Vec::from_iter(sizes.iter().scan(0, |sum, size| {
        *sum += size;
        Some(*sum)
    }));
    let lacks_places = |&first: &usize| {
        let start = ends[first] - sizes[first];
        let places =
            |&bytes: &u64| ends[first..].partition_point(|end| end - start <= bytes - disk_margin(bytes));
        available_bytes.iter().map(places).sum::<usize>() < copies * (sizes.len() - first)
    };
    // Most files have one of a few sizes.
    let firsts = (0..sizes.len()).filter(|&it| it == 0 || sizes[it - 1] < sizes[it]);
    firsts.rev().find(lacks_places).map(|first| sizes[first])
}

/// The request is sent again, and then writes the file again.
pub(super) fn too_few(stored: usize, copies: usize, file: &FileId) -> LeaderError {
    if stored >= copies {
        return LeaderError::Unavailable(format!("only spot hosts could store {file}"));
    }
    LeaderError::Unavailable(format!("only {stored} of {copies} hosts could store {file}"))
}

#[cfg(test)]
mod tests {
    use super::size_without_places;

    #[test]
    fn no_file_is_divided_among_disks() {
        assert_eq!(size_without_places(vec![1, 9], &[60, 8, 8], 2), Some(9));
        assert_eq!(size_without_places(vec![1, 9], &[60, 9, 1], 2), None);
        assert_eq!(size_without_places(vec![4, 4, 4], &[u64::MAX, 7, 7], 2), Some(4));
        assert_eq!(size_without_places(vec![4, 4, 4], &[8, 8, 8], 2), None);
    }

    /// A known issue. The largest file leaves no room for another on either disk.
    #[test]
    #[should_panic(expected = "it passes the check")]
    fn a_restore_that_fits_only_by_its_sum_and_its_count_is_refused_at_once() {
        assert!(size_without_places(vec![6, 3, 3, 3], &[8, 7], 1).is_some(), "it passes the check");
    }
}
