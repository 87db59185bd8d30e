//! The queries, keys and values of DeepSeek's multi-head latent attention (arXiv 2405.04434).
//!
//! Keys and values are expanded from one narrow, normed *latent* for each token, and so may queries be. RoPE turns only
//! the end of a head. That end of the keys bypasses the latent, and all heads share it.
//!
//! Invariant: the heads get whole keys and values, so attention itself is the same for every family.

use std::ops::Range;

use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{Left, LeftView, Matrix, Right, View, ViewMut, add_scaled, dispatch};

use super::heads::{Heads, Part};
use super::linear::{Place, Run, add_weight_gradient};
use super::{norm, rope};
use crate::model::Model;
use crate::weights::{Bottleneck, LatentWeights, Norm};

#[derive(Default)]
pub(super) struct Scratch {
    inputs: Left,
    /// A bottleneck's outputs, or their gradient.
    outputs: Matrix,
    head: Matrix,
    /// For the queries, and for the keys and values.
    bottlenecks: [BottleneckScratch; 2],
}

#[derive(Default)]
struct BottleneckScratch {
    /// The outputs of the first projection, which are the latent before its norm and then what bypasses it.
    raw: Matrix,
    d_raw: Matrix,
    latent: Matrix,
    left: Left,
    /// The factors of the weights' gradients, for a whole sequence.
    d_raw_columns: Right,
    latent_columns: Right,
    d_output_columns: Right,
    /// The weights' gradients over the sequences so far.
    d_first: Matrix,
    d_norm: Vec<f32>,
    d_second: Matrix,
}

impl LatentWeights {
    /// Writes one tile's queries, keys and values.
    pub(super) fn forward(
        &self,
        model: &Model,
        inputs: LeftView,
        tile: Range<usize>,
        heads: &mut Heads,
        scratch: &mut Scratch,
    ) {
        let ([of_queries, of_keys], config) = (&mut scratch.bottlenecks, &model.config);
        let (height, unturned) = (tile.len(), config.rotary_range().start);
        let mut queries = scratch.outputs.shaped(height, config.qkv_widths()[0]);
        self.queries.forward(model, inputs, queries.view_mut(), of_queries);
        dispatch!(model.path(), rope::turn(&model.rope, tile.start, queries.view_mut(), 1.0));
        heads.write(model, Part::Query, 0, tile.start, queries.view());

        let per_head = unturned + config.value_head_dim();
        let mut expanded = scratch.outputs.shaped(height, config.heads * per_head);
        self.keys_and_values.forward(model, inputs, expanded.view_mut(), of_keys);
        let raw = of_keys.raw.shaped(height, self.keys_and_values.offsets.first_width);
        let mut key = scratch.head.shaped(height, config.head_dim());
        copy(
            raw.columns(raw.width() - config.rotary_dim()..raw.width()),
            key.columns_mut(config.rotary_range()),
        );
        dispatch!(model.path(), rope::turn(&model.rope, tile.start, key.view_mut(), 1.0));
        for head in 0..config.heads {
            let of_head = expanded.columns(head * per_head..(head + 1) * per_head);
            copy(of_head.columns(0..unturned), key.columns_mut(0..unturned));
            heads.write(model, Part::Key, head, tile.start, key.view());
            heads.write(model, Part::Value, head, tile.start, of_head.columns(unturned..per_head));
        }
    }

