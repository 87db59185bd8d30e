//! Causal self-attention with its norm and its residual, one sequence at a time.
//!
//! Scores exist for one head and one tile of queries at a time, against only the keys that the tile may see. The
//! backward pass recomputes them from the saved queries and keys.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use trimtab_engine::UnitGradient;
use trimtab_numerics::{
    LANES, Matrix, Precision, Products, Right, Vector, View, ViewMut, add_scaled, dispatch, for_lanes, tiles,
};

use super::{Factors, norm, rope, softmax};
use crate::ModelConfig;
use crate::model::Model;
use crate::weights::LayerWeights;

/// Part of the numerics: the gradients of keys and values add tile after tile, from the last to the first.
const TILE_QUERIES: usize = 32;

#[derive(Default)]
pub(crate) struct SavedAttention {
    /// For each token its queries, keys, values and what it attended to, encoded like rows that travel.
    /// They are only ever factors of products.
    heads: Vec<u8>,
    /// `[sequence, head, position]`.
    softmaxes: Vec<Softmax>,
}

impl SavedAttention {
    pub fn bytes_per_token(config: &ModelConfig, precision: Precision) -> usize {
        4 * config.hidden * precision.value_bytes() + config.heads * size_of::<Softmax>()
    }
}

/// What turns a query's scores into its probabilities again.
#[derive(Clone, Copy, Default)]
struct Softmax {
    largest: f32,
    per_total: f32,
}

#[derive(Default)]
pub(super) struct Scratch {
    rows: Matrix,
    d_rows: Matrix,
    heads: Matrix,
    d_heads: Matrix,
    d_weights: [Matrix; 3],
    softmaxes: Vec<Softmax>,
    head: HeadScratch,
}

#[derive(Default)]
struct HeadScratch {
    factors: Factors,
    keys: Right,
    keys_transposed: Right,
    values: Right,
    d_results: Right,
    scores: Matrix,
    d_scores: Matrix,
}

impl Model {
    pub(super) fn attention_forward(
        &self,
        weights: &LayerWeights,
        hidden_td: &mut [f32],
        mut saved: Option<&mut SavedAttention>,
        scratch: &mut Scratch,
    ) {
        let (products, hidden, seq_len) = (self.products, self.config.hidden, self.config.seq_len);
        assert!(hidden_td.len().is_multiple_of(seq_len * hidden));
        let (norm_weight, row_bytes) = (&weights.attention_norm, 4 * hidden * self.precision.value_bytes());
        scratch.softmaxes.resize(self.config.heads * seq_len, Softmax::default());
        if let Some(saved) = &mut saved {
            saved.heads = vec![0; hidden_td.len() / hidden * row_bytes];
        }
        for (index, sequence) in hidden_td.chunks_exact_mut(seq_len * hidden).enumerate() {
            let mut rows = ViewMut::new(scratch.rows.flat(sequence.len()), hidden);
            let mut heads = scratch.heads.shaped(seq_len, 4 * hidden);
            dispatch!(self.path(), norm::forward(norm_weight, sequence, rows.view_mut()));
            weights.qkv.apply(
                products,
                rows.view(),
                heads.columns_mut(0..3 * hidden),
                &mut scratch.head.factors,
            );
            dispatch!(self.path(), rope::turn(&self.rope, heads.columns_mut(0..2 * hidden), 1.0));
            for (head, softmaxes) in scratch.softmaxes.chunks_exact_mut(seq_len).enumerate() {
                self.attend(head, heads.view_mut(), softmaxes, &mut scratch.head);
            }
            weights.out.apply(
                products,
                heads.columns(3 * hidden..4 * hidden),
                rows,
                &mut scratch.head.factors,
            );
            dispatch!(self.path(), add_scaled(sequence, 1.0, scratch.rows.flat(seq_len * hidden)));
            if let Some(saved) = &mut saved {
                saved.softmaxes.extend(&scratch.softmaxes);
                let rows = saved.heads[index * seq_len * row_bytes..].chunks_exact_mut(row_bytes);
                (0..seq_len)
                    .zip(rows)
                    .for_each(|(position, row)| self.precision.encode(heads.row(position), row));
            }
        }
    }

