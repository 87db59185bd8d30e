//! The loops of a product of integers: panels of columns and of rows, spans of depth, and tiles of sums held in
//! registers.
//!
//! A tile lasts only a few hundred cycles, so bounds are checked once for a whole piece, and the steps between words
//! are known when compiling. Between spans a sum rests in `out`, so the order of the loops changes no bit.
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::ops::Range;

use super::bytes::{BIAS_OF_SEVEN, halves};
use super::check::{Check, WrongProduct};
use super::factor_sums::{LINES, Sums, Weights, audit, words_in};
use super::multipliers::{ByteSums, Multiplier};
use super::{BLOCK, BLOCK_WORDS, HALF, SPAN, SPAN_WORDS, blocks_and_rest};
use crate::prefetch::{Upcoming, prefetch_line};
use crate::product::factors::{Factor, PANEL, SCALE_ROWS};
use crate::{LANES, Vector, ViewMut, for_lanes, tiles};

const ROWS: usize = 4;
/// So many words of so many rows of the left factor stay in the second-level cache while the right one streams past.
const CACHED_WORDS: usize = 256;
const CACHED_ROWS: usize = 256;

pub(super) fn multiply<M: Multiplier>(left: Factor, right: Factor, out: ViewMut, resume: bool) {
    by_pieces(left, right, out, resume, |piece, out| piece.run::<M>(out));
}

/// `run` returns whether a piece has passed its check.
fn by_pieces(left: Factor, right: Factor, mut out: ViewMut, resume: bool, run: fn(&Piece, ViewMut) -> bool) {
    let (a, b, upcoming) = (left.shape, right.shape, &*Upcoming::of_this_thread());
    let (mut left_room, mut right_room, step) = (None, None, a.rounding.span() / SPAN);
    for cached in tiles(a.depth.div_ceil(SPAN), CACHED_WORDS * a.values_per_word / SPAN) {
        for band in tiles(a.outer, CACHED_ROWS) {
            for columns in tiles(b.outer, PANEL) {
                for row in band.clone().step_by(PANEL) {
                    let (rows, mut sections) = (row..band.end.min(row + PANEL), 0..cached.start);
                    while sections.end < cached.end {
                        sections = sections.end..cached.end.min(sections.end + step);
                        // Weights come from memory, and a panel's first rows would wait for them.
                        let next = match sections.end < cached.end {
                            true => (row == band.start).then_some((sections.end, columns.start)),
                            false => (rows.end == band.end).then_some((cached.start, columns.end)),
                        };
                        if let Some((section, column)) = next {
                            prefetch_scales(&right, section..section + step, column);
                        }
                        let piece = Piece {
                            left: Side::of(
                                &left,
                                sections.start,
                                row,
                                Sums::of(&left, &sections, row, &mut left_room),
                            ),
                            right: Side::of(
                                &right,
                                sections.start,
                                columns.start,
                                Sums::of(&right, &sections, columns.start, &mut right_room),
                            ),
                            sections: sections.len(),
                            words: match a.rounding.is_to_bytes() {
                                true => sections.len() * BLOCK_WORDS,
                                false => words_in(&a, sections.start),
                            },
                            resume: resume || sections.start > 0,
                            fetches_out: sections.start == cached.start && (resume || sections.start > 0),
                            next: next.map(|(section, column)| {
                                right.words.as_ptr().wrapping_add(start_of(&right, section, column))
                            }),
                            upcoming,
                        };
                        // Integers that come from a NaN may be any, and their sums overflow. The step is refused anyway.
                        if !run(&piece, out.part_mut(rows.clone(), columns.clone()))
                            && !has_nan(&left, sections.start, &(row..rows.end.next_multiple_of(ROWS)))
                            && !has_nan(&right, sections.start, &columns)
                        {
                            std::panic::resume_unwind(Box::new(WrongProduct));
                        }
                        // After their last use, the words are still in the first-level cache.
                        if columns.end == b.outer {
                            audit(&left, sections.clone(), row);
                        }
                        if rows.end == a.outer {
                            audit(&right, sections.clone(), columns.start);
                        }
                    }
                }
            }
        }
    }
}

