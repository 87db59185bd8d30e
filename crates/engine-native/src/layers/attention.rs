//! Causal self-attention with its norm, its projections and its residual.
//!
//! The projections go tile by tile of tokens, and attention itself goes head by head. Between them the activations lie
//! in [`Heads`]. The forward pass reads them from there too, so both passes see the same rounded values.

use trimtab_model::{ModelConfig, UnitGradient};
use trimtab_numerics::{
    Left, LeftView, Matrix, SavedMatrix, View, ViewMut, prefetch_during_products, share, share_in_turns,
    with_room,
};

use super::attention_head::SavedAttention;
use super::heads::{Heads, Part};
use super::tile::{Tile, by_columns};
use super::token_sums::{Columns, LEAD_TILES, MatrixSum, Terms, VectorSum};
use super::{Sandwich, SavedTile, delta_net, latent, qkv};
use crate::model::Model;
use crate::weights::{LayerWeights, Projections};

/// For the backward pass of a token chunk.
#[derive(Default)]
pub(super) struct ChunkRoom {
    qkv: qkv::ChunkRoom,
    latent: latent::ChunkRoom,
    delta_net: delta_net::ChunkRoom,
    d_heads: Heads,
    inputs: Columns,
    d_outputs: Columns,
}

#[derive(Default)]
struct TileRoom {
    rows: Matrix,
    other_rows: Matrix,
    left: Left,
}

/// Turns the rows of a tile from the projections' inputs into their gradient.
pub(super) type TileBackward<'a> = &'a (dyn Fn(&Tile, ViewMut) + Sync);

/// What the backward pass of either kind of projections is given.
pub(super) struct ProjectionsBackward<'a> {
    pub stage: usize,
    pub sequences: usize,
    pub d_heads: &'a Heads,
    /// Runs its argument on every tile, and meanwhile packs `inputs`.
    pub each_tile: &'a mut dyn FnMut(TileBackward),
    pub inputs: &'a Columns,
    pub gradient: &'a UnitGradient<'a>,
}

impl Model {
    /// Computes the heads' results from the hidden states of a token chunk's tiles.
    pub(super) fn attention_forward(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        tiles: &[(Tile, &mut [f32])],
    ) -> SavedAttention {
        let (model, tokens) = (self.of_layer(weights), document_starts_t.len());
        let mut heads = Heads::default();
        heads.reshape(self, tokens);
        share(self.projection_macs(tokens), tiles, |(tile, inputs)| {
            with_room(|room: &mut TileRoom| {
                let mut rows = room.rows.shaped(tile.height(), self.config.hidden);
                weights.attention_norm.forward(self, View::new(inputs, self.config.hidden), rows.view_mut());
                let normed = room.left.pack(self.forward, rows.view());
                match &weights.projections {
                    Projections::Qkv(it) => with_room(|room| it.forward(model, normed, tile, &heads, room)),
                    Projections::Latent(it) => {
                        with_room(|room| it.forward(model, normed, tile, &heads, room))
                    }
                    Projections::DeltaNet(it) => {
                        with_room(|room| it.forward(model, normed, tile, &heads, room))
                    }
                }
            });
        });
        match &weights.projections {
            Projections::DeltaNet(it) => it.mix(model, heads, document_starts_t),
            _ => model.attend(heads, document_starts_t, &weights.sinks),
        }
    }

    /// For each token of a token chunk, the position of the first key that it sees.
    pub(super) fn first_keys(&self, document_starts_t: &[u32]) -> Vec<u32> {
        let ModelConfig { seq_len, sliding_window, document_mask, .. } = self.config;
        let first_key = |(&start, position): (&u32, usize)| {
            let in_window = sliding_window.map_or(0, |window| (position + 1).saturating_sub(window));
            (in_window as u32).max(if document_mask { start } else { 0 })
        };
        document_starts_t.iter().zip((0..seq_len).cycle()).map(first_key).collect()
    }

