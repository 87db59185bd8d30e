//! The loops of a product of integers: spans of depth, panels of columns, and tiles of sums held in registers.
//!
//! A tile lasts only a hundred cycles or so, so bounds are checked once for a whole block, and every step between
//! words is known when compiling.
#![allow(unsafe_code, clippy::needless_range_loop)]

use super::multipliers::Multiplier;
use super::{HALF, SPAN_WORDS};
use crate::product::factors::{Factor, PANEL};
use crate::{LANES, Vector, ViewMut, tiles};

const ROWS: usize = 4;

#[inline(always)]
pub(super) fn multiply<M: Multiplier>(left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b) = (left.shape, right.shape);
    for (span, words) in tiles(a.words(a.depth), SPAN_WORDS).enumerate() {
        for columns in tiles(b.outer, PANEL) {
            for rows in tiles(a.outer, PANEL) {
                let block = Block {
                    left: Side::of(&left, span, rows.start),
                    right: Side::of(&right, span, columns.start),
                    words: words.len(),
                    resume: resume || span > 0,
                };
                let out = out.part_mut(rows, columns.clone());
                match a.word_step {
                    1 => block.run::<M, SPAN_WORDS, 1>(out),
                    _ => block.run::<M, 1, PANEL>(out),
                }
            }
        }
    }
}

/// One span of up to a panel of rows or columns.
struct Side<'a> {
    words: &'a [f32],
    scales: &'a [f32],
    offsets: &'a [f32],
}

impl<'a> Side<'a> {
    #[inline(always)]
    fn of(factor: &Factor<'a>, span: usize, first: usize) -> Self {
        let (shape, scales) = (&factor.shape, &factor.scales[factor.shape.scale_of(span, first)..]);
        Self {
            words: &factor.words[shape.start_of(first) + span * shape.span_step..],
            scales,
            offsets: &scales[shape.scales_to_offsets..],
        }
    }

    #[inline(always)]
    fn holds(&self, outer: usize, outer_step: usize, words: usize, word_step: usize) -> bool {
        (outer - 1) * outer_step + (words - 1) * word_step < self.words.len()
            && outer <= self.scales.len().min(self.offsets.len())
    }
}

struct Block<'a> {
    left: Side<'a>,
    right: Side<'a>,
    words: usize,
    resume: bool,
}

