//! RMSNorm. The backward pass recomputes the scale from the input.

use trimtab_numerics::{
    Checksum, Overwriter, Vector, View, ViewMut, bands, dispatch, dot, for_lanes, overwrite_twice,
    update_rows_twice, update_twice,
};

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
fn forward<V: Vector>(Norm { weight, eps }: &Norm, inputs: View, mut outputs: ViewMut) -> bool {
    let (weight, width, mut writer) = (&weight[..], weight.len(), Overwriter::new());
    for row in 0..inputs.height() {
        for first in (0..inputs.width()).step_by(width) {
            let (input, output) =
                (&inputs.row(row)[first..][..width], &mut outputs.row_mut(row)[first..][..width]);
            let scale = V::splat(inverse_rms::<V>(input, *eps));
            for_lanes!(width, |at| {
                writer.write(V::read(input, at) * scale * V::read(weight, at), output, at);
            });
        }
    }
    writer.has_changed()
}

impl Norm {
    /// A row may hold several heads, which are normed one by one.
    pub(super) fn forward(&self, model: &Model, inputs: View, mut outputs: ViewMut) {
        for rows in bands(inputs) {
            overwrite_twice(|| {
                dispatch!(
                    model.path(),
                    forward(self, inputs.rows(rows.clone()), outputs.rows_mut(rows.clone()))
                )
            });
        }
    }

    /// Writes `d_inputs`, and adds to `d_weight`.
    pub(super) fn backward(
        &self,
        model: &Model,
        [inputs, d_outputs]: [View; 2],
        d_inputs: &mut [f32],
        d_weight: ViewMut,
    ) {
        update_twice([d_weight], |[mut d_weight]| {
            d_inputs.fill(0.0);
            let mut d_inputs = ViewMut::new(d_inputs, inputs.width());
            let scales =
                dispatch!(model.path(), add_input_gradient(self, inputs, d_outputs, d_inputs.view_mut()));
            dispatch!(model.path(), add_weight_gradient(inputs, &scales, d_outputs, d_weight.row_mut(0)));
            Checksum::of_rows(d_inputs.view())
        });
    }

    /// Adds to both gradients, for one of a token chunk's tiles.
    pub(super) fn tile_backward(
        &self,
        model: &Model,
        tile: &Tile,
        [inputs, d_outputs]: [View; 2],
        d_inputs: ViewMut,
        d_weight: &VectorSum,
    ) {
        let mut scales = Vec::new();
        update_rows_twice([d_inputs], |rows, [d_inputs]| {
            let first = rows.start * (inputs.width() / self.weight.len());
            let (inputs, d_outputs) = (inputs.rows(rows.clone()), d_outputs.rows(rows));
            scales.truncate(first);
            scales.extend(dispatch!(model.path(), add_input_gradient(self, inputs, d_outputs, d_inputs)));
            Checksum::of_rows(View::one_row(&scales[first..]))
        });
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
