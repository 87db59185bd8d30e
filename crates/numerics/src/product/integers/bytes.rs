//! Factors as bytes: how a span is rotated, scaled and rounded.
//!
//! Both factors are first *rotated* by the same orthogonal matrix, which leaves their product as it is and spreads a
//! large value over 32 places. Value `k` of a span gets a fixed sign, and is then replaced by its sum and difference with
//! the value that is 1, 8, 64, 16 and 32 places away, in that order. This is a Hadamard transform.
//!
//! A span is one block of two runs, and value `k` is byte `k / 16 % 4` of word `k % 16` in run `k / 64`. The
//! instructions multiply unsigned bytes by signed ones, so a left factor's first run and a right factor's second carry a
//! *bias*. What that adds to a sum depends on the other factor alone, which takes it back in its *offset*.
//!
//! Invariants, by which every sum is exact on every path:
//! - With 7 bits no magnitude is over 63, so Winograd's form fits a byte. The values in the low halves of all words have a
//!   length of at most 181, and so have those in the high halves, so each half's sum of products fits an `i16`.
//! - With 8 bits no magnitude is over 127, and nor are the two in half a word of the run without a bias together. So
//!   `vpmaddubsw` cannot saturate.
#![allow(unsafe_code, clippy::needless_range_loop)]

use super::factor_sums::{write_panel_sums, write_sums};
use super::kernel::load;
use super::multipliers::ByteSums;
use super::packing::{SHIFTER, padded_to};
use super::{BLOCK_WORDS, HALF, PLAIN_OFFSETS, SPAN};
use crate::prefetch::prefetch_line;
use crate::product::Rounding;
use crate::product::factors::{PANEL, Shape};
use crate::product::packing::{Place, write_transposed};
use crate::{LANES, Vector, View, tiles};

/// Vectors in a span of one row.
const LINES: usize = SPAN / LANES;
/// Of half a span with 7 bits. Rounding can lengthen its 64 values by 4.
const HALF_LENGTH: f32 = 177.0;
/// 2^-48. A span of zeros then has a scale, and no product of two scales is subnormal.
const LEAST_MAGNITUDE: f32 = f32::from_bits((127 - 48) << 23);
/// The transform is not normalised, and makes a product so many times too large.
const ROTATED_TOGETHER: f32 = 32.0;

/// Without them, values that are alike would end up in one place.
const SIGNS: [f32; SPAN] = {
    let (mut signs, mut k) = ([1.0; SPAN], 0);
    while k < SPAN {
        if 0x56fc_9a30_u32 >> (k / 8 * 2 + k % 2) & 1 == 1 {
            signs[k] = -1.0;
        }
        k += 1;
    }
    signs
};

/// What packing needs to know of a factor.
#[derive(Clone, Copy)]
struct Format {
    has_eight_bits: bool,
    /// The run without a bias.
    signed_run: usize,
    sums: ByteSums,
}

/// What is added to each byte of the other run.
#[inline(always)]
pub(super) fn bias_of(shape: &Shape) -> i16 {
    if shape.rounding == Rounding::Int8 { 128 } else { 64 }
}

/// Both halves of every word.
#[inline(always)]
pub(super) fn halves<V: Vector>(low: i16, high: i16) -> V {
    V::splat(f32::from_bits(u32::from(low as u16) | u32::from(high as u16) << 16))
}

/// Adds 128 to signed bytes, or takes it from unsigned ones.
#[inline(always)]
pub(super) fn flip_signs<V: Vector>(bytes: V) -> V {
    V::splat(0.0).or_difference(bytes, V::splat(f32::from_bits(0x8080_8080)))
}

/// What the scales of sixteen spans follow from.
#[derive(Clone, Copy)]
struct Sizes<V> {
    largest: V,
    /// Of the low halves, and of the high ones.
    squares: [V; 2],
}

impl<V: Vector> Sizes<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { largest: V::splat(LEAST_MAGNITUDE), squares: [V::splat(LEAST_MAGNITUDE * LEAST_MAGNITUDE); 2] }
    }

    #[inline(always)]
    fn add(&mut self, word: [V; 4], counts_pairs: bool) {
        let zero = V::splat(0.0);
        let [a, b, c, d] = [
            zero.max_magnitude(word[0]),
            zero.max_magnitude(word[1]),
            zero.max_magnitude(word[2]),
            zero.max_magnitude(word[3]),
        ];
        self.largest =
            self.largest.max(if counts_pairs { (a + b).max(c + d) } else { a.max(b).max(c.max(d)) });
        for byte in 0..4 {
            self.squares[byte / 2] = word[byte].mul_add(word[byte], self.squares[byte / 2]);
        }
    }
}

