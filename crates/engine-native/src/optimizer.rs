//! AdamW as `torch.optim.AdamW` does it, after `clip_grad_norm_`.
//!
//! A chunk's state is its weights, then their first moments, then their second moments. Each parameter is updated
//! by itself, so it does not matter how a vector is cut into chunks.

use trimtab_engine::SCALE_BLOCK;
use trimtab_numerics::{Path, Vector, dispatch, for_lanes, math};

use crate::OptimizerConfig;

pub(crate) const STATE_VALUES_PER_PARAMETER: usize = 3;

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
    /// `step` counts from 1, in a job of `steps`.
    pub fn new(path: Path, config: &OptimizerConfig, step: u64, steps: u64) -> Self {
        let learning_rate = config.learning_rate(step, steps);
        let [first_bias, second_bias] = config.betas.map(|beta| 1.0 - math::pow(beta, step as f64));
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

    /// Updates a chunk. The error is the offset of a weight that is no longer finite.
    pub fn update(&self, gradient: &[f32], state: &mut [f32]) -> Result<(), usize> {
        assert_eq!(state.len(), gradient.len() * STATE_VALUES_PER_PARAMETER);
        let (weights, moments) = state.split_at_mut(gradient.len());
        let (first, second) = moments.split_at_mut(gradient.len());
        let finite = self.path.run(
            #[inline(always)]
            || self.update_lanes(gradient, weights, first, second),
        );
        if finite { Ok(()) } else { Err(weights.iter().take_while(|weight| weight.is_finite()).count()) }
    }

    #[inline(always)]
    fn update_lanes(
        self,
        gradient: &[f32],
        weights: &mut [f32],
        first: &mut [f32],
        second: &mut [f32],
    ) -> bool {
        // The moments of a row that no token uses decay for ever, and subnormals are slow.
        let flush = |moment: f32| if moment.abs() < 1e-36 { 0.0 } else { moment };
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
