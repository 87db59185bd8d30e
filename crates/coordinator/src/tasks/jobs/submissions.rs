//! Takes a job's submission from the hosts' disks, if the store has lost it or has an older one.
//!
//! Invariant: the submission in a manifest is an old copy like any other. The record that is made from it is shown only once
//! it has caught up with the register and the witnesses.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::OptionFuture;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

use crate::error::Deposed;
use crate::inventory::Inventory;
use crate::record::{DesiredState, JobRecord, Saved, Submission};
use crate::state::Event;
use crate::state::register::Change;
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::jobs::records;
use crate::tasks::membership;
use crate::tasks::term::Term;

/// The job's submissions that are newer than `age`, newest first. While the store is being rebuilt, they include one that a slow
/// host has only named, if the register lists its version. Any other may be neither durable nor confirmed.
pub(crate) fn readable_submissions<'a>(
    term: &Term,
    id: &JobId,
    inventory: &'a Inventory,
    age: Option<(u64, u64)>,
) -> Vec<&'a FileId> {
    let register = &term.state().register;
    let listed =
        register.listed_jobs().order(id).filter(|_| !register.is_settled()).map(|(version, _)| *version);
    let lacked = listed.filter(|&version| age.is_none_or(|(known, _)| known < version));
    let named =
        inventory.named_files(id).filter(|file| file.kind == Kind::Submission && Some(file.step) == lacked);
    BTreeSet::from_iter(inventory.submissions_after(id, age).chain(named)).into_iter().rev().collect()
}

/// Creates or updates the job's record from a newer submission on the disks, if there is one.
///
/// Two jobs can have one id if a disk returns that no leader knew of. The one that has saved steps keeps it.
pub(crate) async fn adopt_submission(
    term: &Arc<Term>,
    id: &JobId,
    inventory: &Inventory,
) -> Result<(), Deposed> {
    let record = || term.state().jobs.get(id).map(|entry| entry.record.clone());
    let age = || term.state().jobs.get(id).map(|entry| entry.record.submission.age());
    if inventory.submissions_after(id, age()).next().is_some() {
        // It may be of an order that is being witnessed.
        records::settle(term, id).await;
    }
    let is_given_up = |age| term.state().register.listed_jobs().has_given_up(id, age);
    // The record may be that of an attempt, from an old store or from the first disk that called.
    let (is_an_attempt, old) = (age().is_some_and(is_given_up), record());
    let age = age().filter(|_| !is_an_attempt);
    if old.is_none() && term.state().register.is_unfinished_import(id) {
        return Ok(());
    }
    let manifests = inventory.files(id).filter(|file| file.kind == Kind::Manifest);
    let rivals_manifest = manifests.max().filter(|_| old.as_ref().is_some_and(has_no_step));
    for file in readable_submissions(term, id, inventory, age.filter(|_| rivals_manifest.is_none())) {
        let Ok(content) = inventory.fetch(file).await else { continue };
        let Ok(submission) = serde_json::from_slice::<Submission>(content.bytes()) else { continue };
        let is_foreign = old.as_ref().is_some_and(|old| !old.submission.is_same_job(&submission));
        if is_an_attempt {
            let listed = term.state().register.listed_jobs().order(id).map(|(version, _)| *version);
            if Some(submission.version) < listed || is_given_up(submission.age()) {
                continue;
            }
        } else if is_foreign {
            let manifest = OptionFuture::from(rivals_manifest.map(|it| read_manifest(inventory, it))).await;
            if !manifest.is_some_and(|it| it.is_ok_and(|it| it.fingerprint == submission.job.fingerprint())) {
                term.handle(Event::Register(Change::ForeignSubmission(file)));
                continue;
            }
        } else if Some(submission.age()) <= age {
            continue;
        } else if was_given_up(file, age, inventory) || is_given_up(submission.age()) {
            term.handle(Event::Register(Change::ForeignSubmission(file)));
            continue;
        }
        return take_up(term, id, submission, is_foreign).await;
    }
    if old.is_none()
        && let Some(submission) = submission_in_manifest(term, id, inventory).await
    {
        take_up(term, id, submission, false).await?;
    }
    Ok(())
}

/// Whether a later term has given an order that knew nothing of this submission, which thus was never confirmed. Several such
/// attempts in a row reach a higher version than that order's. The revision 0 stands for none.
fn was_given_up(file: &FileId, age: Option<(u64, u64)>, inventory: &Inventory) -> bool {
    let others = inventory.submissions_after(&file.job, None).map(|other| (other.step, other.generation));
    file.generation > 0
        && others.chain(age).any(|(version, revision)| version < file.step && revision > file.generation)
}

fn has_no_step(record: &JobRecord) -> bool {
    record.saved.is_none() && record.submission.desired_state != DesiredState::Delete
}

