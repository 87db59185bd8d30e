//! Sixteen `f32` lanes, whatever the processor's registers hold.
//!
//! Every operation is defined lane by lane in IEEE 754 terms, and reductions use one tree, so code written
//! against [`Vector`] gives the same bits on every [`crate::Path`]. (The payload of a NaN may differ; a NaN
//! fails the step before anything is saved.)
//!
//! A kernel is an `#[inline(always)]` function generic over `V: Vector`, entered through
//! [`crate::dispatch!`]. It must not use `V` inside a closure, which would be compiled without the path's
//! instructions and run many times slower.

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2;
#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512;
#[cfg(target_arch = "aarch64")]
pub(crate) mod neon;
pub(crate) mod portable;

use std::ops::{Add, Div, Mul, Sub};

/// Lanes in a [`Vector`].
pub const LANES: usize = 16;

/// Factors of a product below 2^-56 are rounded to zero. Every product of two bfloat16 values, and so every
/// sum of them, is then a multiple of 2^-126. No subnormal arises, and those are the only values on which
/// `vdpbf16ps` differs from two fused multiply-adds.
pub(crate) const LEAST_FACTOR_BITS: u32 = (127 - 56) << 23;

/// Whether `N` values from `at` on lie within `len`. Loops and accesses all ask in this way, which cannot overflow, so that the
/// compiler sees one question and asks it once. Asking again would cost a short loop as much as its arithmetic.
#[inline(always)]
pub fn fits<const N: usize>(at: usize, len: usize) -> bool {
    at < len.saturating_sub(N - 1)
}

/// `N` values from `at` on, if there are so many.
#[inline(always)]
#[allow(unsafe_code)]
pub(crate) fn array_at<T, const N: usize>(values: &[T], at: usize) -> Option<&[T; N]> {
    // SAFETY: they lie within `values`.
    if fits::<N>(at, values.len()) { Some(unsafe { &*values.as_ptr().add(at).cast() }) } else { None }
}

/// The same, to write.
#[inline(always)]
#[allow(unsafe_code)]
pub(crate) fn array_at_mut<T, const N: usize>(values: &mut [T], at: usize) -> Option<&mut [T; N]> {
    // SAFETY: they lie within `values`.
    if fits::<N>(at, values.len()) { Some(unsafe { &mut *values.as_mut_ptr().add(at).cast() }) } else { None }
}

/// `for_lanes!(len, |at| body)` runs `body` at the start of each vector in a row of `len` values. A last, partial
/// vector gets its own copy of the body, which lets the compiler drop the checks from the main loop.
#[macro_export]
macro_rules! for_lanes {
    ($len:expr, |$at:ident| $body:expr) => {{
        let (len, mut $at): (usize, usize) = ($len, 0);
        while $crate::fits::<{ $crate::LANES }>($at, len) {
            $body;
            $at += $crate::LANES;
        }
        if $at < len {
            $body;
        }
    }};
}

/// `for_groups!(V, count, |at, N| body)` runs `body` for the vectors `at..at + N` of so many, where the constant `N` is
/// as large as the registers allow.
#[macro_export]
macro_rules! for_groups {
    ($vector:ty, $count:expr, |$at:ident, $size:ident| $body:expr) => {{
        let (count, mut $at): (usize, usize) = ($count, 0);
        while <$vector>::MANY_REGISTERS && $crate::fits::<4>($at, count) {
            const $size: usize = 4;
            $body;
            $at += $size;
        }
        while $crate::fits::<2>($at, count) {
            const $size: usize = 2;
            $body;
            $at += $size;
        }
        if $at < count {
            const $size: usize = 1;
            $body;
        }
    }};
}

