//! What a replica says of itself when it is asked to take a microbatch, and which replica the sender then prefers. Pure.
//!
//! Invariant: a replica that would pass its load limit is chosen only if all would, or for the one run that cannot wait for room.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The part of a visit's work that its forward pass is.
const FORWARD_SHARE: f64 = 0.36;
/// Every visit that a host holds will come back, and counts for so much of its work on top of what is ready.
const HELD_WEIGHT: f64 = 0.3;
/// A host may use this part of its load limit at once. It gets the rest in step with the microbatches, since a
/// pipeline whose fast hosts all stop before the end runs at the pace of its slowest layer twice.
const UNPACED_SHARE: f64 = 0.15;
/// After a loss the limit is so much higher for the rest of the pass, and later steps make up for that. The lost host's
/// layer has more to do on fewer hosts, and those that could take some of it are the fast ones, which are at their limits.
const SHORT_HANDED_LEEWAY: f64 = 1.25;
/// A host's speed is that of about so many visits.
const PACE_VISITS: f64 = 6.0;
/// The weight of the newest transfer in the estimate of a link.
const LINK_SMOOTHING: f64 = 0.3;

/// A replica's answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Bid {
    /// The visits that it has taken in this pass. The bid lapses when that changes.
    pub taken: u64,
    pub has_room: bool,
    /// The rows by which the visit would put it above its load limit.
    pub excess_rows: f64,
    /// The work that it would then have ahead of it.
    pub queue_s: f64,
}

impl Bid {
    /// The lowest wins. `link_s` is what the way there and back would take.
    pub fn rank(&self, link_s: f64) -> impl Ord + use<> {
        // The bits of numbers that are not negative sort as the numbers do.
        (!self.has_room, self.excess_rows.to_bits(), (self.queue_s + link_s).to_bits())
    }

    /// Whether the best of some `bids` is better than waiting. While a slow replica is full, the rest of the window would otherwise
    /// circulate through its fellows, and no later step could make up for that.
    pub fn is_good_among<'a>(&self, mut bids: impl Iterator<Item = &'a Self>) -> bool {
        self.has_room && bids.all(|other| self.excess_rows <= other.excess_rows)
    }
}

/// What a host remembers from one pass to the next.
#[derive(Default)]
pub(crate) struct Standing {
    /// Its rows above the load limit in earlier steps, less those that it has been spared since.
    pub excess_rows: f64,
    pub pace: Pace,
    /// By rank.
    pub(super) links: BTreeMap<usize, Link>,
}

impl Standing {
    /// Takes in the `rows` that this host has put through experts in a step, and its limit in that step.
    pub fn note_step(&mut self, rows: u64, rows_max: f64) {
        self.excess_rows = (self.excess_rows + rows as f64 - rows_max).max(0.0);
    }
}

/// The work of a host's last few visits, and how long that took by the clock with all of its threads. What a shared
/// machine gives it changes within minutes.
#[derive(Default)]
pub(crate) struct Pace {
    pub seconds: f64,
    pub macs: f64,
}

impl Pace {
    /// Takes in the work since the last call, where a visit has `visit_macs`.
    pub(super) fn observe(&mut self, seconds: f64, macs: f64, visit_macs: f64) {
        if seconds > 0.0 {
            let kept = (1.0 - macs / (PACE_VISITS * visit_macs)).max(0.0);
            *self = Self { seconds: kept * self.seconds + seconds, macs: kept * self.macs + macs };
        }
    }

    pub(super) fn seconds_per_mac(&self) -> Option<f64> {
        (self.macs > 0.0).then(|| self.seconds / self.macs)
    }
}

/// How fast hidden states have reached one other host.
#[derive(Default)]
pub(super) struct Link {
    transfer_s: Option<f64>,
    /// Those that have been dealt to it, and have not arrived.
    under_way: usize,
    last_arrival: Option<Instant>,
}

