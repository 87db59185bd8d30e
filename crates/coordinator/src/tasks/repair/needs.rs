//! Decides which of a job's files must exist and which are garbage. No I/O.
//!
//! Invariant: a file is garbage only if no present or future manifest can name it. Those are the files of
//! steps up to the saved one that no retained manifest names or has as whole forms. This holds however stale the record is.

use std::collections::BTreeSet;
use std::sync::Arc;

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, Shard};

use crate::inventory::Inventory;
use crate::record::{DesiredState, JobRecord};
use trimtab_replication::queue::Urgency;

/// The saved step's manifest and then those of the earlier steps that stay; `None` where unreadable.
pub(crate) type Manifests = Vec<(FileId, Option<Arc<Manifest>>)>;

/// One file that should exist.
#[derive(Clone, Copy)]
pub(crate) struct Wanted<'a> {
    pub file: &'a FileId,
    pub shard: Option<&'a Shard>,
    pub urgency: Urgency,
}

fn of_step<'a>(id: &'a FileId, manifest: Option<&'a Manifest>, urgency: Urgency) -> Vec<Wanted<'a>> {
    let state = manifest.into_iter().flat_map(Manifest::state).map(|shard| (&shard.file, Some(shard)));
    [(id, None)].into_iter().chain(state).map(|(file, shard)| Wanted { file, shard, urgency }).collect()
}

/// What a job needs to go on from the step `id`: its manifest, its state, and the history that later steps continue.
pub(super) fn of_newest_step<'a>(id: &'a FileId, manifest: &'a Manifest) -> Vec<Wanted<'a>> {
    let (mut named, urgency) = (BTreeSet::from_iter(manifest.closed_history_files()), Urgency::NewestStep);
    let mut wanted =
        Vec::from_iter(manifest.history_files().map(|file| Wanted { file, shard: None, urgency }));
    wanted.extend(of_step(id, Some(manifest), urgency));
    wanted.retain(|it| named.insert(it.file));
    wanted
}

/// The step `id` with the whole form in place of each chunk's log that has a gap. `None` unless there is such a form.
pub(super) fn bridge_gaps(id: &FileId, manifest: &Manifest, inventory: &Inventory) -> Option<Manifest> {
    let exists = |file: &FileId| inventory.holders(file).have_its_content();
    let gaps = manifest.state().take_while(|_| !manifest.log.files.is_empty()).filter(|it| !exists(&it.file));
    let chunks = BTreeSet::from_iter(gaps.flat_map(|shard| &shard.chunks).map(|chunk| chunk.index));
    chunks.first()?;
    let forms = manifest.whole_forms(id).into_iter().filter(|it| chunks.contains(&it.chunks[0].index));
    let bridges = BTreeSet::from_iter(forms.map(|it| it.file).filter(exists));
    bridges.first()?;
    Some(manifest.clone().with_whole_forms(id, |file| bridges.contains(file)))
}

/// What one job needs of the disks.
pub(crate) struct Needs<'a> {
    /// The submission first, then everything that the manifests name.
    pub wanted: Vec<Wanted<'a>>,
    named: BTreeSet<&'a FileId>,
    /// The steps whose manifests could not be read.
    unread: BTreeSet<u64>,
    record: &'a JobRecord,
}

impl<'a> Needs<'a> {
    pub fn new(record: &'a JobRecord, submission: &'a FileId, manifests: &'a Manifests) -> Self {
        let mut wanted = vec![Wanted { file: submission, shard: None, urgency: Urgency::NewestStep }];
        for (index, (id, manifest)) in manifests.iter().enumerate() {
            match (index, manifest.as_deref()) {
                (0, Some(newest)) => {
                    let closed = |file| Wanted { file, shard: None, urgency: Urgency::ClosedHistory };
                    wanted
                        .extend(newest.closed_history_files().map(closed).chain(of_newest_step(id, newest)));
                }
                (0, None) => wanted.extend(of_step(id, None, Urgency::NewestStep)),
                (_, earlier) => wanted.extend(of_step(id, earlier, Urgency::EarlierStep)),
            }
        }
        // Steps with a gradient log share most of their files.
        let mut named = BTreeSet::new();
        wanted.retain(|it| named.insert(it.file));
        let unread = manifests.iter().filter(|(_, read)| read.is_none()).map(|(id, _)| id.step).collect();
        Self { wanted, named, unread, record }
    }

