//! The last norm, the projection to the vocabulary and cross-entropy, fused with their backward pass.
//!
//! Logits exist for one *band* of rows at a time, so their memory is bounded. Sums go tile by tile in the order of the
//! rows, so the size of a band changes no bit.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use trimtab_numerics::{LANES, Matrix, Vector, View, ViewMut, dispatch, math, tiles};

use super::{Factors, norm, softmax};
use crate::gradient::Sums;
use crate::{DenseWeights, Model, OutOfRange};

const TILE_ROWS: usize = 64;
/// Words of the vocabulary whose gradient is packed and used while it is in the cache.
const CHUNK_WORDS: usize = 128;
/// Words whose weights stay in the cache while a band's tiles are projected on them.
const PROJECTED_WORDS: usize = 512;
const CACHED_WEIGHTS: usize = 1 << 18;
/// 128 MB, give or take a tile.
const BAND_LOGITS_MAX: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Scratch {
    factors: Factors,
    normed: Matrix,
    logits: Matrix,
    d_normed: Matrix,
    d_weight: Matrix,
    d_norm_weight: Matrix,
}

impl Model {
    /// Turns a pack's `stream` into its gradient, and returns the fixed-point sum of its tokens' losses.
    pub fn head_backward(
        &self,
        weights: &DenseWeights,
        stream: &mut [f32],
        targets: &[u32],
        gradient: &mut [i64],
        scratch: &mut super::Scratch,
    ) -> Result<i64, OutOfRange> {
        let (hidden, band_rows, mut loss) = (self.config.hidden, self.band_rows(targets.len()), 0);
        assert_eq!(stream.len(), targets.len() * hidden);
        let (mut sums, head) = (self.dense_sums(gradient, targets.len()), &mut scratch.head);
        head.d_norm_weight.zeroed(1, hidden);
        for band in tiles(targets.len(), band_rows) {
            let rows = &mut stream[band.start * hidden..band.end * hidden];
            let mut logits = head.logits.shaped(band.len(), self.vocab);
            self.project(
                weights,
                rows,
                head.normed.shaped(band.len(), hidden),
                logits.view_mut(),
                &mut head.factors,
            );
            loss += self.cross_entropy(logits, &targets[band.clone()])?;
            let last = band.end == targets.len();
            self.project_backward(weights, band.len(), band.start == 0, last.then_some(&mut sums), head)?;

            let (norm_weight, d_rows) =
                (weights.row_at(self.offsets.head_norm), scratch.d_normed.flat(rows.len()));
            let (d_normed, mut d_norm_weight) =
                (head.d_normed.shaped(band.len(), hidden), head.d_norm_weight.shaped(1, hidden));
            d_rows.fill(0.0);
            dispatch!(
                self.path(),
                norm::backward(norm_weight, rows, d_normed.view(), d_rows, d_norm_weight.row_mut(0))
            );
            rows.copy_from_slice(d_rows);
            if last {
                sums.add(self.offsets.head_norm, d_norm_weight.view())?;
            }
        }
        Ok(loss)
    }

    /// From a band's `normed` and `logits`, which hold their gradient, writes `d_normed` and adds to `d_weight`.
    /// The last band is given `sums`, and moves each chunk of `d_weight` there while it is in the cache.
    fn project_backward(
        &self,
        weights: &DenseWeights,
        rows: usize,
        first: bool,
        mut sums: Option<&mut Sums>,
        Scratch { factors, normed, logits, d_normed, d_weight, .. }: &mut Scratch,
    ) -> Result<(), OutOfRange> {
        let (products, hidden, only_band) = (self.products, self.config.hidden, first && sums.is_some());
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
            if let Some(sums) = &mut sums {
                sums.add(self.offsets.head + words.start * hidden, d_weight.view())?;
            }
        }
        Ok(())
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

    /// Writes the fixed-point sum of losses of each sequence, for evaluation.
    pub fn head_losses(
        &self,
        weights: &DenseWeights,
        stream: &[f32],
        targets: &[u32],
        losses: &mut [i64],
        scratch: &mut super::Scratch,
    ) -> Result<(), OutOfRange> {
        let (hidden, seq_len) = (self.config.hidden, self.config.seq_len);
        assert!(stream.len() == targets.len() * hidden && targets.len() == losses.len() * seq_len);
        let Scratch { factors, normed, logits, .. } = &mut scratch.head;
        for ((rows, targets), loss) in
            stream.chunks(seq_len * hidden).zip(targets.chunks(seq_len)).zip(losses)
        {
            *loss = 0;
            let band_rows = self.band_rows(seq_len);
            for (rows, targets) in rows.chunks(band_rows * hidden).zip(targets.chunks(band_rows)) {
                let mut logits = logits.shaped(targets.len(), self.vocab);
                self.project(weights, rows, normed.shaped(targets.len(), hidden), logits.view_mut(), factors);
                *loss += self.cross_entropy(logits, targets)?;
            }
        }
        Ok(())
    }

    /// All of `[tokens, vocab]`, for tests and tools.
    pub fn logits(&self, weights: &DenseWeights, stream: &[f32], scratch: &mut super::Scratch) -> Vec<f32> {
        let (tokens, Scratch { factors, normed, .. }) =
            (stream.len() / self.config.hidden, &mut scratch.head);
        let mut logits = vec![0.0; tokens * self.vocab];
        self.project(
            weights,
            stream,
            normed.shaped(tokens, self.config.hidden),
            ViewMut::new(&mut logits, self.vocab),
            factors,
        );
        logits
    }

    fn project(
        &self,
        weights: &DenseWeights,
        rows: &[f32],
        mut normed: ViewMut,
        mut logits: ViewMut,
        factors: &mut Factors,
    ) {
        dispatch!(
            self.path(),
            norm::forward(weights.row_at(self.offsets.head_norm), rows, normed.view_mut())
        );
        factors.left.pack(self.products, normed.view());
        for words in tiles(self.vocab, PROJECTED_WORDS) {
            for tile in tiles(normed.height(), TILE_ROWS) {
                let (left, head) =
                    (factors.left.rows(tile.clone()), weights.head.forward.columns(words.clone()));
                self.products.multiply(left, head, logits.part_mut(tile, words.clone()));
            }
        }
    }

    /// Turns `logits` into their gradient, and returns the sum of losses. Each token is a unit of its own.
    fn cross_entropy(&self, mut logits: ViewMut, targets: &[u32]) -> Result<i64, OutOfRange> {
        let tile =
            |rows: Range<usize>| self.cross_entropy_of_tile(logits.rows_mut(rows.clone()), &targets[rows]);
        tiles(targets.len(), TILE_ROWS).map(tile).sum()
    }

    fn cross_entropy_of_tile(&self, mut logits: ViewMut, targets: &[u32]) -> Result<i64, OutOfRange> {
        let (mut losses, mut sums) = ([0.0; TILE_ROWS], [0; TILE_ROWS]);
        for (row, (target, loss)) in targets.iter().zip(&mut losses).enumerate() {
            *loss = dispatch!(
                self.path(),
                cross_entropy(logits.row_lines_mut(row), self.vocab, *target as usize)
            );
        }
        let added = self.point.add(self.path(), View::new(&losses, TILE_ROWS), 1, &mut sums, TILE_ROWS);
        added.map(|()| sums.iter().sum()).map_err(|_| OutOfRange::LOSS)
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
