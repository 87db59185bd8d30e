//! Every path and every way of packing, against the definitions written out one value at a time.

use proptest::prelude::*;

use super::*;
use crate::vector::portable::Portable;
use crate::{LANES, Random, Vector, View};

/// Which way a factor's depth ran in memory when it was packed. That sets the order in which squares are added.
#[derive(Clone, Copy)]
enum Depth {
    Along,
    Across,
}

fn float_product(rounding: Rounding, a: &[f32], b: &[f32]) -> f32 {
    let factor = |value: f32| match rounding {
        Rounding::Bf16 => Portable::splat(value).round_factor().largest(),
        _ => value,
    };
    (0..a.len().next_multiple_of(2)).map(|k| k ^ 1).fold(0.0, |sum, k| match a.get(k) {
        Some(&value) => factor(value).mul_add(factor(b[k]), sum),
        None => sum + 0.0,
    })
}

fn scale_and_integers(span: &[f32], depth: Depth) -> (f32, impl Iterator<Item = i64>) {
    let chain = |first, step| {
        span.iter().skip(first).step_by(step).fold(2f32.powi(-96), |sum, value| value.mul_add(*value, sum))
    };
    let squares = match depth {
        Depth::Along => Portable::load(&std::array::from_fn(|lane| chain(lane, LANES))).sum(),
        Depth::Across => chain(0, 2) + chain(1, 2),
    };
    let scale = squares.sqrt() * (1.0 / 16_380.0);
    (
        scale,
        span.iter().map(move |value| (f64::from(*value) * f64::from(1.0 / scale)).round_ties_even() as i64),
    )
}

fn integer_product(a: &[f32], b: &[f32], [a_depth, b_depth]: [Depth; 2]) -> f32 {
    a.chunks(SPAN).zip(b.chunks(SPAN)).fold(-0.0, |result, (a, b)| {
        let ((a_scale, a), (b_scale, b)) = (scale_and_integers(a, a_depth), scale_and_integers(b, b_depth));
        (a.zip(b).map(|(a, b)| a * b).sum::<i64>() as f32 * a_scale).mul_add(b_scale, result)
    })
}

fn transposed(values: &[f32], width: usize) -> Vec<f32> {
    (0..width).flat_map(|column| values[column..].iter().step_by(width).copied()).collect()
}

/// Each of `rows` times each of `columns`, by both ways of packing.
fn both_ways(products: Products, rows: &[f32], columns: &[f32], depth: usize) -> [Vec<f32>; 2] {
    let (m, n) = (rows.len() / depth, columns.len() / depth);
    let (mut left, mut right, mut a_t, mut b_t) = <(Left, Right, Right, Right)>::default();
    left.pack_both(products, View::new(&transposed(columns, depth), n), &mut right);
    left.pack(products, View::new(rows, depth));
    a_t.pack(products, View::new(&transposed(rows, depth), m));
    b_t.pack_transposed(products, View::new(columns, depth));
    [(left.all(), right.all()), (a_t.transposed(), b_t.all())].map(|(left, right)| {
        let mut out = vec![f32::NAN; m * n];
        products.multiply(left, right, ViewMut::new(&mut out, n));
        out
    })
}

fn check_definition(rows: &[f32], columns: &[f32], depth: usize) {
    for rounding in [Rounding::Int16, Rounding::Bf16, Rounding::F32] {
        let expected = [[Depth::Along, Depth::Across], [Depth::Across, Depth::Along]].map(|depths| {
            let pairs = rows.chunks(depth).flat_map(|a| columns.chunks(depth).map(move |b| (a, b)));
            let results = pairs.map(|(a, b)| match rounding {
                Rounding::Int16 => integer_product(a, b, depths),
                _ => float_product(rounding, a, b),
            });
            results.map(f32::to_bits).collect::<Vec<_>>()
        });
        for products in Path::available().into_iter().map(|path| Products { path, rounding }) {
            let found = both_ways(products, rows, columns, depth)
                .map(|out| bytemuck::cast_slice::<_, u32>(&out).to_vec());
            assert!(found == expected, "{products:?}");
        }
    }
}

fn normals(seed: u64, purpose: &str, len: usize, exponent: i32) -> Vec<f32> {
    let random = Random::new(seed, purpose);
    (0..len as u64).map(|index| (f64::from(random.normal(index)) * 2f64.powi(exponent)) as f32).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Sizes down to 2^-80 reach past where factors are flushed and where products are subnormal.
    #[test]
    fn every_path_and_packing_follows_the_definition(
        m in 1..80usize, k in 1..300usize, n in 1..150usize, exponent in -80..10, seed: u64,
    ) {
        check_definition(&normals(seed, "a", m * k, exponent), &normals(seed, "b", n * k, exponent), k);
    }
}

/// Parallel spans give the largest sums, and lone values the largest integers, which Winograd's form adds.
#[test]
fn no_integer_overflows_at_the_extremes() {
    let lone = (0..SPAN * SPAN).map(|at| if at / SPAN == at % SPAN { 3.0 } else { 0.0 });
    let spans: Vec<f32> = lone.chain([0.7; SPAN]).chain([0.0; SPAN]).collect();
    let both_signs: Vec<f32> = spans.iter().copied().chain(spans.iter().map(|value| -value)).collect();
    check_definition(&both_signs, &both_signs, SPAN);
}

#[test]
fn integers_are_closer_than_bfloat16() {
    let (rows, columns) = (normals(1, "a", 64 * 200, -20), normals(1, "b", 64 * 200, 7));
    let by = |rounding| both_ways(Products { path: Path::chosen(), rounding }, &rows, &columns, 200).concat();
    let error = |rounding| {
        by(rounding).iter().zip(by(Rounding::F32)).map(|(a, b)| (a - b).powi(2)).sum::<f32>().sqrt()
    };
    assert!(8.0 * error(Rounding::Int16) < error(Rounding::Bf16));
}

#[test]
fn integers_turn_what_is_not_finite_into_nan_in_its_own_row_and_column() {
    for (path, bad) in
        Path::available().into_iter().flat_map(|path| [f32::NAN, f32::INFINITY, -1e20].map(|bad| (path, bad)))
    {
        let mut values = normals(1, "a", 70 * 100, 0);
        values[5 * 100 + 17] = bad;
        for out in both_ways(Products { path, rounding: Rounding::Int16 }, &values, &values, 100) {
            let spoilt = |at: usize| at / 70 == 5 || at % 70 == 5;
            assert!(out.iter().enumerate().all(|(at, value)| value.is_nan() == spoilt(at)), "{path} {bad}");
        }
    }
}
