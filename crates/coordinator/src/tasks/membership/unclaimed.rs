//! Whether a host may join with files that name no pool, as those of an earlier version do.
//!
//! Invariant: such a folder never tells the pool anything. It cannot be told from this pool's own by what it holds, so it is
//! admitted only if the pool already knows its host, its jobs with their orders, and all that is in its revisions, and if it has
//! no later step of another job with the same id. That is so in an upgrade, since everything is in the store before it is on a disk.

use std::collections::BTreeMap;

use trimtab_checkpoint::files::{BlobStoreError, FileError, FileId, Kind, NO_POOL, Peer};
use trimtab_checkpoint::saved::Manifest;
use trimtab_protocol::Greeting;

use crate::record::DesiredState;
use crate::tasks::term::Term;

/// `files` are the revisions, submissions and manifests on the disk of `host`, and each job's latest file of state.
pub(super) async fn check(term: &Term, host: &Peer, files: &[FileId]) -> Greeting {
    let Some(news) = news(term, host, files).await else { return Ok(()) };
    Err(format!(
        "its folder does not say which pool's it is, and this pool does not know {news}; empty the folder if it is \
         another pool's, and otherwise start the host once with --former-pool {NO_POOL}"
    ))
}

async fn news(term: &Term, host: &Peer, files: &[FileId]) -> Option<String> {
    {
        let state = term.state();
        if !state.hosts.contains_key(&host.id) && !state.forgotten.contains_key(&host.id) {
            return Some(format!("the host {}", host.id));
        }
        let is_new_job =
            |file: &&FileId| file.kind == Kind::Submission && !state.jobs.contains_key(&file.job);
        if let Some(file) = files.iter().find(is_new_job) {
            return Some(format!("its job {}", file.job));
        }
        let is_new_order = |file: &&FileId| {
            file.kind == Kind::Submission
                && (file.step, file.generation) > state.jobs[&file.job].record.submission.age()
                && !state.register.is_foreign(file)
        };
        if let Some(file) = files.iter().find(is_new_order) {
            return Some(format!("its order for job {}", file.job));
        }
    }
    let mut manifests = Vec::from_iter(files.iter().filter(|file| file.kind == Kind::Manifest));
    manifests.sort();
    for newest in BTreeMap::from_iter(manifests.into_iter().map(|file| (&file.job, file))).into_values() {
        if is_another_jobs(term, host, newest).await {
            return Some(format!("its step {} of job {}", newest.step, newest.job));
        }
    }
    for file in files.iter().filter(|file| file.kind == Kind::Register) {
        let is_known = match term.files.fetch(file, std::slice::from_ref(host)).await {
            Ok(revision) => {
                let state = term.state();
                state.register.includes(revision.bytes(), |id| Some(&state.jobs.get(id)?.record))
            }
            // Only its number can be learned.
            Err(FileError::Refused(_, BlobStoreError::Damaged)) => {
                file.step <= term.state().register.number()
            }
            Err(_) => false,
        };
        if !is_known {
            return Some(format!("its revision {} of the register", file.step));
        }
    }
    // Most hosts of a large job have no manifest that could show whose their shards are.
    let proves_a_later_step = |file: &&FileId| {
        let (proven, state) = (file.previous_saved_step(), term.state());
        let is_explained = match state.jobs.get(&file.job).map(|job| &job.record) {
            Some(record) => {
                record.submission.desired_state == DesiredState::Delete
                    || proven <= record.saved_step()
                    || files
                        .iter()
                        .any(|it| it.kind == Kind::Manifest && it.job == file.job && it.step >= proven)
            }
            // A job may get that id later.
            None => {
                proven == 0
                    || state.register.imports().contains(&file.job)
                    || state.register.listed_jobs().saved_step(&file.job) > 0
            }
        };
        file.kind.is_state() && !is_explained
    };
    files.iter().find(proves_a_later_step).map(|file| format!("its step {} of job {}", file.step, file.job))
}

/// Only a manifest that could pass for the job's newest is read, so that a host with many jobs gets its answer in time.
async fn is_another_jobs(term: &Term, host: &Peer, manifest: &FileId) -> bool {
    let job = term.state().jobs.get(&manifest.job).map(|entry| &entry.record).and_then(|record| {
        let is_saved = record.saved.as_ref().is_some_and(|saved| saved.manifest == *manifest);
        let is_deleted = record.submission.desired_state == DesiredState::Delete;
        (!is_saved && !is_deleted && manifest.step >= record.saved_step())
            .then(|| record.submission.job.clone())
    });
    let Some(job) = job else { return false };
    match term.files.fetch(manifest, std::slice::from_ref(host)).await {
        Ok(file) => Manifest::from_file(&file).is_ok_and(|it| it.fingerprint != job.fingerprint()),
        Err(error) => !matches!(error, FileError::Refused(_, BlobStoreError::Damaged)),
    }
}
