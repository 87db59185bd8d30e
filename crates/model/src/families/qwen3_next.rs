//! Qwen3-Next: Qwen3-MoE with linear attention in most layers, a gate on the other layers' results, and a gated shared expert.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Tensors, qwen3_moe};
use crate::hugging_face::{ConfigReader, Unsupported, joined};
use crate::{FieldProjection, LayerType, LinearAttention, ModelConfig};

pub(super) static CLASS: Class = Class {
    model_type: "qwen3_next",
    architecture: "Qwen3NextForCausalLM",
    layers: LAYERS,
    keys: KEYS,
    tensors: TENSORS,
    read,
    write,
};

pub(super) const LAYERS: Layers = Layers {
    always_has_qk_norm: true,
    has_partial_rope: true,
    norms_add_one: true,
    has_sigmoid_gates: true,
    fill_in,
    ..Layers::USUAL
};
pub(super) const KEYS: Keys =
    Keys { experts: &["num_experts"], head_dim: Some(256), rotary_part: 0.25, norm_eps: 1e-6, ..Keys::USUAL };
pub(super) const TENSORS: Tensors = Tensors {
    shared: "mlp.shared_expert",
    field_projections: FieldProjection::OF_QWEN3_NEXT,
    ..Tensors::USUAL
};

const INTERVAL: u32 = 4;
const CONV_KERNEL: u32 = 4;
const SHARED_WIDTH: &str = "shared_expert_intermediate_size";

fn fill_in(config: &mut ModelConfig, is_named: &dyn Fn(&str) -> bool) {
    config.shared_experts = if is_named("shared_experts") { config.shared_experts } else { 1 };
    if config.layer_types.is_empty() {
        // transformers' cache needs a layer with keys.
        config.layer_types = LayerType::LinearAttention.before_full_ones(INTERVAL as usize, config.layers);
    }
    if config.layer_types.contains(&LayerType::LinearAttention) {
        let (heads, width) = (config.heads, config.head_dim());
        config.linear_attention.get_or_insert(LinearAttention {
            key_heads: heads,
            value_heads: heads,
            key_dim: width,
            value_dim: width,
            conv_kernel: CONV_KERNEL as usize,
        });
    }
}

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.normalize_gates = Some(json.or("norm_topk_prob", true)?);
    qwen3_moe::read_dense_layers(json, config)?;
    // The published files have this, and the class does not read it.
    json.require("use_sliding_window", false)?;
    read_layers(json, config)
}

pub(super) fn read_layers(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    let interval = json.size_or("full_attention_interval", INTERVAL)?;
    let usual = LayerType::LinearAttention.between_full_ones(interval, config.layers);
    config.layer_types = json.layer_types(LayerType::LinearAttention, usual)?;
    config.linear_attention = Some(LinearAttention {
        key_heads: json.size_or("linear_num_key_heads", 16)?,
        value_heads: json.size_or("linear_num_value_heads", 32)?,
        key_dim: json.size_or("linear_key_head_dim", 128)?,
        value_dim: json.size_or("linear_value_head_dim", 128)?,
        conv_kernel: json.size_or("linear_conv_kernel_dim", CONV_KERNEL)?,
    });
    config.shared_width = Some(json.size(SHARED_WIDTH)?);
    if config.shared_width == Some(0) {
        return Err(json.refuse(SHARED_WIDTH, "above 0"));
    }
    json.require_plain_attention()
}

fn write(config: &ModelConfig) -> Value {
    joined(qwen3_moe::write(config), write_layers(config))
}

pub(super) fn write_layers(config: &ModelConfig) -> Value {
    let linear = config.linear_attention.map(|it| {
        json!({
            "linear_num_key_heads": it.key_heads,
            "linear_num_value_heads": it.value_heads,
            "linear_key_head_dim": it.key_dim,
            "linear_value_head_dim": it.value_dim,
            "linear_conv_kernel_dim": it.conv_kernel,
        })
    });
    joined(json!({ "layer_types": config.layer_types, SHARED_WIDTH: config.shared_width() }), json!(linear))
}
