//! The router's scores: a softmax or sigmoids. Choosing among them is the business of `trimtab-balance`.
//!
//! Only chosen scores reach the loss, so the backward pass costs `top_k` rows a token however many experts there
//! are. That holds for a softmax too, because its denominator cancels in the gates. The exceptions touch every
//! score: the auxiliary loss of `aux`, and a softmax with one choice, whose gate is the probability itself.

use std::f32::consts::LOG2_E;

use trimtab_numerics::{Matrix, Vector, View, ViewMut, add_scaled, dispatch, dot, for_lanes, scale, tiles};

use super::{Factors, softmax};
use crate::gradient::Sums;
use crate::{DenseWeights, Gate, Model, OutOfRange};

const TILE_ROWS: usize = 32;

/// What came back to a pack from its experts. All but `aux` go by choice.
pub struct RoutedGradient<'a> {
    /// The chosen experts.
    pub experts: &'a [u32],
    /// Their raw scores, dropped or not.
    pub scores: &'a [f32],
    /// From [`Model::combine_backward`].
    pub d_scores: &'a [f32],
    /// From [`Model::expert_backward`]; zeros where dropped.
    pub d_inputs: &'a [f32],
    /// One coefficient `c` for each expert. It adds `sum(c * scores) / sum(scores)` to each token's loss.
    pub aux: Option<&'a [f32]>,
}

#[derive(Default)]
pub(super) struct Scratch {
    factors: Factors,
    scores: Matrix,
    d_weight: Matrix,
}

impl Model {
    /// Writes `[rows, experts]` scores for any run of rows of [`crate::Tape::normed`].
    pub fn router_scores(
        &self,
        weights: &DenseWeights,
        layer: usize,
        normed: &[f32],
        scores: &mut [f32],
        scratch: &mut super::Scratch,
    ) {
        let (normed, mut scores) =
            (View::new(normed, self.config.hidden), ViewMut::new(scores, self.config.experts));
        assert_eq!(normed.height(), scores.height());
        let Scratch { factors, scores: logits, .. } = &mut scratch.router;
        for rows in tiles(normed.height(), TILE_ROWS) {
            let mut logits = logits.shaped(rows.len(), self.config.experts);
            weights.layers[layer].router.apply(
                self.products,
                normed.rows(rows.clone()),
                logits.view_mut(),
                factors,
            );
            dispatch!(self.path(), score(self.config.gate, logits, scores.rows_mut(rows)));
        }
    }

    /// Writes `d_normed`: the router's part, and then each choice's.
    #[allow(clippy::too_many_arguments)]
    pub(super) fn router_backward(
        &self,
        weights: &DenseWeights,
        layer: usize,
        normed: &[f32],
        routed: &RoutedGradient,
        d_normed: &mut [f32],
        sums: &mut Sums,
        scratch: &mut Scratch,
    ) -> Result<(), OutOfRange> {
        let (hidden, offset) = (self.config.hidden, self.offsets.layers[layer].router);
        assert!(
            routed.d_inputs.len() == normed.len() * self.config.top_k
                && routed.d_inputs.len() == routed.experts.len() * hidden
        );
        let (normed, mut d_normed) = (View::new(normed, hidden), ViewMut::new(d_normed, hidden));
        let gate = self.config.gate;
        let gate_is_probability = gate == Gate::Softmax && self.config.top_k == 1;
        if routed.aux.is_none() && !gate_is_probability {
            return dispatch!(
                self.path(),
                sparse_backward(gate, weights, offset, normed, routed, d_normed, sums)
            );
        }
        let router = &weights.layers[layer].router;
        let mut d_weight = scratch.d_weight.zeroed(self.config.experts, hidden);
        for rows in tiles(normed.height(), TILE_ROWS) {
            let (inputs, mut logits) =
                (normed.rows(rows.clone()), scratch.scores.shaped(rows.len(), self.config.experts));
            router.apply(self.products, inputs, logits.view_mut(), &mut scratch.factors);
            match (gate, routed.aux) {
                (Gate::Sigmoid, Some(aux)) => {
                    dispatch!(self.path(), sigmoid_aux_backward(aux, logits.view_mut()))
                }
                _ => {
                    let first_choice = gate_is_probability.then_some(rows.start);
                    dispatch!(self.path(), softmax_backward(routed, first_choice, logits.view_mut()));
                }
            }
            for choice in rows.start * self.config.top_k..rows.end * self.config.top_k {
                logits.row_mut(choice / self.config.top_k - rows.start)[routed.experts[choice] as usize] +=
                    routed.d_logit(gate, choice);
            }
            router.back(
                self.products,
                inputs,
                logits.view(),
                d_normed.rows_mut(rows),
                d_weight.view_mut(),
                &mut scratch.factors,
            );
        }
        for (choice, d_input) in routed.d_inputs.chunks_exact(hidden).enumerate() {
            dispatch!(self.path(), add_scaled(d_normed.row_mut(choice / self.config.top_k), 1.0, d_input));
        }
        sums.add(offset, d_weight.view())
    }
}

