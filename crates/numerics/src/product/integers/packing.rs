//! The loops that scale a matrix, round it to integers and lay it out as a factor.

use super::{HALF, SPAN, SPAN_WORDS};
use crate::product::factors::PANEL;
use crate::product::format::RUN;
use crate::product::packing::{Place, row_or_empty, write_transposed};
use crate::{LANES, Vector, View, tiles};

/// Of a span. Below 2^14, so that the sum of two integers is still an `i16`.
const LENGTH: f32 = 16_380.0;
/// Squares are added to 2^-96. A span of zeros then has a scale, and no product of two scales is subnormal.
const LEAST_SQUARES: f32 = f32::from_bits((127 - 96) << 23);
/// Adding 1.5 * 2^23 leaves the nearest integer in the low bits.
const SHIFTER: f32 = 12_582_912.0;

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
    /// Copies of a strip that ends within its first run, or within its second.
    narrow: Option<[[f32; RUN]; LANES]>,
    wide: Option<[[f32; SPAN]; LANES]>,
}

impl<V: Vector> Strips<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { terms: [V::splat(0.0); LANES], narrow: None, wide: None }
    }

    /// Writes row after row of words.
    #[inline(always)]
    fn pack(&mut self, part: View, words: &mut [f32], (scales, offsets): (&mut [f32], &mut [f32])) {
        let terms = &mut self.terms;
        if part.width() <= RUN {
            pack_rows::<V, 1>(
                padded_to::<V, _, _>(part, part.height(), &mut self.narrow),
                terms,
                words,
                scales,
            );
        } else {
            pack_rows::<V, 2>(
                padded_to::<V, _, _>(part, part.height(), &mut self.wide),
                terms,
                words,
                scales,
            );
            V::sums::<true>(terms).negate_integers().write(&mut offsets[..LANES], 0);
        }
    }
}

/// A strip of whole runs. If there are two, it leaves the products of each row's halves in `terms`.
#[inline(always)]
#[allow(unsafe_code)]
fn pack_rows<V: Vector, const RUNS: usize>(
    strip: View,
    terms: &mut [V; LANES],
    words: &mut [f32],
    scales: &mut [f32],
) {
    let (height, words) = (strip.height().min(LANES), &mut words[..LANES * SPAN_WORDS]);
    let values = &strip.values[..(height - 1) * strip.stride + RUNS * RUN];
    let runs = |row: usize| -> &[[[f32; LANES]; 2]; RUNS] {
        // SAFETY: it is called for `height` rows, at whose end `values` was just cut.
        unsafe { &*values.as_ptr().add(row * strip.stride).cast() }
    };
    for (row, term) in terms.iter_mut().enumerate() {
        *term = V::splat(LEAST_SQUARES);
        if row < height {
            for line in runs(row).as_flattened() {
                *term = V::load(line).mul_add(V::load(line), *term);
            }
        }
    }
    let mut per_scales = [0.0; LANES];
    choose_scales(V::sums::<false>(terms), scales).store(&mut per_scales);
    for row in 0..height {
        let (per_scale, mut halves) = (V::splat(per_scales[row]), [V::splat(0.0); 2]);
        for (half, [first, next]) in runs(row).iter().enumerate() {
            halves[half] = round(first, per_scale).words_along(round(next, per_scale));
            halves[half].write(words, row * SPAN_WORDS + half * HALF);
        }
        terms[row] = V::splat(0.0).add_word_products(halves[0], halves[1]);
    }
}

/// `part` itself if it is `height` by `WIDTH`, or else a copy in `room`, padded with zeros.
#[inline(always)]
fn padded_to<'a, V: Vector, const MOST_ROWS: usize, const WIDTH: usize>(
    part: View<'a>,
    height: usize,
    room: &'a mut Option<[[f32; WIDTH]; MOST_ROWS]>,
) -> View<'a> {
    if (part.height(), part.width()) == (height, WIDTH) {
        return part;
    }
    let copy = &mut room.get_or_insert_with(|| [[0.0; WIDTH]; MOST_ROWS])[..height];
    for (row, copy) in copy.iter_mut().enumerate() {
        let row = row_or_empty(&part, row);
        for at in (0..WIDTH).step_by(LANES) {
            V::read(row, at).write(copy, at);
        }
    }
    View::new(copy.as_flattened(), WIDTH)
}