/// Sixteen `f32` lanes.
pub trait Vector:
    Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    /// Whether the registers hold 32 such vectors, rather than about 8.
    const MANY_REGISTERS: bool;

    /// `value` in every lane.
    fn splat(value: f32) -> Self;
    /// Reads all lanes.
    fn load(values: &[f32; LANES]) -> Self;
    /// Writes all lanes.
    fn store(self, values: &mut [f32; LANES]);
    /// Reads up to sixteen values; the other lanes are zero.
    fn load_partial(values: &[f32]) -> Self;
    /// Writes as many lanes as fit.
    fn store_partial(self, values: &mut [f32]);
    /// `self * factor + addend`, rounded once.
    fn mul_add(self, factor: Self, addend: Self) -> Self;
    /// `if self > other { self } else { other }`, so a NaN in `other` is kept.
    fn max(self, other: Self) -> Self;
    /// `if self < other { self } else { other }`, so a NaN in `other` is kept.
    fn min(self, other: Self) -> Self;
    /// `if self > other { yes } else { no }`, which keeps their bits.
    fn if_greater(self, other: Self, yes: Self, no: Self) -> Self;
    /// The first `count` lanes of `self`, and the rest of `other`.
    fn first_or(self, count: usize, other: Self) -> Self;
    /// Adds lanes 8 apart, then 4, 2 and 1.
    fn sum(self) -> f32;
    /// The largest lane, by the tree of [`Self::sum`].
    fn largest(self) -> f32;
    /// Shifts each lane's bits left by 23, which turns its low bits into an exponent.
    fn low_bits_as_exponent(self) -> Self;
    /// Rounds to bfloat16, ties to even, and then to zero if below 2^-56.
    fn round_factor(self) -> Self;
    /// Interleaves lanes: `self[0], other[0], self[1], other[1]` and so on.
    fn zip(self, other: Self) -> [Self; 2];
    /// Swaps lanes 0 and 1, 2 and 3, and so on.
    fn swap_neighbours(self) -> Self;
    /// The sums of lanes that are 8 apart, and then their differences.
    fn sum_and_difference_of_halves(self) -> Self;
    /// Correctly rounded.
    fn sqrt(self) -> Self;

    // The rest treat lanes as bits: an `i32`, or a *word* of two `i16`.

    /// Words of the low sixteen bits of a lane of `self` and of the same lane of `high`.
    fn words_across(self, high: Self) -> Self;
    /// Words of the low sixteen bits of neighbouring lanes: those of `self`, then those of `next`.
    fn words_along(self, next: Self) -> Self;
    /// Words of the high sixteen bits of a lane of `self` and of the same lane of `other`, whose low bits are zero.
    fn join_high_halves(self, other: Self) -> Self;
    /// The inverse of [`Self::join_high_halves`].
    fn split_high_halves(self) -> [Self; 2];
    /// Adds to each `i32` the product of the low halves and that of the high halves of the words `a` and `b`.
    fn add_word_products(self, a: Self, b: Self) -> Self;
    /// For each half of a word, the sum of its two unsigned bytes times the signed ones of `signed`. Paths differ if
    /// that does not fit an `i16`.
    fn byte_products(self, signed: Self) -> Self;
    /// Wraps.
    fn add_integers(self, other: Self) -> Self;
    /// Wraps.
    fn negate_integers(self) -> Self;
    /// Wraps.
    fn multiply_integers(self, other: Self) -> Self;
    /// Adds the low halves of two words, and their high halves. Wraps.
    fn add_words(self, other: Self) -> Self;
    /// Adds each byte to its like. Wraps.
    fn add_bytes(self, other: Self) -> Self;
    /// Rotates each lane's bits left by 7.
    fn rotate_bits(self) -> Self;
    /// Also sets the bits in which `a` and `b` differ.
    fn or_difference(self, a: Self, b: Self) -> Self;
    /// The same value, of which the compiler then knows nothing, nor of memory. Whatever was computed or read before
    /// is therefore computed or read again.
    fn opaque(self) -> Self;
    /// The `f32` nearest to each `i32`.
    fn integers_as_floats(self) -> Self;
    /// Reads sixteen `i8`, as floats.
    fn load_bytes(bytes: &[u8; LANES]) -> Self;
    /// Writes the low eight bits of each lane.
    fn store_low_bytes(self, bytes: &mut [u8; LANES]);
    /// The largest lane, as a `u32`.
    fn largest_bits(self) -> u32;
    /// The highest bit of each lane, with the first lane's as the lowest.
    fn sign_bits(self) -> u16;
    /// The `i32` nearest to each lane, ties to even, or `i32::MIN` if there is none.
    fn nearest_integers(self) -> Self;
    /// The larger of `self`, which has no sign, and the magnitude of `other`. A NaN is larger than any number.
    fn max_magnitude(self, other: Self) -> Self;

    /// The same value, which is computed before any that later passes through here. The compiler would otherwise finish one
    /// chain of dependent steps before it begins the next.
    #[inline(always)]
    fn in_turn(self) -> Self {
        self
    }

    /// Whether no bit is set.
    #[inline(always)]
    fn is_clear(self) -> bool {
        self.largest_bits() == 0
    }

    /// The larger of the two magnitudes. A NaN may be lost.
    #[inline(always)]
    fn larger_magnitude(self, other: Self) -> Self {
        Self::splat(0.0).max_magnitude(self).max_magnitude(other)
    }

    /// The sum of all lanes as integers. Wraps.
    #[inline(always)]
    fn sum_of_integers(self) -> u32 {
        let (mut lanes, mut sum) = ([0.0; LANES], 0u32);
        self.store(&mut lanes);
        for lane in &lanes {
            sum = sum.wrapping_add(lane.to_bits());
        }
        sum
    }

    /// Lane `i` is `rows[i].sum()`, for a fraction of the cost, or else the sum of its lanes as `INTEGERS`.
    #[inline(always)]
    fn sums<const INTEGERS: bool>(rows: &[Self; LANES]) -> Self {
        if INTEGERS { Self::join_each::<ADD_INTEGERS>(rows) } else { Self::join_each::<ADD>(rows) }
    }

    /// Lane `i` is `rows[i].largest()`, if they hold no NaN.
    #[inline(always)]
    fn largest_of_each(rows: &[Self; LANES]) -> Self {
        Self::join_each::<LARGER>(rows)
    }

    /// Lane `i` is `rows[i].largest_bits()`, if they have no sign.
    #[inline(always)]
    fn largest_bits_of_each(rows: &[Self; LANES]) -> Self {
        Self::join_each::<LARGER_BITS>(rows)
    }

    #[doc(hidden)]
    #[inline(always)]
    fn join_each<const JOIN: Join>(rows: &[Self; LANES]) -> Self {
        let eight: [Self; 8] = fold::<Self, JOIN, 8>(rows);
        fold::<Self, JOIN, 1>(&fold::<Self, JOIN, 2>(&fold::<Self, JOIN, 4>(&eight)))[0]
    }

    /// Swaps each value's row with its lane, by four perfect shuffles of all 256.
    #[inline(always)]
    fn transpose(square: [Self; LANES]) -> [Self; LANES] {
        shuffle(shuffle(shuffle(shuffle(square))))
    }

    /// Reads `row[at..]`, with zeros past its end.
    #[inline(always)]
    fn read(row: &[f32], at: usize) -> Self {
        if let Some(line) = array_at(row, at) {
            Self::load(line)
        } else if at < row.len() {
            Self::load_partial(&row[at..])
        } else {
            // An empty slice may point nowhere, and even a fully masked load from there is slow, or faults in QEMU.
            Self::splat(0.0)
        }
    }

    /// Reads `N` whole lines from `at` on.
    #[inline(always)]
    fn load_each<const N: usize>(lines: &[[f32; LANES]], at: usize) -> [Self; N] {
        let (mut vectors, lines) =
            ([Self::splat(0.0); N], array_at::<_, N>(lines, at).expect("it has so many lines"));
        for i in 0..N {
            vectors[i] = Self::load(&lines[i]);
        }
        vectors
    }

    /// Writes `row[at..]`, as far as it goes.
    #[inline(always)]
    fn write(self, row: &mut [f32], at: usize) {
        if let Some(line) = array_at_mut(row, at) {
            self.store(line);
        } else {
            self.store_partial(&mut row[at..]);
        }
    }

    /// 2 to the power of `self`, within 3e-7. The power is clamped to ±64, which keeps subnormals, and the
    /// time that they cost, out of softmax and sigmoid.
    #[inline(always)]
    fn exp2(self) -> Self {
        exp2_each([self])[0]
    }

    /// `1 / (1 + e^-self)`.
    #[inline(always)]
    fn sigmoid(self) -> Self {
        sigmoid_each([self])[0]
    }
}

