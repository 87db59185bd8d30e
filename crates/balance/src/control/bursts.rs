//! More dither within a step, for a layer whose counts are late and whose experts are about to swing.
//!
//! Under a lag, the gain of `dither_gain.rs` comes steps after the bursts. This one needs only a group's own counts.
//! Dither costs accuracy, so it stays at 1 until some expert has been at either end of a swing, and a job with prompt
//! counts does not have it. `journal/bugs/balance/t5-swings.md` has the measurements.

use super::update_rule::Round;

/// An expert swings if its demand is at or beyond both of these, in shares.
const HOT_SHARES: f64 = 3.0;
const COLD_SHARES: f64 = 0.2;
/// For so many steps after it has learned of either, a layer watches for bursts from its first round on.
pub(super) const WATCHED_STEPS: u32 = 30;
/// A burst is the part of a round's load that passes its aim by this factor, and by more than chance.
const BURST_FACTOR: f64 = 1.25;
/// The share of a round's assignments that may be in bursts.
const TOLERATED_SHARE: f64 = 0.01;
/// The gain rises at once, and falls slowly.
const CHANGE_MIN: f64 = 0.95;
const CHANGE_MAX: f64 = 5.0;
const GAIN_MAX: f64 = 30.0;

/// Whether a step's `demand` has an expert at either end of a swing.
pub(super) fn is_extreme(demand: &[u64]) -> bool {
    super::in_shares(demand).any(|shares| shares >= HOT_SHARES as f32 || shares <= COLD_SHARES as f32)
}

/// Multiplies one group's dither within one step.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct BurstGain {
    is_watching: bool,
    gain: f64,
}

impl BurstGain {
    pub fn new(is_watching: bool) -> Self {
        Self { is_watching, gain: 1.0 }
    }

    /// The gain after a round. `demand` is the group's so far, and `step_share` is an expert's share of the group's step.
    pub fn correct(&mut self, round: &Round, demand: &[f64], step_share: f64) -> f64 {
        self.is_watching |= demand.iter().any(|&it| it > HOT_SHARES * step_share + by_chance(step_share));
        if self.is_watching {
            let burst = |(load, aimed): (&f64, &f64)| {
                let aim = aimed * round.share;
                (load - BURST_FACTOR * aim - by_chance(aim)).max(0.0)
            };
            let in_bursts: f64 = round.loads.iter().zip(round.aimed).map(burst).sum();
            let change = in_bursts / round.loads.iter().sum::<f64>() / TOLERATED_SHARE;
            self.gain = (self.gain * change.clamp(CHANGE_MIN, CHANGE_MAX)).clamp(1.0, GAIN_MAX);
        }
        self.gain
    }
}

/// How far a load hardly ever passes its `mean` if tokens choose independently.
fn by_chance(mean: f64) -> f64 {
    4.0 * mean.sqrt() + 2.0
}