impl Link {
    /// A link that has not been used seems free, so it gets tried.
    pub fn there_and_back_s(&self) -> f64 {
        (self.under_way + 2) as f64 * self.transfer_s.unwrap_or(0.0)
    }

    pub fn note_dealt(&mut self) {
        self.under_way += 1;
    }

    pub fn note_arrival(&mut self, sent: Instant, now: Instant) {
        let took: Duration = now - self.last_arrival.replace(now).map_or(sent, |last| last.max(sent));
        let known_s = self.transfer_s.get_or_insert(took.as_secs_f64());
        *known_s += LINK_SMOOTHING * (took.as_secs_f64() - *known_s);
        self.under_way -= 1;
    }
}

/// The size of one visit.
#[derive(Clone, Copy)]
pub(super) struct Size {
    /// Of its forward pass.
    pub macs: f64,
    /// Those that its experts are expected to keep.
    pub rows: f64,
}

/// How far a visit has come.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Leg {
    Forward,
    /// It is in the layers above.
    Away,
    Backward,
}

impl Leg {
    /// The parts of a visit's work that are done, and that the host can do without waiting for later layers.
    fn shares(self) -> [f64; 2] {
        match self {
            Self::Forward => [0.0, FORWARD_SHARE],
            Self::Away => [FORWARD_SHARE, 0.0],
            Self::Backward => [FORWARD_SHARE, 1.0 - FORWARD_SHARE],
        }
    }
}

/// The visits of one host in one pass, in all of its spans.
pub(super) struct Workload {
    /// By span and microbatch, with their multiply-adds.
    held: BTreeMap<(usize, usize), (f64, Leg)>,
    taken: u64,
    /// Those of a visit that has not been routed are an estimate.
    pub rows: f64,
    rows_max: f64,
    /// Whether the pass has lost a host.
    pub is_short_handed: bool,
    microbatches: usize,
}

impl Workload {
    /// For a host that starts with `excess_rows`.
    pub fn new(excess_rows: f64, rows_max: f64, microbatches: usize) -> Self {
        Self {
            held: BTreeMap::new(),
            taken: 0,
            rows: excess_rows,
            rows_max,
            is_short_handed: false,
            microbatches,
        }
    }

    /// The host has memory for `room` visits to the span.
    pub fn bid(
        &self,
        (span, microbatch): (usize, usize),
        size: Size,
        room: usize,
        seconds_per_mac: f64,
    ) -> Bid {
        let queued: f64 = self.held.values().map(|(macs, leg)| macs * (leg.shares()[1] + HELD_WEIGHT)).sum();
        let paced = (microbatch + 1) as f64 / self.microbatches as f64;
        let leeway = if self.is_short_handed { SHORT_HANDED_LEEWAY } else { 1.0 };
        let rows_max = leeway * self.rows_max * (UNPACED_SHARE + (1.0 - UNPACED_SHARE) * paced);
        Bid {
            taken: self.taken,
            has_room: self.held.range((span, 0)..(span + 1, 0)).count() < room,
            excess_rows: if size.rows > 0.0 { (self.rows + size.rows - rows_max).max(0.0) } else { 0.0 },
            queue_s: (queued + size.macs * (FORWARD_SHARE + HELD_WEIGHT)) * seconds_per_mac,
        }
    }

    pub fn take(&mut self, visit: (usize, usize), size: Size) {
        self.held.insert(visit, (size.macs, Leg::Forward));
        (self.taken, self.rows) = (self.taken + 1, self.rows + size.rows);
    }

