//! Each expert's queues, and where they are cut off.
//!
//! An expert takes assignments from the global batch in canonical order: (slice, sequence, position, choice).
//! A place depends only on what comes before it, so neither the number of hosts nor a later token
//! can change who is dropped.

use crate::{BalanceConfig, ControllerKind};

/// The share of assignments dropped above which users are warned.
pub const DROP_SHARE_WARNED: f64 = 0.01;

/// The most assignments that one expert takes in a step. An infinite factor gives `u64::MAX`.
pub fn capacity(factor: f64, tokens: u64, top_k: usize, experts: usize) -> u64 {
    (factor * tokens as f64 * top_k as f64 / experts as f64).ceil() as u64
}

/// Says what to change if more than 1% of assignments were dropped.
pub fn drop_warning(config: &BalanceConfig, dropped_share: f64) -> Option<String> {
    if dropped_share <= DROP_SHARE_WARNED {
        return None;
    }
    let first_remedy = if config.controller != ControllerKind::Steer {
        "set balance.controller = \"steer\""
    } else if config.count_lag.longest() > 0 {
        "lower balance.count_lag"
    } else {
        "raise tokens_per_step or balance.slices"
    };
    Some(format!(
        "{:.1}% of assignments were dropped at capacity: raise balance.capacity_factor (now {}; inf drops \
         nothing), or {first_remedy}",
        100.0 * dropped_share,
        config.capacity_factor,
    ))
}

/// One host's view of every queue in one layer of one wave. Queue `zone * experts + expert` holds the
/// assignments that one zone of the batch makes to one expert.
#[derive(Clone, Debug)]
pub struct Queues {
    /// By expert.
    demand: Vec<u64>,
    /// By queue. Whoever is dropped is last in canonical order, so the kept places are a queue's first.
    kept: Vec<u64>,
    /// `[slice][queue]`: the place that this host's next assignment takes.
    next_place: Vec<u64>,
}

impl Queues {
    /// Lays out the queues from a scan of `[slice][zone][expert]` counts: `before` sums the hosts that
    /// hold earlier sequences than this one, and `totals` sums all hosts. `earlier` is each expert's
    /// demand in the step's earlier waves, which have first claim on `capacity`.
    pub fn new(before: &[i64], totals: &[i64], zones: usize, earlier: &[u64], capacity: u64) -> Self {
        let (experts, queues) = (earlier.len(), zones * earlier.len());
        assert!(before.len() == totals.len() && totals.len().is_multiple_of(queues));
        let mut room: Vec<u64> = earlier.iter().map(|&earlier| capacity.saturating_sub(earlier)).collect();
        let (mut demand, mut kept) = (vec![0; experts], vec![0; queues]);
        let mut next_place = Vec::with_capacity(totals.len());
        let runs = before.chunks(experts).zip(totals.chunks(experts));
        for (zone, (before, totals)) in (0..zones).cycle().zip(runs) {
            for (expert, kept) in kept[zone * experts..][..experts].iter_mut().enumerate() {
                let total = totals[expert] as u64;
                let taken = total.min(room[expert]);
                next_place.push(*kept + before[expert] as u64);
                demand[expert] += total;
                room[expert] -= taken;
                *kept += taken;
            }
        }
        Self { demand, kept, next_place }
    }

    /// The place of this host's next assignment to `queue` in `slice`, or `None` if it is dropped.
    /// Within a slice, call it in canonical order.
    #[inline]
    pub fn take_place(&mut self, slice: usize, queue: usize) -> Option<u64> {
        let next = &mut self.next_place[slice * self.kept.len() + queue];
        let place = *next;
        *next += 1;
        (place < self.kept[queue]).then_some(place)
    }

    /// Each expert's assignments before capacity.
    pub fn demand(&self) -> &[u64] {
        &self.demand
    }

    /// Each queue's assignments within capacity.
    pub fn kept(&self) -> &[u64] {
        &self.kept
    }

    /// Assignments dropped over all hosts.
    pub fn dropped(&self) -> u64 {
        self.demand.iter().sum::<u64>() - self.kept.iter().sum::<u64>()
    }
}
