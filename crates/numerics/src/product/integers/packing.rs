//! The loops that scale a matrix, round it to integers and lay it out as a factor.

use super::factor_sums::{write_panel_sums, write_sums};
use super::{BLOCK, BLOCK_WORDS, HALF, SPAN, blocks_and_rest};
use crate::path::inlined;
use crate::prefetch::prefetch_line;
use crate::product::factors::PANEL;
use crate::product::format::RUN;
use crate::product::packing::{Place, row_or_empty, write_transposed};
use crate::{LANES, Vector, View, tiles};

/// Of a span. Below 2^14, so that the sum of two integers is still an `i16`.
const LENGTH: f32 = 16_380.0;
/// Squares are added to 2^-96. A span of zeros then has a scale, and no product of two scales is subnormal.
const LEAST_SQUARES: f32 = f32::from_bits((127 - 96) << 23);
/// Adding 1.5 * 2^23 leaves the nearest integer in the low bits.
pub(super) const SHIFTER: f32 = 12_582_912.0;

/// Writes what an integer of 1 stands for in each lane's span, and returns the inverse.
#[inline(always)]
fn choose_scales<V: Vector>(squares: V, scales: &mut [f32]) -> V {
    let scale = squares.sqrt() * V::splat(1.0 / LENGTH);
    // An infinite scale could give infinities on one path and NaN on another, and a sigmoid would hide the first.
    scale.mul_add(V::splat(0.0), scale).write(&mut scales[..LANES], 0);
    V::splat(1.0) / scale
}

#[inline(always)]
fn round<V: Vector>(line: &[f32; LANES], per_scale: V) -> V {
    V::load(line).mul_add(per_scale, V::splat(SHIFTER))
}

/// Packs *strips*, which are one span of sixteen rows. Its room is cleared once for all of them.
struct Strips<V> {
    /// For each row, lanes that are yet to be added up.
    terms: [V; LANES],
    /// A copy of a strip that ends within a run.
    padded: Option<[[f32; SPAN]; LANES]>,
}

impl<V: Vector> Strips<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { terms: [V::splat(0.0); LANES], padded: None }
    }

    /// Writes row after row of each block's words.
    #[inline(always)]
    fn pack(
        &mut self,
        part: View,
        words: &mut [f32],
        block_step: usize,
        (scales, offsets): (&mut [f32], &mut [f32]),
    ) {
        let (terms, runs) = (&mut self.terms, part.width().div_ceil(RUN));
        let strip = padded_to::<V, _, _>(part, part.height(), runs * RUN, &mut self.padded);
        match runs {
            1 => return pack_rows::<V, 1>(strip, terms, words, block_step, scales),
            2 => pack_rows::<V, 2>(strip, terms, words, block_step, scales),
            3 => pack_rows::<V, 3>(strip, terms, words, block_step, scales),
            _ => pack_rows::<V, 4>(strip, terms, words, block_step, scales),
        }
        V::sums::<true>(terms).negate_integers().write(&mut offsets[..LANES], 0);
    }
}

/// A strip of whole runs. It leaves in `terms` the products of the two runs of each whole block.
#[inline(always)]
#[allow(unsafe_code)]
fn pack_rows<V: Vector, const RUNS: usize>(
    strip: View,
    terms: &mut [V; LANES],
    words: &mut [f32],
    block_step: usize,
    scales: &mut [f32],
) {
    let height = strip.height().min(LANES);
    let words = words[..(RUNS - 1) / 2 * block_step + LANES * BLOCK_WORDS].as_mut_ptr();
    let values = &strip.values[..(height - 1) * strip.stride + RUNS * RUN];
    let runs = |row: usize| -> &[[[f32; LANES]; 2]; RUNS] {
        // SAFETY: it is called for `height` rows, at whose end `values` was just cut.
        unsafe { &*values.as_ptr().add(row * strip.stride).cast() }
    };
    for (row, term) in terms.iter_mut().enumerate() {
        // Added up in `term`, each partial sum would be stored.
        let mut squares = V::splat(LEAST_SQUARES);
        if row < height {
            for line in runs(row).as_flattened() {
                squares = V::load(line).mul_add(V::load(line), squares);
            }
        }
        *term = squares;
    }
    let mut per_scales = [0.0; LANES];
    choose_scales(V::sums::<false>(terms), scales).store(&mut per_scales);
    for row in 0..height {
        let (per_scale, mut previous, mut products) =
            (V::splat(per_scales[row]), V::splat(0.0), V::splat(0.0));
        for (run, [first, next]) in runs(row).iter().enumerate() {
            let rounded = round(first, per_scale).words_along(round(next, per_scale));
            let at = run / 2 * block_step + row * BLOCK_WORDS + run % 2 * HALF;
            // SAFETY: `words` came from a slice that holds sixteen rows of the last block.
            rounded.store(unsafe { &mut *words.add(at).cast() });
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
pub(super) fn padded_to<'a, V: Vector, const MOST_ROWS: usize, const MOST_COLUMNS: usize>(
    part: View<'a>,
    height: usize,
    width: usize,
    room: &'a mut Option<[[f32; MOST_COLUMNS]; MOST_ROWS]>,
) -> View<'a> {
    if (part.height(), part.width()) == (height, width) {
        return part;
    }
    let copy = &mut room.get_or_insert_with(|| [[0.0; MOST_COLUMNS]; MOST_ROWS]).as_flattened_mut()
        [..height * width];
    for (row, copy) in copy.chunks_exact_mut(width).enumerate() {
        let row = row_or_empty(&part, row);
        for at in (0..width).step_by(LANES) {
            V::read(row, at).write(copy, at);
        }
    }
    View::new(copy, width)
}

#[inline(always)]
pub fn pack_left<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let mut strips = Strips::<V>::new();
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let words = &mut words[depth.start / BLOCK * shape.block_step + rows.start * BLOCK_WORDS..];
            let scales = shape.scales_and_offsets(scales, span, rows.start);
            strips.pack(matrix.part(rows.clone(), depth), words, shape.block_step, scales);
        }
    }
    write_sums(Place { words, scales, shape });
}

