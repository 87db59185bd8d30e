//! bfloat16, and the form in which rows travel between hosts.
//!
//! Rounding is to nearest, ties to even, and a value that is not finite stays so.

use serde::{Deserialize, Serialize};

/// `exchange.precision` in the job file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Precision {
    /// Rows are rounded to bfloat16.
    #[default]
    Bf16,
    /// Nothing is rounded.
    F32,
}

impl Precision {
    /// The size of one encoded value.
    pub fn value_bytes(self) -> usize {
        match self {
            Self::Bf16 => 2,
            Self::F32 => 4,
        }
    }

    /// Writes `values` to `bytes`, little-endian. `bytes` needs no alignment.
    #[inline]
    pub fn encode(self, values: &[f32], bytes: &mut [u8]) {
        assert_eq!(bytes.len(), values.len() * self.value_bytes());
        match self {
            Self::Bf16 => {
                for (out, value) in bytes.as_chunks_mut().0.iter_mut().zip(values) {
                    *out = to_bf16(*value).to_le_bytes();
                }
            }
            Self::F32 => bytes.copy_from_slice(bytemuck::cast_slice(values)),
        }
    }

    /// The inverse of [`Self::encode`].
    #[inline]
    pub fn decode(self, bytes: &[u8], values: &mut [f32]) {
        assert_eq!(bytes.len(), values.len() * self.value_bytes());
        match self {
            Self::Bf16 => {
                for (out, half) in values.iter_mut().zip(bytes.as_chunks().0) {
                    *out = f32::from_bits(u32::from(u16::from_le_bytes(*half)) << 16);
                }
            }
            Self::F32 => bytemuck::cast_slice_mut(values).copy_from_slice(bytes),
        }
    }
}

fn to_bf16(value: f32) -> u16 {
    let bits = value.to_bits();
    (bits.wrapping_add(0x7fff + (bits >> 16 & 1)) >> 16) as u16
}
