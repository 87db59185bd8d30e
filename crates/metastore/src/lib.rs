//! The metadata store: a linearizable key-value store for the few small records that the whole pool must
//! agree on. It holds the leader's lease, the list of hosts, the register and one record for each job.
//!
//! Every implementation guarantees the following:
//! - Calls are linearizable, and a swap that returned `true` survives a power cut.
//! - A swap compares values and not etcd revisions, so a store that was rolled back or rebuilt cannot make an
//!   old state look like a new one.
//! - Every call returns in bounded time. After an error, a swap may or may not have taken effect.

pub mod budget;
mod embedded;
mod etcd;

use async_trait::async_trait;
use serde::{Serialize, de::DeserializeOwned};

pub use embedded::Embedded;
pub use etcd::{Etcd, EtcdMember, EtcdSetupError, EtcdTls, MemberInfo};

/// The value of one record.
pub type Entry = Vec<u8>;

/// A linearizable map from keys to small values.
#[async_trait]
pub trait MetaStore: Send + Sync + 'static {
    /// The value under `key`.
    async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError>;

    /// Every record whose key starts with `prefix`, at one instant, in the order of the keys' bytes.
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError>;

    /// Sets `key` to `new` if it holds `expected`, and says whether it did. `None` stands for no record.
    async fn swap(
        &self,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, MetaStoreError>;
}

/// The coordinator's records are JSON.
pub fn encode(record: &impl Serialize) -> Entry {
    serde_json::to_vec(record).expect("plain data always encodes")
}

/// A record that cannot be read counts as lost.
pub fn decode<Record: DeserializeOwned>(entry: Option<&[u8]>) -> Option<Record> {
    serde_json::from_slice(entry?).ok()
}

/// The store did not answer. A swap that fails this way may have been applied, or may still be. Read the key
/// to find out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the metadata store gave no answer: {0}")]
pub struct MetaStoreError(pub String);
