//! Notices a processor's errors in arithmetic that has no exact checksum, by doing that arithmetic twice.
//!
//! Invariants:
//! - It changes no bit of a result.
//! - Both runs go through the same instructions, so on sound hardware they agree even in the payload of a NaN.
//! - Work whose two runs differ does not return, so no caller can forget to look.

use std::hint::black_box;
use std::ops::Range;

use crate::vector::array_at_mut;
use crate::{Checksum, LANES, Matrix, Path, Vector, View, ViewMut, dispatch, for_lanes, tiles, with_room};

/// A matrix whose size depends on the model is changed in bands of about so many values. Each thread keeps a copy of a band.
pub(crate) const BAND_VALUES: usize = 1 << 13;
/// About so many values stay in the first-level cache, with their results, from one run to the next.
pub(crate) const CACHED_VALUES: usize = 1 << 11;
/// Values that are copied or compared in one turn of a loop.
const GROUP: usize = 4 * LANES;

/// The payload of the panic with which work ends if its values differ from their checksum, or from a second run's.
#[derive(Clone, Copy, Debug)]
pub struct WrongValues;

/// For a condition that only a faulty processor or memory can break.
///
/// # Panics
///
/// With [`WrongValues`] as the payload, as do all functions here.
#[inline]
pub fn expect_intact(is_intact: bool) {
    if !is_intact {
        std::panic::resume_unwind(Box::new(WrongValues));
    }
}

/// Runs `work` twice, and expects equal results. A NaN equals nothing, so it must return floats as their bits.
pub fn twice<Output: Eq>(mut work: impl FnMut() -> Output) -> Output {
    // The compiler can neither merge two calls through an unknown pointer, nor give each its own instructions.
    let work: &mut dyn FnMut() -> Output = black_box(&mut work as _);
    let (first, second) = (work(), work());
    expect_intact(first == second);
    second
}

/// [`twice`], for work that returns floats.
pub fn values_twice(mut work: impl FnMut() -> Vec<f32>) -> Vec<f32> {
    let mut values = Vec::new();
    twice(|| {
        values = work();
        Checksum::of_rows(View::one_row(&values))
    });
    values
}

/// [`twice`], for a kernel that overwrites `outputs` without reading what they held.
pub fn write_twice<const N: usize, Output: Eq>(
    mut outputs: [ViewMut; N],
    mut kernel: impl FnMut([ViewMut; N]) -> Output,
) -> Output {
    let run = || {
        let (output, mut checksum) =
            (kernel(outputs.each_mut().map(|it| it.view_mut())), Checksum::default());
        outputs.iter().for_each(|it| checksum.add_rows(it.view()));
        (output, checksum)
    };
    twice(run).0
}

/// [`twice`], for a kernel that writes all of its results through an [`Overwriter`], reads none that it has not written, and
/// returns [`Overwriter::has_changed`]. That takes no pass of its own, so the kernel should do what fits the first-level cache.
#[inline]
pub fn overwrite_twice(mut kernel: impl FnMut() -> bool) {
    // As in `twice`.
    let kernel: &mut dyn FnMut() -> bool = black_box(&mut kernel as _);
    kernel();
    expect_intact(!kernel());
}

/// The runs of a matrix's rows that suit [`overwrite_twice`].
#[inline]
pub fn bands(matrix: View) -> impl Iterator<Item = Range<usize>> + use<> {
    tiles(matrix.height(), CACHED_VALUES.div_ceil(matrix.width().max(1)))
}

/// Writes vectors, and notes the bits in which they differ from what they replace.
pub struct Overwriter<V> {
    of_vectors: V,
    of_values: u32,
}

impl<V: Vector> Overwriter<V> {
    /// It has changed nothing yet.
    #[inline(always)]
    #[allow(clippy::new_without_default)]
    pub fn new() -> Self {
        Self { of_vectors: V::splat(0.0), of_values: 0 }
    }

    /// As [`Vector::store`], and returns `vector`.
    #[inline(always)]
    pub fn store(&mut self, vector: V, line: &mut [f32; LANES]) -> V {
        self.store_as(V::load(line), vector, line)
    }

    /// The same where the earlier run wrote elsewhere. It compares after storing, so the register cannot change unnoticed.
    #[inline(always)]
    pub(crate) fn store_as(&mut self, earlier: V, vector: V, line: &mut [f32; LANES]) -> V {
        vector.store(line);
        let vector = vector.opaque();
        self.of_vectors = self.of_vectors.or_difference(earlier, vector);
        vector
    }

    /// Likewise for [`Vector::store_partial`].
    #[inline(always)]
    pub(crate) fn store_partial_as(&mut self, earlier: V, vector: V, values: &mut [f32]) {
        vector.store_partial(values);
        // Reading it back would wait until the store has reached the cache.
        self.of_vectors =
            self.of_vectors.or_difference(earlier, vector.opaque().first_or(values.len(), earlier));
    }

