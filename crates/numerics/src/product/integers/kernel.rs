//! The loops of a product of integers: panels of columns and of rows, spans of depth, and tiles of sums held in
//! registers.
//!
//! A tile lasts only a few hundred cycles, so bounds are checked once for a whole piece, and the steps between words
//! are known when compiling. Between spans a sum rests in `out`, so the order of the loops changes no bit.
#![allow(unsafe_code, clippy::needless_range_loop)]

use super::check::{Check, TileCheck};
use super::factor_sums::{Sums, audit, sums_of};
use super::multipliers::Multiplier;
use super::weighted_sums::Weights;
use super::{BLOCK, BLOCK_WORDS, HALF, PLAIN_OFFSETS, SPAN, SPAN_WORDS, blocks_and_rest};
use crate::prefetch::{Upcoming, prefetch_line};
use crate::product::factors::{Factor, PANEL};
use crate::{LANES, Vector, ViewMut, for_lanes, tiles};

const ROWS: usize = 4;
/// So many spans of so many rows of the left factor stay in the second-level cache while the right one streams past.
const CACHED_SPANS: usize = 4;
const CACHED_ROWS: usize = 256;

#[inline(always)]
pub(super) fn multiply<M: Multiplier>(left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b) = (left.shape, right.shape);
    let (mut check, upcoming) = (Check::default(), &*Upcoming::of_this_thread());
    // It must stay in memory, since the sums need the registers.
    let check = std::hint::black_box(&mut check);
    let [mut left_room, mut right_room]: [Sums; 2] = [[[0.0; SPAN_WORDS]; 2]; 2];
    for spans in tiles(a.depth.div_ceil(SPAN), if M::BYTES { 2 * CACHED_SPANS } else { CACHED_SPANS }) {
        let mut weighted = [[[0.0; SPAN]; 2]; 2 * CACHED_SPANS];
        for band in tiles(a.outer, CACHED_ROWS) {
            for columns in tiles(b.outer, PANEL) {
                for row in band.clone().step_by(PANEL) {
                    let rows = row..band.end.min(row + PANEL);
                    for span in spans.clone() {
                        // Weights come from memory, and a panel's first rows would wait for them.
                        let (next_span, next_column) = match span + 1 < spans.end {
                            true => (span + 1, columns.start),
                            false => (spans.start, columns.end),
                        };
                        let fetches = if next_column == columns.start {
                            row == band.start
                        } else {
                            rows.end == band.end
                        };
                        let [of_rows, of_columns] = Weights::of_rows_and_columns(span);
                        let piece = Piece {
                            left: Side::of(&left, span, row, of_rows),
                            right: Side::of(&right, span, columns.start, of_columns),
                            words: if M::BYTES {
                                BLOCK_WORDS
                            } else {
                                SPAN_WORDS.min(a.words(a.depth) - span * SPAN_WORDS)
                            },
                            resume: resume || span > 0,
                            fetches_out: span == spans.start && (resume || span > 0),
                            next: fetches.then(|| {
                                right.words.as_ptr().wrapping_add(start_of(&right, next_span, next_column))
                            }),
                            upcoming,
                        };
                        let left_sums = sums_of(&left, span, row, &mut left_room);
                        let right_sums = sums_of(&right, span, columns.start, &mut right_room);
                        for sums in [left_sums[0], left_sums[1], right_sums[0], right_sums[1]] {
                            for at in (0..SPAN_WORDS).step_by(LANES) {
                                prefetch_line(sums.as_ptr().wrapping_add(at));
                            }
                        }
                        if fetches {
                            prefetch_scales(&right, next_span, next_column);
                        }
                        let out = out.part_mut(rows.clone(), columns.clone());
                        match a.word_step {
                            1 => piece.run::<M, BLOCK_WORDS, 1>(out, check),
                            _ => piece.run::<M, 1, PANEL>(out, check),
                        }
                        for half in usize::from(M::BYTES)..2 {
                            check.expect::<M::V>(left_sums[half], right_sums[half], M::BYTES);
                        }
                        // After their last use, the words are still in the first-level cache.
                        let [over_rows, over_columns] = &mut weighted[span - spans.start];
                        if columns.end == b.outer {
                            audit(&left, span, row, of_rows, over_rows);
                        }
                        if rows.end == a.outer {
                            audit(&right, span, columns.start, of_columns, over_columns);
                        }
                    }
                }
            }
        }
        for [over_rows, over_columns] in &weighted[..spans.len()] {
            check.expect_weighted::<M::V>(over_rows, over_columns);
        }
    }
    check.conclude(|| has_nan(&left) || has_nan(&right));
}

