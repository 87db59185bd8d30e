//! An expert chunk's rows, which are decoded from the token holders' messages tile by tile as the engine asks for them.
//!
//! Invariant: a row that is in the place of another fails the whole chunk, whose replies are then never sent.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_model::{ExpertRows, ExpertTile};
use trimtab_numerics::wire::RowFormat;
use trimtab_numerics::{Matrix, Path, Vector, dispatch, prefetch, with_room};

use super::{GATE_BYTES, ROWS_AHEAD};

/// One row of a segment.
#[derive(Clone, Copy)]
pub(super) struct Row {
    pub holder: u32,
    pub assignment: u32,
    /// In the holder's messages.
    pub index: u32,
    pub token: u32,
}

/// The parts of the token holders' messages, each by holder. The forward pass has only the inputs.
#[derive(Default)]
pub(super) struct Messages<'a> {
    pub inputs: Vec<&'a [u8]>,
    pub d_outputs: Vec<&'a [u8]>,
    pub gates: Vec<&'a [[u8; GATE_BYTES]]>,
}

impl Messages<'_> {
    pub fn are_backward(&self) -> bool {
        !self.gates.is_empty()
    }

    pub fn reply_bytes(&self, format: RowFormat) -> usize {
        format.bytes() + if self.are_backward() { GATE_BYTES } else { 0 }
    }
}

pub(super) struct WireRows<'a> {
    pub format: RowFormat,
    pub rows: &'a [Row],
    pub messages: &'a Messages<'a>,
    pub replies: Mutex<&'a mut [u8]>,
    /// A holder that has sent a row in the wrong place.
    pub misplaced_by: OnceLock<u32>,
}

/// The fields of an [`ExpertTile`].
#[derive(Default)]
struct Room([Matrix; 3]);

impl ExpertRows for WireRows<'_> {
    fn count(&self) -> usize {
        self.rows.len()
    }

    fn with_tile(&self, range: Range<usize>, work: &mut dyn FnMut(ExpertTile)) {
        let (path, values, messages) = (Path::chosen(), range.len() * self.format.hidden, self.messages);
        with_room(|Room([inputs, rows, gates])| {
            let (inputs_rd, rows_rd) = (inputs.flat(values), rows.flat(values));
            let gates_r = gates.flat(if messages.are_backward() { range.len() } else { 0 });
            for (gate, row) in gates_r.iter_mut().zip(&self.rows[range.clone()]) {
                *gate = f32::from_le_bytes(self.gate_of(row));
            }
            for (by_holder, values_rd) in
                [(&messages.inputs, &mut *inputs_rd), (&messages.d_outputs, rows_rd)]
            {
                if !by_holder.is_empty() {
                    dispatch!(path, Self::decode(self, range.clone(), by_holder, values_rd));
                }
            }
            work(ExpertTile { inputs_rd, rows_rd, gates_r });
            dispatch!(path, Self::encode(self, range, rows_rd, gates_r));
        });
    }
}

impl WireRows<'_> {
    /// The encoded rows end to end, from one part of the messages.
    pub fn gather(&self, by_holder: &[&[u8]]) -> Bytes {
        let row_bytes = self.format.bytes();
        Vec::from_iter(self.rows.iter().map(|row| row.find(by_holder, row_bytes))).concat().into()
    }

    /// The rows' gates end to end.
    pub fn gates(&self) -> Bytes {
        self.rows.iter().flat_map(|row| self.gate_of(row)).collect()
    }

    fn gate_of(&self, row: &Row) -> [u8; GATE_BYTES] {
        self.messages.gates[row.holder as usize][row.assignment as usize]
    }

    #[inline(always)]
    fn decode<V: Vector>(&self, range: Range<usize>, by_holder: &[&[u8]], values_rd: &mut [f32]) {
        let (format, row_bytes, rows) = (self.format, self.format.bytes(), &self.rows[range]);
        for row in &rows[..rows.len().min(ROWS_AHEAD)] {
            prefetch(row.find(by_holder, row_bytes));
        }
        for (at, row) in rows.iter().enumerate() {
            if let Some(later) = rows.get(at + ROWS_AHEAD) {
                prefetch(later.find(by_holder, row_bytes));
            }
            let values_d = &mut values_rd[at * format.hidden..][..format.hidden];
            if format.decode::<V>(row.token, row.find(by_holder, row_bytes), values_d).is_err() {
                values_d.fill(0.0);
                self.misplaced_by.get_or_init(|| row.holder);
            }
        }
    }

    #[inline(always)]
    fn encode<V: Vector>(&self, range: Range<usize>, values_rd: &[f32], d_gates_r: &[f32]) {
        let (format, reply_bytes) = (self.format, self.messages.reply_bytes(self.format));
        let replies = &mut self.replies.lock()[range.start * reply_bytes..];
        for (at, row) in self.rows[range].iter().enumerate() {
            let reply = &mut replies[at * reply_bytes..][..reply_bytes];
            format.encode::<V>(row.token, &values_rd[at * format.hidden..][..format.hidden], reply);
            if let Some(d_gate) = d_gates_r.get(at) {
                reply[reply_bytes - GATE_BYTES..].copy_from_slice(&d_gate.to_le_bytes());
            }
        }
    }
}

impl Row {
    #[inline(always)]
    fn find<'a>(&self, by_holder: &[&'a [u8]], row_bytes: usize) -> &'a [u8] {
        &by_holder[self.holder as usize][self.index as usize * row_bytes..][..row_bytes]
    }
}
