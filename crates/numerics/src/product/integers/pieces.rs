//! The outer loops of a product of integers, which cut it into *pieces*: a panel of rows times a panel of columns, over one span.
//!
//! A long span goes by *slices*, between which its sums wait as integers. Between spans a sum rests in `out`, so the order of the loops changes no bit.

use std::ops::Range;

use super::check::{Check, Side, WrongProduct};
use super::factor_sums::{Sums, SumsRoom, audit, words_in};
use super::lookahead::Lookahead;
use super::multipliers::{ByteSums, Multiplier};
use super::tiles::{Next, NextRight, ROWS, TURNS, Tiles, width_of};
use super::{BLOCK, BLOCK_WORDS, SPAN, blocks_and_rest};
use crate::prefetch::Upcoming;
use crate::product::factors::{Factor, PANEL, SCALE_ROWS, Shape};
use crate::{LANES, Matrix, Path, Vector, ViewMut, dispatch, tiles, with_room};

/// So many words of so many rows of the left factor stay in the second-level cache while the right one streams past.
const CACHED_WORDS: usize = 256;
const CACHED_ROWS: usize = 256;
/// So many words of a panel of columns fill half of the smallest first-level caches.
const SLICE_WORDS: usize = 64;
/// Up to so many rows, a panel's words are fetched line by line. With more, that costs Intel's processors 2%, and gains
/// only on AMD's.
const FEW_ROWS: usize = 96;

/// All that the outer loops need of a [`Multiplier`], so that they are compiled once.
#[derive(Clone, Copy)]
struct Kernel {
    run: unsafe fn(&Tiles, &mut Check, &mut NextRight),
    sums: Option<ByteSums>,
    has_many_registers: bool,
    /// Up to so many rows, it fetches line by line.
    few_rows: usize,
}

pub(super) fn multiply<M: Multiplier>(left: Factor, right: Factor, out: ViewMut, resume: bool) {
    #[allow(unsafe_code)]
    // SAFETY: it is only called as an `unsafe fn`, with the same promise.
    let run = |tiles: &Tiles, check: &mut Check, next: &mut NextRight| unsafe { tiles.run::<M>(check, next) };
    let few_rows = match M::IS_UNROLLED {
        true if M::IS_FOR_AMD => 2 * PANEL,
        true => FEW_ROWS,
        false => 0,
    };
    let kernel = Kernel { run, sums: M::BYTES, has_many_registers: M::V::MANY_REGISTERS, few_rows };
    by_pieces(kernel, left, right, out, resume);
}

fn by_pieces(kernel: Kernel, left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b, upcoming) = (left.shape, right.shape, &*Upcoming::of_this_thread());
    let (sections, cached_sections) = (a.depth.div_ceil(SPAN), CACHED_WORDS * a.values_per_word / SPAN);
    let (check, rooms) = (&mut Check::new(), &mut [None, None]);
    for cached in tiles(sections, cached_sections) {
        for band in tiles(a.outer, CACHED_ROWS) {
            for columns in tiles(b.outer, PANEL) {
                let [next_section, next_row, next_column] = if columns.end < b.outer {
                    [cached.start, band.start, columns.end]
                } else if band.end < a.outer {
                    [cached.start, band.end, 0]
                } else if cached.end < sections || b.is_cut_in_depth() {
                    [cached.end, 0, 0]
                } else {
                    // The caller often goes on with the next columns, as it does with the next rows of a part.
                    [0, 0, columns.end]
                };
                let count = match next_section < sections {
                    _ if start_of(&right, next_section, next_column) >= right.words.len() => 0,
                    true => sections - next_section,
                    false => sections,
                };
                let next = (next_of(&right, next_section, next_column), count.min(cached_sections));
                let next_right = &mut kernel.next_right(next, &a, [band.len(), cached.len()]);
                for rows in runs_of(&band, PANEL) {
                    for span in runs_of(&cached, a.rounding.span() / SPAN) {
                        let next_left = if span.end < cached.end {
                            (columns.start == 0).then_some([span.end, rows.start])
                        } else if rows.end < band.end {
                            (columns.start == 0).then_some([cached.start, rows.end])
                        } else {
                            (next_column == 0).then_some([next_section, next_row])
                        };
                        let piece = Piece {
                            factors: [&left, &right],
                            outers: [rows.clone(), columns.clone()],
                            resume: resume || span.start > 0,
                            is_out_cached: span.start > cached.start,
                            sections: span,
                            next_left,
                            upcoming,
                        };
                        piece.run(
                            kernel,
                            out.part_mut(rows.clone(), columns.clone()),
                            check,
                            rooms,
                            next_right,
                        );
                    }
                }
            }
        }
    }
}

