//! The metadata store as one term writes to it.
//!
//! Invariants:
//! - Every write is a compare-and-swap from the value that this term last read or wrote.
//! - A write that fails ends the term. The leader never merges or guesses; the next term reads everything again.
//! - All keys together are written no faster than the store's [`budget`] allows.
//! - Writes to one key take turns. Within the budget, writes to different keys do not wait for each other.

pub(crate) mod job_files;
pub(crate) mod quota;
pub(crate) mod uploads;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_metastore::budget::{self, RateLimiter};
use trimtab_metastore::{MetaStore, MetaStoreError};
use trimtab_net::awake::Stopwatch;

use crate::error::Deposed;
use crate::store::quota::Quota;

/// Begins the key of each job's record.
pub(crate) const KEY_PREFIX: &str = "jobs/";
/// How long to wait before asking the store again.
pub(crate) const POLL: Duration = Duration::from_millis(200);
/// A leader that cannot reach the store for this long lets go of the hosts, since another server may
/// be able to. It is longer than an election among etcd's members.
const STORE_TIMEOUT: Duration = Duration::from_secs(8);
const TIDY_EVERY_KEYS: usize = 1024;

#[derive(Default)]
struct KeyState {
    last_seen: Option<Vec<u8>>,
}

pub(crate) struct TermStore {
    pub inner: Arc<dyn MetaStore>,
    /// Cancelled when the term ends.
    pub over: CancellationToken,
    pub quota: Mutex<Quota>,
    records_rate: Arc<RateLimiter>,
    /// For every other key.
    pub pool_rate: Arc<RateLimiter>,
    keys: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<KeyState>>>>,
}

impl TermStore {
    pub fn new(inner: Arc<dyn MetaStore>) -> Self {
        Self {
            inner,
            over: CancellationToken::new(),
            quota: Mutex::default(),
            records_rate: RateLimiter::new(budget::RECORDS_BYTES_PER_SECOND).into(),
            pool_rate: RateLimiter::new(budget::POOL_BYTES_PER_SECOND).into(),
            keys: Mutex::default(),
        }
    }

    /// Notes what `key` held when the term began. Any other key is expected to be absent.
    pub fn expect(&self, key: &str, value: Option<Vec<u8>>) {
        let state = KeyState { last_seen: value };
        self.keys.lock().insert(key.to_owned(), Arc::new(state.into()));
    }

    /// Waits for the turn to write `key`.
    pub async fn lock(&self, key: &str) -> LockedKey {
        let state = {
            let mut keys = self.keys.lock();
            // Requests that are refused leave keys that were never written, under any ids that their users like.
            if keys.len().is_multiple_of(TIDY_EVERY_KEYS) && !keys.contains_key(key) {
                let is_absent = |state: &tokio::sync::Mutex<KeyState>| {
                    state.try_lock().is_ok_and(|it| it.last_seen.is_none())
                };
                keys.retain(|_, state| Arc::strong_count(state) > 1 || !is_absent(state));
            }
            keys.entry(key.to_owned()).or_default().clone()
        };
        let state = state.lock_owned().await;
        let rate = if key.starts_with(KEY_PREFIX) { &self.records_rate } else { &self.pool_rate };
        LockedKey {
            store: self.inner.clone(),
            over: self.over.clone(),
            rate: rate.clone(),
            key: key.to_owned(),
            state,
        }
    }
}

/// The exclusive right, within this term, to write one key.
pub(crate) struct LockedKey {
    store: Arc<dyn MetaStore>,
    over: CancellationToken,
    rate: Arc<RateLimiter>,
    key: String,
    state: OwnedMutexGuard<KeyState>,
}

impl LockedKey {
    /// What the store should hold.
    pub fn last_seen(&self) -> Option<&[u8]> {
        self.state.last_seen.as_deref()
    }

    /// Ends the term if the value has changed behind it, or if the store stays away for as long as a write would wait.
    pub async fn check_unchanged(&self) -> Result<(), Deposed> {
        let mut waited = Stopwatch::for_limit(STORE_TIMEOUT);
        loop {
            match waited.time(self.store.get(&self.key)).await {
                Ok(current) if current.as_deref() == self.last_seen() => return Ok(()),
                Ok(_) => tracing::info!("the record {} has changed since this term read it", self.key),
                Err(_) if waited.elapsed() < STORE_TIMEOUT => {
                    sleep(POLL).await;
                    continue;
                }
                Err(error) => tracing::warn!("cannot read the record {}: {error}", self.key),
            }
            self.over.cancel();
            return Err(Deposed);
        }
    }