impl RoutedGradient<'_> {
    /// For a softmax, this leaves out what flows through the denominator.
    #[inline(always)]
    fn d_logit(&self, gate: Gate, choice: usize) -> f32 {
        let d_log_score = self.d_scores[choice] * self.scores[choice];
        match gate {
            Gate::Softmax => d_log_score,
            Gate::Sigmoid => d_log_score * (1.0 - self.scores[choice]),
        }
    }
}

#[inline(always)]
fn score<V: Vector>(gate: Gate, mut logits: ViewMut, mut scores: ViewMut) {
    let experts = logits.width();
    for row in 0..logits.height() {
        let scores = &mut scores.row_mut(row)[..experts];
        if gate == Gate::Softmax {
            let (_, total) = softmax::exponentiate::<V>(logits.row_lines_mut(row), experts, LOG2_E);
            scale::<V>(logits.row(row), 1.0 / total, scores);
        } else {
            let logits = logits.row(row);
            for_lanes!(experts, |at| {
                V::read(logits, at).sigmoid().write(scores, at);
            });
        }
    }
}

/// Each assignment is a unit of its own. A token chooses an expert at most once, so the range check holds.
#[inline(always)]
fn sparse_backward<V: Vector>(
    gate: Gate,
    weights: &DenseWeights,
    offset: usize,
    normed: View,
    routed: &RoutedGradient,
    mut d_normed: ViewMut,
    sums: &mut Sums,
) -> Result<(), OutOfRange> {
    let (hidden, top_k) = (normed.width(), routed.experts.len() / normed.height().max(1));
    for token in 0..normed.height() {
        let d_normed = d_normed.row_mut(token);
        for_lanes!(hidden, |at| {
            V::splat(0.0).write(d_normed, at);
        });
        for choice in token * top_k..(token + 1) * top_k {
            let (d_logit, row_offset) =
                (routed.d_logit(gate, choice), offset + routed.experts[choice] as usize * hidden);
            add_scaled::<V>(d_normed, d_logit, weights.row_at(row_offset));
            add_scaled::<V>(d_normed, 1.0, &routed.d_inputs[choice * hidden..]);
            sums.add_token::<V>(row_offset, normed.row(token), d_logit)?;
        }
    }
    Ok(())
}

/// Turns a softmax's logits into the part of their gradient that [`RoutedGradient::d_logit`] leaves out: the
/// auxiliary loss's, and, if each row has one choice from `first_choice` on, the denominator's.
#[inline(always)]
fn softmax_backward<V: Vector>(routed: &RoutedGradient, first_choice: Option<usize>, mut logits: ViewMut) {
    let (experts, coefficients) = (logits.width(), routed.aux.unwrap_or_default());
    for row in 0..logits.height() {
        let (_, total) = softmax::exponentiate::<V>(logits.row_lines_mut(row), experts, LOG2_E);
        let (powers, per_total) = (logits.row_mut(row), 1.0 / total);
        let gate_term = first_choice.map_or(0.0, |first| routed.d_logit(Gate::Softmax, first + row));
        let mean_d_score = V::splat(dot::<V>(coefficients, powers) * per_total + gate_term);
        for_lanes!(experts, |at| {
            let score = V::read(powers, at) * V::splat(per_total);
            ((V::read(coefficients, at) - mean_d_score) * score).write(powers, at);
        });
    }
}

/// Turns logits into the auxiliary loss's gradient with respect to them.
#[inline(always)]
fn sigmoid_aux_backward<V: Vector>(coefficients: &[f32], mut logits: ViewMut) {
    for row in 0..logits.height() {
        let (scores, mut total) = (logits.row_mut(row), V::splat(0.0));
        for_lanes!(scores.len(), |at| {
            let score = V::read(scores, at).sigmoid();
            total = total + score.first_or(scores.len() - at, V::splat(0.0));
            score.write(scores, at);
        });
        let per_score = 1.0 / total.sum();
        let term = V::splat(dot::<V>(scores, coefficients) * per_score);
        for_lanes!(scores.len(), |at| {
            let (score, d_score) =
                (V::read(scores, at), (V::read(coefficients, at) - term) * V::splat(per_score));
            (d_score * score * (V::splat(1.0) - score)).write(scores, at);
        });
    }
}