impl Block<'_> {
    /// `ROW_STEP` and `WORD_STEP` are those of the left factor.
    #[inline(always)]
    fn run<M: Multiplier, const ROW_STEP: usize, const WORD_STEP: usize>(&self, out: ViewMut) {
        if !M::V::MANY_REGISTERS {
            self.tiles::<M, 1, ROW_STEP, WORD_STEP>(out);
        } else if out.width() > 2 * LANES {
            self.tiles::<M, 4, ROW_STEP, WORD_STEP>(out);
        } else {
            self.tiles::<M, 2, ROW_STEP, WORD_STEP>(out);
        }
    }

    #[inline(always)]
    fn tiles<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        mut out: ViewMut,
    ) {
        let (height, width, stride, tile_width) = (out.height(), out.width(), out.stride, VECTORS * LANES);
        assert!(self.left.holds(height.next_multiple_of(ROWS), ROW_STEP, self.words, WORD_STEP));
        assert!(self.right.holds(width.next_multiple_of(tile_width), 1, self.words, PANEL));
        assert!((height - 1) * stride + width <= out.values.len());
        let (whole_rows, whole_columns) = match self.words {
            SPAN_WORDS => (height / ROWS, width / tile_width),
            _ => (0, 0),
        };
        for column in (0..whole_columns).map(|tile| tile * tile_width) {
            for row in (0..whole_rows).map(|tile| tile * ROWS) {
                // SAFETY: the assertions cover every tile of the factors, and this one lies wholly within `out`.
                unsafe {
                    let sums = self.whole_span::<M, VECTORS, ROW_STEP, WORD_STEP>(row, column);
                    self.finish(
                        sums,
                        row,
                        column,
                        out.values.as_mut_ptr().add(row * stride + column),
                        stride,
                    );
                }
            }
        }
        for rows in tiles(height, ROWS).skip(if whole_columns * tile_width == width { whole_rows } else { 0 })
        {
            for columns in tiles(width, tile_width).skip(if rows.len() == ROWS { whole_columns } else { 0 }) {
                let (row, column) = (rows.start, columns.start);
                // SAFETY: the assertions cover every tile of the factors.
                let sums = unsafe { self.any_span::<M, VECTORS, ROW_STEP, WORD_STEP>(row, column) };
                self.finish_part(sums, row, column, out.part_mut(rows.clone(), columns));
            }
        }
    }

    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, over a whole span.
    #[inline(always)]
    unsafe fn whole_span<
        M: Multiplier,
        const VECTORS: usize,
        const ROW_STEP: usize,
        const WORD_STEP: usize,
    >(
        &self,
        row: usize,
        column: usize,
    ) -> [[M::V; VECTORS]; ROWS] {
        let mut sums = [[M::V::splat(0.0); VECTORS]; ROWS];
        // SAFETY: the caller's promise.
        unsafe {
            for i in 0..M::CROSSED_ROWS {
                for j in 0..VECTORS {
                    let offsets: M::V = load(self.right.offsets, column + j * LANES);
                    sums[i][j] = offsets.add_integers(splat(self.left.offsets, row + i));
                }
            }
            let (left, right) =
                (self.left.words.get_unchecked(row * ROW_STEP..), self.right.words.get_unchecked(column..));
            for word in 0..HALF {
                let mut b = [[M::V::splat(0.0); 2]; VECTORS];
                for j in 0..VECTORS {
                    let at = word * PANEL + j * LANES;
                    b[j] = [load(right, at), load(right, at + HALF * PANEL)];
                }
                for i in 0..ROWS {
                    let at = i * ROW_STEP + word * WORD_STEP;
                    let a = [splat(left, at), splat(left, at + HALF * WORD_STEP)];
                    for j in 0..VECTORS {
                        sums[i][j] = match i < M::CROSSED_ROWS {
                            true => M::add_crossed(sums[i][j], a, b[j]),
                            false => M::add(M::add(sums[i][j], a[0], b[j][0]), a[1], b[j][1]),
                        };
                    }
                }
                std::hint::black_box(());
            }
        }
        sums
    }

    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`.
    #[inline(always)]
    unsafe fn any_span<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        row: usize,
        column: usize,
    ) -> [[M::V; VECTORS]; ROWS] {
        let mut sums = [[M::V::splat(0.0); VECTORS]; ROWS];
        for word in 0..self.words {
            for i in 0..ROWS {
                for j in 0..VECTORS {
                    // SAFETY: the caller's promise.
                    sums[i][j] = unsafe {
                        let a = splat(self.left.words, (row + i) * ROW_STEP + word * WORD_STEP);
                        M::add(sums[i][j], a, load(self.right.words, word * PANEL + column + j * LANES))
                    };
                }
            }
            std::hint::black_box(());
        }
        sums
    }

    /// Scales a tile's sums into `out`.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, and `out` has room for it.
    #[inline(always)]
    unsafe fn finish<V: Vector, const VECTORS: usize>(
        &self,
        mut sums: [[V; VECTORS]; ROWS],
        row: usize,
        column: usize,
        out: *mut f32,
        stride: usize,
    ) {
        // SAFETY: the caller's promise.
        unsafe {
            let mut scales = [V::splat(0.0); VECTORS];
            for j in 0..VECTORS {
                scales[j] = load(self.right.scales, column + j * LANES);
                for i in 0..ROWS {
                    sums[i][j] = sums[i][j].integers_as_floats() * splat(self.left.scales, row + i);
                }
            }
            let line = |i: usize, j: usize| &mut *out.add(i * stride + j * LANES).cast();
            if self.resume {
                for i in 0..ROWS {
                    for j in 0..VECTORS {
                        sums[i][j].mul_add(scales[j], V::load(line(i, j))).store(line(i, j));
                    }
                }
            } else {
                for i in 0..ROWS {
                    for j in 0..VECTORS {
                        (sums[i][j] * scales[j]).store(line(i, j));
                    }
                }
            }
        }
    }

    /// As [`Self::finish`], for as much of the tile as `out` has room for.
    #[inline(always)]
    fn finish_part<V: Vector, const VECTORS: usize>(
        &self,
        sums: [[V; VECTORS]; ROWS],
        row: usize,
        column: usize,
        mut out: ViewMut,
    ) {
        for i in 0..out.height() {
            let out = out.row_mut(i);
            for j in 0..out.len().div_ceil(LANES) {
                let sum = sums[i][j].integers_as_floats() * V::splat(self.left.scales[row + i]);
                let (scale, at) = (V::read(self.right.scales, column + j * LANES), j * LANES);
                if self.resume { sum.mul_add(scale, V::read(out, at)) } else { sum * scale }.write(out, at);
            }
        }
    }
}

/// # Safety
///
/// `values` holds a whole vector at `at`.
#[inline(always)]
unsafe fn load<V: Vector>(values: &[f32], at: usize) -> V {
    // SAFETY: the caller's promise.
    V::load(unsafe { &*values.as_ptr().add(at).cast() })
}

/// # Safety
///
/// `at` is within `values`.
#[inline(always)]
unsafe fn splat<V: Vector>(values: &[f32], at: usize) -> V {
    // SAFETY: the caller's promise.
    V::splat(unsafe { *values.get_unchecked(at) })
}
