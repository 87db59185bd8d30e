//! The head's backward pass over all words.
//!
//! Invariant: a token's gradient takes the blocks of words in order, and a word's takes the tokens in order.

use parking_lot::Mutex;
use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{Left, Matrix, Right, ViewMut, share_in_turns, tiles, values_twice};

use super::{BLOCK_WORDS, Band, Place, Run, TILE_ROWS, targets_among};
use crate::layers::linear::add_weight_gradient;
use crate::layers::with_scratch;
use crate::model::Model;

#[derive(Default)]
pub(super) struct Scratch {
    normed_columns: Right,
    /// For each block of words, what the earlier bands have given.
    d_weights: Vec<Matrix>,
    // The rest is for one block.
    left: Left,
    d_logit_columns: Right,
    d_weight: Matrix,
}

impl Model {
    /// Writes `d_normed`, and adds the band's part of the head's gradient.
    pub(super) fn exact_backward(
        &self,
        weights: &Right,
        band: &mut Band,
        run: Run,
        d_normed: &mut [f32],
        gradient: &UnitGradient,
        Scratch { normed_columns, d_weights, .. }: &mut Scratch,
    ) {
        let (products, hidden, tokens) = (self.products, self.config.hidden, band.targets_t.len());
        normed_columns.pack(products, band.normed.shaped(tokens, hidden).view());
        d_weights.resize_with(band.exponentials.len(), Matrix::default);
        let d_normed_tiles = Vec::from_iter(d_normed.chunks_mut(TILE_ROWS * hidden).map(Mutex::new));
        let pieces = tiles(self.vocab, BLOCK_WORDS).enumerate().zip(d_weights);
        share_in_turns(2 * tokens * self.vocab * hidden, pieces, |((block, words), earlier), turn| {
            with_scratch(|scratch| {
                let Scratch { left, d_logit_columns, d_weight, .. } = &mut scratch.head.exact;
                d_logit_columns.reshape_as_left(products, tokens, words.len());
                for (tile, rows) in tiles(tokens, TILE_ROWS).enumerate() {
                    preemption_point();
                    let mut d_logits = scratch.head.tile.shaped(rows.len(), words.len());
                    let factor = |token| band.factor(block, token) * band.gains_t[token];
                    let factors = values_twice(|| rows.clone().map(factor).collect());
                    band.exponentials[block].read_scaled(
                        self.path(),
                        rows.start,
                        &factors,
                        d_logits.view_mut(),
                    );
                    for (row, column) in targets_among(&band.targets_t[rows.clone()], &words) {
                        d_logits.row_mut(row)[column] = band.d_targets_t[rows.start + row];
                    }
                    let d_logits = left.pack_beside(products, d_logits.view(), d_logit_columns, rows.start);
                    turn.add_to(tile, &d_normed_tiles[tile], |sum| {
                        products.accumulate(
                            d_logits,
                            weights.rows(words.clone()),
                            ViewMut::new(sum, hidden),
                            block > 0,
                        );
                    });
                }
                if !self.trains(self.layout.head) {
                    return;
                }
                let (vector, offset) = self.layout.head;
                let place = Place { vector, offset: offset + words.start * hidden, stride: hidden };
                let sum = if run.first && run.last { d_weight } else { earlier };
                add_weight_gradient(products, [d_logit_columns, normed_columns], (run, sum), place, gradient);
            });
        });
    }
}
