//! The last norm, the projection to the vocabulary and cross-entropy, fused with their backward pass.
//!
//! Logits exist for one tile of tokens and one block of words at a time, and never leave the cache. As in
//! FlashAttention, each block is exponentiated relative to its own largest logit, and corrected once all are known.
//! Only those exponentials wait for the backward pass, for one *band* of tokens at a time, so their memory is bounded.
//!
//! The backward pass is [`exact`] or [`sampled`]. The loss is the same with both.

mod exact;
mod sampled;
mod softcap;
#[cfg(test)]
mod tests;

use std::f32::consts::LOG2_E;
use std::ops::Range;

use parking_lot::Mutex;
use trimtab_model::{BAND_LOGITS_MAX, Directions, IGNORED_TARGET, Layout, UnitGradient, preemption_point};
use trimtab_numerics::{
    Checksum, Left, Matrix, Overwriter, Rewritten, Right, SPAN, SavedMatrix, Vector, View, ViewMut, dispatch,
    for_lanes, math, overwrite_twice, share, tiles, update_twice,
};

use super::linear::{Place, Run, TILE_ROWS};
use super::tile::copy;
use super::{softmax, with_scratch};
use crate::loader::{Linear, Loader, Part};
use crate::model::Model;
use crate::waiting::Checksummed;
use crate::weights::HeadWeights;

/// Part of the numerics: words that share a largest logit.
const BLOCK_WORDS: usize = 2 * SPAN;
/// So many rows of a block stay in the first-level cache, with their exponentials, from one run to the next.
const CACHED_ROWS: usize = 8;
/// A head of at most this many weights stays in the cache.
const CACHED_WEIGHTS: usize = 1 << 18;

/// The projection to the vocabulary.
pub(crate) struct HeadMatrix {
    /// `W^T`.
    forward: Right,
    backward: Backward,
}

/// `W`, as the backward pass reads it.
enum Backward {
    Exact(Right),
    Sampled(sampled::Weights),
}

impl Part for HeadMatrix {
    type Index = ();

    const HAS_MLP: bool = false;

    fn layout(model: &Model, (): ()) -> &Layout {
        &model.layout.stages[model.layout.head.0]
    }

    fn load(loader @ Loader { model, directions, .. }: Loader, (): ()) -> Self {
        let samples = model.head_samples.filter(|_| directions == Directions::Both);
        let packed = Loader { directions: samples.map_or(directions, |_| Directions::Forward), ..loader };
        let Linear { forward, backward, .. } = packed.linear_for(
            [model.logits, model.products],
            model.layout.head.1,
            model.vocab,
            model.config.hidden,
        );
        let sampled = samples.map(|samples| Backward::Sampled(sampled::Weights::load(loader, samples)));
        Self { forward, backward: sampled.unwrap_or(Backward::Exact(backward)) }
    }
}

impl Checksummed for HeadMatrix {
    fn add_to(&self, checksum: &mut Checksum) {
        self.forward.add_to(checksum);
        match &self.backward {
            Backward::Exact(weights) => weights.add_to(checksum),
            Backward::Sampled(weights) => weights.add_to(checksum),
        }
    }
}

#[derive(Default)]
pub(crate) struct Scratch {
    band: Band,
    exact: exact::Scratch,
    sampled: sampled::Scratch,
    d_normed: Matrix,
    d_rows: Matrix,
    d_norm_weight: Matrix,
    /// For one piece of a shared loop.
    tile: Matrix,
    /// A few of its rows' exponentials, before they are rounded.
    powers: Matrix,
    /// Of its cap, if the logits have one.
    slopes: Matrix,
}

/// A band of tokens after the forward pass.
#[derive(Default)]
struct Band {
    targets_t: Vec<u32>,
    normed: Matrix,
    normed_rows: Left,
    /// For each block, `[token, word]`.
    exponentials: Vec<SavedMatrix>,
    /// `[block, token]`: each block's largest logit, and then what turns its exponentials into probabilities. That is
    /// zero for a token without a loss.
    factors: Vec<f32>,
    /// `[block, token]`: the sum of each block's exponentials.
    totals: Vec<f32>,
    /// What turns a probability into its logit's gradient, except for the target.
    gains_t: Vec<f32>,
    /// Each target's logit, and then its gradient.
    d_targets_t: Vec<f32>,
}