    /// Comes before the tiles of a sequence's backward pass.
    pub(super) fn begin_backward(&self, model: &Model, run: Run, scratch: &mut Scratch) {
        let reshape =
            |columns: &mut Right, width| columns.reshape(model.products, model.config.seq_len, width);
        for (weights, scratch) in
            [&self.queries, &self.keys_and_values].into_iter().zip(&mut scratch.bottlenecks)
        {
            reshape(&mut scratch.d_raw_columns, weights.offsets.first_width);
            if let Some(expansion) = weights.offsets.expansion {
                reshape(&mut scratch.latent_columns, expansion.rank);
                reshape(&mut scratch.d_output_columns, expansion.outputs);
                if run.first {
                    scratch.d_norm = vec![0.0; expansion.rank];
                }
            }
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
        let ([of_queries, of_keys], config) = (&mut scratch.bottlenecks, &model.config);
        let (height, unturned) = (tile.len(), config.rotary_range().start);
        let inputs = scratch.inputs.pack(model.products, rows.view());
        let d_queries = d_heads.read_all(model, Part::Query, tile.clone(), &mut scratch.outputs);
        of_queries.d_raw.zeroed(height, self.queries.offsets.first_width);
        let d_raw = self.queries.backward(model, inputs, tile.start, d_queries.view(), of_queries);
        model.products.multiply(d_raw, self.queries.first.backward.all(), rows.view_mut());

        let (per_head, raw_width) =
            (unturned + config.value_head_dim(), self.keys_and_values.offsets.first_width);
        let mut d_expanded = scratch.outputs.shaped(height, config.heads * per_head);
        let mut d_raw = of_keys.d_raw.zeroed(height, raw_width);
        for head in 0..config.heads {
            let mut of_head = d_expanded.columns_mut(head * per_head..(head + 1) * per_head);
            let d_key = d_heads.read(model, Part::Key, head..head + 1, tile.clone(), &mut scratch.head);
            copy(d_key.columns(0..unturned), of_head.columns_mut(0..unturned));
            for row in 0..height {
                let d_shared = &mut d_raw.row_mut(row)[raw_width - config.rotary_dim()..];
                dispatch!(model.path(), add_scaled(d_shared, 1.0, &d_key.row(row)[unturned..]));
            }
            let d_value = d_heads.read(model, Part::Value, head..head + 1, tile.clone(), &mut scratch.head);
            copy(d_value.view(), of_head.columns_mut(unturned..per_head));
        }
        let d_raw = self.keys_and_values.backward(model, inputs, tile.start, d_expanded.view(), of_keys);
        model.products.multiply_add(d_raw, self.keys_and_values.first.backward.all(), rows);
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
        for (weights, scratch) in
            [&self.queries, &self.keys_and_values].into_iter().zip(&mut scratch.bottlenecks)
        {
            let add = |factors: [&Right; 2], sum, offset| {
                let place = Place { vector: stage, offset, stride: factors[1].width() };
                add_weight_gradient(model.products, factors, (run, sum), place, gradient);
            };
            add([&scratch.d_raw_columns, input_columns], &mut scratch.d_first, weights.offsets.first);
            if let Some(expansion) = weights.offsets.expansion {
                add(
                    [&scratch.d_output_columns, &scratch.latent_columns],
                    &mut scratch.d_second,
                    expansion.second,
                );
                if run.last {
                    gradient.add(
                        stage,
                        expansion.norm,
                        expansion.rank,
                        View::new(&scratch.d_norm, expansion.rank),
                    );
                }
            }
        }
    }
}

impl Bottleneck {
    fn forward(&self, model: &Model, inputs: LeftView, outputs: ViewMut, scratch: &mut BottleneckScratch) {
        preemption_point();
        let Some((norm, second)) = &self.expansion else {
            return model.products.multiply(inputs, self.first.forward.all(), outputs);
        };
        let mut latent = scratch.latent.shaped(outputs.height(), norm.weight.len());
        self.compress(model, norm, inputs, latent.view_mut(), &mut scratch.raw);
        model.products.multiply(
            scratch.left.pack(model.products, latent.view()),
            second.forward.all(),
            outputs,
        );
    }

    /// Writes the normed `latent`, and returns the outputs of the first projection.
    fn compress<'a>(
        &self,
        model: &Model,
        norm: &Norm,
        inputs: LeftView,
        mut latent: ViewMut,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        let (mut raw, rank) = (room.shaped(latent.height(), self.offsets.first_width), latent.width());
        model.products.multiply(inputs, self.first.forward.all(), raw.view_mut());
        for row in 0..raw.height() {
            dispatch!(
                model.path(),
                norm::forward(norm, &raw.row(row)[..rank], latent.rows_mut(row..row + 1))
            );
        }
        raw
    }

    /// Returns the gradient of the first projection's outputs, for the tile that starts at `position`. `scratch.d_raw`
    /// comes in with zeros for the latent, and with the gradient of what bypasses it.
    fn backward<'a>(
        &self,
        model: &Model,
        inputs: LeftView,
        position: usize,
        d_outputs: View,
        scratch: &'a mut BottleneckScratch,
    ) -> LeftView<'a> {
        preemption_point();
        let (products, height) = (model.products, d_outputs.height());
        let Some((norm, second)) = &self.expansion else {
            return scratch.left.pack_beside(products, d_outputs, &mut scratch.d_raw_columns, position);
        };
        let rank = norm.weight.len();
        let mut latent = scratch.latent.shaped(height, rank);
        let raw = self.compress(model, norm, inputs, latent.view_mut(), &mut scratch.raw);
        scratch.latent_columns.pack_rows(products, position, latent.view());
        let d_outputs =
            scratch.left.pack_beside(products, d_outputs, &mut scratch.d_output_columns, position);
        let (mut d_latent, mut d_raw) = (latent, scratch.d_raw.shaped(height, raw.width()));
        products.multiply(d_outputs, second.backward.all(), d_latent.view_mut());
        for row in 0..height {
            let (input, d_input) = (&raw.row(row)[..rank], &mut d_raw.row_mut(row)[..rank]);
            dispatch!(
                model.path(),
                norm::backward(norm, input, d_latent.rows(row..row + 1), d_input, &mut scratch.d_norm)
            );
        }
        scratch.left.pack_beside(products, d_raw.view(), &mut scratch.d_raw_columns, position)
    }
}

fn copy(from: View, mut to: ViewMut) {
    for row in (0..from.height()).filter(|_| from.width() > 0) {
        to.row_mut(row).copy_from_slice(from.row(row));
    }
}
