//! A SwiGLU expert: `down(silu(gate(x)) * up(x))`.
//!
//! The inner activations would outweigh everything else that a step keeps, so they exist for one tile of rows at a time,
//! and the backward pass recomputes them, unless the host has memory to spare for the gate and up values. Threads share
//! the tiles, and within a tile first the chunks of the width and then the columns of the result.

use std::ops::Range;
use std::sync::OnceLock;

use parking_lot::Mutex;
use trimtab_model::{ExpertRows, ExpertTile, UnitGradient, preemption_point};
use trimtab_numerics::{
    LANES, Left, LeftView, Matrix, SPAN, Vector, View, ViewMut, dispatch, for_groups,
    prefetch_during_products, share, share_in_turns, sigmoid_each, tiles, with_room,
};

use super::linear::{Place, TILE_ROWS};
use super::tile::{Tile, by_columns};
use super::token_sums::{Columns, MatrixSum};
use crate::model::Model;
use crate::weights::ExpertWeights;

/// Part of the numerics: an input's gradient adds one chunk of the gate, then one of `up`, and so on.
const CHUNK_WIDTH: usize = SPAN;
/// In a narrower model, a value is computed as fast as it is written to memory and read again.
const KEPT_HIDDEN_MIN: usize = 256;
/// The weights and sums of an expert with at most so many parameters stay in the cache from one expert chunk to the next.
const CACHED_PARAMETERS: usize = 1 << 17;

/// Gate and up values, by tile and then by chunk.
type Kept = [Vec<f32>];

/// The factors of the weights' gradients, for all rows.
#[derive(Default)]
pub(crate) struct Scratch {
    inputs: Columns,
    d_outputs: Columns,
    /// For each chunk, the gradients of its gate and up values, and its inner values.
    chunks: Vec<[Columns; 3]>,
}

#[derive(Default)]
struct TileRoom {
    inputs: Left,
    d_outputs: Left,
    /// For each chunk, its inner values, or the gradients of its gate and up values.
    chunks: Vec<[Left; 2]>,
    /// For each row, lanes that add up to its gate's gradient.
    d_gates: Matrix,
}

/// Gate, up and inner values of one chunk of one tile, or their gradients.
type Activations = [Matrix; 3];

impl ExpertWeights {
    fn chunks(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        tiles(self.width, CHUNK_WIDTH)
    }

    fn kept_per_tile(&self) -> usize {
        2 * self.width.div_ceil(CHUNK_WIDTH)
    }

    /// Gives each chunk one of `rooms`.
    fn chunks_with<'a, Room: Default>(
        &self,
        rooms: &'a mut Vec<Room>,
    ) -> impl Iterator<Item = (Range<usize>, &'a mut Room)> {
        rooms.resize_with(self.width.div_ceil(CHUNK_WIDTH).max(rooms.len()), Room::default);
        self.chunks().zip(rooms)
    }
}

/// Where an expert's tensors lie among each unit's gradients.
pub(crate) struct ExpertPlace<'a, 'b> {
    pub gradients: &'a [UnitGradient<'b>],
    /// As in [`Columns::by_unit`].
    pub unit_rows: Option<usize>,
    pub vector: usize,
    pub offset: usize,
}

impl Model {
    /// As [`trimtab_model::Engine::kept_bytes_per_row`].
    pub fn kept_bytes_per_row(&self) -> usize {
        let values = 2 * self.config.expert_width.next_multiple_of(LANES);
        if self.config.hidden < KEPT_HIDDEN_MIN { 0 } else { values * size_of::<f32>() }
    }

    /// As [`trimtab_model::Engine::expert_rows_together`].
    pub fn expert_rows_together(&self) -> usize {
        if self.layout.expert.parameters() <= CACHED_PARAMETERS { 0 } else { TILE_ROWS }
    }

    /// Runs an expert on any number of rows.
    pub fn expert_forward(
        &self,
        weights: &ExpertWeights,
        rows: &dyn ExpertRows,
        keep_in: Option<&OnceLock<Vec<Vec<f32>>>>,
    ) {
        let mut kept = vec![Vec::new(); rows.count().div_ceil(TILE_ROWS) * weights.kept_per_tile()];
        let tiles = tiles(rows.count(), TILE_ROWS).zip(kept.chunks_mut(weights.kept_per_tile()));
        share(3 * rows.count() * self.config.hidden * weights.width, tiles, |(positions, kept)| {
            rows.with_tile(positions, &mut |tile| {
                with_room(|room| self.expert_tile_forward(weights, tile, (keep_in.is_some(), kept), room));
            });
        });
        if let Some(place) = keep_in {
            assert!(place.set(kept).is_ok(), "a unit runs forward once");
        }
    }

