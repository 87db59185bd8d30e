//! How much dither a layer gets, from how much it overflowed in earlier steps.
//!
//! Many tokens with nearly equal scores move from expert to expert as one, whatever the bias does, and only dither
//! splits them. But dither costs accuracy. So a layer gets more than the least only for as long as it overflows.
//! `journal/decisions/balance/rerouting.md` has the measurements.

/// Overflow is demand beyond this many shares. It is not the job's capacity, since a tight one must not bring more dither.
const OVERFLOW_SHARES: f64 = 1.25;
/// The share of assignments that may overflow.
const TOLERATED_SHARE: f64 = 0.01;
/// Where shares are small, even choices made at random overflow each expert by about this many assignments.
const OVERFLOW_BY_CHANCE: f64 = 0.4;
/// The gain rises at once after a shock, and falls slowly.
const CHANGE_MIN: f64 = 0.8;
const CHANGE_MAX: f64 = 5.0;
/// By then the dither is at its own limit, and more would be wind-up.
const GAIN_MAX: f64 = 30.0;

/// The gain that would have suited a step with this `demand` for each expert, which was routed with `gain`.
pub(super) fn corrected(gain: f32, demand: &[u64]) -> f32 {
    let (assignments, experts) = (demand.iter().sum::<u64>() as f64, demand.len() as f64);
    let share = assignments / experts;
    let overflow: f64 = demand.iter().map(|&demand| (demand as f64 - OVERFLOW_SHARES * share).max(0.0)).sum();
    let tolerated = (TOLERATED_SHARE * assignments).max(OVERFLOW_BY_CHANCE * experts);
    (f64::from(gain) * (overflow / tolerated).clamp(CHANGE_MIN, CHANGE_MAX)).clamp(1.0, GAIN_MAX) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gain_rises_with_overflow_and_returns_to_one_without() {
        let (level, skewed) = ([1000; 4], [1330, 890, 890, 890]);
        assert_eq!(corrected(1.0, &level), 1.0);
        assert_eq!(corrected(3.0, &skewed), 6.0);
        assert_eq!(corrected(20.0, &skewed), 30.0);
        assert_eq!((0..16).fold(30.0, |gain, _| corrected(gain, &level)), 1.0);
        assert_eq!(corrected(1.0, &[3, 1, 2, 2]), 1.0, "chance explains as much");
    }
}
