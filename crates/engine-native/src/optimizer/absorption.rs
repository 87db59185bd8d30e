//! Moves the controller's bias into the router's weights, for a family whose class has no selection bias.
//!
//! Nearly every token's input has the same component along the batch's mean, so a router's weights in that direction act
//! as a bias on its logits. Each update adds a share of `bias / p` to them, where `p` is the mean score of a token's
//! weakest choice, and the controller gives up the same share. `journal/absorbing-the-bias.md` has the measurements.
//!
//! Invariant: all that an update needs is added up as a part of the gradient. So it is the same on any hosts, and the
//! gradient log replays it.

use trimtab_model::ABSORBED_BIAS_SHARE;
use trimtab_numerics::{add_scaled, dispatch};

use super::projection::INPUT_SCALE;
use crate::model::Model;

/// A bias and an offset of the logit are alike only while both are small.
const OFFSET_MAX: f32 = 2.0;
/// Along a shorter mean, the weights would add more noise than offset to a token's logit.
const SQUARED_MEAN_MIN: f64 = 1.0;

impl Model {
    /// What a token chunk adds before the sums of the router's input: each expert's offset and then 1, for each token.
    pub(crate) fn logit_offset_sums(&self, bias_e: &[f32], scores_tk: &[f32]) -> Vec<f32> {
        let by_token = scores_tk.chunks_exact(self.config.top_k);
        let tokens = by_token.len() as f32;
        let weakest = by_token.map(|scores| scores.iter().copied().fold(1.0, f32::min)).sum::<f32>() / tokens;
        let offset = |bias: &f32| (bias / weakest.max(f32::MIN_POSITIVE)).clamp(-OFFSET_MAX, OFFSET_MAX);
        bias_e.iter().map(offset).chain([1.0]).map(|value| value * tokens * INPUT_SCALE).collect()
    }

    /// Adds a step's offsets to a router. `sums` are its [`Role::RouterInput`](trimtab_model::Role::RouterInput)'s
    /// gradient, and `totals` its first moment, which holds the offsets so far if the projection takes them out again.
    pub(super) fn absorb_bias(&self, sums: &[f32], totals: &mut [f32], router_ed: &mut [f32]) {
        let (hidden, experts) = (self.config.hidden, self.config.experts);
        let (offsets_e, rest) = sums[sums.len() - hidden - 1 - experts..].split_at(experts);
        let (unit, sum_d) = (f64::from(rest[0]), &rest[1..]);
        if unit <= 0.0 {
            return;
        }
        let mean_d = || sum_d.iter().map(|&sum| f64::from(sum) / unit);
        let squared_mean = mean_d().map(|mean| mean * mean).sum::<f64>().max(SQUARED_MEAN_MIN);
        let direction_d = Vec::from_iter(mean_d().map(|mean| (mean / squared_mean) as f32));
        for ((row_d, &offset), total) in router_ed.chunks_exact_mut(hidden).zip(offsets_e).zip(totals) {
            let mut offset = ABSORBED_BIAS_SHARE * (f64::from(offset) / unit) as f32;
            if self.config.router_projection {
                *total += offset;
                offset = *total;
            }
            dispatch!(self.path(), add_scaled(row_d, offset, &direction_d));
        }
    }
}
