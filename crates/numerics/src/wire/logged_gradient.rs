//! One step's gradient of one chunk, as the gradient log stores it.
//!
//! ```text
//! step u64 | factor f64 | length u32, the packed exponents | length u32, the packed sums, unless nothing was added
//! ```
//!
//! Nothing is rounded here. The sums are short because their scales follow the optimizer's state.

use crate::SCALE_BLOCK;
use bytes::{Buf, BufMut, Bytes};

use crate::wire::packing::{pack_into, unpack_with};

/// No step has this number. With the count of skipped updates, it comes before a gradient if there were any.
const HAS_SKIPPED: u64 = u64::MAX;

/// All that an optimizer update takes beside the chunk's state.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedGradient {
    /// The step that it belongs to.
    pub step: u64,
    /// The earlier steps that made no update, and that the optimizer does not count.
    pub skipped: u64,
    /// From the gradient of the summed loss to the clipped mean.
    pub factor: f64,
    /// For each block, the exponent of what an integer of 1 means.
    pub exponents: Vec<i16>,
    /// One for each parameter, or empty for a gradient of zero.
    pub sums: Vec<i32>,
}

impl LoggedGradient {
    /// The stored form. Several may be joined end to end.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        if self.skipped > 0 {
            bytes.put_u64_le(HAS_SKIPPED);
            bytes.put_u64_le(self.skipped);
        }
        bytes.put_u64_le(self.step);
        bytes.put_f64_le(self.factor);
        put_packed(&mut bytes, &Vec::from_iter(self.exponents.iter().map(|&exponent| i32::from(exponent))));
        put_packed(&mut bytes, &self.sums);
        bytes.shrink_to_fit();
        bytes.into()
    }

    /// Takes the first from `bytes`. `None` unless it is the gradient of a chunk of so many parameters.
    pub fn decode(bytes: &mut &[u8], parameters: usize) -> Option<Self> {
        let mut skipped = 0;
        if let Some(rest) = bytes.strip_prefix(&HAS_SKIPPED.to_le_bytes()) {
            *bytes = rest;
            skipped = bytes.try_get_u64_le().ok()?;
        }
        let (step, factor) = (bytes.try_get_u64_le().ok()?, bytes.try_get_f64_le().ok()?);
        let blocks = parameters.div_ceil(SCALE_BLOCK);
        let exponents = take_packed(bytes, blocks).filter(|exponents| exponents.len() == blocks)?;
        let exponents = exponents.into_iter().map(|exponent| exponent as i16).collect();
        Some(Self { step, skipped, factor, exponents, sums: take_packed(bytes, parameters)? })
    }
}

fn put_packed(bytes: &mut Vec<u8>, values: &[i32]) {
    let at = bytes.len();
    bytes.put_u32_le(0);
    pack_into(
        bytes,
        values.len(),
        #[inline(always)]
        |start, run| run.copy_from_slice(&values[start..][..run.len()]),
    );
    let (length, packed) = bytes[at..].split_at_mut(size_of::<u32>());
    length.copy_from_slice(&(packed.len() as u32).to_le_bytes());
}

/// `count` values, or none.
fn take_packed(bytes: &mut &[u8], count: usize) -> Option<Vec<i32>> {
    let length = bytes.try_get_u32_le().ok()? as usize;
    let (packed, count) = (bytes.split_off(..length)?, if length == 0 { 0 } else { count });
    let mut values = Vec::with_capacity(count);
    unpack_with(
        packed,
        count,
        #[inline(always)]
        |_, run| values.extend_from_slice(run),
    )?;
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_gradients_come_back_and_a_torn_one_does_not() {
        let sums = (0..300).map(|at| [i32::MIN, -3, 0, i32::MAX][at % 4] >> (at / 128 * 12)).collect();
        let full = LoggedGradient {
            skipped: 0,
            step: 7,
            factor: 0.3,
            exponents: vec![-126; 300_usize.div_ceil(SCALE_BLOCK)],
            sums,
        };
        let zero = LoggedGradient { step: 8, skipped: 3, sums: Vec::new(), ..full.clone() };
        let joined = [full.encode(), zero.encode()].concat();
        let rest = &mut &joined[..];
        let decoded = [(); 3].map(|()| LoggedGradient::decode(rest, 300));
        assert_eq!(decoded, [Some(full.clone()), Some(zero), None]);
        for length in 0..full.encode().len() {
            assert_eq!(LoggedGradient::decode(&mut &joined[..length], 300), None);
        }
    }
}
