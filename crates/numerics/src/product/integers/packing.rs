//! The loops that scale a strip of a matrix, round it to 16-bit integers and lay it out as a part of a factor.
//!
//! Each is a kernel for [`overwrite_twice`](crate::overwrite_twice). Its `Place` begins with the strip.
#![allow(unsafe_code, clippy::needless_range_loop)]

use super::{BLOCK, BLOCK_WORDS, HALF, blocks_and_rest};
use crate::path::inlined;
use crate::prefetch::prefetch_line;
use crate::product::factors::PANEL;
use crate::product::format::RUN;
use crate::product::packing::{Place, row_or_empty, write_transposed};
use crate::{LANES, Matrix, Overwriter, Vector, View};

/// Of a span. Below 2^14, so that the sum of two integers is still an `i16`.
const LENGTH: f32 = 16_380.0;
/// Squares are added to 2^-96. A span of zeros then has a scale, and no product of two scales is subnormal.
const LEAST_SQUARES: f32 = f32::from_bits((127 - 96) << 23);
/// Adding 1.5 * 2^23 leaves the nearest integer in the low bits.
pub(super) const SHIFTER: f32 = 12_582_912.0;

/// From one block's words to the next, for a strip that is yet to be transposed.
pub(super) const STRIP_STEP: usize = LANES * BLOCK_WORDS;

/// For one strip.
#[derive(Default)]
pub(super) struct Room {
    /// A copy of one that ends within a run.
    pub padded: Matrix,
    pub rotated: Matrix,
    /// Its words, before they are transposed.
    pub by_rows: Matrix,
}

/// Writes what an integer of 1 stands for in each lane's span, and returns the inverse.
#[inline(always)]
fn choose_scales<V: Vector>(squares: V, scales: &mut [f32], writer: &mut Overwriter<V>) -> V {
    let scale = squares.sqrt() * V::splat(1.0 / LENGTH);
    // An infinite scale could give infinities on one path and NaN on another, and a sigmoid would hide the first.
    writer.write(scale.mul_add(V::splat(0.0), scale), &mut scales[..LANES], 0);
    V::splat(1.0) / scale
}

#[inline(always)]
fn round<V: Vector>(line: &[f32; LANES], per_scale: V) -> V {
    V::load(line).mul_add(per_scale, V::splat(SHIFTER))
}

/// Writes row after row of each block's words through the first of `writers`, and the scales and offsets through the second.
#[inline(always)]
fn pack_strip<V: Vector>(
    part: View,
    (words, block_step): (&mut [f32], usize),
    (scales, to_offsets): (&mut [f32], usize),
    padded: &mut Matrix,
    writers: &mut [Overwriter<V>; 2],
) {
    // For each row, lanes that are yet to be added up.
    let (terms, runs) = (&mut [V::splat(0.0); LANES], part.width().div_ceil(RUN));
    let strip = padded_to::<V>(part, part.height(), runs * RUN, padded);
    // The usual widths get copies of the loops that know their lengths.
    match runs {
        1 => return pack_rows(strip, 1, terms, words, block_step, scales, writers),
        2 => pack_rows(strip, 2, terms, words, block_step, scales, writers),
        4 => pack_rows(strip, 4, terms, words, block_step, scales, writers),
        _ => pack_rows(strip, runs, terms, words, block_step, scales, writers),
    }
    writers[1].write(V::sums::<true>(terms).negate_integers(), &mut scales[to_offsets..][..LANES], 0);
}