    #[allow(clippy::too_many_arguments)]
    pub(super) fn attention_backward(
        &self,
        weights: &LayerWeights,
        layer: usize,
        input_td: &[f32],
        saved: &SavedAttention,
        d_hidden_td: &mut [f32],
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) {
        let (products, hidden, seq_len) = (self.products, self.config.hidden, self.config.seq_len);
        assert_eq!(d_hidden_td.len(), input_td.len());
        let (offsets, norm_weight) = (self.layout.layers[layer], &weights.attention_norm);
        let [d_norm, d_qkv, d_out] = &mut scratch.d_weights;
        let (mut d_norm, mut d_qkv, mut d_out) =
            (d_norm.zeroed(1, hidden), d_qkv.zeroed(3 * hidden, hidden), d_out.zeroed(hidden, hidden));
        let mut saved_rows = saved.heads.chunks_exact(4 * hidden * self.precision.value_bytes());
        let mut softmaxes = saved.softmaxes.chunks_exact(seq_len);
        for (input, d_sequence) in
            input_td.chunks(seq_len * hidden).zip(d_hidden_td.chunks_mut(seq_len * hidden))
        {
            let (mut heads, mut d_heads) =
                (scratch.heads.shaped(seq_len, 4 * hidden), scratch.d_heads.shaped(seq_len, 4 * hidden));
            for (position, row) in (0..seq_len).zip(&mut saved_rows) {
                self.precision.decode(row, heads.row_mut(position));
            }
            let (attended, d_attended) =
                (heads.columns(3 * hidden..4 * hidden), d_heads.columns_mut(3 * hidden..4 * hidden));
            let d_outputs = View::new(d_sequence, hidden);
            weights.out.back(
                products,
                attended,
                d_outputs,
                d_attended,
                d_out.view_mut(),
                &mut scratch.head.factors,
            );
            for (head, softmaxes) in (0..self.config.heads).zip(&mut softmaxes) {
                self.attend_backward(head, heads.view(), d_heads.view_mut(), softmaxes, &mut scratch.head);
            }
            dispatch!(self.path(), rope::turn(&self.rope, d_heads.columns_mut(0..2 * hidden), -1.0));
            let (mut normed, mut d_normed) =
                (scratch.rows.shaped(seq_len, hidden), scratch.d_rows.shaped(seq_len, hidden));
            dispatch!(self.path(), norm::forward(norm_weight, input, normed.view_mut()));
            let d_outputs = d_heads.columns(0..3 * hidden);
            weights.qkv.back(
                products,
                normed.view(),
                d_outputs,
                d_normed.view_mut(),
                d_qkv.view_mut(),
                &mut scratch.head.factors,
            );
            dispatch!(
                self.path(),
                norm::backward(norm_weight, input, d_normed.view(), d_sequence, d_norm.row_mut(0))
            );
        }
        gradient.add(layer, offsets.attention_norm, hidden, d_norm.view());
        gradient.add(layer, offsets.qkv, hidden, d_qkv.view());
        gradient.add(layer, offsets.out, hidden, d_out.view());
    }

    /// Where one head's queries, keys, values and result lie in a row of `4 * hidden`.
    fn columns_of(&self, head: usize) -> [Range<usize>; 4] {
        let width = self.config.head_dim();
        [0, 1, 2, 3].map(|part| part * self.config.hidden + head * width).map(|start| start..start + width)
    }

    /// Never integers: a scale shared along the keys would let a later token touch an earlier one's bits.
    fn products_within_heads(&self) -> Products {
        Products { rounding: self.precision.rounding_by_value(), ..self.products }
    }

    fn score_scale(&self) -> f32 {
        1.0 / (self.config.head_dim() as f32).sqrt()
    }

    fn attend(&self, head: usize, mut heads: ViewMut, softmaxes: &mut [Softmax], scratch: &mut HeadScratch) {
        let (products, [query, key, value, attended]) = (self.products_within_heads(), self.columns_of(head));
        let left = &mut scratch.factors.left;
        scratch.keys_transposed.pack_transposed(products, heads.columns(key));
        scratch.values.pack(products, heads.columns(value));
        for tile in tiles(heads.height(), TILE_QUERIES) {
            let mut scores = scratch.scores.shaped(tile.len(), tile.end);
            let queries = left.pack(products, heads.part(tile.clone(), query.clone()));
            products.multiply(queries, scratch.keys_transposed.columns(0..tile.end), scores.view_mut());
            dispatch!(
                self.path(),
                causal_softmax(scores.view_mut(), self.score_scale(), &mut softmaxes[tile.clone()])
            );
            let (weights, values) = (left.pack(products, scores.view()), scratch.values.rows(0..tile.end));
            products.multiply(weights, values, heads.part_mut(tile, attended.clone()));
        }
        dispatch!(self.path(), normalise(heads.columns_mut(attended), softmaxes));
    }

