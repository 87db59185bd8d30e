//! Second runs of a kernel that changes a matrix in place, without a copy before them or a comparison after them.
//!
//! Both runs read the matrix. The first writes beside it, and the second writes over it and compares as it goes.
//!
//! Invariants:
//! - The two runs differ only in an address, so they are the same instructions, as [`twice`](crate::twice()) demands.
//! - A kernel writes a value at most once, and does not read it afterwards. What it does not write stays as it was.
#![allow(unsafe_code, clippy::needless_range_loop)]

use std::hint::black_box;
use std::marker::PhantomData;
use std::ops::Range;

use crate::twice::{BAND_VALUES, CACHED_VALUES};
use crate::{LANES, Matrix, Overwriter, Vector, View, ViewMut, expect_intact, fits, tiles, with_room};

/// Kernels take up to so many rows side by side.
const ROWS_TOGETHER: usize = 4;

/// Where the first run writes.
#[derive(Default)]
struct Beside(Matrix);

/// [`twice`](crate::twice()), for a kernel that takes each row of `matrices` by itself, and all of them through one
/// [`Overwriter`]. It gets a few rows at a time, with their numbers, and returns [`Overwriter::has_changed`].
#[inline]
pub fn rewrite_twice<const N: usize>(
    matrices: [ViewMut; N],
    mut kernel: impl FnMut(Range<usize>, [Rewritten; N]) -> bool,
) {
    with_room(|Beside(room)| by_bands(matrices, black_box(&mut kernel as _), room));
}

#[allow(clippy::type_complexity)]
fn by_bands<const N: usize>(
    mut matrices: [ViewMut; N],
    kernel: &mut dyn FnMut(Range<usize>, [Rewritten; N]) -> bool,
    room: &mut Matrix,
) {
    let height = matrices[0].height();
    assert!(matrices.iter().all(|it| it.height() == height));
    let stride: usize = matrices.iter().map(|it| it.width().next_multiple_of(LANES)).sum();
    let band = match CACHED_VALUES / stride.max(1) {
        0..ROWS_TOGETHER => BAND_VALUES.div_ceil(stride).min(ROWS_TOGETHER),
        rows => rows / ROWS_TOGETHER * ROWS_TOGETHER,
    };
    let beside = room.flat(band * stride).as_mut_ptr();
    for rows in tiles(height, band) {
        let mut has_changed = true;
        for is_first in [true, false] {
            let mut column = 0;
            let of_run = std::array::from_fn(|at| {
                let mut matrix = Rewritten::in_place(matrices[at].rows_mut(rows.clone()));
                matrix.earlier = Rows { first: beside.wrapping_add(column), stride };
                matrix.new = if is_first { matrix.earlier } else { matrix.new };
                column += matrix.width.next_multiple_of(LANES);
                // It lives no longer than this run.
                Rewritten { life: PhantomData, ..matrix }
            });
            has_changed = kernel(rows.clone(), of_run);
        }
        expect_intact(!has_changed);
    }
}

#[derive(Clone, Copy)]
struct Rows {
    first: *mut f32,
    stride: usize,
}

impl Rows {
    #[inline(always)]
    fn row(self, row: usize) -> *mut f32 {
        self.first.wrapping_add(row * self.stride)
    }
}

/// A matrix in one run of a kernel. Its three places may coincide, and each holds all of its rows.
pub struct Rewritten<'a> {
    old: Rows,
    new: Rows,
    /// What the new values are compared with.
    earlier: Rows,
    height: usize,
    width: usize,
    life: PhantomData<&'a mut [f32]>,
}

impl<'a> Rewritten<'a> {
    /// For a caller that sees to the second run itself.
    #[inline(always)]
    pub fn in_place(matrix: ViewMut<'a>) -> Self {
        let (height, width) = (matrix.height(), matrix.width());
        let rows = Rows { first: matrix.values.as_mut_ptr(), stride: matrix.stride };
        Self { old: rows, new: rows, earlier: rows, height, width, life: PhantomData }
    }

