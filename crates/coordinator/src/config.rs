//! The settings and services that a server gives its coordinator.

use std::sync::Arc;
use std::time::Duration;

use trimtab_job::DataRoots;
use trimtab_metastore::MetaStore;
use trimtab_net::{Endpoint, Platform};

use crate::policy::Policy;

/// A lease that has not been renewed for this long may be taken over.
pub(crate) const LAPSE: Duration = Duration::from_secs(4);

/// What a coordinator is built from.
pub struct CoordinatorConfig {
    /// Names this server. If this and `api_url` stay the same across a restart, the server need not wait for its
    /// own old lease to expire.
    pub server_id: String,
    /// Where this server's API listens, for the other servers to forward to.
    pub api_url: String,
    /// A random number, new for each process.
    pub nonce: u64,
    /// How many hosts to wait for, briefly, before the first decision; 0 if that is not known.
    pub expected_hosts: usize,
    /// Whether jobs get hosts. If not, the pool only answers requests and repairs files.
    pub trains: bool,
    /// Where hosts may read jobs' data and initial weights.
    pub data_roots: DataRoots,
    /// The metadata store.
    pub store: Arc<dyn MetaStore>,
    /// The network and the pool's secret.
    pub endpoint: Endpoint,
    /// Creates the scheduler for each new term.
    pub policy: Box<dyn Fn() -> Box<dyn Policy> + Send + Sync>,
    /// Its compute threads and clock.
    pub platform: Platform,
    /// The size at which hosts seal their records, for which their disks need room.
    pub seal_bytes: u64,
}