/// How the lanes of a vector become one.
type Join = u8;
const ADD: Join = 0;
const ADD_INTEGERS: Join = 1;
const LARGER: Join = 2;
const LARGER_BITS: Join = 3;

/// One level of [`Vector::sums`]: half as many vectors, each for twice as many rows.
#[inline(always)]
fn fold<V: Vector, const JOIN: Join, const HALF: usize>(rows: &[V]) -> [V; HALF] {
    let mut folded = [rows[0]; HALF];
    for row in 0..HALF {
        let [low, high] = rows[row].zip(rows[row + HALF]);
        folded[row] = match JOIN {
            ADD => low + high,
            ADD_INTEGERS => low.add_integers(high),
            LARGER_BITS => low.max_magnitude(high),
            _ => low.max(high),
        };
    }
    folded
}

/// [`Vector::exp2`] of several vectors, step by step for all of them. One alone is a chain of fifty cycles, and the
/// processor looks too few instructions ahead to fill those with the next ones.
#[inline(always)]
pub fn exp2_each<V: Vector, const N: usize>(powers: [V; N]) -> [V; N] {
    let (mut fractions, wholes) = exp2_factors(powers);
    for i in 0..N {
        fractions[i] = fractions[i] * wholes[i];
    }
    fractions
}

/// [`Vector::sigmoid`] likewise.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
pub fn sigmoid_each<V: Vector, const N: usize>(mut values: [V; N]) -> [V; N] {
    for i in 0..N {
        values[i] = values[i] * V::splat(-std::f32::consts::LOG2_E);
    }
    let (fractions, wholes) = exp2_factors(values);
    for i in 0..N {
        values[i] = (V::splat(1.0) / fractions[i].mul_add(wholes[i], V::splat(1.0))).in_turn();
    }
    values
}

