//! The outer loops of a product of integers, which cut it into *pieces*: a panel of rows times a panel of columns, over one span.
//!
//! A long span goes by *slices*, between which its sums wait as integers. Between spans a sum rests in `out`, so the order of the loops changes no bit.

use std::ops::Range;

use super::check::{Check, Side, WrongProduct};
use super::factor_sums::{Sums, audit, words_in};
use super::multipliers::{ByteSums, Multiplier};
use super::tiles::{Next, ROWS, Tiles, width_of};
use super::{BLOCK, BLOCK_WORDS, SPAN, blocks_and_rest};
use crate::prefetch::Upcoming;
use crate::product::factors::{Factor, PANEL};
use crate::{Matrix, Path, Vector, ViewMut, dispatch, tiles, with_room};

/// So many words of so many rows of the left factor stay in the second-level cache while the right one streams past.
const CACHED_WORDS: usize = 256;
const CACHED_ROWS: usize = 256;
/// So many words of a panel of columns fill half of the smallest first-level caches.
const SLICE_WORDS: usize = 64;

/// All that the outer loops need of a [`Multiplier`], so that they are compiled once.
#[derive(Clone, Copy)]
struct Kernel {
    run: unsafe fn(&Tiles, &mut Check),
    sums: Option<ByteSums>,
    has_many_registers: bool,
}

pub(super) fn multiply<M: Multiplier>(left: Factor, right: Factor, out: ViewMut, resume: bool) {
    #[allow(unsafe_code)]
    // SAFETY: it is only called as an `unsafe fn`, with the same promise.
    let run = |tiles: &Tiles, check: &mut Check| unsafe { tiles.run::<M>(check) };
    by_pieces(
        Kernel { run, sums: M::BYTES, has_many_registers: M::V::MANY_REGISTERS },
        left,
        right,
        out,
        resume,
    );
}

fn by_pieces(kernel: Kernel, left: Factor, right: Factor, mut out: ViewMut, resume: bool) {
    let (a, b, upcoming, path) = (left.shape, right.shape, &*Upcoming::of_this_thread(), Path::chosen());
    let (mut left_room, mut right_room, check) = (None, None, &mut Check::new());
    let (span_sections, slice_sections) = (a.rounding.span() / SPAN, SLICE_WORDS * a.values_per_word / SPAN);
    let blocks_of = |sections: &Range<usize>| match kernel.sums {
        Some(_) => (sections.len(), 0),
        None => blocks_and_rest(words_in(&a, sections.start)),
    };
    for cached in tiles(a.depth.div_ceil(SPAN), CACHED_WORDS * a.values_per_word / SPAN) {
        for band in tiles(a.outer, CACHED_ROWS) {
            for columns in tiles(b.outer, PANEL) {
                for rows in runs_of(&band, PANEL) {
                    // A panel comes from memory for its first use, and its first rows would wait for it.
                    let after_piece = if rows.end < band.end {
                        [cached.start, rows.end, columns.start]
                    } else if columns.end < b.outer {
                        [cached.start, band.start, columns.end]
                    } else if band.end < a.outer {
                        [cached.start, band.end, 0]
                    } else if cached.end * SPAN < a.depth {
                        [cached.end, 0, 0]
                    } else {
                        // The caller often goes on with the next columns.
                        [0, 0, columns.end]
                    };
                    for span in runs_of(&cached, span_sections) {
                        let sides = [
                            Side::of(
                                &left,
                                span.start,
                                &rows,
                                Sums::of(&left, &span, rows.start, &mut left_room),
                            ),
                            Side::of(
                                &right,
                                span.start,
                                &columns,
                                Sums::of(&right, &span, columns.start, &mut right_room),
                            ),
                        ];
                        let (resume, mut earlier_blocks) = (resume || span.start > 0, 0);
                        dispatch!(path, Check::begin(check, &sides, kernel.sums, blocks_of(&span).0));
                        for slice in runs_of(&span, slice_sections) {
                            let (blocks, rest) = blocks_of(&slice);
                            let [section, next_row, next_column] = match slice.end < cached.end {
                                true => [slice.end, rows.start, columns.start],
                                false => after_piece,
                            };
                            let words = |factor, outer| {
                                words_of(factor, slice.start, outer, blocks + usize::from(rest > 0))
                            };
                            let tiles = Tiles {
                                words: [words(&left, &rows), words(&right, &columns)],
                                scales: [sides[0].scales.as_ptr(), sides[1].scales.as_ptr()],
                                is_transposed: a.word_step > 1,
                                left_block_step: a.block_step,
                                blocks,
                                rest,
                                earlier_blocks,
                                is_last: slice.end == span.end,
                                start: [0; 2],
                                end: [0; 2],
                                is_wide: columns.len() > PANEL / 2,
                                out: std::ptr::null_mut(),
                                stride: 0,
                                resume,
                                fetches_out: resume && span.start == cached.start && slice.end == span.end,
                                next: [
                                    (next_column == 0).then(|| next_of(&left, section, next_row)),
                                    next_row
                                        .is_multiple_of(CACHED_ROWS)
                                        .then(|| next_of(&right, section, next_column)),
                                ],
                                upcoming,
                            };
                            kernel.cover(tiles, out.part_mut(rows.clone(), columns.clone()), check);
                            earlier_blocks += blocks;
                            // After their last use, the words are still in the first-level cache.
                            if columns.end == b.outer {
                                audit(&left, slice.clone(), rows.start);
                            }
                            if rows.end == a.outer {
                                audit(&right, slice, columns.start);
                            }
                        }
                        // Integers that come from a NaN may be any, and their sums overflow. The step is refused anyway.
                        if !dispatch!(path, Check::passes(check, &sides, span.len()))
                            && !sides.iter().any(Side::has_nan)
                        {
                            std::panic::resume_unwind(Box::new(WrongProduct));
                        }
                    }
                }
            }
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

/// Those of one span of a panel.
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
    /// Computes all of a piece. Tiles that overhang `out` are finished in a spare matrix.
    #[inline(always)]
    #[allow(unsafe_code)]
    fn cover(self, mut tiles: Tiles, mut out: ViewMut, check: &mut Check) {
        let (height, width, tile_width) =
            (out.height(), out.width(), width_of(self.has_many_registers, tiles.is_wide));
        let whole = [height / ROWS * ROWS, width & !(tile_width - 1)];
        if !tiles.is_last {
            tiles.end = [height, width];
            // SAFETY: as below, and it leaves `out` alone.
            return unsafe { (self.run)(&tiles, check) };
        }
        let mut run = |tiles: &mut Tiles, start: [usize; 2], out: ViewMut| {
            assert!((out.height() - 1) * out.stride + out.width() <= out.values.len());
            (tiles.start, tiles.end) = (start, [start[0] + out.height(), start[1] + out.width()]);
            (tiles.out, tiles.stride) = (out.values.as_mut_ptr(), out.stride);
            // SAFETY: `out` is made of whole tiles within the panels, which `words_of` and `Side::of` have found the factors to hold.
            unsafe { (self.run)(tiles, check) };
        };
        if whole[0] > 0 && whole[1] > 0 {
            run(&mut tiles, [0, 0], out.part_mut(0..whole[0], 0..whole[1]));
        }
        if whole == [height, width] {
            return;
        }
        tiles.next = [None; 2];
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
