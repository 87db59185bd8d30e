//! Reading and writing job records.
//!
//! Invariants:
//! - `State::jobs` mirrors the store. A record changes in memory only after its swap has succeeded, and the change has been
//!   [witnessed](crate::register::witness) or marked as waiting for that.
//! - What the pool changes in a current submission is dated as a client's order is, and so outranks every earlier attempt.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_metastore::{MetaStoreError, decode};
use trimtab_net::Platform;

use crate::config::LAPSE;
use crate::error::{Deposed, LeaderError};
use crate::record::{DesiredState, JobRecord, Saved, Submission};
use crate::state::{Event, JobEntry};
use crate::store::quota::Charge;
use crate::store::{KEY_PREFIX, LockedKey, TermStore, job_files, swap_surely, uploads};
use crate::tasks::register::publish;
use crate::tasks::register::witness::witness;
use crate::tasks::term::Term;

const READS_AT_ONCE: usize = 16;
/// Begins a value that stands for no record. See [`fence`].
const FENCE: &str = "fenced by term ";
/// etcd takes 1.5 MiB in a request, and a swap carries the old value and the new.
const SWAP_BYTES_MAX: usize = (1536 - 4) << 10;

pub(crate) fn key(id: &JobId) -> String {
    format!("{KEY_PREFIX}{id}")
}

pub(crate) async fn load(
    store: &TermStore,
    platform: Platform,
) -> Result<BTreeMap<JobId, JobEntry>, MetaStoreError> {
    let mut jobs = BTreeMap::new();
    let read = async |(key, stored): (String, Vec<u8>)| {
        let job = match key[KEY_PREFIX.len()..].parse::<JobId>() {
            Ok(id) => read_record(store, platform, &id, &stored).await?.map(|record| (id, record)),
            Err(_) => None,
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
                if !store.inner.swap(&key, Some(&stored), None).await? {
                    return Err(MetaStoreError(format!("the record {key} changed while it was read")));
                }
            }
        }
    }
    Ok(jobs)
}

/// A stored record with its job file and code. `None` if any of them is missing or damaged.
async fn read_record(
    store: &TermStore,
    platform: Platform,
    id: &JobId,
    stored: &[u8],
) -> Result<Option<JobRecord>, MetaStoreError> {
    let whole = match job_files::key_in(stored) {
        Some(key) => store.inner.get(&key).await?.and_then(|file| job_files::inline(stored, &key, &file)),
        None => Some(stored.to_vec()),
    };
    // Parsing and encoding a thousand long job files takes longer than the lease lasts.
    let crashed = |crash: trimtab_net::Crashed| MetaStoreError(crash.to_string());
    let record = platform.compute(async move { decode(whole.as_deref()) }).await.map_err(crashed)?;
    let Some(record) = record else { return Ok(None) };
    let Some(record) = uploads::attach(&*store.inner, platform, id, record).await? else { return Ok(None) };
    let its_id = id.clone();
    let measure = async move {
        record.submission.to_file(&its_id);
        (charge(&record, job_files::entry(&its_id, &record).as_ref()), record)
    };
    let (charge, record) = platform.compute(measure).await.map_err(crashed)?;
    let mut quota = store.quota.lock();
    quota.replace(id, Some(charge));
    quota.measure(id, &record, stored.len());
    Ok(Some(record))
}

fn charge(record: &JobRecord, file: Option<&(String, Vec<u8>)>) -> Charge {
    Charge::new(&record.submission, file.map_or(0, |(_, file)| file.len()))
}

/// Fails if the metadata store has no room for this job now.
pub(crate) fn check_room(term: &Term, id: &JobId, submission: &Submission) -> Result<(), LeaderError> {
    let record = JobRecord::new(submission.clone());
    let charge = charge(&record, job_files::entry(id, &record).as_ref());
    term.store.quota.lock().check(id, &charge)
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
    // The store has taken this job before, so it is the store that has failed.
    write(term, id, committed, Write::Own, change).await?.map_err(|_| term.depose())
}

/// The same, for a client's request. If the store has no room for the job's file or code, only that request fails.
pub(crate) async fn update_on_request(
    term: &Arc<Term>,
    id: &JobId,
    change: impl FnOnce(Option<&JobRecord>) -> Option<JobRecord>,
) -> Result<bool, LeaderError> {
    write(term, id, None, Write::Request, change).await?
}

/// The same, for a submission that an earlier term has made, and which keeps its revision.
pub(crate) async fn rebuild(
    term: &Arc<Term>,
    id: &JobId,
    change: impl FnOnce(Option<&JobRecord>) -> Option<JobRecord>,
) -> Result<bool, Deposed> {
    write(term, id, None, Write::Rebuild, change).await?.map_err(|_| term.depose())
}

