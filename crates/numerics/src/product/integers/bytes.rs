//! Factors as bytes: how a block is rotated, scaled and rounded.
//!
//! Both factors are first *rotated* by the same orthogonal matrix, which leaves their product as it is and spreads a
//! large value over 32 places. Value `k` of a block gets a fixed sign, and is then replaced by its sum and difference with
//! the value that is 1, 8, 64, 16 and 32 places away, in that order. This is a Hadamard transform.
//!
//! A block has two runs, and value `k` is byte `k / 16 % 4` of word `k % 16` in run `k / 64`. The
//! instructions multiply unsigned bytes by signed ones, so a left factor's first run and a right factor's second carry a
//! *bias*. What that adds to a sum depends on the other factor alone, which takes it back in its *offset*.
//!
//! A span of several blocks takes the largest of the scales that they would have had alone.
//!
//! Invariants of each block, by which every sum is exact on every path:
//! - With 7 bits no magnitude is over 63, so Winograd's form fits a byte. The values in the low halves of all words have a
//!   length of at most 181, and so have those in the high halves, so each half's sum of products fits an `i16`.
//! - With 8 bits no magnitude is over 127, and nor are the two in half a word of the run without a bias together. So
//!   `vpmaddubsw` cannot saturate.
#![allow(unsafe_code, clippy::needless_range_loop)]

use super::multipliers::ByteSums;
use super::packing::{Room, SHIFTER, STRIP_STEP, padded_to, room_for_rows, transpose_runs};
use super::tiles::load;
use super::{BLOCK_WORDS, HALF, SPAN};
use crate::prefetch::{opaque_address, prefetch_line};
use crate::product::Rounding;
use crate::product::factors::{PANEL, Shape};
use crate::product::packing::Place;
use crate::{LANES, Matrix, Overwriter, Vector, View};

/// Vectors in a block of one row.
const LINES: usize = SPAN / LANES;
/// Of half a block with 7 bits. Rounding can lengthen its 64 values by 4.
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
    bias: i16,
    sums: ByteSums,
}

/// What is added to each byte of the other run.
#[inline(always)]
pub(super) fn bias_of(shape: &Shape) -> i16 {
    if shape.rounding == Rounding::Int8 { 128 } else { BIAS_OF_SEVEN }
}

pub(super) const BIAS_OF_SEVEN: i16 = 64;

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

/// What the scales of sixteen blocks follow from.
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
        let [a, b, c, d] = word;
        if counts_pairs {
            let zero = V::splat(0.0);
            let (low, high) = (
                zero.max_magnitude(a) + zero.max_magnitude(b),
                zero.max_magnitude(c) + zero.max_magnitude(d),
            );
            self.largest = self.largest.max(low.max(high));
        } else {
            // A chain through all four would wait for each in turn.
            let larger = a.larger_magnitude(b).max(c.larger_magnitude(d));
            self.largest = self.largest.max(larger);
        }
        for byte in 0..4 {
            self.squares[byte / 2] = word[byte].mul_add(word[byte], self.squares[byte / 2]);
        }
    }
}

