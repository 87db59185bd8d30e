//! A SwiGLU expert: `down(silu(gate(x)) * up(x))`.
//!
//! The inner activations would outweigh everything else that a step keeps, so they exist for one tile of rows at a time,
//! and the backward pass recomputes them. Threads share the tiles, and within a tile first the chunks of the width and
//! then the columns of the result.

use std::ops::Range;

use parking_lot::Mutex;
use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{
    LANES, Left, LeftView, Matrix, SPAN, Vector, View, ViewMut, dispatch, share, share_in_turns, tiles,
    with_room,
};

use super::linear::{Place, TILE_ROWS};
use super::tile::{Tile, by_columns};
use super::token_sums::{Columns, MatrixSum};
use crate::model::Model;
use crate::weights::ExpertWeights;

/// Part of the numerics: an input's gradient adds one chunk of the gate, then one of `up`, and so on.
const CHUNK_WIDTH: usize = SPAN;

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

    /// Gives each chunk one of `rooms`.
    fn chunks_with<'a, Room: Default>(
        &self,
        rooms: &'a mut Vec<Room>,
    ) -> impl Iterator<Item = (Range<usize>, &'a mut Room)> {
        rooms.resize_with(self.width.div_ceil(CHUNK_WIDTH).max(rooms.len()), Room::default);
        self.chunks().zip(rooms)
    }
}

/// Where an expert's tensors lie among a unit's gradients.
pub(crate) struct ExpertPlace<'a, 'b> {
    pub gradient: &'a UnitGradient<'b>,
    pub vector: usize,
    pub offset: usize,
}

impl Model {
    /// Runs an expert on any number of rows.
    pub fn expert_forward(&self, weights: &ExpertWeights, inputs: &[f32], outputs: &mut [f32]) {
        assert_eq!(inputs.len(), outputs.len());
        let (products, hidden) = (self.products, self.config.hidden);
        let tiles = inputs.chunks(TILE_ROWS * hidden).zip(outputs.chunks_mut(TILE_ROWS * hidden));
        share(3 * inputs.len() * weights.width, tiles, |(inputs, outputs)| {
            with_room(|room: &mut TileRoom| {
                let (height, macs) = (inputs.len() / hidden, 2 * inputs.len() * weights.width);
                let inputs = room.inputs.pack(products, View::new(inputs, hidden));
                share(macs, weights.chunks_with(&mut room.chunks), |(chunk, [inner, _])| {
                    with_room(|[gate, up, _]: &mut Activations| {
                        let [mut gate, mut up] = [gate, up].map(|matrix| matrix.shaped(height, chunk.len()));
                        self.gate_and_up(weights, inputs, &chunk, [&mut gate, &mut up]);
                        dispatch!(self.path(), activate(gate.lines_mut(), up.lines_mut()));
                        inner.pack(products, gate.view());
                    });
                });
                by_columns(ViewMut::new(outputs, hidden), weights.width, &|columns, mut block| {
                    for (chunk, [inner, _]) in weights.chunks().zip(&room.chunks) {
                        let down = weights.down.forward.part(chunk.clone(), columns.clone());
                        products.accumulate(inner.all(), down, block.view_mut(), chunk.start > 0);
                    }
                });
            });
        });
    }

