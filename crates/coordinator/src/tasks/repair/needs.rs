//! Decides which of a job's files must exist and which are garbage. No I/O.
//!
//! Invariant: a file is garbage only if no present or future manifest can name it. Those are the files of
//! steps up to the saved one that no retained manifest names or has as whole forms. This holds however stale the record is.

use std::collections::BTreeSet;
use std::sync::Arc;

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, Shard};

use crate::record::{DesiredState, JobRecord};

/// The saved step's manifest and then those of the earlier steps that stay; `None` where unreadable.
pub(crate) type Manifests = Vec<(FileId, Option<Arc<Manifest>>)>;

/// One file that should exist.
pub(crate) struct Wanted<'a> {
    pub file: &'a FileId,
    pub shard: Option<&'a Shard>,
    /// Whether it will be replaced sooner than it could be repaired.
    pub is_short_lived: bool,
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
    /// `saves_often` says that the job is saving steps in quick succession.
    pub fn new(
        record: &'a JobRecord,
        submission: &'a FileId,
        manifests: &'a Manifests,
        saves_often: bool,
    ) -> Self {
        let lasting = |file| Wanted { file, shard: None, is_short_lived: false };
        let mut wanted = vec![lasting(submission)];
        let newest = manifests.first().and_then(|(_, manifest)| manifest.as_deref());
        wanted.extend(newest.into_iter().flat_map(Manifest::history_files).map(lasting));
        for (id, manifest) in manifests {
            let is_short_lived = saves_often
                && !record.submission.keeps(id.step)
                && newest.is_some_and(|newest| newest.kept.binary_search(id).is_err());
            wanted.push(Wanted { file: id, shard: None, is_short_lived });
            let shards = manifest.iter().flat_map(|manifest| manifest.state());
            wanted.extend(shards.map(|shard| Wanted {
                file: &shard.file,
                shard: Some(shard),
                is_short_lived,
            }));
        }
        // Steps with a gradient log share most of their files. One that any of them needs for long is not short-lived.
        let lasting = BTreeSet::from_iter(wanted.iter().filter(|it| !it.is_short_lived).map(|it| it.file));
        let mut named = BTreeSet::new();
        wanted.retain(|it| it.is_short_lived != lasting.contains(it.file) && named.insert(it.file));
        let unread = manifests.iter().filter(|(_, read)| read.is_none()).map(|(id, _)| id.step).collect();
        Self { wanted, named, unread, record }
    }

    /// Keeps these whole forms too. They are not among the `wanted`, since a step is safe without them.
    pub fn keep(&mut self, whole_forms: impl Iterator<Item = &'a FileId>) {
        self.named.extend(whole_forms);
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
            saved_step if file.step > saved_step => known_step > saved_step || self.record.seeks_lost_steps(),
            _ => self.unread_may_name(file),
        }
    }

    /// An unreadable manifest of an earlier step may name any state up to that step, since it may have a gradient log.
    /// The newest may name any file, and so may that of a later step which the job still seeks.
    fn unread_may_name(&self, file: &FileId) -> bool {
        self.record.seeks_lost_steps()
            || self.unread.contains(&file.step)
            || file.kind.is_state() && self.unread.last() >= Some(&file.step)
            || self.unread.contains(&self.record.saved_step())
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::File;

    use super::*;
    use crate::record::tests::{file, record_at, submission};

    #[test]
    fn the_log_of_an_earlier_step_stays_while_its_manifest_cannot_be_read() {
        let (record, submission) = (record_at(20), file(1, 0, Kind::Submission));
        let newest = Manifest { step: 20, ..Manifest::before_first_step(0, blake3::hash(b"")) };
        let manifests =
            vec![(file(20, 1, Kind::Manifest), Some(newest.into())), (file(13, 1, Kind::Manifest), None)];
        let needs = Needs::new(&record, &submission, &manifests, false);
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

    /// N1192. A restored step names whole forms, and the lost job's later steps are built on its snapshots and its log.
    #[test]
    fn no_file_is_garbage_while_a_restored_job_seeks_later_steps() {
        let (mut record, submission) = (record_at(5), file(1, 0, Kind::Submission));
        let restored = Manifest { step: 5, ..Manifest::before_first_step(0, blake3::hash(b"")) };
        let manifests = vec![(file(5, 1, Kind::Manifest), Some(restored.into()))];
        for sought_step in [None, Some(10)] {
            record.submission.sought_step = sought_step;
            let needs = Needs::new(&record, &submission, &manifests, false);
            for file in [file(1, 1, Kind::Shard), file(4, 1, Kind::Gradients), file(3, 1, Kind::Records)] {
                let stays = [!needs.is_garbage(&file, true), needs.is_in_doubt(&file, 5)];
                assert_eq!(stays, [sought_step.is_some(); 2], "{file}");
            }
        }
    }

    /// Its copies are for good, though no manifest lists it as kept until the next step is saved.
    #[test]
    fn the_newest_step_of_a_fast_job_is_repaired_only_if_it_will_be_kept() {
        let record = JobRecord::new(submission("save.keep_every = 5"));
        let file = |step, kind| File::new("j".parse().unwrap(), step, 1, kind, "".into()).id().clone();
        let submission = file(1, Kind::Submission);
        for (step, is_short_lived) in [(4, true), (5, false)] {
            let shards = vec![Shard { file: file(step, Kind::Shard), chunks: Vec::new() }];
            let manifest = Manifest { step, shards, ..Manifest::before_first_step(0, blake3::hash(b"")) };
            let manifests = vec![(file(step, Kind::Manifest), Some(manifest.into()))];
            let needs = Needs::new(&record, &submission, &manifests, true);
            let found: Vec<bool> = needs.wanted.iter().map(|wanted| wanted.is_short_lived).collect();
            assert_eq!(
                found,
                [false, is_short_lived, is_short_lived],
                "submission, manifest and shard at step {step}"
            );
        }
    }
}
