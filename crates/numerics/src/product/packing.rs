//! The loops that round a matrix and lay it out as a factor.

use super::Products;
use super::factors::{PANEL, Shape};
use super::format::{Format, RUN, with_format};
use super::integers::{self, Layout};
use crate::path::inlined;
use crate::{Checksum, LANES, SPAN, Vector, View};

/// Where a factor's words go.
pub(super) struct Place<'a> {
    pub words: &'a mut [f32],
    pub scales: &'a mut [f32],
    pub shape: Shape,
}

impl Place<'_> {
    /// For one run of packing. Only the first adds up the panels, since every product does that again and compares.
    pub fn for_a_run(&mut self) -> Place<'_> {
        let shape = self.shape;
        self.shape.summed_outer = 0;
        Place { words: self.words, scales: self.scales, shape }
    }

    /// Of all that packing writes here, and of some padding that it leaves as it is.
    pub fn checksum(&self) -> Checksum {
        let (Self { words, scales, shape }, mut checksum) = (self, Checksum::default());
        let is_integers = shape.rounding.is_to_integers();
        checksum.add_rows(if shape.word_step == 1 {
            let blocks = if is_integers { shape.depth.div_ceil(shape.block_depth()) } else { 1 };
            View::with_stride(words, [blocks, shape.outer * shape.outer_step], shape.block_step)
        } else {
            let panel_words = shape.words(shape.depth.next_multiple_of(shape.block_depth())) * PANEL;
            View::with_stride(words, [shape.outer.div_ceil(PANEL), panel_words], shape.panel_step)
        });
        if is_integers {
            let rows = shape.scale_of(shape.depth.div_ceil(SPAN), 0) / shape.scales_to_offsets;
            let size = [rows, shape.outer.next_multiple_of(PANEL)];
            checksum.add_rows(View::with_stride(scales, size, shape.scales_to_offsets));
        }
        checksum
    }
}

pub(super) fn left(products: Products, matrix: View, left: Place) {
    match products.rounding.is_to_integers() {
        true => integers::pack(products.path, Layout::Left, matrix, left),
        false => with_format!(products, by_row_pairs(matrix, Some(left), None)),
    }
}

pub(super) fn right(products: Products, matrix: View, right: Place) {
    match products.rounding.is_to_integers() {
        true => integers::pack(products.path, Layout::Right, matrix, right),
        false => with_format!(products, by_row_pairs(matrix, None, Some(right))),
    }
}

pub(super) fn both(products: Products, matrix: View, left: Place, right: Place) {
    match products.rounding.is_to_integers() {
        true => {
            self::left(products, matrix, left);
            self::right(products, matrix, right);
        }
        false => with_format!(products, by_row_pairs(matrix, Some(left), Some(right))),
    }
}

pub(super) fn transposed(products: Products, matrix: View, right: Place) {
    match products.rounding.is_to_integers() {
        true => integers::pack(products.path, Layout::Transposed, matrix, right),
        false => with_format!(products, by_squares(matrix, right)),
    }
}

/// Rows past the end read as zeros.
#[inline(always)]
pub(super) fn row_or_empty<'a>(matrix: &'a View, row: usize) -> &'a [f32] {
    if row < matrix.height() { matrix.row(row) } else { &[] }
}

/// Bounds checks would double the time of this loop, which is second only to the products themselves.
#[inline(always)]
#[allow(unsafe_code)]
fn by_row_pairs<F: Format>(format: F, matrix: View, left: Option<Place>, right: Option<Place>) {
    let (pairs, runs) = (matrix.height().div_ceil(2), matrix.width().div_ceil(RUN));
    let (pair_words, run_words) = (2 / F::VALUES_PER_WORD, RUN / F::VALUES_PER_WORD);
    let left = left.map(|Place { words, .. }| words[..2 * pairs * runs * run_words].as_mut_ptr());
    let right = right.map(|Place { words, shape, .. }| {
        let last_panel = shape.start_of(matrix.width().saturating_sub(1) / PANEL * PANEL);
        (words[..last_panel + pairs * pair_words * PANEL].as_mut_ptr(), shape)
    });
    let put = inlined(
        #[inline(always)]
        |pair: usize, run: usize, rows: [F::Words; 2]| {
            if let Some(left) = left {
                for (row, words) in rows.iter().enumerate() {
                    // SAFETY: the slice that `left` came from holds `runs` runs for each of `2 * pairs` rows.
                    unsafe { store(words.as_ref(), left.add(((2 * pair + row) * runs + run) * run_words)) };
                }
            }
            if let Some((right, shape)) = right {
                let start =
                    shape.start_of(run * RUN / PANEL * PANEL) + run * RUN % PANEL + pair * pair_words * PANEL;
                for (row, words) in F::across(rows).as_ref().iter().enumerate() {
                    // SAFETY: the slice that `right` came from holds `pairs` pairs of the last panel.
                    unsafe { store(words, right.add(start + row * PANEL)) };
                }
            }
        },
    );
    let whole_pairs = if matrix.width().is_multiple_of(RUN) { matrix.height() / 2 } else { 0 };
    for pair in 0..whole_pairs {
        let (even, odd) =
            (matrix.row(2 * pair).as_chunks::<RUN>().0, matrix.row(2 * pair + 1).as_chunks::<RUN>().0);
        for (run, (even, odd)) in even.iter().zip(odd).enumerate() {
            put(pair, run, [format.read(even, 0), format.read(odd, 0)]);
        }
    }
    for pair in whole_pairs..pairs {
        let (even, odd) = (matrix.row(2 * pair), row_or_empty(&matrix, 2 * pair + 1));
        for run in 0..runs {
            put(pair, run, [format.read(even, run * RUN), format.read(odd, run * RUN)]);
        }
    }
}

/// # Safety
///
/// `to` has room for all of `vectors`.
#[inline(always)]
#[allow(unsafe_code)]
unsafe fn store<V: Vector>(vectors: &[V], to: *mut f32) {
    for (index, vector) in vectors.iter().enumerate() {
        // SAFETY: the caller's promise.
        vector.store(unsafe { &mut *to.add(index * LANES).cast() });
    }
}

#[inline(always)]
fn by_squares<F: Format>(format: F, matrix: View, Place { words, shape, .. }: Place) {
    for first_row in (0..shape.outer).step_by(LANES) {
        let whole_rows = first_row + LANES <= shape.outer;
        for word in (0..shape.words(shape.depth)).step_by(LANES) {
            let at = word * F::VALUES_PER_WORD;
            let mut square = [F::V::splat(0.0); LANES];
            if whole_rows && at + LANES * F::VALUES_PER_WORD <= shape.depth {
                let values = &matrix.values[first_row * matrix.stride + at..];
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = format
                        .read(&values[row * matrix.stride..][..LANES * F::VALUES_PER_WORD], 0)
                        .as_ref()[0];
                }
            } else {
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = format.read(row_or_empty(&matrix, first_row + row), at).as_ref()[0];
                }
            }
            write_transposed(square, &mut words[shape.start_of(first_row) + word * PANEL..]);
        }
    }
}

/// Writes the columns of `square` as rows of a panel.
#[inline(always)]
pub(super) fn write_transposed<V: Vector>(square: [V; LANES], panel: &mut [f32]) {
    let square = V::transpose(square);
    let panel = &mut panel[..(LANES - 1) * PANEL + LANES];
    for (row, vector) in square.iter().enumerate() {
        vector.write(panel, row * PANEL);
    }
}