/// The scales and offsets of one span of a panel. They may lie past the factor's end.
#[inline(always)]
fn prefetch_scales(factor: &Factor, span: usize, first: usize) {
    let scales = factor.scales.as_ptr().wrapping_add(factor.shape.scale_of(span, first));
    for at in (0..PANEL).step_by(LANES) {
        prefetch_line(scales.wrapping_add(at));
        prefetch_line(scales.wrapping_add(factor.shape.scales_to_offsets + at));
    }
}

#[cold]
fn has_nan(factor: &Factor) -> bool {
    let scales_of = |span| &factor.scales[factor.shape.scale_of(span, 0)..][..factor.shape.outer];
    (0..factor.shape.depth.div_ceil(SPAN)).flat_map(scales_of).any(|scale| scale.is_nan())
}

#[inline(always)]
pub(super) fn start_of(factor: &Factor, span: usize, first: usize) -> usize {
    let blocks = if factor.shape.rounding.is_to_bytes() { 1 } else { SPAN / BLOCK };
    factor.shape.start_of(first) + span * blocks * factor.shape.block_step
}

/// One span of up to a panel of rows or columns.
struct Side<'a> {
    words: &'a [f32],
    block_step: usize,
    scales: &'a [f32],
    offsets: &'a [f32],
    plain_offsets: &'a [f32],
    /// For a whole panel.
    weights: &'a [f32],
}

impl<'a> Side<'a> {
    #[inline(always)]
    fn of(factor: &Factor<'a>, span: usize, first: usize, weights: Weights) -> Self {
        let (shape, scales) = (&factor.shape, &factor.scales[factor.shape.scale_of(span, first)..]);
        let (words, offsets) =
            (&factor.words[start_of(factor, span, first)..], &scales[shape.scales_to_offsets..]);
        let plain_offsets = &scales[PLAIN_OFFSETS * shape.scales_to_offsets..];
        Self {
            words,
            block_step: shape.block_step,
            scales,
            offsets,
            plain_offsets,
            weights: weights.of_panel(first),
        }
    }

    /// Whether it holds all of each block that `words` reach.
    #[inline(always)]
    fn holds(&self, outer: usize, outer_step: usize, words: usize, word_step: usize) -> bool {
        let last_word = (words - 1) / BLOCK_WORDS * self.block_step + (BLOCK_WORDS - 1) * word_step;
        (outer - 1) * outer_step + last_word < self.words.len() && outer <= self.plain_offsets.len()
    }
}

/// One span of a panel of rows times a panel of columns.
struct Piece<'a> {
    left: Side<'a>,
    right: Side<'a>,
    words: usize,
    resume: bool,
    /// Whether `out` may have left the cache since the sums last rested there.
    fetches_out: bool,
    /// Words of the right factor to prefetch. They may lie past its end.
    next: Option<*const f32>,
    upcoming: &'a Upcoming,
}

