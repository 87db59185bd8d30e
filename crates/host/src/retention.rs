//! Decides when a host may remove a file that it wrote.
//!
//! A file's name comes from its content, so two gradients of zero, two equal experts or two steps with the same drops may
//! be one file. That a host is done with a file therefore proves nothing. It only *releases* the file, and rank 0 answers
//! whether the next manifest still names it.
//!
//! Invariant: a file is removed only after a step whose manifest no longer names it is committed, and never while a
//! reader has pinned a step that names it.

use std::collections::BTreeSet;

use trimtab_checkpoint::files::FileId;

#[derive(Default)]
pub(super) struct Retention {
    /// The files that this host is done with, and that the saved step may still need.
    released: BTreeSet<FileId>,
    /// The files that will become garbage, each with the last step that needs it.
    retired: Vec<(FileId, u64)>,
}

impl Retention {
    pub fn release(&mut self, files: impl IntoIterator<Item = FileId>) {
        self.released.extend(files);
    }

    /// The files about which rank 0 must be asked.
    pub fn released(&self) -> impl Iterator<Item = FileId> {
        self.released.iter().cloned()
    }

    /// Takes in the answer, once `step` is committed after `previous_step`.
    pub fn retire_released(&mut self, still_named: &BTreeSet<FileId>, previous_step: u64, step: u64) {
        for file in self.released.difference(still_named) {
            // State stays for one more step, so that `verify` can recompute this one.
            let last_step = if file.kind.is_state() { step } else { previous_step };
            self.retired.push((file.clone(), last_step));
        }
        // History may be named for good. Whoever merges it later releases it again.
        self.released.retain(|file| file.kind.is_state() && still_named.contains(file));
    }

    /// A manifest has one writer, and only the `next_step` names it.
    pub fn retire_manifest(&mut self, manifest: FileId, next_step: u64) {
        self.retired.push((manifest, next_step));
    }

    /// Removes from the list, and returns, the files that may be deleted now.
    pub fn expire(&mut self, committed_step: u64, pinned: &[u64]) -> Vec<FileId> {
        let expired = |(file, last_step): &mut (FileId, u64)| {
            *last_step < committed_step && !pinned.iter().any(|pin| (file.step..=*last_step).contains(pin))
        };
        self.retired.extract_if(.., expired).map(|(file, _)| file).collect()
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::{File, Kind};

    use super::*;

    fn file(kind: Kind) -> FileId {
        File::new("j".parse().unwrap(), 4, 1, kind, "".into()).id().clone()
    }

    #[test]
    fn a_file_outlives_its_last_step_and_its_readers() {
        let mut retention = Retention::default();
        retention.release([file(Kind::Shard)]);
        retention.retire_released(&BTreeSet::new(), 4, 5);
        assert_eq!(retention.expire(5, &[]), []);
        assert_eq!(retention.expire(9, &[5]), []);
        assert_eq!(retention.expire(9, &[3, 6]), [file(Kind::Shard)]);
    }

    #[test]
    fn a_file_stays_for_as_long_as_the_manifest_names_it() {
        let files = BTreeSet::from([Kind::Gradients, Kind::Drops].map(file));
        let mut retention = Retention::default();
        retention.release(files.clone());
        for step in 5..9 {
            retention.retire_released(&files, step - 1, step);
            assert_eq!(retention.expire(step, &[]), []);
        }
        retention.retire_released(&BTreeSet::new(), 8, 9);
        assert_eq!(retention.expire(9, &[]), []);
        assert_eq!(retention.expire(10, &[]), [file(Kind::Gradients)]);
    }
}
