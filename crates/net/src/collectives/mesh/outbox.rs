//! The messages that wait for one peer, and how they are cut into batches. No I/O.
//!
//! Invariants:
//! - Messages leave in order of [`Priority`], and equal ones in the order in which they came.
//! - A long message leaves in pieces, between which any message of an earlier priority overtakes it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::Envelope;

/// A batch lists no more messages than this, however short they are.
const PIECES_MAX: usize = 256;

/// The order in which a member's messages leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A short message. It leaves at once.
    Control,
    /// It waits in this process until the network has room. Lower numbers go first, whichever peer they are for.
    Bulk(u64),
}

/// The next bytes of one message.
pub(super) struct Piece {
    pub envelope: Envelope,
    /// The lengths of all the message's parts, if this is its first piece.
    pub part_bytes: Option<Vec<usize>>,
    pub slices: Vec<Bytes>,
    pub bytes: usize,
    pub is_bulk: bool,
    pub is_last: bool,
}

struct Unsent {
    envelope: Envelope,
    part_bytes: Option<Vec<usize>>,
    slices: VecDeque<Bytes>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct Outbox {
    messages: BTreeMap<(Priority, u64), Unsent>,
    arrivals: u64,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn push(&mut self, envelope: Envelope, priority: Priority, parts: Vec<Bytes>) {
        let part_bytes = Some(parts.iter().map(Bytes::len).collect());
        let slices: VecDeque<Bytes> = super::assembly::padded(parts).collect();
        let bytes = slices.iter().map(Bytes::len).sum();
        self.arrivals += 1;
        self.messages.insert((priority, self.arrivals), Unsent { envelope, part_bytes, slices, bytes });
    }

    /// The number of the first bulk message.
    pub fn first_bulk(&self) -> Option<u64> {
        self.messages.range((Priority::Bulk(0), 0)..).find_map(|((priority, _), _)| priority.order())
    }

    /// Takes about `room_bytes` from the front. A message that nearly fits goes whole, since each piece costs a packet.
    pub fn take(&mut self, mut room_bytes: usize, with_bulk: bool) -> Vec<Piece> {
        let (slack_bytes, mut pieces) = (room_bytes / 2, Vec::new());
        while let Some(mut first) = self.messages.first_entry() {
            let (is_bulk, message) = (first.key().0 != Priority::Control, first.get_mut());
            let is_last = message.bytes <= room_bytes + slack_bytes;
            let is_full =
                room_bytes == 0 || pieces.len() == PIECES_MAX || !is_last && room_bytes <= slack_bytes;
            if is_full || is_bulk && !with_bulk {
                break;
            }
            let bytes = if is_last { message.bytes } else { room_bytes };
            let (envelope, part_bytes) = (message.envelope, message.part_bytes.take());
            pieces.push(Piece { envelope, part_bytes, slices: message.cut(bytes), bytes, is_bulk, is_last });
            room_bytes = room_bytes.saturating_sub(bytes);
            if is_last {
                first.remove();
            }
        }
        pieces
    }
}

impl Priority {
    fn order(self) -> Option<u64> {
        match self {
            Self::Control => None,
            Self::Bulk(order) => Some(order),
        }
    }
}

impl Unsent {
    fn cut(&mut self, mut bytes: usize) -> Vec<Bytes> {
        self.bytes -= bytes;
        let mut slices = Vec::new();
        while let Some(slice) = self.slices.front_mut().filter(|_| bytes > 0) {
            let taken =
                if slice.len() > bytes { Some(slice.split_to(bytes)) } else { self.slices.pop_front() };
            slices.extend(taken.inspect(|taken| bytes -= taken.len()));
        }
        slices
    }
}
