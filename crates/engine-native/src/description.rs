//! The model's sizes and costs, as the step and the memory estimate need them.

use trimtab_engine::{ChunkSize, ModelDescription, Stage};
use trimtab_numerics::{Path, Products};

use crate::layers::{SavedAttention, head_scratch_bytes_per_token};
use crate::optimizer::STATE_VALUES_PER_PARAMETER;
use crate::weights::{ExpertWeights, Linear};
use crate::{ModelConfig, ModelLayout, NativeJob};

const F32_BYTES: usize = size_of::<f32>();
/// The backward pass of a product is two more of the same size.
const PRODUCTS_BOTH_WAYS: usize = 3;
/// Rows of `hidden` values that a thread's working memory holds for each token, apart from the logits.
const SCRATCH_ROWS: usize = 14;

impl NativeJob<'_> {
    /// The model's shape and costs. It is the same on every processor.
    pub fn description(&self) -> ModelDescription {
        let ModelConfig { layers, hidden, seq_len, experts, top_k, expert_width, .. } = *self.model;
        let (layout, shared_width) = (ModelLayout::new(self.model, self.vocab), self.model.shared_width());
        // No path packs weights less tightly than the portable one.
        let products = Products { path: Path::PORTABLE, rounding: self.precision.rounding() };
        let linear_bytes = |outputs| Linear::bytes(products, outputs, hidden);
        let row_bytes = hidden * F32_BYTES;
        let layer_bytes = 4 * linear_bytes(hidden)
            + linear_bytes(experts)
            + (2 + experts) * row_bytes
            + ExpertWeights::bytes(products, hidden, shared_width);
        let stage = |stage| Stage {
            chunks: layout.chunks_of(stage).map(|chunk| chunk_size(chunk.len())).collect(),
            weights_bytes: match stage {
                0 => self.vocab * row_bytes + layer_bytes,
                _ if stage < layers => layer_bytes,
                _ => row_bytes + linear_bytes(self.vocab),
            } as u64,
        };

        // A query meets half of the keys and half of the values, on average.
        let layer_macs = hidden * (4 * hidden + seq_len + experts + 3 * shared_width);
        let choice_bytes = top_k * (size_of::<u32>() + F32_BYTES);
        let recomputed_bytes = layers * (row_bytes + choice_bytes) + 2 * row_bytes;
        let attention_bytes = row_bytes + SavedAttention::bytes_per_token(self.model, self.precision);
        ModelDescription {
            hidden,
            experts,
            top_k,
            stages: (0..=layers).map(stage).collect(),
            expert: chunk_size(layout.expert.parameters()),
            expert_weights_bytes: ExpertWeights::bytes(products, hidden, expert_width) as u64,
            dense_macs_per_token: (PRODUCTS_BOTH_WAYS * (layers * layer_macs + self.vocab * hidden)) as u64,
            expert_macs_per_row: (PRODUCTS_BOTH_WAYS * layout.expert.parameters()) as u64,
            activation_bytes_per_token: (recomputed_bytes + layers * attention_bytes) as u64,
            recomputed_activation_bytes_per_token: recomputed_bytes as u64,
            scratch_bytes_per_token: (SCRATCH_ROWS * row_bytes
                + head_scratch_bytes_per_token(self.precision, self.vocab, hidden))
                as u64,
        }
    }
}

fn chunk_size(parameters: usize) -> ChunkSize {
    ChunkSize { parameters, state_values: parameters * STATE_VALUES_PER_PARAMETER }
}
