//! A cap on the logits: each becomes `cap * tanh(logit / cap)`.
//!
//! The exponentials that wait for the backward pass are multiplied by the cap's slope, so that pass needs nothing more.

use trimtab_numerics::{
    Matrix, Vector, View, ViewMut, dispatch, for_groups, for_lanes, sigmoid_each, update_rows_twice,
};

use crate::model::Model;

impl Model {
    /// Caps `logits`, which are from [`Matrix::shaped`], if the model has a cap. It then returns their slopes.
    pub(super) fn cap<'a>(&self, logits: ViewMut, room: &'a mut Matrix) -> Option<ViewMut<'a>> {
        let cap = self.config.logit_softcap? as f32;
        let mut slopes = room.shaped(logits.height(), logits.width());
        update_rows_twice([logits, slopes.view_mut()], |_, rows| dispatch!(self.path(), cap_rows(rows, cap)));
        Some(slopes)
    }

    /// The slope at a logit that has been capped.
    pub(super) fn slope_at(&self, capped: f32) -> f64 {
        self.config.logit_softcap.map_or(1.0, |cap| 1.0 - f64::from(capped) * f64::from(capped) / (cap * cap))
    }
}

#[inline(always)]
fn cap_rows<V: Vector>([mut logits, mut slopes]: [ViewMut; 2], cap: f32) {
    for row in 0..logits.height() {
        let (logits, slopes) = (logits.row_lines_mut(row), slopes.row_lines_mut(row));
        for_groups!(V, logits.len(), |at, N| {
            let mut arguments = V::load_each::<N>(logits, at);
            for argument in &mut arguments {
                *argument = *argument * V::splat(2.0 / cap);
            }
            let sigmoids = sigmoid_each(arguments);
            for i in 0..N {
                let tanh = sigmoids[i].mul_add(V::splat(2.0), V::splat(-1.0));
                (tanh * V::splat(cap)).store(&mut logits[at + i]);
                (V::splat(1.0) - tanh * tanh).store(&mut slopes[at + i]);
            }
        });
    }
}

#[inline(always)]
pub(super) fn multiply<V: Vector>(mut rows: ViewMut, factors: View) {
    for row in 0..rows.height() {
        let (factors, row) = (factors.row(row), rows.row_mut(row));
        for_lanes!(row.len(), |at| (V::read(row, at) * V::read(factors, at)).write(row, at));
    }
}
