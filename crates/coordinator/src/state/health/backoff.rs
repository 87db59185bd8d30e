//! Exponential backoff for hosts that make generations fail.
//!
//! Such a host is left out for a while, twice as long each time, until it has saved steps without trouble
//! again. The share of a job's time that a flapping host, a bad link or a full disk can waste therefore falls
//! toward zero, and a single crash costs its host nothing. Backoff only affects speed: a host in backoff
//! still serves its files, and trains if a job cannot run without it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::HostId;

use crate::cause;

pub(crate) const DISK_IS_HUNG: &str = "it does not say what its disk holds";
const FLAP_PENALTY: Duration = Duration::from_secs(1);
const PENALTY_MAX: Duration = Duration::from_secs(600);
/// A host that is saving steps this long after its last trouble starts with a clean record.
const FORGIVEN_AFTER: Duration = Duration::from_secs(20);
/// Longer than any penalty, so that a host which returns with the same fault is recognised at its first failed link.
const LINKS_REMEMBERED_FOR: Duration = Duration::from_secs(900);

#[derive(Clone, Debug, Default)]
pub(crate) struct Backoff {
    losses: u32,
    offences: u32,
    trusted_from: Option<Instant>,
    why: String,
    /// Hosts that it cannot reach. It is in backoff for as long as there are any. See `links`.
    pub dead_links: Vec<HostId>,
    /// The last two peers with which its link failed, newest first. A probe that passes does not clear them.
    failed_peers: Vec<HostId>,
    link_failed_at: Option<Instant>,
    /// Why it is slow. It is in backoff until `checkups` takes it back.
    pub slow: Option<String>,
    /// When that last happened, and for how long it must pass its tests if it is soon slow again.
    pub taken_back: Option<(Instant, Duration)>,
    /// Whether it is in backoff until it lists its files. See `hung_disks`.
    pub has_hung_disk: bool,
}

/// A backoff that ends by itself, in the form in which it is stored.
#[derive(Serialize, Deserialize)]
pub(super) struct Penalty {
    /// Unix time.
    until_s: f64,
    losses: u32,
    offences: u32,
    why: String,
}

impl Backoff {
    pub(super) fn penalty(&self, now: Instant, now_s: f64) -> Option<Penalty> {
        let until_s = now_s + (self.trusted_from.filter(|from| now < *from)? - now).as_secs_f64();
        let mut why = self.why.clone();
        cause::shorten(&mut why, cause::BRIEF_BYTES_MAX);
        Some(Penalty { until_s, losses: self.losses, offences: self.offences, why })
    }

    pub(super) fn inherit(
        &mut self,
        Penalty { until_s, losses, offences, why }: Penalty,
        now: Instant,
        now_s: f64,
    ) {
        if let Ok(left) = Duration::try_from_secs_f64(until_s - now_s) {
            (self.trusted_from, self.losses, self.offences, self.why) =
                (Some(now + left.min(PENALTY_MAX)), losses, offences, why);
        }
    }

    /// Notes that the host disconnected during a generation.
    pub fn lost(&mut self) {
        self.losses += 1;
    }

    /// Notes that the host has connected. After repeated losses it must first stay connected for a while.
    pub fn arrived(&mut self, now: Instant) {
        let until =
            now + if self.losses > 1 { doubled(FLAP_PENALTY, self.losses - 1) } else { Duration::ZERO };
        if self.trusted_from.is_none_or(|from| from < until) {
            (self.trusted_from, self.why) =
                (Some(until), format!("it was lost {} times in a row", self.losses));
        }
    }

    /// Notes that the host made a generation fail although it is still connected.
    pub fn set_aside(&mut self, now: Instant, penalty: Duration, why: String) {
        // A job that has no other host tries this one again and again, and that is all one fault.
        if self.offences == 0 || self.trusted_from.is_none_or(|from| from <= now) {
            self.offences += 1;
        }
        (self.trusted_from, self.why) = (Some(now + doubled(penalty, self.offences - 1)), why);
    }

    /// Notes that the host's link with `peer` failed, and that the host may be the end at fault.
    pub fn link_failed(&mut self, now: Instant, peer: &HostId) {
        let other = self.failed_peers(now).find(|other| *other != peer);
        self.failed_peers = [peer].into_iter().chain(other).cloned().collect();
        self.link_failed_at = Some(now);
    }

    /// Notes that the failures of its link with `peer` were the peer's fault.
    pub fn forget_link(&mut self, peer: &HostId) {
        self.failed_peers.retain(|other| other != peer);
    }

    /// Notes that the `slow` hosts explain the failures of links with them.
    pub fn excuse_links_with(&mut self, slow: &[HostId]) {
        if !self.failed_peers.is_empty() && self.failed_peers.iter().all(|peer| slow.contains(peer)) {
            (self.failed_peers, self.trusted_from, self.offences) = (Vec::new(), None, 0);
        }
        self.dead_links.retain(|peer| !slow.contains(peer));
    }

    /// Ends its backoff for being slow, and for the heartbeats and links that failed meanwhile.
    pub fn healed(&mut self, now: Instant, well_for_next_time: Duration) {
        if self.slow.is_some() {
            let dead_links = std::mem::take(&mut self.dead_links);
            *self = Self { dead_links, has_hung_disk: self.has_hung_disk, ..Self::default() };
        }
        self.taken_back = Some((now, well_for_next_time));
    }

    /// The last two peers with which its link failed, unless none of its links has failed lately.
    pub fn failed_peers(&self, now: Instant) -> impl Iterator<Item = &HostId> {
        let is_recent = self.link_failed_at.is_some_and(|at| now < at + LINKS_REMEMBERED_FOR);
        self.failed_peers.iter().filter(move |_| is_recent)
    }

    pub fn has_failed_with_two_peers(&self, now: Instant) -> bool {
        self.failed_peers(now).count() > 1
    }

    /// Notes that a step which the host took part in was saved.
    pub fn served(&mut self, now: Instant) {
        if self.trusted_from.is_none_or(|from| now >= from + FORGIVEN_AFTER) {
            self.losses = 0;
            // A host that loses packets saves some steps between its failures, so those do not clear it.
            if !self.has_failed_with_two_peers(now) {
                self.offences = 0;
            }
        }
    }

    /// Until when the host is in backoff and why, if it is. Nobody knows when a dead link will work or a slow host
    /// heal, so those count as long. No job can even start on a hung disk, so that counts as longest.
    pub fn active(&self, now: Instant) -> Option<(Instant, &str)> {
        if self.has_hung_disk {
            return Some((now + 2 * PENALTY_MAX, self.slow.as_deref().unwrap_or(DISK_IS_HUNG)));
        }
        if let Some(why) = self.slow.as_ref().filter(|_| self.dead_links.is_empty()) {
            return Some((now + PENALTY_MAX / 2, why));
        }
        if !self.dead_links.is_empty() {
            return Some((now + PENALTY_MAX, "it cannot reach some other hosts"));
        }
        self.trusted_from.filter(|from| now < *from).map(|from| (from, self.why.as_str()))
    }

    /// Whether it was lost during a generation, and has not saved steps for long since.
    pub fn was_lost_lately(&self) -> bool {
        self.losses > 0
    }

    pub fn offences(&self) -> u32 {
        self.offences
    }
}

pub(super) fn doubled(penalty: Duration, times: u32) -> Duration {
    penalty.saturating_mul(1 << times.min(20)).min(PENALTY_MAX)
}

#[cfg(test)]
#[path = "../../../tests/unit/backoff.rs"]
mod tests;