/// The scales, offsets and sums of one span of a panel. They may lie past the factor's end.
#[inline(always)]
fn prefetch_scales(factor: &Factor, sections: Range<usize>, first: usize) {
    let scales = factor.scales.as_ptr().wrapping_add(factor.shape.scale_of(sections.start, first));
    for row in 0..sections.len() * SCALE_ROWS {
        for line in 0..LINES {
            prefetch_line(scales.wrapping_add(row * factor.shape.scales_to_offsets + line * LANES));
        }
    }
}

#[cold]
fn has_nan(factor: &Factor, section: usize, outer: &Range<usize>) -> bool {
    factor.scales[factor.shape.scale_of(section, 0)..][outer.clone()].iter().any(|scale| scale.is_nan())
}

#[inline(always)]
pub(super) fn start_of(factor: &Factor, section: usize, first: usize) -> usize {
    let blocks = if factor.shape.rounding.is_to_bytes() { 1 } else { SPAN / BLOCK };
    factor.shape.start_of(first) + section * blocks * factor.shape.block_step
}

/// One span of up to a panel of rows or columns.
struct Side<'a> {
    words: &'a [f32],
    word_step: usize,
    block_step: usize,
    /// And the further rows of the span's sections, which have this length.
    scales: &'a [f32],
    row_len: usize,
    sums: Sums<'a>,
    weights: &'a Weights,
}

/// What the sums of some rows or columns start from: in Winograd's form, and otherwise.
#[repr(align(64))]
struct Offsets([[f32; PANEL]; 2]);

impl<'a> Side<'a> {
    #[inline(always)]
    fn of(factor: &Factor<'a>, section: usize, first: usize, sums: Sums<'a>) -> Self {
        let shape = &factor.shape;
        Self {
            words: &factor.words[start_of(factor, section, first)..],
            word_step: shape.word_step,
            block_step: shape.block_step,
            scales: &factor.scales[shape.scale_of(section, first)..],
            row_len: shape.scales_to_offsets,
            sums,
            weights: Weights::of(shape),
        }
    }

    /// Whether it holds all of each block that the `piece` reaches, and a panel's scales and offsets.
    #[inline(always)]
    fn holds(&self, outer: usize, outer_step: usize, piece: &Piece) -> bool {
        let last_word =
            (piece.words - 1) / BLOCK_WORDS * self.block_step + (BLOCK_WORDS - 1) * self.word_step;
        let last_offsets = ((piece.sections - 1) * SCALE_ROWS + 1) * self.row_len;
        (outer - 1) * outer_step + last_word < self.words.len()
            && outer <= PANEL
            && last_offsets + PANEL <= self.scales.len()
    }

    /// Where the two kinds of [`Offsets`] lie. Those of bytes that are summed as `i32` are first added up over the blocks.
    #[inline(always)]
    fn offsets<M: Multiplier>(&self, sections: usize, room: &mut Option<Offsets>) -> [*const f32; 2] {
        if matches!(M::BYTES, None | Some(ByteSums::Halves)) {
            return [self.scales[self.row_len..].as_ptr(); 2];
        }
        let (Offsets([crossed, plain]), zero) = (room.insert(Offsets([[0.0; PANEL]; 2])), M::V::splat(0.0));
        for line in 0..LINES {
            let mut totals = [zero; 2];
            for section in 0..sections {
                let words = M::V::read(
                    &self.scales[(section * SCALE_ROWS + 1) * self.row_len..][..PANEL],
                    line * LANES,
                );
                totals = match M::BYTES {
                    Some(ByteSums::Crossed) => [
                        totals[0].add_word_products(words, halves(-2 * BIAS_OF_SEVEN, -1)),
                        totals[1].add_word_products(words, halves(-BIAS_OF_SEVEN, 0)),
                    ],
                    _ => [zero, totals[1].add_integers(words)],
                };
            }
            totals[0].write(crossed, line * LANES);
            totals[1].write(plain, line * LANES);
        }
        [crossed.as_ptr(), plain.as_ptr()]
    }
}

