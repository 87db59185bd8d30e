//! Each expert's queue over the global batch, and where it is cut off.
//!
//! A queue holds an expert's assignments in canonical order: (slice, sequence, position, choice).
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

/// One host's view of every expert's queue in one layer of one wave.
#[derive(Clone, Debug)]
pub struct Queues {
    room: Vec<u64>,
    demand: Vec<u64>,
    kept: Vec<u64>,
    /// `[slice][expert]`: the place that this host's next assignment takes.
    next_place: Vec<u64>,
}

impl Queues {
    /// Lays out the queues from a scan of `[slice][expert]` counts: `before` sums the hosts that
    /// hold earlier sequences than this one, and `totals` sums all hosts. `earlier` is each expert's
    /// demand in the step's earlier waves, which have first claim on `capacity`.
    pub fn new(before: &[i64], totals: &[i64], earlier: &[u64], capacity: u64) -> Self {
        let experts = earlier.len();
        assert!(before.len() == totals.len() && totals.len().is_multiple_of(experts));
        let mut demand = vec![0; experts];
        let mut next_place = Vec::with_capacity(totals.len());
        for (before, totals) in before.chunks(experts).zip(totals.chunks(experts)) {
            for ((queued, &before), &total) in demand.iter_mut().zip(before).zip(totals) {
                next_place.push(*queued + before as u64);
                *queued += total as u64;
            }
        }
        let room: Vec<u64> = earlier.iter().map(|&earlier| capacity.saturating_sub(earlier)).collect();
        let kept = demand.iter().zip(&room).map(|(&demand, &room)| demand.min(room)).collect();
        Self { room, demand, kept, next_place }
    }

    /// The place of this host's next assignment to `expert` in `slice`, or `None` if it is dropped.
    /// Within a slice, call it in canonical order.
    #[inline]
    pub fn take_place(&mut self, slice: usize, expert: u32) -> Option<u64> {
        let next = &mut self.next_place[slice * self.demand.len() + expert as usize];
        let place = *next;
        *next += 1;
        (place < self.room[expert as usize]).then_some(place)
    }

    /// Each expert's assignments before capacity.
    pub fn demand(&self) -> &[u64] {
        &self.demand
    }

    /// Each expert's assignments within capacity.
    pub fn kept(&self) -> &[u64] {
        &self.kept
    }

    /// Assignments dropped over all hosts.
    pub fn dropped(&self) -> u64 {
        self.demand.iter().zip(&self.kept).map(|(demand, kept)| demand - kept).sum()
    }
}
