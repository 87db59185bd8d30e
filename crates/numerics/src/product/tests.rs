//! Every path and every way of packing, against the definitions written out one value at a time.

use std::array::from_fn;
use std::ops::Range;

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

fn scale_and_integers(span: &[f32], depth: Depth) -> (f32, Vec<i64>) {
    let chain = |first, step| {
        span.iter().skip(first).step_by(step).fold(2f32.powi(-96), |sum, value| value.mul_add(*value, sum))
    };
    let squares = match depth {
        Depth::Along => Portable::load(&from_fn(|lane| chain(lane, LANES))).sum(),
        Depth::Across => chain(0, 2) + chain(1, 2),
    };
    let scale = squares.sqrt() * (1.0 / 16_380.0);
    (scale, nearest(span, scale))
}

fn sign(k: usize) -> f32 {
    if 0x56fc_9a30_u32 >> (k / 8 * 2 + k % 2) & 1 == 1 { -1.0 } else { 1.0 }
}

/// A block's own scale, and its rotated values.
fn rotated(rounding: Rounding, span: &[f32], depth: Depth, is_left: bool) -> (f32, [f32; SPAN]) {
    let mut values: [f32; SPAN] = from_fn(|k| span.get(k).unwrap_or(&0.0) * sign(k));
    for apart in [1, 8, 64, 16, 32] {
        values = from_fn(|k| values[k ^ apart] + if k & apart == 0 { values[k] } else { -values[k] });
    }
    let size = |k: usize| match rounding == Rounding::Int8 && k / 64 == usize::from(is_left) {
        true => values[k].abs() + values[k ^ 16].abs(),
        false => values[k].abs(),
    };
    let squares = |half: usize| {
        let chain = |words: Range<usize>| {
            let firsts =
                [0, 64].into_iter().flat_map(|run| words.clone().map(move |word| run + 32 * half + word));
            firsts
                .flat_map(|k| [values[k], values[k + 16]])
                .fold(2f32.powi(-96), |sum, it| it.mul_add(it, sum))
        };
        match depth {
            Depth::Along => Portable::load(&from_fn(|lane| chain(lane..lane + 1))).sum(),
            Depth::Across => chain(0..LANES),
        }
    };
    let largest = (0..SPAN).map(size).fold(2f32.powi(-48), f32::max);
    let scale = match rounding {
        Rounding::Int8 => largest * (1.0 / 126.99),
        _ => (largest * (1.0 / 63.49)).max(squares(0).max(squares(1)).sqrt() * (1.0 / 177.0)),
    };
    (scale, values)
}

fn scale_and_bytes(rounding: Rounding, span: &[f32], depth: Depth, is_left: bool) -> (f32, Vec<i64>) {
    let (scales, blocks): (Vec<_>, Vec<_>) =
        span.chunks(SPAN).map(|it| rotated(rounding, it, depth, is_left)).unzip();
    let scale = scales.into_iter().fold(0.0, f32::max);
    (if is_left { scale / 32.0 } else { scale }, nearest(blocks.as_flattened(), scale))
}

fn nearest(values: &[f32], scale: f32) -> Vec<i64> {
    values.iter().map(|value| (f64::from(*value) * f64::from(1.0 / scale)).round_ties_even() as i64).collect()
}

type Spans = Vec<(f32, Vec<i64>)>;

fn spans(rounding: Rounding, values: &[f32], depth: Depth, is_left: bool) -> Spans {
    let blocks = if rounding.is_to_bytes() { (values.len() + SPAN / 2 - 1) / SPAN } else { 0 };
    let (bytes, rest) = values.split_at(values.len().min(blocks * SPAN));
    let bytes = bytes.chunks(rounding.span()).map(|span| scale_and_bytes(rounding, span, depth, is_left));
    bytes.chain(rest.chunks(rounding.span()).map(|span| scale_and_integers(span, depth))).collect()
}

fn integer_product(a: &Spans, b: &Spans) -> f32 {
    a.iter().zip(b).fold(-0.0, |result, ((a_scale, a), (b_scale, b))| {
        (a.iter().zip(b).map(|(a, b)| a * b).sum::<i64>() as f32 * a_scale).mul_add(*b_scale, result)
    })
}

fn transposed(values: &[f32], width: usize) -> Vec<f32> {
    (0..width).flat_map(|column| values[column..].iter().step_by(width).copied()).collect()
}

