//! The last norm, the projection to the vocabulary and cross-entropy, fused with their backward pass.
//!
//! Logits exist for one tile of tokens and one block of words at a time, and never leave the cache. As in
//! FlashAttention, each block is exponentiated relative to its own largest logit, and corrected once all are known.
//! Only those exponentials wait for the backward pass, for one *band* of tokens at a time, so their memory is bounded.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use trimtab_model::{BAND_LOGITS_MAX, IGNORED_TARGET, UnitGradient, preemption_point};
use trimtab_numerics::{
    Left, Matrix, Right, SPAN, SavedMatrix, Vector, View, ViewMut, dispatch, for_lanes, math, tiles,
};

use super::linear::{Place, Run, TILE_ROWS, add_weight_gradient};
use super::{norm, softmax};
use crate::model::Model;
use crate::weights::HeadWeights;

/// Part of the numerics: words that share a largest logit.
const BLOCK_WORDS: usize = 2 * SPAN;
/// A head of at most this many weights stays in the cache.
const CACHED_WEIGHTS: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Scratch {
    band: Band,
    tile: Matrix,
    left: Left,
    normed_columns: Right,
    d_logit_columns: Right,
    d_normed: Matrix,
    d_rows: Matrix,
    /// One for each block of words, or one for all if there is only one band.
    d_weights: Vec<Matrix>,
    d_norm_weight: Matrix,
}

/// A band of tokens after the forward pass.
#[derive(Default)]
struct Band {
    normed: Matrix,
    normed_rows: Left,
    /// `[block, token, word]`.
    exponentials: SavedMatrix,
    /// `[block, token]`: each block's largest logit, and then what turns its exponentials into probabilities.
    factors: Matrix,
    /// `[block, token]`: the sum of each block's exponentials.
    totals: Matrix,
    /// Each target's logit, and then its gradient.
    targets_t: Vec<f32>,
}

impl Model {
    /// Each token's loss, for evaluation.
    pub fn head_losses(
        &self,
        weights: &HeadWeights,
        hidden_td: &[f32],
        targets_t: &[u32],
        scratch: &mut Scratch,
    ) -> Vec<f32> {
        let (hidden, band_rows) = (self.config.hidden, self.band_rows(targets_t.len()));
        let bands = hidden_td.chunks(band_rows * hidden).zip(targets_t.chunks(band_rows));
        bands.flat_map(|(rows, targets)| self.band_forward(weights, rows, targets, false, scratch)).collect()
    }

    /// Turns `hidden_td` into its gradient, and returns each token's loss.
    pub fn head_backward(
        &self,
        weights: &HeadWeights,
        hidden_td: &mut [f32],
        targets_t: &[u32],
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) -> Vec<f32> {
        let (hidden, band_rows, mut losses) =
            (self.config.hidden, self.band_rows(targets_t.len()), Vec::new());
        assert_eq!(hidden_td.len(), targets_t.len() * hidden);
        scratch.d_norm_weight.zeroed(1, hidden);
        let bands = hidden_td.chunks_mut(band_rows * hidden).zip(targets_t.chunks(band_rows));
        for (index, (rows, targets)) in bands.enumerate() {
            losses.extend(self.band_forward(weights, rows, targets, true, scratch));
            let run = Run::new(index, targets_t.len().div_ceil(band_rows));
            self.band_backward(weights, targets, run, gradient, scratch);
            let (d_normed, d_rows) =
                (scratch.d_normed.shaped(targets.len(), hidden), scratch.d_rows.flat(rows.len()));
            let mut d_weight = scratch.d_norm_weight.shaped(1, hidden);
            d_rows.fill(0.0);
            dispatch!(
                self.path(),
                norm::backward(weights.norm, rows, d_normed.view(), d_rows, d_weight.row_mut(0))
            );
            rows.copy_from_slice(d_rows);
        }
        let mut d_norm_weight = scratch.d_norm_weight.shaped(1, hidden);
        d_norm_weight.row_mut(0).iter_mut().for_each(|it| *it /= self.config.logits_scaling as f32);
        gradient.add(self.config.moe_layers(), self.layout.head_norm, hidden, d_norm_weight.view());
        losses
    }

