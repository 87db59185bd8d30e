//! OLMoE: softmax gates without a selection bias, and one norm across all heads' queries and one across their keys.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Tensors};
use crate::ModelConfig;
use crate::hugging_face::{ConfigReader, Unsupported};

pub(super) static CLASS: Class = Class {
    model_type: "olmoe",
    architecture: "OlmoeForCausalLM",
    layers: Layers { always_has_qk_norm: true, qk_norm_spans_heads: true, ..Layers::USUAL },
    keys: Keys { expert_width: "intermediate_size", ..Keys::USUAL },
    tensors: Tensors::USUAL,
    read,
    write,
};

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.normalize_gates = Some(json.or("norm_topk_prob", false)?);
    // The class takes the width of its norms from `hidden_size`.
    if config.heads * config.head_dim() != config.hidden {
        return Err(json.refuse("head_dim", "hidden_size over num_attention_heads"));
    }
    json.require("clip_qkv", Value::Null)?;
    json.require_plain_attention()
}

fn write(config: &ModelConfig) -> Value {
    json!({ "norm_topk_prob": config.normalizes_gates(), "pad_token_id": null, "eos_token_id": null })
}