    /// As [`Vector::write`].
    #[inline(always)]
    pub fn write(&mut self, vector: V, row: &mut [f32], at: usize) {
        if let Some(line) = array_at_mut(row, at) {
            self.store(vector, line);
        } else {
            self.store_partial_as(V::read(row, at), vector, &mut row[at..]);
        }
    }

    /// Writes a single value.
    #[inline(always)]
    pub fn set(&mut self, value: f32, place: &mut f32) {
        let earlier = std::mem::replace(place, value);
        self.of_values |= earlier.to_bits() ^ black_box(place).to_bits();
    }

    /// Whether any bit has changed.
    #[inline(always)]
    pub fn has_changed(self) -> bool {
        !self.of_vectors.is_clear() | (self.of_values != 0)
    }
}

/// The copies on which [`update_twice`] makes its first run.
#[derive(Default)]
struct Copies(Matrix);

/// [`twice`], for a kernel that changes `matrices` in place and does not suit [`rewrite_twice`](crate::rewrite_twice). Its
/// first run is on copies that no plan of memory counts, so they
/// must be small. A copy of a view from [`Matrix::shaped`] is such a view too.
pub fn update_twice<const N: usize, Output: Eq>(
    matrices: [ViewMut; N],
    mut kernel: impl FnMut([ViewMut; N]) -> Output,
) -> Output {
    with_room(|Copies(room)| update_with_copies(matrices, &mut kernel, room))
}

fn update_with_copies<const N: usize, Output: Eq>(
    mut matrices: [ViewMut; N],
    kernel: &mut dyn FnMut([ViewMut; N]) -> Output,
    room: &mut Matrix,
) -> Output {
    let stride_of = |matrix: &ViewMut| match matrix.stride < matrix.width() + 2 * LANES {
        true => matrix.stride,
        false => matrix.width().next_multiple_of(LANES),
    };
    let len_of = |matrix: &ViewMut| (matrix.height() * stride_of(matrix)).next_multiple_of(LANES);
    let mut rest = room.flat(matrices.iter().map(len_of).sum());
    let mut copies: [ViewMut; N] = std::array::from_fn(|at| {
        let matrix = &matrices[at];
        let values = rest.split_off_mut(..len_of(matrix)).expect("the room was made for them");
        let mut copy = ViewMut::with_stride(values, [matrix.height(), matrix.width()], stride_of(matrix));
        dispatch!(Path::chosen(), copy_rows(matrix.view(), copy.view_mut()));
        copy
    });
    // As in `twice`.
    let kernel = black_box(kernel);
    let first = kernel(copies.each_mut().map(|it| it.view_mut()));
    let second = kernel(matrices.each_mut().map(|it| it.view_mut()));
    let is_same =
        |at: usize| dispatch!(Path::chosen(), have_same_bits(copies[at].view(), matrices[at].view()));
    expect_intact(first == second && (0..N).all(is_same));
    second
}

/// [`update_twice`] for matrices of any size and one height, if the kernel takes each row by itself. It gets a few rows at a
/// time, with their numbers.
pub fn update_rows_twice<const N: usize, Output: Eq>(
    mut matrices: [ViewMut; N],
    mut kernel: impl FnMut(Range<usize>, [ViewMut; N]) -> Output,
) {
    let width: usize = matrices.iter().map(|it| it.width()).sum();
    with_room(|Copies(room)| {
        for rows in tiles(matrices[0].height(), BAND_VALUES.div_ceil(width.max(1))) {
            let band = matrices.each_mut().map(|it| it.rows_mut(rows.clone()));
            update_with_copies(band, &mut |band| kernel(rows.clone(), band), room);
        }
    });
}

/// The number and the length of the runs in which two matrices of one shape lie.
#[inline(always)]
fn runs_of(a: View, b: View) -> (usize, usize) {
    match a.stride == a.width() && b.stride == a.width() {
        true => (1, a.height() * a.width()),
        false => (a.height(), a.width()),
    }
}

/// Most rows are too short for a call of `memcpy` each.
#[inline(always)]
fn copy_rows<V: Vector>(from: View, to: ViewMut) {
    let (count, len) = runs_of(from, to.view());
    for run in 0..count {
        let (from, to) = (&from.values[run * from.stride..][..len], &mut to.values[run * to.stride..][..len]);
        let ((groups, from), (copies, to)) = (from.as_chunks::<GROUP>(), to.as_chunks_mut::<GROUP>());
        for group in 0..groups.len() {
            for_lanes!(GROUP, |at| V::read(&groups[group], at).opaque().write(&mut copies[group], at));
        }
        for_lanes!(from.len(), |at| V::read(from, at).opaque().write(to, at));
    }
}