    /// Keeps these `files` too. They are not among the `wanted`, since a step is safe without them.
    pub fn keep(&mut self, files: impl Iterator<Item = &'a FileId>) {
        self.named.extend(files);
    }

    /// Whether nothing will ever need `file` again. Older submissions are needed until the newest is safe.
    pub fn is_garbage(&self, file: &FileId, submission_is_safe: bool) -> bool {
        match file.kind {
            _ if self.named.contains(file) => false,
            Kind::Submission => submission_is_safe && file.step <= self.record.submission.version,
            _ if self.record.submission.desired_state == DesiredState::Delete => true,
            _ => file.step <= self.record.saved_step() && !self.unread_may_name(file),
        }
    }

    /// Whether `file` may belong to a saved step although no readable manifest names it, so that it is not
    /// among the `wanted`. The job is known to have saved `known_step`, which may be later than the record says.
    pub fn is_in_doubt(&self, file: &FileId, known_step: u64) -> bool {
        match self.record.saved_step() {
            _ if self.named.contains(file) || file.kind == Kind::Submission => false,
            _ if self.record.submission.desired_state == DesiredState::Delete => false,
            saved_step if file.step > saved_step => known_step > saved_step,
            _ => self.unread_may_name(file),
        }
    }

    /// An unreadable manifest of an earlier step may name any state up to that step, since it may have a gradient log.
    /// The newest may name any file.
    fn unread_may_name(&self, file: &FileId) -> bool {
        self.unread.contains(&file.step)
            || file.kind.is_state() && self.unread.last() >= Some(&file.step)
            || self.unread.contains(&self.record.saved_step())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::{file, record_at};

    #[test]
    fn the_log_of_an_earlier_step_stays_while_its_manifest_cannot_be_read() {
        let (record, submission) = (record_at(20), file(1, 0, Kind::Submission));
        let newest = Manifest { step: 20, ..Manifest::before_first_step(0, blake3::hash(b"")) };
        let manifests =
            vec![(file(20, 1, Kind::Manifest), Some(newest.into())), (file(13, 1, Kind::Manifest), None)];
        let needs = Needs::new(&record, &submission, &manifests);
        for (step, kind, stays) in [
            (8, Kind::Shard, true),
            (12, Kind::Gradients, true),
            (13, Kind::Shard, true),
            (12, Kind::Records, false),
            (14, Kind::Gradients, false),
        ] {
            let file = file(step, 1, kind);
            assert_eq!([!needs.is_garbage(&file, true), needs.is_in_doubt(&file, 20)], [stays; 2], "{file}");
        }
    }

    #[test]
    fn every_file_of_both_steps_is_wanted_and_what_they_share_is_as_urgent_as_the_newest() {
        let (record, submission) = (record_at(5), file(1, 0, Kind::Submission));
        let manifests = [(5, [3, 5]), (4, [2, 3])].map(|(step, snapshots)| {
            let shards =
                snapshots.map(|step| Shard { file: file(step, 1, Kind::Shard), chunks: Vec::new() }).into();
            let manifest = Manifest { step, shards, ..Manifest::before_first_step(0, blake3::hash(b"")) };
            (file(step, 1, Kind::Manifest), Some(manifest.into()))
        });
        let manifests = manifests.into();
        let needs = Needs::new(&record, &submission, &manifests);
        let found = needs.wanted.iter().map(|it| (it.file.step, it.urgency == Urgency::NewestStep));
        assert!(found.eq([(1, true), (5, true), (3, true), (5, true), (4, false), (2, false)]));
    }
}
