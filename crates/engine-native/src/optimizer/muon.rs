//! Muon as `torch.optim.Muon` does it with Nesterov momentum and `adjust_lr_fn="match_rms_adamw"`, which lets it share
//! AdamW's rate and weight decay.
//!
//! The Newton-Schulz iteration uses the model's own matrix products, where PyTorch uses bfloat16. All else goes value
//! by value or in a fixed order, so every vector path gives the same bits.

use trimtab_model::OptimizerConfig;
use trimtab_numerics::{LANES, Left, Matrix, Products, Right, Vector, View, ViewMut, dispatch, share, tiles};

use super::flush;

const NEWTON_SCHULZ_STEPS: usize = 5;
/// Each step takes a singular value `s` to `a s + b s^3 + c s^5`.
const COEFFICIENTS: [f32; 3] = [3.4445, -4.7750, 2.0315];
/// Rows that go through a step's products together, so that their factors stay in the cache. It changes no bit.
const TILE_ROWS: usize = 128;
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
        let (path, height, mut direction) =
            (self.products.path, weights.len() / width, vec![0.0; weights.len()]);
        path.run(
            #[inline(always)]
            || self.look_ahead(gradient, momenta, &mut direction),
        );
        let direction = if height > width {
            let wide = self.orthogonalised(dispatch!(path, transposed(&direction, width)), height);
            dispatch!(path, transposed(&wide, height))
        } else {
            self.orthogonalised(direction, width)
        };
        let step_size = (self.learning_rate * ADAMW_UPDATE_RMS * (height.max(width) as f64).sqrt()) as f32;
        path.run(
            #[inline(always)]
            || step(weights, self.weight_kept, step_size, &direction),
        )
    }

    #[inline(always)]
    fn look_ahead(&self, gradient: &[f32], momenta: &mut [f32], direction: &mut [f32]) {
        let (len, &Self { momentum, one_minus_momentum, .. }) = (gradient.len(), self);
        let (momenta, direction) = (&mut momenta[..len], &mut direction[..len]);
        for at in 0..len {
            momenta[at] = flush(momentum * momenta[at] + one_minus_momentum * gradient[at]);
            direction[at] = momentum * momenta[at] + one_minus_momentum * gradient[at];
        }
    }

    /// Brings the singular values of a matrix near 1. It must be no taller than it is wide.
    fn orthogonalised(&self, mut matrix: Vec<f32>, width: usize) -> Vec<f32> {
        let norm = matrix.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>().sqrt();
        let per_norm = (1.0 / norm.max(NORM_MIN)) as f32;
        matrix.iter_mut().for_each(|value| *value *= per_norm);
        let (products, height, [a, b, c]) = (self.products, matrix.len() / width, COEFFICIENTS);
        let (mut packed_matrix, mut packed_gram) = <(Right, Right)>::default();
        let mut gram = vec![0.0; height * height];
        let mut scratch = vec![<(Left, Matrix)>::default(); height.div_ceil(TILE_ROWS)];
        for _ in 0..NEWTON_SCHULZ_STEPS {
            packed_matrix.pack_transposed(products, View::new(&matrix, width));
            let pieces = matrix.chunks(TILE_ROWS * width).zip(gram.chunks_mut(TILE_ROWS * height));
            share(height * height * width, pieces.zip(&mut scratch), |((rows, gram), (left, _))| {
                let rows = left.pack(products, View::new(rows, width));
                products.multiply(rows, packed_matrix.all(), ViewMut::new(gram, height));
            });
            packed_gram.pack(products, View::new(&gram, height));
            packed_matrix.pack(products, View::new(&matrix, width));
            let pieces = matrix.chunks_mut(TILE_ROWS * width).zip(gram.chunks_mut(TILE_ROWS * height));
            share(
                height * height * (height + width),
                pieces.zip(&mut scratch),
                |((rows, gram), (left, squared))| {
                    let (gram_rows, squared) =
                        (left.pack(products, View::new(gram, height)), squared.flat(gram.len()));
                    products.multiply(gram_rows, packed_gram.all(), ViewMut::new(squared, height));
                    gram.iter_mut()
                        .zip(&*squared)
                        .for_each(|(gram, squared)| *gram = b * *gram + c * squared);
                    rows.iter_mut().for_each(|value| *value *= a);
                    let polynomial = left.pack(products, View::new(gram, height));
                    products.multiply_add(polynomial, packed_matrix.all(), ViewMut::new(rows, width));
                },
            );
        }
        matrix
    }
}

#[inline(always)]
fn step(weights: &mut [f32], weight_kept: f32, step_size: f32, direction: &[f32]) -> bool {
    let (direction, mut finite) = (&direction[..weights.len()], true);
    for at in 0..weights.len() {
        weights[at] = weights[at] * weight_kept - step_size * direction[at];
        finite &= weights[at].is_finite();
    }
    finite
}

#[inline(always)]
fn transposed<V: Vector>(matrix: &[f32], width: usize) -> Vec<f32> {
    let (height, mut values) = (matrix.len() / width, vec![0.0; matrix.len()]);
    let (matrix, mut transpose) = (View::new(matrix, width), ViewMut::new(&mut values, height));
    for rows in tiles(height, LANES) {
        for columns in tiles(width, LANES) {
            let mut square = [V::splat(0.0); LANES];
            for row in rows.clone() {
                square[row % LANES] = V::read(matrix.row(row), columns.start);
            }
            let square = V::transpose(square);
            for column in columns {
                square[column % LANES].write(transpose.row_mut(column), rows.start);
            }
        }
    }
    values
}
