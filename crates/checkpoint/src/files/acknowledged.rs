//! What a host's process remembers of the register and of commits, by which it notices a disk that goes back under it. No I/O.
//!
//! Invariant: for as long as a host reports the same incarnation, its listings have the newest commit of each job that it
//! has acknowledged, unless it was told to remove that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{File, FileId, Kind};
use crate::JobId;

/// How far a leader may rely on a disk to have kept what its host acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuity {
    /// Changes when the host restarts, and when it finds that its disk has gone back.
    pub incarnation: u64,
    /// Whether this process has ever found that, or has sealed a folder that was new or a restored copy.
    pub has_gone_back: bool,
    /// Whether it has a revision in memory.
    pub remembers_a_revision: bool,
}

#[derive(Default)]
pub(super) struct Acknowledged {
    incarnation: u64,
    has_gone_back: bool,
    /// The newest. It is written again if the disk loses it, so that the host keeps its vote.
    revision: Option<File>,
    /// The newest of each job.
    commits: BTreeMap<JobId, FileId>,
}

impl Acknowledged {
    pub fn begin(&mut self, incarnation: u64) {
        self.incarnation = incarnation;
    }

    pub fn continuity(&self) -> Continuity {
        let Self { incarnation, has_gone_back, .. } = *self;
        Continuity { incarnation, has_gone_back, remembers_a_revision: self.revision.is_some() }
    }

    /// Call this before an unsealed folder is sealed, after which it looks whole.
    pub fn note_unsealed(&mut self) {
        self.has_gone_back = true;
    }

    /// Call this once `file` is durable.
    pub fn stored(&mut self, file: &File) {
        let id = file.id();
        let is_newer = |old: &FileId| (id.generation, id.step) >= (old.generation, old.step);
        match id.kind {
            Kind::Register if self.revision.as_ref().is_none_or(|old| id.step >= old.id().step) => {
                self.revision = Some(file.clone())
            }
            Kind::Commit if self.commits.get(&id.job).is_none_or(is_newer) => {
                self.commits.insert(id.job.clone(), id.clone());
            }
            _ => {}
        }
    }

    /// Call this before `file` is removed.
    pub fn forget(&mut self, file: &FileId) {
        self.revision.take_if(|revision| revision.id() == file);
        if self.commits.get(&file.job) == Some(file) {
            self.commits.remove(&file.job);
        }
    }

    pub fn files(&self) -> Vec<FileId> {
        self.revision.iter().map(File::id).chain(self.commits.values()).cloned().collect()
    }

    /// Takes note of the files that were expected before a listing, and are `missing` from it. Returns the revision if
    /// the disk lacks it.
    pub fn compare(&mut self, missing: &[FileId]) -> Option<File> {
        let mut lost = self.files();
        lost.retain(|file| missing.contains(file));
        if !lost.is_empty() {
            (self.incarnation, self.has_gone_back) = (self.incarnation + 1, true);
            self.commits.retain(|_, commit| !lost.contains(commit));
        }
        self.revision.clone().filter(|revision| lost.contains(revision.id()))
    }
}
