//! Records in an etcd cluster, for pools in which no single machine may matter.
//!
//! - A read is harmless to repeat, so it goes to one member after another until any answers.
//! - A swap is sent once. A second copy could land after the value had changed and changed back, so
//!   when the first may be lost the caller gets an error, quickly, and reads to learn what happened.
//! - A swap is followed by an empty write. etcd syncs the fact that an entry is committed only along with a later
//!   entry, and recovery from one member's disk keeps only what that disk knows to be committed.
//! - Nothing rests on etcd's leases or watches.

mod member;
mod wire;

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

/// A metadata store under one key prefix of an etcd cluster.
pub struct Etcd {
    members: Vec<EtcdMember>,
    prefix: String,
    preferred: Mutex<Preferred>,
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
        Self { members, prefix: format!("{prefix}/"), preferred: Mutex::new(preferred) }
    }

    fn full_key(&self, key: &str) -> Vec<u8> {
        [self.prefix.as_bytes(), key.as_bytes()].concat()
    }

    async fn read(&self, range: wire::Range) -> Result<Vec<wire::KeyValue>, MetaStoreError> {
        let mut turn = self.preferred.lock().member;
        let mut next_attempt = Instant::now();
        let deadline = next_attempt + CALL_TIMEOUT;
        let mut attempts = FuturesUnordered::new();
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
                        let (raft_term, trusted_until) = (answer.header.raft_term, Instant::now() + TRUSTED_FOR);
                        *self.preferred.lock() = Preferred { member, raft_term, trusted_until };
                        return Ok(answer.kvs);
                    }
                    Err(error) => (failure, next_attempt) = (error, Instant::now() + PAUSE_AFTER_REFUSAL),
                },
                () = sleep_until(deadline) => return Err(failure),
                () = sleep_until(next_attempt) => {}
            }
        }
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
        let mut found = self.read(wire::Range { key: self.full_key(key), range_end: Vec::new() }).await?;
        Ok(found.pop().map(|record| record.value))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
        let key = self.full_key(prefix);
        // No UTF-8 text holds the byte 0xff, so this is above every key with the prefix.
        let range_end = [&key[..], &[0xff]].concat();
        let found = self.read(wire::Range { key, range_end }).await?;
        let ours =
            |record: wire::KeyValue| Some((record.key.strip_prefix(&self.prefix)?.to_owned(), record.value));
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
        let txn = wire::Txn {
            compare: wire::Compare::holds(self.full_key(key), expected),
            success: wire::Operation::set(self.full_key(key), new),
        };
        let write = async {
            let member = &self.members[preferred.member];
            let answer = member.txn(txn).await?;
            if answer.succeeded {
                member.write_nothing().await?;
            }
            Ok(answer)
        };
        let answer = tokio::select! {
            biased;
            answer = write => answer,
            doubt = self.write_is_in_doubt(preferred) => Err(doubt),
        };
        if answer.is_err() {
            let member = (preferred.member + 1) % self.members.len();
            *self.preferred.lock() = Preferred { member, trusted_until: Instant::now(), ..preferred };
        }
        answer.map(|answer| answer.succeeded)
    }
}
