//! Measures how fast this machine multiplies, for the estimate of a step's time.

use std::time::{Duration, Instant};

use trimtab_numerics::{Left, Matrix, Path, Products, Random, Right, Rounding};

const MEASURED_FOR: Duration = Duration::from_millis(200);
/// Like one tile of an expert's product.
const ROWS: usize = 128;
const WIDTH: usize = 1024;

/// The GFLOP/s of one thread in products of 16-bit integers, while every core computes them. Virtual cores may share their
/// vector units. It is that of the median product, so it hardly counts the time that other programs take.
pub fn thread_gflops() -> f64 {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut seconds = std::thread::scope(|scope| {
        let running = Vec::from_iter((0..threads).map(|_| scope.spawn(time_products)));
        Vec::from_iter(running.into_iter().flat_map(|thread| thread.join().expect("products do not fail")))
    });
    seconds.sort_by(f64::total_cmp);
    (2 * ROWS * WIDTH * WIDTH) as f64 / seconds[seconds.len() / 2] / 1e9
}

fn time_products() -> Vec<f64> {
    let products = Products { path: Path::chosen(), rounding: Rounding::Int16 };
    let ([mut rows, mut weights, mut out], mut left, mut right): ([Matrix; 3], Left, Right) =
        Default::default();
    let [rows, weights, mut out] =
        [(&mut rows, ROWS), (&mut weights, WIDTH), (&mut out, ROWS)].map(|(room, height)| {
            let mut matrix = room.shaped(height, WIDTH);
            Random::new(1, "values").fill_normal(0, 1.0, matrix.lines_mut().as_flattened_mut());
            matrix
        });
    left.pack(products, rows.view());
    right.pack(products, weights.view());
    let (began, mut seconds) = (Instant::now(), Vec::new());
    while seconds.is_empty() || began.elapsed() < MEASURED_FOR {
        let start = Instant::now();
        products.multiply(left.all(), right.all(), out.view_mut());
        seconds.push(start.elapsed().as_secs_f64());
    }
    seconds
}