impl Piece<'_> {
    /// `ROW_STEP` and `WORD_STEP` are those of the left factor.
    #[inline(always)]
    fn run<M: Multiplier, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        out: ViewMut,
        check: &mut Check,
    ) {
        if !M::V::MANY_REGISTERS {
            self.tiles::<M, 1, ROW_STEP, WORD_STEP>(out, check);
        } else if out.width() > 2 * LANES {
            self.tiles::<M, 4, ROW_STEP, WORD_STEP>(out, check);
        } else {
            self.tiles::<M, 2, ROW_STEP, WORD_STEP>(out, check);
        }
    }

    #[inline(always)]
    fn tiles<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        mut out: ViewMut,
        check: &mut Check,
    ) {
        let (height, width, stride, tile_width) = (out.height(), out.width(), out.stride, VECTORS * LANES);
        assert!(self.left.holds(height.next_multiple_of(ROWS), ROW_STEP, self.words, WORD_STEP));
        assert!(self.right.holds(width.next_multiple_of(tile_width), 1, self.words, PANEL));
        assert!((height - 1) * stride + width <= out.values.len());
        let (whole_height, whole_width) = (height / ROWS * ROWS, width / tile_width * tile_width);
        let mut fetched = 0;
        for column in (0..whole_width).step_by(tile_width) {
            for row in (0..whole_height).step_by(ROWS) {
                for i in 0..if self.fetches_out { ROWS } else { 0 } {
                    for j in 0..VECTORS {
                        prefetch_line(
                            out.values.as_ptr().wrapping_add((row + i) * stride + column + j * LANES),
                        );
                    }
                }
                if let Some(next) = self.next {
                    let words = if M::BYTES { BLOCK_WORDS } else { SPAN_WORDS };
                    for _ in 0..words * VECTORS / (PANEL / ROWS) {
                        prefetch_line(next.wrapping_add(fetched));
                        fetched += LANES;
                    }
                }
                self.upcoming.fetch_run();
                // SAFETY: the assertions cover every tile of the factors, and this one lies wholly within `out`.
                unsafe {
                    let corner = out.values.as_mut_ptr().add(row * stride + column);
                    self.finish::<M, VECTORS>(
                        self.sums::<M, VECTORS, ROW_STEP, WORD_STEP>(row, column),
                        row,
                        column,
                        corner,
                        stride,
                        check,
                    );
                }
            }
        }
        if (whole_height, whole_width) == (height, width) {
            return;
        }
        // A tile that overhangs `out` is finished in a spare one.
        let mut spare = [[[0.0; LANES]; VECTORS]; ROWS];
        let mut spare = ViewMut::new(spare.as_flattened_mut().as_flattened_mut(), tile_width);
        for rows in tiles(height, ROWS) {
            let first = if rows.len() == ROWS { whole_width } else { 0 };
            for column in (first..width).step_by(tile_width) {
                let mut out = out.part_mut(rows.clone(), column..width.min(column + tile_width));
                for row in 0..if self.resume { rows.len() } else { 0 } {
                    for_lanes!(out.width(), |at| M::V::read(out.row(row), at).write(spare.row_mut(row), at));
                }
                // SAFETY: the assertions cover every tile of the factors, and `spare` is a whole one.
                unsafe {
                    let mut sums = self.sums::<M, VECTORS, ROW_STEP, WORD_STEP>(rows.start, column);
                    // What overhangs is no part of the checksum.
                    for i in 0..ROWS {
                        for j in 0..VECTORS {
                            let lanes =
                                if i < rows.len() { out.width().saturating_sub(j * LANES) } else { 0 };
                            sums[i][j] = sums[i][j].first_or(lanes, M::V::splat(0.0));
                        }
                    }
                    let corner = spare.values.as_mut_ptr();
                    self.finish::<M, VECTORS>(sums, rows.start, column, corner, tile_width, check);
                }
                for row in 0..rows.len() {
                    for_lanes!(out.width(), |at| M::V::read(spare.row(row), at).write(out.row_mut(row), at));
                }
            }
        }
    }

    /// Whole blocks may go by Winograd's form. The rest goes word by word.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`.
    #[inline(always)]
    unsafe fn sums<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        row: usize,
        column: usize,
    ) -> [[M::V; VECTORS]; ROWS] {
        let mut sums = [[M::V::splat(0.0); VECTORS]; ROWS];
        let (blocks, rest) = if M::BYTES { (1, 0) } else { blocks_and_rest(self.words) };
        // SAFETY: the caller's promise.
        unsafe {
            let (mut left, mut right) =
                (self.left.words.as_ptr().add(row * ROW_STEP), self.right.words.as_ptr().add(column));
            for i in 0..if blocks > 0 { M::CROSSED_ROWS } else { 0 } {
                for j in 0..VECTORS {
                    let offsets: M::V = load(self.right.offsets.as_ptr(), column + j * LANES);
                    sums[i][j] = offsets.add_integers(splat(self.left.offsets.as_ptr(), row + i));
                }
            }
            for i in M::CROSSED_ROWS..if M::BYTES { ROWS } else { 0 } {
                for j in 0..VECTORS {
                    let offsets = load(self.right.plain_offsets.as_ptr(), column + j * LANES);
                    sums[i][j] = M::add_offsets(offsets, splat(self.left.plain_offsets.as_ptr(), row + i));
                }
            }
            for _ in 0..blocks {
                add_block::<M, VECTORS, ROW_STEP, WORD_STEP>(&mut sums, [left, right]);
                (left, right) =
                    (left.wrapping_add(self.left.block_step), right.wrapping_add(BLOCK_WORDS * PANEL));
            }
            for word in 0..rest {
                let mut b = [M::V::splat(0.0); VECTORS];
                for j in 0..VECTORS {
                    b[j] = load(right, word * PANEL + j * LANES);
                }
                for i in 0..ROWS {
                    let a = splat(left, i * ROW_STEP + word * WORD_STEP);
                    for j in 0..VECTORS {
                        sums[i][j] = M::add(sums[i][j], a, b[j]);
                    }
                }
                std::hint::black_box(());
            }
        }
        for i in 0..ROWS {
            for j in 0..VECTORS {
                sums[i][j] = M::whole(sums[i][j]);
            }
        }
        sums
    }

    /// Scales a tile's sums into `out`, and gives them to `check`.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, and `out` has room for it.
    #[inline(always)]
    unsafe fn finish<M: Multiplier, const VECTORS: usize>(
        &self,
        sums: [[M::V; VECTORS]; ROWS],
        row: usize,
        column: usize,
        out: *mut f32,
        stride: usize,
        check: &mut Check,
    ) {
        // SAFETY: the caller's promise.
        unsafe {
            let scales = [self.left.scales.as_ptr().add(row), self.right.scales.as_ptr().add(column)];
            let weights = [self.left.weights.as_ptr().add(row), self.right.weights.as_ptr().add(column)];
            match self.resume {
                true => scale_twice::<M, VECTORS, true>(sums, scales, weights, out, stride, check),
                false => scale_twice::<M, VECTORS, false>(sums, scales, weights, out, stride, check),
            }
        }
    }
}