struct Piece<'a> {
    factors: [&'a Factor<'a>; 2],
    /// Its rows and its columns.
    outers: [Range<usize>; 2],
    sections: Range<usize>,
    resume: bool,
    is_out_cached: bool,
    /// The next piece's first section and row, if the left factor has not been used there yet.
    next_left: Option<[usize; 2]>,
    upcoming: &'a Upcoming,
}

impl Piece<'_> {
    #[inline(always)]
    fn run(
        &self,
        kernel: Kernel,
        mut out: ViewMut,
        check: &mut Check,
        [left_room, right_room]: &mut [SumsRoom; 2],
        next_right: &mut NextRight,
    ) {
        let Self { factors: [left, right], outers: [rows, columns], sections, .. } = self;
        let sides = [
            Side::of(left, sections.start, rows, Sums::of(left, sections, rows.start, left_room)),
            Side::of(right, sections.start, columns, Sums::of(right, sections, columns.start, right_room)),
        ];
        let blocks_of = |sections: &Range<usize>| match kernel.sums {
            Some(_) => (sections.len(), 0),
            None => blocks_and_rest(words_in(&left.shape, sections.start)),
        };
        let (path, mut earlier_blocks) = (Path::chosen(), 0);
        dispatch!(path, Check::begin(check, &sides, kernel.sums, blocks_of(sections).0));
        for slice in runs_of(sections, SLICE_WORDS * left.shape.values_per_word / SPAN) {
            let ((blocks, rest), is_last) = (blocks_of(&slice), slice.end == sections.end);
            let words = |factor, outer| words_of(factor, slice.start, outer, blocks + usize::from(rest > 0));
            let next_left = if is_last {
                self.next_left
            } else {
                (columns.start == 0).then_some([slice.end, rows.start])
            };
            let tiles = Tiles {
                words: [words(left, rows), words(right, columns)],
                scales: [sides[0].scales.as_ptr(), sides[1].scales.as_ptr()],
                is_transposed: left.shape.word_step > 1,
                left_block_step: left.shape.block_step,
                blocks,
                rest,
                earlier_blocks,
                is_last,
                start: [0; 2],
                end: [rows.len(), columns.len()],
                is_wide: columns.len() > PANEL / 2,
                out: std::ptr::null_mut(),
                stride: 0,
                resume: self.resume,
                fetches_out: is_last && self.resume && !self.is_out_cached,
                next_left: next_left.map(|[section, row]| next_of(left, section, row)),
                upcoming: self.upcoming,
            };
            kernel.cover(tiles, out.view_mut(), check, next_right);
            earlier_blocks += blocks;
            // After their last use, the words are still in the first-level cache.
            if columns.end == right.shape.outer {
                audit(left, slice.clone(), rows.start);
            }
            if rows.end == left.shape.outer {
                audit(right, slice, columns.start);
            }
        }
        // Integers that come from a NaN may be any, and their sums overflow. The step is refused anyway.
        if !dispatch!(path, Check::passes(check, &sides, sections.len())) && !sides.iter().any(Side::has_nan)
        {
            std::panic::resume_unwind(Box::new(WrongProduct));
        }
    }
}

/// `whole` in runs of `len`; the last may be short.
#[inline(always)]
fn runs_of(whole: &Range<usize>, len: usize) -> impl Iterator<Item = Range<usize>> + use<> {
    let (mut start, end) = (whole.start, whole.end);
    std::iter::from_fn(move || {
        let run = start..end.min(start + len);
        start = run.end;
        (!run.is_empty()).then_some(run)
    })
}

/// Those of one slice of a panel.
///
/// # Panics
///
/// Unless the factor has so many blocks for all tiles that reach into `outer`.
#[inline(always)]
fn words_of(factor: &Factor, section: usize, outer: &Range<usize>, blocks: usize) -> *const f32 {
    let (shape, words) = (&factor.shape, &factor.words[start_of(factor, section, outer.start)..]);
    let last = match shape.word_step {
        1 => outer.len().next_multiple_of(ROWS) * BLOCK_WORDS,
        _ => BLOCK_WORDS * PANEL,
    };
    assert!((blocks - 1) * shape.block_step + last <= words.len() && outer.len() <= PANEL);
    words.as_ptr()
}

