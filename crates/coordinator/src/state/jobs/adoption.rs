//! Decides whether a job's record may move forward to a step that is on the disks but not in the store. No I/O.
//!
//! Such a step may have been committed and shown to a client before the store lost it. It is therefore skipped only if
//! it is known to be unfinished. In doubt the record stays behind the disks, which every later leader can detect too.

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, proven_step};
use trimtab_job::Job;

use crate::inventory::Inventory;
use crate::record::JobRecord;

#[derive(Debug, PartialEq)]
pub(crate) enum Adoption {
    /// The step was never finished. Try the next older candidate.
    Skip,
    /// The step, or a later one, may have been committed and cannot be confirmed now. Adopt nothing.
    Wait,
    /// The step is proved to be committed, and no later one can be. Adopt it if all of its chunks can be read.
    IfLoadable,
    /// No file proves that the step was committed, so adopting it is its commit. These files need all their copies first.
    OnceReplicated(Vec<FileId>),
}

/// Judges the manifest file `candidate`, whose content is `manifest` if it could be read.
pub(crate) fn decide(
    record: &JobRecord,
    candidate: &FileId,
    manifest: Option<&Manifest>,
    inventory: &Inventory,
    known_hosts: usize,
) -> Adoption {
    let (job, files) = (&record.submission.job, inventory.files(&candidate.job));
    let (proven, copies) = (proven_step(files.clone()), job.spec.save.copies);
    let intact_copies = inventory.holders(candidate).intact.len();
    let manifest = match manifest {
        Some(manifest) if manifest.fingerprint == job.fingerprint() => manifest,
        None if intact_copies == 0 => return Adoption::Skip,
        _ => return Adoption::Wait,
    };
    if candidate.step == proven {
        // All manifests of a generation go to the same hosts, so the next one would be beside this one.
        let mut later = files.filter(|file| file.kind != Kind::Submission && file.step > proven);
        let next_has_no_manifest =
            later.all(|file| file.generation == candidate.generation && file.kind != Kind::Manifest);
        let too_few_absent_to_hide_a_file = known_hosts < inventory.hosts.len() + copies;
        let next_is_unfinished = next_has_no_manifest || too_few_absent_to_hide_a_file;
        return if next_is_unfinished { Adoption::IfLoadable } else { Adoption::Wait };
    }
    files_to_commit(job, record.saved_step(), candidate, manifest, inventory, known_hosts)
        .map_or(Adoption::Skip, Adoption::OnceReplicated)
}