/// A strip of `count` whole runs. It leaves in `terms` the products of the two runs of each whole block.
#[inline(always)]
fn pack_rows<V: Vector>(
    strip: View,
    count: usize,
    terms: &mut [V; LANES],
    words: &mut [f32],
    block_step: usize,
    scales: &mut [f32],
    [of_words, of_scales]: &mut [Overwriter<V>; 2],
) {
    let height = strip.height().min(LANES);
    let words = words[..(count - 1) / 2 * block_step + LANES * BLOCK_WORDS].as_mut_ptr();
    let values = &strip.values[..(height - 1) * strip.stride + count * RUN];
    let runs = |row: usize| -> &[[[f32; LANES]; 2]] {
        // SAFETY: it is called for `height` rows, at whose end `values` was just cut.
        unsafe { std::slice::from_raw_parts(values.as_ptr().add(row * strip.stride).cast(), count) }
    };
    for row in 0..LANES {
        // Added up in `terms`, each partial sum would be stored.
        let mut squares = V::splat(LEAST_SQUARES);
        if row < height {
            for line in runs(row).as_flattened() {
                squares = V::load(line).mul_add(V::load(line), squares);
            }
        }
        terms[row] = squares;
    }
    let mut per_scales = [0.0; LANES];
    choose_scales(V::sums::<false>(terms), scales, of_scales).store(&mut per_scales);
    for row in 0..height {
        let (per_scale, mut previous, mut products) =
            (V::splat(per_scales[row]), V::splat(0.0), V::splat(0.0));
        for run in 0..count {
            let [first, next] = &runs(row)[run];
            let rounded = round(first, per_scale).words_along(round(next, per_scale));
            let at = run / 2 * block_step + row * BLOCK_WORDS + run % 2 * HALF;
            // SAFETY: `words` came from a slice that holds sixteen rows of the last block.
            let rounded = of_words.store(rounded, unsafe { &mut *words.add(at).cast() });
            if run % 2 == 1 {
                products = products.add_word_products(previous, rounded);
            }
            previous = rounded;
        }
        terms[row] = products;
    }
}

/// `part` itself if it is `height` by `width`, or else a copy in `room`, padded with zeros.
#[inline(always)]
pub(super) fn padded_to<'a, V: Vector>(
    part: View<'a>,
    height: usize,
    width: usize,
    room: &'a mut Matrix,
) -> View<'a> {
    if (part.height(), part.width()) == (height, width) {
        return part;
    }
    let copy = room.flat(height * width);
    for row in 0..height {
        let (from, to) = (row_or_empty(&part, row), &mut copy[row * width..][..width]);
        for line in 0..width / LANES {
            V::read(from, line * LANES).write(to, line * LANES);
        }
    }
    View::with_stride(copy, [height, width], width)
}

#[inline(always)]
pub(super) fn pack_left<V: Vector>(
    strip: View,
    Place { words, scales, shape }: &mut Place,
    room: &mut Room,
) -> bool {
    let mut writers = [Overwriter::<V>::new(), Overwriter::new()];
    let scales = (&mut **scales, shape.scales_to_offsets);
    pack_strip(strip, (words, shape.block_step), scales, &mut room.padded, &mut writers);
    let [of_words, of_scales] = writers;
    of_words.has_changed() | of_scales.has_changed()
}

#[inline(always)]
pub(super) fn pack_transposed<V: Vector>(
    strip: View,
    Place { words, scales, shape }: &mut Place,
    room: &mut Room,
) -> bool {
    for word in 0..strip.width() / 2 {
        prefetch_line(words.as_ptr().wrapping_add(word * PANEL));
    }
    let (by_rows, mut writers) = (
        room_for_rows(&strip, strip.width().div_ceil(BLOCK), &mut room.by_rows),
        [Overwriter::<V>::new(), Overwriter::new()],
    );
    let scales = (&mut **scales, shape.scales_to_offsets);
    pack_strip(strip, (by_rows, STRIP_STEP), scales, &mut room.padded, &mut writers);
    let [_, writer] = writers;
    transpose_runs(by_rows, strip.width().div_ceil(RUN), words, writer)
}

