//! Whether a step's update is skipped, because its loss or its gradient's norm is far above those of the last steps.
//!
//! Invariants:
//! - The last steps' figures are saved state, in the annex of the first controller. So every host decides alike, also after a fault.
//! - Skipped steps count among them, so a lasting change stops the updates for half a window at most.

use serde::{Deserialize, Serialize};
use trimtab_job::{JobSpec, Rule};

const WINDOW_STEPS: usize = 64;
/// With fewer steps to compare with, nothing is skipped.
const KNOWN_STEPS_MIN: usize = 16;
/// A normal distribution's standard deviation over its median absolute deviation.
const DEVIATION_OVER_MEDIAN: f64 = 1.4826;
/// The deviations of the loss and of the norm count as at least these parts of their medians.
const DEVIATION_SHARES_MIN: [f64; 2] = [0.01, 0.25];

/// A job's skipped updates, if it follows [`Rule::CountsSkips`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Skips {
    total: u64,
    in_a_row: usize,
}

type Window = Vec<[f32; 2]>;

fn decode(saved: &[u8]) -> (Window, Skips) {
    let (window, rest) = postcard::take_from_bytes(saved).unwrap_or_default();
    (window, postcard::from_bytes(rest).unwrap_or_default())
}

/// What is empty takes no bytes.
fn encode(window: &[[f32; 2]], skips: Skips) -> Vec<u8> {
    let encoded = match (window, skips.total) {
        ([], 0) => Ok(Vec::new()),
        (_, 0) => postcard::to_stdvec(window),
        _ => postcard::to_stdvec(&(window, skips)),
    };
    encoded.expect("numbers always encode")
}

/// The steps so far that the optimizer does not count.
pub(crate) fn skipped_updates(saved: &[u8]) -> u64 {
    decode(saved).1.total
}

/// Takes a step's loss and gradient norm into the `saved` figures, and says whether its update is skipped.
pub(crate) fn skips_update(spec: &JobSpec, step: u64, figures: [f64; 2], saved: &mut Vec<u8>) -> bool {
    if spec.only_evaluates {
        return true;
    }
    let (mut window, Skips { total, in_a_row }) = decode(saved);
    let Some(deviations_max) = spec.spikes.skip_above else {
        *saved = encode(&[], Skips { total, in_a_row: 0 });
        return false;
    };
    if spec.begins_phase(step) {
        window.clear();
    }
    let is_outlier = |kind: usize| {
        let values = || window.iter().map(|figures| f64::from(figures[kind]));
        let usual = median(values());
        let deviation = DEVIATION_OVER_MEDIAN * median(values().map(|value| (value - usual).abs()));
        figures[kind] > usual + deviations_max * deviation.max(DEVIATION_SHARES_MIN[kind] * usual)
    };
    let is_skipped =
        window.len() >= KNOWN_STEPS_MIN && in_a_row < WINDOW_STEPS / 2 && (0..figures.len()).any(is_outlier);
    // A step without targets has no loss.
    if figures[0] != 0.0 {
        window.push(figures.map(|figure| figure as f32));
    }
    let newest = &window[window.len().saturating_sub(WINDOW_STEPS)..];
    let skips = match is_skipped && spec.follows(Rule::CountsSkips) {
        true => Skips { total: total + 1, in_a_row: in_a_row + 1 },
        false => Skips { total, in_a_row: 0 },
    };
    *saved = encode(newest, skips);
    is_skipped
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn skipped(figures: impl Fn(u64) -> [f64; 2]) -> Vec<u64> {
        let spec = JobSpec::parse(
            "steps = 300\ndata.path = 'data'\nspikes.skip_above = 6\nspikes.counts_skips = true",
            &[],
        )
        .unwrap();
        let mut saved = Vec::new();
        (1..=300).filter(|&step| skips_update(&spec, step, figures(step), &mut saved)).collect()
    }

    #[test]
    fn a_rise_that_begins_mildly_stops_the_updates_no_longer() {
        let loss = |step: u64| [3.0, 4.0, 9.0][step.saturating_sub(99).min(2) as usize];
        assert_eq!(skipped(|step| [loss(step), 1.0]), Vec::from_iter(100..132));
    }

    #[test]
    fn a_run_of_outliers_is_skipped_whole_and_a_lasting_change_is_accepted() {
        let of_loss = skipped(|step| [if (100..110).contains(&step) { 9.0 } else { 3.0 }, 1.0]);
        assert_eq!(of_loss, Vec::from_iter(100..110));
        assert_eq!(skipped(|step| [3.0, if step >= 100 { 9.0 } else { 1.0 }]), Vec::from_iter(100..132));
    }
}
