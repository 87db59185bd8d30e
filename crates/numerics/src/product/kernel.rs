//! The loops of a product: blocks of depth, panels of columns, and tiles of sums held in registers.
//!
//! A block of the right factor stays in the first-level cache while the left factor's rows stream past. Between
//! blocks a sum rests in `out` as the `f32` that it is, so blocking changes no bit.
#![allow(unsafe_code)]

use super::factors::{Factor, PANEL};
use super::format::Format;
use crate::prefetch::Upcoming;
use crate::{LANES, Vector, ViewMut, for_lanes, tiles};

/// A tile of this depth lasts about as long as one of integers.
const WORDS_PER_FETCH: usize = 32;

#[inline(always)]
pub(super) fn multiply<F: Format>(_: F, left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b, upcoming) = (left.shape, right.shape, &*Upcoming::of_this_thread());
    // Processors with narrow registers have smaller caches too.
    for words in tiles(a.words(a.depth), if F::V::MANY_REGISTERS { 128 } else { 64 }) {
        for columns in tiles(b.outer, PANEL) {
            let left = Factor { words: &left.words[words.start * a.word_step..], ..left };
            let right = &right.words[b.start_of(columns.start) + words.start * PANEL..];
            let (resume, words, out) = (resume || words.start > 0, words.len(), out.columns_mut(columns));
            match a.word_step {
                1 => Block::<false> { left, right, words, resume, upcoming }.run::<F>(out),
                _ => Block::<true> { left, right, words, resume, upcoming }.run::<F>(out),
            }
        }
    }
}

/// One block of depth for one panel of columns. `TRANSPOSED` says that the left factor was packed as a right one;
/// knowing its steps when compiling saves a dozen pointer additions in the innermost loop.
struct Block<'a, const TRANSPOSED: bool> {
    left: Factor<'a>,
    right: &'a [f32],
    words: usize,
    resume: bool,
    upcoming: &'a Upcoming,
}

impl<const TRANSPOSED: bool> Block<'_, TRANSPOSED> {
    #[inline(always)]
    fn run<F: Format>(&self, out: ViewMut) {
        if !F::V::MANY_REGISTERS {
            self.rows::<F, 1, 6, 4>(out);
        } else if out.width() > 2 * LANES {
            self.rows::<F, 4, 6, 4>(out);
        } else {
            self.rows::<F, 2, 8, 8>(out);
        }
    }

    /// Goes down by `ROWS`, and by `FEWER` where that ends exactly at the last row or at the left factor's next panel.
    #[inline(always)]
    fn rows<F: Format, const VECTORS: usize, const ROWS: usize, const FEWER: usize>(&self, mut out: ViewMut) {
        let mut row = 0;
        while row < out.height() {
            let room = (out.height() - row).min(if TRANSPOSED { PANEL - row % PANEL } else { usize::MAX });
            if FEWER < ROWS && (room <= FEWER || room == 2 * FEWER) {
                self.tiles::<F, VECTORS, FEWER>(row, &mut out);
                row += FEWER;
            } else {
                self.tiles::<F, VECTORS, ROWS>(row, &mut out);
                row += ROWS;
            }
        }
    }

    /// Goes across. A tile that overhangs `out` is computed in a spare one.
    #[inline(always)]
    fn tiles<F: Format, const VECTORS: usize, const ROWS: usize>(&self, first_row: usize, out: &mut ViewMut) {
        let (left, tile_width) = (&self.left.words[self.left.shape.start_of(first_row)..], VECTORS * LANES);
        let rows = ROWS.min(out.height() - first_row);
        for _ in 0..self.words.div_ceil(WORDS_PER_FETCH) {
            self.upcoming.fetch_run();
        }
        for columns in tiles(out.width(), tile_width) {
            let right = &self.right[columns.start..];
            if rows == ROWS && columns.len() == tile_width {
                let start = first_row * out.stride + columns.start;
                self.tile::<F, VECTORS, ROWS>(left, right, &mut out.values[start..], out.stride);
                continue;
            }
            let mut out = out.part_mut(first_row..first_row + rows, columns);
            let mut spare = [[[0.0; LANES]; VECTORS]; ROWS];
            let mut spare = ViewMut::new(spare.as_flattened_mut().as_flattened_mut(), tile_width);
            for row in 0..if self.resume { rows } else { 0 } {
                for_lanes!(out.width(), |at| F::V::read(out.row(row), at).write(spare.row_mut(row), at));
            }
            self.tile::<F, VECTORS, ROWS>(left, right, spare.values, tile_width);
            for row in 0..rows {
                for_lanes!(out.width(), |at| F::V::read(spare.row(row), at).write(out.row_mut(row), at));
            }
        }
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop)]
    fn tile<F: Format, const VECTORS: usize, const ROWS: usize>(
        &self,
        left: &[f32],
        right: &[f32],
        out: &mut [f32],
        stride: usize,
    ) {
        let (row_step, word_step) = if TRANSPOSED { (1, PANEL) } else { (self.left.shape.outer_step, 1) };
        let words_per_pair = 2 / F::VALUES_PER_WORD;
        assert!((ROWS - 1) * row_step + (self.words - 1) * word_step < left.len());
        assert!((self.words - 1) * PANEL + VECTORS * LANES <= right.len());
        assert!((ROWS - 1) * stride + VECTORS * LANES <= out.len());
        let (left, right, out) = (left.as_ptr(), right.as_ptr(), out.as_mut_ptr());
        let mut sums = [[F::V::splat(0.0); VECTORS]; ROWS];
        // SAFETY: the three assertions above cover the furthest access to each slice.
        unsafe {
            for row in 0..if self.resume { ROWS } else { 0 } {
                for vector in 0..VECTORS {
                    sums[row][vector] = F::V::load(&*out.add(row * stride + vector * LANES).cast());
                }
            }
            for pair in 0..self.words / words_per_pair {
                let left = left.add(pair * words_per_pair * word_step);
                let right = right.add(pair * words_per_pair * PANEL);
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
                    // AVX2 has one register to spare. If the compiler starts the next word's loads early, sums
                    // spill to the stack and the speed halves.
                    std::hint::black_box(());
                }
            }
            for row in 0..ROWS {
                for vector in 0..VECTORS {
                    sums[row][vector].store(&mut *out.add(row * stride + vector * LANES).cast());
                }
            }
        }
    }
}
