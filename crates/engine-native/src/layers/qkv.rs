//! The queries, keys and values of grouped-query attention: one projection each, with an optional bias and norm, and RoPE.
//!
//! If the results are gated, the first projection gives each head's query and then its gates' logits. Such queries have a norm.
//! Values that have no projection are a norm of what that of the keys gives.

use std::array::from_fn;
use std::ops::Range;

use trimtab_numerics::{Left, LeftView, Matrix, ViewMut, with_room};

use super::attention::ProjectionsBackward;
use super::heads::{Heads, Part};
use super::tile::{Tile, by_columns, copy};
use super::token_sums::{Columns, MatrixSum, Terms, VectorSum};
use crate::model::Model;
use crate::weights::QkvWeights;

/// In the order of [`QkvWeights::linears`].
const PROJECTED: [Part; 3] = [Part::Query, Part::Key, Part::Value];

/// The gradient of each projection's outputs.
pub(super) type ChunkRoom = [Columns; 3];

#[derive(Default)]
pub(super) struct TileRoom {
    rows: Matrix,
    /// Queries or keys before their norm, and their gradient.
    raw: Matrix,
    d_raw: Matrix,
    /// Those with the gates' logits between them.
    with_gates: Matrix,
    d_outputs: [Left; 3],
    inputs: Left,
}

/// For each head with gates: the columns of its query among the queries alone, and those of its query and its logits among both.
fn halves(model: &Model) -> impl Iterator<Item = [Range<usize>; 3]> {
    let width = model.config.head_dim();
    (0..model.config.heads)
        .map(move |head| [head, 2 * head, 2 * head + 1].map(|it| it * width..(it + 1) * width))
}

impl QkvWeights {
    /// Writes one tile's queries, keys and values.
    pub(super) fn forward(
        &self,
        model: &Model,
        inputs: LeftView,
        tile: &Tile,
        heads: &Heads,
        room: &mut TileRoom,
    ) {
        for (index, (part, width)) in PROJECTED.into_iter().zip(model.config.qkv_widths()).enumerate() {
            let mut rows = room.rows.shaped(tile.height(), width);
            if let Some(norm) = &self.norms[index] {
                let mut raw = room.raw.shaped(tile.height(), width);
                if let Some(both) =
                    self.project_for_norm(model, index, inputs, raw.view_mut(), &mut room.with_gates)
                {
                    for (head, [.., logits]) in halves(model).enumerate() {
                        heads.write(model, Part::Gate, head, tile, both.columns(logits));
                    }
                }
                norm.forward(model, raw.view(), rows.view_mut());
            } else {
                self.project(model, index, inputs, rows.view_mut());
            }
            if part != Part::Value {
                model.turn(tile.positions.start, rows.view_mut(), 1.0);
            }
            heads.write(model, part, 0, tile, rows.view());
        }
    }

