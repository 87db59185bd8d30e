//! An index, which says what one pool had of a job at one moment.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_coordinator::Submission;

use crate::ArchiveError;
use crate::lineage::Lineage;
use crate::objects::{INDICES, folder_of};

/// No other file has a job's marks, and no pool can write the index of a deleted job again. So there are two copies.
const COPIES: [&str; 2] = ["json", "copy"];

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Stored", try_from = "Stored")]
pub(crate) struct Index {
    pub submission: Submission,
    /// The id of the pool that wrote it, whose hosts the manifest's contributors are.
    pub pool: Option<String>,
    pub manifest: FileId,
    /// The files of the history and of earlier steps that the pool had lost.
    pub lost: BTreeSet<FileId>,
}

/// Unknown fields are refused, so that an [earlier index](crate::legacy) with a damaged checksum key is not read as one
/// without a checksum.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    #[serde(rename = "card")]
    submission: Submission,
    pool: Option<String>,
    manifest: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost: Vec<String>,
}

impl From<Index> for Stored {
    fn from(Index { submission, pool, manifest, lost }: Index) -> Self {
        Self {
            submission,
            pool,
            manifest: manifest.to_string(),
            lost: lost.iter().map(FileId::to_string).collect(),
        }
    }
}

impl TryFrom<Stored> for Index {
    type Error = &'static str;

    fn try_from(Stored { submission, pool, manifest, lost }: Stored) -> Result<Self, Self::Error> {
        let parse = |name: &String| FileId::parse(name).ok_or("no file has such a name");
        Ok(Self {
            submission,
            pool,
            manifest: parse(&manifest)?,
            lost: lost.iter().map(parse).collect::<Result<_, _>>()?,
        })
    }
}

/// Whose history an index has. Equal weights do not tell, since two runs of one job file record other times and evaluations.
pub(crate) struct Origin {
    submitted_at: f64,
    pool: Option<String>,
    step: u64,
    /// The step with which the job came to that pool.
    initial_step: Option<FileId>,
}

impl Origin {
    /// A restore begins another branch, even in the same pool.
    pub fn is_on_branch(&self, other: &Self) -> bool {
        let has_its_pool =
            self.pool.as_ref().zip(other.pool.as_ref()).is_none_or(|(ours, theirs)| ours == theirs);
        self.is_of_run(other) && has_its_pool && self.initial_step == other.initial_step
    }

    fn restored_at(&self) -> u64 {
        self.initial_step.as_ref().map_or(0, |it| it.step)
    }

    pub fn is_of_run(&self, other: &Self) -> bool {
        self.submitted_at == other.submitted_at
    }

    /// Whether its history may fill the gaps in that of `base`. Where two branches among `all` have computed the step from which
    /// `base` descends, neither is known to be its own.
    pub fn shares_history(&self, base: &Self, all: &[Self]) -> bool {
        if self.is_on_branch(base) {
            return true;
        }
        let mut step = base.restored_at();
        while self.step <= step {
            let has_computed_it =
                |it: &&Self| it.is_of_run(base) && it.restored_at() < step && step <= it.step;
            let mut sources = all.iter().filter(has_computed_it);
            let Some(earlier) = sources.clone().map(Self::restored_at).min() else { break };
            if sources.all(|source| self.is_on_branch(source)) {
                return true;
            }
            step = earlier;
        }
        false
    }

    /// Whether it has gone on beside `base`, as opposed to before it.
    pub fn is_beside(&self, base: &Self) -> bool {
        !self.is_on_branch(base) && (!self.is_of_run(base) || self.step > base.restored_at())
    }
}

impl Index {
    pub fn origin(&self) -> Origin {
        Origin {
            submitted_at: self.submission.submitted_at,
            pool: self.pool.clone(),
            step: self.manifest.step,
            initial_step: self.submission.initial_step.clone().map(|it| it.manifest),
        }
    }

    pub fn encode(&self) -> Bytes {
        serde_json::to_vec_pretty(self).expect("plain data always encodes").into()
    }

    /// Whether it lacks part of the state of `step`.
    pub fn lacks_step(&self, step: u64) -> bool {
        self.lost.iter().any(|file| file.step == step && is_state(file))
    }
}

/// As opposed to history.
pub(crate) fn is_state(file: &FileId) -> bool {
    matches!(file.kind, Kind::Manifest | Kind::Shard)
}

/// A job is validated whenever it is decoded, so an invalid one must not be stored anywhere.
pub(crate) fn check_is_readable(submission: &Submission) -> Result<(), ArchiveError> {
    let refusal = |error| ArchiveError::conflict(format!("the job could not be read again: {error}"));
    submission.job.spec.validate().map_err(refusal)
}

/// The newest sorts last. No clock has a part in that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexName {
    pub step: u64,
    /// One more than the highest that its writer saw. Writers that overlap may take the same.
    pub serial: u64,
    pub lineage: Lineage,
    hash: u128,
}

impl IndexName {
    pub fn new(index: &Index, serial: u64, lineage: Lineage) -> Self {
        Self { step: index.manifest.step, serial, lineage, hash: short_hash(&index.encode()) }
    }

    /// No name of `step` sorts before this one.
    pub fn first_of(step: u64) -> Self {
        Self { step, serial: 0, lineage: Lineage::default(), hash: 0 }
    }

    /// Reads the name of either copy.
    pub fn parse(file: &str) -> Option<Self> {
        let [step, serial, lineage, hash, copy] = file.split('.').collect::<Vec<_>>()[..] else {
            return None;
        };
        let name = Self {
            step: step.parse().ok()?,
            serial: serial.parse().ok()?,
            lineage: Lineage::parse(lineage)?,
            hash: u128::from_str_radix(hash, 16).ok()?,
        };
        COPIES.contains(&copy).then_some(name)
    }

    pub fn matches(&self, content: &[u8]) -> bool {
        self.hash == short_hash(content)
    }

    pub fn paths(&self, id: &JobId) -> [Path; 2] {
        COPIES.map(|copy| folder_of(id).join(INDICES).join(format!("{self}.{copy}")))
    }
}

impl fmt::Display for IndexName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { step, serial, lineage, hash } = self;
        write!(formatter, "{step:09}.{serial:06}.{lineage}.{hash:032x}")
    }
}

fn short_hash(content: &[u8]) -> u128 {
    u128::from_be_bytes(*blake3::hash(content).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
