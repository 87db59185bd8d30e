//! Appending to the records and to the drop log's entries, which merges and seals their newest segments. Runs on rank 0.
//!
//! Invariants:
//! - Each call adds one file, which replaces some of the newest. The list still has every step once, in order.
//! - A segment that cannot be read or sealed now is left as it is, which only costs space.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use trimtab_checkpoint::files::{File, FileClient, FileId, Peer};
use trimtab_checkpoint::saved::history::{self, Section};
use trimtab_checkpoint::saved::{Manifest, Segment};
use trimtab_history::sealed::{Sealed, seal};

use crate::Machine;

/// Sealing takes up to about three times the records' size, and the step beside it may need more than it has now.
const SPARE_MEMORY_PER_SEALED_BYTE: u64 = 8;
/// A host that is short of memory seals sooner, but not so soon that the manifest lists a file for every few steps.
const SEAL_BYTES_MIN: u64 = 1 << 20;

/// The newest segments of one job.
pub(super) struct Segments {
    client: FileClient,
    machine: Machine,
    /// Where this generation's segments are.
    copyset: Vec<Peer>,
    /// Where those of earlier generations are.
    inherited: BTreeMap<FileId, Vec<Peer>>,
    /// The content of the segments that may yet be merged.
    open: BTreeMap<FileId, Bytes>,
    has_failed_to_seal: bool,
    /// The segments that have been replaced since the caller last took them.
    pub absorbed: Vec<FileId>,
}

impl Segments {
    pub async fn resume(
        manifest: &Manifest,
        inherited: BTreeMap<FileId, Vec<Peer>>,
        copyset: Vec<Peer>,
        client: FileClient,
        machine: Machine,
    ) -> Self {
        let (open, absorbed) = (BTreeMap::new(), Vec::new());
        let mut this =
            Self { client, machine, copyset, inherited, open, has_failed_to_seal: false, absorbed };
        let open = history::still_open(&manifest.records).iter().chain(history::still_open(&manifest.drops));
        let read = async |segment: &Segment| Some((segment.file.clone(), this.read(&segment.file).await?));
        this.open = join_all(Vec::from_iter(open.map(read))).await.into_iter().flatten().collect();
        this
    }

    async fn read(&self, file: &FileId) -> Option<Bytes> {
        if let Some(content) = self.open.get(file) {
            return Some(content.clone());
        }
        let holders = self.inherited.get(file).unwrap_or(&self.copyset);
        Some(self.client.fetch(file, holders).await.ok()?.bytes().clone())
    }

    /// Adds `entries` to `segments`, and returns the file that the caller must store.
    pub fn append(
        &mut self,
        segments: &mut Vec<Segment>,
        entries: &[Bytes],
        to_file: impl Fn(Bytes) -> File,
    ) -> File {
        let wanted = segments.iter().rev().take(history::to_merge(segments, entries));
        let mut contents = Vec::from_iter(wanted.map_while(|segment| self.open.get(&segment.file).cloned()));
        contents.reverse();
        let file = to_file(history::join(&contents, entries));
        self.open.insert(file.id().clone(), file.bytes().clone());
        self.replace(segments, contents.len(), file.id(), None);
        file
    }

    /// Like [`Self::append`], but seals the newest records if it is time to.
    pub async fn append_records(
        &mut self,
        segments: &mut Vec<Segment>,
        records: &[Bytes],
        to_file: impl Fn(Bytes) -> File,
    ) -> File {
        let Some((replaced, Sealed { content, index })) = self.seal_if_due(segments, records).await else {
            return self.append(segments, records, to_file);
        };
        let file = to_file(content);
        self.replace(segments, replaced, file.id(), Some(index));
        file
    }

    /// Also says how many of the newest `segments` the sealed file has taken in.
    async fn seal_if_due(&mut self, segments: &[Segment], records: &[Bytes]) -> Option<(usize, Sealed)> {
        let (unsealed, seal_bytes) = (history::still_unsealed(segments), self.seal_bytes());
        let mut bytes: u64 = records.iter().map(|record| record.len() as u64).sum();
        if self.has_failed_to_seal
            || bytes + unsealed.iter().map(|it| it.file.bytes).sum::<u64>() < seal_bytes
        {
            return None;
        }
        let mut contents = Vec::new();
        for Segment { file, .. } in unsealed.iter().rev() {
            bytes += file.bytes;
            let fits = bytes <= (2 * seal_bytes).max(history::SEGMENT_BYTES_MAX);
            let Some(content) = (if fits { self.read(file).await } else { None }) else { break };
            contents.push(content);
        }
        let replaced = contents.len();
        let earlier = contents.into_iter().rev().flat_map(history::entries);
        let records = Vec::from_iter(earlier.chain(records.iter().cloned()));
        let why = match self.machine.platform.compute(async move { seal(&records) }).await {
            Ok(Ok(sealed)) => return Some((replaced, sealed)),
            Ok(Err(error)) => error.to_string(),
            Err(crash) => crash.to_string(),
        };
        tracing::warn!("the records stay as JSON, because they cannot be sealed: {why}");
        self.has_failed_to_seal = true;
        None
    }

    fn seal_bytes(&self) -> u64 {
        let spare_bytes = self
            .machine
            .memory_meter
            .map_or(u64::MAX, |meter| meter.limit_bytes.saturating_sub((meter.live_bytes)()));
        (spare_bytes / SPARE_MEMORY_PER_SEALED_BYTE).max(SEAL_BYTES_MIN).min(self.machine.seal_bytes)
    }

    fn replace(&mut self, segments: &mut Vec<Segment>, count: usize, file: &FileId, index: Option<Section>) {
        self.absorbed.extend(segments.drain(segments.len() - count..).map(|segment| segment.file));
        let first_step = segments.last().map_or(1, |segment| segment.file.step + 1);
        segments.push(Segment { first_step, file: file.clone(), index });
        let still_open = history::still_open(segments);
        self.open
            .retain(|id, _| id.kind != file.kind || still_open.iter().any(|segment| segment.file == *id));
    }
}
