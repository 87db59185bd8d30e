//! Gates, and the weighted sum of a token's experts, in choice order.
//!
//! A gate is its expert's raw score over the sum of the chosen scores, dropped or not. With one choice it is the
//! raw score itself, or the router would get no gradient.

use trimtab_numerics::{Vector, add_scaled, dispatch, dot, scale};

use crate::{Model, ModelConfig};

impl Model {
    /// Adds the gated `outputs` to `stream`, for any run of tokens. `scores` and `outputs` go by choice, and a
    /// dropped assignment's output is zeros.
    pub fn combine(&self, scores: &[f32], outputs: &[f32], stream: &mut [f32]) {
        assert!(
            outputs.len() == stream.len() * self.config.top_k
                && outputs.len() == scores.len() * self.config.hidden
        );
        dispatch!(self.path(), combine(&self.config, scores, outputs, stream));
    }

    /// Turns `outputs`, as [`Self::combine`] saw them, into their gradient, and fills `d_scores`.
    pub fn combine_backward(
        &self,
        scores: &[f32],
        d_stream: &[f32],
        outputs: &mut [f32],
        d_scores: &mut [f32],
    ) {
        assert!(
            outputs.len() == d_stream.len() * self.config.top_k
                && outputs.len() == scores.len() * self.config.hidden
        );
        assert_eq!(scores.len(), d_scores.len());
        dispatch!(self.path(), combine_backward(&self.config, scores, d_stream, outputs, d_scores));
    }
}

#[inline(always)]
fn gate_per_score(scores: &[f32]) -> f32 {
    if scores.len() == 1 { 1.0 } else { 1.0 / (scores.iter().sum::<f32>() + 1e-20) }
}

#[inline(always)]
fn combine<V: Vector>(config: &ModelConfig, scores: &[f32], outputs: &[f32], stream: &mut [f32]) {
    let mut outputs = outputs.chunks_exact(config.hidden);
    for (scores, row) in scores.chunks_exact(config.top_k).zip(stream.chunks_exact_mut(config.hidden)) {
        let per_score = gate_per_score(scores);
        for (score, output) in scores.iter().zip(&mut outputs) {
            add_scaled::<V>(row, score * per_score, output);
        }
    }
}

#[inline(always)]
fn combine_backward<V: Vector>(
    config: &ModelConfig,
    scores: &[f32],
    d_stream: &[f32],
    outputs: &mut [f32],
    d_scores: &mut [f32],
) {
    let mut outputs = outputs.chunks_exact_mut(config.hidden);
    let by_token = scores.chunks_exact(config.top_k).zip(d_scores.chunks_exact_mut(config.top_k));
    for ((scores, d_scores), d_row) in by_token.zip(d_stream.chunks_exact(config.hidden)) {
        let (per_score, mut mean_d_gate) = (gate_per_score(scores), 0.0);
        for ((score, d_gate), output) in scores.iter().zip(&mut *d_scores).zip(&mut outputs) {
            *d_gate = dot::<V>(d_row, output);
            mean_d_gate += score * per_score * *d_gate;
            scale::<V>(d_row, score * per_score, output);
        }
        if config.top_k > 1 {
            d_scores.iter_mut().for_each(|d_gate| *d_gate = (*d_gate - mean_d_gate) * per_score);
        }
    }
}
