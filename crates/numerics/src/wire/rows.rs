//! A token's activations, or their gradient, on the wire.
//!
//! A row is one byte of *tag*, then `hidden` values in the job's precision. Rows that stay on their host
//! take the same form, so where an expert runs cannot change a bit. The tag is the exclusive or of its token's index and
//! all other bytes. So each reader notices a row that is in the place of another, or in which a bit has flipped.
#![allow(clippy::needless_range_loop)]

use std::ops::Range;

use crate::row_precision::Term;
use crate::twice::CACHED_VALUES;
use crate::{
    LANES, MACS_PER_VALUE, Path, RowPrecision, View, ViewMut, expect_intact, overwrite_twice, prefetch,
    share, tiles, with_room,
};

/// Rows lie scattered over buffers far larger than the cache, so they are fetched so many ahead.
const ROWS_AHEAD: usize = 16;

/// Threads share a token chunk's rows in runs of so many.
pub const SHARED_ROWS: usize = 128;

/// How one job's rows are encoded.
#[derive(Clone, Copy)]
pub struct RowFormat {
    precision: RowPrecision,
    /// Values in a row.
    pub hidden: usize,
}

/// A row is damaged, or belongs to another token than its place says. It has this number among those that were read.
#[derive(Debug, PartialEq, Eq)]
pub struct WrongRow(pub usize);

/// What a band held after its first run.
#[derive(Default)]
struct FirstRun(Vec<u8>);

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

    /// So many rows stay in the first-level cache from their first run to their second.
    fn band_rows(self) -> usize {
        CACHED_VALUES.div_ceil(self.hidden)
    }

    /// For each run over a band, how far ahead it prefetches values. They take turns at the next band's lines, so that neither
    /// leaves the memory idle.
    fn ahead(self) -> impl FnMut() -> usize {
        let (band, mut line) = (self.band_rows() * self.hidden, LANES);
        move || {
            line ^= LANES;
            band + line
        }
    }

    /// Writes the row of each of `tokens` to the start of an equal part of `rows`, [`twice`](crate::twice()). Its tag also covers
    /// the rest of that part, which a reader must then be given too.
    pub fn encode(self, mut tokens: impl ExactSizeIterator<Item = u32>, values_td: &[f32], rows: &mut [u8]) {
        let (stride, count) = (rows.len() / tokens.len(), self.band_rows());
        with_room(|FirstRun(first_run)| {
            for (values_td, rows) in
                values_td.chunks(count * self.hidden).zip(rows.chunks_mut(count * stride))
            {
                rows.chunks_mut(stride).zip(&mut tokens).for_each(|(row, token)| row[0] = token as u8);
                self.encode_band(View::new(values_td, self.hidden), rows, stride, first_run);
            }
        });
    }

    /// Each row begins with its token. The tags are made between the runs, so a flipped bit fails either them or the comparison.
    fn encode_band(self, values: View, rows: &mut [u8], stride: usize, first_run: &mut Vec<u8>) {
        let encode = std::hint::black_box(
            RowPrecision::encode_fetching as fn(RowPrecision, View, &mut [u8], usize, usize),
        );
        let mut ahead = self.ahead();
        encode(self.precision, values, &mut rows[1..], stride, ahead());
        Path::chosen().run(
            #[inline(always)]
            || {
                for row in rows.chunks_exact_mut(stride) {
                    row[0] = tag_of(row[0].into(), &row[1..]);
                }
            },
        );
        first_run.clear();
        first_run.extend_from_slice(rows);
        encode(self.precision, values, &mut rows[1..], stride, ahead());
        expect_intact(first_run == rows);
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

    /// Fills `values_rd`, [`twice`](crate::twice()). `row_at` gives each row with the token that it should belong to.
    pub fn decode<'a>(
        self,
        row_at: impl Fn(usize) -> (u32, &'a [u8]),
        values_rd: &mut [f32],
    ) -> Result<(), WrongRow> {
        let (mut values, mut band) = (ViewMut::new(values_rd, self.hidden), Band::default());
        let (height, mut ahead) = (values.height(), self.ahead());
        tiles(height, self.band_rows()).try_for_each(|rows| {
            fetch_after(&rows, height, |at| row_at(at).1);
            overwrite_twice(|| {
                band.clear();
                rows.clone().for_each(|at| band.push(at, row_at(at), 1.0));
                self.decode_band(&band, values.rows_mut(rows.clone()), ahead())
            });
            band.check_tags()
        })
    }

    fn decode_band(self, band: &Band, values: ViewMut, ahead: usize) -> bool {
        self.precision.decode_each(|row| band.terms[row].0, values, ahead)
    }

    /// Decodes rows end to end, whichever tokens they belong to.
    pub fn decode_all(self, rows: &[u8]) -> Vec<f32> {
        let mut values_rd = vec![0.0; rows.len() / self.bytes() * self.hidden];
        let values = ViewMut::new(&mut values_rd, self.hidden);
        self.precision.decode(rows.get(1..).unwrap_or_default(), self.bytes(), values);
        values_rd
    }

    /// Writes for consecutive tokens the sum of their rows times their factors, in order and [`twice`](crate::twice()). Each has
    /// equally many *terms*, of which `term_at` gives those that exist. `ends_tk` gets the `f32` that ends each one's row.
    pub fn add_up<'a>(
        self,
        first_token: u32,
        term_at: impl Fn(usize) -> Option<(&'a [u8], f32)>,
        sums_td: &mut [f32],
        ends_tk: &mut [f32],
    ) -> Result<(), WrongRow> {
        let (mut sums, mut band, mut bounds) =
            (ViewMut::new(sums_td, self.hidden), Band::default(), Vec::new());
        let (per_token, mut ahead) = (ends_tk.len() / sums.height().max(1), self.ahead());
        tiles(sums.height(), self.band_rows()).try_for_each(|tokens| {
            let terms = tokens.start * per_token..tokens.end * per_token;
            fetch_after(&terms, ends_tk.len(), |at| term_at(at).map_or(&[], |it| it.0));
            overwrite_twice(|| {
                let mut has_changed = false;
                band.clear();
                bounds.clear();
                for token in tokens.clone() {
                    let first = band.terms.len();
                    for at in token * per_token..(token + 1) * per_token {
                        let Some((row, factor)) = term_at(at) else { continue };
                        band.push(at, (first_token + token as u32, row), factor);
                        let end = row.last_chunk().copied().map_or(0.0, f32::from_le_bytes);
                        has_changed |= std::mem::replace(&mut ends_tk[at], end).to_bits() != end.to_bits();
                    }
                    bounds.push(first..band.terms.len());
                }
                has_changed | self.add_up_band(&band, &bounds, sums.rows_mut(tokens.clone()), ahead())
            });
            band.check_tags()
        })
    }

    fn add_up_band(self, band: &Band, bounds: &[Range<usize>], sums: ViewMut, ahead: usize) -> bool {
        self.precision.add_up(|row| &band.terms[bounds[row].clone()], sums, ahead)
    }
}

