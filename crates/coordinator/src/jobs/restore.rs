//! Finding a job's saved step on the disks, and moving the store forward if it is behind them.
//!
//! Invariants:
//! - The record only moves forward, and only to a manifest of this very job that `adoptable` allows.
//! - If the newest committed step cannot be loaded, the job is blocked and says what is missing.
//!   It never goes on from an older step, or from fresh weights.
//! - The caller holds the job's turn, so no generation of this term is running.

use std::sync::Arc;

use bytes::Bytes;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, Shard, adoptable, proven_step};
use trimtab_job::Job;
use trimtab_train::{NUMERICS_VERSION, Pieces};

use crate::election::store::Deposed;
use crate::inventory::Inventory;
use crate::jobs::records;
use crate::record::{DesiredState, JobRecord, Saved, Submission};
use crate::register;
use crate::term::Term;

const NAMED_CHUNKS_MAX: usize = 12;

/// A job whose saved step can be loaded.
pub(crate) struct Restored {
    pub record: JobRecord,
    pub inventory: Inventory,
    /// `None` before the first step.
    pub manifest: Option<Manifest>,
}

/// Inventories a job, catches its record up, and blocks or unblocks it. `None` if it is blocked.
pub(crate) async fn restore(term: &Arc<Term>, id: &JobId) -> Result<Option<Restored>, Deposed> {
    let inventory = term.inventory(Some(id)).await;
    adopt_submission(term, id, &inventory).await?;
    adopt_step(term, id, &inventory).await?;

    let (record, proven) = term.with_job(id, |entry| {
        entry.live.proven_step = entry.live.proven_step.max(proven_step(inventory.files(id)));
        (entry.record.clone(), entry.live.proven_step)
    });
    let loadable = match &record.saved {
        _ if record.submission.desired_state == DesiredState::Delete => Ok(None),
        _ if proven > record.saved_step() => {
            Err(why_behind(id, &record.submission.job, proven, &inventory).await)
        }
        Some(saved) => loadable(term, &record.submission.job, &saved.manifest, &inventory).await.map(Some),
        None => Ok(None),
    };
    let blocked = loadable.as_ref().err().cloned();
    if term.with_job(id, |entry| std::mem::replace(&mut entry.live.blocked, blocked.clone())) != blocked {
        if let Some(why) = blocked {
            tracing::warn!(job = %id, "stalled: {why}");
        }
        term.announce();
        term.repair.notify_one();
    }
    Ok(loadable.ok().map(|manifest| Restored { record, inventory, manifest }))
}

/// Why the record cannot be moved to the step that the disks prove.
async fn why_behind(id: &JobId, job: &Job, proven: u64, inventory: &Inventory) -> String {
    if let Some(newest) = inventory.files(id).rfind(|file| file.kind == Kind::Manifest)
        && read_manifest(inventory, newest)
            .await
            .is_ok_and(|manifest| manifest.fingerprint != job.fingerprint())
    {
        return format!(
            "the hosts' disks hold steps of another job that had the id {id}; submit under a new id"
        );
    }
    format!(
        "the metadata store has gone back: step {proven} or the next was saved, and the present hosts lack part of it; \
         bring back the hosts that ran the job, or forget those that are gone for good"
    )
}

/// The submissions on the disks that are newer than `record`'s, newest first.
pub(crate) fn newer_submissions<'a>(
    id: &JobId,
    record: Option<&JobRecord>,
    inventory: &'a Inventory,
) -> Vec<&'a FileId> {
    let newer = |file: &&FileId| {
        file.kind == Kind::Submission && record.is_none_or(|record| file.step > record.submission.version)
    };
    inventory.files(id).rev().filter(newer).collect()
}

/// Creates or updates the job's record from a newer submission on the disks, if there is one.
pub(crate) async fn adopt_submission(
    term: &Arc<Term>,
    id: &JobId,
    inventory: &Inventory,
) -> Result<(), Deposed> {
    let record = term.state.lock().jobs.get(id).map(|entry| entry.record.clone());
    for file in newer_submissions(id, record.as_ref(), inventory) {
        let Ok(file) = inventory.fetch(file).await else { continue };
        let Ok(submission) = serde_json::from_slice::<Submission>(file.bytes()) else { continue };
        term.state.lock().note_lost_submission();
        let adopt = |record: Option<&JobRecord>| match record.cloned() {
            None => Some(JobRecord::new(submission.clone()).with_submission(submission)),
            Some(record) if record.submission.version >= submission.version => None,
            Some(record) => Some(record.with_submission(submission)),
        };
        if records::update(term, id, adopt).await? {
            tracing::warn!(job = %id, "the metadata store was lost or has gone back; took the job from the hosts' disks");
            term.repair.notify_one();
            term.announce();
        }
        break;
    }
    Ok(())
}

async fn adopt_step(term: &Arc<Term>, id: &JobId, inventory: &Inventory) -> Result<(), Deposed> {
    let record = term.with_job(id, |entry| entry.record.clone());
    let Some((file, manifest)) = newest_step(term, id, &record, inventory).await else { return Ok(()) };
    register::announce_adoption(term, id, inventory.sources(file).into_iter().map(|peer| peer.id).collect())
        .await?;
    let adopt = |now: Option<&JobRecord>| {
        let mut next = now
            .filter(|now| **now == record && record.submission.desired_state != DesiredState::Delete)?
            .clone();
        next.generation = next.generation.max(file.generation);
        next.saved = Some(Saved { manifest: file.clone(), digest: manifest.digest().to_string() });
        Some(next)
    };
    if records::update(term, id, adopt).await? {
        tracing::info!(job = %id, "moved the record from step {} to step {}, which the disks hold", record.saved_step(), file.step);
        term.with_job(id, |entry| entry.live.recent.clear());
        term.announce();
    }
    Ok(())
}

