//! RMSNorm. The backward pass recomputes the scale from the input.
#![allow(clippy::needless_range_loop)]

use trimtab_numerics::{
    LANES, Overwriter, Rewritten, Vector, View, ViewMut, bands, dispatch, for_lanes, overwrite_twice,
    rewrite_twice, tiles, update_twice,
};

use super::tile::Tile;
use super::token_sums::{Terms, VectorSum};
use crate::model::Model;
use crate::weights::Norm;

/// So many inputs stay in the second-level cache, with their gradients, until the weight's gradient has read them.
const CACHED_VALUES: usize = 1 << 15;

/// The inverse root mean square of each of up to sixteen rows. They share the slow instructions, with a lane for each.
#[inline(always)]
fn inverse_rms<V: Vector>(rows: View, eps: f32, terms: &mut [V; LANES]) -> V {
    for row in 0..rows.height().min(LANES) {
        let (values, mut squares) = (rows.row(row), V::splat(0.0));
        for_lanes!(values.len(), |at| squares = V::read(values, at).mul_add(V::read(values, at), squares));
        terms[row] = squares;
    }
    let mean_squares = V::sums::<false>(terms) / V::splat(rows.width() as f32);
    let scales = V::splat(1.0) / (mean_squares + V::splat(eps)).sqrt();
    // A row whose squares overflow would otherwise norm to zeros, and hide that the run has diverged.
    V::splat(f32::INFINITY).if_greater(mean_squares, scales, V::splat(f32::NAN))
}

#[inline(always)]
fn lanes_of<V: Vector>(vector: V) -> [f32; LANES] {
    let mut lanes = [0.0; LANES];
    vector.store(&mut lanes);
    lanes
}

/// One head of each row.
#[inline(always)]
fn forward<V: Vector>(Norm { weight, eps }: &Norm, inputs: View, mut outputs: ViewMut) -> bool {
    let (weight, mut terms, mut writer) = (&weight[..], [V::splat(0.0); LANES], Overwriter::new());
    for batch in 0..inputs.height().div_ceil(LANES) {
        let (rows, width) = (batch * LANES..inputs.height().min((batch + 1) * LANES), weight.len());
        let (inputs, mut outputs) = (inputs.part(rows.clone(), 0..width), outputs.part_mut(rows, 0..width));
        let scales = lanes_of(inverse_rms(inputs, *eps, &mut terms));
        for row in 0..inputs.height().min(LANES) {
            let (input, output, scale) = (inputs.row(row), outputs.row_mut(row), V::splat(scales[row]));
            for_lanes!(width, |at| writer.write(
                V::read(input, at) * scale * V::read(weight, at),
                output,
                at
            ));
        }
    }
    writer.has_changed()
}

impl Norm {
    /// A row may hold several heads, which are normed one by one.
    pub(super) fn forward(&self, model: &Model, inputs: View, mut outputs: ViewMut) {
        for head in tiles(inputs.width(), self.weight.len()) {
            let (inputs, mut outputs) = (inputs.columns(head.clone()), outputs.columns_mut(head));
            for rows in bands(inputs) {
                overwrite_twice(|| {
                    dispatch!(
                        model.path(),
                        forward(self, inputs.rows(rows.clone()), outputs.rows_mut(rows.clone()))
                    )
                });
            }
        }
    }

    /// Writes `d_inputs`, and adds to `d_weight`.
    pub(super) fn backward(
        &self,
        model: &Model,
        [inputs, d_outputs]: [View; 2],
        d_inputs: &mut [f32],
        mut d_weight: ViewMut,
    ) {
        let mut d_inputs = ViewMut::new(d_inputs, inputs.width());
        for rows in tiles(inputs.height(), CACHED_VALUES.div_ceil(inputs.width())) {
            let (inputs, d_outputs) = (inputs.rows(rows.clone()), d_outputs.rows(rows.clone()));
            let scales = self.input_gradient(model, [inputs, d_outputs], d_inputs.rows_mut(rows), false);
            update_twice([d_weight.view_mut()], |[mut d_weight]| {
                dispatch!(model.path(), add_weight_gradient(inputs, &scales, d_outputs, d_weight.row_mut(0)));
            });
        }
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
        let scales = self.input_gradient(model, [inputs, d_outputs], d_inputs, true);
        d_weight.add(model, tile, Terms { d_outputs, normed: Some((inputs, &scales)) });
    }

    /// Writes `d_inputs`, unless it `adds` to them. Returns the inputs' scales.
    fn input_gradient(
        &self,
        model: &Model,
        [inputs, d_outputs]: [View; 2],
        mut d_inputs: ViewMut,
        adds: bool,
    ) -> Vec<f32> {
        let heads = inputs.width() / self.weight.len();
        let mut scales = vec![0.0; inputs.height() * heads];
        for (head, columns) in tiles(inputs.width(), self.weight.len()).enumerate() {
            rewrite_twice([d_inputs.columns_mut(columns.clone())], |rows, [d_inputs]| {
                let scales = (&mut scales[rows.start * heads + head..], heads);
                let both =
                    [inputs.part(rows.clone(), columns.clone()), d_outputs.part(rows, columns.clone())];
                dispatch!(model.path(), input_gradient(self, both, (d_inputs, adds), scales))
            });
        }
        scales
    }
}

/// One head of each row. Their scales go `heads` apart.
#[inline(always)]
fn input_gradient<V: Vector>(
    Norm { weight, eps }: &Norm,
    [inputs, d_outputs]: [View; 2],
    (mut d_inputs, adds): (Rewritten, bool),
    (all_scales, heads): (&mut [f32], usize),
) -> bool {
    let (weight, zero, mut writer) = (&weight[..], V::splat(0.0), Overwriter::new());
    let (width, mut terms, mut d_inputs) = (weight.len(), [zero; LANES], d_inputs.columns(0..weight.len()));
    for batch in 0..inputs.height().div_ceil(LANES) {
        let (first, rows) = (batch * LANES, batch * LANES..inputs.height().min((batch + 1) * LANES));
        let (inputs, d_outputs) = (inputs.part(rows.clone(), 0..width), d_outputs.part(rows, 0..width));
        let scales = inverse_rms(inputs, *eps, &mut terms);
        for row in 0..inputs.height().min(LANES) {
            let (input, d_output, mut along_input) = (inputs.row(row), d_outputs.row(row), zero);
            for_lanes!(width, |at| {
                along_input =
                    (V::read(d_output, at) * V::read(weight, at)).mul_add(V::read(input, at), along_input);
            });
            terms[row] = along_input;
        }
        let (shrinks, scales) =
            (lanes_of(V::sums::<false>(&terms) * scales / V::splat(-(width as f32))), lanes_of(scales));
        for row in 0..inputs.height().min(LANES) {
            let (input, d_output, mut d_input) =
                (inputs.row(row), d_outputs.row(row), d_inputs.row(first + row));
            let (shrink, scale) = (V::splat(shrinks[row]), V::splat(scales[row]));
            writer.set(scales[row], &mut all_scales[(first + row) * heads]);
            for_lanes!(width, |at| {
                let unit = V::read(input, at) * scale;
                let d_unit = unit.mul_add(shrink, V::read(d_output, at) * V::read(weight, at));
                let earlier = if adds { V::read(d_input.old(), at) } else { zero };
                d_input.write(d_unit.mul_add(scale, earlier), at, &mut writer);
            });
        }
    }
    writer.has_changed()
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
