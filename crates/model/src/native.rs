//! The built-in model's sizes and costs, as the step and the memory estimate need them.
//!
//! Invariant: the sizes follow what `trimtab-engine-native` allocates, so change the two together.

use trimtab_numerics::{Path, Precision, Products, Right, SavedMatrix};

use crate::{ChunkSize, ModelConfig, ModelDescription, ModelLayout, OptimizerConfig, OptimizerKind, Stage};

/// A weight, and the optimizer's two moments.
pub const STATE_VALUES_PER_PARAMETER: usize = 3;
/// The head computes its logits in bands of at most 128 MB of bfloat16, give or take a tile.
pub const BAND_LOGITS_MAX: usize = 64 << 20;
const F32_BYTES: usize = size_of::<f32>();
/// The backward pass of a product is two more of the same size.
const PRODUCTS_BOTH_WAYS: usize = 3;
/// Rows of `hidden` values that a thread's working memory holds for each token, apart from the logits.
const SCRATCH_ROWS: usize = 15;

/// What the built-in engine needs to know of a job. The configurations must be valid.
#[derive(Clone, Copy, Debug)]
pub struct NativeJob<'a> {
    /// The model's sizes.
    pub model: &'a ModelConfig,
    /// The data set's vocabulary.
    pub vocab: usize,
    /// What the inputs of matrix products are rounded to.
    pub precision: Precision,
    /// The optimizer's settings.
    pub optimizer: &'a OptimizerConfig,
    /// The length of the learning rate's schedule.
    pub steps: u64,
    /// Keys the initial weights.
    pub seed: u64,
}

impl NativeJob<'_> {
    /// The model's vectors, cut into chunks that suit the optimizer.
    pub fn layout(&self) -> ModelLayout {
        let layout = ModelLayout::new(self.model, self.vocab);
        if self.optimizer.kind == OptimizerKind::Muon { layout.with_whole_matrices() } else { layout }
    }

    /// The model's shape and costs. It is the same on every processor.
    pub fn description(&self) -> ModelDescription {
        let ModelConfig { layers, hidden, seq_len, experts, top_k, expert_width, .. } = *self.model;
        let (layout, vocab, moe_layers) =
            (self.layout(), self.model.padded_vocab(self.vocab), self.model.moe_layers());
        let (widths @ [query_width, key_width, _], dense_layers) =
            (self.model.qkv_widths(), self.model.dense_layers);
        // No path packs weights less tightly than the portable one.
        let products = Products { path: Path::PORTABLE, rounding: self.precision.rounding() };
        // A matrix is packed once for each direction.
        let linear_bytes =
            |outputs| Right::bytes(products, hidden, outputs) + Right::bytes(products, outputs, hidden);
        let mlp_bytes = |width| if width == 0 { 0 } else { 3 * linear_bytes(width) };
        let row_bytes = hidden * F32_BYTES;
        let bias_values = if self.model.attention_bias { query_width + 2 * key_width } else { 0 };
        let norm_values = 2 * hidden + if self.model.qk_norm { 2 * self.model.head_dim() } else { 0 };
        let layer_bytes = |layer| {
            widths.map(linear_bytes).iter().sum::<usize>()
                + linear_bytes(query_width)
                + (bias_values + norm_values) * F32_BYTES
                + if layer < dense_layers { 0 } else { linear_bytes(experts) + experts * row_bytes }
                + mlp_bytes(self.model.mlp_width(layer))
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
            + saved_attention_bytes_per_token(self.model, self.precision);
        // The backward pass of a dense layer packs three activations of its whole width.
        let mlp_scratch_bytes = dense_layers.min(1) * 3 * self.model.dense_width() * F32_BYTES;
        ModelDescription {
            hidden,
            experts,
            top_k,
            stages: (0..=moe_layers).map(stage).collect(),
            expert: chunk_size(layout.expert.parameters()),
            expert_weights_bytes: mlp_bytes(expert_width) as u64,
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

/// The exponentials and, if they take several bands, the head's gradient, for a token chunk of about a thousand tokens.
fn head_scratch_bytes_per_token(precision: Precision, vocab: usize, hidden: usize) -> usize {
    const TOKENS: usize = 1024;
    let d_weight_bytes = if vocab * TOKENS > BAND_LOGITS_MAX { vocab * hidden * size_of::<f32>() } else { 0 };
    SavedMatrix::row_bytes(precision, vocab.min(BAND_LOGITS_MAX / TOKENS)) + d_weight_bytes / TOKENS
}

/// Queries, keys, values and results, two numbers of each head's softmax, and the start of the token's document.
fn saved_attention_bytes_per_token(config: &ModelConfig, precision: Precision) -> usize {
    2 * (config.heads + config.kv_heads()) * SavedMatrix::row_bytes(precision, config.head_dim())
        + config.heads * 2 * F32_BYTES
        + if config.document_mask { size_of::<u32>() } else { 0 }
}
