//! The head's backward pass from a sample of each token's words. The target is always among them, and
//! [`Sampler`] draws the others.
//!
//! Invariants:
//! - Over units, the mean of each logit's gradient is the exact one.
//! - A token's sample depends only on its probabilities, its unit and its place there. Its gradient takes the target
//!   of a group of words before the others, and a word's takes the tokens in order. So bands and tiles change no bit.
//! - Only the samples and the normed rows outlast a band, so no memory grows with the tokens times the words.

use std::ops::Range;

use parking_lot::Mutex;
use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{
    Checksum, MACS_PER_VALUE, Precision, Random, Sampler, SavedMatrix, SparseMatrix, Vector, dispatch, share,
    tiles, twice,
};

use super::{BLOCK_WORDS, Band, TILE_ROWS};
use crate::layers::with_scratch;
use crate::loader::Loader;
use crate::model::Model;

/// Part of the numerics: the words of one sparse matrix. One slab of their weights fits the second-level cache.
const GROUP_WORDS: usize = 16 * BLOCK_WORDS;
const SLAB_COLUMNS: usize = 64;
/// So many words' gradients are computed and then added to the sums while they are in the cache.
const RUN_WORDS: usize = 32;
/// What a sparse product's multiply-add costs, in those of a dense one.
const MACS_PER_SPARSE_MAC: usize = 8;

pub(super) struct Weights {
    samples: usize,
    /// By group of words, and then by slab of columns.
    slabs: Vec<Vec<SavedMatrix>>,
}

impl Weights {
    pub fn load(loader @ Loader { model, .. }: Loader, samples: usize) -> Self {
        let (hidden, mut slabs) = (model.config.hidden, vec![Vec::new(); model.vocab.div_ceil(GROUP_WORDS)]);
        let groups = tiles(model.vocab, GROUP_WORDS).zip(&mut slabs);
        share(MACS_PER_VALUE * model.vocab * hidden, groups, |(group, slabs)| {
            slabs.resize_with(hidden.div_ceil(SLAB_COLUMNS), SavedMatrix::default);
            with_scratch(|scratch| {
                for words in tiles(group.len(), RUN_WORDS) {
                    let mut rows = scratch.head.tile.shaped(words.len(), hidden);
                    loader.read(
                        model.layout.head.1 + (group.start + words.start) * hidden,
                        hidden,
                        rows.view_mut(),
                    );
                    for (columns, slab) in tiles(hidden, SLAB_COLUMNS).zip(&mut *slabs) {
                        slab.reshape(Precision::Bf16, group.len(), columns.len());
                        slab.write(model.path(), words.start, rows.columns(columns));
                    }
                }
            });
        });
        Self { samples, slabs }
    }

    pub fn add_to(&self, checksum: &mut Checksum) {
        self.slabs.iter().flatten().for_each(|slab| slab.add_to(checksum));
    }
}

/// Where a band lies in its token chunk.
#[derive(Clone, Copy)]
pub(super) struct Among {
    pub unit: u64,
    pub tokens: usize,
    pub first: usize,
}

/// The logits' gradient for one tile of tokens: `[token, word]` for each group of words.
type Sample = Vec<SparseMatrix>;

#[derive(Default)]
pub(super) struct Scratch {
    /// For each tile of the token chunk.
    samples: Vec<Sample>,
    normed_td: SavedMatrix,
    /// `[word, token]`, for one group.
    by_word: SparseMatrix,
}

impl Model {
    /// Writes `d_normed`. The last band adds the head's gradient for all of them.
    pub(super) fn sampled_backward(
        &self,
        weights: &Weights,
        band: &mut Band,
        among: Among,
        d_normed: &mut [f32],
        gradient: &UnitGradient,
        Scratch { samples, normed_td, .. }: &mut Scratch,
    ) {
        let (hidden, tokens, random) =
            (self.config.hidden, band.targets_t.len(), Random::new(among.unit, "head"));
        normed_td.reshape(Precision::Bf16, among.tokens, hidden);
        normed_td.write(self.path(), among.first, band.normed.shaped(tokens, hidden).view());
        samples.resize_with(among.tokens.div_ceil(TILE_ROWS), Sample::new);
        let of_band = &mut samples[among.first / TILE_ROWS..][..tokens.div_ceil(TILE_ROWS)];
        share(
            MACS_PER_VALUE * tokens * self.vocab,
            tiles(tokens, TILE_ROWS).zip(&mut *of_band),
            |(rows, sample)| {
                let sampler =
                    |token| Sampler::new(random.fork((among.first + token) as u64), weights.samples);

                sample.resize_with(weights.slabs.len(), SparseMatrix::default);
                twice(|| {
                    let (mut samplers, mut checksum) =
                        (Vec::from_iter(rows.clone().map(sampler)), Checksum::default());
                    for (words, d_logits) in tiles(self.vocab, GROUP_WORDS).zip(&mut *sample) {
                        preemption_point();
                        dispatch!(self.path(), draw(band, rows.start, &mut samplers, words, d_logits));
                        d_logits.add_to(&mut checksum);
                    }
                    checksum
                });
            },
        );
        let macs_per_token = MACS_PER_SPARSE_MAC * weights.samples * hidden;
        self.write_input_gradient(weights, of_band, tokens * macs_per_token, d_normed);
        if among.first + tokens == among.tokens && self.trains(self.layout.head) {
            self.add_sampled_gradient(samples, normed_td, among.tokens * macs_per_token, gradient);
        }
    }

