//! Qwen3-MoE: softmax gates without a selection bias, and a norm on each head's queries and keys.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Tensors};
use crate::ModelConfig;
use crate::hugging_face::{ConfigReader, Unsupported};

pub(super) static CLASS: Class = Class {
    model_type: "qwen3_moe",
    architecture: "Qwen3MoeForCausalLM",
    layers: Layers { always_has_qk_norm: true, ..Layers::USUAL },
    keys: Keys { norm_eps: 1e-6, ..Keys::USUAL },
    tensors: Tensors::USUAL,
    read,
    write,
};

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.normalize_gates = Some(json.or("norm_topk_prob", false)?);
    read_dense_layers(json, config)?;
    json.require("use_sliding_window", false)?;
    json.pass_over(&["sliding_window", "max_window_layers"]);
    // Qwen3-Coder's files have these, and the class does not read them.
    json.require("qkv_bias", false)?;
    json.require("use_qk_norm", true)?;
    json.require("shared_expert_intermediate_size", 0)?;
    json.require_plain_attention()
}

pub(super) fn read_dense_layers(
    json: &mut ConfigReader,
    config: &mut ModelConfig,
) -> Result<(), Unsupported> {
    let dense_layers: Vec<usize> = json.get("mlp_only_layers")?.unwrap_or_default();
    config.dense_layers = dense_layers.len();
    if !dense_layers.into_iter().eq(0..config.dense_layers) {
        return Err(json.refuse("mlp_only_layers", "only the first layers, in order"));
    }
    json.require("decoder_sparse_step", 1)
}

pub(super) fn write(config: &ModelConfig) -> Value {
    json!({
        "norm_topk_prob": config.normalizes_gates(),
        "decoder_sparse_step": 1,
        "mlp_only_layers": Vec::from_iter(0..config.dense_layers),
    })
}