    /// As [`trimtab_model::Engine::expert_backward`]. The gates scale the inner activations rather than the outputs,
    /// so their gradient needs no output.
    pub fn expert_backward(
        &self,
        weights: &ExpertWeights,
        inputs: &[f32],
        d_rows: &mut [f32],
        gates_r: &mut [f32],
        ExpertPlace { gradient, vector, offset }: ExpertPlace,
        scratch: &mut Scratch,
    ) {
        assert!(inputs.len() == d_rows.len() && inputs.len() == gates_r.len() * self.config.hidden);
        if inputs.is_empty() {
            return;
        }
        let (hidden, height) = (self.config.hidden, gates_r.len());
        scratch.inputs.for_inputs(self, [1, height], hidden);
        scratch.d_outputs.for_gradients(self, [1, height], hidden);
        for (chunk, [d_gate, d_up, inner]) in weights.chunks_with(&mut scratch.chunks) {
            d_gate.for_gradients(self, [1, height], chunk.len());
            d_up.for_gradients(self, [1, height], chunk.len());
            inner.for_inputs(self, [1, height], chunk.len());
        }
        let rows = inputs.chunks(TILE_ROWS * hidden).zip(d_rows.chunks_mut(TILE_ROWS * hidden));
        let tiles = tiles(height, TILE_ROWS).zip(rows).zip(gates_r.chunks_mut(TILE_ROWS));
        share(5 * inputs.len() * weights.width, tiles, |((positions, rows), gates_r)| {
            let tile = &Tile { sequence: 0, positions };
            with_room(|room| self.expert_tile_backward(weights, tile, rows, gates_r, scratch, room));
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
        self.add_matrix_sums(&Vec::from_iter(sums), height, gradient);
    }

    /// Turns one tile's `d_rows` and `gates_r` into their gradients, and packs its rows of `columns`.
    fn expert_tile_backward(
        &self,
        weights: &ExpertWeights,
        tile: &Tile,
        (inputs, d_rows): (&[f32], &mut [f32]),
        gates_r: &mut [f32],
        columns: &Scratch,
        room: &mut TileRoom,
    ) {
        let (products, macs) = (self.backward, 3 * inputs.len() * weights.width);
        let (inputs, d_rows) =
            (View::new(inputs, self.config.hidden), ViewMut::new(d_rows, self.config.hidden));
        columns.inputs.pack(self, tile, inputs);
        let inputs = room.inputs.pack(self.products, inputs);
        columns.d_outputs.pack(self, tile, d_rows.view());
        let d_outputs = room.d_outputs.pack(products, d_rows.view());
        let d_gates = Mutex::new(room.d_gates.zeroed(tile.height(), LANES));
        let chunks = weights.chunks_with(&mut room.chunks).zip(&columns.chunks);
        share_in_turns(macs, chunks, |((chunk, [d_gate, d_up]), columns), turn| {
            with_room(|activations: &mut Activations| {
                let mut activations = activations.each_mut().map(|it| it.shaped(tile.height(), chunk.len()));
                let [gate, up, inner] = &mut activations;
                self.gate_and_up(weights, inputs, &chunk, [gate, up]);
                products.multiply(d_outputs, weights.down.backward.columns(chunk), inner.view_mut());
                turn.add_to(0, &d_gates, |d_gates| {
                    dispatch!(
                        self.path(),
                        activate_backward([gate, up, inner], gates_r, d_gates.lines_mut())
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
        self.products.multiply(inputs, weights.gate.forward.columns(chunk.clone()), gate.view_mut());
        self.products.multiply(inputs, weights.up.forward.columns(chunk.clone()), up.view_mut());
    }
}

/// Turns `gate` into the inner activation.
#[inline(always)]
fn activate<V: Vector>(gate: &mut [[f32; LANES]], up: &[[f32; LANES]]) {
    for (gate_line, up_line) in gate.iter_mut().zip(up) {
        let gate = V::load(gate_line);
        (gate * gate.sigmoid() * V::load(up_line)).store(gate_line);
    }
}

/// Turns `gate` and `up` into their gradients, and the gradient of the gated inner activation into that activation.
/// Adds to the lanes of each row's `d_gates`.
#[inline(always)]
fn activate_backward<V: Vector>(
    [gate, up, inner]: [&mut ViewMut; 3],
    gates_r: &[f32],
    d_gates: &mut [[f32; LANES]],
) {
    let (width, zero) = (gate.width(), V::splat(0.0));
    for (row, (&row_gate, d_gate_line)) in gates_r.iter().zip(d_gates).enumerate() {
        let (row_gate, mut d_gate, mut left) = (V::splat(row_gate), V::load(d_gate_line), width);
        let lines =
            gate.row_lines_mut(row).iter_mut().zip(up.row_lines_mut(row)).zip(inner.row_lines_mut(row));
        for ((gate_line, up_line), inner_line) in lines {
            let (gate, up, d_gated) = (V::load(gate_line), V::load(up_line), V::load(inner_line));
            let sigmoid = gate.sigmoid();
            let silu = gate * sigmoid;
            let (inner, d_inner) = (silu * up, d_gated * row_gate);
            let slope = silu.mul_add(V::splat(1.0) - sigmoid, sigmoid);
            let term = inner * d_gated;
            d_gate = d_gate + if left < LANES { term.first_or(left, zero) } else { term };
            (d_inner * up * slope).store(gate_line);
            (d_inner * silu).store(up_line);
            (inner * row_gate).store(inner_line);
            left = left.saturating_sub(LANES);
        }
        d_gate.store(d_gate_line);
    }
}

#[inline(always)]
fn sum_lanes<V: Vector>(lines: &[[f32; LANES]], sums: &mut [f32]) {
    for (line, sum) in lines.iter().zip(sums) {
        *sum = V::load(line).sum();
    }
}
