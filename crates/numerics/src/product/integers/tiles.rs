//! The innermost loops of a product of integers, whose tiles of sums are held in registers.
//!
//! A tile lasts only a few hundred cycles. So this takes only whole tiles and checks no bounds, the steps between words
//! are known when compiling, and all else that a tile needs lies at fixed places in one [`Check`].
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::hint::black_box;
use std::mem::MaybeUninit;

use super::check::Check;
use super::lookahead::Lookahead;
use super::multipliers::{ByteSums, Multiplier};
use super::{BLOCK_WORDS, HALF};
use crate::prefetch::{Upcoming, opaque_address, prefetch_line};
use crate::product::factors::{PANEL, SCALE_ROWS};
use crate::{LANES, Vector};

pub(super) const ROWS: usize = 4;
/// Of the innermost loop, for one block of one tile.
pub(super) const TURNS: usize = HALF / 4;
/// A tile is over before its own results could arrive, so it fetches those so many rows further down.
const ROWS_AHEAD: usize = 2 * ROWS;

/// Some whole tiles of a panel of rows times a panel of columns, over one slice of a span.
#[derive(Clone, Copy)]
pub(super) struct Tiles<'a> {
    /// Of the left factor's panel, and of the right one's.
    pub words: [*const f32; 2],
    pub scales: [*const f32; 2],
    /// Whether the left factor was packed as a right one.
    pub is_transposed: bool,
    pub left_block_step: usize,
    pub blocks: usize,
    /// Words after the blocks.
    pub rest: usize,
    /// Those of the span's earlier slices, whose sums wait in [`Check::partial_sums`].
    pub earlier_blocks: usize,
    /// Whether it is the span's last slice. No other touches `out`.
    pub is_last: bool,
    /// The first row and column within the panels, and those after the last.
    pub start: [usize; 2],
    pub end: [usize; 2],
    /// Whether a tile has all of [`width_of`]'s columns, or else half.
    pub is_wide: bool,
    /// Where the result for `start` goes.
    pub out: *mut f32,
    pub stride: usize,
    pub resume: bool,
    /// Whether `out` may have left the cache since the sums last rested there.
    pub fetches_out: bool,
    /// What the next slice will need of the left factor, if that may have left the cache.
    pub next_left: Option<Next>,
    pub upcoming: &'a Upcoming,
}

/// What is still to be fetched of the right factor's next panel.
pub(super) struct NextRight {
    /// Its words and its scales. Each row of tiles begins with a share.
    pub rows: [Lookahead<{ PANEL / LANES }>; 2],
    /// Its words instead, if those shares would be too large. Each turn of the innermost loop takes one.
    pub lines: Lookahead<1>,
}

/// One slice of a panel, to be prefetched. Its addresses need not be valid.
#[derive(Clone, Copy)]
pub(super) struct Next {
    pub words: *const f32,
    pub block_step: usize,
    pub scales: *const f32,
    pub row_len: usize,
}

/// The columns of a tile.
pub(super) fn width_of(has_many_registers: bool, is_wide: bool) -> usize {
    if !has_many_registers {
        LANES
    } else if is_wide {
        4 * LANES
    } else {
        2 * LANES
    }
}

