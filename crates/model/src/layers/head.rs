//! The last norm, the projection to the vocabulary and cross-entropy, fused with their backward pass.
//!
//! Logits exist for one tile of rows at a time, so a large vocabulary costs `TILE_ROWS` rows of memory, not a pack's.

use std::f32::consts::LOG2_E;

use trimtab_numerics::{LANES, Matrix, Vector, View, ViewMut, dispatch, math, tiles};

use super::{Factors, norm, softmax};
use crate::{DenseWeights, Model, OutOfRange};

const TILE_ROWS: usize = 64;
/// Words of the vocabulary whose gradient is packed and used while it is in the cache.
const CHUNK_WORDS: usize = 128;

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
        let (products, hidden, mut loss) = (self.products, self.config.hidden, 0);
        assert_eq!(stream.len(), targets.len() * hidden);
        let Scratch { factors, normed, logits, d_normed, d_weight, d_norm_weight } = &mut scratch.head;
        let (mut d_weight, mut d_norm_weight) =
            (d_weight.shaped(self.vocab, hidden), d_norm_weight.zeroed(1, hidden));
        for (tile, (rows, targets)) in
            stream.chunks_mut(TILE_ROWS * hidden).zip(targets.chunks(TILE_ROWS)).enumerate()
        {
            let (mut normed, mut logits) =
                (normed.shaped(targets.len(), hidden), logits.shaped(targets.len(), self.vocab));
            self.project(weights, rows, normed.view_mut(), logits.view_mut(), factors);
            loss += self.cross_entropy(logits.view_mut(), targets)?;
            let (inputs, mut d_normed) =
                (factors.inputs.pack(products, normed.view()), d_normed.shaped(targets.len(), hidden));
            for words in tiles(self.vocab, CHUNK_WORDS) {
                let d_logits =
                    factors.left.pack_both(products, logits.columns(words.clone()), &mut factors.d_outputs);
                products.accumulate(
                    d_logits,
                    weights.head.backward.rows(words.clone()),
                    d_normed.view_mut(),
                    words.start > 0,
                );
                products.accumulate(
                    factors.d_outputs.transposed(),
                    inputs,
                    d_weight.rows_mut(words),
                    tile > 0,
                );
            }
            let (norm_weight, d_rows) =
                (weights.row_at(self.offsets.head_norm), scratch.d_normed.flat(rows.len()));
            d_rows.fill(0.0);
            dispatch!(
                self.path(),
                norm::backward(norm_weight, rows, d_normed.view(), d_rows, d_norm_weight.row_mut(0))
            );
            rows.copy_from_slice(d_rows);
        }
        if !targets.is_empty() {
            let mut sums = self.dense_sums(gradient, targets.len());
            sums.add(self.offsets.head, d_weight.view())?;
            sums.add(self.offsets.head_norm, d_norm_weight.view())?;
        }
        Ok(loss)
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
            for (rows, targets) in rows.chunks(TILE_ROWS * hidden).zip(targets.chunks(TILE_ROWS)) {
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
        logits: ViewMut,
        factors: &mut Factors,
    ) {
        dispatch!(
            self.path(),
            norm::forward(weights.row_at(self.offsets.head_norm), rows, normed.view_mut())
        );
        weights.head.apply(self.products, normed.view(), logits, factors);
    }

    /// Turns `logits` into their gradient, and returns the sum of losses. Each token is a unit of its own.
    fn cross_entropy(&self, mut logits: ViewMut, targets: &[u32]) -> Result<i64, OutOfRange> {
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
