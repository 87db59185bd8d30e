//! A leader that is slow, but never silent for long enough to lose its lease, gives it to a standby.
//!
//! The leader says in the lease that its renewals are late. A standby whose own writes to the store are prompt then offers
//! itself, and the leader ends its term and names that standby in the lease.
//!
//! A leader that has lost most of its hosts does the same, but only a standby that more hosts are calling offers itself.
//!
//! Invariants:
//! - No standby takes a lease before it has lapsed, so a leader can still tell from its own clock whether another may have led.
//! - A leader stays if there is no standby, or if the store is as slow for the standby.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Lease, RENEWAL};
use crate::metastore::{MetaStore, decode, encode};

const KEY: &str = "successor";
const RENEWALS_JUDGED: usize = 4;
/// One late renewal is only a pause.
const LATE_RENEWALS_MIN: usize = 2;
const RENEWALS_TOOK_MIN: Duration = Duration::from_secs(5);
/// A standby must have written to the store without a delay for this long.
const PROMPT_FOR: Duration = Duration::from_secs(2);
const OFFER_AGE_MAX_BEATS: u64 = 2;

/// The times between a leader's latest renewals.
#[derive(Default)]
pub(super) struct Renewals(VecDeque<Duration>);

impl Renewals {
    pub fn note(&mut self, interval: Duration) {
        self.0.push_front(interval);
        self.0.truncate(RENEWALS_JUDGED);
    }

    pub fn are_late(&self) -> bool {
        self.0.iter().filter(|&&interval| interval >= 2 * RENEWAL).count() >= LATE_RENEWALS_MIN
            && self.0.iter().sum::<Duration>() >= RENEWALS_TOOK_MIN
    }
}

#[derive(Serialize, Deserialize)]
struct Offer {
    /// The lease that the standby saw.
    term_id: u128,
    beat: u64,
    /// The lease that it asks for, once it has been prompt for long enough.
    successor: Option<Lease>,
}

/// A standby's side.
#[derive(Default)]
pub(super) struct Standby {
    /// Since when its writes have followed each other promptly, and when the last one ended.
    prompt: Option<(Instant, Instant)>,
}

impl Standby {
    /// Answers the `current` lease of a leader that would give way. Call it on every poll, since it times the calls.
    pub async fn offer(&mut self, store: &dyn MetaStore, current: &Lease, mine: &Lease) {
        let is_prompt = |(_, last): &(Instant, Instant)| last.elapsed() < RENEWAL;
        let Ok(old) = store.get(KEY).await else { return };
        let is_fit = self.prompt.filter(is_prompt).is_some_and(|(since, _)| since.elapsed() >= PROMPT_FOR);
        let offer =
            Offer { term_id: current.term_id, beat: current.beat, successor: is_fit.then(|| mine.clone()) };
        // Losing the swap to another standby shows as well that the store answers.
        if store.swap(KEY, old.as_deref(), Some(&encode(&offer))).await.is_ok() {
            let now = Instant::now();
            self.prompt = Some((self.prompt.filter(is_prompt).map_or(now, |(since, _)| since), now));
        }
    }
}

/// The lease that a standby has lately asked for in place of `current`.
pub(super) async fn successor(store: &dyn MetaStore, current: &Lease) -> Option<Lease> {
    let offer: Offer = decode(store.get(KEY).await.ok()?.as_deref())?;
    offer
        .successor
        .filter(|_| offer.term_id == current.term_id && offer.beat + OFFER_AGE_MAX_BEATS >= current.beat)
}
