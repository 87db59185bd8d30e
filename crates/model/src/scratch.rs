//! The working memory of the built-in model's layers.
//!
//! Invariant: the sizes follow what `trimtab-engine-native` allocates, which its `tests/memory.rs` checks.

use trimtab_numerics::{Path, Precision, Products, Right, SPAN, SavedMatrix};

use crate::{ModelConfig, NativeJob};

const F32_BYTES: usize = size_of::<f32>();

/// One token's queries, keys, values, results and gates in [one type of layer](ModelConfig::of_type), or their gradients.
pub(crate) fn heads_bytes(config: &ModelConfig, precision: Precision) -> usize {
    let [key_bytes, value_bytes] =
        [config.head_dim(), config.value_head_dim()].map(|width| SavedMatrix::row_bytes(precision, width));
    let kv_heads = if config.linear_attention.is_some() { 0 } else { config.kv_heads() };
    (config.heads + kv_heads) * (key_bytes + value_bytes)
        + if config.gates_results() { config.heads * value_bytes } else { 0 }
}

impl NativeJob<'_> {
    /// What the backward pass of `layer` holds for each token of a token chunk, however many threads share it.
    pub fn layer_scratch_bytes_per_token(&self, layer: usize) -> usize {
        let (hidden, mlp_width) = (self.model.hidden, self.model.mlp_width(layer));
        let d_heads_bytes = heads_bytes(&self.model.of_layer(layer), self.precision);
        // The router's input, and what comes back from the shared experts.
        let rows = 1 + usize::from(mlp_width > 0);
        rows * hidden * F32_BYTES + d_heads_bytes + self.factor_bytes(self.dense_factors_width(layer))
    }

    /// What the weights' gradients of an MoE layer and its experts hold for each token while they are postponed.
    pub fn postponed_bytes_per_token(&self) -> usize {
        let config = self.model;
        // The projections before and after attention no longer take turns with one buffer.
        let of_layer =
            |it| self.dense_factors_width(it) + config.hidden.min(config.of_layer(it).result_width());
        let dense_width = (config.dense_layers..config.layers).map(of_layer).max().unwrap_or(0);
        self.factor_bytes(dense_width + config.top_k * (2 * config.hidden + 3 * config.expert_width))
    }

    /// The columns of all factors of a layer's weights' gradients, without the routed experts.
    fn dense_factors_width(&self, layer: usize) -> usize {
        let (config, hidden, mlp_width) =
            (self.model.of_layer(layer), self.model.hidden, self.model.mlp_width(layer));
        hidden.max(config.result_width())
            + hidden
            + config.projected_widths().iter().sum::<usize>()
            + 2 * [config.q_lora_rank, config.kv_lora_rank].into_iter().flatten().sum::<usize>()
            + if mlp_width > 0 { 2 * hidden + 3 * mlp_width } else { 0 }
    }

    /// Of one token's row in such factors.
    fn factor_bytes(&self, width: usize) -> usize {
        let products =
            Products { path: Path::PORTABLE, rounding: self.backward_factors.rounding(self.precision) };
        match self.lora {
            Some(_) => SavedMatrix::row_bytes(self.precision, width),
            None => Right::bytes(products, SPAN, width) / SPAN,
        }
    }

    /// What each thread holds: one key and value head, a tile's scores against it, and a tile of each activation.
    pub fn thread_scratch_bytes(&self) -> usize {
        let config = self.model;
        let layers = Vec::from_iter((0..config.layers).map(|layer| config.of_layer(layer)));
        let most = |values: fn(&ModelConfig) -> usize| layers.iter().map(values).max().unwrap_or(0);
        let mlp_width = config.mlp_width(0).max(config.mlp_width(config.layers - 1)).max(config.expert_width);
        let sandwich_rows = if config.has_sandwich_norms() { 5 } else { 0 };
        let values_per_row = 7 * most(|it| it.hidden.max(it.result_width()))
            + sandwich_rows * config.hidden
            + 3 * mlp_width / 2;
        // With long spans, an expert's backward pass has a larger tile: three chunks of values, and its factors as bytes.
        let span = self.rounding_in_layers(self.backward_factors).span();
        let long_tile_bytes =
            (span - SPAN) * (3 * (span + SPAN) * F32_BYTES + 2 * (config.hidden + mlp_width));
        (most(attention_values) + most(linear_attention_values) + SPAN * values_per_row) * F32_BYTES
            + long_tile_bytes
    }
}

/// What a thread holds for [one type of layer](ModelConfig::of_type) with a softmax.
fn attention_values(config: &ModelConfig) -> usize {
    // Packing pads a narrow head to a whole panel.
    let [key_width, value_width] =
        [config.head_dim(), config.value_head_dim()].map(|it| it.max(Right::PANEL));
    // A tile's scores reach at most a block beyond each end of a window.
    let seen = config.sliding_window.map_or(config.seq_len, |window| config.seq_len.min(window + 4 * SPAN));
    let tiles = if config.qk_norm { 5 } else { 3 } + if config.gates_results() { 4 } else { 0 };
    let values = config.seq_len * (5 * key_width / 2 + 2 * value_width)
        + SPAN * (3 * seen + tiles * config.qkv_widths()[0]);
    if config.linear_attention.is_some() { 0 } else { values }
}

/// The same for linear attention: tiles of one group's fields, and of all groups'.
fn linear_attention_values(config: &ModelConfig) -> usize {
    config.linear_attention.map_or(0, |_| SPAN * (7 * config.head_dim() + 3 * config.qkv_widths()[0]))
}
