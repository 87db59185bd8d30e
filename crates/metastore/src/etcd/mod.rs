//! Records in an etcd cluster, for pools in which no single machine may matter.
//!
//! - A read is harmless to repeat, so it goes to one member after another until any answers.
//! - A swap is sent once. A second copy could land after the value had changed and changed back, so
//!   when the first may be lost the caller gets an error, quickly, and reads to learn what happened.
//! - A swap is followed by an empty write. etcd syncs the fact that an entry is committed only along with a later
//!   entry, and recovery from one member's disk keeps only what that disk knows to be committed.
//! - A list is read in pages, all at the revision of the first.
//! - Once etcd has been full it refuses every write until somebody clears its alarm, so a swap that it refuses does that.
//! - A member whose copy of a value fails its [`checksum`] is not believed. If every member's does, the record is lost.
//! - Nothing rests on etcd's leases or watches.

mod checksum;
mod member;
mod wire;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::member::CALL_TIMEOUT;
pub use self::member::{EtcdMember, EtcdSetupError, EtcdTls};
pub use self::wire::MemberInfo;
use super::{Entry, MetaStore, MetaStoreError};

/// How long a call may be outstanding before another member is tried as well.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(25);
/// A swap goes directly to a member that has answered within this time. Otherwise a read first finds a live
/// member.
const TRUSTED_FOR: Duration = Duration::from_millis(500);
/// A list's first page has few keys, since each value may have 1.5 MiB. A short page is followed by one with more.
const PAGE_KEYS_MIN: i64 = 16;
const PAGE_KEYS_MAX: i64 = 128;
const SHORT_PAGE_BYTES: usize = 1 << 20;
/// The end of etcd's message when a member's file has reached its quota.
const NO_SPACE: &str = "database space exceeded";
const RECLAIM_EVERY: Duration = Duration::from_secs(5);

/// A metadata store under one key prefix of an etcd cluster.
pub struct Etcd {
    members: Vec<EtcdMember>,
    prefix: String,
    preferred: Mutex<Preferred>,
    reclaiming: Arc<tokio::sync::Mutex<()>>,
}

/// The member that last answered a read.
#[derive(Clone, Copy)]
struct Preferred {
    member: usize,
    raft_term: u64,
    trusted_until: Instant,
}

impl Etcd {
    /// Keeps every key under `prefix`, so that several pools can share a cluster. Needs at least one member.
    pub fn new(members: Vec<EtcdMember>, prefix: &str) -> Self {
        assert!(!members.is_empty(), "an etcd cluster has members");
        let preferred = Preferred { member: 0, raft_term: 0, trusted_until: Instant::now() };
        Self {
            members,
            prefix: format!("{prefix}/"),
            preferred: Mutex::new(preferred),
            reclaiming: Arc::default(),
        }
    }

    fn full_key(&self, key: &str) -> Vec<u8> {
        [self.prefix.as_bytes(), key.as_bytes()].concat()
    }

