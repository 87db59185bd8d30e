//! Content-addressed files and their names.
//!
//! Invariant: the bytes of a [`File`] always match its id.

use std::fmt;

use blake3::Hash;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::JobId;

/// What a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Chunks of one step's state, concatenated.
    Shard,
    /// The list of everything that makes up a saved step.
    Manifest,
    /// The records of a run of steps.
    Records,
    /// The drop logs of a run of steps.
    #[serde(rename = "Ledgers")]
    Drops,
    /// A job's submission and desired state. Its `step` is the submission's version.
    #[serde(rename = "Card")]
    Submission,
    /// A revision of the pool's register, which belongs to no job; its `step` is the revision's number.
    Register,
    /// The gradients of some chunks since the previous saved step, concatenated.
    Gradients,
    /// Says that a step was committed, and holds its records.
    Commit,
    /// The register's list of all jobs, from which later revisions list only the differences.
    JobList,
    /// An order to drain a host, or to stop that, which no revision of the register has yet. Its `step` is its time.
    Drain,
    /// A copy of a job's log. It is filed with the register, and its `step` and `generation` are a hash of the job's id.
    Log,
}

impl Kind {
    /// Whether it is part of a step's state.
    pub fn is_state(self) -> bool {
        matches!(self, Self::Shard | Self::Gradients)
    }
}

const KIND_NAMES: [(Kind, &str); 11] = [
    (Kind::Shard, "shard"),
    (Kind::Manifest, "manifest"),
    (Kind::Records, "records"),
    (Kind::Drops, "ledgers"),
    (Kind::Submission, "card"),
    (Kind::Register, "register"),
    (Kind::Gradients, "gradients"),
    (Kind::Commit, "commit"),
    (Kind::JobList, "jobs"),
    (Kind::Drain, "drain"),
    // Tools that collect or rotate `*.log` must not take these, which hold what users' models have printed.
    (Kind::Log, "lines"),
];

/// The full name of a file. Ids of one job sort by step, then by generation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    /// The job that it belongs to.
    pub job: JobId,
    /// The step whose saving wrote it.
    pub step: u64,
    /// The generation that wrote it.
    #[serde(rename = "epoch")]
    pub generation: u64,
    /// What it holds.
    pub kind: Kind,
    /// Its length.
    pub bytes: u64,
    hash: [u8; 32],
    /// The steps between the previous saved step and this one, which `save.every` skipped.
    #[serde(default)]
    skipped_steps: u64,
}

/// A [`FileId`] as manifests of format 2 store it.
#[derive(Deserialize)]
pub(crate) struct FileIdV2(JobId, u64, u64, Kind, u64, [u8; 32]);

impl From<FileIdV2> for FileId {
    fn from(FileIdV2(job, step, generation, kind, bytes, hash): FileIdV2) -> Self {
        Self { job, step, generation, kind, bytes, hash, skipped_steps: 0 }
    }
}

/// In a name, stands between the step and the previous saved step, unless they are neighbours.
const AFTER: &str = "_after_";
pub(super) const PARTIAL_SUFFIX: &str = ".partial";

impl FileId {
    /// Reads a name written by `Display`. Anything else on a disk gives `None`.
    pub fn parse(name: &str) -> Option<Self> {
        let [job, step, generation, bytes, hash, kind] = name.split('.').collect::<Vec<_>>()[..] else {
            return None;
        };
        let (step, skipped_steps) = match step.split_once(AFTER) {
            Some((step, previous)) => {
                let step: u64 = step.parse().ok()?;
                (step, step.checked_sub(previous.parse().ok()?)?.checked_sub(1)?)
            }
            None => (step.parse().ok()?, 0),
        };
        let id = Self {
            job: job.parse().ok()?,
            step,
            skipped_steps,
            generation: generation.parse().ok()?,
            kind: KIND_NAMES.iter().find(|(_, known)| *known == kind)?.0,
            bytes: bytes.parse().ok()?,
            hash: Hash::from_hex(hash).ok()?.into(),
        };
        (id.to_string() == name).then_some(id)
    }

    /// The name that a file has while it is written. `writer` keeps two writers of the same file apart.
    pub(super) fn partial_name(&self, writer: &str) -> String {
        format!("{self}.{writer}{PARTIAL_SUFFIX}")
    }

