//! What the names on the disks prove, whatever the metadata store says.
//!
//! It all rests on one rule of saving: a host writes no file of step n until it has been told that
//! step n - 1 is committed. So every file is a commit ack for the commit before it, and a store that
//! was lost or has gone back is found out by any disk that took part in a later step.

use crate::files::{FileId, Kind};

fn of_steps<'a>(files: impl Iterator<Item = &'a FileId>) -> impl Iterator<Item = &'a FileId> {
    files.filter(|file| file.kind != Kind::Submission)
}

/// The newest step that one job's `files` prove to have been committed.
pub fn proven_step<'a>(files: impl Iterator<Item = &'a FileId>) -> u64 {
    of_steps(files).map(|file| file.step.saturating_sub(1)).max().unwrap_or(0)
}

/// The manifests that a store at `saved_step` and `generation` may move forward to, newest first.
///
/// A manifest one past the proven step may have been committed and announced just before the store
/// was lost, so it is taken too. That is never wrong: its shards were all durable before it was
/// written, and recomputing the step would give the same bits. But it is not taken once a later generation
/// has given it up, because that generation may be removing its files, or may have committed another.
pub fn adoptable<'a>(
    files: impl Iterator<Item = &'a FileId> + Clone,
    saved_step: u64,
    generation: u64,
) -> Vec<&'a FileId> {
    let proven = proven_step(files.clone());
    let redone = |manifest: &FileId| {
        of_steps(files.clone())
            .any(|file| file.generation > manifest.generation && file.step <= manifest.step)
    };
    let mut manifests: Vec<&FileId> = files
        .clone()
        .filter(|file| file.kind == Kind::Manifest && file.step > saved_step && file.step >= proven)
        .filter(|manifest| {
            (manifest.step == proven || manifest.generation >= generation) && !redone(manifest)
        })
        .collect();
    manifests.sort_by(|left, right| right.cmp(left));
    manifests
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::File;

    fn files(names: &[(Kind, u64, u64)]) -> Vec<FileId> {
        let id = |&(kind, step, generation)| {
            File::new("j".parse().unwrap(), step, generation, kind, "".into()).id().clone()
        };
        names.iter().map(id).collect()
    }

    fn adopted(files: &[FileId], saved_step: u64, generation: u64) -> Vec<(u64, u64)> {
        adoptable(files.iter(), saved_step, generation)
            .iter()
            .map(|file| (file.step, file.generation))
            .collect()
    }

    #[test]
    fn a_lost_store_moves_to_the_proven_step_or_the_next() {
        let files = files(&[
            (Kind::Manifest, 8, 2),
            (Kind::Manifest, 9, 2),
            (Kind::Manifest, 10, 2),
            (Kind::Submission, 50, 0),
        ]);
        assert_eq!(proven_step(files.iter()), 9);
        assert_eq!(adopted(&files, 0, 0), [(10, 2), (9, 2)]);
    }

    #[test]
    fn an_abandoned_manifest_is_not_taken() {
        assert_eq!(adopted(&files(&[(Kind::Manifest, 10, 2)]), 9, 3), []);
        assert_eq!(adopted(&files(&[(Kind::Manifest, 10, 2), (Kind::Shard, 10, 3)]), 0, 0), []);
    }
}
