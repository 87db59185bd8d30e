//! The layout of a message's bytes, and the buffer in which its pieces are joined. No I/O.
//!
//! The parts lie end to end, each padded so that the next is aligned. Every piece is read straight into its place, so the
//! receiver slices the parts out, and a relay forwards them, without a copy. No two messages share a buffer.

use bytes::Bytes;

use crate::PAYLOAD_ALIGNMENT;

static PADDING: [u8; PAYLOAD_ALIGNMENT] = [0; PAYLOAD_ALIGNMENT];

/// The slices that a message of these parts is written as. None is empty.
pub(super) fn padded(parts: Vec<Bytes>) -> impl Iterator<Item = Bytes> {
    let with_padding = |part: Bytes| {
        let padding = &PADDING[..part.len().wrapping_neg() % PAYLOAD_ALIGNMENT];
        [part, Bytes::from_static(padding)]
    };
    parts.into_iter().flat_map(with_padding).filter(|slice| !slice.is_empty())
}

/// A message of which some pieces may be missing.
pub(super) struct Assembly {
    part_bytes: Vec<usize>,
    /// It is never reallocated.
    buffer: Vec<u8>,
    start: usize,
    end: usize,
}

impl Assembly {
    /// Returns `None` if the message is longer than `limit_bytes`, or than there is memory for.
    pub fn new(part_bytes: Vec<usize>, limit_bytes: usize) -> Option<Self> {
        let add =
            |sum: usize, part: &usize| sum.checked_add(part.checked_next_multiple_of(PAYLOAD_ALIGNMENT)?);
        let bytes = part_bytes.iter().try_fold(0, add).filter(|&bytes| bytes <= limit_bytes)?;
        let mut buffer = Vec::<u8>::new();
        buffer.try_reserve_exact(bytes + PAYLOAD_ALIGNMENT).ok()?;
        let start = buffer.as_ptr().addr().wrapping_neg() % PAYLOAD_ALIGNMENT;
        buffer.resize(start, 0);
        Some(Self { part_bytes, buffer, start, end: start + bytes })
    }

    /// The length of the whole message.
    pub fn bytes(&self) -> usize {
        self.end - self.start
    }

    /// The buffer to which a piece must be appended, or `None` if so many `bytes` are not missing.
    pub fn room_for(&mut self, bytes: usize) -> Option<&mut Vec<u8>> {
        (bytes <= self.end - self.buffer.len()).then_some(&mut self.buffer)
    }

    pub fn is_complete(&self) -> bool {
        self.buffer.len() == self.end
    }

    pub fn into_parts(self) -> Vec<Bytes> {
        let mut rest = Bytes::from(self.buffer).split_off(self.start);
        let part = |&bytes: &usize| {
            let mut part = rest.split_to(bytes.next_multiple_of(PAYLOAD_ALIGNMENT));
            part.truncate(bytes);
            part
        };
        self.part_bytes.iter().map(part).collect()
    }
}
