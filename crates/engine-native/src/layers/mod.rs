//! The layers, each with its backward pass. This file joins them into one decoder layer.
//!
//! `d_x` is the gradient of the summed loss with respect to `x`.

mod attention;
mod embedding;
mod expert;
mod gates;
mod head;
mod norm;
mod rope;
mod router;
mod softmax;

pub(crate) use rope::Rope;
pub use router::RoutedGradient;
use trimtab_numerics::{Left, Matrix, Products, Right, View, ViewMut, add_scaled, dispatch, tiles};

use crate::weights::Linear;
use crate::{DenseWeights, Model, OutOfRange};

/// One thread's working memory. Nothing in it outlives a call.
#[derive(Default)]
pub struct Scratch {
    attention: attention::Scratch,
    expert: expert::Scratch,
    head: head::Scratch,
    router: router::Scratch,
    d_normed: Matrix,
    shared_rows: Matrix,
    d_norm_weight: Matrix,
}

/// What the backward pass of one layer needs of one pack. Reuse it from step to step.
#[derive(Default)]
pub struct Tape {
    attention: attention::Tape,
    /// The stream after attention.
    middle: Vec<f32>,
    normed: Vec<f32>,
}

impl Tape {
    /// `[tokens, hidden]`: the input of the router and the experts.
    pub fn normed(&self) -> &[f32] {
        &self.normed
    }
}

impl Model {
    /// Adds attention and the shared experts to a pack's `stream`, and fills `tape`.
    pub fn layer_forward(
        &self,
        weights: &DenseWeights,
        layer: usize,
        stream: &mut [f32],
        tape: &mut Tape,
        scratch: &mut Scratch,
    ) {
        let hidden = self.config.hidden;
        self.attention_forward(weights, layer, stream, &mut tape.attention, &mut scratch.attention);
        (*stream).clone_into(&mut tape.middle);
        tape.normed.resize(stream.len(), 0.0);
        let norm_weight = weights.row_at(self.offsets.layers[layer].expert_norm);
        dispatch!(self.path(), norm::forward(norm_weight, stream, ViewMut::new(&mut tape.normed, hidden)));
        if let Some(shared) = &weights.layers[layer].shared {
            let outputs = scratch.shared_rows.flat(stream.len());
            self.swiglu_forward(shared, &tape.normed, outputs, &mut scratch.expert);
            dispatch!(self.path(), add_scaled(stream, 1.0, outputs));
        }
    }

    /// Takes a pack's `d_stream` back through the router, the shared experts and attention.
    #[allow(clippy::too_many_arguments)]
    pub fn layer_backward(
        &self,
        weights: &DenseWeights,
        layer: usize,
        tape: &Tape,
        routed: &RoutedGradient,
        d_stream: &mut [f32],
        gradient: &mut [i64],
        scratch: &mut Scratch,
    ) -> Result<(), OutOfRange> {
        let (hidden, offsets) = (self.config.hidden, self.offsets.layers[layer]);
        let sums = &mut self.dense_sums(gradient, d_stream.len() / hidden);
        let d_normed = scratch.d_normed.flat(d_stream.len());
        self.router_backward(weights, layer, &tape.normed, routed, d_normed, sums, &mut scratch.router)?;
        if let Some(shared) = &weights.layers[layer].shared {
            let d_rows = scratch.shared_rows.flat(d_stream.len());
            d_rows.copy_from_slice(d_stream);
            self.swiglu_backward(shared, &tape.normed, d_rows, sums, offsets.shared, &mut scratch.expert)?;
            dispatch!(self.path(), add_scaled(d_normed, 1.0, d_rows));
        }
        let mut d_weight = scratch.d_norm_weight.zeroed(1, hidden);
        let (norm_weight, d_normed) = (weights.row_at(offsets.expert_norm), View::new(d_normed, hidden));
        dispatch!(
            self.path(),
            norm::backward(norm_weight, &tape.middle, d_normed, d_stream, d_weight.row_mut(0))
        );
        sums.add(offsets.expert_norm, d_weight.view())?;
        self.attention_backward(weights, layer, &tape.attention, d_stream, sums, &mut scratch.attention)
    }
}

/// Room to pack the factors of one product after another.
#[derive(Default)]
struct Factors {
    left: Left,
    inputs: Right,
    d_outputs: Right,
}

/// Rows whose factors and results fit the second-level cache beside the weights.
const LINEAR_TILE_ROWS: usize = 128;

impl Linear {
    fn apply(&self, products: Products, inputs: View, mut outputs: ViewMut, factors: &mut Factors) {
        for rows in tiles(inputs.height(), LINEAR_TILE_ROWS) {
            let inputs = factors.left.pack(products, inputs.rows(rows.clone()));
            products.multiply(inputs, self.forward.all(), outputs.rows_mut(rows));
        }
    }

    /// Writes `d_inputs`, and adds to `d_weight`.
    fn back(
        &self,
        products: Products,
        inputs: View,
        d_outputs: View,
        mut d_inputs: ViewMut,
        mut d_weight: ViewMut,
        factors: &mut Factors,
    ) {
        for rows in tiles(inputs.height(), LINEAR_TILE_ROWS) {
            let d_outputs =
                factors.left.pack_both(products, d_outputs.rows(rows.clone()), &mut factors.d_outputs);
            products.multiply(d_outputs, self.backward.all(), d_inputs.rows_mut(rows.clone()));
            let inputs = factors.inputs.pack(products, inputs.rows(rows));
            products.multiply_add(factors.d_outputs.transposed(), inputs, d_weight.view_mut());
        }
    }
}
