//! How fast a run went, from its records alone.

use super::Step;

/// Tokens in saved steps, times the share not dropped, for each second between two instants.
pub fn goodput(steps: &[Step], from: f64, until: f64) -> f64 {
    let kept_tokens = |step: &Step| {
        let routed: u64 = step.layers.iter().flat_map(|layer| &layer.demand).sum();
        let dropped: u64 = step.layers.iter().map(|layer| layer.dropped).sum();
        step.tokens as f64 * (1.0 - dropped as f64 / routed as f64)
    };
    let within = steps.iter().filter(|step| from < step.saved_at && step.saved_at <= until);
    within.map(kept_tokens).sum::<f64>() / (until - from)
}

/// Seconds from each saved step to the next.
pub fn step_seconds(steps: &[Step]) -> Vec<f64> {
    steps.windows(2).map(|pair| pair[1].saved_at - pair[0].saved_at).collect()
}

/// The least of `values` that at least `share` of them do not exceed; NaN if there are none.
pub fn quantile(values: &[f64], share: f64) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    let rank = (share * sorted.len() as f64).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}
