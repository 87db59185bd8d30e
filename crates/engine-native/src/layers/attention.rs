//! Causal self-attention with its norm, its projections and its residual, one sequence at a time.
//!
//! The projections go tile by tile of tokens, and attention itself goes head by head. Between them the activations lie
//! in [`Heads`], where each head's rows are together. The forward pass reads them from there too, so both passes see the
//! same rounded values.

use std::ops::Range;

use trimtab_model::{ModelConfig, UnitGradient, preemption_point};
use trimtab_numerics::{
    Left, LeftView, Matrix, Right, SavedMatrix, View, ViewMut, add_scaled, dispatch, tiles,
};

use super::attention_head::{HeadScratch, Softmax};
use super::linear::{Place, Run, TILE_ROWS, add_weight_gradient};
use super::{norm, rope};
use crate::model::Model;
use crate::weights::LayerWeights;

/// What each head has for each token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Query,
    Key,
    Value,
    Result,
}

/// In the order of [`LayerWeights::qkv`].
const PROJECTED: [Part; 3] = [Part::Query, Part::Key, Part::Value];

/// One sequence's activations or their gradients, as `[part, head, position, head_dim]`. Keys and values may have fewer
/// heads than queries and results.
#[derive(Default)]
pub(super) struct Heads(SavedMatrix);

impl Heads {
    /// The heads of all parts.
    fn count(config: &ModelConfig) -> usize {
        2 * (config.heads + config.kv_heads())
    }

    fn reshape(&mut self, Model { config, precision, .. }: &Model) {
        self.0.reshape(*precision, Self::count(config) * config.seq_len, config.head_dim());
    }

    fn row_of(model: &Model, part: Part, head: usize, position: usize) -> usize {
        let (heads, kv_heads) = (model.config.heads, model.config.kv_heads());
        let earlier_heads = match part {
            Part::Query => 0,
            Part::Key => heads,
            Part::Value => heads + kv_heads,
            Part::Result => heads + 2 * kv_heads,
        };
        (earlier_heads + head) * model.config.seq_len + position
    }

    /// Writes `rows` from `position` on. Their columns are the heads from `first_head` on.
    pub fn write(&mut self, model: &Model, part: Part, first_head: usize, position: usize, rows: View) {
        for (head, columns) in (first_head..).zip(tiles(rows.width(), model.config.head_dim())) {
            self.0.write(model.path(), Self::row_of(model, part, head, position), rows.columns(columns));
        }
    }

    /// Reads some positions of some heads into `room`.
    pub fn read<'a>(
        &self,
        model: &Model,
        part: Part,
        heads: Range<usize>,
        positions: Range<usize>,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        let head_dim = model.config.head_dim();
        let mut rows = room.shaped(positions.len(), heads.len() * head_dim);
        for (head, columns) in heads.zip(tiles(rows.width(), head_dim)) {
            self.0.read(
                model.path(),
                Self::row_of(model, part, head, positions.start),
                rows.columns_mut(columns),
            );
        }
        rows
    }
}

/// What the backward pass needs of one sequence, besides its input.
#[derive(Default)]
pub(crate) struct SavedAttention {
    heads: Heads,
    /// `[head, position]`.
    softmaxes: Vec<Softmax>,
    /// The first key that each position sees. Without a document mask it is empty.
    first_keys: Vec<u32>,
}

impl SavedAttention {}

#[derive(Default)]
pub(super) struct Scratch {
    rows: Matrix,
    projected: Matrix,
    /// Queries or keys before their norm, and their gradient.
    raw: Matrix,
    d_raw: Matrix,
    left: Left,
    normed: Left,
    head: HeadScratch,
    d_heads: Heads,
    /// The factors of the weights' gradients, for a whole sequence.
    input_columns: Right,
    d_output_columns: [Right; 3],
    /// The weights' gradients over the sequences so far.
    d_qkv: [Matrix; 3],
    d_out: Matrix,
    d_norm: Matrix,
    d_biases: [Vec<f32>; 3],
    d_head_norms: [Vec<f32>; 3],
}

