//! Activations that wait in memory for a later pass, as bfloat16 unless the precision is `f32`.
//!
//! Values are rounded as a product rounds its factors, so a bfloat16 product cannot tell that they were saved.
#![allow(unsafe_code)]

use std::ops::Range;

use crate::matrix::Aligned;
use crate::prefetch::{prefetch_during_products, prefetch_line};
use crate::{
    Checksum, LANES, Overwriter, Path, Precision, Vector, View, ViewMut, bands, dispatch, for_lanes,
    overwrite_twice,
};

/// Values of a row that share a vector of words.
pub(crate) const RUN: usize = 2 * LANES;
/// Rows are mostly taken in order, but in runs too short for the processor's own prefetcher.
const PREFETCHED_WORDS: usize = 2048;

/// `for_each_run!(rows, runs, |row, run| body)`. A head may be a single run, for which an inner loop would cost more than its body.
macro_rules! for_each_run {
    ($rows:expr, $runs:expr, |$row:ident, $run:ident| $body:expr) => {
        match ($rows, $runs) {
            (rows, 1) => for_each_run!(@ rows, 1, |$row, $run| $body),
            (rows, 2) => for_each_run!(@ rows, 2, |$row, $run| $body),
            (rows, runs) => for_each_run!(@ rows, runs, |$row, $run| $body),
        }
    };
    (@ $rows:expr, $runs:expr, |$row:ident, $run:ident| $body:expr) => {
        for $row in 0..$rows {
            for $run in 0..$runs {
                $body
            }
        }
    };
}

/// A matrix that is written and read in runs of rows. Reuse does not allocate.
#[derive(Clone, Default)]
pub struct SavedMatrix {
    words: Aligned,
    row_words: usize,
    rounds: bool,
}

impl SavedMatrix {
    /// The memory that each row takes.
    pub fn row_bytes(precision: Precision, width: usize) -> usize {
        let words = if precision == Precision::F32 { width } else { width.div_ceil(RUN) * LANES };
        words * size_of::<f32>()
    }

    /// Sets the shape. The rows then hold leftovers.
    pub fn reshape(&mut self, precision: Precision, height: usize, width: usize) {
        self.row_words = Self::row_bytes(precision, width) / size_of::<f32>();
        self.rounds = precision != Precision::F32;
        self.words.grow_to(height * self.row_words);
    }

    /// The memory that it holds, which is that of its largest shape so far.
    pub fn held_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// Replaces the rows from `first` on. `rows` may be narrower than the matrix.
    pub fn write(&mut self, path: Path, first: usize, rows: View) {
        for band in bands(rows) {
            overwrite_twice(|| self.write_once(path, first + band.start, rows.rows(band.clone())));
        }
    }

    /// One run of [`Self::write`], to end a kernel for [`overwrite_twice`]. Its comparison then covers all that led to `rows`.
    pub fn write_once(&mut self, path: Path, first: usize, rows: View) -> bool {
        dispatch!(path, Self::write_rows(self, first, rows))
    }

    /// Fills `rows` with the rows from `first` on.
    pub fn read(&self, path: Path, first: usize, rows: ViewMut) {
        self.read_bands(path, first, None, rows);
    }

    /// As [`Self::read`], with each row multiplied by its factor.
    pub fn read_scaled(&self, path: Path, first: usize, factors: &[f32], rows: ViewMut) {
        self.read_bands(path, first, Some(factors), rows);
    }

    fn read_bands(&self, path: Path, first: usize, factors: Option<&[f32]>, mut rows: ViewMut) {
        for band in bands(rows.view()) {
            let (first, factors) = (first + band.start, factors.map(|it| &it[band.clone()]));
            overwrite_twice(|| {
                let rows = rows.rows_mut(band.clone());
                match factors {
                    Some(factors) => dispatch!(path, Self::read_rows(self, first, Scaled(factors), rows)),
                    None => dispatch!(path, Self::read_rows(self, first, Plain, rows)),
                }
            });
        }
    }

    /// See [`prefetch_during_products`]. It does nothing unless it has those rows.
    pub fn prefetch_during_products(&self, rows: Range<usize>) {
        prefetch_during_products(self.words.get(rows.start * self.row_words..rows.end * self.row_words));
    }

    /// Reads all of its memory.
    pub fn add_to(&self, checksum: &mut Checksum) {
        checksum.add(&self.words);
    }

    /// All runs of a matrix of bfloat16, and how many each row has.
    #[inline(always)]
    pub(crate) fn runs(&self) -> (&[[f32; LANES]], usize) {
        assert!(self.rounds);
        (self.words.as_chunks().0, self.row_words / LANES)
    }