/// # Safety
///
/// `left` and `right` hold a tile's scales, `of_rows` and `of_columns` its weights, and `out` has room for it.
#[inline(always)]
unsafe fn scale_twice<M: Multiplier, const VECTORS: usize, const RESUME: bool>(
    sums: [[M::V; VECTORS]; ROWS],
    [left, right]: [*const f32; 2],
    [of_rows, of_columns]: [*const f32; 2],
    out: *mut f32,
    stride: usize,
    check: &mut Check,
) {
    // SAFETY: the caller's promise.
    unsafe {
        let (mut tile, mut b) = (check.begin_tile::<M::V>(), [[M::V::splat(0.0); 2]; VECTORS]);
        for j in 0..VECTORS {
            b[j] = [load::<M::V>(right, j * LANES).opaque(), load(right, j * LANES)];
        }
        // Unrolled by hand, since the compiler would keep the loop and move the sums to memory for it.
        let [first, second, third, fourth] = sums;
        scale_row_twice::<M, VECTORS, RESUME>(first, left, b, [of_rows, of_columns], out, &mut tile);
        scale_row_twice::<M, VECTORS, RESUME>(
            second,
            left.add(1),
            b,
            [of_rows.add(1), of_columns],
            out.add(stride),
            &mut tile,
        );
        scale_row_twice::<M, VECTORS, RESUME>(
            third,
            left.add(2),
            b,
            [of_rows.add(2), of_columns],
            out.add(2 * stride),
            &mut tile,
        );
        scale_row_twice::<M, VECTORS, RESUME>(
            fourth,
            left.add(3),
            b,
            [of_rows.add(3), of_columns],
            out.add(3 * stride),
            &mut tile,
        );
        check.end_tile(tile);
    }
}

/// The order leaves no moment at which a register can change unnoticed. The two results share only the sum, which joins
/// the checksum after the first has read it, and they are compared after the first has been stored.
///
/// # Safety
///
/// `left` holds the row's scale, `of_row` and `of_columns` its weights, and `out` has room for the row.
#[inline(always)]
unsafe fn scale_row_twice<M: Multiplier, const VECTORS: usize, const RESUME: bool>(
    sums: [M::V; VECTORS],
    left: *const f32,
    b: [[M::V; 2]; VECTORS],
    [of_row, of_columns]: [*const f32; 2],
    out: *mut f32,
    tile: &mut TileCheck<M::V>,
) {
    // SAFETY: the caller's promise.
    unsafe {
        let a = [splat::<M::V>(left, 0).opaque(), splat(left, 0)];
        let mut weighted = M::V::splat(0.0);
        for j in 0..VECTORS {
            let line = out.add(j * LANES);
            let result = scale::<M, RESUME>(sums[j], a[0], b[j][0], line).opaque();
            let sum = sums[j].opaque();
            tile.add(sum);
            weighted = weighted.add_integers(sum.multiply_integers(load(of_columns, j * LANES)));
            let again = scale::<M, RESUME>(sum, a[1], b[j][1], line);
            result.store(&mut *line.cast());
            tile.compare(result.opaque(), again);
        }
        tile.add_weighted(weighted.multiply_integers(splat(of_row, 0)));
    }
}

