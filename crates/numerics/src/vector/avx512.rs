//! [`Vector`] in one AVX-512 register.
//!
//! Safety of every block here: only [`crate::dispatch!`] names this type, after it has found AVX-512.
//! Loads and stores touch the array that they are given or, masked, the slice's own length.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Sub};

use super::avx2::Avx2;
use super::{LANES, LEAST_FACTOR_BITS, Vector};

#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Avx512(pub(crate) __m512);

impl Avx512 {
    #[inline(always)]
    fn bits(self) -> __m512i {
        unsafe { _mm512_castps_si512(self.0) }
    }

    #[inline(always)]
    fn of_bits(bits: __m512i) -> Self {
        unsafe { Self(_mm512_castsi512_ps(bits)) }
    }

    /// The halves of words are numbered through `self` and then `other`.
    #[inline(always)]
    fn pick_halves(self, other: Self, numbers: &[i16; 2 * LANES]) -> Self {
        unsafe {
            Self::of_bits(_mm512_permutex2var_epi16(
                self.bits(),
                _mm512_loadu_epi16(numbers.as_ptr()),
                other.bits(),
            ))
        }
    }

    #[inline(always)]
    fn halves(self) -> Avx2 {
        unsafe { Avx2(_mm512_castps512_ps256(self.0), _mm512_extractf32x8_ps::<1>(self.0)) }
    }
}

#[inline(always)]
fn first(count: usize) -> __mmask16 {
    ((1u32 << count.min(LANES)) - 1) as __mmask16
}

#[inline]
#[target_feature(enable = "avx512f")]
fn opaque(mut value: __m512) -> __m512 {
    unsafe { std::arch::asm!("/* {} */", inout(zmm_reg) value, options(nostack, preserves_flags)) };
    value
}

