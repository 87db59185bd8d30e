//! The last norm, the projection to the vocabulary and cross-entropy, fused with their backward pass.
//!
//! Logits exist for one *band* of rows at a time, so their memory is bounded. Sums go tile by tile in the order of the
//! rows, so the size of a band changes no bit.

use std::f32::consts::LOG2_E;

use trimtab_engine::{IGNORED_TARGET, UnitGradient};
use trimtab_numerics::{LANES, Matrix, Vector, ViewMut, dispatch, math, tiles};

use super::{Factors, norm, softmax};
use crate::model::Model;
use crate::weights::HeadWeights;

const TILE_ROWS: usize = 64;
/// Words of the vocabulary whose gradient is packed and used while it is in the cache.
const CHUNK_WORDS: usize = 128;
/// Words whose weights stay in the cache while a band's tiles are projected on them.
const PROJECTED_WORDS: usize = 512;
const CACHED_WEIGHTS: usize = 1 << 18;
/// 128 MB, give or take a tile.
const BAND_LOGITS_MAX: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Scratch {
    factors: Factors,
    normed: Matrix,
    logits: Matrix,
    d_normed: Matrix,
    d_rows: Matrix,
    d_weight: Matrix,
    d_norm_weight: Matrix,
}

/// Logits and, if they take several bands, the head's gradient, for a token chunk of about a thousand tokens.
pub(crate) fn head_scratch_bytes_per_token(vocab: usize, hidden: usize) -> usize {
    const TOKENS: usize = 1024;
    let values =
        if vocab * TOKENS <= BAND_LOGITS_MAX { vocab } else { (BAND_LOGITS_MAX + vocab * hidden) / TOKENS };
    values * size_of::<f32>()
}

impl Model {
    /// Turns `hidden_td` into its gradient, and returns each token's loss.
    pub fn head_backward(
        &self,
        weights: &HeadWeights,
        hidden_td: &mut [f32],
        targets: &[u32],
        gradient: &mut UnitGradient,
        head: &mut Scratch,
    ) -> Vec<f32> {
        let (hidden, band_rows, mut losses) = (self.config.hidden, self.band_rows(targets.len()), Vec::new());
        assert_eq!(hidden_td.len(), targets.len() * hidden);
        head.d_norm_weight.zeroed(1, hidden);
        for band in tiles(targets.len(), band_rows) {
            let rows = &mut hidden_td[band.start * hidden..band.end * hidden];
            let mut logits = head.logits.shaped(band.len(), self.vocab);
            self.project(
                weights,
                rows,
                head.normed.shaped(band.len(), hidden),
                logits.view_mut(),
                &mut head.factors,
            );
            self.cross_entropy(logits, &targets[band.clone()], &mut losses);
            let last = band.end == targets.len();
            self.project_backward(weights, band.len(), band.start == 0, last.then_some(&mut *gradient), head);

            let (norm_weight, d_rows) = (&weights.norm, head.d_rows.flat(rows.len()));
            let (d_normed, mut d_norm_weight) =
                (head.d_normed.shaped(band.len(), hidden), head.d_norm_weight.shaped(1, hidden));
            d_rows.fill(0.0);
            dispatch!(
                self.path(),
                norm::backward(norm_weight, rows, d_normed.view(), d_rows, d_norm_weight.row_mut(0))
            );
            rows.copy_from_slice(d_rows);
            if last {
                gradient.add(self.config.layers, self.layout.head_norm, hidden, d_norm_weight.view());
            }
        }
        losses
    }

    /// From a band's `normed` and `logits`, which hold their gradient, writes `d_normed` and adds to `d_weight`.
    /// The last band is given `gradient`, and moves each chunk of `d_weight` there while it is in the cache.
    fn project_backward(
        &self,
        weights: &HeadWeights,
        rows: usize,
        first: bool,
        mut gradient: Option<&mut UnitGradient>,
        Scratch { factors, normed, logits, d_normed, d_weight, .. }: &mut Scratch,
    ) {
        let (products, hidden, only_band) = (self.products, self.config.hidden, first && gradient.is_some());
        let (d_logits, mut d_normed) = (logits.shaped(rows, self.vocab), d_normed.shaped(rows, hidden));
        let mut d_weight = d_weight.shaped(if only_band { CHUNK_WORDS } else { self.vocab }, hidden);
        factors.inputs.pack(products, normed.shaped(rows, hidden).view());
        for words in tiles(self.vocab, CHUNK_WORDS) {
            let mut d_weight = d_weight.rows_mut(if only_band { 0..words.len() } else { words.clone() });
            let (head, d_logits) =
                (weights.head.backward.rows(words.clone()), d_logits.columns(words.clone()));
            for tile in tiles(rows, TILE_ROWS) {
                let left =
                    factors.left.pack_both(products, d_logits.rows(tile.clone()), &mut factors.d_outputs);
                products.accumulate(left, head, d_normed.rows_mut(tile.clone()), words.start > 0);
                let (resume, inputs) = (!first || tile.start > 0, factors.inputs.rows(tile));
                products.accumulate(factors.d_outputs.transposed(), inputs, d_weight.view_mut(), resume);
            }
            if let Some(gradient) = &mut gradient {
                gradient.add(
                    self.config.layers,
                    self.layout.head + words.start * hidden,
                    hidden,
                    d_weight.view(),
                );
            }
        }
    }