/// One span of a panel of rows times a panel of columns.
struct Piece<'a> {
    left: Side<'a>,
    right: Side<'a>,
    sections: usize,
    words: usize,
    resume: bool,
    /// Whether `out` may have left the cache since the sums last rested there.
    fetches_out: bool,
    /// Words of the right factor to prefetch. They may lie past its end.
    next: Option<*const f32>,
    upcoming: &'a Upcoming,
}

/// Adding it changes no bit, not even the sign of a zero.
#[repr(align(64))]
struct NegativeZeros([f32; PANEL]);
static NOTHING_YET: NegativeZeros = NegativeZeros([-0.0; PANEL]);

/// Room for any tile.
#[repr(align(64))]
struct Spare([f32; ROWS * PANEL]);

/// Where a tile's results go, and what they are added to. Each is a corner and a stride.
#[derive(Clone, Copy)]
struct Results {
    earlier: (*const f32, usize),
    out: (*mut f32, usize),
}

impl Piece<'_> {
    /// Each shape of tile gets a function of its own, since one function for all takes minutes to compile.
    fn run<M: Multiplier>(&self, out: ViewMut) -> bool {
        macro_rules! with_vectors {
            ($vectors:literal) => {
                match self.left.word_step {
                    1 => M::enter(
                        #[inline(always)]
                        || self.tiles::<M, $vectors, BLOCK_WORDS, 1>(out),
                    ),
                    _ => M::enter(
                        #[inline(always)]
                        || self.tiles::<M, $vectors, 1, PANEL>(out),
                    ),
                }
            };
        }
        if const { !M::V::MANY_REGISTERS } {
            with_vectors!(1)
        } else if out.width() > 2 * LANES {
            with_vectors!(4)
        } else {
            with_vectors!(2)
        }
    }

    /// `ROW_STEP` and `WORD_STEP` are those of the left factor. A tile that overhangs `out` is finished in a spare one.
    #[inline(always)]
    fn tiles<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        mut out: ViewMut,
    ) -> bool {
        let (height, width, stride, tile_width) = (out.height(), out.width(), out.stride, VECTORS * LANES);
        assert!(
            self.left.holds(height.next_multiple_of(ROWS), ROW_STEP, self)
                && self.left.word_step == WORD_STEP
        );
        assert!(
            self.right.holds(width.next_multiple_of(tile_width), 1, self) && self.right.word_step == PANEL
        );
        assert!((height - 1) * stride + width <= out.values.len());
        let (mut rooms, mut check) = ([None, None], Check::new::<M::V>(self.left.weights, height));
        let offsets = [
            self.left.offsets::<M>(self.sections, &mut rooms[0]),
            self.right.offsets::<M>(self.sections, &mut rooms[1]),
        ];
        // It must stay in memory, since the sums need the registers.
        let (check, mut next, mut spare) = (std::hint::black_box(&mut check), self.next, None);
        for across in 0..width.div_ceil(tile_width) {
            for down in 0..height.div_ceil(ROWS) {
                let (row, column) = (down * ROWS, across * tile_width);
                let mut corner = (out.values.as_mut_ptr().wrapping_add(row * stride + column), stride);
                self.prefetch::<M, VECTORS>(corner, &mut next);
                let overhangs = row + ROWS > height || column + tile_width > width;
                if overhangs {
                    let Spare(spare) = spare.insert(Spare([0.0; _]));
                    if self.resume {
                        let part =
                            out.part(row..height.min(row + ROWS), column..width.min(column + tile_width));
                        for row in 0..part.height() {
                            for_lanes!(part.width(), |at| M::V::read(part.row(row), at)
                                .write(spare, row * PANEL + at));
                        }
                    }
                    corner = (spare.as_mut_ptr(), PANEL);
                }
                let earlier =
                    if self.resume { (corner.0.cast_const(), corner.1) } else { (NOTHING_YET.0.as_ptr(), 0) };
                // SAFETY: the assertions cover every tile of the factors, and this one lies wholly within `out` or `spare`.
                unsafe {
                    let sums = self.sums::<M, VECTORS, ROW_STEP, WORD_STEP>([row, column], offsets);
                    self.finish::<M, VECTORS>(sums, [row, column], Results { earlier, out: corner }, check);
                }
                if overhangs && let Some(Spare(spare)) = &spare {
                    let mut part =
                        out.part_mut(row..height.min(row + ROWS), column..width.min(column + tile_width));
                    for row in 0..part.height() {
                        for_lanes!(part.width(), |at| M::V::read(spare, row * PANEL + at)
                            .write(part.row_mut(row), at));
                    }
                }
            }
        }
        check.passes::<M::V>((self.right.weights, width), [self.left.sums, self.right.sums], self.sections)
    }

    /// One tile's share of all prefetching.
    #[inline(always)]
    fn prefetch<M: Multiplier, const VECTORS: usize>(
        &self,
        (out, stride): (*mut f32, usize),
        next: &mut Option<*const f32>,
    ) {
        for i in 0..if self.fetches_out { ROWS } else { 0 } {
            for j in 0..VECTORS {
                prefetch_line(out.wrapping_add(i * stride + j * LANES));
            }
        }
        let (sections, words) =
            if M::BYTES.is_some() { (self.sections, BLOCK_WORDS) } else { (1, SPAN_WORDS) };
        for _ in 0..sections {
            if let Some(next) = next {
                for _ in 0..words * VECTORS / (PANEL / ROWS) {
                    prefetch_line(*next);
                    *next = next.wrapping_add(LANES);
                }
            }
            self.upcoming.fetch_run();
        }
    }

    /// Whole blocks may go by Winograd's form. The rest goes word by word.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, and `offsets` are theirs.
    #[inline(always)]
    unsafe fn sums<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        [row, column]: [usize; 2],
        [of_rows, of_columns]: [[*const f32; 2]; 2],
    ) -> [[M::V; VECTORS]; ROWS] {
        let (zeros, in_halves) =
            ([[M::V::splat(0.0); VECTORS]; ROWS], matches!(M::BYTES, Some(ByteSums::Halves)));
        let (blocks, rest) =
            if M::BYTES.is_some() { (self.sections, 0) } else { blocks_and_rest(self.words) };
        // SAFETY: the caller's promise.
        unsafe {
            let (mut left, mut right) =
                (self.left.words.as_ptr().add(row * ROW_STEP), self.right.words.as_ptr().add(column));
            // Halves of words hold only one block's sums. Those of earlier blocks wait in memory.
            let (mut round, mut earlier) = (0, std::mem::MaybeUninit::<[[M::V; VECTORS]; ROWS]>::uninit());
            loop {
                let mut sums = zeros;
                let [down, across] = [
                    round * SCALE_ROWS * self.left.row_len + row,
                    round * SCALE_ROWS * self.right.row_len + column,
                ];
                for i in 0..if M::BYTES.is_some() {
                    ROWS
                } else if blocks > 0 {
                    M::CROSSED_ROWS
                } else {
                    0
                } {
                    let kind = usize::from(i >= M::CROSSED_ROWS);
                    for j in 0..VECTORS {
                        // Read anew for each sum, so that one flipped register cannot give several the same error.
                        let of_column = load(of_columns[kind], across + j * LANES);
                        sums[i][j] = M::add_offsets(of_column, splat(of_rows[kind], down + i)).opaque();
                    }
                }
                for _ in 0..if in_halves { 1 } else { blocks } {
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
                for i in 0..ROWS {
                    for j in 0..VECTORS {
                        sums[i][j] = M::whole(sums[i][j]);
                    }
                }
                for i in 0..if round > 0 { ROWS } else { 0 } {
                    for j in 0..VECTORS {
                        sums[i][j] = sums[i][j].add_integers(earlier.assume_init_ref()[i][j]);
                    }
                }
                round += 1;
                if !in_halves || round == blocks {
                    return sums;
                }
                earlier.write(sums);
                std::hint::black_box(&mut earlier);
            }
        }
    }

    /// Scales a tile's sums into their `results`, and gives them to `check`.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, and `results` has room for it.
    #[inline(always)]
    unsafe fn finish<M: Multiplier, const VECTORS: usize>(
        &self,
        sums: [[M::V; VECTORS]; ROWS],
        [row, column]: [usize; 2],
        results: Results,
        check: &mut Check,
    ) {
        // SAFETY: the caller's promise.
        unsafe {
            let mut tile = Tile::<M> {
                scales: [self.left.scales.as_ptr().add(row), self.right.scales.as_ptr().add(column)],
                of_rows: check.of_rows.as_ptr().add(row),
                by_column: check.by_column.as_mut_ptr().add(column),
                results,
                differences: M::V::load(&check.differences),
            };
            // Unrolled by hand, since the compiler would keep the loop and move the sums to memory for it.
            tile.scale_column::<VECTORS, 0>(&sums);
            tile.scale_column::<VECTORS, 1>(&sums);
            tile.scale_column::<VECTORS, 2>(&sums);
            tile.scale_column::<VECTORS, 3>(&sums);
            tile.differences.store(&mut check.differences);
        }
    }
}

