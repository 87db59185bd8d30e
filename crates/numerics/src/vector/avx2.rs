//! [`Vector`] in two AVX2 registers.
//!
//! Safety of every block here: only [`crate::dispatch!`] names this type, after it has found AVX2 and FMA.
//! Loads and stores touch the array that they are given or, masked, the slice's own length.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Sub};

use super::{ADD, ADD_INTEGERS, Join, LANES, LARGER_BITS, LEAST_FACTOR_BITS, Vector};

#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Avx2(pub(crate) __m256, pub(crate) __m256);

impl Avx2 {
    #[inline(always)]
    fn bits(self) -> [__m256i; 2] {
        unsafe { [_mm256_castps_si256(self.0), _mm256_castps_si256(self.1)] }
    }

    #[inline(always)]
    fn of_bits(low: __m256i, high: __m256i) -> Self {
        unsafe { Self(_mm256_castsi256_ps(low), _mm256_castsi256_ps(high)) }
    }
}

/// All ones in the first `count` lanes.
#[inline(always)]
fn first(count: usize) -> [__m256i; 2] {
    unsafe {
        let count = _mm256_set1_epi32(count.min(LANES) as i32);
        [
            _mm256_cmpgt_epi32(count, _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7)),
            _mm256_cmpgt_epi32(count, _mm256_setr_epi32(8, 9, 10, 11, 12, 13, 14, 15)),
        ]
    }
}

#[inline(always)]
fn low_bits_as_exponent(half: __m256) -> __m256 {
    unsafe { _mm256_castsi256_ps(_mm256_slli_epi32::<23>(_mm256_castps_si256(half))) }
}

#[inline(always)]
fn round_factor(half: __m256) -> __m256 {
    unsafe {
        let bits = _mm256_castps_si256(half);
        let odd = _mm256_and_si256(_mm256_srli_epi32::<16>(bits), _mm256_set1_epi32(1));
        let raised = _mm256_add_epi32(_mm256_add_epi32(bits, _mm256_set1_epi32(0x7fff)), odd);
        let size = _mm256_and_si256(raised, _mm256_set1_epi32(i32::MAX));
        let tiny = _mm256_cmpgt_epi32(_mm256_set1_epi32(LEAST_FACTOR_BITS as i32), size);
        _mm256_castsi256_ps(_mm256_andnot_si256(tiny, _mm256_and_si256(raised, _mm256_set1_epi32(!0xffff))))
    }
}

#[inline(always)]
fn zip(a: __m256, b: __m256) -> Avx2 {
    unsafe {
        let (low, high) = (_mm256_unpacklo_ps(a, b), _mm256_unpackhi_ps(a, b));
        Avx2(_mm256_permute2f128_ps::<0x20>(low, high), _mm256_permute2f128_ps::<0x31>(low, high))
    }
}

#[inline(always)]
fn words_across(low: __m256, high: __m256) -> __m256 {
    unsafe {
        let high = _mm256_slli_epi32::<16>(_mm256_castps_si256(high));
        _mm256_castsi256_ps(_mm256_blend_epi16::<0xaa>(_mm256_castps_si256(low), high))
    }
}

#[inline(always)]
fn words_along(Avx2(first, second): Avx2) -> __m256 {
    unsafe {
        let low_bits = _mm256_set1_epi32(0xffff);
        let packed = _mm256_packus_epi32(
            _mm256_and_si256(_mm256_castps_si256(first), low_bits),
            _mm256_and_si256(_mm256_castps_si256(second), low_bits),
        );
        _mm256_castsi256_ps(_mm256_permute4x64_epi64::<0b11_01_10_00>(packed))
    }
}

#[inline(always)]
fn join<const JOIN: Join>(a: __m256, b: __m256) -> __m256 {
    unsafe {
        match JOIN {
            ADD_INTEGERS => {
                _mm256_castsi256_ps(_mm256_add_epi32(_mm256_castps_si256(a), _mm256_castps_si256(b)))
            }
            LARGER_BITS => {
                _mm256_castsi256_ps(_mm256_max_epu32(_mm256_castps_si256(a), _mm256_castps_si256(b)))
            }
            ADD => _mm256_add_ps(a, b),
            _ => _mm256_max_ps(a, b),
        }
    }
}

