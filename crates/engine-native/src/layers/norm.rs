//! RMSNorm. The backward pass recomputes the scale from the input.

use trimtab_numerics::{Vector, View, ViewMut, dot, for_lanes};

use crate::weights::Norm;

#[inline(always)]
fn inverse_rms<V: Vector>(row: &[f32], eps: f32) -> f32 {
    let mean_square = dot::<V>(row, row) / row.len() as f32;
    // A row whose squares overflow would otherwise norm to zeros, and hide that the run has diverged.
    if mean_square.is_finite() { 1.0 / (mean_square + eps).sqrt() } else { f32::NAN }
}

#[inline(always)]
pub fn forward<V: Vector>(Norm { weight, eps }: &Norm, inputs: &[f32], mut outputs: ViewMut) {
    let weight = &weight[..];
    for (row, input) in inputs.chunks_exact(weight.len()).enumerate() {
        let (scale, output) =
            (V::splat(inverse_rms::<V>(input, *eps)), &mut outputs.row_mut(row)[..weight.len()]);
        for_lanes!(weight.len(), |at| {
            (V::read(input, at) * scale * V::read(weight, at)).write(output, at);
        });
    }
}

/// Adds to both `d_inputs` and `d_weight`.
#[inline(always)]
pub fn backward<V: Vector>(
    Norm { weight, eps }: &Norm,
    inputs: &[f32],
    d_outputs: View,
    d_inputs: &mut [f32],
    d_weight: &mut [f32],
) {
    let (weight, width, d_weight) = (&weight[..], weight.len(), &mut d_weight[..weight.len()]);
    for (row, (input, d_input)) in
        inputs.chunks_exact(width).zip(d_inputs.chunks_exact_mut(width)).enumerate()
    {
        let (scale, d_output) = (inverse_rms::<V>(input, *eps), &d_outputs.row(row)[..width]);
        let mut along_input = V::splat(0.0);
        for_lanes!(width, |at| {
            along_input =
                (V::read(d_output, at) * V::read(weight, at)).mul_add(V::read(input, at), along_input);
        });
        let (shrink, scale) = (V::splat(-along_input.sum() * scale / width as f32), V::splat(scale));
        for_lanes!(width, |at| {
            let (unit, d_output) = (V::read(input, at) * scale, V::read(d_output, at));
            d_output.mul_add(unit, V::read(d_weight, at)).write(d_weight, at);
            let d_unit = unit.mul_add(shrink, d_output * V::read(weight, at));
            d_unit.mul_add(scale, V::read(d_input, at)).write(d_input, at);
        });
    }
}