    /// Projects one tile's results, and adds them to its hidden states.
    pub(super) fn add_attention(
        &self,
        weights: &LayerWeights,
        heads: &Heads,
        tile: &Tile,
        hidden_td: &mut [f32],
        saved: Option<&mut SavedTile>,
    ) {
        let save = |saved: Option<&mut SavedMatrix>, hidden_td: &[f32]| {
            if let Some(saved) = saved {
                saved.reshape(self.precision, tile.height(), self.config.hidden);
                saved.write(self.path(), 0, View::new(hidden_td, self.config.hidden));
            }
        };
        let (input, middle) = saved.map(|it| (&mut it.input, &mut it.middle)).unzip();
        save(input, hidden_td);
        with_room(|TileRoom { rows, other_rows, left }| {
            let results =
                left.pack(self.forward, self.of_layer(weights).gated_results(heads, tile, rows).view());
            let mut rows = rows.shaped(tile.height(), self.config.hidden);
            self.project_results(weights, results, rows.view_mut());
            if let Some(sandwich) = &weights.sandwich {
                let mut normed = other_rows.shaped(tile.height(), self.config.hidden);
                sandwich.after_attention.forward(self, rows.view(), normed.view_mut());
                rows = normed;
            }
            let hidden = ViewMut::new(hidden_td, self.config.hidden);
            self.add_scaled(hidden, self.residual_factor, rows.view());
        });
        self.round_tile(hidden_td);
        save(middle, hidden_td);
    }

    fn project_results(&self, weights: &LayerWeights, results: LeftView, mut outputs: ViewMut) {
        by_columns(outputs.view_mut(), self.of_layer(weights).config.result_width(), &|columns, block| {
            self.forward.multiply(results, weights.out.forward.columns(columns), block);
        });
        self.add_bias(outputs, &weights.out_bias);
    }

    /// Adds to `d_hidden_td` what comes back through attention.
    pub(super) fn attention_backward(
        &self,
        weights: &LayerWeights,
        (saved_tiles, saved): (&[SavedTile], SavedAttention),
        d_hidden_td: &mut [f32],
        gradient: &UnitGradient,
        ChunkRoom { qkv, latent, delta_net, d_heads, inputs, d_outputs }: &mut ChunkRoom,
    ) {
        let (hidden, seq_len, offsets) = (self.config.hidden, self.config.seq_len, weights.offsets);
        let (tokens, stage) = (d_hidden_td.len() / hidden, offsets.stage);
        let model = self.of_layer(weights);
        let (sequences, macs) = (tokens / seq_len, self.projection_macs(tokens));
        d_heads.reshape(self, tokens);
        inputs.for_inputs(self, [sequences, seq_len], model.config.result_width());
        d_outputs.for_gradients(self, [sequences, seq_len], hidden);
        let of_out = MatrixSum::new(&weights.out, [d_outputs, inputs], stage, offsets.out);
        let [d_bias, d_sinks] = [&weights.out_bias, &weights.sinks].map(|it| VectorSum::new(it.len()));
        let d_after = VectorSum::new(if offsets.sandwich.is_some() { hidden } else { 0 });
        share_in_turns(macs, self.by_tile(d_hidden_td), |(tile, d_added), turn| {
            turn.limit_lead(LEAD_TILES);
            let sums = (of_out, [&d_bias, &d_sinks, &d_after]);
            model.output_backward(weights, (&saved, d_heads), &tile, View::new(d_added, hidden), sums);
        });
        for (offset, sum) in [
            (offsets.out_bias, d_bias),
            (offsets.sinks, d_sinks),
            (offsets.sandwich.map(|it| it.after_attention), d_after),
        ] {
            offset.into_iter().zip([sum]).for_each(|(offset, sum)| sum.finish(stage, offset, gradient));
        }
        self.add_matrix_sums(&[of_out], tokens, gradient);
        match &weights.projections {
            Projections::DeltaNet(it) => it.mix_backward(model, saved, d_heads, (stage, gradient)),
            _ => model.attend_backward(saved, d_heads),
        }

        inputs.for_inputs(self, [sequences, seq_len], hidden);
        let (norm, d_norm, inputs) = (&weights.attention_norm, VectorSum::new(hidden), &*inputs);
        let each_tile = &mut |backward: TileBackward| {
            share_in_turns(
                macs,
                self.by_tile(d_hidden_td).zip(saved_tiles),
                |((tile, d_inputs), saved), turn| {
                    turn.limit_lead(LEAD_TILES);
                    with_room(|TileRoom { rows, other_rows, .. }| {
                        let mut rows = rows.shaped(tile.height(), hidden);
                        let input = self.norm_saved(norm, &saved.input, rows.view_mut(), other_rows);
                        inputs.pack(self, &tile, rows.view());
                        prefetch_during_products([&*d_inputs]);
                        backward(&tile, rows.view_mut());
                        norm.tile_backward(
                            self,
                            &tile,
                            [input, rows.view()],
                            ViewMut::new(d_inputs, hidden),
                            &d_norm,
                        );
                    });
                },
            );
        };
        let backward = ProjectionsBackward { stage, sequences, d_heads, each_tile, inputs, gradient };
        match &weights.projections {
            Projections::Qkv(it) => it.backward(model, backward, qkv),
            Projections::Latent(it) => it.backward(model, backward, latent),
            Projections::DeltaNet(it) => it.backward(model, backward, delta_net),
        }
        d_norm.finish(stage, offsets.attention_norm, gradient);
    }

