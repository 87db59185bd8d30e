//! Rank 0's pen: turns a step's record, ledger and shards into the three files that describe it.
//!
//! Invariant: each manifest continues the one before: its history, its hash chain and its kept steps.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use trimtab_checkpoint::files::{File, FileClient, FileId, Kind};
use trimtab_checkpoint::saved::{Contribution, Manifest, Segment, Shard, history};
use trimtab_job::Job;

use trimtab_protocol::{Assignment, Fault, GenerationId};
use trimtab_train::{Chunks, NUMERICS_VERSION, StepRecord};

/// The files that describe one step.
pub(super) struct Entry {
    pub record_json: Bytes,
    pub records: File,
    pub ledgers: File,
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
}

impl ManifestWriter {
    /// Takes up the history where the saved step left it. A segment that cannot be read now is left
    /// unmerged, which costs a file and stops nothing.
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
            open: fetched
                .into_iter()
                .flatten()
                .map(|file| (file.id().clone(), file.bytes().clone()))
                .collect(),
        }
    }

    /// Describes the next step, filling in its digest.
    pub fn write(
        &mut self,
        mut record: StepRecord,
        ledger: &[u8],
        shards: Vec<Shard>,
    ) -> Result<Entry, Fault> {
        let mut chunks: Vec<u32> =
            shards.iter().flat_map(|shard| &shard.chunks).map(|chunk| chunk.index).collect();
        chunks.sort_unstable();
        if record.step != self.manifest.step + 1 || !chunks.into_iter().eq(0..Chunks::of(&self.job).count()) {
            return Err(Fault::Refused(format!(
                "the shards are not exactly the state of step {}",
                self.manifest.step + 1
            )));
        }
        let manifest = &mut self.manifest;
        manifest.previous = self.manifest_id.take();
        manifest
            .kept
            .extend(manifest.previous.clone().filter(|previous| self.job.spec.save.keeps(previous.step)));
        manifest.step = record.step;
        manifest.shards = shards;
        record.digest = manifest.digest().to_string();
        let record_json = Bytes::from(serde_json::to_vec(&record).expect("plain data always encodes"));
        manifest.chain = history::extend_chain(manifest.chain, &record_json, ledger);

        let mut absorbed = Vec::new();
        let records = self.append(Kind::Records, &record_json, &mut absorbed);
        let ledgers = self.append(Kind::Ledgers, ledger, &mut absorbed);
        let manifest = self.manifest.to_file(self.generation.job.clone(), self.generation.number);
        self.manifest_id = Some(manifest.id().clone());
        Ok(Entry { record_json, records, ledgers, manifest, absorbed })
    }

    fn append(&mut self, kind: Kind, entry: &[u8], absorbed: &mut Vec<FileId>) -> File {
        let Manifest { step, records, ledgers, .. } = &mut self.manifest;
        let segments = if kind == Kind::Records { records } else { ledgers };
        let wanted = segments.iter().rev().take(history::to_merge(segments, entry.len()));
        let in_hand = wanted.take_while(|segment| self.open.contains_key(&segment.file)).count();
        let merged = segments.split_off(segments.len() - in_hand);

        let contents: Vec<Bytes> =
            merged.iter().filter_map(|segment| self.open.remove(&segment.file)).collect();
        let file = File::new(
            self.generation.job.clone(),
            *step,
            self.generation.number,
            kind,
            history::join(&contents, entry),
        );
        let first_step = merged.first().map_or(*step, |segment| segment.first_step);
        segments.push(Segment { first_step, file: file.id().clone() });
        absorbed.extend(merged.into_iter().map(|segment| segment.file));

        self.open.insert(file.id().clone(), file.bytes().clone());
        let still_open = history::still_open(segments);
        self.open.retain(|id, _| id.kind != kind || still_open.iter().any(|segment| segment.file == *id));
        file
    }
}
