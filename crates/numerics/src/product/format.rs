//! How factors are held: as `f32`, or as pairs of bfloat16 that are neighbours along k.
//!
//! Either way the unit is a 32-bit *word*, kept in an `f32` that only [`Format::add_products`] interprets.

use std::marker::PhantomData;

use crate::{LANES, Precision, Vector, View};

pub(super) trait Format: Copy {
    type V: Vector;
    const VALUES_PER_WORD: usize;

    /// Sixteen words from `word` on, where k runs along `row`.
    fn words_along(self, row: &[f32], word: usize) -> Self::V;
    /// One word for each of 32 columns, where k runs down `matrix`.
    fn words_across(self, matrix: &View, word: usize, column: usize) -> [Self::V; 2];
    /// Adds to each lane the product, or the two products, of its words.
    fn add_products(sum: Self::V, a: Self::V, b: Self::V) -> Self::V;
}

/// Rows past the end read as zeros.
#[inline(always)]
pub(super) fn row_or_empty<'a>(matrix: &'a View, row: usize) -> &'a [f32] {
    if row < matrix.height() { matrix.row(row) } else { &[] }
}

#[derive(Clone, Copy)]
pub(super) struct Single<V>(Precision, PhantomData<V>);

#[inline(always)]
pub(super) fn single<V: Vector>(precision: Precision, kernel: impl FnOnce(Single<V>)) {
    kernel(Single(precision, PhantomData));
}

impl<V: Vector> Format for Single<V> {
    type V = V;
    const VALUES_PER_WORD: usize = 1;

    #[inline(always)]
    fn words_along(self, row: &[f32], word: usize) -> V {
        match self.0 {
            Precision::Bf16 => V::read(row, word).round_factor(),
            Precision::F32 => V::read(row, word),
        }
    }

    #[inline(always)]
    fn words_across(self, matrix: &View, word: usize, column: usize) -> [V; 2] {
        let row = row_or_empty(matrix, word);
        [self.words_along(row, column), self.words_along(row, column + LANES)]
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

    use super::{Format, row_or_empty};
    use crate::vector::LEAST_FACTOR_BITS;
    use crate::vector::avx512::Avx512;
    use crate::{LANES, Vector, View};

    #[derive(Clone, Copy)]
    pub struct Paired;

    /// [`Vector::round_factor`] of the 32 values from `at` on.
    #[inline(always)]
    fn round(row: &[f32], at: usize) -> __m512i {
        let (low, high) = match row.get(at..at + 2 * LANES) {
            Some(whole) => (Avx512::read(whole, 0), Avx512::read(whole, LANES)),
            None => (Avx512::read(row, at), Avx512::read(row, at + LANES)),
        };
        unsafe {
            let rounded = transmute::<__m512bh, __m512i>(_mm512_cvtne2ps_pbh(high.0, low.0));
            let size = _mm512_and_si512(rounded, _mm512_set1_epi16(i16::MAX));
            let kept = _mm512_cmpge_epi16_mask(size, _mm512_set1_epi16((LEAST_FACTOR_BITS >> 16) as i16));
            _mm512_maskz_mov_epi16(kept, rounded)
        }
    }

    impl Format for Paired {
        type V = Avx512;
        const VALUES_PER_WORD: usize = 2;

        #[inline(always)]
        fn words_along(self, row: &[f32], word: usize) -> Avx512 {
            Avx512(unsafe { _mm512_castsi512_ps(round(row, 2 * word)) })
        }

        #[inline(always)]
        fn words_across(self, matrix: &View, word: usize, column: usize) -> [Avx512; 2] {
            let even = round(row_or_empty(matrix, 2 * word), column);
            let odd = round(row_or_empty(matrix, 2 * word + 1), column);
            unsafe {
                // Word i takes value i of `even` and value i of `odd`, which is number 32 + i of the two.
                let lane = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
                let low = _mm512_add_epi32(
                    _mm512_mullo_epi32(lane, _mm512_set1_epi32(0x1_0001)),
                    _mm512_set1_epi32(32 << 16),
                );
                let high = _mm512_add_epi16(low, _mm512_set1_epi16(16));
                [
                    Avx512(_mm512_castsi512_ps(_mm512_permutex2var_epi16(even, low, odd))),
                    Avx512(_mm512_castsi512_ps(_mm512_permutex2var_epi16(even, high, odd))),
                ]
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
                $products.precision,
                #[inline(always)] |format| $($kernel)::+(format, $($argument),*)
            )),
        }
    }};
}
pub(super) use with_format;