    /// Fills the gradients of one head's queries, keys and values from that of its result.
    fn attend_backward(
        &self,
        head: usize,
        heads: View,
        mut d_heads: ViewMut,
        softmaxes: &[Softmax],
        scratch: &mut HeadScratch,
    ) {
        let (products, [query, key, value, attended]) = (self.products_within_heads(), self.columns_of(head));
        let HeadScratch { factors, keys, keys_transposed, values, d_results, .. } = scratch;
        let Factors { left, inputs: queries, d_outputs: by_key } = factors;
        keys.pack(products, heads.columns(key.clone()));
        keys_transposed.pack_transposed(products, heads.columns(key.clone()));
        values.pack_transposed(products, heads.columns(value.clone()));
        // The last tile sees every key, so it can start all of their sums.
        for tile in tiles(heads.height(), TILE_QUERIES).rev() {
            let (seen, resume) = (0..tile.end, tile.end < heads.height());
            let (mut scores, mut d_scores) =
                (scratch.scores.shaped(tile.len(), tile.end), scratch.d_scores.shaped(tile.len(), tile.end));
            let tile_queries = left.pack_both(products, heads.part(tile.clone(), query.clone()), queries);
            products.multiply(tile_queries, keys_transposed.columns(seen.clone()), scores.view_mut());
            let tile_d_results =
                left.pack_both(products, d_heads.part(tile.clone(), attended.clone()), d_results);
            products.multiply(tile_d_results, values.columns(seen.clone()), d_scores.view_mut());
            let (softmaxes, scale) = (&softmaxes[tile.clone()], self.score_scale());
            dispatch!(
                self.path(),
                causal_softmax_backward(scores.view_mut(), d_scores.view_mut(), scale, softmaxes)
            );

            let d_values = d_heads.part_mut(seen.clone(), value.clone());
            products.accumulate(
                by_key.pack(products, scores.view()).transposed(),
                d_results.all(),
                d_values,
                resume,
            );
            let by_query = left.pack_both(products, d_scores.view(), by_key);
            products.multiply(by_query, keys.rows(seen.clone()), d_heads.part_mut(tile, query.clone()));
            products.accumulate(
                by_key.transposed(),
                queries.all(),
                d_heads.part_mut(seen, key.clone()),
                resume,
            );
        }
    }
}

/// Turns a tile's scores into weights that are not yet divided by their total. The last row sees every key.
#[inline(always)]
fn causal_softmax<V: Vector>(mut scores: ViewMut, scale: f32, softmaxes: &mut [Softmax]) {
    let first_seen = scores.width() - scores.height() + 1;
    for (row, softmax) in softmaxes.iter_mut().enumerate() {
        let (largest, total) =
            softmax::exponentiate::<V>(scores.row_lines_mut(row), first_seen + row, scale * LOG2_E);
        *softmax = Softmax { largest, per_total: 1.0 / total };
    }
}

#[inline(always)]
fn normalise<V: Vector>(mut results: ViewMut, softmaxes: &[Softmax]) {
    for (row, softmax) in softmaxes.iter().enumerate() {
        let result = results.row_mut(row);
        for_lanes!(result.len(), |at| {
            (V::read(result, at) * V::splat(softmax.per_total)).write(result, at);
        });
    }
}

/// Turns `scores` into probabilities, and the probabilities' gradient into the scores'.
#[inline(always)]
fn causal_softmax_backward<V: Vector>(
    mut scores: ViewMut,
    mut d_scores: ViewMut,
    scale: f32,
    softmaxes: &[Softmax],
) {
    let (first_seen, zero) = (scores.width() - scores.height() + 1, V::splat(0.0));
    for (row, softmax) in softmaxes.iter().enumerate() {
        let (lines, d_lines) = (scores.row_lines_mut(row), d_scores.row_lines_mut(row));
        let (mut seen, mut mean) = (first_seen + row, zero);
        for (line, d_line) in lines.iter_mut().zip(&*d_lines) {
            let weight = ((V::load(line) - V::splat(softmax.largest)) * V::splat(scale * LOG2_E)).exp2();
            let probability = (weight * V::splat(softmax.per_total)).first_or(seen, zero);
            mean = probability.mul_add(V::load(d_line).first_or(seen, zero), mean);
            probability.store(line);
            seen = seen.saturating_sub(LANES);
        }
        // FlashAttention takes this mean from the rounded result, and its rows then fail to add up to zero.
        let mean = V::splat(mean.sum());
        for (line, d_line) in lines.iter().zip(d_lines) {
            (V::load(line) * (V::load(d_line) - mean) * V::splat(scale)).store(d_line);
        }
    }
}
