//! Appending this host's drop records to the log of its rank.
//!
//! Invariant: records wait in memory until the next saved step, and their place in the log is fixed from the start.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::{File, FileClient, FileId, Peer};
use trimtab_checkpoint::saved::drop_log::{self, Part};
use trimtab_checkpoint::saved::history::SEGMENT_BYTES_MAX;
use trimtab_protocol::Assignment;

/// A host sends its records to rank 0 if they take at most a byte for this many of its assignments. That is about
/// one drop in a thousand, and saves the host from writing a file of its own.
const ASSIGNMENTS_PER_INLINE_BYTE: u64 = 256;
/// About three records.
const INLINE_BYTES_MIN: u64 = 16;
/// Waiting records may take this part of the memory that the plan leaves over, since saving copies them.
const SPARE_MEMORY_SHARE: f64 = 0.125;
/// Every host has room for so many.
const WAITING_BYTES_MIN: u64 = 1 << 20;

/// What rank 0 knows of the records that wait in the hosts' memory.
#[derive(Default)]
pub(super) struct WaitingDrops {
    bytes_by_rank: BTreeMap<u32, u64>,
}

impl WaitingDrops {
    pub fn add(&mut self, part: &Part) {
        *self.bytes_by_rank.entry(part.rank).or_default() += part.range.end - part.range.start;
    }

    /// Whether some host has so many that the step must be saved, whatever `save.every` says.
    pub fn fill_a_host(&self, Assignment { role, .. }: &Assignment) -> bool {
        let (hosts, plan) = (&role.placement.hosts, &role.placement.parallelism);
        let planned_bytes = role.job.spec.unsaved_drop_bytes(hosts.len()).max(WAITING_BYTES_MIN);
        self.bytes_by_rank.iter().any(|(&rank, &bytes)| {
            let spare_bytes = hosts[rank as usize].memory_bytes.saturating_sub(plan.memory_bytes);
            bytes > planned_bytes + (spare_bytes as f64 * SPARE_MEMORY_SHARE) as u64
        })
    }
}

/// What a saved step changes in one rank's log.
#[derive(Default, Serialize, Deserialize)]
pub struct Appended {
    /// The newest files, whose content has moved into the first of `files`.
    pub absorbed: Vec<FileId>,
    pub files: Vec<FileId>,
}

pub(super) struct DropLog<'a> {
    assignment: &'a Assignment,
    /// The log's length, with the parts that wait.
    bytes: u64,
    open_files: Vec<(FileId, Vec<Peer>)>,
    waiting: Vec<Bytes>,
}

impl<'a> DropLog<'a> {
    pub fn resume(assignment: &'a Assignment) -> Self {
        let end = &assignment.drop_log;
        Self { assignment, bytes: end.bytes, open_files: end.open_files.clone(), waiting: Vec::new() }
    }

    /// Whether a step's records of this size belong here, and not with rank 0.
    pub fn takes(&self, record_bytes: usize) -> bool {
        let assignments = self.assignment.job.spec.assignments_per_host(self.assignment.members.len());
        record_bytes as u64 > INLINE_BYTES_MIN + assignments / ASSIGNMENTS_PER_INLINE_BYTE
    }

    /// Appends one step's encoded `records`, of which so many are of drops and so many of rerouted assignments.
    pub fn push(&mut self, records: Bytes, [drops, rerouted]: [u64; 2]) -> Part {
        let range = self.bytes..self.bytes + records.len() as u64;
        let part =
            Part { rank: self.assignment.rank as u32, range, hash: blake3::hash(&records), drops, rerouted };
        self.bytes = part.range.end;
        self.waiting.push(records);
        part
    }

    /// Turns the parts that wait into files, which the caller must store on the copyset. A file that cannot be read
    /// now is left unmerged, which stops nothing.
    pub async fn flush(
        &mut self,
        client: &FileClient,
        to_file: impl Fn(Bytes) -> File,
    ) -> (Appended, Vec<File>) {
        if self.waiting.is_empty() {
            return Default::default();
        }
        let (mut parts, mut absorbed) = (std::mem::take(&mut self.waiting), Vec::new());
        let new_bytes = parts.iter().map(|part| part.len() as u64).sum();
        for _ in 0..drop_log::to_merge(self.open_files.iter().map(|(file, _)| file), new_bytes) {
            let (id, holders) = self.open_files.pop().expect("only open files are merged");
            let Ok(file) = client.fetch(&id, &holders).await else {
                self.open_files.clear();
                break;
            };
            parts.insert(0, file.bytes().clone());
            absorbed.push(id);
        }

        let mut bytes = 0;
        let fits_with_previous = |previous: &Bytes, part: &Bytes| {
            bytes += previous.len();
            let fits = (bytes + part.len()) as u64 <= SEGMENT_BYTES_MAX;
            bytes = if fits { bytes } else { 0 };
            fits
        };
        let mut files = Vec::new();
        for run in Vec::from_iter(parts.chunk_by(fits_with_previous)) {
            if !files.is_empty() {
                // The drops of many steps take long to copy and hash, and this thread sends the heartbeats.
                tokio::task::yield_now().await;
            }
            files.push(to_file(run.concat().into()));
        }
        let ids: Vec<FileId> = files.iter().map(|file| file.id().clone()).collect();
        self.open_files.extend(ids.iter().map(|id| (id.clone(), self.assignment.copyset.clone())));
        let known: Vec<FileId> = self.open_files.iter().map(|(id, _)| id.clone()).collect();
        self.open_files.drain(..known.len() - drop_log::still_open(&known).len());
        (Appended { absorbed, files: ids }, files)
    }
}
