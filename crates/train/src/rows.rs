//! Rows on the wire.
//!
//! A row is the number of its assignment, then `hidden` values in the job's precision. Rows that stay on
//! their host take the same form, so where an expert runs cannot change a bit. A *parcel* is all that one
//! host sends another in an all-to-all: rows, then sometimes a trailer. Rows are written straight into
//! parcels and read straight out of them, through tables of slices in which a dropped row is an empty slice.

use bytes::Bytes;
use trimtab_collectives::RowShape;
use trimtab_numerics::{RowPrecision, prefetch};

use super::TrainError;

const TAG_BYTES: usize = size_of::<u32>();
/// Rows lie scattered over parcels far larger than the cache, so they are fetched this far ahead.
const ROWS_AHEAD: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct RowFormat {
    pub precision: RowPrecision,
    pub hidden: usize,
}

impl RowFormat {
    pub fn bytes(self) -> usize {
        TAG_BYTES + self.precision.bytes(self.hidden)
    }

    /// The layout of a row, if it is one that the exchange can shrink.
    pub fn bf16_shape(self) -> Option<RowShape> {
        (self.precision == RowPrecision::Bf16)
            .then_some(RowShape { label_bytes: TAG_BYTES, values: self.hidden })
    }

    /// Writes each of `values` to its row, tagged. Dropped rows are passed over.
    pub fn write<'a>(
        self,
        tags: impl Iterator<Item = u32>,
        values: impl Iterator<Item = &'a [f32]>,
        rows: &mut [&mut [u8]],
    ) {
        for ((index, values), assignment) in (0..rows.len()).zip(values).zip(tags) {
            prefetch(rows.get(index + ROWS_AHEAD).map_or(&[], |row| row));
            if let Some((tag, body)) = rows[index].split_first_chunk_mut() {
                *tag = assignment.to_le_bytes();
                self.precision.encode(values, body);
            }
        }
    }

    /// Reads `rows` into `values`, with zeros for dropped rows.
    pub fn read(self, rows: &[&[u8]], values: &mut Vec<f32>) {
        values.resize(rows.len() * self.hidden, 0.0);
        for (index, (row, values)) in rows.iter().zip(values.chunks_exact_mut(self.hidden)).enumerate() {
            prefetch(rows.get(index + ROWS_AHEAD).map_or(&[], |row| row));
            match row.get(TAG_BYTES..) {
                Some(body) => self.precision.decode(body, values),
                None => values.fill(0.0),
            }
        }
    }
}

/// The assignment that a row belongs to, unless it was dropped.
pub(super) fn tag(row: &[u8]) -> Option<u32> {
    row.first_chunk().copied().map(u32::from_le_bytes)
}

/// Where each of a host's rows sits in the parcels that it trades with its peers.
///
/// A sender indexes rows by assignment, and an expert's host by slot. Each uses one seating for all four
/// exchanges of a layer.
pub(super) struct Seating {
    /// For each peer, the index of each row of its parcel.
    pub by_peer: Vec<Vec<u32>>,
    /// Indices run up to this.
    pub rows: usize,
    pub row_bytes: usize,
}

impl Seating {
    /// A parcel of blank rows for each peer, with room to append `trailer_bytes(peer)`.
    pub fn blank_parcels(&self, trailer_bytes: impl Fn(usize) -> usize) -> Vec<Vec<u8>> {
        let blank = |(peer, seats): (usize, &Vec<u32>)| {
            let mut parcel = vec![0; seats.len() * self.row_bytes + trailer_bytes(peer)];
            parcel.truncate(seats.len() * self.row_bytes);
            parcel
        };
        self.by_peer.iter().enumerate().map(blank).collect()
    }

    /// The rows of blank parcels, by index.
    pub fn rows_mut<'a>(&self, parcels: &'a mut [Vec<u8>]) -> Vec<&'a mut [u8]> {
        let mut rows: Vec<&mut [u8]> = std::iter::repeat_with(Default::default).take(self.rows).collect();
        for (parcel, seats) in parcels.iter_mut().zip(&self.by_peer) {
            for (row, &index) in parcel.chunks_exact_mut(self.row_bytes).zip(seats) {
                rows[index as usize] = row;
            }
        }
        rows
    }

    /// The rows of received parcels, by index. Trailers must have been cut off.
    pub fn rows<'a>(&self, parcels: &'a [Bytes]) -> Result<Vec<&'a [u8]>, TrainError> {
        let mut rows: Vec<&[u8]> = vec![&[]; self.rows];
        for (peer, (parcel, seats)) in parcels.iter().zip(&self.by_peer).enumerate() {
            if parcel.len() != seats.len() * self.row_bytes {
                return Err(wrong_size(peer));
            }
            for (row, &index) in parcel.chunks_exact(self.row_bytes).zip(seats) {
                rows[index as usize] = row;
            }
        }
        Ok(rows)
    }
}

/// Cuts the last `bytes` off the parcel from `peer`.
pub(super) fn cut_trailer(parcels: &mut [Bytes], peer: usize, bytes: usize) -> Result<Bytes, TrainError> {
    let start = parcels[peer].len().checked_sub(bytes).ok_or_else(|| wrong_size(peer))?;
    Ok(parcels[peer].split_off(start))
}

pub(super) fn wrong_size(peer: usize) -> TrainError {
    TrainError::Refused(format!("peer {peer} of an exchange sent more or less than the counts announced"))
}
