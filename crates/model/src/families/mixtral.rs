//! Mixtral: normalised softmax gates without a selection bias, over plain grouped-query attention.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Tensors};
use crate::ModelConfig;
use crate::hugging_face::{ConfigReader, Unsupported};

pub(super) static CLASS: Class = Class {
    model_type: "mixtral",
    architecture: "MixtralForCausalLM",
    layers: Layers { always_normalizes_gates: true, ..Layers::USUAL },
    keys: Keys {
        experts: &["num_local_experts", "num_experts"],
        expert_width: "intermediate_size",
        rope_theta: 1e6,
        ..Keys::USUAL
    },
    tensors: Tensors { block: "block_sparse_moe", expert: ["w1", "w3", "w2"], ..Tensors::USUAL },
    read,
    write,
};

fn read(json: &mut ConfigReader, _: &mut ModelConfig) -> Result<(), Unsupported> {
    json.require("sliding_window", Value::Null)?;
    json.require("router_jitter_noise", 0.0)?;
    json.require_plain_attention()
}

fn write(_: &ModelConfig) -> Value {
    json!({ "bos_token_id": null, "eos_token_id": null })
}