#[inline(always)]
fn join_eight<const JOIN: Join>(rows: &[Avx2]) -> __m256 {
    unsafe {
        let mut fours = [_mm256_setzero_ps(); 4];
        for (row, four) in fours.iter_mut().enumerate() {
            let (a, b) =
                (join::<JOIN>(rows[row].0, rows[row].1), join::<JOIN>(rows[row + 4].0, rows[row + 4].1));
            *four = join::<JOIN>(_mm256_blend_ps::<0xf0>(a, b), _mm256_permute2f128_ps::<0x21>(a, b));
        }
        let [a, b, c, d] = fours;
        let first = join::<JOIN>(_mm256_shuffle_ps::<0x44>(a, b), _mm256_shuffle_ps::<0xee>(a, b));
        let second = join::<JOIN>(_mm256_shuffle_ps::<0x44>(c, d), _mm256_shuffle_ps::<0xee>(c, d));
        join::<JOIN>(_mm256_shuffle_ps::<0x88>(first, second), _mm256_shuffle_ps::<0xdd>(first, second))
    }
}

/// Transposes one register of each of eight rows.
#[inline(always)]
fn transpose_quarter<const HIGH: bool>(rows: &[Avx2]) -> [__m256; 8] {
    unsafe {
        let (mut fours, mut columns) = ([_mm256_setzero_ps(); 8], [_mm256_setzero_ps(); 8]);
        for first in [0, 4] {
            let [a, b, c, d] = [rows[first], rows[first + 1], rows[first + 2], rows[first + 3]];
            let [a, b, c, d] = if HIGH { [a.1, b.1, c.1, d.1] } else { [a.0, b.0, c.0, d.0] };
            let low = [_mm256_unpacklo_ps(a, c), _mm256_unpacklo_ps(b, d)];
            let high = [_mm256_unpackhi_ps(a, c), _mm256_unpackhi_ps(b, d)];
            for (at, [even, odd]) in [(first, low), (first + 2, high)] {
                (fours[at], fours[at + 1]) = (_mm256_unpacklo_ps(even, odd), _mm256_unpackhi_ps(even, odd));
            }
        }
        for column in 0..4 {
            columns[column] = _mm256_permute2f128_ps::<0x20>(fours[column], fours[column + 4]);
            columns[column + 4] = _mm256_permute2f128_ps::<0x31>(fours[column], fours[column + 4]);
        }
        columns
    }
}

macro_rules! reduce {
    ($vector:expr, $join_eight:ident, $join_four:ident) => {
        unsafe {
            let eight = $join_eight($vector.0, $vector.1);
            let four = $join_four(_mm256_castps256_ps128(eight), _mm256_extractf128_ps::<1>(eight));
            let two = $join_four(four, _mm_movehl_ps(four, four));
            _mm_cvtss_f32($join_four(two, _mm_movehdup_ps(two)))
        }
    };
}

#[inline]
#[target_feature(enable = "avx2")]
fn opaque(mut value: __m256) -> __m256 {
    unsafe { std::arch::asm!("/* {} */", inout(ymm_reg) value, options(nostack, preserves_flags)) };
    value
}

