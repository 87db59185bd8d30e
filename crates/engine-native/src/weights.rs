//! Parameters arranged for the kernels. They are derived from the flat vectors, and never saved.

use trimtab_numerics::{Products, Right, View};

use crate::Model;

/// A linear layer `y = x W^T`, packed for both directions.
#[derive(Default)]
pub(crate) struct Linear {
    /// `W^T`.
    pub forward: Right,
    /// `W`, since `dx = dy W`.
    pub backward: Right,
}

impl Linear {
    /// Takes an `[outputs, inputs]` matrix from the start of `parameters`.
    fn load(&mut self, products: Products, parameters: &[f32], outputs: usize, inputs: usize) {
        self.load_forward(products, parameters, outputs, inputs);
        self.backward.pack(products, View::new(&parameters[..outputs * inputs], inputs));
    }

    /// Leaves `backward` empty, so that no product can use an earlier matrix.
    fn load_forward(&mut self, products: Products, parameters: &[f32], outputs: usize, inputs: usize) {
        self.forward.pack_transposed(products, View::new(&parameters[..outputs * inputs], inputs));
        self.backward.reshape(products, 0, 0);
    }
}

/// One expert, from [`Model::load_expert`]. Loading costs about as much as ten rows do, so each thread can
/// keep one of these and load it for every block.
#[derive(Default)]
pub struct ExpertWeights {
    pub(crate) width: usize,
    pub(crate) gate: Linear,
    pub(crate) up: Linear,
    pub(crate) down: Linear,
}

impl ExpertWeights {
    /// Each matrix, with its parameters and its numbers of outputs and inputs.
    fn matrices<'a>(
        &mut self,
        parameters: &'a [f32],
        hidden: usize,
        width: usize,
    ) -> [(&mut Linear, &'a [f32], usize, usize); 3] {
        self.width = width;
        [
            (&mut self.gate, parameters, width, hidden),
            (&mut self.up, &parameters[width * hidden..], width, hidden),
            (&mut self.down, &parameters[2 * width * hidden..], hidden, width),
        ]
    }

    fn load(&mut self, products: Products, parameters: &[f32], hidden: usize, width: usize) {
        for (linear, parameters, outputs, inputs) in self.matrices(parameters, hidden, width) {
            linear.load(products, parameters, outputs, inputs);
        }
    }
}

/// All but the routed experts, from [`Model::load_dense`].
#[derive(Default)]
pub struct DenseWeights {
    /// The dense vector up to the head, for the tensors that are read by rows: embedding, norms and routers.
    parameters: Vec<f32>,
    hidden: usize,
    pub(crate) layers: Vec<LayerWeights>,
    pub(crate) head: Linear,
}

#[derive(Default)]
pub(crate) struct LayerWeights {
    pub qkv: Linear,
    pub out: Linear,
    pub router: Linear,
    pub shared: Option<ExpertWeights>,
}

impl DenseWeights {
    /// Whether the values that are kept as they were loaded still equal those of `parameters`.
    pub fn matches(&self, parameters: &[f32]) -> bool {
        self.parameters.iter().zip(parameters).all(|(copy, source)| copy.to_bits() == source.to_bits())
    }

    /// The `hidden` values at `offset` of the dense vector.
    #[inline(always)]
    pub(crate) fn row_at(&self, offset: usize) -> &[f32] {
        &self.parameters[offset..][..self.hidden]
    }
}

impl Model {
    /// Arranges the dense vector for the passes, once a step.
    pub fn load_dense(&self, parameters: &[f32], weights: &mut DenseWeights) {
        assert_eq!(parameters.len(), self.dense_layout().parameters());
        let (products, hidden, shared_width) =
            (self.products, self.config.hidden, self.config.shared_width());
        parameters[..self.offsets.head].clone_into(&mut weights.parameters);
        weights.hidden = hidden;
        weights.layers.resize_with(self.config.layers, LayerWeights::default);
        for (layer, offsets) in weights.layers.iter_mut().zip(&self.offsets.layers) {
            layer.qkv.load(products, &parameters[offsets.qkv..], 3 * hidden, hidden);
            layer.out.load(products, &parameters[offsets.out..], hidden, hidden);
            layer.router.load(products, &parameters[offsets.router..], self.config.experts, hidden);
            layer.shared = (shared_width > 0).then(|| layer.shared.take().unwrap_or_default());
            if let Some(shared) = &mut layer.shared {
                shared.load(products, &parameters[offsets.shared..], hidden, shared_width);
            }
        }
        weights.head.load(products, &parameters[self.offsets.head..], self.vocab, hidden);
    }

    /// Arranges a routed expert's vector for the passes.
    pub fn load_expert(&self, parameters: &[f32], weights: &mut ExpertWeights) {
        assert_eq!(parameters.len(), self.expert_layout().parameters());
        weights.load(self.products, parameters, self.config.hidden, self.config.expert_width);
    }

    /// As [`Self::load_expert`], for [`Self::expert_forward`] alone.
    pub fn load_expert_forward(&self, parameters: &[f32], weights: &mut ExpertWeights) {
        assert_eq!(parameters.len(), self.expert_layout().parameters());
        let matrices = weights.matrices(parameters, self.config.hidden, self.config.expert_width);
        for (linear, parameters, outputs, inputs) in matrices {
            linear.load_forward(self.products, parameters, outputs, inputs);
        }
    }
}
