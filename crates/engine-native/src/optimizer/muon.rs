//! Muon as `torch.optim.Muon` does it with Nesterov momentum and `adjust_lr_fn="match_rms_adamw"`, which lets it share
//! AdamW's rate and weight decay.
//!
//! The Newton-Schulz iteration uses the model's own matrix products, where PyTorch uses bfloat16. All else is scalar
//! code in a fixed order, so every vector path gives the same bits.

use trimtab_model::OptimizerConfig;
use trimtab_numerics::{Left, Products, Right, View, ViewMut};

use super::flush;

const NEWTON_SCHULZ_STEPS: usize = 5;
/// Each step takes a singular value `s` to `a s + b s^3 + c s^5`.
const COEFFICIENTS: [f32; 3] = [3.4445, -4.7750, 2.0315];
const NORM_MIN: f64 = 1e-7;
/// The root mean square of a typical update of AdamW, at a rate of 1.
const ADAMW_UPDATE_RMS: f64 = 0.2;

/// The constants of one step of Muon.
pub(super) struct Muon {
    products: Products,
    momentum: f32,
    one_minus_momentum: f32,
    weight_kept: f32,
    learning_rate: f64,
}

impl Muon {
    /// `step_factor` multiplies the move along the gradient, and not the decay.
    pub fn new(products: Products, config: &OptimizerConfig, learning_rate: f64, step_factor: f64) -> Self {
        Self {
            products,
            momentum: config.muon_momentum as f32,
            one_minus_momentum: (1.0 - config.muon_momentum) as f32,
            weight_kept: (1.0 - learning_rate * config.weight_decay) as f32,
            learning_rate: learning_rate * step_factor,
        }
    }

    /// Updates a matrix of `width` columns, and returns whether its weights are still finite.
    pub fn update(&self, width: usize, gradient: &[f32], weights: &mut [f32], momenta: &mut [f32]) -> bool {
        let look_ahead = |(&gradient, momentum): (&f32, &mut f32)| {
            *momentum = flush(self.momentum * *momentum + self.one_minus_momentum * gradient);
            self.momentum * *momentum + self.one_minus_momentum * gradient
        };
        let direction: Vec<f32> = gradient.iter().zip(momenta).map(look_ahead).collect();
        let height = weights.len() / width;
        let direction = if height > width {
            transposed(&self.orthogonalised(transposed(&direction, width), height), height)
        } else {
            self.orthogonalised(direction, width)
        };
        let step_size = (self.learning_rate * ADAMW_UPDATE_RMS * (height.max(width) as f64).sqrt()) as f32;
        for (weight, direction) in weights.iter_mut().zip(direction) {
            *weight = *weight * self.weight_kept - step_size * direction;
        }
        weights.iter().all(|weight| weight.is_finite())
    }

    /// Brings the singular values of a matrix near 1. It must be no taller than it is wide.
    fn orthogonalised(&self, mut matrix: Vec<f32>, width: usize) -> Vec<f32> {
        let norm = matrix.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>().sqrt();
        let per_norm = (1.0 / norm.max(NORM_MIN)) as f32;
        matrix.iter_mut().for_each(|value| *value *= per_norm);
        let (products, height, [a, b, c]) = (self.products, matrix.len() / width, COEFFICIENTS);
        let (mut left, mut right) = (Left::default(), Right::default());
        let (mut gram, mut squared) = (vec![0.0; height * height], vec![0.0; height * height]);
        for _ in 0..NEWTON_SCHULZ_STEPS {
            right.pack_transposed(products, View::new(&matrix, width));
            products.multiply(
                left.pack(products, View::new(&matrix, width)),
                right.all(),
                ViewMut::new(&mut gram, height),
            );
            right.pack(products, View::new(&gram, height));
            products.multiply(
                left.pack(products, View::new(&gram, height)),
                right.all(),
                ViewMut::new(&mut squared, height),
            );
            gram.iter_mut().zip(&squared).for_each(|(gram, squared)| *gram = b * *gram + c * squared);
            right.pack(products, View::new(&matrix, width));
            matrix.iter_mut().for_each(|value| *value *= a);
            products.multiply_add(
                left.pack(products, View::new(&gram, height)),
                right.all(),
                ViewMut::new(&mut matrix, width),
            );
        }
        matrix
    }
}

fn transposed(matrix: &[f32], width: usize) -> Vec<f32> {
    (0..width).flat_map(|column| matrix[column..].iter().step_by(width).copied()).collect()
}