/// For so many blocks of a strip's words. Rows that it lacks become padding, which a checksum of weights reads too.
#[inline(always)]
pub(super) fn room_for_rows<'a>(strip: &View, blocks: usize, room: &'a mut Matrix) -> &'a mut [f32] {
    let words = room.flat(blocks * STRIP_STEP);
    if strip.height() < LANES {
        words.fill(0.0);
    }
    words
}

/// Writes so many runs of a strip's words to a panel.
#[inline(always)]
pub(super) fn transpose_runs<V: Vector>(
    by_rows: &[f32],
    runs: usize,
    panel: &mut [f32],
    mut writer: Overwriter<V>,
) -> bool {
    for run in 0..runs {
        let (mut square, block) = ([V::splat(0.0); LANES], &by_rows[run / 2 * STRIP_STEP..][..STRIP_STEP]);
        for row in 0..LANES {
            square[row] = V::read(block, row * BLOCK_WORDS + run % 2 * HALF);
        }
        write_transposed(square, &mut panel[run * HALF * PANEL..], &mut writer);
    }
    writer.has_changed()
}

/// One span of a run of columns: its whole blocks, and then pairs of rows. With `to_next`, it prefetches for the
/// next strip, whose words begin so much later.
#[inline(always)]
pub(super) fn pack_right<V: Vector>(
    strip: View,
    Place { words, scales, shape }: &mut Place,
    room: &mut Room,
    to_next: Option<usize>,
) -> bool {
    let (blocks, rest_words) = blocks_and_rest(strip.height().div_ceil(2));
    let (pairs, mut writer) = (blocks * BLOCK_WORDS + rest_words, Overwriter::new());
    let part = padded_to::<V>(strip, 2 * pairs, RUN, &mut room.padded);
    let (values, words) = (
        &part.values[..(2 * pairs - 1) * part.stride + RUN],
        words[..(pairs - 1) * PANEL + RUN].as_mut_ptr(),
    );
    // SAFETY: it is called for `2 * pairs` rows and the two sides of a run, at whose end `values` was just cut.
    let line =
        |row: usize, side: usize| unsafe { &*values.as_ptr().add(row * part.stride + side * LANES).cast() };
    let mut squares = [[V::splat(LEAST_SQUARES); 2]; 2];
    for word in 0..pairs {
        // A factor of a weight's gradient has left the cache since it was last used.
        if let Some(to_next) = to_next {
            prefetch_line(words.wrapping_add(to_next + word * PANEL));
            prefetch_line(words.wrapping_add(to_next + word * PANEL + LANES));
        }
        for odd in 0..2 {
            for side in 0..2 {
                let values = V::load(line(2 * word + odd, side));
                squares[side][odd] = values.mul_add(values, squares[side][odd]);
            }
        }
    }
    let per_scales = [
        choose_scales(squares[0][0] + squares[0][1], scales, &mut writer),
        choose_scales(squares[1][0] + squares[1][1], &mut scales[LANES..], &mut writer),
    ];
    let mut pack = inlined(
        #[inline(always)]
        |word: usize, side: usize| {
            let (even, odd) = (line(2 * word, side), line(2 * word + 1, side));
            let rounded = round(even, per_scales[side]).words_across(round(odd, per_scales[side]));
            // SAFETY: it is called for `pairs` words and two sides, which the slice that `words` came from holds.
            writer.store(rounded, unsafe { &mut *words.add(word * PANEL + side * LANES).cast() })
        },
    );
    let mut products = [V::splat(0.0); 2];
    for block in 0..blocks {
        for word in block * BLOCK_WORDS..block * BLOCK_WORDS + HALF {
            for side in 0..2 {
                products[side] = products[side].add_word_products(pack(word, side), pack(word + HALF, side));
            }
        }
    }
    for word in blocks * BLOCK_WORDS..pairs {
        pack(word, 0);
        pack(word, 1);
    }
    for side in 0..2 {
        writer.write(
            products[side].negate_integers(),
            &mut scales[shape.scales_to_offsets..][..RUN],
            side * LANES,
        );
    }
    writer.has_changed()
}