/// What the offsets of sixteen spans follow from.
#[derive(Clone, Copy)]
struct Totals<V> {
    /// For each half of a word, the sum of the signed run's bytes, with 128 more for each.
    signed: V,
    /// The products of the two runs.
    crossed: V,
}

impl<V: Vector> Totals<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { signed: V::splat(0.0), crossed: V::splat(0.0) }
    }
}

impl Format {
    #[inline(always)]
    fn of(shape: &Shape, sums: ByteSums) -> Self {
        Self {
            has_eight_bits: shape.rounding == Rounding::Int8,
            signed_run: usize::from(shape.is_left),
            sums,
        }
    }

    #[inline(always)]
    fn counts_pairs(self, run: usize) -> bool {
        self.has_eight_bits && run == self.signed_run
    }

    /// Writes what an integer of 1 stands for in each lane's span, and returns what to multiply its values by.
    #[inline(always)]
    fn choose_scales<V: Vector>(self, Sizes { largest, squares }: Sizes<V>, scales: &mut [f32]) -> V {
        let scale = match self.has_eight_bits {
            true => largest * V::splat(1.0 / 126.99),
            false => (largest * V::splat(1.0 / 63.49))
                .max(squares[0].max(squares[1]).sqrt() * V::splat(1.0 / HALF_LENGTH)),
        };
        let share = if self.signed_run == 0 { 1.0 } else { 1.0 / ROTATED_TOGETHER };
        // The squares turn whatever is not finite into NaN.
        (squares[0] + squares[1])
            .mul_add(V::splat(0.0), scale * V::splat(share))
            .write(&mut scales[..LANES], 0);
        V::splat(1.0) / scale
    }

    /// Rounds one word of the run with a `bias`, and one of the signed run.
    #[inline(always)]
    fn round<V: Vector>(
        self,
        words: [&[V; 4]; 2],
        per_scale: V,
        bias: i16,
        totals: &mut Totals<V>,
    ) -> [V; 2] {
        let (biased, raised) = (round_word(words[0], per_scale, bias), round_word(words[1], per_scale, 128));
        let signed = flip_signs(raised);
        totals.signed = totals.signed.add_words(raised.byte_products(halves(0x0101, 0x0101)));
        if V::MANY_REGISTERS {
            totals.crossed = totals.crossed.add_word_products(biased.byte_products(signed), halves(1, 1));
        }
        [biased, signed]
    }

    /// `scales` begins with those of the sixteen spans.
    #[inline(always)]
    fn write_offsets<V: Vector>(self, totals: Totals<V>, shape: &Shape, scales: &mut [f32]) {
        const RAISED_BY: i16 = 128 * 2 * HALF as i16;
        let (signed, bias) = (totals.signed.add_words(halves(-RAISED_BY, -RAISED_BY)), bias_of(shape));
        let low = V::splat(0.0).add_word_products(signed, halves(-bias, 0));
        let high = V::splat(0.0).add_word_products(signed, halves(0, -bias));
        let plain =
            if self.sums == ByteSums::Halves { low.words_across(high) } else { low.add_integers(high) };
        plain.write(scales, PLAIN_OFFSETS * shape.scales_to_offsets);
        if V::MANY_REGISTERS {
            plain.add_integers(totals.crossed.negate_integers()).write(scales, shape.scales_to_offsets);
        }
    }
}

/// The nearest integers, each plus `bias`. Rounding a high byte's value to a multiple of 256 saves shifting it.
#[inline(always)]
fn round_word<V: Vector>(word: &[V; 4], per_scale: V, bias: i16) -> V {
    let (per_high_scale, high_shifter) = (per_scale * V::splat(256.0), V::splat(256.0 * SHIFTER));
    let low =
        word[0].mul_add(per_scale, word[1].mul_add(per_high_scale, high_shifter) - V::splat(255.0 * SHIFTER));
    let high =
        word[2].mul_add(per_scale, word[3].mul_add(per_high_scale, high_shifter) - V::splat(255.0 * SHIFTER));
    let both = bias.wrapping_mul(0x0101);
    low.words_across(high).add_words(halves(both, both))
}

#[inline(always)]
fn butterfly<V: Vector>(a: V, b: V) -> [V; 2] {
    [a + b, a - b]
}

/// The last two levels of the rotation, which mix the bytes of a word.
#[inline(always)]
fn rotate_word<V: Vector>([a, b, c, d]: [V; 4]) -> [V; 4] {
    let ([a, b], [c, d]) = (butterfly(a, b), butterfly(c, d));
    let ([a, c], [b, d]) = (butterfly(a, c), butterfly(b, d));
    [a, b, c, d]
}