#[inline(always)]
pub fn pack_left<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let mut strips = Strips::<V>::new();
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let words = &mut words[span * shape.span_step + rows.start * SPAN_WORDS..];
            strips.pack(
                matrix.part(rows.clone(), depth),
                words,
                shape.scales_and_offsets(scales, span, rows.start),
            );
        }
    }
}

#[inline(always)]
pub fn pack_transposed<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let (mut strips, mut by_rows) = (Strips::<V>::new(), [0.0; LANES * SPAN_WORDS]);
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let word_count = depth.len().div_ceil(2);
            strips.pack(
                matrix.part(rows.clone(), depth),
                &mut by_rows,
                shape.scales_and_offsets(scales, span, rows.start),
            );
            let words = &mut words[shape.start_of(rows.start) + span * shape.span_step..];
            for word in (0..word_count).step_by(LANES) {
                let mut square = [V::splat(0.0); LANES];
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = V::read(&by_rows, row * SPAN_WORDS + word);
                }
                write_transposed(square, &mut words[word * PANEL..]);
            }
        }
    }
}

#[inline(always)]
pub fn pack_right<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let mut padded = None;
    for (span, depth) in tiles(matrix.height(), SPAN).enumerate() {
        for columns in tiles(matrix.width(), RUN) {
            let words = &mut words[shape.start_of(columns.start) + span * shape.span_step..];
            let (scales, offsets) = shape.scales_and_offsets(scales, span, columns.start);
            let height = depth.len().next_multiple_of(2);
            let part = padded_to::<V, SPAN, RUN>(matrix.part(depth.clone(), columns), height, &mut padded);
            // The usual case gets a copy of the loops that knows their length.
            match height / 2 {
                SPAN_WORDS => pack_columns::<V>(part, SPAN_WORDS, words, scales, offsets),
                pairs => pack_columns::<V>(part, pairs, words, scales, offsets),
            }
        }
    }
}

/// One span, of so many `pairs` of rows, of a whole run of columns.
#[inline(always)]
#[allow(unsafe_code, clippy::needless_range_loop)]
fn pack_columns<V: Vector>(
    part: View,
    pairs: usize,
    words: &mut [f32],
    scales: &mut [f32],
    offsets: &mut [f32],
) {
    let (values, words) =
        (&part.values[..(2 * pairs - 1) * part.stride + RUN], &mut words[..(SPAN_WORDS - 1) * PANEL + RUN]);
    // SAFETY: it is called for `2 * pairs` rows and the two sides of a run, at whose end `values` was just cut.
    let line =
        |row: usize, side: usize| unsafe { &*values.as_ptr().add(row * part.stride + side * LANES).cast() };
    let mut squares = [[V::splat(LEAST_SQUARES); 2]; 2];
    for word in 0..pairs {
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
    let mut products = [V::splat(0.0); 2];
    for first in 0..pairs.min(HALF) {
        for side in 0..2 {
            let mut halves = [V::splat(0.0); 2];
            for (half, word) in [first, first + HALF].into_iter().enumerate() {
                if word >= pairs {
                    break;
                }
                let (even, odd) = (line(2 * word, side), line(2 * word + 1, side));
                halves[half] = round(even, per_scales[side]).words_across(round(odd, per_scales[side]));
                halves[half].write(words, word * PANEL + side * LANES);
            }
            products[side] = products[side].add_word_products(halves[0], halves[1]);
        }
    }
    for side in 0..2 {
        products[side].negate_integers().write(&mut offsets[..RUN], side * LANES);
    }
}