/// The step that `record` should move forward to, if there is one and it is sure to be the newest.
///
/// A step that was begun may have been committed and shown before the store forgot it. So it is passed over only
/// if it is known to be unfinished; in doubt the record stays behind the disks, where every leader can see that.
async fn newest_step<'a>(
    term: &Term,
    id: &JobId,
    record: &JobRecord,
    inventory: &'a Inventory,
) -> Option<(&'a FileId, Manifest)> {
    let (proven, job) = (proven_step(inventory.files(id)), &record.submission.job);
    let copies = job.spec.save.copies;
    let known_hosts = term.known_hosts();
    for candidate in adoptable(inventory.files(id), record.saved_step(), record.generation) {
        let manifest = match read_manifest(inventory, candidate).await {
            Ok(manifest) if manifest.fingerprint != job.fingerprint() => return None,
            Ok(manifest) => manifest,
            Err(_) if inventory.holders(candidate).intact.is_empty() => continue,
            Err(_) => return None,
        };
        if candidate.step == proven {
            // Within a generation the manifests all go to the same hosts, so the next would lie beside this one.
            // Failing that, fewer absent hosts than copies cannot hide a whole file.
            let mut later =
                inventory.files(id).filter(|file| file.kind != Kind::Submission && file.step > proven);
            let unfinished = later
                .all(|file| file.generation == candidate.generation && file.kind != Kind::Manifest)
                || known_hosts < inventory.hosts.len() + copies;
            let sure = unfinished && loadable(term, job, candidate, inventory).await.is_ok();
            return sure.then_some((candidate, manifest));
        }
        let named = manifest.shard_files().chain(manifest.history_files());
        let mut written: Vec<&FileId> =
            named.filter(|file| file.step == candidate.step).chain([candidate]).collect();
        // Shards are durable before their manifest is written, and giving a step up removes both. So beside a
        // manifest with all its copies, a missing shard was lost: the job must wait for it, not go back.
        if record.saved_step() < proven && inventory.holders(candidate).intact.len() >= copies {
            written.retain(|file| file.kind != Kind::Shard || !inventory.sources(file).is_empty());
        }
        if written.iter().any(|file| inventory.sources(file).is_empty()) {
            continue;
        }
        // Its commit is not proved, so this is the commit, and must keep every promise of one.
        for file in written {
            if inventory.replicate(file, None, copies).await.len() < copies {
                return None;
            }
        }
        return Some((candidate, manifest));
    }
    None
}

pub(crate) async fn read_manifest(inventory: &Inventory, id: &FileId) -> Result<Manifest, String> {
    let file = inventory.fetch(id).await.map_err(|error| {
        format!("the manifest of step {}, and so every expert, is out of reach ({error}); bring back a host that has it", id.step)
    })?;
    Manifest::from_file(&file).map_err(|error| error.to_string())
}

async fn loadable(term: &Term, job: &Job, id: &FileId, inventory: &Inventory) -> Result<Manifest, String> {
    let manifest = read_manifest(inventory, id).await?;
    if manifest.numerics != NUMERICS_VERSION {
        return Err(format!(
            "step {} was computed with arithmetic version {} and this trimtab has {NUMERICS_VERSION}, which gives \
             other bits; go on with the older trimtab, or export the step and start a new job from it",
            id.step, manifest.numerics
        ));
    }
    let mut lost = Vec::new();
    for shard in &manifest.shards {
        if inventory.holders(&shard.file).intact.is_empty() {
            lost.extend(salvage(term, inventory, shard).await.err().unwrap_or_default());
        }
    }
    if lost.is_empty() { Ok(manifest) } else { Err(describe_loss(job, id.step, lost)) }
}

/// Puts a shard together from copies that are each damaged somewhere, or lists the chunks that none has.
pub(crate) async fn salvage(term: &Term, inventory: &Inventory, shard: &Shard) -> Result<File, Vec<u32>> {
    let (sources, mut parts, mut lost) = (inventory.sources(&shard.file), Vec::<Bytes>::new(), Vec::new());
    for chunk in &shard.chunks {
        match term.files.fetch_part(&shard.file, chunk.range.clone(), chunk.hash, &sources).await {
            Ok(bytes) => parts.push(bytes),
            Err(_) => lost.push(chunk.index),
        }
    }
    File::checked(&shard.file, parts.concat().into()).ok_or(lost)
}

pub(crate) fn describe_loss(job: &Job, step: u64, mut lost: Vec<u32>) -> String {
    lost.sort_unstable();
    let chunks = Pieces::of(job);
    let named: Vec<String> =
        lost.iter().take(NAMED_CHUNKS_MAX).map(|&chunk| chunks.describe(chunk)).collect();
    let more = match lost.len() - named.len() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    format!(
        "no present host has a good copy of {}{more} at step {step}; bring back a host that has one",
        named.join(", ")
    )
}
