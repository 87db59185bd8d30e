//! The model's sizes and costs, as the step and the memory estimate need them.

use trimtab_engine::{ChunkSize, ModelDescription, Stage};
use trimtab_numerics::{Path, Products, SavedMatrix};

use crate::layers::{SavedAttention, head_scratch_bytes_per_token};
use crate::optimizer::STATE_VALUES_PER_PARAMETER;
use crate::weights::{ExpertWeights, Linear};
use crate::{ModelConfig, NativeJob};

const F32_BYTES: usize = size_of::<f32>();
/// The backward pass of a product is two more of the same size.
const PRODUCTS_BOTH_WAYS: usize = 3;
/// Rows of `hidden` values that a thread's working memory holds for each token, apart from the logits.
const SCRATCH_ROWS: usize = 15;

impl NativeJob<'_> {
    /// The model's shape and costs. It is the same on every processor.
    pub fn description(&self) -> ModelDescription {
        let ModelConfig { layers, hidden, seq_len, experts, top_k, expert_width, .. } = *self.model;
        let (layout, vocab, moe_layers) =
            (self.layout(), self.model.padded_vocab(self.vocab), self.model.moe_layers());
        let (widths @ [query_width, key_width, _], dense_layers) =
            (self.model.qkv_widths(), self.model.dense_layers);
        // No path packs weights less tightly than the portable one.
        let products = Products { path: Path::PORTABLE, rounding: self.precision.rounding() };
        let linear_bytes = |outputs| Linear::bytes(products, outputs, hidden);
        let row_bytes = hidden * F32_BYTES;
        let bias_values = if self.model.attention_bias { query_width + 2 * key_width } else { 0 };
        let norm_values = 2 * hidden + if self.model.qk_norm { 2 * self.model.head_dim() } else { 0 };
        let layer_bytes = |layer| {
            widths.map(linear_bytes).iter().sum::<usize>()
                + Linear::bytes(products, hidden, query_width)
                + (bias_values + norm_values) * F32_BYTES
                + if layer < dense_layers { 0 } else { linear_bytes(experts) + experts * row_bytes }
                + ExpertWeights::bytes(products, hidden, self.model.mlp_width(layer))
        };
        let stage = |stage| {
            let body_bytes = match stage {
                0 => vocab * row_bytes + (0..=dense_layers).map(layer_bytes).sum::<usize>(),
                _ if stage < moe_layers => layer_bytes(dense_layers + stage),
                _ => row_bytes,
            };
            Stage {
                chunks: layout.chunks_of(stage).iter().map(|chunk| chunk_size(chunk.len())).collect(),
                weights_bytes: (body_bytes + if stage == layout.head.0 { linear_bytes(vocab) } else { 0 })
                    as u64,
            }
        };

        // A query meets half of the keys and half of the values, on average.
        let attention_macs = 2 * hidden * (query_width + key_width) + seq_len * query_width;
        let mlp_widths: usize = (0..layers).map(|layer| self.model.mlp_width(layer)).sum();
        let dense_macs = layers * attention_macs + hidden * (moe_layers * experts + 3 * mlp_widths + vocab);
        let choice_bytes = top_k * (size_of::<u32>() + F32_BYTES);
        let live_bytes = 2 * row_bytes + moe_layers * choice_bytes;
        let saved_layer_bytes = 2 * SavedMatrix::row_bytes(self.precision, hidden)
            + SavedAttention::bytes_per_token(self.model, self.precision);
        // The backward pass of a dense layer packs three activations of its whole width.
        let mlp_scratch_bytes = dense_layers.min(1) * 3 * self.model.dense_width() * F32_BYTES;
        ModelDescription {
            hidden,
            experts,
            top_k,
            stages: (0..=moe_layers).map(stage).collect(),
            expert: chunk_size(layout.expert.parameters()),
            expert_weights_bytes: ExpertWeights::bytes(products, hidden, expert_width) as u64,
            dense_macs_per_token: (PRODUCTS_BOTH_WAYS * dense_macs) as u64,
            expert_macs_per_row: (PRODUCTS_BOTH_WAYS * layout.expert.parameters()) as u64,
            activation_bytes_per_token: (live_bytes + layers * saved_layer_bytes) as u64,
            recomputed_activation_bytes_per_token: (live_bytes + layers * row_bytes) as u64,
            scratch_bytes_per_token: (SCRATCH_ROWS * hidden.max(query_width) * F32_BYTES
                + mlp_scratch_bytes
                + head_scratch_bytes_per_token(self.precision, vocab, hidden))
                as u64,
        }
    }
}

fn chunk_size(parameters: usize) -> ChunkSize {
    ChunkSize { parameters, state_values: parameters * STATE_VALUES_PER_PARAMETER }
}
