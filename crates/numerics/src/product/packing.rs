//! The loops that round a matrix and lay it out as a factor.
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::ops::Range;

use super::Products;
use super::factors::{PANEL, Shape};
use super::format::{Format, RUN, with_format};
use super::integers::{self, Layout};
use crate::path::inlined;
use crate::twice::CACHED_VALUES;
use crate::{LANES, Overwriter, Vector, View, overwrite_twice, tiles};

/// Where a factor's words go.
pub(super) struct Place<'a> {
    pub words: &'a mut [f32],
    pub scales: &'a mut [f32],
    pub shape: Shape,
}

/// How often each part of a matrix is packed.
#[derive(Clone, Copy)]
pub(super) enum Runs {
    One,
    Two,
}

impl Runs {
    /// `kernel` is as for [`overwrite_twice`], and is told whether this is its last run.
    #[inline(always)]
    pub fn of(self, mut kernel: impl FnMut(bool) -> bool) {
        match self {
            Self::One => _ = kernel(true),
            Self::Two => {
                let mut has_run = false;
                overwrite_twice(|| kernel(std::mem::replace(&mut has_run, true)));
            }
        }
    }
}

pub(super) fn left(products: Products, matrix: View, left: Place) {
    match products.rounding.is_to_integers() {
        true => integers::pack(products.path, Layout::Left, matrix, left, Runs::Two),
        false => by_bands(products, matrix, [Some(left), None], Runs::Two),
    }
}

pub(super) fn right(products: Products, matrix: View, right: Place, runs: Runs) {
    match products.rounding.is_to_integers() {
        true => integers::pack(products.path, Layout::Right, matrix, right, runs),
        false => by_bands(products, matrix, [None, Some(right)], runs),
    }
}

pub(super) fn both(products: Products, matrix: View, left: Place, right: Place) {
    match products.rounding.is_to_integers() {
        true => {
            self::left(products, matrix, left);
            self::right(products, matrix, right, Runs::Two);
        }
        false => by_bands(products, matrix, [Some(left), Some(right)], Runs::Two),
    }
}

pub(super) fn transposed(products: Products, matrix: View, mut right: Place, runs: Runs) {
    if products.rounding.is_to_integers() {
        return integers::pack(products.path, Layout::Transposed, matrix, right, runs);
    }
    for first_row in (0..matrix.height()).step_by(LANES) {
        runs.of(|_| with_format!(products, by_squares(matrix, first_row, &mut right)));
    }
}

fn by_bands(products: Products, matrix: View, [mut left, mut right]: [Option<Place>; 2], runs: Runs) {
    for pairs in tiles(matrix.height().div_ceil(2), CACHED_VALUES.div_ceil(2 * matrix.width().max(1))) {
        runs.of(|_| match (&mut left, &mut right) {
            (Some(left), None) => with_format!(products, by_row_pairs(matrix, &pairs, Some(left), None)),
            (None, Some(right)) => with_format!(products, by_row_pairs(matrix, &pairs, None, Some(right))),
            (Some(left), Some(right)) => {
                with_format!(products, by_row_pairs(matrix, &pairs, Some(left), Some(right)))
            }
            (None, None) => false,
        });
    }
}

/// Rows past the end read as zeros.
#[inline(always)]
pub(super) fn row_or_empty<'a>(matrix: &'a View, row: usize) -> &'a [f32] {
    if row < matrix.height() { matrix.row(row) } else { &[] }
}

