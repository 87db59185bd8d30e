//! What all passes share, and the initial weights.

use trimtab_numerics::{FixedPoint, Path, Precision, Products, Random};

use crate::layers::Rope;
use crate::layout::DenseOffsets;
use crate::{Layout, ModelConfig};

/// A model's sizes and tables. It holds no weights, never changes, and is shared by threads.
pub struct Model {
    pub(crate) config: ModelConfig,
    pub(crate) vocab: usize,
    pub(crate) tokens_per_step: u64,
    pub(crate) precision: Precision,
    /// For products with weights, and for the weights' gradients.
    pub(crate) products: Products,
    pub(crate) point: FixedPoint,
    pub(crate) offsets: DenseOffsets,
    pub(crate) rope: Rope,
    dense_layout: Layout,
    expert_layout: Layout,
}

impl Model {
    /// `config` must be valid. `tokens_per_step` places the fixed point of losses and gradients.
    pub fn new(config: &ModelConfig, vocab: usize, tokens_per_step: u64, precision: Precision) -> Self {
        let (offsets, dense_layout) = DenseOffsets::lay_out(config, vocab);
        Self {
            config: config.clone(),
            vocab,
            tokens_per_step,
            precision,
            products: Products { path: Path::chosen(), rounding: precision.rounding() },
            point: FixedPoint::for_tokens(tokens_per_step),
            offsets,
            rope: Rope::new(config),
            dense_layout,
            expert_layout: Layout::of_expert(config),
        }
    }

    /// The sizes.
    pub fn config(&self) -> &ModelConfig {
        &self.config
    }

    /// The tensors of the dense vector.
    pub fn dense_layout(&self) -> &Layout {
        &self.dense_layout
    }

    /// The tensors of a routed expert's vector.
    pub fn expert_layout(&self) -> &Layout {
        &self.expert_layout
    }

    /// The dense vector before the first step.
    pub fn initial_dense(&self, seed: u64) -> Vec<f32> {
        self.initial(&self.dense_layout, seed, "")
    }

    /// A routed expert's vector before the first step.
    pub fn initial_expert(&self, seed: u64, layer: usize, expert: usize) -> Vec<f32> {
        self.initial(&self.expert_layout, seed, &crate::hugging_face::expert_prefix(layer, expert))
    }

    /// Draws are keyed by the tensor's name, so changing one size leaves the other tensors as they were.
    fn initial(&self, layout: &Layout, seed: u64, prefix: &str) -> Vec<f32> {
        let mut values = vec![1.0; layout.parameters()];
        for matrix in layout.tensors().iter().filter(|tensor| tensor.shape.len() == 2) {
            let random = Random::new(seed, &format!("{prefix}{}", matrix.name));
            let is_router = matrix.name.ends_with(".mlp.gate.weight");
            let std = if is_router { self.config.router_init_std() } else { self.config.init_std };
            for (index, value) in values[matrix.range.clone()].iter_mut().enumerate() {
                *value = (random.normal(index as u64) * std) as f32;
            }
        }
        values
    }

    pub(crate) fn path(&self) -> Path {
        self.products.path
    }
}
