//! The digest of a model's weights: the hash of a sum with one term for each value.
//!
//! A term depends on the tensor's name, the value's index and its f32 bits. So each host adds up only the values that
//! it loads, however the tensors are cut among hosts or files, and one all-reduce checks them all. One wrong value
//! always changes the sum. It guards against accidents, not against someone who chooses the weights to collide.

use std::ops::{Add, AddAssign, Sub};

use trimtab_numerics::{Path, Random};

use super::TensorList;

/// The sum of the terms of some values. Sums over disjoint sets add, with wrapping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TensorSum(pub [i64; 2]);

impl TensorSum {
    /// The sum for the values of a tensor from index `first` on.
    pub(crate) fn of(name: &str, first: usize, values: &[f32]) -> Self {
        let terms = [0, 1].map(|word| Random::new(word, name));
        Path::chosen().run(
            #[inline(always)]
            || {
                let mut sum = [0_i64; 2];
                for (at, value) in values.iter().enumerate() {
                    let key =
                        (first as u64).wrapping_add(at as u64).rotate_left(32) ^ u64::from(value.to_bits());
                    sum[0] = sum[0].wrapping_add_unsigned(terms[0].bits(key));
                    sum[1] = sum[1].wrapping_add_unsigned(terms[1].bits(key));
                }
                Self(sum)
            },
        )
    }

    /// The sum for small tensors that hold only zeros.
    pub fn of_zeros(tensors: &TensorList) -> Self {
        let of = |(name, shape): &(String, Vec<usize>)| Self::of(name, 0, &vec![0.0; shape.iter().product()]);
        tensors.iter().map(of).fold(Self::default(), Add::add)
    }

    /// The digest in hex, once every value of the model is in the sum.
    pub fn digest(&self) -> String {
        blake3::hash(self.0.map(i64::to_le_bytes).as_flattened()).to_string()
    }
}

impl Add for TensorSum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word].wrapping_add(other.0[word])))
    }
}

impl Sub for TensorSum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word].wrapping_sub(other.0[word])))
    }
}

impl AddAssign for TensorSum {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}
