//! The queries, keys and values of DeepSeek's multi-head latent attention (arXiv 2405.04434).
//!
//! Keys and values are expanded from one narrow, normed *latent* for each token, and so may queries be. RoPE turns only
//! the end of a head. That end of the keys bypasses the latent, and all heads share it.
//!
//! Invariant: the heads get whole keys and values, so attention itself is the same for every family.

use trimtab_model::preemption_point;
use trimtab_numerics::{Left, LeftView, Matrix, View, ViewMut, with_room};

use super::attention::ProjectionsBackward;
use super::heads::{Heads, Part};
use super::tile::{Tile, copy};
use super::token_sums::{Columns, MatrixSum, VectorSum};
use crate::model::Model;
use crate::weights::{Bottleneck, LatentWeights, Norm};

/// For the queries, and for the keys and values.
pub(super) type ChunkRoom = [BottleneckColumns; 2];

/// The factors of a bottleneck's gradients.
#[derive(Default)]
pub(super) struct BottleneckColumns {
    d_raw: Columns,
    latent: Columns,
    d_outputs: Columns,
}

/// Those, and the gradient of its norm.
type BottleneckSums<'a> = (&'a BottleneckColumns, VectorSum);

#[derive(Default)]
pub(super) struct TileRoom {
    inputs: Left,
    /// A bottleneck's outputs, or their gradient.
    outputs: Matrix,
    head: Matrix,
    /// For the queries, and for the keys and values.
    bottlenecks: [BottleneckRoom; 2],
}

#[derive(Default)]
struct BottleneckRoom {
    /// The outputs of the first projection, which are the latent before its norm and then what bypasses it.
    raw: Matrix,
    d_raw: Matrix,
    latent: Matrix,
    left: Left,
}

impl LatentWeights {
    /// Writes one tile's queries, keys and values.
    pub(super) fn forward(
        &self,
        model: &Model,
        inputs: LeftView,
        tile: &Tile,
        heads: &Heads,
        room: &mut TileRoom,
    ) {
        let ([of_queries, of_keys], config) = (&mut room.bottlenecks, &model.config);
        let (height, unturned) = (tile.height(), config.rotary_range().start);
        let mut queries = room.outputs.shaped(height, config.qkv_widths()[0]);
        self.queries.forward(model, inputs, queries.view_mut(), of_queries);
        model.turn(tile.positions.start, queries.view_mut(), 1.0);
        heads.write(model, Part::Query, 0, tile, queries.view());

        let per_head = unturned + config.value_head_dim();
        let mut expanded = room.outputs.shaped(height, config.heads * per_head);
        self.keys_and_values.forward(model, inputs, expanded.view_mut(), of_keys);
        let raw = of_keys.raw.shaped(height, self.keys_and_values.offsets.first_width);
        let mut key = room.head.shaped(height, config.head_dim());
        copy(
            raw.columns(raw.width() - config.rotary_dim()..raw.width()),
            key.columns_mut(config.rotary_range()),
        );
        model.turn(tile.positions.start, key.view_mut(), 1.0);
        for head in 0..config.heads {
            let of_head = expanded.columns(head * per_head..(head + 1) * per_head);
            copy(of_head.columns(0..unturned), key.columns_mut(0..unturned));
            heads.write(model, Part::Key, head, tile, key.view());
            heads.write(model, Part::Value, head, tile, of_head.columns(unturned..per_head));
        }
    }

    pub(super) fn backward(&self, model: &Model, backward: ProjectionsBackward, room: &mut ChunkRoom) {
        let ProjectionsBackward { stage, sequences, d_heads, each_tile, inputs, gradient } = backward;
        let (shape, offsets) =
            ([sequences, model.config.seq_len], [self.queries.offsets, self.keys_and_values.offsets]);
        for (offsets, columns) in offsets.iter().zip(&mut *room) {
            columns.d_raw.for_gradients(model, shape, offsets.first_width);
            if let Some(expansion) = offsets.expansion {
                columns.latent.for_inputs(model, shape, expansion.rank);
                columns.d_outputs.for_gradients(model, shape, expansion.outputs);
            }
        }
        let sums =
            [0, 1].map(|it| (&room[it], VectorSum::new(offsets[it].expansion.map_or(0, |it| it.rank))));
        each_tile(&|tile, rows| {
            with_room(|room| self.tile_backward(model, rows, tile, d_heads, &sums, room))
        });
        let mut matrices = Vec::new();
        let bottlenecks = [&self.queries, &self.keys_and_values].into_iter();
        for (Bottleneck { offsets, first, expansion }, (columns, d_norm)) in bottlenecks.zip(sums) {
            matrices.push(MatrixSum::new(first, [&columns.d_raw, inputs], stage, offsets.first));
            if let Some((expansion, (_, second))) = offsets.expansion.zip(expansion.as_ref()) {
                matrices.push(MatrixSum::new(
                    second,
                    [&columns.d_outputs, &columns.latent],
                    stage,
                    expansion.second,
                ));
                d_norm.finish(stage, expansion.norm, gradient);
            }
        }
        model.add_matrix_sums(&matrices, sequences * model.config.seq_len, gradient);
    }

