//! The loops that scale a matrix, round it to integers and lay it out as a factor.

use std::ops::Range;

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
fn round<V: Vector>(values: V, per_scale: V) -> V {
    values.mul_add(per_scale, V::splat(SHIFTER))
}

/// One span of sixteen rows. A whole one is read in place, and any other from a copy padded with zeros.
struct Strip<'a> {
    values: &'a [f32],
    stride: usize,
    per_scales: [f32; LANES],
}

type Padded = Option<[[f32; SPAN]; LANES]>;

impl<'a> Strip<'a> {
    #[inline(always)]
    fn measure<V: Vector>(
        matrix: &'a View,
        rows: Range<usize>,
        span: Range<usize>,
        padded: &'a mut Padded,
        scales: &mut [f32],
    ) -> Self {
        let (values, stride) = if rows.len() == LANES && span.len() == SPAN {
            (&matrix.values[rows.start * matrix.stride + span.start..], matrix.stride)
        } else {
            let padded = padded.insert([[0.0; SPAN]; LANES]);
            for (row, copy) in rows.zip(&mut *padded) {
                copy[..span.len()].copy_from_slice(&matrix.row(row)[span.clone()]);
            }
            (padded.as_flattened(), SPAN)
        };
        let mut strip =
            Self { values: &values[..(LANES - 1) * stride + SPAN], stride, per_scales: [0.0; LANES] };
        let mut squares = [V::splat(LEAST_SQUARES); LANES];
        for (row, sum) in squares.iter_mut().enumerate() {
            for at in (0..SPAN).step_by(LANES) {
                let values = V::read(strip.row(row), at);
                *sum = values.mul_add(values, *sum);
            }
        }
        choose_scales(V::sums::<false>(squares), scales).store(&mut strip.per_scales);
        strip
    }

    #[inline(always)]
    #[allow(unsafe_code)]
    fn row(&self, row: usize) -> &[f32; SPAN] {
        assert!(row < LANES);
        // SAFETY: `measure` cut `values` at the end of the last row.
        unsafe { &*self.values.as_ptr().add(row * self.stride).cast() }
    }

    /// The words of each half of a row.
    #[inline(always)]
    fn words<V: Vector>(&self, row: usize) -> [V; 2] {
        let (values, per_scale) = (self.row(row), V::splat(self.per_scales[row]));
        let mut rounded = [per_scale; SPAN / LANES];
        for (index, vector) in rounded.iter_mut().enumerate() {
            *vector = round(V::read(values, index * LANES), per_scale);
        }
        [rounded[0].words_along(rounded[1]), rounded[2].words_along(rounded[3])]
    }

    /// Writes the rows' words and their offsets.
    #[inline(always)]
    fn round<V: Vector>(&self, words: &mut [f32], offsets: &mut [f32]) {
        let (words, mut products) = (&mut words[..LANES * SPAN_WORDS], [V::splat(0.0); LANES]);
        for (row, product) in products.iter_mut().enumerate() {
            let [first, second] = self.words::<V>(row);
            first.write(words, row * SPAN_WORDS);
            second.write(words, row * SPAN_WORDS + HALF);
            *product = V::splat(0.0).add_word_products(first, second);
        }
        V::sums::<true>(products).negate_integers().write(&mut offsets[..LANES], 0);
    }
}

#[inline(always)]
pub fn pack_left<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let mut padded = None;
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let scales = &mut scales[shape.scale_of(span, rows.start)..];
            let strip = Strip::measure::<V>(&matrix, rows.clone(), depth, &mut padded, scales);
            strip.round::<V>(
                &mut words[span * shape.span_step + rows.start * SPAN_WORDS..],
                &mut scales[shape.scales_to_offsets..],
            );
        }
    }
}

#[inline(always)]
pub fn pack_transposed<V: Vector>(matrix: View, Place { words, scales, shape }: Place) {
    let mut padded = None;
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let scales = &mut scales[shape.scale_of(span, rows.start)..];
            let strip = Strip::measure::<V>(&matrix, rows.clone(), depth, &mut padded, scales);
            let mut by_rows = [0.0; LANES * SPAN_WORDS];
            strip.round::<V>(&mut by_rows, &mut scales[shape.scales_to_offsets..]);
            for word in [0, HALF] {
                let mut square = [V::splat(0.0); LANES];
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = V::read(&by_rows, row * SPAN_WORDS + word);
                }
                write_transposed(
                    square,
                    &mut words[shape.start_of(rows.start) + span * shape.span_step + word * PANEL..],
                );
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
            let (scales, offsets) =
                scales[shape.scale_of(span, columns.start)..].split_at_mut(shape.scales_to_offsets);
            let mut part = matrix.part(depth.clone(), columns);
            if (part.height(), part.width()) != (SPAN, RUN) {
                let padded = padded.insert([[0.0; RUN]; SPAN]);
                for (row, copy) in padded.iter_mut().enumerate() {
                    for at in [0, LANES] {
                        V::read(row_or_empty(&part, row), at).write(copy, at);
                    }
                }
                part = View::new(padded.as_flattened(), RUN);
            }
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
                let (even, odd) = (V::load(line(2 * word, side)), V::load(line(2 * word + 1, side)));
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
