//! Leader election with a lease in the metadata store.
//!
//! The leader renews the lease by changing its value. Another server takes it over once the value has not
//! changed for `LAPSE` on that server's own clock, so no two clocks are ever compared. Two servers may
//! briefly both believe that they lead. That is harmless, because every write is a compare-and-swap: see
//! [`store`].

pub(crate) mod store;
mod succession;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::config::CoordinatorConfig;
use crate::election::store::{POLL, swap_surely};
use crate::election::succession::{Renewals, Standby};
use crate::metastore::{MetaStore, MetaStoreError};

const KEY: &str = "leader";
const RENEWAL: Duration = Duration::from_millis(500);
pub(crate) const LAPSE: Duration = Duration::from_secs(4);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lease {
    server_id: String,
    api_url: String,
    term_id: u128,
    beat: u64,
    /// Whether the holder would give way. See [`succession`].
    #[serde(default)]
    is_slow: bool,
}

impl Lease {
    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("plain data always encodes")
    }

    fn decode(bytes: Option<&[u8]>) -> Option<Self> {
        serde_json::from_slice(bytes?).ok()
    }
}

/// The renewals of the lease, by the leader's own clock.
#[derive(Clone, Copy)]
pub(crate) struct Tenure {
    /// When the last renewal that succeeded was sent.
    renewed_at: Instant,
    /// How often the lease went unrenewed for so long that another server may have led meanwhile. The store
    /// would show that, but not if it has been rolled back since.
    pub past_lapses: u64,
}

impl Tenure {
    pub fn begin() -> Self {
        Self { renewed_at: Instant::now(), past_lapses: 0 }
    }

    /// The number of lapses, including one that is in progress.
    pub fn lapses(&self) -> u64 {
        self.past_lapses + u64::from(self.renewed_at.elapsed() >= LAPSE)
    }
}

/// Returns once this server has the lease. Until then it passes the API address of the holder to `on_rival`.
pub(crate) async fn win(config: &CoordinatorConfig, term_id: u128, on_rival: impl Fn(String)) -> Lease {
    let mine = Lease {
        server_id: config.server_id.clone(),
        api_url: config.api_url.clone(),
        term_id,
        beat: 0,
        is_slow: false,
    };
    let mut standby = Standby::default();
    let mut last_change = (None, Instant::now());
    loop {
        if let Ok(current) = config.store.get(KEY).await {
            if current != last_change.0 {
                last_change = (current.clone(), Instant::now());
            }
            match Lease::decode(current.as_deref()) {
                Some(rival) if rival.server_id != mine.server_id && last_change.1.elapsed() < LAPSE => {
                    on_rival(rival.api_url.clone());
                    if rival.is_slow {
                        standby.offer(&*config.store, &rival, &mine).await;
                    }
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

/// Why a server has stopped renewing its lease.
pub(crate) enum Stopped {
    Lost(String),
    /// It is slow, and a standby is not. Once its term has ended, it calls [`give_way`].
    GivingWay {
        held: Lease,
        successor: Lease,
    },
}

/// Renews the lease for as long as it can and should.
pub(crate) async fn hold(
    config: &CoordinatorConfig,
    mut lease: Lease,
    tenure: &watch::Sender<Tenure>,
) -> Stopped {
    let (mut renewed_at, mut renewals) = (Instant::now(), Renewals::default());
    let mut last_sent_at = renewed_at;
    loop {
        sleep(RENEWAL).await;
        let sent_at = Instant::now();
        renewals.note(sent_at - std::mem::replace(&mut last_sent_at, sent_at));
        let next = Lease { beat: lease.beat + 1, is_slow: renewals.are_late(), ..lease.clone() };
        match swap_surely(&*config.store, KEY, Some(&lease.encode()), &next.encode(), renewed_at).await {
            Ok(true) => (lease, renewed_at) = (next, Instant::now()),
            Ok(false) => {
                return Stopped::Lost("another server has the lease, or the store has gone back".into());
            }
            Err(error) => return Stopped::Lost(error.to_string()),
        }
        tenure.send_modify(|tenure| *tenure = Tenure { renewed_at: sent_at, past_lapses: tenure.lapses() });
        if lease.is_slow
            && let Ok(Some(successor)) = timeout(RENEWAL, succession::successor(&*config.store, &lease)).await
        {
            return Stopped::GivingWay { held: lease, successor };
        }
    }
}

/// Names the `successor` in the lease, which it then takes at once. If that fails, this server runs again like any other.
pub(crate) async fn give_way(store: &dyn MetaStore, held: &Lease, successor: &Lease) {
    tracing::warn!("no longer leading: this server is slow, and gives way to {}", successor.server_id);
    let _ = store.swap(KEY, Some(&held.encode()), Some(&successor.encode())).await;
}

/// Whether the term held the lease at some instant during this call.
pub(crate) async fn is_held(store: &dyn MetaStore, term_id: u128) -> Result<bool, MetaStoreError> {
    Ok(Lease::decode(store.get(KEY).await?.as_deref()).is_some_and(|lease| lease.term_id == term_id))
}
