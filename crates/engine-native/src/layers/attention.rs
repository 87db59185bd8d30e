//! Causal self-attention with its norm, its projections and its residual.
//!
//! The projections go tile by tile of tokens, and attention itself goes head by head. Between them the activations lie
//! in [`Heads`]. The forward pass reads them from there too, so both passes see the same rounded values.

use trimtab_model::UnitGradient;
use trimtab_numerics::{
    Left, Matrix, SavedMatrix, View, ViewMut, dispatch, prefetch_during_products, scale, share,
    share_in_turns, with_room, write_twice,
};

use super::attention_head::SavedAttention;
use super::heads::{Heads, Part};
use super::tile::{Tile, by_columns};
use super::token_sums::{Columns, LEAD_TILES, MatrixSum, VectorSum};
use super::{Carried, SavedTile, latent, qkv};
use crate::model::Model;
use crate::weights::{LayerWeights, Projections};

/// For the backward pass of a token chunk.
#[derive(Default)]
pub(super) struct ChunkRoom {
    qkv: qkv::ChunkRoom,
    latent: latent::ChunkRoom,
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
    /// As [`Model::shape_of`].
    pub shape: [usize; 2],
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
        carried: &mut Carried,
    ) -> SavedAttention {
        let tokens = document_starts_t.len();
        let heads = carried.keys.next_piece(self, tokens);
        share(self.projection_macs(tokens), tiles, |(tile, inputs)| {
            with_room(|room: &mut TileRoom| {
                let mut rows = room.rows.shaped(tile.height(), self.config.hidden);
                weights.attention_norm.forward(self, View::new(inputs, self.config.hidden), rows.view_mut());
                let normed = room.left.pack(self.forward, rows.view());
                match &weights.projections {
                    Projections::Qkv(it) => with_room(|room| it.forward(self, normed, tile, &heads, room)),
                    Projections::Latent(it) => with_room(|room| it.forward(self, normed, tile, &heads, room)),
                }
            });
        });
        self.attend(heads, document_starts_t, carried)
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
        with_room(|TileRoom { rows, left, .. }| {
            let results = left.pack(self.forward, heads.read_all(self, Part::Result, tile, rows).view());
            let mut rows = rows.shaped(tile.height(), self.config.hidden);
            by_columns(rows.view_mut(), self.config.result_width(), &|columns, block| {
                self.forward.multiply(results, weights.out.forward.columns(columns), block);
            });
            let hidden = ViewMut::new(hidden_td, self.config.hidden);
            self.add_scaled(hidden, self.residual_factor, rows.view());
        });
        self.round_tile(hidden_td);
        save(middle, hidden_td);
    }

    /// Adds to `d_hidden_td` what comes back through attention.
    pub(super) fn attention_backward(
        &self,
        weights: &LayerWeights,
        (saved_tiles, saved, carried): (&[SavedTile], SavedAttention, &mut Carried),
        d_hidden_td: &mut [f32],
        gradient: &UnitGradient,
        ChunkRoom { qkv, latent, d_heads, inputs, d_outputs }: &mut ChunkRoom,
    ) {
        let (hidden, offsets) = (self.config.hidden, weights.offsets);
        let (tokens, stage) = (d_hidden_td.len() / hidden, offsets.stage);
        let (shape, macs) = (self.shape_of(tokens), self.projection_macs(tokens));
        d_heads.reshape(self, tokens);
        inputs.for_inputs(self, shape, self.config.result_width());
        d_outputs.for_gradients(self, shape, hidden);
        let of_out = MatrixSum::new(&weights.out, [d_outputs, inputs], stage, offsets.out);
        share(macs, self.by_tile(d_hidden_td), |(tile, d_added)| {
            self.output_backward(weights, [&saved.heads, d_heads], &tile, View::new(d_added, hidden), of_out);
        });
        self.add_matrix_sums(&[of_out], tokens, gradient);
        self.attend_backward(saved, d_heads, carried);

        inputs.for_inputs(self, shape, hidden);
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
        let backward = ProjectionsBackward { stage, shape, d_heads, each_tile, inputs, gradient };
        match &weights.projections {
            Projections::Qkv(it) => it.backward(self, backward, qkv),
            Projections::Latent(it) => it.backward(self, backward, latent),
        }
        d_norm.finish(stage, offsets.attention_norm, gradient);
    }

    /// Writes the gradient of one tile's results, and packs its part of the output projection's gradient.
    fn output_backward(
        &self,
        weights: &LayerWeights,
        [heads, d_heads]: [&Heads; 2],
        tile: &Tile,
        d_added: View,
        of_out: MatrixSum,
    ) {
        with_room(|TileRoom { rows, other_rows, left }| {
            let mut rows = heads.read_all(self, Part::Result, tile, rows);
            of_out.inputs.pack(self, tile, rows.view());
            let mut scaled = other_rows.shaped(tile.height(), d_added.width());
            let d_outputs = match self.residual_factor {
                1.0 => d_added,
                factor => {
                    write_twice([scaled.view_mut()], |[mut scaled]| {
                        for row in 0..tile.height() {
                            dispatch!(self.path(), scale(d_added.row(row), factor, scaled.row_mut(row)));
                        }
                    });
                    scaled.view()
                }
            };
            of_out.d_outputs.pack(self, tile, d_outputs);
            let d_outputs = left.pack(self.backward, d_outputs);
            by_columns(rows.view_mut(), self.config.hidden, &|columns, block| {
                self.backward.multiply(d_outputs, weights.out.backward.columns(columns), block);
            });
            d_heads.write(self, Part::Result, 0, tile, rows.view());
        });
    }

    /// About what one projection of so many tokens costs.
    pub(super) fn projection_macs(&self, tokens: usize) -> usize {
        tokens * self.config.hidden * self.config.result_width()
    }
}
