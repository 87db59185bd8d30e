//! How a source's tokens are stored: a bare little-endian array of the narrowest integers that hold them.
//!
//! In a source with a loss mask, a token that is not a target is stored as `token + vocab`. The mask is
//! therefore covered by the tokens' own checksums, and costs no second read.

/// The target of a position that has no loss, like PyTorch's `ignore_index`.
pub const NO_LOSS: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Encoding {
    /// Every stored value is below this.
    values: usize,
}

impl Encoding {
    pub fn new(vocab: usize, loss_mask: bool) -> Self {
        Self { values: if loss_mask { 2 * vocab } else { vocab } }
    }

    pub fn token_bytes(self) -> usize {
        match self.values {
            ..=0x100 => 1,
            0x101..=0x1_0000 => 2,
            _ => 4,
        }
    }

    pub fn file_bytes(self, tokens: u64) -> u64 {
        tokens * self.token_bytes() as u64
    }

    pub fn encode(self, stored: &[u32], bytes: &mut Vec<u8>) {
        for value in stored {
            assert!((*value as usize) < self.values, "token {value} is outside the vocabulary");
            bytes.extend_from_slice(&value.to_le_bytes()[..self.token_bytes()]);
        }
    }

    /// Fills `stored` from the start of `bytes`, and returns whether every value is in range.
    pub fn decode(self, bytes: &[u8], stored: &mut [u32]) -> bool {
        for (value, bytes) in stored.iter_mut().zip(bytes.chunks_exact(self.token_bytes())) {
            *value = bytes.iter().rev().fold(0, |value, byte| value << 8 | u32::from(*byte));
        }
        stored.iter().all(|value| (*value as usize) < self.values)
    }
}

/// The value that stands for a token in a source with a loss mask.
pub(crate) fn stored(token: u32, is_target: bool, vocab: usize) -> u32 {
    assert!((token as usize) < vocab, "token {token} is outside the vocabulary");
    if is_target { token } else { token + vocab as u32 }
}

/// Turns stored values into plain tokens.
pub(crate) fn remove_mask(stored: &mut [u32], vocab: usize) {
    stored.iter_mut().for_each(|value| *value = value.checked_sub(vocab as u32).unwrap_or(*value));
}

/// Splits `seq_len + 1` stored values into `seq_len` inputs and their targets.
pub(crate) fn split_example(stored: &[u32], vocab: usize, inputs: &mut [u32], targets: &mut [u32]) {
    inputs.copy_from_slice(&stored[..stored.len() - 1]);
    remove_mask(inputs, vocab);
    targets.copy_from_slice(&stored[1..]);
    targets.iter_mut().filter(|value| **value as usize >= vocab).for_each(|value| *value = NO_LOSS);
}