/// The signs and the first two levels, for one of the vectors of a span that lies along a row.
#[inline(always)]
fn rotate_line<V: Vector>(span: &[f32; SPAN], line: usize) -> V {
    const NEIGHBOURS: [f32; LANES] = bytemuck::must_cast([[1.0f32, -1.0]; LANES / 2]);
    let values = V::read(span, line * LANES) * V::read(&SIGNS, line * LANES);
    values.mul_add(V::load(&NEIGHBOURS), values.swap_neighbours()).sum_and_difference_of_halves()
}

/// Packs *strips*, which are one span of sixteen rows. Its room is cleared once for all of them.
struct Strips<V> {
    /// By row, run and byte.
    rotated: [[[V; 4]; 2]; LANES],
    /// For each row, lanes that are yet to be added up.
    terms: [[V; LANES]; 2],
    padded: Option<[[f32; SPAN]; LANES]>,
}

impl<V: Vector> Strips<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { rotated: [[[V::splat(0.0); 4]; 2]; LANES], terms: [[V::splat(0.0); LANES]; 2], padded: None }
    }

    /// Writes row after row of words. `scales` begins with those of the strip.
    #[inline(always)]
    fn pack(&mut self, format: Format, part: View, shape: &Shape, words: &mut [f32], scales: &mut [f32]) {
        let (height, mut largest) = (part.height().min(LANES), [LEAST_MAGNITUDE; LANES]);
        let strip = padded_to::<V, _, _>(part, height, SPAN, &mut self.padded);
        for row in 0..height {
            let (span, mut sizes) = (&strip.row(row).as_chunks().0[0], Sizes::<V>::new());
            let mut runs = [[V::splat(0.0); 4]; 2];
            for byte in 0..4 {
                [runs[0][byte], runs[1][byte]] =
                    butterfly(rotate_line(span, byte), rotate_line(span, byte + LINES / 2));
            }
            for run in 0..2 {
                let word = rotate_word(runs[run]);
                sizes.add(word, format.counts_pairs(run));
                self.rotated[row][run] = word;
            }
            [self.terms[0][row], self.terms[1][row]] = sizes.squares;
            largest[row] = sizes.largest.largest();
        }
        for row in height..LANES {
            [self.terms[0][row], self.terms[1][row]] = [V::splat(0.0); 2];
        }
        let squares = [V::sums::<false>(&self.terms[0]), V::sums::<false>(&self.terms[1])];
        let (mut per_scales, words) = ([0.0; LANES], &mut words[..LANES * BLOCK_WORDS]);
        format.choose_scales(Sizes { largest: V::load(&largest), squares }, scales).store(&mut per_scales);
        let (biased_run, signed_run) = (1 - format.signed_run % 2, format.signed_run % 2);
        for row in 0..height {
            let (rotated, mut totals) = (&self.rotated[row], Totals::new());
            let runs = [&rotated[biased_run], &rotated[signed_run]];
            let [biased, signed] = format.round(runs, V::splat(per_scales[row]), bias_of(shape), &mut totals);
            biased.write(words, row * BLOCK_WORDS + biased_run * HALF);
            signed.write(words, row * BLOCK_WORDS + signed_run * HALF);
            [self.terms[0][row], self.terms[1][row]] = [totals.signed, totals.crossed];
        }
        let totals =
            Totals { signed: V::sums::<true>(&self.terms[0]), crossed: V::sums::<true>(&self.terms[1]) };
        format.write_offsets(totals, shape, scales);
    }
}

#[inline(always)]
pub(super) fn pack_left<V: Vector>(matrix: View, Place { words, scales, shape }: Place, sums: ByteSums) {
    let (mut strips, format) = (Strips::<V>::new(), Format::of(&shape, sums));
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let words = &mut words[span * shape.block_step + rows.start * BLOCK_WORDS..];
            let scales = &mut scales[shape.scale_of(span, rows.start)..];
            strips.pack(format, matrix.part(rows.clone(), depth), &shape, words, scales);
        }
    }
    write_sums(Place { words, scales, shape });
}

#[inline(always)]
pub(super) fn pack_transposed<V: Vector>(
    matrix: View,
    Place { words, scales, shape }: Place,
    sums: ByteSums,
) {
    let (mut strips, mut by_rows) = (Strips::<V>::new(), [0.0; LANES * BLOCK_WORDS]);
    for rows in tiles(matrix.height(), LANES) {
        for (span, depth) in tiles(matrix.width(), SPAN).enumerate() {
            let scales = &mut scales[shape.scale_of(span, rows.start)..];
            strips.pack(
                Format::of(&shape, sums),
                matrix.part(rows.clone(), depth),
                &shape,
                &mut by_rows,
                scales,
            );
            let words = &mut words[shape.start_of(rows.start) + span * shape.block_step..];
            for run in 0..2 {
                let mut square = [V::splat(0.0); LANES];
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = V::read(&by_rows, row * BLOCK_WORDS + run * HALF);
                }
                write_transposed(square, &mut words[run * HALF * PANEL..]);
            }
        }
    }
    write_sums(Place { words, scales, shape });
}