/// The files with which a record at `saved_step` commits the unproved step `candidate`, or `None` if it lacks some.
pub(crate) fn files_to_commit(
    job: &Job,
    saved_step: u64,
    candidate: &FileId,
    manifest: &Manifest,
    inventory: &Inventory,
    known_hosts: usize,
) -> Option<Vec<FileId>> {
    let (proven, copies) = (proven_step(inventory.files(&candidate.job)), job.spec.save.copies);
    let intact_copies = inventory.holders(candidate).intact.len();
    let is_missing = |file: &FileId| inventory.sources(file).is_empty();
    let named = manifest.files();
    let mut written: Vec<FileId> = named
        .filter(|file| file.step == candidate.step || file.kind.is_state())
        .chain([candidate])
        .cloned()
        .collect();
    // Shards and the hosts' drop logs are durable before their manifest is written, and abandoning a step removes all.
    // If the manifest has all its copies, a missing one was therefore lost, and the job must not go back.
    if saved_step < proven && intact_copies >= copies {
        let is_a_hosts_own =
            |file: &FileId| file.kind.is_state() || manifest.drop_logs.iter().any(|log| log.contains(file));
        written.retain(|file| !is_a_hosts_own(file) || !is_missing(file));
    }
    // No copy can be made of a file that every host has only damaged, so waiting would never end.
    let is_lost = |file| inventory.hosts.len() >= known_hosts && inventory.holders(file).intact.is_empty();
    let lacks_some = written.iter().any(|file| is_missing(file) || is_lost(file));
    (!lacks_some).then_some(written)
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::saved::Shard;

    use super::*;
    use crate::record::tests::{file, record_at};

    /// Judges step 8, which has one shard, for a record at `saved_step` in a pool of five hosts.
    fn judge(saved_step: u64, hosts: &str, holders: (&str, &str), later: &[(&FileId, &str)]) -> Adoption {
        let (record, candidate, shard) =
            (record_at(saved_step), file(8, 1, Kind::Manifest), file(8, 1, Kind::Shard));
        let manifest = Manifest {
            step: 8,
            shards: vec![Shard { file: shard.clone(), chunks: Vec::new() }],
            ..Manifest::before_first_step(0, record.submission.job.fingerprint())
        };
        let inventory =
            Inventory::for_test(hosts, &[&[(&candidate, holders.0), (&shard, holders.1)], later].concat());
        let is_readable = !inventory.holders(&candidate).intact.is_empty();
        decide(&record, &candidate, is_readable.then_some(&manifest), &inventory, 5)
    }

    #[test]
    fn an_unproved_step_is_committed_only_with_all_its_files() {
        let files = vec![file(8, 1, Kind::Shard), file(8, 1, Kind::Manifest)];
        assert_eq!(judge(7, "abcde", ("a", "c"), &[]), Adoption::OnceReplicated(files));
        assert_eq!(judge(7, "abcde", ("ab", ""), &[]), Adoption::Skip);
        assert_eq!(judge(7, "abcde", ("AB", "cd"), &[]), Adoption::Skip);
    }

    #[test]
    fn an_unproved_step_with_a_shard_of_which_every_copy_is_damaged_is_not_waited_for() {
        assert_eq!(judge(7, "abcde", ("ab", "C"), &[]), Adoption::Skip);
    }

    #[test]
    fn after_a_rollback_a_lost_shard_does_not_send_the_job_back() {
        let manifest_alone = vec![file(8, 1, Kind::Manifest)];
        assert_eq!(judge(3, "abe", ("ab", "cd"), &[]), Adoption::OnceReplicated(manifest_alone));
        assert_eq!(judge(3, "abe", ("a", "cd"), &[]), Adoption::Skip);
    }

    #[test]
    fn nor_does_a_drop_log_whose_hosts_are_away() {
        let (record, candidate) = (record_at(3), file(8, 1, Kind::Manifest));
        let manifest = Manifest {
            step: 8,
            drop_logs: vec![vec![file(8, 1, Kind::Drops)]],
            ..Manifest::before_first_step(0, record.submission.job.fingerprint())
        };
        let inventory = Inventory::for_test("abe", &[(&candidate, "ab")]);
        let adoption = decide(&record, &candidate, Some(&manifest), &inventory, 5);
        assert_eq!(adoption, Adoption::OnceReplicated(vec![candidate]));
    }

    #[test]
    fn a_proved_step_waits_while_absent_hosts_may_have_the_next_manifest() {
        let (same_generation, next_generation) = (file(9, 1, Kind::Shard), file(9, 2, Kind::Shard));
        assert_eq!(judge(3, "abc", ("ab", "c"), &[(&same_generation, "c")]), Adoption::IfLoadable);
        assert_eq!(judge(3, "abc", ("ab", "c"), &[(&next_generation, "c")]), Adoption::Wait);
        assert_eq!(judge(3, "abcd", ("ab", "c"), &[(&next_generation, "c")]), Adoption::IfLoadable);
    }

    #[test]
    fn a_manifest_that_is_another_jobs_or_cannot_be_read_now_is_not_passed_over() {
        let candidate = file(8, 1, Kind::Manifest);
        let inventory = Inventory::for_test("ab", &[(&candidate, "ab")]);
        let foreign = Manifest { step: 8, ..Manifest::before_first_step(0, blake3::hash(b"another job")) };
        for manifest in [Some(&foreign), None] {
            assert_eq!(decide(&record_at(7), &candidate, manifest, &inventory, 2), Adoption::Wait);
        }
    }
}
