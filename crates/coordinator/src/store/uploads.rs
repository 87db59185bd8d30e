//! A job's code in the metadata store.
//!
//! In memory, on the hosts' disks and in the archive, the code is part of the job's submission. In the store it has a key
//! of its own, because the job's record is written again for every step.
//!
//! Invariants:
//! - The code is stored before the first record that needs it, and removed after the record that deletes the job.
//! - Its key holds its digest, so a deposed leader cannot replace it with other code.

use std::sync::Arc;

use trimtab_checkpoint::JobId;
use trimtab_job::{Job, Upload};
use trimtab_metastore::{MetaStore, MetaStoreError, decode, encode};
use trimtab_net::Platform;

use crate::record::{DesiredState, JobRecord};
use crate::store::swap_surely;

fn key(id: &JobId, job: &Job) -> Option<String> {
    Some(format!("code/{id}/{}", job.spec.model.digest.as_ref()?))
}

/// Completes a record that was read from the store. `None` if its code is missing or damaged.
pub(crate) async fn attach(
    store: &dyn MetaStore,
    platform: Platform,
    id: &JobId,
    mut record: JobRecord,
) -> Result<Option<JobRecord>, MetaStoreError> {
    let Some(key) = key(id, &record.submission.job) else { return Ok(Some(record)) };
    if record.submission.desired_state == DesiredState::Delete {
        // The leader that deleted the job may have died before it had removed the code.
        return remove(store, id, &record.submission.job).await.map(|()| Some(record));
    }
    let stored = store.get(&key).await?;
    let upload = platform.compute(async move { decode::<Upload>(stored.as_deref()) }).await;
    let upload = upload.map_err(|crash| MetaStoreError(crash.to_string()))?;
    let Ok(job) = Job::clone(&record.submission.job).with_upload(upload) else { return Ok(None) };
    record.submission.job = Arc::new(job);
    Ok(Some(record))
}

/// Stores the job's code, if it has any. Says whether the store now holds it.
pub(crate) async fn put(store: &dyn MetaStore, id: &JobId, job: &Job) -> Result<bool, MetaStoreError> {
    let (Some(key), Some(upload)) = (key(id, job), &job.upload) else { return Ok(true) };
    let bytes = encode(upload);
    // One request has room for one copy of the largest code, so whatever is there goes first.
    match store.get(&key).await? {
        Some(old) if old == bytes => return Ok(true),
        Some(old) => drop(store.swap(&key, Some(&old), None).await?),
        None => {}
    }
    swap_surely(store, &key, None, &bytes).await
}

pub(crate) async fn remove(store: &dyn MetaStore, id: &JobId, job: &Job) -> Result<(), MetaStoreError> {
    let Some(key) = key(id, job) else { return Ok(()) };
    remove_key(store, &key).await
}

pub(crate) async fn remove_key(store: &dyn MetaStore, key: &str) -> Result<(), MetaStoreError> {
    if let Some(old) = store.get(key).await? {
        store.swap(key, Some(&old), None).await?;
    }
    Ok(())
}
