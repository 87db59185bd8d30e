//! How factors are held: as `f32`, or as pairs of bfloat16 that are neighbours along k.
//!
//! Either way the unit is a 32-bit *word*, kept in an `f32` that only [`Format::add_products`] interprets.

use std::marker::PhantomData;

use super::Rounding;
use crate::{LANES, Vector};

/// Neighbouring values of a row that are packed together.
pub(super) const RUN: usize = 2 * LANES;

pub(super) trait Format: Copy {
    type V: Vector;
    /// A run as words, with k along it.
    type Words: Copy + AsRef<[Self::V]>;
    const VALUES_PER_WORD: usize;

    fn round(self, values: [Self::V; 2]) -> Self::Words;
    /// Two rows as words with k from one to the other: one row of 32 words, or two.
    fn across(rows: [Self::Words; 2]) -> impl AsRef<[[Self::V; 2]]>;
    /// Adds to each lane the product, or the two products, of its words.
    fn add_products(sum: Self::V, a: Self::V, b: Self::V) -> Self::V;

    /// The run from `at` on, with zeros past the row's end.
    #[inline(always)]
    fn read(self, row: &[f32], at: usize) -> Self::Words {
        self.round(match row.get(at..at + RUN) {
            Some(run) => [Self::V::read(run, 0), Self::V::read(run, LANES)],
            None => [Self::V::read(row, at), Self::V::read(row, at + LANES)],
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Single<V>(Rounding, PhantomData<V>);

#[inline(always)]
pub(super) fn single<V: Vector>(rounding: Rounding, kernel: impl FnOnce(Single<V>) -> bool) -> bool {
    kernel(Single(rounding, PhantomData))
}

impl<V: Vector> Format for Single<V> {
    type V = V;
    type Words = [V; 2];
    const VALUES_PER_WORD: usize = 1;

    #[inline(always)]
    fn round(self, [low, high]: [V; 2]) -> [V; 2] {
        match self.0 {
            Rounding::Bf16 => [low.round_factor(), high.round_factor()],
            _ => [low, high],
        }
    }

    #[inline(always)]
    fn across(rows: [[V; 2]; 2]) -> impl AsRef<[[V; 2]]> {
        rows
    }

    #[inline(always)]
    fn add_products(sum: V, a: V, b: V) -> V {
        a.mul_add(b, sum)
    }
}

/// Safety of every block here: only `with_format!` makes a `Paired`, on the path that has AVX-512 BF16. The
/// transmutes are between 512-bit vectors.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, clippy::undocumented_unsafe_blocks)]
pub(super) mod paired {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::Format;
    use crate::vector::LEAST_FACTOR_BITS;
    use crate::vector::avx512::Avx512;

    #[derive(Clone, Copy)]
    pub struct Paired;

    impl Format for Paired {
        type V = Avx512;
        type Words = [Avx512; 1];
        const VALUES_PER_WORD: usize = 2;

        /// As [`crate::Vector::round_factor`] does it.
        #[inline(always)]
        fn round(self, [low, high]: [Avx512; 2]) -> [Avx512; 1] {
            unsafe {
                let rounded = transmute::<__m512bh, __m512i>(_mm512_cvtne2ps_pbh(high.0, low.0));
                let size = _mm512_and_si512(rounded, _mm512_set1_epi16(i16::MAX));
                let kept = _mm512_cmpge_epi16_mask(size, _mm512_set1_epi16((LEAST_FACTOR_BITS >> 16) as i16));
                [Avx512(_mm512_castsi512_ps(_mm512_maskz_mov_epi16(kept, rounded)))]
            }
        }

        #[inline(always)]
        fn across([[even], [odd]]: [[Avx512; 1]; 2]) -> impl AsRef<[[Avx512; 2]]> {
            unsafe {
                let (even, odd) = (_mm512_castps_si512(even.0), _mm512_castps_si512(odd.0));
                // Word i takes value i of `even` and value i of `odd`, which is number 32 + i of the two.
                let lane = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
                let low = _mm512_add_epi32(
                    _mm512_mullo_epi32(lane, _mm512_set1_epi32(0x1_0001)),
                    _mm512_set1_epi32(32 << 16),
                );
                let high = _mm512_add_epi16(low, _mm512_set1_epi16(16));
                [[
                    Avx512(_mm512_castsi512_ps(_mm512_permutex2var_epi16(even, low, odd))),
                    Avx512(_mm512_castsi512_ps(_mm512_permutex2var_epi16(even, high, odd))),
                ]]
            }
        }

        #[inline(always)]
        fn add_products(sum: Avx512, a: Avx512, b: Avx512) -> Avx512 {
            unsafe {
                Avx512(_mm512_dpbf16_ps(
                    sum.0,
                    transmute::<__m512, __m512bh>(a.0),
                    transmute::<__m512, __m512bh>(b.0),
                ))
            }
        }
    }
}

/// `with_format!(products, kernel(a, b))` calls `kernel(format, a, b)` with the instructions of the path.
macro_rules! with_format {
    ($products:expr, $($kernel:ident)::+($($argument:expr),*)) => {{
        use $crate::product::format;
        match $products.values_per_word() {
            #[cfg(target_arch = "x86_64")]
            #[allow(unsafe_code)]
            // SAFETY: words hold pairs only on the path that has AVX-512 BF16.
            2 => unsafe {
                $crate::path::x86::with_avx512_bf16(#[inline(always)] || $($kernel)::+(format::paired::Paired, $($argument),*))
            },
            _ => $crate::dispatch!($products.path, format::single(
                $products.rounding,
                #[inline(always)] |format| $($kernel)::+(format, $($argument),*)
            )),
        }
    }};
}
pub(super) use with_format;
