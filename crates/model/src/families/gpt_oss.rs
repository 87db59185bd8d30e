//! gpt-oss: sliding windows, a sink for each head, a clamped SwiGLU, and a bias in every projection and in the router.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Stacking, Tensors};
use crate::hugging_face::{ConfigReader, Unsupported};
use crate::{Activation, LayerType, ModelConfig, RopeScaling};

pub(super) static CLASS: Class = Class {
    model_type: "gpt_oss",
    architecture: "GptOssForCausalLM",
    layers: Layers {
        always_normalizes_gates: true,
        has_sinks: true,
        has_biases_throughout: true,
        fill_in,
        ..Layers::USUAL
    },
    keys: Keys {
        experts: &["num_local_experts", "num_experts"],
        expert_width: "intermediate_size",
        head_dim: Some(64),
        rope_theta: 150_000.0,
        ..Keys::USUAL
    },
    tensors: Tensors { router: "router", stacking: Stacking::TransposedParameters, ..Tensors::USUAL },
    read,
    write,
};

const WINDOW: u32 = 128;
const LIMIT: f64 = 7.0;
/// The class's, if the file has no table for RoPE at all.
const YARN: RopeScaling = RopeScaling::Yarn {
    factor: 32.0,
    original_max_position_embeddings: 4096,
    attention_factor: None,
    beta_fast: Some(32.0),
    beta_slow: Some(1.0),
    mscale: None,
    mscale_all_dim: None,
    truncate: false,
};

fn usual_types(config: &ModelConfig) -> Vec<LayerType> {
    LayerType::SlidingAttention.between_full_ones(2, config.layers)
}

fn fill_in(config: &mut ModelConfig, is_named: &dyn Fn(&str) -> bool) {
    config.attention_bias |= !is_named("attention_bias");
    config.swiglu_limit.get_or_insert(LIMIT);
    if config.layer_types.is_empty() {
        config.layer_types = usual_types(config);
    }
    if config.layer_types.contains(&LayerType::SlidingAttention) {
        config.sliding_window.get_or_insert(WINDOW as usize);
    }
}

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.layer_types = json.layer_types(LayerType::SlidingAttention, usual_types(config))?;
    config.sliding_window = Some(json.size_or("sliding_window", WINDOW)?);
    config.attention_bias = json.or("attention_bias", true)?;
    config.swiglu_limit = Some(json.or("swiglu_limit", LIMIT)?);
    if config.rope_scaling.is_none() && json.get::<Value>("rope_parameters")?.is_none() {
        let older = json.get::<serde_json::Map<_, _>>("rope_scaling")?;
        config.rope_scaling = older.is_none_or(|table| table.is_empty()).then_some(YARN);
    }
    // Only the code that was published with the weights reads these.
    json.pass_over(&["experts_per_token", "initial_context_length"]);
    json.require("swiglu_alpha", Activation::CLAMPED_GAIN)?;
    json.require("attention_dropout", 0.0)
}

fn write(config: &ModelConfig) -> Value {
    json!({
        "layer_types": config.layer_types,
        "sliding_window": config.sliding_window.unwrap_or(WINDOW as usize),
        "attention_bias": config.attention_bias,
        "swiglu_limit": config.swiglu_limit,
    })
}
