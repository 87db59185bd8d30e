//! The check of every removal: no node may take away a copy that a committed manifest still needs.
//!
//! A saved step needs its manifest, all that this names, and the state of the previous step and of the kept ones. Only a
//! copy beyond `save.copies` may go. The check reads the store and the disks, and shares no code with the repairer.
//!
//! No system can know that a disk was emptied while its order to remove was on the way. So a copy still counts if it was
//! read within the last second, and a script has destroyed it since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::Value;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{DesiredState, Submission};

use super::disk::Drive;
use super::store::Store;
use crate::nemesis::Recorder;

/// How long a removal may be on its way after the other copies were read.
const UNDER_WAY_MS: u64 = 1000;

/// What a job's record says.
struct Saved {
    manifest: FileId,
    copies: usize,
}

impl Saved {
    /// `None` if the job has saved nothing, or is deleted.
    fn of(record: &[u8]) -> Option<Self> {
        let mut record: Value = serde_json::from_slice(record).ok()?;
        let manifest = serde_json::from_value(record["saved"]["manifest"].take()).ok()?;
        let Submission { job, desired_state, .. } =
            serde_json::from_value(record["card"].take()).expect("a record has a submission");
        (desired_state != DesiredState::Delete).then_some(Self { manifest, copies: job.spec.save.copies })
    }
}

/// What one manifest names.
struct Named {
    state: BTreeSet<FileId>,
    history: BTreeSet<FileId>,
    earlier: Vec<FileId>,
}

/// Remembers what it has parsed, since every save removes files.
#[derive(Default)]
pub(super) struct Removals {
    records: BTreeMap<JobId, (Bytes, Option<Arc<Saved>>)>,
    manifests: BTreeMap<FileId, Arc<Named>>,
}

impl Removals {
    /// Says what is wrong with the removal of `name` that has just happened, if anything is.
    pub fn judge(
        &mut self,
        name: &str,
        now_ms: u64,
        store: &Store,
        drives: &[Arc<Mutex<Drive>>],
        recorder: &Recorder,
    ) -> Option<String> {
        let file = FileId::parse(name)?;
        let saved = self.saved(&file.job, store)?;
        let left = drives.iter().filter(|drive| drive.lock().file(name).is_some()).count();
        let since_ms = now_ms.saturating_sub(UNDER_WAY_MS);
        let just_lost =
            drives.iter().filter(|it| it.lock().was_destroyed_after_a_read(name, since_ms)).count();
        if left + just_lost.max(recorder.destroyed_copies(name)) >= saved.copies {
            return None;
        }
        let newest = self.named(&saved.manifest, drives);
        let earlier = newest.iter().flat_map(|newest| &newest.earlier).filter(|it| it.step >= file.step);
        let needing = [&saved.manifest].into_iter().chain(earlier).find(|&manifest| {
            *manifest == file || self.named(manifest, drives).is_some_and(|it| it.state.contains(&file))
        });
        let has_history = newest.as_ref().is_some_and(|newest| newest.history.contains(&file));
        let step = needing.or(has_history.then_some(&saved.manifest))?.step;
        Some(format!("a removal left {left} copies of {name}, which step {step} needs"))
    }

    /// A store that has gone back does not say what is committed, so nothing is judged until it has caught up.
    fn saved(&mut self, job: &JobId, store: &Store) -> Option<Arc<Saved>> {
        let key = format!("jobs/{job}");
        let record = store.table.get(&key)?;
        if self.records.get(job).is_none_or(|(parsed, _)| parsed != record) {
            self.records.insert(job.clone(), (record.clone(), Saved::of(record).map(Arc::new)));
        }
        self.records[job].1.clone().filter(|saved| Some(&saved.manifest.step) >= store.newest_steps.get(&key))
    }

    fn named(&mut self, id: &FileId, drives: &[Arc<Mutex<Drive>>]) -> Option<Arc<Named>> {
        if !self.manifests.contains_key(id) {
            let name = id.to_string();
            let file = drives.iter().find_map(|drive| File::checked(id, drive.lock().file(&name)?))?;
            let manifest = Manifest::from_file(&file).ok()?;
            let named = Named {
                state: manifest.shard_files().cloned().collect(),
                history: manifest.history_files().cloned().collect(),
                earlier: manifest
                    .kept
                    .iter()
                    .chain(&manifest.previous)
                    .chain(&manifest.rollback_steps)
                    .cloned()
                    .collect(),
            };
            self.manifests.retain(|known, _| {
                known.job != id.job || known.step >= id.step || named.earlier.binary_search(known).is_ok()
            });
            self.manifests.insert(id.clone(), named.into());
        }
        self.manifests.get(id).cloned()
    }
}
