//! A SwiGLU expert: `down(silu(gate(x)) * up(x))`.
//!
//! The inner activations would outweigh everything else that a step keeps, so they never leave the
//! cache: they exist for one tile of rows and one chunk of the width at a time, and the backward pass recomputes
//! them.

use std::ops::Range;

use trimtab_engine::UnitGradient;
use trimtab_numerics::{LANES, Left, LeftView, Matrix, Right, Vector, View, ViewMut, dispatch, tiles};

use crate::model::Model;
use crate::weights::ExpertWeights;

/// Part of the numerics: an input's gradient adds one chunk of the gate, then one of `up`, and so on.
const CHUNK_WIDTH: usize = 64;
const TILE_ROWS: usize = 128;

#[derive(Default)]
pub(crate) struct Scratch {
    inputs: Left,
    d_outputs: Left,
    tile: Left,
    /// Gate, up and inner values of one tile, or their gradients.
    activations: [Matrix; 3],
    /// For the weights' gradients, these hold all of the rows.
    input_columns: Right,
    d_output_columns: Right,
    chunk_columns: [Right; 3],
    d_weight: Matrix,
    result: Matrix,
    /// For each row, lanes that add up to its gate's gradient.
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
        scratch.inputs.pack(products, View::new(inputs, hidden));
        let mut result = ViewMut::new(scratch.result.flat(inputs.len()), hidden);
        for chunk in tiles(weights.width, CHUNK_WIDTH) {
            for rows in tiles(result.height(), TILE_ROWS) {
                let [gate, up, _] = &mut scratch.activations;
                let [mut gate, mut up] = [gate, up].map(|matrix| matrix.shaped(rows.len(), chunk.len()));
                self.gate_and_up(weights, scratch.inputs.rows(rows.clone()), &chunk, [&mut gate, &mut up]);
                dispatch!(self.path(), activate(gate.lines_mut(), up.lines_mut()));
                let (inner, down) =
                    (scratch.tile.pack(products, gate.view()), weights.down.forward.rows(chunk.clone()));
                products.accumulate(inner, down, result.rows_mut(rows), chunk.start > 0);
            }
        }
        outputs.copy_from_slice(scratch.result.flat(inputs.len()));
    }

    /// As [`trimtab_engine::Engine::expert_backward`]. The gates scale the inner activations rather than the outputs,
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
        scratch.d_gates.zeroed(gates_r.len(), LANES);
        let (products, hidden, tensor_len) =
            (self.products, self.config.hidden, weights.width * self.config.hidden);
        let (inputs, d_outputs) = (View::new(inputs, hidden), View::new(d_rows, hidden));
        scratch.inputs.pack_both(products, inputs, &mut scratch.input_columns);
        scratch.d_outputs.pack_both(products, d_outputs, &mut scratch.d_output_columns);
        for chunk in tiles(weights.width, CHUNK_WIDTH) {
            self.chunk_backward(weights, &chunk, gates_r, scratch);
            let [d_gate, d_up, inner] = &scratch.chunk_columns;
            for (start, d_chunk) in [(offset, d_gate), (offset + tensor_len, d_up)] {
                let mut d_weight = scratch.d_weight.shaped(chunk.len(), hidden);
                products.multiply(d_chunk.transposed(), scratch.input_columns.all(), d_weight.view_mut());
                gradient.add(vector, start + chunk.start * hidden, hidden, d_weight.view());
            }
            let mut d_weight = scratch.d_weight.shaped(hidden, chunk.len());
            products.multiply(scratch.d_output_columns.transposed(), inner.all(), d_weight.view_mut());
            gradient.add(vector, offset + 2 * tensor_len + chunk.start, weights.width, d_weight.view());
        }
        d_rows.copy_from_slice(scratch.result.flat(d_rows.len()));
        dispatch!(self.path(), sum_lanes(scratch.d_gates.shaped(gates_r.len(), LANES).lines_mut(), gates_r));
    }

    /// Adds one chunk's part to the inputs' gradient in `scratch.result`, and fills `scratch.chunk_columns`.
    fn chunk_backward(
        &self,
        weights: &ExpertWeights,
        chunk: &Range<usize>,
        gates_r: &[f32],
        scratch: &mut Scratch,
    ) {
        let (products, hidden, height) = (self.products, self.config.hidden, gates_r.len());
        let mut d_gates = scratch.d_gates.shaped(height, LANES);
        let mut d_inputs = ViewMut::new(scratch.result.flat(height * hidden), hidden);
        scratch.chunk_columns.iter_mut().for_each(|columns| columns.reshape(products, height, chunk.len()));
        for rows in tiles(height, TILE_ROWS) {
            let [mut gate, mut up, mut inner] =
                scratch.activations.each_mut().map(|matrix| matrix.shaped(rows.len(), chunk.len()));
            self.gate_and_up(weights, scratch.inputs.rows(rows.clone()), chunk, [&mut gate, &mut up]);
            products.multiply(
                scratch.d_outputs.rows(rows.clone()),
                weights.down.backward.columns(chunk.clone()),
                inner.view_mut(),
            );
            dispatch!(
                self.path(),
                activate_backward(
                    [&mut gate, &mut up, &mut inner],
                    &gates_r[rows.clone()],
                    &mut d_gates.lines_mut()[rows.clone()]
                )
            );
            let ([gate_columns, up_columns, inner_columns], tile) =
                (&mut scratch.chunk_columns, &mut scratch.tile);
            inner_columns.pack_rows(products, rows.start, inner.view());
            let mut d_inputs = d_inputs.rows_mut(rows.clone());
            let d_gate = tile.pack_beside(products, gate.view(), gate_columns, rows.start);
            products.accumulate(
                d_gate,
                weights.gate.backward.rows(chunk.clone()),
                d_inputs.view_mut(),
                chunk.start > 0,
            );
            let d_up = tile.pack_beside(products, up.view(), up_columns, rows.start);
            products.multiply_add(d_up, weights.up.backward.rows(chunk.clone()), d_inputs);
        }
    }

    fn gate_and_up(
        &self,
        weights: &ExpertWeights,
        inputs: LeftView,
        chunk: &Range<usize>,
        [gate, up]: [&mut ViewMut; 2],
    ) {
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
