//! Keeps a router blind to what its inputs have in common.
//!
//! Most of the energy of a router's input soon lies in its mean over the batch. A router that reads it has a bias of its
//! own, which AdamW moves far faster than any other direction, and which the controller must then cancel. So each update
//! takes the mean's direction out of the router's gradient and out of its weights.
//! `journal/decisions/balance/router-projection.md` has the measurements.
//!
//! Invariants:
//! - The forward pass knows nothing of this, so the saved weights are those of the stock model.
//! - The mean is that of the step's whole batch. It is added up as a part of the gradient, so it is the same on any
//!   hosts, and no state outlives the step.

use trimtab_model::absorption::INPUT_SCALE;
use trimtab_numerics::{Path, View, add_scaled, dispatch, dot};

use crate::model::Model;

impl Model {
    /// What some columns of a token chunk add to the gradient at [`Role::RouterInput`](trimtab_model::Role::RouterInput).
    pub(crate) fn router_input_sum(&self, normed: View) -> Vec<f32> {
        let mut sum_d = vec![0.0; normed.width()];
        for token in 0..normed.height() {
            dispatch!(self.path(), add_scaled(&mut sum_d, INPUT_SCALE, normed.row(token)));
        }
        sum_d
    }
}

/// The direction of the mean of a router's inputs. It is all zeros if that mean is.
pub(super) struct Projection {
    path: Path,
    direction_d: Vec<f32>,
}

impl Projection {
    pub fn new(path: Path, mean_d: &[f32]) -> Self {
        let norm = mean_d.iter().map(|&value| f64::from(value) * f64::from(value)).sum::<f64>().sqrt();
        let unit = |&value: &f32| (f64::from(value) / norm.max(f64::MIN_POSITIVE)) as f32;
        Self { path, direction_d: mean_d.iter().map(unit).collect() }
    }

    /// Takes the direction out of every row.
    pub fn apply(&self, rows_ed: &mut [f32]) {
        for row_d in rows_ed.chunks_exact_mut(self.direction_d.len()) {
            let along = dispatch!(self.path, dot(row_d, &self.direction_d));
            dispatch!(self.path, add_scaled(row_d, -along, &self.direction_d));
        }
    }
}
