//! RMSNorm. The backward pass recomputes the scale from the input.

use trimtab_numerics::{Vector, View, ViewMut, dispatch, dot, for_lanes};

use super::tile::Tile;
use super::token_sums::{Terms, VectorSum};
use crate::model::Model;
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
    norm: &Norm,
    inputs: &[f32],
    d_outputs: View,
    d_inputs: &mut [f32],
    d_weight: &mut [f32],
) {
    let (inputs, d_inputs) =
        (View::new(inputs, norm.weight.len()), ViewMut::new(d_inputs, norm.weight.len()));
    let scales = add_input_gradient::<V>(norm, inputs, d_outputs, d_inputs);
    add_weight_gradient::<V>(inputs, &scales, d_outputs, d_weight);
}

impl Norm {
    /// The same for one of a token chunk's tiles. A row may hold several heads, which are normed one by one.
    pub(super) fn tile_backward(
        &self,
        model: &Model,
        tile: &Tile,
        [inputs, d_outputs]: [View; 2],
        d_inputs: ViewMut,
        d_weight: &VectorSum,
    ) {
        let scales = dispatch!(model.path(), add_input_gradient(self, inputs, d_outputs, d_inputs));
        d_weight.add(model, tile, Terms { d_outputs, normed: Some((inputs, &scales)) });
    }
}

/// Returns the inputs' scales.
#[inline(always)]
fn add_input_gradient<V: Vector>(
    Norm { weight, eps }: &Norm,
    inputs: View,
    d_outputs: View,
    mut d_inputs: ViewMut,
) -> Vec<f32> {
    let (weight, width) = (&weight[..], weight.len());
    let mut scales = Vec::with_capacity(inputs.height() * inputs.width() / width);
    for row in 0..inputs.height() {
        for first in (0..inputs.width()).step_by(width) {
            let (input, d_output) =
                (&inputs.row(row)[first..][..width], &d_outputs.row(row)[first..][..width]);
            let (scale, d_input) =
                (inverse_rms::<V>(input, *eps), &mut d_inputs.row_mut(row)[first..][..width]);
            scales.push(scale);
            let mut along_input = V::splat(0.0);
            for_lanes!(width, |at| {
                along_input =
                    (V::read(d_output, at) * V::read(weight, at)).mul_add(V::read(input, at), along_input);
            });
            let (shrink, scale) = (V::splat(-along_input.sum() * scale / width as f32), V::splat(scale));
            for_lanes!(width, |at| {
                let unit = V::read(input, at) * scale;
                let d_unit = unit.mul_add(shrink, V::read(d_output, at) * V::read(weight, at));
                d_unit.mul_add(scale, V::read(d_input, at)).write(d_input, at);
            });
        }
    }
    scales
}

#[inline(always)]
pub fn add_weight_gradient<V: Vector>(inputs: View, scales: &[f32], d_outputs: View, d_weight: &mut [f32]) {
    let width = d_weight.len();
    for (row, scales) in scales.chunks_exact(inputs.width() / width).enumerate() {
        for (first, &scale) in (0..).step_by(width).zip(scales) {
            let (input, d_output) =
                (&inputs.row(row)[first..][..width], &d_outputs.row(row)[first..][..width]);
            for_lanes!(width, |at| {
                let unit = V::read(input, at) * V::splat(scale);
                V::read(d_output, at).mul_add(unit, V::read(d_weight, at)).write(d_weight, at);
            });
        }
    }
}