/// The job's newest manifest that can be read.
pub(crate) async fn newest_manifest(id: &JobId, inventory: &Inventory) -> Option<(FileId, Manifest)> {
    for name in Vec::from_iter(inventory.files(id).rev().filter(|file| file.kind == Kind::Manifest)) {
        if let Ok(manifest) = read_manifest(inventory, name).await {
            return Some((name.clone(), manifest));
        }
    }
    None
}

async fn submission_in_manifest(term: &Term, id: &JobId, inventory: &Inventory) -> Option<Submission> {
    if term.state().register.imports().contains(id) {
        return None;
    }
    let (name, manifest) = newest_manifest(id, inventory).await?;
    let submission: Submission = serde_json::from_slice(&manifest.submission).ok()?;
    let state = term.state();
    if state.jobs.contains_key(id) || state.register.proposed(id).is_some() {
        return None;
    }
    // A record from an older manifest would give up a confirmed step for what may be a passing error. Only a resubmission does.
    let unread = name.step + 1..=state.register.listed_jobs().saved_step(id);
    if inventory.files(id).any(|file| file.kind == Kind::Manifest && unread.contains(&file.step)) {
        return None;
    }
    if submission.version > 0 {
        return Some(submission);
    }
    // Only the register shows that the fork or the restore which wrote it was not cut short.
    let initial_step = Some(Saved { manifest: name, digest: manifest.digest().to_string() });
    state.register.listed_jobs().has_begun(id).then_some(Submission {
        version: 1,
        revision: 0,
        initial_step,
        ..submission
    })
}

/// Gives the record this `submission`. One that `is_foreign` replaces another job, if that has no step.
async fn take_up(
    term: &Arc<Term>,
    id: &JobId,
    submission: Submission,
    is_foreign: bool,
) -> Result<(), Deposed> {
    term.handle(Event::Register(Change::SubmissionFound));
    // A leader that finds this record in a store with no revision must know which hosts to wait for.
    membership::store(term, false).await?;
    let rebuilt = |submission: Submission| JobRecord::new(submission.clone()).with_submission(submission);
    let adopt = |record: Option<&JobRecord>| match record {
        None => Some(rebuilt(submission)),
        Some(record) if !record.submission.is_same_job(&submission) => {
            let version = submission.version.max(record.submission.version) + 1;
            let revision = submission.revision.max(record.submission.revision);
            let next = rebuilt(Submission { version, revision, ..submission });
            let generation = next.generation.max(record.generation + 1);
            (is_foreign && has_no_step(record)).then_some(JobRecord { generation, ..next })
        }
        Some(record) if term.state().register.listed_jobs().has_given_up(id, record.submission.age()) => {
            let version = submission.version.max(record.submission.version) + 1;
            Some(record.clone().with_submission(Submission { version, ..submission }))
        }
        Some(record) if record.submission.age() >= submission.age() => None,
        Some(record) => Some(record.clone().with_submission(submission)),
    };
    if records::rebuild(term, id, adopt).await? {
        tracing::warn!(job = %id, "the metadata store was lost or has gone back; took the job from the hosts' disks");
        term.handle(Event::Adopted(id));
    }
    Ok(())
}

/// Gives the job the order that the register lists, if every host has answered and none has that submission.
pub(super) async fn restate_lost_order(
    term: &Arc<Term>,
    id: &JobId,
    inventory: &Inventory,
) -> Result<(), Deposed> {
    let restate = |record: Option<&JobRecord>| {
        let (record, state) = (record?, term.state());
        let (version, desired_state) = state.register.lost_order(id, record)?;
        let mut newer = inventory.submissions_after(id, Some(record.submission.age()));
        let is_lost = state.register.has_quorum()
            && state.hosts.keys().all(|host| inventory.still_has(host))
            && inventory.unheard_disk.is_none()
            && newer.all(|file| inventory.holders(file).intact.is_empty() || state.register.is_foreign(file));
        let mut next = record.with_desired_state(match desired_state {
            DesiredState::Fail(_) => DesiredState::Fail("it had failed, for a reason that was lost".into()),
            other => other,
        });
        // With the lowest revision, it gives way to the true submission if a disk with that returns.
        let version = version.max(record.submission.version);
        (next.submission.version, next.submission.revision, next.submission.is_restated) = (version, 0, true);
        // A deleted job has no job file to go on with.
        (is_lost && record.submission.desired_state != DesiredState::Delete).then_some(next)
    };
    if !term.state().jobs[id].live.is_current && records::rebuild(term, id, restate).await? {
        tracing::warn!(job = %id, "every copy of its newest submission is lost; took its state from the register");
    }
    Ok(())
}
