//! The part of a softmax that attention, the router and the head share.
//!
//! Invariant: rows go side by side only to keep the processor busy, and touch none of each other's bits.
#![allow(clippy::needless_range_loop)]

use trimtab_numerics::{LANES, Vector, ViewMut, exp2_each};

/// Replaces the first `count` values by `2^((value - largest) * log2_scale)` and the others by zero. Returns the
/// largest of those values and their new sum.
#[inline(always)]
pub fn exponentiate<V: Vector>(row: &mut [[f32; LANES]], count: usize, log2_scale: f32) -> (f32, f32) {
    side_by_side::<V, 1>([row], [count], log2_scale)[0]
}

/// The same for each row of a view from [`trimtab_numerics::Matrix::shaped`]. `note` gets each row's number and results.
#[inline(always)]
pub fn exponentiate_rows<V: Vector>(
    mut rows: ViewMut,
    count_of: impl Fn(usize) -> usize,
    log2_scale: f32,
    mut note: impl FnMut(usize, (f32, f32)),
) {
    let (height, width, lines) = (rows.height(), rows.width().div_ceil(LANES), rows.lines_mut());
    let (step, mut row) = (lines.len() / height, 0);
    while row < height {
        let is_alike = |next: usize| {
            row + next < height && (count_of(row + next) - 1) / LANES == (count_of(row) - 1) / LANES
        };
        let (a, rest) = lines[row * step..].split_at_mut(step);
        if V::MANY_REGISTERS && is_alike(1) && is_alike(2) && is_alike(3) {
            let (b, rest) = rest.split_at_mut(step);
            let (c, d) = rest.split_at_mut(step);
            let rows = [&mut a[..width], &mut b[..width], &mut c[..width], &mut d[..width]];
            let counts = [count_of(row), count_of(row + 1), count_of(row + 2), count_of(row + 3)];
            let results = side_by_side::<V, 4>(rows, counts, log2_scale);
            (0..4).for_each(|next| note(row + next, results[next]));
            row += 4;
        } else if is_alike(1) {
            let (rows, counts) = ([&mut a[..width], &mut rest[..width]], [count_of(row), count_of(row + 1)]);
            let results = side_by_side::<V, 2>(rows, counts, log2_scale);
            (0..2).for_each(|next| note(row + next, results[next]));
            row += 2;
        } else {
            note(row, exponentiate::<V>(&mut a[..width], count_of(row), log2_scale));
            row += 1;
        }
    }
}

/// The `counts` all end in the same line.
#[inline(always)]
fn side_by_side<V: Vector, const ROWS: usize>(
    rows: [&mut [[f32; LANES]]; ROWS],
    counts: [usize; ROWS],
    log2_scale: f32,
) -> [(f32, f32); ROWS] {
    let (last, zero, scale) = ((counts[0] - 1) / LANES, V::splat(0.0), V::splat(log2_scale));
    let (mut largest, mut results) = ([zero; ROWS], [(0.0, 0.0); ROWS]);
    for i in 0..ROWS {
        largest[i] = V::load(&rows[i][last]).first_or(counts[i] - last * LANES, V::splat(f32::NEG_INFINITY));
    }
    for line in 0..last {
        for i in 0..ROWS {
            largest[i] = largest[i].max(V::load(&rows[i][line]));
        }
    }
    for i in 0..ROWS {
        results[i].0 = largest[i].largest();
        largest[i] = V::splat(results[i].0);
    }
    let mut totals = powers_of_line(&rows, last, largest, scale);
    for i in 0..ROWS {
        totals[i] = totals[i].first_or(counts[i] - last * LANES, zero);
        totals[i].store(&mut rows[i][last]);
    }
    for line in 0..last {
        let powers = powers_of_line(&rows, line, largest, scale);
        for i in 0..ROWS {
            totals[i] = totals[i] + powers[i];
            powers[i].store(&mut rows[i][line]);
        }
    }
    for i in 0..ROWS {
        results[i].1 = totals[i].sum();
    }
    for line in last + 1..rows[0].len() {
        for i in 0..ROWS {
            zero.store(&mut rows[i][line]);
        }
    }
    results
}

#[inline(always)]
fn powers_of_line<V: Vector, const ROWS: usize>(
    rows: &[&mut [[f32; LANES]]; ROWS],
    line: usize,
    largest: [V; ROWS],
    scale: V,
) -> [V; ROWS] {
    let mut exponents = largest;
    for i in 0..ROWS {
        exponents[i] = (V::load(&rows[i][line]) - largest[i]) * scale;
    }
    exp2_each(exponents)
}
