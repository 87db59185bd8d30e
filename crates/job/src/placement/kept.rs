//! The part of each layer's assignments that its experts process, from the counts that all hosts share. Pure.
//!
//! Spill cannot move work from one layer to another, so a pipeline's cuts follow these shares.

use serde::{Deserialize, Serialize};

/// The least weight of the newest step. Drops swing from step to step, and cuts that chased them would be wrong more often.
const SMOOTHING: f64 = 0.1;
/// Its weight while the cuts lag, as they do when a router collapses.
const SMOOTHING_IF_LAGGING: f64 = 0.5;
/// They lag while the busiest hosts' excess adds up to this part of a host's step.
const LAGGING_EXCESS_MIN: f64 = 0.25;
/// Layers count as equal while each keeps this part of what any other does.
const EQUAL_MIN: f64 = 0.98;

/// What each layer has kept in recent steps.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeptShares {
    by_layer: Vec<f64>,
    steps: f64,
    /// The rows beyond their limit that the busiest hosts have had, less what they have been spared since.
    excess: f64,
}

impl KeptShares {
    /// Until a step has been counted, nothing is taken to be dropped.
    pub fn new(moe_layers: usize) -> Self {
        Self::of_one_step(vec![1.0; moe_layers])
    }

    pub(super) fn of_one_step(by_layer: Vec<f64>) -> Self {
        Self { by_layer, steps: 0.0, excess: 0.0 }
    }

    /// Takes in a step in which the busiest host's load, over the mean, was `overload` above its limit. That may be negative.
    pub(super) fn observe(&mut self, newest: Self, overload: f64) {
        self.excess = (self.excess + overload * newest.total()).max(0.0);
        self.steps += 1.0;
        let weight =
            f64::max(1.0 / self.steps, if self.cuts_lag() { SMOOTHING_IF_LAGGING } else { SMOOTHING });
        self.by_layer
            .iter_mut()
            .zip(newest.by_layer)
            .for_each(|(share, newest)| *share += weight * (newest - *share));
    }

    /// Whether the next steps must make up for earlier ones.
    pub(super) fn cuts_lag(&self) -> bool {
        self.excess > LAGGING_EXCESS_MIN * self.total()
    }

    /// Whether some layer keeps noticeably less than another.
    pub(super) fn are_unequal(&self) -> bool {
        let most = self.by_layer.iter().copied().fold(0.0, f64::max);
        self.by_layer.iter().any(|&share| share < EQUAL_MIN * most)
    }

    fn total(&self) -> f64 {
        self.by_layer.iter().sum()
    }

    /// The head has no experts, and so keeps nothing.
    pub fn of_layer(&self, layer: usize) -> f64 {
        self.by_layer.get(layer).copied().unwrap_or(0.0)
    }
}
