//! AdamW as `torch.optim.AdamW` does it, after `clip_grad_norm_`.
//!
//! An update is lane by lane, so it does not matter how a vector is cut up or which host updates it.

use std::ops::AddAssign;

use trimtab_numerics::{LANES, Path, math};

use crate::{Model, OptimizerConfig};

/// An exact sum of squares, in four limbs of 32 bits with the point after the second. The spare bits of each
/// limb take the carries, so limbs can go through an all-reduce as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SquaredNorm(pub [i64; 4]);

const LIMB: f64 = (1u64 << 32) as f64;

impl SquaredNorm {
    fn new(value: f64) -> Self {
        let fixed = (value * LIMB * LIMB) as u128;
        Self([0, 32, 64, 96].map(|shift| i64::from((fixed >> shift) as u32)))
    }

    fn value(self) -> f64 {
        self.0.iter().rev().fold(0.0, |sum, limb| sum * LIMB + *limb as f64) / (LIMB * LIMB)
    }
}

impl AddAssign for SquaredNorm {
    fn add_assign(&mut self, other: Self) {
        self.0 = std::array::from_fn(|limb| self.0[limb] + other.0[limb]);
    }
}

impl Model {
    /// The squared norm of the mean gradient, given a step's complete sums for one whole expert or for the whole
    /// dense vector. Those are the units: how else a vector is cut must not depend on the hosts.
    pub fn squared_norm(&self, gradient: &[i64]) -> SquaredNorm {
        let mut squares = [0.0; LANES];
        self.path().run(
            #[inline(always)]
            || {
                let (whole, rest) = gradient.as_chunks::<LANES>();
                let mut add = |sums: &[i64]| {
                    squares.iter_mut().zip(sums).for_each(|(square, &sum)| *square += sum as f64 * sum as f64)
                };
                whole.iter().for_each(|sums| add(sums));
                add(rest);
            },
        );
        SquaredNorm::new(squares.iter().sum::<f64>() * self.mean_of_one() * self.mean_of_one())
    }

    /// What a fixed-point sum of 1 adds to a mean over the step's tokens.
    fn mean_of_one(&self) -> f64 {
        self.value_of(1) / self.tokens_per_step as f64
    }
}

/// One step of AdamW, with its rate and clipping settled.
#[derive(Clone, Copy, Debug)]
pub struct AdamW {
    path: Path,
    learning_rate: f64,
    gradient_norm: f64,
    /// From a fixed-point sum to the clipped mean.
    gradient_scale: f32,
    betas: [f32; 2],
    one_minus_betas: [f32; 2],
    weight_kept: f32,
    step_size: f32,
    root_correction: f32,
    eps: f32,
}

impl AdamW {
    /// `norm` covers the dense vector and every expert. `step` counts from 1, in a job of `steps`.
    pub fn new(model: &Model, config: &OptimizerConfig, step: u64, steps: u64, norm: SquaredNorm) -> Self {
        let (learning_rate, gradient_norm) = (config.learning_rate(step, steps), norm.value().sqrt());
        let clip = (config.clip_norm / (gradient_norm + 1e-6)).min(1.0);
        let [first_bias, second_bias] = config.betas.map(|beta| 1.0 - math::pow(beta, step as f64));
        Self {
            path: model.path(),
            learning_rate,
            gradient_norm,
            gradient_scale: (model.mean_of_one() * clip) as f32,
            betas: config.betas.map(|beta| beta as f32),
            one_minus_betas: config.betas.map(|beta| (1.0 - beta) as f32),
            weight_kept: (1.0 - learning_rate * config.weight_decay) as f32,
            step_size: (learning_rate / first_bias) as f32,
            root_correction: (1.0 / second_bias.sqrt()) as f32,
            eps: config.eps as f32,
        }
    }

    /// This step's rate.
    pub fn learning_rate(&self) -> f64 {
        self.learning_rate
    }

    /// The norm of the mean gradient, before clipping.
    pub fn gradient_norm(&self) -> f64 {
        self.gradient_norm
    }

    /// Updates any run of a vector. The error is the offset, in that run, of a weight that is no longer finite;
    /// [`crate::Layout::tensor_at`] names it.
    pub fn update(
        &self,
        gradient: &[i64],
        weights: &mut [f32],
        first_moment: &mut [f32],
        second_moment: &mut [f32],
    ) -> Result<(), usize> {
        assert!([weights.len(), first_moment.len(), second_moment.len()] == [gradient.len(); 3]);
        let finite = self.path.run(
            #[inline(always)]
            || self.update_lanes(gradient, weights, first_moment, second_moment),
        );
        if finite { Ok(()) } else { Err(weights.iter().take_while(|weight| weight.is_finite()).count()) }
    }

    #[inline(always)]
    fn update_lanes(
        self,
        gradient: &[i64],
        weights: &mut [f32],
        first: &mut [f32],
        second: &mut [f32],
    ) -> bool {
        // The moments of a row that no token uses decay for ever, and subnormals are slow.
        let flush = |moment: f32| if moment.abs() < 1e-36 { 0.0 } else { moment };
        let mut finite = true;
        for (((sum, weight), first), second) in gradient.iter().zip(weights).zip(first).zip(second) {
            let gradient = *sum as f32 * self.gradient_scale;
            *first = flush(self.betas[0] * *first + self.one_minus_betas[0] * gradient);
            *second = flush(self.betas[1] * *second + self.one_minus_betas[1] * gradient * gradient);
            let direction = *first / (second.sqrt() * self.root_correction + self.eps);
            *weight = *weight * self.weight_kept - self.step_size * direction;
            finite &= weight.is_finite();
        }
        finite
    }
}
