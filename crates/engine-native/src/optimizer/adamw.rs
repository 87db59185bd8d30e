//! AdamW as `torch.optim.AdamW` does it, after `clip_grad_norm_`.
//!
//! Each parameter is updated by itself, so it does not matter how a vector is cut into chunks.

use trimtab_model::{OptimizerConfig, SCALE_BLOCK};
use trimtab_numerics::{Path, Vector, dispatch, for_lanes, math};

use super::{STATE_VALUES_PER_PARAMETER, flush};

/// The constants of one step of AdamW.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AdamW {
    path: Path,
    betas: [f32; 2],
    one_minus_betas: [f32; 2],
    weight_kept: f32,
    step_size: f32,
    root_correction: f32,
    eps: f32,
}

impl AdamW {
    /// `step` counts from 1, in a job of `steps`. So many earlier ones were `skipped`, and left the moments as they were.
    pub fn new(path: Path, config: &OptimizerConfig, step: u64, steps: u64, skipped: u64) -> Self {
        let learning_rate = config.learning_rate(step, steps);
        let [first_bias, second_bias] =
            config.betas.map(|beta| 1.0 - math::pow(beta, step.saturating_sub(skipped) as f64));
        Self {
            path,
            betas: config.betas.map(|beta| beta as f32),
            one_minus_betas: config.betas.map(|beta| (1.0 - beta) as f32),
            weight_kept: (1.0 - learning_rate * config.weight_decay) as f32,
            step_size: (learning_rate / first_bias) as f32,
            root_correction: (1.0 / second_bias.sqrt()) as f32,
            eps: config.eps as f32,
        }
    }

    /// Moves `factor` times as far along the gradient, with the same decay.
    pub fn with_step_factor(self, factor: f64) -> Self {
        Self { step_size: (f64::from(self.step_size) * factor) as f32, ..self }
    }

    pub fn without_decay(self) -> Self {
        Self { weight_kept: 1.0, ..self }
    }

    /// Updates a run of parameters, and returns whether their weights are still finite.
    pub fn update(&self, gradient: &[f32], [weights, first, second]: [&mut [f32]; 3]) -> bool {
        self.path.run(
            #[inline(always)]
            || self.update_lanes(gradient, weights, first, second),
        )
    }

    /// Updates only the second moments, which [`AdamW::gradient_rms`] needs of Muon's matrices too.
    pub fn track_squares(&self, gradient: &[f32], second: &mut [f32]) {
        for (&gradient, second) in gradient.iter().zip(second) {
            *second = flush(self.betas[1] * *second + self.one_minus_betas[1] * gradient * gradient);
        }
    }

    #[inline(always)]
    fn update_lanes(
        self,
        gradient: &[f32],
        weights: &mut [f32],
        first: &mut [f32],
        second: &mut [f32],
    ) -> bool {
        let mut finite = true;
        for (((&gradient, weight), first), second) in gradient.iter().zip(weights).zip(first).zip(second) {
            *first = flush(self.betas[0] * *first + self.one_minus_betas[0] * gradient);
            *second = flush(self.betas[1] * *second + self.one_minus_betas[1] * gradient * gradient);
            let direction = *first / (second.sqrt() * self.root_correction + self.eps);
            *weight = *weight * self.weight_kept - self.step_size * direction;
            finite &= weight.is_finite();
        }
        finite
    }

    /// The root of the mean bias-corrected second moment in each block of a chunk, given its state after this step.
    pub fn gradient_rms(&self, state: &[f32]) -> Vec<f32> {
        let second = &state[state.len() / STATE_VALUES_PER_PARAMETER * 2..];
        dispatch!(self.path, block_roots(second, self.root_correction))
    }
}

#[inline(always)]
fn block_roots<V: Vector>(second: &[f32], correction: f32) -> Vec<f32> {
    let mut roots = Vec::with_capacity(second.len().div_ceil(SCALE_BLOCK));
    for block in second.chunks(SCALE_BLOCK) {
        let mut sum = V::splat(0.0);
        for_lanes!(block.len(), |at| sum = sum + V::read(block, at));
        roots.push((sum.sum() / block.len() as f32).sqrt() * correction);
    }
    roots
}
