//! GLM-4.5: DeepSeek-V3's experts, with grouped-query attention whose RoPE may turn only a part of each head.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, deepseek_v3};
use crate::hugging_face::{ConfigReader, Unsupported};
use crate::{Gate, ModelConfig};

pub(super) static CLASS: Class = Class {
    model_type: "glm4_moe",
    architecture: "Glm4MoeForCausalLM",
    layers: Layers { gate: Gate::Sigmoid, has_partial_rope: true, ..Layers::USUAL },
    keys: Keys {
        experts: &["n_routed_experts", "num_local_experts", "num_experts"],
        rotary_part: 0.5,
        ..Keys::USUAL
    },
    tensors: deepseek_v3::TENSORS,
    read,
    write,
};

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.qk_norm = json.or("use_qk_norm", false)?;
    config.attention_bias = json.or("attention_bias", false)?;
    json.require("attention_dropout", 0.0)?;
    deepseek_v3::read_experts(json, config)
}

fn write(config: &ModelConfig) -> Value {
    let mut json = deepseek_v3::write_experts(config);
    json["use_qk_norm"] = json!(config.qk_norm);
    json["attention_bias"] = json!(config.attention_bias);
    json
}
