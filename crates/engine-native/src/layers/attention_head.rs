//! One head of causal attention over one sequence.
//!
//! Scores exist for one tile of queries at a time, against only the keys that the tile may see. The backward pass
//! recomputes them.
//!
//! Heads must be taken in order: those that share a key and value head also share its packed copy and its gradient in the
//! scratch.
//!
//! A product that sums along a wide head takes the model's usual factors. One that sums over tokens never takes integers,
//! because a scale shared along the keys would let a later token touch an earlier one's bits.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use trimtab_model::preemption_point;
use trimtab_numerics::{LANES, Left, Matrix, Products, Right, Vector, ViewMut, dispatch, for_lanes, tiles};

use super::heads::{Heads, Part};
use super::linear::Run;
use super::{rope, softmax};
use crate::model::Model;

const TILE_QUERIES: usize = 32;
const NARROW_HEAD: usize = 32;

/// What turns a query's scores into its probabilities again.
#[derive(Clone, Copy, Default)]
pub(super) struct Softmax {
    largest: f32,
    per_total: f32,
}

#[derive(Default)]
pub(super) struct HeadScratch {
    rows: Matrix,
    left: Left,
    keys: Right,
    keys_transposed: Right,
    values: Right,
    queries: Right,
    d_results: Right,
    by_key: Right,
    scores: Matrix,
    d_scores: Matrix,
    d_keys: Matrix,
    d_values: Matrix,
}

impl Model {
    /// Scaling integers costs more than a narrow head's few terms save.
    fn products_along_head(&self) -> Products {
        if self.config.head_dim() > NARROW_HEAD { self.products } else { self.products_over_tokens() }
    }

    fn products_over_tokens(&self) -> Products {
        Products { rounding: self.precision.rounding_by_value(), ..self.products }
    }

    /// The key and value head of a query head, and its place among the query heads that share that.
    fn group_of(&self, head: usize) -> (usize, Run) {
        let size = self.config.heads / self.config.kv_heads();
        (head / size, Run::new(head % size, size))
    }