/// One that is being finished. Each pointer is to its own first row or column.
struct Tile<M: Multiplier> {
    /// Of its rows, and of its columns.
    scales: [*const f32; 2],
    /// As in [`Check`].
    of_rows: *const f32,
    by_column: *mut f32,
    differences: M::V,
    results: Results,
}

impl<M: Multiplier> Tile<M> {
    /// One vector of each row, if the tile is so wide.
    ///
    /// # Safety
    ///
    /// The pointers cover the tile.
    #[inline(always)]
    unsafe fn scale_column<const VECTORS: usize, const VECTOR: usize>(
        &mut self,
        sums: &[[M::V; VECTORS]; ROWS],
    ) {
        if const { VECTOR >= VECTORS } {
            return;
        }
        // SAFETY: the caller's promise.
        unsafe {
            let (at, j) = (VECTOR * LANES, VECTOR % VECTORS);
            let mut weighted: M::V = load(self.by_column, at);
            let scales = [load::<M::V>(self.scales[1], at).opaque(), load(self.scales[1], at)];
            self.scale_twice(sums[0][j], [0, at], scales, &mut weighted);
            self.scale_twice(sums[1][j], [1, at], scales, &mut weighted);
            self.scale_twice(sums[2][j], [2, at], scales, &mut weighted);
            self.scale_twice(sums[3][j], [3, at], scales, &mut weighted);
            weighted.store(&mut *self.by_column.add(at).cast());
        }
    }