    /// As [`Self::project`]. If the outputs have gates' logits between them, it returns the whole.
    fn project_for_norm<'a>(
        &self,
        model: &Model,
        index: usize,
        inputs: LeftView,
        mut raw: ViewMut,
        room: &'a mut Matrix,
    ) -> Option<ViewMut<'a>> {
        if model.config.projected_widths()[index] == 0 {
            // `raw` still holds the keys.
            return None;
        } else if index > 0 || !model.config.gates_results() {
            self.project(model, index, inputs, raw);
            return None;
        }
        let mut both = room.shaped(raw.height(), 2 * raw.width());
        self.project(model, index, inputs, both.view_mut());
        halves(model).for_each(|[alone, query, _]| copy(both.columns(query), raw.columns_mut(alone)));
        Some(both)
    }

    /// Applies the projection that has `index` in [`PROJECTED`], with its bias.
    fn project(&self, model: &Model, index: usize, inputs: LeftView, mut outputs: ViewMut) {
        by_columns(outputs.view_mut(), model.config.hidden, &|columns, block| {
            model.forward.multiply(inputs, self.linears[index].forward.columns(columns), block);
        });
        if let Some(bias) = &self.biases[index] {
            model.add_bias(outputs, bias);
        }
    }

    pub(super) fn backward(&self, model: &Model, backward: ProjectionsBackward, d_columns: &mut ChunkRoom) {
        let ProjectionsBackward { stage, sequences, d_heads, each_tile, inputs, gradient } = backward;
        let (seq_len, widths) = (model.config.seq_len, model.config.projected_widths());
        let count = if widths[2] == 0 { 2 } else { 3 };
        for (columns, width) in d_columns.iter_mut().zip(widths).take(count) {
            columns.for_gradients(model, [sequences, seq_len], width);
        }
        let d_biases = self.biases.each_ref().map(|it| VectorSum::new(it.as_ref().map_or(0, Vec::len)));
        let d_norms =
            self.norms.each_ref().map(|it| VectorSum::new(it.as_ref().map_or(0, |it| it.weight.len())));
        let tile_backward = |tile: &Tile, rows: ViewMut, room: &mut TileRoom| {
            if model.config.qk_norm {
                room.inputs.pack(model.forward, rows.view());
            }
            for (index, part) in PROJECTED.into_iter().enumerate().take(count) {
                let mut d_outputs = d_heads.read_all(model, part, tile, &mut room.rows);
                if let Some(norm) = &self.norms[index] {
                    // Projecting again costs less than keeping the norm's input for every layer.
                    let mut raw = room.raw.shaped(tile.height(), d_outputs.width());
                    let both = self.project_for_norm(
                        model,
                        index,
                        room.inputs.all(),
                        raw.view_mut(),
                        &mut room.with_gates,
                    );
                    let mut d_raw = room.d_raw.zeroed(tile.height(), d_outputs.width());
                    norm.tile_backward(
                        model,
                        tile,
                        [raw.view(), d_outputs.view()],
                        d_raw.view_mut(),
                        &d_norms[index],
                    );
                    if let Some(of_values) =
                        self.norms[2].as_ref().filter(|_| part == Part::Key && count == 2)
                    {
                        d_heads.read_into(model, Part::Value, 0, tile, d_outputs.view_mut());
                        of_values.tile_backward(
                            model,
                            tile,
                            [raw.view(), d_outputs.view()],
                            d_raw.view_mut(),
                            &d_norms[2],
                        );
                    }
                    d_outputs = d_raw;
                    if let Some(mut d_both) = both {
                        for (head, [alone, query, logits]) in halves(model).enumerate() {
                            copy(d_outputs.columns(alone), d_both.columns_mut(query));
                            d_heads.read_into(model, Part::Gate, head, tile, d_both.columns_mut(logits));
                        }
                        d_outputs = d_both;
                    }
                }
                if self.biases[index].is_some() {
                    d_biases[index].add(model, tile, Terms { d_outputs: d_outputs.view(), normed: None });
                }
                d_columns[index].pack(model, tile, d_outputs.view());
                room.d_outputs[index].pack(model.backward, d_outputs.view());
            }
            by_columns(rows, widths.iter().sum(), &|columns, mut block| {
                for (index, (d_outputs, linear)) in
                    room.d_outputs.iter().zip(&self.linears).enumerate().take(count)
                {
                    let weights = linear.backward.columns(columns.clone());
                    model.backward.accumulate(d_outputs.all(), weights, block.view_mut(), index > 0);
                }
            });
        };
        each_tile(&|tile, rows| with_room(|room| tile_backward(tile, rows, room)));
        let sums: [_; 3] = from_fn(|it| {
            MatrixSum::new(&self.linears[it], [&d_columns[it], inputs], stage, self.offsets.linears[it])
        });
        model.add_matrix_sums(&sums[..count], sequences * seq_len, gradient);
        let offsets = self.offsets.biases.into_iter().chain(self.offsets.norms);
        for (offset, sum) in offsets.zip(d_biases.into_iter().chain(d_norms)) {
            if let Some(offset) = offset {
                sum.finish(stage, offset, gradient);
            }
        }
    }
}
