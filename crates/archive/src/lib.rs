//! Copies of jobs outside the pool, in a folder or an S3-compatible store.
//!
//! ```text
//! .trimtab-archive/format-2                  the marker, which a bare mount point lacks
//! .findings-POOL/HOST.COUNT                  that pool has found that host faulty so often
//! .findings-POOL/HOST.by-ACCUSER             a job of that pool has accused it, which counts in that job's family
//! JOB/claim                                  keeps servers of 14289529 out
//! JOB/contributors/LINEAGE.HASH              the hosts of a pool whose last index was pruned
//! JOB/leases/X                               asks prunes to leave the job alone while it is restored
//! JOB/files/NAME                             shards, manifests and history, under the names that they have on the hosts
//! JOB/indices/STEP.SERIAL.LINEAGE.HASH.json  an index: a submission, the manifest of that step, and the pool that wrote it
//! JOB/indices/STEP.SERIAL.LINEAGE.HASH.copy  the same bytes again
//! JOB/pruned/RUN/NAME                        a file that `prune` is about to delete
//! ```
//!
//! Invariants:
//! - The name of a file or an index holds its hash. A server only adds those, or gives a damaged one its content again. So
//!   writers need no lock and no conditional write, and one may be stopped for any time, or killed, before any request.
//! - An index is written after every file that it leads to. It lists what the pool had lost of the history and of earlier steps.
//! - Steps are stored whole. A manifest may name a gradient log, but the archive has the whole forms in its place.
//! - Nothing read back is believed unless it matches the hash in its name.
//! - Only [`Archive::init`] makes the marker, and nothing else is written without it. Only [`Archive::prune`] deletes
//!   files and indices.

mod catalog;
mod check;
mod contributors;
mod findings;
mod folder;
mod history;
mod index;
mod lease;
mod legacy;
mod lineage;
mod marker;
mod newest;
mod objects;
mod plan;
mod prune;
#[cfg(test)]
mod random_histories;
mod renaming;
mod restore;
mod turn;
mod update;
mod watch;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::ManifestError;
use trimtab_coordinator::LeaderError;

pub use self::newest::NewestStep;
pub use self::objects::Archive;
pub use self::prune::{Pruned, PrunedJob};
pub use self::restore::Restore;
pub use self::turn::Turn;
pub use self::update::{Archived, Archiver};

const FILES_AT_ONCE: usize = 4;

/// Why the archive could not do what was asked.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each has its message")]
pub enum ArchiveError {
    #[error("the archive cannot be used: {0}")]
    Store(#[source] Box<object_store::Error>),
    #[error("the archive's copy of {0} is damaged")]
    Damaged(String),
    #[error("the archive lacks {0}")]
    Missing(String),
    #[error(
        "{0} has no {marker}, so the archive may not be mounted; mount it, or if this is the right place, run \
         `trimtab archive init {0}`",
        marker = marker::MARKER
    )]
    Unmarked(String),
    #[error("the archive has format {0}, which only a later version of trimtab can use")]
    LaterFormat(u32),
    #[error(
        "the archive has step {archived} of a job {id} from another pool, and this one has only step {saved}, so it \
         cannot tell yet whether the two are the same; nothing was written there"
    )]
    Ahead { id: JobId, archived: u64, saved: u64 },
    #[error(transparent)]
    Format(#[from] ManifestError),
    #[error(transparent)]
    Pool(#[from] LeaderError),
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { path, .. } => Self::Missing(path),
            other => Self::Store(other.into()),
        }
    }
}

impl From<std::io::Error> for ArchiveError {
    fn from(error: std::io::Error) -> Self {
        object_store::Error::Generic { store: "folder", source: error.into() }.into()
    }
}

impl ArchiveError {
    /// Whether the archive's storage has failed, as opposed to refusing the request.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Store(_))
    }

    /// Whether the archive answered, and has no good copy of what was asked for.
    fn is_missing_or_damaged(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Missing(_))
    }

    fn conflict(message: String) -> Self {
        LeaderError::Conflict(message).into()
    }
}

/// Gives `None` for what is missing or damaged.
fn if_intact<T>(outcome: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match outcome {
        Err(error) if error.is_missing_or_damaged() => Ok(None),
        outcome => outcome.map(Some),
    }
}
