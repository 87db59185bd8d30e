//! Writes each saved step's manifest, with the records and drop log entries of the steps since the last. Runs on rank 0.
//!
//! Invariants:
//! - Each manifest continues the one before: its history, its hash chain and its kept steps.
//! - Every step's digest covers each chunk of the state exactly once, whether or not that step is saved.

use std::sync::Arc;

use blake3::Hash;
use bytes::Bytes;
use trimtab_checkpoint::files::{File, FileClient, FileId, Kind, Peer};
use trimtab_checkpoint::saved::{Contribution, Manifest, Shard, drop_log::StepDrops, history, state_digest};

use trimtab_job::placement::Chunks;
use trimtab_job::{Job, LossWatch, Spike, StepRecord};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::{Assignment, Fault, GenerationId, Head};

use crate::Machine;
use crate::drop_log::Appended;
use crate::rollback::Rollback;
use crate::segments::Segments;

/// The files that describe one saved step.
pub struct Entry {
    /// Of the steps since the previous saved one, in order.
    pub records_json: Vec<Bytes>,
    pub records: File,
    pub drops: File,
    pub manifest: File,
    /// Segments whose entries have moved into the new ones.
    pub absorbed: Vec<FileId>,
}

/// The history of one generation of a job.
pub struct ManifestWriter {
    job: Arc<Job>,
    generation: GenerationId,
    /// The newest manifest, and its name unless no step is saved yet.
    manifest: Manifest,
    manifest_id: Option<FileId>,
    /// Whether the next manifest is to list that one as kept.
    is_kept: bool,
    segments: Segments,
    /// The record and the drop log entry of each step since the newest manifest.
    unsaved: Vec<(StepRecord, Bytes)>,
    /// Of the chunks after the last of those steps, by number.
    chunk_hashes: Vec<Hash>,
    /// The records that clients have seen of steps which are computed again.
    shown: Vec<(StepRecord, Bytes)>,
    loss_watch: LossWatch,
    rollback: Rollback,
}

impl ManifestWriter {
    /// Continues the history from the saved step, with the hosts of `assignment` among its contributors.
    pub async fn resume(assignment: &Assignment, files: &FileClient, machine: Machine) -> Self {
        let (Assignment { generation, head, copyset, .. }, job) = (assignment, &assignment.job);
        let mut writer = Self::new(job, generation, head.as_ref(), copyset, files, machine).await;
        let after_step = writer.manifest.step;
        let members = (assignment.members.iter().zip(&assignment.times_quarantined)).map(
            |(member, &times_quarantined)| {
                (member.id.clone(), Contribution { after_step, times_quarantined })
            },
        );
        for (id, joined) in assignment.earlier_members.clone().into_iter().chain(members) {
            let first = writer.manifest.contributors.entry(id).or_insert(joined);
            // A higher count is that of another pool's host of this name, and would hide a finding against this one.
            first.times_quarantined = first.times_quarantined.min(joined.times_quarantined);
        }
        writer.rollback.has_room = assignment.has_room_for_rollback;
        writer.manifest.submission = assignment.submission.clone();
        let parse = |json: &Bytes| Some((serde_json::from_slice(json).ok()?, json.clone()));
        writer.shown = assignment.shown_records.iter().filter_map(parse).collect();
        writer
    }

    /// Continues the history from `head`. The caller stores what it writes on `copyset`.
    pub async fn new(
        job: &Arc<Job>,
        generation: &GenerationId,
        head: Option<&Head>,
        copyset: &[Peer],
        files: &FileClient,
        machine: Machine,
    ) -> Self {
        let fresh = || Manifest::before_first_step(NUMERICS_VERSION, job.fingerprint());
        let manifest = head.map_or_else(fresh, |head| head.manifest.clone());
        let inherited = head.iter().flat_map(|head| head.open_segments.clone()).collect();
        Self {
            segments: Segments::resume(&manifest, inherited, copyset.to_vec(), files.clone(), machine).await,
            loss_watch: postcard::from_bytes(&manifest.loss_watch).unwrap_or_default(),
            rollback: Rollback::default(),
            job: job.clone(),
            generation: generation.clone(),
            manifest,
            manifest_id: head.map(|head| head.id.clone()),
            is_kept: head.is_some_and(|head| head.is_kept),
            unsaved: Vec::new(),
            chunk_hashes: Vec::new(),
            shown: Vec::new(),
        }
    }

