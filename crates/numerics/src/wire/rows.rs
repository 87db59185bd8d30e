//! A token's activations, or their gradient, on the wire.
//!
//! A row is one byte of its token's index, then `hidden` values in the job's precision. Rows that stay on their host
//! take the same form, so where an expert runs cannot change a bit. The first byte lets the receiver notice a row
//! that is in the place of another.

use crate::{MACS_PER_VALUE, Path, RowPrecision, Vector, dispatch, share};

/// Threads share a token chunk's rows in runs of so many.
pub const SHARED_ROWS: usize = 128;

/// How one job's rows are encoded.
#[derive(Clone, Copy)]
pub struct RowFormat {
    precision: RowPrecision,
    /// Values in a row.
    pub hidden: usize,
}

/// A row belongs to another token than its place says.
pub struct Misplaced;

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

    /// Writes the row of `token` to the start of `row`.
    #[inline(always)]
    pub fn encode<V: Vector>(self, token: u32, values_d: &[f32], row: &mut [u8]) {
        row[0] = token as u8;
        self.precision.encode_with::<V>(values_d, &mut row[1..self.bytes()]);
    }

    /// Encodes the rows of consecutive tokens.
    pub fn encode_all(self, first_token: u32, values_td: &[f32]) -> Vec<u8> {
        let mut rows = vec![0; values_td.len() / self.hidden * self.bytes()];
        let runs =
            values_td.chunks(SHARED_ROWS * self.hidden).zip(rows.chunks_mut(SHARED_ROWS * self.bytes()));
        share(values_td.len() * MACS_PER_VALUE, runs.enumerate(), |(run, (values_td, rows))| {
            let first_token = first_token + (run * SHARED_ROWS) as u32;
            dispatch!(Path::chosen(), Self::encode_run(self, first_token, values_td, rows));
        });
        rows
    }

    #[inline(always)]
    fn encode_run<V: Vector>(self, first_token: u32, values_td: &[f32], rows: &mut [u8]) {
        for at in 0..values_td.len() / self.hidden {
            let values_d = &values_td[at * self.hidden..][..self.hidden];
            self.encode::<V>(first_token + at as u32, values_d, &mut rows[at * self.bytes()..]);
        }
    }

    /// Reads the row that should be that of `token`.
    #[inline(always)]
    pub fn decode<V: Vector>(self, token: u32, row: &[u8], values_d: &mut [f32]) -> Result<(), Misplaced> {
        self.precision.decode_with::<V>(self.values(token, row)?, values_d);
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
    #[inline(always)]
    pub fn add_scaled<V: Vector>(
        self,
        token: u32,
        row: &[u8],
        factor: f32,
        sums_d: &mut [f32],
    ) -> Result<(), Misplaced> {
        self.precision.add_scaled::<V>(self.values(token, row)?, factor, sums_d);
        Ok(())
    }

    #[inline(always)]
    fn values(self, token: u32, row: &[u8]) -> Result<&[u8], Misplaced> {
        if row[0] == token as u8 { Ok(&row[1..self.bytes()]) } else { Err(Misplaced) }
    }
}
