//! The working memory of the built-in model's layers.
//!
//! Invariant: the sizes follow what `trimtab-engine-native` allocates, which its `tests/memory.rs` checks.

use trimtab_numerics::{Path, Products, Right, SPAN, SavedMatrix};

use crate::NativeJob;

const F32_BYTES: usize = size_of::<f32>();

impl NativeJob<'_> {
    /// What the backward pass of `layer` holds for each token of a token chunk, however many threads share it.
    pub fn layer_scratch_bytes_per_token(&self, layer: usize) -> usize {
        let (config, hidden, mlp_width) = (self.model, self.model.hidden, self.model.mlp_width(layer));
        let head_bytes =
            [config.head_dim(), config.value_head_dim()].map(|it| SavedMatrix::row_bytes(self.precision, it));
        let d_heads_bytes = (config.heads + config.kv_heads()) * head_bytes.iter().sum::<usize>();
        // The router's input, and what comes back from the shared experts.
        let rows = 1 + usize::from(mlp_width > 0);
        rows * hidden * F32_BYTES + d_heads_bytes + self.factor_bytes(self.dense_factors_width(layer))
    }

    /// What the weights' gradients of an MoE layer and its experts hold for each token while they are postponed.
    pub fn postponed_bytes_per_token(&self) -> usize {
        let config = self.model;
        // The projections before and after attention no longer take turns with one buffer.
        let dense_width =
            self.dense_factors_width(config.layers - 1) + config.hidden.min(config.result_width());
        self.factor_bytes(dense_width + config.top_k * (2 * config.hidden + 3 * config.expert_width))
    }

    /// The columns of all factors of a layer's weights' gradients, without the routed experts.
    fn dense_factors_width(&self, layer: usize) -> usize {
        let (config, hidden, mlp_width) = (self.model, self.model.hidden, self.model.mlp_width(layer));
        hidden.max(config.result_width())
            + hidden
            + config.qkv_widths().iter().sum::<usize>()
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
        let (config, query_width) = (self.model, self.model.qkv_widths()[0]);
        // Packing pads a narrow head to a whole panel.
        let [key_width, value_width] =
            [config.head_dim(), config.value_head_dim()].map(|it| it.max(Right::PANEL));
        let values_per_key = 3 * SPAN + 5 * key_width / 2 + 2 * value_width;
        let mlp_width = config.mlp_width(0).max(config.mlp_width(config.layers - 1)).max(config.expert_width);
        let values_per_row = 7 * config.hidden.max(config.result_width())
            + if config.qk_norm { 5 } else { 3 } * query_width
            + 3 * mlp_width / 2;
        // With long spans, an expert's backward pass has a larger tile: three chunks of values, and its factors as bytes.
        let span = self.rounding_in_layers(self.backward_factors).span();
        let long_tile_bytes =
            (span - SPAN) * (3 * (span + SPAN) * F32_BYTES + 2 * (config.hidden + mlp_width));
        (config.seq_len * values_per_key + SPAN * values_per_row) * F32_BYTES + long_tile_bytes
    }
}