#[inline(always)]
pub fn pack_transposed<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    const BLOCK_STEP: usize = LANES * BLOCK_WORDS;
    let (mut strips, mut by_rows) = (Strips::<V>::new(), [0.0; SPAN / BLOCK * BLOCK_STEP]);
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let scales = shape.scales_and_offsets(scales, span, rows.start);
            let words = &mut words[shape.start_of(rows.start) + depth.start / BLOCK * shape.block_step..];
            for word in 0..depth.len() / 2 {
                prefetch_line(words.as_ptr().wrapping_add(word * PANEL));
            }
            strips.pack(matrix.part(rows.clone(), depth.clone()), &mut by_rows, BLOCK_STEP, scales);
            for run in 0..depth.len().div_ceil(RUN) {
                let mut square = [V::splat(0.0); LANES];
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = V::read(&by_rows, run / 2 * BLOCK_STEP + row * BLOCK_WORDS + run % 2 * HALF);
                }
                write_transposed(square, &mut words[run * HALF * PANEL..]);
            }
        }
    }
    write_sums(Place { words, scales, shape });
}

#[inline(always)]
pub fn pack_right<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let mut padded = None;
    for (span, depth) in tiles(matrix.height(), SPAN).enumerate() {
        let (blocks, rest_words) = blocks_and_rest(depth.len().div_ceil(2));
        for columns in tiles(matrix.width(), RUN) {
            let start = shape.start_of(columns.start) + depth.start / BLOCK * shape.block_step;
            let (run_scales, offsets) = shape.scales_and_offsets(scales, span, columns.start);
            let (part, height) =
                (matrix.part(depth.clone(), columns.clone()), blocks * BLOCK + 2 * rest_words);
            let part = padded_to::<V, SPAN, RUN>(part, height, RUN, &mut padded);
            pack_columns::<V>(part, blocks, &mut words[start..], run_scales, offsets);
            // The panel is still in the first-level cache.
            if columns.end == matrix.width() || columns.end.is_multiple_of(PANEL) {
                write_panel_sums(Place { words, scales, shape }, span, columns.start / PANEL * PANEL);
            }
        }
    }
}

/// One span of a whole run of columns: so many whole `blocks`, and then pairs of rows.
#[inline(always)]
#[allow(unsafe_code, clippy::needless_range_loop)]
fn pack_columns<V: Vector>(
    part: View,
    blocks: usize,
    words: &mut [f32],
    scales: &mut [f32],
    offsets: &mut [f32],
) {
    let pairs = part.height() / 2;
    let (values, words) = (
        &part.values[..(2 * pairs - 1) * part.stride + RUN],
        words[..(pairs - 1) * PANEL + RUN].as_mut_ptr(),
    );
    assert!(blocks * BLOCK_WORDS <= pairs);
    // SAFETY: it is called for `2 * pairs` rows and the two sides of a run, at whose end `values` was just cut.
    let line =
        |row: usize, side: usize| unsafe { &*values.as_ptr().add(row * part.stride + side * LANES).cast() };
    let mut squares = [[V::splat(LEAST_SQUARES); 2]; 2];
    for word in 0..pairs {
        // A factor of a weight's gradient has left the cache since it was last used.
        prefetch_line(words.wrapping_add(word * PANEL));
        prefetch_line(words.wrapping_add(word * PANEL + LANES));
        for odd in 0..2 {
            for side in 0..2 {
                let values = V::load(line(2 * word + odd, side));
                squares[side][odd] = values.mul_add(values, squares[side][odd]);
            }
        }
    }
    let per_scales = [
        choose_scales(squares[0][0] + squares[0][1], scales),
        choose_scales(squares[1][0] + squares[1][1], &mut scales[LANES..]),
    ];
    let pack = inlined(
        #[inline(always)]
        |word: usize, side: usize| {
            let (even, odd) = (line(2 * word, side), line(2 * word + 1, side));
            let rounded = round(even, per_scales[side]).words_across(round(odd, per_scales[side]));
            // SAFETY: it is called for `pairs` words and two sides, which the slice that `words` came from holds.
            rounded.store(unsafe { &mut *words.add(word * PANEL + side * LANES).cast() });
            rounded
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
    for side in 0..2 {
        for word in blocks * BLOCK_WORDS..pairs {
            pack(word, side);
        }
        products[side].negate_integers().write(&mut offsets[..RUN], side * LANES);
    }
}