    /// Turns `rows` from one tile's inputs into their gradient.
    fn tile_backward(
        &self,
        model: &Model,
        mut rows: ViewMut,
        tile: &Tile,
        d_heads: &Heads,
        sums: &[BottleneckSums; 2],
        room: &mut TileRoom,
    ) {
        let ([of_queries, of_keys], config) = (&mut room.bottlenecks, &model.config);
        let (height, unturned) = (tile.height(), config.rotary_range().start);
        let inputs = room.inputs.pack(model.forward, rows.view());
        let d_queries = d_heads.read_all(model, Part::Query, tile, &mut room.outputs);
        of_queries.d_raw.zeroed(height, self.queries.offsets.first_width);
        let d_raw = self.queries.backward(model, inputs, tile, d_queries.view(), &sums[0], of_queries);
        model.backward.multiply(d_raw, self.queries.first.backward.all(), rows.view_mut());

        let (per_head, raw_width) =
            (unturned + config.value_head_dim(), self.keys_and_values.offsets.first_width);
        let mut d_expanded = room.outputs.shaped(height, config.heads * per_head);
        let mut d_raw = of_keys.d_raw.zeroed(height, raw_width);
        for head in 0..config.heads {
            let mut of_head = d_expanded.columns_mut(head * per_head..(head + 1) * per_head);
            let d_key = d_heads.read(model, Part::Key, head..head + 1, tile, &mut room.head);
            copy(d_key.columns(0..unturned), of_head.columns_mut(0..unturned));
            let d_shared = d_raw.columns_mut(raw_width - config.rotary_dim()..raw_width);
            model.add_scaled(d_shared, 1.0, d_key.columns(config.rotary_range()));
            let d_value = d_heads.read(model, Part::Value, head..head + 1, tile, &mut room.head);
            copy(d_value.view(), of_head.columns_mut(unturned..per_head));
        }
        let d_raw = self.keys_and_values.backward(model, inputs, tile, d_expanded.view(), &sums[1], of_keys);
        model.backward.multiply_add(d_raw, self.keys_and_values.first.backward.all(), rows);
    }
}

impl Bottleneck {
    fn forward(&self, model: &Model, inputs: LeftView, outputs: ViewMut, room: &mut BottleneckRoom) {
        preemption_point();
        let Some((norm, second)) = &self.expansion else {
            return model.forward.multiply(inputs, self.first.forward.all(), outputs);
        };
        let mut latent = room.latent.shaped(outputs.height(), norm.weight.len());
        self.compress(model, norm, inputs, latent.view_mut(), &mut room.raw);
        model.forward.multiply(room.left.pack(model.forward, latent.view()), second.forward.all(), outputs);
    }

    /// Writes the normed `latent`, and returns the outputs of the first projection.
    fn compress<'a>(
        &self,
        model: &Model,
        norm: &Norm,
        inputs: LeftView,
        latent: ViewMut,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        let (mut raw, rank) = (room.shaped(latent.height(), self.offsets.first_width), latent.width());
        model.forward.multiply(inputs, self.first.forward.all(), raw.view_mut());
        norm.forward(model, raw.columns(0..rank), latent);
        raw
    }

    /// Returns the gradient of the first projection's outputs. `room.d_raw`
    /// comes in with zeros for the latent, and with the gradient of what bypasses it.
    fn backward<'a>(
        &self,
        model: &Model,
        inputs: LeftView,
        tile: &Tile,
        d_outputs: View,
        (columns, d_norm): &BottleneckSums,
        room: &'a mut BottleneckRoom,
    ) -> LeftView<'a> {
        preemption_point();
        let (products, height) = (model.backward, d_outputs.height());
        let Some((norm, second)) = &self.expansion else {
            columns.d_raw.pack(model, tile, d_outputs);
            return room.left.pack(products, d_outputs);
        };
        let rank = norm.weight.len();
        let mut latent = room.latent.shaped(height, rank);
        let raw = self.compress(model, norm, inputs, latent.view_mut(), &mut room.raw);
        columns.latent.pack(model, tile, latent.view());
        columns.d_outputs.pack(model, tile, d_outputs);
        let d_outputs = room.left.pack(products, d_outputs);
        let (mut d_latent, mut d_raw) = (latent, room.d_raw.shaped(height, raw.width()));
        products.multiply(d_outputs, second.backward.all(), d_latent.view_mut());
        norm.tile_backward(
            model,
            tile,
            [raw.columns(0..rank), d_latent.view()],
            d_raw.columns_mut(0..rank),
            d_norm,
        );
        columns.d_raw.pack(model, tile, d_raw.view());
        room.left.pack(products, d_raw.view())
    }
}