    /// Likewise, but it leaves `old` as it is, which suits [`overwrite_twice`](crate::overwrite_twice).
    #[inline(always)]
    pub fn beside(old: View<'a>, new: ViewMut<'a>) -> Self {
        assert!((old.height(), old.width()) == (new.height(), new.width()));
        Self {
            old: Rows { first: old.values.as_ptr().cast_mut(), stride: old.stride },
            ..Self::in_place(new)
        }
    }

    /// The number of rows.
    #[inline(always)]
    pub fn height(&self) -> usize {
        self.height
    }

    /// The number of columns.
    #[inline(always)]
    pub fn width(&self) -> usize {
        self.width
    }

    /// Some of its columns.
    #[inline(always)]
    pub fn columns(&mut self, Range { start, end }: Range<usize>) -> Rewritten<'_> {
        assert!(start <= end && end <= self.width);
        let later = |rows: Rows| Rows { first: rows.first.wrapping_add(start), ..rows };
        let (old, new, earlier) = (later(self.old), later(self.new), later(self.earlier));
        Rewritten { old, new, earlier, height: self.height, width: end - start, life: PhantomData }
    }

    /// One row.
    #[inline(always)]
    pub fn row(&mut self, row: usize) -> RewrittenRow<'_> {
        let [row] = self.rows(row);
        row
    }

    /// So many rows, from `first` on.
    #[inline(always)]
    pub fn rows<const N: usize>(&mut self, first: usize) -> [RewrittenRow<'_>; N] {
        assert!(fits::<N>(first, self.height));
        let mut rows = [const { RewrittenRow::EMPTY }; N];
        for i in 0..N {
            let (old, new, earlier) =
                (self.old.row(first + i), self.new.row(first + i), self.earlier.row(first + i));
            rows[i] = RewrittenRow { old, new, earlier, len: self.width, life: PhantomData };
        }
        rows
    }
}

/// A row of a [`Rewritten`] matrix, or a part of one. Each pointer is good for `len` values.
pub struct RewrittenRow<'a> {
    old: *const f32,
    new: *mut f32,
    earlier: *const f32,
    len: usize,
    life: PhantomData<&'a mut [f32]>,
}