    /// Rows may be as short as one run, so bounds are checked once for all whole runs.
    #[inline(always)]
    fn write_rows<V: Vector>(&mut self, first: usize, rows: View) -> bool {
        let mut writer = Overwriter::<V>::new();
        let (step, whole) = (self.row_words, if self.rounds { rows.width() / RUN } else { 0 });
        assert!(whole * LANES <= step);
        let saved = &mut self.words[first * step..][..rows.height() * step];
        let (from, stride, to) = (rows.values.as_ptr(), rows.stride, saved.as_mut_ptr());
        for_each_run!(rows.height(), whole, |row, run| {
            prefetch_line(to.wrapping_add(row * step + run * LANES + PREFETCHED_WORDS));
            // SAFETY: a view holds all of its rows, and `saved` has room for `whole` vectors of each.
            unsafe {
                let values: &[f32; RUN] = &*from.add(row * stride + run * RUN).cast();
                writer.store(round_run(values), &mut *to.add(row * step + run * LANES).cast());
            }
        });
        for row in 0..if whole * RUN < rows.width() { rows.height() } else { 0 } {
            let (rest, words) =
                (&rows.row(row)[whole * RUN..], &mut saved[row * step..][whole * LANES..step]);
            match self.rounds {
                true => writer.write(round_run(rest), &mut words[..LANES], 0),
                false => {
                    for_lanes!(rest.len(), |at| writer.write(V::read(rest, at), &mut words[..rest.len()], at))
                }
            }
        }
        writer.has_changed()
    }

    #[inline(always)]
    fn read_rows<V: Vector>(&self, first: usize, factors: impl Factors, mut rows: ViewMut) -> bool {
        let mut writer = Overwriter::<V>::new();
        let (step, whole) = (self.row_words, if self.rounds { rows.width() / RUN } else { 0 });
        assert!(whole * LANES <= step);
        let saved = &self.words[first * step..][..rows.height() * step];
        let (from, to, stride) = (saved.as_ptr(), rows.values.as_mut_ptr(), rows.stride);
        for_each_run!(rows.height(), whole, |row, run| {
            prefetch_line(from.wrapping_add(row * step + run * LANES + PREFETCHED_WORDS));
            // SAFETY: a view holds all of its rows, and `saved` holds `whole` vectors of each.
            unsafe {
                let values: &mut [f32; RUN] = &mut *to.add(row * stride + run * RUN).cast();
                write_run(
                    V::load(&*from.add(row * step + run * LANES).cast()),
                    (factors, row),
                    values,
                    &mut writer,
                );
            }
        });
        for row in 0..if whole * RUN < rows.width() { rows.height() } else { 0 } {
            let (rest, words) =
                (&mut rows.row_mut(row)[whole * RUN..], &saved[row * step..][whole * LANES..step]);
            match self.rounds {
                true => write_run(V::read(&words[..LANES], 0), (factors, row), rest, &mut writer),
                false => for_lanes!(rest.len(), |at| writer.write(
                    factors.apply(V::read(words, at), row),
                    rest,
                    at
                )),
            }
        }
        writer.has_changed()
    }
}

#[inline(always)]
fn round_run<V: Vector>(run: &[f32]) -> V {
    V::read(run, 0).round_factor().join_high_halves(V::read(run, LANES).round_factor())
}

#[inline(always)]
fn write_run<V: Vector>(
    words: V,
    (factors, row): (impl Factors, usize),
    run: &mut [f32],
    writer: &mut Overwriter<V>,
) {
    let [first, second] = words.split_high_halves();
    let [first, second] = [factors.apply(first, row), factors.apply(second, row)];
    writer.write(first, run, 0);
    if run.len() > LANES {
        writer.write(second, run, LANES);
    }
}

/// What the rows that are read get multiplied by.
trait Factors: Copy {
    fn apply<V: Vector>(self, values: V, row: usize) -> V;
}

#[derive(Clone, Copy)]
struct Plain;

impl Factors for Plain {
    #[inline(always)]
    fn apply<V: Vector>(self, values: V, _: usize) -> V {
        values
    }
}

#[derive(Clone, Copy)]
struct Scaled<'a>(&'a [f32]);

impl Factors for Scaled<'_> {
    #[inline(always)]
    fn apply<V: Vector>(self, values: V, row: usize) -> V {
        values * V::splat(self.0[row])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_rounded_to_even_and_scaled_at_every_width() {
        let ulp = 1.0 / 128.0;
        let values = [1.0 + ulp / 2.0, 1.0 + ulp * 1.5, -1.0 - ulp * 0.51, f32::INFINITY, f32::NAN];
        let rounded = [1.0, 1.0 + ulp * 2.0, -1.0 - ulp, f32::INFINITY, f32::NAN];
        for (precision, kept) in [(Precision::Int16, rounded), (Precision::F32, values)] {
            for (path, width) in
                Path::available().into_iter().flat_map(|path| (1..70).map(move |it| (path, it)))
            {
                let (mut saved, mut read) = (SavedMatrix::default(), vec![0.0; 2 * width]);
                saved.reshape(precision, 4, 69);
                saved.write(path, 1, View::new(&values.repeat(width)[..3 * width], width));
                saved.read_scaled(path, 2, &[1.0, 3.0], ViewMut::new(&mut read, width));
                let expected =
                    (width..3 * width).map(|at| kept[at % 5] * if at < 2 * width { 1.0 } else { 3.0 });
                assert_eq!(
                    format!("{read:?}"),
                    format!("{:?}", expected.collect::<Vec<_>>()),
                    "{path} {width}"
                );
            }
        }
    }
}