/// In assembly, since the compiler would turn it into a permutation of halves, which takes Intel three operations.
#[inline]
#[target_feature(enable = "avx512bw")]
fn words_across(mut low: __m512, high: __m512) -> __m512 {
    let low_bytes = _mm512_set4_epi32(0x0d0c_0000, 0x0908_0000, 0x0504_0000, 0x0100_0000);
    unsafe {
        std::arch::asm!(
            "vpshufb {} {{{}}}, {}, {}",
            inout(zmm_reg) low, in(kreg) 0xcccc_cccc_cccc_cccc_u64, in(zmm_reg) high, in(zmm_reg) low_bytes,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    low
}

#[inline]
#[target_feature(enable = "avx512f")]
fn in_turn(mut value: __m512) -> __m512 {
    unsafe { std::arch::asm!("/* {} */", inout(zmm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}

macro_rules! operator {
    ($name:ident, $method:ident, $intrinsic:ident) => {
        impl $name for Avx512 {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                unsafe { Self($intrinsic(self.0, other.0)) }
            }
        }
    };
}
operator!(Add, add, _mm512_add_ps);
operator!(Sub, sub, _mm512_sub_ps);
operator!(Mul, mul, _mm512_mul_ps);
operator!(Div, div, _mm512_div_ps);

impl Vector for Avx512 {
    const MANY_REGISTERS: bool = true;

    #[inline(always)]
    fn splat(value: f32) -> Self {
        unsafe { Self(_mm512_set1_ps(value)) }
    }

    #[inline(always)]
    fn load(values: &[f32; LANES]) -> Self {
        unsafe { Self(_mm512_loadu_ps(values.as_ptr())) }
    }

    #[inline(always)]
    fn store(self, values: &mut [f32; LANES]) {
        unsafe { _mm512_storeu_ps(values.as_mut_ptr(), self.0) }
    }

    #[inline(always)]
    fn load_partial(values: &[f32]) -> Self {
        unsafe { Self(_mm512_maskz_loadu_ps(first(values.len()), values.as_ptr())) }
    }

    #[inline(always)]
    fn store_partial(self, values: &mut [f32]) {
        unsafe { _mm512_mask_storeu_ps(values.as_mut_ptr(), first(values.len()), self.0) }
    }

    #[inline(always)]
    fn mul_add(self, factor: Self, addend: Self) -> Self {
        unsafe { Self(_mm512_fmadd_ps(self.0, factor.0, addend.0)) }
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        unsafe { Self(_mm512_max_ps(self.0, other.0)) }
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        unsafe { Self(_mm512_min_ps(self.0, other.0)) }
    }

    #[inline(always)]
    fn if_greater(self, other: Self, yes: Self, no: Self) -> Self {
        unsafe { Self(_mm512_mask_blend_ps(_mm512_cmp_ps_mask::<_CMP_GT_OQ>(self.0, other.0), no.0, yes.0)) }
    }

    #[inline(always)]
    fn first_or(self, count: usize, other: Self) -> Self {
        unsafe { Self(_mm512_mask_blend_ps(first(count), other.0, self.0)) }
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        self.halves().sum()
    }

    #[inline(always)]
    fn largest(self) -> f32 {
        self.halves().largest()
    }

    #[inline(always)]
    fn low_bits_as_exponent(self) -> Self {
        unsafe { Self(_mm512_castsi512_ps(_mm512_slli_epi32::<23>(_mm512_castps_si512(self.0)))) }
    }

    #[inline(always)]
    fn round_factor(self) -> Self {
        unsafe {
            let bits = _mm512_castps_si512(self.0);
            let odd = _mm512_test_epi32_mask(bits, _mm512_set1_epi32(1 << 16));
            let below_half = _mm512_add_epi32(bits, _mm512_set1_epi32(0x7fff));
            let raised = _mm512_mask_add_epi32(below_half, odd, bits, _mm512_set1_epi32(0x8000));
            let size = _mm512_and_si512(raised, _mm512_set1_epi32(i32::MAX));
            let kept = _mm512_cmpge_epi32_mask(size, _mm512_set1_epi32(LEAST_FACTOR_BITS as i32));
            Self(_mm512_castsi512_ps(_mm512_maskz_and_epi32(kept, raised, _mm512_set1_epi32(!0xffff))))
        }
    }

    #[inline(always)]
    fn zip(self, other: Self) -> [Self; 2] {
        unsafe {
            let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
            let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
            [
                Self(_mm512_permutex2var_ps(self.0, low, other.0)),
                Self(_mm512_permutex2var_ps(self.0, high, other.0)),
            ]
        }
    }

    #[inline(always)]
    fn swap_neighbours(self) -> Self {
        unsafe { Self(_mm512_permute_ps::<0xb1>(self.0)) }
    }

    #[inline(always)]
    fn sum_and_difference_of_halves(self) -> Self {
        let swapped = unsafe { Self(_mm512_shuffle_f32x4::<0x4e>(self.0, self.0)) };
        self.mul_add(Self::splat(1.0).first_or(LANES / 2, Self::splat(-1.0)), swapped)
    }

    #[inline(always)]
    fn byte_products(self, signed: Self) -> Self {
        unsafe { Self::of_bits(_mm512_maddubs_epi16(self.bits(), signed.bits())) }
    }

    #[inline(always)]
    fn sqrt(self) -> Self {
        unsafe { Self(_mm512_sqrt_ps(self.0)) }
    }

    #[inline(always)]
    fn words_across(self, high: Self) -> Self {
        unsafe { Self(words_across(self.0, high.0)) }
    }

    #[inline(always)]
    fn words_along(self, next: Self) -> Self {
        // A call of `from_fn` here is not always inlined, and then makes packing ten times as slow.
        const LOW_HALVES: [i16; 2 * LANES] = {
            let (mut halves, mut lane) = ([0; 2 * LANES], 0);
            while lane < halves.len() {
                halves[lane] = 2 * lane as i16;
                lane += 1;
            }
            halves
        };
        self.pick_halves(next, &LOW_HALVES)
    }

    #[inline(always)]
    fn join_high_halves(self, other: Self) -> Self {
        unsafe { Self::of_bits(_mm512_or_si512(self.bits(), _mm512_srli_epi32::<16>(other.bits()))) }
    }

    #[inline(always)]
    fn split_high_halves(self) -> [Self; 2] {
        unsafe {
            [
                Self::of_bits(_mm512_and_si512(self.bits(), _mm512_set1_epi32(!0xffff))),
                Self::of_bits(_mm512_slli_epi32::<16>(self.bits())),
            ]
        }
    }

    #[inline(always)]
    fn add_word_products(self, a: Self, b: Self) -> Self {
        unsafe { Self::of_bits(_mm512_add_epi32(self.bits(), _mm512_madd_epi16(a.bits(), b.bits()))) }
    }

    #[inline(always)]
    fn load_bytes(bytes: &[u8; LANES]) -> Self {
        unsafe {
            Self::of_bits(_mm512_cvtepi8_epi32(_mm_loadu_si128(bytes.as_ptr().cast()))).integers_as_floats()
        }
    }

    #[inline(always)]
    fn store_low_bytes(self, bytes: &mut [u8; LANES]) {
        unsafe { _mm_storeu_si128(bytes.as_mut_ptr().cast(), _mm512_cvtepi32_epi8(self.bits())) }
    }

    #[inline(always)]
    fn largest_bits(self) -> u32 {
        self.halves().largest_bits()
    }

    #[inline(always)]
    fn is_clear(self) -> bool {
        unsafe { _mm512_test_epi32_mask(self.bits(), self.bits()) == 0 }
    }

    #[inline(always)]
    fn sign_bits(self) -> u16 {
        unsafe { _mm512_movepi32_mask(self.bits()) }
    }

    #[inline(always)]
    fn nearest_integers(self) -> Self {
        unsafe { Self::of_bits(_mm512_cvtps_epi32(self.0)) }
    }

    #[inline(always)]
    fn max_magnitude(self, other: Self) -> Self {
        unsafe { Self::of_bits(_mm512_max_epu32(self.bits(), Self(_mm512_abs_ps(other.0)).bits())) }
    }

    #[inline(always)]
    fn integers_as_floats(self) -> Self {
        unsafe { Self(_mm512_cvtepi32_ps(self.bits())) }
    }

    #[inline(always)]
    fn add_integers(self, other: Self) -> Self {
        unsafe { Self::of_bits(_mm512_add_epi32(self.bits(), other.bits())) }
    }

    #[inline(always)]
    fn multiply_integers(self, other: Self) -> Self {
        unsafe { Self::of_bits(_mm512_mullo_epi32(self.bits(), other.bits())) }
    }

    #[inline(always)]
    fn add_words(self, other: Self) -> Self {
        unsafe { Self::of_bits(_mm512_add_epi16(self.bits(), other.bits())) }
    }

    #[inline(always)]
    fn add_bytes(self, other: Self) -> Self {
        unsafe { Self::of_bits(_mm512_add_epi8(self.bits(), other.bits())) }
    }

    #[inline(always)]
    fn larger_magnitude(self, other: Self) -> Self {
        unsafe { Self(_mm512_range_ps::<0b1011>(self.0, other.0)) }
    }

    #[inline(always)]
    fn or_difference(self, a: Self, b: Self) -> Self {
        unsafe { Self::of_bits(_mm512_ternarylogic_epi32::<0xf6>(self.bits(), a.bits(), b.bits())) }
    }

    #[inline(always)]
    fn opaque(self) -> Self {
        unsafe { Self(opaque(self.0)) }
    }

    #[inline(always)]
    fn in_turn(self) -> Self {
        unsafe { Self(in_turn(self.0)) }
    }

    #[inline(always)]
    fn rotate_bits(self) -> Self {
        unsafe { Self::of_bits(_mm512_rol_epi32::<7>(self.bits())) }
    }

    #[inline(always)]
    fn negate_integers(self) -> Self {
        unsafe { Self::of_bits(_mm512_sub_epi32(_mm512_setzero_si512(), self.bits())) }
    }
}