impl RewrittenRow<'_> {
    const EMPTY: Self = {
        let nowhere = std::ptr::dangling_mut();
        Self { old: nowhere, new: nowhere, earlier: nowhere, len: 0, life: PhantomData }
    };

    /// What it held before this run, wherever it has not been written since.
    #[inline(always)]
    pub fn old(&self) -> &[f32] {
        // SAFETY: writing borrows `self` mutably, so nothing changes them meanwhile.
        unsafe { std::slice::from_raw_parts(self.old, self.len) }
    }

    /// Keeps only some of its columns.
    #[inline(always)]
    pub fn narrow(&mut self, Range { start, end }: Range<usize>) {
        assert!(start <= end && end <= self.len);
        (self.old, self.new) = (self.old.wrapping_add(start), self.new.wrapping_add(start));
        (self.earlier, self.len) = (self.earlier.wrapping_add(start), end - start);
    }

    /// Some of its columns.
    #[inline(always)]
    pub fn part(&mut self, columns: Range<usize>) -> RewrittenRow<'_> {
        let mut part = RewrittenRow { life: PhantomData, ..*self };
        part.narrow(columns);
        part
    }

    /// `N` whole lines from `line` on, within which no access needs a check.
    #[inline(always)]
    pub fn lines<const N: usize>(&mut self, line: usize) -> RewrittenRow<'_> {
        assert!(fits::<N>(line, self.len / LANES));
        let (old, new) = (self.old.wrapping_add(line * LANES), self.new.wrapping_add(line * LANES));
        RewrittenRow {
            old,
            new,
            earlier: self.earlier.wrapping_add(line * LANES),
            len: N * LANES,
            life: PhantomData,
        }
    }

    /// As [`Vector::load_each`].
    #[inline(always)]
    pub fn load_each<V: Vector, const N: usize>(&self, line: usize) -> [V; N] {
        V::load_each(self.old().as_chunks().0, line)
    }

    /// Writes `N` whole lines from `line` on.
    #[inline(always)]
    pub fn store_each<V: Vector, const N: usize>(
        &mut self,
        vectors: [V; N],
        line: usize,
        writer: &mut Overwriter<V>,
    ) {
        assert!(fits::<N>(line, self.len / LANES));
        for i in 0..N {
            let at = (line + i) * LANES;
            // SAFETY: the assertion covers both lines, and the first reference ends before the second begins.
            unsafe {
                let earlier = V::load(&*self.earlier.add(at).cast());
                writer.store_as(earlier, vectors[i], &mut *self.new.add(at).cast());
            }
        }
    }

    /// As [`Vector::write`].
    #[inline(always)]
    pub fn write<V: Vector>(&mut self, vector: V, at: usize, writer: &mut Overwriter<V>) {
        let (earlier, new) = (self.earlier.wrapping_add(at), self.new.wrapping_add(at));
        // SAFETY: each reference lies within the row, and ends before the next begins.
        unsafe {
            if fits::<LANES>(at, self.len) {
                writer.store_as(V::load(&*earlier.cast()), vector, &mut *new.cast());
            } else {
                let rest = self.len.checked_sub(at).expect("it begins within the row");
                let earlier = V::read(std::slice::from_raw_parts(earlier, rest), 0);
                writer.store_partial_as(earlier, vector, std::slice::from_raw_parts_mut(new, rest));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;
    use crate::{Path, WrongValues, dispatch, for_lanes};

    /// Doubles all but the first column, and flips a bit of the `wrong` value if that lies in the band.
    #[inline(always)]
    fn double<V: Vector>(mut matrices: [Rewritten; 2], first: usize, wrong: Option<[usize; 3]>) -> bool {
        let mut writer = Overwriter::<V>::new();
        for (index, matrix) in matrices.iter_mut().enumerate() {
            for row in 0..matrix.height() {
                let mut values = Vec::from_iter(matrix.row(row).old().iter().map(|it| it * 2.0));
                if let Some([_, _, column]) = wrong.filter(|it| it[..2] == [index, first + row]) {
                    values[column] = f32::from_bits(values[column].to_bits() ^ 1 << (column % 32));
                }
                let mut row = matrix.row(row);
                row.narrow(1..values.len());
                for_lanes!(values.len() - 1, |at| row.write(V::read(&values, 1 + at), at, &mut writer));
            }
        }
        writer.has_changed()
    }

    #[test]
    fn it_takes_effect_once_and_one_wrong_bit_in_either_run_of_any_band_is_caught() {
        const HEIGHT: usize = 9;
        for (path, width) in
            Path::available().into_iter().flat_map(|it| [5, 33, 700].map(|width| (it, width)))
        {
            let rewritten = |wrong: [usize; 3], wrong_run: usize| {
                let (mut values, mut runs) = ([vec![1.5; HEIGHT * 800], vec![f32::NAN; HEIGHT * width]], 0);
                let [wide, narrow] = &mut values;
                let matrices =
                    [ViewMut::with_stride(wide, [HEIGHT, width], 800), ViewMut::new(narrow, width)];
                let work = || {
                    rewrite_twice(matrices, |rows, matrices| {
                        runs += 1;
                        dispatch!(
                            path,
                            double(matrices, rows.start, (runs % 2 == wrong_run).then_some(wrong))
                        )
                    })
                };
                catch_unwind(AssertUnwindSafe(work))
                    .map(|()| values)
                    .map_err(|it| assert!(it.is::<WrongValues>()))
            };
            let [wide, narrow] = rewritten([0; 3], 2).unwrap();
            let expected = |at: usize| if (1..width).contains(&(at % 800)) { 3.0 } else { 1.5 };
            assert!(wide.iter().enumerate().all(|(at, &it)| it == expected(at)) && narrow[1].is_nan());
            for (column, run) in (1..width).step_by(1 + width / 100).flat_map(|it| [(it, 0), (it, 1)]) {
                assert!(
                    rewritten([column % 2, column % HEIGHT, column], run).is_err(),
                    "{path} {column} {run}"
                );
            }
        }
    }
}
