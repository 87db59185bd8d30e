//! The part of a softmax that attention, the router and the head share.
//!
//! Invariant: rows go side by side only to keep the processor busy, and touch none of each other's bits.
#![allow(clippy::needless_range_loop)]

use std::ops::Range;

use trimtab_numerics::{LANES, Overwriter, Rewritten, RewrittenRow, Vector, ViewMut, exp2_each, for_lanes};

/// Replaces one `row` of a view from [`trimtab_numerics::Matrix::shaped`] by `2^((value - largest) * log2_scale)`, and returns
/// its new sum. The caller sees to the second run.
#[inline(always)]
pub fn exponentiate<V: Vector>(rows: &mut ViewMut, row: usize, log2_scale: f32) -> f32 {
    let (width, mut total) = (rows.width(), 0.0);
    let (rows, writer) = (&mut Rewritten::in_place(rows.padded()), &mut Overwriter::new());
    side_by_side::<V, 1>((rows, row), &|_| 0..width, log2_scale, writer, &mut |_, [_, sum], _| total = sum);
    total
}

/// Replaces the values that each row has `seen` by `2^((value - largest) * log2_scale)` and the others by zero. `note` gets
/// each row's number, the largest of those values and their new sum. `rows` must be [padded](trimtab_numerics::ViewMut::padded).
#[inline(always)]
pub fn exponentiate_rows<V: Vector>(
    rows: &mut Rewritten,
    seen: impl Fn(usize) -> Range<usize>,
    log2_scale: f32,
    writer: &mut Overwriter<V>,
    mut note: impl FnMut(usize, [f32; 2], &mut Overwriter<V>),
) {
    let (height, mut row) = (rows.height(), 0);
    while row < height {
        let last_line = |row: usize| (seen(row).len() - 1) / LANES;
        let is_alike = |next: usize| row + next < height && last_line(row + next) == last_line(row);
        row += if V::MANY_REGISTERS && is_alike(1) && is_alike(2) && is_alike(3) {
            side_by_side::<V, 4>((rows, row), &seen, log2_scale, writer, &mut note)
        } else if is_alike(1) {
            side_by_side::<V, 2>((rows, row), &seen, log2_scale, writer, &mut note)
        } else {
            side_by_side::<V, 1>((rows, row), &seen, log2_scale, writer, &mut note)
        };
    }
}

/// What the rows from `first` on have seen ends in the same line, counted from its start. Returns `ROWS`.
#[inline(always)]
fn side_by_side<V: Vector, const ROWS: usize>(
    (rows, first): (&mut Rewritten, usize),
    seen: &impl Fn(usize) -> Range<usize>,
    log2_scale: f32,
    writer: &mut Overwriter<V>,
    note: &mut impl FnMut(usize, [f32; 2], &mut Overwriter<V>),
) -> usize {
    let (width, last) = (rows.width(), (seen(first).len() - 1) / LANES);
    let (mut rows, zero, scale) = (rows.rows::<ROWS>(first), V::splat(0.0), V::splat(log2_scale));
    let (mut largest, mut totals, mut rests, mut results) =
        ([zero; ROWS], [zero; ROWS], [0; ROWS], [0.0; ROWS]);
    for i in 0..ROWS {
        // Lines begin with the first value that is seen, so that the others touch no bit.
        let Range { start, end } = seen(first + i);
        fill_with_zeros(rows[i].part(0..start), writer);
        rows[i].narrow(start..width);
        (totals[i], rests[i]) = (V::read(rows[i].old(), last * LANES), end - start - last * LANES);
        largest[i] = totals[i].first_or(rests[i], V::splat(f32::NEG_INFINITY));
    }
    for line in 0..last {
        for i in 0..ROWS {
            largest[i] = largest[i].max(rows[i].part(0..last * LANES).load_each::<V, 1>(line)[0]);
        }
    }
    for i in 0..ROWS {
        results[i] = largest[i].largest();
        largest[i] = V::splat(results[i]);
    }
    totals = powers_of(totals, largest, scale);
    for i in 0..ROWS {
        totals[i] = totals[i].first_or(rests[i], zero);
        rows[i].write(totals[i], last * LANES, writer);
        let len = rows[i].old().len();
        fill_with_zeros(rows[i].part(len.min((last + 1) * LANES)..len), writer);
        rows[i].narrow(0..last * LANES);
    }
    for line in 0..last {
        let mut values = [zero; ROWS];
        for i in 0..ROWS {
            [values[i]] = rows[i].load_each(line);
        }
        let powers = powers_of(values, largest, scale);
        for i in 0..ROWS {
            totals[i] = totals[i] + powers[i];
            rows[i].store_each([powers[i]], line, writer);
        }
    }
    for i in 0..ROWS {
        note(first + i, [results[i], totals[i].sum()], writer);
    }
    ROWS
}

#[inline(always)]
fn fill_with_zeros<V: Vector>(mut row: RewrittenRow, writer: &mut Overwriter<V>) {
    for_lanes!(row.old().len(), |at| row.write(V::splat(0.0), at, writer));
}

#[inline(always)]
fn powers_of<V: Vector, const ROWS: usize>(mut values: [V; ROWS], largest: [V; ROWS], scale: V) -> [V; ROWS] {
    for i in 0..ROWS {
        values[i] = (values[i] - largest[i]) * scale;
    }
    exp2_each(values)
}