impl Model {
    /// Adds attention to one sequence's `hidden_td`, and fills `saved`.
    pub(super) fn attention_forward(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        hidden_td: &mut [f32],
        saved: &mut SavedAttention,
        scratch: &mut Scratch,
    ) {
        let (products, &ModelConfig { hidden, seq_len, heads, .. }) = (self.products, &self.config);
        saved.heads.reshape(self);
        saved.softmaxes.resize(heads * seq_len, Softmax::default());
        saved.first_keys = if self.config.document_mask { document_starts_t.to_vec() } else { Vec::new() };
        for (tile, inputs) in tiles(seq_len, TILE_ROWS).zip(hidden_td.chunks(TILE_ROWS * hidden)) {
            let mut rows = scratch.rows.shaped(tile.len(), hidden);
            dispatch!(self.path(), norm::forward(&weights.attention_norm, inputs, rows.view_mut()));
            let normed = scratch.left.pack(products, rows.view());
            for (index, (part, width)) in PROJECTED.into_iter().zip(self.config.qkv_widths()).enumerate() {
                let mut rows = scratch.rows.shaped(tile.len(), width);
                if let Some(head_norm) = &weights.qkv_norms[index] {
                    let mut raw = scratch.raw.shaped(tile.len(), width);
                    self.project(weights, index, normed, raw.view_mut());
                    for row in 0..tile.len() {
                        let heads = ViewMut::new(rows.row_mut(row), self.config.head_dim());
                        dispatch!(self.path(), norm::forward(head_norm, raw.row(row), heads));
                    }
                } else {
                    self.project(weights, index, normed, rows.view_mut());
                }
                if part != Part::Value {
                    dispatch!(self.path(), rope::turn(&self.rope, tile.start, rows.view_mut(), 1.0));
                }
                saved.heads.write(self, part, 0, tile.start, rows.view());
            }
        }
        for (head, softmaxes) in saved.softmaxes.chunks_exact_mut(seq_len).enumerate() {
            self.attend(head, &mut saved.heads, softmaxes, &saved.first_keys, &mut scratch.head);
        }
        for (tile, hidden_td) in tiles(seq_len, TILE_ROWS).zip(hidden_td.chunks_mut(TILE_ROWS * hidden)) {
            preemption_point();
            let results = saved.heads.read(self, Part::Result, 0..heads, tile.clone(), &mut scratch.rows);
            let results = scratch.left.pack(products, results.view());
            let mut rows = scratch.rows.shaped(tile.len(), hidden);
            products.multiply(results, weights.out.forward.all(), rows.view_mut());
            for (row, state) in hidden_td.chunks_exact_mut(hidden).enumerate() {
                dispatch!(self.path(), add_scaled(state, 1.0, rows.row(row)));
            }
        }
    }

    /// Applies the projection that has `index` in [`PROJECTED`], with its bias.
    fn project(&self, weights: &LayerWeights, index: usize, normed: LeftView, mut outputs: ViewMut) {
        preemption_point();
        self.products.multiply(normed, weights.qkv[index].forward.all(), outputs.view_mut());
        if let Some(bias) = &weights.qkv_biases[index] {
            for row in 0..outputs.height() {
                dispatch!(self.path(), add_scaled(outputs.row_mut(row), 1.0, bias));
            }
        }
    }

    /// Adds to one sequence's `d_hidden_td` what comes back through attention.
    #[allow(clippy::too_many_arguments)]
    pub(super) fn attention_backward(
        &self,
        weights: &LayerWeights,
        run: Run,
        input_td: &[f32],
        saved: &SavedAttention,
        d_hidden_td: &mut [f32],
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) {
        let (products, hidden, offsets) = (self.products, self.config.hidden, weights.offsets);
        let (place, widths) =
            (|offset, stride| Place { vector: offsets.stage, offset, stride }, self.config.qkv_widths());
        self.output_backward(weights, saved, View::new(d_hidden_td, hidden), scratch);
        let factors = [&scratch.d_output_columns[0], &scratch.input_columns];
        add_weight_gradient(
            products,
            factors,
            (run, &mut scratch.d_out),
            place(offsets.out, widths[0]),
            gradient,
        );
        for (head, softmaxes) in saved.softmaxes.chunks_exact(self.config.seq_len).enumerate() {
            self.attend_backward(
                head,
                &saved.heads,
                &mut scratch.d_heads,
                softmaxes,
                &saved.first_keys,
                &mut scratch.head,
            );
        }
        if run.first {
            scratch.d_norm.zeroed(1, hidden);
            scratch.d_biases =
                weights.qkv_biases.each_ref().map(|bias| vec![0.0; bias.as_ref().map_or(0, Vec::len)]);
            scratch.d_head_norms = weights
                .qkv_norms
                .each_ref()
                .map(|norm| vec![0.0; norm.as_ref().map_or(0, |it| it.weight.len())]);
        }
        self.projections_backward(weights, input_td, d_hidden_td, scratch);
        for ((d_outputs, sum), offset) in
            scratch.d_output_columns.iter().zip(&mut scratch.d_qkv).zip(offsets.qkv)
        {
            add_weight_gradient(
                products,
                [d_outputs, &scratch.input_columns],
                (run, sum),
                place(offset, hidden),
                gradient,
            );
        }
        if run.last {
            gradient.add(
                offsets.stage,
                offsets.attention_norm,
                hidden,
                scratch.d_norm.shaped(1, hidden).view(),
            );
            let sums = scratch.d_biases.iter().chain(&scratch.d_head_norms);
            for (offset, sum) in offsets.qkv_biases.into_iter().chain(offsets.qkv_norms).zip(sums) {
                if let Some(offset) = offset {
                    gradient.add(offsets.stage, offset, sum.len(), View::new(sum, sum.len()));
                }
            }
        }
    }

