//! A leader that is slow, but never silent for long enough to lose its lease, gives it to a standby.
//!
//! The leader says in the lease that its renewals are late. A standby whose own writes to the store are prompt then offers
//! itself, and the leader ends its term and names that standby in the lease. A leader that cannot call its hosts counts as slow.
//!
//! A leader that has lost most of its hosts, or one that a job needs, does the same. Then a standby that more hosts are
//! calling offers itself, even a slow one, and so does a prompt one that has a host which the leader lacks. The offer names its
//! hosts, and the leader accepts it only if they have the better [`standing`].
//!
//! Invariants:
//! - No standby takes a lease before it has lapsed, so a leader can still tell from its own clock whether another may have led.
//! - A leader stays if there is no standby, or if the store is as slow for the standby.
//! - Two servers do not take turns: one that got the lease for having more hosts never gives it to one with as few as the last had,
//!   nor to one that could run fewer jobs.

use std::collections::VecDeque;
use std::sync::Weak;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_metastore::{MetaStore, decode, encode};

use crate::config::LAPSE;
use crate::tasks::election::reach::Reach;
use crate::tasks::election::standing::{self, Roster};
use crate::tasks::election::{Lease, RENEWAL};

const KEY: &str = "successor";
const RENEWALS_JUDGED: usize = 4;
/// One late renewal is only a pause.
const LATE_RENEWALS_MIN: usize = 2;
const RENEWALS_TOOK_MIN: Duration = Duration::from_secs(5);
/// A standby must have written to the store without a delay for this long.
const PROMPT_FOR: Duration = Duration::from_secs(2);
/// One that is not prompt leaves the others this long to offer themselves.
const SLOW_STANDBY_WAITS: Duration = Duration::from_secs(5);
/// A standby that has no more hosts than the leader offers itself this seldom, since naming them takes room in the store.
const CONTENDS_EVERY: Duration = Duration::from_secs(3);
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
pub(super) struct Offer {
    /// The lease that the standby saw.
    term_id: u128,
    beat: u64,
    /// The lease that it asks for, once it is fit to lead.
    successor: Option<Lease>,
    /// The hosts that call it then. Earlier versions did not name them.
    #[serde(default)]
    roster: Option<Roster>,
    /// Whether it is fit to replace a leader that is slow.
    #[serde(default)]
    is_faster: bool,
}

/// A standby's side.
#[derive(Default)]
pub(super) struct Standby {
    /// Since when its writes have followed each other promptly, and when the last one ended.
    prompt: Option<(Instant, Instant)>,
    /// Likewise for writes that have followed each other within a lease's lapse.
    steady: Option<(Instant, Instant)>,
    contended_at: Option<Instant>,
}

impl Standby {
    /// Answers the `current` lease of a leader that would give way. Call it on every poll, since it times the calls.
    /// It takes all the hosts that call this server, and the steady ones.
    pub async fn offer(
        &mut self,
        store: &dyn MetaStore,
        current: &Lease,
        mine: &Lease,
        [all, steady]: [Roster; 2],
    ) {
        let since = |writes: Option<(Instant, Instant)>, apart_max: Duration| {
            writes.filter(|(_, last)| last.elapsed() < apart_max).map_or(Instant::now(), |(since, _)| since)
        };
        let Ok(old) = store.get(KEY).await else { return };
        let is_prompt = since(self.prompt, RENEWAL).elapsed() >= PROMPT_FOR;
        let has_waited = since(self.steady, LAPSE).elapsed() >= SLOW_STANDBY_WAITS;
        // No host's calls get through steadily to a standby that keeps stopping.
        let is_faster = current.is_slow && is_prompt && all.count() >= current.hosts_required;
        let roster = if is_prompt { steady } else { all };
        let has_more = current.few_hosts.is_some_and(|hosts| roster.count() > hosts);
        let is_fit = has_more && (is_prompt || has_waited) || is_faster;
        // A standby that is not fit must not hide the offer of one that is.
        let fit = decode::<Offer>(old.as_deref()).filter(|it| it.answers(current) && it.successor.is_some());
        let contends = is_prompt
            && fit.is_none()
            && current.few_hosts.is_some()
            && !roster.leaderless.is_empty()
            && self.contended_at.is_none_or(|at| at.elapsed() >= CONTENDS_EVERY);
        if contends {
            self.contended_at = Some(Instant::now());
        }
        let (successor, roster) = (is_fit || contends).then(|| (mine.clone(), roster)).unzip();
        let offer = Offer { term_id: current.term_id, beat: current.beat, successor, roster, is_faster };
        let new = encode(&fit.filter(|_| !is_fit).unwrap_or(offer));
        // Losing the swap to another standby shows as well that the store answers.
        if store.swap(KEY, old.as_deref(), Some(&new)).await.is_ok() {
            self.prompt = Some((since(self.prompt, RENEWAL), Instant::now()));
            self.steady = Some((since(self.steady, LAPSE), Instant::now()));
        }
    }
}

impl Offer {
    /// The lease to hand over in place of the `held` one, if any. `follows_a_shortage` says whether the leader before this one
    /// was short of hosts.
    pub fn accept(&self, held: &Lease, follows_a_shortage: bool, reach: &Reach) -> Option<Lease> {
        let successor = self.successor.clone()?;
        let Some((roster, term)) = self.roster.as_ref().zip(reach.term.get().and_then(Weak::upgrade)) else {
            return Some(successor);
        };
        let [own, theirs] = standing::compare(&term, roster, &mut reach.counters.lock());
        let is_better = held.few_hosts.is_some() && theirs > own;
        let would_hand_it_back = follows_a_shortage && theirs.jobs < own.jobs;
        (is_better || self.is_faster && !would_hand_it_back).then_some(successor)
    }

    fn answers(&self, current: &Lease) -> bool {
        self.term_id == current.term_id && self.beat + OFFER_AGE_MAX_BEATS >= current.beat
    }
}

/// What a standby has lately answered to `current`.
pub(super) async fn offer(store: &dyn MetaStore, current: &Lease) -> Option<Offer> {
    decode::<Offer>(store.get(KEY).await.ok()?.as_deref()).filter(|offer| offer.answers(current))
}

#[cfg(test)]
mod tests {
    use super::*;
    use trimtab_metastore::Embedded;

    #[tokio::test]
    async fn a_standby_that_is_not_fit_does_not_hide_the_offer_of_one_that_is() {
        let folder = tempfile::tempdir().unwrap();
        let store = Embedded::open(folder.path()).unwrap();
        let lease = |server_id: &str| Lease {
            format: 1,
            server_id: server_id.into(),
            api_url: String::new(),
            term_id: 7,
            beat: 1,
            is_slow: false,
            is_barred: false,
            few_hosts: Some(3),
            hosts_required: 0,
        };
        let (current, now) = (lease("leader"), Instant::now());
        for (name, hosts, offered) in [("unfit", 3, None), ("fit", 4, Some("fit")), ("unfit", 3, Some("fit"))]
        {
            // It has written promptly for a while, and counts as doing so however long this test takes.
            let prompt = Some((now - PROMPT_FOR, now + Duration::from_secs(3600)));
            let led = Vec::from_iter((0..hosts).map(|host| format!("h{host}").parse().unwrap()));
            let callers = [(); 2].map(|()| Roster { led: led.clone(), leaderless: Vec::new() });
            Standby { prompt, ..Standby::default() }.offer(&store, &current, &lease(name), callers).await;
            let successor = offer(&store, &current).await.unwrap().successor;
            assert_eq!(successor.map(|it| it.server_id).as_deref(), offered);
        }
    }
}