#[inline]
#[target_feature(enable = "avx2")]
fn in_turn(mut value: __m256) -> __m256 {
    unsafe { std::arch::asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

macro_rules! operator {
    ($name:ident, $method:ident, $intrinsic:ident) => {
        impl $name for Avx2 {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                unsafe { Self($intrinsic(self.0, other.0), $intrinsic(self.1, other.1)) }
            }
        }
    };
}
operator!(Add, add, _mm256_add_ps);
operator!(Sub, sub, _mm256_sub_ps);
operator!(Mul, mul, _mm256_mul_ps);
operator!(Div, div, _mm256_div_ps);

impl Vector for Avx2 {
    const MANY_REGISTERS: bool = false;

    #[inline(always)]
    fn splat(value: f32) -> Self {
        unsafe { Self(_mm256_set1_ps(value), _mm256_set1_ps(value)) }
    }

    #[inline(always)]
    fn load(values: &[f32; LANES]) -> Self {
        unsafe { Self(_mm256_loadu_ps(values.as_ptr()), _mm256_loadu_ps(values[8..].as_ptr())) }
    }

    #[inline(always)]
    fn store(self, values: &mut [f32; LANES]) {
        unsafe {
            _mm256_storeu_ps(values.as_mut_ptr(), self.0);
            _mm256_storeu_ps(values[8..].as_mut_ptr(), self.1);
        }
    }

    #[inline(always)]
    fn load_partial(values: &[f32]) -> Self {
        unsafe {
            let ([low, high], start) = (first(values.len()), values.as_ptr());
            Self(_mm256_maskload_ps(start, low), _mm256_maskload_ps(start.wrapping_add(8), high))
        }
    }

    #[inline(always)]
    fn store_partial(self, values: &mut [f32]) {
        unsafe {
            let ([low, high], start) = (first(values.len()), values.as_mut_ptr());
            _mm256_maskstore_ps(start, low, self.0);
            _mm256_maskstore_ps(start.wrapping_add(8), high, self.1);
        }
    }

    #[inline(always)]
    fn mul_add(self, factor: Self, addend: Self) -> Self {
        unsafe {
            Self(_mm256_fmadd_ps(self.0, factor.0, addend.0), _mm256_fmadd_ps(self.1, factor.1, addend.1))
        }
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        unsafe { Self(_mm256_max_ps(self.0, other.0), _mm256_max_ps(self.1, other.1)) }
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        unsafe { Self(_mm256_min_ps(self.0, other.0), _mm256_min_ps(self.1, other.1)) }
    }

    #[inline(always)]
    fn if_greater(self, other: Self, yes: Self, no: Self) -> Self {
        unsafe {
            Self(
                _mm256_blendv_ps(no.0, yes.0, _mm256_cmp_ps::<_CMP_GT_OQ>(self.0, other.0)),
                _mm256_blendv_ps(no.1, yes.1, _mm256_cmp_ps::<_CMP_GT_OQ>(self.1, other.1)),
            )
        }
    }

    #[inline(always)]
    fn first_or(self, count: usize, other: Self) -> Self {
        unsafe {
            let [low, high] = first(count);
            Self(
                _mm256_blendv_ps(other.0, self.0, _mm256_castsi256_ps(low)),
                _mm256_blendv_ps(other.1, self.1, _mm256_castsi256_ps(high)),
            )
        }
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        reduce!(self, _mm256_add_ps, _mm_add_ps)
    }

    #[inline(always)]
    fn largest(self) -> f32 {
        reduce!(self, _mm256_max_ps, _mm_max_ps)
    }

    #[inline(always)]
    fn low_bits_as_exponent(self) -> Self {
        Self(low_bits_as_exponent(self.0), low_bits_as_exponent(self.1))
    }

    #[inline(always)]
    fn round_factor(self) -> Self {
        Self(round_factor(self.0), round_factor(self.1))
    }

    #[inline(always)]
    fn zip(self, other: Self) -> [Self; 2] {
        [zip(self.0, other.0), zip(self.1, other.1)]
    }

    #[inline(always)]
    fn swap_neighbours(self) -> Self {
        unsafe { Self(_mm256_permute_ps::<0xb1>(self.0), _mm256_permute_ps::<0xb1>(self.1)) }
    }

    #[inline(always)]
    fn sum_and_difference_of_halves(self) -> Self {
        unsafe { Self(_mm256_add_ps(self.0, self.1), _mm256_sub_ps(self.0, self.1)) }
    }

    #[inline(always)]
    fn byte_products(self, signed: Self) -> Self {
        let (a, b) = (self.bits(), signed.bits());
        unsafe { Self::of_bits(_mm256_maddubs_epi16(a[0], b[0]), _mm256_maddubs_epi16(a[1], b[1])) }
    }

    #[inline(always)]
    fn sqrt(self) -> Self {
        unsafe { Self(_mm256_sqrt_ps(self.0), _mm256_sqrt_ps(self.1)) }
    }

    #[inline(always)]
    fn words_across(self, high: Self) -> Self {
        Self(words_across(self.0, high.0), words_across(self.1, high.1))
    }

    #[inline(always)]
    fn words_along(self, next: Self) -> Self {
        Self(words_along(self), words_along(next))
    }

    #[inline(always)]
    fn join_high_halves(self, other: Self) -> Self {
        let (a, b) = (self.bits(), other.bits());
        unsafe {
            Self::of_bits(
                _mm256_or_si256(a[0], _mm256_srli_epi32::<16>(b[0])),
                _mm256_or_si256(a[1], _mm256_srli_epi32::<16>(b[1])),
            )
        }
    }

    #[inline(always)]
    fn split_high_halves(self) -> [Self; 2] {
        unsafe {
            let ([a, b], high) = (self.bits(), _mm256_set1_epi32(!0xffff));
            [
                Self::of_bits(_mm256_and_si256(a, high), _mm256_and_si256(b, high)),
                Self::of_bits(_mm256_slli_epi32::<16>(a), _mm256_slli_epi32::<16>(b)),
            ]
        }
    }

    #[inline(always)]
    fn add_word_products(self, a: Self, b: Self) -> Self {
        let (a, b) = (a.bits(), b.bits());
        self.add_integers(unsafe {
            Self::of_bits(_mm256_madd_epi16(a[0], b[0]), _mm256_madd_epi16(a[1], b[1]))
        })
    }

    #[inline(always)]
    fn add_integers(self, other: Self) -> Self {
        Self(join::<ADD_INTEGERS>(self.0, other.0), join::<ADD_INTEGERS>(self.1, other.1))
    }

    #[inline(always)]
    fn multiply_integers(self, other: Self) -> Self {
        let (a, b) = (self.bits(), other.bits());
        unsafe { Self::of_bits(_mm256_mullo_epi32(a[0], b[0]), _mm256_mullo_epi32(a[1], b[1])) }
    }

    #[inline(always)]
    fn add_words(self, other: Self) -> Self {
        let (a, b) = (self.bits(), other.bits());
        unsafe { Self::of_bits(_mm256_add_epi16(a[0], b[0]), _mm256_add_epi16(a[1], b[1])) }
    }

    #[inline(always)]
    fn add_bytes(self, other: Self) -> Self {
        let (a, b) = (self.bits(), other.bits());
        unsafe { Self::of_bits(_mm256_add_epi8(a[0], b[0]), _mm256_add_epi8(a[1], b[1])) }
    }

    #[inline(always)]
    fn or_difference(self, a: Self, b: Self) -> Self {
        unsafe {
            Self(_mm256_or_ps(self.0, _mm256_xor_ps(a.0, b.0)), _mm256_or_ps(self.1, _mm256_xor_ps(a.1, b.1)))
        }
    }

    #[inline(always)]
    fn opaque(self) -> Self {
        unsafe { Self(opaque(self.0), opaque(self.1)) }
    }

    #[inline(always)]
    fn in_turn(self) -> Self {
        unsafe { Self(in_turn(self.0), in_turn(self.1)) }
    }

    #[inline(always)]
    fn rotate_bits(self) -> Self {
        let [low, high] = self.bits();
        unsafe {
            Self::of_bits(
                _mm256_or_si256(_mm256_slli_epi32::<7>(low), _mm256_srli_epi32::<25>(low)),
                _mm256_or_si256(_mm256_slli_epi32::<7>(high), _mm256_srli_epi32::<25>(high)),
            )
        }
    }

    #[inline(always)]
    fn negate_integers(self) -> Self {
        let ([low, high], [zero, _]) = (self.bits(), Self::splat(0.0).bits());
        unsafe { Self::of_bits(_mm256_sub_epi32(zero, low), _mm256_sub_epi32(zero, high)) }
    }

    #[inline(always)]
    fn load_bytes(bytes: &[u8; LANES]) -> Self {
        unsafe {
            let low = _mm256_cvtepi8_epi32(_mm_loadl_epi64(bytes.as_ptr().cast()));
            let high = _mm256_cvtepi8_epi32(_mm_loadl_epi64(bytes[8..].as_ptr().cast()));
            Self::of_bits(low, high).integers_as_floats()
        }
    }

    #[inline(always)]
    fn store_low_bytes(self, bytes: &mut [u8; LANES]) {
        unsafe {
            // Each half of a register gathers its four bytes, and one permutation puts those in order.
            let ([low, high], gathered) = (self.bits(), _mm256_set1_epi32(0x0c08_0400));
            let both = _mm256_blend_epi32::<0xaa>(
                _mm256_shuffle_epi8(low, gathered),
                _mm256_shuffle_epi8(high, gathered),
            );
            let ordered = _mm256_permutevar8x32_epi32(both, _mm256_setr_epi32(0, 4, 1, 5, 0, 4, 1, 5));
            _mm_storeu_si128(bytes.as_mut_ptr().cast(), _mm256_castsi256_si128(ordered));
        }
    }

    #[inline(always)]
    fn largest_bits(self) -> u32 {
        let [low, high] = self.bits();
        unsafe {
            let eight = _mm256_max_epu32(low, high);
            let four = _mm_max_epu32(_mm256_castsi256_si128(eight), _mm256_extracti128_si256::<1>(eight));
            let two = _mm_max_epu32(four, _mm_shuffle_epi32::<0x4e>(four));
            _mm_cvtsi128_si32(_mm_max_epu32(two, _mm_shuffle_epi32::<0xb1>(two))) as u32
        }
    }

    #[inline(always)]
    fn sign_bits(self) -> u16 {
        unsafe { (_mm256_movemask_ps(self.0) | _mm256_movemask_ps(self.1) << 8) as u16 }
    }

    #[inline(always)]
    fn nearest_integers(self) -> Self {
        unsafe { Self::of_bits(_mm256_cvtps_epi32(self.0), _mm256_cvtps_epi32(self.1)) }
    }

    #[inline(always)]
    fn max_magnitude(self, other: Self) -> Self {
        let (a, b) = (self.bits(), other.bits());
        unsafe {
            let size = _mm256_set1_epi32(i32::MAX);
            Self::of_bits(
                _mm256_max_epu32(a[0], _mm256_and_si256(b[0], size)),
                _mm256_max_epu32(a[1], _mm256_and_si256(b[1], size)),
            )
        }
    }

    #[inline(always)]
    fn integers_as_floats(self) -> Self {
        let [low, high] = self.bits();
        unsafe { Self(_mm256_cvtepi32_ps(low), _mm256_cvtepi32_ps(high)) }
    }

    /// By quarters, in 96 shuffles instead of 256.
    #[inline(always)]
    fn transpose(rows: [Self; LANES]) -> [Self; LANES] {
        let mut columns = rows;
        let left = [transpose_quarter::<false>(&rows[..8]), transpose_quarter::<false>(&rows[8..])];
        let right = [transpose_quarter::<true>(&rows[..8]), transpose_quarter::<true>(&rows[8..])];
        for column in 0..8 {
            columns[column] = Self(left[0][column], left[1][column]);
            columns[column + 8] = Self(right[0][column], right[1][column]);
        }
        columns
    }

    #[inline(always)]
    fn join_each<const JOIN: Join>(rows: &[Self; LANES]) -> Self {
        Self(join_eight::<JOIN>(&rows[..8]), join_eight::<JOIN>(&rows[8..]))
    }
}