/// Takes back the job's saved step in favour of `saved`, if its record still `is_fenced`. No other change may lower its step.
pub(crate) async fn withdraw(
    term: &Arc<Term>,
    id: &JobId,
    saved: Option<Saved>,
    is_fenced: impl FnOnce(&JobRecord) -> bool,
) -> Result<bool, Deposed> {
    let change = |now: Option<&JobRecord>| {
        let now = now.filter(|now| is_fenced(now))?;
        let generation = now.generation.max(saved.as_ref().map_or(0, |it| it.manifest.generation));
        Some(JobRecord { saved, generation, ..now.clone() })
    };
    write(term, id, None, Write::Withdrawal, change).await?.map_err(|_| term.depose())
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Write {
    Own,
    Request,
    Rebuild,
    Withdrawal,
}

/// After the inner error the record is as it was.
pub(crate) async fn write(
    term: &Arc<Term>,
    id: &JobId,
    committed: Option<Vec<Bytes>>,
    kind: Write,
    change: impl FnOnce(Option<&JobRecord>) -> Option<JobRecord>,
) -> Result<Result<bool, LeaderError>, Deposed> {
    let mut stored = term.store.lock(&key(id)).await;
    // The store may have gone back to this term's lease. A swap would then succeed, and fence steps that another term has shown.
    term.over.run_until_cancelled(term.await_clearance()).await;
    if term.over.is_cancelled() {
        return Err(Deposed);
    }
    let old = term.state().jobs.get(id).map(|entry| entry.record.clone());
    let Some(mut changed) = change(old.as_ref()) else { return Ok(Ok(false)) };
    if kind == Write::Own
        && old.as_ref().is_some_and(|old| old.submission.version < changed.submission.version)
    {
        if !term.state().register.has_published() {
            // The newest revision may still be the one with which the last term has dated an attempt.
            publish(term).await?;
        }
        let state = term.state();
        // A record that may lack a confirmed order must not outrank that.
        if state.jobs[id].live.is_current {
            changed.submission.revision = changed.submission.revision.max(state.register.number());
        }
    }
    if let Some(old) = old.as_ref().filter(|_| !planted(Bug::NoFencing) && kind != Write::Withdrawal) {
        changed.assert_follows(old);
    }
    let record = JobRecord { term_id: term.id, ..changed }.bounded();

    // The swap runs in its own task, so that cancelling the caller cannot leave memory behind the store.
    let (term, id, is_request) = (term.clone(), id.clone(), kind == Write::Request);
    let swap = tokio::spawn(async move {
        if let Err(refusal) = store_record(&term, &id, &mut stored, old.as_ref(), &record, is_request).await?
        {
            return Ok(Err(refusal));
        }
        let witnessed = term.over.run_until_cancelled(witness(&term, &id, old.as_ref(), &record, committed));
        let is_witnessed = witnessed.await.ok_or(Deposed)??;
        term.handle(Event::RecordWritten(&id, record.into(), is_witnessed));
        Ok(Ok(true))
    });
    swap.await.unwrap_or(Err(Deposed))
}

/// Stores the job's file and code if they are new, swaps the record, and removes what only the old one needed.
async fn store_record(
    term: &Term,
    id: &JobId,
    stored: &mut LockedKey,
    old: Option<&JobRecord>,
    record: &JobRecord,
    is_request: bool,
) -> Result<Result<(), LeaderError>, Deposed> {
    let (store, job, old_job) =
        (&*term.store.inner, &record.submission.job, old.map(|old| &old.submission.job));
    let is_same_job = old_job.is_some_and(|old| Arc::ptr_eq(old, job));
    let has_other_code = old_job.and_then(|old| old.upload.as_ref()) != job.upload.as_ref();
    let old_key = stored.last_seen().and_then(job_files::key_in);
    let kept_key = old_key.clone().filter(|_| is_same_job);
    let new_file = if kept_key.is_none() { job_files::entry(id, record) } else { None };
    let mut old_charge = None;
    if !is_same_job {
        let (new, mut quota) = (charge(record, new_file.as_ref()), term.store.quota.lock());
        let may_be_refused = is_request && record.submission.desired_state != DesiredState::Delete;
        if may_be_refused && let Err(refusal) = quota.check(id, &new) {
            return Ok(Err(refusal));
        }
        old_charge = Some(quota.replace(id, Some(new)));
    }
    let put = async {
        let has_file = match &new_file {
            Some((key, file)) => swap_surely(store, key, None, file).await?,
            None => true,
        };
        let has_both = has_file && (!has_other_code || uploads::put(store, id, job).await?);
        has_both.then_some(()).ok_or_else(|| MetaStoreError("another server wrote them meanwhile".into()))
    };
    if let Err(error) = put.await {
        tracing::warn!("cannot store the job file or the code of job {id}: {error}");
        old_charge.map(|old| term.store.quota.lock().replace(id, old));
        if let Some((key, _)) = &new_file {
            let _ = uploads::remove_key(store, key).await;
        }
        return Ok(Err(LeaderError::Unavailable(format!(
            "the job's file or code could not be stored: {error}"
        ))));
    }

    let file_key = kept_key.or(new_file.map(|(key, _)| key));
    let bytes = job_files::encode_record(record, file_key.as_deref());
    if stored.last_seen().map_or(0, <[u8]>::len) + bytes.len() > SWAP_BYTES_MAX {
        // An earlier version left too little room to replace it. A term that ends here has lost a record, which is rebuilt.
        stored.swap(format!("{FENCE}{}", term.id).into_bytes()).await?;
    }
    term.store.quota.lock().measure(id, record, bytes.len());
    stored.swap(bytes).await?;
    if let Some(key) = old_key.filter(|old| Some(old) != file_key.as_ref()) {
        // If this fails, the file stays behind, and does no harm.
        let _ = uploads::remove_key(store, &key).await;
    }
    if has_other_code && job.upload.is_none() {
        // If this fails, the next leader does it.
        let _ = uploads::remove(store, id, job).await;
    }
    Ok(Ok(()))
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