    /// Replaces the value with `new`, or ends the term.
    ///
    /// Call it from a task of its own. If it were cancelled halfway, the store could change without this term knowing.
    pub async fn swap(&mut self, new: Vec<u8>) -> Result<(), Deposed> {
        self.rate.pace(new.len()).await;
        while planted(Bug::NoFencing)
            && self.key.starts_with(KEY_PREFIX)
            && self.store.swap(&self.key, self.last_seen(), Some(&new)).await == Ok(false)
            && let Ok(current) = self.store.get(&self.key).await
        {
            self.state.last_seen = current;
        }
        let outcome = swap_surely(&*self.store, &self.key, self.last_seen(), &new).await;
        if let Err(error) = &outcome {
            tracing::warn!("cannot write the record {}: {error}", self.key);
        }
        if outcome != Ok(true) {
            self.over.cancel();
            return Err(Deposed);
        }
        self.state.last_seen = Some(new);
        Ok(())
    }
}

/// A swap whose outcome is known, unless the store stays away for `STORE_TIMEOUT`.
///
/// `new` must be a value that only this caller would write, since finding it counts as success.
pub(crate) async fn swap_surely(
    store: &dyn MetaStore,
    key: &str,
    expected: Option<&[u8]>,
    new: &[u8],
) -> Result<bool, MetaStoreError> {
    let mut waited = Stopwatch::for_limit(STORE_TIMEOUT);
    loop {
        let outcome = match waited.time(store.swap(key, expected, Some(new))).await {
            Ok(true) => return Ok(true),
            // An earlier try that timed out may be what got there first.
            Ok(false) => waited.time(store.get(key)).await.map(|current| current.as_deref() == Some(new)),
            Err(error) => Err(error),
        };
        if outcome.is_ok() || waited.elapsed() >= STORE_TIMEOUT {
            return outcome;
        }
        sleep(POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;
    use trimtab_metastore::Entry;

    /// Takes every write at once.
    struct Sink;

    #[async_trait::async_trait]
    impl MetaStore for Sink {
        async fn get(&self, _: &str) -> Result<Option<Entry>, MetaStoreError> {
            Ok(None)
        }

        async fn list(&self, _: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
            Ok(Vec::new())
        }

        async fn swap(&self, _: &str, _: Option<&[u8]>, _: Option<&[u8]>) -> Result<bool, MetaStoreError> {
            Ok(true)
        }
    }

    #[tokio::test]
    async fn keys_that_were_never_written_are_forgotten() {
        let store = TermStore::new(Arc::new(Sink));
        store.lock("written").await.swap(vec![1]).await.unwrap();
        let _held = store.lock("held").await;
        for number in 0..10_000 {
            store.lock(&format!("jobs/{number}")).await;
        }
        let keys = store.keys.lock();
        assert!(keys.len() <= TIDY_EVERY_KEYS && keys.contains_key("written") && keys.contains_key("held"));
    }

    #[tokio::test(start_paused = true)]
    async fn one_key_cannot_fill_etcd_between_two_compactions_and_holds_up_no_other() {
        let (store, began) = (TermStore::new(Arc::new(Sink)), Instant::now());
        for _ in 0..6000 {
            store.lock("register").await.swap(vec![0; 100_000]).await.unwrap();
        }
        let elapsed = began.elapsed();
        assert!(elapsed > Duration::from_secs(120));
        store.lock("jobs/job").await.swap(vec![0; 100_000]).await.unwrap();
        assert_eq!(began.elapsed(), elapsed);
    }

    #[tokio::test(start_paused = true)]
    async fn the_records_of_many_jobs_cannot_fill_etcd_between_two_compactions() {
        let (store, began) = (TermStore::new(Arc::new(Sink)), Instant::now());
        for number in 0..60_000 {
            store.lock(&format!("jobs/{}", number % 1000)).await.swap(vec![0; 10_000]).await.unwrap();
        }
        assert!(began.elapsed() > Duration::from_secs(120));
    }
}
