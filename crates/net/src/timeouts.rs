//! The limits on silence and on waiting, all derived from the time for which a host may send no heartbeat.
//!
//! Invariants, which the tests of this module assert:
//! - Heartbeats alone say whether a host lives, so the leader misses a host before any peer reports its link.
//! - A link is found dead in the same time in a job of any size. Congestion starves single connections, so a peer that answers on
//!   another is waited for.
//! - Only a wait for the answer of a host that is known to live grows with its job.

use std::time::Duration;

/// The limits of a pool whose hosts have one heartbeat timeout.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// A host and its leader disconnect after hearing nothing from each other for this long.
    pub heartbeat: Duration,
}

impl Timeouts {
    /// These suit a host that has a processor to itself.
    pub const DEFAULT: Self = Self { heartbeat: Duration::from_secs(4) };

    /// A peer that is waited for, and answers on no connection for this long, cannot be reached.
    pub const fn silence(self) -> Duration {
        self.quarters(6)
    }

    /// One connection may carry nothing for this long while its peer answers on others. It is then taken to be broken.
    pub const fn starvation(self) -> Duration {
        self.quarters(21)
    }

    /// For a peer whose process answers, but has not joined the mesh yet.
    pub const fn join(self) -> Duration {
        self.quarters(30)
    }

    /// For a new connection and one short exchange, as in a probe. It allows for one lost SYN.
    pub const fn call(self) -> Duration {
        self.quarters(3)
    }

    /// The same, where the network may need seconds to open a path between two machines for the first time.
    pub const fn first_call(self) -> Duration {
        self.quarters(10)
    }

    const fn quarters(self, count: u32) -> Duration {
        self.heartbeat.saturating_mul(count).checked_div(4).expect("four is not zero")
    }
}

/// What a `limit` on waiting for a live host becomes while a job on so many `hosts` keeps it busy. It grows fivefold between
/// 64 and 128 hosts. See `journal/decisions/scheduling/serving-again-on-128-machines.md`.
pub fn patience_among(hosts: usize, limit: Duration) -> Duration {
    let [longer_from, longest_from, most_times] = [64, 128, 5];
    let beyond = u32::try_from(hosts).unwrap_or(u32::MAX).clamp(longer_from, longest_from) - longer_from;
    limit + limit * beyond * (most_times - 1) / (longest_from - longer_from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_keep_their_order_whatever_the_heartbeat_timeout() {
        for timeouts in [1, 4, 7, 60].map(|seconds| Timeouts { heartbeat: Duration::from_secs(seconds) }) {
            let Timeouts { heartbeat } = timeouts;
            let limits =
                [timeouts.call(), heartbeat, timeouts.silence(), timeouts.starvation(), timeouts.join()];
            assert!(limits.is_sorted_by(|shorter, longer| shorter < longer), "{limits:?}");
            assert!(timeouts.call() < timeouts.first_call());
        }
    }

    #[test]
    fn a_dead_link_and_a_broken_connection_are_found_within_30_s() {
        let timeouts = Timeouts::DEFAULT;
        assert_eq!((timeouts.silence() + timeouts.call()).as_secs(), 9);
        // The file client's idle connections may be broken too.
        assert!((timeouts.starvation() + timeouts.silence()).as_secs() < 30);
    }
}
