//! A SwiGLU expert: `down(silu(gate(x)) * up(x))`.
//!
//! The inner activations would outweigh everything else that a step keeps, so they never leave the
//! cache: they exist for one tile of rows and one chunk of the width at a time, and the backward pass recomputes
//! them.

use std::ops::Range;

use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{LANES, Left, LeftView, Matrix, Right, SPAN, Vector, View, ViewMut, dispatch, tiles};

use super::linear::{Place, Run, TILE_ROWS, add_weight_gradient};
use crate::model::Model;
use crate::weights::ExpertWeights;

/// Part of the numerics: an input's gradient adds one chunk of the gate, then one of `up`, and so on.
const CHUNK_WIDTH: usize = SPAN;

#[derive(Default)]
pub(crate) struct Scratch {
    inputs: Left,
    d_outputs: Left,
    tile: Left,
    /// Gate, up and inner values of one tile, or their gradients.
    activations: [Matrix; 3],
    /// For the weights' gradients, these hold all of the rows: inputs, outputs, and each chunk's activations.
    input_columns: Right,
    d_output_columns: Right,
    chunk_columns: Vec<[Right; 3]>,
    d_weight: Matrix,
    /// For each row of a tile, lanes that add up to its gate's gradient.
    d_gates: Matrix,
}

/// Where an expert's tensors lie among a unit's gradients.
pub(crate) struct ExpertPlace<'a, 'b> {
    pub gradient: &'a mut UnitGradient<'b>,
    pub vector: usize,
    pub offset: usize,
}

impl Model {
    /// Runs an expert on any number of rows.
    pub fn expert_forward(
        &self,
        weights: &ExpertWeights,
        inputs: &[f32],
        outputs: &mut [f32],
        scratch: &mut Scratch,
    ) {
        assert_eq!(inputs.len(), outputs.len());
        let (products, hidden) = (self.products, self.config.hidden);
        for (inputs, outputs) in inputs.chunks(TILE_ROWS * hidden).zip(outputs.chunks_mut(TILE_ROWS * hidden))
        {
            let inputs = scratch.inputs.pack(products, View::new(inputs, hidden));
            let mut result = ViewMut::new(outputs, hidden);
            for chunk in tiles(weights.width, CHUNK_WIDTH) {
                let [gate, up, _] = &mut scratch.activations;
                let [mut gate, mut up] = [gate, up].map(|matrix| matrix.shaped(result.height(), chunk.len()));
                self.gate_and_up(weights, inputs, &chunk, [&mut gate, &mut up]);
                dispatch!(self.path(), activate(gate.lines_mut(), up.lines_mut()));
                let (inner, down) =
                    (scratch.tile.pack(products, gate.view()), weights.down.forward.rows(chunk.clone()));
                products.accumulate(inner, down, result.view_mut(), chunk.start > 0);
            }
        }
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
        let (products, hidden, height) = (self.products, self.config.hidden, gates_r.len());
        let chunks = || tiles(weights.width, CHUNK_WIDTH);
        scratch.input_columns.reshape(products, height, hidden);
        scratch.d_output_columns.reshape(products, height, hidden);
        scratch
            .chunk_columns
            .resize_with(chunks().count().max(scratch.chunk_columns.len()), Default::default);
        for (chunk, columns) in chunks().zip(&mut scratch.chunk_columns) {
            columns.iter_mut().for_each(|columns| columns.reshape(products, height, chunk.len()));
        }
        for rows in tiles(height, TILE_ROWS) {
            let (values, gates_r) = (rows.start * hidden..rows.end * hidden, &mut gates_r[rows.clone()]);
            let (inputs, d_rows) = (View::new(&inputs[values.clone()], hidden), &mut d_rows[values]);
            scratch.inputs.pack_beside(products, inputs, &mut scratch.input_columns, rows.start);
            scratch.d_outputs.pack_beside(
                products,
                View::new(d_rows, hidden),
                &mut scratch.d_output_columns,
                rows.start,
            );
            scratch.d_gates.zeroed(rows.len(), LANES);
            for chunk in chunks() {
                self.chunk_backward(
                    weights,
                    &chunk,
                    rows.start,
                    gates_r,
                    ViewMut::new(d_rows, hidden),
                    scratch,
                );
            }
            dispatch!(self.path(), sum_lanes(scratch.d_gates.shaped(rows.len(), LANES).lines_mut(), gates_r));
        }
        let mut add = |factors, start: usize, stride| {
            let place = Place { vector, offset: offset + start, stride };
            add_weight_gradient(products, factors, (Run::ONLY, &mut scratch.d_weight), place, gradient);
        };
        for (chunk, [d_gate, d_up, inner]) in chunks().zip(&scratch.chunk_columns) {
            add([d_gate, &scratch.input_columns], chunk.start * hidden, hidden);
            add([d_up, &scratch.input_columns], (weights.width + chunk.start) * hidden, hidden);
            add([&scratch.d_output_columns, inner], 2 * weights.width * hidden + chunk.start, weights.width);
        }
    }

    /// For the tile that starts at `first_row`, adds one chunk's part to `d_inputs` and
    /// `scratch.d_gates`, and packs its rows of `scratch.chunk_columns`.
    fn chunk_backward(
        &self,
        weights: &ExpertWeights,
        chunk: &Range<usize>,
        first_row: usize,
        gates_r: &[f32],
        mut d_inputs: ViewMut,
        scratch: &mut Scratch,
    ) {
        let (products, height) = (self.products, gates_r.len());
        let [mut gate, mut up, mut inner] =
            scratch.activations.each_mut().map(|matrix| matrix.shaped(height, chunk.len()));
        self.gate_and_up(weights, scratch.inputs.all(), chunk, [&mut gate, &mut up]);
        products.multiply(
            scratch.d_outputs.all(),
            weights.down.backward.columns(chunk.clone()),
            inner.view_mut(),
        );
        let mut d_gates = scratch.d_gates.shaped(height, LANES);
        dispatch!(
            self.path(),
            activate_backward([&mut gate, &mut up, &mut inner], gates_r, d_gates.lines_mut())
        );

        let [gate_columns, up_columns, inner_columns] = &mut scratch.chunk_columns[chunk.start / CHUNK_WIDTH];
        inner_columns.pack_rows(products, first_row, inner.view());
        let d_gate = scratch.tile.pack_beside(products, gate.view(), gate_columns, first_row);
        products.accumulate(
            d_gate,
            weights.gate.backward.rows(chunk.clone()),
            d_inputs.view_mut(),
            chunk.start > 0,
        );
        let d_up = scratch.tile.pack_beside(products, up.view(), up_columns, first_row);
        products.multiply_add(d_up, weights.up.backward.rows(chunk.clone()), d_inputs);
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