    fn expert_tile_forward(
        &self,
        weights: &ExpertWeights,
        ExpertTile { inputs_rd, rows_rd, .. }: ExpertTile,
        (keeps, kept): (bool, &mut Kept),
        room: &mut TileRoom,
    ) {
        let (products, hidden) = (self.forward, self.config.hidden);
        let (height, macs) = (inputs_rd.len() / hidden, 2 * inputs_rd.len() * weights.width);
        let inputs = room.inputs.pack(products, View::new(inputs_rd, hidden));
        let chunks = weights.chunks_with(&mut room.chunks).zip(kept.as_chunks_mut().0);
        share(macs, chunks, |((chunk, [inner, _]), kept)| {
            with_room(|[gate, up, _]: &mut Activations| {
                let [mut gate, mut up] = [gate, up].map(|matrix| matrix.shaped(height, chunk.len()));
                self.gate_and_up(weights, inputs, &chunk, [&mut gate, &mut up]);
                if keeps {
                    *kept = [&mut gate, &mut up].map(|it| it.lines_mut().as_flattened().to_vec());
                }
                dispatch!(self.path(), activate(gate.lines_mut(), up.lines_mut()));
                inner.pack(products, gate.view());
            });
        });
        by_columns(ViewMut::new(rows_rd, hidden), weights.width, &|columns, mut block| {
            for (chunk, [inner, _]) in weights.chunks().zip(&room.chunks) {
                let down = weights.down.forward.part(chunk.clone(), columns.clone());
                products.accumulate(inner.all(), down, block.view_mut(), chunk.start > 0);
            }
        });
    }

    /// As [`trimtab_model::Engine::expert_backward`]. The gates scale the inner activations rather than the outputs,
    /// so their gradient needs no output.
    pub fn expert_backward(
        &self,
        weights: &ExpertWeights,
        rows: &dyn ExpertRows,
        kept: Option<&Kept>,
        ExpertPlace { gradients, unit_rows, vector, offset }: ExpertPlace,
        scratch: &mut Scratch,
    ) {
        let (hidden, height) = (self.config.hidden, rows.count());
        if height == 0 {
            return;
        }
        scratch.inputs.by_unit(unit_rows).for_inputs(self, [1, height], hidden);
        scratch.d_outputs.by_unit(unit_rows).for_gradients(self, [1, height], hidden);
        for (chunk, [d_gate, d_up, inner]) in weights.chunks_with(&mut scratch.chunks) {
            d_gate.by_unit(unit_rows).for_gradients(self, [1, height], chunk.len());
            d_up.by_unit(unit_rows).for_gradients(self, [1, height], chunk.len());
            inner.by_unit(unit_rows).for_inputs(self, [1, height], chunk.len());
        }
        share(5 * height * hidden * weights.width, tiles(height, TILE_ROWS), |positions| {
            let kept = kept.map(|it| &it[positions.start / TILE_ROWS * weights.kept_per_tile()..]);
            let tile = &Tile { sequence: 0, positions };
            rows.with_tile(tile.positions.clone(), &mut |rows| {
                with_room(|room| self.expert_tile_backward(weights, tile, rows, kept, scratch, room));
            });
        });
        let sums = weights.chunks().zip(&scratch.chunks).flat_map(|(chunk, [d_gate, d_up, inner])| {
            [
                (&weights.gate, d_gate, &scratch.inputs, chunk.start * hidden, hidden),
                (&weights.up, d_up, &scratch.inputs, (weights.width + chunk.start) * hidden, hidden),
                (
                    &weights.down,
                    &scratch.d_outputs,
                    inner,
                    2 * weights.width * hidden + chunk.start,
                    weights.width,
                ),
            ]
        });
        let sums = sums.map(|(linear, d_outputs, inputs, start, stride)| MatrixSum {
            linear,
            d_outputs,
            inputs,
            place: Place { vector, offset: offset + start, stride },
        });
        self.add_matrix_sums_by_unit(&Vec::from_iter(sums), height, gradients);
    }

