//! Removing from the archive what a new index has replaced.
//!
//! Invariants:
//! - An index is replaced only by one that gives all that it gives. Any other stays, with its files.
//! - Nothing is removed once another writer's index is the newest.
//! - A file that no index leads to may be part of another pool's copy in progress, so it stays for a day unless a
//!   client has asked for the update. Such a writer finds it missing before it writes its index, and copies it again.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use object_store::ObjectStoreExt;
use object_store::path::Path;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{LeaderError, SavedStep};

use super::{Archive, ArchiveError, Files, file_path, index_path, keeps};

pub(super) const LEFTOVERS_STAY: Duration = Duration::from_secs(24 * 3600);

impl Archive {
    /// What may be removed once `saved`, whose files are `named` and lack those that are `lost`, has its index. The
    /// indices come first. Fails if that index would overwrite one that must stay.
    pub(super) async fn replaced_by(
        &self,
        saved: &SavedStep,
        named: &Files,
        lost: &BTreeSet<FileId>,
        leftovers_stay: Duration,
    ) -> Result<Vec<Path>, ArchiveError> {
        let (id, ours) = (&saved.manifest_id().job, saved.manifest());
        let (mut paths, mut replaced, mut staying) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for step in self.steps(id).await? {
            let is_replaced = match self.index(id, step).await {
                Err(error) if error.is_missing_or_damaged() => true,
                index => {
                    let index = index?;
                    let (files, kept) = self.led_to(&index.manifest_id()?, named).await?;
                    let own = Some(step).filter(|&step| index.submission.keeps(step));
                    // A lost file may have taken in the history of files that the archive still has.
                    let has_more_history = index.manifest_id()? != *saved.manifest_id()
                        && lost.iter().any(|file| !index.lacks(file) && first_step(ours, file) <= step);
                    let is_replaced = step <= ours.step
                        && !has_more_history
                        && kept.into_iter().chain(own).all(|step| keeps(ours, step));
                    if step == ours.step && !is_replaced {
                        let why = format!(
                            "the archive has step {step} of job {id} already, with more than this pool has"
                        );
                        return Err(LeaderError::Conflict(why).into());
                    }
                    if is_replaced { &mut replaced } else { &mut staying }.extend(files);
                    is_replaced
                }
            };
            paths.extend((is_replaced && step < ours.step).then(|| index_path(id, step)));
        }
        for (file, object) in self.listing(id).await? {
            let age = SystemTime::from(object.last_modified).elapsed().unwrap_or_default();
            let is_spent = replaced.contains(&file) || file.step < ours.step && age >= leftovers_stay;
            if is_spent && !named.contains_key(&file) && !staying.contains(&file) {
                paths.push(file_path(&file));
            }
        }
        Ok(paths)
    }

    /// The files that the manifest `name` leads to, and the steps that it keeps. It leaves out the state of the earlier
    /// steps that are `named` too.
    async fn led_to(&self, name: &FileId, named: &Files) -> Result<(Vec<FileId>, Vec<u64>), ArchiveError> {
        let mut files = vec![name.clone()];
        let Some(newest) = self.manifest_if_intact(name).await? else { return Ok((files, Vec::new())) };
        for earlier in Vec::from_iter(newest.earlier().filter(|earlier| !named.contains_key(earlier))) {
            files.push(earlier.clone());
            if let Some(manifest) = self.manifest_if_intact(earlier).await? {
                files.extend(manifest.with_whole_forms(earlier, |_| true).shard_files().cloned());
            }
        }
        let kept = newest.kept.iter().map(|kept| kept.step).collect();
        files.extend(newest.with_whole_forms(name, |_| true).files().cloned());
        Ok((files, kept))
    }

    /// Removes the `replaced` paths, provided that the newest index still leads to `manifest`.
    pub(super) async fn retire(&self, manifest: &FileId, replaced: Vec<Path>) -> Result<(), ArchiveError> {
        let Some(newest) = self.newest_index(&manifest.job).await? else { return Ok(()) };
        if newest.manifest_id()? != *manifest {
            return Ok(());
        }
        for path in replaced {
            match self.objects.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }
}

/// The first step whose history may be in `file`.
fn first_step(manifest: &Manifest, file: &FileId) -> u64 {
    let segment = manifest.records.iter().chain(&manifest.drops).find(|segment| segment.file == *file);
    segment.map_or(1, |segment| segment.first_step)
}
