//! The format of a frame, and a decoder that does no I/O.
//!
//! ```text
//! head length u32 | payload length u64 | CRC-32 of both | head | payload | CRC-32 of head and payload
//! ```
//!
//! The lengths have a checksum of their own and are held to the receiver's limit before anything is
//! allocated. The payload is read straight into its final buffer, and summed while it is still in cache.

use bytes::buf::Limit;
use bytes::{Buf, BufMut, Bytes};

use super::ConnectionError;

/// A received payload starts at a multiple of this, so it can be cast to any primitive type.
pub const PAYLOAD_ALIGNMENT: usize = 8;
/// The most that is read or written before the checksum is updated. It fits easily in a level 2 cache.
pub(super) const STRIDE_BYTES: usize = 256 << 10;

const PREFIX_BYTES: usize = 16;
const TRAILER_BYTES: usize = 4;

pub(super) fn prefix(head_bytes: u32, payload_bytes: u64) -> Vec<u8> {
    let mut prefix = Vec::with_capacity(PREFIX_BYTES);
    prefix.put_u32_le(head_bytes);
    prefix.put_u64_le(payload_bytes);
    prefix.put_u32_le(crc32fast::hash(&prefix));
    prefix
}

pub(super) fn checksum(slices: &[Bytes]) -> u32 {
    let mut checksum = crc32fast::Hasher::new();
    slices.iter().for_each(|slice| checksum.update(slice));
    checksum.finalize()
}

pub(super) struct Frame {
    pub head: Bytes,
    pub payload: Bytes,
}

/// Decodes frames incrementally: write any number of bytes into [`Decoder::space`], call
/// [`Decoder::advance`], and repeat.
#[derive(Default)]
pub(super) struct Decoder {
    prefix: Vec<u8>,
    body: Option<Body>,
}

/// The padding, head, payload and trailer of a frame, in one buffer that is never reallocated.
struct Body {
    buffer: Vec<u8>,
    head_start: usize,
    payload_start: usize,
    payload_end: usize,
    summed_to: usize,
    checksum: crc32fast::Hasher,
}

impl Decoder {
    /// Returns the space for the next bytes. It is never empty, and never extends past the current frame.
    pub fn space(&mut self) -> Limit<&mut Vec<u8>> {
        let (buffer, end) = match &mut self.body {
            Some(body) => (&mut body.buffer, body.payload_end + TRAILER_BYTES),
            None => {
                self.prefix.reserve(PREFIX_BYTES - self.prefix.len());
                (&mut self.prefix, PREFIX_BYTES)
            }
        };
        let missing_bytes = end - buffer.len();
        buffer.limit(missing_bytes.min(STRIDE_BYTES))
    }

    /// Processes the bytes just written, and returns the frame if they complete it.
    pub fn advance(&mut self, limit_bytes: usize) -> Result<Option<Frame>, ConnectionError> {
        let Some(body) = &mut self.body else {
            if self.prefix.len() == PREFIX_BYTES {
                let prefix = std::mem::take(&mut self.prefix);
                self.body = Some(Body::announced_by(&prefix, limit_bytes)?);
            }
            return Ok(None);
        };
        let filled_to = body.buffer.len().min(body.payload_end);
        body.checksum.update(&body.buffer[body.summed_to..filled_to]);
        body.summed_to = filled_to;
        let complete = self.body.take_if(|body| body.buffer.len() == body.payload_end + TRAILER_BYTES);
        complete.map(Body::into_frame).transpose()
    }

    pub fn is_inside_frame(&self) -> bool {
        self.body.is_some()
    }
}

impl Body {
    fn announced_by(prefix: &[u8], limit_bytes: usize) -> Result<Self, ConnectionError> {
        let mut fields = prefix;
        let (head_bytes, payload_bytes) = (fields.get_u32_le(), fields.get_u64_le());
        if prefix != self::prefix(head_bytes, payload_bytes) {
            return Err(ConnectionError::Corrupt);
        }
        let bytes = payload_bytes.saturating_add(head_bytes.into());
        let capacity = (bytes as usize).saturating_add(PAYLOAD_ALIGNMENT + TRAILER_BYTES);
        let mut buffer = Vec::<u8>::new();
        if bytes > limit_bytes as u64 || buffer.try_reserve_exact(capacity).is_err() {
            return Err(ConnectionError::TooLarge { bytes, limit_bytes });
        }
        let head_start = (buffer.as_ptr().addr() + head_bytes as usize).wrapping_neg() % PAYLOAD_ALIGNMENT;
        buffer.resize(head_start, 0);
        Ok(Self {
            buffer,
            head_start,
            payload_start: head_start + head_bytes as usize,
            payload_end: head_start + bytes as usize,
            summed_to: head_start,
            checksum: crc32fast::Hasher::new(),
        })
    }

    fn into_frame(self) -> Result<Frame, ConnectionError> {
        if self.buffer[self.payload_end..] != self.checksum.finalize().to_le_bytes() {
            return Err(ConnectionError::Corrupt);
        }
        let buffer = Bytes::from(self.buffer);
        Ok(Frame {
            head: buffer.slice(self.head_start..self.payload_start),
            payload: buffer.slice(self.payload_start..self.payload_end),
        })
    }
}
