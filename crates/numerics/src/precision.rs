//! How finely the model computes, and the bfloat16 in which it keeps activations.
//!
//! Rounding is to nearest, ties to even, and a value that is not finite stays so.

use serde::{Deserialize, Serialize};

use crate::{LANES, Path, Rounding};

/// `numerics.factors` in the job file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Precision {
    /// As `Bf16`, but products with weights, and the weights' gradients, take scaled 16-bit integers as factors.
    #[default]
    Int16,
    /// The factors of matrix products are rounded to bfloat16. Weights and sums stay f32.
    Bf16,
    /// Nothing is rounded.
    F32,
}

/// `numerics.forward_factors`, `backward_factors` and `logit_factors` in the job file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IntegerFactors {
    /// [`Rounding::Int16`].
    #[default]
    Int16,
    /// [`Rounding::Int8`].
    Int8,
    /// [`Rounding::Int7`].
    Int7,
}

impl IntegerFactors {
    /// How factors are rounded in a job of this `precision`, which may use no integers at all.
    pub fn rounding(self, precision: Precision) -> Rounding {
        match (precision, self) {
            (Precision::Int16, Self::Int8) => Rounding::Int8,
            (Precision::Int16, Self::Int7) => Rounding::Int7,
            _ => precision.rounding(),
        }
    }
}

impl Precision {
    /// How factors are rounded in products with weights, and in the weights' gradients.
    pub fn rounding(self) -> Rounding {
        match self {
            Self::Int16 => Rounding::Int16,
            Self::Bf16 => Rounding::Bf16,
            Self::F32 => Rounding::F32,
        }
    }

    /// How factors are rounded where one value must not touch another's bits.
    pub fn rounding_by_value(self) -> Rounding {
        match self {
            Self::Int16 | Self::Bf16 => Rounding::Bf16,
            Self::F32 => Rounding::F32,
        }
    }

    /// The size of one encoded value.
    pub fn value_bytes(self) -> usize {
        match self {
            Self::Int16 | Self::Bf16 => 2,
            Self::F32 => 4,
        }
    }

    /// Writes `values` to `bytes`, little-endian. `bytes` needs no alignment.
    #[inline]
    pub fn encode(self, values: &[f32], bytes: &mut [u8]) {
        assert_eq!(bytes.len(), values.len() * self.value_bytes());
        match self {
            Self::Int16 | Self::Bf16 => Path::chosen().run(
                #[inline(always)]
                || convert(values, bytes.as_chunks_mut().0, |value| to_bf16(value).to_le_bytes()),
            ),
            Self::F32 => bytes.copy_from_slice(bytemuck::cast_slice(values)),
        }
    }

    /// The inverse of [`Self::encode`].
    #[inline]
    pub fn decode(self, bytes: &[u8], values: &mut [f32]) {
        assert_eq!(bytes.len(), values.len() * self.value_bytes());
        match self {
            Self::Int16 | Self::Bf16 => Path::chosen().run(
                #[inline(always)]
                || convert(bytes.as_chunks().0, values, from_bf16),
            ),
            Self::F32 => bytemuck::cast_slice_mut(values).copy_from_slice(bytes),
        }
    }
}

/// Goes by whole vectors, since the compiler's own unrolling is too wide for a short row.
#[inline(always)]
fn convert<A: Copy, B>(from: &[A], to: &mut [B], one: impl Fn(A) -> B + Copy) {
    let ((from, from_rest), (to, to_rest)) = (from.as_chunks::<LANES>(), to.as_chunks_mut::<LANES>());
    for (&from, to) in from.iter().zip(to) {
        for lane in 0..LANES {
            to[lane] = one(from[lane]);
        }
        // Keeps the compiler from vectorising across chunks instead, with gathers.
        std::hint::black_box(());
    }
    for (from, to) in from_rest.iter().zip(to_rest) {
        *to = one(*from);
    }
}

#[inline(always)]
pub(crate) fn to_bf16(value: f32) -> u16 {
    let bits = value.to_bits();
    (bits.wrapping_add(0x7fff + (bits >> 16 & 1)) >> 16) as u16
}

#[inline(always)]
pub(crate) fn from_bf16(bytes: [u8; 2]) -> f32 {
    f32::from_bits(u32::from(u16::from_le_bytes(bytes)) << 16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_ties_to_even_in_whole_vectors_and_in_the_rest() {
        let ulp = 1.0 / 128.0;
        let values = [1.0 + ulp / 2.0, 1.0 + ulp * 1.5, -1.0 - ulp * 0.51, f32::MAX, f32::NAN].repeat(5);
        let expected = [1.0, 1.0 + ulp * 2.0, -1.0 - ulp, f32::INFINITY, f32::NAN].repeat(5);
        let (mut bytes, mut decoded) = ([0; 51], [0.0; 25]);
        Precision::Bf16.encode(&values, &mut bytes[1..]);
        Precision::Bf16.decode(&bytes[1..], &mut decoded);
        assert_eq!(format!("{decoded:?}"), format!("{expected:?}"));
    }
}