#[derive(Default)]
struct Spare(Matrix);

impl Kernel {
    /// Spreads so many sections of the next panel over the tiles of this one, which has `rows` and `sections`.
    #[inline(always)]
    fn next_right(
        self,
        (next, count): (Next, usize),
        left: &Shape,
        [rows, sections]: [usize; 2],
    ) -> NextRight {
        let words_of = |sections: usize| sections * (SPAN >> (left.values_per_word / 2));
        let (words, tile_rows) =
            (words_of(count), rows.div_ceil(ROWS) * words_of(sections).div_ceil(SLICE_WORDS));
        let scales = Lookahead::new(next.scales, count * SCALE_ROWS, next.row_len, tile_rows);
        if rows > self.few_rows || left.word_step > 1 {
            let words = Lookahead::new(next.words, words, PANEL, tile_rows);
            return NextRight { rows: [words, scales], lines: Lookahead::NOTHING };
        }
        let tiles = tile_rows * (PANEL / width_of(self.has_many_registers, true));
        let turns = tiles * (SLICE_WORDS / BLOCK_WORDS * TURNS);
        let lines = Lookahead::new(next.words, words * (PANEL / LANES), LANES, turns);
        NextRight { rows: [Lookahead::NOTHING, scales], lines }
    }

    /// Computes all of a slice. Tiles that overhang `out` are finished in a spare matrix.
    #[inline(always)]
    #[allow(unsafe_code)]
    fn cover(self, mut tiles: Tiles, mut out: ViewMut, check: &mut Check, next: &mut NextRight) {
        let (height, width, tile_width) =
            (out.height(), out.width(), width_of(self.has_many_registers, tiles.is_wide));
        let whole = [height / ROWS * ROWS, width & !(tile_width - 1)];
        if !tiles.is_last {
            // SAFETY: as below, and it leaves `out` alone.
            return unsafe { (self.run)(&tiles, check, next) };
        }
        let mut run = |tiles: &mut Tiles, start: [usize; 2], out: ViewMut| {
            assert!((out.height() - 1) * out.stride + out.width() <= out.values.len());
            (tiles.start, tiles.end) = (start, [start[0] + out.height(), start[1] + out.width()]);
            (tiles.out, tiles.stride) = (out.values.as_mut_ptr(), out.stride);
            // SAFETY: `out` is made of whole tiles within the panels, which `words_of` and `Side::of` have found the factors to hold.
            unsafe { (self.run)(tiles, check, next) };
        };
        if whole[0] > 0 && whole[1] > 0 {
            run(&mut tiles, [0, 0], out.part_mut(0..whole[0], 0..whole[1]));
        }
        if whole == [height, width] {
            return;
        }
        tiles.next_left = None;
        for (rows, columns) in [(0..whole[0], whole[1]..width), (whole[0]..height, 0..width)] {
            if rows.is_empty() || columns.is_empty() {
                continue;
            }
            with_room(|Spare(room)| {
                let mut spare = room
                    .zeroed(rows.len().next_multiple_of(ROWS), columns.len().next_multiple_of(tile_width));
                let mut out = out.part_mut(rows.clone(), columns.clone());
                for row in 0..if tiles.resume { rows.len() } else { 0 } {
                    spare.row_mut(row)[..columns.len()].copy_from_slice(out.row(row));
                }
                run(&mut tiles, [rows.start, columns.start], spare.view_mut());
                for row in 0..rows.len() {
                    out.row_mut(row).copy_from_slice(&spare.row(row)[..columns.len()]);
                }
            });
        }
    }
}

/// It may lie past the factor's end.
#[inline(always)]
fn next_of(factor @ Factor { words, scales, shape }: &Factor, section: usize, first: usize) -> Next {
    Next {
        words: words.as_ptr().wrapping_add(start_of(factor, section, first)),
        block_step: shape.block_step,
        scales: scales.as_ptr().wrapping_add(shape.scale_of(section, first)),
        row_len: shape.scales_to_offsets,
    }
}

#[inline(always)]
pub(super) fn start_of(factor: &Factor, section: usize, first: usize) -> usize {
    let blocks = if factor.shape.rounding.is_to_bytes() { 1 } else { SPAN / BLOCK };
    factor.shape.start_of(first) + section * blocks * factor.shape.block_step
}