    /// The file that is being written under this name.
    pub(super) fn of_partial(name: &str) -> Option<Self> {
        Self::parse(name.strip_suffix(PARTIAL_SUFFIX)?.rsplit_once('.')?.0)
    }

    /// The part of a name that tells its job, without the cost of checking the rest.
    pub(super) fn job_in_name(name: &str) -> &str {
        name.split_once('.').map_or(name, |(job, _)| job)
    }

    /// The part of a name that tells its content, without the cost of checking the rest.
    pub(super) fn hash_in_name(name: &str) -> Option<&str> {
        name.split('.').nth(4)
    }

    /// The step that was committed last when this file was written; 0 if none was.
    pub fn previous_saved_step(&self) -> u64 {
        self.step.saturating_sub(self.skipped_steps).saturating_sub(1)
    }

    /// The same name, for a step that follows a saved step other than the one just before it.
    pub fn after(self, previous_saved_step: u64) -> Self {
        Self { skipped_steps: self.step.saturating_sub(previous_saved_step).saturating_sub(1), ..self }
    }

    /// The name of other content that the same saving of a step could have written.
    pub fn sibling(&self, kind: Kind, bytes: u64, hash: Hash) -> Self {
        Self { kind, bytes, hash: hash.into(), ..self.clone() }
    }

    /// The hash of the content.
    pub fn hash(&self) -> Hash {
        self.hash.into()
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { job, step, generation, bytes, .. } = self;
        write!(formatter, "{job}.{step:09}")?;
        if self.skipped_steps > 0 {
            write!(formatter, "{AFTER}{}", self.previous_saved_step())?;
        }
        write!(formatter, ".{generation}.{bytes}.{}.{}", self.hash(), KIND_NAMES[self.kind as usize].1)
    }
}

/// A file in memory.
#[derive(Clone, Debug)]
pub struct File {
    id: FileId,
    bytes: Bytes,
}

impl File {
    /// Hashes `bytes` and gives them an id.
    pub fn new(job: JobId, step: u64, generation: u64, kind: Kind, bytes: Bytes) -> Self {
        let hash = blake3::hash(&bytes).into();
        Self {
            id: FileId { job, step, generation, kind, bytes: bytes.len() as u64, hash, skipped_steps: 0 },
            bytes,
        }
    }

    /// The same file, for a step that follows a saved step other than the one just before it.
    pub fn after(self, previous_saved_step: u64) -> Self {
        Self { id: self.id.after(previous_saved_step), ..self }
    }

    /// Accepts `bytes` only if they are what `id` names.
    pub fn checked(id: &FileId, bytes: Bytes) -> Option<Self> {
        let file =
            Self::new(id.job.clone(), id.step, id.generation, id.kind, bytes).after(id.previous_saved_step());
        (file.id == *id).then_some(file)
    }

    /// Like [`Self::checked`], for a file that may be a large shard. Other tasks run meanwhile.
    pub async fn checked_in_pieces(id: &FileId, bytes: Bytes) -> Option<Self> {
        let is_it = bytes.len() as u64 == id.bytes && super::large::hash(&bytes).await == id.hash();
        is_it.then(|| Self { id: id.clone(), bytes })
    }

    /// For `bytes` that have been found to have the hash of `id`.
    pub(super) fn verified(id: &FileId, bytes: Bytes) -> Self {
        Self { id: id.clone(), bytes }
    }

    /// Its name.
    pub fn id(&self) -> &FileId {
        &self.id
    }

    /// Its content.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip_and_strays_are_ignored() {
        for ((kind, _), previous) in KIND_NAMES.into_iter().zip([6, 0, 5].into_iter().cycle()) {
            let file =
                File::new("j".parse().unwrap(), 7, 2, kind, Bytes::from_static(b"abc")).after(previous);
            assert_eq!(file.id().previous_saved_step(), previous);
            assert!(File::checked(file.id(), Bytes::from_static(b"abc")).is_some());
            let name = file.id().to_string();
            assert_eq!(FileId::parse(&name).as_ref(), Some(file.id()));
            assert_eq!(FileId::parse(&format!("{name}.0.partial")), None);
            assert!(File::checked(file.id(), Bytes::from_static(b"abd")).is_none());
        }
    }
}