    /// The files that the newest manifest names.
    pub fn named_files(&self) -> impl Iterator<Item = &FileId> {
        self.manifest.files()
    }

    /// Adds the steps whose files must stay for a rollback to those that readers have `pinned`.
    pub fn pin_rollback_steps(&mut self, pinned: &mut Vec<u64>) {
        self.rollback.pin(&self.manifest, pinned);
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
        if self.shown.iter().any(|(shown, _)| shown.step == step && shown.digest != record.digest) {
            return Err(Fault::Refused(format!("step {step} was shown with another digest")));
        }
        self.loss_watch.observe(step, record.loss, self.job.spec.begins_phase(step));
        record.spike = self.loss_watch.spike;
        self.unsaved.push((record, drops.encode()));
        Ok(())
    }

    /// Describes the step that was added last. `shards` are the snapshots and gradients that were written for it,
    /// and `drop_logs` are by rank.
    pub async fn write(&mut self, shards: Vec<Shard>, drop_logs: Vec<Appended>) -> Entry {
        let (last, _) = self.unsaved.last().expect("a step was added");
        let (manifest, saved_at) = (&mut self.manifest, last.saved_at);
        manifest.kept.extend(self.manifest_id.clone().filter(|_| self.is_kept));
        let (newest, latest_spike) = ((&mut *manifest, self.manifest_id.as_ref()), last.spike);
        let kept_step = self.rollback.advance(&self.job.spec, newest, last.step, latest_spike);
        manifest.loss_watch =
            postcard::to_stdvec(&self.loss_watch).expect("plain data always encodes").into();
        manifest.previous = self.manifest_id.take();
        (manifest.step, self.is_kept) = (last.step, self.job.spec.save.keeps(last.step));
        manifest.advance(shards, std::mem::take(&mut self.chunk_hashes));
        for (rank, appended) in drop_logs.into_iter().enumerate().filter(|(_, it)| !it.files.is_empty()) {
            manifest.drop_logs.resize(manifest.drop_logs.len().max(rank + 1), Vec::new());
            let log = &mut manifest.drop_logs[rank];
            log.truncate(log.len() - appended.absorbed.len());
            log.extend(appended.files);
        }
        let (mut records_json, mut drop_entries) = (Vec::new(), Vec::new());
        for (record, drops) in self.unsaved.drain(..) {
            if !records_json.is_empty() {
                // The records of many steps take long to encode, and this thread sends the heartbeats.
                tokio::task::yield_now().await;
            }
            let spike = record
                .spike
                .map(|it| Spike { kept_step: kept_step.filter(|&step| step < it.first_step), ..it });
            let record =
                StepRecord { saved_at, save_delay_seconds: saved_at - record.saved_at, spike, ..record };
            let record_json = match self.shown.iter().find(|(shown, _)| shown.step == record.step) {
                Some((_, json)) => json.clone(),
                None => Bytes::from(serde_json::to_vec(&record).expect("plain data always encodes")),
            };
            manifest.chain = history::extend_chain(manifest.chain, &record_json, &drops);
            records_json.push(record_json);
            drop_entries.push(drops);
        }

        let (GenerationId { job, number }, step) = (&self.generation, manifest.step);
        let previous_saved_step = step - records_json.len() as u64;
        let to_file = |kind| {
            move |content| File::new(job.clone(), step, *number, kind, content).after(previous_saved_step)
        };
        let records =
            self.segments.append_records(&mut manifest.records, &records_json, to_file(Kind::Records)).await;
        let drops = self.segments.append(&mut manifest.drops, &drop_entries, to_file(Kind::Drops));
        let manifest = manifest.to_file(job.clone(), *number);
        self.manifest_id = Some(manifest.id().clone());
        Entry {
            records_json,
            records,
            drops,
            manifest,
            absorbed: std::mem::take(&mut self.segments.absorbed),
        }
    }
}