/// Bounds checks would double the time of this loop, which is second only to the products themselves.
#[inline(always)]
fn by_row_pairs<F: Format>(
    format: F,
    matrix: View,
    pairs: &Range<usize>,
    left: Option<&mut Place>,
    right: Option<&mut Place>,
) -> bool {
    let (runs, mut writer) = (matrix.width().div_ceil(RUN), Overwriter::new());
    let (pair_words, run_words) = (2 / F::VALUES_PER_WORD, RUN / F::VALUES_PER_WORD);
    let left = left.map(|Place { words, .. }| words[..2 * pairs.end * runs * run_words].as_mut_ptr());
    let right = right.map(|Place { words, shape, .. }| {
        let last_panel = shape.start_of(matrix.width().saturating_sub(1) / PANEL * PANEL);
        (words[..last_panel + pairs.end * pair_words * PANEL].as_mut_ptr(), shape.panel_step)
    });
    let mut put = inlined(
        #[inline(always)]
        |pair: usize, run: usize, rows: [F::Words; 2]| {
            if let Some(left) = left {
                for row in 0..2 {
                    let at = ((2 * pair + row) * runs + run) * run_words;
                    // SAFETY: the slice that `left` came from holds `runs` runs for each row of `pairs`.
                    unsafe { store(rows[row].as_ref(), left.add(at), &mut writer) };
                }
            }
            if let Some((right, panel_step)) = right {
                let start = run * RUN / PANEL * panel_step + run * RUN % PANEL + pair * pair_words * PANEL;
                let across = F::across(rows);
                for row in 0..pair_words {
                    // SAFETY: the slice that `right` came from holds `pairs` of the last panel.
                    unsafe { store(&across.as_ref()[row], right.add(start + row * PANEL), &mut writer) };
                }
            }
        },
    );
    for pair in pairs.clone() {
        let (even, odd) = (matrix.row(2 * pair), row_or_empty(&matrix, 2 * pair + 1));
        let odd_runs = odd.as_chunks::<RUN>().0;
        let even_runs = &even.as_chunks::<RUN>().0[..odd_runs.len()];
        for run in 0..odd_runs.len() {
            put(pair, run, [format.read(&even_runs[run], 0), format.read(&odd_runs[run], 0)]);
        }
        for run in odd_runs.len()..runs {
            put(pair, run, [format.read(even, run * RUN), format.read(odd, run * RUN)]);
        }
    }
    writer.has_changed()
}

/// # Safety
///
/// `to` has room for all of `vectors`.
#[inline(always)]
unsafe fn store<V: Vector>(vectors: &[V], to: *mut f32, writer: &mut Overwriter<V>) {
    for index in 0..vectors.len() {
        // SAFETY: the caller's promise.
        writer.store(vectors[index], unsafe { &mut *to.add(index * LANES).cast() });
    }
}

/// Sixteen rows.
#[inline(always)]
fn by_squares<F: Format>(
    format: F,
    matrix: View,
    first_row: usize,
    Place { words, shape, .. }: &mut Place,
) -> bool {
    let (whole_rows, mut writer) = (first_row + LANES <= shape.outer, Overwriter::new());
    for word in (0..shape.words(shape.depth)).step_by(LANES) {
        let at = word * F::VALUES_PER_WORD;
        let mut square = [F::V::splat(0.0); LANES];
        if whole_rows && at + LANES * F::VALUES_PER_WORD <= shape.depth {
            let values = &matrix.values[first_row * matrix.stride + at..];
            for (row, vector) in square.iter_mut().enumerate() {
                *vector =
                    format.read(&values[row * matrix.stride..][..LANES * F::VALUES_PER_WORD], 0).as_ref()[0];
            }
        } else {
            for (row, vector) in square.iter_mut().enumerate() {
                *vector = format.read(row_or_empty(&matrix, first_row + row), at).as_ref()[0];
            }
        }
        write_transposed(square, &mut words[shape.start_of(first_row) + word * PANEL..], &mut writer);
    }
    writer.has_changed()
}

/// Writes the columns of `square` as rows of a panel.
#[inline(always)]
pub(super) fn write_transposed<V: Vector>(square: [V; LANES], panel: &mut [f32], writer: &mut Overwriter<V>) {
    let square = V::transpose(square);
    let panel = &mut panel[..(LANES - 1) * PANEL + LANES];
    for row in 0..LANES {
        writer.write(square[row], panel, row * PANEL);
    }
}
