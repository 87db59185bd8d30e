//! A token's activations, or their gradient, on the wire.
//!
//! A row is one byte of *tag*, then `hidden` values in the job's precision. Rows that stay on their host
//! take the same form, so where an expert runs cannot change a bit. The tag is the exclusive or of its token's index and
//! all other bytes. So each reader notices a row that is in the place of another, or in which a bit has flipped.

use crate::{MACS_PER_VALUE, RowPrecision, share, twice};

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
    pub fn bytes(self) -> usize {
        1 + self.precision.bytes(self.hidden)
    }

    /// Writes the row of each of `tokens` to the start of an equal part of `rows`, [`twice()`]. Its tag also covers the rest of
    /// that part, which a reader must then be given too.
    pub fn encode(
        self,
        tokens: impl ExactSizeIterator<Item = u32> + Clone,
        values_td: &[f32],
        rows: &mut [u8],
    ) {
        let stride = rows.len() / tokens.len();
        twice(|| {
            let by_token = values_td.chunks_exact(self.hidden).zip(rows.chunks_exact_mut(stride));
            by_token
                .zip(tokens.clone())
                .for_each(|((values_d, row), token)| self.encode_row(token, values_d, row));
            crc32fast::hash(rows)
        });
    }

    fn encode_row(self, token: u32, values_d: &[f32], row: &mut [u8]) {
        self.precision.encode(values_d, &mut row[1..self.bytes()]);
        row[0] = tag_of(token, &row[1..]);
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
    #[inline]
    pub fn decode(self, token: u32, row: &[u8], values_d: &mut [f32]) -> Result<(), WrongRow> {
        self.precision.decode(self.values(token, row)?, values_d);
        Ok(())
    }

    /// Decodes rows end to end, whichever tokens they belong to.
    pub fn decode_all(self, rows: &[u8]) -> Vec<f32> {
        let mut values_rd = vec![0.0; rows.len() / self.bytes() * self.hidden];
        let by_row = rows.chunks_exact(self.bytes()).zip(values_rd.chunks_exact_mut(self.hidden));
        by_row.for_each(|(row, values_d)| self.precision.decode(&row[1..], values_d));
        values_rd
    }

    /// Adds `factor` times a row to `sums_d`.
    #[inline]
    pub fn add_scaled(self, token: u32, row: &[u8], factor: f32, sums_d: &mut [f32]) -> Result<(), WrongRow> {
        self.precision.add_scaled(self.values(token, row)?, factor, sums_d);
        Ok(())
    }

    #[inline]
    fn values(self, token: u32, row: &[u8]) -> Result<&[u8], WrongRow> {
        if row[0] == tag_of(token, &row[1..]) { Ok(&row[1..self.bytes()]) } else { Err(WrongRow) }
    }
}

fn tag_of(token: u32, values: &[u8]) -> u8 {
    let (words, rest) = values.as_chunks();
    let word = words.iter().fold(0, |all, &word| all ^ u64::from_le_bytes(word));
    let folded = [32, 16, 8].iter().fold(word, |word, shift| word ^ word >> shift);
    rest.iter().fold(token as u8 ^ folded as u8, |tag, byte| tag ^ byte)
}