    /// Moves a visit on, or ends it. Returns the multiply-adds of its last leg, and all of its own.
    pub fn advance(&mut self, visit: (usize, usize), next: Option<Leg>) -> [f64; 2] {
        let Some((macs, last)) = self.held.remove(&visit) else { return [0.0; 2] };
        self.held.extend(next.map(|leg| (visit, (macs, leg))));
        [macs * (next.map_or(1.0, |leg| leg.shares()[0]) - last.shares()[0]), macs]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: Size = Size { macs: 1.0, rows: 1.0 };

    /// Deals a step among hosts of these speeds, each of which holds its last few visits. Returns their visits.
    fn deal(speeds: &[f64], standings: &mut [Standing], microbatches: usize) -> Vec<u64> {
        let rows_max = 1.25 * microbatches as f64 / speeds.len() as f64;
        let mut hosts =
            Vec::from_iter(standings.iter().map(|it| Workload::new(it.excess_rows, rows_max, microbatches)));
        for microbatch in 0..microbatches {
            let rank =
                |&host: &usize| hosts[host].bid((0, microbatch), SIZE, 999, 1.0 / speeds[host]).rank(0.0);
            let best = (0..hosts.len()).min_by_key(rank).unwrap();
            hosts[best].take((0, microbatch), SIZE);
            hosts.iter_mut().for_each(|host| _ = host.advance((0, microbatch.wrapping_sub(200)), None));
        }
        standings
            .iter_mut()
            .zip(&hosts)
            .for_each(|(standing, host)| standing.note_step(host.taken, rows_max));
        hosts.iter().map(|host| host.taken).collect()
    }

    #[test]
    fn visits_follow_the_speeds_up_to_the_load_limit() {
        let visits = |speeds: [f64; 4]| deal(&speeds, &mut speeds.map(|_| Standing::default()), 2000);
        let dealt = visits([1.1, 1.0, 1.0, 0.9]);
        assert!(dealt.iter().zip([550, 500, 500, 450]).all(|(&it, due)| it.abs_diff(due) <= 10), "{dealt:?}");
        assert!(visits([8.0, 8.0, 1.0, 1.0])[..2].iter().all(|it| (624..=625).contains(it)));
    }

    #[test]
    fn hosts_take_turns_where_one_step_cannot_be_level() {
        let (speeds, mut standings) = ([8.0, 1.0, 1.0], <[Standing; 3]>::default());
        let of_the_fastest: u64 = (0..120).map(|_| deal(&speeds, &mut standings, 1)[0]).sum();
        assert!((40..=50).contains(&of_the_fastest), "{of_the_fastest}");
    }

    #[test]
    fn a_pass_that_has_lost_a_host_lets_the_others_pass_their_limit_by_a_quarter() {
        let excess_rows = |rows, is_short_handed| {
            Workload { is_short_handed, ..Workload::new(rows, 100.0, 1) }
                .bid((0, 0), SIZE, 1, 1.0)
                .excess_rows
        };
        assert_eq!(
            [excess_rows(120.0, false), excess_rows(120.0, true), excess_rows(130.0, true)],
            [21.0, 0.0, 6.0]
        );
    }

    #[test]
    fn a_host_that_slows_down_says_so_within_a_few_visits() {
        let mut pace = Pace::default();
        [1.0; 200].into_iter().chain([2.5; 8]).for_each(|seconds| pace.observe(seconds, 1.0, 1.0));
        assert!(pace.seconds_per_mac() > Some(2.0));
    }

    #[test]
    fn room_comes_before_load_and_a_slow_link_counts_as_a_queue() {
        let mut busy = Workload::new(1e3, 1.0, 9);
        (0..5).for_each(|microbatch| busy.take((1, microbatch), SIZE));
        let mut idle = Workload::new(0.0, 1e3, 9);
        idle.take((0, 0), SIZE);
        let bid = |host: &Workload, room| host.bid((0, 1), SIZE, room, 1.0);
        assert!(bid(&busy, 1).rank(0.0) < bid(&idle, 1).rank(0.0));
        assert!(bid(&idle, 2).rank(1e3) < bid(&busy, 2).rank(0.0));

        let (mut link, start) = (Link::default(), Instant::now());
        (0..3).for_each(|_| link.note_dealt());
        // The second has waited for the first.
        [2, 4].into_iter().for_each(|seconds| link.note_arrival(start, start + Duration::from_secs(seconds)));
        assert_eq!(link.there_and_back_s(), 6.0);
    }
}
