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
    /// Any `u32`.
    pub const WORDS: Self = Self { values: 1 << 32 };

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

    pub fn encode(self, stored: &[u32], bytes: &mut Vec<u8>) {
        assert!(self.holds(stored), "a token is outside the vocabulary");
        match self.token_bytes() {
            1 => bytes.extend(stored.iter().map(|&value| value as u8)),
            2 => bytes.extend(stored.iter().flat_map(|&value| (value as u16).to_le_bytes())),
            _ => bytes.extend(stored.iter().flat_map(|value| value.to_le_bytes())),
        }
    }

    /// Fills `stored` from the start of `bytes`, and returns whether every value is in range.
    pub fn decode(self, bytes: &[u8], stored: &mut [u32]) -> bool {
        fn widen<const BYTES: usize>(
            bytes: &[u8],
            stored: &mut [u32],
            value_of: impl Fn([u8; BYTES]) -> u32,
        ) {
            stored.iter_mut().zip(bytes.as_chunks().0).for_each(|(value, bytes)| *value = value_of(*bytes));
        }
        match self.token_bytes() {
            1 => widen(bytes, stored, |[byte]| byte.into()),
            2 => widen(bytes, stored, |bytes| u16::from_le_bytes(bytes).into()),
            _ => widen(bytes, stored, u32::from_le_bytes),
        }
        self.holds(stored)
    }

    fn holds(self, stored: &[u32]) -> bool {
        (stored.iter().fold(0, |largest, value| *value.max(&largest)) as usize) < self.values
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
