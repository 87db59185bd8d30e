//! Gradient sums against their definition, and the promises that the step relies on.

use trimtab_model::{ChunkGradient, GradientSums, SCALE_BLOCK, UnitGradient};
use trimtab_numerics::{Random, View, power_of_two, tiles};

/// No chunk is a whole number of blocks or rows, so tiles cross every kind of border.
const CHUNKS: [usize; 4] = [333, 1, 700, 466];
const WIDTH: usize = 150;
const HEIGHT: usize = 10;

fn exponent(chunk: usize, block: usize) -> i16 {
    -(((chunk + 3 * block) % 11) as i16)
}

fn new_sums() -> GradientSums {
    let exponents: Vec<Vec<i16>> = (0..CHUNKS.len())
        .map(|chunk| (0..CHUNKS[chunk].div_ceil(SCALE_BLOCK)).map(|block| exponent(chunk, block)).collect())
        .collect();
    GradientSums::new(CHUNKS.into_iter().zip(exponents.iter().map(Vec::as_slice)))
}

/// What an integer of 1 means for each parameter.
fn scales() -> Vec<f32> {
    let of_chunk = |chunk| (0..CHUNKS[chunk]).map(move |at| power_of_two(exponent(chunk, at / SCALE_BLOCK)));
    (0..CHUNKS.len()).flat_map(of_chunk).collect()
}

fn values(unit: u64) -> Vec<f32> {
    (0..(WIDTH * HEIGHT) as u64).map(|at| Random::new(unit, "gradient").normal(at)).collect()
}

/// Adds one unit's whole gradient, in tiles of this size.
fn add(sums: &GradientSums, unit: u64, values: &[f32], (height, width): (usize, usize)) {
    let (vectors, matrix) = ([sums], View::new(values, WIDTH));
    let gradient = UnitGradient::new(&vectors, Random::new(0, "unit").bits(unit));
    for columns in tiles(WIDTH, width).rev() {
        for rows in tiles(HEIGHT, height) {
            gradient.add(0, rows.start * WIDTH + columns.start, WIDTH, matrix.part(rows, columns.clone()));
        }
    }
}

fn take(sums: &GradientSums) -> Vec<ChunkGradient> {
    (0..CHUNKS.len()).map(|chunk| sums.take(chunk)).collect()
}

fn integers(chunks: &[ChunkGradient]) -> impl Iterator<Item = i32> {
    chunks.iter().flat_map(|chunk| chunk.sums.iter().copied())
}

#[test]
fn a_value_becomes_a_neighbouring_integer_at_its_blocks_scale() {
    let sums = new_sums();
    add(&sums, 0, &values(0), (3, 70));
    let chunks = take(&sums);
    assert_eq!(integers(&chunks).count(), WIDTH * HEIGHT);
    for ((integer, value), scale) in integers(&chunks).zip(values(0)).zip(scales()) {
        assert!((integer as f32 - value / scale).abs() <= 1.0);
    }
    for chunk in chunks {
        let largest = chunk.sums.iter().map(|sum| u64::from(sum.unsigned_abs())).max().unwrap();
        assert!((largest..=largest + 1).contains(&chunk.bound));
    }
    assert_eq!(take(&sums), vec![ChunkGradient::default(); CHUNKS.len()]);
}

#[test]
fn sums_and_bounds_depend_on_neither_the_tiles_nor_the_order_nor_the_threads() {
    let (in_order, at_once) = (new_sums(), &new_sums());
    let shapes = [(HEIGHT, WIDTH), (1, 1), (4, 64), (7, 17), (1, WIDTH), (HEIGHT, 128)];
    (0..shapes.len() as u64).for_each(|unit| add(&in_order, unit, &values(unit), shapes[0]));
    std::thread::scope(|scope| {
        for (unit, shape) in shapes.into_iter().enumerate().rev() {
            scope.spawn(move || add(at_once, unit as u64, &values(unit as u64), shape));
        }
    });
    assert_eq!(take(&in_order), take(at_once));
}

#[test]
fn rounding_is_unbiased_and_keeps_zeros() {
    const UNITS: u64 = 4000;
    let fraction = |at: usize| [0.0, 0.05, -0.3, 0.5, 2.9][at % 5];
    let (sums, values): (_, Vec<f32>) =
        (new_sums(), scales().iter().enumerate().map(|(at, it)| fraction(at) * it).collect());
    (0..UNITS).for_each(|unit| add(&sums, unit, &values, (HEIGHT, WIDTH)));
    for (at, integer) in integers(&take(&sums)).enumerate() {
        let allowed = if fraction(at) == 0.0 { 0.0 } else { 0.03 };
        assert!((integer as f32 / UNITS as f32 - fraction(at)).abs() <= allowed, "{at}: {integer}");
    }
}

#[test]
fn the_bound_shows_a_sum_that_may_have_wrapped() {
    let bound_after = |units: u64, value: f32| {
        let (sums, mut values) = (new_sums(), vec![0.0; WIDTH * HEIGHT]);
        values[400] = value * scales()[400];
        (0..units).for_each(|unit| add(&sums, unit, &values, (HEIGHT, WIDTH)));
        let chunks = take(&sums);
        assert!(chunks[0].bound == units && chunks[2].not_finite_at.is_none());
        chunks[2].bound
    };
    assert!(bound_after(2, -1e9) < 1 << 31);
    assert!(
        [(3, -1e9), (1, 3e9), (2, 1e30)]
            .into_iter()
            .all(|(units, value)| bound_after(units, value) >= 1 << 31)
    );
}

#[test]
fn the_first_value_that_is_not_finite_is_found_but_one_that_overflows_when_scaled_is_not_blamed() {
    for shape in [(HEIGHT, WIDTH), (2, 16)] {
        let (sums, mut values) = (new_sums(), values(0));
        (values[70], values[500], values[900]) = (f32::MAX, f32::NEG_INFINITY, f32::NAN);
        values[1499] = f32::NAN;
        add(&sums, 0, &values, shape);
        let found: Vec<_> =
            take(&sums).iter().map(|chunk| (chunk.bound == u64::MAX, chunk.not_finite_at)).collect();
        assert_eq!(found, [(true, None), (false, None), (true, Some(500 - 334)), (true, Some(465))]);
    }
}

#[test]
#[should_panic(expected = "outside its vector")]
fn a_tile_beyond_the_vector_is_refused() {
    UnitGradient::new(&[&new_sums()], 0).add(0, WIDTH * HEIGHT - 1, 2, View::new(&[0.0; 2], 2));
}
