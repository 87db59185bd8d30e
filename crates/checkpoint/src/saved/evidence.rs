//! What the names on the disks prove, whatever the metadata store says.
//!
//! A host writes no file of a step until it has been told that the previous saved step is committed, and the file's
//! name says which step that was. So every file proves that commit, and any disk that took part in a later step
//! shows that a store was lost or has gone back.

use crate::files::{FileId, Kind};

fn of_steps<'a>(files: impl Iterator<Item = &'a FileId>) -> impl Iterator<Item = &'a FileId> {
    files.filter(|file| file.kind != Kind::Submission)
}

/// The newest step that one job's `files` prove to have been committed.
pub fn proven_step<'a>(files: impl Iterator<Item = &'a FileId>) -> u64 {
    of_steps(files).map(FileId::previous_saved_step).max().unwrap_or(0)
}

/// The manifests that a store at `saved_step` and `generation` may move forward to, newest first.
///
/// The manifest that follows the proven step may have been committed and announced just before the store
/// was lost, so it is taken too. That is never wrong: its shards were all durable before it was
/// written, and recomputing the step would give the same bits. But it is not taken once a later generation
/// has given it up, because that generation may be removing its files, or may have committed another.
pub fn adoptable<'a>(
    files: impl Iterator<Item = &'a FileId> + Clone,
    saved_step: u64,
    generation: u64,
) -> Vec<&'a FileId> {
    let proven = proven_step(files.clone());
    let mut manifests: Vec<&FileId> = files
        .clone()
        .filter(|file| file.kind == Kind::Manifest && file.step > saved_step)
        .filter(|manifest| {
            let follows = manifest.previous_saved_step() == proven && manifest.generation >= generation;
            (manifest.step == proven || follows) && !was_given_up(manifest, files.clone())
        })
        .collect();
    manifests.sort_by(|left, right| right.cmp(left));
    manifests
}

/// The manifests of the steps up to `saved_step`, which is known to have been committed, newest first. Those that a later
/// generation has given up are left out.
pub fn saved_up_to<'a>(files: impl Iterator<Item = &'a FileId> + Clone, saved_step: u64) -> Vec<&'a FileId> {
    let is_saved = |file: &&FileId| {
        file.kind == Kind::Manifest && file.step <= saved_step && !was_given_up(file, files.clone())
    };
    let mut manifests = Vec::from_iter(files.clone().filter(is_saved));
    manifests.sort_by(|left, right| right.cmp(left));
    manifests
}

/// Whether a later generation has computed the step of `manifest` again.
///
/// A higher number alone does not show that, since the numbers may begin lower again when the store is lost. No generation
/// starts before a committed step, so a file is in truth older if a lower generation has proved a later commit than it does.
fn was_given_up<'a>(manifest: &FileId, files: impl Iterator<Item = &'a FileId> + Clone) -> bool {
    let since = || of_steps(files.clone()).filter(|file| file.generation >= manifest.generation);
    let went_on = since().filter(|file| file.previous_saved_step() >= manifest.step);
    let last = went_on.map(|file| file.generation).min().unwrap_or(u64::MAX);
    since().any(|file| {
        (manifest.generation + 1..=last).contains(&file.generation)
            && (manifest.previous_saved_step()..manifest.step).contains(&file.previous_saved_step())
    })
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
    fn files_prove_the_previous_saved_step_even_if_the_interval_has_changed() {
        let file = |kind, previous, step, generation| {
            File::new("j".parse().unwrap(), step, generation, kind, "".into()).after(previous).id().clone()
        };
        let mut files = vec![file(Kind::Manifest, 0, 10, 2), file(Kind::Manifest, 10, 20, 2)];
        assert_eq!(proven_step(files.iter()), 10);
        assert_eq!(adopted(&files, 0, 0), [(20, 2), (10, 2)]);
        // Generation 3 gave up step 20, and went on from step 10 with a longer interval.
        files.push(file(Kind::Shard, 10, 100, 3));
        assert_eq!(proven_step(files.iter()), 10);
        assert_eq!(adopted(&files, 0, 0), [(10, 2)]);
    }

    #[test]
    fn a_leftover_from_before_the_numbers_began_again_gives_up_nothing() {
        let leftover = (Kind::Shard, 10, 15);
        assert_eq!(adopted(&files(&[leftover, (Kind::Manifest, 11, 13)]), 0, 0), [(11, 13)]);
        let proved = [leftover, (Kind::Manifest, 10, 12), (Kind::Shard, 11, 13)];
        assert_eq!(adopted(&files(&proved), 0, 0), [(10, 12)]);
        let redone = [(Kind::Shard, 10, 13), (Kind::Manifest, 10, 12), (Kind::Shard, 11, 13)];
        assert_eq!(adopted(&files(&redone), 0, 0), []);
    }

    #[test]
    fn an_abandoned_manifest_is_not_taken() {
        assert_eq!(adopted(&files(&[(Kind::Manifest, 10, 2)]), 9, 3), []);
        assert_eq!(adopted(&files(&[(Kind::Manifest, 10, 2), (Kind::Shard, 10, 3)]), 0, 0), []);
    }
}
