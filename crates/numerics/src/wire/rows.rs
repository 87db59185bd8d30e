//! A token's activations, or their gradient, on the wire.
//!
//! A row is one byte of *tag*, then `hidden` values in the job's precision. Rows that stay on their host
//! take the same form, so where an expert runs cannot change a bit. The tag is the exclusive or of its token's index and
//! all other bytes. So each reader notices a row that is in the place of another, or in which a bit has flipped.

use crate::twice::BAND_VALUES;
use crate::{MACS_PER_VALUE, Path, RowPrecision, Vector, dispatch, share, twice};

/// Threads share a token chunk's rows in runs of so many.
pub const SHARED_ROWS: usize = 128;

/// How one job's rows are encoded.
#[derive(Clone, Copy)]
pub struct RowFormat {
    precision: RowPrecision,
    /// Values in a row.
    pub hidden: usize,
}

/// A row is damaged, or belongs to another token than its place says.
pub struct WrongRow;

impl RowFormat {
    /// Rows of `hidden` values, rounded to `precision`.
    pub fn new(precision: RowPrecision, hidden: usize) -> Self {
        Self { precision, hidden }
    }

    /// The size of one row.
    #[inline]
    pub fn bytes(self) -> usize {
        1 + self.precision.bytes(self.hidden)
    }

    /// So many rows stay in the cache from their first run to their second.
    pub fn rows_in_a_band(self) -> usize {
        BAND_VALUES.div_ceil(self.hidden)
    }

    /// Writes the row of each of `tokens` to the start of an equal part of `rows`, [`twice()`]. Its tag also covers the rest of
    /// that part, which a reader must then be given too.
    pub fn encode(self, mut tokens: impl ExactSizeIterator<Item = u32>, values_td: &[f32], rows: &mut [u8]) {
        let (stride, count, mut band) = (rows.len() / tokens.len(), self.rows_in_a_band(), Vec::new());
        for (values_td, rows) in values_td.chunks(count * self.hidden).zip(rows.chunks_mut(count * stride)) {
            band.clear();
            band.extend(tokens.by_ref().take(count));
            self.encode_band(&band, values_td, rows);
        }
    }

    fn encode_band(self, tokens: &[u32], values_td: &[f32], rows: &mut [u8]) {
        twice(|| {
            dispatch!(Path::chosen(), Self::encode_rows(self, tokens, values_td, rows));
            crc32fast::hash(rows)
        });
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop)]
    fn encode_rows<V: Vector>(self, tokens: &[u32], values_td: &[f32], rows: &mut [u8]) {
        let (stride, bytes) = (rows.len() / tokens.len(), self.bytes());
        for at in 0..tokens.len() {
            let values_d = &values_td[at * self.hidden..][..self.hidden];
            self.precision.encode_with::<V>(values_d, &mut rows[at * stride..][1..bytes]);
        }
        // A row that had only just been written in narrower pieces could not be read yet.
        for at in 0..tokens.len() {
            rows[at * stride] = tag_of(tokens[at], &rows[at * stride..][1..stride]);
        }
    }

    /// Encodes the rows of consecutive tokens.
    pub fn encode_all(self, first_token: u32, values_td: &[f32]) -> Vec<u8> {
        let mut rows = vec![0; values_td.len() / self.hidden * self.bytes()];
        let runs =
            values_td.chunks(SHARED_ROWS * self.hidden).zip(rows.chunks_mut(SHARED_ROWS * self.bytes()));
        share(values_td.len() * MACS_PER_VALUE, runs.enumerate(), |(run, (values_td, rows))| {
            let first = first_token + (run * SHARED_ROWS) as u32;
            self.encode(first..first + (values_td.len() / self.hidden) as u32, values_td, rows);
        });
        rows
    }

    /// Reads the row that should be that of `token`.
    pub fn decode(self, token: u32, row: &[u8], values_d: &mut [f32]) -> Result<(), WrongRow> {
        dispatch!(Path::chosen(), Self::read(self, token, row, None, values_d))
    }

    /// Decodes rows end to end, whichever tokens they belong to.
    pub fn decode_all(self, rows: &[u8]) -> Vec<f32> {
        let mut values_rd = vec![0.0; rows.len() / self.bytes() * self.hidden];
        let by_row = rows.chunks_exact(self.bytes()).zip(values_rd.chunks_exact_mut(self.hidden));
        by_row.for_each(|(row, values_d)| self.precision.decode(&row[1..], values_d));
        values_rd
    }

    /// Adds `factor` times a row to `sums_d`.
    pub fn add_scaled(self, token: u32, row: &[u8], factor: f32, sums_d: &mut [f32]) -> Result<(), WrongRow> {
        dispatch!(Path::chosen(), Self::read(self, token, row, Some(factor), sums_d))
    }

    #[inline(always)]
    fn read<V: Vector>(
        self,
        token: u32,
        row: &[u8],
        factor: Option<f32>,
        values_d: &mut [f32],
    ) -> Result<(), WrongRow> {
        if row[0] != tag_of(token, &row[1..]) {
            return Err(WrongRow);
        }
        match factor {
            Some(factor) => self.precision.add_scaled::<V>(&row[1..self.bytes()], factor, values_d),
            None => self.precision.decode_with::<V>(&row[1..self.bytes()], values_d),
        }
        Ok(())
    }
}

#[inline(always)]
fn tag_of(token: u32, values: &[u8]) -> u8 {
    let (lines, mut rest) = values.as_chunks::<64>();
    let (mut words, mut word) = ([0u64; 8], u64::from(token as u8));
    for line in lines {
        let line: [u64; 8] = bytemuck::pod_read_unaligned(line);
        for at in 0..8 {
            words[at] ^= line[at];
        }
    }
    word ^= words[0] ^ words[1] ^ words[2] ^ words[3] ^ words[4] ^ words[5] ^ words[6] ^ words[7];
    while let Some((part, later)) = rest.split_first_chunk() {
        (word, rest) = (word ^ u64::from_le_bytes(*part), later);
    }
    for at in 0..7 {
        word ^= u64::from(rest.get(at).copied().unwrap_or(0));
    }
    word ^= word >> 32;
    word ^= word >> 16;
    (word ^ word >> 8) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_is_the_parity_of_the_token_and_all_bytes() {
        let bytes = Vec::from_iter((0..200u32).map(|at| (at * at + 1) as u8));
        for len in 0..bytes.len() {
            assert_eq!(tag_of(0x1234, &bytes[..len]), bytes[..len].iter().fold(0x34, |tag, byte| tag ^ byte));
        }
    }
}