/// # Safety
///
/// `line` holds a whole vector.
#[inline(always)]
unsafe fn scale<M: Multiplier, const RESUME: bool>(sum: M::V, a: M::V, b: M::V, line: *const f32) -> M::V {
    let scaled = M::times_scale(sum, a);
    // SAFETY: the caller's promise.
    if RESUME { scaled.mul_add(b, unsafe { load(line, 0) }) } else { scaled * b }
}

/// # Safety
///
/// `left` and `right` hold a tile's rows and columns over a whole block.
#[inline(always)]
unsafe fn add_block<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
    sums: &mut [[M::V; VECTORS]; ROWS],
    [left, right]: [*const f32; 2],
) {
    for word in (0..HALF).step_by(if M::IS_UNROLLED { 4 } else { 1 }) {
        // SAFETY: the caller's promise.
        unsafe {
            let words = [left.add(word * WORD_STEP), right.add(word * PANEL)];
            // Unrolled by hand, since the loop's own instructions would take a tenth of the processor's issue slots.
            add_words::<M, VECTORS, ROW_STEP, WORD_STEP>(sums, words, 0);
            if M::IS_UNROLLED {
                add_words::<M, VECTORS, ROW_STEP, WORD_STEP>(sums, words, 1);
                add_words::<M, VECTORS, ROW_STEP, WORD_STEP>(sums, words, 2);
                add_words::<M, VECTORS, ROW_STEP, WORD_STEP>(sums, words, 3);
            }
        }
    }
}

/// Adds one word from each run of a block.
///
/// # Safety
///
/// `left` and `right` hold a tile's rows and columns at `word` and at `word + HALF`.
#[inline(always)]
unsafe fn add_words<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
    sums: &mut [[M::V; VECTORS]; ROWS],
    [left, right]: [*const f32; 2],
    word: usize,
) {
    // SAFETY: the caller's promise.
    unsafe {
        let mut b = [[M::V::splat(0.0); 2]; VECTORS];
        for j in 0..VECTORS {
            let at = word * PANEL + j * LANES;
            b[j] = [load(right, at), load(right, at + HALF * PANEL)];
        }
        // Unrolled by hand, since the compiler would keep a loop over the rows that are not crossed, with their sums in memory.
        let left = left.add(word * WORD_STEP);
        add_row::<M, VECTORS, WORD_STEP, 0>(sums, left, b);
        add_row::<M, VECTORS, WORD_STEP, 1>(sums, left.add(ROW_STEP), b);
        add_row::<M, VECTORS, WORD_STEP, 2>(sums, left.add(2 * ROW_STEP), b);
        add_row::<M, VECTORS, WORD_STEP, 3>(sums, left.add(3 * ROW_STEP), b);
    }
    // AVX2 has no register to spare for starting the next word's loads early.
    std::hint::black_box(());
}

/// # Safety
///
/// `left` holds the row's word, and the one `HALF` words later.
#[inline(always)]
unsafe fn add_row<M: Multiplier, const VECTORS: usize, const WORD_STEP: usize, const ROW: usize>(
    sums: &mut [[M::V; VECTORS]; ROWS],
    left: *const f32,
    b: [[M::V; 2]; VECTORS],
) {
    // SAFETY: the caller's promise.
    let a = unsafe { [splat(left, 0), splat(left, HALF * WORD_STEP)] };
    for j in 0..VECTORS {
        sums[ROW][j] = match ROW < M::CROSSED_ROWS {
            true => M::add_crossed(sums[ROW][j], a, b[j]),
            false => M::add(M::add(sums[ROW][j], a[0], b[j][0]), b[j][1], a[1]),
        };
    }
}

/// # Safety
///
/// `values` holds a whole vector at `at`.
#[inline(always)]
pub(super) unsafe fn load<V: Vector>(values: *const f32, at: usize) -> V {
    // SAFETY: the caller's promise.
    V::load(unsafe { &*values.add(at).cast() })
}

/// # Safety
///
/// `at` is within `values`.
#[inline(always)]
unsafe fn splat<V: Vector>(values: *const f32, at: usize) -> V {
    // SAFETY: the caller's promise.
    V::splat(unsafe { *values.add(at) })
}
