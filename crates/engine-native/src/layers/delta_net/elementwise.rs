//! What comes before and after the delta rule: the convolution, the unit queries and keys, and the outputs' gated norm.

use trimtab_numerics::{Vector, View, ViewMut, dot, for_lanes};

/// transformers has this whatever the model's norms have.
const UNIT_EPS: f32 = 1e-6;

/// `silu(values)` and its slope.
#[inline(always)]
fn silu<V: Vector>(values: V) -> (V, V) {
    let sigmoid = values.sigmoid();
    let silu = values * sigmoid;
    (silu, silu.mul_add(V::splat(1.0) - sigmoid, sigmoid))
}

/// Convolves `inputs`, which begin with the rows before the tile, and applies SiLU. A token does not see its first `unseen`.
#[inline(always)]
pub(super) fn convolve<V: Vector>(
    kernel: View,
    inputs: View,
    unseen: &[usize],
    [mut outputs, mut slopes]: [ViewMut; 2],
) {
    for (token, &unseen) in unseen.iter().enumerate() {
        let (outputs, slopes) = (outputs.row_mut(token), slopes.row_mut(token));
        outputs.fill(0.0);
        for tap in unseen..kernel.height() {
            add_products::<V>(outputs, kernel.row(tap), inputs.row(token + tap));
        }
        for_lanes!(outputs.len(), |at| {
            let (output, slope) = silu(V::read(outputs, at));
            output.write(outputs, at);
            slope.write(slopes, at);
        });
    }
}

/// Adds to `d_inputs` and `d_kernel`, and spoils `d_outputs`.
#[inline(always)]
pub(super) fn convolve_backward<V: Vector>(
    [kernel, inputs, slopes]: [View; 3],
    unseen: &[usize],
    [mut d_outputs, mut d_inputs, mut d_kernel]: [ViewMut; 3],
) {
    for (token, &unseen) in unseen.iter().enumerate() {
        let (d_sums, slopes) = (d_outputs.row_mut(token), slopes.row(token));
        for_lanes!(d_sums.len(), |at| (V::read(d_sums, at) * V::read(slopes, at)).write(d_sums, at));
        for tap in unseen..kernel.height() {
            add_products::<V>(d_inputs.row_mut(token + tap), d_sums, kernel.row(tap));
            add_products::<V>(d_kernel.row_mut(tap), d_sums, inputs.row(token + tap));
        }
    }
}

#[inline(always)]
fn add_products<V: Vector>(sums: &mut [f32], a: &[f32], b: &[f32]) {
    let (a, b) = (&a[..sums.len()], &b[..sums.len()]);
    for_lanes!(sums.len(), |at| V::read(a, at).mul_add(V::read(b, at), V::read(sums, at)).write(sums, at));
}

/// `sqrt(squares + eps)`'s inverse. Squares that overflow would otherwise give zeros, and hide that the run has diverged.
#[inline(always)]
fn inverse_root(squares: f32, eps: f32) -> f32 {
    if squares.is_finite() { 1.0 / (squares + eps).sqrt() } else { f32::NAN }
}

/// Gives each row about this `length`, and returns the factors.
#[inline(always)]
pub(super) fn to_length<V: Vector>(mut rows: ViewMut, length: f32) -> Vec<f32> {
    let mut factors = Vec::with_capacity(rows.height());
    for row in 0..rows.height() {
        let row = rows.row_mut(row);
        let factor = inverse_root(dot::<V>(row, row), UNIT_EPS) * length;
        for_lanes!(row.len(), |at| (V::read(row, at) * V::splat(factor)).write(row, at));
        factors.push(factor);
    }
    factors
}

/// Turns the gradient of its `outputs` into that of its inputs.
#[inline(always)]
pub(super) fn to_length_backward<V: Vector>(
    outputs: View,
    length: f32,
    factors: &[f32],
    mut d_rows: ViewMut,
) {
    for (row, &factor) in factors.iter().enumerate() {
        let (output, d_row) = (outputs.row(row), d_rows.row_mut(row));
        let shrink = V::splat(-dot::<V>(output, d_row) / (length * length));
        for_lanes!(d_row.len(), |at| {
            (V::read(output, at).mul_add(shrink, V::read(d_row, at)) * V::splat(factor)).write(d_row, at);
        });
    }
}

/// An RMSNorm of `outputs`, times the SiLU of `gates`.
#[inline(always)]
pub(super) fn gated_norm<V: Vector>(
    (weight, eps): (&[f32], f32),
    [outputs, gates]: [View; 2],
    mut results: ViewMut,
) {
    for row in 0..outputs.height() {
        let (output, gates, result) = (outputs.row(row), gates.row(row), results.row_mut(row));
        let scale = V::splat(inverse_root(dot::<V>(output, output) / weight.len() as f32, eps));
        for_lanes!(weight.len(), |at| {
            (V::read(output, at) * scale * V::read(weight, at) * silu(V::read(gates, at)).0)
                .write(result, at);
        });
    }
}

/// Writes the gradients of the outputs and the gates, and adds to `d_weight`.
#[inline(always)]
pub(super) fn gated_norm_backward<V: Vector>(
    (weight, eps): (&[f32], f32),
    [outputs, gates, d_results]: [View; 3],
    [mut d_outputs, mut d_gates]: [ViewMut; 2],
    d_weight: &mut [f32],
) {
    for row in 0..outputs.height() {
        let (output, gates, d_result) = (outputs.row(row), gates.row(row), d_results.row(row));
        let (d_output, d_gates, width) = (d_outputs.row_mut(row), d_gates.row_mut(row), weight.len());
        let scale = inverse_root(dot::<V>(output, output) / width as f32, eps);
        for_lanes!(width, |at| {
            let (unit, weight, d_result) =
                (V::read(output, at) * V::splat(scale), V::read(weight, at), V::read(d_result, at));
            let (gate, slope) = silu(V::read(gates, at));
            (d_result * unit * weight * slope).write(d_gates, at);
            (d_result * gate).mul_add(unit, V::read(d_weight, at)).write(d_weight, at);
            (d_result * gate * weight).write(d_output, at);
        });
        let shrink = V::splat(-dot::<V>(d_output, output) * scale * scale / width as f32);
        for_lanes!(width, |at| {
            (V::read(output, at).mul_add(shrink, V::read(d_output, at)) * V::splat(scale))
                .write(d_output, at);
        });
    }
}
