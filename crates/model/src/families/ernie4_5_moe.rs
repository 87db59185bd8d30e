//! ERNIE 4.5: softmax gates with a selection bias, shared experts, and a RoPE that pairs neighbours.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Tensors};
use crate::ModelConfig;
use crate::hugging_face::{ConfigReader, Unsupported};

pub(super) static CLASS: Class = Class {
    model_type: "ernie4_5_moe",
    architecture: "Ernie4_5_MoeForCausalLM",
    layers: Layers { interleaves_rope: true, ..Layers::USUAL },
    keys: Keys {
        experts: &["moe_num_experts", "num_experts", "num_local_experts"],
        top_k: &["moe_k", "num_experts_per_tok"],
        rope_theta: 500_000.0,
        ties_embeddings: true,
        ..Keys::USUAL
    },
    tensors: Tensors { bias: Some(("moe_statics.e_score_correction_bias", &[1])), ..Tensors::USUAL },
    read,
    write,
};

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.shared_experts = json.size("moe_num_shared_experts")?;
    config.dense_layers = json.size_or("moe_layer_start_index", 1)?;
    // Gates are divided by their sum or by this, whichever is larger. So 1 leaves them as they are.
    config.normalize_gates = match json.or("moe_norm_min", 1e-12)? {
        ..=1e-9 => Some(true),
        1.0 => Some(false),
        _ => return Err(json.refuse("moe_norm_min", "at most 1e-9, or 1")),
    };
    let last_layer: i64 = json.or("moe_layer_end_index", -1)?;
    if last_layer != -1 && last_layer < config.layers as i64 - 1 {
        return Err(json.refuse("moe_layer_end_index", "the last layer"));
    }
    json.pass_over(&[
        "moe_capacity",
        "moe_gate",
        "moe_use_aux_free",
        "multi_token_pred_lambda",
        "use_rmsnorm",
    ]);
    json.require("use_bias", false)?;
    json.require("moe_layer_interval", 1)
}

fn write(config: &ModelConfig) -> Value {
    json!({
        "moe_num_shared_experts": config.shared_experts,
        "moe_layer_start_index": config.dense_layers,
        "moe_layer_end_index": config.layers.saturating_sub(1),
        "moe_layer_interval": 1,
        "moe_norm_min": if config.normalizes_gates() { 1e-20 } else { 1.0 },
        "use_bias": false,
        // The class's defaults are ERNIE's own tokens, and its embedding gives a padding token no gradient.
        "pad_token_id": null,
        "bos_token_id": null,
        "eos_token_id": null,
    })
}
