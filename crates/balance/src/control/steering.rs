//! One group's routing within one step: the loop that `steer` closes.
//!
//! The bias that routes a slice comes from earlier slices alone, and only from integer sums over
//! the whole group. So routing is causal, and any host may route any of a slice's rows.

use trimtab_numerics::math::ln;
use trimtab_numerics::{Path, Random};

use super::{Shape, rivals, shift};
use crate::dither::Dither;
use crate::margins::Margins;
use crate::select::Selector;
use crate::{BalanceConfig, ControllerKind, Nudge, PidGains, SteerConfig};

/// Biases are summed over groups in these units.
const REPORT_UNITS_PER_BIAS: f64 = (1u64 << 28) as f64;
const DITHER_AMPLITUDE: f64 = 1.0 / 4096.0;

/// Routes one group of one layer through one step.
#[derive(Clone, Debug)]
pub struct Steering {
    kind: ControllerKind,
    config: SteerConfig,
    top_k: usize,
    group_tokens: usize,
    bias: Vec<f32>,
    dither: Option<Dither>,
    tokens_routed: f64,
    /// Each expert's demand so far in this group.
    demand: Vec<f64>,
    /// The last two errors that the `counts` nudge saw, newest first.
    errors: [Vec<f32>; 2],
}

impl Steering {
    pub(super) fn new(
        config: &BalanceConfig,
        shape: Shape,
        bias: &[f32],
        step: u64,
        group_tokens: usize,
    ) -> Self {
        let Shape { experts, top_k, seed, layer } = shape;
        let dither = (config.controller == ControllerKind::Steer && config.steer.dither > 0.0).then(|| {
            let random = Random::new(seed, "dither").fork(step).fork(layer as u64);
            Dither::new(random, experts, (config.steer.dither * DITHER_AMPLITUDE) as f32)
        });
        Self {
            kind: config.controller,
            config: config.steer.clone(),
            top_k,
            group_tokens,
            bias: bias.to_vec(),
            dither,
            tokens_routed: 0.0,
            demand: vec![0.0; experts],
            errors: [vec![0.0; experts], vec![0.0; experts]],
        }
    }

    /// The bias that routes the current slice.
    pub fn bias(&self) -> &[f32] {
        &self.bias
    }

    /// Chooses experts for consecutive tokens of the current slice, and adds to both statistics.
    ///
    /// `scores` is `[rows][experts]`, `chosen` is `[rows][top_k]`, and `first_token` is the first
    /// row's index in the step's batch.
    pub fn choose(
        &self,
        scores: &[f32],
        first_token: u64,
        chosen: &mut [u32],
        slice_stats: &mut [i64],
        step_stats: &mut [i64],
    ) {
        let histogram = match (self.kind, self.config.nudge) {
            (ControllerKind::Steer, Nudge::Margins) => &mut *slice_stats,
            (ControllerKind::Quantile, _) => &mut step_stats[1..],
            _ => &mut [],
        };
        let selector = Selector {
            path: Path::chosen(),
            bias: &self.bias,
            top_k: self.top_k,
            dither: self.dither.as_ref(),
        };
        let overridden = selector.select(scores, first_token, chosen, histogram);
        step_stats[0] += overridden as i64;
        if (self.kind, self.config.nudge) == (ControllerKind::Steer, Nudge::Counts) {
            chosen.iter().for_each(|&expert| slice_stats[expert as usize] += 1);
        }
    }

    /// Ends a slice, given its statistics summed over the group, and sets the next one's bias.
    pub fn nudge(&mut self, slice_stats: &[i64]) {
        match (self.kind, self.config.nudge) {
            (ControllerKind::Steer, Nudge::Margins) => self.nudge_by_margins(slice_stats),
            (ControllerKind::Steer, Nudge::Counts) => self.nudge_by_counts(slice_stats),
            _ => {}
        }
    }

    /// Adds what the group learned to the step's statistics. One host of each group calls it,
    /// after the last slice.
    pub fn report(&self, step_stats: &mut [i64]) {
        if self.kind == ControllerKind::Steer {
            let weight = self.group_tokens as i64;
            step_stats[1] += weight;
            for (sum, &bias) in step_stats[2..].iter_mut().zip(&self.bias) {
                *sum += weight * (f64::from(bias) * REPORT_UNITS_PER_BIAS) as i64;
            }
        }
    }

    fn nudge_by_margins(&mut self, histogram: &[i64]) {
        let margins: Vec<_> = Margins::of_experts(histogram).collect();
        if let Some((share, wanted)) = self.account(margins.iter().map(Margins::load), margins[0].tokens()) {
            shift(&mut self.bias, margins.iter().zip(wanted).map(|(m, wanted)| m.shift_for(wanted * share)));
        }
    }

    fn nudge_by_counts(&mut self, counts: &[i64]) {
        let loads = counts.iter().map(|&count| count as f64);
        let tokens = loads.clone().sum::<f64>() / self.top_k as f64;
        if let Some((share, wanted)) = self.account(loads.clone(), tokens) {
            let errors =
                loads.zip(wanted).map(|(load, wanted)| ln((wanted + 0.05) / (load / share + 0.05)) as f32);
            let gains = PidGains { kp: self.config.kp, ki: self.config.ki, kd: self.config.kd };
            rivals::pid_step(&mut self.bias, &mut self.errors, errors.collect(), gains);
        }
    }

    /// Books a slice, unless it is empty. Returns an expert's share of it, and for each expert the
    /// load from now on, in shares, that would end the step level.
    fn account(&mut self, loads: impl Iterator<Item = f64>, tokens: f64) -> Option<(f64, Vec<f64>)> {
        if tokens == 0.0 {
            return None;
        }
        self.demand.iter_mut().zip(loads).for_each(|(demand, load)| *demand += load);
        self.tokens_routed += tokens;
        let share_per_token = self.top_k as f64 / self.bias.len() as f64;
        let tokens_left = self.group_tokens as f64 - self.tokens_routed;
        let wanted = |demand: &f64| match tokens_left > 0.0 {
            true => ((self.group_tokens as f64 - demand / share_per_token) / tokens_left).clamp(0.3, 1.7),
            false => 1.0,
        };
        Some((tokens * share_per_token, self.demand.iter().map(wanted).collect()))
    }
}

/// The words that [`Steering::report`] adds to.
pub(super) fn report_words(experts: usize) -> usize {
    1 + experts
}

/// The groups' biases, averaged by their tokens.
pub(super) fn mean_report(reports: &[i64]) -> Vec<f32> {
    let units = reports[0].max(1) as f64 * REPORT_UNITS_PER_BIAS;
    reports[1..].iter().map(|&sum| (sum as f64 / units) as f32).collect()
}