impl Band {
    #[inline(always)]
    fn factor(&self, block: usize, token: usize) -> f32 {
        self.factors[block * self.targets_t.len() + token]
    }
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
        bands
            .flat_map(|(rows, targets)| self.band_forward(weights, rows, targets, false, &mut scratch.band))
            .collect()
    }

    /// Turns `hidden_td` into its gradient, and returns each token's loss. `unit` keys the sample, if there is one.
    pub fn head_backward(
        &self,
        weights: &HeadWeights,
        hidden_td: &mut [f32],
        targets_t: &[u32],
        unit: u64,
        gradient: &UnitGradient,
        Scratch { band, exact, sampled, d_normed, d_rows, d_norm_weight, .. }: &mut Scratch,
    ) -> Vec<f32> {
        let (hidden, tokens) = (self.config.hidden, targets_t.len());
        let (band_rows, mut losses) = (self.band_rows(tokens), Vec::new());
        assert_eq!(hidden_td.len(), tokens * hidden);
        let mut d_norm_weight = d_norm_weight.zeroed(1, hidden);
        let bands = hidden_td.chunks_mut(band_rows * hidden).zip(targets_t.chunks(band_rows));
        for (index, (rows, targets)) in bands.enumerate() {
            losses.extend(self.band_forward(weights, rows, targets, true, band));
            let (run, d_normed) = (Run::new(index, tokens.div_ceil(band_rows)), d_normed.flat(rows.len()));
            match &weights.head.backward {
                Backward::Exact(weights) => {
                    self.exact_backward(weights, band, run, d_normed, gradient, exact)
                }
                Backward::Sampled(weights) => {
                    let among = sampled::Among { unit, tokens, first: index * band_rows };
                    self.sampled_backward(weights, band, among, d_normed, gradient, sampled);
                }
            }
            let (d_normed, d_rows) = (View::new(d_normed, hidden), d_rows.flat(rows.len()));
            weights.norm.backward(
                self,
                [View::new(rows, hidden), d_normed],
                d_rows,
                d_norm_weight.view_mut(),
            );
            rows.copy_from_slice(d_rows);
        }
        self.round_hidden(hidden_td);
        update_twice([d_norm_weight.view_mut()], |[mut d_norm_weight]| {
            d_norm_weight.row_mut(0).iter_mut().for_each(|it| *it /= self.config.logits_scaling as f32);
        });
        gradient.add(self.config.moe_layers(), self.layout.head_norm, hidden, d_norm_weight.view());
        losses
    }

    /// All of `[t, vocab]`, for tests and tools.
    pub fn logits(&self, weights: &HeadWeights, hidden_td: &[f32], scratch: &mut Scratch) -> Vec<f32> {
        let mut logits = vec![0.0; hidden_td.len() / self.config.hidden * self.vocab];
        self.norm_band(weights, hidden_td, &mut scratch.band);
        let (normed, head) = (scratch.band.normed_rows.all(), weights.head.forward.all());
        let mut rows = scratch.tile.shaped(logits.len() / self.vocab, self.vocab);
        self.logits.multiply(normed, head, rows.view_mut());
        self.cap(rows.view_mut(), &mut scratch.slopes);
        copy(rows.view(), ViewMut::new(&mut logits, self.vocab));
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
        weights.norm.forward(self, View::new(rows, self.config.hidden), normed.view_mut());
        band.normed_rows.pack(self.logits, normed.view());
    }

    /// Fills `band`, and returns each token's loss.
    fn band_forward(
        &self,
        weights: &HeadWeights,
        rows: &[f32],
        targets: &[u32],
        training: bool,
        band: &mut Band,
    ) -> Vec<f32> {
        let tokens = targets.len();
        assert!(targets.iter().all(|&target| (target as usize) < self.vocab || target == IGNORED_TARGET));
        targets.clone_into(&mut band.targets_t);
        self.norm_band(weights, rows, band);
        self.exponentiate_blocks(&weights.head.forward, training, band);
        band.gains_t.clear();
        band.gains_t.resize(tokens, 1.0);
        let mut losses_t = vec![0.0; tokens];
        let results = [&mut band.factors, &mut band.gains_t, &mut band.d_targets_t, &mut losses_t];
        update_twice(results.map(|it| ViewMut::new(it, tokens)), |results| {
            self.finish_losses(targets, View::new(&band.totals, tokens), results);
        });
        losses_t
    }

    /// The part of the forward pass that takes all blocks together. The matrices are fields of [`Band`], and the losses.
    fn finish_losses(
        &self,
        targets: &[u32],
        totals: View,
        [mut factors, mut gains, mut d_targets, mut losses]: [ViewMut; 4],
    ) {
        let (tokens, gains_t, d_targets_t) = (targets.len(), gains.row_mut(0), d_targets.row_mut(0));
        let (mut largest_t, mut total_t) = (vec![0.0; tokens], vec![0.0; tokens]);
        dispatch!(self.path(), join_blocks(factors.view_mut(), totals, &mut largest_t, &mut total_t));
        let mut loss = |token: usize| {
            if targets[token] == IGNORED_TARGET {
                (0..factors.height()).for_each(|block| factors.row_mut(block)[token] = 0.0);
                return 0.0;
            }
            let log_total = math::ln(total_t[token].into());
            let loss = f64::from(largest_t[token] - d_targets_t[token]) + log_total;
            // The z-loss, `z_loss * logsumexp^2`, adds a multiple of the probabilities to the gradient. It is not reported.
            let mut gain = 1.0;
            if self.z_loss > 0.0 {
                gain += 2.0 * self.z_loss * (f64::from(largest_t[token]) + log_total);
                gains_t[token] = gain as f32;
            }
            // Taken from a rounded probability near 1, this would lose all of its digits.
            d_targets_t[token] = ((gain * math::exp(-loss) - 1.0) * self.slope_at(d_targets_t[token])) as f32;
            loss as f32
        };
        losses.row_mut(0).iter_mut().enumerate().for_each(|(token, it)| *it = loss(token));
    }

    /// The part of the forward pass that takes each block of words by itself.
    fn exponentiate_blocks(&self, weights: &Right, training: bool, band: &mut Band) {
        let Band { targets_t, normed_rows, exponentials, factors, totals, d_targets_t, .. } = band;
        let (tokens, blocks) = (targets_t.len(), self.vocab.div_ceil(BLOCK_WORDS));
        exponentials.resize_with(blocks, SavedMatrix::default);
        factors.resize(blocks * tokens, 0.0);
        totals.resize(blocks * tokens, 0.0);
        d_targets_t.resize(tokens, 0.0);
        let target_logits_t = Mutex::new(d_targets_t);
        let results = factors.chunks_mut(tokens).zip(totals.chunks_mut(tokens));
        let pieces = tiles(self.vocab, BLOCK_WORDS).zip(exponentials).zip(results);
        share(
            tokens * self.vocab * self.config.hidden,
            pieces,
            |((words, exponentials), (largest, totals))| {
                exponentials.reshape(self.precision, if training { tokens } else { 0 }, words.len());
                with_scratch(|scratch| {
                    for rows in tiles(tokens, TILE_ROWS) {
                        preemption_point();
                        let (mut logits, weights) = (
                            scratch.head.tile.shaped(rows.len(), words.len()),
                            weights.columns(words.clone()),
                        );
                        exponentials.prefetch_during_products(rows.clone());
                        self.logits.multiply(normed_rows.rows(rows.clone()), weights, logits.view_mut());
                        let slopes = self.cap(logits.view_mut(), &mut scratch.head.slopes);
                        for (row, column) in targets_among(&targets_t[rows.clone()], &words) {
                            target_logits_t.lock()[rows.start + row] = logits.row(row)[column];
                        }
                        for few in tiles(rows.len(), CACHED_ROWS) {
                            let (first, mut logits) = (rows.start + few.start, logits.rows_mut(few.clone()));
                            let mut powers = scratch.head.powers.shaped(few.len(), words.len());
                            overwrite_twice(|| {
                                let results = [&mut largest[first..], &mut totals[first..]];
                                let has_changed =
                                    dispatch!(self.path(), exponentiate(&mut logits, &mut powers, results));
                                if let Some(slopes) = &slopes {
                                    dispatch!(
                                        self.path(),
                                        softcap::multiply(powers.view_mut(), slopes.rows(few.clone()))
                                    );
                                }
                                has_changed
                                    | (training && exponentials.write_once(self.path(), first, powers.view()))
                            });
                        }
                    }
                });
            },
        );
    }
}

/// The row and the column of each target that is one of `words`.
fn targets_among(targets: &[u32], words: &Range<usize>) -> impl Iterator<Item = (usize, usize)> {
    let columns = targets.iter().map(|&target| (target as usize).wrapping_sub(words.start));
    columns.enumerate().filter(|(_, column)| *column < words.len())
}

/// Returns whether `largest` or `totals` have changed. The `powers` are compared once they have been rounded.
#[inline(always)]
fn exponentiate<V: Vector>(
    logits: &mut ViewMut,
    powers: &mut ViewMut,
    [largest, totals]: [&mut [f32]; 2],
) -> bool {
    let (words, logits, mut writer) = (logits.width(), logits.padded(), Overwriter::<V>::new());
    softmax::exponentiate_rows::<V>(
        &mut Rewritten::beside(logits.view(), powers.padded()),
        |_| 0..words,
        LOG2_E,
        &mut Overwriter::new(),
        #[inline(always)]
        |row, results, _| {
            writer.set(results[0], &mut largest[row]);
            writer.set(results[1], &mut totals[row]);
        },
    );
    writer.has_changed()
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
