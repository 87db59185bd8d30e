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
    /// A copy of a strip that is not whole, padded with zeros.
    padded: Option<[[f32; SPAN]; LANES]>,
}

impl<V: Vector> Strips<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { terms: [V::splat(0.0); LANES], padded: None }
    }

    /// Writes row after row of words.
    #[inline(always)]
    #[allow(unsafe_code)]
    fn pack(&mut self, part: View, words: &mut [f32], (scales, offsets): (&mut [f32], &mut [f32])) {
        let strip = padded_to::<V, _, _>(part, &mut self.padded);
        let (values, words) =
            (&strip.values[..(LANES - 1) * strip.stride + SPAN], &mut words[..LANES * SPAN_WORDS]);
        // SAFETY: it is called for sixteen rows, at whose end `values` was just cut.
        let lines = |row: usize| -> &[[f32; LANES]; SPAN / LANES] {
            unsafe { &*values.as_ptr().add(row * strip.stride).cast() }
        };
        for (row, term) in self.terms.iter_mut().enumerate() {
            *term = V::splat(LEAST_SQUARES);
            for line in lines(row) {
                *term = V::load(line).mul_add(V::load(line), *term);
            }
        }
        let mut per_scales = [0.0; LANES];
        choose_scales(V::sums::<false>(&self.terms), scales).store(&mut per_scales);
        for (row, term) in self.terms.iter_mut().enumerate() {
            let ([a, b, c, d], per_scale) = (lines(row), V::splat(per_scales[row]));
            let first = round(a, per_scale).words_along(round(b, per_scale));
            let second = round(c, per_scale).words_along(round(d, per_scale));
            first.write(words, row * SPAN_WORDS);
            second.write(words, row * SPAN_WORDS + HALF);
            *term = V::splat(0.0).add_word_products(first, second);
        }
        V::sums::<true>(&self.terms).negate_integers().write(&mut offsets[..LANES], 0);
    }
}

/// `part` itself if it has this shape, or else a copy in `room`.
#[inline(always)]
fn padded_to<'a, V: Vector, const HEIGHT: usize, const WIDTH: usize>(
    part: View<'a>,
    room: &'a mut Option<[[f32; WIDTH]; HEIGHT]>,
) -> View<'a> {
    if (part.height(), part.width()) == (HEIGHT, WIDTH) {
        return part;
    }
    let copy = room.get_or_insert_with(|| [[0.0; WIDTH]; HEIGHT]);
    for (row, copy) in copy.iter_mut().enumerate() {
        for at in (0..WIDTH).step_by(LANES) {
            V::read(row_or_empty(&part, row), at).write(copy, at);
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
            strips.pack(
                matrix.part(rows.clone(), depth),
                &mut by_rows,
                shape.scales_and_offsets(scales, span, rows.start),
            );
            let words = &mut words[shape.start_of(rows.start) + span * shape.span_step..];
            for word in [0, HALF] {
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
            let part = padded_to::<V, SPAN, RUN>(matrix.part(depth.clone(), columns), &mut padded);
            pack_columns::<V>(part, words, scales, offsets);
        }
    }
}

/// A whole span of a whole run of columns.
#[inline(always)]
#[allow(unsafe_code, clippy::needless_range_loop)]
fn pack_columns<V: Vector>(part: View, words: &mut [f32], scales: &mut [f32], offsets: &mut [f32]) {
    let (values, words) =
        (&part.values[..(SPAN - 1) * part.stride + RUN], &mut words[..(SPAN_WORDS - 1) * PANEL + RUN]);
    // SAFETY: it is called for the rows of a span and the two sides of a run, at whose end `values` was just cut.
    let line =
        |row: usize, side: usize| unsafe { &*values.as_ptr().add(row * part.stride + side * LANES).cast() };
    let mut squares = [[V::splat(LEAST_SQUARES); 2]; 2];
    for word in 0..SPAN_WORDS {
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
    for first in 0..HALF {
        for side in 0..2 {
            let mut halves = [V::splat(0.0); 2];
            for (half, word) in [first, first + HALF].into_iter().enumerate() {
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