    /// A checksum leaves out the prefix, so that a pool's keys can be moved.
    fn own_key<'a>(&self, record: &'a wire::KeyValue) -> &'a str {
        record.key.strip_prefix(&self.prefix).unwrap_or(&record.key)
    }

    fn shown(&self, record: &wire::KeyValue) -> Entry {
        checksum::shown(self.own_key(record), &record.value)
    }

    fn check(&self, member: usize, record: &wire::KeyValue) -> Result<(), MetaStoreError> {
        checksum::checked(self.own_key(record), &record.value).map(drop).ok_or_else(|| {
            MetaStoreError(format!(
                "the record {} is damaged on the etcd member {}; replace that member's disk with an empty one",
                record.key,
                self.members[member].url()
            ))
        })
    }

    /// Swaps on one member. An earlier version may have stored `expected` without a checksum.
    async fn swap_on(
        &self,
        member: usize,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, MetaStoreError> {
        let [first_try, new] = [expected, new].map(|value| value.map(|value| checksum::stored(key, value)));
        let swap = async |stored: Option<&[u8]>| {
            let txn = wire::Txn {
                compare: wire::Compare::holds(self.full_key(key), stored),
                success: wire::Operation::set(self.full_key(key), new.as_deref()),
            };
            let succeeded = self.members[member].txn(txn).await?.succeeded;
            if succeeded {
                self.members[member].write_nothing().await?;
            }
            Ok(succeeded)
        };
        if swap(first_try.as_deref()).await? {
            return Ok(true);
        }
        match self.members[member].range(wire::Range::one(self.full_key(key))).await?.kvs.pop() {
            Some(found) if expected == Some(&self.shown(&found)) => swap(Some(&found.value)).await,
            // Each member compares with its own copy, so the others may have swapped.
            Some(found) => self.check(member, &found).map(|()| false),
            None => Ok(false),
        }
    }

    async fn read(&self, range: wire::Range) -> Result<wire::RangeResponse, MetaStoreError> {
        let mut turn = self.preferred.lock().member;
        let mut next_attempt = Instant::now();
        let deadline = next_attempt + CALL_TIMEOUT;
        let (mut attempts, mut damaged) = (FuturesUnordered::new(), BTreeSet::new());
        let mut failure = MetaStoreError(format!("no etcd member answered in {CALL_TIMEOUT:?}"));
        loop {
            if Instant::now() >= next_attempt {
                let (member, range) = (turn % self.members.len(), range.clone());
                attempts.push(async move { (member, self.members[member].range(range).await) });
                (turn, next_attempt) = (turn + 1, Instant::now() + HEDGE_AFTER);
            }
            tokio::select! {
                biased;
                Some((member, answer)) = attempts.next() => match answer {
                    Ok(answer) => {
                        if let Err(error) = answer.kvs.iter().try_for_each(|record| self.check(member, record)) {
                            if damaged.insert(member) {
                                tracing::error!("{}", error.0);
                            }
                            if damaged.len() < self.members.len() {
                                (failure, next_attempt) = (error, Instant::now() + PAUSE_AFTER_REFUSAL);
                                continue;
                            }
                        }
                        let (raft_term, trusted_until) = (answer.header.raft_term, Instant::now() + TRUSTED_FOR);
                        *self.preferred.lock() = Preferred { member, raft_term, trusted_until };
                        return Ok(answer);
                    }
                    Err(error) => (failure, next_attempt) = (error, Instant::now() + PAUSE_AFTER_REFUSAL),
                },
                () = sleep_until(deadline) => return Err(failure),
                () = sleep_until(next_attempt) => {}
            }
        }
    }

    /// In the background, gives back the space that compaction has freed, and clears the alarm.
    fn reclaim_space(&self) {
        let (Ok(turn), members) = (self.reclaiming.clone().try_lock_owned(), self.members.clone()) else {
            return;
        };
        tokio::spawn(async move {
            tracing::warn!(
                "etcd is full; defragmenting it and clearing its alarm. If this repeats for minutes, turn its compaction on, or \
                 raise its --quota-backend-bytes"
            );
            let defragmented = futures::future::join_all(members.iter().map(EtcdMember::defragment)).await;
            for (member, outcome) in members.iter().zip(defragmented) {
                if let Err(error) = async {
                    outcome?;
                    member.clear_space_alarms().await
                }
                .await
                {
                    tracing::warn!("cannot make room: {error}");
                }
            }
            sleep(RECLAIM_EVERY).await;
            drop(turn);
        });
    }

    /// Returns when a write sent to `preferred` has probably been lost, because that member is cut off or the
    /// Raft leader has changed.
    async fn write_is_in_doubt(&self, preferred: Preferred) -> MetaStoreError {
        loop {
            sleep(HEDGE_AFTER).await;
            match self.members[preferred.member].probe().await {
                Ok(raft_term) if raft_term == preferred.raft_term => {}
                Ok(_) => return MetaStoreError("etcd changed its leader during a write".into()),
                Err(error) => return error,
            }
        }
    }
}

#[async_trait]
impl MetaStore for Etcd {
    async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError> {
        let mut found = self.read(wire::Range::one(self.full_key(key))).await?;
        Ok(found.kvs.pop().map(|record| self.shown(&record)))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
        let key = self.full_key(prefix);
        // No UTF-8 text holds the byte 0xff, so this is above every key with the prefix.
        let range_end = [&key[..], &[0xff]].concat();
        let (mut next, mut found) =
            (wire::Range { key, range_end, limit: PAGE_KEYS_MIN, revision: 0 }, Vec::new());
        loop {
            let page = match self.read(next.clone()).await {
                Ok(page) => page,
                // Long values may have followed short ones.
                Err(_) if next.limit > PAGE_KEYS_MIN => {
                    next.limit = PAGE_KEYS_MIN;
                    continue;
                }
                Err(error) => return Err(error),
            };
            let is_short = page.kvs.iter().map(|record| record.value.len()).sum::<usize>() < SHORT_PAGE_BYTES;
            found.extend(page.kvs);
            let Some(last) = found.last().filter(|_| page.more) else { break };
            next.key = [last.key.as_bytes(), &[0]].concat();
            next.limit = if is_short { PAGE_KEYS_MAX } else { PAGE_KEYS_MIN };
            if next.revision == 0 {
                next.revision = page.header.revision;
            }
        }
        let ours = |record: wire::KeyValue| {
            Some((record.key.strip_prefix(&self.prefix)?.to_owned(), self.shown(&record)))
        };
        Ok(found.into_iter().filter_map(ours).collect())
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, MetaStoreError> {
        if self.preferred.lock().trusted_until <= Instant::now() {
            self.get(key).await?;
        }
        let preferred = *self.preferred.lock();
        let answer = tokio::select! {
            biased;
            answer = self.swap_on(preferred.member, key, expected, new) => answer,
            doubt = self.write_is_in_doubt(preferred) => Err(doubt),
        };
        if let Err(MetaStoreError(why)) = &answer {
            if why.ends_with(NO_SPACE) {
                self.reclaim_space();
            }
            let member = (preferred.member + 1) % self.members.len();
            *self.preferred.lock() = Preferred { member, trusted_until: Instant::now(), ..preferred };
        }
        answer
    }
}