/// What the offsets of sixteen blocks follow from.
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
            bias: bias_of(shape),
            sums,
        }
    }

    #[inline(always)]
    fn counts_pairs(self, run: usize) -> bool {
        self.has_eight_bits && run == self.signed_run
    }

    /// Takes one more block into the scale of each lane's span.
    #[inline(always)]
    fn widen<V: Vector>(self, scale: &mut Scale<V>, Sizes { largest, squares }: Sizes<V>) {
        let of_block = match self.has_eight_bits {
            true => largest * V::splat(1.0 / 126.99),
            false => (largest * V::splat(1.0 / 63.49))
                .max(squares[0].max(squares[1]).sqrt() * V::splat(1.0 / HALF_LENGTH)),
        };
        scale.unit = scale.unit.max(of_block);
        // The squares turn whatever is not finite into NaN.
        scale.zero_or_nan = (squares[0] + squares[1]).mul_add(V::splat(0.0), scale.zero_or_nan);
    }

    /// Writes a span's scale, and returns what to multiply its values by.
    #[inline(always)]
    fn write_scale<V: Vector>(self, scale: Scale<V>, scales: &mut [f32], writer: &mut Overwriter<V>) -> V {
        let share = if self.signed_run == 0 { 1.0 } else { 1.0 / ROTATED_TOGETHER };
        writer.write(scale.unit * V::splat(share) + scale.zero_or_nan, &mut scales[..LANES], 0);
        V::splat(1.0) / scale.unit
    }

    /// Rounds one word of the run with a bias, and one of the signed run.
    #[inline(always)]
    fn round<V: Vector>(self, words: [&Word; 2], per_scale: V, totals: &mut Totals<V>) -> [V; 2] {
        let (biased, raised) =
            (round_word(words[0], per_scale, self.bias), round_word(words[1], per_scale, 128));
        let signed = flip_signs(raised);
        totals.signed = totals.signed.add_words(raised.byte_products(halves(0x0101, 0x0101)));
        if V::MANY_REGISTERS && self.sums == ByteSums::Crossed {
            totals.crossed = totals.crossed.add_word_products(biased.byte_products(signed), halves(1, 1));
        }
        [biased, signed]
    }

    /// In the form that [`ByteSums`] describes.
    #[inline(always)]
    fn offsets<V: Vector>(self, totals: Totals<V>) -> V {
        const RAISED_BY: i16 = 128 * 2 * HALF as i16;
        let (signed, zero) = (totals.signed.add_words(halves(-RAISED_BY, -RAISED_BY)), V::splat(0.0));
        let low = zero.add_word_products(signed, halves(-self.bias, 0));
        let high = zero.add_word_products(signed, halves(0, -self.bias));
        match self.sums {
            ByteSums::Halves => low.words_across(high),
            ByteSums::Whole => low.add_integers(high),
            ByteSums::Crossed => zero
                .add_word_products(signed, halves(1, 1))
                .words_across(totals.crossed.add_integers(low).add_integers(high)),
        }
    }
}

/// What an integer of 1 stands for in each lane's span.
#[derive(Clone, Copy)]
struct Scale<V> {
    unit: V,
    zero_or_nan: V,
}

impl<V: Vector> Scale<V> {
    #[inline(always)]
    fn new() -> Self {
        Self { unit: V::splat(0.0), zero_or_nan: V::splat(0.0) }
    }
}

/// The rotated values of sixteen words, by byte.
type Word = [[f32; LANES]; 4];

/// One block of a strip, rotated: by row and run, or else by word and run.
type Rotated = [[Word; 2]; LANES];

#[inline(always)]
fn room_for(blocks: usize, room: &mut Matrix) -> &mut [Rotated] {
    bytemuck::cast_slice_mut(room.flat(blocks * LANES * SPAN))
}

#[inline(always)]
fn store_word<V: Vector>(vectors: [V; 4], word: &mut Word) {
    for byte in 0..4 {
        vectors[byte].store(&mut word[byte]);
    }
}

