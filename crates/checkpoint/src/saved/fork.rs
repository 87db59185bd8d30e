//! The files with which a fork begins: its parent's state at one step, and its history up to that step.
//!
//! Invariants:
//! - They carry the fork's own id, so nothing that happens to the parent can affect them.
//! - They are named as a first saved step of generation 0 would be. So they prove no commit, and those of an attempt
//!   that was interrupted are never adopted.
//! - None holds anything of a later step.

use bytes::Bytes;

use super::{Manifest, Segment};
use crate::JobId;
use crate::files::{File, FileId, Kind};

/// How much of a parent's file the fork needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// All of it.
    Whole,
    /// The first so many entries of a segment.
    Entries(u64),
    /// The first so many records of a sealed segment. The fork keeps them unsealed.
    SealedRecords(u64),
    /// The first so many bytes of a drop log's file.
    Bytes(u64),
}

/// The names of one fork's first files.
pub struct Names<'a> {
    /// The fork's id.
    pub job: &'a JobId,
    /// The step that it is forked at.
    pub step: u64,
}

impl Names<'_> {
    /// The fork's name for a whole file of its parent.
    pub fn rename(&self, file: &FileId) -> FileId {
        let mut renamed = file.clone();
        (renamed.job, renamed.step, renamed.generation) = (self.job.clone(), file.step.min(self.step), 0);
        renamed.after(0)
    }

    /// The fork's name for its `share` of a file that its parent has lost. A part's hash is unknown, so it gets one that
    /// no content has.
    pub fn lost(&self, file: &FileId, share: Share) -> FileId {
        let bytes = match share {
            Share::Whole => return self.rename(file),
            // Places in a drop log are sums of its files' lengths.
            Share::Bytes(count) => count,
            Share::Entries(_) | Share::SealedRecords(_) => file.bytes,
        };
        let hash = blake3::derive_key("trimtab lost part of a file", file.hash().as_bytes());
        self.rename(file).sibling(file.kind, bytes, hash.into())
    }

    /// A file of the fork with new content.
    pub fn file(&self, kind: Kind, content: Bytes) -> File {
        File::new(self.job.clone(), self.step, 0, kind, content).after(0)
    }
}

/// The manifest `step` as a fork would begin with it, still with the parent's names, and the share that the fork
/// needs of each history file, in the order of [`Manifest::history_files`].
///
/// The files that held the history of a kept step have since been merged, so it is taken from the `newest` manifest.
pub fn inherit(step: &Manifest, newest: &Manifest) -> (Manifest, Vec<Share>) {
    let mut shares = Vec::new();
    let [records, drops] = [&newest.records, &newest.drops].map(|segments| {
        let mut begun: Vec<Segment> =
            segments.iter().filter(|it| it.first_step <= step.step).cloned().collect();
        shares.extend(begun.iter_mut().map(|segment| match segment.file.step <= step.step {
            true => Share::Whole,
            false if segment.index.take().is_some() => {
                Share::SealedRecords(step.step + 1 - segment.first_step)
            }
            false => Share::Entries(step.step + 1 - segment.first_step),
        }));
        begun
    });
    let mut drop_logs = Vec::new();
    for (then, now) in step.drop_logs.iter().zip(&newest.drop_logs) {
        let (mut bytes_left, mut log) = (then.iter().map(|file| file.bytes).sum::<u64>(), Vec::new());
        for file in now {
            if bytes_left > 0 {
                shares.push(if file.bytes <= bytes_left { Share::Whole } else { Share::Bytes(bytes_left) });
                log.push(file.clone());
            }
            bytes_left = bytes_left.saturating_sub(file.bytes);
        }
        drop_logs.push(log);
    }
    let (previous, kept, rollback_steps) = Default::default();
    (Manifest { records, drops, drop_logs, previous, kept, rollback_steps, ..step.clone() }, shares)
}

impl Manifest {
    /// [`Manifest::history_files`], to be renamed.
    pub fn history_files_mut(&mut self) -> impl Iterator<Item = &mut FileId> {
        let segments = self.records.iter_mut().chain(&mut self.drops);
        segments.map(|segment| &mut segment.file).chain(self.drop_logs.iter_mut().flatten())
    }
}