impl Tiles<'_> {
    /// Each shape of tile gets a function of its own, since one function for all takes minutes to compile.
    ///
    /// # Safety
    ///
    /// The factors hold all of the tiles, and `out` has room for them.
    pub unsafe fn run<M: Multiplier>(&self, check: &mut Check, next: &mut NextRight) {
        macro_rules! with {
            ($vectors:literal, $row_step:expr, $word_step:expr, $fetches_lines:literal) => {
                M::enter(
                    #[inline(always)]
                    // SAFETY: the caller's promise.
                    || unsafe {
                        self.all::<M, $vectors, { $row_step }, { $word_step }, $fetches_lines>(check, next)
                    },
                )
            };
        }
        macro_rules! with_whole_width {
            ($vectors:literal) => {
                if self.is_transposed {
                    with!($vectors, 1, PANEL, false)
                } else if next.lines.is_done() {
                    with!($vectors, BLOCK_WORDS, 1, false)
                } else if const { M::IS_UNROLLED } {
                    with!($vectors, BLOCK_WORDS, 1, true)
                } else {
                    unreachable!("it is too slow to need that")
                }
            };
        }
        if const { !M::V::MANY_REGISTERS } {
            with_whole_width!(1)
        } else if self.is_wide {
            with_whole_width!(4)
        } else if self.is_transposed {
            with!(2, 1, PANEL, false)
        } else {
            with!(2, BLOCK_WORDS, 1, false)
        }
    }

    /// `ROW_STEP` and `WORD_STEP` are those of the left factor.
    ///
    /// # Safety
    ///
    /// As for [`Self::run`].
    #[inline(always)]
    unsafe fn all<
        M: Multiplier,
        const VECTORS: usize,
        const ROW_STEP: usize,
        const WORD_STEP: usize,
        const FETCHES_LINES: bool,
    >(
        &self,
        check: &mut Check,
        next: &mut NextRight,
    ) {
        // They must stay in memory, since the sums need the registers.
        let (check, next) = black_box((check, next));
        let (mut row, mut out, mut lines) = (self.start[0], self.out, next.lines);
        while row < self.end[0] {
            self.prefetch::<M>(out, row / ROWS);
            next.rows[0].fetch_share();
            next.rows[1].fetch_share();
            let (mut column, mut corner) = (self.start[1], out);
            loop {
                // SAFETY: the caller's promise.
                unsafe {
                    let waiting =
                        check.partial_sums.as_mut_ptr().cast::<f32>().add(row * PANEL + column * ROWS).cast();
                    let sums = self.sums::<M, VECTORS, ROW_STEP, WORD_STEP>(
                        [row, column],
                        waiting,
                        check,
                        if FETCHES_LINES { Some(&mut lines) } else { None },
                    );
                    match (self.is_last, self.resume) {
                        (false, _) => waiting.write(sums),
                        (true, true) => self.finish::<M, VECTORS, true>(sums, [row, column], corner, check),
                        (true, false) => self.finish::<M, VECTORS, false>(sums, [row, column], corner, check),
                    }
                }
                (column, corner) = (column + VECTORS * LANES, corner.wrapping_add(VECTORS * LANES));
                if column >= self.end[1] {
                    break;
                }
            }
            (row, out) = (row + ROWS, out.wrapping_add(ROWS * self.stride));
        }
        if FETCHES_LINES {
            next.lines = lines;
        }
    }

    /// One row of tiles' share of all other prefetching.
    #[inline(always)]
    fn prefetch<M: Multiplier>(&self, out: *const f32, share: usize) {
        for i in 0..if self.fetches_out { ROWS } else { 0 } {
            for line in 0..PANEL / LANES {
                prefetch_line(out.wrapping_add((ROWS_AHEAD + i) * self.stride + line * LANES));
            }
        }
        if let Some(next) = &self.next_left {
            for block in 0..self.blocks {
                const LINES: usize = BLOCK_WORDS * PANEL / LANES / (PANEL / ROWS);
                for line in 0..LINES {
                    prefetch_line(
                        next.words.wrapping_add(block * next.block_step + (share * LINES + line) * LANES),
                    );
                }
                let row = if M::BYTES.is_some() { block * SCALE_ROWS } else { 0 } + share / 4;
                prefetch_line(next.scales.wrapping_add(row * next.row_len + share % 4 * LANES));
            }
        }
        for _ in 0..self.blocks.max(1) {
            self.upcoming.fetch_run();
        }
    }

    /// Whole blocks may go by Winograd's form. The rest goes word by word.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, and any earlier slice has left its sums in `waiting`.
    #[inline(always)]
    unsafe fn sums<M: Multiplier, const VECTORS: usize, const ROW_STEP: usize, const WORD_STEP: usize>(
        &self,
        [row, column]: [usize; 2],
        mut waiting: *const [[M::V; VECTORS]; ROWS],
        check: &Check,
        mut lines: Option<&mut Lookahead<1>>,
    ) -> [[M::V; VECTORS]; ROWS] {
        let in_halves = matches!(M::BYTES, Some(ByteSums::Halves));
        // SAFETY: the caller's promise, and no span has more blocks than `check` has offsets.
        unsafe {
            let (mut left, mut right) = (self.words[0].add(row * ROW_STEP), self.words[1].add(column));
            // Halves of words hold only one block's sums. Those of earlier blocks wait in memory.
            let (mut block, mut earlier) = (self.earlier_blocks, MaybeUninit::uninit());
            loop {
                let mut sums = match in_halves || block == 0 {
                    true => offsets::<M, VECTORS>(check, block, [row, column]),
                    false => *waiting,
                };
                for _ in 0..if in_halves { 1 } else { self.blocks } {
                    add_block::<M, VECTORS, ROW_STEP, WORD_STEP>(
                        &mut sums,
                        [left, right],
                        lines.as_deref_mut(),
                    );
                    (left, right) =
                        (left.wrapping_add(self.left_block_step), right.wrapping_add(BLOCK_WORDS * PANEL));
                }
                for word in 0..if M::BYTES.is_some() { 0 } else { self.rest } {
                    add_word::<M, VECTORS, ROW_STEP, WORD_STEP, false>(&mut sums, [left, right], word);
                }
                for i in 0..if in_halves || self.is_last { ROWS } else { 0 } {
                    for j in 0..VECTORS {
                        sums[i][j] = M::whole(sums[i][j]);
                    }
                }
                for i in 0..if in_halves && block > 0 { ROWS } else { 0 } {
                    for j in 0..VECTORS {
                        sums[i][j] = sums[i][j].add_integers((*waiting)[i][j]);
                    }
                }
                block += 1;
                if !in_halves || block == self.earlier_blocks + self.blocks {
                    return sums;
                }
                waiting = black_box(earlier.write(sums));
            }
        }
    }

    /// Scales a tile's sums into `out`, and gives them to `check`.
    ///
    /// # Safety
    ///
    /// The factors hold the tile at `row` and `column`, and `out` has room for it.
    #[inline(always)]
    unsafe fn finish<M: Multiplier, const VECTORS: usize, const RESUME: bool>(
        &self,
        sums: [[M::V; VECTORS]; ROWS],
        [row, column]: [usize; 2],
        out: *mut f32,
        check: &mut Check,
    ) {
        // SAFETY: the caller's promise.
        unsafe {
            let mut tile = Tile::<M, RESUME> {
                scales: [self.scales[0].add(row), self.scales[1].add(column)],
                of_rows: check.of_rows.as_ptr().add(row),
                by_column: check.by_column.as_mut_ptr().add(column),
                differences: M::V::load(&check.differences),
                out,
                stride: self.stride,
                held: [[M::V::splat(0.0); ROWS + 1]; 2],
            };
            for run in 0..if M::V::MANY_REGISTERS { 2 } else { 0 } {
                for i in 0..ROWS {
                    tile.held[run][i] = splat::<M::V>(tile.scales[0], i).opaque();
                }
            }
            // Unrolled by hand, since the compiler would keep the loop and move the sums to memory for it.
            tile.scale_column::<VECTORS, 0>(&sums);
            tile.scale_column::<VECTORS, 1>(&sums);
            tile.scale_column::<VECTORS, 2>(&sums);
            tile.scale_column::<VECTORS, 3>(&sums);
            tile.differences.store(&mut check.differences);
        }
    }
}

