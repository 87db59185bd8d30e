//! Writes each saved step's manifest, with the records and drop log entries of the steps since the last. Runs on rank 0.
//!
//! Invariants:
//! - Each manifest continues the one before: its history, its hash chain and its kept steps.
//! - Every step's digest covers each chunk of the state exactly once, whether or not that step is saved.

use std::{collections::BTreeMap, sync::Arc};

use blake3::Hash;
use bytes::Bytes;
use futures::future::join_all;
use trimtab_checkpoint::files::{File, FileClient, FileId, Kind};
use trimtab_checkpoint::saved::{
    Contribution, Manifest, Segment, Shard, drop_log::StepDrops, history, state_digest,
};
use trimtab_job::Job;

use trimtab_protocol::{Assignment, Fault, GenerationId};
use trimtab_train::{Chunks, NUMERICS_VERSION, StepRecord};

use crate::drop_log::Appended;

/// The files that describe one saved step.
pub(super) struct Entry {
    /// Of the steps since the previous saved one, in order.
    pub records_json: Vec<Bytes>,
    pub records: File,
    pub drops: File,
    pub manifest: File,
    /// Segments whose entries have moved into the new ones.
    pub absorbed: Vec<FileId>,
}

pub(super) struct ManifestWriter {
    job: Arc<Job>,
    generation: GenerationId,
    /// The newest manifest, and its name unless no step is saved yet.
    manifest: Manifest,
    manifest_id: Option<FileId>,
    /// The content of the segments that may yet be absorbed.
    open: BTreeMap<FileId, Bytes>,
    /// The record and the drop log entry of each step since the newest manifest.
    unsaved: Vec<(StepRecord, Bytes)>,
    /// Of the chunks after the last of those steps, by number.
    chunk_hashes: Vec<Hash>,
}

impl ManifestWriter {
    /// Continues the history from the saved step. A segment that cannot be read now is left unmerged, which
    /// only costs an extra file.
    pub async fn resume(assignment: &Assignment, files: &FileClient) -> Self {
        let head = assignment.head.as_ref();
        let segments = head.iter().flat_map(|head| &head.open_segments);
        let fetched =
            join_all(segments.map(|(id, holders)| files.fetch(id, holders)).collect::<Vec<_>>()).await;
        let fresh = || Manifest::before_first_step(NUMERICS_VERSION, assignment.job.fingerprint());
        let mut manifest = head.map_or_else(fresh, |head| head.manifest.clone());
        for (member, &times_quarantined) in assignment.members.iter().zip(&assignment.times_quarantined) {
            let joined = Contribution { after_step: manifest.step, times_quarantined };
            manifest.contributors.entry(member.id.clone()).or_insert(joined);
        }
        Self {
            job: assignment.job.clone(),
            generation: assignment.generation.clone(),
            manifest,
            manifest_id: head.map(|head| head.id.clone()),
            unsaved: Vec::new(),
            chunk_hashes: Vec::new(),
            open: fetched
                .into_iter()
                .flatten()
                .map(|file| (file.id().clone(), file.bytes().clone()))
                .collect(),
        }
    }

    /// Takes in the next step, whose `saved_at` says when it was finished, and fills in its digest.
    pub fn add_step(
        &mut self,
        mut record: StepRecord,
        drops: StepDrops,
        mut chunk_hashes: Vec<(u32, Hash)>,
    ) -> Result<(), Fault> {
        let step = self.manifest.step + self.unsaved.len() as u64 + 1;
        chunk_hashes.sort_unstable_by_key(|(index, _)| *index);
        let indices = chunk_hashes.iter().map(|(index, _)| *index);
        if record.step != step || !indices.eq(0..Chunks::of(&self.job).count()) {
            return Err(Fault::Refused(format!(
                "the hosts' chunks are not exactly the state of step {step}"
            )));
        }
        self.chunk_hashes = chunk_hashes.iter().map(|(_, hash)| *hash).collect();
        record.digest = state_digest(step, chunk_hashes).to_string();
        self.unsaved.push((record, drops.encode()));
        Ok(())
    }

    /// Describes the step that was added last. `shards` are the snapshots and gradients that were written for it,
    /// and `drop_logs` are by rank.
    pub fn write(&mut self, shards: Vec<Shard>, drop_logs: Vec<Appended>) -> Entry {
        let (last, _) = self.unsaved.last().expect("a step was added");
        let (manifest, saved_at) = (&mut self.manifest, last.saved_at);
        manifest.previous = self.manifest_id.take();
        manifest
            .kept
            .extend(manifest.previous.clone().filter(|previous| self.job.spec.save.keeps(previous.step)));
        manifest.step = last.step;
        manifest.advance(shards, std::mem::take(&mut self.chunk_hashes));
        for (rank, appended) in drop_logs.into_iter().enumerate().filter(|(_, it)| !it.files.is_empty()) {
            manifest.drop_logs.resize(manifest.drop_logs.len().max(rank + 1), Vec::new());
            let log = &mut manifest.drop_logs[rank];
            log.truncate(log.len() - appended.absorbed.len());
            log.extend(appended.files);
        }
        let (mut records_json, mut drop_entries) = (Vec::new(), Vec::new());
        for (record, drops) in self.unsaved.drain(..) {
            let record = StepRecord { saved_at, save_delay_seconds: saved_at - record.saved_at, ..record };
            let record_json = Bytes::from(serde_json::to_vec(&record).expect("plain data always encodes"));
            manifest.chain = history::extend_chain(manifest.chain, &record_json, &drops);
            records_json.push(record_json);
            drop_entries.push(drops);
        }

        let mut absorbed = Vec::new();
        let records = self.append(Kind::Records, &records_json, &mut absorbed);
        let drops = self.append(Kind::Drops, &drop_entries, &mut absorbed);
        let manifest = self.manifest.to_file(self.generation.job.clone(), self.generation.number);
        self.manifest_id = Some(manifest.id().clone());
        Entry { records_json, records, drops, manifest, absorbed }
    }

    fn append(&mut self, kind: Kind, entries: &[Bytes], absorbed: &mut Vec<FileId>) -> File {
        let Manifest { step, records, drops, .. } = &mut self.manifest;
        let previous_saved_step = *step - entries.len() as u64;
        let segments = if kind == Kind::Records { records } else { drops };
        let wanted = segments.iter().rev().take(history::to_merge(segments, entries));
        let in_hand = wanted.take_while(|segment| self.open.contains_key(&segment.file)).count();
        let merged = segments.split_off(segments.len() - in_hand);

        let contents: Vec<Bytes> =
            merged.iter().filter_map(|segment| self.open.remove(&segment.file)).collect();
        let file = File::new(
            self.generation.job.clone(),
            *step,
            self.generation.number,
            kind,
            history::join(&contents, entries),
        )
        .after(previous_saved_step);
        let first_step = merged.first().map_or(previous_saved_step + 1, |segment| segment.first_step);
        segments.push(Segment { first_step, file: file.id().clone() });
        absorbed.extend(merged.into_iter().map(|segment| segment.file));

        self.open.insert(file.id().clone(), file.bytes().clone());
        let still_open = history::still_open(segments);
        self.open.retain(|id, _| id.kind != kind || still_open.iter().any(|segment| segment.file == *id));
        file
    }
}