/// 2 to the fractional and to the whole parts of `powers`.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
fn exp2_factors<V: Vector, const N: usize>(mut powers: [V; N]) -> ([V; N], [V; N]) {
    /// Adding it rounds to an integer, and leaves that plus the exponent's bias in the low bits.
    const SHIFTER: f32 = 12_582_912.0 + 127.0;
    /// Minimax for 2^x on [-1/2, 1/2], highest degree first.
    #[allow(clippy::approx_constant)]
    const POLYNOMIAL: [f32; 6] = [1.326_472_7e-3, 9.671_513e-3, 5.550_733_6e-2, 0.240_222_42, 0.693_147, 1.0];
    let (mut fractions, mut wholes) = ([V::splat(POLYNOMIAL[0]); N], powers);
    for i in 0..N {
        powers[i] = V::splat(64.0).min(V::splat(-64.0).max(powers[i])).in_turn();
    }
    for i in 0..N {
        wholes[i] = powers[i] + V::splat(SHIFTER);
    }
    for i in 0..N {
        powers[i] = (powers[i] - (wholes[i] - V::splat(SHIFTER))).in_turn();
        wholes[i] = wholes[i].low_bits_as_exponent();
    }
    for degree in 1..POLYNOMIAL.len() {
        for i in 0..N {
            fractions[i] = fractions[i].mul_add(powers[i], V::splat(POLYNOMIAL[degree])).in_turn();
        }
    }
    (fractions, wholes)
}

#[inline(always)]
fn shuffle<V: Vector>(square: [V; LANES]) -> [V; LANES] {
    let mut shuffled = square;
    for row in 0..LANES / 2 {
        [shuffled[2 * row], shuffled[2 * row + 1]] = square[row].zip(square[row + LANES / 2]);
    }
    shuffled
}

/// The sum of `a[i] * b[i]`: fused along each lane, then by the tree of [`Vector::sum`].
#[inline(always)]
pub fn dot<V: Vector>(a: &[f32], b: &[f32]) -> f32 {
    let (mut sum, b) = (V::splat(0.0), &b[..a.len()]);
    for_lanes!(a.len(), |at| {
        sum = V::read(a, at).mul_add(V::read(b, at), sum);
    });
    sum.sum()
}

/// `sum[i] += factor * row[i]`, fused.
#[inline(always)]
pub fn add_scaled<V: Vector>(sum: &mut [f32], factor: f32, row: &[f32]) {
    let row = &row[..sum.len()];
    for_lanes!(sum.len(), |at| {
        V::read(row, at).mul_add(V::splat(factor), V::read(sum, at)).write(sum, at);
    });
}