#[inline(always)]
fn have_same_bits<V: Vector>(a: View, b: View) -> bool {
    let ((count, len), zero) = (runs_of(a, b), V::splat(0.0));
    let mut differences = zero;
    for run in 0..count {
        let (a, b) = (&a.values[run * a.stride..][..len], &b.values[run * b.stride..][..len]);
        let ((groups, a), (others, b)) = (a.as_chunks::<GROUP>(), b.as_chunks::<GROUP>());
        for group in 0..groups.len() {
            let mut found = zero;
            for_lanes!(GROUP, |at| found =
                found.or_difference(V::read(&groups[group], at), V::read(&others[group], at)));
            differences = differences.or_difference(found, zero);
        }
        for_lanes!(a.len(), |at| differences = differences.or_difference(V::read(a, at), V::read(b, at)));
    }
    differences.is_clear()
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    fn is_caught<Output>(work: impl FnOnce() -> Output) -> bool {
        catch_unwind(AssertUnwindSafe(work)).is_err_and(|panic| panic.is::<WrongValues>())
    }

    #[test]
    fn an_update_takes_effect_once_whatever_its_values() {
        let (mut a, mut b) = ([1.0, f32::NAN, 7.0, -0.0, f32::INFINITY, 7.0], [3.0]);
        let mut rows = ViewMut::new(&mut a, 3);
        let matrices = [rows.columns_mut(0..2), ViewMut::one_row(&mut []), ViewMut::one_row(&mut b)];
        update_twice(matrices, |matrices| {
            for mut matrix in matrices {
                (0..matrix.height()).for_each(|row| matrix.row_mut(row).iter_mut().for_each(|it| *it *= 2.0));
            }
        });
        assert_eq!(format!("{a:?} {b:?}"), "[2.0, NaN, 7.0, -0.0, inf, 7.0] [6.0]");
    }

    #[test]
    fn one_wrong_bit_in_either_run_of_an_update_is_caught_with_any_gap_between_rows() {
        for (width, stride) in [(5, 5), (64, 64), (70, 80), (70, 200)] {
            for (wrong, wrong_run) in (0..3 * width).flat_map(|at| [(at, 1), (at, 2)]) {
                let (mut values, mut runs) = (vec![1.5; 3 * stride], 0);
                let kernel = |[mut rows]: [ViewMut; 1]| {
                    runs += 1;
                    let value = &mut rows.row_mut(wrong / width)[wrong % width];
                    *value = f32::from_bits(value.to_bits() ^ u32::from(runs == wrong_run) << (wrong % 32));
                };
                let rows = ViewMut::with_stride(&mut values, [3, width], stride);
                assert!(is_caught(|| update_twice([rows], kernel)), "{width} {stride} {wrong} {wrong_run}");
            }
        }
    }

    /// It errs in the given run. Each run counts down.
    #[inline(always)]
    fn overwrite_with<V: Vector>(row: &mut [f32], [wrong, run]: &mut [usize; 2]) -> bool {
        let (mut writer, mut values) = (Overwriter::<V>::new(), [f32::NAN; 3 * LANES]);
        values[*wrong] = f32::from_bits(values[*wrong].to_bits() ^ u32::from(*run == 1) << (*wrong % 32));
        *run = run.saturating_sub(1);
        for_lanes!(row.len(), |at| writer.write(V::read(&values, at), row, at));
        writer.has_changed()
    }

    #[test]
    fn one_wrong_bit_in_either_run_of_overwriting_is_caught_unless_it_is_not_written() {
        for (path, len) in Path::available().into_iter().flat_map(|path| [5, 32, 41].map(|len| (path, len))) {
            for mut fault in (0..3 * LANES).flat_map(|wrong| [[wrong, 0], [wrong, 1], [wrong, 2]]) {
                let (mut row, is_wrong) = (vec![7.0; len], fault[0] < len && fault[1] > 0);
                let work = || overwrite_twice(|| dispatch!(path, overwrite_with(&mut row, &mut fault)));
                assert_eq!(is_caught(work), is_wrong, "{path} {len} {}", fault[0]);
            }
        }
    }

    /// A bit that flips in a register which holds a constant changes one lane of all later vectors.
    #[test]
    fn one_bit_of_one_value_or_of_a_whole_lane_is_caught_in_either_run() {
        for (width, step) in [(5, usize::MAX), (100, usize::MAX), (32, 16), (128, 16)] {
            for (first, bit) in (0..4 * width).flat_map(|first| (0..32).map(move |bit| (first, bit))) {
                let (mut values, mut runs) = (vec![0.0; 4 * width], 0);
                let kernel = |[rows]: [ViewMut; 1]| {
                    rows.values.fill(1.5);
                    runs += 1;
                    for value in
                        rows.values[first..].iter_mut().step_by(step).filter(|_| runs % 2 == first % 2)
                    {
                        *value = f32::from_bits(value.to_bits() ^ 1 << bit);
                    }
                };
                let rows = ViewMut::new(&mut values, width);
                assert!(is_caught(|| write_twice([rows], kernel)), "{width} {first} {bit}");
            }
        }
    }
}
