//! The sigmoids by which Qwen3-Next multiplies each result of attention, and the output of its shared expert.

use trimtab_model::UnitGradient;
use trimtab_numerics::{
    MACS_PER_VALUE, Matrix, Vector, View, ViewMut, add_scaled, dispatch, dot, for_lanes, scale, share,
    update_rows_twice, values_twice, with_room, write_twice,
};

use super::heads::{Heads, Part};
use super::tile::Tile;
use super::token_sums::{Terms, VectorSum};
use crate::model::Model;
use crate::weights::LayerWeights;

#[derive(Default)]
struct Room([Matrix; 2]);

impl Model {
    /// Reads a tile's inputs of the output projection.
    pub(super) fn gated_results<'a>(&self, heads: &Heads, tile: &Tile, room: &'a mut Matrix) -> ViewMut<'a> {
        let mut results = heads.read_all(self, Part::Result, tile, room);
        if self.config.gates_results() {
            with_room(|Room([logits, _])| {
                let logits = heads.read_all(self, Part::Gate, tile, logits);
                update_rows_twice([results.view_mut()], |rows, [results]| {
                    dispatch!(self.path(), gate_each(results, logits.rows(rows)));
                });
            });
        }
        results
    }

    /// Turns the gradient of those into that of the results, and writes that of the gates' logits.
    pub(super) fn gated_results_backward(
        &self,
        [heads, d_heads]: [&Heads; 2],
        tile: &Tile,
        mut d_rows: ViewMut,
    ) {
        if self.config.gates_results() {
            with_room(|Room([logits, results])| {
                let mut logits = heads.read_all(self, Part::Gate, tile, logits);
                let results = heads.read_all(self, Part::Result, tile, results);
                update_rows_twice([d_rows.view_mut(), logits.view_mut()], |rows, matrices| {
                    dispatch!(self.path(), gate_each_backward(matrices, results.rows(rows)));
                });
                d_heads.write(self, Part::Gate, 0, tile, logits.view());
            });
        }
    }

    /// For each token, what the output of shared experts with these `weights` of a gate is multiplied by.
    pub(super) fn shared_gates(&self, weights: &[f32], normed_td: &[f32]) -> Vec<f32> {
        let normed = View::new(normed_td, self.config.hidden);
        match weights {
            [] => vec![self.residual_factor; normed.height()],
            _ => values_twice(|| dispatch!(self.path(), gates_of_rows(normed, weights))),
        }
    }

    /// Multiplies each of `outputs_td` by that, if there is a gate.
    pub(super) fn gate_shared(&self, weights: &[f32], normed_td: &[f32], outputs_td: &mut [f32]) {
        if !weights.is_empty() {
            let gates_t = self.shared_gates(weights, normed_td);
            update_rows_twice([ViewMut::new(outputs_td, self.config.hidden)], |rows, [outputs]| {
                dispatch!(self.path(), gate_rows(outputs, &gates_t[rows]));
            });
        }
    }

    /// Adds what comes back through such a gate to `d_normed_td`, and adds its weights' gradient.
    pub(super) fn shared_gate_backward(
        &self,
        weights: &LayerWeights,
        normed_td: &[f32],
        d_gates_t: &[f32],
        d_normed_td: &mut [f32],
        gradient: &UnitGradient,
    ) {
        let Some((offset, shared)) = weights.offsets.shared_gate.zip(weights.shared.as_ref()) else { return };
        let (hidden, weights_d, d_weights) =
            (self.config.hidden, &shared.token_gate, VectorSum::new(self.config.hidden));
        share(normed_td.len() * MACS_PER_VALUE, self.by_tile(d_normed_td), |(tile, d_normed_td)| {
            let tokens = self.tokens_of(&tile);
            let normed_td = &normed_td[tokens.start * hidden..tokens.end * hidden];
            let (gates_t, d_gates_t) = (self.shared_gates(weights_d, normed_td), &d_gates_t[tokens]);
            let d_logits_t =
                values_twice(|| gates_t.iter().zip(d_gates_t).map(|(it, d)| d * it * (1.0 - it)).collect());
            update_rows_twice([ViewMut::new(d_normed_td, hidden)], |rows, [mut d_normed]| {
                for (row, &d_logit) in d_logits_t[rows].iter().enumerate() {
                    dispatch!(self.path(), add_scaled(d_normed.row_mut(row), d_logit, weights_d));
                }
            });
            with_room(|Room([terms, _])| {
                let mut terms = terms.shaped(tile.height(), hidden);
                write_twice([terms.view_mut()], |[mut terms]| {
                    for (row, (normed, &d_logit)) in normed_td.chunks(hidden).zip(&d_logits_t).enumerate() {
                        dispatch!(self.path(), scale(normed, d_logit, terms.row_mut(row)));
                    }
                });
                d_weights.add(self, &tile, Terms { d_outputs: terms.view(), normed: None });
            });
        });
        d_weights.finish(weights.offsets.stage, offset, gradient);
    }
}

#[inline(always)]
fn gate_each<V: Vector>(mut results: ViewMut, logits: View) {
    for row in 0..results.height() {
        let (results, logits) = (results.row_mut(row), logits.row(row));
        for_lanes!(results.len(), |at| (V::read(results, at) * V::read(logits, at).sigmoid())
            .write(results, at));
    }
}

/// Turns the logits into their gradient too.
#[inline(always)]
fn gate_each_backward<V: Vector>([mut d_rows, mut logits]: [ViewMut; 2], results: View) {
    for row in 0..results.height() {
        let (d_row, logits, results) = (d_rows.row_mut(row), logits.row_mut(row), results.row(row));
        for_lanes!(results.len(), |at| {
            let gate = V::read(logits, at).sigmoid();
            let d_result = V::read(d_row, at) * gate;
            (d_result * V::read(results, at) * (V::splat(1.0) - gate)).write(logits, at);
            d_result.write(d_row, at);
        });
    }
}

#[inline(always)]
fn gates_of_rows<V: Vector>(rows: View, weights: &[f32]) -> Vec<f32> {
    let mut gates = Vec::with_capacity(rows.height());
    for row in 0..rows.height() {
        gates.push(dot::<V>(rows.row(row), weights));
    }
    for_lanes!(gates.len(), |at| V::read(&gates, at).sigmoid().write(&mut gates, at));
    gates
}

#[inline(always)]
fn gate_rows<V: Vector>(mut rows: ViewMut, gates: &[f32]) {
    for (row, &gate) in gates.iter().enumerate() {
        let row = rows.row_mut(row);
        for_lanes!(row.len(), |at| (V::read(row, at) * V::splat(gate)).write(row, at));
    }
}
