//! Attention sinks: each head's softmax has one more logit, which is learned and has no value.
//!
//! A sink only adds to the softmax's total. With that total, the backward pass of the other logits is the usual one.

use trimtab_numerics::{Vector, View, ViewMut, dispatch, dot, math, update_twice, values_twice};

use super::attention_head::{SavedAttention, Softmax};
use super::tile::Tile;
use super::token_sums::{Terms, VectorSum};
use crate::model::Model;

/// A sink that is further above every other logit takes all of the probability in any case.
const LEAD_MAX: f32 = 60.0;

impl Model {
    /// A sink's term in the total of a softmax.
    fn sink_term(&self, sink: f32, softmax: &Softmax) -> f32 {
        math::exp((sink - softmax.largest * self.score_scale).clamp(-LEAD_MAX, LEAD_MAX).into()) as f32
    }

    /// Adds a head's sink, if it has one, to the totals of some of its queries.
    pub(super) fn add_sink(&self, sink: Option<&f32>, softmaxes: &mut [Softmax]) {
        let Some(&sink) = sink else { return };
        update_twice([ViewMut::one_row(bytemuck::cast_slice_mut(softmaxes))], |[mut values]| {
            for softmax in bytemuck::cast_slice_mut::<_, Softmax>(values.row_mut(0)) {
                softmax.per_total /= 1.0 + self.sink_term(sink, softmax) * softmax.per_total;
            }
        });
    }

    /// Adds one tile's part of the sinks' gradient. A sink shrinks its head's result in proportion to its probability.
    pub(super) fn sinks_backward(
        &self,
        sinks: &[f32],
        (saved, tile): (&SavedAttention, &Tile),
        [results, d_results]: [View; 2],
        d_sinks: &VectorSum,
    ) {
        let terms_th = values_twice(|| {
            let mut terms_th = dispatch!(self.path(), dots_by_head(results, d_results, sinks.len()));
            for (head, &sink) in sinks.iter().enumerate() {
                let terms = terms_th[head..].iter_mut().step_by(sinks.len());
                for (term, softmax) in terms.zip(saved.softmaxes_of(self, head, tile)) {
                    *term *= -self.sink_term(sink, softmax) * softmax.per_total;
                }
            }
            terms_th
        });
        d_sinks.add(self, tile, Terms { d_outputs: View::new(&terms_th, sinks.len()), normed: None });
    }
}

/// `[row, head]`.
#[inline(always)]
pub(super) fn dots_by_head<V: Vector>(a: View, b: View, heads: usize) -> Vec<f32> {
    let (width, mut dots) = (a.width() / heads, Vec::with_capacity(a.height() * heads));
    for row in 0..a.height() {
        for (a, b) in a.row(row).chunks_exact(width).zip(b.row(row).chunks_exact(width)) {
            dots.push(dot::<V>(a, b));
        }
    }
    dots
}