    /// All of `[t, vocab]`, for tests and tools.
    pub fn logits(&self, weights: &HeadWeights, hidden_td: &[f32], scratch: &mut Scratch) -> Vec<f32> {
        let mut logits = vec![0.0; hidden_td.len() / self.config.hidden * self.vocab];
        self.norm_band(weights, hidden_td, &mut scratch.band);
        let (normed, head) = (scratch.band.normed_rows.all(), weights.head.forward.all());
        self.products.multiply(normed, head, ViewMut::new(&mut logits, self.vocab));
        logits
    }

    /// How many of `rows` to take at once. While the weights fit in the cache, the exponentials should too. Beyond that
    /// each band reads the weights from memory, so the bands are few.
    fn band_rows(&self, rows: usize) -> usize {
        if self.vocab * self.config.hidden <= CACHED_WEIGHTS {
            return TILE_ROWS;
        }
        let bands = (rows * self.vocab).div_ceil(BAND_LOGITS_MAX).max(1);
        rows.div_ceil(bands).max(1).next_multiple_of(TILE_ROWS)
    }

    fn norm_band(&self, weights: &HeadWeights, rows: &[f32], band: &mut Band) {
        let mut normed = band.normed.shaped(rows.len() / self.config.hidden, self.config.hidden);
        dispatch!(self.path(), norm::forward(weights.norm, rows, normed.view_mut()));
        band.normed_rows.pack(self.products, normed.view());
    }

    /// Fills `scratch.band`, and returns each token's loss.
    fn band_forward(
        &self,
        weights: &HeadWeights,
        rows: &[f32],
        targets: &[u32],
        training: bool,
        Scratch { band, tile, .. }: &mut Scratch,
    ) -> Vec<f32> {
        let (tokens, blocks) = (targets.len(), self.vocab.div_ceil(BLOCK_WORDS));
        assert!(targets.iter().all(|&target| (target as usize) < self.vocab || target == IGNORED_TARGET));
        self.norm_band(weights, rows, band);
        band.exponentials.reshape(
            self.precision,
            if training { blocks * tokens } else { 0 },
            BLOCK_WORDS.min(self.vocab),
        );
        band.targets_t.resize(tokens, 0.0);
        let (mut factors, mut totals) =
            (band.factors.shaped(blocks, tokens), band.totals.shaped(blocks, tokens));
        for (block, words) in tiles(self.vocab, BLOCK_WORDS).enumerate() {
            for rows in tiles(tokens, TILE_ROWS) {
                preemption_point();
                let (mut logits, head) =
                    (tile.shaped(rows.len(), words.len()), weights.head.forward.columns(words.clone()));
                self.products.multiply(band.normed_rows.rows(rows.clone()), head, logits.view_mut());
                for (row, column) in targets_among(&targets[rows.clone()], &words) {
                    band.targets_t[rows.start + row] = logits.row(row)[column];
                }
                let (largest, totals) =
                    (&mut factors.row_mut(block)[rows.clone()], &mut totals.row_mut(block)[rows.clone()]);
                dispatch!(self.path(), exponentiate(logits.view_mut(), largest, totals));
                if training {
                    band.exponentials.write(self.path(), block * tokens + rows.start, logits.view());
                }
            }
        }
        let (mut largest_t, mut total_t) = (vec![0.0; tokens], vec![0.0; tokens]);
        dispatch!(self.path(), join_blocks(factors.view_mut(), totals.view(), &mut largest_t, &mut total_t));
        let loss = |token: usize| {
            if targets[token] == IGNORED_TARGET {
                (0..blocks).for_each(|block| factors.row_mut(block)[token] = 0.0);
                return 0.0;
            }
            let log_total = math::ln(total_t[token].into());
            let loss = f64::from(largest_t[token] - band.targets_t[token]) + log_total;
            // The z-loss, `z_loss * logsumexp^2`, adds a multiple of the probabilities to the gradient. It is not reported.
            let mut gain = 1.0;
            if self.z_loss > 0.0 {
                gain += 2.0 * self.z_loss * (f64::from(largest_t[token]) + log_total);
                (0..blocks).for_each(|block| factors.row_mut(block)[token] *= gain as f32);
            }
            // Taken from a rounded probability near 1, this would lose all of its digits.
            band.targets_t[token] = (gain * math::exp(-loss) - 1.0) as f32;
            loss as f32
        };
        (0..tokens).map(loss).collect()
    }

