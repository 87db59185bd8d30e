//! Reading and writing job records.
//!
//! Invariant: `State::jobs` mirrors the store. A record changes in memory only after its swap has succeeded, and
//! the change has been [witnessed](crate::register::witness) or marked as waiting for that.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::sabotage::{Bug, planted};

use crate::election::LAPSE;
use crate::election::store::{Deposed, TermStore};
use crate::jobs::uploads;
use crate::metastore::MetaStoreError;
use crate::record::JobRecord;
use crate::register::witness::witness;
use crate::term::{Event, JobEntry, Term};

const KEY_PREFIX: &str = "jobs/";
const READS_AT_ONCE: usize = 16;
/// Begins a value that stands for no record. See [`fence`].
const FENCE: &str = "fenced by term ";

fn key(id: &JobId) -> String {
    format!("{KEY_PREFIX}{id}")
}

pub(crate) async fn load(store: &TermStore) -> Result<BTreeMap<JobId, JobEntry>, MetaStoreError> {
    let mut jobs = BTreeMap::new();
    let read = async |(key, stored): (String, Vec<u8>)| {
        let job = match (key[KEY_PREFIX.len()..].parse::<JobId>(), serde_json::from_slice(&stored)) {
            (Ok(id), Ok(record)) => {
                uploads::attach(&*store.inner, &id, record).await?.map(|record| (id, record))
            }
            _ => None,
        };
        Ok((key, stored, job))
    };
    let reads = Vec::from_iter(store.inner.list(KEY_PREFIX).await?.into_iter().map(read));
    for (key, stored, job) in stream::iter(reads).buffered(READS_AT_ONCE).try_collect::<Vec<_>>().await? {
        match job {
            Some((id, record)) => {
                jobs.insert(id, JobEntry::new(record));
                store.expect(&key, Some(stored));
            }
            None if stored.starts_with(FENCE.as_bytes()) => store.expect(&key, Some(stored)),
            None => {
                // The record is then rebuilt from the submission and the manifests on the disks, like any
                // lost record.
                tracing::error!("the record {key} cannot be read; setting it aside");
                store.inner.swap(&format!("unreadable/{key}"), None, Some(&stored)).await?;
                store.inner.swap(&key, Some(&stored), None).await?;
            }
        }
    }
    Ok(jobs)
}

/// Swaps a job's record for what `change` makes of it, unless that is `None`. Says whether it did.
pub(crate) async fn update(
    term: &Arc<Term>,
    id: &JobId,
    change: impl FnOnce(Option<&JobRecord>) -> Option<JobRecord>,
) -> Result<bool, Deposed> {
    update_or_commit(term, id, None, change).await
}

/// The same. A change that commits steps comes with their records.
pub(crate) async fn update_or_commit(
    term: &Arc<Term>,
    id: &JobId,
    committed: Option<Vec<Bytes>>,
    change: impl FnOnce(Option<&JobRecord>) -> Option<JobRecord>,
) -> Result<bool, Deposed> {
    let mut stored = term.store.lock(&key(id)).await;
    // The store may have gone back to this term's lease. A swap would then succeed, and fence steps that another term has shown.
    term.over.run_until_cancelled(term.await_clearance()).await;
    if term.over.is_cancelled() {
        return Err(Deposed);
    }
    let old = term.state().jobs.get(id).map(|entry| entry.record.clone());
    let Some(changed) = change(old.as_ref()) else { return Ok(false) };
    let has_other_code = old.as_ref().and_then(|old| old.submission.job.upload.as_ref())
        != changed.submission.job.upload.as_ref();
    if let Some(old) = old.as_ref().filter(|_| !planted(Bug::NoFencing)) {
        changed.assert_follows(old);
    }
    let record = JobRecord { term_id: term.id, ..changed };
    let bytes = uploads::encode_without_code(&record);

    // The swap runs in its own task, so that cancelling the caller cannot leave memory behind the store.
    let (term, id) = (term.clone(), id.clone());
    let swap = tokio::spawn(async move {
        let (store, job) = (&*term.store.inner, &record.submission.job);
        if has_other_code && uploads::put(store, &id, job).await != Ok(true) {
            return Err(term.depose());
        }
        stored.swap(bytes).await?;
        if has_other_code && job.upload.is_none() {
            // If this fails, the next leader does it.
            let _ = uploads::remove(store, &id, job).await;
        }
        let witnessed = term.over.run_until_cancelled(witness(&term, &id, old.as_ref(), &record, committed));
        let is_witnessed = witnessed.await.ok_or(Deposed)??;
        term.handle(Event::RecordWritten(&id, record.into(), is_witnessed));
        Ok(true)
    });
    swap.await.unwrap_or(Err(Deposed))
}

/// Returns once no change of the job's record is under way.
pub(crate) async fn settle(term: &Term, id: &JobId) {
    drop(term.store.lock(&key(id)).await);
}

/// Keeps every earlier term from creating a record for `id`, which has none. Ends this term if one has done so.
///
/// A swap that creates a record expects no value, so nothing else that a later term writes could make it fail.
pub(crate) async fn fence(term: &Term, id: &JobId) -> Result<(), Deposed> {
    let (mut stored, fence) = (term.store.lock(&key(id)).await, format!("{FENCE}{}", term.id).into_bytes());
    if stored.last_seen() == Some(&fence) || term.state().jobs.contains_key(id) {
        return Ok(());
    }
    tokio::spawn(async move { stored.swap(fence).await }).await.unwrap_or(Err(Deposed))
}

/// Rereads the records that have stopped changing, and ends the term if the store has lost their last write.
///
/// Renewing the lease detects a rollback, unless the store went back by less than one renewal. A running
/// job's next swap would detect that too, but a job that has just ended or been paused has no next swap.
pub(crate) async fn confirm_last_writes(term: &Arc<Term>) -> Result<(), Deposed> {
    let at_rest = |entry: &JobEntry| entry.live.written_at.is_some_and(|at| at.elapsed() > LAPSE);
    let ids: Vec<JobId> =
        term.state().jobs.iter().filter(|(_, entry)| at_rest(entry)).map(|(id, _)| id.clone()).collect();
    for id in ids {
        let stored = term.store.lock(&key(&id)).await;
        let Ok(found) = term.config.store.get(&key(&id)).await else { break };
        term.handle(Event::RecordConfirmed(&id));
        if found.as_deref() != stored.last_seen() {
            return Err(term.depose());
        }
    }
    Ok(())
}