    /// The order leaves no moment at which a register can change unnoticed. The two results share only the sum, which joins
    /// the checksum after the first has read it, and they are compared after the first has been stored.
    ///
    /// # Safety
    ///
    /// The pointers cover `row`, and a vector at `column`.
    #[inline(always)]
    unsafe fn scale_twice(
        &mut self,
        sum: M::V,
        [row, column]: [usize; 2],
        scales: [M::V; 2],
        weighted: &mut M::V,
    ) {
        // SAFETY: the caller's promise.
        unsafe {
            let result = self.scale(sum, [row, column], scales[0]).opaque();
            let sum = sum.opaque();
            *weighted = weighted.add_integers(sum.multiply_integers(splat(self.of_rows, row))).opaque();
            let (again, (out, stride)) = (self.scale(sum, [row, column], scales[1]), self.results.out);
            result.store(&mut *out.add(row * stride + column).cast());
            self.differences = self.differences.or_difference(result.opaque(), again).opaque();
        }
    }

    /// # Safety
    ///
    /// As for [`Self::scale_twice`].
    #[inline(always)]
    unsafe fn scale(&self, sum: M::V, [row, column]: [usize; 2], of_columns: M::V) -> M::V {
        let (of_rows, (earlier, stride)) = (self.scales[0], self.results.earlier);
        // SAFETY: the caller's promise.
        unsafe {
            M::times_scale(sum, splat(of_rows, row)).mul_add(
                if M::V::MANY_REGISTERS { of_columns } else { load(self.scales[1], column) },
                load(earlier, row * stride + column),
            )
        }
    }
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
