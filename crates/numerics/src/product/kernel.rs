//! The loops of a product: blocks of depth, strips of columns, and tiles of sums held in registers.
//!
//! A block of the right factor stays in the first-level cache while the left factor's rows stream past. Between
//! blocks a sum rests in `out` as the `f32` that it is, so blocking changes no bit.
#![allow(unsafe_code)]

use super::factors::{Factor, PANEL};
use super::format::Format;
use crate::{LANES, Vector, ViewMut, tiles};

#[inline(always)]
pub(super) fn multiply<F: Format>(_: F, left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b) = (left.shape, right.shape);
    assert!(a.depth == b.depth && a.depth > 0 && (a.outer, b.outer) == (out.height(), out.width()));
    assert!(a.values_per_word == F::VALUES_PER_WORD && b.values_per_word == F::VALUES_PER_WORD);
    // A narrow strip uses only a quarter of the cache's sets, so less of it fits.
    let (block_words, strip_width) = if F::V::MANY_REGISTERS { (128, PANEL) } else { (64, LANES) };
    for words in tiles(a.words(a.depth), block_words) {
        for columns in tiles(b.outer, strip_width) {
            let strip = Strip {
                left: Factor { words: &left.words[words.start * a.word_step..], shape: a },
                right: &right.words[b.start_of(columns.start) + words.start * PANEL..],
                words: words.len(),
                resume: resume || words.start > 0,
            };
            let out = out.part_mut(0..a.outer, columns);
            if !F::V::MANY_REGISTERS {
                strip.run::<F, 1, 6, 4>(out);
            } else if out.width() > 2 * LANES {
                strip.run::<F, 4, 6, 4>(out);
            } else {
                strip.run::<F, 2, 8, 8>(out);
            }
        }
    }
}

/// One block of depth for one strip of columns.
struct Strip<'a> {
    left: Factor<'a>,
    right: &'a [f32],
    words: usize,
    resume: bool,
}

impl Strip<'_> {
    /// Cuts each 16 rows into tiles of `ROWS` and one of `LAST_ROWS`, so that none crosses a panel.
    #[inline(always)]
    fn run<F: Format, const VECTORS: usize, const ROWS: usize, const LAST_ROWS: usize>(
        &self,
        mut out: ViewMut,
    ) {
        let mut row = 0;
        while row < out.height() {
            if ROWS != LAST_ROWS && row % LANES + LAST_ROWS == LANES {
                self.tile::<F, VECTORS, LAST_ROWS>(row, &mut out);
                row += LAST_ROWS;
            } else {
                self.tile::<F, VECTORS, ROWS>(row, &mut out);
                row += ROWS;
            }
        }
    }

    #[inline(always)]
    fn tile<F: Format, const VECTORS: usize, const ROWS: usize>(&self, first_row: usize, out: &mut ViewMut) {
        if first_row + ROWS <= out.height() && out.width() == VECTORS * LANES {
            return self.whole_tile::<F, VECTORS, ROWS>(
                first_row,
                &mut out.values[first_row * out.stride..],
                out.stride,
            );
        }
        let mut spare = [[[0.0; LANES]; VECTORS]; ROWS];
        let spare = spare.as_flattened_mut().as_flattened_mut();
        let rows = ROWS.min(out.height() - first_row);
        for (row, spare) in
            spare.chunks_mut(VECTORS * LANES).enumerate().take(if self.resume { rows } else { 0 })
        {
            copy::<F::V, VECTORS>(out.row(first_row + row), spare);
        }
        self.whole_tile::<F, VECTORS, ROWS>(first_row, spare, VECTORS * LANES);
        for (row, spare) in spare.chunks(VECTORS * LANES).enumerate().take(rows) {
            copy::<F::V, VECTORS>(spare, out.row_mut(first_row + row));
        }
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop)]
    fn whole_tile<F: Format, const VECTORS: usize, const ROWS: usize>(
        &self,
        first_row: usize,
        out: &mut [f32],
        stride: usize,
    ) {
        let (row_step, word_step) = (self.left.shape.outer_step, self.left.shape.word_step);
        let words_per_pair = 2 / F::VALUES_PER_WORD;
        let left = &self.left.words[self.left.shape.start_of(first_row)..];
        assert!((ROWS - 1) * row_step + (self.words - 1) * word_step < left.len());
        assert!((self.words - 1) * PANEL + VECTORS * LANES <= self.right.len());
        assert!((ROWS - 1) * stride + VECTORS * LANES <= out.len());
        let (mut left, mut right, out) = (left.as_ptr(), self.right.as_ptr(), out.as_mut_ptr());
        let mut sums = [[F::V::splat(0.0); VECTORS]; ROWS];
        // SAFETY: the three assertions above cover the furthest access to each slice.
        unsafe {
            for row in 0..if self.resume { ROWS } else { 0 } {
                for vector in 0..VECTORS {
                    sums[row][vector] = F::V::load(&*out.add(row * stride + vector * LANES).cast());
                }
            }
            for _ in 0..self.words / words_per_pair {
                for word in (0..words_per_pair).rev() {
                    let mut b = [F::V::splat(0.0); VECTORS];
                    for vector in 0..VECTORS {
                        b[vector] = F::V::load(&*right.add(word * PANEL + vector * LANES).cast());
                    }
                    for row in 0..ROWS {
                        let a = F::V::splat(*left.add(row * row_step + word * word_step));
                        for vector in 0..VECTORS {
                            sums[row][vector] = F::add_products(sums[row][vector], a, b[vector]);
                        }
                    }
                }
                left = left.wrapping_add(words_per_pair * word_step);
                right = right.wrapping_add(words_per_pair * PANEL);
            }
            for row in 0..ROWS {
                for vector in 0..VECTORS {
                    sums[row][vector].store(&mut *out.add(row * stride + vector * LANES).cast());
                }
            }
        }
    }
}

/// Copies as much of a tile's row as both sides hold.
#[inline(always)]
fn copy<V: Vector, const VECTORS: usize>(from: &[f32], to: &mut [f32]) {
    crate::for_lanes!(to.len().min(VECTORS * LANES), |at| {
        V::read(from, at).write(to, at);
    });
}