    /// Turns one tile's `d_rows` and `gates_r` into their gradients, and packs its rows of `columns`.
    fn expert_tile_backward(
        &self,
        weights: &ExpertWeights,
        tile: &Tile,
        ExpertTile { inputs_rd, rows_rd: d_rows, gates_r }: ExpertTile,
        kept: Option<&Kept>,
        columns: &Scratch,
        room: &mut TileRoom,
    ) {
        let (products, macs) = (self.backward, 3 * inputs_rd.len() * weights.width);
        let (inputs, d_rows) =
            (View::new(inputs_rd, self.config.hidden), ViewMut::new(d_rows, self.config.hidden));
        columns.inputs.pack(self, tile, inputs);
        if kept.is_none() {
            room.inputs.pack(self.forward, inputs);
        }
        let d_outputs = room.d_outputs.pack(products, d_rows.view());
        columns.d_outputs.pack(self, tile, d_rows.view());
        let d_gates = Mutex::new(room.d_gates.zeroed(tile.height(), LANES));
        let chunks = weights.chunks_with(&mut room.chunks).zip(&columns.chunks);
        share_in_turns(macs, chunks, |((chunk, [d_gate, d_up]), columns), turn| {
            with_room(|activations: &mut Activations| {
                let mut activations = activations.each_mut().map(|it| it.shaped(tile.height(), chunk.len()));
                let [gate, up, inner] = &mut activations;
                let kept = kept.map(|it| &it.as_chunks::<2>().0[chunk.start / CHUNK_WIDTH]);
                let kept = kept.map(|both| both.each_ref().map(|it| it.as_chunks().0));
                if let Some(kept) = kept {
                    preemption_point();
                    prefetch_during_products(kept);
                } else {
                    self.gate_and_up(weights, room.inputs.all(), &chunk, [gate, up]);
                }
                products.multiply(d_outputs, weights.down.backward.columns(chunk), inner.view_mut());
                turn.add_to(0, &d_gates, |d_gates| {
                    dispatch!(
                        self.path(),
                        activate_backward([gate, up, inner], kept, gates_r, d_gates.lines_mut())
                    );
                });
                d_gate.pack(products, gate.view());
                d_up.pack(products, up.view());
                columns
                    .iter()
                    .zip(&activations)
                    .for_each(|(columns, rows)| columns.pack(self, tile, rows.view()));
            });
        });
        dispatch!(self.path(), sum_lanes(d_gates.into_inner().lines_mut(), gates_r));
        by_columns(d_rows, 2 * weights.width, &|columns, mut block| {
            for (chunk, [d_gate, d_up]) in weights.chunks().zip(&room.chunks) {
                let [gate, up] =
                    [&weights.gate, &weights.up].map(|it| it.backward.part(chunk.clone(), columns.clone()));
                products.accumulate(d_gate.all(), gate, block.view_mut(), chunk.start > 0);
                products.multiply_add(d_up.all(), up, block.view_mut());
            }
        });
    }

    fn gate_and_up(
        &self,
        weights: &ExpertWeights,
        inputs: LeftView,
        chunk: &Range<usize>,
        [gate, up]: [&mut ViewMut; 2],
    ) {
        preemption_point();
        self.forward.multiply(inputs, weights.gate.forward.columns(chunk.clone()), gate.view_mut());
        self.forward.multiply(inputs, weights.up.forward.columns(chunk.clone()), up.view_mut());
    }
}

/// Turns `gate` into the inner activation.
#[inline(always)]
fn activate<V: Vector>(gate: &mut [[f32; LANES]], up: &[[f32; LANES]]) {
    for_groups!(V, gate.len(), |at, N| {
        let (gates, ups) = (V::load_each::<N>(gate, at), V::load_each::<N>(up, at));
        let sigmoids = sigmoid_each(gates);
        for i in 0..N {
            (gates[i] * sigmoids[i] * ups[i]).store(&mut gate[at + i]);
        }
    });
}

/// Turns `gate` and `up` into their gradients, and the gradient of the gated inner activation into that activation.
/// Adds to the lanes of each row's `d_gates`. Gate and up values that were `kept` are read from there.
#[inline(always)]
fn activate_backward<V: Vector>(
    [gate, up, inner]: [&mut ViewMut; 3],
    kept: Option<[&[[f32; LANES]]; 2]>,
    gates_r: &[f32],
    d_gates: &mut [[f32; LANES]],
) {
    let (width, zero, row_lines) = (gate.width(), V::splat(0.0), gate.lines_mut().len() / gates_r.len());
    for (row, (&row_gate, d_gate_line)) in gates_r.iter().zip(d_gates).enumerate() {
        let (row_gate, mut d_gate) = (V::splat(row_gate), V::load(d_gate_line));
        let (gate_lines, up_lines, inner_lines) =
            (gate.row_lines_mut(row), up.row_lines_mut(row), inner.row_lines_mut(row));
        for_groups!(V, width.div_ceil(LANES), |at, N| {
            let (gates, ups, first) = match kept {
                Some([gates, ups]) => (gates, ups, row * row_lines + at),
                None => (&*gate_lines, &*up_lines, at),
            };
            let (gates, ups) = (V::load_each::<N>(gates, first), V::load_each::<N>(ups, first));
            let (gate_lines, up_lines, inner_lines) =
                (&mut gate_lines[at..at + N], &mut up_lines[at..at + N], &mut inner_lines[at..at + N]);
            let sigmoids = sigmoid_each(gates);
            for i in 0..N {
                let (sigmoid, up, d_gated) = (sigmoids[i], ups[i], V::load(&inner_lines[i]));
                let silu = gates[i] * sigmoid;
                let (inner, d_inner) = (silu * up, d_gated * row_gate);
                let slope = silu.mul_add(V::splat(1.0) - sigmoid, sigmoid);
                let (term, left) = (inner * d_gated, width - (at + i) * LANES);
                d_gate = d_gate + if i + 1 == N && left < LANES { term.first_or(left, zero) } else { term };
                (d_inner * up * slope).store(&mut gate_lines[i]);
                (d_inner * silu).store(&mut up_lines[i]);
                (inner * row_gate).store(&mut inner_lines[i]);
            }
        });
        d_gate.store(d_gate_line);
    }
}

#[inline(always)]
fn sum_lanes<V: Vector>(lines: &[[f32; LANES]], sums: &mut [f32]) {
    for (line, sum) in lines.iter().zip(sums) {
        *sum = V::load(line).sum();
    }
}
