//! Leader election with a lease in the metadata store.
//!
//! The leader renews the lease by changing its value. Another server takes it over once the value has not
//! changed for `LAPSE` while that server was awake, so no two clocks are ever compared. The leader's own [`Tenure`]
//! counts all time. Two servers may briefly both believe that they lead. That is harmless, because every write is a compare-and-swap: see
//! [`store`].
//!
//! The lease also carries the pool's format. So the swap that takes it proves that no later release has led the pool.

pub(crate) mod reach;
mod standing;
mod succession;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::format::{LaterFormat, POOL_FORMAT};
use trimtab_metastore::{MetaStore, decode, encode};
use trimtab_net::awake::Stopwatch;

use crate::config::{CoordinatorConfig, LAPSE};
use crate::store::{POLL, swap_surely};
use crate::tasks::election::reach::{Attendance, Callers, Reach};
use crate::tasks::election::succession::{Renewals, Standby};

const KEY: &str = "leader";
const RENEWAL: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lease {
    server_id: String,
    api_url: String,
    term_id: u128,
    beat: u64,
    /// Whether the holder would give way. See [`succession`].
    #[serde(default)]
    is_slow: bool,
    /// Whether that is because it cannot call its hosts.
    #[serde(default)]
    is_barred: bool,
    /// How many hosts the holder has, if it would give way to a standby that more or better ones are calling.
    #[serde(default)]
    few_hosts: Option<usize>,
    /// How many hosts must call a standby to which the holder gives way for being slow.
    #[serde(default)]
    hosts_required: usize,
    #[serde(default)]
    format: u32,
}

/// Fails if a later release wrote this lease, whatever other fields it has.
fn check_format(lease: Option<&[u8]>) -> Result<(), LaterFormat> {
    #[derive(Deserialize)]
    struct Numbered {
        format: u32,
    }
    match decode(lease) {
        Some(Numbered { format }) if format > POOL_FORMAT => {
            Err(LaterFormat { place: "the metadata store".into(), format })
        }
        _ => Ok(()),
    }
}

impl Lease {
    /// Two servers on one machine have the same id by default, but cannot have the same address.
    fn is_of_the_same_server(&self, other: &Self) -> bool {
        (&self.server_id, &self.api_url) == (&other.server_id, &other.api_url)
    }

    fn would_give_way(&self) -> bool {
        self.is_slow || self.few_hosts.is_some()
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
        self.past_lapses + u64::from(self.is_lapsing())
    }

    /// Whether another server may have taken the lease by now.
    pub fn is_lapsing(&self) -> bool {
        self.renewed_at.elapsed() >= LAPSE
    }
}

/// Returns once this server has the lease. Until then it passes the API address of the holder to `on_rival`, once it has seen
/// the lease change. One that nobody renews may name an address that another pool has by now.
pub(crate) async fn win(
    config: &CoordinatorConfig,
    term_id: u128,
    callers: &Callers,
    on_rival: impl Fn(String),
) -> Result<Lease, LaterFormat> {
    let mut mine = Lease {
        server_id: config.server_id.clone(),
        api_url: config.api_url.clone(),
        term_id,
        beat: 0,
        is_slow: false,
        is_barred: false,
        few_hosts: None,
        hosts_required: 0,
        format: POOL_FORMAT,
    };
    let (mut standby, mut has_warned) = (Standby::default(), false);
    let (mut last_seen, mut has_read, mut has_changed) = (None, false, false);
    let mut unchanged = Stopwatch::for_limit(LAPSE);
    loop {
        if let Ok(current) = unchanged.time(config.store.get(KEY)).await {
            check_format(current.as_deref())?;
            if current != last_seen {
                (last_seen, has_changed) = (current.clone(), has_read);
                unchanged.restart();
            }
            has_read = true;
            match decode::<Lease>(current.as_deref()) {
                Some(rival) if !rival.is_of_the_same_server(&mine) && unchanged.elapsed() < LAPSE => {
                    if has_changed
                        && rival.server_id == mine.server_id
                        && !std::mem::replace(&mut has_warned, true)
                    {
                        let Lease { server_id, api_url, .. } = &rival;
                        tracing::warn!(
                            "a server at {api_url} leads under this one's id, {server_id}; give each its own --id"
                        );
                    }
                    if has_changed {
                        on_rival(rival.api_url.clone());
                    }
                    // It will not hand the lease back to a server that has too few hosts.
                    mine.hosts_required = rival.few_hosts.map_or(0, |hosts| hosts + 1);
                    callers.note_leader(rival.is_barred);
                    if rival.is_slow || rival.few_hosts.is_some() && callers.all().count() > 0 {
                        let rosters = [callers.all(), callers.steady()];
                        unchanged.time(standby.offer(&*config.store, &rival, &mine, rosters)).await;
                    }
                }
                _ => {
                    // It differs from the lease that a leader has handed over, so the others' wait for a lapse starts again.
                    let taken = Lease { beat: 1, ..mine.clone() };
                    if config.store.swap(KEY, current.as_deref(), Some(&encode(&taken))).await == Ok(true) {
                        return Ok(taken);
                    }
                }
            }
        }
        sleep(POLL).await;
    }
}