    /// How many of `rows` to take at once. While the weights fit in the cache, the logits should too. Beyond that
    /// each band reads the weights from memory, so the bands are few.
    fn band_rows(&self, rows: usize) -> usize {
        if self.vocab * self.config.hidden <= CACHED_WEIGHTS {
            return TILE_ROWS;
        }
        let bands = (rows * self.vocab).div_ceil(BAND_LOGITS_MAX).max(1);
        rows.div_ceil(bands).max(1).next_multiple_of(TILE_ROWS)
    }

    /// Each token's loss, for evaluation.
    pub fn head_losses(
        &self,
        weights: &HeadWeights,
        hidden_td: &[f32],
        targets: &[u32],
        scratch: &mut Scratch,
    ) -> Vec<f32> {
        let (hidden, band_rows, mut losses) = (self.config.hidden, self.band_rows(targets.len()), Vec::new());
        assert_eq!(hidden_td.len(), targets.len() * hidden);
        let Scratch { factors, normed, logits, .. } = scratch;
        for (rows, targets) in hidden_td.chunks(band_rows * hidden).zip(targets.chunks(band_rows)) {
            let mut logits = logits.shaped(targets.len(), self.vocab);
            self.project(weights, rows, normed.shaped(targets.len(), hidden), logits.view_mut(), factors);
            self.cross_entropy(logits, targets, &mut losses);
        }
        losses
    }

    /// All of `[tokens, vocab]`, for tests and tools.
    pub fn logits(&self, weights: &HeadWeights, hidden_td: &[f32], scratch: &mut Scratch) -> Vec<f32> {
        let (tokens, Scratch { factors, normed, .. }) = (hidden_td.len() / self.config.hidden, scratch);
        let mut logits = vec![0.0; tokens * self.vocab];
        self.project(
            weights,
            hidden_td,
            normed.shaped(tokens, self.config.hidden),
            ViewMut::new(&mut logits, self.vocab),
            factors,
        );
        logits
    }

    fn project(
        &self,
        weights: &HeadWeights,
        rows: &[f32],
        mut normed: ViewMut,
        mut logits: ViewMut,
        factors: &mut Factors,
    ) {
        dispatch!(self.path(), norm::forward(&weights.norm, rows, normed.view_mut()));
        factors.left.pack(self.products, normed.view());
        for words in tiles(self.vocab, PROJECTED_WORDS) {
            for tile in tiles(normed.height(), TILE_ROWS) {
                let (left, head) =
                    (factors.left.rows(tile.clone()), weights.head.forward.columns(words.clone()));
                self.products.multiply(left, head, logits.part_mut(tile, words.clone()));
            }
        }
    }

    /// Turns `logits` into their gradient, and appends each token's loss.
    fn cross_entropy(&self, mut logits: ViewMut, targets: &[u32], losses: &mut Vec<f32>) {
        for (row, &target) in targets.iter().enumerate() {
            losses.push(if target == IGNORED_TARGET {
                logits.row_mut(row).fill(0.0);
                0.0
            } else {
                dispatch!(self.path(), cross_entropy(logits.row_lines_mut(row), self.vocab, target as usize))
            });
        }
    }
}

#[inline(always)]
fn cross_entropy<V: Vector>(logits: &mut [[f32; LANES]], vocab: usize, target: usize) -> f32 {
    let target_logit = logits.as_flattened()[..vocab][target];
    let (largest, total) = softmax::exponentiate::<V>(logits, vocab, LOG2_E);
    for line in &mut *logits {
        (V::load(line) * V::splat(1.0 / total)).store(line);
    }
    logits.as_flattened_mut()[target] -= 1.0;
    largest - target_logit + math::ln(total.into()) as f32
}
