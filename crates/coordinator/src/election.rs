//! Which server leads.
//!
//! The lease is a record that its holder keeps changing. A rival takes it once it has stood still for
//! `LAPSE` on the rival's own clock, so no two clocks are ever compared. Two servers may both believe
//! that they lead; the swaps on the job records make that harmless.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use trimtab_metastore::{MetaStore, MetaStoreError};

use super::{CoordinatorConfig, Role};

const KEY: &str = "leader";
pub(super) const POLL: Duration = Duration::from_millis(200);
const RENEWAL: Duration = Duration::from_millis(500);
pub(super) const LAPSE: Duration = Duration::from_secs(4);
/// A leader that cannot reach the store for this long lets go of the hosts, since another server may
/// be able to. It is longer than an election among etcd's members.
pub(super) const STORE_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Lease {
    server_id: String,
    api_url: String,
    term_id: u128,
    beat: u64,
}

impl Lease {
    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("plain data always encodes")
    }

    fn decode(bytes: Option<&[u8]>) -> Option<Self> {
        serde_json::from_slice(bytes?).ok()
    }
}

/// How the lease has been kept, by its holder's clock.
#[derive(Clone, Copy)]
pub(super) struct Tenure {
    /// When the last renewal that succeeded was sent.
    renewed_at: Instant,
    /// How often it stood still for so long that a rival may have led meanwhile. The store would show that,
    /// unless it has gone back since.
    pub past_lapses: u64,
}

impl Tenure {
    pub fn begin() -> Self {
        Self { renewed_at: Instant::now(), past_lapses: 0 }
    }

    /// Counting one that is under way.
    pub fn lapses(&self) -> u64 {
        self.past_lapses + u64::from(self.renewed_at.elapsed() >= LAPSE)
    }
}

/// Returns once this server has the lease.
pub(super) async fn win(config: &CoordinatorConfig, term_id: u128, role: &watch::Sender<Role>) -> Lease {
    let mine =
        Lease { server_id: config.server_id.clone(), api_url: config.api_url.clone(), term_id, beat: 0 };
    let mut last_change = (None, Instant::now());
    loop {
        if let Ok(current) = config.store.get(KEY).await {
            if current != last_change.0 {
                last_change = (current.clone(), Instant::now());
            }
            match Lease::decode(current.as_deref()) {
                Some(rival) if rival.server_id != mine.server_id && last_change.1.elapsed() < LAPSE => {
                    role.send_replace(Role::Following { api_url: rival.api_url });
                }
                _ => {
                    if config.store.swap(KEY, current.as_deref(), Some(&mine.encode())).await == Ok(true) {
                        return mine;
                    }
                }
            }
        }
        sleep(POLL).await;
    }
}

/// Renews the lease for as long as it can, and says why it stopped.
pub(super) async fn hold(
    config: &CoordinatorConfig,
    mut lease: Lease,
    tenure: &watch::Sender<Tenure>,
) -> String {
    let mut renewed_at = Instant::now();
    loop {
        sleep(RENEWAL).await;
        let (next, sent_at) = (Lease { beat: lease.beat + 1, ..lease.clone() }, Instant::now());
        match swap_surely(&*config.store, KEY, Some(&lease.encode()), &next.encode(), renewed_at).await {
            Ok(true) => (lease, renewed_at) = (next, Instant::now()),
            Ok(false) => return "another server has the lease, or the store has gone back".into(),
            Err(error) => return error.to_string(),
        }
        tenure.send_modify(|tenure| *tenure = Tenure { renewed_at: sent_at, past_lapses: tenure.lapses() });
    }
}

/// Whether the term held the lease at some instant during this call.
pub(super) async fn is_held(store: &dyn MetaStore, term_id: u128) -> Result<bool, MetaStoreError> {
    Ok(Lease::decode(store.get(KEY).await?.as_deref()).is_some_and(|lease| lease.term_id == term_id))
}

/// A swap whose outcome is known, unless the store stays away until `STORE_TIMEOUT` after `since`.
///
/// `new` must be a value that only this caller would write, since finding it counts as success.
pub(super) async fn swap_surely(
    store: &dyn MetaStore,
    key: &str,
    expected: Option<&[u8]>,
    new: &[u8],
    since: Instant,
) -> Result<bool, MetaStoreError> {
    loop {
        let outcome = match store.swap(key, expected, Some(new)).await {
            Ok(true) => return Ok(true),
            // An earlier try that timed out may be what got there first.
            Ok(false) => store.get(key).await.map(|current| current.as_deref() == Some(new)),
            Err(error) => Err(error),
        };
        if outcome.is_ok() || since.elapsed() >= STORE_TIMEOUT {
            return outcome;
        }
        sleep(POLL).await;
    }
}