/// Whether one vector of a tile's sums goes by Winograd's form.
#[inline(always)]
fn is_crossed<M: Multiplier>(row: usize, vector: usize) -> bool {
    M::CROSSED >> (4 * row + vector) & 1 == 1
}

/// What the sums of the tile at `row` and `column` start from. Only sums in halves have any for a later `block`.
///
/// # Safety
///
/// The tile lies within its piece, and the block within its span.
#[inline(always)]
unsafe fn offsets<M: Multiplier, const VECTORS: usize>(
    check: &Check,
    block: usize,
    [row, column]: [usize; 2],
) -> [[M::V; VECTORS]; ROWS] {
    let mut sums = [[M::V::splat(0.0); VECTORS]; ROWS];
    // SAFETY: the caller's promise.
    unsafe {
        for i in 0..ROWS {
            for j in 0..VECTORS {
                if M::BYTES.is_none() && !is_crossed::<M>(i, j) {
                    continue;
                }
                let [of_rows, of_columns] =
                    check.offsets.get_unchecked(block + usize::from(is_crossed::<M>(i, j)));
                // Read anew for each sum, so that one flipped register cannot give several the same error.
                let of_column = load(of_columns.as_ptr(), column + j * LANES);
                sums[i][j] = M::add_offsets(of_column, splat(of_rows.as_ptr(), row + i)).opaque();
            }
        }
    }
    sums
}

/// One that is being finished. Each pointer is to its own first row or column.
struct Tile<M: Multiplier, const RESUME: bool> {
    /// Of its rows, and of its columns.
    scales: [*const f32; 2],
    /// As in [`Check`].
    of_rows: *const f32,
    by_column: *mut f32,
    differences: M::V,
    out: *mut f32,
    stride: usize,
    /// With many registers, the scales of its rows and then of the columns at hand. Each of the two runs has read its own.
    held: [[M::V; ROWS + 1]; 2],
}

