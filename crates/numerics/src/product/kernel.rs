//! The loops of a product of floats: blocks of depth, panels of columns, and tiles of sums held in registers.
//!
//! A block of the right factor stays in the first-level cache while the left factor's rows stream past. Between
//! blocks a sum rests in `out` as the `f32` that it is, so blocking changes no bit.
//!
//! Every sum rounds, so there is no exact checksum. Each tile is computed twice, by the same instructions.
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::hint::black_box;

use super::Products;
use super::factors::{Factor, PANEL};
use super::format::{Format, with_format};
use crate::prefetch::Upcoming;
use crate::{LANES, Vector, ViewMut, expect_intact, for_lanes, tiles};

/// A tile of this depth lasts about as long as one of integers.
const WORDS_PER_FETCH: usize = 16;

pub(super) fn multiply(products: Products, left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b, upcoming) = (left.shape, right.shape, &*Upcoming::of_this_thread());
    // Processors with narrow registers have smaller caches too.
    for words in tiles(a.words(a.depth), if products.path.has_many_registers() { 128 } else { 64 }) {
        for columns in tiles(b.outer, PANEL) {
            let left = Factor { words: &left.words[words.start * a.word_step..], ..left };
            let right = &right.words[b.start_of(columns.start) + words.start * PANEL..];
            let (resume, words, out) = (resume || words.start > 0, words.len(), out.columns_mut(columns));
            expect_intact(match a.word_step {
                1 => with_format!(
                    products,
                    Block::run(&Block::<false> { left, right, words, resume, upcoming }, out)
                ),
                _ => with_format!(
                    products,
                    Block::run(&Block::<true> { left, right, words, resume, upcoming }, out)
                ),
            });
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

/// Room for any tile.
#[repr(align(64))]
struct Spare([f32; 6 * PANEL]);

impl<const TRANSPOSED: bool> Block<'_, TRANSPOSED> {
    /// Returns whether the two runs of every tile have agreed.
    #[inline(always)]
    fn run<F: Format>(_: F, block: &Self, out: ViewMut) -> bool {
        if !F::V::MANY_REGISTERS {
            block.rows::<F, 1, 6, 4>(out)
        } else if out.width() > 2 * LANES {
            block.rows::<F, 4, 6, 4>(out)
        } else {
            block.rows::<F, 2, 8, 8>(out)
        }
    }

    /// Goes down by `ROWS`, and by `FEWER` where that ends exactly at the last row or at the left factor's next panel.
    #[inline(always)]
    fn rows<F: Format, const VECTORS: usize, const ROWS: usize, const FEWER: usize>(
        &self,
        mut out: ViewMut,
    ) -> bool {
        let (mut row, mut first_run, mut agree) = (0, Spare([0.0; _]), true);
        while row < out.height() {
            let room = (out.height() - row).min(if TRANSPOSED { PANEL - row % PANEL } else { usize::MAX });
            if FEWER < ROWS && (room <= FEWER || room == 2 * FEWER) {
                agree &= self.tiles::<F, VECTORS, FEWER>(row, &mut out, &mut first_run);
                row += FEWER;
            } else {
                agree &= self.tiles::<F, VECTORS, ROWS>(row, &mut out, &mut first_run);
                row += ROWS;
            }
        }
        agree
    }

    /// Goes across. A tile that overhangs `out` is computed in a spare one.
    #[inline(always)]
    fn tiles<F: Format, const VECTORS: usize, const ROWS: usize>(
        &self,
        first_row: usize,
        out: &mut ViewMut,
        first_run: &mut Spare,
    ) -> bool {
        let (rows, tile_width, mut agree) = (ROWS.min(out.height() - first_row), VECTORS * LANES, true);
        for _ in 0..self.words.div_ceil(WORDS_PER_FETCH) {
            self.upcoming.fetch_run();
        }
        for column in (0..out.width()).step_by(tile_width) {
            let mut out =
                out.part_mut(first_row..first_row + rows, column..out.width().min(column + tile_width));
            let mut spare = None;
            if (rows, out.width()) != (ROWS, tile_width) {
                let Spare(spare) = spare.insert(Spare([0.0; _]));
                for row in 0..if self.resume { rows } else { 0 } {
                    for_lanes!(out.width(), |at| F::V::read(out.row(row), at)
                        .write(spare, row * tile_width + at));
                }
            }
            let (values, stride) = match &mut spare {
                Some(Spare(spare)) => (&mut spare[..], tile_width),
                None => (&mut *out.values, out.stride),
            };
            agree &= self.tile::<F, VECTORS, ROWS>([first_row, column], values, stride, first_run);
            if let Some(Spare(spare)) = &spare {
                for row in 0..rows {
                    for_lanes!(out.width(), |at| F::V::read(spare, row * tile_width + at)
                        .write(out.row_mut(row), at));
                }
            }
        }
        agree
    }

    /// The first run writes to `first_run`, and the second to `out`. Returns whether they agree.
    #[inline(always)]
    fn tile<F: Format, const VECTORS: usize, const ROWS: usize>(
        &self,
        [row, column]: [usize; 2],
        out: &mut [f32],
        stride: usize,
        Spare(first_run): &mut Spare,
    ) -> bool {
        let (left, right) = (&self.left.words[self.left.shape.start_of(row)..], &self.right[column..]);
        let (row_step, word_step) = if TRANSPOSED { (1, PANEL) } else { (self.left.shape.outer_step, 1) };
        let (words_per_pair, tile_width) = (2 / F::VALUES_PER_WORD, VECTORS * LANES);
        assert!((ROWS - 1) * row_step + (self.words - 1) * word_step < left.len());
        assert!((self.words - 1) * PANEL + tile_width <= right.len());
        assert!((ROWS - 1) * stride + tile_width <= out.len() && ROWS * tile_width <= first_run.len());
        let (out, first_run, mut agree) = (out.as_mut_ptr(), first_run.as_mut_ptr(), true);
        // The compiler cannot count the runs, and each has its own copy of the addresses.
        let runs = [
            (left.as_ptr(), right.as_ptr(), first_run, tile_width),
            (left.as_ptr(), right.as_ptr(), out, stride),
        ];
        for &(left, right, to, to_stride) in black_box(&runs[..]) {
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
                        black_box(());
                    }
                }
                for row in 0..ROWS {
                    for vector in 0..VECTORS {
                        sums[row][vector].store(&mut *to.add(row * to_stride + vector * LANES).cast());
                    }
                }
                // Comparing after the stores leaves no moment at which a register can change unnoticed.
                black_box(());
                if to == out {
                    let mut found = F::V::splat(0.0);
                    for row in 0..ROWS {
                        for vector in 0..VECTORS {
                            let first = F::V::load(&*first_run.add(row * tile_width + vector * LANES).cast());
                            found = found.or_difference(first, sums[row][vector]);
                        }
                    }
                    agree = found.is_clear();
                }
            }
        }
        agree
    }
}
