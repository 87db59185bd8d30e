//! The speed of products, and of packing their factors, on one core.
//!
//! `cargo bench -p trimtab-numerics`. `TRIMTAB_SIMD` picks the path. The formats take turns, and each figure is a median.

use std::time::Instant;

use trimtab_numerics::{Left, Matrix, Path, Products, Random, Right, Rounding};

const ROUNDINGS: [Rounding; 7] = [
    Rounding::Bf16,
    Rounding::Int16,
    Rounding::Int16By512,
    Rounding::Int8,
    Rounding::Int7,
    Rounding::Int7By256,
    Rounding::Int7By512,
];
const SECONDS_PER_SHAPE: f64 = 0.7;

#[derive(Default)]
struct Trial {
    left: Left,
    right: Right,
    /// Of packing the right factor from its transpose, packing it, packing the left one, and multiplying.
    seconds: [Vec<f64>; 4],
}

fn main() {
    println!(
        "{}: GFLOP/s, and ns to pack 1,000 values as the left factor, the right, and the right transposed",
        Path::chosen()
    );
    for (rows, depth, columns) in [(128, 1024, 1024), (128, 1024, 128), (128, 128, 1024), (128, 256, 64)] {
        let mut room = <[Matrix; 4]>::default();
        let mut shapes = [(rows, depth), (depth, columns), (columns, depth), (rows, columns)].into_iter();
        let [a, b, b_transposed, mut out] = room.each_mut().map(|room| {
            let (height, width) = shapes.next().unwrap();
            let mut matrix = room.shaped(height, width);
            Random::new(1, "values").fill_normal(0, 1.0, matrix.lines_mut().as_flattened_mut());
            matrix
        });
        let (mut trials, start) = (<[Trial; ROUNDINGS.len()]>::default(), Instant::now());
        while start.elapsed().as_secs_f64() < SECONDS_PER_SHAPE {
            for (rounding, Trial { left, right, seconds }) in ROUNDINGS.into_iter().zip(&mut trials) {
                let products = Products { path: Path::chosen(), rounding };
                time(&mut seconds[0], || right.pack_transposed(products, b_transposed.view()));
                time(&mut seconds[1], || _ = right.pack(products, b.view()));
                time(&mut seconds[2], || _ = left.pack(products, a.view()));
                time(&mut seconds[3], || products.multiply(left.all(), right.all(), out.view_mut()));
            }
        }
        for (rounding, trial) in ROUNDINGS.into_iter().zip(trials) {
            let [transposed, right, left, product] = trial.seconds.map(|mut seconds| {
                seconds.sort_by(f64::total_cmp);
                seconds[seconds.len() / 2] * 1e9
            });
            let flops = (2 * rows * depth * columns) as f64 / product;
            let [left, right, transposed] = [(left, rows), (right, columns), (transposed, columns)]
                .map(|(nanoseconds, outer)| 1e3 * nanoseconds / (outer * depth) as f64);
            println!(
                "{rows} x {depth:4} x {columns:4} {flops:6.0} {left:6.0} {right:6.0} {transposed:6.0}  {rounding:?}"
            );
        }
    }
}

/// The first run fills the caches.
fn time(seconds: &mut Vec<f64>, mut work: impl FnMut()) {
    work();
    let start = Instant::now();
    work();
    seconds.push(start.elapsed().as_secs_f64());
}
