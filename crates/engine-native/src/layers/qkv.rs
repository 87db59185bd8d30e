//! The queries, keys and values of grouped-query attention: one projection each, with an optional bias and norm, and RoPE.

use std::ops::Range;

use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{Left, LeftView, Matrix, Right, View, ViewMut, add_scaled, dispatch};

use super::heads::{Heads, Part};
use super::linear::{Place, Run, add_weight_gradient};
use super::{norm, rope};
use crate::model::Model;
use crate::weights::QkvWeights;

/// In the order of [`QkvWeights::linears`].
const PROJECTED: [Part; 3] = [Part::Query, Part::Key, Part::Value];

#[derive(Default)]
pub(super) struct Scratch {
    rows: Matrix,
    /// Queries or keys before their norm, and their gradient.
    raw: Matrix,
    d_raw: Matrix,
    left: Left,
    inputs: Left,
    /// A factor of each weight's gradient, for a whole sequence.
    d_output_columns: [Right; 3],
    /// The weights' gradients over the sequences so far.
    d_linears: [Matrix; 3],
    d_biases: [Vec<f32>; 3],
    d_norms: [Vec<f32>; 3],
}

impl QkvWeights {
    /// Writes one tile's queries, keys and values.
    pub(super) fn forward(
        &self,
        model: &Model,
        inputs: LeftView,
        tile: Range<usize>,
        heads: &mut Heads,
        scratch: &mut Scratch,
    ) {
        for (index, (part, width)) in PROJECTED.into_iter().zip(model.config.qkv_widths()).enumerate() {
            let mut rows = scratch.rows.shaped(tile.len(), width);
            if let Some(norm) = &self.norms[index] {
                let mut raw = scratch.raw.shaped(tile.len(), width);
                self.project(model, index, inputs, raw.view_mut());
                for row in 0..tile.len() {
                    let normed = ViewMut::new(rows.row_mut(row), norm.weight.len());
                    dispatch!(model.path(), norm::forward(norm, raw.row(row), normed));
                }
            } else {
                self.project(model, index, inputs, rows.view_mut());
            }
            if part != Part::Value {
                dispatch!(model.path(), rope::turn(&model.rope, tile.start, rows.view_mut(), 1.0));
            }
            heads.write(model, part, 0, tile.start, rows.view());
        }
    }

    /// Applies the projection that has `index` in [`PROJECTED`], with its bias.
    fn project(&self, model: &Model, index: usize, inputs: LeftView, mut outputs: ViewMut) {
        preemption_point();
        model.products.multiply(inputs, self.linears[index].forward.all(), outputs.view_mut());
        if let Some(bias) = &self.biases[index] {
            for row in 0..outputs.height() {
                dispatch!(model.path(), add_scaled(outputs.row_mut(row), 1.0, bias));
            }
        }
    }

    /// Comes before the tiles of a sequence's backward pass.
    pub(super) fn begin_backward(&self, model: &Model, run: Run, scratch: &mut Scratch) {
        for (columns, width) in scratch.d_output_columns.iter_mut().zip(model.config.qkv_widths()) {
            columns.reshape(model.products, model.config.seq_len, width);
        }
        if run.first {
            scratch.d_biases =
                self.biases.each_ref().map(|bias| vec![0.0; bias.as_ref().map_or(0, Vec::len)]);
            scratch.d_norms =
                self.norms.each_ref().map(|norm| vec![0.0; norm.as_ref().map_or(0, |it| it.weight.len())]);
        }
    }

    /// Turns `rows` from one tile's inputs into their gradient.
    pub(super) fn backward(
        &self,
        model: &Model,
        mut rows: ViewMut,
        tile: Range<usize>,
        d_heads: &Heads,
        scratch: &mut Scratch,
    ) {
        let products = model.products;
        if model.config.qk_norm {
            scratch.inputs.pack(products, rows.view());
        }
        for (index, part) in PROJECTED.into_iter().enumerate() {
            preemption_point();
            let mut d_outputs = d_heads.read_all(model, part, tile.clone(), &mut scratch.rows);
            if let Some(norm) = &self.norms[index] {
                // Projecting again costs less than keeping the norm's input for every layer.
                let mut raw = scratch.raw.shaped(tile.len(), d_outputs.width());
                let mut d_raw = scratch.d_raw.zeroed(tile.len(), d_outputs.width());
                self.project(model, index, scratch.inputs.all(), raw.view_mut());
                for row in 0..tile.len() {
                    let (d_normed, d_weight) =
                        (View::new(d_outputs.row(row), norm.weight.len()), &mut scratch.d_norms[index]);
                    dispatch!(
                        model.path(),
                        norm::backward(norm, raw.row(row), d_normed, d_raw.row_mut(row), d_weight)
                    );
                }
                d_outputs = d_raw;
            }
            if self.biases[index].is_some() {
                for row in 0..tile.len() {
                    dispatch!(
                        model.path(),
                        add_scaled(&mut scratch.d_biases[index], 1.0, d_outputs.row(row))
                    );
                }
            }
            let d_columns = &mut scratch.d_output_columns[index];
            let d_outputs = scratch.left.pack_beside(products, d_outputs.view(), d_columns, tile.start);
            products.accumulate(d_outputs, self.linears[index].backward.all(), rows.view_mut(), index > 0);
        }
    }

    /// Comes after those tiles, whose inputs are in `input_columns`.
    pub(super) fn add_gradients(
        &self,
        model: &Model,
        (stage, run): (usize, Run),
        input_columns: &Right,
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) {
        for ((d_outputs, sum), offset) in
            scratch.d_output_columns.iter().zip(&mut scratch.d_linears).zip(self.offsets.linears)
        {
            let place = Place { vector: stage, offset, stride: model.config.hidden };
            add_weight_gradient(model.products, [d_outputs, input_columns], (run, sum), place, gradient);
        }
        let sums = scratch.d_biases.iter().chain(&scratch.d_norms);
        for (offset, sum) in self.offsets.biases.into_iter().chain(self.offsets.norms).zip(sums) {
            if let Some(offset) = offset.filter(|_| run.last) {
                gradient.add(stage, offset, sum.len(), View::new(sum, sum.len()));
            }
        }
    }
}
