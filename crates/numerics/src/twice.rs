//! Notices a processor's errors in arithmetic that has no exact checksum, by doing that arithmetic twice.
//!
//! Invariants:
//! - It changes no bit of a result.
//! - Both runs go through the same instructions, so on sound hardware they agree even in the payload of a NaN.
//! - Work whose two runs differ does not return, so no caller can forget to look.

use std::hint::black_box;
use std::ops::Range;

use crate::{Checksum, Matrix, Path, Vector, View, ViewMut, dispatch, for_lanes, tiles, with_room};

/// A matrix whose size depends on the model is changed in bands of about so many values. Each thread keeps a copy of a band.
pub(crate) const BAND_VALUES: usize = 1 << 13;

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

/// What the matrices of [`update_twice`] held before its first run.
#[derive(Default)]
struct Before(Matrix);

/// [`twice`], for a kernel that changes `matrices` in place. They are put back between the runs, from a copy that no
/// plan of memory counts, so they must be small.
pub fn update_twice<const N: usize, Output: Eq>(
    matrices: [ViewMut; N],
    mut kernel: impl FnMut([ViewMut; N]) -> Output,
) -> Output {
    with_room(|Before(room)| {
        let before = room.flat(matrices.iter().map(|it| it.height() * it.width()).sum());
        let mut is_first = true;
        write_twice(matrices, |mut matrices| {
            let mut rest = &mut *before;
            for matrix in matrices.iter_mut().filter(|it| it.width() > 0) {
                let kept;
                (kept, rest) = rest.split_at_mut(matrix.height() * matrix.width());
                let kept = ViewMut::new(kept, matrix.width());
                match is_first {
                    true => copy(matrix.view(), kept),
                    false => copy(kept.view(), matrix.view_mut()),
                }
            }
            is_first = false;
            kernel(matrices)
        })
    })
}

/// [`update_twice`] for matrices of any size and one height, if the kernel takes each row by itself. It gets a few rows at a
/// time, with their numbers.
pub fn update_rows_twice<const N: usize, Output: Eq>(
    mut matrices: [ViewMut; N],
    mut kernel: impl FnMut(Range<usize>, [ViewMut; N]) -> Output,
) {
    let width: usize = matrices.iter().map(|it| it.width()).sum();
    for rows in tiles(matrices[0].height(), BAND_VALUES.div_ceil(width.max(1))) {
        update_twice(matrices.each_mut().map(|it| it.rows_mut(rows.clone())), |band| {
            kernel(rows.clone(), band)
        });
    }
}

fn copy(from: View, to: ViewMut) {
    dispatch!(Path::chosen(), copy_rows(from, to));
}

/// Most rows are too short for a call of `memcpy` each.
#[inline(always)]
fn copy_rows<V: Vector>(from: View, mut to: ViewMut) {
    for row in 0..from.height() {
        let (from, to) = (from.row(row), &mut to.row_mut(row)[..from.width()]);
        for_lanes!(from.len(), |at| V::read(from, at).opaque().write(to, at));
    }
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