/// The nearest integers, each plus `bias`. Rounding a high byte's value to a multiple of 256 saves shifting it.
#[inline(always)]
fn round_word<V: Vector>(word: &Word, per_scale: V, bias: i16) -> V {
    let word = V::load_each::<4>(word, 0);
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

/// The signs and the first two levels, for one of the vectors of a block that lies along a row.
#[inline(always)]
fn rotate_line<V: Vector>(span: &[f32; SPAN], line: usize) -> V {
    const NEIGHBOURS: [f32; LANES] = bytemuck::must_cast([[1.0f32, -1.0]; LANES / 2]);
    let values = V::read(span, line * LANES) * V::read(&SIGNS, line * LANES);
    values.mul_add(V::load(&NEIGHBOURS), values.swap_neighbours()).sum_and_difference_of_halves()
}

/// One span of sixteen rows. It writes row after row of words through the first of `writers`, and the rest through the second.
#[inline(always)]
fn pack_strip<V: Vector>(
    part: View,
    (format, shape): (Format, &Shape),
    (words, block_step): (&mut [f32], usize),
    scales: &mut [f32],
    [padded, rotated]: [&mut Matrix; 2],
    [of_words, of_scales]: &mut [Overwriter<V>; 2],
) {
    let (height, blocks) = (part.height().min(LANES), part.width().div_ceil(SPAN));
    let (strip, rotated) = (padded_to::<V>(part, height, blocks * SPAN, padded), room_for(blocks, rotated));
    // For each row, lanes that are yet to be reduced.
    let (mut terms, mut scale) = ([[V::splat(0.0); LANES]; 3], Scale::new());
    for block in 0..blocks {
        for row in 0..height {
            let (values, mut sizes) = (&strip.row(row).as_chunks().0[block], Sizes::<V>::new());
            let mut runs = [[V::splat(0.0); 4]; 2];
            for byte in 0..4 {
                [runs[0][byte], runs[1][byte]] =
                    butterfly(rotate_line(values, byte), rotate_line(values, byte + LINES / 2));
            }
            for run in 0..2 {
                let word = rotate_word(runs[run]);
                sizes.add(word, format.counts_pairs(run));
                store_word(word, &mut rotated[block][row][run]);
            }
            [terms[0][row], terms[1][row]] = sizes.squares;
            terms[2][row] = sizes.largest;
        }
        let squares = [V::sums::<false>(&terms[0]), V::sums::<false>(&terms[1])];
        format.widen(&mut scale, Sizes { largest: V::largest_of_each(&terms[2]), squares });
    }
    let mut per_scales = [0.0; LANES];
    format.write_scale(scale, scales, of_scales).store(&mut per_scales);
    let (biased_run, signed_run) = (1 - format.signed_run % 2, format.signed_run % 2);
    for block in 0..blocks {
        let words = &mut words[block * block_step..][..STRIP_STEP];
        for row in 0..height {
            let (rotated, mut totals) = (&rotated[block][row], Totals::new());
            let runs = [&rotated[biased_run], &rotated[signed_run]];
            let [biased, signed] = format.round(runs, V::splat(per_scales[row]), &mut totals);
            of_words.write(biased, words, row * BLOCK_WORDS + biased_run * HALF);
            of_words.write(signed, words, row * BLOCK_WORDS + signed_run * HALF);
            [terms[0][row], terms[1][row]] = [totals.signed, totals.crossed];
        }
        let mut totals = Totals { signed: V::sums::<true>(&terms[0]), ..Totals::new() };
        if V::MANY_REGISTERS && format.sums == ByteSums::Crossed {
            totals.crossed = V::sums::<true>(&terms[1]);
        }
        of_scales.write(format.offsets(totals), &mut scales[shape.offset_of(block, 0)..][..LANES], 0);
    }
}

#[inline(always)]
pub(super) fn pack_left<V: Vector>(
    strip: View,
    Place { words, scales, shape }: &mut Place,
    sums: ByteSums,
    Room { padded, rotated, .. }: &mut Room,
) -> bool {
    let (format, mut writers) = (Format::of(shape, sums), [Overwriter::<V>::new(), Overwriter::new()]);
    pack_strip(strip, (format, shape), (words, shape.block_step), scales, [padded, rotated], &mut writers);
    let [of_words, of_scales] = writers;
    of_words.has_changed() | of_scales.has_changed()
}

#[inline(always)]
pub(super) fn pack_transposed<V: Vector>(
    strip: View,
    Place { words, scales, shape }: &mut Place,
    sums: ByteSums,
    Room { padded, rotated, by_rows }: &mut Room,
) -> bool {
    let (format, mut writers) = (Format::of(shape, sums), [Overwriter::<V>::new(), Overwriter::new()]);
    let blocks = strip.width().div_ceil(SPAN);
    let by_rows = room_for_rows(&strip, blocks, by_rows);
    pack_strip(strip, (format, shape), (by_rows, STRIP_STEP), scales, [padded, rotated], &mut writers);
    let [_, writer] = writers;
    transpose_runs(by_rows, 2 * blocks, words, writer)
}

/// One span of sixteen columns. `to_next` is as for [16 bits](super::packing::pack_right).
#[inline(always)]
pub(super) fn pack_right<V: Vector>(
    strip: View,
    Place { words, scales, shape }: &mut Place,
    sums: ByteSums,
    Room { padded, rotated, .. }: &mut Room,
    to_next: Option<usize>,
) -> bool {
    let (format, blocks) = (Format::of(shape, sums), strip.height().div_ceil(SPAN));
    let (biased_run, signed_run) = (1 - format.signed_run % 2, format.signed_run % 2);
    let (rotated, mut scale, mut writer) = (room_for(blocks, rotated), Scale::<V>::new(), Overwriter::new());
    for block in 0..blocks {
        let part = padded_to::<V>(
            strip.rows(block * SPAN..strip.height().min((block + 1) * SPAN)),
            SPAN,
            LANES,
            padded,
        );
        format.widen(&mut scale, rotate_columns(format, part, &mut rotated[block], to_next.is_some()));
    }
    let per_scale = format.write_scale(scale, scales, &mut writer);
    for block in 0..blocks {
        let (words, mut totals) =
            (&mut words[block * shape.block_step..][..(BLOCK_WORDS - 1) * PANEL + LANES], Totals::new());
        for word in 0..HALF {
            if let Some(to_next) = to_next {
                prefetch_line(words.as_ptr().wrapping_add(to_next + word * PANEL));
                prefetch_line(words.as_ptr().wrapping_add(to_next + (HALF + word) * PANEL));
            }
            let runs = [&rotated[block][word][biased_run], &rotated[block][word][signed_run]];
            let [biased, signed] = format.round(runs, per_scale, &mut totals);
            writer.write(biased, words, (biased_run * HALF + word) * PANEL);
            writer.write(signed, words, (signed_run * HALF + word) * PANEL);
        }
        writer.write(format.offsets(totals), &mut scales[shape.offset_of(block, 0)..][..LANES], 0);
    }
    writer.has_changed()
}

/// Reads each row of `part` only once, since rows that are a power of two apart evict each other from the cache.
#[inline(always)]
fn rotate_columns<V: Vector>(format: Format, part: View, rotated: &mut Rotated, fetches: bool) -> Sizes<V> {
    let (values, mut sizes) = (&part.values[..(SPAN - 1) * part.stride + LANES], Sizes::new());
    for first in (0..HALF / 2).step_by(2) {
        // SAFETY: `values` was just cut after the block's last row.
        unsafe {
            let rows = values.as_ptr().add(first * part.stride);
            // Unrolled by hand, so that the signs cost nothing.
            rotate_byte::<V, 0>(rows, part.stride, first, rotated, fetches);
            rotate_byte::<V, 1>(rows, part.stride, first, rotated, fetches);
            rotate_byte::<V, 2>(rows, part.stride, first, rotated, fetches);
            rotate_byte::<V, 3>(rows, part.stride, first, rotated, fetches);
        }
    }
    for run in 0..2 {
        for word in 0..HALF {
            let vectors = rotate_word(V::load_each(&rotated[word][run], 0));
            sizes.add(vectors, format.counts_pairs(run));
            store_word(vectors, &mut rotated[word][run]);
        }
    }
    sizes
}

/// The signs and the first three levels, for one byte of the eight words that they mix with the word `first`.
///
/// # Safety
///
/// `rows` is row `first` of a block of sixteen columns.
#[inline(always)]
unsafe fn rotate_byte<V: Vector, const BYTE: usize>(
    rows: *const f32,
    stride: usize,
    first: usize,
    rotated: &mut Rotated,
    fetches: bool,
) {
    // Unless they are hidden, the compiler keeps an address for each of 32 rows, in memory.
    let corner = opaque_address(rows.wrapping_add(BYTE * HALF * stride));
    let [near, far] = [corner, opaque_address(corner.wrapping_add(SPAN / 2 * stride))];
    let evens = [
        [near, opaque_address(near.wrapping_add(HALF / 2 * stride))],
        [far, opaque_address(far.wrapping_add(HALF / 2 * stride))],
    ];
    // No processor foresees a walk down the columns.
    for pair in 0..if fetches { 4 } else { 0 } {
        prefetch_line(evens[pair / 2][pair % 2].wrapping_add(LANES));
        prefetch_line(evens[pair / 2][pair % 2].wrapping_add(stride + LANES));
    }
    let mut mixed = [[[V::splat(0.0); 2]; 2]; 2];
    for run in 0..2 {
        let mut pairs = [[V::splat(0.0); 2]; 2];
        for half in 0..2 {
            let k = run * SPAN / 2 + BYTE * HALF + half * HALF / 2;
            // SAFETY: the caller's promise, since `first` is even and less than 8.
            let (even, odd): (V, V) = unsafe { (load(evens[run][half], 0), load(evens[run][half], stride)) };
            pairs[half] = butterfly(even * V::splat(SIGNS[k]), odd * V::splat(SIGNS[k + 1]));
        }
        for odd in 0..2 {
            mixed[run][odd] = butterfly(pairs[0][odd], pairs[1][odd]);
        }
    }
    for odd in 0..2 {
        for half in 0..2 {
            let word = first + half * HALF / 2 + odd;
            let [sum, difference] = butterfly(mixed[0][odd][half], mixed[1][odd][half]);
            sum.store(&mut rotated[word][0][BYTE]);
            difference.store(&mut rotated[word][1][BYTE]);
        }
    }
}
