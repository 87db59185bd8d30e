//! Exponential backoff for hosts that make generations fail.
//!
//! Such a host is left out for a while, twice as long each time, until it has saved steps without trouble
//! again. The share of a job's time that a flapping host, a bad link or a full disk can waste therefore falls
//! toward zero, and a single crash costs its host nothing. Backoff only affects speed: a host in backoff
//! still serves its files, and trains if a job cannot run without it.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;
use trimtab_checkpoint::HostId;

const FLAP_PENALTY: Duration = Duration::from_secs(1);
const PENALTY_MAX: Duration = Duration::from_secs(600);
/// A host that is saving steps this long after its last trouble starts with a clean record.
const FORGIVEN_AFTER: Duration = Duration::from_secs(20);
/// How long a failed link counts against both of its ends.
const LINK_REMEMBERED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default)]
pub(crate) struct Backoff {
    losses: u32,
    offences: u32,
    trusted_from: Option<Instant>,
    why: String,
    /// Hosts that it cannot reach. It is in backoff for as long as there are any. See `jobs/links`.
    pub dead_links: Vec<HostId>,
    /// When its link with each of these hosts last failed, whichever end was blamed.
    failed_links: BTreeMap<HostId, Instant>,
}

impl Backoff {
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
        (self.trusted_from, self.why) = (Some(now + doubled(penalty, self.offences)), why);
        self.offences += 1;
    }

    /// Notes that its link with `peer` has cost a job time.
    pub fn link_failed(&mut self, now: Instant, peer: HostId) {
        self.failed_links.insert(peer, now);
    }

    /// The hosts with which its links have failed lately.
    pub fn failed_links(&self, now: Instant) -> impl Iterator<Item = &HostId> {
        self.failed_links.iter().filter(move |(_, at)| now < **at + LINK_REMEMBERED_FOR).map(|(peer, _)| peer)
    }

    /// Notes that a step which the host took part in was saved.
    pub fn served(&mut self, now: Instant) {
        if self.trusted_from.is_none_or(|from| now >= from + FORGIVEN_AFTER) {
            (self.losses, self.offences) = (0, 0);
        }
    }

    /// Until when the host is in backoff and why, if it is. Nobody knows when a dead link will work, so that counts as longest.
    pub fn active(&self, now: Instant) -> Option<(Instant, &str)> {
        if !self.dead_links.is_empty() {
            return Some((now + PENALTY_MAX, "it cannot reach some other hosts"));
        }
        self.trusted_from.filter(|from| now < *from).map(|from| (from, self.why.as_str()))
    }

    pub fn offences(&self) -> u32 {
        self.offences
    }
}

fn doubled(penalty: Duration, times: u32) -> Duration {
    penalty.saturating_mul(1 << times.min(20)).min(PENALTY_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_crash_is_free_and_flapping_is_not() {
        let (mut backoff, now) = (Backoff::default(), Instant::now());
        let wait_after_a_crash = |backoff: &mut Backoff, now| {
            backoff.lost();
            backoff.arrived(now);
            backoff.active(now).map_or(0, |(until, _)| (until - now).as_secs())
        };
        let waits: Vec<u64> = (0..4).map(|_| wait_after_a_crash(&mut backoff, now)).collect();
        assert_eq!(waits, [0, 2, 4, 8]);

        backoff.served(now + Duration::from_secs(10));
        assert_eq!(wait_after_a_crash(&mut backoff, now), 16);
        let later = now + Duration::from_secs(60);
        backoff.served(later);
        assert_eq!(wait_after_a_crash(&mut backoff, later), 0);
    }
}
