//! The lazy bias: with `steer.slack`, a step need not end level, and the bias follows a burst only as far as it must.
//!
//! An expert's bias moves from where the step began towards the level one, as the step's counts come to outweigh the
//! earlier steps. It leaves that path only to end the step between a least and a greatest load. Its anchor is the level
//! bias, so no expert stays cold.
//!
//! Invariant: like the rest of `steer`, it reads only the sums of earlier rounds.

use super::steering::{WANTED_MAX, WANTED_MIN};
use super::update_rule::{Pooled, Shifts};
use crate::margins::Margins;

/// The saved bias keeps this part of its old value in each step.
pub(super) const KEPT_BIAS: f32 = 0.5;
/// The bias that a step began with weighs as much as this many assignments for each expert.
const PRIOR_ASSIGNMENTS: f64 = 64.0;
/// No expert is left to end a step below this many shares, which is clear of the low end of a swing.
const SHARES_MIN: f64 = 0.3;
/// The search for the factor of [`fill`] ends within 0.4% of it.
const FACTOR_MAX: f64 = 1024.0;
const BISECTIONS: usize = 11;

/// What the lazy bias needs beyond a group's estimates. It does not change within a step.
#[derive(Clone, Debug)]
pub(super) struct Slack {
    pub shares_max: f64,
    /// The bias that the step began with.
    pub start: Vec<f32>,
}

impl Slack {
    /// Replaces each `to_wanted` by the lazy move, and returns the loads in shares that those aim at.
    ///
    /// `demand` is the group's so far, and `step_share` is an expert's share of the group's whole step, which has not ended.
    pub fn relax(
        &self,
        shifts: &mut [Shifts],
        pooled: &mut Pooled,
        bias: &[f32],
        (demand, step_share): (&[f64], f64),
        share_per_token: f64,
    ) -> Vec<f64> {
        let experts = demand.len() as f64;
        let share_seen = demand.iter().sum::<f64>() / experts;
        let prior = PRIOR_ASSIGNMENTS / (PRIOR_ASSIGNMENTS + share_seen);
        let to_start = |expert: usize| f64::from(self.start[expert] - bias[expert]) - shifts[expert].to_share;
        let to_start = Vec::from_iter((0..demand.len()).map(to_start));
        // What all biases have in common changes no choice.
        let common = to_start.iter().sum::<f64>() / experts;
        let to_end_at = |shares: f64, demand: f64| {
            ((shares * step_share - demand) / (step_share - share_seen)).clamp(WANTED_MIN, WANTED_MAX)
        };
        let aim = |(expert, (margins, _)): (usize, &(Margins, f64))| {
            let load = margins.load_for(shifts[expert].to_share + prior * (to_start[expert] - common));
            Aim {
                free: (load / (margins.tokens() * share_per_token)).max(WANTED_MIN),
                least: to_end_at(SHARES_MIN, demand[expert]),
                most: to_end_at(self.shares_max, demand[expert]),
            }
        };
        let wanted = fill(&Vec::from_iter(pooled.iter().enumerate().map(aim)));
        for ((shifts, (margins, moved)), wanted) in shifts.iter_mut().zip(pooled).zip(&wanted) {
            shifts.to_wanted = margins.shift_for(margins.tokens() * share_per_token * wanted);
            *moved = shifts.to_wanted;
        }
        wanted
    }
}

/// An expert's load from now on, in shares: what the lazy bias would draw, and its bounds.
struct Aim {
    free: f64,
    least: f64,
    most: f64,
}

/// Scales all free loads alike, so that their mean within the bounds is one share. What a bound keeps from one expert goes
/// to the others in any case, and would otherwise push them over theirs.
fn fill(aims: &[Aim]) -> Vec<f64> {
    let scaled = |factor: f64| aims.iter().map(move |it| (factor * it.free).max(it.least).min(it.most));
    let (mut low, mut high) = (1.0 / FACTOR_MAX, FACTOR_MAX);
    for _ in 0..BISECTIONS {
        let middle = (low * high).sqrt();
        let is_low = scaled(middle).sum::<f64>() < aims.len() as f64;
        (low, high) = if is_low { (middle, high) } else { (low, middle) };
    }
    scaled((low * high).sqrt()).collect()
}