    /// Writes `scratch.d_normed`, and adds the band's part of the head's gradient.
    fn band_backward(
        &self,
        weights: &HeadWeights,
        targets: &[u32],
        run: Run,
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) {
        let Scratch { band, tile, left, normed_columns, d_logit_columns, d_normed, d_weights, .. } = scratch;
        let (products, hidden, tokens) = (self.products, self.config.hidden, targets.len());
        let blocks = self.vocab.div_ceil(BLOCK_WORDS);
        let (factors, mut d_normed) = (band.factors.shaped(blocks, tokens), d_normed.shaped(tokens, hidden));
        normed_columns.pack(products, band.normed.shaped(tokens, hidden).view());
        d_weights.resize_with(blocks, Matrix::default);
        for (block, words) in tiles(self.vocab, BLOCK_WORDS).enumerate() {
            d_logit_columns.reshape(products, tokens, words.len());
            for rows in tiles(tokens, TILE_ROWS) {
                preemption_point();
                let (mut d_logits, factors) =
                    (tile.shaped(rows.len(), words.len()), &factors.row(block)[rows.clone()]);
                band.exponentials.read_scaled(
                    self.path(),
                    block * tokens + rows.start,
                    factors,
                    d_logits.view_mut(),
                );
                for (row, column) in targets_among(&targets[rows.clone()], &words) {
                    d_logits.row_mut(row)[column] = band.targets_t[rows.start + row];
                }
                let d_logits = left.pack_beside(products, d_logits.view(), d_logit_columns, rows.start);
                products.accumulate(
                    d_logits,
                    weights.head.backward.rows(words.clone()),
                    d_normed.rows_mut(rows),
                    block > 0,
                );
            }
            let sum = &mut d_weights[if run.first && run.last { 0 } else { block }];
            let place = Place {
                vector: self.layout.head.0,
                offset: self.layout.head.1 + words.start * hidden,
                stride: hidden,
            };
            add_weight_gradient(products, [d_logit_columns, normed_columns], (run, sum), place, gradient);
        }
    }
}

/// The row and the column of each target that is one of `words`.
fn targets_among(targets: &[u32], words: &Range<usize>) -> impl Iterator<Item = (usize, usize)> {
    let columns = targets.iter().map(|&target| (target as usize).wrapping_sub(words.start));
    columns.enumerate().filter(|(_, column)| *column < words.len())
}

#[inline(always)]
fn exponentiate<V: Vector>(mut logits: ViewMut, largest: &mut [f32], totals: &mut [f32]) {
    let words = logits.width();
    for (row, (largest, total)) in largest.iter_mut().zip(totals).enumerate() {
        (*largest, *total) = softmax::exponentiate::<V>(logits.row_lines_mut(row), words, LOG2_E);
    }
}

/// Finds each token's largest logit and its sum of exponentials relative to that, and turns each block's largest
/// logit in `factors` into the factor of its exponentials.
#[inline(always)]
fn join_blocks<V: Vector>(mut factors: ViewMut, totals: View, largest_t: &mut [f32], total_t: &mut [f32]) {
    for_lanes!(factors.width(), |at| {
        let (mut largest, mut total) = (V::splat(f32::NEG_INFINITY), V::splat(0.0));
        for block in 0..factors.height() {
            largest = largest.max(V::read(factors.row(block), at));
        }
        for block in 0..factors.height() {
            let factor = ((V::read(factors.row(block), at) - largest) * V::splat(LOG2_E)).exp2();
            total = factor.mul_add(V::read(totals.row(block), at), total);
            factor.write(factors.row_mut(block), at);
        }
        for block in 0..factors.height() {
            (V::read(factors.row(block), at) / total).write(factors.row_mut(block), at);
        }
        largest.write(largest_t, at);
        total.write(total_t, at);
    });
}
