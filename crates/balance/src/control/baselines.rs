//! The published rules that move the bias once a step. Loads are in shares: 1 is the mean.

use super::shift;
use crate::margins::Margins;
use crate::{BalanceConfig, ControllerKind, PidGains};

/// Moves the bias when a step's `values` arrive, which are its loads, or the targets of `quantile`.
pub(super) fn update(
    config: &BalanceConfig,
    bias: &mut [f32],
    past_errors: &mut [Vec<f32>; 2],
    values: &[f32],
    is_newest: bool,
) {
    match config.controller {
        ControllerKind::Quantile if is_newest => approach(bias, values, config.quantile.gain),
        ControllerKind::Sign => sign(bias, values, config.sign.rate),
        ControllerKind::Pid => pid(bias, past_errors, values, config.pid),
        ControllerKind::Quantile | ControllerKind::Steer | ControllerKind::Aux | ControllerKind::None => {}
    }
}

/// DeepSeek's rule: a fixed step up for an idle expert, and down for a busy one.
fn sign(bias: &mut [f32], loads: &[f32], rate: f64) {
    shift(bias, loads.iter().map(|&load| rate * f64::from(i8::from(load < 1.0) - i8::from(load > 1.0))));
}

/// PI control of `1 - load`, in velocity form. The bias is itself the integral, so its bound stops wind-up.
fn pid(bias: &mut [f32], past_errors: &mut [Vec<f32>; 2], loads: &[f32], gains: PidGains) {
    let errors: Vec<f32> = loads.iter().map(|load| 1.0 - load).collect();
    let change = |(&now, &last): (&f32, &f32)| {
        gains.ki * f64::from(now) + gains.kp * (f64::from(now) - f64::from(last))
    };
    shift(bias, errors.iter().zip(&past_errors[0]).map(change));
    past_errors.swap(0, 1);
    past_errors[0] = errors;
}

/// Quantile balancing: the bias at which each expert would have drawn its share of the step.
pub(super) fn quantile_targets(bias: &[f32], histogram: &[i64], top_k: usize) -> Vec<f32> {
    let experts = bias.len();
    let margins = Margins::of_experts(histogram);
    let mut targets = bias.to_vec();
    shift(&mut targets, margins.map(|m| m.shift_for(m.tokens() * top_k as f64 / experts as f64)));
    targets
}

/// Moves the bias `gain` of the way to `targets`.
fn approach(bias: &mut [f32], targets: &[f32], gain: f64) {
    let shifts: Vec<f64> = bias.iter().zip(targets).map(|(bias, to)| gain * f64::from(to - bias)).collect();
    shift(bias, shifts.into_iter());
}
