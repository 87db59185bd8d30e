//! The manifest, which is the one file that names everything in a saved step.
//!
//! Invariants:
//! - The shards and the gradient log together give each chunk of the state.
//! - The digest depends only on the chunks, and not on how hosts packed them into shards.
//! - A manifest names files but not their locations. Repair moves copies, and an inventory of the disks finds
//!   them.

use std::{collections::BTreeMap, ops::Range};

use blake3::Hash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    GradientLog, Segment, drop_log,
    history::{self, CHAIN_START},
    legacy,
};
use crate::{
    HostId, JobId,
    files::{File, FileId, Kind},
};

/// Raised whenever the layout of any saved file changes.
const FORMAT: u32 = 5;

/// One chunk of the state, such as an expert with its optimizer moments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The chunk's number, which depends only on the job.
    pub index: u32,
    /// Where it lies in its shard.
    pub range: Range<u64>,
    /// The hash of those bytes.
    pub hash: Hash,
}

/// A file of chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The file.
    pub file: FileId,
    /// What it holds.
    pub chunks: Vec<Chunk>,
}

/// When a host first helped compute a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    /// The last step before it joined.
    pub after_step: u64,
    /// How often it had been found faulty by then. A higher count now casts doubt on the steps since.
    pub times_quarantined: u32,
}

/// Everything in a saved step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The `NUMERICS_VERSION` that computed the step.
    pub numerics: u32,
    /// The fingerprint of the job.
    pub fingerprint: Hash,
    /// The step.
    pub step: u64,
    /// The newest snapshot of each chunk of the state.
    pub shards: Vec<Shard>,
    /// What leads from those snapshots to this step.
    pub log: GradientLog,
    /// The records of steps 1 to `step`, in order.
    pub records: Vec<Segment>,
    /// The drop logs of the same steps, in order.
    pub drops: Vec<Segment>,
    /// The head of the hash chain over all records and drop logs.
    pub chain: Hash,
    /// The manifest of the previous saved step, whose state stays so that this step can be recomputed.
    pub previous: Option<FileId>,
    /// The manifests of the earlier steps that are kept for good.
    pub kept: Vec<FileId>,
    /// Every host that helped compute this step or an earlier one.
    pub contributors: BTreeMap<HostId, Contribution>,
    /// By rank, the files of the [drop records](super::drop_log) that hosts keep themselves.
    pub drop_logs: Vec<Vec<FileId>>,
    /// The job's submission, with its bound job file and its code, as the leader encodes it. So a step is enough to go on
    /// from. It is empty before format 5.
    pub submission: Bytes,
    /// The manifests of the earlier steps that stay for a while, in case the loss spikes. No archive has those steps.
    pub rollback_steps: Vec<FileId>,
    /// What rank 0 remembers of the losses so far, to find spikes.
    pub loss_watch: Bytes,
}

/// A manifest that this version cannot read.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    /// A later version may have written it.
    #[error(
        "{0} was saved in a format that this version of trimtab cannot read; use the version that wrote it"
    )]
    Unknown(String),
}

impl Manifest {
    /// The empty manifest that precedes step 1.
    pub fn before_first_step(numerics: u32, fingerprint: Hash) -> Self {
        Self {
            numerics,
            fingerprint,
            step: 0,
            shards: Vec::new(),
            log: GradientLog::default(),
            records: Vec::new(),
            drops: Vec::new(),
            chain: CHAIN_START,
            previous: None,
            kept: Vec::new(),
            contributors: BTreeMap::new(),
            drop_logs: Vec::new(),
            submission: Bytes::new(),
            rollback_steps: Vec::new(),
            loss_watch: Bytes::new(),
        }
    }

    /// The manifest as a file of `job`, written in `generation`.
    pub fn to_file(&self, job: JobId, generation: u64) -> File {
        let bytes = postcard::to_stdvec(&(FORMAT, self)).expect("plain data always encodes");
        let previous_saved_step = self.previous.as_ref().map_or(0, |previous| previous.step);
        File::new(job, self.step, generation, Kind::Manifest, bytes.into()).after(previous_saved_step)
    }

    /// Reads what `to_file` wrote.
    pub fn from_file(file: &File) -> Result<Self, ManifestError> {
        let manifest = match postcard::take_from_bytes(file.bytes()) {
            Ok((FORMAT, rest)) => postcard::from_bytes::<Self>(rest).ok(),
            Ok((earlier, rest)) => legacy::decode(earlier, rest),
            Err(_) => None,
        };
        manifest
            .filter(|it| it.step == file.id().step)
            .ok_or_else(|| ManifestError::Unknown(file.id().to_string()))
    }

    /// The digest of the state.
    pub fn digest(&self) -> Hash {
        let sources = self.sources(|_| true, |_| Vec::new());
        state_digest(self.step, sources.iter().map(|source| (source.index, source.hash)))
    }

    /// Every file that the step needs, apart from the manifest itself.
    pub fn files(&self) -> impl Iterator<Item = &FileId> {
        self.shard_files().chain(self.history_files())
    }

    /// The files of the state, with those of its gradient log.
    pub fn shard_files(&self) -> impl Iterator<Item = &FileId> {
        self.state().map(|shard| &shard.file)
    }

    /// The files of the records and the drop log.
    pub fn history_files(&self) -> impl Iterator<Item = &FileId> {
        let segments = self.records.iter().chain(&self.drops);
        segments.map(|segment| &segment.file).chain(self.drop_logs.iter().flatten())
    }

    /// The files of the history that no later step will replace, and that this step did not write.
    pub fn closed_history_files(&self) -> impl Iterator<Item = &FileId> {
        let records = &self.records[..self.records.len() - history::still_unsealed(&self.records).len()];
        let drops = &self.drops[..self.drops.len() - history::still_open(&self.drops).len()];
        let logs = self.drop_logs.iter().flat_map(|log| &log[..log.len() - drop_log::still_open(log).len()]);
        records
            .iter()
            .chain(drops)
            .map(|segment| &segment.file)
            .chain(logs)
            .filter(|file| file.step < self.step)
    }

    /// The manifests of all earlier steps whose state is on the hosts' disks.
    pub fn retained(&self) -> impl Iterator<Item = &FileId> {
        self.rollback_steps.iter().filter(|step| self.previous.as_ref() != Some(step)).chain(self.earlier())
    }

    /// The same without the rollback steps.
    pub fn earlier(&self) -> impl Iterator<Item = &FileId> {
        self.kept.iter().chain(self.previous.iter().filter(|previous| self.kept.last() != Some(previous)))
    }
}

/// The digest of a step's state. It includes the step number, which determines the position in the data.
pub fn state_digest(step: u64, chunk_hashes: impl IntoIterator<Item = (u32, Hash)>) -> Hash {
    let mut chunk_hashes: Vec<(u32, Hash)> = chunk_hashes.into_iter().collect();
    chunk_hashes.sort_by_key(|(index, _)| *index);
    let mut hasher = blake3::Hasher::new_derive_key("trimtab state digest");
    hasher.update(&step.to_le_bytes());
    for (index, hash) in chunk_hashes {
        hasher.update(&index.to_le_bytes()).update(hash.as_bytes());
    }
    hasher.finalize()
}
