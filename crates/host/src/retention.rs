//! Decides when a host may remove a file that it wrote.
//!
//! Invariant: a file is removed only after a step that no longer names it is committed, and never while a
//! reader has pinned a step that names it.

use trimtab_checkpoint::files::FileId;

/// The files that will become garbage, each with the last step that names it.
#[derive(Default)]
pub(super) struct Retention(Vec<(FileId, u64)>);

impl Retention {
    pub fn retire(&mut self, file: FileId, last_step: u64) {
        self.0.push((file, last_step));
    }

    /// Removes from the list, and returns, the files that may be deleted now.
    pub fn expire(&mut self, committed_step: u64, pinned: &[u64]) -> Vec<FileId> {
        let expired = |(file, last_step): &mut (FileId, u64)| {
            *last_step < committed_step && !pinned.iter().any(|pin| (file.step..=*last_step).contains(pin))
        };
        self.0.extract_if(.., expired).map(|(file, _)| file).collect()
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::{File, Kind};

    use super::*;

    #[test]
    fn a_file_outlives_its_last_step_and_its_readers() {
        let file = File::new("j".parse().unwrap(), 4, 1, Kind::Shard, "".into()).id().clone();
        let mut retention = Retention::default();
        retention.retire(file.clone(), 5);
        assert_eq!(retention.expire(5, &[]), []);
        assert_eq!(retention.expire(9, &[5]), []);
        assert_eq!(retention.expire(9, &[3, 6]), [file]);
    }
}
