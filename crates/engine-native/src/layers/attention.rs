//! Causal self-attention with its norm, its projections and its residual, one sequence at a time.
//!
//! The projections go tile by tile of tokens, and attention itself goes head by head. Between them the activations lie
//! in [`Heads`], where each head's rows are together. The forward pass reads them from there too, so both passes see the
//! same rounded values.

use std::ops::Range;

use trimtab_engine::UnitGradient;
use trimtab_numerics::{
    Left, Matrix, Precision, Right, SavedMatrix, View, ViewMut, add_scaled, dispatch, tiles,
};

use super::attention_head::{HeadScratch, Softmax};
use super::linear::{Place, Run, TILE_ROWS, add_weight_gradient};
use super::{norm, rope};
use crate::ModelConfig;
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
const PARTS: usize = 4;

/// One sequence's activations or their gradients, as `[part, head, position, head_dim]`.
#[derive(Default)]
pub(super) struct Heads(SavedMatrix);

impl Heads {
    fn reshape(&mut self, Model { config, precision, .. }: &Model) {
        self.0.reshape(*precision, PARTS * config.heads * config.seq_len, config.head_dim());
    }

    fn row_of(model: &Model, part: Part, head: usize, position: usize) -> usize {
        (part as usize * model.config.heads + head) * model.config.seq_len + position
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
}

impl SavedAttention {
    pub fn bytes_per_token(config: &ModelConfig, precision: Precision) -> usize {
        config.heads * (PARTS * SavedMatrix::row_bytes(precision, config.head_dim()) + size_of::<Softmax>())
    }
}

#[derive(Default)]
pub(super) struct Scratch {
    rows: Matrix,
    projected: Matrix,
    left: Left,
    head: HeadScratch,
    d_heads: Heads,
    /// The factors of the weights' gradients, for a whole sequence.
    input_columns: Right,
    d_output_columns: [Right; 3],
    /// The weights' gradients over the sequences so far.
    d_qkv: [Matrix; 3],
    d_out: Matrix,
    d_norm: Matrix,
}

impl Model {
    /// Adds attention to one sequence's `hidden_td`, and fills `saved`.
    pub(super) fn attention_forward(
        &self,
        weights: &LayerWeights,
        hidden_td: &mut [f32],
        saved: &mut SavedAttention,
        scratch: &mut Scratch,
    ) {
        let (products, &ModelConfig { hidden, seq_len, heads, .. }) = (self.products, &self.config);
        saved.heads.reshape(self);
        saved.softmaxes.resize(heads * seq_len, Softmax::default());
        for (tile, inputs) in tiles(seq_len, TILE_ROWS).zip(hidden_td.chunks(TILE_ROWS * hidden)) {
            let mut rows = scratch.rows.shaped(tile.len(), hidden);
            dispatch!(self.path(), norm::forward(&weights.attention_norm, inputs, rows.view_mut()));
            let normed = scratch.left.pack(products, rows.view());
            for (part, linear) in PROJECTED.into_iter().zip(&weights.qkv) {
                products.multiply(normed, linear.forward.all(), rows.view_mut());
                if part != Part::Value {
                    dispatch!(self.path(), rope::turn(&self.rope, tile.start, rows.view_mut(), 1.0));
                }
                saved.heads.write(self, part, 0, tile.start, rows.view());
            }
        }
        for (head, softmaxes) in saved.softmaxes.chunks_exact_mut(seq_len).enumerate() {
            self.attend(head, &mut saved.heads, softmaxes, &mut scratch.head);
        }
        for (tile, hidden_td) in tiles(seq_len, TILE_ROWS).zip(hidden_td.chunks_mut(TILE_ROWS * hidden)) {
            let mut rows = saved.heads.read(self, Part::Result, 0..heads, tile, &mut scratch.rows);
            products.multiply(
                scratch.left.pack(products, rows.view()),
                weights.out.forward.all(),
                rows.view_mut(),
            );
            for (row, state) in hidden_td.chunks_exact_mut(hidden).enumerate() {
                dispatch!(self.path(), add_scaled(state, 1.0, rows.row(row)));
            }
        }
    }

    /// Adds to one sequence's `d_hidden_td` what comes back through attention.
    #[allow(clippy::too_many_arguments)]
    pub(super) fn attention_backward(
        &self,
        weights: &LayerWeights,
        (layer, run): (usize, Run),
        input_td: &[f32],
        saved: &SavedAttention,
        d_hidden_td: &mut [f32],
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) {
        let (products, hidden, offsets) = (self.products, self.config.hidden, self.layout.layers[layer]);
        let place = |offset| Place { vector: layer, offset, stride: hidden };
        self.output_backward(weights, saved, View::new(d_hidden_td, hidden), scratch);
        let factors = [&scratch.d_output_columns[0], &scratch.input_columns];
        add_weight_gradient(products, factors, (run, &mut scratch.d_out), place(offsets.out), gradient);
        for (head, softmaxes) in saved.softmaxes.chunks_exact(self.config.seq_len).enumerate() {
            self.attend_backward(head, &saved.heads, &mut scratch.d_heads, softmaxes, &mut scratch.head);
        }
        if run.first {
            scratch.d_norm.zeroed(1, hidden);
        }
        self.projections_backward(weights, input_td, d_hidden_td, scratch);
        for ((d_outputs, sum), offset) in
            scratch.d_output_columns.iter().zip(&mut scratch.d_qkv).zip(offsets.qkv)
        {
            add_weight_gradient(
                products,
                [d_outputs, &scratch.input_columns],
                (run, sum),
                place(offset),
                gradient,
            );
        }
        if run.last {
            gradient.add(layer, offsets.attention_norm, hidden, scratch.d_norm.shaped(1, hidden).view());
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
        input_columns.reshape(products, seq_len, self.config.hidden);
        d_columns.reshape(products, seq_len, self.config.hidden);
        for tile in tiles(seq_len, TILE_ROWS) {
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
        d_output_columns.iter_mut().for_each(|columns| columns.reshape(products, seq_len, hidden));
        let by_tile = input_td.chunks(TILE_ROWS * hidden).zip(d_hidden_td.chunks_mut(TILE_ROWS * hidden));
        for (tile, (inputs, d_inputs)) in tiles(seq_len, TILE_ROWS).zip(by_tile) {
            let mut rows = rows.shaped(tile.len(), hidden);
            dispatch!(self.path(), norm::forward(norm_weight, inputs, rows.view_mut()));
            input_columns.pack_rows(products, tile.start, rows.view());
            for ((part, linear), d_columns) in
                PROJECTED.into_iter().zip(&weights.qkv).zip(&mut *d_output_columns)
            {
                let d_outputs = d_heads.read(self, part, 0..self.config.heads, tile.clone(), projected);
                let d_outputs = left.pack_beside(products, d_outputs.view(), d_columns, tile.start);
                products.accumulate(d_outputs, linear.backward.all(), rows.view_mut(), part != PROJECTED[0]);
            }
            dispatch!(
                self.path(),
                norm::backward(norm_weight, inputs, rows.view(), d_inputs, d_norm.row_mut(0))
            );
        }
    }
}