/// Each of `rows` times each of `columns`, by both ways of packing.
fn both_ways(products: Products, rows: &[f32], columns: &[f32], depth: usize) -> [Vec<f32>; 2] {
    let (m, n) = (rows.len() / depth, columns.len() / depth);
    let (mut left, mut right, mut a_t, mut b_t) = <(Left, Right, Right, Right)>::default();
    right.reshape(products, depth, n);
    left.pack_beside(products, View::new(&transposed(columns, depth), n), &mut right, 0);
    left.pack(products, View::new(rows, depth));
    a_t.reshape_as_left(products, depth, m);
    a_t.pack_rows(products, 0, View::new(&transposed(rows, depth), m));
    b_t.pack_transposed(products, View::new(columns, depth));
    [(left.all(), right.all()), (a_t.transposed(), b_t.all())].map(|(left, right)| {
        let mut out = vec![f32::NAN; m * n];
        products.multiply(left, right, ViewMut::new(&mut out, n));
        out
    })
}

fn check_definition(rows: &[f32], columns: &[f32], depth: usize) {
    use Rounding::*;
    for rounding in [Int7By512, Int7By256, Int7, Int8, Int16By512, Int16, Bf16, F32] {
        let expected = [[Depth::Along, Depth::Across], [Depth::Across, Depth::Along]].map(|depths| {
            let [rows, columns] = [(rows, 0), (columns, 1)].map(|(values, side)| {
                Vec::from_iter(
                    values.chunks(depth).map(|it| (it, spans(rounding, it, depths[side], side == 0))),
                )
            });
            let pairs = rows.iter().flat_map(|a| columns.iter().map(move |b| (a, b)));
            let results = pairs.map(|(a, b)| match rounding.is_to_integers() {
                true => integer_product(&a.1, &b.1),
                false => float_product(rounding, a.0, b.0),
            });
            results.map(f32::to_bits).collect::<Vec<_>>()
        });
        let paths =
            if rounding.is_to_integers() { Path::available_for_integers() } else { Path::available() };
        for products in paths.into_iter().map(|path| Products { path, rounding }) {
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
    // The rotation turns the last span into lone values.
    let gathered = (0..SPAN).map(sign);
    let others =
        [0.7; SPAN].into_iter().chain([0.0; SPAN]).chain(normals(1, "a", 16 * SPAN, 0)).chain(gathered);
    let spans: Vec<f32> = lone.chain(others).collect();
    let both_signs: Vec<f32> = spans.iter().copied().chain(spans.iter().map(|value| -value)).collect();
    check_definition(&both_signs, &both_signs, SPAN);
}

#[test]
fn long_spans_follow_the_definition_with_any_last_one_and_do_not_overflow() {
    for depth in [512, 513, 600, 832, 900, 1100, 1536] {
        // Parallel rows give the largest sums, and a block of larger values sets its span's scale.
        let mut values = normals(1, "a", 7 * depth, 0);
        values[..depth]
            .iter_mut()
            .enumerate()
            .for_each(|(at, it)| *it = 0.7 * sign(at % SPAN) * sign(at * 5 % SPAN));
        values[depth + 300..depth + 320].iter_mut().for_each(|it| *it *= 40.0);
        check_definition(&values, &values, depth);
    }
}

/// With few rows and with many, in whole tiles and in ones that overhang.
#[test]
fn sums_that_wait_between_slices_return_to_their_own_tiles() {
    for (rows, columns) in [(70, 90), (101, 70)] {
        check_definition(&normals(1, "a", rows * 620, 0), &normals(1, "b", columns * 620, 0), 620);
    }
}

#[test]
fn packing_part_by_part_gives_the_same_products_as_packing_the_whole() {
    let values = normals(1, "a", 300 * 470, 0);
    let matrix = View::new(&values, 470);
    let results = |products: Products, factors: [Right; 2]| {
        [(0, 300), (1, 470)].map(|(index, depth)| {
            let (mut left, mut out) = (Left::default(), vec![0.0; 5 * factors[index].width()]);
            let left = left.pack(products, View::new(&values[..5 * depth], depth));
            products.multiply(left, factors[index].all(), ViewMut::new(&mut out, factors[index].width()));
            out
        })
    };
    for rounding in [Rounding::Int7By256, Rounding::Int7, Rounding::Int16, Rounding::Bf16, Rounding::F32] {
        for products in Path::available().into_iter().map(|path| Products { path, rounding }) {
            let [mut whole, mut by_parts] = <[[Right; 2]; 2]>::default();
            whole[0].pack(products, matrix);
            whole[1].pack_transposed(products, matrix);
            by_parts[0].reshape(products, 300, 470);
            by_parts[1].reshape(products, 470, 300);
            for rows in crate::tiles(300, rounding.span()).rev() {
                for columns in crate::tiles(470, 2 * SPAN).rev() {
                    let part = matrix.part(rows.clone(), columns.clone());
                    by_parts[0].pack_part(products, [rows.start, columns.start], part);
                    by_parts[1].pack_part_transposed(products, [columns.start, rows.start], part);
                }
            }
            assert!(results(products, by_parts) == results(products, whole), "{products:?}");
        }
    }
}

/// Weights are compared with a second packing by a checksum of all their memory.
#[test]
fn what_was_packed_before_leaves_no_trace_in_a_new_factor() {
    for rounding in
        [Rounding::Int7By256, Rounding::Int8, Rounding::Int16By512, Rounding::Int16, Rounding::Bf16]
    {
        let products = Products { path: Path::chosen(), rounding };
        let checksum_of = |seed, rows: usize, columns| {
            let (values, [mut plain, mut transposed]) =
                (normals(seed, "a", rows * columns, 0), <[Right; 2]>::default());
            plain.pack(products, View::new(&values, columns));
            transposed.pack_transposed(products, View::new(&values, columns));
            let mut checksum = crate::Checksum::default();
            plain.add_to(&mut checksum);
            transposed.add_to(&mut checksum);
            checksum
        };
        for (rows, columns) in [(5, 16), (5, 200), (150, 70)] {
            let [first, second] =
                [2, 3].map(|seed| (checksum_of(seed, 256, 256), checksum_of(1, rows, columns)).1);
            assert_eq!(first, second, "{rounding:?} {rows} {columns}");
        }
    }
}

#[test]
fn integers_are_closer_than_bfloat16() {
    let (rows, columns) = (normals(1, "a", 64 * 200, -20), normals(1, "b", 64 * 200, 7));
    let by = |rounding| both_ways(Products { path: Path::chosen(), rounding }, &rows, &columns, 200).concat();
    let error = |rounding| {
        by(rounding).iter().zip(by(Rounding::F32)).map(|(a, b)| (a - b).powi(2)).sum::<f32>().sqrt()
    };
    assert!(8.0 * error(Rounding::Int16) < error(Rounding::Bf16));
    assert!(6.0 * error(Rounding::Int16By512) < error(Rounding::Bf16));
}

#[test]
fn bytes_are_within_one_or_two_percent_also_with_outliers_or_a_common_mean() {
    let changes: [fn(usize, f32) -> f32; 3] = [
        |_, value| value,
        |at, value| if at % 64 == 7 { 30.0 * value } else { value },
        |_, value| value + 5.0,
    ];
    for change in changes {
        let rows = Vec::from_iter(
            normals(1, "a", 64 * 256, 0).into_iter().enumerate().map(|(at, it)| change(at, it)),
        );
        let columns = normals(1, "b", 64 * 256, 7);
        let by =
            |rounding| both_ways(Products { path: Path::chosen(), rounding }, &rows, &columns, 256).concat();
        let exact = by(Rounding::F32);
        for (rounding, bound) in
            [(Rounding::Int8, 0.015), (Rounding::Int7, 0.021), (Rounding::Int7By256, 0.025)]
        {
            let squares: f32 = by(rounding).iter().zip(&exact).map(|(a, b)| (a - b).powi(2)).sum();
            let error = (squares / exact.iter().map(|it| it * it).sum::<f32>()).sqrt();
            assert!(error < bound, "{rounding:?}: {error}");
        }
    }
}

#[test]
fn integers_turn_what_is_not_finite_into_nan_in_its_own_row_and_column() {
    for (path, bad) in
        Path::available().into_iter().flat_map(|path| [f32::NAN, f32::INFINITY, -1e20].map(|bad| (path, bad)))
    {
        let mut values = normals(1, "a", 70 * 100, 0);
        values[5 * 100 + 17] = bad;
        let roundings =
            [Rounding::Int16, Rounding::Int8, Rounding::Int7, Rounding::Int7By512, Rounding::Int16By512]
                .into_iter();
        for out in
            roundings.flat_map(|rounding| both_ways(Products { path, rounding }, &values, &values, 100))
        {
            let spoilt = |at: usize| at / 70 == 5 || at % 70 == 5;
            assert!(out.iter().enumerate().all(|(at, value)| value.is_nan() == spoilt(at)), "{path} {bad}");
        }
    }
}
