//! Parameters arranged for the kernels. They are derived from the flat vectors, and never saved.

use std::any::Any;
use std::sync::Arc;

use trimtab_engine::Weights;
use trimtab_numerics::{Checksum, Products, Right, View};

use crate::model::Model;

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
    fn load(products: Products, parameters: &[f32], outputs: usize, inputs: usize) -> Self {
        let (mut linear, matrix) = (Self::default(), View::new(&parameters[..outputs * inputs], inputs));
        linear.forward.pack_transposed(products, matrix);
        linear.backward.pack(products, matrix);
        linear
    }

    pub fn bytes(products: Products, outputs: usize, inputs: usize) -> usize {
        Right::bytes(products, inputs, outputs) + Right::bytes(products, outputs, inputs)
    }

    fn add_to(&self, checksum: &mut Checksum) {
        self.forward.add_to(checksum);
        self.backward.add_to(checksum);
    }
}

/// A routed expert, or a layer's shared experts.
pub(crate) struct ExpertWeights {
    pub width: usize,
    pub gate: Linear,
    pub up: Linear,
    pub down: Linear,
}

impl ExpertWeights {
    pub fn load(products: Products, parameters: &[f32], hidden: usize, width: usize) -> Self {
        Self {
            width,
            gate: Linear::load(products, parameters, width, hidden),
            up: Linear::load(products, &parameters[width * hidden..], width, hidden),
            down: Linear::load(products, &parameters[2 * width * hidden..], hidden, width),
        }
    }

    pub fn bytes(products: Products, hidden: usize, width: usize) -> usize {
        if width == 0 { 0 } else { 3 * Linear::bytes(products, width, hidden) }
    }

    fn add_to(&self, checksum: &mut Checksum) {
        [&self.gate, &self.up, &self.down].into_iter().for_each(|linear| linear.add_to(checksum));
    }
}

impl Weights for ExpertWeights {
    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        self.add_to(&mut checksum);
        checksum.finish()
    }
}

/// Any stage but the last.
pub(crate) struct LayerWeights {
    /// `[vocab, hidden]` in stage 0, and empty in the others.
    pub embedding: Vec<f32>,
    pub attention_norm: Vec<f32>,
    /// The query, key and value projections.
    pub qkv: [Linear; 3],
    pub out: Linear,
    pub expert_norm: Vec<f32>,
    pub router: Linear,
    /// `[experts, hidden]`, for the backward pass, which reads only the rows of the chosen experts.
    pub router_rows: Vec<f32>,
    pub shared: Option<ExpertWeights>,
}

impl LayerWeights {
    pub fn load(model: &Model, layer: usize, mut parameters: Vec<f32>) -> Self {
        let (products, offsets, config) = (model.products, model.layout.layers[layer], &model.config);
        let (hidden, shared_width) = (config.hidden, config.shared_width());
        let rows = |offset: usize, count: usize| parameters[offset..][..count * hidden].to_vec();
        Self {
            attention_norm: rows(offsets.attention_norm, 1),
            qkv: offsets.qkv.map(|offset| Linear::load(products, &parameters[offset..], hidden, hidden)),
            out: Linear::load(products, &parameters[offsets.out..], hidden, hidden),
            expert_norm: rows(offsets.expert_norm, 1),
            router: Linear::load(products, &parameters[offsets.router..], config.experts, hidden),
            router_rows: rows(offsets.router, config.experts),
            shared: (shared_width > 0)
                .then(|| ExpertWeights::load(products, &parameters[offsets.shared..], hidden, shared_width)),
            embedding: {
                // The embedding is all that precedes the layer, so it can stay where it is.
                parameters.truncate(offsets.attention_norm);
                parameters.shrink_to_fit();
                parameters
            },
        }
    }
}

impl Weights for LayerWeights {
    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        for rows in [&self.embedding, &self.attention_norm, &self.expert_norm, &self.router_rows] {
            checksum.add(rows);
        }
        self.qkv.iter().chain([&self.out, &self.router]).for_each(|linear| linear.add_to(&mut checksum));
        self.shared.iter().for_each(|shared| shared.add_to(&mut checksum));
        checksum.finish()
    }
}

/// The last stage.
pub(crate) struct HeadWeights {
    pub norm: Vec<f32>,
    pub head: Linear,
}

impl HeadWeights {
    pub fn load(model: &Model, parameters: &[f32]) -> Self {
        let hidden = model.config.hidden;
        Self {
            norm: parameters[model.layout.head_norm..][..hidden].to_vec(),
            head: Linear::load(model.products, &parameters[model.layout.head..], model.vocab, hidden),
        }
    }
}

impl Weights for HeadWeights {
    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        checksum.add(&self.norm);
        self.head.add_to(&mut checksum);
        checksum.finish()
    }
}

/// Weights as the type that this engine loaded them as.
pub(crate) fn downcast<T: Weights>(weights: &dyn Weights) -> &T {
    (weights as &dyn Any).downcast_ref().expect("the step passes back the weights that this engine loaded")
}

pub(crate) fn stage<T: Weights>(stages: &[Arc<dyn Weights>], stage: usize) -> &T {
    downcast(&*stages[stage])
}
