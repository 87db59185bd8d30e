//! The product of a sparse matrix and a dense one of bfloat16.
//!
//! Invariants:
//! - Each result takes its terms by fused multiply-add, in the order of its row's entries, on every path.
//! - Rounded sums have no exact checksum, so each is computed twice, from two reads of its factors. The kernel mostly
//!   waits for the cache, which hides much of that. A product whose two results differ does not return.
#![allow(unsafe_code)]

use std::ops::Range;

use super::{Entry, SparseMatrix};
use crate::prefetch::{Upcoming, prefetch_line};
use crate::saved::RUN;
use crate::{LANES, Path, SavedMatrix, Vector, ViewMut, WrongProduct, dispatch};

/// The processor cannot guess which row of the dense factor comes next, and an entry takes only a few cycles.
const PREFETCHED_ENTRIES: usize = 96;

impl SparseMatrix {
    /// Sets `out` to some `rows` of this matrix times `dense`, or adds that to it if `resume`.
    ///
    /// # Panics
    ///
    /// With [`WrongProduct`] as the payload, if the processor has erred.
    pub fn accumulate(
        &self,
        path: Path,
        rows: Range<usize>,
        dense: &SavedMatrix,
        out: ViewMut,
        resume: bool,
    ) {
        dispatch!(path, Self::accumulate_soundly(self, rows, dense, out, resume));
    }

    #[inline(always)]
    fn accumulate_soundly<V: Vector>(
        &self,
        rows: Range<usize>,
        dense: &SavedMatrix,
        out: ViewMut,
        resume: bool,
    ) {
        self.accumulate_by::<V, Fused>(rows, dense, out, resume);
    }

    #[inline(always)]
    pub(super) fn accumulate_by<V: Vector, M: Multiplier<V>>(
        &self,
        rows: Range<usize>,
        dense: &SavedMatrix,
        mut out: ViewMut,
        resume: bool,
    ) {
        let ((runs, row_runs), mut differences) = (dense.runs(), V::splat(0.0));
        assert!(rows.len() == out.height() && row_runs == out.width().div_ceil(RUN));
        assert!(self.width * row_runs <= runs.len());
        let upcoming = Upcoming::of_this_thread();
        for (index, row) in rows.enumerate() {
            let (entries, out, mut run) = (self.row(row), out.row_mut(index), 0);
            let row = Row { entries: &self.entries[entries.start..], count: entries.len(), row_runs, resume };
            while run < row_runs && !(resume && entries.is_empty()) {
                let (runs, out) = (&runs[run..], &mut out[run * RUN..]);
                upcoming.fetch_run();
                // SAFETY: `dense` has a row for each column, and so many of each row's runs are left.
                run += unsafe {
                    match row_runs - run {
                        4.. if V::MANY_REGISTERS => row.multiply::<V, M, 4>(runs, out, &mut differences),
                        2.. if V::MANY_REGISTERS => row.multiply::<V, M, 2>(runs, out, &mut differences),
                        _ => row.multiply::<V, M, 1>(runs, out, &mut differences),
                    }
                };
            }
        }
        // Two NaN may differ in their payloads, and get the step refused anyway.
        let has_nan = |row| out.row(row).iter().any(|value| value.is_nan());
        if differences.largest_bits() != 0 && !(0..out.height()).any(has_nan) {
            std::panic::resume_unwind(Box::new(WrongProduct));
        }
    }
}

/// The innermost step, which a test replaces by a faulty one.
pub(super) trait Multiplier<V> {
    fn add(sum: V, a: V, b: V) -> V;
}

struct Fused;

impl<V: Vector> Multiplier<V> for Fused {
    #[inline(always)]
    fn add(sum: V, a: V, b: V) -> V {
        a.mul_add(b, sum)
    }
}

/// An array that a loop indexes lies in memory, so the innermost loop has a copy of its own, in registers.
#[inline(always)]
fn copy<V: Vector, const RUNS: usize>(sums: &[[V; 2]; RUNS]) -> [[V; 2]; RUNS] {
    let mut copy = [[V::splat(0.0); 2]; RUNS];
    for run in 0..RUNS {
        copy[run] = [sums[run][0].opaque(), sums[run][1].opaque()];
    }
    copy
}

/// One row of a product.
#[derive(Clone, Copy)]
struct Row<'a> {
    /// Its own `count`, and then those of the later rows.
    entries: &'a [Entry],
    count: usize,
    /// Of the dense factor.
    row_runs: usize,
    resume: bool,
}

impl Row<'_> {
    /// Computes the first `RUNS` runs of `out`, and returns that number.
    ///
    /// # Safety
    ///
    /// `dense` holds so many runs of each entry's row.
    #[inline(always)]
    #[allow(clippy::needless_range_loop)]
    unsafe fn multiply<V: Vector, M: Multiplier<V>, const RUNS: usize>(
        self,
        dense: &[[f32; LANES]],
        out: &mut [f32],
        differences: &mut V,
    ) -> usize {
        let mut earlier = [[[V::splat(0.0); 2]; RUNS]; 2];
        let [mut sums, mut again] = earlier;
        if self.resume {
            for at in 0..2 * RUNS {
                earlier[0][at / 2][at % 2] = V::read(out, at * LANES).opaque();
                earlier[1][at / 2][at % 2] = V::read(out, at * LANES);
            }
            [sums, again] = [copy(&earlier[0]), copy(&earlier[1])];
        }
        for (index, entry) in self.entries[..self.count].iter().enumerate() {
            if let Some(later) = self.entries.get(index + PREFETCHED_ENTRIES) {
                for run in 0..RUNS {
                    prefetch_line(dense.as_ptr().wrapping_add(later.column as usize * self.row_runs + run));
                }
            }
            // SAFETY: the caller's promise.
            unsafe {
                self.add_term::<V, M, RUNS>(&mut sums, entry, dense);
                sums[0][0] = sums[0][0].opaque();
                self.add_term::<V, M, RUNS>(&mut again, entry, dense);
            }
        }
        let [sums, again] = [copy(&sums), copy(&again)];
        for at in 0..2 * RUNS {
            if at * LANES < out.len() {
                sums[at / 2][at % 2].write(out, at * LANES);
                let again = again[at / 2][at % 2].opaque();
                let mut stored = V::read(out, at * LANES);
                if (at + 1) * LANES > out.len() {
                    stored = stored.first_or(out.len() - at * LANES, again);
                }
                *differences = differences.or_difference(stored, again);
            }
        }
        RUNS
    }

    /// # Safety
    ///
    /// As for [`Self::multiply`].
    #[inline(always)]
    unsafe fn add_term<V: Vector, M: Multiplier<V>, const RUNS: usize>(
        self,
        sums: &mut [[V; 2]; RUNS],
        entry: &Entry,
        dense: &[[f32; LANES]],
    ) {
        let (value, first) = (V::splat(entry.value), entry.column as usize * self.row_runs);
        // SAFETY: the caller's promise.
        let runs = unsafe { dense.get_unchecked(first..first + RUNS) };
        // `zip` is not always inlined, and a call would move all sums to memory.
        for run in 0..RUNS {
            let [first, second] = V::load(&runs[run]).split_high_halves();
            sums[run] = [M::add(sums[run][0], first, value), M::add(sums[run][1], second, value)];
        }
    }
}