    fn read_head<'a>(
        &self,
        heads: &Heads,
        part: Part,
        head: usize,
        positions: Range<usize>,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        heads.read(self, part, head..head + 1, positions, room)
    }

    /// Writes one head's results from its queries, keys and values.
    pub(super) fn attend(
        &self,
        head: usize,
        heads: &mut Heads,
        softmaxes: &mut [Softmax],
        first_keys: &[u32],
        scratch: &mut HeadScratch,
    ) {
        let HeadScratch { rows, left, keys_transposed, values, scores, .. } = scratch;
        let (along_head, over_tokens, seq_len) =
            (self.products_along_head(), self.products_over_tokens(), softmaxes.len());
        let (kv_head, run) = self.group_of(head);
        if run.first {
            keys_transposed.pack_transposed(
                along_head,
                self.read_head(heads, Part::Key, kv_head, 0..seq_len, rows).view(),
            );
            values.pack(over_tokens, self.read_head(heads, Part::Value, kv_head, 0..seq_len, rows).view());
        }
        for tile in tiles(seq_len, TILE_QUERIES) {
            preemption_point();
            let first_keys = first_keys.get(tile.clone()).unwrap_or_default();
            let (mut scores, softmaxes) = (scores.shaped(tile.len(), tile.end), &mut softmaxes[tile.clone()]);
            let query_rows = self.read_head(heads, Part::Query, head, tile.clone(), rows);
            along_head.multiply(
                left.pack(along_head, query_rows.view()),
                keys_transposed.columns(0..tile.end),
                scores.view_mut(),
            );
            dispatch!(
                self.path(),
                causal_softmax(scores.view_mut(), self.config.score_scale(), softmaxes, first_keys)
            );
            let mut rows = rows.shaped(tile.len(), self.config.value_head_dim());
            over_tokens.multiply(
                left.pack(over_tokens, scores.view()),
                values.rows(0..tile.end),
                rows.view_mut(),
            );
            dispatch!(self.path(), normalise(rows.view_mut(), softmaxes));
            heads.write(self, Part::Result, head, tile.start, rows.view());
        }
    }

    /// Writes the gradients of one head's queries, keys and values, as they were before RoPE, from that of its results.
    pub(super) fn attend_backward(
        &self,
        head: usize,
        heads: &Heads,
        d_heads: &mut Heads,
        softmaxes: &[Softmax],
        first_keys: &[u32],
        scratch: &mut HeadScratch,
    ) {
        let HeadScratch { rows, left, keys, keys_transposed, values, queries, d_results, by_key, .. } =
            scratch;
        let (along_head, over_tokens, seq_len) =
            (self.products_along_head(), self.products_over_tokens(), softmaxes.len());
        let (kv_head, run) = self.group_of(head);
        if run.first {
            let key_rows = self.read_head(heads, Part::Key, kv_head, 0..seq_len, rows);
            keys.pack(over_tokens, key_rows.view());
            keys_transposed.pack_transposed(along_head, key_rows.view());
            values.pack_transposed(
                along_head,
                self.read_head(heads, Part::Value, kv_head, 0..seq_len, rows).view(),
            );
            scratch.d_keys.zeroed(seq_len, self.config.head_dim());
            scratch.d_values.zeroed(seq_len, self.config.value_head_dim());
        }
        let mut d_keys = scratch.d_keys.shaped(seq_len, self.config.head_dim());
        let mut d_values = scratch.d_values.shaped(seq_len, self.config.value_head_dim());
        for tile in tiles(seq_len, TILE_QUERIES) {
            preemption_point();
            let (seen, first_keys) = (0..tile.end, first_keys.get(tile.clone()).unwrap_or_default());
            let [mut scores, mut d_scores] = [&mut scratch.scores, &mut scratch.d_scores]
                .map(|matrix| matrix.shaped(tile.len(), tile.end));
            let query_rows = self.read_head(heads, Part::Query, head, tile.clone(), rows);
            queries.pack(over_tokens, query_rows.view());
            along_head.multiply(
                left.pack(along_head, query_rows.view()),
                keys_transposed.columns(seen.clone()),
                scores.view_mut(),
            );
            let d_rows = self.read_head(d_heads, Part::Result, head, tile.clone(), rows);
            d_results.pack(over_tokens, d_rows.view());
            along_head.multiply(
                left.pack(along_head, d_rows.view()),
                values.columns(seen.clone()),
                d_scores.view_mut(),
            );
            let (softmaxes, scale) = (&softmaxes[tile.clone()], self.config.score_scale());
            dispatch!(
                self.path(),
                causal_softmax_backward(scores.view_mut(), d_scores.view_mut(), scale, softmaxes, first_keys)
            );

            let probabilities = by_key.pack(over_tokens, scores.view()).transposed();
            over_tokens.multiply_add(probabilities, d_results.all(), d_values.rows_mut(seen.clone()));
            let by_query = left.pack_both(over_tokens, d_scores.view(), by_key);
            let mut d_rows = rows.shaped(tile.len(), self.config.head_dim());
            over_tokens.multiply(by_query, keys.rows(seen.clone()), d_rows.view_mut());
            over_tokens.multiply_add(by_key.transposed(), queries.all(), d_keys.rows_mut(seen));
            dispatch!(self.path(), rope::turn(&self.rope, tile.start, d_rows.view_mut(), -1.0));
            d_heads.write(self, Part::Query, head, tile.start, d_rows.view());
        }
        if run.last {
            dispatch!(self.path(), rope::turn(&self.rope, 0, d_keys.view_mut(), -1.0));
            d_heads.write(self, Part::Key, kv_head, 0, d_keys.view());
            d_heads.write(self, Part::Value, kv_head, 0, d_values.view());
        }
    }
}

/// Turns a tile's scores into weights that are not yet divided by their total. The last row is the last key's
/// position. A row sees no key before its entry in `first_keys`, if that has any.
#[inline(always)]
fn causal_softmax<V: Vector>(mut scores: ViewMut, scale: f32, softmaxes: &mut [Softmax], first_keys: &[u32]) {
    let first_seen = scores.width() - scores.height() + 1;
    for (row, softmax) in softmaxes.iter_mut().enumerate() {
        let (end, masked) = (first_seen + row, first_keys.get(row).map_or(0, |&key| key as usize));
        // The keys that are seen move to the front and back again, so that the masked ones touch no bit.
        if masked > 0 {
            scores.row_mut(row).copy_within(masked..end, 0);
        }
        let (largest, total) =
            softmax::exponentiate::<V>(scores.row_lines_mut(row), end - masked, scale * LOG2_E);
        if masked > 0 {
            scores.row_mut(row).copy_within(0..end - masked, masked);
            scores.row_mut(row)[..masked].fill(0.0);
        }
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
    first_keys: &[u32],
) {
    let (first_seen, zero) = (scores.width() - scores.height() + 1, V::splat(0.0));
    // With these values, masked keys stay finite and add nothing to a row's mean.
    for (row, &masked) in first_keys.iter().enumerate() {
        scores.row_mut(row)[..masked as usize].fill(softmaxes[row].largest);
        d_scores.row_mut(row)[..masked as usize].fill(0.0);
    }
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
    for (row, &masked) in first_keys.iter().enumerate() {
        scores.row_mut(row)[..masked as usize].fill(0.0);
        d_scores.row_mut(row)[..masked as usize].fill(0.0);
    }
}