#[inline]
fn fetch_after<'a>(rows: &Range<usize>, count: usize, row_at: impl Fn(usize) -> &'a [u8]) {
    let ahead = ROWS_AHEAD.max(rows.len());
    let first = if rows.start == 0 { 0 } else { rows.start + ahead };
    (first..count.min(rows.end + ahead)).for_each(|at| prefetch(row_at(at)));
}

/// The rows that one run reads. Each run looks them up for itself.
#[derive(Default)]
struct Band<'a> {
    /// Without their tags.
    terms: Vec<Term<'a>>,
    /// Each one's number, and its tag without its token.
    tags: Vec<(u32, u8)>,
}

impl<'a> Band<'a> {
    #[inline]
    fn clear(&mut self) {
        self.terms.clear();
        self.tags.clear();
    }

    #[inline]
    fn push(&mut self, number: usize, (token, row): (u32, &'a [u8]), factor: f32) {
        self.terms.push((&row[1..], factor));
        self.tags.push((number as u32, row[0] ^ token as u8));
    }

    /// It comes after both runs, and so covers a bit that has flipped at any time before their end.
    fn check_tags(&self) -> Result<(), WrongRow> {
        Path::chosen().run(
            #[inline(always)]
            || {
                for (&(row, _), &(number, tag)) in self.terms.iter().zip(&self.tags) {
                    if tag != tag_of(0, row) {
                        return Err(WrongRow(number as usize));
                    }
                }
                Ok(())
            },
        )
    }
}

#[inline(always)]
fn tag_of(token: u32, values: &[u8]) -> u8 {
    let (lines, rest) = values.as_chunks::<32>();
    let (mut words, mut word) = ([0u64; 4], u64::from(token as u8));
    for line in lines {
        let line: [u64; 4] = bytemuck::pod_read_unaligned(line);
        for at in 0..4 {
            words[at] ^= line[at];
        }
        // Keeps the compiler from vectorising across lines instead, which suits only long rows.
        std::hint::black_box(());
    }
    let (whole, rest) = rest.as_chunks();
    for at in 0..whole.len().min(3) {
        word ^= u64::from_le_bytes(whole[at]);
    }
    match values.last_chunk() {
        Some(&last) => word ^= u64::from_le_bytes(last) >> 8 >> (8 * (7 - rest.len())),
        None => rest.iter().for_each(|&byte| word ^= u64::from(byte)),
    }
    word ^= words[0] ^ words[1] ^ words[2] ^ words[3];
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
