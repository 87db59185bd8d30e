//! Matrix products with one order of addition.
//!
//! Each result starts at zero and takes its terms by fused multiply-add in the order k = 1, 0, 3, 2, 5, 4 ...,
//! which is the order of the `vdpbf16ps` instruction. An odd depth gets a last term of zero. Nothing else, neither
//! tile sizes nor neighbouring rows nor the path, touches a result's bits.
//!
//! Factors are first packed into a [`Left`] or a [`Right`]. Under [`Precision::Bf16`] that rounds them.

mod factors;
mod format;
mod kernel;
mod packing;
pub(crate) mod trial;

pub use factors::{Left, LeftView, Right, RightView};

use crate::path::Instructions;
use crate::{Path, Precision, ViewMut};

/// How products are computed: on which instructions, from factors of which precision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Products {
    /// Changes only the speed.
    pub path: Path,
    /// Of the factors. Sums are always `f32`.
    pub precision: Precision,
}

impl Products {
    /// `out = left * right`.
    #[inline]
    pub fn multiply(self, left: LeftView, right: RightView, out: ViewMut) {
        self.accumulate(left, right, out, false);
    }

    /// `out += left * right`, going on with each sum where it stopped. `out` must hold zeros or earlier products:
    /// a subnormal from elsewhere would not give the same bits on every path.
    #[inline]
    pub fn multiply_add(self, left: LeftView, right: RightView, out: ViewMut) {
        self.accumulate(left, right, out, true);
    }

    /// [`Self::multiply_add`] if `resume`, or else [`Self::multiply`].
    pub fn accumulate(self, left: LeftView, right: RightView, out: ViewMut, resume: bool) {
        format::with_format!(self, kernel::multiply(left.0, right.0, out, resume));
    }

    /// How many values of a factor share a 32-bit word.
    fn values_per_word(self) -> usize {
        if self.path.instructions() == Instructions::Avx512Bf16 && self.precision == Precision::Bf16 {
            2
        } else {
            1
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::vector::portable::Portable;
    use crate::{Random, Vector, View};

    /// The definition at the head of this file, for `[m, k]` times `[k, n]`.
    fn defined_product(precision: Precision, a: View, b: View) -> Vec<u32> {
        let factor = |value: f32| match precision {
            Precision::Bf16 => Portable::splat(value).round_factor().largest(),
            Precision::F32 => value,
        };
        let result = |i, j| {
            (0..a.width().next_multiple_of(2)).map(|k| k ^ 1).fold(0.0, |sum, k| match a.row(i).get(k) {
                Some(&value) => factor(value).mul_add(factor(b.row(k)[j]), sum),
                None => sum + 0.0,
            })
        };
        (0..a.height() * b.width()).map(|at| result(at / b.width(), at % b.width()).to_bits()).collect()
    }

    fn transposed(matrix: View) -> Vec<f32> {
        (0..matrix.width()).flat_map(|j| (0..matrix.height()).map(move |i| matrix.row(i)[j])).collect()
    }

    proptest! {
            #![proptest_config(ProptestConfig::with_cases(48))]

            /// Sizes down to 2^-80 reach past where bfloat16 factors are flushed and where products are subnormal.
            #[test]
            fn every_path_and_packing_follows_the_definition(
                m in 1..80usize, k in 1..300usize, n in 1..150usize, exponent in -80..10, seed: u64,
            ) {
                let draw = |purpose, len: usize| -> Vec<f32> {
                    let random = Random::new(seed, purpose);
                    (0..len as u64).map(|index| (random.normal(index) * 2f64.powi(exponent)) as f32).collect()
                };
                let (a, b) = (draw("a", m * k), draw("b", k * n));
                let (a, b) = (View::new(&a, k), View::new(&b, n));
                let (mut left, mut right, mut a_t, mut b_t) = <(Left, Right, Right, Right)>::default();
                for precision in [Precision::Bf16, Precision::F32] {
                    let expected = defined_product(precision, a, b);
                    for products in Path::available().into_iter().map(|path| Products { path, precision }) {
                        left.pack_both(products, b, &mut right);
    left.pack(products, a);
                        a_t.pack(products, View::new(&transposed(a), m));
                        b_t.pack_transposed(products, View::new(&transposed(b), k));
                        for (left, right) in [(left.all(), right.all()), (a_t.transposed(), b_t.all())] {
                            let mut out = vec![f32::NAN; m * n];
                            products.multiply(left, right, ViewMut::new(&mut out, n));
                            prop_assert!(out.iter().map(|value| value.to_bits()).eq(expected.iter().copied()), "{products:?}");
                        }
                    }
                }
            }
        }
}
