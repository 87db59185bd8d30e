//! Granite MoE: Mixtral with four constant factors, and with each layer's experts stacked in two tensors.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Stacking, Tensors};
use crate::ModelConfig;
use crate::hugging_face::{ConfigReader, Unsupported};

pub(super) static CLASS: Class = Class {
    model_type: "granitemoe",
    architecture: "GraniteMoeForCausalLM",
    layers: Layers { always_normalizes_gates: true, ..Layers::USUAL },
    keys: Keys {
        experts: &["num_local_experts"],
        expert_width: "intermediate_size",
        norm_eps: 1e-6,
        ..Keys::USUAL
    },
    tensors: Tensors {
        block: "block_sparse_moe",
        router: "router.layer",
        expert: ["input_linear", "input_linear", "output_linear"],
        stacking: Stacking::Modules,
        ..Tensors::USUAL
    },
    read,
    write,
};

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.embedding_multiplier = json.or("embedding_multiplier", 1.0)?;
    config.attention_multiplier = Some(json.or("attention_multiplier", 1.0)?);
    config.residual_multiplier = json.or("residual_multiplier", 1.0)?;
    config.logits_scaling = json.or("logits_scaling", 1.0)?;
    json.require_plain_attention()
}

fn write(config: &ModelConfig) -> Value {
    json!({
        "embedding_multiplier": config.embedding_multiplier,
        "attention_multiplier": config.attention_multiplier.unwrap_or(config.usual_attention_multiplier()),
        "residual_multiplier": config.residual_multiplier,
        "logits_scaling": config.logits_scaling,
        "bos_token_id": null,
        "eos_token_id": null,
    })
}