impl<M: Multiplier, const RESUME: bool> Tile<M, RESUME> {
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
        if const { VECTOR < VECTORS } {
            // SAFETY: the caller's promise.
            unsafe {
                let (at, j) = (VECTOR * LANES, VECTOR % VECTORS);
                let mut weighted: M::V = load(self.by_column, at);
                for run in 0..if M::V::MANY_REGISTERS { 2 } else { 0 } {
                    self.held[run][ROWS] = load::<M::V>(self.scales[1], at).opaque();
                }
                self.scale_twice(sums[0][j], [0, at], &mut weighted);
                self.scale_twice(sums[1][j], [1, at], &mut weighted);
                self.scale_twice(sums[2][j], [2, at], &mut weighted);
                self.scale_twice(sums[3][j], [3, at], &mut weighted);
                weighted.store(&mut *self.by_column.add(at).cast());
            }
        }
    }

    /// The order leaves no moment at which a register can change unnoticed. The two results share only the sum, which joins
    /// the checksum after the first has read it, and they are compared after the first has been stored.
    ///
    /// # Safety
    ///
    /// The pointers cover `row`, and a vector at `column`.
    #[inline(always)]
    unsafe fn scale_twice(&mut self, sum: M::V, [row, column]: [usize; 2], weighted: &mut M::V) {
        // SAFETY: the caller's promise.
        unsafe {
            let line = self.out.add(row * self.stride + column);
            let result = self.scale(0, sum, [row, column], line).opaque();
            let sum = sum.opaque();
            *weighted = weighted.add_integers(sum.multiply_integers(splat(self.of_rows, row))).opaque();
            let again = self.scale(1, sum, [row, column], line);
            result.store(&mut *line.cast());
            self.differences = self.differences.or_difference(result.opaque(), again).opaque();
        }
    }

    /// # Safety
    ///
    /// As for [`Self::scale_twice`], and `line` is their result's.
    #[inline(always)]
    unsafe fn scale(&self, run: usize, sum: M::V, [row, column]: [usize; 2], line: *const f32) -> M::V {
        // SAFETY: the caller's promise.
        unsafe {
            let [of_row, of_columns] = match M::V::MANY_REGISTERS {
                true => [self.held[run][row], self.held[run][ROWS]],
                false => [splat(self.scales[0], row), load(self.scales[1], column)],
            };
            let scaled = M::times_scale(sum, of_row);
            if RESUME { scaled.mul_add(of_columns, load(line, 0)) } else { scaled * of_columns }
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
    mut lines: Option<&mut Lookahead<1>>,
) {
    for word in (0..HALF).step_by(if M::IS_UNROLLED { 4 } else { 1 }) {
        // SAFETY: the caller's promise.
        unsafe {
            let mut words = [left.add(word * WORD_STEP), right.add(word * PANEL)];
            if let Some(lines) = &mut lines {
                lines.fetch_share();
                // Or else the compiler keeps an address for each word, in memory.
                words = [opaque_address(words[0]), opaque_address(words[1])];
            }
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

/// Adds one word in the plain form. In a block's second run, it is the right factor's bytes that are unsigned.
///
/// # Safety
///
/// `left` and `right` hold a tile's rows and columns at `word`.
#[inline(always)]
unsafe fn add_word<
    M: Multiplier,
    const VECTORS: usize,
    const ROW_STEP: usize,
    const WORD_STEP: usize,
    const SECOND: bool,
>(
    sums: &mut [[M::V; VECTORS]; ROWS],
    [left, right]: [*const f32; 2],
    word: usize,
) {
    // SAFETY: the caller's promise.
    unsafe {
        let mut b = [M::V::splat(0.0); VECTORS];
        for j in 0..VECTORS {
            b[j] = load(right, word * PANEL + j * LANES);
        }
        let (left, [first, second, third, fourth]) = (left.add(word * WORD_STEP), sums);
        add_to_row::<M, VECTORS, SECOND>(first, splat(left, 0), b);
        add_to_row::<M, VECTORS, SECOND>(second, splat(left, ROW_STEP), b);
        add_to_row::<M, VECTORS, SECOND>(third, splat(left, 2 * ROW_STEP), b);
        add_to_row::<M, VECTORS, SECOND>(fourth, splat(left, 3 * ROW_STEP), b);
    }
    black_box(());
}

#[inline(always)]
fn add_to_row<M: Multiplier, const VECTORS: usize, const SECOND: bool>(
    sums: &mut [M::V; VECTORS],
    a: M::V,
    b: [M::V; VECTORS],
) {
    for j in 0..VECTORS {
        sums[j] = if SECOND { M::add(sums[j], b[j], a) } else { M::add(sums[j], a, b[j]) };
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
        if const { M::CROSSED == 0 } {
            add_word::<M, VECTORS, ROW_STEP, WORD_STEP, false>(sums, [left, right], word);
            return add_word::<M, VECTORS, ROW_STEP, WORD_STEP, true>(sums, [left, right], word + HALF);
        }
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
    black_box(());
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
        sums[ROW][j] = match is_crossed::<M>(ROW, j) {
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
