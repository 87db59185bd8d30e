//! Biases: adding one to rows, and the gradients of those of a routed expert.
//!
//! Invariant: such a gradient takes the rows of each tile in order, and then the tiles of its unit, so units that go together
//! have the bits that they have alone.

use std::ops::Range;

use parking_lot::Mutex;
use trimtab_model::UnitGradient;
use trimtab_numerics::{
    Vector, View, ViewMut, add_scaled, dispatch, dot, tiles, update_rows_twice, update_twice, values_twice,
};

use super::tile::Tile;
use crate::loader::Training;
use crate::model::Model;
use crate::weights::ExpertWeights;

impl Model {
    /// Adds `bias` to every row, unless it is empty.
    pub(super) fn add_bias(&self, rows: ViewMut, bias: &[f32]) {
        if !bias.is_empty() {
            update_rows_twice([rows], |_, [rows]| dispatch!(self.path(), add_to_rows(rows, bias)));
        }
    }

    /// Adds the part that an expert's output bias has in its gates' gradient to the first lane of each row of `d_gates`.
    pub(super) fn add_bias_to_d_gates(&self, weights: &ExpertWeights, d_rows: View, d_gates: ViewMut) {
        if !weights.biases.is_empty() {
            update_twice([d_gates], |[sums]| {
                dispatch!(self.path(), add_dots(sums, d_rows, weights.output_bias()))
            });
        }
    }
}

impl ExpertWeights {
    /// Those of some gate values and of the same up values. They are empty if it has no biases.
    pub(super) fn inner_biases(&self, chunk: &Range<usize>) -> [&[f32]; 2] {
        [0, self.width]
            .map(|first| self.biases.get(first + chunk.start..first + chunk.end).unwrap_or_default())
    }

    /// Likewise for its outputs.
    pub(super) fn output_bias(&self) -> &[f32] {
        self.biases.get(2 * self.width..).unwrap_or_default()
    }
}

/// The gradient of an expert's biases, as far as they are trained.
#[derive(Default)]
pub(super) struct BiasSums {
    /// Of a tile, or of a unit if a tile has several.
    run_rows: usize,
    /// As in [`ExpertWeights`].
    width: usize,
    chunk_width: usize,
    /// For each run, in the order of [`ExpertWeights::biases`].
    runs: Vec<Mutex<Vec<f32>>>,
}

impl BiasSums {
    pub fn new(weights: &ExpertWeights, rows: usize, run_rows: usize) -> Self {
        let are_trained = !weights.biases.is_empty() && matches!(weights.down.training, Training::Matrix);
        let runs = if are_trained { rows.div_ceil(run_rows) } else { 0 };
        Self {
            run_rows,
            width: weights.width,
            chunk_width: weights.chunk_width,
            runs: (0..runs).map(|_| Mutex::new(vec![0.0; weights.biases.len()])).collect(),
        }
    }

    /// Adds a tile's gradients of the gate values and of the up values of the chunk with this `index`.
    pub fn add_inner(&self, model: &Model, tile: &Tile, index: usize, [d_gate, d_up]: [View; 2]) {
        self.add(model, tile, index * self.chunk_width, d_gate, None);
        self.add(model, tile, self.width + index * self.chunk_width, d_up, None);
    }

    /// Adds a tile's gradient of the gated outputs.
    pub fn add_outputs(&self, model: &Model, tile: &Tile, d_rows: View, gates_r: &[f32]) {
        self.add(model, tile, 2 * self.width, d_rows, Some(gates_r));
    }

    fn add(&self, model: &Model, tile: &Tile, first: usize, rows: View, factors_r: Option<&[f32]>) {
        let runs = self.runs.iter().skip(tile.positions.start / self.run_rows);
        for (sums, run) in runs.zip(tiles(rows.height(), self.run_rows)) {
            let sum = values_twice(|| dispatch!(model.path(), sum_of_rows(rows, run.clone(), factors_r)));
            sums.lock()[first..][..sum.len()].copy_from_slice(&sum);
        }
    }

    /// Adds the whole to `offset` of a vector, for one unit, or for a unit of each run.
    pub fn finish(&mut self, model: &Model, vector: usize, offset: usize, gradients: &[UnitGradient]) {
        let runs = Vec::from_iter(self.runs.drain(..).map(Mutex::into_inner));
        for (runs, gradient) in runs.chunks(runs.len().div_ceil(gradients.len()).max(1)).zip(gradients) {
            let (runs, width) = (runs.concat(), runs[0].len());
            let runs = View::new(&runs, width);
            let sum = values_twice(|| dispatch!(model.path(), sum_of_rows(runs, 0..runs.height(), None)));
            gradient.add(vector, offset, width, View::one_row(&sum));
        }
    }
}

#[inline(always)]
fn add_to_rows<V: Vector>(mut rows: ViewMut, bias: &[f32]) {
    for row in 0..rows.height() {
        add_scaled::<V>(rows.row_mut(row), 1.0, bias);
    }
}

#[inline(always)]
fn add_dots<V: Vector>(mut sums: ViewMut, rows: View, other: &[f32]) {
    for row in 0..rows.height() {
        sums.row_mut(row)[0] += dot::<V>(rows.row(row), other);
    }
}

/// Each of `some` rows may have a factor.
#[inline(always)]
fn sum_of_rows<V: Vector>(rows: View, some: Range<usize>, factors_r: Option<&[f32]>) -> Vec<f32> {
    let mut sum = vec![0.0; rows.width()];
    for row in some {
        add_scaled::<V>(&mut sum, factors_r.map_or(1.0, |it| it[row]), rows.row(row));
    }
    sum
}