    /// Writes the gradient of one tile's results, and packs its part of the output projection's gradient.
    fn output_backward(
        &self,
        weights: &LayerWeights,
        (saved, d_heads): (&SavedAttention, &Heads),
        tile: &Tile,
        d_added: View,
        (of_out, [d_bias, d_sinks, d_norm]): (MatrixSum, [&VectorSum; 3]),
    ) {
        with_room(|TileRoom { rows, other_rows, left }| {
            let mut rows = self.gated_results(&saved.heads, tile, rows);
            of_out.inputs.pack(self, tile, rows.view());
            let mut own = other_rows.shaped(tile.height(), d_added.width());
            let d_outputs = if let Some(Sandwich { after_attention, .. }) = &weights.sandwich {
                // Projecting again costs less than keeping the norm's input for every layer.
                with_room(|room: &mut Matrix| {
                    let mut outputs = room.shaped(tile.height(), d_added.width());
                    self.project_results(weights, left.pack(self.forward, rows.view()), outputs.view_mut());
                    (0..tile.height()).for_each(|row| own.row_mut(row).fill(0.0));
                    after_attention.tile_backward(
                        self,
                        tile,
                        [outputs.view(), d_added],
                        own.view_mut(),
                        d_norm,
                    );
                });
                own.view()
            } else if self.residual_factor != 1.0 {
                self.write_scaled(own.view_mut(), self.residual_factor, d_added);
                own.view()
            } else {
                d_added
            };
            of_out.d_outputs.pack(self, tile, d_outputs);
            if !weights.out_bias.is_empty() {
                d_bias.add(self, tile, Terms { d_outputs, normed: None });
            }
            let d_outputs = left.pack(self.backward, d_outputs);
            by_columns(rows.view_mut(), self.config.hidden, &|columns, block| {
                self.backward.multiply(d_outputs, weights.out.backward.columns(columns), block);
            });
            self.gated_results_backward([&saved.heads, d_heads], tile, rows.view_mut());
            d_heads.write(self, Part::Result, 0, tile, rows.view());
            if !weights.sinks.is_empty() {
                let results = saved.heads.read(self, Part::Result, 0..self.config.heads, tile, other_rows);
                self.sinks_backward(&weights.sinks, (saved, tile), [results.view(), rows.view()], d_sinks);
            }
        });
    }

    /// About what one projection of so many tokens costs.
    pub(super) fn projection_macs(&self, tokens: usize) -> usize {
        tokens * self.config.hidden * self.config.result_width()
    }
}