/// One span of sixteen columns, by run, word and byte.
type Columns<V> = [[[V; 4]; HALF]; 2];

#[inline(always)]
pub(super) fn pack_right<V: Vector>(matrix: View, Place { words, scales, shape }: Place, sums: ByteSums) {
    let (mut padded, mut rotated) = (None, [[[V::splat(0.0); 4]; HALF]; 2]);
    let format = Format::of(&shape, sums);
    let (biased_run, signed_run) = (1 - format.signed_run % 2, format.signed_run % 2);
    for (span, depth) in tiles(matrix.height(), SPAN).enumerate() {
        for columns in tiles(matrix.width(), LANES) {
            let part = matrix.part(depth.clone(), columns.clone());
            let part = padded_to::<V, SPAN, LANES>(part, SPAN, LANES, &mut padded);
            let block = &mut words[shape.start_of(columns.start) + span * shape.block_step..]
                [..(BLOCK_WORDS - 1) * PANEL + LANES];
            for word in 0..BLOCK_WORDS {
                prefetch_line(&raw const block[word * PANEL]);
            }
            let (sizes, mut totals) = (rotate_columns(format, part, &mut rotated), Totals::new());
            let of_columns = &mut scales[shape.scale_of(span, columns.start)..];
            let per_scale = format.choose_scales(sizes, of_columns);
            for word in 0..HALF {
                let runs = [&rotated[biased_run][word], &rotated[signed_run][word]];
                let [biased, signed] = format.round(runs, per_scale, bias_of(&shape), &mut totals);
                biased.write(block, (biased_run * HALF + word) * PANEL);
                signed.write(block, (signed_run * HALF + word) * PANEL);
            }
            format.write_offsets(totals, &shape, of_columns);
            // The panel is still in the first-level cache.
            if columns.end == matrix.width() || columns.end.is_multiple_of(PANEL) {
                write_panel_sums(Place { words, scales, shape }, span, columns.start / PANEL * PANEL);
            }
        }
    }
}

/// Reads each row of `part` only once, since rows that are a power of two apart evict each other from the cache.
#[inline(always)]
fn rotate_columns<V: Vector>(format: Format, part: View, rotated: &mut Columns<V>) -> Sizes<V> {
    let (values, mut sizes) = (&part.values[..(SPAN - 1) * part.stride + LANES], Sizes::new());
    for first in (0..HALF / 2).step_by(2) {
        // SAFETY: `values` was just cut after the span's last row.
        unsafe {
            let rows = values.as_ptr().add(first * part.stride);
            // Unrolled by hand, so that the signs cost nothing.
            rotate_byte::<V, 0>(rows, part.stride, first, rotated);
            rotate_byte::<V, 1>(rows, part.stride, first, rotated);
            rotate_byte::<V, 2>(rows, part.stride, first, rotated);
            rotate_byte::<V, 3>(rows, part.stride, first, rotated);
        }
    }
    for (run, words) in rotated.iter_mut().enumerate() {
        for word in words {
            *word = rotate_word(*word);
            sizes.add(*word, format.counts_pairs(run));
        }
    }
    sizes
}

/// The signs and the first three levels, for one byte of the eight words that they mix with the word `first`.
///
/// # Safety
///
/// `rows` is row `first` of a span of sixteen columns.
#[inline(always)]
unsafe fn rotate_byte<V: Vector, const BYTE: usize>(
    rows: *const f32,
    stride: usize,
    first: usize,
    rotated: &mut Columns<V>,
) {
    let mut mixed = [[[V::splat(0.0); 2]; 2]; 2];
    for run in 0..2 {
        let mut pairs = [[V::splat(0.0); 2]; 2];
        for half in 0..2 {
            let k = run * SPAN / 2 + BYTE * HALF + half * HALF / 2;
            // SAFETY: the caller's promise, since `first` is even and less than 8.
            let (even, odd): (V, V) = unsafe { (load(rows, k * stride), load(rows, (k + 1) * stride)) };
            // No processor foresees a walk down the columns.
            prefetch_line(rows.wrapping_add(k * stride + LANES));
            prefetch_line(rows.wrapping_add((k + 1) * stride + LANES));
            pairs[half] = butterfly(even * V::splat(SIGNS[k]), odd * V::splat(SIGNS[k + 1]));
        }
        for odd in 0..2 {
            mixed[run][odd] = butterfly(pairs[0][odd], pairs[1][odd]);
        }
    }
    for odd in 0..2 {
        for half in 0..2 {
            let word = first + half * HALF / 2 + odd;
            [rotated[0][word][BYTE], rotated[1][word][BYTE]] =
                butterfly(mixed[0][odd][half], mixed[1][odd][half]);
        }
    }
}
