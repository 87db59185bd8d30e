//! A sample has no bias and a bounded size. Products are right on every path, and a wrong one is caught.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use super::product::Multiplier;
use super::*;
use crate::path::Portable;
use crate::{LANES, Path, Precision, Random, SavedMatrix, Vector, View, ViewMut, WrongProduct, dispatch};

const SAMPLES: usize = 32;
const PARTS: usize = 3;
/// An odd number of runs, of which the last is partial.
const PART_WIDTH: usize = 83;
const HEIGHT: usize = 9;
const DEPTH: usize = 50;

/// The matrix, and the values that it holds.
fn saved(mut values: Vec<f32>, width: usize) -> (SavedMatrix, Vec<f32>) {
    let mut matrix = SavedMatrix::default();
    matrix.reshape(Precision::Bf16, values.len() / width, width);
    matrix.write(Path::PORTABLE, 0, View::new(&values, width));
    matrix.read(Path::PORTABLE, 0, ViewMut::new(&mut values, width));
    (matrix, values)
}

#[inline(always)]
fn sample<V: Vector>(matrix: &SavedMatrix, factor: f32, draw: u64) -> Vec<(usize, f32)> {
    let (mut sampler, mut kept) = (Sampler::new(Random::new(draw, "sample"), SAMPLES), Vec::new());
    for part in 0..PARTS {
        let keep = |column, value| kept.push((part * PART_WIDTH + column, value));
        sampler.take::<V>(matrix, (part, PART_WIDTH), factor, keep);
    }
    kept
}

#[test]
fn a_sample_is_small_unbiased_and_the_same_on_every_path() {
    const DRAWS: u64 = 20_000;
    let words = PARTS * PART_WIDTH;
    let weight = |word: usize| ((word * 101 % words + 1) as f32).powf(-1.3);
    let (matrix, weights) = saved((0..words).map(weight).collect(), PART_WIDTH);
    let (factor, mut sums) = (1.0 / weights.iter().sum::<f32>(), vec![0.0; words]);
    let paths = Path::available();
    for draw in 0..DRAWS {
        let kept = sample::<Portable>(&matrix, factor, draw);
        assert!(kept.len() <= SAMPLES + LANES);
        assert!(paths.iter().all(|&path| dispatch!(path, sample(&matrix, factor, draw)) == kept));
        kept.into_iter().for_each(|(word, value)| sums[word] += f64::from(value));
    }
    for (weight, sum) in weights.into_iter().zip(sums) {
        let (exact, mean) = (f64::from(weight * factor), sum / DRAWS as f64);
        // It is zero for a large probability.
        let variance = exact * (1.0 / SAMPLES as f64 - exact).max(0.0) / DRAWS as f64;
        assert!((mean - exact).abs() <= 4.5 * variance.sqrt(), "{mean} against {exact}");
    }
}

/// Row `r` has `3 r` entries.
fn sparse() -> SparseMatrix {
    let (mut matrix, random) = (SparseMatrix::default(), Random::new(1, "sparse"));
    for row in 0..HEIGHT {
        (0..3 * row)
            .for_each(|at| matrix.push((row + at * 7) % DEPTH, random.normal((row * 99 + at) as u64)));
        matrix.end_row();
    }
    matrix
}

fn dense(width: usize) -> (SavedMatrix, Vec<f32>) {
    saved((0..(DEPTH * width) as u64).map(|at| Random::new(1, "dense").normal(at)).collect(), width)
}

#[test]
fn a_product_adds_its_terms_in_order_at_every_width() {
    let sparse = sparse();
    for (width, resume) in (1..240).step_by(7).zip([false, true].into_iter().cycle()) {
        let (dense, values) = dense(width);
        let result = |at: usize| {
            let add =
                |sum, it: &Entry| values[it.column as usize * width + at % width].mul_add(it.value, sum);
            sparse.entries[sparse.row(at / width)].iter().fold(f32::from(resume), add)
        };
        for path in Path::available() {
            let mut out = vec![1.0; HEIGHT * width];
            sparse.accumulate(path, 0..HEIGHT, &dense, ViewMut::new(&mut out, width), resume);
            assert!(out.into_iter().eq((0..HEIGHT * width).map(result)), "{path} {width}");
        }
    }
}

#[test]
fn a_transpose_has_the_entries_of_all_parts_in_order() {
    let (part, mut transpose) = (sparse(), sparse());
    transpose.transpose([&part, &part].into_iter(), DEPTH + 1);
    for column in 0..=DEPTH {
        let entry = |row: usize| {
            let entry =
                part.entries[part.row(row % HEIGHT)].iter().find(|it| it.column as usize == column)?;
            Some(Entry { column: row as u32, value: entry.value })
        };
        assert_eq!(
            transpose.entries[transpose.row(column)],
            Vec::from_iter((0..2 * HEIGHT).filter_map(entry))
        );
    }
    assert!(transpose.is_empty_row(DEPTH) && !transpose.is_empty_row(1));
}

thread_local! {
    /// The multiplications that are still to be right.
    static RIGHT_BEFORE: Cell<i64> = const { Cell::new(-1) };
}

struct Faulty;

impl Multiplier<Portable> for Faulty {
    fn add(sum: Portable, a: Portable, b: Portable) -> Portable {
        let (mut lanes, errs) = ([0.0; LANES], RIGHT_BEFORE.replace(RIGHT_BEFORE.get() - 1) == 0);
        a.mul_add(b, sum).store(&mut lanes);
        lanes[0] = f32::from_bits(lanes[0].to_bits() ^ u32::from(errs) << 22);
        Portable::load(&lanes)
    }
}

#[test]
fn every_wrong_multiplication_is_caught() {
    let (sparse, (dense, _)) = (sparse(), dense(60));
    let fails_after = |count| {
        RIGHT_BEFORE.set(count);
        let mut out = vec![0.0; HEIGHT * 60];
        let out = ViewMut::new(&mut out, 60);
        let product = || sparse.accumulate_by::<Portable, Faulty>(0..HEIGHT, &dense, out, false);
        catch_unwind(AssertUnwindSafe(product)).is_err_and(|panic| panic.is::<WrongProduct>())
    };
    assert!(!fails_after(-1));
    let multiplications = -1 - RIGHT_BEFORE.get();
    assert!(multiplications > 800 && (0..multiplications).all(fails_after));
}
