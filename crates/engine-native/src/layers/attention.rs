//! Causal self-attention with its norm, its projections and its residual, one sequence at a time.
//!
//! The projections go tile by tile of tokens, and attention itself goes head by head. Between them the activations lie
//! in [`Heads`], where each head's rows are together. The forward pass reads them from there too, so both passes see the
//! same rounded values.

use trimtab_model::{ModelConfig, UnitGradient, preemption_point};
use trimtab_numerics::{Left, Matrix, Right, View, add_scaled, dispatch, scale, tiles};

use super::attention_head::{HeadScratch, Softmax};
use super::heads::{Heads, Part};
use super::linear::{Place, Run, TILE_ROWS, add_weight_gradient};
use super::{latent, norm, qkv};
use crate::model::Model;
use crate::weights::{LayerWeights, Projections};

/// What the backward pass needs of one sequence, besides its input.
#[derive(Default)]
pub(crate) struct SavedAttention {
    heads: Heads,
    /// `[head, position]`.
    softmaxes: Vec<Softmax>,
    /// The first key that each position sees. Without a document mask it is empty.
    first_keys: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Scratch {
    rows: Matrix,
    left: Left,
    qkv: qkv::Scratch,
    latent: latent::Scratch,
    head: HeadScratch,
    d_heads: Heads,
    d_outputs: Matrix,
    /// The factors of the weights' gradients, for a whole sequence.
    input_columns: Right,
    d_output_columns: Right,
    /// The weights' gradients over the sequences so far.
    d_out: Matrix,
    d_norm: Matrix,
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
            match &weights.projections {
                Projections::Qkv(it) => it.forward(self, normed, tile, &mut saved.heads, &mut scratch.qkv),
                Projections::Latent(it) => {
                    it.forward(self, normed, tile, &mut saved.heads, &mut scratch.latent)
                }
            }
        }
        for (head, softmaxes) in saved.softmaxes.chunks_exact_mut(seq_len).enumerate() {
            self.attend(head, &mut saved.heads, softmaxes, &saved.first_keys, &mut scratch.head);
        }
        for (tile, hidden_td) in tiles(seq_len, TILE_ROWS).zip(hidden_td.chunks_mut(TILE_ROWS * hidden)) {
            preemption_point();
            let results = saved.heads.read_all(self, Part::Result, tile.clone(), &mut scratch.rows);
            let results = scratch.left.pack(products, results.view());
            let mut rows = scratch.rows.shaped(tile.len(), hidden);
            products.multiply(results, weights.out.forward.all(), rows.view_mut());
            for (row, state) in hidden_td.chunks_exact_mut(hidden).enumerate() {
                dispatch!(
                    self.path(),
                    add_scaled(state, self.config.residual_multiplier as f32, rows.row(row))
                );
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
        self.output_backward(weights, saved, View::new(d_hidden_td, hidden), scratch);
        let factors = [&scratch.d_output_columns, &scratch.input_columns];
        let place = Place { vector: offsets.stage, offset: offsets.out, stride: self.config.result_width() };
        add_weight_gradient(products, factors, (run, &mut scratch.d_out), place, gradient);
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
        }
        self.projections_backward(weights, run, input_td, d_hidden_td, scratch);
        let (unit, inputs) = ((offsets.stage, run), &scratch.input_columns);
        match &weights.projections {
            Projections::Qkv(it) => it.add_gradients(self, unit, inputs, gradient, &mut scratch.qkv),
            Projections::Latent(it) => it.add_gradients(self, unit, inputs, gradient, &mut scratch.latent),
        }
        if run.last {
            gradient.add(
                offsets.stage,
                offsets.attention_norm,
                hidden,
                scratch.d_norm.shaped(1, hidden).view(),
            );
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
        let Scratch { rows, left, d_heads, input_columns, d_output_columns: d_columns, d_outputs, .. } =
            scratch;
        let (products, seq_len) = (self.products, self.config.seq_len);
        d_heads.reshape(self);
        input_columns.reshape(products, seq_len, self.config.result_width());
        d_columns.reshape(products, seq_len, self.config.hidden);
        for tile in tiles(seq_len, TILE_ROWS) {
            preemption_point();
            let mut rows = saved.heads.read_all(self, Part::Result, tile.clone(), rows);
            input_columns.pack_rows(products, tile.start, rows.view());
            let (d_added, mut scaled) =
                (d_hidden.rows(tile.clone()), d_outputs.shaped(tile.len(), d_hidden.width()));
            let d_outputs = match self.config.residual_multiplier as f32 {
                1.0 => d_added,
                factor => {
                    for row in 0..tile.len() {
                        dispatch!(self.path(), scale(d_added.row(row), factor, scaled.row_mut(row)));
                    }
                    scaled.view()
                }
            };
            let d_outputs = left.pack_beside(products, d_outputs, d_columns, tile.start);
            products.multiply(d_outputs, weights.out.backward.all(), rows.view_mut());
            d_heads.write(self, Part::Result, 0, tile.start, rows.view());
        }
    }

    /// Takes `scratch.d_heads` back through the projections and the norm, and packs the factors of their gradients.
    fn projections_backward(
        &self,
        weights: &LayerWeights,
        run: Run,
        input_td: &[f32],
        d_hidden_td: &mut [f32],
        scratch: &mut Scratch,
    ) {
        let Scratch { rows, qkv, latent, d_heads, input_columns, d_norm, .. } = scratch;
        let (products, hidden, seq_len) = (self.products, self.config.hidden, self.config.seq_len);
        let (norm_weight, mut d_norm) = (&weights.attention_norm, d_norm.shaped(1, hidden));
        input_columns.reshape(products, seq_len, hidden);
        match &weights.projections {
            Projections::Qkv(it) => it.begin_backward(self, run, qkv),
            Projections::Latent(it) => it.begin_backward(self, run, latent),
        }
        let by_tile = input_td.chunks(TILE_ROWS * hidden).zip(d_hidden_td.chunks_mut(TILE_ROWS * hidden));
        for (tile, (inputs, d_inputs)) in tiles(seq_len, TILE_ROWS).zip(by_tile) {
            let mut rows = rows.shaped(tile.len(), hidden);
            dispatch!(self.path(), norm::forward(norm_weight, inputs, rows.view_mut()));
            input_columns.pack_rows(products, tile.start, rows.view());
            match &weights.projections {
                Projections::Qkv(it) => it.backward(self, rows.view_mut(), tile, d_heads, qkv),
                Projections::Latent(it) => it.backward(self, rows.view_mut(), tile, d_heads, latent),
            }
            dispatch!(
                self.path(),
                norm::backward(norm_weight, inputs, rows.view(), d_inputs, d_norm.row_mut(0))
            );
        }
    }
}
