//! How many assignments an expert takes in a step.
//!
//! An expert takes assignments in canonical order, until its capacity is used up.
//! Neither the number of hosts nor a later token can therefore change who is rerouted or dropped.

use crate::{BalanceConfig, ControllerKind, Overflow};

/// The share of assignments dropped above which users are warned.
pub const DROP_SHARE_WARNED: f64 = 0.01;
/// The same for rerouted assignments, which cost less accuracy.
pub const REROUTE_SHARE_WARNED: f64 = 0.05;

/// The most assignments that one expert takes in a step: `ceil(factor * tokens * top_k / experts)`, exactly, for the
/// decimal that the job file gives. An infinite factor gives `u64::MAX`.
///
/// As a float, 1.1 is a little more than 1.1, and would round a capacity of exactly 880 up to 881.
pub fn capacity(factor: f64, tokens: u64, top_k: usize, experts: usize) -> u64 {
    let Some((digits, exponent)) = shortest_decimal(factor) else { return u64::MAX };
    let power = |exponent: i32| 10_u128.saturating_pow(exponent.max(0) as u32);
    let assignments = u128::from(tokens) * top_k as u128;
    let scaled = assignments.saturating_mul(digits).saturating_mul(power(exponent));
    scaled.div_ceil((experts as u128).saturating_mul(power(-exponent))).try_into().unwrap_or(u64::MAX)
}

/// The fewest digits that read back as `value`, and their power of ten. `None` unless it is finite and not negative.
fn shortest_decimal(value: f64) -> Option<(u128, i32)> {
    let text = format!("{value:e}");
    let (mantissa, exponent) = text.split_once('e')?;
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    Some((format!("{whole}{fraction}").parse().ok()?, exponent.parse::<i32>().ok()? - fraction.len() as i32))
}

/// Says what to change if more than 1% of assignments were dropped.
pub fn drop_warning(config: &BalanceConfig, dropped_share: f64) -> Option<String> {
    let second_remedy = match config.overflow {
        Overflow::Drop if config.steers() => "set balance.overflow = \"reroute\"",
        _ => remedy(config),
    };
    (dropped_share > DROP_SHARE_WARNED).then(|| {
        format!(
            "{:.1}% of assignments were dropped at capacity: raise balance.capacity_factor (now {}; inf drops \
             nothing), or {second_remedy}",
            100.0 * dropped_share,
            config.capacity_factor,
        )
    })
}

/// Says what to change if more than 5% of assignments were rerouted.
pub fn reroute_warning(config: &BalanceConfig, rerouted_share: f64) -> Option<String> {
    (rerouted_share > REROUTE_SHARE_WARNED).then(|| {
        format!(
            "{:.1}% of assignments were rerouted from a full expert to one that the router liked less: raise \
             balance.capacity_factor (now {}), or {}",
            100.0 * rerouted_share,
            config.capacity_factor,
            remedy(config),
        )
    })
}

fn remedy(config: &BalanceConfig) -> &'static str {
    if config.controller != ControllerKind::Steer {
        "set balance.controller = \"steer\""
    } else if config.count_lag.longest() > 0 {
        "lower balance.count_lag"
    } else {
        "raise tokens_per_step or balance.slices"
    }
}
