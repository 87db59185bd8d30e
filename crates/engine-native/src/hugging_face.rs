//! The model as transformers' stock classes know it: `config.json`, and the names that [`crate::Layout`] does not
//! already give. Softmax gates make it an `Ernie4_5_MoeForCausalLM`, and sigmoid gates a `Glm4MoeForCausalLM`.

use serde_json::{Value, json};

use crate::{Gate, ModelConfig, NORM_EPSILON, ROPE_THETA};

/// A `config.json` that does not describe a model that trimtab trains.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("config.json has {key} = {found}, where trimtab needs {needed}: use a model that trimtab exported")]
pub struct Unsupported {
    key: String,
    found: String,
    needed: String,
}

/// What precedes the names of [`crate::ModelLayout::expert`].
pub fn expert_prefix(layer: usize, expert: usize) -> String {
    format!("model.layers.{layer}.mlp.experts.{expert}.")
}

/// The name and shape of a layer's routing bias.
pub fn bias_tensor(config: &ModelConfig, layer: usize) -> (String, Vec<usize>) {
    let (module, shape) = match config.gate {
        Gate::Softmax => ("moe_statics", vec![1, config.experts]),
        Gate::Sigmoid => ("gate", vec![config.experts]),
    };
    (format!("model.layers.{layer}.mlp.{module}.e_score_correction_bias"), shape)
}

/// The contents of `config.json`.
pub fn config_json(config: &ModelConfig, vocab: usize) -> Value {
    let mut json = mathematics(config, vocab);
    match config.gate {
        Gate::Softmax => {
            json["architectures"] = json!(["Ernie4_5_MoeForCausalLM"]);
            // The class's defaults are ERNIE's own tokens, and its embedding gives a padding token no gradient.
            for key in ["pad_token_id", "bos_token_id", "eos_token_id"] {
                json[key] = Value::Null;
            }
        }
        Gate::Sigmoid => {
            json["architectures"] = json!(["Glm4MoeForCausalLM"]);
            // For older versions of transformers. Newer ones leave it out when they save.
            json["partial_rotary_factor"] = json["rope_parameters"]["partial_rotary_factor"].clone();
        }
    }
    json["dtype"] = json!("float32");
    json["initializer_range"] = json!(config.init_std);
    json
}

/// The inverse of [`config_json`]: the sizes and the vocabulary.
pub fn parse_config(json: &Value) -> Result<(ModelConfig, usize), Unsupported> {
    let refuse = |key: &str, needed| Unsupported { key: key.into(), found: json[key].to_string(), needed };
    let size = |key| json[key].as_u64().map(|n| n as usize).ok_or_else(|| refuse(key, "a count".into()));
    let gate = if json["model_type"] == "glm4_moe" { Gate::Sigmoid } else { Gate::Softmax };
    let [experts, top_k, shared_experts] = expert_keys(gate);
    let config = ModelConfig {
        layers: size("num_hidden_layers")?,
        hidden: size("hidden_size")?,
        heads: size("num_attention_heads")?.max(1),
        seq_len: size("max_position_embeddings")?,
        experts: size(experts)?,
        top_k: size(top_k)?,
        expert_width: size("moe_intermediate_size")?,
        shared_experts: size(shared_experts)?,
        gate,
        init_std: json["initializer_range"].as_f64().unwrap_or(ModelConfig::default().init_std),
    };
    let vocab = size("vocab_size")?;
    let needed = mathematics(&config, vocab);
    match needed.as_object().into_iter().flatten().find(|(key, value)| json[key] != **value) {
        Some((key, value)) => Err(refuse(key, value.to_string())),
        None => Ok((config, vocab)),
    }
}

/// What the class calls the numbers of routed experts, of a token's choices and of shared experts.
fn expert_keys(gate: Gate) -> [&'static str; 3] {
    match gate {
        Gate::Softmax => ["moe_num_experts", "moe_k", "moe_num_shared_experts"],
        Gate::Sigmoid => ["n_routed_experts", "num_experts_per_tok", "n_shared_experts"],
    }
}

/// The keys that decide what the model computes.
fn mathematics(config: &ModelConfig, vocab: usize) -> Value {
    let mut json = match config.gate {
        Gate::Softmax => ernie_keys(config),
        Gate::Sigmoid => glm_keys(config),
    };
    let [experts, top_k, shared_experts] = expert_keys(config.gate);
    for (key, size) in [
        ("vocab_size", vocab),
        ("hidden_size", config.hidden),
        ("num_hidden_layers", config.layers),
        ("num_attention_heads", config.heads),
        ("num_key_value_heads", config.heads),
        ("head_dim", config.head_dim()),
        ("max_position_embeddings", config.seq_len),
        ("moe_intermediate_size", config.expert_width),
        (experts, config.experts),
        (top_k, config.top_k),
        (shared_experts, config.shared_experts),
    ] {
        json[key] = json!(size);
    }
    json["hidden_act"] = json!("silu");
    json["rms_norm_eps"] = json!(NORM_EPSILON);
    json["tie_word_embeddings"] = json!(false);
    json
}

fn ernie_keys(config: &ModelConfig) -> Value {
    json!({
        "model_type": "ernie4_5_moe",
        "moe_layer_start_index": 0,
        "moe_layer_end_index": config.layers.saturating_sub(1),
        "moe_layer_interval": 1,
        // Gates are divided by their sum or by this, whichever is larger. So 1 leaves a single gate as it is.
        "moe_norm_min": if config.top_k > 1 { 1e-20 } else { 1.0 },
        "use_bias": false,
        "rope_parameters": { "rope_type": "default", "rope_theta": ROPE_THETA },
    })
}

fn glm_keys(config: &ModelConfig) -> Value {
    // transformers truncates `head_dim * factor`, so for an odd width aim between two integers.
    let rotary_factor = ((config.rotary_dim() as f64 + 0.5) / config.head_dim() as f64).min(1.0);
    json!({
        "model_type": "glm4_moe",
        "first_k_dense_replace": 0,
        "n_group": 1,
        "topk_group": 1,
        "norm_topk_prob": config.top_k > 1,
        "routed_scaling_factor": 1.0,
        "use_qk_norm": false,
        "attention_bias": false,
        "rope_parameters": {
            "rope_type": "default",
            "rope_theta": ROPE_THETA,
            "partial_rotary_factor": rotary_factor,
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn config_round_trips_and_other_mathematics_is_refused() {
        for (gate, hidden, switch) in [(Gate::Sigmoid, 50, "use_qk_norm"), (Gate::Softmax, 52, "use_bias")] {
            let config = ModelConfig { gate, hidden, top_k: 1, shared_experts: 2, ..ModelConfig::default() };
            let mut json = config_json(&config, 300);
            assert_eq!(parse_config(&json), Ok((config, 300)));
            json[switch] = json!(true);
            assert!(parse_config(&json).unwrap_err().to_string().contains(switch));
        }
    }
}