    /// Writes the gradient of the heads' results, and packs the factors of the output projection's gradient.
    fn output_backward(
        &self,
        weights: &LayerWeights,
        saved: &SavedAttention,
        d_hidden: View,
        scratch: &mut Scratch,
    ) {
        let Scratch { rows, left, d_heads, input_columns, d_output_columns: [d_columns, ..], .. } = scratch;
        let (products, seq_len) = (self.products, self.config.seq_len);
        d_heads.reshape(self);
        input_columns.reshape(products, seq_len, self.config.qkv_widths()[0]);
        d_columns.reshape(products, seq_len, self.config.hidden);
        for tile in tiles(seq_len, TILE_ROWS) {
            preemption_point();
            let mut rows = saved.heads.read(self, Part::Result, 0..self.config.heads, tile.clone(), rows);
            input_columns.pack_rows(products, tile.start, rows.view());
            let d_outputs = left.pack_beside(products, d_hidden.rows(tile.clone()), d_columns, tile.start);
            products.multiply(d_outputs, weights.out.backward.all(), rows.view_mut());
            d_heads.write(self, Part::Result, 0, tile.start, rows.view());
        }
    }

    /// Takes `scratch.d_heads` back through the projections and the norm, and packs the factors of their gradients.
    fn projections_backward(
        &self,
        weights: &LayerWeights,
        input_td: &[f32],
        d_hidden_td: &mut [f32],
        scratch: &mut Scratch,
    ) {
        let Scratch { rows, projected, left, d_heads, input_columns, d_output_columns, d_norm, .. } = scratch;
        let (products, hidden, seq_len) = (self.products, self.config.hidden, self.config.seq_len);
        let (norm_weight, mut d_norm) = (&weights.attention_norm, d_norm.shaped(1, hidden));
        let (widths, head_dim) = (self.config.qkv_widths(), self.config.head_dim());
        input_columns.reshape(products, seq_len, hidden);
        d_output_columns
            .iter_mut()
            .zip(widths)
            .for_each(|(columns, width)| columns.reshape(products, seq_len, width));
        let by_tile = input_td.chunks(TILE_ROWS * hidden).zip(d_hidden_td.chunks_mut(TILE_ROWS * hidden));
        for (tile, (inputs, d_inputs)) in tiles(seq_len, TILE_ROWS).zip(by_tile) {
            let mut rows = rows.shaped(tile.len(), hidden);
            dispatch!(self.path(), norm::forward(norm_weight, inputs, rows.view_mut()));
            input_columns.pack_rows(products, tile.start, rows.view());
            if self.config.qk_norm {
                scratch.normed.pack(products, rows.view());
            }
            for (index, (part, d_columns)) in PROJECTED.into_iter().zip(&mut *d_output_columns).enumerate() {
                preemption_point();
                let mut d_outputs =
                    d_heads.read(self, part, 0..widths[index] / head_dim, tile.clone(), projected);
                if let Some(head_norm) = &weights.qkv_norms[index] {
                    // Projecting again costs less than keeping the norm's input for every layer.
                    let mut raw = scratch.raw.shaped(tile.len(), widths[index]);
                    let mut d_raw = scratch.d_raw.zeroed(tile.len(), widths[index]);
                    self.project(weights, index, scratch.normed.all(), raw.view_mut());
                    for row in 0..tile.len() {
                        let (d_heads, d_weight) =
                            (View::new(d_outputs.row(row), head_dim), &mut scratch.d_head_norms[index]);
                        dispatch!(
                            self.path(),
                            norm::backward(head_norm, raw.row(row), d_heads, d_raw.row_mut(row), d_weight)
                        );
                    }
                    d_outputs = d_raw;
                }
                if weights.qkv_biases[index].is_some() {
                    for row in 0..tile.len() {
                        dispatch!(
                            self.path(),
                            add_scaled(&mut scratch.d_biases[index], 1.0, d_outputs.row(row))
                        );
                    }
                }
                let d_outputs = left.pack_beside(products, d_outputs.view(), d_columns, tile.start);
                products.accumulate(d_outputs, weights.qkv[index].backward.all(), rows.view_mut(), index > 0);
            }
            dispatch!(
                self.path(),
                norm::backward(norm_weight, inputs, rows.view(), d_inputs, d_norm.row_mut(0))
            );
        }
    }
}