    fn write_input_gradient(&self, weights: &Weights, samples: &[Sample], macs: usize, d_normed: &mut [f32]) {
        let hidden = self.config.hidden;
        let (tokens, d_normed) = (d_normed.len() / hidden, Mutex::new(d_normed));
        share(macs, tiles(hidden, SLAB_COLUMNS).enumerate(), |(slab, columns)| {
            with_scratch(|scratch| {
                let mut sums = scratch.head.tile.zeroed(tokens, columns.len());
                for (group, slabs) in weights.slabs.iter().enumerate() {
                    preemption_point();
                    for (rows, sample) in tiles(tokens, TILE_ROWS).zip(samples) {
                        sample[group].accumulate(
                            self.path(),
                            0..rows.len(),
                            &slabs[slab],
                            sums.rows_mut(rows),
                            true,
                        );
                    }
                }
                for (token, row) in d_normed.lock().chunks_mut(hidden).enumerate() {
                    row[columns.clone()].copy_from_slice(sums.row(token));
                }
            });
        });
    }

    /// Adds to the rows of only those words that some token has drawn.
    fn add_sampled_gradient(
        &self,
        samples: &[Sample],
        normed_td: &SavedMatrix,
        macs: usize,
        gradient: &UnitGradient,
    ) {
        let (hidden, (vector, offset)) = (self.config.hidden, self.layout.head);
        let add = |by_word: &SparseMatrix, first: usize, mut words: Range<usize>| {
            preemption_point();
            with_scratch(|scratch| {
                while let Some(start) = words.find(|&word| !by_word.is_empty_row(word)) {
                    let end = words.end.min(start + RUN_WORDS);
                    words.start = (start..end).find(|&word| by_word.is_empty_row(word)).unwrap_or(end);
                    let mut sums = scratch.head.tile.shaped(words.start - start, hidden);
                    let offset = offset + (first + start) * hidden;
                    gradient.prefetch(vector, offset, hidden, [sums.height(), hidden]);
                    by_word.accumulate(self.path(), start..words.start, normed_td, sums.view_mut(), false);
                    gradient.add(vector, offset, hidden, sums.view());
                }
            });
        };
        share(macs, tiles(self.vocab, GROUP_WORDS).enumerate(), |(group, words)| {
            with_scratch(|scratch| {
                let by_word = &mut scratch.head.sampled.by_word;
                twice(|| {
                    let mut checksum = Checksum::default();
                    by_word.transpose(samples.iter().map(|sample| &sample[group]), words.len());
                    by_word.add_to(&mut checksum);
                    checksum
                });
                let blocks = tiles(words.len(), BLOCK_WORDS);
                share(macs / self.vocab * words.len(), blocks, |block| add(by_word, words.start, block));
            });
        });
    }
}

/// Draws among one group of `words`, for the band's tokens from `first` on.
#[inline(always)]
fn draw<V: Vector>(
    band: &Band,
    first: usize,
    samplers: &mut [Sampler],
    words: Range<usize>,
    d_logits: &mut SparseMatrix,
) {
    d_logits.clear();
    for (token, sampler) in (first..).zip(samplers) {
        let (target, gain) =
            ((band.targets_t[token] as usize).wrapping_sub(words.start), band.gains_t[token]);
        if target < words.len() {
            d_logits.push(target, band.d_targets_t[token]);
        }
        for (block, columns) in (words.start / BLOCK_WORDS..).zip(tiles(words.len(), BLOCK_WORDS)) {
            let factor = band.factor(block, token);
            // A NaN would draw every word. The target's gradient passes it on.
            if factor > 0.0 {
                sampler.take::<V>(
                    &band.exponentials[block],
                    (token, columns.len()),
                    factor,
                    #[inline(always)]
                    |column, probability| {
                        if columns.start + column != target {
                            d_logits.push(columns.start + column, probability * gain);
                        }
                    },
                );
            }
        }
        d_logits.end_row();
    }
}