/// Renews the lease until it is lost, and says why. A server that is slow or is short of hosts stops sooner, and returns its lease and a standby's, with
/// which it calls [`give_way`] once its term has ended.
pub(crate) async fn hold(
    config: &CoordinatorConfig,
    mut lease: Lease,
    tenure: &watch::Sender<Tenure>,
    reach: &Reach,
) -> Result<(Lease, Lease), String> {
    let mut renewals = Renewals::default();
    let (mut last_sent_at, required_at_first) = (Instant::now(), lease.hosts_required);
    loop {
        sleep(RENEWAL).await;
        let sent_at = Instant::now();
        renewals.note(sent_at - std::mem::replace(&mut last_sent_at, sent_at));
        let Attendance { present, just_lost, majority, is_short } = *reach.attendance.lock();
        let is_barred = reach.is_barred.load(Relaxed);
        let next = Lease {
            beat: lease.beat + 1,
            is_slow: renewals.are_late() || is_barred,
            is_barred,
            few_hosts: is_short.then_some(present + just_lost),
            hosts_required: present.min(majority.max(required_at_first)),
            ..lease.clone()
        };
        match swap_surely(&*config.store, KEY, Some(&encode(&lease)), &encode(&next)).await {
            Ok(true) => lease = next,
            Ok(false) => return Err("another server has the lease, or the store has gone back".into()),
            Err(error) => return Err(error.to_string()),
        }
        tenure.send_modify(|tenure| *tenure = Tenure { renewed_at: sent_at, past_lapses: tenure.lapses() });
        if lease.would_give_way() {
            let offer = timeout(RENEWAL, succession::offer(&*config.store, &lease)).await.ok().flatten();
            if let Some(successor) =
                offer.as_ref().and_then(|it| it.accept(&lease, required_at_first > 0, reach))
            {
                return Ok((lease, successor));
            }
            // A slow leader has few turns, and does not spend one on waiting for a standby to answer.
            if offer.is_some() || lease.is_slow {
                reach.roll_call.notify_one();
            }
        }
    }
}

/// Names the `successor` in the lease, which it then takes at once. If that fails, this server runs again like any other.
pub(crate) async fn give_way(store: &dyn MetaStore, held: &Lease, successor: &Lease) {
    let why =
        if held.is_slow && !held.is_barred { "is slow" } else { "is cut off from hosts that are needed" };
    tracing::warn!("no longer leading: this server {why}, and gives way to {}", successor.server_id);
    let _ = store.swap(KEY, Some(&encode(held)), Some(&encode(successor))).await;
}

/// The term that held the lease at some instant during this call, if the store answers.
pub(crate) async fn holder(store: &dyn MetaStore) -> Option<u128> {
    Some(decode::<Lease>(store.get(KEY).await.ok()?.as_deref())?.term_id)
}