/// `scaled[i] = row[i] * factor`.
#[inline(always)]
pub fn scale<V: Vector>(row: &[f32], factor: f32, scaled: &mut [f32]) {
    let scaled = &mut scaled[..row.len()];
    for_lanes!(row.len(), |at| {
        (V::read(row, at) * V::splat(factor)).write(scaled, at);
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Path, dispatch};

    #[inline(always)]
    fn exp2_and_sigmoid<V: Vector>(value: f32) -> [f32; 2] {
        [V::splat(value).exp2().largest(), V::splat(value).sigmoid().largest()]
    }

    /// The bits of every operation that a path defines for itself.
    #[inline(always)]
    fn all_operations<V: Vector>([a, b, c]: &[[f32; LANES]; 3], count: usize) -> Vec<u32> {
        let (bytes, [a, b, c]) =
            (bytemuck::cast::<_, [[u8; LANES]; 4]>(*a)[0], [V::load(a), V::load(b), V::load(c)]);
        let ([zipped, rest], [high, low], mut low_bytes) = (a.zip(b), a.split_high_halves(), [0; LANES]);
        let (square, small) = (
            [a, b, c, a - b, b - c, c - a, a + b, b + c, a * b, c, b, a, zipped, rest, high, a * c],
            f32::from_bits(0x3f01_0720),
        );
        a.store_low_bytes(&mut low_bytes);
        let vectors = [
            [
                a / b,
                a.mul_add(b, c),
                a.max(b),
                a.min(b),
                a.if_greater(b, c, a),
                a.first_or(count, b),
                (a * a).sqrt(),
            ],
            [
                a.low_bits_as_exponent(),
                a.round_factor(),
                a.swap_neighbours(),
                a.sum_and_difference_of_halves(),
                low,
                rest,
                zipped,
            ],
            [
                a.words_across(b),
                a.words_along(b),
                high.join_high_halves(b),
                a.add_word_products(b, c),
                a.add_words(b),
                a.add_bytes(b),
                a.opaque(),
            ],
            [
                a.add_integers(b),
                a.negate_integers(),
                a.multiply_integers(b),
                a.rotate_bits(),
                a.or_difference(b, c),
                a.integers_as_floats(),
                a.nearest_integers(),
            ],
            [
                V::splat(small).byte_products(a),
                a.byte_products(V::splat(small)),
                V::load_bytes(&bytes),
                (a * a).max_magnitude(b),
                a.larger_magnitude(b),
                V::load_bytes(&low_bytes),
                high,
            ],
            [
                V::sums::<true>(&square),
                V::sums::<false>(&square),
                V::largest_of_each(&square),
                V::transpose(square)[count % LANES],
                V::splat(a.sum()),
                V::splat(a.largest()),
                a * b,
            ],
        ];
        let mut bits = vec![a.largest_bits(), a.sign_bits().into(), a.sum_of_integers()];
        for vector in vectors.as_flattened() {
            let mut line = [0.0; LANES];
            vector.store(&mut line);
            a.write(&mut line[..count.min(LANES) / 4], 0);
            bits.extend(line.map(f32::to_bits));
        }
        bits
    }

    #[test]
    fn every_path_has_the_bits_of_the_portable_one() {
        for seed in 0..200 {
            let random = crate::Random::new(seed, "lanes");
            // Sizes from 2^-61 to 2^37, so that no result is a NaN.
            let value = |at: usize| {
                random.normal(at as u64) * crate::power_of_two(seed as i16 % 96 - 60) + f32::MIN_POSITIVE
            };
            let values = [0, 1, 2].map(|line| std::array::from_fn(|lane| value(line * LANES + lane)));
            let on = |path| dispatch!(path, all_operations(&values, seed as usize % 19));
            assert!(Path::available().into_iter().all(|path| on(path) == on(Path::PORTABLE)), "{seed}");
        }
    }

    #[test]
    fn exp2_and_sigmoid_are_accurate_and_keep_nan() {
        for path in Path::available() {
            for value in (-40_000..40_000).map(|step| step as f32 / 997.0) {
                let [exp2, sigmoid] = dispatch!(path, exp2_and_sigmoid(value)).map(f64::from);
                let value = f64::from(value);
                assert!((exp2 / value.exp2() - 1.0).abs() < 3e-7, "{path} {value}");
                assert!((sigmoid * (1.0 + (-value).exp()) - 1.0).abs() < 3e-6, "{path} {value}");
            }
            assert!(dispatch!(path, exp2_and_sigmoid(f32::NAN)).iter().all(|value| value.is_nan()));
            assert_eq!(dispatch!(path, exp2_and_sigmoid(f32::INFINITY))[1], 1.0);
        }
    }
}
